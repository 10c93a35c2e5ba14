//! Sending a batch's queries, and keeping their values within the gateway's memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::join_all;
use huddle_client::{Client, Error, Questions, Waits};
use huddle_commands::Reply;
use huddle_net::clock;
use huddle_redis::resp::encoded_bytes;
use huddle_redis::{Answered, Asked, Refusal};
use huddle_wire::limits::WAITING_VALUE_BYTES_MIN;

use super::running::refusal;
use crate::budget::Holding;
use crate::gateway::Worker;
use crate::records::slow_log::Cost;

/// A query that can be cut is given up once its values pass this. Derived: twice what a batch aims for.
const SHARED_VALUE_BYTES_MAX: usize = 16 << 20;

/// Where a batch's values go.
pub struct Room<'a> {
    pub holding: &'a Holding<'a>,
    /// What the batch has reserved beside its values.
    pub work_bytes: usize,
    /// Whether a smaller batch could be tried.
    pub can_be_cut: bool,
    /// Whether each query is of one command, and so has no order of its own to keep.
    pub are_single: bool,
}

pub async fn ask(
    worker: &Worker,
    client: Result<Client, Error>,
    queries: Vec<Asked>,
    room: Room<'_>,
    cost: &mut Cost,
) -> Vec<Answered> {
    let (all_bytes, has_company) = (AtomicUsize::new(0), queries.len() > 1);
    let ask = async |asked| {
        let (mut answered, waits) = ask_one(worker, &client, asked, &room, &all_bytes).await;
        if has_company {
            answered.values.iter_mut().flatten().flatten().for_each(unshare);
        }
        (answered, waits)
    };
    let count = |(answered, waits): (Answered, Waits)| {
        cost.add_query(answered.servers.len(), waits);
        answered
    };
    join_all(queries.into_iter().map(ask)).await.into_iter().map(count).collect()
}

async fn ask_one(
    worker: &Worker,
    client: &Result<Client, Error>,
    asked: Asked,
    room: &Room<'_>,
    all_bytes: &AtomicUsize,
) -> (Answered, Waits) {
    let began = clock::now();
    worker.gateway.sharing.observe_query(asked.keys(), began);
    let questions = match asked {
        Asked::Strings(keys) if room.are_single => Questions::Mget(keys),
        Asked::Strings(keys) => Questions::Strings(keys),
        Asked::Cells(keys) => Questions::Cells(keys),
        Asked::Steps(steps) => Questions::Steps(steps),
    };
    let bytes_max = if room.can_be_cut { SHARED_VALUE_BYTES_MAX } else { usize::MAX };
    let result =
        async { client.as_ref().map_err(Error::clone)?.query_replies(questions, bytes_max).await }
            .await;
    worker.observe_query(
        result.as_ref().map_or(0, |it| it.servers.len() as u32),
        clock::now() - began,
    );
    let replies = match result {
        Ok(replies) => replies,
        Err(error) => {
            let answered = Answered {
                values: Err(refusal(&error)),
                value_bytes: 0,
                held_at_start: true,
                servers: Vec::new(),
            };
            return (answered, Waits::default());
        }
    };
    // The router holds one value for a key that is read again and again, but the replies repeat it.
    let sent_bytes = replies.values.iter().flatten().map(encoded_bytes).sum::<usize>();
    let (reply_bytes_max, mut value_bytes) =
        (worker.gateway.reply_bytes_max(), replies.value_bytes.max(sent_bytes));
    let may_fit = !replies.too_large && sent_bytes <= bytes_max.min(reply_bytes_max);
    if may_fit {
        // A list takes more than that only until it is written.
        value_bytes = value_bytes.min(reply_bytes_max);
    }
    let needed_bytes = room.work_bytes + all_bytes.load(Relaxed) + value_bytes;
    let fits = may_fit && room.holding.try_raise(room.holding.at_most(needed_bytes));
    if fits {
        all_bytes.fetch_add(value_bytes, Relaxed);
        let reached = replies.values.iter().flatten().count();
        worker.counters().count_lookups(reached.saturating_sub(replies.misses), replies.misses);
    }
    let values = if fits { Ok(replies.values) } else { Err(Refusal::Overflow(value_bytes)) };
    (
        Answered {
            values,
            value_bytes,
            held_at_start: replies.held_at_start,
            servers: replies.servers,
        },
        replies.waits,
    )
}

/// A small value that waits for another query would keep the whole buffer that it was received in.
fn unshare(value: &mut Reply) {
    if let Reply::Bulk(string) = value
        && string.len() < WAITING_VALUE_BYTES_MIN
    {
        *string = Bytes::copy_from_slice(string);
    }
}
