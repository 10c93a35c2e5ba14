//! Has servers vouch that the gateway's users are current.
//!
//! A change of users is confirmed only once two servers of every cell have its map. So whoever has a map as late as
//! those of any two servers of one cell has every confirmed change. The coordinator plays no part.
//!
//! Invariant: a gateway judges by no rules that were replaced more than [`LAPSE`] ago. One that has heard of no user
//! has no rules, and asks only at its start, or once a server has refused it for that reason.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use huddle_base::Time;
use huddle_client::Client;
use huddle_client::peer_calls::REQUEST_ID;
use huddle_net::clock;
use huddle_wire::control::{Control, Notice};
use huddle_wire::{Map, ServerId};
use tokio::time::sleep;

use crate::gateway::Gateway;

/// How long the servers' word counts. Guessed: longer than a search for two others when one has fallen silent.
const LAPSE: Duration = Duration::from_secs(5);
/// How old their word may be before they are asked again. Derived: a connection that is idle for 2 s is closed.
const RENEWAL: Duration = Duration::from_secs(1);
/// The pause between two looks, or two searches. Guessed.
const PAUSE: Duration = Duration::from_millis(100);
/// The most cells that one search asks. Guessed.
const SEARCHED_CELLS_MAX: usize = 8;

pub struct Vouching<'a> {
    gateway: &'a Gateway,
    client: &'a Client,
    /// The servers that vouched last, which are asked again until they fail to.
    witnesses: Vec<ServerId>,
    /// When they were asked.
    vouched_at: Option<Time>,
    /// Where the next search begins among the cells, so that gateways spread over all.
    turn: usize,
}

impl<'a> Vouching<'a> {
    /// Asks once, and gives the gateway its first users. A seed's map may be of any age.
    pub async fn begin(gateway: &'a Gateway, client: &'a Client) -> Self {
        let turn = getrandom::u32().unwrap_or(0) as usize;
        let mut this = Self { gateway, client, witnesses: Vec::new(), vouched_at: None, turn };
        this.ask(client.map()).await;
        client.user_news().judge_by(gateway.passwords.known.map().as_deref());
        this
    }

    /// Keeps the users current, for as long as the process lives.
    pub async fn keep_on(mut self) {
        let (known, news) = (&self.gateway.passwords.known, self.client.user_news());
        let latest = || known.map().expect("the first question has left one");
        known.trusts_a_seed.store(self.vouched_at.is_none() && !self.has_rules(&latest()), SeqCst);
        loop {
            sleep(PAUSE).await;
            let map = latest();
            if !self.has_rules(&map) {
                news.judge_by(Some(&map));
                known.set_lapse(None);
                known.trusts_a_seed.fetch_and(self.vouched_at.is_none(), SeqCst);
                if !known.trusts_a_seed.load(SeqCst) {
                    self.vouched_at = Some(clock::now());
                }
            } else {
                if known.trusts_a_seed.swap(false, SeqCst) {
                    news.hear(map.version);
                }
                // Whatever was let in without rules fails meanwhile.
                if news.are_ignored() {
                    self.vouched_at = None;
                    known.set_lapse(Some(Time::ZERO));
                    sleep(2 * PAUSE).await;
                }
                news.judge_by(None);
            }
            if self.vouched_at.is_none_or(|at| clock::now() >= at + RENEWAL) {
                self.ask(map).await;
            }
        }
    }

    fn has_rules(&self, map: &Map) -> bool {
        !map.service.users.is_empty() || self.client.user_news().outdates(map)
    }

    async fn ask(&mut self, mut map: Arc<Map>) {
        let (began, held, client) = (clock::now(), map.clone(), self.client);
        let asked = self.choose(&held).into_iter();
        let mut answers = FuturesUnordered::from_iter(asked.map(|id| map_of(client, &held, id)));
        let mut heard = BTreeSet::new();
        while let Some(answer) = answers.next().await {
            let Some((server, own)) = answer else { continue };
            map = std::cmp::max_by_key(map, own, |it| (it.generation(), it.version));
            heard.insert(server);
            if let Some(pair) = two_of_one_cell(&map, &heard) {
                (self.witnesses, self.vouched_at) = (pair, Some(began));
                break;
            }
        }
        let lapse = self.vouched_at.map_or(Time::ZERO, |at| at + LAPSE);
        let (known, lapse) = (&self.gateway.passwords.known, self.has_rules(&map).then_some(lapse));
        // The first users must not count for a moment unvouched, nor earlier ones by these servers' word.
        if known.map().is_none() {
            known.set_lapse(lapse);
        }
        self.gateway.learn_service(map);
        known.set_lapse(lapse);
    }

    fn choose(&mut self, map: &Map) -> Vec<ServerId> {
        if !self.witnesses.is_empty() {
            return std::mem::take(&mut self.witnesses);
        }
        let mut cells = Vec::from_iter(map.live_cells().map(|(_, cell)| cell.seats.servers));
        self.turn = (self.turn + SEARCHED_CELLS_MAX) % cells.len().max(1);
        cells.rotate_left(self.turn);
        cells.into_iter().take(SEARCHED_CELLS_MAX).flatten().collect()
    }
}

/// A map that is at least as late as the server's. One that hasn't caught up may have an old disk, and doesn't count.
async fn map_of(client: &Client, held: &Arc<Map>, id: ServerId) -> Option<(ServerId, Arc<Map>)> {
    let server = held.server(id)?;
    let ask = async |question| client.ask_server(server, &question).await.ok();
    let Notice::Status { status, .. } = ask(Control::GetStatus { id: REQUEST_ID }).await? else {
        return None;
    };
    status.cell.filter(|cell| cell.ready)?;
    if status.map_version <= held.version {
        return Some((id, held.clone()));
    }
    let Notice::Map(map) = ask(Control::GetMap { known_version: 0 }).await? else { return None };
    Some((id, map))
}

fn two_of_one_cell(map: &Map, heard: &BTreeSet<ServerId>) -> Option<Vec<ServerId>> {
    let seats = map.live_cells().map(|(_, cell)| cell.seats.servers);
    let mut among =
        seats.map(|all| Vec::from_iter(all.into_iter().filter(|it| heard.contains(it))));
    among.find(|servers| servers.len() >= 2)
}
