//! Measures storage engines on values of 2 KB. See `journal/storage-engines.md`.
//!
//!     engines table huddle|lmdb|redb|fjall ITEMS
//!     engines log huddle|lmdb|lmdb-one-sync|redb|raft-engine|file LOGS
//!
//! One engine runs in each process, so that memory and threads are its own. Files go under `TMPDIR`.

mod logs;
mod tables;

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};

const VALUE_BYTES: usize = 2048;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let folder = tempfile::tempdir()?;
    match arguments.as_slice() {
        [job, engine, items] if job == "table" => {
            tables::measure(engine, folder.path(), items.parse()?)
        }
        [job, engine, logs] if job == "log" => logs::measure(engine, folder.path(), logs.parse()?),
        _ => bail!("usage: engines table|log ENGINE COUNT"),
    }
}

/// Bytes that don't compress.
fn random_value(random: &mut impl rand::Rng) -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES];
    random.fill_bytes(&mut value);
    value
}

/// The number after `name` in one of this process's files under `/proc`.
fn own_figure(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    text.lines()
        .find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
        .unwrap_or(0)
}

fn disk_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(children) => children.flatten().map(|child| disk_bytes(&child.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}

fn open_huddle(
    folder: &Path,
    on_progress: impl Fn() + Send + Sync + 'static,
) -> Result<huddle_store::Disk> {
    Ok(huddle_store::open(huddle_store::Options {
        folder: folder.to_owned(),
        table_bytes_max: 64 << 30,
        on_progress: std::sync::Arc::new(on_progress),
        on_failure: std::sync::Arc::new(|error| panic!("{error}")),
    })?)
}

type Lmdb = heed::Database<heed::types::Bytes, heed::types::Bytes>;

fn open_lmdb(folder: &Path, flags: heed::EnvFlags) -> Result<(heed::Env, Lmdb)> {
    // SAFETY: nothing else touches this new folder.
    let environment =
        unsafe { heed::EnvOpenOptions::new().map_size(256 << 30).flags(flags).open(folder)? };
    let mut transaction = environment.write_txn()?;
    let database = environment.create_database(&mut transaction, None)?;
    transaction.commit()?;
    Ok((environment, database))
}

const REDB_TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("pairs");

fn open_redb(folder: &Path) -> Result<redb::Database> {
    Ok(redb::Builder::new().set_cache_size(8 << 20).create(folder.join("redb"))?)
}
