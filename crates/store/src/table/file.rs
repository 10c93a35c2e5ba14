//! One LMDB file: opening it, committing to it, and taking views of it.
//!
//! Each commit stores a digest of all pairs in a summary, which [`inspect`] compares with the file
//! at open. A page that goes bad while the file is open may crash LMDB's writer, once: the next
//! open finds it.

#![allow(unsafe_code, reason = "opening LMDB maps a file")]

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use heed::types::Bytes as Raw;
use heed::{Database, Env, EnvFlags, EnvOpenOptions, MdbError, WithoutTls};

use super::commit::{Commit, Contents};
use super::inspect::inspect;
use super::location_cache::LocationCache;
use super::pages::Pages;
use super::view::View;
use crate::DiskError;
use crate::context::{Commits, Context, decode_numbers};
use crate::error::{damaged, require};
use crate::manifest::Manifest;

/// Snapshots, reads under way, and commits that the caller has not yet noticed each hold a view.
/// This bounds them. Guessed.
const VIEWS_MAX: u32 = 2000;
/// Derived: LMDB's list of readers has a header, and then one cache line for each.
const READER_LIST_BYTES: usize = (VIEWS_MAX as usize + 4) * 64;
/// How long opening waits for the file's previous user to close it. Guessed, like the wait for the
/// folder's lock.
const CLOSING_WAIT: Duration = Duration::from_secs(2);

pub(super) struct TableFile {
    pub manifest: Manifest,
    environment: Env<WithoutTls>,
    tree: Database<Raw, Raw>,
    contents: Contents,
    file: File,
    location_cache: Arc<LocationCache>,
}

impl TableFile {
    pub fn create(context: &Context, manifest: Manifest) -> Result<Self, DiskError> {
        let mut file = Self::map(context, manifest, Contents::default())?;
        file.begin()?.finish(context.commits())?;
        Ok(file)
    }

    pub fn open(context: &Context, manifest: Manifest) -> Result<(Self, Commits), DiskError> {
        let path = manifest.table_path(&context.current);
        let found = inspect(&path)?;
        let ([log, table, transaction, digest], _) = decode_numbers(&found.summary)?;
        require(
            found.contents.digest == digest && found.transaction == transaction,
            "the table doesn't match its digest",
        )?;
        remove_other_table_files(&context.current, &path)?;
        let file = Self::map(context, manifest, found.contents)?;
        // After a kill, what was just read may be only in the kernel's cache.
        file.environment.force_sync()?;
        crate::context::sync_folder(&context.current)?;
        Ok((file, Commits { log, table }))
    }

    fn map(context: &Context, manifest: Manifest, contents: Contents) -> Result<Self, DiskError> {
        // Address space is free, and capacity may be raised while we run.
        let map_bytes =
            (context.options.table_bytes_max.clamp(8 << 30, 512 << 30) * 16).next_power_of_two();
        let path = manifest.table_path(&context.current);
        // LMDB would make this file sparse and map it, which on a full disk ends in SIGBUS.
        fs::write(format!("{}-lock", path.display()), vec![0; READER_LIST_BYTES])?;
        // Another thread may still be sending a value from an earlier opening of this file.
        if let Some(closing) = path.canonicalize().ok().and_then(heed::env_closing_event) {
            closing.wait_timeout(CLOSING_WAIT);
        }
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size(map_bytes as usize).max_readers(VIEWS_MAX);
        // SAFETY: the folder's lock keeps other writers away, and the file is new or inspected.
        let environment =
            unsafe { options.flags(EnvFlags::NO_SUB_DIR | EnvFlags::NO_READ_AHEAD).open(&path)? };
        let transaction = environment.read_txn()?;
        let tree = environment
            .open_database(&transaction, None)?
            .ok_or_else(|| damaged("the table has no tree"))?;
        transaction.commit()?;
        let file = File::open(path)?;
        let location_cache = Arc::new(LocationCache::new(environment.info().last_txn_id as u64));
        Ok(Self { manifest, environment, tree, contents, file, location_cache })
    }

    pub fn begin(&mut self) -> Result<Commit<'_>, DiskError> {
        Ok(Commit::new(
            self.environment.write_txn()?,
            self.tree,
            &mut self.contents,
            &self.location_cache,
        ))
    }

    /// The last commit. Another needs `&mut self`, so none comes between the header and the pin.
    pub fn view(&self) -> Result<View, DiskError> {
        let pages = Pages::of_last_commit(&self.environment, self.tree, &self.file)?;
        Ok(View { pages: Arc::new(pages), location_cache: self.location_cache.clone() })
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
