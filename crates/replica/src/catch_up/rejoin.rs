//! Decides when a replica that has just started knows enough to count toward a quorum again.
//!
//! It can't tell whether its disk is old. But if an acknowledgement or a vote of its seat ever had
//! an effect, one of the two peers was in the same quorum. So it asks both, and must then reach the
//! later of their logs, and the higher of their terms. The answer of a peer that has joined is enough
//! while the other is excluded from all quorums.
//!
//! Failing that, the new holder of a seat may rely on the disk of the former one: see
//! `journal/seats.md`.
//!
//! An answer holds for the whole incarnation. So if the peer that it copies from dies, it goes on from
//! the other, provided that one's log is as late as both answers.
//!
//! Peers answer while they are rejoining themselves, so a group that lost power needs no leader.
//! Two empty disks make the group wait. For two old ones, see [`crate::lineage`], and for a replaced
//! server that hasn't heard so, `replica::succession`.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::replica::{ExclusionStage as Stage, Position, ReplicaStatus};

use crate::exclusion::Records;
use crate::{Seat, Timing, peers_of};

/// How many leases a replica waits for the second answer before it relies on its seat's former
/// holder. Guessed: a peer that runs answers within one.
const PREDECESSOR_WAIT_LEASES: u32 = 1;
/// Whether a replica counts toward quorums, and if not, what it is waiting for.
#[allow(clippy::large_enum_variant, reason = "a replica has only one")]
pub(crate) enum Phase {
    /// Another server has its seat.
    Unseated,
    Asking(Answers),
    /// Its synced log must reach `target`, and then contain `needed`.
    CatchingUp {
        answers: Answers,
        source: Seat,
        target: Position,
        needed: Position,
    },
    Joined,
    /// Its disk has another history than the group's.
    Forked,
}

/// What one peer has said.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub status: ReplicaStatus,
    /// If so, its disk isn't old.
    pub has_joined: bool,
}

/// What the former holder of this replica's own seat has said.
#[derive(Clone, Copy, Default)]
struct Former {
    status: ReplicaStatus,
    /// The seats that it counted when it left. Another may have missed all that followed.
    counted: [bool; 3],
}

/// What the peers have said to this incarnation.
#[derive(Clone, Copy)]
pub(crate) struct Answers {
    asked_at: Time,
    by_seat: [Option<ReplicaStatus>; 3],
    joined: [bool; 3],
    former: Option<Former>,
    /// The peers' answers from before it last asked. Those peers may have died since.
    earlier: [Option<ReplicaStatus>; 3],
}

/// What follows from the answers.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub term: u64,
    pub target: Position,
    /// The peer to fetch from.
    pub source: Option<Seat>,
}

impl Answers {
    pub fn none(now: Time) -> Self {
        Self {
            asked_at: now,
            by_seat: [None; 3],
            joined: [false; 3],
            former: None,
            earlier: [None; 3],
        }
    }

    /// Asks again, to learn which peers still run and what they hold now.
    pub fn ask_again(self, now: Time) -> Self {
        if planted::is_on(Bug::ForgetAnswers) {
            return Self::none(now);
        }
        Self { earlier: self.with_earlier().by_seat, ..Self::none(now) }
    }

    /// Drops all answers, but not the time that it has waited.
    pub fn without_any(self) -> Self {
        Self::none(self.asked_at)
    }

    pub fn note(&mut self, peer: Seat, answer: Answer) {
        (self.by_seat[peer], self.joined[peer]) = (Some(answer.status), answer.has_joined);
    }

    pub fn note_former(&mut self, status: ReplicaStatus, records: Records) {
        self.former =
            Some(Former { status, counted: records.map(|it| it.stage == Stage::Included) });
    }

    pub fn note_former_without_disk(&mut self) {
        self.former = Some(Former::default());
    }

    pub fn has_former(&self) -> bool {
        self.former.is_some()
    }

    pub fn any(&self, holds: impl Fn(ReplicaStatus) -> bool) -> bool {
        self.by_seat.into_iter().flatten().any(holds)
    }

    pub fn is_any_joined(&self) -> bool {
        self.joined.contains(&true)
    }

    /// Whether one of them is from a disk that isn't old, unless two are.
    pub fn include_a_sound_disk(&self) -> bool {
        self.any(|it| it.leads)
            || self.by_seat.iter().flatten().filter(|it| it.trusted).count() >= 2
    }

    /// Whether a group that has moved on could have left these disks behind.
    pub fn could_be_from_an_old_group(&self, own: ReplicaStatus) -> bool {
        !self.any(|it| it.leads) && (!self.is_any_joined() || self.with(own).any(|it| !it.trusted))
    }

    /// The lowest position that is known to cover all that was saved with the help of the former
    /// holder of `seat`. A disk that has joined isn't old, and one of them was in every such quorum.
    pub fn floor(&self, seat: Seat, is_excluded: impl Fn(Seat) -> bool) -> Option<Position> {
        let nothing = Position::default();
        if planted::is_on(Bug::ForgetFormerHolder) {
            return Some(nothing);
        }
        let former = self.former.map(|it| if it.status.trusted { it.status.last } else { nothing });
        let leader = self.by_seat.into_iter().flatten().find(|it| it.leads).map(|it| it.last);
        let counted = || peers_of(seat).into_iter().filter(|&peer| !is_excluded(peer));
        let longest = counted().filter_map(|peer| self.by_seat[peer]).map(|it| it.last).max();
        let joined = longest.filter(|_| counted().all(|peer| self.joined[peer]));
        // One peer's record may be from an exclusion that has ended.
        let was_excluded =
            is_excluded(seat) && peers_of(seat).iter().all(|&it| self.has_answered(it));
        [former, leader, joined, was_excluded.then_some(nothing)].into_iter().flatten().min()
    }

    /// The log that any seeded disk among these must reach before anybody joins.
    pub fn seed_floor(&self, own: ReplicaStatus) -> Position {
        let starts = self.with_earlier().with(own).filter_map(|it| it.start);
        starts.map(|it| it.floor).max().unwrap_or_default()
    }

    /// Whether one of these disks was seeded without `seat`, and has never joined.
    pub fn were_seeded_without(&self, own: ReplicaStatus, seat: Seat) -> bool {
        self.with(own).filter_map(|it| it.start?.absent).any(|it| usize::from(it) == seat)
    }

    pub fn highest_term(&self) -> u64 {
        let all = self.by_seat.into_iter().flatten().chain(self.former.map(|it| it.status));
        all.map(|status| status.term).max().unwrap_or(0)
    }

    pub fn has_answered(&self, seat: Seat) -> bool {
        self.by_seat[seat].is_some()
    }

    /// Whether they cover every quorum that this seat can have been in. `excluded_peers` must come
    /// from this disk's records merged with the answers', since either disk may be the old one.
    pub fn suffice(
        &self,
        own: ReplicaStatus,
        mut excluded_peers: impl Iterator<Item = Seat>,
    ) -> bool {
        let (known, trusted) = self.count(own);
        if known == 3 {
            if trusted >= 2 {
                return true;
            }
            probe::hit("replica: it waits, as two disks are empty");
        }
        let suffice = known == 2 && trusted >= 1 && excluded_peers.any(|it| !self.has_answered(it));
        if suffice {
            probe::hit("replica: it rejoins without an excluded peer's answer");
        }
        suffice
    }

    /// A plan that also counts the earlier answers of peers that haven't answered again. It fetches
    /// nothing from those, so there is none unless a running replica is as far as they were.
    pub fn plan_with_earlier(&self, own: ReplicaStatus) -> Option<Plan> {
        let all = self.with_earlier();
        if !all.suffice(own, std::iter::empty()) {
            return None;
        }
        let (plan, running) = (all.plan(own.term), self.plan(own.term));
        let is_reachable = own.last.max(running.target) >= plan.target;
        is_reachable.then_some(Plan { term: plan.term, target: plan.target, ..running })
    }

    /// Whether the former holder's disk may be taken for this one, as if that server had only
    /// restarted. No earlier disk of this replica may have joined. The answers prove that, and one
    /// peer's is then enough, if the former holder and a peer that it counted both saw the seat change
    /// hands, and no other incarnation since. One that joined had greeted one of them.
    pub fn suffice_with_former(
        &self,
        own: ReplicaStatus,
        is_first_disk: bool,
        may_do_with_one: bool,
    ) -> bool {
        let Some(former) = self.former else { return false };
        let counted = || (0..3).filter(|&it| former.counted[it]).filter_map(|it| self.by_seat[it]);
        let is_first = former.status.saw_seat_change && counted().any(|it| it.saw_seat_change);
        let has_both = self.count(own).0 == 3 && self.any(|it| it.trusted);
        (has_both && (is_first || is_first_disk)) || (is_first && may_do_with_one)
    }

    /// A plan that includes the former holder's disk, as that of `seat`.
    pub fn plan_with_former(&self, own: ReplicaStatus, seat: Seat) -> Option<Plan> {
        let former = self.former.filter(|former| former.status.trusted && !own.trusted)?;
        let mut answers = *self;
        answers.by_seat[seat] = Some(former.status);
        Some(answers.plan(own.term))
    }

    /// Whether a peer that hasn't answered yet is unlikely to.
    pub fn are_overdue(&self, now: Time, timing: Timing) -> bool {
        now >= self.asked_at + timing.lease * PREDECESSOR_WAIT_LEASES
    }

    pub fn plan(&self, own_term: u64) -> Plan {
        let answers = || (0..3).filter_map(|seat| Some((seat, self.by_seat[seat]?)));
        let term = answers().map(|(_, answer)| answer.term).fold(own_term, u64::max);
        let target = answers().map(|(_, answer)| answer.last).max().unwrap_or_default();
        // A leader is the best source, because it is the one that must keep the log afterwards. A
        // seat's new holder is the worst, because it may not have yet what it names.
        let source =
            answers().max_by_key(|(_, it)| (it.leads && it.term == term, it.last, it.trusted));
        Plan { term, target, source: source.map(|(seat, _)| seat) }
    }

    fn with_earlier(&self) -> Self {
        Self { by_seat: [0, 1, 2].map(|seat| self.by_seat[seat].or(self.earlier[seat])), ..*self }
    }

    fn with(&self, own: ReplicaStatus) -> impl Iterator<Item = ReplicaStatus> + Clone + use<> {
        self.by_seat.into_iter().flatten().chain([own])
    }

    /// How many replicas are known of, and how many of those have a disk that isn't empty.
    fn count(&self, own: ReplicaStatus) -> (usize, usize) {
        (self.with(own).count(), self.with(own).filter(|status| status.trusted).count())
    }
}
