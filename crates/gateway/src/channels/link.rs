//! The gateway's one connection to the hub. It is made when a client first needs it.
//!
//! While certificates are being replaced, it keeps moving to a new connection, without a gap. So it has the new ones
//! at both ends by the time that the old ones are refused.
//!
//! Invariant: nothing is sent on a new link until the hub has ended the last one, so messages keep their order.

use std::collections::VecDeque;

use std::future::pending;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_ok;
use huddle_client::Client;
use huddle_net::{Connection, Security};
use huddle_wire::ServerEntry;
use huddle_wire::channels::{
    CHECK_INTERVAL, FromHub, HubAnswer, MESSAGE_BYTES_MAX, ToHub, may_hear_events,
};
use huddle_wire::control::{Control, Notice};
use tokio::sync::{Semaphore, SetOnce, oneshot};
use tokio::time::{sleep, timeout};

use super::{Channels, lock};

/// The pause before a host that doesn't lead is asked again. Guessed.
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// How often it moves, while it does. Guessed: an operator's steps are further apart.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// The most that its unanswered messages take. Derived: the hub ends a link for which 64 MiB wait, and 16 gateways may
/// publish at once.
const WINDOW_BYTES: usize = 2 * MESSAGE_BYTES_MAX;
const CHECK: ToHub = ToHub::Subscribe(Vec::new());

/// Runs for as long as the process lives.
pub async fn keep_linked(
    channels: &Channels,
    client: &SetOnce<Client>,
    security: &Security,
    patience: Duration,
) {
    // A search ends a little sooner than its first asker's wait, who then learns that nothing was sent.
    let (search_span, mut has_no_hub) = (patience - patience / 10, false);
    let mut greeting = CHECK;
    loop {
        while !has_no_hub && lock(&channels.state).unsent.is_empty() {
            channels.has_requests.notified().await;
        }
        let search = async { find_hub(client.wait().await, &greeting).await };
        let found = timeout(search_span, search).await.context("no host leads").flatten();
        let was_missing = std::mem::replace(&mut has_no_hub, found.is_err());
        channels.note_search(&mut lock(&channels.state), has_no_hub);
        let ended = match found {
            Ok(link) => {
                follow(channels, (client.wait().await, security), link, patience, &mut greeting)
                    .await
            }
            Err(error) => Err(error),
        };
        if !(was_missing && has_no_hub) {
            tracing::warn!(
                ?ended,
                "has no link to the coordinator's leader, and closes any subscribers"
            );
        }
        channels.start_over(has_no_hub);
    }
}

/// A connection to the hub, with the first answer on it.
struct Link {
    host: ServerEntry,
    connection: Connection,
    first: HubAnswer,
}

/// Ends once the hub has failed, has left its term, has been replaced, or has been silent for `patience`. It leaves the
/// `greeting` with which the next link must begin.
async fn follow(
    channels: &Channels,
    (client, security): (&Client, &Security),
    mut link: Link,
    patience: Duration,
    greeting: &mut ToHub,
) -> Result<()> {
    loop {
        let (host, term) = (link.host.clone(), link.first.term);
        *greeting = ToHub::EndLink { term, link: link.first.link };
        let successor = async {
            sleep(RENEWAL_INTERVAL).await;
            while !security.is_changing_authority() {
                sleep(RENEWAL_INTERVAL).await;
            }
            await_leader(client, host, &CHECK).await
        };
        link = tokio::select! {
            next = serve(channels, link, successor, patience) => next?,
            () = await_replacement(channels, client, term) => bail!("another host leads"),
        };
    }
}

/// A hub that is paused can't say that it has lost its term, so the other hosts are asked while it is silent.
async fn await_replacement(channels: &Channels, client: &Client, term: u64) {
    loop {
        sleep(SEARCH_PAUSE).await;
        if !channels.has_heard_within(CHECK_INTERVAL + SEARCH_PAUSE)
            && let Ok(Ok(found)) = timeout(CHECK_INTERVAL, find_hub(client, &CHECK)).await
            && found.first.term > term
        {
            return;
        }
    }
}

async fn find_hub(client: &Client, greeting: &ToHub) -> Result<Link> {
    let map = client.map();
    let hosts = map.coordinator.servers.into_iter().filter_map(|id| map.server(id).cloned());
    Ok(select_ok(hosts.map(|host| Box::pin(await_leader(client, host, greeting)))).await?.0)
}

async fn await_leader(client: &Client, host: ServerEntry, greeting: &ToHub) -> Result<Link> {
    let ask = async || {
        let mut connection = client.dial(host.clone()).await?;
        connection.writer.send(&Control::Channels(greeting.clone())).await.ok()?;
        match connection.reader.receive().await {
            Ok(Notice::Channels(FromHub::Answer(first))) => {
                Some(Link { host: host.clone(), connection, first })
            }
            _ => None,
        }
    };
    loop {
        match ask().await {
            Some(found) => return Ok(found),
            None => sleep(SEARCH_PAUSE).await,
        }
    }
}

/// Returns the `successor`, once the subscriptions have gone over to it.
async fn serve(
    channels: &Channels,
    Link { connection, first: HubAnswer { term, link: own_link, .. }, .. }: Link,
    successor: impl Future<Output = Result<Link>>,
    patience: Duration,
) -> Result<Link> {
    let (next, window) = (Mutex::new(None), Semaphore::new(WINDOW_BYTES));
    let renewing = async {
        *lock(&next) = Some(successor.await?);
        channels.has_requests.notify_one();
        pending().await
    };
    let (Connection { mut reader, mut writer, .. }, waiting) =
        (connection, Mutex::new(VecDeque::new()));
    let sending = async {
        loop {
            let ready = lock(&next).take();
            if let Some(link) = ready {
                let (asker, answer) = oneshot::channel();
                lock(&waiting).push_back((asker, None));
                timeout(patience, writer.send(&Control::Channels(ToHub::MoveTo(link.first.link))))
                    .await??;
                ensure!(
                    answer.await? == Some(link.first.clone()),
                    "the hub has lost the new connection"
                );
                return Ok(link);
            }
            // What waits for room stays there, so that it is known to be unsent if the link ends.
            let count = lock(&channels.state).unsent.len();
            for _ in 0..count {
                let bytes = message_bytes(&lock(&channels.state).unsent[0].0);
                let room = window.acquire_many(bytes.min(WINDOW_BYTES) as u32).await?;
                let (request, asker) =
                    lock(&channels.state).unsent.pop_front().expect("it was counted");
                lock(&waiting).push_back((asker, Some(room)));
                timeout(patience, writer.send(&Control::Channels(request))).await??;
            }
            if timeout(CHECK_INTERVAL, channels.has_requests.notified()).await.is_err() {
                drop(channels.ask(CHECK));
            }
        }
    };
    let receiving = async {
        loop {
            match timeout(CHECK_INTERVAL + patience, reader.receive()).await?? {
                Notice::Channels(FromHub::Delivery(publication, topics)) => {
                    channels.deliver(&publication, &topics)
                }
                Notice::Channels(FromHub::Answer(answer)) if answer.term == term => {
                    // The move isn't among the requests by whose numbers subscriptions begin and end.
                    if answer.link == own_link {
                        channels.note_answer();
                    }
                    _ = lock(&waiting).pop_front().map(|(asker, _)| asker.send(Some(answer)));
                }
                Notice::Channels(FromHub::EventsLost) => channels.close_hearers_if(may_hear_events),
                Notice::Channels(FromHub::AllWithheld) => channels.close_hearers_if(|_| true),
                Notice::Channels(FromHub::Turn(turn, era)) => channels.grant(turn, era),
                Notice::Channels(FromHub::Withheld(topics)) => channels.close_hearers(&topics),
                // A message leaves the hub only together with its answer.
                Notice::NotLeader { .. } => {
                    let unanswered = std::mem::take(&mut *lock(&waiting));
                    lock(&channels.state)
                        .unsent
                        .extend(unanswered.into_iter().map(|(asker, _)| (CHECK, asker)));
                    bail!("the coordinator has changed leaders")
                }
                _ => bail!("the hub has left its term"),
            }
        }
    };
    tokio::select! { ended = sending => ended, ended = receiving => ended, ended = renewing => ended }
}

fn message_bytes(request: &ToHub) -> usize {
    let ToHub::Publish(all, _) = request else { return 0 };
    all.iter().map(|it| it.message.len()).sum()
}
