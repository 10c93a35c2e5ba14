//! A client with sets of its own, which compares each query's reported fan-out with the traffic.
//!
//! A query is judged just before its set is used again, so that a request that was sent for it
//! late, or left uncounted, has had time to be seen.
//!
//! A whole set reaches most cells anyway, so a redirect seldom adds a server. That is why a move is
//! followed by a query for one moved key alone.

use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_history::Condition;
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};
use redis::Value;

use super::{Answer, Session, WATCHERS};
use crate::Audit;
use crate::keys::{Family, Key, Set};
use crate::observer::Observer;
use crate::report::Promise;
use crate::status::Status;

const SETS: u32 = 24;
const REST: Duration = Duration::from_millis(400);
/// How long a request that was reported may take to be seen.
const TRAFFIC_WAIT: Duration = Duration::from_secs(3);

struct Turn {
    set: Set,
    ended: Option<Instant>,
    reported: Option<Reported>,
    /// A key that the last turn tried to move.
    moved: Option<Key>,
}

struct Reported {
    fanout: i64,
    /// For the report.
    query: String,
}

pub fn watch(audit: &Audit, observer: &Observer, number: u32) {
    let (mut session, mut random) = (Session::new(audit, 0), audit.random("watcher", number));
    let sets =
        (number * SETS..(number + 1) * SETS).map(|number| Set { family: Family::Watched, number });
    let mut turns: Vec<_> =
        sets.map(|set| Turn { set, ended: None, reported: None, moved: None }).collect();
    let mut status = Status::ask(&mut session).ok();
    for place in (0..turns.len()).cycle().take_while(|_| audit.is_running()) {
        let turn = &mut turns[place];
        sleep(turn.ended.map_or(REST / SETS, |ended| REST.saturating_sub(ended.elapsed())));
        if let Some(reported) = turn.reported.take() {
            judge(audit, observer, turn.set, reported);
        }
        observer.forget(turn.set.number);
        let gateway = random.random_range(0..audit.gateways.len());
        session.use_gateway(gateway);
        let keys = turn.set.keys();
        let some = &keys[random.random_range(0..keys.len())..];
        match (turn.moved.take(), random.random_range(0..100)) {
            _ if turn.ended.is_none() => drop(session.set_all(&keys)),
            (Some(key), _) => {
                turn.reported = query(audit, &mut session, &[key], gateway, &mut random)
            }
            (_, 0..8) => {
                move_somewhere(&mut session, some, &mut status, &mut random);
                turn.moved = Some(some[0]);
            }
            (_, 8..14) => drop(session.set(some[0], Condition::Always)),
            (_, 14..15) => drop(session.delete(&some[..1])),
            _ => turn.reported = query(audit, &mut session, &keys, gateway, &mut random),
        }
        turn.ended = Some(Instant::now());
    }
}

/// A watched set that no watcher uses.
pub fn spare_set(number: u32) -> Set {
    Set { family: Family::Watched, number: WATCHERS * SETS + number }
}

/// Reads each of these keys of a spare set alone, and judges the fan-out.
pub fn watch_each(
    audit: &Audit,
    observer: &Observer,
    set: Set,
    keys: &[Key],
    gateway: usize,
    random: &mut SmallRng,
) {
    let mut session = Session::new(audit, gateway);
    sleep(REST);
    for &key in keys {
        observer.forget(set.number);
        let reported = query(audit, &mut session, &[key], gateway, random);
        sleep(REST);
        reported.into_iter().for_each(|reported| judge(audit, observer, set, reported));
    }
}

/// Cells come and go, so `status` is renewed now and then.
fn move_somewhere(
    session: &mut Session,
    keys: &[Key],
    status: &mut Option<Status>,
    random: &mut SmallRng,
) {
    if status.is_none() || random.random_ratio(1, 10) {
        *status = Status::ask(session).ok();
    }
    if let Some(cell) = status.as_ref().and_then(|status| status.cells.choose(random)) {
        drop(session.call_on(&["HUDDLE.MOVE", &cell.id.to_string()], keys));
    }
}

fn query(
    audit: &Audit,
    session: &mut Session,
    keys: &[Key],
    gateway: usize,
    random: &mut SmallRng,
) -> Option<Reported> {
    let (command, began) =
        (if random.random() { "MGET" } else { "HUDDLE.FETCH" }, audit.now_micros());
    let (outcome, in_reply) = match session.read(command, keys) {
        Answer::Lost => return None,
        Answer::Error(_) => ("an error", None),
        Answer::Values(_, fanout) => ("values", fanout),
    };
    let Ok(Value::Int(fanout)) = session.call(&["HUDDLE.LAST"]) else { return None };
    let (from, to) = (began as f64 / 1e6, audit.now_micros() as f64 / 1e6);
    let query =
        format!("{command} at gateway {gateway}, from {from:.4} s to {to:.4} s, gave {outcome}");
    if in_reply.is_some_and(|in_reply| in_reply != fanout) {
        audit.findings.breach(
            Promise::Fanout,
            format!("{query} and {in_reply:?}, but HUDDLE.LAST says {fanout}"),
        );
    }
    Some(Reported { fanout, query })
}

fn judge(audit: &Audit, observer: &Observer, set: Set, Reported { fanout, query }: Reported) {
    let deadline = Instant::now() + TRAFFIC_WAIT;
    while (observer.servers(set.number).len() as i64) < fanout && Instant::now() < deadline {
        sleep(Duration::from_millis(10));
    }
    let seen = observer.servers(set.number);
    audit.findings.peak("highest_watched_fanout", seen.len() as u64);
    audit.findings.check(Promise::Fanout, seen.len() as i64 == fanout, || {
        format!("{query}; it reported {fanout} servers, and reached {seen:?}")
    });
}
