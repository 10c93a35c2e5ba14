//! Running steps in a cell, and whole commands beside a gateway.
//!
//! A step may have come from any router, so one with an unknown number or the wrong number of words
//! gets an error reply.

use std::collections::BTreeMap;
use std::slice;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, panics};
use huddle_wire::limits::VALUE_BYTES_MAX;
use huddle_wire::step::{Action, Call, Step};

use crate::command::Command;
use crate::error::{Error, Limit};
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::{Row, Run};
use crate::table;
use crate::tree::{NO_PAGES, Pages};

impl Keys {
    /// Runs a step on its key, which must be loaded, and returns its encoded [`Reply`]. After an error,
    /// these keys must be dropped.
    pub fn run(&mut self, step: &Step) -> Result<Bytes, Limit> {
        self.run_on_pages(step, NO_PAGES)
    }

    /// The same, where only the head of the item may have been loaded.
    pub fn run_on_pages(&mut self, step: &Step, pages: Pages<'_>) -> Result<Bytes, Limit> {
        self.context.meter.spend(0)?;
        let reply = contained(slice::from_ref(&step.key), pages, |pages| {
            let mut key = Key { pages, ..self.key(&step.key) };
            let reply = unless_limit(match &step.action {
                Action::Call(call) => run_call(&mut key, call),
                Action::Put { stored, lifetime_millis } => put(&mut key, stored, *lifetime_millis),
                Action::Delete => Ok(Reply::flag(key.item.delete())),
            });
            Ok::<_, Limit>(reply?.encode())
        })?;
        self.reply_bytes += reply.len();
        if self.reply_bytes > self.reply_bytes_max {
            return Err(Limit::Reply { bytes: self.reply_bytes as u64 });
        }
        Ok(reply)
    }

    /// Runs any command on its keys, which must be loaded. After an error, these keys must be dropped.
    pub fn execute(&mut self, command: &Command) -> Result<Reply, Limit> {
        self.context.meter.spend(0)?;
        contained(command.keys(), NO_PAGES, |_| match command.row().run {
            Run::Beside(function) | Run::Joint(function) => {
                unless_limit(function(self, command.keys(), command.words()))
            }
            Run::InCells { function, fold, .. } => {
                let run = |(position, name): (usize, &Bytes)| {
                    unless_limit(function(&mut self.key(name), command.step_words(position)))
                };
                let replies: Result<Vec<_>, _> =
                    command.keys().iter().enumerate().map(run).collect();
                Ok(fold.apply(replies?.into_iter()))
            }
        })
    }
}

/// Runs a command's own code on these keys, which must be dropped if it panics. A page may be damaged on one
/// replica alone, so a panic in reading it stays fatal.
#[inline]
pub(crate) fn contained<T, E: From<Limit>>(
    names: &[impl AsRef<[u8]>],
    pages: Pages<'_>,
    run: impl FnOnce(Pages<'_>) -> Result<T, E>,
) -> Result<T, E> {
    let result = panics::contain(|| {
        let result = run(&|page| panics::uncontained(|| pages(page)));
        if planted::is_on(Bug::PanicInCommand) {
            assert!(names.iter().all(|name| name.as_ref() != b"panic"), "a planted panic");
        }
        result
    });
    result.unwrap_or_else(|| Err(Limit::Bug.into()))
}

/// Whether a step depends on more of its item than the first [`crate::HEAD_BYTES_MAX`] bytes.
pub fn needs_value(step: &Step) -> bool {
    matches!(&step.action, Action::Call(call) if call_needs_value(call))
}

/// Whether neither a step's reply nor the item that it writes depends on what its key held. If its
/// words are wrong, it writes nothing.
pub fn is_blind(step: &Step) -> bool {
    match &step.action {
        Action::Call(call) => judge(call, |row| row.is_blind).unwrap_or(false),
        Action::Put { .. } => true,
        Action::Delete => false,
    }
}

/// Whether it may give its item an expiry that it works out from the time of day, or compares with that.
pub fn may_set_expiry(step: &Step) -> bool {
    match &step.action {
        Action::Call(call) => judge(call, |row| row.sets_expiry).unwrap_or(false),
        Action::Put { lifetime_millis, .. } => lifetime_millis.is_some(),
        Action::Delete => false,
    }
}

/// The expiry that it may give its item, if that is a time of day.
fn fixed_expiry(step: &Step) -> Option<UnixMillis> {
    let Action::Call(call) = &step.action else { return None };
    judge(call, |row| row.fixed_expiry)?
}

/// No later than the first expiry after `time` that one of the steps gives its key as a time of day, and that a later
/// one finds still to come.
pub fn own_expiry(steps: &[Step], time: UnixMillis) -> UnixMillis {
    let (mut given, mut first) = (BTreeMap::new(), UnixMillis::NEVER);
    for (step, next) in steps.iter().zip(steps.iter().skip(1)) {
        if let Some(at) = fixed_expiry(step).filter(|&at| time < at) {
            given.entry(&step.key).and_modify(|it| *it = at.min(*it)).or_insert(at);
        }
        if let Some(&at) = given.get(&next.key).filter(|_| !is_blind(next)) {
            first = first.min(at);
        }
    }
    first
}

/// About the most that a step adds to its item.
pub fn growth_bytes_max(step: &Step) -> usize {
    let padding = |call: &Call| judge(call, |row| row.padding_bytes);
    let call = if let Action::Call(call) = &step.action { Some(call) } else { None };
    step.size_bytes() + call.and_then(padding).unwrap_or(0).min(VALUE_BYTES_MAX)
}

/// About the most that a step reads of an item that has pages.
pub fn page_bytes_max(step: &Step) -> usize {
    match &step.action {
        Action::Call(call) if row_of(call).is_some_and(|row| row.is_narrow) => {
            call.words.len().max(1) * crate::tree::LEAF_BYTES_MAX
        }
        _ => usize::MAX,
    }
}

/// Whether a step can never change its item.
pub fn only_reads(step: &Step) -> bool {
    matches!(&step.action, Action::Call(call) if row_of(call).is_none_or(|row| !row.writes))
}

pub(crate) fn call_needs_value(call: &Call) -> bool {
    judge(call, |row| row.needs_value).unwrap_or_else(|| row_of(call).is_some())
}

/// What one of its row's functions says of a call's words. None if it has no row, or that function panics.
fn judge<T>(call: &Call, function: impl FnOnce(&Row) -> fn(&[Bytes]) -> T) -> Option<T> {
    let function = function(row_of(call)?);
    panics::contain(|| function(&call.words))
}

pub(crate) fn row_of(call: &Call) -> Option<&'static Row> {
    table::numbered(call.command).filter(|row| row.step_takes(call.words.len()))
}

pub(crate) fn run_call(key: &mut Key<'_>, call: &Call) -> Replied {
    match row_of(call).map(|row| row.run) {
        Some(Run::InCells { function, .. }) => function(key, &call.words),
        _ => {
            Err(format!("ERR this server has no command {} with those words", call.command.0)
                .into())
        }
    }
}

/// An expiry that has passed is kept, and the item then expires as any does.
fn put(key: &mut Key<'_>, stored: &Bytes, lifetime_millis: Option<i64>) -> Replied {
    key.put(stored)?;
    if let Some(millis) = lifetime_millis.filter(|_| key.item.exists()) {
        key.item.expires_at = Some(key.context.time.plus(millis));
        key.item.is_expiry_relative = true;
    }
    Ok(Reply::OK)
}

/// An error that Redis would give too is a reply.
pub(crate) fn unless_limit(replied: Replied) -> Result<Reply, Limit> {
    match replied {
        // Only a log entry from before format 9 gets this far with one, and its other steps took effect.
        Err(Error::Limit(limit @ Limit::Pattern)) => Ok(Reply::Error(limit.to_string().into())),
        Err(Error::Limit(limit)) => Err(limit),
        other => Ok(other.into()),
    }
}
