//! Rebuilds a disk from one that was given up, for `huddle recover`.
//!
//! It works on a copy, so the kept disk stays exactly as it is. The table must pass every check: one
//! that lacked items would call them absent. Everything else may be damaged or missing. Of the log,
//! it takes the entries that can still be read and that continue the table.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::context::Context;
use crate::error::damaged;
use crate::folder::{self, DRAFT, KEPT};
use crate::log::{FileLog, LOG_FOLDER};
use crate::manifest::Manifest;
use crate::table::FileTable;
use crate::{Disk, DiskError, LogContents, LogWrite, Options, Table};

/// The last log entry that has been applied to a table.
#[derive(Clone, Copy, Debug, Default)]
pub struct Applied {
    /// Its index.
    pub index: u64,
    /// Its term.
    pub term: u64,
}

/// Makes what can be read of the kept disk the one that [`open`](crate::open) finds. If that fails
/// with [`DiskError::Damaged`], the kept disk is of no use, and nothing has changed.
pub fn salvage(options: Options, applied: fn(&dyn Table) -> Applied) -> Result<(), DiskError> {
    let (folder, lock) = (options.folder.clone(), folder::lock(&options.folder)?);
    let draft = folder::empty_draft(&folder)?;
    let context = Arc::new(Context::new(options, draft, lock.try_clone()?));
    if let Err(error) = rebuild(&folder.join(KEPT), context, applied) {
        folder::remove_if_present(&folder.join(DRAFT))?;
        return Err(error);
    }
    folder::set_current_aside(&folder)?;
    folder::promote_draft(&folder)
}

/// Opens a copy of what can be read of the disk that is kept in `folder`, and changes nothing there. The
/// copy is made in the folder that `options` name, which must not be in use. The caller deletes it.
pub fn open_salvaged_copy(
    folder: &Path,
    options: Options,
    applied: fn(&dyn Table) -> Applied,
) -> Result<Disk, DiskError> {
    folder::remove_if_present(&options.folder)?;
    let (lock, draft) = (folder::lock(&options.folder)?, folder::empty_draft(&options.folder)?);
    rebuild(&folder.join(KEPT), Arc::new(Context::new(options.clone(), draft, lock)), applied)?;
    folder::promote_draft(&options.folder)?;
    crate::open(options)
}

fn rebuild(
    kept: &Path,
    context: Arc<Context>,
    applied: fn(&dyn Table) -> Applied,
) -> Result<(), DiskError> {
    let table_generation = match Manifest::read(kept) {
        Err(DiskError::Damaged(_)) => oldest_table(kept)?,
        Ok(manifest) if manifest.owner != context.options.owner => return Err(DiskError::Foreign),
        manifest => manifest?.table_generation,
    };
    let manifest = Manifest { table_generation, owner: context.options.owner };
    fs::copy(manifest.table_path(kept), manifest.table_path(&context.current))?;
    let (table, by_table) = FileTable::open(context.clone(), manifest)?;
    let LogContents { state, entries } = read_log(kept, &context, applied(&table))?;

    context.log_commits.store(by_table.log, Ordering::Release);
    FileLog::create(context.clone(), LogWrite { state, entries, ..LogWrite::default() })?;
    manifest.write(&context.current)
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
