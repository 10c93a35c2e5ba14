//! Freezes and cuts that are aimed at the messages about copies, since chance seldom hits those moments.
//!
//! A leader is deposed as it grants. A holder is frozen or cut off as its copy is revoked, and followers
//! then hear late what their leader has applied. Whatever holders and leaders say may be overtaken.

use huddle_base::probe;
use huddle_router::Reads;
use huddle_wire::copies::{GrantorSays, Session};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::vouching::FenceMessage;
use huddle_wire::{CellId, ServerId};
use rand::Rng;

use crate::network::Process;
use crate::scenario::{Scenario, pick};
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

#[derive(Default)]
pub(crate) struct Ambushes {
    next_at: Micros,
    /// When no follower hears what has been applied.
    hush: std::ops::Range<Micros>,
    /// Only this owner hears of this session's end, which would soon be known in every cell.
    untold: Option<(CellId, Session)>,
}

impl Ambushes {
    /// Makes copies pay.
    pub fn plan(scenario: &mut Scenario) -> Self {
        (scenario.keys, scenario.write_odds) = (10, 0.1);
        (scenario.operation_gap, scenario.fault_gap) = (5 * MILLISECOND, 3 * SECOND);
        scenario.fault_phase = scenario.fault_phase.min(12 * SECOND);
        scenario.settings.capacity_bytes = 1 << 20;
        scenario.routers.iter_mut().for_each(|router| router.reads = Reads::AnyReplica);
        Self::default()
    }
}

impl World {
    /// Call it before the server's output leaves.
    pub fn ambush(&mut self, server: usize, output: &Output) {
        let (holder, message) = match output {
            _ if self.ambushes.as_ref().is_none_or(|it| self.now < it.next_at) => return,
            Output::Peer(to, PeerMessage::ToHolder(it)) => (Process::Server(to.0 as usize), it),
            _ => return,
        };
        let (now, leader) = (self.now, Process::Server(server));
        let (mut until, mut hush) = (now + self.random.random_range(SECOND / 2..2 * SECOND), 0..0);
        let mut untold = None;
        // A leader's first grants follow a session's entry.
        let grant_odds = if message.place.position <= 2 { 0.2 } else { 0.01 };
        match message.body {
            GrantorSays::Grant(_, Some(_)) | GrantorSays::Push(..)
                if self.should_inject(grant_odds) =>
            {
                probe::hit("sim: a leader was deposed as it granted");
                let others =
                    (0..self.servers.len()).map(Process::Server).filter(|&it| it != holder);
                self.network.cuts.extend(others.map(|it| ((leader, it), until + SECOND / 2)));
            }
            GrantorSays::Revoke(_) if self.should_inject(0.05) => {
                probe::hit("sim: a holder was cut off as its copy was revoked");
                self.network.cuts.insert((leader, holder), until);
                hush =
                    now + 200 * MILLISECOND..now + pick(&mut self.random, &[0, 550]) * MILLISECOND;
            }
            GrantorSays::Revoke(_) if self.should_inject(0.05) => {
                probe::hit("sim: a holder froze as its copy was revoked");
                let Some(follower) = self.follower_of(message.cell, server) else { return };
                if self.random.random_bool(0.3) {
                    self.freeze_together(&[follower, holder], until);
                } else {
                    // Other cells then have no time to fence it.
                    until = now + 250 * MILLISECOND;
                    untold = Some((message.cell, message.session));
                    self.freeze(holder, until);
                    self.hide_fence(holder, message.cell, until + SECOND / 2);
                }
                let router = self.random.random_range(0..self.routers.len());
                self.schedule(until, Event::ReadAll(router));
            }
            _ => return,
        }
        self.note(format_args!("an ambush of {leader:?} and {holder:?}, until {until}"));
        self.tally.faults += 1;
        self.ambushes = Some(Ambushes { next_at: until, hush, untold });
    }

    /// Cuts the holder from the owner.
    fn hide_fence(&mut self, holder: Process, owner: CellId, until: Micros) {
        let Some(seats) = self.newest_map().and_then(|it| Some(it.cell(owner)?.seats)) else {
            return;
        };
        let links = seats.servers.map(|it| (Process::Server(it.0 as usize), holder));
        self.network.cuts.extend(links.map(|link| (link, until)));
    }

    fn follower_of(&mut self, cell: CellId, leader: usize) -> Option<Process> {
        let seats = self.newest_map()?.cell(cell)?.seats.servers;
        let others = Vec::from_iter(seats.into_iter().filter(|&it| it != ServerId(leader as u32)));
        Some(Process::Server(pick(&mut self.random, &others).0 as usize))
    }

    /// How much longer a message between servers takes. None if it is lost.
    pub fn waylay(&mut self, message: &PeerMessage) -> Option<Micros> {
        let Some(Ambushes { hush, untold, next_at }) = &self.ambushes else { return Some(0) };
        let (is_hushed, is_recent) = (hush.contains(&self.now), self.now < next_at + SECOND);
        let news = MoveMessage::GivenUp;
        match message {
            PeerMessage::Cell { cell, message: CellMessage::Move { messages, .. } }
                if untold
                    .is_some_and(|(owner, it)| owner != *cell && messages.contains(&news(it))) =>
            {
                None
            }
            PeerMessage::Fence(FenceMessage::Report { owner, .. })
                if is_recent && untold.is_some_and(|it| it.0 != *owner) =>
            {
                None
            }
            PeerMessage::ToHolder(_) | PeerMessage::ToGrantor(_) | PeerMessage::Fence(_)
                if self.should_inject(0.2) =>
            {
                Some(self.random.random_range(0..200 * MILLISECOND))
            }
            PeerMessage::Cell {
                message:
                    CellMessage::Replica(ReplicaMessage::Linked {
                        body: Body::Applied(..) | Body::Ping(_),
                        ..
                    }),
                ..
            } if is_hushed => None,
            _ => Some(0),
        }
    }
}
