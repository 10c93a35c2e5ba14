//! Which of a connection's steps make the next chunk, and what is sent to the cluster for them.
//!
//! A chunk is a sequence of *phases*, usually one. A phase sends its queries and its batch of
//! writes side by side. A command goes in the earliest phase that keeps it behind the earlier
//! commands on its keys, so `SET a, GET a, SET b, GET b` takes two. What one command or transaction
//! writes to one key is a *run*, which fits in one entry of one log. This module does no I/O.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_client::{Asked, Database, Operation, Projection};
use huddle_item::work_bytes_max;
use huddle_wire::limits::{
    ARGUMENTS_BYTES_MAX, RESULTS_BYTES_MAX, VALUE_BYTES_MAX, WRITE_BYTES_MAX,
};

use super::{ChunkHistory, SAFE_READ_KEYS};
use crate::reply_format::ReplyFormat;
use crate::step::{Access, Step, Transaction};

/// A chunk takes another step only while it stays within this many keys. Its first may be of any size.
/// Guessed.
pub const KEYS_MAX: usize = 4096;
/// And within this many phases. Guessed.
const PHASES_MAX: usize = 16;
/// The most writes that may be slow, and go in an earlier phase than a step before them. That step's reply,
/// and so every later one, waits for them all. Guessed: on the widest hashes, well within a deadline.
const OVERTAKING_WRITES_MAX: usize = 32;
/// The most writes that yield a string, such as `GETDEL`. Their results can't be refused. Guessed.
const YIELDING_WRITES_MAX: usize = 32;
/// The most items' worth that joined runs may yield. Derived: so that their results always fit.
const YIELDED_ITEMS_PER_RUN_MAX: usize = RESULTS_BYTES_MAX / VALUE_BYTES_MAX / 2;
/// What a list of all of an item's fields or members counts as. Derived: short ones count over twice their size.
const YIELDED_ITEMS_PER_LIST: usize = 3;
/// What their floats and padding may count as. Derived: most of the allowance that those results leave.
const WORK_BYTES_PER_RUN_MAX: usize = RESULTS_BYTES_MAX / 8 * 3;

/// One chunk.
#[derive(Debug, Default)]
pub struct Plan {
    pub step_count: usize,
    pub database: Option<Database>,
    pub phases: Vec<Phase>,
    /// Where the results will be: one source for each read, and one for each key of anything else.
    pub sources: Vec<Source>,
    pub read_keys: usize,
    pub has_writes: bool,
    /// What [`ChunkHistory::query_number`] becomes.
    pub query_number: u64,
    pub write_steps: usize,
    read_steps: usize,
}

#[derive(Debug, Default)]
pub struct Phase {
    pub queries: Vec<Query>,
    pub runs: Vec<Run>,
}

#[derive(Debug)]
pub struct Query {
    /// The query that the client sees, of which this may be only a part.
    pub number: u64,
    pub asked: Asked,
}

#[derive(Debug)]
pub struct Run {
    pub key: Bytes,
    pub operations: Vec<Operation>,
    /// Whether these are several commands of one transaction, which may be undone together.
    pub is_transaction: bool,
    /// Which of the chunk's steps it is for.
    pub step: usize,
    pub size: RunSize,
    /// Whether an earlier run of its phase has the same key.
    pub has_predecessor: bool,
    /// The position of the next such run.
    pub successor: Option<usize>,
}

/// What limits the operations that are joined into one write.
#[derive(Clone, Copy, Debug)]
pub struct RunSize {
    bytes: usize,
    yielded_items: usize,
    work_bytes: usize,
}

/// A query or a run. Commands take their results from its front, in the order of the commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Query { phase: usize, index: usize },
    Run { phase: usize, index: usize },
}

struct Planner<'a> {
    plan: Plan,
    history: &'a ChunkHistory,
    /// The last thing to be done to each key. Until a write comes, nothing needs it, and it is empty.
    latest: SeededMap<&'a Bytes, Source>,
    /// For each phase, the query that the next read joins.
    open_queries: [Option<usize>; PHASES_MAX],
    key_count: usize,
    projection_bytes: usize,
    yielding_writes: usize,
    overtaking_writes: usize,
}

impl Plan {
    /// Takes steps for as long as they fit. The first must not be a task.
    pub fn new<'a>(
        steps: impl Iterator<Item = &'a Step> + Clone,
        history: &'a ChunkHistory,
    ) -> Self {
        let mut planner = Planner::new(history);
        for step in steps.clone() {
            let is_taken = match step {
                Step::Reply(_) => true,
                Step::Refused(_) | Step::Last => planner.close_query(),
                Step::Task(..) => false,
                Step::Access(database, access) => {
                    planner.admit(*database, [access].into_iter(), &steps) && planner.add(access)
                }
                Step::Transaction(database, transaction) => {
                    planner.admit(*database, transaction.accesses(), &steps)
                        && planner.add_transaction(transaction)
                }
            };
            if !is_taken {
                break;
            }
            planner.plan.step_count += 1;
        }
        assert!(planner.plan.step_count > 0, "a chunk's first step always fits");
        planner.plan
    }

    /// Whether it could be dropped after it was sent, and planned again with fewer reads.
    pub fn can_be_cut(&self) -> bool {
        !self.has_writes && self.has_several_reads()
    }

    pub fn has_several_reads(&self) -> bool {
        self.read_steps > 1
    }
}

impl<'a> Planner<'a> {
    fn new(history: &'a ChunkHistory) -> Self {
        let plan = Plan { query_number: history.query_number, ..Plan::default() };
        let (latest, open_queries) = Default::default();
        Self {
            plan,
            history,
            latest,
            open_queries,
            key_count: 0,
            projection_bytes: 0,
            yielding_writes: 0,
            overtaking_writes: 0,
        }
    }

    /// Counts one step's accesses toward the limits, and says whether they fit.
    fn admit(
        &mut self,
        database: Database,
        accesses: impl Iterator<Item = &'a Access>,
        steps: &(impl Iterator<Item = &'a Step> + Clone),
    ) -> bool {
        let is_first = self.key_count == 0;
        let (mut read_keys, mut writes) = (self.plan.read_keys, false);
        for access in accesses {
            self.key_count += access.key_count();
            self.projection_bytes += access.projection_bytes();
            match access {
                Access::Read { keys, .. } => read_keys += keys.len(),
                Access::Write { operations, .. } => {
                    writes = true;
                    self.yielding_writes +=
                        operations.iter().filter(|(_, it)| yields_string(it)).count();
                }
            }
        }
        let has_writes = self.plan.has_writes || writes;
        // A chunk that has written can't be tried again, so it reads few keys while the values'
        // size is unknown.
        let unknown_keys_max = if has_writes { 2 * SAFE_READ_KEYS } else { KEYS_MAX };
        let fits = self.plan.database == Some(database)
            && self.key_count <= KEYS_MAX
            && read_keys <= self.history.read_keys_max.unwrap_or(unknown_keys_max)
            && self.projection_bytes <= ARGUMENTS_BYTES_MAX
            && self.yielding_writes <= YIELDING_WRITES_MAX;
        if !fits && !is_first {
            return false;
        }
        if has_writes && !self.plan.has_writes {
            self.note_earlier_reads(steps.clone().take(self.plan.step_count));
        }
        self.plan.write_steps += usize::from(writes);
        self.plan.read_steps += usize::from(read_keys > self.plan.read_keys);
        (self.plan.database, self.plan.read_keys, self.plan.has_writes) =
            (Some(database), read_keys, has_writes);
        true
    }

    /// Before the first write, every read is in the first phase.
    fn note_earlier_reads(&mut self, steps: impl Iterator<Item = &'a Step>) {
        let noted = |key| (key, Source::Query { phase: 0, index: 0 });
        for step in steps {
            match step {
                Step::Access(_, access) => self.latest.extend(access.keys().map(noted)),
                Step::Transaction(_, all) => {
                    self.latest.extend(all.accesses().flat_map(Access::keys).map(noted))
                }
                _ => {}
            }
        }
    }

    fn add(&mut self, access: &'a Access) -> bool {
        let is_write = matches!(access, Access::Write { .. });
        let Some(phase) = self.earliest_phase(access.keys().map(|key| (key, is_write))) else {
            return false;
        };
        match access {
            Access::Read { format, keys, projection } => {
                self.add_read(phase, format, keys, projection)
            }
            Access::Write { operations, .. } => {
                if !self
                    .admit_to(phase, operations.iter().filter(|(_, it)| may_be_slow(it)).count())
                {
                    return false;
                }
                for (key, operation) in operations {
                    let source = self.add_run(phase, key, vec![operation.clone()]);
                    self.plan.sources.push(source);
                }
            }
        }
        true
    }

    fn add_read(
        &mut self,
        phase: usize,
        format: &ReplyFormat,
        keys: &'a [Bytes],
        projection: &Projection,
    ) {
        // Multi-gets that arrived while an earlier chunk was running are a busy client's separate
        // requests.
        let is_alone = format.is_own_query() || keys.len() > 1 && self.history.splits_multi_gets;
        self.mark_boundary(format, is_alone);
        let source =
            self.ask(phase, is_alone, keys, (*format != ReplyFormat::Cells).then_some(projection));
        self.plan.sources.push(source);
        self.mark_boundary(format, is_alone);
    }

    /// A read that goes alone is counted alone. Single reads on either side of a multi-get still share
    /// their requests.
    fn mark_boundary(&mut self, format: &ReplyFormat, is_alone: bool) {
        if format.is_own_query() {
            self.close_query();
        } else if is_alone {
            self.plan.query_number += 1;
        }
    }

    /// A key that is written has all its commands in one run. The others are in the chunk's query.
    fn add_transaction(&mut self, transaction: &'a Transaction) -> bool {
        let runs = transaction.runs();
        let mut written: SeededMap<_, _> = runs.iter().map(|&(key, _)| (key, None)).collect();
        let keys = transaction.accesses().flat_map(Access::keys);
        let Some(phase) = self.earliest_phase(keys.map(|key| (key, written.contains_key(key))))
        else {
            return false;
        };
        if !self.admit_to(phase, runs.iter().filter(|(_, all)| all.iter().any(may_be_slow)).count())
        {
            return false;
        }
        for (key, operations) in runs {
            written.insert(key, Some(self.add_run(phase, key, operations)));
        }
        for access in transaction.accesses() {
            for key in access.keys() {
                let source = match (written.get(key), access) {
                    (Some(&Some(run)), _) => run,
                    (_, Access::Read { projection, .. }) => {
                        self.ask(phase, false, std::slice::from_ref(key), Some(projection))
                    }
                    (_, Access::Write { .. }) => {
                        unreachable!("every key that is written has a run")
                    }
                };
                self.plan.sources.push(source);
            }
        }
        true
    }

    /// The first phase in which each key may be written, or read, if the chunk can have that phase.
    fn earliest_phase(&mut self, keys: impl Iterator<Item = (&'a Bytes, bool)>) -> Option<usize> {
        let earliest = |(key, is_write): (&Bytes, bool)| match self.latest.get(key) {
            None => 0,
            Some(&Source::Query { phase, .. }) => phase + usize::from(is_write),
            Some(&Source::Run { phase, .. }) => phase + usize::from(!is_write),
        };
        let phase = if self.latest.is_empty() { 0 } else { keys.map(earliest).max().unwrap_or(0) };
        if phase == self.plan.phases.len() && phase < PHASES_MAX {
            self.plan.phases.push(Phase::default());
        }
        (phase < PHASES_MAX).then_some(phase)
    }

    /// Counts a step's writes that may be slow, and says whether they fit in `phase`.
    fn admit_to(&mut self, phase: usize, slow_writes: usize) -> bool {
        if phase + 1 < self.plan.phases.len() {
            self.overtaking_writes += slow_writes;
        }
        self.overtaking_writes <= OVERTAKING_WRITES_MAX
    }

    /// Adds keys to a query. Without a projection, it asks where they are.
    fn ask(
        &mut self,
        phase: usize,
        is_alone: bool,
        keys: &'a [Bytes],
        projection: Option<&Projection>,
    ) -> Source {
        let queries = &mut self.plan.phases[phase].queries;
        let index = self.open_queries[phase].filter(|_| !is_alone).unwrap_or_else(|| {
            let asked = if projection.is_some() { Asked::Strings } else { Asked::Cells };
            queries.push(Query { number: self.plan.query_number, asked: asked(Vec::new()) });
            queries.len() - 1
        });
        if !is_alone {
            self.open_queries[phase] = Some(index);
        }
        queries[index].extend(keys, projection.unwrap_or(&Projection::String));
        let source = Source::Query { phase, index };
        if self.plan.has_writes {
            self.latest.extend(keys.iter().map(|key| (key, source)));
        }
        source
    }

    /// Later reads belong to another query. It always fits in the chunk.
    fn close_query(&mut self) -> bool {
        self.plan.query_number += 1;
        self.open_queries = Default::default();
        true
    }

    fn add_run(&mut self, phase: usize, key: &'a Bytes, operations: Vec<Operation>) -> Source {
        let (size, is_transaction) = (RunSize::of(&operations), operations.len() > 1);
        let (step, runs) = (self.plan.step_count, &mut self.plan.phases[phase].runs);
        let (position, mut has_predecessor) = (runs.len(), false);
        if let Some(&source @ Source::Run { phase: last_phase, index }) = self.latest.get(key)
            && last_phase == phase
        {
            let last = &mut runs[index];
            // A run fails as a whole, so another command has its own: it may fit where this doesn't.
            if last.step == step
                && let Some(joined) = last.size.joined(size)
            {
                last.operations.extend(operations);
                last.size = joined;
                return source;
            }
            (last.successor, has_predecessor) = (Some(position), true);
        }
        let (source, successor) = (Source::Run { phase, index: position }, None);
        self.latest.insert(key, source);
        let key = key.clone();
        runs.push(Run { key, operations, is_transaction, step, size, has_predecessor, successor });
        source
    }
}

impl Run {}

impl RunSize {
    fn of(operations: &[Operation]) -> Self {
        Self {
            bytes: operations.iter().map(Operation::size_bytes).sum(),
            yielded_items: operations.iter().map(yielded_items_max).sum(),
            work_bytes: operations.iter().map(work_bytes_max).sum(),
        }
    }

    /// The size of both together, if one write may be that large.
    pub fn joined(self, other: Self) -> Option<Self> {
        let bytes = self.bytes + other.bytes;
        let yielded_items = self.yielded_items + other.yielded_items;
        let work_bytes = self.work_bytes + other.work_bytes;
        let fits = bytes <= WRITE_BYTES_MAX
            && yielded_items <= YIELDED_ITEMS_PER_RUN_MAX
            && work_bytes <= WORK_BYTES_PER_RUN_MAX;
        fits.then_some(Self { bytes, yielded_items, work_bytes })
    }
}

impl Query {
    #[inline]
    fn extend(&mut self, more: &[Bytes], projection: &Projection) {
        match &mut self.asked {
            Asked::Strings(keys) | Asked::Cells(keys) if *projection == Projection::String => {
                keys.extend_from_slice(more);
            }
            Asked::Strings(keys) | Asked::Cells(keys) => {
                self.asked = Asked::Projections(
                    keys.drain(..).map(|key| (key, Projection::String)).collect(),
                );
                self.extend(more, projection);
            }
            Asked::Projections(asked) => {
                asked.extend(more.iter().map(|key| (key.clone(), projection.clone())));
            }
        }
    }
}

/// How many times the largest item its result may count as.
fn yielded_items_max(operation: &Operation) -> usize {
    use Projection::{AllFields, AreMembers, FieldNames, FieldValues, Fields, Item, Members};
    match operation {
        // Each may name the same field.
        Operation::Read(Fields(names) | AreMembers(names)) => names.len(),
        Operation::Read(AllFields | FieldNames | FieldValues | Members | Item)
        | Operation::PopMembers { count: 2.., .. } => YIELDED_ITEMS_PER_LIST,
        other => usize::from(yields_string(other)),
    }
}

/// Whether it is usual for it to meet a large item.
fn may_be_slow(operation: &Operation) -> bool {
    !matches!(operation, Operation::Set { get: false, .. } | Operation::Increment(_))
}

/// Whether its result may be as large as the item.
fn yields_string(operation: &Operation) -> bool {
    use Operation::{GetDelete, GetExpire, PopMembers, Read, Set};
    matches!(
        operation,
        Set { get: true, .. } | GetDelete | GetExpire(_) | Read(_) | PopMembers { .. }
    )
}
