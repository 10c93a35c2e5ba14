//! Sending a batch's queries, and keeping their values within the gateway's memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use huddle_base::{SeededSet, Time};
use huddle_client::{Client, Error, Found, Questions, Replies};
use huddle_commands::Reply;
use huddle_commands::dump::record_call;
use huddle_net::clock;
use huddle_redis::resp::encoded_bytes;
use huddle_redis::{Answered, Asked, Refusal, Values, Waves};
use huddle_wire::framed::framed_bytes;
use huddle_wire::item::unshare;
use huddle_wire::step::Action;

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
    /// These three are as in its batch.
    pub is_medley: bool,
    pub keys_at_once: usize,
    pub ends_by: Time,
}

/// A query that has ended, before its values have been given room.
struct Ended {
    answered: Answered,
    cost: Cost,
    /// The router holds one value for a key that is read again and again, but the replies repeat it.
    sent_bytes: usize,
    too_large: bool,
    hits: usize,
    misses: usize,
}

pub async fn ask(
    worker: &Worker,
    client: Result<Client, Error>,
    mut queries: Vec<Asked>,
    room: Room<'_>,
    cost: &mut Cost,
) -> Vec<Answered> {
    let all_bytes = AtomicUsize::new(0);
    let mut count = |(answered, own): (Answered, Cost)| {
        cost.add(own);
        answered
    };
    if queries.len() == 1 {
        return vec![count(ask_one(worker, &client, queries.remove(0), &room, &all_bytes).await)];
    }
    let ask = async |asked| {
        let (mut answered, cost) = ask_one(worker, &client, asked, &room, &all_bytes).await;
        answered.values.iter_mut().for_each(unshare_all);
        (answered, cost)
    };
    let mut waves = Waves::new(clock::now(), queries, room.keys_at_once, room.ends_by);
    while let Some(wave) = waves.next(clock::now()) {
        waves.take(join_all(wave.into_iter().map(ask)).await.into_iter().map(&mut count));
    }
    waves.finish()
}

async fn ask_one(
    worker: &Worker,
    client: &Result<Client, Error>,
    asked: Asked,
    room: &Room<'_>,
    all_bytes: &AtomicUsize,
) -> (Answered, Cost) {
    let began = clock::now();
    worker.gateway.sharing.observe_query(asked.keys(), began);
    let bytes_max = if room.can_be_cut { SHARED_VALUE_BYTES_MAX } else { usize::MAX };
    let result = match (client, asked) {
        (Err(error), _) => Err(error.clone()),
        (Ok(client), Asked::Strings(keys)) => {
            client.query_strings(keys, room.is_medley, bytes_max).await.map(Ended::from)
        }
        (Ok(client), Asked::Cells(keys)) => client
            .query_replies(Questions::Cells(keys.into()), room.is_medley, bytes_max)
            .await
            .map(Ended::from),
        (Ok(client), Asked::Steps(steps)) => {
            let record = Action::Call(record_call());
            let items = Vec::from_iter((0..steps.len()).filter(|&it| steps[it].action == record));
            let asking = client.query_replies(Questions::Steps(steps), room.is_medley, bytes_max);
            asking.await.map(|replies| Ended::of_steps(replies, &items))
        }
    };
    let fanout = result.as_ref().map_or(0, |it| it.answered.servers.len() as u32);
    worker.observe_query(fanout, clock::now() - began);
    let Ended { mut answered, cost, sent_bytes, too_large, hits, misses } = match result {
        Ok(ended) => ended,
        Err(error) => return (refusal(&error).into(), Cost::default()),
    };
    worker.counters().count_try(cost.requests, cost.servers_waited_for);
    let (reply_bytes_max, mut value_bytes) =
        (worker.gateway.reply_bytes_max(), answered.value_bytes.max(sent_bytes));
    // The queries of one snapshot share the limit.
    let earlier_bytes = if room.can_be_cut { 0 } else { all_bytes.load(Relaxed) };
    let may_fit = !too_large && earlier_bytes + sent_bytes <= bytes_max.min(reply_bytes_max);
    if may_fit {
        // A list takes more than that only until it is written.
        value_bytes = value_bytes.min(reply_bytes_max);
    }
    let needed_bytes = room.work_bytes + all_bytes.load(Relaxed) + value_bytes;
    if may_fit && room.holding.try_raise(room.holding.at_most(needed_bytes)) {
        all_bytes.fetch_add(value_bytes, Relaxed);
        worker.counters().count_lookups(hits, misses);
    } else {
        answered.values = Err(Refusal::Overflow(value_bytes));
    }
    (Answered { value_bytes, ..answered }, cost)
}

impl From<huddle_client::Answered> for Ended {
    fn from(strings: huddle_client::Answered) -> Self {
        let huddle_client::Answered {
            found,
            blocks,
            servers,
            requests,
            servers_waited_for,
            value_bytes,
            dating,
            waits,
            too_large,
            ..
        } = strings;
        let cost = Cost { fanout: servers.len(), requests, servers_waited_for, waits };
        let (mut sent_bytes, mut misses, mut unreached) = (0, 0, 0);
        for found in &found {
            sent_bytes += match found {
                Found::Framed { span, .. } => span.framed().len(),
                Found::Value(value) => framed_bytes(value.len()),
                _ => framed_bytes(0),
            };
            misses += usize::from(matches!(found, Found::Absent(_)));
            unreached += usize::from(matches!(found, Found::Unreachable));
        }
        let hits = found.len() - misses - unreached;
        let values = Ok(Values::Strings(found.into_iter(), blocks));
        let answered = Answered { values, value_bytes, dating, servers };
        Self { answered, cost, sent_bytes, too_large, hits, misses }
    }
}

impl Ended {
    /// The values at `items` are for joins, and aren't sent as they are. So each counts once, however many share it.
    fn of_steps(replies: Replies, items: &[usize]) -> Self {
        let mut counted = SeededSet::default();
        let is_repeat =
            |it: &&Reply| matches!(it, Reply::Bulk(item) if !counted.insert(item.as_ptr().addr()));
        let items = items.iter().filter_map(|&place| replies.values.get(place)?.as_ref());
        let repeated_bytes: usize = items.filter(is_repeat).map(encoded_bytes).sum();
        let ended = Self::from(replies);
        Self { sent_bytes: ended.sent_bytes - repeated_bytes, ..ended }
    }
}

impl From<Replies> for Ended {
    fn from(replies: Replies) -> Self {
        let Replies {
            values,
            misses,
            servers,
            requests,
            servers_waited_for,
            too_large,
            value_bytes,
            dating,
            waits,
        } = replies;
        let cost = Cost { fanout: servers.len(), requests, servers_waited_for, waits };
        let sent_bytes = values.iter().flatten().map(encoded_bytes).sum();
        let hits = values.iter().flatten().count().saturating_sub(misses);
        let answered = Answered { values: Ok(values.into()), value_bytes, dating, servers };
        Self { answered, cost, sent_bytes, too_large, hits, misses }
    }
}

/// A small value that waits for another query would keep the whole buffer that it was received in.
fn unshare_all(values: &mut Values) {
    match values {
        Values::Strings(_, blocks) => blocks.iter_mut().for_each(unshare),
        Values::Replies(replies) => {
            for reply in replies.as_mut_slice() {
                if let Some(Reply::Bulk(string)) = reply {
                    unshare(string);
                }
            }
        }
    }
}
