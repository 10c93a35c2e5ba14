//! What the end of a commit means for each of its commands.
//!
//! Invariants: a command goes again only if its commit did nothing. A command that fails
//! alone has done nothing, and its error names all its keys.

use bytes::Bytes;
use huddle_base::{SeededSet, Time, probe};
use huddle_commands::{Error, Limit, Reply};
use huddle_router::Uncommitted;
use huddle_wire::guard::Version;

use super::answering::shown;
use super::joins::LIGHT_JOIN_BYTES_MAX;
use super::sizes::REPLY_BYTES_USUAL;
use super::{Connection, LATE_DIVISOR, Running};
use crate::batch::{DoubtId, Outcome, Refusal};
use crate::failure::{Failure, aborted};
use crate::request::{Form, Request};
use crate::resp::reply_bytes;

/// Replies that didn't fit get this many times what they are known to take. Guessed: few tries reach the most.
const ROOM_GROWTH: usize = 4;

const TOO_LARGE: &str =
    "the items that it writes would take too much together, so nothing was done";

impl Connection {
    /// Says whether the commit waited for a cell in vain.
    pub(super) fn end_commit(&mut self, now: Time, running: Running, outcome: Outcome) -> bool {
        let (took, deadline) = (now - running.began_at, self.bounds.deadline);
        match outcome {
            Outcome::Committed { replies, versions } => {
                self.sizes.note_ended(
                    running,
                    replies.iter().map(reply_bytes).sum(),
                    took,
                    deadline,
                );
                self.take_replies(running, replies, versions);
            }
            Outcome::Uncommitted(Uncommitted::Conflict) => {
                let request = std::mem::replace(&mut self.queue[0].request, Request::Conflict);
                self.session.failed_scripts.extend(request.script_texts().cloned());
            }
            Outcome::Uncommitted(Uncommitted::Limit { limit: Limit::Work, .. })
                if running.commands == 1 && self.queue[0].request.move_beside() =>
            {
                probe::hit("redis: a command was too much work for its cell");
            }
            Outcome::Uncommitted(Uncommitted::Limit { step, limit }) => {
                if !self.make_room(running, step, limit) {
                    self.blame(running, step, Some(limit.into()));
                }
            }
            Outcome::Uncommitted(Uncommitted::Full { step }) => {
                self.blame(running, step.unwrap_or(0), None);
            }
            Outcome::Uncommitted(Uncommitted::TooLarge) => {
                self.refuse(running, Refusal::Invalid(TOO_LARGE.into()));
            }
            Outcome::Stopped(place, error) => self.blame(running, place, Some(error)),
            // It may only have been too much for a cell that is well. If that is down, the next try ends at once.
            Outcome::Uncommitted(Uncommitted::Unreachable { .. })
                if running.commands > 1 && took >= deadline / LATE_DIVISOR =>
            {
                self.sizes.cut_at(running.kind, 1);
                return true;
            }
            // A script may have needed keys that it didn't declare.
            Outcome::Uncommitted(Uncommitted::Unreachable { keys })
                if running.commands == 1 && self.queue[0].request.may_touch_any_key() =>
            {
                let error = self.queue[0].request.error_with(Failure::Unavailable, &keys, "");
                self.set_error(0, error.into());
                return true;
            }
            Outcome::Uncommitted(Uncommitted::Unreachable { keys }) => {
                self.sizes.note_ended(running, 0, took, deadline);
                let keys = SeededSet::from_iter(keys);
                let is_cut_off =
                    |request: &Request| request.touched_keys().any(|it| keys.contains(it));
                let places = self.places(running, is_cut_off);
                places.iter().for_each(|&place| self.fail(place, Failure::Unavailable, ""));
                return !places.is_empty()
                    || self.refuse(running, Refusal::Unavailable(String::new()));
            }
            Outcome::Unknown(doubt, keys) => {
                self.doubt(running, doubt, keys);
                return true;
            }
            other => unreachable!("a commit ended as {other:?}"),
        }
        false
    }

    fn take_replies(&mut self, running: Running, replies: Vec<Reply>, mut versions: Vec<Version>) {
        let mut replies = replies.into_iter();
        for entry in self.queue.range_mut(..running.span) {
            entry.request = Request::Reply(match &mut entry.request {
                Request::Plain(Form::Get, _) => replies.next().expect("each step has a reply"),
                Request::Plain(form, keys) => Reply::Array(
                    replies.by_ref().take(keys.len()).map(|it| shown(*form, it)).collect(),
                ),
                Request::Watch(keys) => {
                    self.session.watching.add(keys, std::mem::take(&mut versions));
                    Reply::OK
                }
                Request::Unit(unit) => {
                    unit.take_replies(&mut replies, &mut self.joined_bytes, &self.session.settings);
                    continue;
                }
                _ => continue,
            });
        }
        if self.joined_bytes > LIGHT_JOIN_BYTES_MAX {
            self.keep_unjoined(running.span);
        }
        self.begun = self.begun.max(running.span);
    }

    /// If the replies up to `step` didn't fit, it takes those behind for as large, and plans the next try for them
    /// all. Says whether that may fit.
    fn make_room(&mut self, running: Running, step: usize, limit: Limit) -> bool {
        let Limit::Reply { bytes } = limit else { return false };
        let (bytes, most) = (bytes as usize, self.bounds.reply_bytes_max);
        if bytes <= running.reply_bytes || bytes > most {
            return false;
        }
        probe::hit("redis: a commit's replies needed more room");
        let mut wanted = bytes.saturating_mul(ROOM_GROWTH);
        if running.commands > 1 {
            let command_bytes = bytes.div_ceil(self.commands_before(running, step) + 1);
            let commands = (REPLY_BYTES_USUAL / 2 / command_bytes).clamp(1, running.commands);
            self.sizes.cut_at(running.kind, commands);
            wanted = wanted.max(2 * commands * command_bytes).min(REPLY_BYTES_USUAL).max(bytes);
        }
        self.sizes.need(wanted.min(most));
        true
    }

    /// How many of the batch's commands come before the one that has the step or part at `place`.
    fn commands_before(&self, running: Running, mut place: usize) -> usize {
        let is_earlier = |request: &&Request| {
            let count =
                if let Request::Unit(it) = request { it.data_len() } else { request.key_count() };
            place.checked_sub(count).map(|rest| place = rest).is_some()
        };
        let requests = self.queue.range(..running.span).map(|entry| &entry.request);
        requests.filter(|it| !it.is_ready()).take_while(is_earlier).count()
    }

    /// The step at `place` was refused, with `error` or else for want of room. The commands before its own go again,
    /// and that gets the error once it has failed alone.
    fn blame(&mut self, running: Running, place: usize, error: Option<Error>) {
        if running.commands > 1 {
            probe::hit("redis: a commit was cut at a step that was refused");
            let earlier = self.commands_before(running, place);
            // An earlier step may be refused too, so a cut that saves little could be the first of many.
            return self.sizes.cut_at(running.kind, earlier.min(running.commands / 2));
        }
        let request = &self.queue[0].request;
        let command = match request {
            Request::Unit(unit) if unit.is_transaction => Some(unit.command_at(place)),
            _ => None,
        };
        let error = match (command, error) {
            (None, None) => request.error(Failure::Full, "").into(),
            (Some(number), None) => {
                request.error(Failure::Full, &format!("command {number}")).into()
            }
            (_, Some(error @ Error::Limit(Limit::ClocksSetBack))) => error,
            (_, Some(Error::Limit(limit))) => {
                request.limit_of_transaction(place, limit).unwrap_or(limit.into())
            }
            (Some(number), Some(error)) => aborted(format!("command {number}: {error}").into()),
            (None, Some(error)) => error,
        };
        self.set_error(0, error);
    }

    /// Its writes end as unknown. Its reads fail, since another try could see the writes behind them.
    fn doubt(&mut self, running: Running, id: DoubtId, mut keys: Vec<Bytes>) {
        let writes = self.places(running, Request::writes);
        if writes.is_empty() {
            self.refuse(running, Refusal::Unavailable(String::new()));
            return;
        }
        let requests = || writes.iter().map(|&place| &self.queue[place].request);
        if keys.is_empty() && requests().any(Request::may_touch_any_key) {
            self.doubts.add_wide(id, super::doubts::Reach::All);
        }
        let declared = SeededSet::from_iter(
            self.queue.range(..running.span).flat_map(|it| it.request.touched_keys()),
        );
        // A script may also write a key that only a watch or a read of its batch has named.
        let scripts_keys = if requests().any(Request::may_touch_any_key) { &keys[..] } else { &[] };
        self.doubts.add(id, requests().flat_map(Request::keys).chain(scripts_keys));
        keys.retain(|key| !declared.contains(key));
        self.begun = self.begun.max(running.span);
        if let request @ Request::Unit(unit) = &self.queue[0].request
            && !unit.expected.is_empty()
            && self.session.settings.may_be_phpredis()
        {
            let keys = unit.expected.iter().map(|(key, _)| key.clone()).collect();
            self.session.watching.note_unknown(request.error(Failure::Unknown, ""), keys);
        }
        for place in self.places(running, |_| true) {
            let request = &self.queue[place].request;
            let failure = if request.writes() { Failure::Unknown } else { Failure::Unavailable };
            let undeclared = if request.may_touch_any_key() { &keys[..] } else { &[] };
            self.set_error(place, request.error_with(failure, undeclared, "").into());
        }
    }

    /// Those of the batch's requests that are `wanted`.
    fn places(&self, running: Running, wanted: impl Fn(&Request) -> bool) -> Vec<usize> {
        let is_wanted = |request: &Request| !request.is_ready() && wanted(request);
        (0..running.span).filter(|&place| is_wanted(&self.queue[place].request)).collect()
    }
}
