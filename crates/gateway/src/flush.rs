//! `FLUSHDB` and `FLUSHALL`, which stop once their client may have left.
//!
//! A flush lists each page afresh, so one that went on would delete what was written long after its call.
//! Only a byte would show whether a client that has finished sending still listens, and no byte of the reply
//! is known before the end. So a slow flush stops at the end of its input, and reads on to see that.
//! It also stops if it can't read that far, and has TCP look for a machine that has vanished.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use huddle_client::{Error, Flush};

use crate::chunk::Chunk;
use crate::outlet::{Link, Outlet, Presence, Probing};
use crate::silence::Silence;

const STOPPED: &str = "some keys may be left: a slow flush stops once its client has finished \
    sending, so keep the connection open until the reply";
const BLIND: &str = "some keys may be left: a slow flush stops once more commands follow it than \
    the gateway reads ahead, so wait for its reply before sending those";

pub async fn run(
    chunk: &Chunk<'_>,
    flush: Flush<'_>,
    silence: Silence,
    outlet: &mut Outlet<'_, impl Link>,
) -> Result<(), Error> {
    outlet.set_probing(Probing::Quick);
    let result = delete_all(chunk, flush, silence, outlet).await;
    outlet.set_probing(Probing::Usual);
    result
}

async fn delete_all(
    chunk: &Chunk<'_>,
    mut flush: Flush<'_>,
    silence: Silence,
    outlet: &mut Outlet<'_, impl Link>,
) -> Result<(), Error> {
    let too_long = |reason| Error::Unknown(format!("some keys may be left: {reason}"));
    while reading_on(chunk, outlet, silence.bound(flush.find_keys(), too_long)).await? {
        let may_have_left = || matches!(outlet.presence(), Presence::Finished | Presence::Gone);
        if outlet.has_ended || outlet.is_slow() && may_have_left() {
            return Err(Error::Unknown(STOPPED.into()));
        }
        if outlet.is_slow() && outlet.is_blind() {
            return Err(Error::Unknown(BLIND.into()));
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
