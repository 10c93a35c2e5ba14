//! The commands that the gateway knows, and the steps that the cluster's commands become.
//!
//! Invariant: a step is within every limit, so a bad command changes nothing, and can't spoil the
//! commands that are sent to the cluster with it. A step changes each key at most once, so that
//! what its reply says of a key is the whole truth about that key.

use std::str::FromStr;

use bytes::Bytes;
use huddle_client::{CellId, Change, Condition, Edit, Order, Rejected, ServerId};
use huddle_wire::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use rustc_hash::FxHashSet;

use crate::resp::Reply;

/// The most keys in one command.
pub const KEYS_MAX: usize = 1 << 16;
/// How much of a client's word an error repeats.
const ECHOED_BYTES_MAX: usize = 64;

/// What a client must have shown to run a command. Each right includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Stranger,
    Client,
    Operator,
}

/// What a command is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read(ReadForm),
    Write(WriteForm),
    Last,
    Status,
    Cluster,
    Explain,
    Move,
    Admin,
    Auth,
    Hello,
    Reset,
    Quit,
    Ping,
    Echo,
    Select,
    Client,
    Info,
    Command,
    Config,
    Multi,
    Exec,
    Discard,
}

/// How a read is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadForm {
    Get,
    GetMany,
    Fetch,
    Exists,
    Locate,
}

/// How a write is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteForm {
    Set,
    SetMany,
    Delete,
}

/// One row of [`COMMANDS`].
#[derive(Clone, Copy, Debug)]
pub struct Spec {
    pub name: &'static str,
    /// As in Redis: the number of arguments with the name, or minus the least number.
    pub arity: i64,
    pub right: Right,
    pub kind: Kind,
}

const fn spec(name: &'static str, arity: i64, right: Right, kind: Kind) -> Spec {
    Spec { name, arity, right, kind }
}

/// Every command, the commonest first.
pub const COMMANDS: &[Spec] = &[
    spec("huddle.fetch", -2, Right::Client, Kind::Read(ReadForm::Fetch)),
    spec("mget", -2, Right::Client, Kind::Read(ReadForm::GetMany)),
    spec("get", 2, Right::Client, Kind::Read(ReadForm::Get)),
    spec("set", -3, Right::Client, Kind::Write(WriteForm::Set)),
    spec("mset", -3, Right::Client, Kind::Write(WriteForm::SetMany)),
    spec("del", -2, Right::Client, Kind::Write(WriteForm::Delete)),
    spec("exists", -2, Right::Client, Kind::Read(ReadForm::Exists)),
    spec("huddle.last", 1, Right::Client, Kind::Last),
    spec("huddle.locate", -2, Right::Client, Kind::Read(ReadForm::Locate)),
    spec("huddle.status", 1, Right::Client, Kind::Status),
    spec("huddle.cluster", 1, Right::Client, Kind::Cluster),
    spec("huddle.explain", 2, Right::Client, Kind::Explain),
    spec("huddle.move", -3, Right::Operator, Kind::Move),
    spec("huddle.admin", -2, Right::Operator, Kind::Admin),
    spec("auth", -2, Right::Stranger, Kind::Auth),
    spec("hello", -1, Right::Stranger, Kind::Hello),
    spec("reset", 1, Right::Stranger, Kind::Reset),
    spec("quit", -1, Right::Stranger, Kind::Quit),
    spec("ping", -1, Right::Client, Kind::Ping),
    spec("echo", 2, Right::Client, Kind::Echo),
    spec("select", 2, Right::Client, Kind::Select),
    spec("client", -2, Right::Client, Kind::Client),
    spec("info", -1, Right::Client, Kind::Info),
    spec("command", -1, Right::Client, Kind::Command),
    spec("config", -2, Right::Client, Kind::Config),
    spec("multi", -1, Right::Client, Kind::Multi),
    spec("exec", 1, Right::Client, Kind::Exec),
    spec("discard", 1, Right::Client, Kind::Discard),
];

impl Spec {
    /// Looks a command up, in any case.
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        COMMANDS.iter().find(|spec| is(name, spec.name))
    }

    /// Whether it may have `count` arguments, its name included.
    pub fn takes(&self, count: usize) -> bool {
        if self.arity < 0 { count as i64 >= -self.arity } else { count as i64 == self.arity }
    }
}

/// What has to be done for one command.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Nothing but to reply, in turn.
    Reply(Reply),
    /// To report the fan-out of the read before it.
    Last,
    Read(ReadForm, Vec<Bytes>),
    Write(WriteForm, Vec<Change>),
    Operate(Operation),
}

/// A question about the cluster, or an order to it.
#[derive(Debug, PartialEq)]
pub enum Operation {
    Status,
    Cluster,
    Explain(Bytes),
    Move(CellId, Vec<Bytes>),
    Order(Order),
}

/// The whole text of an error reply.
pub type Refusal = String;

/// Checks a read's or a move's keys.
pub fn keys(keys: Vec<Bytes>) -> Result<Vec<Bytes>, Refusal> {
    check_keys(keys.iter()).map(|()| keys)
}

/// Reads and checks a write's arguments.
pub fn changes(form: WriteForm, arguments: Vec<Bytes>) -> Result<Vec<Change>, Refusal> {
    let set = |pair: &[Bytes]| Change::set(pair[0].clone(), pair[1].clone());
    let changes: Vec<_> = match form {
        WriteForm::Set => vec![set(&arguments).when(condition(&arguments[2..])?)],
        WriteForm::SetMany if arguments.len() % 2 == 1 => return Err(wrong_arity("mset")),
        WriteForm::SetMany => arguments.chunks(2).map(set).collect(),
        WriteForm::Delete => arguments.into_iter().map(Change::delete).collect(),
    };
    check_keys(changes.iter().map(|change| &change.key))?;
    for change in &changes {
        if let Edit::Replace { value: Some(value), .. } = &change.edit {
            check_value(value)?;
        }
    }
    Ok(keep_last_of_each_key(changes))
}

/// Nobody could see the earlier values of a key that one `MSET` repeats, in Redis or here.
fn keep_last_of_each_key(mut changes: Vec<Change>) -> Vec<Change> {
    if changes.len() > 1 {
        let mut seen = FxHashSet::default();
        changes.reverse();
        changes.retain(|change| seen.insert(change.key.clone()));
        changes.reverse();
    }
    changes
}

fn condition(options: &[Bytes]) -> Result<Condition, Refusal> {
    match options {
        [] => Ok(Condition::Always),
        [option] if is(option, "nx") => Ok(Condition::Absent),
        [option] if is(option, "xx") => Ok(Condition::Present),
        [option, value] if is(option, "ifeq") => {
            check_value(value).map(|()| Condition::Equals(value.clone()))
        }
        _ => Err("ERR syntax error: SET takes one of NX, XX and IFEQ; keys never expire".into()),
    }
}

fn check_keys<'a>(mut keys: impl ExactSizeIterator<Item = &'a Bytes>) -> Result<(), Refusal> {
    if keys.len() > KEYS_MAX {
        return Err(format!("ERR {}", Rejected::TooManyKeys));
    }
    if keys.any(|key| key.len() > KEY_BYTES_MAX) {
        return Err(format!("ERR {}", Rejected::KeyTooLong));
    }
    Ok(())
}

fn check_value(value: &Bytes) -> Result<(), Refusal> {
    if value.len() > VALUE_BYTES_MAX {
        return Err(format!("ERR {}", Rejected::ValueTooLong));
    }
    Ok(())
}

/// Reads the arguments of `HUDDLE.ADMIN`.
pub fn order(arguments: &[Bytes]) -> Result<Order, Refusal> {
    Ok(match arguments {
        [verb, items] if is(verb, "budget") => Order::SetMoveBudget(number(items)?),
        [verb, bytes] if is(verb, "capacity") => Order::SetCapacity(number(bytes)?),
        [verb, off] if is(verb, "read-limit") && is(off, "off") => Order::SetReadLimit(None),
        [verb, items] if is(verb, "read-limit") => Order::SetReadLimit(Some(number(items)?)),
        [verb] if is(verb, "pause") => Order::PauseMoves(true),
        [verb] if is(verb, "resume") => Order::PauseMoves(false),
        [verb] if is(verb, "add-cell") => Order::AddCell,
        [verb, cell] if is(verb, "drain") => Order::DrainCell(CellId(number(cell)?)),
        [verb, cell] if is(verb, "cancel-drain") => Order::CancelDrain(CellId(number(cell)?)),
        [verb, cell, consent] if is(verb, "write-off") && is(consent, "accept-data-loss") => {
            Order::WriteOffCell(CellId(number(cell)?))
        }
        [verb] if is(verb, "rebuild-coordinator") => Order::RebuildCoordinator,
        [verb, server] if is(verb, "replace") => Order::Replace(ServerId(number(server)?)),
        _ => {
            return Err("ERR HUDDLE.ADMIN takes BUDGET items, CAPACITY bytes, \
                READ-LIMIT items|OFF, PAUSE, RESUME, ADD-CELL, DRAIN cell, CANCEL-DRAIN cell, \
                REPLACE server, WRITE-OFF cell ACCEPT-DATA-LOSS or REBUILD-COORDINATOR"
                .into());
        }
    })
}

/// Reads a number.
pub fn number<T: FromStr>(word: &[u8]) -> Result<T, Refusal> {
    let parsed = str::from_utf8(word).ok().and_then(|text| text.parse().ok());
    parsed.ok_or_else(|| "ERR value is not an integer or out of range".into())
}

/// Whether a client's word is `name`, in any case.
#[inline]
pub fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

/// The start of a client's word, made fit to repeat in an error.
pub fn echoed(word: &[u8]) -> impl std::fmt::Display {
    word[..word.len().min(ECHOED_BYTES_MAX)].escape_ascii()
}

/// Redis's error for too many arguments, or too few.
pub fn wrong_arity(name: &str) -> Refusal {
    format!("ERR wrong number of arguments for '{name}' command")
}
