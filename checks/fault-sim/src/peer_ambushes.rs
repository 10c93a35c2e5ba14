//! Cuts, freezes and crashes that are aimed at a server's peers, as they vouch for its copies or fence them.
//!
//! Each begins at a revocation, and keeps the owner from the holder. The holder stays within the routers' reach, with one
//! peer that will answer its checks. The other is the one that the owner hears.

use std::ops::Range;

use huddle_base::probe;
use huddle_wire::copies::{GrantorSays, ToHolder};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::vouching::FenceMessage;
use huddle_wire::{CellId, ServerId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::network::Process;
use crate::scenario::pick;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// Longer than a holder takes to stop naming a silent peer.
pub(crate) const ESTRANGED_FOR: Micros = 1600 * MILLISECOND;

#[derive(Default)]
pub(crate) struct PeerAmbushes {
    next_at: Micros,
    /// The links that will be cut, and when.
    later_cuts: Vec<(usize, usize, Range<Micros>)>,
    /// The first's greetings don't reach the second until then, though its answers to checks do.
    ungreeted: Option<(usize, usize, Micros)>,
}

/// The servers that an ambush is about.
struct Parties {
    owners: [usize; 3],
    holder: usize,
    vouching: usize,
    fencing: usize,
}

impl World {
    /// Call it before a server's output leaves.
    pub fn ambush_peers(&mut self, output: &Output) {
        let Output::Peer(to, PeerMessage::ToHolder(ToHolder { cell, body, .. })) = output else {
            return;
        };
        if self.peer_ambushes.as_ref().is_none_or(|it| self.now < it.next_at)
            || !matches!(body, GrantorSays::Revoke(_))
            || !self.should_inject(0.2)
        {
            return;
        }
        let Some(parties) = self.parties(*cell, *to) else { return };
        let until = self.now + self.random.random_range(SECOND / 2..2 * SECOND);
        let mut next = PeerAmbushes { next_at: until, ..PeerAmbushes::default() };
        match self.random.random_range(0..5) {
            0 => self.hide_peer(&parties, until),
            1 => self.freeze_with_peer(&parties, until),
            2 => self.restart_peer(&parties, until),
            _ => next = self.estrange_peer(&parties, until + ESTRANGED_FOR),
        }
        self.note(format_args!("an ambush of {to}'s peers, until {}", next.next_at));
        self.tally.faults += 1;
        self.peer_ambushes = Some(next);
    }

    fn parties(&mut self, owner: CellId, holder: ServerId) -> Option<Parties> {
        let map = self.newest_map()?;
        let seats = |cell| Some(map.cell(cell)?.seats.servers.map(|it| it.0 as usize));
        let holder_at = holder.0 as usize;
        let mut peers = Vec::from(seats(map.cell_of(holder)?)?);
        peers.retain(|&it| it != holder_at);
        peers.shuffle(&mut self.random);
        let owners = seats(owner).filter(|it| !it.contains(&holder_at))?;
        Some(Parties { owners, holder: holder_at, vouching: peers[0], fencing: peers[1] })
    }

    fn cut_servers(&mut self, from: &[usize], to: usize, until: Micros) {
        let links = from.iter().map(|&it| (Process::Server(it), Process::Server(to)));
        self.network.cuts.extend(links.map(|link| (link, until)));
    }

    /// Only a ban can end the session, and one router may not hear of that.
    fn hide_peer(&mut self, parties: &Parties, until: Micros) {
        probe::hit("sim: a holder and a peer were hidden from the owner");
        let &Parties { owners, holder, vouching, fencing } = parties;
        self.cut_servers(&owners, holder, until);
        self.cut_servers(&owners, vouching, until);
        self.cut_servers(&[fencing], holder, until);
        if self.random.random() {
            let router = Process::Router(self.random.random_range(0..self.routers.len()));
            self.network.cuts.extend(owners.map(|it| ((Process::Server(it), router), until)));
        }
    }

    fn freeze_with_peer(&mut self, parties: &Parties, until: Micros) {
        probe::hit("sim: a holder froze with a peer");
        let mut frozen = vec![Process::Server(parties.holder), Process::Server(parties.vouching)];
        if self.random.random() {
            frozen.push(Process::Router(self.random.random_range(0..self.routers.len())));
        }
        self.freeze_together(&frozen, until);
    }

    /// Its new process answers for the last, knows of no fence, and soon answers the holder's checks.
    fn restart_peer(&mut self, parties: &Parties, until: Micros) {
        probe::hit("sim: a holder's peer restarted as it was fenced");
        let &Parties { owners, holder, vouching, fencing } = parties;
        self.cut_servers(&owners, holder, until);
        owners.into_iter().for_each(|owner| self.cut_servers(&[holder], owner, until));
        if self.servers[vouching].node.is_some() {
            let down_for = pick(&mut self.random, &[10, 100]) * MILLISECOND;
            self.crash_server(vouching, down_for);
        }
        if self.random.random() {
            self.cut_servers(&[fencing], holder, until);
        }
    }

    /// The holder stops naming one peer, and the owner logs that. That peer then returns, and the owner doesn't hear so.
    fn estrange_peer(&mut self, parties: &Parties, until: Micros) -> PeerAmbushes {
        probe::hit("sim: a peer that a holder no longer named came back");
        let &Parties { owners, holder, vouching, fencing } = parties;
        let returns_at = self.now + ESTRANGED_FOR;
        self.cut_servers(&[vouching], holder, returns_at);
        let from_owners = owners.into_iter().flat_map(|it| [(it, holder), (holder, it)]);
        let links = from_owners.chain([(fencing, holder)]);
        PeerAmbushes {
            next_at: until,
            later_cuts: links.map(|(from, to)| (from, to, returns_at..until)).collect(),
            ungreeted: self.random.random_bool(0.5).then_some((vouching, holder, until)),
        }
    }

    /// Whether an ambush takes this message between two servers.
    pub fn is_waylaid(&mut self, (from, to): (usize, usize), message: &PeerMessage) -> bool {
        let Some(PeerAmbushes { later_cuts, ungreeted, .. }) = &self.peer_ambushes else {
            return false;
        };
        let is_greeting = matches!(message, PeerMessage::Fence(FenceMessage::Present { .. }));
        (later_cuts.iter().any(|it| (it.0, it.1) == (from, to) && it.2.contains(&self.now))
            || is_greeting
                && ungreeted.is_some_and(|it| (it.0, it.1) == (from, to) && self.now < it.2))
            && self.should_inject(1.0)
    }
}
