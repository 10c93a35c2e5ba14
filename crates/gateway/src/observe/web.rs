//! The gateway's HTTP port.
//!
//! `/health` and `/ready` are open to all. Anything that says more is for a user who may run `INFO`,
//! and who logs in with a bearer token.
//!
//! The page and its files say nothing of the cluster, and a browser can't send a
//! token for them, so a client that hasn't logged in gets the page too, marked as refused, and it
//! asks for the password. Without a password, loopback is the only guard, so a request must also
//! be addressed to this machine by a name that no web page can have.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use huddle_net::Listener;
use huddle_net::http::{self, Request, Response};
use huddle_redis::Login;
use huddle_wire::coordination::Overview;
use serde_json::json;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::history::History;
use super::{Status, metrics};
use crate::gateway::Gateway;

/// How often the history gains a point, and the most often that servers are asked for the page.
/// Guessed.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How often the coordinator is asked about moves while nobody has the page open. Guessed.
const UNWATCHED_INTERVAL: Duration = Duration::from_secs(5);
/// A scrape uses an older status the larger the cluster is. Derived: with a gateway for each server, a
/// server is then asked at most ten times a second.
const STATUS_AGE_PER_SERVER: Duration = Duration::from_millis(100);
/// Guessed: many round trips.
const SCRAPE_WAIT: Duration = Duration::from_millis(200);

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
    /// When the last status came. Held while the next is fetched, so viewers share one.
    status_came: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Seen {
    history: History,
    /// None if the coordinator didn't answer the last time.
    overview: Option<Overview>,
    status: Option<Status>,
}

/// Serves for ever.
pub async fn serve(listener: Listener, gateway: Arc<Gateway>) {
    let site = Arc::new(Site { gateway, seen: Mutex::default(), status_came: Default::default() });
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
            let Seen { history, overview, .. } = &mut *self.seen();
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
            _ => self.answer_guarded(request).await,
        }
    }

    async fn answer_guarded(self: Arc<Self>, request: Request) -> Response {
        let passwords = &self.gateway.passwords;
        let is_operator = passwords.operator.as_ref().is_some_and(|it| request.bears(it));
        let is_sure = is_operator || passwords.known.are_users_current();
        let has_users = passwords.known.users_version() > 0;
        let user = passwords.user_of(request.token());
        let may_run = |command| {
            let allows = |it: &Login| it.access.iter().all(|it| it.check_command(command).is_ok());
            is_operator || user.as_deref().is_some_and(allows)
        };
        match &*request.path {
            "/" => Response {
                status: if may_run("info") { 200 } else { 401 },
                content_type: "text/html; charset=utf-8",
                body: PAGE.into(),
            },
            _ if !is_operator && !has_users && may_run("info") => {
                Response::text(503, "not connected to the cluster")
            }
            _ if !may_run("info") => Response::unauthorized(),
            "/metrics" => self.metrics().await,
            "/dashboard.json" => self.dashboard(is_sure && may_run("huddle.hotkeys")).await,
            _ => Response::text(404, "there is /, /metrics, /health and /ready"),
        }
    }

    fn is_misaddressed(&self, request: &Request) -> bool {
        let args = &self.gateway.args;
        let relies_on_loopback = args.password_file.is_none() && !args.insecure;
        relies_on_loopback && !request.is_addressed_to(args.http.as_deref().unwrap_or_default())
    }

    /// A scrape doesn't wait long for a status, so one that is slow to come shows in the next.
    async fn metrics(self: Arc<Self>) -> Response {
        let (site, servers) =
            (self.clone(), self.seen().status.as_ref().map_or(0, |it| it.servers.len()));
        let age_max = REFRESH_INTERVAL.max(STATUS_AGE_PER_SERVER * servers as u32);
        _ = timeout(SCRAPE_WAIT, tokio::spawn(async move { site.refresh(age_max).await })).await;
        let Seen { overview, status, .. } = &*self.seen();
        let accounts = overview.as_ref().map(|it| (it.moved_total, it.accounts));
        let mut registry = metrics::registry(&self.gateway, accounts);
        status.iter().for_each(|status| metrics::register_health(&mut registry, status));
        Response::metrics(&registry)
    }

    async fn refresh(&self, age_max: Duration) {
        let mut came = self.status_came.lock().await;
        if let Some(client) = self.gateway.clients[0].get()
            && came.is_none_or(|came| came.elapsed() >= age_max)
        {
            let cluster = huddle_admin::status(client, &self.gateway.move_counts).await;
            self.seen().overview.clone_from(&cluster.overview);
            self.seen().status = Some(Status::new(cluster, &self.gateway.background_counters()));
            *came = Some(Instant::now());
        }
    }

    async fn dashboard(&self, names_keys: bool) -> Response {
        let Some(client) = self.gateway.clients[0].get() else {
            return Response::text(503, "not connected to the cluster");
        };
        self.refresh(REFRESH_INTERVAL).await;
        let Seen { history, status, .. } = &*self.seen();
        let body = json!({
            "cluster": client.cluster(),
            "gateway": self.gateway.args.listen,
            "version": env!("CARGO_PKG_VERSION"),
            "status": status,
            "history": history,
            "shared": if names_keys { self.gateway.sharing.most_shared() } else { Vec::new() },
        });
        Response { status: 200, content_type: "application/json", body: body.to_string().into() }
    }
}
