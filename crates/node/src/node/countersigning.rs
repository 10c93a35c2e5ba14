//! Keeps a cell that was frozen with its clocks, and written off, from answering when it thaws.
//!
//! Its passes still seem to hold, and its servers vouch for each other. So before a server answers
//! a request, other cells must *countersign*: two servers of each say, after the request arrived,
//! that their maps still have this cell and its history. A recovery gets past its first step only
//! once two servers of every cell have the map that begins it, so one of any two would refuse.
//!
//! The question goes out beside the read check or the log's sync, and all waiting requests share
//! it. A server that reaches no other cell has a peer ask for it. With two cells nobody is asked,
//! since each must serve while the other is down.
//!
//! In the format of 0.4 the question is a roll call, which that program answers from its map. For
//! that of 0.3, see `countersigning_beside_0_3`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::data::{Outcome, Reply, ReplyBody};
use huddle_wire::item::Value;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::{CellId, ConnectionId, Group, ServerId};

use super::Node;
use crate::signers::Signers;

/// A round that is unanswered for this long is followed by a wider one. Guessed: less than a
/// router's shortest hedge.
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// While signatures are slow it waits twice as long as the last took, up to this. Guessed: a read
/// still has time for several tries.
const RETRY_AFTER_MAX: Duration = Duration::from_millis(100);
/// A write's outcome is reported as unknown after this long. Derived: as long as one server's fault
/// may stall a cell. A read gives up sooner, but it can be sent again.
const HOLD_MAX: Duration = Duration::from_secs(2);
/// Or when so many wait behind it. Guessed: more than a leader has in flight.
const HELD_MAX: usize = 4096;
/// Or when they yield this much. Guessed: what a leader applies in a tenth of a second.
const HELD_BYTES_MAX: usize = 128 << 20;

fn yielded_bytes(reply: &Reply) -> usize {
    if let ReplyBody::Commit(reply) = &reply.body {
        return reply.outcome.size_bytes();
    }
    let ReplyBody::Write(outcomes) = &reply.body else { return 0 };
    let values = outcomes.iter().flat_map(|outcome| match outcome {
        Outcome::Ran(values) => &values[..],
        _ => &[],
    });
    values.map(Value::memory_bytes).sum()
}

#[derive(Default)]
pub(super) struct Countersigning {
    retry_at: Time,
    /// A round that isn't signed yet, and when it was asked.
    timed: Option<(u64, Time)>,
    /// How long the one before took.
    last_wait: Duration,
    /// When it last had no pass, and so asked nobody.
    lacked_pass_at: Time,
    signers: Signers,
    /// Whether a peer was quicker than other cells.
    needs_peers: bool,
    /// The round that each peer has asked about, and this server's own that will answer it.
    relayed: BTreeMap<ServerId, (u64, u64)>,
    /// The round that the last write must wait for.
    writes_round: u64,
    /// Writes' replies, oldest first, each with its round and its deadline.
    held: VecDeque<(u64, Time, ConnectionId, Reply)>,
    held_bytes: usize,
}

impl Countersigning {
    pub fn holds_replies(&self) -> bool {
        !self.held.is_empty()
    }

    /// Notes that `round` is being asked. A first retry goes to the same cells as the last did, so
    /// that mere delays don't connect every server to every other.
    fn note_asked(&mut self, now: Time, round: u64) {
        let (first, _) = *self.timed.get_or_insert((round, now));
        if round > first + 1 {
            self.signers.turn();
        }
        self.retry_at = now + (2 * self.last_wait).clamp(RETRY_AFTER, RETRY_AFTER_MAX);
    }
}

impl Node {
    pub(super) fn note_write_for_countersign(&mut self) {
        if let Some(cell) = self.cell_mut() {
            self.countersigning.writes_round = cell.countersigns_mut().request();
        }
    }

    /// Queues the reply to a write, or holds it until its round is signed.
    pub(super) fn send_outcome(&mut self, connection: ConnectionId, reply: Reply) {
        let (round, until) = (self.countersigning.writes_round, self.advanced_at + HOLD_MAX);
        self.countersigning.held_bytes += yielded_bytes(&reply);
        self.countersigning.held.push_back((round, until, connection, reply));
        self.release_outcomes();
    }

    /// Call it when the seat has changed: each replica numbers its own rounds.
    pub(super) fn restart_countersigning(&mut self) {
        for (.., connection, reply) in std::mem::take(&mut self.countersigning).held {
            let reply = Reply { body: ReplyBody::Unknown, ..reply };
            self.outputs.push_back(Output::Reply(connection, reply));
        }
    }

    fn release_outcomes(&mut self) {
        while let Some(&(round, until, ..)) = self.countersigning.held.front() {
            let is_signed = self.cell().is_some_and(|it| it.countersigns().has(round));
            let Countersigning { held, held_bytes, .. } = &mut self.countersigning;
            let has_room = held.len() <= HELD_MAX && *held_bytes <= HELD_BYTES_MAX;
            if !is_signed && self.advanced_at < until && has_room {
                return;
            }
            let (.., connection, mut reply) = held.pop_front().expect("it is at the front");
            *held_bytes -= yielded_bytes(&reply);
            if !is_signed {
                reply.body = ReplyBody::Unknown;
            }
            self.outputs.push_back(Output::Reply(connection, reply));
        }
    }

    pub(super) fn advance_countersigning(&mut self, now: Time) {
        if !self.roll_call.has_pass(now) {
            self.countersigning.lacked_pass_at = now;
        }
        self.ask_for_countersign(now);
        self.release_outcomes();
        let Some(seat) = &self.replicas.seat else { return };
        let (cell, rounds) = (seat.id, seat.cell.countersigns());
        let signed = self.countersigning.relayed.extract_if(.., |_, (_, own)| rounds.has(*own));
        for (peer, (round, _)) in Vec::from_iter(signed) {
            self.send(peer, PeerMessage::Countersign { cell, round });
        }
    }

    pub(super) fn countersigning_timeout(&self) -> Option<Time> {
        let is_wanted = self.cell().is_some_and(|it| it.countersigns().is_wanted());
        let retry_at = is_wanted.then_some(self.countersigning.retry_at);
        let retry_at = retry_at.filter(|_| !self.awaits_roll_call());
        retry_at.into_iter().chain(self.countersigning.held.front().map(|it| it.1)).min()
    }

    fn ask_for_countersign(&mut self, now: Time) {
        let me = self.id();
        let Some((seat, map)) = self.replicas.seat.as_mut().zip(self.membership.map()) else {
            return;
        };
        let (cell, overrides) =
            (seat.id, seat.cell.replica().term() / huddle_wire::seeding::SEED_TERM_GAP);
        let (rounds, state) = (seat.cell.countersigns_mut(), &mut self.countersigning);
        if let Some((_, asked_at)) = state.timed.take_if(|(round, _)| !rounds.awaits(*round)) {
            state.last_wait = now - asked_at;
        }
        let is_retry = rounds.is_under_way();
        if !rounds.is_wanted()
            || (is_retry && now < state.retry_at)
            || !self.roll_call.has_pass(now)
        {
            return;
        }
        let round = rounds.begin();
        state.note_asked(now, round);
        // Peers that asked each other on each other's behalf would never stop.
        let asks_peers = rounds.is_wanted_here() && (is_retry || state.needs_peers);
        let peers =
            map.cell(cell).filter(|_| asks_peers).into_iter().flat_map(|it| it.seats.servers);
        let mut asked = state.signers.choose(map, cell, is_retry);
        asked.extend(peers.filter(|&it| it != me));
        for to in asked {
            self.send(to, PeerMessage::AskCountersign { cell, overrides, round });
        }
    }

    /// An old disk has an old map, so it signs only once it has rejoined. A server without a pass
    /// may be of a cell that was written off together with the asker's.
    pub(super) fn countersign(
        &mut self,
        now: Time,
        from: ServerId,
        (cell, overrides): (CellId, u64),
        round: u64,
    ) {
        let Some((seat, map)) = self.replicas.seat.as_mut().zip(self.membership.map()) else {
            return;
        };
        let Some(seats) = map.seats(Group::Cell(cell)) else { return };
        let is_given_up =
            overrides < map.losses.override_count(cell) || seat.cell.has_written_off(cell);
        let is_current = seat.cell.replica().joined() && self.roll_call.has_pass(now);
        if is_given_up || !is_current || seat.cell.is_left_behind() {
            return;
        }
        if seat.id != cell {
            self.send(from, PeerMessage::Countersign { cell, round });
        } else if seats.servers.contains(&from) {
            // The first is kept, or a slow round would never be in time for any.
            let own = seat.cell.countersigns_mut().request_for_peer();
            self.countersigning.relayed.entry(from).or_insert((round, own));
        }
    }

    pub(super) fn handle_countersign(&mut self, from: ServerId, cell: CellId, round: u64) {
        let Some((seat, map)) = self.replicas.seat.as_mut().zip(self.membership.map()) else {
            return;
        };
        let (rounds, state) = (seat.cell.countersigns_mut(), &mut self.countersigning);
        if seat.id != cell || !rounds.awaits(round) {
            return;
        }
        let Some(theirs) = map.cell_of(from) else { return };
        if theirs == cell {
            state.needs_peers = rounds.sign(round);
            return;
        }
        if let Some(signed) = state.signers.note(map, (from, theirs), round, |it| rounds.awaits(it))
        {
            rounds.sign(signed);
            state.needs_peers = false;
        }
    }
}
