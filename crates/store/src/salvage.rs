//! Rebuilds a disk from one that was given up, for `huddle recover`.
//!
//! It works on a copy, so the kept disk stays exactly as it is. The table's tree must pass every check: one
//! that lacked items would call them absent, and nobody could say which. A packed value that is damaged costs its
//! item. Everything else may be damaged or missing. Of the log, it takes the entries that can still be read and that
//! continue the table.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;

use crate::context::Context;
use crate::error::damaged;
use crate::folder::{self, DRAFT, KEPT};
use crate::log::{FileLog, LOG_FOLDER};
use crate::manifest::Manifest;
use crate::table::{FileTable, mend};
use crate::{Disk, DiskError, LogContents, LogEntry, LogWrite, Options, Table};

/// How often it looks whether a checkpoint has ended. Guessed.
const SYNC_PAUSE: Duration = Duration::from_millis(2);

/// What the store can't know of the pairs in a table.
#[derive(Clone, Copy)]
pub struct Contents {
    /// Reads how far it has got in the log.
    pub applied: fn(&dyn Table) -> Applied,
    /// Deletes the items that the values under these keys were part of, and names them. Only the lengths and the heads
    /// of those values are true. None if the table is of no use without them.
    pub drop_items: fn(&mut dyn Table, &[Bytes]) -> Option<Vec<Bytes>>,
    /// Empties the entries that rely on those items, and adds the items that they would have written.
    pub void_entries: fn(&mut [LogEntry], &mut Vec<Bytes>),
}

/// The last log entry that has been applied to a table.
#[derive(Clone, Copy, Debug, Default)]
pub struct Applied {
    /// Its index.
    pub index: u64,
    /// Its term.
    pub term: u64,
}

/// Makes what can be read of the kept disk the one that [`open`](crate::open) finds. If that fails
/// with [`DiskError::Damaged`], the kept disk is of no use, and nothing has changed. Returns the items that damage has cost.
pub fn salvage(options: Options, contents: Contents) -> Result<Vec<Bytes>, DiskError> {
    let (folder, lock) = (options.folder.clone(), folder::lock(&options.folder)?);
    let draft = folder::empty_draft(&folder)?;
    let context = Arc::new(Context::new(options, draft, lock.try_clone()?));
    let lost = rebuild(&folder.join(KEPT), context, contents)
        .or_else(|error| folder::remove_if_present(&folder.join(DRAFT)).and(Err(error)))?;
    folder::set_current_aside(&folder)?;
    folder::promote_draft(&folder).map(|()| lost)
}

/// Opens a copy of what can be read of the disk that is kept in `folder`, and changes nothing there. The
/// copy is made in the folder that `options` name, which must not be in use. The caller deletes it.
pub fn open_salvaged_copy(
    folder: &Path,
    options: Options,
    contents: Contents,
) -> Result<(Disk, Vec<Bytes>), DiskError> {
    folder::remove_if_present(&options.folder)?;
    let (lock, draft) = (folder::lock(&options.folder)?, folder::empty_draft(&options.folder)?);
    let context = Arc::new(Context::new(options.clone(), draft, lock));
    let lost = rebuild(&folder.join(KEPT), context, contents)?;
    folder::promote_draft(&options.folder)?;
    Ok((crate::open(options)?, lost))
}

fn rebuild(
    kept: &Path,
    context: Arc<Context>,
    contents: Contents,
) -> Result<Vec<Bytes>, DiskError> {
    let table_generation = match Manifest::read(kept) {
        Err(DiskError::Damaged(_)) => oldest_table(kept)?,
        Ok(manifest) if manifest.owner != context.options.owner => return Err(DiskError::Foreign),
        manifest => manifest?.table_generation,
    };
    let manifest = Manifest { table_generation, owner: context.options.owner };
    fs::copy(manifest.table_path(kept), manifest.table_path(&context.current))?;
    let open = || FileTable::open(context.clone(), manifest);
    let (bad_keys, (mut table, by_table)) = match open() {
        Err(DiskError::Damaged(_)) => (mend(&context, manifest)?, open()?),
        opened => (Vec::new(), opened?),
    };
    context.log_commits.store(by_table.log, Ordering::Release);
    let mut lost = Vec::new();
    if !bad_keys.is_empty() {
        lost = (contents.drop_items)(&mut table, &bad_keys)
            .ok_or_else(|| damaged("a value that is no item's doesn't match its checksum"))?;
        // If this fails, `on_failure` ends the process.
        let ticket = table.checkpoint();
        while table.synced() < ticket {
            std::thread::sleep(SYNC_PAUSE);
        }
    }
    let LogContents { state, mut entries } = read_log(kept, &context, (contents.applied)(&table))?;
    if !lost.is_empty() {
        (contents.void_entries)(&mut entries, &mut lost);
    }
    context.log_commits.store(by_table.log, Ordering::Release);
    FileLog::create(context.clone(), LogWrite { state, entries, ..LogWrite::default() })?;
    manifest.write(&context.current).map(|()| lost)
}

/// Any later table may be an unfinished replacement.
fn oldest_table(kept: &Path) -> Result<u64, DiskError> {
    let mut generations = Vec::new();
    for entry in fs::read_dir(kept)? {
        let name = entry?.file_name();
        let generation = name.to_str().and_then(|name| name.strip_prefix("table-")?.parse().ok());
        generations.extend::<Option<u64>>(generation);
    }
    generations.into_iter().min().ok_or_else(|| damaged("it has no table"))
}

fn read_log(
    kept: &Path,
    context: &Arc<Context>,
    applied: Applied,
) -> Result<LogContents, DiskError> {
    let (original, copy) = (kept.join(LOG_FOLDER), context.current.join(LOG_FOLDER));
    fs::create_dir(&copy)?;
    if original.try_exists()? {
        for entry in fs::read_dir(original)? {
            let entry = entry?;
            fs::copy(entry.path(), copy.join(entry.file_name()))?;
        }
    }
    let (mut contents, is_whole) = FileLog::read_despite_damage(context.clone())?;
    fs::remove_dir_all(copy)?;

    // A lost write may have replaced some entries, so only one leader's are sure to fit together.
    contents.entries.retain(|entry| entry.index > applied.index);
    let first_term = contents.entries.first().map_or(0, |entry| entry.term);
    let continuing =
        contents.entries.iter().zip(applied.index + 1..).take_while(|(entry, index)| {
            entry.index == *index
                && entry.term >= applied.term
                && (is_whole || entry.term == first_term)
        });
    contents.entries.truncate(continuing.count());
    Ok(contents)
}
