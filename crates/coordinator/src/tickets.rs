//! Keeps an order that was delayed on its way from undoing a later one.
//!
//! Its sender may have given up on such an order long ago. So every order brings a *ticket*, which its
//! sender got from the leader first. An order that begins after another was sent has the later ticket.
//!
//! Invariant: the orders on one subject are taken in the order of their tickets, each at most once. A ticket is good
//! only with the leader that gave it, in that term, so nothing here needs to be stored.

use std::collections::BTreeMap;

use huddle_wire::KeyHash;
use huddle_wire::coordination::{Order, OrderTicket};
use huddle_wire::generation::Generation;
use huddle_wire::service::Change;

/// Orders on different subjects can't undo each other. If they voided each other's tickets, a stream of them would
/// keep out a distant sender.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Budget,
    Capacity,
    ReadLimit,
    MovePrice,
    Evidence,
    Pause,
    Clocks,
    Programs,
    CellsAndSeats,
    Victims,
    Memory,
    Events,
    /// By a part of its name's hash, which bounds their number.
    User(u16),
}

fn subjects(order: &Order) -> Vec<Subject> {
    let of_change = |change: &Change| match change {
        Change::Policy(_) | Change::Caches(_) => Subject::Victims,
        Change::MemoryBytes(_) => Subject::Memory,
        Change::Events(_) => Subject::Events,
        Change::User { name, .. } => Subject::User(KeyHash::of(name.as_bytes()).0 as u16),
    };
    vec![match order {
        Order::Configure(changes) => return changes.iter().map(of_change).collect(),
        Order::SetMoveBudget(_) | Order::SetAutomaticMoveBudget => Subject::Budget,
        Order::SetCapacity(_) => Subject::Capacity,
        Order::SetReadLimit(_) => Subject::ReadLimit,
        Order::SetMovePrice(_) => Subject::MovePrice,
        Order::SetEvidenceBytes(_) => Subject::Evidence,
        Order::PauseMoves(_) => Subject::Pause,
        Order::AcceptClocks => Subject::Clocks,
        Order::Restart(_) | Order::Finalize => Subject::Programs,
        Order::AddCell
        | Order::AddCells(_)
        | Order::DrainCell(_)
        | Order::CancelDrain(_)
        | Order::Replace(_)
        | Order::ReplaceAtOnce(_)
        | Order::Retire(_) => Subject::CellsAndSeats,
    }]
}

pub(crate) struct Tickets {
    term: u64,
    last_issued: u64,
    last_taken: BTreeMap<Subject, u64>,
}

impl Tickets {
    pub fn new(term: u64) -> Self {
        Self { term, last_issued: 0, last_taken: BTreeMap::new() }
    }

    pub fn issue(&mut self, generation: Generation) -> OrderTicket {
        self.last_issued += 1;
        OrderTicket { generation, term: self.term, number: self.last_issued }
    }

    /// Says whether the ticket is good. If so, it and all earlier ones are now void for the order's subjects.
    pub fn take(&mut self, generation: Generation, ticket: OrderTicket, order: &Order) -> bool {
        let subjects = subjects(order);
        let last_taken = subjects.iter().filter_map(|it| self.last_taken.get(it)).max();
        let is_good = (ticket.generation, ticket.term) == (generation, self.term)
            && (last_taken.unwrap_or(&0) + 1..=self.last_issued).contains(&ticket.number);
        if is_good {
            self.last_taken.extend(subjects.into_iter().map(|it| (it, ticket.number)));
        }
        is_good
    }
}
