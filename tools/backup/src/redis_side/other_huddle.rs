//! Whether another Huddle has kept what an export gave it. Its `INFO` shows neither a flush nor a recovery.

use std::sync::Mutex;

use anyhow::{Context, ensure};
use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_launch::{convert, error_code};
use redis::cmd;

use super::layout::Layout;
use super::memory::Memory;
use super::source::Source;
use crate::clock::Clock;

/// A flush takes the first keys too, so later ones add little. Guessed.
const SAMPLES_MAX: usize = 1 << 12;
/// A key that expires so soon may be gone by the other cluster's clocks. Guessed.
const EXPIRY_MARGIN_MILLIS: i64 = 60_000;

pub struct OtherHuddle {
    generation: Option<serde_json::Value>,
    /// For each database, the key of each page that lives longest.
    samples: Mutex<[Vec<(UnixMillis, Bytes)>; 16]>,
}

impl OtherHuddle {
    pub fn find(layout: &Layout) -> anyhow::Result<Option<Self>> {
        let source = layout.connect_unchanged(0)?;
        if !Memory::ask(source.connection())?.is_some_and(|it| it.is_of_huddle) {
            return Ok(None);
        }
        Ok(Some(Self { generation: generation(&source)?, samples: Mutex::default() }))
    }

    /// Each of these keys is there already, or is about to be written, with this expiry.
    pub fn note(&self, database: usize, keys: Vec<(Option<UnixMillis>, Bytes)>) {
        let ends = keys.iter().map(|(at, key)| (at.unwrap_or(UnixMillis::NEVER), key));
        let samples = &mut self.samples.lock().expect("no thread panics")[database];
        let last = ends.max().filter(|_| samples.len() < SAMPLES_MAX);
        samples.extend(last.map(|(end, key)| (end, Bytes::copy_from_slice(key))));
    }

    pub fn check(&self, layout: &Layout, clock: Clock) -> anyhow::Result<()> {
        let source = layout.connect_unchanged(0)?;
        let soon = UnixMillis(clock.earliest().0 + EXPIRY_MARGIN_MILLIS);
        for (database, samples) in self.samples.lock().expect("no thread panics").iter().enumerate()
        {
            let keys = Vec::from_iter(samples.iter().filter(|it| it.0 > soon).map(|it| &it.1[..]));
            if !keys.is_empty() {
                source.connection().call::<()>(cmd("SELECT").arg(database))?;
                let found: usize = source.connection().call(cmd("EXISTS").arg(&keys))?;
                ensure!(found == keys.len(), "keys have gone from it meanwhile, as in a flush");
            }
        }
        ensure!(generation(&source)? == self.generation, "it was recovered meanwhile");
        Ok(())
    }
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
