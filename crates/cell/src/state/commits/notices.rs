//! Gives followers *notice* of the keys that commits write shortly before an expiry on which they rely.
//!
//! Such a commit takes effect as of its date, but its entry may reach the followers only after the expiry. A client
//! could then see the expiry in another cell, and miss the commit here. So the first such entry only gives notice,
//! and the leader proposes the commit again once that has been applied. While a notice lasts, further commits need
//! no second entry, and followers send the key's readers to the leader.
//!
//! Invariant: an entry that writes a key without notice relies on no expiry within [`NOTICE_MILLIS`] of its date.
//! That is what lets followers vouch for the time after their leader has died. A cell's first commit that relies on
//! any expiry gives notice too, since only from then on need its followers mind that bound.

use huddle_base::{UnixMillis, probe};
use huddle_commands::only_reads;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{Outcome, Share};

use super::Setting;
use super::running::Run;
use crate::state::{Applier, State};

/// How near an expiry must be to need a notice, and how long one lasts. Derived: the longest that one server's fault
/// may stop a cell.
pub(crate) const NOTICE_MILLIS: i64 = 2000;

fn written(commit: &Commit) -> impl Iterator<Item = KeyHash> {
    commit.steps.iter().filter(|it| !only_reads(it)).map(|it| KeyHash::of(&it.key))
}

impl State {
    /// Whether the commit may write a key for which no notice has been applied that lasts until `date`.
    pub fn lacks_notice(&self, commit: &Commit, date: UnixMillis) -> bool {
        let time = self.time.unwrap_or_default();
        let date = date.max(time.reached);
        time.noticed < date || !self.changes.read().have_notice(written(commit), date)
    }
}

impl Applier<'_> {
    /// Gives or renews the notices that a deciding run needs. The error has it proposed again.
    pub(super) fn give_notice(
        &mut self,
        share: &Share,
        run: &Run<'_>,
        has_other_shares: bool,
        setting: Setting,
    ) -> Result<(), Outcome> {
        let first_expiry = run.first_expiry.min(share.times.unwrap_or_default().until);
        let time = self.state.time.unwrap_or_default();
        let near = match time.has_had_notice() {
            true => setting.foremost().max(time.reached).plus(NOTICE_MILLIS),
            false => UnixMillis::NEVER,
        };
        // Readers of a lone key that has the expiry already find it due, and then ask the leader anyway.
        if first_expiry >= near
            || run.keys.len() <= 1 && !has_other_shares && !run.is_expiry_new
            || written(&share.commit).next().is_none()
        {
            return Ok(());
        }
        self.note_notices(written(&share.commit));
        if setting.lacks_notice {
            probe::hit("cell: a commit gave notice before an expiry");
            return Err(Outcome::Underweighed { work_bytes: 0 });
        }
        Ok(())
    }
}
