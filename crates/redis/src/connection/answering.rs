//! Giving each read of a batch its share of the queries' values, and its reply.
//!
//! Invariants: a key that couldn't be reached is never shown as absent. If any key of a command or of a
//! transaction failed, the whole reply is one error that identifies those keys.

use huddle_base::probe;
use huddle_commands::{Error, Limit, Reply};
use huddle_wire::keyspace::unqualified;

use super::{Connection, Running};
use crate::batch::{Answered, Refusal};
use crate::failure::{Failure, describe};
use crate::request::{Form, Request};
use crate::resp::Outbox;
use crate::values::Values;

impl Connection {
    /// Answers reads until one has to be asked again. Says whether any failed.
    pub(super) fn answer(
        &mut self,
        running: Running,
        answers: Vec<Answered>,
        outbox: &mut Outbox,
    ) -> bool {
        let reads = self.queue.range(..running.span).filter(|entry| !entry.request.is_ready());
        // Each query's number, and how many commands and keys it has.
        let mut queries = Vec::<(u64, usize, usize)>::with_capacity(answers.len());
        for entry in reads {
            if queries.last().is_none_or(|last| last.0 != entry.query) {
                queries.push((entry.query, 0, 0));
            }
            let last = queries.last_mut().expect("one has been begun");
            (last.1, last.2) = (last.1 + 1, last.2 + entry.request.key_count());
        }
        let keys = queries.iter().map(|query| query.2).sum();
        if answers.iter().all(|answered| answered.values.is_ok()) {
            self.sizes.note_read(keys, answers.iter().map(|it| it.value_bytes).sum());
        }

        let (mut has_failed, mut goes_on, mut taken_keys) = (false, true, 0);
        for ((number, commands, own_keys), Answered { mut values, servers, held_at_start, .. }) in
            queries.into_iter().zip(answers)
        {
            if let Err(Refusal::Overflow(bytes)) = values {
                self.sizes.note_overflow(own_keys, bytes);
            }
            let (mut answered, mut run) = (0, None);
            while goes_on && answered < commands {
                self.answer_ready(outbox);
                if run.is_none() || run != self.queue[0].run {
                    run = self.queue[0].run;
                    goes_on = !self.must_ask_again(running, keys, &values);
                }
                if goes_on && answered == 0 {
                    self.fanout.note_answered(number, &servers);
                }
                has_failed |= goes_on && !self.answer_read(&mut values, outbox);
                answered += usize::from(goes_on);
            }
            if answered == 0 {
                self.fanout.note_dropped(number, &servers);
            }
            taken_keys += own_keys;
            if goes_on && !held_at_start && taken_keys < keys {
                probe::hit("redis: queries went again, to keep their order");
                self.sizes.note_disorder(taken_keys);
                goes_on = false;
            }
        }
        has_failed
    }

    /// Whether the oldest run would fare better in a smaller batch, or with more room. If so, it sees to that.
    #[inline]
    fn must_ask_again(
        &mut self,
        running: Running,
        keys: usize,
        values: &Result<Values, Refusal>,
    ) -> bool {
        let is_crowded_out = |value: &Option<Reply>| {
            matches!(value, Some(Reply::Error(Error::Limit(Limit::Reply { .. } | Limit::Work))))
        };
        let bytes_max = self.bounds.reply_bytes_max;
        let is_too_many = match values {
            Ok(Values::Strings(..)) => false,
            Ok(Values::Replies(values)) => {
                let run = self.queue.range(..self.run_length(0));
                let count = run.map(|it| it.request.key_count()).sum();
                values.as_slice().iter().take(count).any(is_crowded_out)
            }
            Err(Refusal::Unavailable(_)) => false,
            Err(refusal) => running.can_be_cut || self.passes_a_limit(refusal),
        };
        match *values {
            _ if is_too_many && running.commands > 1 => self.cut_smaller(running, keys),
            // With ever more room reserved, runs that crowd each other out come to take turns.
            Err(Refusal::Overflow(bytes)) if running.commands > 1 => {
                self.sizes.need(bytes.max(2 * running.reply_bytes).min(bytes_max));
            }
            Err(Refusal::Overflow(bytes)) if running.reply_bytes < bytes && bytes <= bytes_max => {
                self.sizes.need(bytes);
            }
            _ => return false,
        }
        true
    }

    /// Answers the oldest request. Says whether every key of it was reached.
    #[inline]
    fn answer_read(&mut self, values: &mut Result<Values, Refusal>, outbox: &mut Outbox) -> bool {
        let request = &self.queue[0].request;
        if let (Ok(values), &Request::Plain(form, ref keys)) = (&mut *values, request)
            && values.has_strings(keys.len(), form != Form::Fetch)
        {
            values.write_strings(self.begin_plain_reply(outbox).1, outbox);
            return true;
        }
        let (error, is_reached) = match values {
            Err(refusal) => (self.error_for(request, refusal.clone()), false),
            Ok(values) => {
                let values = values.replies();
                let own = &values.as_slice()[..request.key_count()];
                let Some(error) = failure(request, own) else {
                    let count = own.len();
                    self.write_values(values.take(count).flatten(), outbox);
                    return true;
                };
                let (count, is_reached) = (own.len(), own.iter().all(Option::is_some));
                values.take(count).for_each(drop);
                (error, is_reached)
            }
        };
        self.set_error(0, error);
        self.answer_oldest(outbox);
        is_reached
    }

    #[inline]
    fn write_values(&mut self, mut values: impl Iterator<Item = Reply>, outbox: &mut Outbox) {
        if let Request::Unit(unit) = &mut self.queue[0].request {
            unit.take_replies(&mut values);
            return self.answer_oldest(outbox);
        }
        let (form, _) = self.begin_plain_reply(outbox);
        values.for_each(|value| outbox.reply(shown(form, value)));
    }

    /// Takes the oldest request, and writes what comes before its values. Gives their form and number.
    #[inline]
    fn begin_plain_reply(&mut self, outbox: &mut Outbox) -> (Form, usize) {
        let Request::Plain(form, keys) = self.pop(outbox) else { unreachable!("it is a read") };
        if form == Form::Fetch {
            outbox.array(2);
            outbox.reply(Reply::count(self.fanout.last()));
        }
        if form != Form::Get {
            outbox.array(keys.len());
        }
        (form, keys.len())
    }
}

/// `MGET` shows a key of another type as nil.
#[inline]
pub(super) fn shown(form: Form, value: Reply) -> Reply {
    match value {
        Reply::Error(Error::WrongType) if form == Form::MultiGet => Reply::Null,
        value => value,
    }
}

/// The error that takes the place of a read's whole reply, if there is one.
#[inline]
fn failure(request: &Request, values: &[Option<Reply>]) -> Option<Error> {
    let needs_strings = matches!(request, Request::Plain(Form::Fetch, _));
    let fate = |value: &Option<Reply>| match value {
        None => Some(Failure::Unavailable),
        Some(Reply::Null) if needs_strings => Some(Failure::Missing),
        Some(_) => None,
    };
    if values.iter().any(|value| fate(value).is_some()) {
        let keys = Vec::from_iter(request.keys().map(unqualified));
        let fates = Vec::from_iter(keys.iter().zip(values).map(|(key, it)| (&key[..], fate(it))));
        return Some(describe(&fates, "", request.error_bytes_max()).into());
    }
    let is_wrong_type = |value: &Option<Reply>| matches!(value, Some(Reply::Error(_)));
    (needs_strings && values.iter().any(is_wrong_type)).then_some(Error::WrongType)
}
