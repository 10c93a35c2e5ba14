//! Tells a log that damage has cut short from one whose last writes were torn by a crash.
//!
//! The engine cuts its newest file at the first record that it can't read. That is harmless only
//! if the record was never synced. A *seal* says how many appends had been synced, so it may be
//! behind the truth, but never ahead. A log that opens with fewer than any seal says is damaged.
//!
//! Seals are in two places. After each sync one goes to a small file, which is synced in turn before
//! anything is acknowledged: nothing else tells a damaged last record from a torn one. In case that
//! file is damaged too, each append holds one, which is looked for in what was cut off.
//! Earlier releases ignore both, and their logs have none.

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
pub(crate) struct SealFile(File);

impl SealFile {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(folder.join(FILE))?;
        sync_folder(folder).map(|()| Self(file))
    }

    /// Returns once it is synced.
    pub fn write(&self, seal: &[u8]) -> io::Result<()> {
        self.0.write_all_at(seal, 0)?;
        self.0.sync_data()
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
