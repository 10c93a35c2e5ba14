//! The waits beside a dead server that `docs/promises.md` names, each as narrow as we could make it.

use huddle_replica::Replica;
use huddle_wire::replica::ExclusionStage;
use huddle_wire::{CellStage, Group, Map, SeatChange, Seats, ServerId};

use super::{SeatMove, Survival, holders};
use crate::world::World;

/// Why a group may wait for its dead server.
#[derive(Clone, Copy)]
pub(super) enum Wait {
    NewCell,
    RestartBeforeExclusion,
    RestartedPair,
    Readmission,
    TwoBadDisks,
    Confirmation,
    ContestedSeat,
    FormerDisk,
}

impl Wait {
    pub fn probe(self) -> &'static str {
        match self {
            Self::NewCell => "sim: a new cell waits for a dead server",
            Self::RestartBeforeExclusion => "sim: a restart waits for a dead server",
            Self::RestartedPair => "sim: two restarts wait for a dead server",
            Self::Readmission => "sim: a readmission waits for a dead server",
            Self::TwoBadDisks => "sim: two bad disks wait for a dead server",
            Self::Confirmation => "sim: an empty disk waits for a coordinator that waits",
            Self::ContestedSeat => "sim: a contested seat waits for its dead former holder",
            Self::FormerDisk => "sim: a successor waits for its dead former holder's disk",
        }
    }
}

impl World {
    pub(super) fn named_wait(
        &self,
        map: &Map,
        group: Group,
        seats: Seats,
        dead: usize,
    ) -> Option<Wait> {
        if let Group::Cell(cell) = group
            && map.cell(cell).is_some_and(|entry| entry.stage == CellStage::New)
        {
            return Some(Wait::NewCell);
        }
        if self.has_two_bad_disks(group, seats, dead) {
            return Some(Wait::TwoBadDisks);
        }
        if self.awaits_coordinator(map, group, seats, dead) {
            return Some(Wait::Confirmation);
        }
        let Some(seat) = seats.seat_of(ServerId(dead as u32)) else {
            return self.wait_for_former_holder(group, seats, dead);
        };
        let survivors = [1, 2].map(|step| holders(seats)[(seat + step) % 3]);
        let replicas = || survivors.into_iter().filter_map(|server| self.replica(server, group));
        let exclusions = Vec::from_iter(replicas().flat_map(Replica::exclusions));
        if exclusions.iter().any(|(holder, _)| holder.0 as usize != dead) {
            return Some(Wait::Readmission);
        }
        let survival = &self.death.as_ref()?.survival;
        if exclusions.iter().any(|&(_, stage)| stage == ExclusionStage::Excluded) {
            let has_restarted = |&it: &usize| !survival.has_joined.contains(&(it, group));
            return survivors.iter().all(has_restarted).then_some(Wait::RestartedPair);
        }
        if exclusions.is_empty() && survival.is_handed_over(group, survivors) {
            return None;
        }
        // The dead server never answered a survivor's latest start, or took entries with it.
        let longest = replicas().map(Replica::last).max()?;
        let still_needs_dead = |server| {
            let Some(replica) = self.replica(server, group) else { return true };
            // Only the answer to a claim counts.
            let answer = survival.answers.get(&(server, group, dead));
            !replica.joined()
                && answer
                    .is_none_or(|&(to, said)| to != replica.incarnation() || said.last > longest)
        };
        survivors.into_iter().any(still_needs_dead).then_some(Wait::RestartBeforeExclusion)
    }

    /// Whether the dead server was needed because two of the group's disks were empty or old, and
    /// hadn't caught up. An empty survivor goes by what the dead server's disk was when it answered.
    fn has_two_bad_disks(&self, group: Group, seats: Seats, dead: usize) -> bool {
        let is_bad = |&server: &usize| !self.checks.current_disks.contains(&(server, group));
        let bad = Vec::from_iter(holders(seats).into_iter().filter(is_bad));
        let heard_dead_is_empty = |&server: &usize| {
            let answers = self.death.as_ref().map(|death| &death.survival.answers);
            let answer = answers.and_then(|answers| answers.get(&(server, group, dead)));
            answer.is_some_and(|(_, said)| !said.trusted)
        };
        let stood_in = |change: SeatChange| {
            change.former.0 as usize == dead && is_bad(&(change.successor.0 as usize))
        };
        let is_needed = holders(seats).contains(&dead) || seats.change.is_some_and(stood_in);
        is_needed && (bad.len() >= 2 || bad.iter().any(heard_dead_is_empty))
    }

    /// Whether a cell without a leader has an empty disk, whose seat only a coordinator could
    /// confirm that is itself in a named wait.
    fn awaits_coordinator(&self, map: &Map, group: Group, seats: Seats, dead: usize) -> bool {
        let is_led = |group, seats| {
            holders(seats).iter().any(|&it| self.replica(it, group).is_some_and(Replica::leads))
        };
        let is_empty = |&server: &usize| {
            let is_bad = !self.checks.current_disks.contains(&(server, group));
            // An old disk needs no confirmation.
            (is_bad || self.new_holder(group, seats) == Some(server))
                && self.replica(server, group).is_some_and(Replica::needs_confirmation)
        };
        group != Group::Coordinator
            && holders(seats).iter().any(is_empty)
            && !is_led(group, seats)
            && !is_led(Group::Coordinator, map.coordinator)
            && self.named_wait(map, Group::Coordinator, map.coordinator, dead).is_some()
    }

    /// The dead server has no seat, but had one whose successor has never caught up.
    fn wait_for_former_holder(&self, group: Group, seats: Seats, dead: usize) -> Option<Wait> {
        seats.change.filter(|change| change.former.0 as usize == dead)?;
        let successor = self.new_holder(group, seats)?;
        let stayers = holders(seats).into_iter().filter(|&it| it != successor);
        let stayers = stayers.map(|it| self.replica(it, group)).collect::<Option<Vec<_>>>()?;
        let exclusions = Vec::from_iter(stayers.iter().flat_map(|it| it.exclusions()));
        // Nobody can tell that the dead server has heard, and it could serve with one old disk.
        if exclusions.iter().any(|(holder, _)| holder.0 as usize != successor) {
            return Some(Wait::ContestedSeat);
        }
        // A restarted disk may have forgotten what only the dead server has besides.
        let was_excluded = exclusions.iter().any(|it| it.1 == ExclusionStage::Excluded);
        let longest = stayers.iter().copied().chain(self.replica(successor, group));
        let longest = longest.map(Replica::last).max()?;
        let answer = self.death.as_ref()?.survival.answers.get(&(successor, group, dead));
        let may_have_more = answer.is_none_or(|(_, said)| said.last > longest);
        (!was_excluded && may_have_more && stayers.iter().any(|it| !it.joined()))
            .then_some(Wait::FormerDisk)
    }

    /// The latest change's successor, until it has first taken part.
    fn new_holder(&self, group: Group, seats: Seats) -> Option<usize> {
        let successor = seats.change?.successor.0 as usize;
        let joined_in = self.death.as_ref()?.survival.joined_in.get(&(successor, group));
        (joined_in < Some(&seats.generation)).then_some(successor)
    }
}

impl Survival {
    /// Whether one survivor took its seat from a running server, and no fault has met either of them
    /// or the other survivor since.
    fn is_handed_over(&self, group: Group, survivors: [usize; 2]) -> bool {
        let Some(&SeatMove { former, successor, at }) = self.seat_moves.get(&group) else {
            return false;
        };
        let took_part = |server| self.joined_at.get(&(server, group)).is_some_and(|&it| it < at);
        survivors.contains(&successor)
            && self.started_at[&successor] < at
            && took_part(former)
            && survivors.into_iter().all(|server| server == successor || took_part(server))
    }
}
