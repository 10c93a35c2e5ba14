//! Giving each read of a batch its share of the queries' values, and its reply.
//!
//! Invariants: a key that couldn't be reached is never shown as absent. If any key of a command or of a
//! transaction failed, the whole reply is one error that identifies those keys. A query's answers are taken only if
//! they show themselves to be no older than all before them, since the queries may have begun in any order.

use huddle_base::probe;
use huddle_commands::{Error, Limit, Reply};
use huddle_router::Dating;
use huddle_wire::keyspace::unqualified;
use smallvec::SmallVec;

use super::{Connection, Running};
use crate::batch::{Answered, Refusal};
use crate::failure::{Failure, describe};
use crate::request::{Form, Request};
use crate::resp::Outbox;
use crate::values::Values;
use crate::waves::are_one_snapshot;

/// What becomes of a run's answers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Taken,
    AskedAgain,
    /// It is asked again, since it may be older than the answers before it.
    OutOfOrder,
    MadeMedley,
}

impl Connection {
    /// Answers reads until one has to be asked again. Says whether any failed.
    pub(super) fn answer(
        &mut self,
        running: Running,
        mut answers: Vec<Answered>,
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

        let in_order = match answers.len() {
            1 => 1,
            _ => Dating::count_in_order(answers.iter().map(|it| &it.dating)),
        };
        let (mut has_failed, mut fate, mut taken_keys, mut run) = (false, Fate::Taken, 0, None);
        for (place, (number, commands, own_keys)) in queries.into_iter().enumerate() {
            if let Err(Refusal::Overflow(bytes)) = answers[place].values {
                self.sizes.note_overflow(own_keys, bytes);
            }
            let (mut answered, mut is_reached) = (0, true);
            while fate == Fate::Taken && answered < commands {
                self.answer_ready(outbox);
                if run.is_none() || run != self.queue[0].run {
                    run = self.queue[0].run;
                    let in_order = in_order.saturating_sub(place);
                    fate = self.judge_oldest_run(running, keys, &answers[place..], in_order);
                    if fate == Fate::OutOfOrder {
                        probe::hit("redis: queries went again, to keep their order");
                        self.sizes.note_disorder(taken_keys.max(1));
                    }
                }
                if fate == Fate::Taken {
                    if answered == 0 {
                        self.fanout.note_answered(number, &answers[place].servers);
                    }
                    is_reached &= self.answer_read(&mut answers[place].values, outbox);
                    answered += 1;
                }
            }
            if answered == 0 {
                self.fanout.note_dropped(number, &answers[place].servers);
            } else if is_reached {
                outbox.answers += u64::from(self.fanout.is_first_answer(number));
            }
            has_failed |= !is_reached;
            taken_keys += own_keys;
        }
        if fate == Fate::MadeMedley {
            probe::hit("redis: a run went again as one query");
            self.make_medley_of_oldest_run();
        }
        has_failed
    }

    /// Its values are the next ones of `answers`, whose first `in_order` are in order. The whole batch has `keys` keys.
    #[inline]
    fn judge_oldest_run(
        &mut self,
        running: Running,
        keys: usize,
        answers: &[Answered],
        in_order: usize,
    ) -> Fate {
        // The number of each of its queries, and how many keys it has in that one.
        let mut parts = SmallVec::<[(u64, usize); 1]>::new();
        for entry in self.queue.range(..self.run_length(0)).filter(|it| !it.request.is_ready()) {
            match parts.last_mut() {
                Some((number, count)) if *number == entry.query => {
                    *count += entry.request.key_count()
                }
                _ => parts.push((entry.query, entry.request.key_count())),
            }
        }
        let (own, oldest) = (&answers[..parts.len()], &self.queue[0]);
        let is_whole = own.len() == 1 || are_one_snapshot(own);
        let is_crowded = keys > 1
            && !oldest.is_in_medley
            && own.iter().zip(parts).any(|(it, (_, count))| has_limit(it, count));
        if in_order == 0 || is_whole && in_order < own.len() {
            Fate::OutOfOrder
        } else if is_crowded && oldest.run.is_none() && running.can_be_cut {
            self.cut_smaller(running, keys);
            Fate::AskedAgain
        } else if is_crowded || !is_whole {
            Fate::MadeMedley
        } else if self.must_ask_again(running, keys, &own[0].values) {
            Fate::AskedAgain
        } else {
            Fate::Taken
        }
    }

    /// Whether the oldest run would fare better in a smaller batch, or with more room. If so, it sees to that.
    #[inline]
    fn must_ask_again(
        &mut self,
        running: Running,
        keys: usize,
        values: &Result<Values, Refusal>,
    ) -> bool {
        let bytes_max = self.bounds.reply_bytes_max;
        let is_too_many = match values {
            Ok(_) | Err(Refusal::Unavailable(_)) => false,
            Err(refusal) => running.can_be_cut || self.passes_a_limit(refusal),
        };
        let is_past_limit = matches!(*values, Err(Refusal::Overflow(bytes)) if bytes > bytes_max);
        if is_past_limit && !running.can_be_cut && self.put_off_items(true) {
            return true;
        }
        match *values {
            _ if is_too_many && running.commands > 1 => self.cut_smaller(running, keys),
            // No query may be so wide.
            Err(Refusal::Invalid(_)) => return self.queue[0].request.move_beside(),
            // With ever more room reserved, runs that crowd each other out come to take turns.
            Err(Refusal::Overflow(bytes)) if running.commands > 1 => {
                self.sizes.need(bytes.max(2 * running.reply_bytes).min(bytes_max));
            }
            Err(Refusal::Overflow(bytes)) if running.reply_bytes < bytes && bytes <= bytes_max => {
                self.sizes.need(bytes);
            }
            // It had its room, but others that had underrated their values took the router's.
            Err(Refusal::Overflow(bytes)) if bytes.max(running.reply_bytes) < bytes_max => {
                self.sizes.need((2 * running.reply_bytes + 1).min(bytes_max));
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
            && self.set_aside.is_empty()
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
            unit.take_replies(&mut values, &mut self.joined_bytes, &self.session.settings);
            return self.answer_oldest(outbox);
        }
        if !self.set_aside.is_empty()
            && let Request::Plain(form, _) = self.queue[0].request
        {
            let mut all = Vec::from_iter(values.map(|value| shown(form, value)));
            self.queue[0].request = Request::Reply(match form {
                Form::Get => all.remove(0),
                Form::Fetch => {
                    Reply::Array(vec![Reply::count(self.fanout.last()), Reply::Array(all)])
                }
                Form::MultiGet | Form::Locate => Reply::Array(all),
            });
            return self.set_oldest_aside();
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

/// Whether one of the next `count` values is a limit, which other asks of its key may have used up.
fn has_limit(answered: &Answered, count: usize) -> bool {
    let is_limit = |value: &Option<Reply>| {
        matches!(value, Some(Reply::Error(Error::Limit(Limit::Reply { .. } | Limit::Work))))
    };
    matches!(&answered.values, Ok(Values::Replies(all)) if all.as_slice().iter().take(count).any(is_limit))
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
    let limit_in = |(place, value): (usize, &Option<Reply>)| match value {
        Some(Reply::Error(Error::Limit(limit))) => request.limit_of_transaction(place, *limit),
        _ => None,
    };
    if let Some(error) = values.iter().enumerate().find_map(limit_in) {
        return Some(error);
    }
    let is_wrong_type = |value: &Option<Reply>| matches!(value, Some(Reply::Error(_)));
    (needs_strings && values.iter().any(is_wrong_type)).then_some(Error::WrongType)
}
