//! What a gateway calls.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use huddle_client::{Client, Contacts, Error as ClientError};
use huddle_commands::{Error, Reply};
use huddle_wire::commit::Version;
use tokio::time::Instant;

use crate::attempt::Circumstances;
use crate::cache::{Cache, Change, Origin, sha1};
use crate::driving::{Call, Driver, Note, Unrun, failed};
use crate::eval::{CacheRequest, Part};
use crate::lock;
use crate::passing::Passing;
use crate::queues::Queues;
use crate::seeking::drive_alone;
use crate::work::{Ending, Task, Work};

/// No run begins in the last one of this many parts of its call's time. Guessed.
const LAST_START_DIVISOR: u32 = 10;

/// A gateway's scripts, their runners, and the calls that wait for each other.
pub struct Scripts {
    driver: Arc<Driver>,
    queues: Arc<Queues>,
}

/// Why it isn't known whether a script is valid.
enum Uncompiled {
    Limit(Error),
    NoRunner(String),
}

impl Scripts {
    /// The records and results of all calls may take `room_bytes` together.
    pub fn new(room_bytes: usize, observe: impl Fn(Note) + Send + Sync + 'static) -> Self {
        Self { driver: Driver::new(room_bytes, Box::new(observe)).into(), queues: Arc::default() }
    }

    /// Has all the parts take effect at one instant, if each `watched` key still has its version. The
    /// calls of `client` must end by `deadline`. For `units`, see [`Circumstances`]. With a `patience`, it may
    /// end as [`Unrun::Stalled`].
    pub async fn run(
        &self,
        client: &Client,
        (deadline, patience): (Instant, Option<Duration>),
        (parts, units): (Vec<Part>, Vec<u32>),
        watched: Vec<(Bytes, Version)>,
        reply_bytes_max: usize,
    ) -> Result<Vec<Reply>, Unrun> {
        let mut keys: Vec<_> = parts.iter().flat_map(Part::keys).cloned().collect();
        let (tasks, changes) = self.prepare(parts, deadline).await?;
        let (tasks, is_watched) = (tasks.into(), !watched.is_empty());
        let given = Circumstances { watched, units, reply_bytes_max, ..Circumstances::default() };
        let last_start = deadline - deadline.duration_since(Instant::now()) / LAST_START_DIVISOR;
        let call = Call {
            client: client.clone(),
            tasks,
            given,
            last_start,
            deadline,
            patience,
            is_queued: false,
        };
        let result = if is_watched || keys.is_empty() {
            drive_alone(&self.driver, call.clone()).await
        } else {
            keys.sort_unstable();
            keys.dedup();
            self.queues.join(&self.driver, keys, call.clone()).await
        };
        let replies = if let Err(Unrun::Stopped { .. }) = result
            && let Some((passing, tasks, passed)) = Passing::of(&call.tasks)
        {
            let given = Circumstances { passed, units: Vec::new(), ..call.given };
            let contacts = Contacts::default();
            let noting = client.clone().noting(&contacts);
            let call = Call { client: noting, tasks: tasks.into(), given, ..call };
            let result = Box::pin(drive_alone(&self.driver, call)).await;
            client.note_contacts(contacts.take().into_iter().map(|it| passing.contact(it)));
            passing.result(result)?
        } else {
            result?
        };
        if !changes.is_empty() {
            let mut cache = lock(&self.driver.cache);
            changes.iter().for_each(|change| cache.apply(change));
        }
        Ok(replies)
    }

    /// Caches the text of an `EVAL` that may not have run.
    pub fn remember(&self, text: &Bytes) {
        if crate::eval::check_text(text).is_ok() {
            lock(&self.driver.cache).add(text, Origin::Evaluated);
        }
    }

    /// Carries out a `SCRIPT`.
    pub async fn manage(&self, request: &CacheRequest, deadline: Instant) -> Reply {
        let cache = &self.driver.cache;
        match self.consider(request, cache, deadline).await {
            Ok((reply, change)) => {
                change.iter().for_each(|change| lock(cache).apply(change));
                reply
            }
            Err(Uncompiled::Limit(error)) => Reply::Error(error),
            Err(Uncompiled::NoRunner(why)) => Reply::Error(format!("UNAVAILABLE ({why})").into()),
        }
    }

    /// Finds each script's text, in order. If there is a `SCRIPT` among the parts, they all work on a private copy of
    /// the cache, and it gives the changes to make once they have taken effect.
    async fn prepare(
        &self,
        parts: Vec<Part>,
        deadline: Instant,
    ) -> Result<(Vec<Task>, Vec<Change>), Unrun> {
        let excerpt = || lock(&self.driver.cache).excerpt(parts.iter().flat_map(Part::digests));
        let is_private = parts.iter().any(|part| matches!(part, Part::Cache(_)));
        let private = is_private.then(|| Mutex::new(excerpt()));
        let cache = private.as_ref().unwrap_or(&self.driver.cache);
        let (mut tasks, mut changes) = (Vec::with_capacity(parts.len()), Vec::new());
        for (place, part) in parts.into_iter().enumerate() {
            let unrun = |why| match why {
                Uncompiled::Limit(error) => Unrun::Stopped { part: place, error },
                Uncompiled::NoRunner(why) => failed(ClientError::Unavailable(why)),
            };
            let task = match part {
                Part::Command(command) => Task::Command(command),
                Part::Step(step) => Task::Step(step),
                Part::Eval(eval) => {
                    if let Some(text) = eval.text().filter(|_| is_private) {
                        if let Some(error) = self.flaw_in(text, deadline).await.map_err(unrun)? {
                            tasks.push(Task::Answered(error.encode()));
                            continue;
                        }
                        changes.push(Change::Add(text.clone(), Origin::Evaluated));
                    }
                    let mut cache = lock(cache);
                    eval.check_kept(&cache)
                        .map_err(|error| Unrun::Stopped { part: place, error })?;
                    eval.into_task(&mut cache, RandomState::new().hash_one(0))
                }
                Part::Cache(request) => {
                    let (reply, change) =
                        self.consider(&request, cache, deadline).await.map_err(unrun)?;
                    changes.extend(change.inspect(|change| lock(cache).apply(change)));
                    Task::Answered(reply.encode())
                }
            };
            tasks.push(task);
        }
        Ok((tasks, changes))
    }

    /// The reply of a `SCRIPT`, and what it would change.
    async fn consider(
        &self,
        request: &CacheRequest,
        cache: &Mutex<Cache>,
        deadline: Instant,
    ) -> Result<(Reply, Option<Change>), Uncompiled> {
        Ok(match request {
            CacheRequest::Load(text) => match self.flaw_in(text, deadline).await? {
                Some(error) => (error, None),
                None => (Reply::bulk(sha1(text)), Some(Change::Add(text.clone(), Origin::Loaded))),
            },
            CacheRequest::Exists(digests) => {
                let exists = |digest: &Bytes| Reply::flag(lock(cache).get(digest).is_some());
                (Reply::Array(digests.iter().map(exists).collect()), None)
            }
            CacheRequest::Flush => (Reply::OK, Some(Change::Flush)),
        })
    }

    /// The error reply for a script that doesn't compile.
    async fn flaw_in(&self, text: &Bytes, deadline: Instant) -> Result<Option<Reply>, Uncompiled> {
        let tasks = [Task::Compile(text.clone())].into();
        let work = Work { tasks, reply_bytes_max: usize::MAX, ..Work::default() };
        let ran = self
            .driver
            .runners
            .run(&work, &Default::default(), deadline)
            .await
            .map_err(Uncompiled::NoRunner)?;
        match ran.ending {
            Ending::Done { mut replies, .. } => {
                Ok(replies.pop().map(Reply::decode).filter(|it| matches!(it, Reply::Error(_))))
            }
            Ending::Stopped(stop) => Err(Uncompiled::Limit(stop.error)),
            Ending::Wants { .. } => {
                Err(Uncompiled::Limit("ERR a script ran while it was compiled".into()))
            }
        }
    }
}
