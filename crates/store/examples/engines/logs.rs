//! Many logs on one disk, each syncing one entry at a time and keeping the last few hundred.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use heed::EnvFlags;
use huddle_store::{LogEntry, LogWrite};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{REDB_TABLE, open_huddle, open_lmdb, open_redb, own_figure, random_value};

const RUN: Duration = Duration::from_secs(4);
const KEPT_ENTRIES: u64 = 256;

/// Appends the entry with this index, and returns once it is durable.
type Append = Box<dyn FnMut(u64, &[u8]) -> Result<()>>;

pub fn measure(engine: &str, folder: &Path, logs: usize) -> Result<()> {
    let (mut waits, threads) = std::thread::scope(|scope| {
        let spawn = |number: usize| {
            scope.spawn(move || append_for_a_while(engine, &folder.join(number.to_string())))
        };
        let runs: Vec<_> = (0..logs).map(spawn).collect();
        std::thread::sleep(RUN / 2);
        let threads = own_figure("status", "Threads:") as usize - 1 - logs;
        let waits: Result<Vec<_>> =
            runs.into_iter().map(|run| run.join().expect("a log panicked")).collect();
        waits.map(|waits| (waits.concat(), threads))
    })?;
    waits.sort();
    println!(
        "{engine} x{logs}: {:.0} writes/s, p50 {:.2?}, p99 {:.2?}, {} KB written each, {} threads a log",
        waits.len() as f64 / RUN.as_secs_f64(),
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        own_figure("io", "write_bytes:") / waits.len() as u64 / 1024,
        threads / logs,
    );
    Ok(())
}

fn append_for_a_while(engine: &str, folder: &Path) -> Result<Vec<Duration>> {
    std::fs::create_dir(folder)?;
    let mut append = open(engine, folder)?;
    let mut random = SmallRng::seed_from_u64(1);
    let (start, mut waits) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        let (value, began) = (random_value(&mut random), Instant::now());
        append(waits.len() as u64 + 1, &value)?;
        waits.push(began.elapsed());
    }
    Ok(waits)
}

fn open(engine: &str, folder: &Path) -> Result<Append> {
    let oldest = |index: u64| index.saturating_sub(KEPT_ENTRIES).to_be_bytes();
    Ok(match engine {
        "huddle" => huddle(folder)?,
        "lmdb" | "lmdb-one-sync" => {
            let one_sync = engine != "lmdb";
            let (environment, pairs) =
                open_lmdb(folder, if one_sync { EnvFlags::NO_SYNC } else { EnvFlags::empty() })?;
            Box::new(move |index, value| {
                let mut transaction = environment.write_txn()?;
                pairs.put(&mut transaction, &index.to_be_bytes(), value)?;
                pairs.delete(&mut transaction, &oldest(index))?;
                transaction.commit()?;
                Ok(if one_sync { environment.force_sync() } else { Ok(()) }?)
            })
        }
        "redb" => {
            let database = open_redb(folder)?;
            Box::new(move |index, value| {
                let transaction = database.begin_write()?;
                let mut pairs = transaction.open_table(REDB_TABLE)?;
                pairs.insert(&index.to_be_bytes()[..], value)?;
                pairs.remove(&oldest(index)[..])?;
                drop(pairs);
                Ok(transaction.commit()?)
            })
        }
        "raft-engine" => {
            let config =
                raft_engine::Config { dir: folder.display().to_string(), ..Default::default() };
            let log = raft_engine::Engine::open(config)?;
            Box::new(move |index, value| {
                let mut batch = raft_engine::LogBatch::default();
                batch.put(1, index.to_be_bytes().to_vec(), value.to_vec())?;
                batch.delete(1, oldest(index).to_vec());
                log.write(&mut batch, true)?;
                Ok(())
            })
        }
        "file" => {
            let mut file = std::fs::File::create(folder.join("file"))?;
            Box::new(move |_, value| Ok(file.write_all(value).and_then(|()| file.sync_data())?))
        }
        _ => bail!("no engine is called {engine}"),
    })
}

fn huddle(folder: &Path) -> Result<Append> {
    let thread = std::thread::current();
    let mut disk = open_huddle(folder, move || thread.unpark())?;
    Ok(Box::new(move |index, value| {
        let entries = vec![LogEntry { index, term: 1, command: value.to_vec().into() }];
        let discard_through = index.checked_sub(KEPT_ENTRIES);
        let ticket = disk.log.write(LogWrite { entries, discard_through, ..LogWrite::default() });
        while disk.log.synced() < ticket {
            std::thread::park();
        }
        Ok(())
    }))
}
