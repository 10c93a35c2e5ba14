//! One table: loaded in synced batches under random keys, then read 110 keys at a time.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use redb::{ReadableDatabase, ReadableTable};

use crate::{
    REDB_TABLE, VALUE_BYTES, disk_bytes, open_huddle, open_lmdb, open_redb, own_figure,
    random_value,
};

const BATCH_ITEMS: usize = 2000;
const QUERY_ITEMS: usize = 110;
const QUERIES: u32 = 10_000;

type Key = [u8; 16];

trait Engine {
    /// Returns once the pairs are durable.
    fn write(&mut self, pairs: Vec<(Key, Vec<u8>)>) -> Result<()>;
    /// Appends each key's value to `reply`, as a server would.
    fn read(&self, keys: &[Key], reply: &mut Vec<u8>) -> Result<()>;
}

pub fn measure(name: &str, folder: &Path, items: usize) -> Result<()> {
    let key = |item: usize| xxhash_rust::xxh3::xxh3_128(&item.to_le_bytes()).to_le_bytes();
    let mut engine = open(name, folder)?;
    let mut random = SmallRng::seed_from_u64(1);

    let start = Instant::now();
    for first in (0..items).step_by(BATCH_ITEMS) {
        let batch = first..items.min(first + BATCH_ITEMS);
        engine.write(batch.map(|item| (key(item), random_value(&mut random))).collect())?;
    }
    let writes_per_second = items as f64 / start.elapsed().as_secs_f64();
    drop(engine);

    let start = Instant::now();
    let engine = open(name, folder)?;
    let reopening = start.elapsed();

    let (start, mut reply) = (Instant::now(), Vec::new());
    for _ in 0..QUERIES {
        let keys: [Key; QUERY_ITEMS] = std::array::from_fn(|_| key(random.random_range(0..items)));
        reply.clear();
        engine.read(&keys, &mut reply)?;
        ensure!(reply.len() == QUERY_ITEMS * VALUE_BYTES, "a value was cut short");
    }
    println!(
        "{name}: read {:.2?}, {writes_per_second:.0} writes/s, {} disk bytes an item, {} MB of memory, \
         {} threads, reopened in {reopening:.2?}",
        start.elapsed() / QUERIES / QUERY_ITEMS as u32,
        disk_bytes(folder) / items as u64,
        own_figure("status", "RssAnon:") / 1024,
        own_figure("status", "Threads:") - 1,
    );
    Ok(())
}

fn open(name: &str, folder: &Path) -> Result<Box<dyn Engine>> {
    Ok(match name {
        "huddle" => Box::new(open_huddle(folder, || {})?),
        "lmdb" => Box::new(open_lmdb(folder, heed::EnvFlags::empty())?),
        "redb" => Box::new(open_redb(folder)?),
        "fjall" => {
            let database = fjall::Database::builder(folder).cache_size(8 << 20).open()?;
            let options = || fjall::KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
            Box::new((database.keyspace("pairs", options)?, database))
        }
        _ => bail!("no engine is called {name}"),
    })
}

impl Engine for huddle_store::Disk {
    fn write(&mut self, pairs: Vec<(Key, Vec<u8>)>) -> Result<()> {
        pairs.into_iter().for_each(|(key, value)| self.table.put(&key, value));
        let ticket = self.table.checkpoint();
        while self.table.synced() < ticket {
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    fn read(&self, keys: &[Key], reply: &mut Vec<u8>) -> Result<()> {
        for key in keys {
            reply.extend_from_slice(self.table.get(key).context("a key is missing")?);
        }
        Ok(())
    }
}

impl Engine for (heed::Env, crate::Lmdb) {
    fn write(&mut self, pairs: Vec<(Key, Vec<u8>)>) -> Result<()> {
        let mut transaction = self.0.write_txn()?;
        pairs.iter().try_for_each(|(key, value)| self.1.put(&mut transaction, key, value))?;
        Ok(transaction.commit()?)
    }

    fn read(&self, keys: &[Key], reply: &mut Vec<u8>) -> Result<()> {
        let transaction = self.0.read_txn()?;
        for key in keys {
            reply.extend_from_slice(self.1.get(&transaction, key)?.context("a key is missing")?);
        }
        Ok(())
    }
}

impl Engine for redb::Database {
    fn write(&mut self, pairs: Vec<(Key, Vec<u8>)>) -> Result<()> {
        let transaction = self.begin_write()?;
        let mut table = transaction.open_table(REDB_TABLE)?;
        pairs.iter().try_for_each(|(key, value)| table.insert(&key[..], &value[..]).map(drop))?;
        drop(table);
        Ok(transaction.commit()?)
    }

    fn read(&self, keys: &[Key], reply: &mut Vec<u8>) -> Result<()> {
        let table = self.begin_read()?.open_table(REDB_TABLE)?;
        for key in keys {
            reply.extend_from_slice(table.get(&key[..])?.context("a key is missing")?.value());
        }
        Ok(())
    }
}

impl Engine for (fjall::Keyspace, fjall::Database) {
    fn write(&mut self, pairs: Vec<(Key, Vec<u8>)>) -> Result<()> {
        pairs.into_iter().try_for_each(|(key, value)| self.0.insert(key, value))?;
        Ok(self.1.persist(fjall::PersistMode::SyncData)?)
    }

    fn read(&self, keys: &[Key], reply: &mut Vec<u8>) -> Result<()> {
        for key in keys {
            reply.extend_from_slice(&self.0.get(key)?.context("a key is missing")?);
        }
        Ok(())
    }
}
