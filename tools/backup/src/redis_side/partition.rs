//! Which of a Redis Cluster's slots share a node, as one node sees it. It names no nodes, so all of
//! them give the same answer, and a failover doesn't change it.

use anyhow::{Context, bail, ensure};
use huddle_launch::{convert, error_code};
use huddle_wire::redis_cluster::redis_slot;
use redis::cmd;
use xxhash_rust::xxh3::xxh3_64;

use super::address::Address;
use super::nodes::{self, HALF_MOVED, SLOTS};
use super::source::Source;

pub struct Partition {
    pub digest: u64,
    /// How many nodes have slots.
    pub parts: usize,
    /// The first slot of the node that was asked, if it has any.
    pub own: Option<usize>,
}

#[derive(Clone, PartialEq)]
enum Owner {
    Itself,
    Other(String),
    Nobody,
}

impl Partition {
    /// `source` must be a node of a cluster.
    pub fn ask(source: &Source, address: &Address) -> anyhow::Result<Self> {
        let owners = match nodes::list(source, address) {
            Ok((primaries, _)) => listed(&primaries)?,
            Err(refusal) => redirected(source).context(refusal)?,
        };
        let mut firsts: Vec<usize> = Vec::new();
        let mut first_of = |slot: usize| {
            firsts.iter().copied().find(|&it| owners[it] == owners[slot]).unwrap_or_else(|| {
                firsts.push(slot);
                slot
            })
        };
        let shape = Vec::from_iter((0..SLOTS).flat_map(|it| (first_of(it) as u16).to_le_bytes()));
        Ok(Self {
            digest: xxh3_64(&shape),
            parts: firsts.iter().filter(|&&it| owners[it] != Owner::Nobody).count(),
            own: owners.iter().position(|it| *it == Owner::Itself),
        })
    }
}

fn listed(primaries: &[nodes::Primary]) -> anyhow::Result<Vec<Owner>> {
    let mut owners = vec![Owner::Nobody; SLOTS];
    for primary in primaries {
        ensure!(primary.recipients().next().is_none(), HALF_MOVED);
        let owner =
            if primary.is_myself { Owner::Itself } else { Owner::Other(primary.id.clone()) };
        primary.own_slots().for_each(|slot| owners[slot] = owner.clone());
    }
    Ok(owners)
}

/// For a user who may not list the nodes: where a read of a key of each slot is sent.
fn redirected(source: &Source) -> anyhow::Result<Vec<Owner>> {
    let (mut keys, mut candidates) = (vec![None; SLOTS], (0u32..).map(|it| format!("huddle:{it}")));
    for slot in 0..SLOTS {
        while keys[slot].is_none() {
            let key = candidates.next().expect("every slot has many");
            let place = usize::from(redis_slot(key.as_bytes()));
            keys[place].get_or_insert(key);
        }
    }
    let replies =
        source.connection().pipeline(keys.iter().map(|it| cmd("TYPE").arg(it).clone()))?;
    let owner = |reply| {
        let code = error_code(&reply).map(str::to_owned);
        Ok(match (convert::<()>(reply), code.as_deref()) {
            (Ok(()), _) => Owner::Itself,
            (Err(error), Some("MOVED")) => {
                Owner::Other(error.to_string().rsplit(' ').next().unwrap_or_default().to_owned())
            }
            (_, Some("CLUSTERDOWN")) => Owner::Nobody,
            (_, Some("ASK")) => bail!(HALF_MOVED),
            (Err(error), _) => return Err(error),
        })
    };
    replies.into_iter().map(owner).collect()
}
