//! `FLUSHDB` and `FLUSHALL`, which stop once their client may have left.
//!
//! A flush lists each page afresh, so one that went on would delete what was written long after its call.
//! Only a byte would show whether a client that has finished sending still listens, and no byte of the reply
//! is known before the end. So a slow flush stops at the end of its input, and reads on to see that.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use huddle_client::{Error, Flush};

use crate::chunk::Chunk;
use crate::outlet::{Link, Outlet, Presence};

const STOPPED: &str = "some keys may be left: a slow flush stops once its client has finished \
    sending, so keep the connection open until the reply";

pub async fn run(
    chunk: &Chunk<'_>,
    mut flush: Flush<'_>,
    outlet: &mut Outlet<'_, impl Link>,
) -> Result<(), Error> {
    while reading_on(chunk, outlet, flush.find_keys()).await? {
        let may_have_left = || matches!(outlet.presence(), Presence::Finished | Presence::Gone);
        if outlet.has_ended || outlet.is_slow() && may_have_left() {
            return Err(Error::Unknown(STOPPED.into()));
        }
        reading_on(chunk, outlet, flush.delete_some()).await?;
    }
    Ok(())
}

/// Awaits `work`. The input's end can only arrive once there is room for all that comes before it.
async fn reading_on<T>(
    chunk: &Chunk<'_>,
    outlet: &mut Outlet<'_, impl Link>,
    work: impl Future<Output = T>,
) -> T {
    let (mut work, mut has_room) = (pin!(work), true);
    poll_fn(|context| {
        let result = work.as_mut().poll(context);
        while has_room && let Poll::Ready(input_bytes) = outlet.poll_read(context) {
            // Queued steps may keep the buffer that the input had before.
            has_room = chunk.reservation.set(chunk.other_bytes + input_bytes);
        }
        result
    })
    .await
}
