//! Works out `SUNION` and its like on other threads than those that serve connections.
//!
//! Invariant: the joins that run take no more memory than two lanes have, but one alone always fits. Small ones have a
//! lane to themselves. One that is still waiting at its deadline is dropped.

use std::sync::Arc;

use huddle_commands::{Error, Join, Limit, Reply};
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, yield_now};

/// Items of this size aren't worth another thread. Guessed: they take about a millisecond.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// Guessed: two joins of half a million elements, and two of two million.
const SMALL_LANE_BYTES: usize = 128 << 20;
const LARGE_LANE_BYTES: usize = 512 << 20;
/// Guessed: more than a gateway usually has cores.
const SMALL_THREADS_MAX: usize = 16;

/// One permit is one byte.
pub struct JoinLanes {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Default for JoinLanes {
    fn default() -> Self {
        let [small, large] =
            [SMALL_LANE_BYTES, LARGE_LANE_BYTES].map(|it| Semaphore::new(it).into());
        Self { small, large }
    }
}

impl JoinLanes {
    pub async fn work_out(&self, join: Arc<Join>, reply_bytes_max: usize) -> Result<Reply, Error> {
        if join.item_bytes() > reply_bytes_max {
            return Err(Limit::JoinedItems.into());
        } else if join.item_bytes() <= INLINE_BYTES_MAX {
            yield_now().await;
            return Ok(join.run(reply_bytes_max));
        }
        let bytes =
            join.memory_bytes().clamp(SMALL_LANE_BYTES / SMALL_THREADS_MAX, LARGE_LANE_BYTES);
        let lane = if bytes <= SMALL_LANE_BYTES / 2 { &self.small } else { &self.large };
        let room = lane.clone().acquire_many_owned(bytes as u32).await;
        let running = spawn_blocking(move || (join.run(reply_bytes_max), room));
        Ok(running.await.map_err(|_| "ERR the gateway is stopping")?.0)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_util::FutureExt;
    use huddle_commands::{Command, dump, find};
    use huddle_wire::item::{Contents, Item};

    use super::*;

    /// It counts the members of so many sets of 100,000.
    fn join(sets: usize) -> Arc<Join> {
        let contents = Contents::Set((0..100_000).map(|it: u32| it.to_string().into()).collect());
        let item = Reply::bulk(dump::stored_of(&Item { contents, expires_at: None }));
        let words = [vec![sets.to_string().into()], vec![Bytes::from("k"); sets]].concat();
        let command =
            Command::new(find(b"sintercard").unwrap(), Default::default(), words).unwrap();
        Join { command, items: vec![item; sets] }.into()
    }

    #[tokio::test]
    async fn a_large_join_waits_for_room_and_holds_up_no_small_one() {
        let (lanes, count) = (JoinLanes::default(), Ok(Reply::Integer(100_000)));
        let others = lanes.large.acquire_many(LARGE_LANE_BYTES as u32).await;
        let mut large = Box::pin(lanes.work_out(join(6), usize::MAX));
        assert!(large.as_mut().now_or_never().is_none());
        assert_eq!(lanes.work_out(join(2), usize::MAX).await, count);
        drop(others);
        assert!(lanes.large.available_permits() < LARGE_LANE_BYTES);
        assert_eq!(large.await, count);
        assert_eq!(lanes.large.available_permits(), LARGE_LANE_BYTES);
    }
}
