//! Keeps an order that was delayed on its way from undoing a later one.
//!
//! Its sender may have given up on such an order long ago. So every order brings a *ticket*, which its
//! sender got from the leader first. An order that begins after another was sent has the later ticket.
//!
//! Invariant: orders are taken in the order of their tickets, each at most once. A ticket is good only with
//! the leader that gave it, in that term, so nothing here needs to be stored.

use huddle_wire::coordination::OrderTicket;
use huddle_wire::generation::Generation;

pub(crate) struct Tickets {
    term: u64,
    last_issued: u64,
    last_taken: u64,
}

impl Tickets {
    pub fn new(term: u64) -> Self {
        Self { term, last_issued: 0, last_taken: 0 }
    }

    pub fn issue(&mut self, generation: Generation) -> OrderTicket {
        self.last_issued += 1;
        OrderTicket { generation, term: self.term, number: self.last_issued }
    }

    /// Says whether the ticket is good. If so, it and all earlier ones are void from now on.
    pub fn take(&mut self, generation: Generation, ticket: OrderTicket) -> bool {
        let is_good = (ticket.generation, ticket.term) == (generation, self.term)
            && (self.last_taken + 1..=self.last_issued).contains(&ticket.number);
        if is_good {
            self.last_taken = ticket.number;
        }
        is_good
    }
}
