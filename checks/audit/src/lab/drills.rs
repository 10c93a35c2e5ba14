//! Faults whose effect on clients is promised exactly, so each is caused alone.
//!
//! A drill uses fresh keys, which are still at their homes. Times are always reported, and count
//! against a promise only if asked.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_history::Condition;
use huddle_launch::{Process, Signal};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};

use super::Lab;
use super::network::Side;
use crate::Audit;
use crate::clients::{Answer, Session, Word, watcher};
use crate::keys::{Family, Key, Set};
use crate::report::Promise;
use crate::status::Cell;

const RECOVERY_PROMISED: Duration = Duration::from_secs(2);
const RECOVERY_WAIT: Duration = Duration::from_secs(30);
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway's usual deadline, and a little for the reply to travel.
const ERROR_PROMISED: Duration = Duration::from_millis(3000 + 250);
/// A survivor may rightly answer until its lease has run out.
const LEASE_WAIT: Duration = Duration::from_millis(1500);
/// How many moved keys a gateway with stale hints is asked for. Guessed.
const STALE_READS: usize = 3;

impl Lab {
    /// Fresh keys, half of them written, and the cell of each.
    fn drill_keys(&mut self, session: &mut Session) -> Option<(Vec<Key>, Vec<u16>)> {
        self.drills += 1;
        let keys = Set { family: Family::Drill, number: self.drills }.keys();
        session.set_all(&keys[..keys.len() / 2]);
        session.locate(&keys).map(|cells| (keys, cells))
    }

    fn take_down(&mut self, id: u32, random: &mut SmallRng) -> &'static str {
        let way = *["killed", "paused", "cut_off"].choose(random).expect("there are three");
        match way {
            "killed" => self.kill(Process::Server(id)),
            "paused" => self.cluster.signal(Process::Server(id), Signal::STOP),
            _ => self.network.impose_both_ways(Side::Server(id), Side::Everyone, None),
        }
        way
    }

    pub(super) fn one_down(
        &mut self,
        audit: &Audit,
        cell: &Cell,
        random: &mut SmallRng,
    ) -> Option<String> {
        let gateway = random.random_range(0..audit.gateways.len());
        let mut session = Session::new(audit, gateway);
        let (keys, cells) = self.drill_keys(&mut session)?;
        let (key, leader) = (keys[cells.iter().position(|&owner| owner == cell.id)?], cell.leader?);

        let way = self.take_down(leader, random);
        let took = time_recovery(audit, gateway, key);
        let detail =
            format!("server-{leader} was {way}, and cell {} served after {took:?}", cell.id);
        let in_time = took.is_some_and(|took| took <= RECOVERY_PROMISED || !self.args.assert_speed);
        audit.findings.check(Promise::OneDown, in_time, || detail.clone());
        took.inspect(|&took| audit.findings.time(&format!("recovery_from_a_leader_{way}"), took));
        session.delete(&keys);
        Some(detail)
    }

    pub(super) fn two_down(
        &mut self,
        audit: &Audit,
        cell: &Cell,
        random: &mut SmallRng,
    ) -> anyhow::Result<Option<String>> {
        let mut session = Session::new(audit, random.random_range(0..audit.gateways.len()));
        let Some((keys, cells)) = self.drill_keys(&mut session) else { return Ok(None) };
        let (inside, outside): (Vec<_>, Vec<_>) =
            keys.iter().zip(&cells).partition(|(_, owner)| **owner == cell.id);
        let inside: BTreeSet<Key> = inside.into_iter().map(|(&key, _)| key).collect();
        let outside: Vec<Key> = outside.into_iter().map(|(&key, _)| key).collect();
        if inside.is_empty() || outside.is_empty() {
            return Ok(None);
        }

        let victims: [u32; 2] =
            cell.servers.choose_multiple_array(random).expect("there are three");
        let ways = victims.map(|id| self.take_down(id, random));
        sleep(LEASE_WAIT);
        let others_go_on =
            (0..5).any(|_| matches!(session.read("MGET", &outside), Answer::Values(..)));
        let began = Instant::now();
        let answer = session.read(if random.random() { "MGET" } else { "HUDDLE.FETCH" }, &keys);
        let took = began.elapsed();
        audit.findings.time("error_with_two_down", took);

        self.mend(audit, false)?;
        self.wait_until_whole(audit);
        let detail = format!("servers {victims:?} of cell {} were {ways:?}", cell.id);
        // If keys or their homes moved meanwhile, nobody can say which should have been named.
        if session.locate(&keys) == Some(cells) {
            let named = unavailable_keys(answer);
            let holds = named == inside
                && others_go_on
                && (took <= ERROR_PROMISED || !self.args.assert_speed);
            audit.findings.check(Promise::TwoDown, holds, || {
                let (left_out, extra) = (inside.difference(&named).count(), named.difference(&inside).count());
                format!("{detail}; after {took:?} the reply left out {left_out} of its keys and named {extra} others; other queries went on: {others_go_on}")
            });
        }
        session.delete(&keys);
        Ok(Some(detail))
    }

    /// Keys move through one gateway while another's feeds are cut. That one is then redirected.
    pub(super) fn stale_hints(
        &mut self,
        audit: &Audit,
        target: &Cell,
        gateway: usize,
        random: &mut SmallRng,
    ) -> Option<String> {
        self.drills += 1;
        let set = watcher::spare_set(self.drills);
        let mut mover = Session::new(audit, (gateway + 1) % audit.gateways.len());
        let keys = set.keys();
        mover.set_all(&keys);
        let owners = mover.locate(&keys)?;
        self.cut_feeds_except(self.ports_of_other_gateways(gateway));
        drop(mover.call_on(&["HUDDLE.MOVE", &target.id.to_string()], &keys));

        let moved = keys.iter().zip(owners).filter(|&(_, owner)| owner != target.id);
        let moved: Vec<Key> = moved.map(|(&key, _)| key).take(STALE_READS).collect();
        watcher::watch_each(audit, &self.network.observer, set, &moved, gateway, random);
        mover.delete(&keys);
        Some(format!("gateway {gateway} wasn't told of a move to cell {}", target.id))
    }
}

fn unavailable_keys(answer: Answer) -> BTreeSet<Key> {
    let Answer::Error(named) = answer else { return BTreeSet::new() };
    named.into_iter().filter(|&(_, word)| word == Word::Unavailable).map(|(key, _)| key).collect()
}

/// How long until the key has been written and read. Attempts overlap, because one that went to a
/// frozen server says nothing about when the cell recovered.
fn time_recovery(audit: &Audit, gateway: usize, key: Key) -> Option<Duration> {
    let (began, recovered) = (Instant::now(), OnceLock::new());
    std::thread::scope(|scope| {
        while recovered.get().is_none() && began.elapsed() < RECOVERY_WAIT {
            scope.spawn(|| {
                let mut session = Session::new(audit, gateway);
                let refused = session.set(key, Condition::Always);
                // A full cell still takes a delete.
                let is_written = refused.is_empty()
                    || refused[&key] == Word::Full && session.delete(&[key]).is_empty();
                if is_written && matches!(session.read("GET", &[key]), Answer::Values(..)) {
                    recovered.get_or_init(|| began.elapsed());
                }
            });
            sleep(ATTEMPT_INTERVAL);
        }
    });
    recovered.into_inner()
}
