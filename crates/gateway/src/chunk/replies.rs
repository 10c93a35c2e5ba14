//! Giving each command of a chunk its share of the results, and its reply.
//!
//! Invariants: a key that couldn't be reached is never shown as absent. If any key of a command or of
//! a transaction failed, the whole reply is one error that names those keys, and every other key was
//! written as asked.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_client::{ItemError, Value};

use super::plan::Source;
use super::read::{Answers, Overflow};
use super::write::{KEPT_REPLIES_BACK, Outcomes};
use super::{ChunkHistory, unwritten};
use crate::failure::{Failure, name_keys};
use crate::observe::ThreadCounters;
use crate::reply_format::ReplyFormat;
use crate::resp::Outbox;
use crate::setbacks::IN_DOUBT;
use crate::step::{Access, Member, Step, Transaction};

/// All that the cluster said in one chunk.
#[derive(Default)]
pub struct Results {
    pub phases: Vec<(Vec<Answers>, Outcomes)>,
    /// How many steps have been answered, and how many sources those had.
    pub answered_steps: usize,
    used_sources: usize,
    /// The query that [`ChunkHistory`] was last told of.
    noted: Option<Source>,
}

struct Replier<'a> {
    results: &'a mut Results,
    /// The sources of the steps that haven't been answered yet.
    sources: &'a [Source],
    history: &'a mut ChunkHistory,
    outbox: &'a mut Outbox,
    counters: &'a ThreadCounters,
}

pub type Taken = Result<Value, Failure>;

impl Results {
    pub fn answers(&self) -> impl Iterator<Item = &Answers> {
        self.phases.iter().flat_map(|(answers, _)| answers)
    }

    pub fn overflow(&self) -> Option<Overflow> {
        self.answers().find_map(|answers| answers.overflow)
    }

    /// Whether the next step to answer has all its results, if the last phase has yet to send `oldest_run`.
    pub fn has_all_for(&self, step: &Step, sources: &[Source], oldest_run: Option<usize>) -> bool {
        let count = match step {
            Step::Access(_, Access::Read { .. }) => 1,
            Step::Access(_, write) => write.key_count(),
            Step::Transaction(_, all) => all.accesses().map(Access::key_count).sum(),
            Step::Reply(_) | Step::Refused(_) | Step::Last | Step::Task(..) => 0,
        };
        let last_phase = self.phases.len() - 1;
        sources[self.used_sources..][..count].iter().all(|&source| match source {
            Source::Query { phase, .. } => phase <= last_phase,
            Source::Run { phase, index } => {
                (phase, index) < (last_phase, oldest_run.unwrap_or(usize::MAX))
            }
        })
    }

    /// Answers `steps`, which are the next. `sources` are those of the whole chunk.
    pub fn reply<'a>(
        &mut self,
        steps: impl Iterator<Item = &'a Step>,
        sources: &[Source],
        history: &mut ChunkHistory,
        outbox: &mut Outbox,
        counters: &ThreadCounters,
    ) {
        let sources = &sources[self.used_sources..];
        let mut replier = Replier { results: self, sources, history, outbox, counters };
        for step in steps {
            replier.results.answered_steps += 1;
            match step {
                Step::Reply(reply) => reply.write(replier.outbox),
                Step::Refused(error) => replier.reply_to_refused(error),
                Step::Last => replier.outbox.integer(replier.history.servers.len()),
                Step::Access(_, Access::Read { format, keys, .. }) => {
                    replier.reply_to_read(format, keys)
                }
                Step::Access(_, write) => replier.reply_to_keys(write),
                Step::Transaction(_, transaction) => replier.reply_to_transaction(transaction),
                Step::Task(..) => unreachable!("a task is never part of a plan"),
            }
        }
    }

    fn take(&mut self, source: Source) -> Taken {
        match source {
            Source::Query { phase, index } => {
                self.phases[phase].0[index].values.next().flatten().ok_or(Failure::Unavailable)
            }
            Source::Run { phase, index } => match &mut self.phases[phase].1.runs[index] {
                Ok(values) => values.next().ok_or(Failure::Unknown),
                Err(failure) => Err(*failure),
            },
        }
    }

    /// Why a source failed as a whole, if it did.
    fn reason(&self, source: Source) -> Option<String> {
        let is_in_doubt = match source {
            Source::Query { phase, index } => self.phases[phase].0[index].has_doubts,
            Source::Run { phase, index } => self.phases[phase].1.in_doubt.contains(&index),
        };
        if is_in_doubt {
            return Some(format!(" ({IN_DOUBT})"));
        }
        let error = match source {
            Source::Query { phase, index } => &self.phases[phase].0[index].error,
            Source::Run { phase, index } if self.phases[phase].1.given_up.contains(&index) => {
                return Some(format!(" ({KEPT_REPLIES_BACK})"));
            }
            Source::Run { phase, index } => match self.phases[phase].1.undone.get(&index) {
                Some(limit) => return Some(format!(" ({limit})")),
                None => &self.phases[phase].1.error,
            },
        };
        error.as_ref().map(|error| format!(" ({error})"))
    }
}

impl<'a> Replier<'a> {
    fn next_sources(&mut self, count: usize) -> &'a [Source] {
        let sources = self.sources.split_off(..count).expect("the plan has every step's sources");
        self.results.used_sources += count;
        for &source in sources {
            if let Source::Query { phase, index } = source
                && self.results.noted.replace(source) != Some(source)
            {
                self.history.note_answered(&self.results.phases[phase].0[index]);
            }
        }
        sources
    }

    #[inline]
    fn reply_to_read(&mut self, format: &ReplyFormat, keys: &[Bytes]) {
        let source = self.next_sources(1)[0];
        let Source::Query { phase, index } = source else { unreachable!("a read is in a query") };
        let Answers { values, .. } = &mut self.results.phases[phase].0[index];
        let own = &values.as_slice()[..keys.len()];
        let needs_strings = *format == ReplyFormat::Fetch;
        let is_sound = |value: &Option<Value>| {
            matches!(value, Some(Value::Bytes(_))) || value.is_some() && !needs_strings
        };
        if own.iter().all(is_sound) {
            let own = values.take(keys.len()).map(|value| value.expect("it was just checked"));
            // The history has the servers of dropped tries too.
            return format.write(own, self.history.servers.len(), self.outbox);
        }
        let take = |_| match self.results.take(source) {
            Ok(Value::Absent) if needs_strings => Err(Failure::Missing),
            taken => taken,
        };
        let taken: Vec<_> = keys.iter().map(take).collect();
        if !self.report_failures(keys.iter(), &taken, &[source], None) {
            self.outbox.error(&ItemError::WrongType.to_string());
        }
    }

    fn reply_to_refused(&mut self, error: &str) {
        self.history.servers.clear();
        self.counters.reads_shed.fetch_add(1, Relaxed);
        self.counters.count_failure(Failure::Unavailable);
        self.outbox.error(error);
    }

    /// For a command that has a source for each key.
    fn reply_to_keys(&mut self, access: &Access) {
        let sources = self.next_sources(access.key_count());
        let taken: Vec<_> = sources.iter().map(|&source| self.results.take(source)).collect();
        if !self.report_failures(access.keys(), &taken, sources, None) {
            access.reply(taken.into_iter().map(succeeded).collect(), self.outbox);
        }
    }

    fn reply_to_transaction(&mut self, transaction: &Transaction) {
        if !transaction.is_whole {
            return transaction.members.iter().for_each(|member| match member {
                Member::Reply(reply) => reply.write(self.outbox),
                Member::Access(access) => self.reply_to_keys(access),
            });
        }
        let sources = self.next_sources(transaction.accesses().map(Access::key_count).sum());
        let mut taken: Vec<_> = sources.iter().map(|&source| self.results.take(source)).collect();
        let reason = unwritten::mark(transaction, &mut taken);
        let keys = transaction.accesses().flat_map(Access::keys).chain(&transaction.refused_keys);
        if !self.report_failures(keys, &taken, sources, reason) {
            transaction.reply(taken.into_iter().map(succeeded), self.outbox);
        }
    }

    /// Replies with an error if any of `keys` failed, and says whether it did.
    fn report_failures<'key>(
        &mut self,
        keys: impl Iterator<Item = &'key Bytes>,
        taken: &[Taken],
        sources: &[Source],
        other_reason: Option<String>,
    ) -> bool {
        let failures = taken.iter().map(|taken| taken.as_ref().err().copied());
        let Some(most_severe) = failures.clone().flatten().min() else { return false };
        self.counters.count_failure(most_severe);
        let named =
            name_keys(failures.zip(keys).filter_map(|(failure, key)| Some((failure?, key))));
        let reason =
            sources.iter().find_map(|&source| self.results.reason(source)).or(other_reason);
        self.outbox.error(&(named.unwrap_or_default() + &reason.unwrap_or_default()));
        true
    }
}

fn succeeded(taken: Taken) -> Value {
    taken.expect("failures have been reported")
}
