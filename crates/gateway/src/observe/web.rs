//! The gateway's HTTP port.
//!
//! `/health` and `/ready` are open to all. With a password, anything that says more needs it as a
//! bearer token. The page and its files say nothing of the cluster, and a browser can't send a
//! token for them, so a client that hasn't logged in gets the page too, marked as refused, and it
//! asks for the password. Without a password, loopback is the only guard, so a request must also
//! be addressed to this machine by a name that no web page can have.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use huddle_net::Listener;
use huddle_net::http::{self, Request, Response};
use huddle_wire::coordination::Overview;
use serde_json::json;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::history::History;
use super::{Status, metrics};
use crate::gateway::Gateway;
use huddle_redis::Right;

/// How often the history gains a point, and the most often that servers are asked for the page.
/// Guessed.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How often the coordinator is asked about moves while nobody has the page open. Guessed.
const UNWATCHED_INTERVAL: Duration = Duration::from_secs(5);

const PAGE: &str = include_str!("dashboard/index.html");
const FILES: [(&str, &str, &str); 4] = [
    ("/dashboard.css", "text/css", include_str!("dashboard/dashboard.css")),
    ("/dashboard.js", "text/javascript", include_str!("dashboard/dashboard.js")),
    ("/chart.js", "text/javascript", include_str!("dashboard/chart.js")),
    ("/format.js", "text/javascript", include_str!("dashboard/format.js")),
];

struct Site {
    gateway: Arc<Gateway>,
    seen: Mutex<Seen>,
    /// The last status and when it came. Held while the next is fetched, so viewers share one.
    status: tokio::sync::Mutex<Option<(Instant, Status)>>,
}

#[derive(Default)]
struct Seen {
    history: History,
    /// None if the coordinator didn't answer the last time.
    overview: Option<Overview>,
}

/// Serves for ever.
pub async fn serve(listener: Listener, gateway: Arc<Gateway>) {
    let site = Arc::new(Site { gateway, seen: Mutex::default(), status: Default::default() });
    let served = site.clone();
    let requests = http::serve(listener, move |request| served.clone().answer(request));
    tokio::join!(requests, site.record_history(), site.follow_coordinator());
}

impl Site {
    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("no holder of the lock panics")
    }

    async fn record_history(&self) {
        let mut ticks = interval(REFRESH_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let Seen { history, overview } = &mut *self.seen();
            let moves = overview.as_ref().map(|overview| overview.moved_last_minute);
            self.gateway.sharing.pace(history.record(&self.gateway, moves));
        }
    }

    async fn follow_coordinator(&self) {
        let client = self.gateway.clients[0].wait().await;
        loop {
            let overview = huddle_admin::overview(client).await;
            self.seen().overview = overview;
            sleep(UNWATCHED_INTERVAL).await;
        }
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let right = self.gateway.passwords.right(|password| request.bears(password));
        if let Some(&(_, content_type, text)) = FILES.iter().find(|file| file.0 == request.path) {
            return Response { status: 200, content_type, body: text.into() };
        }
        match &*request.path {
            "/health" => Response::text(200, "ok"),
            "/ready" if self.gateway.is_ready() => Response::text(200, "ready"),
            "/ready" => Response::text(503, "not connected to the cluster"),
            _ if self.is_misaddressed(&request) => {
                Response::text(403, "without a password, use localhost or an IP address")
            }
            "/" => Response {
                status: if right == Right::Unauthenticated { 401 } else { 200 },
                content_type: "text/html; charset=utf-8",
                body: PAGE.into(),
            },
            _ if right == Right::Unauthenticated => Response::unauthorized(),
            "/metrics" => {
                let cluster = self.seen().overview.as_ref().map(|it| (it.moved_total, it.accounts));
                Response::metrics(&metrics::registry(&self.gateway, cluster))
            }
            "/dashboard.json" => self.dashboard().await,
            _ => Response::text(404, "there is /, /metrics, /health and /ready"),
        }
    }

    fn is_misaddressed(&self, request: &Request) -> bool {
        let args = &self.gateway.args;
        let relies_on_loopback = args.password_file.is_none() && !args.insecure;
        relies_on_loopback && !request.is_addressed_to(args.http.as_deref().unwrap_or_default())
    }

    async fn dashboard(&self) -> Response {
        let Some(client) = self.gateway.clients[0].get() else {
            return Response::text(503, "not connected to the cluster");
        };
        let mut status = self.status.lock().await;
        if status.as_ref().is_none_or(|(came, _)| came.elapsed() >= REFRESH_INTERVAL) {
            let cluster = huddle_admin::status(client, &self.gateway.move_counts).await;
            self.seen().overview.clone_from(&cluster.overview);
            *status = Some((Instant::now(), Status::new(cluster)));
        }
        let body = json!({
            "cluster": client.cluster(),
            "gateway": self.gateway.args.listen,
            "version": env!("CARGO_PKG_VERSION"),
            "status": status.as_ref().map(|(_, status)| status),
            "history": self.seen().history,
            "shared": self.gateway.sharing.most_shared(),
        });
        Response { status: 200, content_type: "application/json", body: body.to_string().into() }
    }
}
