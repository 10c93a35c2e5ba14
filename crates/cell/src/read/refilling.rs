//! Sends holders the copies that they have asked for or been bought, each as soon as its item has stopped changing.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis};
use huddle_commands::HEAD_BYTES_MAX;
use huddle_copies::{Grantor, Wish};
use huddle_state::{ItemKey, State};
use huddle_wire::ask::{Ask, Told};
use huddle_wire::copies::Granted;
use huddle_wire::data::{Answer, Read, ReadMode};
use huddle_wire::snapshot::{Dates, Entry};

use super::answers::ReadResults;
use super::{PendingKeys, Reading};

/// The most items that wait for the disk. Further ones aren't copied. Guessed.
const FETCHING_MAX: usize = 256;

impl Reading<'_> {
    pub fn advance_refills(&mut self, now: Time) {
        if let Some((leader, grantor)) =
            self.leader.as_deref_mut().zip(self.copies.grantor.as_mut())
        {
            leader.push_copies(now, self.context, grantor);
            let fetched = self.copies.fetching.extract_if(.., |(fetch, _)| fetch.has_ended());
            fetched.for_each(|(_, wish)| grantor.postpone(wish));
        }
        let replica = &self.context.replica;
        // An entry that was proposed in this turn isn't pending yet.
        if self.pending.tracked_through().max(replica.applied()) < replica.last_index() {
            return;
        }
        let Some(mut grantor) = self.copies.grantor.take() else { return };
        for wish in grantor.take_wishes(|grantor, wish| !self.must_wait(now, grantor, wish)) {
            if self.must_wait(now, &grantor, &wish) {
                grantor.postpone(wish);
                continue;
            }
            let found = match self.context.fetching.warm_up(self.context.replica.table(), &wish.key)
            {
                _ if self.copies.is_to_be_deleted(wish.item) || self.hot.heat.is_hot(wish.item) => {
                    None
                }
                Ok(()) => self.find_for_copy(now, &wish.key).map(|(stored, expires_at, dates)| {
                    let (stored, age) = (Some(stored), dates.age);
                    Granted { stored, age, expires_at, changes: Vec::new(), revision: 0 }
                }),
                Err(Some(fetch)) if self.copies.fetching.len() < FETCHING_MAX => {
                    self.copies.fetching.push((fetch, wish));
                    continue;
                }
                Err(_) => None,
            };
            let (key, cell) = (wish.key.clone(), self.context.state.id);
            let latest = found.as_ref().map(|it| Entry { cell, index: it.age.changed });
            let stamps = &self.context.stamps;
            let changes_after =
                |had| latest.map_or_else(Vec::new, |it| stamps.changes_for_copy(&key, it, had));
            grantor.grant(now, wish, found, changes_after);
        }
        self.copies.grantor = Some(grantor);
    }

    /// Whether a change to the item is on its way: to the log, in it, or prepared. Nobody need wait for a delete.
    fn must_wait(
        &self,
        now: Time,
        grantor: &Grantor,
        wish @ &Wish { item, ref key, .. }: &Wish,
    ) -> bool {
        // A successor may have reported the permits as spent, and their minute would have begun.
        if wish.pushes() > 0
            && !self.context.replica.may_read(now)
            && !planted::is_on(Bug::PushWithoutLease)
        {
            return true;
        }
        let is_awaited = grantor.is_changing(item) && !self.copies.is_to_be_deleted(item)
            || self.pending.index_for(item).is_some();
        is_awaited && !planted::is_on(Bug::GrantWhileChanging)
            || self.context.state.shares.locks().has(key)
    }

    /// None if the item may not be copied. One that is still staged may not: the loss of its source would drop
    /// it without a revocation. Nor may one with pages: a write changes few of them, and a refill would send all.
    pub(super) fn find_for_copy(
        &self,
        now: Time,
        key: &Bytes,
    ) -> Option<(Bytes, UnixMillis, Dates)> {
        let (table, time) = (self.context.replica.table(), self.read_time(now));
        let header = State::header(table, ItemKey::new(key))?.owned()?;
        let expires_at = header.expires_at.unwrap_or(UnixMillis::NEVER);
        // A copy would not show the expiry.
        let noted =
            self.context.state.expiry_noted_by([ItemKey::new(key).hash], time.span.earliest);
        if noted.is_some()
            || header.has_pages
            || !Grantor::may_copy(
                header.value_bytes?.saturating_sub(HEAD_BYTES_MAX),
                expires_at,
                time.span.latest,
            )
        {
            return None;
        }
        let (keys, asks) = ([key].into_iter().collect(), [&[Ask::Item][..]].into_iter().collect());
        let read = Read {
            mode: ReadMode::Checked,
            wants_values: true,
            keys,
            asks,
            ..Read::sign_of_life()
        };
        let ReadResults { answers, dates, .. } =
            self.look_up(now, &read, time, PendingKeys::Answer);
        let Answer::Told { told, .. } = answers.first()? else { return None };
        let Told::Record(seen) = told.first()? else { return None };
        // The table's own bytes would keep its old pages in use.
        Some((Bytes::copy_from_slice(seen.stored.as_ref()?), expires_at, dates))
    }
}
