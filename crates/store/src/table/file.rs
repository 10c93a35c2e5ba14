//! One LMDB file: opening it, committing to it, and taking views of it.
//!
//! Each commit stores a digest of all pairs in a summary, which [`inspect`] compares with the file
//! at open, and `page_checksums` with the pages that the commit wrote. A page that goes bad while
//! the file is open may crash LMDB's writer, once: the next open finds it.

#![allow(unsafe_code, reason = "opening LMDB maps a file")]

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use heed::types::Bytes as Raw;
use heed::{Database, Env, EnvFlags, EnvOpenOptions, MdbError, WithoutTls};
use rustix::io::Errno;

use super::commit::{Commit, Contents};
use super::deferred::Deferred;
use super::inspect::{LongPacks, inspect, inspect_free_pages, with_threads};
use super::location_cache::{Changes, LocationCache};
use super::opening_pass::OpeningPass;
use super::pack_finder::PackFinder;
use super::page_checksums::{self, Earlier};
use super::pages::Pages;
use super::replay::replay;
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
    /// It comes first, so that it has ended when the file is closed.
    opening_pass: Option<OpeningPass>,
    pub manifest: Manifest,
    environment: Env<WithoutTls>,
    tree: Database<Raw, Raw>,
    contents: Contents,
    file: Arc<File>,
    location_cache: Arc<LocationCache>,
    steps: Arc<AtomicU64>,
    /// The last commit. There is one once the file has been created or opened.
    view: Option<View>,
    /// Those of the commit before, so that it is seldom a reader that has to free them.
    former_deferred: Option<Arc<Deferred>>,
}

impl TableFile {
    pub fn create(context: &Context, manifest: Manifest) -> Result<Self, DiskError> {
        let mut file = Self::map(context, manifest, Contents::default())?;
        file.commit(context.commits(), |_| Ok(()))?;
        Ok(file)
    }

    pub fn open(context: &Arc<Context>, manifest: Manifest) -> Result<(Self, Commits), DiskError> {
        let bytes = fs::metadata(manifest.table_path(&context.current))?.len();
        let is_large = bytes > context.opened_whole_bytes_max;
        Self::open_with(
            context,
            manifest,
            if is_large { LongPacks::Skip } else { LongPacks::Check },
        )
    }

    pub fn open_with(
        context: &Arc<Context>,
        manifest: Manifest,
        long_packs: LongPacks,
    ) -> Result<(Self, Commits), DiskError> {
        let path = manifest.table_path(&context.current);
        let mut found = inspect(&path, long_packs)?;
        let ([log, table, transaction, digest], rest) = decode_numbers(&found.summary)?;
        // Up to format 7 there are no runs, and a summary ends here.
        let [runs_digest] = if rest.is_empty() { [0] } else { decode_numbers(rest)?.0 };
        let mut runs = Vec::new();
        for (number, (frames, checksum)) in found.runs {
            found.contents.sweep.note_run(number, checksum, frames.len());
            runs.push(frames);
        }
        let found_digests = [found.contents.digest, found.contents.sweep.digest()];
        require(
            found_digests == [digest, runs_digest] && found.transaction == transaction,
            "the table doesn't match its digest",
        )?;
        // After a kill, a power loss could still bring back a manifest that names another table.
        crate::context::sync_folder(&context.current)?;
        remove_other_table_files(&context.current, &path)?;
        let mut file = Self::map(context, manifest, found.contents)?;
        let pages = file.last_pages()?;
        let (subtrees, replaced_pages) = (found.leaves, Default::default());
        let earlier = &mut Earlier { subtrees, height: 0, pages: &pages, digest, replaced_pages };
        let tree = file.view_of(&pages, earlier, Deferred::default())?;
        let deferred =
            Arc::new(with_threads(&file.file, || replay(&runs, &tree, &mut file.contents))?);
        file.contents.packs.skip_numbers();
        file.view = Some(View { deferred, keys: file.contents.keys.clone(), ..tree });
        // After a kill, what was just read may be only in the kernel's cache.
        file.environment.force_sync()?;
        crate::context::sync_folder(&context.current)?;
        if long_packs == LongPacks::Skip {
            file.opening_pass = Some(OpeningPass::start(context.clone(), file.view())?);
        } else {
            OpeningPass::locate_all(&file.view())?;
        }
        Ok((file, Commits { log, table }))
    }

    fn map(context: &Context, manifest: Manifest, contents: Contents) -> Result<Self, DiskError> {
        let path = manifest.table_path(&context.current);
        let file_bytes = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        let map_bytes = super::space::map_bytes(context.options.table_bytes_max, file_bytes);
        context.map_bytes.store(map_bytes, std::sync::atomic::Ordering::Relaxed);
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
        let file = Arc::new(File::open(path)?);
        let location_cache = Arc::new(LocationCache::new(environment.info().last_txn_id as u64));
        Ok(Self {
            opening_pass: None,
            manifest,
            environment,
            tree,
            contents,
            file,
            location_cache,
            steps: context.table_steps.clone(),
            view: None,
            former_deferred: None,
        })
    }

    /// Returns once the changes are durable.
    pub fn commit(
        &mut self,
        commits: Commits,
        make_changes: impl FnOnce(&mut Commit) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        self.try_commit(commits, make_changes).map_err(|error| self.diagnose(error))
    }

    /// A bad page can make LMDB give any error of its own, or ask for absurd amounts of memory.
    /// Those have other causes too, so the file decides. A failing disk isn't read again.
    fn diagnose(&self, error: DiskError) -> DiskError {
        let no_memory = io::Error::from(Errno::NOMEM).to_string();
        if let DiskError::Failed(reason) = &error
            && (reason.contains("MDB_") || reason.contains(&no_memory))
            && let Err(damage @ DiskError::Damaged(_)) =
                inspect(self.environment.path(), LongPacks::Check)
        {
            return damage;
        }
        error
    }

    fn try_commit(
        &mut self,
        commits: Commits,
        make_changes: impl FnOnce(&mut Commit) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        self.former_deferred = None;
        let (before, digest) = (self.view.as_ref(), self.contents.digest);
        if before.is_some() {
            inspect_free_pages(&self.file)?;
        }
        let transaction = self.environment.write_txn()?;
        let mut commit =
            Commit::new(transaction, self.tree, &mut self.contents, before, &self.steps)?;
        make_changes(&mut commit)?;
        let (deferred, changed) = commit.finish(commits)?;
        let pages = self.last_pages()?;
        let mut earlier = Earlier {
            subtrees: before.iter().map(|view| view.root.clone()).collect(),
            height: before.map_or(0, |view| view.pages.meta.pairs.depth as usize - 1),
            pages: before.map_or(&pages, |view| &view.pages),
            digest,
            replaced_pages: Default::default(),
        };
        let view = self.view_of(&pages, &mut earlier, deferred)?;
        let (replaced_pages, page_bytes) = (earlier.replaced_pages, pages.meta.page_bytes);
        let (mut packs, mut keys) = (PackFinder::new(&view), Vec::with_capacity(changed.len()));
        for (key_hash, packed) in changed {
            keys.push((key_hash, packed.map(|value| packs.place_of(value)).transpose()?));
        }
        let changes = Changes { keys, replaced_pages, page_bytes };
        self.location_cache.advance(pages.meta.transaction, changes);
        self.opening_pass.iter().for_each(|pass| pass.move_on(&view));
        self.former_deferred = self.view.replace(view).map(|view| view.deferred);
        Ok(())
    }

    /// The last commit.
    pub fn view(&self) -> View {
        self.view.clone().expect("creating and opening both make one")
    }

    fn last_pages(&self) -> Result<Arc<Pages>, DiskError> {
        Pages::of_last_commit(&self.environment, self.tree, &self.file).map(Arc::new)
    }

    fn view_of(
        &self,
        pages: &Arc<Pages>,
        earlier: &mut Earlier,
        deferred: Deferred,
    ) -> Result<View, DiskError> {
        let root = page_checksums::after_commit(pages, self.contents.digest, earlier)?;
        Ok(View {
            pages: pages.clone(),
            root,
            deferred: Arc::new(deferred),
            keys: self.contents.keys.clone(),
            location_cache: self.location_cache.clone(),
        })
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
        use MdbError::*;
        match error {
            // No other process has the file, and our use of it gives none of these.
            heed::Error::Mdb(
                Corrupted | CursorFull | Incompatible | Invalid | MapResized | PageFull
                | PageNotFound | Problem,
            ) => damaged(&format!("the table: {error}")),
            other => Self::Failed(format!("the table: {other}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::Options;

    #[test]
    fn an_error_that_has_other_causes_too_is_damage_only_if_the_file_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let options = Options {
            folder: folder.path().into(),
            owner: 0,
            table_bytes_max: 0,
            on_progress: Arc::new(|| {}),
            on_failure: Arc::new(|error| panic!("{error}")),
        };
        let lock = crate::folder::lock(folder.path()).unwrap();
        let context = Context::new(options, folder.path().into(), lock);
        let manifest = Manifest { table_generation: 1, owner: 0 };
        let mut table = TableFile::create(&context, manifest).unwrap();
        let mut errors = || {
            [heed::Error::Mdb(MdbError::NotFound), heed::Error::Io(Errno::NOMEM.into())]
                .map(|error| table.commit(context.commits(), |_| Err(error.into())).err())
        };
        assert!(errors().iter().all(|error| matches!(error, Some(DiskError::Failed(_)))));

        let file = File::options().write(true).open(manifest.table_path(folder.path())).unwrap();
        let past_the_header = 2 * rustix::param::page_size() as u64;
        file.write_all_at(&[0xff; 16], past_the_header).unwrap();
        assert!(errors().iter().all(|error| matches!(error, Some(DiskError::Damaged(_)))));
    }
}
