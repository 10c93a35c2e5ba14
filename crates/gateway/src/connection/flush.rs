//! `FLUSHDB` and `FLUSHALL`, which don't begin once their client may have left.
//!
//! Only a byte would show whether a client that has finished sending still listens, and no byte of the reply
//! is known before the end. So a flush that has waited long for its cells stops at the end of its input, and reads on to
//! see that. It also stops if it can't read that far, and has TCP look for a machine that has vanished.

use futures_util::FutureExt;
use huddle_client::{Error, Flush};
use huddle_commands::Reply;
use huddle_redis::table::TaskKind;
use huddle_redis::tasks::check_flush;
use huddle_redis::{Right, Task};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use super::presence::{Presence, Probing};
use super::socket::{SLOW, Socket};
use crate::tasks::{Done, Setting, describe};

const STOPPED: &str = "some keys may be left: a flush that is slow to begin stops once its client \
    has finished sending, so keep the connection open until the reply";
const BLIND: &str = "some keys may be left: a flush that is slow to begin stops once more commands \
    follow it than the gateway reads ahead, so wait for its reply before sending those";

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
    // It is logged before it can delete anything, since its gateway or its connection may not see its end.
    log(task, setting, "a flush begins", None);
    let done = flush(task, setting, socket, other_bytes).await;
    match &done.reply {
        Reply::Error(error) => log(task, setting, "a flush failed", Some(error)),
        _ => log(task, setting, "a flush ended", None),
    }
    done
}

fn log(task: &Task, setting: &Setting<'_>, event: &str, error: Option<&huddle_commands::Error>) {
    let settings = &task.settings;
    let database = match task.kind {
        TaskKind::FlushAll => "all".into(),
        _ => task.database().number().to_string(),
    };
    let has_operator_password = settings.login.is_none() && settings.right == Right::Operator;
    tracing::warn!(
        %database,
        user = settings.user(),
        has_operator_password,
        by = %setting.record.remote,
        client_name = settings.name.as_ref().map(|it| display(it.escape_ascii())),
        error = error.map(display),
        "{event}"
    );
}

async fn flush(
    task: &Task,
    setting: &Setting<'_>,
    socket: &mut Socket<'_, impl AsyncRead + AsyncWrite + Unpin>,
    other_bytes: usize,
) -> Done {
    socket.set_probing(Probing::Quick);
    socket.watches_for_end = true;
    let prepared = prepare(task, setting, socket, other_bytes).await;
    socket.watches_for_end = false;
    socket.set_probing(Probing::Usual);
    let flush = match prepared {
        Ok(flush) => flush,
        Err(error) => return Reply::Error(describe(&error)).into(),
    };
    let deleting = async {
        flush.mark().await?;
        flush.finish().await
    };
    let too_long = |reason| Error::Unknown(format!("some keys may be left: {reason}"));
    match socket.attend(setting.bound(deleting, too_long), setting.holding, other_bytes).await {
        Ok(()) => Reply::OK.into(),
        Err(error) => {
            let unknown = matches!(error, Error::Unknown(_)).then(|| flush.settle().boxed());
            Done { unknown: Vec::from_iter(unknown), ..Reply::Error(describe(&error)).into() }
        }
    }
}

async fn prepare(
    task: &Task,
    setting: &Setting<'_>,
    socket: &mut Socket<'_, impl AsyncRead + AsyncWrite + Unpin>,
    other_bytes: usize,
) -> Result<Flush, Error> {
    let preparing = async {
        let client = setting.client(task).await?;
        match task.kind {
            TaskKind::FlushAll => client.prepare_flush_all().await,
            _ => client.prepare_flush().await,
        }
    };
    let (began, preparing) = (Instant::now(), setting.bound(preparing, Error::Unavailable));
    let flush = socket.attend(preparing, setting.holding, other_bytes).await?;
    match socket.presence() {
        Presence::Gone => Err(Error::Unknown(STOPPED.into())),
        _ if began.elapsed() < SLOW => Ok(flush),
        Presence::Finished => Err(Error::Unknown(STOPPED.into())),
        Presence::Hidden if !socket.has_room_for_input() && !socket.client_resends => {
            Err(Error::Unknown(BLIND.into()))
        }
        Presence::Hidden | Presence::Present => Ok(flush),
    }
}
