//! The names of the keys that an export has left in its target, so that it can look for each at its end.
//!
//! There are many ways to empty a Redis, and its `INFO` shows only some. Another Huddle's shows none.

use std::io::{Read, Seek, Write};
use std::sync::Mutex;

use anyhow::{Context, ensure};
use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_launch::convert;
use redis::cmd;
use tempfile::SpooledTempFile;

use crate::clock::SKEW_MILLIS_MAX;
use crate::link::Link;
use crate::named::Named;
use crate::redis_side::{Layout, Sources};

/// Beyond this much, they go to a file in `$TMPDIR`. Guessed: a few million keys.
const MEMORY_BYTES_MAX: usize = 64 << 20;
/// The keys that are looked for at once. Guessed.
const BATCH_KEYS: usize = 1000;

pub struct Receipts(Mutex<SpooledTempFile>);

#[derive(serde::Serialize, serde::Deserialize)]
struct Batch {
    node: usize,
    database: usize,
    keys: Vec<(Bytes, Option<UnixMillis>)>,
}

impl Receipts {
    pub fn new() -> Self {
        Self(Mutex::new(SpooledTempFile::new(MEMORY_BYTES_MAX)))
    }

    /// The node must have each of these keys until its expiry.
    pub fn add(
        &self,
        node: usize,
        database: usize,
        keys: &[(Bytes, Option<UnixMillis>)],
    ) -> anyhow::Result<()> {
        for keys in keys.chunks(BATCH_KEYS) {
            let batch = postcard::to_stdvec(&Batch { node, database, keys: keys.to_vec() })?;
            let framed = [&(batch.len() as u32).to_le_bytes()[..], &batch].concat();
            let kept = self.0.lock().expect("no thread panics").write_all(&framed);
            kept.context("can't keep the keys' names in $TMPDIR")?;
        }
        Ok(())
    }

    /// Fails if the target lacks any key that can't have expired.
    pub fn check(&self, layout: &Layout, link: &mut Link) -> anyhow::Result<()> {
        let file = &mut *self.0.lock().expect("no thread panics");
        let (end, mut sources, mut gone) =
            (file.stream_position()?, Sources::default(), Named::default());
        file.rewind()?;
        while file.stream_position()? < end {
            let Batch { node, database, keys } = read_batch(file)?;
            let source = sources.of(layout, node)?;
            source.select(database)?;
            let questions = keys.iter().map(|(key, _)| cmd("EXISTS").arg(&key[..]).to_owned());
            let replies = source.connection().pipeline(questions)?;
            let latest = link.clock()?.latest().plus(SKEW_MILLIS_MAX);
            for ((key, expiry), reply) in keys.iter().zip(replies) {
                if !convert::<bool>(reply)? && expiry.is_none_or(|at| at > latest) {
                    gone.add(database, key);
                }
            }
        }
        ensure!(gone.count == 0, "{gone} have gone from Redis meanwhile, as if it was flushed");
        Ok(())
    }
}

fn read_batch(file: &mut impl Read) -> anyhow::Result<Batch> {
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    let mut batch = vec![0; u32::from_le_bytes(length) as usize];
    file.read_exact(&mut batch)?;
    Ok(postcard::from_bytes(&batch)?)
}
