//! Routers' connections that take no request for seconds, or deliver what they took seconds late.
//!
//! Each router here is one client, whose operations follow its writes of unknown outcome. Such a
//! write must be applied before the next operation on its key, or never.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::probe;
use huddle_history::{Action, Call, Condition};
use huddle_router::{Port, Written};
use huddle_wire::ServerId;
use huddle_wire::data::{Edit, Request, RequestBody};
use rand::Rng;

use crate::world::{MILLISECOND, Micros, SECOND, World};

/// The odds that a request finds its connection blocked, and that a write is held up in it.
const BLOCK_ODDS: f64 = 0.004;
const HOLD_ODDS: f64 = 0.03;

#[derive(Default)]
pub(crate) struct Stalls {
    /// Until when each link takes nothing, and until when it delivers nothing.
    blocked_until: BTreeMap<usize, Micros>,
    held_until: BTreeMap<usize, Micros>,
    /// The values that were sent in a way that can be fenced.
    can_be_fenced: BTreeSet<u64>,
    /// By router and key: the values whose write ended as unknown, and the instant of that.
    in_doubt: BTreeMap<(usize, usize), Vec<(u64, u64)>>,
    /// The instant by which each of those must have been applied, if ever.
    fenced_by: BTreeMap<u64, u64>,
}

impl Stalls {
    pub fn note_unknown(&mut self, router: usize, key: usize, value: u64, instant: u64) {
        if self.can_be_fenced.contains(&value) {
            self.in_doubt.entry((router, key)).or_default().push((value, instant));
        }
    }

    /// An operation on `key` that began at `start` has gone ahead by `instant`.
    pub fn note_progress(&mut self, router: usize, key: usize, start: u64, instant: u64) {
        let Some(in_doubt) = self.in_doubt.get_mut(&(router, key)) else { return };
        let followed = in_doubt.extract_if(.., |&mut (_, ended)| ended < start);
        self.fenced_by.extend(followed.map(|(value, _)| (value, instant)));
    }

    /// Its next life knows of no doubts.
    pub fn forget(&mut self, router: usize) {
        self.in_doubt.retain(|&(at, _), _| at != router);
    }

    /// Gives an end to each unknown write that was followed, and whose value somebody read.
    pub fn tighten(&self, history: &mut [Call]) {
        let seen = BTreeSet::from_iter(history.iter().filter_map(|call| match call.action {
            Action::Read(value) => value,
            Action::Applied { condition: Condition::Equals(value), .. } => Some(value),
            _ => None,
        }));
        for call in history {
            if let Action::Unknown(Some(value)) = call.action
                && let Some(&end) = self.fenced_by.get(&value).filter(|_| seen.contains(&value))
            {
                probe::hit("sim: an unknown write was applied, and followed");
                let action = Action::Applied { value: Some(value), condition: Condition::Always };
                *call = Call { end, action, ..*call };
            }
        }
    }
}

impl World {
    pub fn is_blocked(&mut self, router: usize, server: ServerId) -> bool {
        let begins = self.stalls.is_some() && self.should_inject(BLOCK_ODDS);
        let Some(stalls) = self.stalls.as_mut().filter(|_| self.is_fault_phase) else {
            return false;
        };
        let link = self.routers[router].links[&(server, Port::Data)];
        if begins {
            stalls.blocked_until.insert(link, self.now + self.random.random_range(1..4 * SECOND));
        }
        stalls.blocked_until.get(&link).is_some_and(|&until| self.now < until)
    }

    /// When to try again, if `link` delivers nothing to its server now.
    pub fn held_until(&self, link: usize) -> Option<Micros> {
        let until = *self.stalls.as_ref()?.held_until.get(&link)?;
        (self.is_fault_phase && self.now < until).then(|| until.min(self.now + 500 * MILLISECOND))
    }

    /// Notes a write that is about to be sent, and may hold it up. Says whether to break its link.
    pub fn stall_write(&mut self, router: usize, link: usize, request: &Request) -> bool {
        let RequestBody::WriteInTerm(_, _, writes) = &request.body else { return false };
        let is_held = self.stalls.is_some() && self.should_inject(HOLD_ODDS);
        let Some(stalls) = &mut self.stalls else { return false };
        for write in writes {
            if let Edit::Replace { value: Some(value), .. } = &write.edit
                && let Some((number, key, start)) = self.clients.open_write_of(value)
            {
                stalls.can_be_fenced.insert(number);
                stalls.note_progress(router, key, start, self.clients.tick());
            }
        }
        if is_held {
            let span = self.random.random_range(1..5 * SECOND) >> self.random.random_range(0..6);
            stalls.held_until.insert(link, self.now + span);
        }
        is_held && self.random.random()
    }

    pub fn follow_unknown_writes(&mut self, router: usize, results: &[Written]) {
        if self.stalls.is_some() && results.contains(&Written::Unknown) {
            self.give_router(router, |running, now| running.follow_writes(Some(now)));
        }
    }
}
