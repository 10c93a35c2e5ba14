//! Plain blocking commands to a gateway or a Redis server, for everything that isn't measured.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;

use crate::target::resp::{self, Token};

const TIMEOUT: Duration = Duration::from_secs(15);

/// Something that speaks the Redis protocol.
#[derive(Clone)]
pub struct Endpoint {
    /// `HOST:PORT`.
    pub address: String,
    /// Sent with `AUTH` on every connection.
    pub password: Option<Vec<u8>>,
}

/// A cluster's running totals.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// Items moved.
    pub moves: u64,
    /// Items served, by each server that answered.
    pub items_served: BTreeMap<u32, u64>,
    /// Likewise, pings, their answers, and the messages of checks.
    pub keyless_messages: BTreeMap<u32, u64>,
    /// Likewise, new copies in its bundles.
    pub copies: BTreeMap<u32, u64>,
    /// Likewise, those that were revoked.
    pub revocations: BTreeMap<u32, u64>,
    /// What all bundles take now.
    pub bundle_bytes: u64,
}

impl Usage {
    /// A server that has restarted counts from its restart.
    pub(crate) fn since(&self, before: &Self) -> Self {
        let rise = |now: &BTreeMap<u32, u64>, before: &BTreeMap<u32, u64>| {
            BTreeMap::from_iter(now.iter().filter_map(|(&server, &now)| {
                Some((server, now.checked_sub(*before.get(&server)?).unwrap_or(now)))
            }))
        };
        Self {
            moves: self.moves.saturating_sub(before.moves),
            items_served: rise(&self.items_served, &before.items_served),
            keyless_messages: rise(&self.keyless_messages, &before.keyless_messages),
            copies: rise(&self.copies, &before.copies),
            revocations: rise(&self.revocations, &before.revocations),
            bundle_bytes: self.bundle_bytes,
        }
    }
}

/// A gateway's answer to `HUDDLE.CLUSTER`.
#[derive(Deserialize)]
pub struct Cluster {
    pub seeds: Vec<String>,
    pub cluster_id: String,
}

/// The parts of a gateway's answer to `HUDDLE.STATUS` that are used here.
#[derive(Deserialize)]
pub struct Status {
    pub moves: u64,
    pub servers: Vec<ServerStatus>,
}

#[derive(Deserialize)]
pub struct ServerStatus {
    pub id: u32,
    pub cell: Option<u16>,
    pub up: bool,
    pub items_served: Option<u64>,
    pub pings: Option<u64>,
    pub check_messages: Option<u64>,
    #[serde(default)]
    pub bundles: huddle_wire::bundles::BundleCounts,
}

impl Endpoint {
    /// Connects, and logs in if there is a password.
    pub(crate) fn open(&self) -> anyhow::Result<TcpStream> {
        self.open_within(TIMEOUT)
    }

    /// The same, with another limit on each wait.
    pub(crate) fn open_within(&self, timeout: Duration) -> anyhow::Result<TcpStream> {
        let connect = || {
            let address = self.address.to_socket_addrs()?.next().context("no such host")?;
            let mut stream = TcpStream::connect_timeout(&address, timeout)?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(timeout))?;
            if let Some(password) = &self.password {
                call(&mut stream, &[b"AUTH", password])?;
            }
            anyhow::Ok(stream)
        };
        connect().with_context(|| format!("cannot connect to {}", self.address))
    }

    pub(crate) fn cluster(&self) -> anyhow::Result<Cluster> {
        Ok(serde_json::from_str(&call(&mut self.open()?, &[b"HUDDLE.CLUSTER"])?)?)
    }

    pub(crate) fn status(&self) -> anyhow::Result<Status> {
        Ok(serde_json::from_str(&call(&mut self.open()?, &[b"HUDDLE.STATUS"])?)?)
    }

    /// Asks a gateway for its cluster's totals.
    pub fn usage(&self) -> anyhow::Result<Usage> {
        let Status { moves, servers } = self.status()?;
        let up = servers.iter().filter(|server| server.up && server.cell.is_some());
        let keyless = up.clone().filter_map(|it| Some((it.id, 2 * it.pings? + it.check_messages?)));
        let served = up.clone().filter_map(|server| Some((server.id, server.items_served?)));
        Ok(Usage {
            moves,
            items_served: served.collect(),
            keyless_messages: keyless.collect(),
            copies: up.clone().map(|it| (it.id, it.bundles.pushed)).collect(),
            revocations: up.clone().map(|it| (it.id, it.bundles.revoked)).collect(),
            bundle_bytes: up.map(|it| it.bundles.bytes).sum(),
        })
    }

    pub(crate) fn set_move_budget(&self, items_per_minute: u64) -> anyhow::Result<()> {
        let budget = items_per_minute.to_string();
        call(&mut self.open()?, &[b"HUDDLE.ADMIN", b"BUDGET", budget.as_bytes()]).map(drop)
    }

    /// How many keys a Redis server has found.
    pub(crate) fn redis_hits(&self) -> anyhow::Result<u64> {
        let info = call(&mut self.open()?, &[b"INFO", b"stats"])?;
        let hits = info.lines().find_map(|line| line.strip_prefix("keyspace_hits:"));
        Ok(hits.context("no keyspace_hits in INFO")?.parse()?)
    }
}

/// Sends a command whose reply is one string or number.
pub fn call(stream: &mut TcpStream, words: &[&[u8]]) -> anyhow::Result<String> {
    let mut buffer = Vec::new();
    resp::put_command(&mut buffer, words[0], words[1..].iter().copied());
    stream.write_all(&buffer)?;
    buffer.clear();
    let mut chunk = vec![0; 64 << 10];
    loop {
        let count = stream.read(&mut chunk)?;
        ensure!(count > 0, "the connection was closed");
        buffer.extend_from_slice(&chunk[..count]);
        match resp::next_token(&buffer)?.map(|(token, _)| token) {
            None => {}
            Some(Token::Bulk(Some(text)) | Token::Simple(text)) => {
                return Ok(String::from_utf8_lossy(text).into_owned());
            }
            Some(Token::Integer(number)) => return Ok(number.to_string()),
            Some(Token::Error(text)) => bail!("{}", text.escape_ascii()),
            Some(Token::Array(_) | Token::Bulk(None)) => bail!("an unexpected kind of reply"),
        }
    }
}
