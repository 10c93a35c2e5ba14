//! Gives followers *notice* of the keys that commits write shortly before an expiry on which they rely.
//!
//! Such a commit takes effect as of its date, but its entry may reach the followers only after the expiry. A client
//! could then see the expiry in another cell, and miss the commit here. So the first such entry only gives notice,
//! and the leader proposes the commit again once that has been applied. While a notice lasts, further commits need
//! no second entry, and followers send the key's readers to the leader. A transaction also rests on the unapplied entries
//! that it follows. If those lack notice, it is prepared instead, and so takes its time only once they are applied.
//!
//! Invariant: an entry that writes a key without notice relies on no expiry within [`NOTICE_MILLIS`] of its date.
//! That is what lets followers vouch for the time after their leader has died. A cell's first commit that relies on
//! any expiry gives notice too, since only from then on need its followers mind that bound.

use huddle_base::{UnixMillis, probe};
use huddle_commands::only_reads;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{Outcome, Share};
use serde::{Deserialize, Serialize};

use super::Setting;
use super::running::Run;
use crate::{Applier, State};

/// How near an expiry must be to need a notice, and how long one lasts. Derived: the longest that one server's fault
/// may stop a cell.
pub const NOTICE_MILLIS: i64 = 2000;

/// Whether followers had notice of an entry's keys. An old entry relies on no expiry that it sets itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    #[default]
    OldGiven,
    OldLacking,
    Given,
    Lacking,
    /// It follows an unapplied entry whose keys may lack notice. If it needs any, its commit takes locks instead.
    FollowsLacking,
}

impl Notice {
    pub(super) fn is_old(self) -> bool {
        matches!(self, Self::OldGiven | Self::OldLacking)
    }
}

fn written(commit: &Commit) -> impl Iterator<Item = KeyHash> {
    commit.steps.iter().filter(|it| !only_reads(it)).map(|it| KeyHash::of(&it.key))
}

impl State {
    /// Whether each key that the commit may write has had a notice applied that lasts until `date`.
    pub fn notice_of(&self, commit: &Commit, date: UnixMillis) -> Notice {
        let time = self.time.unwrap_or_default();
        let date = date.max(time.reached);
        match date <= time.noticed && self.changes.read().have_notice(written(commit), date) {
            true => Notice::Given,
            false => Notice::Lacking,
        }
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
            || written(&share.commit).next().is_none() && setting.notice != Notice::FollowsLacking
        {
            return Ok(());
        }
        self.note_notices(written(&share.commit));
        if setting.notice == Notice::FollowsLacking {
            probe::hit("cell: a commit near an expiry followed a write without notice");
            return Err(Outcome::Late);
        }
        if matches!(setting.notice, Notice::Lacking | Notice::OldLacking) {
            probe::hit("cell: a commit gave notice before an expiry");
            return Err(Outcome::Underweighed { work_bytes: 0 });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use huddle_store::memory_disk::MemoryDisk;
    use huddle_wire::step::{Action, Call, CommandNumber, Step};
    use huddle_wire::{CellId, Slot, SlotRange};

    use super::*;
    use crate::model::appending;
    use crate::{Applied, Capacity, Command, CommitCommand, TimeCommand};

    /// Its last byte was once only whether it lacked notice. Nobody proposes it again when a log is replayed.
    #[test]
    fn an_old_entry_that_sets_and_reads_an_expiry_still_takes_effect_without_notice() {
        for (last_byte, takes_effect) in [(0, true), (1, true), (2, true), (3, false)] {
            let table = &mut *MemoryDisk::instant().open().table;
            let mut state = State::load(CellId(0), table);
            let slots = Some(SlotRange { first: Slot(0), last: Slot(u16::MAX) });
            let capacity = Capacity { serial: 1, bytes: u64::MAX };
            state.apply(table, 1, Command::Found { slots, capacity }, &mut Vec::new());
            state.apply(table, 2, Command::Time(TimeCommand::Doubt { millis: 0 }), &mut Vec::new());

            let entry = appending(["own", "other"].map(Bytes::from), b"1");
            let Command::Commit(CommitCommand::Decide { id, mut share, prepared, setting }) = entry
            else {
                panic!()
            };
            let words = ["1", "pxat", "1000"].map(Bytes::from).into();
            let set = Action::Call(Call { command: CommandNumber(3), words });
            share.commit.steps.insert(0, Step { key: "own".into(), action: set });
            let Setting { room_bytes, wall_time, allowance_bytes, expiry_seen, notice, .. } =
                setting;
            let setting = (room_bytes, wall_time, allowance_bytes, expiry_seen, 0, notice);
            let entry =
                Command::Commit(CommitCommand::DecideOfFormat9 { id, share, prepared, setting });
            let mut bytes = entry.encode().to_vec();
            *bytes.last_mut().unwrap() = last_byte;
            let entry = Command::decode(&bytes.into()).unwrap();
            let applied = state.apply(table, 3, entry, &mut Vec::new());
            let is_done = matches!(applied, Applied::Commit(Some(Outcome::Done { .. })));
            assert_eq!(is_done, takes_effect, "{last_byte}");
        }
    }
}
