//! Notices a swap of databases for a user who may not ask `INFO`: keys of one turn up in another.
//!
//! It can't see a swap of two databases that have the same keys. A scan misses no key in that.

use std::collections::BTreeMap;

use anyhow::ensure;
use bytes::Bytes;
use redis::{Value, cmd};

use super::history::Upheaval;
use super::source::Source;

/// Guessed: few enough to be looked up several times a second.
const KEYS_MAX: usize = 32;

/// For each database, some keys that no other has.
pub struct Landmarks(BTreeMap<usize, Vec<Bytes>>);

impl Landmarks {
    pub fn find(source: &mut Source, only: Option<usize>) -> anyhow::Result<Self> {
        let databases = source.databases(only)?.into_iter();
        let all = databases.map(|(number, _)| Ok((number, choose(source, number)?)));
        all.collect::<anyhow::Result<_>>().map(Self)
    }

    pub fn check(&mut self, source: &mut Source) -> anyhow::Result<()> {
        for (&number, keys) in &mut self.0 {
            let gone = absent(source, number, keys)?;
            if !gone.is_empty() {
                for other in others(source, number) {
                    ensure!(absent(source, other, &gone)? == gone, Upheaval::Swapped);
                }
                *keys = choose(source, number)?;
            }
        }
        Ok(())
    }
}

fn choose(source: &mut Source, number: usize) -> anyhow::Result<Vec<Bytes>> {
    let (_, mut keys) = source.list(number, 0)?;
    for other in others(source, number) {
        keys = absent(source, other, &keys)?;
    }
    keys.truncate(KEYS_MAX);
    Ok(keys)
}

/// None for a user who is kept to one database.
fn others(source: &mut Source, number: usize) -> Vec<usize> {
    let all = source.databases(None).unwrap_or_default();
    all.into_iter().map(|it| it.0).filter(|&it| it != number).collect()
}

fn absent(source: &mut Source, number: usize, keys: &[Bytes]) -> anyhow::Result<Vec<Bytes>> {
    source.select(number)?;
    let commands = keys.iter().map(|key| cmd("EXISTS").arg(&key[..]).to_owned());
    let found = keys.iter().zip(source.connection().pipeline(commands)?);
    Ok(found.filter(|it| it.1 == Value::Int(0)).map(|it| it.0.clone()).collect())
}
