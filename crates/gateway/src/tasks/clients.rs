//! `CLIENT INFO`, and what an operator may see and do of the other connections.

use std::time::Duration;

use bytes::Bytes;
use huddle_commands::words::{echoed, is, number, unknown_subcommand};
use huddle_commands::{Error, Reply};
use huddle_redis::resp::text;
use huddle_redis::{Right, Task};

use super::{Done, Replied};
use crate::gateway::Gateway;
use crate::records::Record;

/// The most ids or filters in one command, since each is tried on every connection. Guessed.
const FILTERS_MAX: usize = 256;

/// One condition of `CLIENT KILL` or `CLIENT LIST`.
enum Filter {
    Id(u64),
    Remote(String),
    Local(String),
    OlderThan(Duration),
    /// A condition that all of a gateway's connections meet, or none.
    Every(bool),
}

pub fn run(task: &Task, gateway: &Gateway, own: &Record) -> Done {
    own.state().settings = task.settings.clone();
    let mut ends_connection = false;
    let mut kill = |filters: &[Filter], skips_self: bool| {
        let mut records = gateway.connections.all();
        records.retain(|it| {
            !(skips_self && it.id == own.id) && filters.iter().all(|filter| filter.admits(it))
        });
        // Its own connection gets the reply first.
        let (itself, others): (Vec<_>, Vec<_>) = records.iter().partition(|it| it.id == own.id);
        others.into_iter().for_each(|record| gateway.connections.kill(record));
        ends_connection = !itself.is_empty();
        tracing::info!(count = records.len(), by = %own.remote, "an operator closed connections");
        records.len()
    };
    let replied = match &task.words[..] {
        [verb] if is(verb, "info") => Ok(text(own.line())),
        [verb, ..] if !is(verb, "info") && task.settings.right < Right::Operator => {
            Err("NOPERM CLIENT LIST and CLIENT KILL need the operator's password".into())
        }
        [verb, options @ ..] if is(verb, "list") => list(options, gateway),
        [verb, address] if is(verb, "kill") => {
            match kill(&[Filter::Remote(echoed(address))], false) {
                0 => Err("ERR No such client".into()),
                _ => Ok(Reply::OK),
            }
        }
        [verb, options @ ..] if is(verb, "kill") && !options.is_empty() => kill_filters(options)
            .map(|(filters, skips_self)| Reply::count(kill(&filters, skips_self))),
        words => Err(unknown_subcommand("CLIENT", &words[0])),
    };
    Done { ends_connection, ..Reply::from(replied).into() }
}

fn list(options: &[Bytes], gateway: &Gateway) -> Replied {
    let any_of = match options {
        [] => vec![Filter::Every(true)],
        [option, kind] if is(option, "type") => vec![type_filter(kind)?],
        [option, ids @ ..] if is(option, "id") && (1..=FILTERS_MAX).contains(&ids.len()) => {
            ids.iter().map(|id| number(id).map(Filter::Id)).collect::<Result<_, _>>()?
        }
        _ => return Err(Error::Syntax),
    };
    let mut records = gateway.connections.all();
    records.retain(|record| any_of.iter().any(|filter| filter.admits(record)));
    Ok(text(records.iter().map(|record| record.line()).collect()))
}

impl Filter {
    fn admits(&self, record: &Record) -> bool {
        match self {
            Self::Id(id) => record.id == *id,
            Self::Remote(address) => address.parse() == Ok(record.remote),
            Self::Local(address) => address.parse() == Ok(record.local),
            Self::OlderThan(age) => record.opened_at.elapsed() >= *age,
            Self::Every(is_met) => *is_met,
        }
    }
}

/// The filters, and whether the caller's own connection is spared.
fn kill_filters(options: &[Bytes]) -> Result<(Vec<Filter>, bool), Error> {
    let (pairs @ [_, ..], []) = options.as_chunks() else { return Err(Error::Syntax) };
    if pairs.len() > FILTERS_MAX {
        return Err(Error::Syntax);
    }
    let (mut filters, mut skips_self) = (Vec::new(), true);
    for [option, value] in pairs {
        match &option.to_ascii_lowercase()[..] {
            b"id" => filters.push(Filter::Id(number(value)?)),
            b"addr" => filters.push(Filter::Remote(echoed(value))),
            b"laddr" => filters.push(Filter::Local(echoed(value))),
            b"maxage" => filters.push(Filter::OlderThan(Duration::from_secs(number(value)?))),
            b"type" => filters.push(type_filter(value)?),
            b"user" => filters.push(Filter::Every(value == "default")),
            b"skipme" if is(value, "yes") || is(value, "no") => skips_self = is(value, "yes"),
            _ => return Err(Error::Syntax),
        }
    }
    Ok((filters, skips_self))
}

fn type_filter(kind: &[u8]) -> Result<Filter, Error> {
    match ["normal", "master", "replica", "slave", "pubsub"].iter().find(|name| is(kind, name)) {
        Some(name) => Ok(Filter::Every(*name == "normal")),
        None => Err(format!("ERR Unknown client type '{}'", echoed(kind)).into()),
    }
}
