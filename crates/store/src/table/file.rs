//! One LMDB file, with the checksums that LMDB lacks.
//!
//! Each stored value ends with a checksum of it and its key, which every read checks. A key counts
//! as absent only if its two neighbours are sound and lie on either side of it. Each commit stores
//! the sum of all checksums in a summary, which [`inspect`] compares with the file at open.
//!
//! While the file is open, damage that drops or rewinds whole pairs and spares their neighbours
//! goes unseen until the next open. A bad page may also crash LMDB, once: the next open finds it.

use std::fs;
use std::io::Write;
use std::ops::Bound;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::{ptr, slice};

use bytes::Bytes;
use heed::types::Bytes as Raw;
use heed::{Database, Env, EnvFlags, EnvOpenOptions, MdbError, RoRange, RoTxn, RwTxn, WithoutTls};
use rustix::mm::{Advice, madvise};
use xxhash_rust::xxh3::xxh3_64;

use super::checksums::{CHECKSUM_BYTES, SUMMARY_KEY, checked, checksum, split};
use super::inspect::inspect;
use crate::context::{Commits, Context, decode_numbers, encode_numbers};
use crate::error::{damaged, require};
use crate::manifest::Manifest;
use crate::{DiskError, KEY_BYTES_MAX};

/// For one key. Thousands may be asked for at once, and not all be read.
const PREFETCH_BYTES_MAX: usize = 32 << 10;
/// Snapshots, and checkpoints that the caller has not yet noticed, each hold one or two.
const VIEWS_MAX: u32 = 2000;

/// A key and its new value; none if it was deleted.
pub(super) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

pub(super) struct TableFile {
    pub manifest: Manifest,
    environment: Env<WithoutTls>,
    pairs: Database<Raw, Raw>,
    /// The sum of the checksums of all pairs but the summary.
    digest: u64,
}

/// The file as of one commit. Its pages are not reused while this lives.
pub(super) struct View {
    transaction: RoTxn<'static, WithoutTls>,
    environment: Env<WithoutTls>,
    pairs: Database<Raw, Raw>,
    /// A second transaction, of the same commit, that lent values share. A snapshot lends nothing.
    pin: Option<Pin>,
}

/// Nobody locks it: the mutex only lets a transaction that is never used be shared.
type Pin = Arc<Mutex<RoTxn<'static, WithoutTls>>>;

/// A value and its checksum, which haven't been compared yet.
#[derive(Clone, Copy)]
pub(super) struct Unchecked<'a> {
    pub stored: &'a [u8],
    key_hash: u64,
}

/// A stretch of the memory map, and what keeps it there.
struct Stretch {
    bytes: &'static [u8],
    _pin: Pin,
}

impl AsRef<[u8]> for Stretch {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

/// Shares some of a view's values, even beyond the view's life, with one allocation for them all.
pub(super) struct Loan(Bytes);

impl Loan {
    /// Checks one of the values that the loan was made for.
    pub fn check(&self, Unchecked { stored, key_hash }: Unchecked<'_>) -> Result<Bytes, DiskError> {
        Ok(self.0.slice_ref(checked(key_hash, stored)?.0))
    }
}

/// A scan of a view.
pub(super) struct Pairs<'a> {
    range: RoRange<'a, Raw, Raw>,
    previous_key: &'a [u8],
}

type Pair<'a> = (&'a [u8], &'a [u8]);

impl TableFile {
    pub fn create(context: &Context, manifest: Manifest) -> Result<Self, DiskError> {
        let mut file = Self::map(context, manifest, 0)?;
        file.commit(std::iter::empty(), context.commits())?;
        Ok(file)
    }

    pub fn open(context: &Context, manifest: Manifest) -> Result<(Self, Commits), DiskError> {
        let path = manifest.table_path(&context.current);
        let found = inspect(&path)?;
        let ([log, table, transaction, digest], _) = decode_numbers(&found.summary)?;
        require(
            found.digest == digest && found.transaction == transaction,
            "the table doesn't match its digest",
        )?;
        remove_other_table_files(&context.current, &path)?;
        let file = Self::map(context, manifest, digest)?;
        // After a kill, what was just read may be only in the kernel's cache.
        file.environment.force_sync()?;
        crate::context::sync_folder(&context.current)?;
        Ok((file, Commits { log, table }))
    }

    fn map(context: &Context, manifest: Manifest, digest: u64) -> Result<Self, DiskError> {
        // Address space is free, and capacity may be raised while we run.
        let map_bytes =
            (context.options.table_bytes_max.clamp(8 << 30, 512 << 30) * 16).next_power_of_two();
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size(map_bytes as usize).max_readers(VIEWS_MAX);
        // SAFETY: the folder's lock keeps other writers away, and the file is new or inspected.
        let environment = unsafe {
            options
                .flags(EnvFlags::NO_SUB_DIR | EnvFlags::NO_READ_AHEAD)
                .open(manifest.table_path(&context.current))?
        };
        let transaction = environment.read_txn()?;
        let pairs = environment
            .open_database(&transaction, None)?
            .ok_or_else(|| damaged("the table has no tree"))?;
        transaction.commit()?;
        Ok(Self { manifest, environment, pairs, digest })
    }

    /// Applies the changes in order, atomically, and returns once they are durable.
    pub fn commit<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>>,
        commits: Commits,
    ) -> Result<(), DiskError> {
        let mut transaction = self.environment.write_txn()?;
        let mut digest = self.digest;
        for (key, value) in changes {
            if let Some(old) = self.pairs.get(&transaction, key)? {
                digest = digest.wrapping_sub(split(old)?.1);
            }
            match value {
                Some(value) => {
                    digest = digest.wrapping_add(self.put(&mut transaction, key, value)?)
                }
                None => drop(self.pairs.delete(&mut transaction, key)?),
            }
        }
        let summary =
            encode_numbers(&[commits.log, commits.table, transaction.id() as u64, digest]);
        self.put(&mut transaction, SUMMARY_KEY, &summary)?;
        transaction.commit()?;
        self.digest = digest;
        Ok(())
    }

    /// Returns the pair's checksum.
    fn put(&self, transaction: &mut RwTxn, key: &[u8], value: &[u8]) -> Result<u64, DiskError> {
        let checksum = checksum(xxh3_64(key), value);
        self.pairs.put_reserved(transaction, key, value.len() + CHECKSUM_BYTES, |space| {
            space.write_all(value)?;
            space.write_all(&checksum.to_le_bytes())
        })?;
        Ok(checksum)
    }

    pub fn view(&self) -> Result<View, DiskError> {
        // Commits need `&mut self`, so none comes between the two transactions.
        let pin = Arc::new(Mutex::new(self.environment.clone().static_read_txn()?));
        Ok(View { pin: Some(pin), ..View::of(&self.environment, self.pairs)? })
    }

    /// Views of the file go on working. Its space is freed with the last of them.
    pub fn remove(self) -> Result<(), DiskError> {
        let path = self.environment.path();
        fs::remove_file(path)?;
        Ok(fs::remove_file(format!("{}-lock", path.display()))?)
    }
}

/// Removes unfinished and replaced tables, and LMDB's lists of readers, which it makes afresh.
fn remove_other_table_files(folder: &Path, kept: &Path) -> Result<(), DiskError> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("table-") && entry.path() != kept {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

impl View {
    fn of(environment: &Env<WithoutTls>, pairs: Database<Raw, Raw>) -> Result<Self, DiskError> {
        Ok(Self {
            transaction: environment.clone().static_read_txn()?,
            environment: environment.clone(),
            pairs,
            pin: None,
        })
    }

    /// A view of the same file, as of its last commit.
    pub fn latest(&self) -> Result<Self, DiskError> {
        Self::of(&self.environment, self.pairs)
    }

    pub fn get(&self, key: &[u8], key_hash: u64) -> Result<Option<&[u8]>, DiskError> {
        self.locate(key, key_hash)?.map(|it| Ok(checked(key_hash, it.stored)?.0)).transpose()
    }

    /// Prepares to share values that this view has located.
    pub fn lend<'a>(&'a self, values: impl Iterator<Item = Unchecked<'a>>) -> Loan {
        let (mut start, mut end) = (usize::MAX, 0);
        for range in values.map(|value| value.stored.as_ptr_range()) {
            (start, end) = (start.min(range.start.expose_provenance()), end.max(range.end.addr()));
        }
        let Some(length) = end.checked_sub(start) else { return Loan(Bytes::new()) };
        let pin = Arc::clone(self.pin.as_ref().expect("only the table's own view lends"));
        // SAFETY: a read transaction's values all lie in the one memory map. The pin is such a
        // transaction, of the same commit, and owns the environment: while it lives, LMDB neither
        // unmaps nor reuses their pages. The pages between them are never read.
        let bytes = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(start), length) };
        Loan(Bytes::from_owner(Stretch { bytes, _pin: pin }))
    }

    pub fn locate(&self, key: &[u8], key_hash: u64) -> Result<Option<Unchecked<'_>>, DiskError> {
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) {
            return Ok(None);
        }
        match self.pairs.get(&self.transaction, key)? {
            Some(stored) => Ok(Some(Unchecked { stored, key_hash })),
            None => self.confirm_absent(key).map(|()| None),
        }
    }

    /// Asks the kernel for the key's value, or else for the two that will prove it absent.
    pub fn prefetch(&self, key: &[u8]) -> Result<(), DiskError> {
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) {
            return Ok(());
        }
        let above = self.pairs.get_greater_than_or_equal_to(&self.transaction, key)?;
        let below = match above {
            Some((found, _)) if found == key => None,
            _ => self.pairs.get_lower_than(&self.transaction, key)?,
        };
        for (_, stored) in above.into_iter().chain(below) {
            read_ahead(&stored[..stored.len().min(PREFETCH_BYTES_MAX)]);
        }
        Ok(())
    }

    /// A corrupt key that misleads a search is one of the two that it ends between, or leaves it
    /// between the wrong two.
    fn confirm_absent(&self, key: &[u8]) -> Result<(), DiskError> {
        let is_sound = |(key, stored): Pair| checked(xxh3_64(key), stored).is_ok();
        let above = self.pairs.get_greater_than_or_equal_to(&self.transaction, key)?;
        let below = self.pairs.get_lower_than(&self.transaction, key)?;
        let between = above.is_some_and(|pair| pair.0 > key && is_sound(pair))
            && below.is_none_or(|pair| pair.0 < key && is_sound(pair));
        require(between, "the table's keys are corrupt")
    }

    pub fn pairs_from(&self, from: &[u8]) -> Result<Pairs<'_>, DiskError> {
        let start = match from.len() {
            0 => Bound::Unbounded,
            1..=KEY_BYTES_MAX => Bound::Included(from),
            _ => Bound::Excluded(&from[..KEY_BYTES_MAX]),
        };
        // The search for the start can be misled like any other.
        self.get(from, xxh3_64(from))?;
        Ok(Pairs {
            range: self.pairs.range(&self.transaction, &(start, Bound::Unbounded))?,
            previous_key: &[],
        })
    }
}

impl<'a> Pairs<'a> {
    /// Asks the kernel for the next `bytes` of values, without touching them. Large ones lie all
    /// over the file, so a scan would otherwise wait for the disk once for each.
    pub fn prefetch(self, mut bytes: usize) {
        for (key, stored) in self.range.map_while(Result::ok) {
            read_ahead(stored);
            let Some(left) = bytes.checked_sub(key.len() + stored.len()) else { return };
            bytes = left;
        }
    }

    /// Not to be called again after it has returned none.
    pub fn next_pair(&mut self) -> Result<Option<Pair<'a>>, DiskError> {
        let (key, stored) = self.range.next().ok_or_else(|| damaged("the table ends early"))??;
        let (value, _) = checked(xxh3_64(key), stored)?;
        require(
            std::mem::replace(&mut self.previous_key, key) < key,
            "the table's keys are out of order",
        )?;
        Ok((key != SUMMARY_KEY).then_some((key, value)))
    }
}

/// Has the kernel start to read a value, unless it is so small that it came with its key.
pub(super) fn read_ahead(stored: &[u8]) {
    let page_bytes = rustix::param::page_size();
    if stored.len() > page_bytes / 4 {
        let offset = stored.as_ptr().addr() % page_bytes;
        let page = stored.as_ptr().wrapping_sub(offset).cast_mut().cast();
        // SAFETY: this advice changes no memory, wherever it points.
        _ = unsafe { madvise(page, offset + stored.len(), Advice::WillNeed) };
    }
}

impl From<heed::Error> for DiskError {
    fn from(error: heed::Error) -> Self {
        use MdbError::{Corrupted, CursorFull, Invalid, PageNotFound};
        match error {
            heed::Error::Mdb(Corrupted | CursorFull | Invalid | PageNotFound) => {
                damaged(&format!("the table: {error}"))
            }
            other => Self::Failed(format!("the table: {other}")),
        }
    }
}
