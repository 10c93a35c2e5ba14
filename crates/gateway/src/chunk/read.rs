//! Sending one query, and keeping its values within the gateway's memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use huddle_client::{Asked, Client, Database, Error, ItemError, ServerId, Value, Waits};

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
    /// Whether some key was left out, because it is in doubt.
    pub has_doubts: bool,
}

/// Which limit a query's values broke.
#[derive(Clone, Copy, Debug)]
pub enum Overflow {
    /// The router's, or the query's own.
    Query,
    /// The gateway's budget, which needs room for this much.
    Gateway { value_bytes: usize },
}

impl Answers {
    /// A query's reads of one key share a limit. Those that passed it might fit alone, so they count as
    /// unavailable, which a client may try again.
    pub fn withhold_crowded_out(&mut self) {
        for value in self.values.as_mut_slice() {
            if value.take_if(|it| *it == Value::Error(ItemError::ResultsTooLarge)).is_some() {
                self.error = Some(Error::TooLarge { fanout: self.servers.len() as u32 });
            }
        }
    }

    /// For values that wait for another part of their chunk, which may take a deadline.
    pub fn unshare(&mut self) {
        self.values.as_mut_slice().iter_mut().flatten().for_each(Value::unshare);
    }
}

/// `chunk_bytes` adds up the values of all the queries of a chunk.
pub async fn send(
    chunk: &Chunk<'_>,
    client: &Result<Client, Error>,
    database: Database,
    Query { number, mut asked }: Query,
    value_bytes_max: usize,
    chunk_bytes: &AtomicUsize,
) -> Answers {
    let (gateway, key_count, started) =
        (&chunk.worker.gateway, asked.keys().count(), Instant::now());
    gateway.sharing.observe_query(asked.keys(), huddle_net::clock::now());
    let in_doubt = leave_out_doubted(chunk, database, &mut asked);
    let has_doubts = in_doubt.contains(&true);
    let failed = |error, servers, overflow| {
        let values = vec![None; key_count].into_iter();
        let (waits, error) = (Waits::default(), Some(error));
        Answers { number, servers, waits, values, error, overflow, has_doubts }
    };
    let result =
        async { client.as_ref().map_err(Error::clone)?.query_each(asked, value_bytes_max).await }
            .await;
    let fanout = result.as_ref().map_or(0, |each| each.servers.len() as u32);
    chunk.worker.observe_query(fanout, started.elapsed());
    let mut each = match result {
        Ok(each) if each.too_large => {
            return failed(Error::TooLarge { fanout }, each.servers, Some(Overflow::Query));
        }
        Ok(each) => each,
        Err(error) => return failed(error, Vec::new(), None),
    };

    let (mut value_bytes, mut misses, mut overflow) = (0, 0, None);
    for value in each.values.iter().flatten() {
        value_bytes += value.memory_bytes();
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
    chunk
        .worker
        .counters()
        .count_lookups(each.values.iter().flatten().count() as u64 - misses, misses);
    if has_doubts {
        let mut values = each.values.into_iter();
        let value = |is_in_doubt: bool| if is_in_doubt { None } else { values.next().flatten() };
        each.values = in_doubt.into_iter().map(value).collect();
    }
    Answers {
        number,
        servers: each.servers,
        waits: each.waits,
        values: each.values.into_iter(),
        error: None,
        overflow,
        has_doubts,
    }
}

/// Says of each key whether it was left out, or says nothing if no key is in doubt.
fn leave_out_doubted(chunk: &Chunk<'_>, database: Database, asked: &mut Asked) -> Vec<bool> {
    if !chunk.setbacks.has_doubts() {
        return Vec::new();
    }
    let in_doubt: Vec<_> =
        asked.keys().map(|key| chunk.setbacks.is_in_doubt(database, key)).collect();
    let mut rest = in_doubt.iter();
    let mut is_kept = || rest.next() == Some(&false);
    match asked {
        Asked::Strings(keys) | Asked::Cells(keys) => keys.retain(|_| is_kept()),
        Asked::Projections(asked) => asked.retain(|_| is_kept()),
    }
    in_doubt
}
