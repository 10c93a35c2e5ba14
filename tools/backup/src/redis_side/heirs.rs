//! Whether another server has taken a single Redis's place.
//!
//! A Sentinel promotes a replica at once, and tells the old primary only seconds later, or never if it
//! can't reach it. So that one's own word doesn't count: its replicas and its Sentinels are asked.
//! A user who may not ask them can't tell, and so is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use huddle_launch::{Connection, convert};
use redis::cmd;

use super::address::Address;
use super::history::History;
use super::kept_alive::KeptAlive;
use super::layout::Layout;

const SENTINELS_CHANNEL: &str = "__sentinel__:hello";
/// Derived: each Sentinel announces its view every two seconds.
const LISTENING_MAX: Duration = Duration::from_secs(3);
/// So long is the first of them waited for. Guessed: far longer than a busy machine holds one up.
const SILENCE_MAX: Duration = Duration::from_secs(15);
const LISTENING_PAUSE: Duration = Duration::from_millis(20);

const NOT_COUNTED: &str =
    "can't tell whether Sentinels watch this Redis: its user needs +pubsub|numsub";
const NOT_HEARD: &str = "can't tell whether Sentinels have replaced this Redis: its user needs \
    +subscribe +ping &__sentinel__:hello";
const SILENT: &str = "can't tell whether Sentinels have replaced this Redis: some listen on \
    __sentinel__:hello, but none has spoken. Mend or stop them, and run this again";
/// What the error says if a Redis doesn't know the user, or denies it `INFO`.
const REFUSALS: [&str; 3] = ["WRONGPASS", "ERR AUTH", "+info"];

type Place = (String, u16);

/// Every replica that a Redis was seen to have.
#[derive(Default)]
pub struct Heirs(BTreeSet<Place>);

impl Heirs {
    /// Fails before the work begins if [`Self::check`] would lack a right at its end.
    pub fn check_rights(layout: &Layout) -> anyhow::Result<()> {
        if !layout.is_cluster() {
            let mut connection = layout.entry.connect()?;
            if listen_to_sentinels(&mut connection)? > 0 {
                connection.call::<()>(&cmd("PING")).context(NOT_HEARD)?;
            }
        }
        Ok(())
    }

    pub fn note(&mut self, history: &History) {
        self.0.extend(history.replicas.iter().map(|it| it.place.clone()));
    }

    /// Fails unless the Redis at `address`, which has just given its `history`, is still the one in use.
    pub fn check(&self, address: &Address, history: &History) -> anyhow::Result<()> {
        let mut suspects = self.0.clone();
        for replica in history.replicas.iter().filter(|it| it.is_following) {
            suspects.remove(&replica.place);
        }
        let mut suspects = BTreeMap::from_iter(suspects.into_iter().map(|it| (it, true)));
        // This is usually the same server, under an address that may be of no use here. It is taken
        // for that if there has never been a failover, or if no Sentinel has taken its replicas away.
        if let Some((epoch, place)) = named_by_sentinels(&mut address.connect()?)? {
            let is_followed = history.replicas.iter().any(|it| it.is_following);
            suspects.entry(place).or_insert(epoch > 0 && !is_followed);
        }
        let (id, own) = (|it: &Option<(String, u64)>| it.clone().map(|it| it.0), &history.stream);
        for ((host, port), must_answer) in suspects {
            let other = address.at(&host, port);
            let (old, new) = (&address.host_and_port, &other.host_and_port);
            let ask = |connection| History::demand(&KeptAlive::new(connection));
            // One that refuses this user isn't the same server.
            let is_excused = |error: &anyhow::Error| {
                !must_answer && !REFUSALS.iter().any(|it| format!("{error:#}").contains(it))
            };
            let theirs = (other.connect_if_running().and_then(|it| it.map(ask).transpose()))
                .or_else(|error| if is_excused(&error) { Ok(None) } else { Err(error) })
                .with_context(|| format!("can't tell whether {new} has taken over from {old}"))?;
            let has_taken_over = |it: History| {
                id(&it.stream) != id(own) && (it.is_primary || id(&it.parent) == id(own))
            };
            ensure!(
                !theirs.is_some_and(has_taken_over),
                "Redis has failed over: {new} no longer follows {old}. Name the new primary"
            );
        }
        Ok(())
    }
}

/// Says how many watch this Redis, and subscribes to their channel if any do.
fn listen_to_sentinels(connection: &mut Connection) -> anyhow::Result<usize> {
    let counted = connection.call(cmd("PUBSUB").arg("NUMSUB").arg(SENTINELS_CHANNEL));
    let (_, sentinels): (String, usize) = counted.context(NOT_COUNTED)?;
    if sentinels > 0 {
        connection.call::<()>(cmd("SUBSCRIBE").arg(SENTINELS_CHANNEL)).context(NOT_HEARD)?;
    }
    Ok(sentinels)
}

/// The newest epoch among the Sentinels that watch this Redis, and its primary.
fn named_by_sentinels(connection: &mut Connection) -> anyhow::Result<Option<(u64, Place)>> {
    let sentinels = listen_to_sentinels(connection)?;
    let (mut views, started) = (BTreeMap::new(), Instant::now());
    while views.len() < sentinels && (views.is_empty() || started.elapsed() < LISTENING_MAX) {
        ensure!(started.elapsed() < SILENCE_MAX, SILENT);
        std::thread::sleep(LISTENING_PAUSE);
        let mut message: Vec<String> = connection.call(&cmd("PING"))?;
        while let [_, _, text] = &message[..] {
            if let [_, _, sentinel, _, _, host, port, epoch] = Vec::from_iter(text.split(','))[..]
                && let (Ok(epoch), Ok(port)) = (epoch.parse::<u64>(), port.parse())
            {
                views.insert(sentinel.to_owned(), (epoch, (host.to_owned(), port)));
            }
            message = convert(connection.receive()?)?;
        }
    }
    Ok(views.into_values().max())
}
