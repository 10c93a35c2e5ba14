//! What a Redis says that it is. An import goes by that alone, and never by a lack of errors: a part
//! of a cluster, or a replica that has nothing yet, answers a scan just as a whole Redis does.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use huddle_launch::{Connection, convert};
use redis::{InfoDict, Value, cmd};

use super::address::Address;
use super::kept_alive::KeptAlive;

/// How long a replica may take to reach its primary's position. Guessed.
const CATCHING_UP_MAX: Duration = Duration::from_secs(10);
const CATCHING_UP_PAUSE: Duration = Duration::from_millis(50);
/// The longest chain of replicas that is followed. Guessed.
const REPLICAS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub is_cluster_node: bool,
    pub is_replica: bool,
}

impl Identity {
    /// `HELLO` needs no right. It came with Redis 6, and before that nobody could be denied `INFO`.
    pub fn ask(connection: &KeptAlive) -> anyhow::Result<Self> {
        let replies = connection.pipeline([&cmd("DBSIZE"), &*cmd("HELLO").arg(2), &cmd("INFO")])?;
        let [keys, hello, info] = replies.try_into().expect("each command has a reply");
        let hello: HashMap<String, Value> = convert(hello).unwrap_or_default();
        let info = InfoDict::new(&convert::<String>(info).unwrap_or_default());
        let field = |in_hello: &str, in_info: &str| match hello.get(in_hello) {
            Some(value) => convert::<String>(value.clone()).ok(),
            None => info.get(in_info),
        };
        match (field("mode", "redis_mode").as_deref(), field("role", "role").as_deref()) {
            (Some("sentinel"), _) => bail!("it is a Sentinel: name the primary that it watches"),
            // It wants a password, or is still loading its data.
            _ if let Err(error) = convert::<u64>(keys) => Err(error),
            (
                Some(mode @ ("standalone" | "cluster")),
                Some(role @ ("master" | "primary" | "replica" | "slave")),
            ) => Ok(Self {
                is_cluster_node: mode == "cluster",
                is_replica: matches!(role, "replica" | "slave"),
            }),
            _ => bail!(
                "neither HELLO nor INFO says whether it is a whole Redis, a node of a cluster or a \
                 replica. If it is a proxy, import from each Redis behind it"
            ),
        }
    }
}

/// Returns once the replica at `address` has every write that its primary had when this was called.
pub fn await_catching_up(address: &Address) -> anyhow::Result<()> {
    let caught_up = || {
        let (history, offset) = position_of_primary(address)?;
        let (mut replica, started) = (address.connect()?, Instant::now());
        loop {
            let own = replication(&mut replica)?;
            if own.get("master_link_status") == Some("up".to_owned())
                && own.get("master_replid").as_ref() == Some(&history)
                && own.get::<u64>("slave_repl_offset") >= Some(offset)
            {
                return Ok(());
            }
            ensure!(started.elapsed() < CATCHING_UP_MAX, "it lacks some of its primary's writes");
            std::thread::sleep(CATCHING_UP_PAUSE);
        }
    };
    caught_up().with_context(|| {
        let replica = &address.host_and_port;
        format!("{replica} is a replica that isn't shown to be up to date: import from its primary")
    })
}

fn position_of_primary(replica: &Address) -> anyhow::Result<(String, u64)> {
    let mut address = replica.clone();
    for _ in 0..=REPLICAS_MAX {
        let info = replication(&mut address.connect()?)?;
        let Some((host, port)) = info.get::<String>("master_host").zip(info.get("master_port"))
        else {
            let position = info.get("master_replid").zip(info.get("master_repl_offset"));
            return position.context("INFO doesn't give the primary's position");
        };
        address = address.at(&host, port);
    }
    bail!("its chain of replicas leads to no primary")
}

fn replication(connection: &mut Connection) -> anyhow::Result<InfoDict> {
    connection.call(cmd("INFO").arg("replication")).context("the user needs +info")
}
