//! Tells a log that damage has cut short from one whose last writes were torn by a crash.
//!
//! The engine cuts its newest file at the first record that it can't read. That is harmless only
//! if the record was never synced. A *seal* says how many appends had been synced, so it may be
//! behind the truth, but never ahead. A log that opens with fewer than any seal says is damaged.
//!
//! Seals are in two places. Each append holds one, which is looked for in what was cut off. And after
//! each sync one goes to a small file, which outlasts the process.
//!
//! After a power cut, neither may cover the last record. A short one speaks for itself (`log_tears`).
//! For any other record the small file is synced too, before anything is acknowledged.
//! Earlier releases ignore both seals, and their logs have none.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::context::{decode_numbers, encode_numbers, sync_folder};
use crate::log::LOG_FOLDER;
use crate::log_io::CUT_FILE;

const FILE: &str = "log-synced";
/// Derived: a secret, a count and a checksum.
const SEAL_BYTES: usize = 3 * 8;
/// The file is synced at least with one in so many syncs of the log, in case a power cut also shortens the log.
/// Guessed: that costs little.
const SYNCS_BETWEEN_MAX: u32 = 16;

/// Makes and finds the seals of one log.
#[derive(Clone, Copy)]
pub(crate) struct Sealer {
    /// Random, so that no client's value passes for a seal.
    secret: u64,
}

impl Sealer {
    /// Goes on from the last seal that the log holds, if there is one.
    pub fn after(last: Option<&[u8]>) -> Self {
        let random = || RandomState::new().hash_one(());
        Self { secret: last.and_then(decode).map_or_else(random, |(secret, _)| secret) }
    }

    pub fn seal(self, synced_appends: u64) -> Vec<u8> {
        let checksum = xxh3_64(&encode_numbers(&[self.secret, synced_appends]));
        encode_numbers(&[self.secret, synced_appends, checksum])
    }

    /// The most appends that the log of the disk in `folder` is known to have synced.
    pub fn synced_appends(self, folder: &Path) -> io::Result<u64> {
        let cut = read_if_present(&folder.join(LOG_FOLDER).join(CUT_FILE))?;
        // The copy leaves out the zeroes at its end, and a checksum may end with some.
        let cut = [cut, vec![0; 8]].concat();
        let secret = self.secret.to_le_bytes();
        let in_cut = cut.windows(SEAL_BYTES).filter(|bytes| bytes.starts_with(&secret));
        let in_file = read_if_present(&folder.join(FILE))?;
        let seals = in_cut.chain([&in_file[..]]).filter_map(decode);
        Ok(seals.map(|(_, count)| count).max().unwrap_or(0))
    }
}

/// The file with the latest seal.
pub(crate) struct SealFile {
    file: File,
    /// How many seals it has taken since its last sync.
    unsynced: u32,
}

impl SealFile {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(folder.join(FILE))?;
        sync_folder(folder).map(|()| Self { file, unsynced: 0 })
    }

    /// With `must_sync`, it returns once that is durable.
    pub fn write(&mut self, seal: &[u8], must_sync: bool) -> io::Result<()> {
        self.file.write_all_at(seal, 0)?;
        self.unsynced += 1;
        if must_sync || self.unsynced >= SYNCS_BETWEEN_MAX {
            self.unsynced = 0;
            self.file.sync_data()?;
        }
        Ok(())
    }
}

/// A sound seal's secret and count.
fn decode(bytes: &[u8]) -> Option<(u64, u64)> {
    let ([secret, count, checksum], _) = decode_numbers(bytes).ok()?;
    (checksum == xxh3_64(&bytes[..16])).then_some((secret, count))
}

fn read_if_present(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}
