//! A query in which each key succeeds or fails alone, for a caller that joins many requests into one.
//! Its keys are qualified.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use huddle_commands::{Error as CommandError, Reply};
use huddle_router::{Answered, Dating, Found, QueryRequest, Waits, Want};
use huddle_wire::ServerId;
use huddle_wire::ask::Ask;
use huddle_wire::commit::Seen;
use huddle_wire::keys::Keys;
use huddle_wire::step::{Action, Step};

use crate::{Client, Error};

/// What a query asks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Questions {
    /// The reply of each step. They must only read.
    Steps(Vec<Step>),
    /// The number of each key's cell, as in [`Client::locate`].
    Cells(Vec<Bytes>),
}

/// How far a query got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replies {
    /// One for each key, in order; none for a key that couldn't be reached.
    pub values: Vec<Option<Reply>>,
    /// How many of those keys don't exist.
    pub misses: usize,
    /// The distinct servers that were sent a request for the query.
    pub servers: Vec<ServerId>,
    /// As in [`Answered`].
    pub requests: u32,
    /// As in [`Answered`].
    pub servers_waited_for: u32,
    /// Whether its values passed its own limit or the client's. It then has none.
    pub too_large: bool,
    /// The memory that its own values take, or had taken when it was given up.
    pub value_bytes: usize,
    /// As in [`Answered`].
    pub dating: Dating,
    /// What it waited for.
    pub waits: Waits,
}

impl Questions {
    /// The keys, in order.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let (plain, steps) = match self {
            Self::Cells(keys) => (&keys[..], &[][..]),
            Self::Steps(steps) => (&[][..], &steps[..]),
        };
        plain.iter().chain(steps.iter().map(|step| &step.key))
    }
}

impl Client {
    /// Each key's string, left [framed](Found::Framed) where a server sent it. The rest is as in [`Self::query_replies`].
    pub async fn query_strings(
        &self,
        keys: Keys,
        is_medley: bool,
        value_bytes_max: usize,
    ) -> Result<Answered, Error> {
        let request = QueryRequest::new(keys, Want::Values);
        self.ask(QueryRequest { is_medley, keeps_framing: true, value_bytes_max, ..request }).await
    }

    /// One query, which is given up once its values pass `value_bytes_max`. An error means that
    /// nothing was sent. [`QueryRequest::is_medley`] explains the flag.
    pub async fn query_replies(
        &self,
        questions: Questions,
        is_medley: bool,
        value_bytes_max: usize,
    ) -> Result<Replies, Error> {
        let (wants_cells, mut lenient) = (matches!(questions, Questions::Cells(_)), Vec::new());
        let request = match questions {
            Questions::Cells(keys) => QueryRequest::new(keys, Want::Presence),
            Questions::Steps(steps) => {
                lenient = lenient_positions(&steps);
                request_for(steps, Want::Values)?
            }
        };
        let answered = self.ask(QueryRequest { is_medley, value_bytes_max, ..request }).await?;
        let Answered {
            found,
            servers,
            requests,
            servers_waited_for,
            mut too_large,
            mut value_bytes,
            dating,
            waits,
            ..
        } = answered;
        let value_bytes_max = value_bytes_max.min(self.inner.value_bytes_max);
        let (mut values, mut misses) = (Vec::with_capacity(found.len()), 0);
        for found in found.into_iter().take(if too_large { 0 } else { usize::MAX }) {
            misses += usize::from(found.is_absent());
            values.push(match found {
                Found::Value(string) => Some(Reply::Bulk(string)),
                Found::Present(cell) | Found::Absent(cell) if wants_cells => {
                    Some(Reply::Integer(cell.0.into()))
                }
                // A few bytes can ask for one wide list again and again.
                Found::Replied { .. } if value_bytes > value_bytes_max && !values.is_empty() => {
                    (too_large, values) = (true, Vec::new());
                    break;
                }
                found => reply_of(found).inspect(|reply| value_bytes += reply.list_bytes()),
            });
        }
        excuse_other_types(&lenient, &mut values);
        Ok(Replies {
            values,
            misses,
            servers,
            requests,
            servers_waited_for,
            too_large,
            value_bytes,
            dating,
            waits,
        })
    }

    /// Each qualified key's whole record, from its cell's leader. Placement learns nothing from it.
    /// It is [`Error::Refused`] if they take more than `value_bytes_max`.
    pub async fn records(
        &self,
        keys: Vec<Bytes>,
        value_bytes_max: usize,
    ) -> Result<Vec<Option<Seen>>, Error> {
        self.records_by(keys, (Ask::Record, Want::Presence), value_bytes_max).await
    }

    /// The same by [`Ask::Record`] or [`Ask::Item`], in a query for any purpose.
    pub async fn records_by(
        &self,
        keys: Vec<Bytes>,
        (ask, want): (Ask, Want),
        value_bytes_max: usize,
    ) -> Result<Vec<Option<Seen>>, Error> {
        let asks = vec![ask; keys.len()];
        let request = QueryRequest { asks, value_bytes_max, ..QueryRequest::new(keys, want) };
        let seen = |found| if let Found::Record(seen) = found { Some(*seen) } else { None };
        match self.ask(request).await? {
            Answered { value_bytes, .. } if value_bytes > value_bytes_max => {
                Err(Error::Refused(format!("the records take over {value_bytes_max} bytes")))
            }
            Answered { too_large: true, fanout, .. } => Err(Error::TooLarge { fanout }),
            Answered { found, .. } => Ok(found.into_iter().map(seen).collect()),
        }
    }
}

pub(crate) fn request_for(steps: Vec<Step>, want: Want) -> Result<QueryRequest, Error> {
    let mut keys = Keys::with_capacity(steps.len(), steps.iter().map(|it| it.key.len()).sum());
    let mut asks = Vec::with_capacity(steps.len());
    for step in steps {
        let (true, Action::Call(call)) = (huddle_commands::only_reads(&step), step.action) else {
            return Err(Error::Refused("a query can't write".into()));
        };
        keys.push(&step.key);
        asks.push(huddle_commands::ask(call, || RandomState::new().hash_one(0)));
    }
    Ok(QueryRequest { asks, ..QueryRequest::new(keys, want) })
}

/// The reply to a step. None if its key wasn't reached.
pub(crate) fn reply_of(found: Found) -> Option<Reply> {
    match found {
        Found::Value(string) => Some(Reply::Bulk(string)),
        Found::NotAString => Some(Reply::Error(CommandError::WrongType)),
        Found::Replied { reply, .. } => Some(Reply::decode(reply)),
        Found::Absent(_) => Some(Reply::Null),
        _ => None,
    }
}

/// Those of `MGET`'s steps, which are asked just as `GET`'s are.
fn lenient_positions(steps: &[Step]) -> Vec<usize> {
    let is_lenient = |step: &Step| matches!(&step.action, Action::Call(call) if huddle_commands::ignores_other_types(call));
    (0..steps.len()).filter(|&position| is_lenient(&steps[position])).collect()
}

fn excuse_other_types(positions: &[usize], values: &mut [Option<Reply>]) {
    for &position in positions {
        if let Some(value @ Some(Reply::Error(CommandError::WrongType))) = values.get_mut(position)
        {
            *value = Some(Reply::Null);
        }
    }
}
