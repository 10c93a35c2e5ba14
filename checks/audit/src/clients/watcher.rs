//! A client with sets of its own, which compares each query's reported fan-out with the traffic.
//!
//! A query is judged just before its set is used again, so that a request that was sent for it
//! late, or left uncounted, has had time to be seen.

use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_history::Condition;
use rand::{Rng, rngs::SmallRng};
use redis::Value;

use super::{Answer, Session};
use crate::Audit;
use crate::keys::{Family, Set};
use crate::observer::Observer;
use crate::report::Promise;

const SETS: u32 = 24;
const REST: Duration = Duration::from_millis(400);
/// How long a request that was reported may take to be seen.
const TRAFFIC_WAIT: Duration = Duration::from_secs(3);

struct Turn {
    set: Set,
    ended: Option<Instant>,
    reported: Option<Reported>,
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
    let mut turns: Vec<_> = sets.map(|set| Turn { set, ended: None, reported: None }).collect();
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
        match random.random_range(0..100) {
            _ if turn.ended.is_none() => drop(session.set_all(&keys)),
            0..8 => drop(
                session.call_on(&["HUDDLE.MOVE", &random.random_range(0..6).to_string()], some),
            ),
            8..14 => drop(session.set(some[0], Condition::Always)),
            14..15 => drop(session.delete(&some[..1])),
            _ => turn.reported = query(audit, &mut session, turn.set, gateway, &mut random),
        }
        turn.ended = Some(Instant::now());
    }
}

fn query(
    audit: &Audit,
    session: &mut Session,
    set: Set,
    gateway: usize,
    random: &mut SmallRng,
) -> Option<Reported> {
    let (command, began) =
        (if random.random() { "MGET" } else { "HUDDLE.FETCH" }, audit.now_micros());
    let (outcome, in_reply) = match session.read(command, &set.keys()) {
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
