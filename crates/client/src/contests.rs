//! Stops a client that was given no cluster id, while two clusters claim the coordinator's hosts.
//!
//! It may have found the wrong one, such as a second that `huddle init` founded on emptied machines.
//! The hosts learn of that only when the first cluster's servers return. So the client keeps an idle
//! connection to each, which names no id. A host that is contested hangs up, and refuses the next call.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_router::Common;
use huddle_wire::control::Notice;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::dialer::Dialer;
use crate::{Error, lock};

/// How long it waits after a call that failed. Guessed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long it waits after a connection has ended. Guessed: just so that it never spins.
const RECALL_DELAY: Duration = Duration::from_millis(10);
/// How often it calls anew even so: the seat may have moved, or the machine have gone without a
/// word. Guessed.
const CONNECTION_SPAN: Duration = Duration::from_secs(30);

/// What the last call to the holder of one of the coordinator's seats came to.
#[derive(Clone, Copy, Default, PartialEq)]
enum Call {
    #[default]
    Failed,
    Accepted,
    Contested,
}

#[derive(Default)]
struct Verdict {
    last_calls: Mutex<[Call; 3]>,
    is_contested: AtomicBool,
}

impl Verdict {
    /// Returns whether that seat's call before ended otherwise.
    fn note(&self, seat: usize, call: Call) -> bool {
        let mut calls = lock(&self.last_calls);
        let is_news = std::mem::replace(&mut calls[seat], call) != call;
        // A host that has died can't take its word back, so the others' counts. Silence changes nothing.
        if *calls != [Call::Failed; 3] {
            self.is_contested.store(calls.contains(&Call::Contested), Ordering::Relaxed);
        }
        is_news
    }
}

/// The watch ends when this is dropped.
#[derive(Default)]
pub(crate) struct Contests {
    verdict: Arc<Verdict>,
    watches: JoinSet<()>,
}

impl Contests {
    pub fn watch(&mut self, dialer: &Dialer, common: &Arc<Common>) {
        for seat in 0..3 {
            self.watches.spawn(watch(seat, dialer.clone(), common.clone(), self.verdict.clone()));
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.verdict.is_contested.load(Ordering::Relaxed) {
            let reason = "two clusters claim these servers, and no cluster id was given";
            return Err(Error::Unavailable(reason.into()));
        }
        Ok(())
    }
}

async fn watch(seat: usize, dialer: Dialer, common: Arc<Common>, verdict: Arc<Verdict>) {
    let refusal = huddle_net::contested_in(dialer.cluster_id);
    loop {
        let map = common.map();
        let Some(host) = map.server(map.coordinator.servers[seat]) else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        match dialer.dial_without_id(host).await {
            Ok(mut connection) => {
                verdict.note(seat, Call::Accepted);
                _ = timeout(CONNECTION_SPAN, connection.reader.receive::<Notice>()).await;
                sleep(RECALL_DELAY).await;
            }
            Err(error) => {
                // A server of another cluster may be contested too, and by this very one.
                if !error.to_string().contains(&refusal) {
                    verdict.note(seat, Call::Failed);
                } else if verdict.note(seat, Call::Contested) {
                    tracing::warn!(address = host.peer_address, %error, "serving nothing");
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
