//! `MULTI`, `EXEC` and `DISCARD`.
//!
//! Commands are queued as they were sent, and interpreted only at `EXEC`, as in Redis. The rule is
//! `MSET`'s: all that a transaction does to one key is atomic, and nothing is atomic across keys.
//! Invariant: a transaction that can't be run under that rule, or under the stricter one of
//! `--strict-multi`, is aborted before any of it has run. One whose `EXEC` gives nil or an error leaves
//! the session as it was.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_client::{DATABASES, Database, Operation, Rejected};

use super::watching::{Watching, guard};
use super::{Refused, Session};
use crate::command::words::{is, is_bad_subcommand};
use crate::command::{self, Action, KEYS_MAX, KeyPlaces, Refusal, SessionCommand, Spec};
use crate::queue::held_bytes_of;
use crate::resp::{Reply, Words};
use crate::step::{Access, Member, Step, Task, Transaction};
use crate::{cluster_mode, config};

/// The most memory for the commands of one transaction. Guessed: twice the longest command.
const QUEUED_BYTES_MAX: usize = 64 << 20;

/// The commands since `MULTI`.
#[derive(Clone)]
pub enum Queued {
    Commands {
        commands: Vec<(&'static Spec, Words)>,
        held_bytes: usize,
        /// How many of the first have arguments of their own, rather than slices of the input.
        copied: usize,
    },
    /// One was refused, so none will be run.
    Aborted,
}

/// A session as a transaction would leave it.
#[derive(Clone)]
pub struct Tentative<'a> {
    session: Box<Session<'a>>,
    replied: Arc<OnceLock<()>>,
}

impl Queued {
    pub fn held_bytes(&self) -> usize {
        if let Self::Commands { held_bytes, .. } = self { *held_bytes } else { 0 }
    }
}

impl Session<'_> {
    pub(super) fn begin(&mut self) -> Result<(), Refusal> {
        if self.queued.is_some() {
            return Err("ERR MULTI calls can not be nested".into());
        }
        self.queued = Some(if matches!(self.watching, Watching::Refused) {
            Queued::Aborted
        } else {
            Queued::Commands { commands: Vec::new(), held_bytes: 0, copied: 0 }
        });
        Ok(())
    }

    /// Copies the arguments of an open transaction. Each would otherwise keep the whole buffer that
    /// it came in, which [`Session::held_bytes`] doesn't count.
    pub fn unshare(&mut self) {
        if let Some(Queued::Commands { commands, copied, .. }) = &mut self.queued {
            let new = commands[*copied..].iter_mut().flat_map(|(_, arguments)| arguments);
            new.for_each(|argument| *argument = Bytes::copy_from_slice(argument));
            *copied = commands.len();
        }
    }

    pub(super) fn discard(&mut self) -> Result<(), Refusal> {
        self.queued.take().ok_or("ERR DISCARD without MULTI")?;
        self.watching = Watching::Nothing;
        Ok(())
    }

    /// An `EXEC` that is refused still ends its transaction, as in Redis.
    pub(super) fn refuse_execution(&mut self, refusal: &str) -> Refusal {
        (self.queued, self.watching) = (None, Watching::Nothing);
        aborted(refusal.strip_prefix("ERR ").unwrap_or(refusal).into())
    }

    /// Passes `refusal` on, and sees that an open transaction will be aborted.
    pub(super) fn abort_transaction(&mut self, refusal: Refusal) -> Refusal {
        if let Some(queued) = &mut self.queued {
            *queued = Queued::Aborted;
        }
        refusal
    }

    /// Deals with a command that comes between `MULTI` and `EXEC`.
    pub(super) fn queue(&mut self, spec: &'static Spec, arguments: Words) -> Result<Step, Refusal> {
        use SessionCommand::{Discard, Multi, Quit, Reset, Watch};
        if let Action::Session(Multi | Discard | Watch | Reset | Quit) = spec.action {
            return self.step(spec, arguments);
        }
        command::check_subcommand(spec.name, &arguments)
            .map_err(|it| self.abort_transaction(it))?;
        // These act as they are interpreted, which an aborted transaction couldn't undo.
        let kills = spec.name == "client" && is(&arguments[0], "kill");
        let configures = spec.name == "config" && config::changes_a_setting(&arguments);
        if spec.name.starts_with("huddle.") || spec.name == "monitor" || kills || configures {
            return Err(
                self.abort_transaction("ERR Command not allowed inside a transaction".into())
            );
        }
        if let Some(Queued::Commands { commands, held_bytes, .. }) = &mut self.queued {
            *held_bytes += held_bytes_of(&arguments);
            if let Err(refusal) = check_size(*held_bytes) {
                return Err(self.abort_transaction(refusal));
            }
            commands.push((spec, arguments));
        }
        Ok(Step::Reply(Reply::Simple("QUEUED")))
    }

    /// The steps that together reply to `EXEC`: any first ones, the last, and the memory that they keep.
    pub(super) fn execute(&mut self) -> Result<(Vec<Step>, Step, usize), Refusal> {
        let queued = self.queued.take().ok_or("ERR EXEC without MULTI")?;
        let watching = std::mem::take(&mut self.watching);
        let Queued::Commands { commands, mut held_bytes, .. } = queued else {
            return Err("EXECABORT Transaction discarded because of previous errors.".into());
        };
        let mut tentative = self.clone();
        let (count, mut steps, mut refused_keys) = (commands.len(), Vec::new(), Vec::new());
        for (spec, arguments) in commands {
            let keys = keys_to_write(spec, &arguments);
            let step = match tentative.step_within_limits(spec, arguments) {
                Ok(step) => step,
                Err(Refused::AsInRedis(refusal)) if is_bad_subcommand(&refusal) => {
                    return Err(aborted(refusal));
                }
                Err(Refused::AsInRedis(refusal)) => Step::Reply(Reply::Error(refusal)),
                Err(Refused::OwnRule(refusal)) => return Err(aborted(refusal)),
            };
            if !matches!(step, Step::Access(_, Access::Write { .. })) {
                refused_keys.extend(keys);
            }
            // Guesses of a password count, whatever becomes of their transaction.
            (self.wrong_passwords, self.ended) = (tentative.wrong_passwords, tentative.ended);
            held_bytes += step.reply_bytes();
            check_size(held_bytes).map_err(aborted)?;
            append(&mut steps, step);
        }
        check_flushes(&steps).map_err(aborted)?;
        check(&steps, self.gateway.args.strict_multi).map_err(aborted)?;
        cluster_mode::check_tags(&self.gateway.args, written_keys(&steps)).map_err(aborted)?;
        if let Watching::Key(watch) = watching {
            steps = vec![guard(watch, steps).map_err(aborted)?];
        }
        match &mut steps[..] {
            [Step::Transaction(_, transaction) | Step::Task(_, Task::Watched(_, transaction))] => {
                (transaction.is_whole, transaction.refused_keys) = (true, refused_keys);
                if tentative.settings() != self.settings() {
                    let replied = transaction.replied.insert(Arc::default()).clone();
                    self.tentative = Some(Tentative { session: Box::new(tentative), replied });
                }
            }
            _ => {
                steps.insert(0, Step::Reply(Reply::ArrayStart(count)));
                *self = tentative;
            }
        }
        let last = steps.pop().expect("there is a transaction, or the start of an array");
        Ok((steps, last, held_bytes))
    }

    /// Whether this command, if it came next, would take far longer to answer than to send, now or at `EXEC`.
    pub fn answers_at_length(&self, name: &[u8], arguments: &[Bytes]) -> bool {
        match &self.queued {
            Some(Queued::Commands { commands, .. }) if is(name, "exec") => {
                commands.iter().any(|(spec, words)| has_long_answer(spec.name.as_bytes(), words))
            }
            _ => !self.is_unauthenticated() && has_long_answer(name, arguments),
        }
    }

    /// Whether the meaning of its next command depends on how its last `EXEC` ends.
    pub fn awaits_transaction(&self) -> bool {
        self.tentative.is_some()
    }

    /// Every step that it has made has been answered.
    pub fn note_answered(&mut self) {
        if let Some(Tentative { session, replied }) = self.tentative.take() {
            if replied.get().is_some() {
                *self = Self { ended: self.ended, ..*session };
            }
            self.update_record();
        }
    }

    /// All of it that a transaction's commands can change.
    fn settings(&self) -> impl PartialEq {
        (self.database, self.protocol, self.right, &self.name, &self.library)
    }
}

/// These make a long answer in the gateway. Any other waits for a cell, or makes one that is short.
fn has_long_answer(name: &[u8], arguments: &[Bytes]) -> bool {
    let has_verb =
        |verbs: &[&str]| arguments.first().is_some_and(|it| verbs.iter().any(|verb| is(it, verb)));
    ["command", "info", "slowlog", "huddle.status", "huddle.cluster"].iter().any(|it| is(name, it))
        || is(name, "client") && has_verb(&["list", "kill"])
        || is(name, "config") && has_verb(&["get"])
}

fn aborted(reason: Refusal) -> Refusal {
    format!("EXECABORT Transaction discarded because of: {reason}")
}

/// Those of a write whose arguments may yet be refused.
fn keys_to_write(spec: &Spec, arguments: &[Bytes]) -> Words {
    match (spec.flag, spec.keys) {
        ("write", KeyPlaces::First) => arguments.iter().take(1).cloned().collect(),
        ("write", KeyPlaces::Alternate) => arguments.iter().step_by(2).cloned().collect(),
        _ => Words::new(),
    }
}

fn written_keys(steps: &[Step]) -> impl Iterator<Item = &Bytes> {
    let transactions = steps.iter().filter_map(|step| match step {
        Step::Transaction(_, transaction) => Some(transaction),
        _ => None,
    });
    let accesses = transactions.flat_map(Transaction::accesses);
    let scripted = steps.iter().flat_map(|step| match step {
        Step::Task(_, Task::Script(call)) if call.may_write => &call.keys[..],
        _ => &[],
    });
    let writes = accesses.filter(|access| matches!(access, Access::Write { .. }));
    writes.flat_map(Access::keys).chain(scripted)
}

fn check_size(held_bytes: usize) -> Result<(), Refusal> {
    if held_bytes > QUEUED_BYTES_MAX {
        return Err(format!("ERR a transaction may take at most {QUEUED_BYTES_MAX} bytes"));
    }
    Ok(())
}

/// Joins `step` to the transaction before it, unless it is a task or is for another database.
fn append(steps: &mut Vec<Step>, step: Step) {
    let (database, member) = match step {
        Step::Reply(reply) => (None, Member::Reply(reply)),
        Step::Access(database, access) => (Some(database), Member::Access(access)),
        Step::Task(database, Task::Script(mut call)) => {
            // The checks below go by the keys that it declares.
            call.may_choose_key = false;
            return steps.push(Step::Task(database, Task::Script(call)));
        }
        other => return steps.push(other),
    };
    match steps.last_mut() {
        Some(Step::Transaction(own, transaction))
            if database.is_none_or(|it| it == *own) || transaction.accesses().next().is_none() =>
        {
            *own = database.unwrap_or(*own);
            transaction.members.push(member);
        }
        _ => {
            let transaction = Transaction { members: vec![member], ..Transaction::default() };
            steps.push(Step::Transaction(database.unwrap_or_default(), transaction));
        }
    }
}

/// A flush deletes each key at an instant of its own, apart from any other command on that key.
fn check_flushes(steps: &[Step]) -> Result<(), Refusal> {
    let mut touching = [0_usize; DATABASES];
    let mut is_flushed = [false; DATABASES];
    for step in steps {
        let (databases, is_flush) = match step {
            Step::Task(_, Task::FlushAll) => (0..DATABASES, true),
            Step::Task(_, Task::Info(_) | Task::ScriptCache(_)) => continue,
            Step::Task(own, task) => (only(*own), matches!(task, Task::FlushDatabase)),
            Step::Transaction(own, all) if all.accesses().next().is_some() => (only(*own), false),
            _ => continue,
        };
        for database in databases {
            touching[database] += 1;
            is_flushed[database] |= is_flush;
        }
    }
    if is_flushed.iter().zip(touching).any(|(&is_flushed, steps)| is_flushed && steps > 1) {
        return Err("ERR Huddle can't make a flush atomic with other commands on its keys".into());
    }
    Ok(())
}

fn only(database: Database) -> Range<usize> {
    database.number()..database.number() + 1
}

fn check(steps: &[Step], is_strict: bool) -> Result<(), Refusal> {
    let mut places = SeededMap::<(Database, &Bytes), usize>::default();
    let mut takes_every_key = false;
    for (place, step) in steps.iter().enumerate() {
        let (database, transaction) = match step {
            Step::Transaction(database, transaction) => (database, transaction),
            Step::Task(database, Task::Script(call)) => {
                call.keys
                    .iter()
                    .try_for_each(|key| note_place(&mut places, (*database, key), place))?;
                continue;
            }
            _ => {
                takes_every_key |=
                    !matches!(step, Step::Task(_, Task::Info(_) | Task::ScriptCache(_)));
                continue;
            }
        };
        if transaction.accesses().map(Access::key_count).sum::<usize>() > KEYS_MAX {
            return Err(format!("ERR {}", Rejected::TooManyKeys));
        }
        command::check_argument_bytes(transaction.accesses().map(Access::projection_bytes).sum())?;
        for (_, run) in transaction.runs() {
            command::check_argument_bytes(run.iter().map(Operation::size_bytes).sum())?;
        }
        if is_strict || steps.len() > 1 {
            let mut keys = transaction.accesses().flat_map(Access::keys);
            keys.try_for_each(|key| note_place(&mut places, (*database, key), place))?;
        }
    }
    if is_strict && (places.len() > 1 || takes_every_key) {
        return Err(
            "ERR the transaction spans keys, which --strict-multi refuses because Huddle is \
            atomic only for each key"
                .into(),
        );
    }
    Ok(())
}

/// Refuses a key that has come in another part of the transaction.
fn note_place<'a>(
    places: &mut SeededMap<(Database, &'a Bytes), usize>,
    key: (Database, &'a Bytes),
    place: usize,
) -> Result<(), Refusal> {
    if *places.entry(key).or_insert(place) != place {
        return Err(
            "ERR a key is used both by a script and beside it, or both before and after a \
            SELECT or a command on a whole database, so Huddle can't make its commands atomic"
                .into(),
        );
    }
    Ok(())
}
