//! What a command asks for, once it has been parsed and checked.
//!
//! Invariants: a step is within every limit, so a bad command can't cause the failure of the
//! commands that are sent to the cluster with it; and all that a step does to one key has one
//! outcome, so what its reply says of a key covers everything that the step did to that key.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use huddle_admin::Order;
use huddle_base::SeededMap;
use huddle_client::{CellId, Database, ItemError, Operation, Projection, ScanOptions, Value};
use huddle_wire::dump::IfExists;
use huddle_wire::keyspace::Cursor;

use crate::reply_format::ReplyFormat;
use crate::resp::{Outbox, Reply, Words};
use crate::watch::Watch;
use crate::{script, slow_log};

/// What has to be done for one command.
#[derive(Debug)]
pub enum Step {
    /// Nothing but to reply, in turn.
    Reply(Reply),
    /// The same for a read that was refused for overload, with this error. It contacted no server.
    Refused(String),
    /// To report the fan-out of the query before it.
    Last,
    Access(Database, Access),
    Transaction(Database, Transaction),
    /// It runs after everything before it, and before everything after it.
    Task(Database, Task),
}

/// One command on named keys.
#[derive(Debug)]
pub enum Access {
    /// Asks the same of each key.
    Read { format: ReplyFormat, keys: Words, projection: Projection },
    /// Does one thing to each key. No key comes twice.
    Write { format: ReplyFormat, operations: Vec<(Bytes, Operation)> },
}

/// Commands from between `MULTI` and `EXEC`. What they do to each key is atomic.
#[derive(Debug, Default)]
pub struct Transaction {
    pub members: Vec<Member>,
    /// Whether these are all of `EXEC`'s commands, so that its reply is theirs to write.
    pub is_whole: bool,
    /// The keys of its writes whose arguments were refused, which have no access that writes.
    pub refused_keys: Vec<Bytes>,
    /// Set once `EXEC` has given its commands' replies, for a session that waits to hear of that.
    pub replied: Option<Arc<OnceLock<()>>>,
}

/// One command of a [`Transaction`].
#[derive(Debug)]
pub enum Member {
    Reply(Reply),
    Access(Access),
}

/// A question about a whole database or the cluster, an order to one, or work on one key that takes
/// several turns with the cluster.
#[derive(Debug)]
pub enum Task {
    Scan {
        cursor: u64,
        options: ScanOptions,
    },
    /// A scan for a type that Huddle doesn't have.
    ScanNothing,
    Keys(Bytes),
    CountKeys,
    FlushDatabase,
    FlushAll,
    Info(Vec<Bytes>),
    SlowLog(slow_log::Request),
    Status,
    Cluster,
    Explain(Bytes),
    Move(CellId, Vec<Bytes>),
    Order(Order),
    /// A page of whole items, from a range of cursors and after a key, among about so many keys.
    Dump(std::ops::Range<Cursor>, Option<Bytes>, usize),
    /// Entries in the format of [`huddle_wire::dump`], to be stored, and perhaps their keys' versions.
    Load(Bytes, Option<Bytes>, IfExists),
    /// Such entries, whose keys' versions are wanted.
    PrepareLoad(Bytes),
    /// Such entries, whose keys' present items are to be summed up.
    Digests(Bytes),
    Script(Box<script::Call>),
    ScriptCache(script::CacheRequest),
    Watch(Arc<Watch>),
    /// An `EXEC` whose commands name no key but the watched one.
    Watched(Arc<Watch>, Transaction),
}

impl Step {
    /// The memory that its reply keeps, if that has been made already.
    pub fn reply_bytes(&self) -> usize {
        if let Self::Reply(reply) = self { reply.held_bytes() } else { 0 }
    }

    /// How many keys it reads, if it is a plain read.
    pub fn read_keys(&self) -> usize {
        if let Self::Access(_, Access::Read { keys, .. }) = self { keys.len() } else { 0 }
    }

    /// How many keys it adds to a chunk.
    pub fn key_count(&self) -> usize {
        match self {
            Self::Access(_, access) => access.key_count(),
            Self::Transaction(_, all) => all.accesses().map(Access::key_count).sum(),
            _ => 0,
        }
    }

    /// How many fields or members its reply may repeat.
    pub fn repeats(&self) -> u64 {
        match self {
            Self::Access(_, access) => access.repeats(),
            Self::Transaction(_, all) => all.repeats(),
            _ => 0,
        }
    }

    /// Whether it is a read that forms one query with the reads sent along with it.
    pub fn is_pipelined_read(&self) -> bool {
        matches!(self, Self::Access(_, Access::Read { format, .. }) if !format.is_own_query())
    }
}

impl Task {
    /// Whether it goes through a whole database, a page at a time.
    pub fn is_walk(&self) -> bool {
        matches!(self, Self::Keys(_) | Self::CountKeys | Self::FlushDatabase | Self::FlushAll)
    }

    /// Whether it may write keys that its command names, so that a repeat could do harm.
    pub fn may_write_keys(&self) -> bool {
        matches!(self, Self::Watched(..) | Self::Load(..) | Self::Script(_))
    }

    /// Whether it reads or writes keys that its command doesn't name.
    pub fn may_touch_any_key(&self) -> bool {
        use Task::{CountKeys, Dump, FlushAll, FlushDatabase, Keys, Load, Scan};
        matches!(
            self,
            Scan { .. } | Keys(_) | CountKeys | FlushDatabase | FlushAll | Dump(..) | Load(..)
        )
    }
}

impl Access {
    pub fn read(format: ReplyFormat, keys: Words, projection: Projection) -> Self {
        Self::Read { format, keys, projection }
    }

    pub fn write(format: ReplyFormat, key: &Bytes, operation: Operation) -> Self {
        Self::Write { format, operations: vec![(key.clone(), operation)] }
    }

    pub fn format(&self) -> &ReplyFormat {
        let (Self::Read { format, .. } | Self::Write { format, .. }) = self;
        format
    }

    pub fn key_count(&self) -> usize {
        match self {
            Self::Read { keys, .. } => keys.len(),
            Self::Write { operations, .. } => operations.len(),
        }
    }

    fn repeats(&self) -> u64 {
        match *self.format() {
            ReplyFormat::RandomFields { count: Some(count @ ..0), .. } => count.unsigned_abs(),
            _ => 0,
        }
    }

    /// What it counts toward the limit on one query's projections.
    pub fn projection_bytes(&self) -> usize {
        match self {
            Self::Read { keys, projection, .. } => keys.len() * projection.size_bytes(),
            Self::Write { .. } => 0,
        }
    }

    /// Writes its reply, from one value for each key.
    pub fn reply(&self, values: Vec<Value>, outbox: &mut Outbox) {
        // `MGET` shows any error as nil, which is right only for a key of another type.
        if values.contains(&Value::Error(ItemError::ResultsTooLarge)) {
            return outbox.error(&ItemError::ResultsTooLarge.to_string());
        }
        self.format().write(values.into_iter(), 0, outbox);
    }

    /// What it does to the key at `index`.
    pub fn operation(&self, index: usize) -> Operation {
        match self {
            Self::Read { projection, .. } => Operation::Read(projection.clone()),
            Self::Write { operations, .. } => operations[index].1.clone(),
        }
    }

    /// What it does to each key, in order.
    pub fn operations(&self) -> impl Iterator<Item = Operation> {
        (0..self.key_count()).map(|index| self.operation(index))
    }

    /// The keys, in the order given.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> + Clone {
        let (read, written) = match self {
            Self::Read { keys, .. } => (&keys[..], &[][..]),
            Self::Write { operations, .. } => (&[][..], &operations[..]),
        };
        read.iter().chain(written.iter().map(|(key, _)| key))
    }
}

impl Transaction {
    pub fn accesses(&self) -> impl Iterator<Item = &Access> + Clone {
        self.members.iter().filter_map(|member| match member {
            Member::Access(access) => Some(access),
            Member::Reply(_) => None,
        })
    }

    /// As [`Step::repeats`].
    pub fn repeats(&self) -> u64 {
        self.accesses().map(Access::repeats).fold(0, u64::saturating_add)
    }

    /// Writes `EXEC`'s list of replies, from one value for each key of each access.
    pub fn reply(&self, mut values: impl Iterator<Item = Value>, outbox: &mut Outbox) {
        outbox.array(self.members.len());
        for member in &self.members {
            match member {
                Member::Reply(reply) => reply.write(outbox),
                Member::Access(access) => {
                    access.reply(values.by_ref().take(access.key_count()).collect(), outbox);
                }
            }
        }
        self.replied.iter().for_each(|replied| _ = replied.set(()));
    }

    /// For each key that is written, all that is done to it, reads included, in order.
    pub fn runs(&self) -> Vec<(&Bytes, Vec<Operation>)> {
        let mut positions = SeededMap::default();
        let mut runs = Vec::new();
        let writes = self.accesses().filter(|access| matches!(access, Access::Write { .. }));
        for key in writes.flat_map(Access::keys) {
            positions.entry(key).or_insert_with(|| {
                runs.push((key, Vec::new()));
                runs.len() - 1
            });
        }
        for access in self.accesses() {
            for (index, key) in access.keys().enumerate() {
                let Some(&position) = positions.get(key) else { continue };
                runs[position].1.push(access.operation(index));
            }
        }
        runs
    }
}
