//! `FLUSHDB` and `FLUSHALL`, which stop once their client may have left.
//!
//! A proxy can hide that, so a flush never deletes what was written long after its call.
//! Only a byte would show whether a client that has finished sending still listens, and no byte of the reply
//! is known before the end. So a slow flush stops at the end of its input, and reads on to see that.
//! It also stops if it can't read that far, and has TCP look for a machine that has vanished.

use huddle_client::{Error, Flush};
use huddle_commands::Reply;
use huddle_redis::Task;
use huddle_redis::table::TaskKind;
use huddle_redis::tasks::check_flush;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use super::presence::{Presence, Probing};
use super::socket::{SLOW, Socket};
use crate::tasks::{Done, Setting, describe};

const STOPPED: &str = "some keys may be left: a slow flush stops once its client has finished \
    sending, so keep the connection open until the reply";
const BLIND: &str = "some keys may be left: a slow flush stops once more commands follow it than \
    the gateway reads ahead, so wait for its reply before sending those";

/// With `SYNC` or `ASYNC` alike, the reply waits until the keys are gone.
pub async fn run(
    task: &Task,
    setting: &Setting<'_>,
    socket: &mut Socket<'_, impl AsyncRead + AsyncWrite + Unpin>,
    other_bytes: usize,
) -> Done {
    if let Err(error) = check_flush(&task.words) {
        return Reply::Error(error).into();
    }
    let client = match setting.client(task).await {
        Ok(client) => client,
        Err(error) => return Reply::Error(describe(&error)).into(),
    };
    let flush = if task.kind == TaskKind::FlushAll {
        client.begin_flush_all()
    } else {
        client.begin_flush()
    };
    let mut flush = flush.sparing_later_writes();
    socket.set_probing(Probing::Quick);
    socket.watches_for_end = true;
    let result = delete_all(&mut flush, setting, socket, other_bytes).await;
    socket.watches_for_end = false;
    socket.set_probing(Probing::Usual);
    let reply = result.map(|()| Reply::OK).map_err(|error| describe(&error));
    Done { unknown: flush.take_unknown().into_iter().collect(), ..Done::from(Reply::from(reply)) }
}

async fn delete_all(
    flush: &mut Flush<'_>,
    setting: &Setting<'_>,
    socket: &mut Socket<'_, impl AsyncRead + AsyncWrite + Unpin>,
    other_bytes: usize,
) -> Result<(), Error> {
    let (began, holding) = (Instant::now(), setting.holding);
    let too_long = |reason| Error::Unknown(format!("some keys may be left: {reason}"));
    while socket.attend(setting.bound(flush.find_keys(), too_long), holding, other_bytes).await? {
        match socket.presence() {
            Presence::Gone => return Err(Error::Unknown(STOPPED.into())),
            _ if began.elapsed() < SLOW => {}
            Presence::Finished => return Err(Error::Unknown(STOPPED.into())),
            Presence::Hidden if !socket.has_room_for_input() && !socket.client_resends => {
                return Err(Error::Unknown(BLIND.into()));
            }
            Presence::Hidden | Presence::Present => {}
        }
        socket.attend(flush.delete_some(), holding, other_bytes).await?;
    }
    Ok(())
}
