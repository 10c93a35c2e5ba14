//! What a gateway calls.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::Bytes;
use huddle_client::Client;
use huddle_commands::Reply;
use huddle_wire::commit::Version;
use tokio::time::Instant;

use crate::attempt::Circumstances;
use crate::cache::{Cache, Origin};
use crate::driving::{Call, Driver, Note, Unrun};
use crate::eval::{CacheRequest, Part};
use crate::lock;
use crate::queues::Queues;
use crate::work::{Ending, Task, Work};

/// No run begins in the last one of this many parts of its call's time. Guessed.
const LAST_START_DIVISOR: u32 = 10;

/// A gateway's scripts, their runners, and the calls that wait for each other.
pub struct Scripts {
    driver: Arc<Driver>,
    queues: Arc<Queues>,
}

impl Scripts {
    /// The records and results of all calls may take `room_bytes` together.
    pub fn new(room_bytes: usize, observe: impl Fn(Note) + Send + Sync + 'static) -> Self {
        Self { driver: Driver::new(room_bytes, Box::new(observe)).into(), queues: Arc::default() }
    }

    /// Has all the parts take effect at one instant, if each `watched` key still has its version. The
    /// calls of `client` must end by `deadline`.
    pub async fn run(
        &self,
        client: &Client,
        deadline: Instant,
        parts: Vec<Part>,
        watched: Vec<(Bytes, Version)>,
        reply_bytes_max: usize,
    ) -> Result<Vec<Reply>, Unrun> {
        let mut keys: Vec<_> = parts.iter().flat_map(Part::keys).cloned().collect();
        let task = |part: Part| {
            part.into_task(&mut lock(&self.driver.cache), RandomState::new().hash_one(0))
        };
        let (tasks, is_watched) = (parts.into_iter().map(task).collect(), !watched.is_empty());
        let given = Circumstances { watched, reply_bytes_max, ..Circumstances::default() };
        let last_start = deadline - deadline.duration_since(Instant::now()) / LAST_START_DIVISOR;
        let call = Call { client: client.clone(), tasks, given, last_start, deadline };
        if is_watched || keys.is_empty() {
            return self.driver.drive(&call).await.0;
        }
        keys.sort_unstable();
        keys.dedup();
        self.queues.join(&self.driver, keys, call).await
    }

    /// Carries out a `SCRIPT`.
    pub async fn manage(&self, request: &CacheRequest, deadline: Instant) -> Reply {
        let cache = &self.driver.cache;
        match request {
            CacheRequest::Load(text) => match self.compile(text, deadline).await {
                error @ Reply::Error(_) => error,
                _ => Reply::bulk(lock(cache).add(text, Origin::Loaded).0),
            },
            CacheRequest::Exists(digests) => Reply::Array(
                digests.iter().map(|it| Reply::flag(lock(cache).get(it).is_some())).collect(),
            ),
            CacheRequest::Flush => {
                *lock(cache) = Cache::default();
                Reply::OK
            }
        }
    }

    async fn compile(&self, text: &Bytes, deadline: Instant) -> Reply {
        let tasks = [Task::Compile(text.clone())].into();
        let work = Work { tasks, reply_bytes_max: usize::MAX, ..Work::default() };
        match self.driver.runners.run(&work, deadline).await.map(|ran| ran.ending) {
            Ok(Ending::Done { mut replies, .. }) => {
                Reply::decode(replies.pop().unwrap_or_default())
            }
            Ok(Ending::Stopped(stop)) => Reply::Error(stop.error),
            Ok(Ending::Wants { .. }) => {
                Reply::Error("ERR a script ran while it was compiled".into())
            }
            Err(why) => Reply::Error(format!("UNAVAILABLE ({why})").into()),
        }
    }
}
