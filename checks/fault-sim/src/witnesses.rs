//! Busy routers, which take a witness's word for a holder's copies, and an ambush that leaves them the wrong witness.
//!
//! A holder that routers use stops naming one peer. At a later loan it ceases to hear of revocations and fences, and
//! routers cease to hear the peer that will fence it. The unnamed one knows of no fence, and must not count.

use std::sync::Arc;

use bytes::Bytes;
use huddle_base::probe;
use huddle_router::{Router, Want};
use huddle_wire::ServerId;
use huddle_wire::data::{Reply, ReplyBody};
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};

use crate::network::Process;
use crate::peer_ambushes::ESTRANGED_FOR;
use crate::scenario::Scenario;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// A router is busy if so many operations of its process begin during one, which a few keys seldom bring about.
const OVERLAPPING_QUERIES: usize = 8;
/// How long an ambush waits for the second loan.
const PATIENCE: Micros = 3 * SECOND;
/// Long enough for a fence, a write and some reads.
const UNWARNED_FOR: Micros = 800 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Witnesses {
    ambush: Option<Ambush>,
}

#[derive(Clone, Copy)]
struct Ambush {
    holder: usize,
    unnamed: usize,
    fencing: usize,
    /// By then the owners have logged the naming.
    ripe_at: Micros,
    is_sprung: bool,
    until: Micros,
}

impl Witnesses {
    /// Leaves time for bundles to be found, and for a few ambushes.
    pub fn plan(scenario: &mut Scenario) -> Self {
        scenario.fault_phase = 12 * SECOND;
        Self::default()
    }
}

impl World {
    /// Another thread of the router's process begins some queries, and never sends them.
    pub fn keep_busy(&mut self, router: usize) {
        self.give_router(router, |running, now| {
            let mut sibling = Router::sibling(Arc::clone(running.common()));
            for _ in 0..OVERLAPPING_QUERIES {
                _ = sibling.read(now, vec![Bytes::from_static(b"busy")], Want::Presence);
            }
        });
    }

    fn witness_ambush(&self) -> Option<Ambush> {
        self.witnesses.as_ref()?.ambush.filter(|it| self.is_fault_phase && self.now < it.until)
    }

    /// Writes would take the holder's copies away before their time.
    pub fn holds_writes_back(&self) -> bool {
        self.witness_ambush().is_some_and(|it| !it.is_sprung)
    }

    /// Call it before the server's output leaves.
    pub fn ambush_witnesses(&mut self, server: usize, output: &Output) {
        let Output::Reply(_, Reply { body: ReplyBody::Read { lent: Some(lent), .. }, .. }) = output
        else {
            return;
        };
        if self.witnesses.is_none() || !self.is_fault_phase || lent.witnesses.is_none() {
            return;
        }
        let ambush = match self.witness_ambush() {
            None => self.estrange_witness(server),
            Some(it) if it.holder == server && !it.is_sprung && it.ripe_at <= self.now => {
                Some(self.spring(it))
            }
            Some(_) => return,
        };
        self.witnesses = Some(Witnesses { ambush });
    }

    fn estrange_witness(&mut self, holder: usize) -> Option<Ambush> {
        let map = self.newest_map()?;
        let seats = map.cell(map.cell_of(ServerId(holder as u32))?)?.seats.servers;
        let mut peers = Vec::from(seats.map(|it| it.0 as usize));
        peers.retain(|&it| it != holder);
        // Without its leader, the holder would soon lack entries that the witness has.
        peers.sort_by_key(|&it| {
            let cell = self.servers[it].node.as_ref().and_then(|it| it.cell());
            cell.is_some_and(|it| it.replica().leads())
        });
        let (unnamed, fencing, ripe_at) = (peers[0], peers[1], self.now + ESTRANGED_FOR);
        self.note(format_args!("server {holder} stops hearing {unnamed}, until {ripe_at}"));
        self.network.cuts.insert((Process::Server(unnamed), Process::Server(holder)), ripe_at);
        self.tally.faults += 1;
        Some(Ambush {
            holder,
            unnamed,
            fencing,
            ripe_at,
            is_sprung: false,
            until: ripe_at + PATIENCE,
        })
    }

    fn spring(&mut self, ambush: Ambush) -> Ambush {
        probe::hit("sim: routers heard only a peer that a holder no longer named");
        let until = self.now + UNWARNED_FOR;
        self.note(format_args!("an ambush of {}'s peers, until {until}", ambush.holder));
        for router in 0..self.routers.len() {
            let link = (Process::Server(ambush.fencing), Process::Router(router));
            self.network.cuts.insert(link, until);
        }
        Ambush { is_sprung: true, until, ..ambush }
    }

    /// Whether this message would tell the holder what an ambush keeps from it.
    pub fn would_warn(&self, (from, to): (usize, usize), message: &PeerMessage) -> bool {
        let Some(ambush) = self.witness_ambush().filter(|it| it.holder == to) else { return false };
        match message {
            PeerMessage::Fence(_) => ambush.is_sprung || from == ambush.unnamed,
            PeerMessage::ToHolder(_) => ambush.is_sprung,
            PeerMessage::Cell {
                message:
                    CellMessage::Replica(ReplicaMessage::Linked { body: Body::LogEnd { .. }, .. }),
                ..
            } => ambush.is_sprung && from == ambush.fencing,
            _ => false,
        }
    }
}
