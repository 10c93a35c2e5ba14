//! Answering wishes for copies. Each copy is recorded before it is sent.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::KeyHash;
use huddle_wire::copies::{Granted, GrantorSays};
use huddle_wire::stamps::Change;

use super::Grantor;
use super::link::Stage;
use super::wishes::{Occasion, Wish};

/// The most copies that one session has from one cell. Derived: 8 GB of items of 2 KB.
const COPIES_PER_SESSION_MAX: usize = 1 << 22;

impl Grantor {
    /// Whether somebody waits for a copy of the item.
    pub fn is_wanted(&self, item: KeyHash) -> bool {
        self.wishes.has(item)
    }

    /// Takes all wishes, if any `is_ready`. Each must go to [`Self::grant`] or [`Self::postpone`].
    pub fn take_wishes(&mut self, is_ready: impl Fn(&Self, &Wish) -> bool) -> Vec<Wish> {
        match self.wishes.all.iter().any(|wish| is_ready(self, wish)) {
            true => std::mem::take(&mut self.wishes).all,
            false => Vec::new(),
        }
    }

    /// Puts a wish back, because its item is changing.
    pub fn postpone(&mut self, Wish { item, key, askers }: Wish) {
        askers.into_iter().for_each(|asker| self.wishes.add(item, &key, asker));
    }

    /// Answers a wish with the copy, if there can be one. The holder also gets
    /// the `changes_after` the version that it had.
    pub fn grant(
        &mut self,
        now: Time,
        wish: Wish,
        found: Option<Granted>,
        changes_after: impl Fn(Option<u64>) -> Vec<Change>,
    ) {
        let Wish { item, key, askers } = wish;
        assert!(
            found.is_none() || !self.is_changing(item) || planted::is_on(Bug::GrantWhileChanging),
            "an item that is about to change was granted"
        );
        for (session, occasion) in askers {
            let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
            else {
                continue;
            };
            let has_room = match link.stage {
                Stage::Joining if !planted::is_on(Bug::GrantBeforeRoster) => {
                    self.wishes.add(item, &key, (session, occasion));
                    continue;
                }
                Stage::Joining | Stage::Member => {
                    self.records.count(link.tag) < COPIES_PER_SESSION_MAX
                }
                Stage::Leaving | Stage::Ending => false,
            };
            let copy = found.clone().filter(|_| has_room).map(|copy| {
                let (event, bug) = match occasion {
                    Occasion::Asked { .. } => ("cell: a copy was refilled", Bug::ForgetRefill),
                    Occasion::Bought(_) => ("cell: a copy was pushed", Bug::ForgetPush),
                };
                probe::hit(event);
                if !planted::is_on(bug) {
                    self.records.add(now, item, link.tag_for_grant(), copy.expires_at);
                }
                let (version, had) = match occasion {
                    Occasion::Asked { version, revoked } => (version, revoked.or(version)),
                    Occasion::Bought(_) => (None, None),
                };
                let changes = changes_after(had);
                let stored = copy.stored.filter(|_| version != Some(copy.age.changed));
                Granted { stored, changes, revision: link.revision(), ..copy }
            });
            let body = match (occasion, copy) {
                (Occasion::Asked { .. }, copy) => GrantorSays::Grant(key.clone(), copy),
                (Occasion::Bought(terms), Some(copy)) => {
                    GrantorSays::Push(key.clone(), copy, terms)
                }
                (Occasion::Bought(_), None) => continue,
            };
            let place = self.outbox.next_place();
            self.outbox.tell(link.server, session, place, body);
            if link.has_outgrown_list(&self.records) {
                link.ask_for_list(now, &mut self.records, &mut self.outbox);
                self.busy.insert(session.holder);
                self.tick_soon(now);
            }
        }
    }
}
