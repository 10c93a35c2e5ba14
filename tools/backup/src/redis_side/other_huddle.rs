//! A Huddle in the place of a Redis. Its `INFO` shows no recovery, and it may be the tool's own cluster.

use anyhow::{Context, ensure};
use huddle_launch::{convert, error_code};
use redis::{InfoDict, cmd};

use super::layout::Layout;
use super::memory::Memory;
use super::source::Source;

pub struct OtherHuddle {
    generation: Option<serde_json::Value>,
}

impl OtherHuddle {
    pub fn find(layout: &Layout) -> anyhow::Result<Option<Self>> {
        let source = layout.connect_unchanged(0)?;
        if !Memory::ask(source.connection())?.is_some_and(|it| it.is_of_huddle) {
            return Ok(None);
        }
        Ok(Some(Self { generation: generation(&source)? }))
    }

    pub fn check_not_recovered(&self, layout: &Layout) -> anyhow::Result<()> {
        let now = generation(&layout.connect_unchanged(0)?)?;
        ensure!(now == self.generation, "it was recovered meanwhile");
        Ok(())
    }
}

/// Whether `source` is a Huddle. It fails if that is the cluster with `own_id`, as once a gateway has
/// taken over Redis's name or port: every key would seem to be on both sides.
pub fn is_at(source: &Source, own_id: &str) -> anyhow::Result<bool> {
    let reply = source.connection().pipeline([cmd("INFO").arg("server")])?.remove(0);
    let Ok(info) = convert::<InfoDict>(reply) else { return Ok(false) };
    ensure!(
        info.get::<String>("huddle_cluster_id").is_none_or(|id| id != own_id),
        "it is no Redis, but a gateway of the same cluster as --gateway"
    );
    Ok(info.contains_key(&"huddle_version"))
}

/// None if the user may not ask. The first command brings the gateway's map up to date.
fn generation(source: &Source) -> anyhow::Result<Option<serde_json::Value>> {
    let commands = [cmd("HUDDLE.CLUSTER").arg("GENERATION").clone(), cmd("HUDDLE.CLUSTER")];
    let mut replies = source.connection().pipeline(commands)?;
    ensure!(error_code(&replies[0]) != Some("UNAVAILABLE"), "none of its cells answers");
    let Ok(text) = convert::<String>(replies.remove(1)) else { return Ok(None) };
    let identity: serde_json::Value = serde_json::from_str(&text).context("a bad identity")?;
    Ok(identity.get("generation").cloned())
}
