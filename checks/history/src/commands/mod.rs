//! Checks that what clients saw of one string, hash or counter, with its expiry, is linearizable.
//!
//! The model is Redis's, written here again and sharing no code with the store. One thing in it isn't
//! a client's doing: an item *may* vanish once some server's clock could have passed its expiry, and
//! *must* have once every clock has. Having vanished, it never comes back. So the search carries the
//! set of items that the key could hold.
//!
//! A write of unknown outcome may take effect once, at any later time, or never. Each multiplies the
//! search, so a client should stop writing to a key that has [`UNKNOWN_CALLS_MAX`] of them.

mod collections;
mod draw;
mod model;

use std::time::Instant;

use porcupine_rs::{CheckResult, Operation};

use crate::SEARCH_MAX;
pub use collections::OnCollection;
pub use draw::{draw_on_collection, draw_reads, draw_writes};
use model::Key;

/// Guessed: the search then takes at most a few hundred times as long as without them.
pub const UNKNOWN_CALLS_MAX: usize = 5;

/// Commands on the key that take effect at one instant. Leave out those certainly not applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// When it was sent, on a clock that all calls share.
    pub start: u64,
    /// When its answer came.
    pub end: u64,
    /// No server's clock read less during the call, and none has ever read more by its end.
    pub clocks: Span,
    /// Whether an item that has an expiry may vanish before that.
    pub may_evict: bool,
    /// What was asked.
    pub commands: Vec<Command>,
    /// One for each command; none if the outcome is unknown.
    pub replies: Option<Vec<Reply>>,
}

/// The numbers from one to another, both included. Times are in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Span(pub i64, pub i64);

/// A Redis command, without its key.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is the command of that name")]
pub enum Command {
    Get,
    Exists,
    Type,
    Strlen,
    Pttl,
    Pexpiretime,
    Hmget(Vec<String>),
    Hgetall,
    Hlen,
    /// `only_if_exists` is true for `XX`, and false for `NX`.
    Set {
        value: String,
        only_if_exists: Option<bool>,
        lifetime: Lifetime,
        get: bool,
    },
    Del,
    Getdel,
    Getex(Lifetime),
    Pexpireat(i64, ExpireOption),
    Persist,
    Incrby(i64),
    Append(String),
    Hset(Vec<(String, String)>),
    Hsetnx(String, String),
    Hdel(String),
    Hincrby(String, i64),
    Collection(OnCollection),
}

/// What `SET` or `GETEX` does to the expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Removes it.
    Forever,
    /// Leaves it.
    Keep,
    /// `PX`, with a positive number.
    Millis(i64),
    /// `PXAT`.
    Until(i64),
}

/// The option of `PEXPIREAT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is the option of that name")]
pub enum ExpireOption {
    None,
    Nx,
    Xx,
    Gt,
    Lt,
}

/// A reply as Redis gives it, but with `OK` as 1, and `HGETALL`'s pairs sorted.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is the reply of that type")]
pub enum Reply {
    Nil,
    Integer(i64),
    Text(String),
    List(Vec<Option<String>>),
    WrongType,
    NotAnInteger,
}

/// Whether some order of the calls, each at an instant within its span, explains every reply. The
/// key must start absent. None if the search takes too long.
pub fn search(calls: &[Call]) -> Option<bool> {
    // A write of unknown outcome may never take effect, so an order without them explains the
    // whole history. The full search tries each of them as early as it can, and so may reach that
    // order only after hundreds of times as many steps.
    let deadline = Instant::now() + SEARCH_MAX;
    let answered = calls.iter().filter(|call| call.replies.is_some());
    if answered.clone().count() < calls.len() && search_among(answered, deadline) == Some(true) {
        return Some(true);
    }
    search_among(calls.iter(), deadline)
}

fn search_among<'a>(calls: impl Iterator<Item = &'a Call>, deadline: Instant) -> Option<bool> {
    let operations = calls.map(|call| {
        let (mut op, mut end) = (call.clone(), call.end.max(call.start) as i64);
        if call.replies.is_none() {
            (op.clocks.1, end) = (i64::MAX, i64::MAX);
        }
        let call_time = call.start as i64;
        Operation::<Key> { client_id: None, call_time, return_time: end, op, metadata: None }
    });
    let time_left = deadline.checked_duration_since(Instant::now())?;
    let result = porcupine_rs::check_operations_timeout(&Vec::from_iter(operations), time_left);
    (result != CheckResult::Unknown).then_some(result == CheckResult::Ok)
}

#[cfg(test)]
mod tests {
    use super::Command::{Get, Hlen, Incrby, Persist};
    use super::Reply::{Integer, Nil};
    use super::*;

    /// Each step is what the clocks may read, a command, and its reply unless that is unknown.
    fn is_sound(steps: &[(Span, Command, Option<Reply>)]) -> bool {
        let calls = (0..).zip(steps.iter().cloned()).map(|(at, (clocks, command, reply))| Call {
            may_evict: false,
            start: 2 * at,
            end: 2 * at + 1,
            clocks,
            commands: vec![command],
            replies: reply.map(|reply| vec![reply]),
        });
        search(&calls.collect::<Vec<_>>()).expect("the history is short")
    }

    #[test]
    fn an_item_vanishes_neither_early_nor_late_and_never_comes_back() {
        let lifetime = Lifetime::Until(100);
        let set = Command::Set { value: "a".into(), only_if_exists: None, lifetime, get: false };
        let set = (Span(0, 0), set, Some(Integer(1)));
        let (seen, unseen) = (Some(Reply::Text("a".into())), Some(Nil));
        let get = |from, to, reply: &Option<Reply>| (Span(from, to), Get, reply.clone());
        assert!(is_sound(&[set.clone(), get(90, 110, &seen), get(90, 110, &unseen)]));
        assert!(!is_sound(&[set.clone(), get(90, 110, &unseen), get(90, 110, &seen)]));
        assert!(!is_sound(&[set.clone(), get(90, 100, &unseen)]));
        assert!(!is_sound(&[set.clone(), get(101, 110, &seen)]));
        assert!(!is_sound(&[set.clone(), (Span(0, 0), Hlen, Some(Integer(0)))]));
        let persist = (Span(90, 110), Persist, Some(Integer(1)));
        assert!(!is_sound(&[set, persist, get(200, 200, &unseen)]));
    }

    #[test]
    fn an_increment_of_unknown_outcome_counts_at_most_once() {
        let add = |sum: Option<i64>| (Span(0, 0), Incrby(1), sum.map(Integer));
        assert!(is_sound(&[add(None), add(Some(1)), add(Some(3))]));
        assert!(is_sound(&[add(None), add(Some(1)), add(Some(2))]));
        assert!(!is_sound(&[add(None), add(Some(3))]));
        assert!(!is_sound(&[add(None), add(Some(2)), add(Some(2))]));
    }

    #[test]
    fn many_writes_that_never_took_effect_still_get_a_verdict() {
        let append = |number: u32| (Span(0, 0), Command::Append(number.to_string()), None);
        let steps = (0..20).map(append).chain([(Span(0, 0), Get, Some(Nil))]);
        assert!(is_sound(&Vec::from_iter(steps)));
    }
}
