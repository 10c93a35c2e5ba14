//! Sends a former leader's ledger to its successor, so that a planned change of leader costs placement no evidence.
//!
//! A leader that hands over for its health sends nothing, since its link may be what is wrong. No page is repeated:
//! one that is lost costs only the reads that it had counted.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_placement::{Ledger, LedgerPage};
use huddle_wire::peer::CellMessage;

use super::Leader;
use crate::log::context::Context;

/// Derived: pages then take a quarter of a gigabit link at most, and the largest ledger 2 s.
const PAGE_INTERVAL: Duration = Duration::from_millis(2);
/// The first page waits this long after the election, until the successor has begun to lead. Guessed.
const FIRST_PAGE_DELAY: Duration = Duration::from_millis(100);
/// Derived: a server that stops waits no longer.
const HANDOVER_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LedgerHandover {
    /// The term whose end is planned.
    planned: Option<u64>,
    sending: Option<Sending>,
}

struct Sending {
    ledger: Ledger,
    next_page: usize,
    /// None until there is a successor.
    due: Option<Time>,
    until: Option<Time>,
}

impl LedgerHandover {
    pub fn plan(&mut self, term: u64) {
        self.planned = Some(term);
    }

    /// The lead of `term` has ended.
    pub fn keep(&mut self, term: u64, ledger: Ledger) {
        if self.planned.take() == Some(term) && !planted::is_on(Bug::HandOverWithoutLedger) {
            self.sending = Some(Sending { ledger, next_page: 0, due: None, until: None });
        }
    }

    pub fn is_sending(&self) -> bool {
        self.sending.as_ref().is_some_and(|it| it.due.is_some())
    }

    pub fn advance(&mut self, now: Time, context: &mut Context) {
        self.sending.take_if(|it| now >= *it.until.get_or_insert(now + HANDOVER_MAX));
        let Some(sending) = &mut self.sending else { return };
        let Some(leader) = context.replica.leader().filter(|&it| it != context.config.me) else {
            return sending.due = None;
        };
        if now < *sending.due.get_or_insert(now + FIRST_PAGE_DELAY) {
            return;
        }
        let Some(page) = sending.ledger.page(now, sending.next_page) else {
            return self.sending = None;
        };
        (sending.next_page, sending.due) = (sending.next_page + 1, Some(now + PAGE_INTERVAL));
        if !page.is_empty() {
            let page = postcard::to_stdvec(&page).expect("plain data always encodes");
            context.send(leader, CellMessage::Ledger(page.into()));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.sending.as_ref().and_then(|it| it.due).unwrap_or(Time::NEVER)
    }
}

impl Leader {
    pub fn take_ledger_page(&mut self, now: Time, page: &[u8]) {
        if let Ok(page) = postcard::from_bytes::<LedgerPage>(page) {
            probe::hit("cell: a leader took a page of its predecessor's ledger");
            self.ledger.take_page(now, page);
        }
    }
}
