//! A server and the two others of its cell: which of them it *names*, and which of their sessions it has fenced.
//!
//! Invariants:
//!
//! - A peer stops counting before any owner is told that it is no longer named.
//! - A fence is kept for as long as this process runs, and is in every voucher that follows its report.
//!
//! Rounds and ticks are counted, and not time, so that a server that was paused blames nobody.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::vouching::{FenceMessage, Finding, Naming, Process};
use huddle_wire::word::Vouchers;
use huddle_wire::{RouterId, ServerId};

/// It greets its peers in every second round. Derived: a little over a quiet leader's pings, which take the rounds along.
const ROUND: Duration = Duration::from_millis(215);
/// A peer is no longer named after so many silent rounds. Guessed: no pause that a busy machine has.
const SILENT_ROUNDS_MAX: u32 = 5;
/// A peer that an owner doubts is greeted once in a tick, and fenced after so many. Derived: with the owner's wait, a
/// write takes about 0.25 s.
const TICK: Duration = Duration::from_millis(50);
const SILENT_TICKS_MAX: u32 = 3;

pub(super) struct Peers {
    me: Process,
    /// The cell's other servers.
    peers: Vec<Peer>,
    revision: u32,
    /// For each server, the highest number of a session that is fenced. It covers all of that server's processes.
    fenced: BTreeMap<ServerId, u32>,
    round_at: Time,
    /// Whether the last round had greetings.
    has_greeted: bool,
    tick_at: Time,
    pub messages: VecDeque<(ServerId, FenceMessage)>,
    /// What all owners are to hear, of which holder.
    pub findings: Vec<(ServerId, Finding)>,
}

struct Peer {
    server: ServerId,
    /// Its process, and the revision since which that has been named without a break.
    named: Option<(Process, u32)>,
    /// Whether it may have copies.
    holds: bool,
    silent_rounds: u32,
    /// The session that an owner doubts, and the ticks for which nothing has been heard since.
    doubt: Option<(u32, u32)>,
    /// Whether it is to be greeted, and to answer.
    greeting: Option<bool>,
}

impl Peers {
    pub fn new(me: Process) -> Self {
        let (peers, revision, fenced, round_at, messages, findings) = Default::default();
        let (has_greeted, tick_at) = (false, Time::NEVER);
        Self { me, peers, revision, fenced, round_at, has_greeted, tick_at, messages, findings }
    }

    pub fn me(&self) -> Process {
        self.me
    }

    pub fn naming(&self) -> Naming {
        let peers = [0, 1].map(|at| Some(self.peers.get(at)?.named?.0));
        Naming { revision: self.revision, holder: self.me, peers }
    }

    /// The revision since which the process has been named, if it is.
    pub fn named_since(&self, process: RouterId) -> Option<u32> {
        let mut named = self.peers.iter().filter_map(|it| it.named);
        let since = named.find(|it| it.0.id == process).map(|it| it.1);
        since.or(planted::is_on(Bug::CountUnnamedPeer).then_some(0))
    }

    /// The peers that it hears.
    pub fn named(&self) -> impl Iterator<Item = ServerId> {
        self.peers.iter().filter(|it| it.named.is_some()).map(|it| it.server)
    }

    /// The processes that it names, each with the revision since which it has.
    pub fn named_processes(&self) -> [Option<(RouterId, u32)>; 2] {
        [0, 1].map(|at| self.peers.get(at)?.named.map(|(process, since)| (process.id, since)))
    }

    pub fn vouchers(&self) -> Option<Vouchers> {
        let [first, second] = &self.peers[..] else { return None };
        let fenced = [first, second].map(|it| (it.server, self.fenced(it.server)));
        Some(Vouchers { process: self.me.id, fenced })
    }

    pub fn fenced(&self, server: ServerId) -> u32 {
        self.fenced.get(&server).copied().unwrap_or(0)
    }

    pub fn follow_seats(&mut self, seats: [ServerId; 3]) {
        let left = self.peers.extract_if(.., |it| !seats.contains(&it.server));
        self.revision += left.filter(|it| it.named.is_some()).count() as u32;
        for server in seats {
            if server != self.me.server && self.peers.len() < 2 && self.peer(server).is_none() {
                let (named, holds, silent_rounds, doubt) = Default::default();
                let greeting = Some(true);
                self.peers.push(Peer { server, named, holds, silent_rounds, doubt, greeting });
            }
        }
    }

    fn peer(&mut self, server: ServerId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|it| it.server == server)
    }

    /// Any message has come from the server.
    #[inline]
    pub fn hear(&mut self, server: ServerId) {
        if let Some(peer) = self.peer(server) {
            (peer.silent_rounds, peer.doubt) = (0, None);
        }
    }

    pub fn handle_present(&mut self, process: Process, holds: bool, wants_answer: bool) {
        self.hear(process.server);
        let Some(peer) = self.peers.iter_mut().find(|it| it.server == process.server) else {
            return;
        };
        if peer.named.is_none_or(|it| it.0 != process) {
            self.revision += 1;
            let former = peer.named.replace((process, self.revision));
            self.findings
                .extend(former.filter(|_| peer.holds).map(|_| (peer.server, Finding::Missing)));
        }
        peer.holds = holds;
        peer.greeting = peer.greeting.or(wants_answer.then_some(false));
    }

    /// Says whether the sessions are fenced now.
    pub fn handle_ask(&mut self, now: Time, holder: ServerId, through: u32, is_sure: bool) -> bool {
        let is_fenced = self.fenced(holder) >= through;
        match self.peer(holder) {
            Some(peer) if !is_sure && !is_fenced => {
                let (earlier, ticks) = peer.doubt.unwrap_or_default();
                if peer.doubt.replace((earlier.max(through), ticks)).is_none() {
                    peer.greeting = Some(true);
                }
                self.tick_at = self.tick_at.min(now + TICK);
                false
            }
            _ => {
                self.fence(holder, through);
                true
            }
        }
    }

    fn fence(&mut self, holder: ServerId, through: u32) {
        if self.fenced(holder) < through {
            probe::hit("bundles: a peer's session was fenced");
            self.fenced.insert(holder, through);
            self.findings.push((holder, Finding::Fenced { by: self.me.id, through }));
            if let Some(peer) = self.peer(holder) {
                peer.greeting.get_or_insert(false);
            }
        }
    }

    pub fn greet_all(&mut self) {
        self.peers.iter_mut().for_each(|it| _ = it.greeting.get_or_insert(false));
    }

    pub fn hasten_round(&mut self, horizon: Time) {
        if self.round_at <= horizon {
            self.round_at = Time::ZERO;
        }
    }

    /// Says whether a round with greetings has begun. This server may have copies if it `holds`.
    pub fn advance(&mut self, now: Time, holds: bool) -> bool {
        let is_round = now >= self.round_at;
        if is_round {
            self.begin_round(now);
        }
        if now >= self.tick_at {
            self.tick(now);
        }
        for peer in &mut self.peers {
            if let Some(wants_answer) = peer.greeting.take() {
                let fenced = self.fenced.get(&peer.server).copied().unwrap_or(0);
                let present =
                    FenceMessage::Present { process: self.me, holds, fenced, wants_answer };
                self.messages.push_back((peer.server, present));
            }
        }
        is_round && self.has_greeted
    }

    fn begin_round(&mut self, now: Time) {
        (self.round_at, self.has_greeted) = (now + ROUND, !self.has_greeted);
        for peer in &mut self.peers {
            if peer.silent_rounds >= SILENT_ROUNDS_MAX && peer.named.take().is_some() {
                probe::hit("bundles: a silent peer was no longer named");
                self.revision += 1;
                self.findings.extend(peer.holds.then_some((peer.server, Finding::Missing)));
            }
            peer.silent_rounds = peer.silent_rounds.saturating_add(1);
            peer.greeting = peer.greeting.or(self.has_greeted.then_some(false));
        }
    }

    fn tick(&mut self, now: Time) {
        for at in 0..self.peers.len() {
            let peer = &mut self.peers[at];
            let Some((through, ticks)) = peer.doubt.take() else { continue };
            if ticks + 1 < SILENT_TICKS_MAX {
                (peer.doubt, peer.greeting) = (Some((through, ticks + 1)), Some(true));
            } else {
                probe::hit("bundles: a peer was silent to this server too");
                self.fence(self.peers[at].server, through);
            }
        }
        let has_doubt = self.peers.iter().any(|it| it.doubt.is_some());
        self.tick_at = if has_doubt { now + TICK } else { Time::NEVER };
    }

    pub fn poll_timeout(&self) -> Time {
        let is_due = self.peers.iter().any(|it| it.greeting.is_some())
            || !self.messages.is_empty()
            || !self.findings.is_empty();
        if is_due { Time::ZERO } else { self.round_at.min(self.tick_at) }
    }
}
