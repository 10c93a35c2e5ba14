//! `EVAL`, its relatives and `SCRIPT`, as clients write them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use huddle_commands::limits::COMMAND_KEYS_MAX;
use huddle_commands::words::{integer, is, unknown_subcommand};
use huddle_commands::{Access, Command, Error, Limit, Reply};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::{KEY_BYTES_MAX, SCRIPT_ARGUMENTS_BYTES_MAX, SCRIPT_BYTES_MAX};
use huddle_wire::step::Step;

use crate::cache::{Cache, Origin};
use crate::work::{Script, Task};

const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";

/// One command of a batch or a transaction.
#[derive(Clone, Debug)]
pub enum Part {
    /// A data command.
    Command(Command),
    /// A data command's work on one key.
    Step(Step),
    /// A script.
    Eval(Eval),
    /// A `SCRIPT` in a transaction that has scripts.
    Cache(CacheRequest),
}

/// One `EVAL`, `EVALSHA`, `EVAL_RO` or `EVALSHA_RO`.
#[derive(Clone, Debug)]
pub struct Eval {
    /// The text or the digest, how many keys there are, those keys, and the arguments.
    words: Vec<Bytes>,
    keys: Vec<Bytes>,
    database: Database,
    is_digest: bool,
    may_write: bool,
    /// Whether other commands are to take effect with it.
    pub is_in_transaction: bool,
    /// Whether its connection has sent a script that was never read, and so isn't in the cache.
    pub follows_unread_script: bool,
    /// As in a [`Script`].
    pub access: Option<Arc<Access>>,
    /// As in a [`Script`]. Clones share it.
    counted: Arc<Mutex<BTreeSet<String>>>,
}

/// One `SCRIPT`.
#[derive(Clone, Debug)]
pub enum CacheRequest {
    /// Compiles a script, and keeps it.
    Load(Bytes),
    /// Says which of these digests are kept.
    Exists(Vec<Bytes>),
    /// Forgets all.
    Flush,
}

/// How many keys the words of an `EVAL` declare. There must be at least two words.
pub fn key_count(words: &[Bytes]) -> Result<usize, Error> {
    match usize::try_from(integer(&words[1])?) {
        Ok(count) if count <= words.len() - 2 => Ok(count),
        Ok(_) => Err("ERR Number of keys can't be greater than number of args".into()),
        Err(_) => Err("ERR Number of keys can't be negative".into()),
    }
}

impl Eval {
    /// `words` are those after the name, and there must be at least two. The error is the reply.
    pub fn parse(
        words: Vec<Bytes>,
        database: Database,
        is_digest: bool,
        may_write: bool,
    ) -> Result<Self, Error> {
        let mut keys = words[2..][..key_count(&words)?].to_vec();
        if keys.len() > COMMAND_KEYS_MAX {
            return Err(Limit::KeyCount.into());
        }
        if keys.iter().any(|key| key.len() > KEY_BYTES_MAX) {
            return Err(Limit::Key.into());
        }
        check_text(&words[0])?;
        if words[2..].iter().map(Bytes::len).sum::<usize>() > SCRIPT_ARGUMENTS_BYTES_MAX {
            return Err(Limit::ScriptArguments.into());
        }
        keys.iter_mut().for_each(|key| database.qualify(key));
        Ok(Self {
            words,
            keys,
            database,
            is_digest,
            may_write,
            is_in_transaction: false,
            follows_unread_script: false,
            access: None,
            counted: Arc::default(),
        })
    }

    /// The keys that it declares, qualified. It may touch others too.
    pub fn keys(&self) -> &[Bytes] {
        &self.keys
    }

    /// Its words after the name, as the client wrote them.
    pub fn words(&self) -> &[Bytes] {
        &self.words
    }

    /// Whether it isn't one of the `_RO` forms.
    pub fn may_write(&self) -> bool {
        self.may_write
    }
}

impl Part {
    /// The keys that it is known to need, qualified.
    pub fn keys(&self) -> &[Bytes] {
        match self {
            Self::Command(command) => command.keys(),
            Self::Step(step) => std::slice::from_ref(&step.key),
            Self::Eval(eval) => eval.keys(),
            Self::Cache(_) => &[],
        }
    }

    /// Those of the scripts that it looks for.
    pub(crate) fn digests(&self) -> &[Bytes] {
        match self {
            Self::Eval(eval) if eval.is_digest => &eval.words[..1],
            Self::Cache(CacheRequest::Exists(digests)) => digests,
            _ => &[],
        }
    }
}

impl Eval {
    /// Its Lua, unless it has only a digest.
    pub fn text(&self) -> Option<&Bytes> {
        (!self.is_digest).then(|| &self.words[0])
    }

    /// Its transaction must not commit without it, if Redis might have had it.
    pub(crate) fn check_kept(&self, cache: &Cache) -> Result<(), Error> {
        let may_be_dropped = cache.has_dropped_any || self.follows_unread_script;
        match self.is_in_transaction
            && self.is_digest
            && may_be_dropped
            && cache.get(&self.words[0]).is_none()
        {
            true => Err(NO_SCRIPT.into()),
            false => Ok(()),
        }
    }

    /// Finds its text, or caches it for the commands after it.
    pub(crate) fn into_task(self, cache: &mut Cache, seed: u64) -> Task {
        let Self { mut words, keys, database, is_digest, may_write, access, counted, .. } = self;
        let found = if is_digest {
            cache.get_to_run(&words[0])
        } else {
            Some(cache.add(&words[0], Origin::Evaluated))
        };
        let Some((digest, text)) = found else {
            return Task::Answered(Reply::Error(NO_SCRIPT.into()).encode());
        };
        let arguments = words.split_off(2 + keys.len());
        Task::Script(
            Script { digest, text, database, keys, arguments, may_write, access, seed, counted }
                .into(),
        )
    }
}

impl CacheRequest {
    /// `SCRIPT LOAD script`, `EXISTS digest...`, `FLUSH [SYNC | ASYNC]` or `KILL`. There must be a word.
    pub fn parse(words: impl AsRef<[Bytes]>) -> Result<Self, Error> {
        match words.as_ref() {
            [verb, text] if is(verb, "load") => check_text(text).map(|()| Self::Load(text.clone())),
            [verb, digests @ ..] if is(verb, "exists") && !digests.is_empty() => {
                Ok(Self::Exists(digests.to_vec()))
            }
            [verb, options @ ..] if is(verb, "flush") => match options {
                [] => Ok(Self::Flush),
                [mode] if is(mode, "sync") || is(mode, "async") => Ok(Self::Flush),
                _ => Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into()),
            },
            // A script that runs for long is stopped without being asked, and holds nobody up meanwhile.
            [verb] if is(verb, "kill") => Err("NOTBUSY No scripts in execution right now.".into()),
            words => Err(unknown_subcommand("SCRIPT", &words[0])),
        }
    }
}

pub(crate) fn check_text(text: &[u8]) -> Result<(), Error> {
    if text.len() > SCRIPT_BYTES_MAX { Err(Limit::Script.into()) } else { Ok(()) }
}
