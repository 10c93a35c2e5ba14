//! Sending one query, and keeping its values within the gateway's memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use huddle_client::{Client, Error, ItemError, ServerId, Value, Waits};

use super::Chunk;
use super::plan::Query;

/// The end of a query.
pub struct Answers {
    /// As in [`Query`].
    pub number: u64,
    /// The distinct servers that it contacted, failed or not.
    pub servers: Vec<ServerId>,
    pub waits: Waits,
    /// Those that no command has taken yet. None for a key that couldn't be reached.
    pub values: std::vec::IntoIter<Option<Value>>,
    /// Why it has no values at all.
    pub error: Option<Error>,
    pub overflow: Option<Overflow>,
}

/// Which limit a query's values broke.
#[derive(Clone, Copy, Debug)]
pub enum Overflow {
    /// The router's, or the query's own.
    Query,
    /// The gateway's budget, which needs room for this much.
    Gateway { value_bytes: usize },
}

/// `chunk_bytes` adds up the values of all the queries of a chunk.
pub async fn send(
    chunk: &Chunk<'_>,
    client: &Result<Client, Error>,
    Query { number, asked }: Query,
    value_bytes_max: usize,
    chunk_bytes: &AtomicUsize,
) -> Answers {
    let (gateway, key_count, started) =
        (&chunk.worker.gateway, asked.keys().count(), Instant::now());
    gateway.sharing.observe_query(asked.keys(), huddle_net::clock::now());
    let failed = |error, servers, overflow| {
        let values = vec![None; key_count].into_iter();
        Answers { number, servers, waits: Waits::default(), values, error: Some(error), overflow }
    };
    let result =
        async { client.as_ref().map_err(Error::clone)?.query_each(asked, value_bytes_max).await }
            .await;
    let fanout = result.as_ref().map_or(0, |each| each.servers.len() as u32);
    chunk.worker.observe_query(fanout, started.elapsed());
    let each = match result {
        Ok(each) if each.too_large => {
            return failed(Error::TooLarge { fanout }, each.servers, Some(Overflow::Query));
        }
        Ok(each) => each,
        Err(error) => return failed(error, Vec::new(), None),
    };

    let (mut value_bytes, mut misses, mut overflow) = (0, 0, None);
    for value in each.values.iter().flatten() {
        value_bytes += value.size_bytes();
        match value {
            Value::Absent => misses += 1,
            Value::Error(ItemError::ResultsTooLarge) => overflow = Some(Overflow::Query),
            _ => {}
        }
    }
    let all_bytes = chunk_bytes.fetch_add(value_bytes, Relaxed) + value_bytes;
    if !chunk.reservation.try_raise_to(chunk.other_bytes + all_bytes) {
        chunk_bytes.fetch_sub(value_bytes, Relaxed);
        return failed(
            Error::TooLarge { fanout },
            each.servers,
            Some(Overflow::Gateway { value_bytes }),
        );
    }
    chunk.worker.counters().count_lookups(key_count as u64 - misses, misses);
    Answers {
        number,
        servers: each.servers,
        waits: each.waits,
        values: each.values.into_iter(),
        error: None,
        overflow,
    }
}
