//! `CLIENT INFO`, `CLIENT LIST` and `CLIENT KILL`.

use std::time::Duration;

use bytes::Bytes;
use huddle_commands::Error;
use huddle_commands::words::{echoed, is, number, unknown_subcommand};

/// The most ids or filters in one command, since each is tried on every connection. Guessed.
const FILTERS_MAX: usize = 256;

/// One `CLIENT` that a session can't answer by itself.
#[derive(Debug)]
pub enum ClientRequest {
    /// Describes the caller's connection.
    Info,
    /// Describes those that meet any of these.
    List(Vec<ClientFilter>),
    /// Closes the one that meets this, which must exist.
    KillOne(ClientFilter),
    /// Closes any number.
    Kill {
        /// They must meet all of these.
        filters: Vec<ClientFilter>,
        /// Whether the caller's own is spared.
        skips_self: bool,
    },
}

/// One condition on a connection.
#[derive(Debug)]
pub enum ClientFilter {
    /// It has this id.
    Id(u64),
    /// Its client has this address.
    Remote(String),
    /// It came to this address.
    Local(String),
    /// It has been open for this long.
    OlderThan(Duration),
    /// It has logged in as this user.
    User(Bytes),
    /// Whether it has subscriptions.
    Subscribes(bool),
    /// A condition that all of a gateway's connections meet, or none.
    Every(bool),
}

impl ClientRequest {
    /// There must be a word.
    pub fn parse(words: &[Bytes]) -> Result<Self, Error> {
        match words {
            [verb] if is(verb, "info") => Ok(Self::Info),
            [verb, options @ ..] if is(verb, "list") => list_filters(options).map(Self::List),
            [verb, address] if is(verb, "kill") => {
                Ok(Self::KillOne(ClientFilter::Remote(echoed(address))))
            }
            [verb, options @ ..] if is(verb, "kill") && !options.is_empty() => kill(options),
            _ => Err(unknown_subcommand("CLIENT", &words[0])),
        }
    }
}

fn list_filters(options: &[Bytes]) -> Result<Vec<ClientFilter>, Error> {
    match options {
        [] => Ok(vec![ClientFilter::Every(true)]),
        [option, kind] if is(option, "type") => Ok(vec![type_filter(kind)?]),
        [option, ids @ ..] if is(option, "id") && (1..=FILTERS_MAX).contains(&ids.len()) => {
            ids.iter().map(|id| number(id).map(ClientFilter::Id)).collect()
        }
        _ => Err(Error::Syntax),
    }
}

fn kill(options: &[Bytes]) -> Result<ClientRequest, Error> {
    use ClientFilter::*;
    let (pairs @ [_, ..], []) = options.as_chunks() else { return Err(Error::Syntax) };
    if pairs.len() > FILTERS_MAX {
        return Err(Error::Syntax);
    }
    let (mut filters, mut skips_self) = (Vec::new(), true);
    for [option, value] in pairs {
        match &option.to_ascii_lowercase()[..] {
            b"id" => filters.push(Id(number(value)?)),
            b"addr" => filters.push(Remote(echoed(value))),
            b"laddr" => filters.push(Local(echoed(value))),
            b"maxage" => filters.push(OlderThan(Duration::from_secs(number(value)?))),
            b"type" => filters.push(type_filter(value)?),
            b"user" => filters.push(User(value.clone())),
            b"skipme" if is(value, "yes") || is(value, "no") => skips_self = is(value, "yes"),
            _ => return Err(Error::Syntax),
        }
    }
    Ok(ClientRequest::Kill { filters, skips_self })
}

fn type_filter(kind: &[u8]) -> Result<ClientFilter, Error> {
    match ["normal", "master", "replica", "slave", "pubsub"].iter().find(|name| is(kind, name)) {
        Some(&name @ ("normal" | "pubsub")) => Ok(ClientFilter::Subscribes(name == "pubsub")),
        Some(_) => Ok(ClientFilter::Every(false)),
        None => Err(format!("ERR Unknown client type '{}'", echoed(kind)).into()),
    }
}
