#![doc = include_str!("../README.md")]

mod apart;
mod backup;
mod commands;
mod commit;
mod connections;
mod contacts;
mod counting;
mod crowded;
mod dialer;
mod driver;
mod dump;
mod flush;
mod flush_caller;
mod generation;
mod heavy;
mod keyspace;
mod link;
mod needed_leader;
pub mod peer_calls;
mod per_key;
mod questions;
mod rediscovery;
mod types;
mod unsaved;
mod writing;

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use huddle_net::clock;
pub use huddle_router::Want;
use huddle_router::{QueryRequest, Router};
use huddle_wire::RouterId;
use huddle_wire::channels::Era;
use huddle_wire::keyspace::unqualified;
use tokio::sync::oneshot;

pub use backup::BackupError;
pub use bytes::Bytes;
pub use commit::{CommitError, Pending};
pub use contacts::{Contacts, narrowed};
pub use dump::DumpPage;
pub use flush::Flush;
#[doc(hidden)]
pub use flush_caller::FlushCaller;
pub use huddle_base::Time;
pub use huddle_base::UnixMillis;
pub use huddle_commands::changes::{Change, Edit, Written};
pub use huddle_commands::{Glob, glob_matches};
pub use huddle_net::Security;
pub use huddle_router::{
    Answered, Contact, Counters, Found, Load, LongestWait, Options as RouterOptions, Reads,
    Rejected, Resolution, Shedding, Uncommitted, Waits,
};
pub use huddle_wire::commit::{Commit, Committed, Lock, Locked, Rank, Seen, Version};
pub use huddle_wire::data::Condition;
pub use huddle_wire::founding::ClusterId;
pub use huddle_wire::item::{
    Contents, Deadline, ExpireIf, Expiry, Item, ItemError, Kind, Operation, Projection, Value,
};
pub use huddle_wire::keyspace::{DATABASES, Database, KeyCount};
pub use huddle_wire::{CellId, Map, ServerId};
pub use keyspace::{ScanOptions, ScanPage, WholeScan};
pub use per_key::{Asked, Each};
pub use questions::{Questions, Replies};
pub use types::*;
pub use unsaved::Unsaved;

use dialer::Dialer;
use driver::{Call, Caller, Patience, Task};
use peer_calls::AdminConnections;

/// How long a new client looks for leaders before it takes calls regardless. Guessed.
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_millis(500);
/// A longer time in the options means this long, which no sum of times overflows. Guessed.
const FOR_EVER: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// More memory for hints means this much. Derived: four bytes for each of four billion items.
const HINT_BYTES_MAX: usize = (u32::MAX as usize).saturating_mul(4);

/// What to tell somebody who has given no cluster id.
pub const WHERE_TO_FIND_ID: &str =
    "`huddle init` printed the cluster's id, and each server logs it as cluster_id when it starts";

/// A handle on one router. Clones are cheap, and share it. It stops when the last is dropped.
#[derive(Clone)]
pub struct Client {
    inner: Arc<Inner>,
    database: Database,
    patience: Patience,
    contacts: Option<Contacts>,
    era: Option<Era>,
}

struct Inner {
    task: Task,
    admin: Arc<AdminConnections>,
    deadline: Duration,
    /// The router's limit on all queries' values.
    value_bytes_max: usize,
    /// A sibling keeps the task that works for it from ending.
    first: Option<Arc<Inner>>,
}

impl Client {
    /// Gets the map from any of `seeds`: the `HOST:PORT` of servers' peer ports.
    pub async fn connect(seeds: &[impl AsRef<str>], mut options: Options) -> Result<Self, Error> {
        if options.cluster_id.is_none() && !options.takes_any_cluster {
            return Err(Error::Refused(format!(
                "set `Options::cluster_id`: {WHERE_TO_FIND_ID}. Or set `takes_any_cluster`"
            )));
        }
        options.connect_timeout = options.connect_timeout.min(FOR_EVER);
        options.router.deadline = options.router.deadline.min(FOR_EVER);
        options.router.hint_bytes_max = options.router.hint_bytes_max.min(HINT_BYTES_MAX);
        let seeds: Vec<String> = seeds.iter().map(|seed| seed.as_ref().to_owned()).collect();
        let (dialer, map) = Dialer::discover(&seeds, &options).await?;
        let huddle_router::Options { deadline, value_bytes_max, .. } = options.router;
        let id = RouterId(RandomState::new().hash_one(SystemTime::now()));
        let router = Router::new(id, options.router, map, clock::now());
        router.common().set_name(process_name());

        let admin = Arc::new(AdminConnections::new(dialer));
        let (task, settled) = Task::spawn(router, &admin.dialer);
        drop(tokio::time::timeout(LEADER_SEARCH_TIMEOUT, settled).await);
        let inner = Arc::new(Inner { task, admin, deadline, value_bytes_max, first: None });
        Ok(Self {
            inner,
            database: Database::default(),
            patience: Patience::default(),
            era: None,
            contacts: None,
        })
    }

    /// A client with a task and data connections of its own, on the runtime that calls this. It
    /// shares this one's hints and enrolment, so the cluster does no more for both than for
    /// one. This one's runtime keeps those fresh, and must go on running.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    #[must_use]
    pub fn sibling(&self) -> Self {
        let Inner { task, admin, deadline, value_bytes_max, .. } = &*self.inner;
        let (task, _) = Task::spawn(Router::sibling(Arc::clone(&task.common)), &admin.dialer);
        let (admin, first) = (admin.clone(), Arc::clone(&self.inner));
        let (deadline, value_bytes_max) = (*deadline, *value_bytes_max);
        let inner = Inner { task, admin, deadline, value_bytes_max, first: Some(first) };
        Self { inner: Arc::new(inner), ..self.clone() }
    }

    /// A handle on the same router, whose keys are those of `database`. A new client's is 0.
    #[must_use]
    pub fn database(&self, database: Database) -> Self {
        Self { database, ..self.clone() }
    }

    /// A *hasty* handle's calls don't wait for a cell that has just let another call run out of time:
    /// its keys fail at once. It is for the rest of a pipeline, which would wait out one deadline after another.
    #[must_use]
    pub fn hasty(self, is_hasty: bool) -> Self {
        Self { patience: Patience { is_hasty, ..self.patience }, ..self }
    }

    /// For a gateway: a handle whose commits are in a turn of this era, as those of transactions that publish are.
    #[doc(hidden)]
    #[must_use]
    pub fn in_era(self, era: Option<Era>) -> Self {
        Self { era, ..self }
    }

    #[doc(hidden)]
    pub fn era(&self) -> Option<Era> {
        self.era
    }

    /// A handle whose reads and writes end within `left` from now, if that is sooner than their own
    /// deadline. A write keeps up to a third of that time for learning its outcome.
    #[must_use]
    pub fn within(self, left: Duration) -> Self {
        let ends_by = Some(clock::now() + left.min(FOR_EVER));
        Self { patience: Patience { ends_by, span: Some(left), ..self.patience }, ..self }
    }

    /// A handle for the rest of a deadline that has already begun. No write is sent in its last tenth.
    #[must_use]
    pub fn ending_by(self, ends_by: Time) -> Self {
        Self { patience: Patience { ends_by: Some(ends_by), span: None, ..self.patience }, ..self }
    }

    /// Lets this client's calls of many keys give up those in a cell that is down or has long been silent. It is
    /// for a caller who needs their memory, and who repeats this while that lasts.
    pub fn make_way(&self) {
        let _it_may_be_busy = self.inner.task.calls.try_send((Call::MakeWay, Patience::default()));
    }

    /// Says that other commands wait behind the calls under way, so that none waits long for a cell that is dead.
    pub fn note_waiting_commands(&self) {
        let _it_may_be_busy =
            self.inner.task.calls.try_send((Call::NoteWaitingCommands, Patience::default()));
    }

    /// Stops using bundles, in this client and its siblings, and leaves the cells' rosters. Call it just before the program
    /// ends, since later calls are slower. Otherwise the program counts as a silent gateway for ten seconds. Dropping the
    /// last handle, or its runtime, does it too.
    pub async fn give_up_copies(&self) {
        let first = std::iter::successors(Some(&self.inner), |it| it.first.as_ref()).last();
        let (caller, said) = oneshot::channel();
        let call = (Call::Withdraw(caller), Patience::default());
        drop(first.unwrap_or(&self.inner).task.calls.send(call).await);
        _ = said.await;
    }

    /// The latest value of each key; none where it is known to be absent. A key that holds
    /// anything but a string is an error.
    pub async fn fetch(&self, keys: Vec<Bytes>) -> Result<Fetched, Error> {
        let value = |found| if let Found::Value(value) = found { Some(value) } else { None };
        let answered = self.read(keys, Want::Values).await?;
        let is_no_string = |found: &Found| matches!(found, Found::NotAString);
        if answered.found.iter().any(is_no_string) {
            let keys = distinct_keys(&answered, is_no_string);
            return Err(Error::WrongType { keys, fanout: answered.fanout });
        }
        Ok(fetched(answered, value))
    }

    /// One query, for a projection of each key. A key may come several times: all its projections
    /// then see it at one instant.
    pub async fn query(&self, asked: Vec<(Bytes, Projection)>) -> Result<Fetched<Value>, Error> {
        self.project(asked, Want::Values).await
    }

    /// The same, but placement learns nothing from it. It is for tools that go through all keys:
    /// with [`Projection::Item`] it reads what [`Operation::Put`] writes.
    pub async fn peek(&self, asked: Vec<(Bytes, Projection)>) -> Result<Fetched<Value>, Error> {
        self.project(asked, Want::Presence).await
    }

    /// Whether each key exists.
    pub async fn exists(&self, keys: Vec<Bytes>) -> Result<Fetched<bool>, Error> {
        let exists = |found| matches!(found, Found::Present(_));
        Ok(fetched(self.read(keys, Want::Presence).await?, exists))
    }

    /// The cell that owns each key, confirmed by that cell. For an absent key it is the cell that
    /// would own it if it were set now.
    pub async fn locate(&self, keys: Vec<Bytes>) -> Result<Fetched<CellId>, Error> {
        Ok(fetched(self.read(keys, Want::Presence).await?, |found| answering_cell(&found)))
    }

    /// The newest map seen.
    pub fn map(&self) -> Arc<Map> {
        self.inner.task.common.map()
    }

    /// For a gateway, which judges its clients by the cluster's users.
    #[doc(hidden)]
    pub fn user_news(&self) -> &huddle_router::UserNews {
        &self.inner.task.common.user_news
    }

    /// The cluster's name.
    pub fn cluster(&self) -> &str {
        &self.inner.admin.dialer.cluster
    }

    /// The cluster's id.
    pub fn cluster_id(&self) -> ClusterId {
        self.inner.admin.dialer.cluster_id
    }

    /// The router's totals so far. Siblings count apart, so add theirs up.
    pub fn counters(&self) -> Counters {
        *lock(&self.inner.task.counters)
    }

    /// A query in which every key was reached. The keys that it returns are qualified.
    async fn read(&self, mut keys: Vec<Bytes>, want: Want) -> Result<Answered, Error> {
        keys.iter_mut().for_each(|key| self.database.qualify(key));
        complete(self.ask(QueryRequest::new(keys, want)).await?)
    }

    async fn project(
        &self,
        asked: Vec<(Bytes, Projection)>,
        want: Want,
    ) -> Result<Fetched<Value>, Error> {
        let answered = complete(self.ask(self.projecting(&asked, want)?).await?)?;
        let Answered { found, fanout, requests, servers_waited_for, hashed_fanout, .. } = answered;
        Ok(Fetched {
            values: per_key::values_of(asked, found).flatten().collect(),
            fanout,
            requests,
            servers_waited_for,
            hashed_fanout,
        })
    }

    async fn ask(&self, request: QueryRequest) -> Result<Answered, Error> {
        // The wait for the task counts too.
        let ends_by = self.patience.ends_by.unwrap_or_else(|| clock::now() + self.inner.deadline);
        let request = QueryRequest { ends_by, lists_items: self.notes_items(), ..request };
        let mut answered = self.call(|caller| Call::Query(request, caller)).await?;
        self.note_items(std::mem::take(&mut answered.sent_items));
        self.note_servers(&answered.servers);
        Ok(answered)
    }

    async fn call<T>(&self, call: impl FnOnce(Caller<T>) -> Call) -> Result<T, Error> {
        let (caller, result) = oneshot::channel();
        self.inner
            .task
            .calls
            .send((call(caller), self.patience))
            .await
            .map_err(|_| Error::Stopped)?;
        Ok(result.await.map_err(|_| Error::Stopped)??)
    }
}

/// What `huddle status` and `huddle recover` call this process, should it fall silent.
fn process_name() -> String {
    let program = std::env::args_os().next().map(PathBuf::from).unwrap_or_default();
    let (program, system) = (program.file_name().unwrap_or_default(), rustix::system::uname());
    let host = system.nodename().to_string_lossy();
    format!("process {} ({}) on {host}", std::process::id(), program.display())
}

/// A query in which every key was reached, or else the error.
fn complete(answered: Answered) -> Result<Answered, Error> {
    let fanout = answered.fanout;
    if answered.too_large {
        return Err(Error::TooLarge { fanout });
    }
    if answered.found.iter().any(|found| matches!(found, Found::Unreachable)) {
        let keys = distinct_keys(&answered, |found| matches!(found, Found::Unreachable));
        let absent = distinct_keys(&answered, Found::is_absent);
        return Err(Error::Unreachable { keys, absent, fanout });
    }
    Ok(answered)
}

fn fetched<T>(answered: Answered, value: impl Fn(Found) -> T) -> Fetched<T> {
    let Answered { found, fanout, requests, servers_waited_for, hashed_fanout, .. } = answered;
    let values = found.into_iter().map(value).collect();
    Fetched { values, fanout, requests, servers_waited_for, hashed_fanout }
}

fn answering_cell(found: &Found) -> CellId {
    match found {
        Found::Present(cell) | Found::Absent(cell) => *cell,
        _ => unreachable!("presence was asked, and answered"),
    }
}

fn distinct_keys(answered: &Answered, wanted: impl Fn(&Found) -> bool) -> Vec<Bytes> {
    let mut seen = HashSet::new();
    let keys = answered.keys.iter().zip(&answered.found);
    keys.filter(|&(key, found)| wanted(found) && seen.insert(key))
        .map(|(key, _)| unqualified(&Bytes::copy_from_slice(key)))
        .collect()
}

/// Nothing is ever left half done under these locks, so poisoning can be ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
