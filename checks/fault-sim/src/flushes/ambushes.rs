//! Faults that are aimed at a flush's start and at its first mark, since chance seldom hits those moments.

use std::sync::Arc;

use huddle_base::probe;
use huddle_wire::coordination::Order;
use huddle_wire::flush::{FlushId, FlushMessage};
use huddle_wire::founding::Sender;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::{CellId, KeyHash, Map, ServerEntry};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::caller::Question;
use super::history::MUCH_LATER;
use crate::checks::Checked;
use crate::network::Process;
use crate::scenario::pick;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// How long a cell may be away. Derived: writes that wait for its return begin much later than the flush has failed.
pub(super) const ABSENCE: Micros = MUCH_LATER + 7 * SECOND;

impl World {
    /// A flush is about to begin at this router. Returns an older map, if its caller is to have one.
    pub(super) fn ambush_start(
        &mut self,
        router: usize,
        map: &Arc<Map>,
    ) -> Checked<Option<Arc<Map>>> {
        let other = (router + 1) % self.routers.len();
        if !self.flushes().grows
            && self.should_inject(0.5)
            && self.routers[other].paused_until <= self.now
        {
            probe::hit("sim: a flush began beside a commit whose router paused");
            let keys = (0..self.clients.keys.len()).choose_multiple(&mut self.random, 5);
            self.append_to_lists(other, Vec::new(), keys)?;
            let until = self.now + self.random.random_range(200 * MILLISECOND..SECOND);
            self.family(other).into_iter().for_each(|it| self.routers[it].paused_until = until);
        }
        if !(self.flushes().grows && self.is_fault_phase) {
            return Ok(None);
        }
        let old_map = Arc::clone(self.flushes().old_map.get_or_insert_with(|| Arc::clone(map)));
        if let Some((cell, entry)) =
            old_map.live_cells().last().filter(|_| map.cells.len() == old_map.cells.len())
        {
            probe::hit("sim: a cell was added as a flush began");
            self.give(Order::AddCell)?;
            // The others hold long before this one, and only they give slots to the new cell meanwhile.
            let (flush, until) = (self.flushes().routers.len(), self.now + 1200 * MILLISECOND);
            self.flushes().slow_cells.insert(flush, (cell, until));
            self.flushes().next_at = until + 2 * SECOND;
            for from in entry.seats.servers.map(|it| Process::Server(it.0 as usize)) {
                let spares = (self.scenario.founders..self.servers.len()).map(Process::Server);
                self.network.cuts.extend(spares.map(|to| ((from, to), until + SECOND / 2)));
            }
        }
        Ok(Some(old_map))
    }

    /// Until a cell has been added during a flush, each write has one key of that cell and one of the slow one.
    pub(super) fn aim_at_new_cell(&mut self) -> Option<Vec<usize>> {
        if !self.flushes().grows {
            return None;
        }
        let now = self.now;
        let Some(&(slow, until)) = self.flushes().slow_cells.values().next_back() else {
            return self.flushes().routers.is_empty().then(Vec::new);
        };
        let map = self.newest_map().filter(|_| now < until)?;
        let keys = self.clients.keys.iter().enumerate();
        let key_of = |cell| {
            keys.clone().filter(|it| map.home(KeyHash::of(it.1)) == cell).choose(&mut self.random)
        };
        Some([slow, CellId(slow.0 + 1)].map(key_of).into_iter().flatten().map(|it| it.0).collect())
    }

    /// Holds up some news that a flush is undecided, so that it is no longer true when it comes.
    pub(super) fn delay_news(&mut self, from: Sender, output: Output) -> Option<Output> {
        match output {
            Output::Peer(to, message)
                if on_flushes(&message).any(|it| matches!(it.1, FlushMessage::Undecided))
                    && self.should_inject(0.3) =>
            {
                let (to, message) = (to.0 as usize, Box::new(message));
                self.schedule_within(400 * MILLISECOND, Event::Peer { from, to, message });
                None
            }
            output => Some(output),
        }
    }

    /// The mark has just reached this server of the deciding cell.
    pub(super) fn ambush_mark(&mut self, flush: usize, decider: CellId, server: usize) {
        let router = self.flushes().routers[flush];
        if self.is_fault_phase && std::mem::take(&mut self.flushes().has_absence) {
            self.tally.faults += 1;
            // Another flush would excuse whatever this one deletes.
            self.flushes().next_at = self.now + ABSENCE + 5 * SECOND;
            if self.random.random() {
                self.crash_router(router);
            }
            return match self.random.random_ratio(1, 3) {
                true => self.hang_disks(decider),
                false => self.take_cell_away(flush, decider),
            };
        } else if !self.should_inject(0.3) {
            return;
        }
        self.tally.faults += 1;
        let (span, kind) = (self.fault_span(), self.random.random_range(0..5));
        self.note(format_args!("ambush {kind} of a mark, for {span}"));
        match kind {
            0 | 1 => {
                probe::hit("sim: a caller died between two marks");
                self.crash_router(router);
            }
            2 => {
                probe::hit("sim: a caller paused between two marks");
                for member in self.family(router) {
                    self.routers[member].paused_until = self.now + span;
                }
            }
            3 => {
                let (from, to) = (Process::Server(server), Process::Router(router));
                self.network.cuts.insert((from, to), self.now + span);
            }
            _ => {
                let victim = self.victim();
                self.crash_server(victim, span);
            }
        }
    }

    /// The mark then stays in the deciding cell's log, while its leader runs. Half of the time no other cell reaches it.
    fn hang_disks(&mut self, cell: CellId) {
        probe::hit("sim: the deciding cell's disks hung with the mark");
        let Some(map) = self.newest_map() else { return };
        let Some(seats) = map.cell(cell).map(|it| it.seats) else { return };
        let (until, is_cut_off) = (self.now + ABSENCE, self.random.random::<bool>());
        let others = map.servers.iter().filter(|it| is_cut_off && seats.seat_of(it.id).is_none());
        for server in seats.servers.map(|it| it.0 as usize) {
            self.servers[server].disk_stalled_until = until;
            let link =
                |it: &ServerEntry| (Process::Server(it.id.0 as usize), Process::Server(server));
            self.network.cuts.extend(others.clone().map(|it| (link(it), until)));
        }
    }

    /// A whole cell loses power or is paused, just before it would have marked.
    fn take_cell_away(&mut self, flush: usize, decider: CellId) {
        let Some(map) = self.newest_map() else { return };
        let others = map.live_cells().filter(|it| it.0 != decider);
        let Some((cell, entry)) = others.choose(&mut self.random) else { return };
        let (until, pauses) = (self.now + ABSENCE, pick(&mut self.random, &[false, true]));
        probe::hit("sim: a cell was away for the marks");
        self.note(format_args!("cell {cell} is away until {until}, paused: {pauses}"));
        let deciding = map.cell(decider).into_iter().flat_map(|it| it.seats.servers);
        let deciding = Vec::from_iter(deciding.map(|it| Process::Server(it.0 as usize)));
        // Its last request for the hold comes again, as if it had waited in the network all that time.
        let last =
            self.flushes().asked.iter().rfind(|it| (it.flush, it.cell) == (flush, cell)).cloned();
        for (question, to) in last.iter().flat_map(|it| entry.seats.servers.map(|to| (it, to))) {
            let late = Box::new(Question { to, ..question.clone() });
            self.schedule_flush_event(until + 2 * SECOND, super::Event::AtServer(late));
        }
        for server in entry.seats.servers.map(|it| it.0 as usize) {
            // Routers then find it before it has news.
            let own = Process::Server(server);
            let links = deciding.iter().flat_map(|&it| [(own, it), (it, own)]);
            self.network.cuts.extend(links.map(|link| (link, until + 3 * SECOND)));
            if pauses {
                self.servers[server].paused_until = until;
            } else {
                self.crash_server(server, SECOND);
                self.servers[server].is_kept_down = true;
                self.schedule_flush_event(until, super::Event::Return(server));
            }
        }
    }
}

fn on_flushes(message: &PeerMessage) -> impl Iterator<Item = (FlushId, FlushMessage)> {
    let messages = match message {
        PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. } => &messages[..],
        _ => &[],
    };
    messages.iter().filter_map(|it| match it {
        MoveMessage::Flush(id, message) => Some((*id, *message)),
        _ => None,
    })
}
