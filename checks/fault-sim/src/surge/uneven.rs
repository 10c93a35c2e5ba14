//! Loads under which some clients could starve, though the servers answer as much as they can.

use huddle_base::probe;
use huddle_router::Reads;
use huddle_wire::CellId;

use super::queues::{Bottleneck, Queue};
use super::{Answer, Call, PROMPT};
use crate::checks::{Checked, Promise, ensure};
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// Cutoffs have this long to settle, and each load then goes on for the next.
const SETTLING: Micros = SECOND;
const JUDGED: Micros = 2 * SECOND;
/// The clients of one cell in a crowd. They are several times as many as its servers' queues should hold.
const CROWD: usize = 90;
/// Those that make a queue too short for any cutoff.
const FEW: usize = 12;
/// The share of a crowd's requests that may wait too long in the servers' queues.
const OVERDUE_SHARE_MAX: f64 = 0.05;

impl World {
    pub(super) fn load_unevenly(&mut self) -> Checked {
        let map = self.newest_map().expect("the cluster has come to rest").clone();
        let mut cells = Vec::from_iter(map.homes.runs().map(|(_, cell)| cell));
        cells.sort();
        cells.dedup();
        self.serve_crowd(&cells)?;
        if let [slow, other, ..] = cells[..] {
            let seats = map.cell(slow).expect("it is a home").seats.servers;
            let is_slow = |it: usize| {
                self.servers[it]
                    .node
                    .as_ref()
                    .is_some_and(|it| seats.contains(&it.as_sender().server))
            };
            let servers = Vec::from_iter((0..self.servers.len()).filter(|&it| is_slow(it)));
            servers.iter().for_each(|&it| self.queues()[it].is_slow = true);
            self.serve_beside_slow_cell(slow, other)?;
            servers.iter().for_each(|&it| self.queues()[it].is_slow = false);
        }
        self.restart_routers(0, Reads::Leader)?;
        self.notice_short_queue(cells[0])?;
        self.read_beside_flood(cells[0])
    }

    fn queues(&mut self) -> &mut [Queue] {
        match &mut self.surge().bottleneck {
            Bottleneck::Servers(queues) => queues,
            Bottleneck::Network(_) => unreachable!("only servers are loaded unevenly"),
        }
    }

    /// Keeps so many of each call open, among all routers.
    fn keep_calling(&mut self, clients: &[(Call, usize)], span: Micros) -> Checked {
        let end = self.now + span;
        while self.now < end {
            for &(call, count) in clients {
                self.keep_open(call, count.div_ceil(self.routers.len()))?;
            }
            self.run_for(MILLISECOND)?;
        }
        Ok(())
    }

    /// Lets every call end. Then each that `is_judged` must have succeeded, within `wait_max`.
    fn judge_calls(
        &mut self,
        beside: &str,
        wait_max: Micros,
        is_judged: impl Fn(&Answer) -> bool,
    ) -> Checked {
        while !self.surge().open.is_empty() {
            self.run_for(10 * MILLISECOND)?;
        }
        let answered = std::mem::take(&mut self.surge().answered).into_iter().filter(&is_judged);
        let waits = Vec::from_iter(answered.map(|it| it.ended - it.began));
        let failed = self.surge().failed.drain(..).filter(&is_judged).count();
        let longest = waits.iter().copied().max().unwrap_or(Micros::MAX);
        let figures = format!(
            "beside {beside}, {failed} calls failed, and the longest of {} others took {longest} us",
            waits.len()
        );
        self.note(format_args!("{figures}"));
        ensure(failed == 0 && longest <= wait_max, Promise::Overload, || figures)
    }

    /// Clients that wait for their answers are only slowed, however many servers they need. They wait in their routers.
    fn serve_crowd(&mut self, cells: &[CellId]) -> Checked {
        let narrow = cells.iter().map(|&cell| (Call::Read(cell, 1), CROWD));
        let clients = Vec::from_iter(narrow.chain([(Call::Wide, 1)]));
        self.keep_calling(&clients, SETTLING)?;
        let began = self.now;
        self.queues().iter_mut().for_each(|it| (it.requests, it.overdue) = (0, 0));
        self.keep_calling(&clients, JUDGED)?;
        let sum = |(all, some), it: &Queue| (all + it.requests, some + it.overdue);
        let (requests, overdue) = self.queues().iter().fold((0, 0), sum);
        ensure(overdue as f64 <= OVERDUE_SHARE_MAX * requests as f64, Promise::Overload, || {
            format!("{overdue} of a crowd's {requests} requests waited too long at their servers")
        })?;
        probe::hit("sim: a crowd was served");
        self.judge_calls("a crowd", 2 * SECOND, |it| it.began >= began)
    }

    /// A cell at a tenth of its speed has far too many clients, and delays no query of another.
    fn serve_beside_slow_cell(&mut self, slow: CellId, other: CellId) -> Checked {
        let (unaffected, began) = (Call::Read(other, 20), self.now + SETTLING);
        self.keep_calling(&[(Call::Read(slow, 200), CROWD), (unaffected, 1)], SETTLING + JUDGED)?;
        probe::hit("sim: a cell was slow");
        self.judge_calls("a slow cell", PROMPT, |it| it.call == unaffected && it.began >= began)
    }

    /// A gateway sheds a backlog only while something is full. Where all processes share cores, none has a long queue.
    fn notice_short_queue(&mut self, cell: CellId) -> Checked {
        self.keep_calling(&[(Call::Read(cell, 1), 1)], SETTLING)?;
        self.keep_calling(&[(Call::Read(cell, 1), FEW)], SETTLING / 2)?;
        let is_noticed = self.routers.iter().flat_map(|it| &it.router).any(|it| it.meets_queue());
        ensure(is_noticed, Promise::Overload, || "no router noticed a queue".into())?;
        self.judge_calls("a short queue", PROMPT, |it| it.call == Call::Read(cell, 1))
    }

    /// A flood of writes leaves room for a few reads of their leader.
    fn read_beside_flood(&mut self, cell: CellId) -> Checked {
        let read = Call::Read(cell, 1);
        self.keep_calling(&[(Call::Write(cell), CROWD), (read, 1)], SETTLING + JUDGED)?;
        probe::hit("sim: writes flooded a leader");
        self.judge_calls("a flood of writes", 2 * SECOND, |it| it.call == read)
    }
}
