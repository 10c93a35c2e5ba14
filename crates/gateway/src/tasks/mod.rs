//! The commands that concern a whole database, the cluster or the gateway itself. Those that ask about the
//! cluster answer in JSON.

mod backup;
mod clients;
mod config;
mod dump;
mod info;
mod joining;
mod keyspace;
mod orders;
mod users;

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use huddle_admin::Explanation;
use huddle_base::Time;
use huddle_client::{Client, Error, Pending};
use huddle_commands::{Limit, Reply};
use huddle_net::clock;
use huddle_redis::Task;
use huddle_redis::failure::Failure;
use huddle_redis::table::TaskKind;
use huddle_script::CacheRequest;
use huddle_wire::dump::is_one_string;
use huddle_wire::limits::{COMMAND_KEYS_MAX, KEY_BYTES_MAX, REPLY_BYTES_MAX};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::budget::Holding;
use crate::gateway::Worker;
use crate::observe::Status;
use crate::records::Record;

/// `HUDDLE.CLUSTER` lists every server's peer address only up to this many. Guessed.
const SEEDS_MAX: usize = 32;
/// Derived: a listed key is in its page, in a query and in the reply.
const LISTED_KEY_BYTES: usize = 2 * KEY_BYTES_MAX + 320;

const TOO_LONG: &str = "it takes too long for a pipeline with writes, which its client might send \
    again: send it alone";

/// What a task works with.
pub struct Setting<'a> {
    pub worker: &'a Worker,
    pub record: &'a Record,
    pub holding: &'a Holding<'a>,
    /// What has been reserved for it.
    pub reserved_bytes: usize,
    /// [`Time::NEVER`], unless it follows a write.
    pub ends_by: Time,
    pub is_hasty: bool,
    /// The requests that count toward the fan-out of its query, if it is a join.
    pub contacts: &'a huddle_client::Contacts,
}

/// How a task has ended.
pub struct Done {
    pub reply: Reply,
    /// Each ends once one of its writes can no longer take effect.
    pub unknown: Vec<BoxFuture<'static, ()>>,
    pub ends_connection: bool,
}

/// A task's reply, or the error that is its reply.
type Replied = Result<Reply, huddle_commands::Error>;

impl From<Reply> for Done {
    fn from(reply: Reply) -> Self {
        Self { reply, unknown: Vec::new(), ends_connection: false }
    }
}

impl Setting<'_> {
    pub async fn client(&self, task: &Task) -> Result<Client, Error> {
        let client = self.worker.client(Time::NEVER).await?;
        Ok(client.database(task.database()).hasty(self.is_hasty))
    }

    /// Awaits `work`, which must change no value, since it may be given up with `error`.
    pub async fn bound<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
        error: impl FnOnce(String) -> Error,
    ) -> Result<T, Error> {
        let result = match self.ends_by {
            Time::NEVER => Some(work.await),
            end if end <= clock::now() => None,
            end => timeout_at(clock::instant(end), work).await.ok(),
        };
        result.unwrap_or_else(|| Err(error(TOO_LONG.into())))
    }

    /// Whether it may hold `bytes` more than was reserved.
    fn has_room(&self, bytes: usize) -> bool {
        self.holding.try_raise(self.reserved_bytes + bytes)
    }
}

/// Ends once the write can no longer take effect.
pub fn resolved(write: Pending) -> BoxFuture<'static, ()> {
    write.into_future().map(drop).boxed()
}

/// Gives a task up at `ends_by`, unless that would lose track of a write or of a subscription. A join keeps its own time.
pub async fn in_time(kind: TaskKind, ends_by: Time, running: impl Future<Output = Done>) -> Done {
    if ends_by == Time::NEVER
        || matches!(kind, TaskKind::Load | TaskKind::Join)
        || kind.changes_subscriptions()
    {
        return running.await;
    }
    timeout_at(clock::instant(ends_by), running).await.unwrap_or_else(|_| {
        let failure = if kind.only_looks() { Failure::Unavailable } else { Failure::Unknown };
        Reply::Error(failure.for_all([].into_iter(), TOO_LONG).into()).into()
    })
}

/// Whether the gateway answers it without waiting for anything.
pub fn is_instant(task: &Task) -> bool {
    use TaskKind::{Client, Config, Monitor, Time};
    matches!(task.kind, Client | Config | Monitor | Time)
}

/// About what it takes while it runs, beside its words.
pub fn work_bytes(task: &Task) -> usize {
    match task.kind {
        kind if kind.is_walk() => 1024 * LISTED_KEY_BYTES,
        TaskKind::Scan => keyspace::scan_count(task) * LISTED_KEY_BYTES,
        TaskKind::Move | TaskKind::Bundle => task.words.len() * LISTED_KEY_BYTES,
        // The page is there as it came, decoded and encoded.
        TaskKind::Dump => 3 * REPLY_BYTES_MAX,
        // Its page is a quarter as large, and is decoded an item at a time.
        TaskKind::Backup => REPLY_BYTES_MAX,
        // It is copied into a step, and then into a frame.
        TaskKind::Load if is_one_string(&task.words[1]) => 2 * task.words[1].len(),
        TaskKind::Load => dump::load_bytes(&task.words[1]),
        _ => 0,
    }
}

/// Carries out any task but a flush, `MONITOR` or one on channels, which need the connection's socket.
pub async fn run(task: &Task, setting: &Setting<'_>) -> Done {
    let (gateway, words) = (&setting.worker.gateway, &task.words[..]);
    let replied = match task.kind {
        _ if let Some(join) = &task.join => joining::run(join, setting).await,
        TaskKind::Client => return clients::run(task, gateway, setting.record),
        TaskKind::Config => config::run(task, setting).await,
        TaskKind::Acl => users::run(task, setting).await,
        TaskKind::AgreedSlots => Ok(crate::standbys::agreed_slots(gateway, setting.record).await),
        TaskKind::Time => Ok(time()),
        TaskKind::Info => Ok(info::run(setting.worker, words).await),
        TaskKind::HotKeys => gateway.monitors.hot_keys.answer(words).await,
        TaskKind::SlowLog => gateway.slow_log.answer(words),
        TaskKind::Script => match CacheRequest::parse(words) {
            Ok(request) => {
                Ok(gateway.scripts.manage(&request, Instant::now() + gateway.deadline()).await)
            }
            Err(error) => Err(error),
        },
        _ => match setting.client(task).await {
            Ok(client) if task.kind == TaskKind::Load => {
                return dump::load(words, setting, &client).await;
            }
            Ok(client) => ask_cluster(task, setting, &client).await,
            Err(error) => Err(describe(&error)),
        },
    };
    Reply::from(replied).into()
}

async fn ask_cluster(task: &Task, setting: &Setting<'_>, client: &Client) -> Replied {
    let (words, json) = (&task.words[..], |value: Value| Ok(Reply::bulk(value.to_string())));
    match task.kind {
        TaskKind::Scan => keyspace::scan(words, setting, client).await,
        TaskKind::Keys => keyspace::keys(&words[0], setting, client).await,
        TaskKind::DbSize => {
            let count = setting.bound(client.key_count(), Error::Unavailable).await;
            Ok(Reply::Integer(count.map_err(|it| describe(&it))? as i64))
        }
        TaskKind::Backup => backup::run(words, client).await,
        TaskKind::Dump => dump::page(words, setting, client).await,
        TaskKind::Bundle => orders::bundle_keys(words, setting, client).await,
        TaskKind::Move => orders::move_keys(words, setting, client).await,
        TaskKind::Admin => orders::give(words, client).await,
        TaskKind::Status => {
            let gateway = &setting.worker.gateway;
            let cluster = huddle_admin::status(client, &gateway.move_counts).await;
            json(json!(Status::new(cluster, &gateway.background_counters())))
        }
        TaskKind::Cluster if !words.is_empty() => backup::standing(words, client).await,
        TaskKind::Cluster => json(cluster(client)),
        TaskKind::Explain => {
            check_keys(words)?;
            let explained = huddle_admin::explain(client, words[0].clone())
                .await
                .map_err(|it| describe(&it))?;
            json(explanation(&words[0], &explained))
        }
        kind => unreachable!("{kind:?} has been dealt with"),
    }
}

fn check_keys(keys: &[Bytes]) -> Result<(), Limit> {
    if keys.len() > COMMAND_KEYS_MAX {
        return Err(Limit::KeyCount);
    }
    if keys.iter().any(|key| key.len() > KEY_BYTES_MAX) { Err(Limit::Key) } else { Ok(()) }
}

/// The gateway's own clock.
fn time() -> Reply {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let parts = [now.as_secs(), now.subsec_micros().into()];
    Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into())
}

/// What a program needs to reach the cluster as this gateway does, with the client library.
fn cluster(client: &Client) -> Value {
    let map = client.map();
    let seeds = map.servers.iter().take(SEEDS_MAX).map(|server| &server.peer_address);
    json!({
        "cluster": client.cluster(),
        "cluster_id": client.cluster_id().to_string(),
        "generation": map.generation().to_string(),
        "cells": map.live_cells().count(),
        "seeds": seeds.collect::<Vec<_>>(),
    })
}

fn explanation(key: &Bytes, explanation: &Explanation) -> Value {
    let Explanation { exists, cell, home, rents, expected_gain, price, move_price, holders } =
        explanation;
    let rents = rents.iter().map(|(cell, rent)| json!({ "cell": cell, "rent": rent }));
    json!({
        "key": key.escape_ascii().to_string(),
        "exists": exists,
        "cell": cell,
        "home": home,
        "rents": rents.collect::<Vec<_>>(),
        "expected_gain": expected_gain,
        "price": price,
        "move_price": move_price,
        "holders": holders,
    })
}

/// The reply for a call that has failed.
pub fn describe(error: &Error) -> huddle_commands::Error {
    let no_keys = [].into_iter();
    match error {
        Error::Refused(reason) => format!("ERR {reason}"),
        Error::Unknown(_) | Error::Stopped => Failure::Unknown.for_all(no_keys, &error.to_string()),
        Error::Unreachable { keys, .. } => {
            Failure::Unavailable.for_all(keys.iter().map(|it| &it[..]), "")
        }
        _ => Failure::Unavailable.for_all(no_keys, &error.to_string()),
    }
    .into()
}
