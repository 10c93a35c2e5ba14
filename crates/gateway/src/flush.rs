//! `FLUSHDB` and `FLUSHALL`, which stop once their client has left.
//!
//! A flush lists each page afresh, so one that went on would delete what was written long after its call.
//! Only a byte shows whether a client still listens. So a slow flush whose client may have left sends the
//! start of its `OK` ahead. If it fails after that, the line is never ended, and the connection is closed.

use huddle_client::{Error, Flush};

use crate::outlet::{Link, Outlet, Presence};

const OK: &[u8] = b"+OK\r\n";

/// Carries it out. Gives the result to reply with, unless it has replied itself or nobody listens.
pub async fn run(
    mut flush: Flush<'_>,
    outlet: &mut Outlet<'_, impl Link>,
) -> Option<Result<(), Error>> {
    let (mut sent_bytes, mut known) = (0, Presence::Present);
    let result = async {
        while flush.find_keys().await? {
            if outlet.is_slow()
                && let presence = outlet.presence()
                && presence > known
            {
                outlet.outbox.encoded(&OK[sent_bytes..][..1]);
                (sent_bytes, known) = (sent_bytes + 1, presence);
                outlet.send();
                outlet.await_reset().await;
            }
            if outlet.has_ended {
                break;
            }
            flush.delete_some().await?;
        }
        Ok(())
    }
    .await;
    match result {
        _ if outlet.has_ended => {}
        result if sent_bytes == 0 => return Some(result),
        Ok(()) => outlet.outbox.encoded(&OK[sent_bytes..]),
        Err(error) => {
            let reason = format!(" UNKNOWN ({error})").replace(['\r', '\n'], " ");
            outlet.outbox.encoded(reason.as_bytes());
            outlet.has_ended = true;
        }
    }
    None
}
