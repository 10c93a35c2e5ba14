//! `MULTI`, `EXEC` and `DISCARD`.
//!
//! Commands are queued as they were sent, and interpreted only at `EXEC`, as in Redis. All those on named keys
//! make one commit. A command on a whole database can't be part of that, so it runs before or after it.
//! `SCRIPT` runs in its turn among the transaction's scripts, if there are any. Any other task waits for the commit, so
//! no command that could depend on one may follow it.
//!
//! Invariants: a transaction that can't be run so is aborted before any of it has run. One whose `EXEC` gives
//! nil or an error leaves the session as it was.

use std::sync::Arc;

use bytes::Bytes;
use huddle_base::SeededSet;
use huddle_commands::words::is;
use huddle_commands::{Error, Limit, Reply};
use huddle_script::{CacheRequest, Part};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::COMMAND_KEYS_MAX;

use super::subcommands::check_subcommand;
use super::watching::{Guard, in_order};
use super::{Meaning, NO_DATABASE, Session};
use crate::failure::aborted;
use crate::request::{Data, Member, Request, Task, Unit};
use crate::resp::{Protocol, Words, reply_bytes};
use crate::settings::Login;
use crate::table::{Action, Own, Spec, TaskKind};

/// The most memory for the commands of one transaction. Guessed: twice the longest command.
pub(crate) const TRANSACTION_BYTES_MAX: usize = 64 << 20;
/// What a command takes beside its words. Derived: its place in a queue.
const COMMAND_OVERHEAD_BYTES: usize = 128;
/// What a word takes beside its bytes. Derived: its framing, its handle, and half a step.
const WORD_OVERHEAD_BYTES: usize = 96;

/// The commands since `MULTI`.
pub(super) enum Queued {
    Commands(Vec<(&'static Spec, Words)>, usize),
    /// One was refused, so none will be run.
    Aborted {
        as_in_redis: bool,
    },
}

impl Queued {
    pub fn held_bytes(&self) -> usize {
        if let Self::Commands(_, held_bytes) = self { *held_bytes } else { 0 }
    }

    fn script_texts(&self) -> Vec<Bytes> {
        let Self::Commands(commands, _) = self else { return Vec::new() };
        commands.iter().filter_map(|(spec, words)| script_text(spec, words)).collect()
    }
}

/// If the command is an `EVAL`, its script.
#[inline]
pub(super) fn script_text(spec: &Spec, words: &[Bytes]) -> Option<Bytes> {
    matches!(spec.action, Action::Eval { is_digest: false }).then(|| words[0].clone())
}

/// About the memory that a command with these words keeps until it is answered.
pub fn held_bytes_of(words: &[Bytes]) -> usize {
    COMMAND_OVERHEAD_BYTES + words.iter().map(|it| it.len() + WORD_OVERHEAD_BYTES).sum::<usize>()
}

impl Session {
    pub(super) fn begin(&mut self) -> Result<(), Error> {
        if self.queued.is_some() {
            return Err("ERR MULTI calls can not be nested".into());
        }
        self.queued = Some(Queued::Commands(Vec::new(), 0));
        Ok(())
    }

    /// None count if the transaction has been aborted.
    pub(crate) fn queued_commands(&self) -> usize {
        if let Some(Queued::Commands(commands, _)) = &self.queued { commands.len() } else { 0 }
    }

    pub(super) fn discard(&mut self) -> Result<(), Error> {
        self.queued.take().ok_or("ERR DISCARD without MULTI")?;
        self.watching.take();
        Ok(())
    }

    /// An `EXEC` that is refused still ends its transaction, as in Redis.
    pub(super) fn refuse_execution(&mut self, error: &Error) -> Error {
        self.abort_transaction(error.clone());
        self.queued = None;
        self.watching.take();
        aborted(error.to_string().trim_start_matches("ERR ").into())
    }

    /// Passes `error` on, and sees that an open transaction will be aborted.
    pub(super) fn abort_transaction(&mut self, error: Error) -> Error {
        if let Some(queued @ Queued::Commands(..)) = &mut self.queued {
            let as_in_redis = error.to_string().starts_with("ERR wrong number of arguments");
            if !as_in_redis {
                self.refused_scripts.extend(queued.script_texts());
            }
            *queued = Queued::Aborted { as_in_redis };
        }
        error
    }

    /// Deals with a command that comes between `MULTI` and `EXEC`.
    pub(super) fn queue(&mut self, spec: &'static Spec, words: Words) -> Result<Request, Error> {
        use Own::{Discard, Multi, Quit, Reset, Watch};
        if let Action::Own(Multi | Discard | Watch | Reset | Quit) = spec.action {
            return self.request(spec, words);
        }
        if let Err(error) = self.add_to_queue(spec, &words) {
            self.refused_scripts.extend(script_text(spec, &words));
            return Err(self.abort_transaction(error));
        }
        Ok(Request::Reply(Reply::status("QUEUED")))
    }

    fn add_to_queue(&mut self, spec: &'static Spec, words: &[Bytes]) -> Result<(), Error> {
        check_subcommand(spec.name, words)?;
        let kills = spec.name == "client" && is(&words[0], "kill");
        if spec.name.starts_with("huddle.")
            || spec.name == "monitor"
            || kills
            || spec.changes_subscriptions()
        {
            return Err("ERR Command not allowed inside a transaction".into());
        }
        if let Some(Queued::Commands(commands, held_bytes)) = &mut self.queued {
            *held_bytes += held_bytes_of(words);
            check_size(*held_bytes)?;
            // A view would keep the whole buffer that the command came in, which isn't counted.
            commands.push((spec, words.iter().map(|it| Bytes::copy_from_slice(it)).collect()));
        } else if let Some(Queued::Aborted { as_in_redis: false }) = self.queued {
            self.refused_scripts.extend(script_text(spec, words));
        }
        Ok(())
    }

    pub(super) fn execute(&mut self) -> Result<Request, Error> {
        let queued = self.queued.take().ok_or("ERR EXEC without MULTI")?;
        let (texts, request) = (queued.script_texts(), self.request_for(queued));
        if !matches!(request, Ok(Request::Unit(_))) {
            self.refused_scripts.extend(texts);
        }
        request
    }

    fn request_for(&mut self, queued: Queued) -> Result<Request, Error> {
        let guard = self.watching.take();
        let Queued::Commands(commands, held_bytes) = queued else {
            return Err("EXECABORT Transaction discarded because of previous errors.".into());
        };
        let expected = match guard {
            Guard::Nothing => Vec::new(),
            Guard::Keys(all, _) => in_order(all),
            Guard::Void => return Ok(Request::Conflict),
            Guard::Failed(_) => {
                return Err("EXECABORT Transaction discarded because its WATCH failed.".into());
            }
        };
        let (before, mut logins) = (self.settings.clone(), Vec::new());
        let meanings = self.interpret_all(commands, held_bytes, &mut logins);
        let after = std::mem::replace(&mut self.settings, before);
        let mut unit = meanings.and_then(assemble).map_err(aborted)?;
        if !expected.is_empty() {
            unit.data.get_or_insert(Data::Steps(Vec::new()));
        }
        (unit.expected, unit.settings) = (expected, (after != self.settings).then(|| after.into()));
        unit.logins = logins;
        Ok(Request::Unit(Box::new(unit)))
    }

    fn interpret_all(
        &mut self,
        commands: Vec<(&'static Spec, Words)>,
        mut held_bytes: usize,
        logins: &mut Vec<Arc<Login>>,
    ) -> Result<Vec<(Protocol, Meaning)>, Error> {
        let mut has_changed_rules = false;
        let interpret = |(spec, words): (&'static Spec, Words)| {
            // Its user may have changed since it was queued.
            self.check_access(spec, &words)?;
            let login = self.settings.login.as_ref();
            logins.extend(login.filter(|_| login != logins.last()).cloned());
            let meaning = match self.meaning(spec, words).and_then(within_limits) {
                Ok(meaning) => meaning,
                // Redis would have run it, so the transaction must not run without it.
                Err(error) if error.is_limit() || error == NO_DATABASE.into() => return Err(error),
                Err(error) => Meaning::Reply(Reply::Error(error)),
            };
            let obeys_rules = matches!(meaning, Meaning::Data { .. })
                || spec.is(Own::Auth)
                || spec.is(Own::Hello);
            if has_changed_rules && obeys_rules {
                return Err("ERR a change of the cluster's users or settings must come last".into());
            }
            has_changed_rules |=
                matches!(&meaning, Meaning::Task(it) if crate::tasks::changes_rules(it));
            if let Meaning::Reply(reply) = &meaning {
                held_bytes += reply_bytes(reply);
            }
            check_size(held_bytes).map(|()| (self.settings.protocol, meaning))
        };
        commands.into_iter().map(interpret).collect()
    }
}

/// A task reads its words only when it runs, which may be after the commit.
fn within_limits(meaning: Meaning) -> Result<Meaning, Error> {
    let Meaning::Task(task) = &meaning else { return Ok(meaning) };
    crate::tasks::check(task).err().filter(Error::is_limit).map_or(Ok(meaning), Err)
}

fn assemble(meanings: Vec<(Protocol, Meaning)>) -> Result<Unit, Error> {
    let is_data = |(_, meaning): &(_, Meaning)| matches!(meaning, Meaning::Data { .. });
    let (first, last) = (meanings.iter().position(is_data), meanings.iter().rposition(is_data));
    let runs_beside = meanings.iter().any(|(_, meaning)| match meaning {
        Meaning::Data { part: Part::Command(command), .. } => command.row().runs_beside(),
        other => matches!(other, Meaning::Data { .. }),
    });
    let has_script =
        meanings.iter().any(|(_, it)| matches!(it, Meaning::Data { part: Part::Eval(_), .. }));
    check_flushes(&meanings)?;
    let mut unit = Unit::empty(false, true);
    for (place, (protocol, meaning)) in meanings.into_iter().enumerate() {
        let member = match meaning {
            Meaning::Reply(reply) => Member::Ready(reply),
            Meaning::Data { mut part, writes } => {
                if let Part::Eval(eval) = &mut part {
                    eval.is_in_transaction = true;
                }
                unit.writes |= writes;
                unit.add(part, runs_beside)
            }
            Meaning::Task(task) if has_script && task.kind == TaskKind::Script => {
                match CacheRequest::parse(&task.words) {
                    Ok(request) => unit.add(Part::Cache(request), true),
                    Err(error) => Member::Ready(Reply::Error(error)),
                }
            }
            Meaning::Task(task) => {
                // What later commands can't depend on waits for the commit, which may yet be refused.
                let reads_keys = task.kind.may_touch_any_key() && !task.kind.is_flush();
                let is_early = Some(place) < last && reads_keys;
                if is_early && first < Some(place) {
                    return Err(
                        "ERR a command on a whole database can't come between others on keys"
                            .into(),
                    );
                }
                Member::Task { task, is_early }
            }
        };
        unit.members.push((protocol, member));
    }
    let has_too_many = unit.data_len() > COMMAND_KEYS_MAX
        && SeededSet::from_iter(unit.keys()).len() > COMMAND_KEYS_MAX;
    if has_too_many { Err(Limit::KeyCount.into()) } else { Ok(unit) }
}

/// A flush deletes each key at an instant of its own, apart from any other command on that key.
fn check_flushes(meanings: &[(Protocol, Meaning)]) -> Result<(), Error> {
    let reach = |task: &Task| (task.kind != TaskKind::FlushAll).then(|| task.database());
    let touches = |meaning: &Meaning, flushed: Option<Database>| match meaning {
        Meaning::Reply(_) => false,
        Meaning::Data { part: Part::Command(command), .. } => {
            command.keys().iter().any(|key| flushed.is_none_or(|it| it == Database::of(key)))
        }
        Meaning::Data { .. } => true,
        Meaning::Task(task) => {
            task.kind.may_touch_any_key() && flushed.zip(reach(task)).is_none_or(|(a, b)| a == b)
        }
    };
    for (_, meaning) in meanings {
        if let Meaning::Task(flush) = meaning
            && flush.kind.is_flush()
            && meanings.iter().filter(|(_, other)| touches(other, reach(flush))).count() > 1
        {
            return Err(
                "ERR Huddle can't make a flush atomic with other commands on its keys".into()
            );
        }
    }
    Ok(())
}

fn check_size(held_bytes: usize) -> Result<(), Error> {
    if held_bytes > TRANSACTION_BYTES_MAX {
        let limit = format!("ERR a transaction may take at most {TRANSACTION_BYTES_MAX} bytes");
        return Err(limit.into());
    }
    Ok(())
}
