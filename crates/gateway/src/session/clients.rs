//! `CLIENT`: what a client says of itself, and what an operator may see and do of the others.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Session;
use crate::command::words::{echoed, is, number, syntax_error, unknown_subcommand};
use crate::command::{Refusal, Right};
use crate::observe::{Monitor, Record};
use crate::resp::Reply;

/// The longest name that a client may give itself. Guessed.
const NAME_BYTES_MAX: usize = 256;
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

impl<'a> Session<'a> {
    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    pub fn database_number(&self) -> Option<usize> {
        self.database.map(|database| database.number())
    }

    /// After `MONITOR`, what takes the connection over.
    pub fn take_monitor(&mut self) -> Option<Arc<Monitor<'a>>> {
        self.monitor.take()
    }

    /// Lets other connections see the session as it is now.
    pub fn update_record(&self) {
        let mut state = self.record.state();
        (state.name, state.library) = (self.name.clone(), self.library.clone());
        (state.database, state.protocol) = (self.database_number(), self.protocol);
        state.flag = match (&self.monitor, &self.queued) {
            (Some(_), _) => 'O',
            (None, Some(_)) => 'x',
            (None, None) => 'N',
        };
    }

    pub(super) fn begin_monitoring(&mut self) -> Result<(), Refusal> {
        self.monitor = Some(self.gateway.monitors.join(self.record.id)?);
        self.end();
        Ok(())
    }

    pub(super) fn client(&mut self, arguments: &[Bytes]) -> Result<Reply, Refusal> {
        match arguments {
            [verb, name] if is(verb, "setname") => self.name = checked_name(name)?,
            [verb] if is(verb, "getname") => {
                return Ok(self.name.clone().map_or(Reply::Null, Reply::Bulk));
            }
            [verb] if is(verb, "id") => return Ok(Reply::Integer(self.record.id as i64)),
            [verb, field, value] if is(verb, "setinfo") => match field {
                _ if is(field, "lib-name") => self.library.name = checked_name(value)?,
                _ if is(field, "lib-ver") => self.library.version = checked_name(value)?,
                _ => {}
            },
            [verb] if is(verb, "info") => {
                self.update_record();
                return Ok(Reply::Text(self.record.line()));
            }
            [verb, ..]
                if (is(verb, "list") || is(verb, "kill")) && self.right < Right::Operator =>
            {
                return Err(
                    "NOPERM CLIENT LIST and CLIENT KILL need the operator's password".into()
                );
            }
            [verb, options @ ..] if is(verb, "list") => return self.list(options),
            [verb, address] if is(verb, "kill") => {
                if self.kill(&[Filter::Remote(echoed(address))], false) == 0 {
                    return Err("ERR No such client".into());
                }
            }
            [verb, options @ ..] if is(verb, "kill") && !options.is_empty() => {
                let (filters, skips_self) = kill_filters(options)?;
                return Ok(Reply::Integer(self.kill(&filters, skips_self)));
            }
            // Nothing is ever evicted, and no time of last use is kept.
            [verb, _] if is(verb, "no-evict") || is(verb, "no-touch") => {}
            _ => return Err(unknown_subcommand("CLIENT", &arguments[0])),
        }
        Ok(Reply::OK)
    }

    fn list(&self, options: &[Bytes]) -> Result<Reply, Refusal> {
        let any_of = match options {
            [] => vec![Filter::Every(true)],
            [option, kind] if is(option, "type") => vec![type_filter(kind)?],
            [option, ids @ ..] if is(option, "id") && (1..=FILTERS_MAX).contains(&ids.len()) => {
                ids.iter().map(|id| number(id).map(Filter::Id)).collect::<Result<_, _>>()?
            }
            _ => return Err(syntax_error()),
        };
        self.update_record();
        let mut records = self.gateway.connections.all();
        records.retain(|record| any_of.iter().any(|filter| filter.admits(record)));
        Ok(Reply::Text(records.iter().map(|record| record.line()).collect()))
    }

    /// Closes the connections that meet every filter, and counts them. Its own gets the reply first.
    fn kill(&mut self, filters: &[Filter], skips_self: bool) -> i64 {
        let mut count = 0;
        for record in self.gateway.connections.all() {
            let is_self = record.id == self.record.id;
            if is_self && skips_self || !filters.iter().all(|filter| filter.admits(&record)) {
                continue;
            }
            if is_self {
                self.end()
            } else {
                self.gateway.connections.kill(&record)
            }
            count += 1;
        }
        tracing::info!(count, by = %self.record.remote, "an operator closed connections");
        count
    }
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
fn kill_filters(options: &[Bytes]) -> Result<(Vec<Filter>, bool), Refusal> {
    let (pairs @ [_, ..], []) = options.as_chunks() else { return Err(syntax_error()) };
    if pairs.len() > FILTERS_MAX {
        return Err(syntax_error());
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
            _ => return Err(syntax_error()),
        }
    }
    Ok((filters, skips_self))
}

fn type_filter(kind: &[u8]) -> Result<Filter, Refusal> {
    match ["normal", "master", "replica", "slave", "pubsub"].iter().find(|name| is(kind, name)) {
        Some(name) => Ok(Filter::Every(*name == "normal")),
        None => Err(format!("ERR Unknown client type '{}'", echoed(kind))),
    }
}

/// An empty name is none.
pub(super) fn checked_name(name: &[u8]) -> Result<Option<Bytes>, Refusal> {
    if name.len() > NAME_BYTES_MAX || !name.iter().all(u8::is_ascii_graphic) {
        return Err(format!("ERR a name is at most {NAME_BYTES_MAX} characters, with no spaces"));
    }
    Ok((!name.is_empty()).then(|| Bytes::copy_from_slice(name)))
}
