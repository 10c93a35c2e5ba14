//! Capacity and the move budget, from the cluster's status and from what clients were told.
//!
//! A count of moves can lag behind the truth. So a minute starts only at a reading to which every
//! cell answered, and is measured from before that question to after the last answer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Audit;
use crate::clients::Session;
use crate::report::Promise;
use crate::status::Status;

const INTERVAL: Duration = Duration::from_millis(100);
const MINUTE_MICROS: u64 = 60_000_000;

/// A running count of moves.
#[derive(Default)]
pub struct MoveWindow {
    /// When each complete reading was asked for, its count, and the budget then.
    starts: std::collections::VecDeque<(u64, u64, u64)>,
}

impl MoveWindow {
    pub fn may_start(&mut self, asked_at: u64, moves: u64, budget: u64) {
        self.starts.push_back((asked_at, moves, budget));
    }

    /// The moves in the minute before `now`, and the highest budget that was in force in it.
    fn last_minute(&mut self, now: u64, moves: u64) -> Option<(u64, u64)> {
        while self.starts.pop_front_if(|start| now - start.0 > MINUTE_MICROS).is_some() {}
        let budget = self.starts.iter().map(|start| start.2).max()?;
        Some((moves.saturating_sub(self.starts.front()?.1), budget))
    }

    pub fn check(&mut self, audit: &Audit, moves: u64, source: &str) {
        let now = audit.now_micros();
        if let Some((moved, budget)) = self.last_minute(now, moves) {
            audit.findings.peak("most_moves_in_a_minute", moved);
            audit.findings.check(Promise::Budget, moved <= budget, || {
                format!(
                    "{source} {moved} moves in the minute to {} s, and the budget is {budget}",
                    now / 1_000_000
                )
            });
        }
    }
}

/// Reads the status until the audit stops.
pub fn watch(audit: &Audit) {
    let (mut session, mut window, mut first_moves) =
        (Session::new(audit, 0), MoveWindow::default(), None);
    while audit.is_running() {
        std::thread::sleep(INTERVAL);
        let asked_at = audit.now_micros();
        let Ok(status) = Status::ask(&mut session) else { continue };
        for server in status.servers.iter().filter(|server| server.bytes > 0) {
            audit
                .findings
                .peak("fullest_server_percent", server.bytes * 100 / server.capacity.max(1));
            audit.findings.check(Promise::Capacity, server.bytes <= server.capacity, || {
                format!("server {} holds {} bytes of {}", server.id, server.bytes, server.capacity)
            });
        }
        if status.is_whole() {
            window.may_start(asked_at, status.moves, status.move_budget);
        }
        window.check(audit, status.moves, "the status shows");
        audit
            .findings
            .peak("moves", status.moves.saturating_sub(*first_moves.get_or_insert(status.moves)));
    }
}

/// The readings come from the servers themselves. This checks that they don't undercount: what the
/// clients found at the end must be within what the cells say that they hold.
pub fn check_accounting(audit: &Audit, found_bytes: &BTreeMap<u16, u64>) {
    let mut session = Session::new(audit, 0);
    let mut whole = (0..50).filter_map(|_| Status::ask(&mut session).ok().filter(Status::is_whole));
    let Some(status) = whole.next() else { return };
    let (found, counted) = (
        found_bytes.values().sum::<u64>(),
        status.cells.iter().map(|cell| cell.bytes).sum::<u64>(),
    );
    let fits = found <= counted && found_bytes.values().all(|&bytes| bytes <= status.capacity);
    audit.findings.check(Promise::Capacity, fits, || {
        format!("cells hold {found_bytes:?} bytes, and count {counted} in all")
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_minute_slides() {
        let mut window = MoveWindow::default();
        assert_eq!(window.last_minute(0, 7), None);
        window.may_start(0, 0, 100);
        window.may_start(30_000_000, 90, 100);
        assert_eq!(window.last_minute(59_000_000, 150), Some((150, 100)));
        assert_eq!(window.last_minute(61_000_000, 150), Some((60, 100)));
    }
}
