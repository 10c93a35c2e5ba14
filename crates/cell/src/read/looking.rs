//! An owner's part in a look (`hot`). It waits as a checked read of those keys does, and is answered where that would be.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::{Answer, Read, ReadMode};
use huddle_wire::limits::REPLY_BYTES_MAX;
use huddle_wire::looks::{Sight, Sought, Version};
use huddle_wire::snapshot::Origin;
use huddle_wire::{KeyHash, Redirect, RequestId};

use super::{PendingKeys, Reading};
use crate::hot::{Asker, Looking, sight_of};
use crate::log::proposal::Requester;

/// The oldest gives way, since one that is refused is never answered. Derived: half a second of an owner's looks.
const LOOKS_MAX: usize = 1024;

impl Reading<'_> {
    pub fn read_for_look(&mut self, now: Time, asker: Asker) {
        let keys = asker.sought.iter().map(|it| &it.key).collect();
        let read = Read { mode: ReadMode::Checked, keys, ..Read::sign_of_life() };
        let Looking { askers, last_id } = &mut self.hot.looking;
        *last_id += 1;
        let requester = Requester { id: RequestId(*last_id), ..Requester::NOBODY };
        askers.insert(requester.id, asker);
        if askers.len() > LOOKS_MAX {
            askers.pop_first();
        }
        if planted::is_on(Bug::LookWithoutCheck) {
            return self.serve(now, requester, &read, PendingKeys::Answer);
        }
        // Hot items are in memory, unless they have only just come. The look is then sent again.
        let table = self.context.replica.table();
        if self.context.fetching.fetch(table, read.keys.iter()).is_none() {
            self.admit(now, requester, read);
        }
    }

    /// The table is the latest for each key that `answers` says is present.
    pub(super) fn answer_look(&mut self, now: Time, id: RequestId, answers: &[Answer]) {
        let Some(asker) = self.hot.looking.askers.remove(&id) else { return };
        probe::hit("looks: an owner answered one");
        let (mut bytes, mut served) = (0, Vec::with_capacity(answers.len()));
        let mut sights = Vec::with_capacity(answers.len());
        for (sought, answer) in asker.sought.iter().zip(answers) {
            let item = KeyHash::of(&sought.key);
            let sight = match *answer {
                Answer::Present if bytes < REPLY_BYTES_MAX => self.look_at(now, sought),
                Answer::Redirect(Redirect::Moved { cell, .. } | Redirect::HomeMoved(cell)) => {
                    Sight::Elsewhere(cell)
                }
                Answer::Redirect(Redirect::AskHome) => {
                    Sight::Elsewhere(self.context.map.home(item))
                }
                Answer::Absent | Answer::Present => Sight::Unfit,
                _ => Sight::Unknown,
            };
            if let Sight::Item(version, changes) = &sight {
                bytes += version.stored.len();
                bytes += changes.iter().map(|it| it.value_bytes()).sum::<usize>();
            }
            if let Sight::Item(..) | Sight::Same = sight {
                self.hot.heat.note_look(sought);
                served.push(item);
            }
            sights.push(sight);
        }
        self.traffic.looks += 1;
        self.traffic.evidence.record(now, self.leader.as_deref_mut(), None, served);
        self.hot.answer(self.context, &asker, sights);
    }

    fn look_at(&mut self, now: Time, sought: &Sought) -> Sight {
        if self.context.fetching.warm_up(self.context.replica.table(), &sought.key).is_err() {
            return Sight::Unknown;
        }
        let Some((stored, expires_at, dates)) = self.find_for_copy(now, &sought.key) else {
            return Sight::Unfit;
        };
        // A router takes it for a copy, on whose item no commit that relies on an expiry can be under way.
        let may_lack_commit = !self.context.replica.leads()
            && dates.expiries.until < self.read_time(now).span.earliest.plus(-1);
        if dates.relied.is_some() || may_lack_commit {
            probe::hit("looks: a commit on the item may have relied on an expiry");
            return Sight::Unknown;
        }
        let origin = Origin { cell: self.context.state.id, age: dates.age };
        sight_of(self.context, sought, Version { stored, origin, expires_at })
    }
}
