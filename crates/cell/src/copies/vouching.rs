//! Lets the checks that reads wait for speak for this server's copies too.
//!
//! A peer adds a *voucher* to its answer. Copies are lent only by the voucher of the latest check that has passed, or of a
//! later one. That check was sent after any read that is being answered had arrived.
//!
//! A read without a check leaves that to a [witness](huddle_wire::word). Its copies aren't known to have held together.
//!
//! # Why such copies held together
//!
//! Take a copy that was here when the check was sent, and still is. Had a change to its item entered the log by then, the
//! session would have been fenced, and the voucher would say so. So all such copies were the latest at that instant. So were
//! the cell's own items, if they had been applied by then, and the check has shown no later entry for them.

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_copies::Bundles;
use huddle_replica::Replica;
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::{RouterId, ServerId};

use crate::Cell;

#[derive(Debug, Default)]
pub(crate) struct Vouching {
    /// The last check that was sent, and how things stood then.
    asked: (u64, Instant),
    /// The last that has had a voucher, and the best of those.
    answered: Option<(u64, Vouched)>,
}

/// This server, when it sent a check.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Instant {
    /// How many copies it had ever taken.
    pub taken: u32,
    /// The last entry that it had applied. None if the check says nothing of the table yet.
    pub applied: Option<u64>,
}

/// What a peer's word allows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Vouched {
    /// It counts for the copies of owners that have logged this revision of the naming, or a later one.
    pub named_since: u32,
    pub instant: Option<Instant>,
    /// If no peer has spoken yet: those that the router may hear, each with its own `named_since`.
    pub witnesses: Option<[Option<(RouterId, u32)>; 2]>,
}

impl Vouched {
    /// For a read that has had no check.
    pub fn by_witness(bundles: &Bundles) -> Option<Self> {
        let named = bundles.named_peers();
        let named_since = named.iter().flatten().map(|it| it.1).min()?;
        Some(Self { named_since, instant: None, witnesses: Some(named) })
    }

    /// Those of the witnesses that count for owners which have all logged this revision.
    pub fn witnesses_as_of(self, logged: u32) -> Option<[Option<RouterId>; 2]> {
        let counts = |since| since <= logged || planted::is_on(Bug::CountPeerBeforeLogged);
        Some(self.witnesses?.map(|named| named.filter(|it| counts(it.1)).map(|it| it.0)))
    }
}

impl Vouching {
    /// For any read whose check has passed.
    pub fn vouched(&self, replica: &Replica) -> Option<Vouched> {
        let (passed, confirmed) = replica.last_checks();
        let (check, vouched) = self.answered.filter(|it| passed <= it.0)?;
        let covers_table = check == passed && (check == confirmed || !replica.leads());
        let applied = |it: Instant| it.applied.filter(|_| covers_table);
        let instant = vouched.instant.map(|it| Instant { applied: applied(it), ..it });
        Some(Vouched { instant, ..vouched })
    }
}

impl Cell {
    /// Call it on each message that the replica sends.
    pub(crate) fn vouch(&mut self, to: ServerId, message: &mut ReplicaMessage) {
        match message {
            ReplicaMessage::Linked { body: Body::AskLogEnd { check }, .. }
                if *check != self.vouching.asked.0 =>
            {
                let taken = self.bundles.held().read().taken();
                let applied = Some(self.context.replica.applied());
                self.vouching.asked = (*check, Instant { taken, applied });
            }
            ReplicaMessage::Linked { body: Body::LogEnd { voucher, .. }, .. } => {
                *voucher = Some(self.bundles.voucher(to));
            }
            _ => {}
        }
    }

    /// Call it on each message before the replica takes it.
    pub(crate) fn take_voucher(&mut self, now: Time, message: &ReplicaMessage) {
        let &ReplicaMessage::Linked {
            body: Body::LogEnd { check, voucher: Some(voucher), .. },
            ..
        } = message
        else {
            return;
        };
        let Vouching { asked: (asked, instant), answered } = &mut self.vouching;
        let (passed, _) = self.context.replica.last_checks();
        // Any other number is of an old check, or of another process.
        if let Some(named_since) = self.bundles.take_voucher(now, voucher)
            && (passed..=*asked).contains(&check)
            && answered.is_none_or(|(last, it)| (last, named_since) < (check, it.named_since))
        {
            let instant = (check == *asked).then_some(*instant);
            *answered = Some((check, Vouched { named_since, instant, witnesses: None }));
        }
    }
}
