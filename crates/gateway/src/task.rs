//! The commands that take a whole database, ask about the cluster, or give it orders. Those that
//! ask about the cluster answer in JSON.

use bytes::Bytes;
use huddle_admin::{Effect, Explanation};
use huddle_client::{Client, Database, Error, ScanOptions};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::chunk::Chunk;
use crate::command::empty_page;
use crate::failure::{Failure, name_all, name_keys};
use crate::gateway::{Gateway, Worker};
use crate::memory_budget::Reservation;
use crate::observe::Status;
use crate::outlet::{Link, Outlet};
use crate::queue::Queue;
use crate::resp::Reply;
use crate::setbacks::IN_DOUBT;
use crate::silence::Silence;
use crate::step::Task;
use crate::{dump, flush, info, scan_cursor, script};

/// `HUDDLE.CLUSTER` lists every server's peer address only up to this many. Guessed.
const SEEDS_MAX: usize = 32;
/// A `SCAN` looks at no more keys than this, whatever its `COUNT`. Guessed: about 4 MiB at worst.
pub const SCAN_KEYS_MAX: usize = 8192;
/// What each key of a `KEYS` reply takes beside its bytes. Derived: a reply, and its framing.
const LISTED_KEY_OVERHEAD_BYTES: usize = size_of::<Reply>() + 16;

/// Carries out `task`, which is the first step of `queue`. Says how many steps it has answered, since
/// scripts take those that follow them along.
pub async fn run(
    chunk: &Chunk<'_>,
    database: Database,
    task: &Task,
    queue: &Queue,
    silence: Silence,
    outlet: &mut Outlet<'_, impl Link>,
) -> usize {
    let outbox = &mut *outlet.outbox;
    match task {
        Task::Script(_) => return script::run_pipeline(chunk, queue, outlet).await,
        Task::ScriptCache(request) => script::manage(chunk.worker, request).await.write(outbox),
        Task::Watch(watch) => watch.begin(chunk).await.write(outbox),
        Task::Watched(watch, transaction) => watch.execute(chunk, transaction, outbox).await,
        Task::Info(sections) => info::run(chunk.worker, sections).await.write(outbox),
        Task::SlowLog(request) => chunk.worker.gateway.slow_log.answer(*request).write(outbox),
        Task::FlushDatabase | Task::FlushAll => {
            let result = attempt_flush(chunk, database, task, silence, outlet).await;
            reply_to(chunk, task, result.map(|()| Reply::OK)).write(outlet.outbox);
        }
        _ => reply_to(chunk, task, attempt(chunk, database, task, silence).await).write(outbox),
    }
    1
}

fn reply_to(chunk: &Chunk<'_>, task: &Task, result: Result<Reply, Error>) -> Reply {
    if task.may_touch_any_key() && matches!(result, Err(Error::Unknown(_) | Error::Stopped)) {
        chunk.setbacks.doubt_all();
    }
    result.unwrap_or_else(|error| Reply::Error(describe(&error, chunk.worker)))
}

async fn client_for(chunk: &Chunk<'_>, database: Database, task: &Task) -> Result<Client, Error> {
    if task.may_touch_any_key() && chunk.setbacks.has_doubts() {
        return Err(Error::Unavailable(IN_DOUBT.into()));
    }
    Ok(chunk.setbacks.apply_to(chunk.worker.client().await?.database(database)))
}

async fn attempt_flush(
    chunk: &Chunk<'_>,
    database: Database,
    task: &Task,
    silence: Silence,
    outlet: &mut Outlet<'_, impl Link>,
) -> Result<(), Error> {
    let client = client_for(chunk, database, task).await?;
    match task {
        Task::FlushAll => flush::run(chunk, client.begin_flush_all(), silence, outlet).await,
        _ => flush::run(chunk, client.begin_flush(), silence, outlet).await,
    }
}

async fn attempt(
    chunk: &Chunk<'_>,
    database: Database,
    task: &Task,
    silence: Silence,
) -> Result<Reply, Error> {
    let client = &client_for(chunk, database, task).await?;
    let json = |value: Value| Reply::bulk(value.to_string());
    Ok(match task {
        Task::Scan { cursor, options } => {
            let options =
                ScanOptions { count: options.count.min(SCAN_KEYS_MAX), ..options.clone() };
            let has_room = |bytes| chunk.reservation.try_raise_to(chunk.other_bytes + bytes);
            let page = client.scan_within(*cursor, &options, has_room).await?;
            let keys = Reply::Array(page.keys.into_iter().map(Reply::Bulk).collect());
            Reply::Array(vec![Reply::bulk(scan_cursor::text(page.cursor)), keys])
        }
        Task::ScanNothing => empty_page(),
        Task::Keys(pattern) => {
            let keys = list_keys(client, pattern, chunk.reservation, chunk.other_bytes);
            silence.bound(keys, Error::Unavailable).await?
        }
        Task::CountKeys => {
            let count = silence.bound(client.key_count(), Error::Unavailable);
            Reply::Integer(run_errand(chunk, count, 0).await? as i64)
        }
        Task::FlushDatabase
        | Task::FlushAll
        | Task::Info(_)
        | Task::SlowLog(_)
        | Task::Script(_)
        | Task::ScriptCache(_)
        | Task::Watch(_)
        | Task::Watched(..) => {
            unreachable!("`run` has dealt with these")
        }
        Task::Status => json(json!(Status::new(
            huddle_admin::status(client, &chunk.worker.gateway.move_counts).await
        ))),
        Task::Cluster => json(cluster(&chunk.worker.gateway, client)),
        Task::Explain(key) => {
            json(explanation(key, &huddle_admin::explain(client, key.clone()).await?))
        }
        Task::Move(target, keys) => {
            let moving =
                silence.bound(huddle_admin::move_to(client, *target, keys.clone()), Error::Unknown);
            match run_errand(chunk, moving, 1).await {
                Err(Error::Unknown(reason)) => {
                    Reply::Error(name_all(Failure::Unknown, keys, &reason))
                }
                moved => Reply::Integer(moved? as i64),
            }
        }
        Task::Dump(range, after, count) => {
            dump::page(chunk, client, range.clone(), after.as_ref(), *count).await?
        }
        Task::Load(entries, versions, if_exists) => {
            dump::load(chunk, client, entries.clone(), versions.as_deref(), *if_exists).await?
        }
        Task::PrepareLoad(entries) => dump::prepare_load(client, entries.clone()).await?,
        Task::Digests(entries) => dump::digests(chunk, client, entries.clone()).await?,
        Task::Order(order) => {
            let result = huddle_admin::order(client, order.clone()).await;
            tracing::info!(?order, ?result, "passed on an operator's order");
            if result? == Effect::Pending { Reply::Simple("PENDING") } else { Reply::OK }
        }
    })
}

/// A pipeline waits only once for a cell that doesn't give its count, or doesn't take a move. An errand
/// has failed unless it counts or moves at least `count_min`.
async fn run_errand(
    chunk: &Chunk<'_>,
    errand: impl Future<Output = Result<u64, Error>>,
    count_min: u64,
) -> Result<u64, Error> {
    if chunk.setbacks.has_failed_errand() {
        let reason = "an earlier count or move of this pipeline ran out of time";
        return Err(Error::Unavailable(reason.into()));
    }
    let (began, count) = (Instant::now(), errand.await);
    if !count.as_ref().is_ok_and(|&count| count >= count_min) {
        chunk.setbacks.note_failed_errand(began.elapsed(), chunk.worker.gateway.deadline());
    }
    count
}

/// A whole scan, which is given up if the gateway has no room for its keys.
async fn list_keys(
    client: &Client,
    pattern: &Bytes,
    reservation: &Reservation<'_>,
    mut held_bytes: usize,
) -> Result<Reply, Error> {
    let options = ScanOptions { pattern: Some(pattern.clone()), ..ScanOptions::default() };
    let (mut scan, mut keys) = (client.whole_scan(&options), Vec::new());
    while let Some(page) = scan.next_page().await? {
        held_bytes +=
            page.iter().map(|key| 2 * key.len() + LISTED_KEY_OVERHEAD_BYTES).sum::<usize>();
        if !reservation.try_raise_to(held_bytes) {
            return Err(Error::Refused("too many keys for the gateway's memory: use SCAN".into()));
        }
        // A key is a slice of its page, and would keep all of that page in memory.
        keys.extend(page.iter().map(|key| Reply::Bulk(Bytes::copy_from_slice(key))));
    }
    Ok(Reply::Array(keys))
}

/// What a program needs to reach the cluster as this gateway does, with the client library.
fn cluster(gateway: &Gateway, client: &Client) -> Value {
    let map = client.map();
    let seeds = map.servers.iter().take(SEEDS_MAX).map(|server| &server.peer_address);
    json!({
        "cluster": client.cluster(),
        "cluster_id": client.cluster_id().to_string(),
        "seeds": seeds.collect::<Vec<_>>(),
        "copies": gateway.args.copies,
        "mirrors": gateway.args.mirrors.to_string(),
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
        "routers_with_copies": holders.routers,
        "mirrors": holders.mirrors,
    })
}

fn describe(error: &Error, worker: &Worker) -> String {
    let (failure, text) = match error {
        Error::Refused(reason) => return format!("ERR {reason}"),
        Error::Unknown(_) | Error::Stopped => (Failure::Unknown, format!("UNKNOWN ({error})")),
        Error::Unreachable { keys, .. } => {
            let named = name_keys(keys.iter().map(|key| (Failure::Unavailable, key)));
            (Failure::Unavailable, named.unwrap_or_else(|| "UNAVAILABLE".into()))
        }
        _ => (Failure::Unavailable, format!("UNAVAILABLE ({error})")),
    };
    worker.counters().count_failure(failure);
    text
}
