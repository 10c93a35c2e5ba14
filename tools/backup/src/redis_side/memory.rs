//! How near a Redis is to evicting keys, by what `INFO` says.

use anyhow::Context;
use huddle_launch::convert;
use redis::{InfoDict, cmd};

use super::kept_alive::KeptAlive;

#[derive(Clone, Copy)]
pub struct Memory {
    /// What it can take before it evicts. Its clients' buffers count too.
    pub room_bytes: u64,
    /// The keys that it has ever evicted.
    pub evicted: u64,
    /// Another Huddle counts no evictions, and no reader causes any. With a policy, it promises no room.
    pub is_of_huddle: bool,
}

impl Memory {
    /// None if `INFO` is refused.
    pub fn ask(connection: &KeptAlive) -> anyhow::Result<Option<Self>> {
        let Ok(info) = convert::<InfoDict>(connection.pipeline([cmd("INFO")])?.remove(0)) else {
            return Ok(None);
        };
        let number = |name| info.get::<u64>(name).with_context(|| format!("INFO lacks {name}"));
        let refuses = info.get("maxmemory_policy") == Some("noeviction".to_owned());
        if info.contains_key(&"huddle_version") {
            let room_bytes = if refuses { u64::MAX } else { 0 };
            return Ok(Some(Self { room_bytes, evicted: 0, is_of_huddle: true }));
        }
        Ok(Some(match info.get::<u64>("maxmemory").filter(|&limit| limit > 0 && !refuses) {
            Some(limit) => Self {
                room_bytes: limit.saturating_sub(number("used_memory")?),
                evicted: number("evicted_keys")?,
                is_of_huddle: false,
            },
            None => Self {
                room_bytes: u64::MAX,
                evicted: info.get("evicted_keys").unwrap_or(0),
                is_of_huddle: false,
            },
        }))
    }
}
