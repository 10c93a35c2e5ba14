//! Admits the waves of a roll, one at a time, and has a replica rebuilt that a roll has made differ.
//!
//! The operator's command repeats its order until the wave is back. So nothing is stored: a new leader hears of the
//! wave within a second, and a command that has ended holds nothing up for long.
//!
//! Invariant: a wave is admitted only if it has at most one server of each group, and every other seated server has
//! said that it is ready since the wave was asked for. Its own servers needn't be, so that a bad release can be left.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::coordination::{Effect, Heartbeat};
use huddle_wire::rolling::{Mismatch, Run, Stop, Wave};
use huddle_wire::{Group, Map, ServerId};

use crate::SILENCE;
use crate::agreement::Agreement;
use crate::liveness::Liveness;

#[derive(Default)]
pub(crate) struct Waves {
    current: Option<Current>,
    /// The last that was seen.
    pub mismatch: Option<Mismatch>,
}

struct Current {
    wave: Wave,
    asked_at: Time,
    repeated_at: Time,
    is_admitted: bool,
}

fn includes(wave: &Wave, server: ServerId) -> bool {
    wave.runs.iter().any(|it| it.server == server)
}

impl Waves {
    /// Done once the wave is back, and pending from when it is admitted.
    pub fn ask(
        &mut self,
        now: Time,
        wave: Wave,
        map: &Map,
        liveness: &Liveness,
    ) -> Result<Effect, String> {
        if wave.runs.iter().all(|&run| is_back(now, run, map, liveness)) {
            self.current.take_if(|it| it.wave == wave);
            return Ok(Effect::Done);
        }
        // Or two rolls would each begin the other's wait for heartbeats again, for ever.
        let has_turn = |it: &Current| it.wave != wave && now - it.asked_at < SILENCE;
        if self.under_way(now).is_some_and(|other| *other != wave)
            || self.current.as_ref().is_some_and(has_turn)
        {
            return Err("another roll is under way".into());
        }
        self.current.take_if(|it| it.wave != wave || now - it.repeated_at >= SILENCE);
        let fresh = Current { wave, asked_at: now, repeated_at: now, is_admitted: false };
        let current = self.current.get_or_insert(fresh);
        current.repeated_at = now;
        if !current.is_admitted {
            current.check(now, map, liveness)?;
            probe::hit("coordinator: admitted a wave");
            current.is_admitted = true;
        }
        Ok(Effect::Pending)
    }

    fn under_way(&self, now: Time) -> Option<&Wave> {
        let current = self.current.as_ref()?;
        (current.is_admitted && now - current.repeated_at < SILENCE).then_some(&current.wave)
    }

    /// Whether a silent server keeps its seats, because a roll has waited for it within `span`.
    pub fn excuses(&self, now: Time, server: ServerId, span: Duration) -> bool {
        (self.current.as_ref())
            .is_some_and(|it| includes(&it.wave, server) && now - it.repeated_at < span)
    }

    /// Notes whether the replicas of a server's cell differ, after each of its heartbeats.
    pub fn compare(&mut self, now: Time, heartbeat: &Heartbeat, map: &Map, liveness: &Liveness) {
        if let Some(mismatch) = mismatch_beside(now, heartbeat, map, liveness) {
            probe::hit("coordinator: a cell's replicas differ");
            self.mismatch = Some(mismatch);
        }
    }

    /// Why the sender of a heartbeat is to stop, if it is.
    pub fn stop(
        &self,
        now: Time,
        heartbeat: &Heartbeat,
        map: &Map,
        liveness: &Liveness,
    ) -> Option<Stop> {
        let run = Run { server: heartbeat.server.id, incarnation: heartbeat.incarnation };
        // Outside a roll it is a fault of unknown cause, whose evidence an operator may want.
        let is_rolling = |cell| {
            let trio = liveness.caught_up_trio(now, map, cell);
            let is_other = |it: &&Heartbeat| it.program.release != heartbeat.program.release;
            self.current.as_ref().is_some_and(|it| now - it.repeated_at < SILENCE)
                || trio.is_some_and(|trio| trio.iter().any(is_other))
        };
        let odd = mismatch_beside(now, heartbeat, map, liveness)
            .filter(|it| it.odd == Some(run.server) && is_rolling(it.cell));
        let is_in_wave =
            self.under_way(now).is_some_and(|wave| wave.stops_them && wave.runs.contains(&run));
        odd.map(|it| Stop::Odd(it.cell)).or(is_in_wave.then_some(Stop::InWave))
    }
}

fn mismatch_beside(
    now: Time,
    heartbeat: &Heartbeat,
    map: &Map,
    liveness: &Liveness,
) -> Option<Mismatch> {
    let Some(&(Group::Cell(cell), _)) = heartbeat.ready.first() else { return None };
    // The marks that are compared may be those of an earlier run.
    liveness.incarnation(heartbeat.server.id).filter(|&it| it == heartbeat.incarnation)?;
    match liveness.agreement(now, map, cell) {
        Agreement::Differs(mismatch) => Some(mismatch),
        _ => None,
    }
}

/// Whether a server is ready in each of its seats.
fn is_ready(now: Time, server: ServerId, map: &Map, liveness: &Liveness) -> bool {
    let hosts = map.coordinator.servers.contains(&server).then_some(Group::Coordinator);
    let mut groups = map.cell_of(server).map(Group::Cell).into_iter().chain(hosts);
    liveness.alive(now, server).is_some_and(|it| it.program.is_ready)
        && groups.all(|group| {
            map.seats(group).is_some_and(|seats| liveness.is_ready(now, server, group, seats))
        })
}

/// Whether a later run has taken this one's place in full, or the server has been retired.
fn is_back(now: Time, Run { server, incarnation }: Run, map: &Map, liveness: &Liveness) -> bool {
    let agrees = |cell| liveness.agreement(now, map, cell) == Agreement::Equal;
    map.server(server).is_none()
        || (liveness.incarnation(server) != Some(incarnation)
            && is_ready(now, server, map, liveness)
            && map.cell_of(server).is_none_or(agrees))
}

impl Current {
    fn check(&self, now: Time, map: &Map, liveness: &Liveness) -> Result<(), String> {
        for (group, servers) in map.holders() {
            let leaving =
                Vec::from_iter(servers.into_iter().filter(|&it| includes(&self.wave, it)));
            if let [first, second, ..] = leaving[..] {
                return Err(format!("servers {first} and {second} share a group"));
            }
            if let Group::Cell(cell) = group
                && !leaving.is_empty()
                && map.seating.successor_in(cell).is_some()
            {
                return Err(format!("a seat of cell {cell} is changing hands"));
            }
        }
        let others = || map.seated().filter(|&it| !includes(&self.wave, it));
        if let Some(server) = others().find(|&it| !is_ready(now, it, map, liveness))
            && !planted::is_on(Bug::AdmitBesideFailure)
        {
            return Err(format!("server {server} is down or catching up"));
        }
        match others().all(|it| liveness.is_heard_since(self.asked_at, it)) {
            true => Ok(()),
            false if planted::is_on(Bug::AdmitBesideFailure) => Ok(()),
            false => Err("the coordinator has yet to hear from every server".into()),
        }
    }
}
