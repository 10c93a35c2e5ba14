//! How a new backup takes the place of an earlier one.
//!
//! Invariant: at every instant, and after any crash, the path has the earlier backup or the whole new
//! one. The new one is written to `PATH.partial`, synced, and renamed. A lock keeps a second run out
//! of that file, and ends with its process, so the file of a killed run is just removed, or resumed.
//!
//! Others may be able to write to the folder. So data goes only into files that this user created:
//! whoever planted one could keep it open, or have another name for it.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, ErrorKind, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, ensure};

use super::sample::{Key, Sample};
use super::{Origin, Reader, Writer};
use crate::snapshot::Plan;

/// Only its owner may read a backup: it has everything that the cluster's password guards.
const FILE_MODE: u32 = 0o600;
/// How many names are tried for a backup that is kept. Guessed.
const KEPT_NAMES_TRIED: i64 = 1000;

/// A backup that is being written.
pub struct Draft {
    pub file: File,
    /// Unless it is kept or committed, dropping it deletes it.
    pub is_kept: bool,
    destination: PathBuf,
    path: PathBuf,
}

impl Draft {
    pub fn create(destination: &Path) -> anyhow::Result<Self> {
        let (destination, path) = paths(destination)?;
        remove_leftover(&path).with_context(|| format!("{} is in the way", path.display()))?;
        let file = create_private(&path)?;
        lock(&file, &path)?;
        Ok(Self { file, is_kept: false, destination, path })
    }

    /// The draft that an interrupted run of this user has left, or else a new one.
    pub fn reopen(destination: &Path) -> anyhow::Result<Self> {
        let (destination, path) = paths(destination)?;
        let is_own = |it: fs::Metadata| {
            let is_private = it.mode() & 0o777 == FILE_MODE && it.nlink() == 1;
            it.is_file() && is_private && it.uid() == rustix::process::geteuid().as_raw()
        };
        if !fs::symlink_metadata(&path).is_ok_and(is_own) {
            return Self::create(&destination);
        }
        let file = File::options().read(true).write(true).open(&path)?;
        lock(&file, &path)?;
        ensure!(is_own(file.metadata()?), "{} has just been replaced", path.display());
        Ok(Self { file, is_kept: false, destination, path })
    }

    /// Empties it, and writes its start.
    pub fn begin(&self, origin: &Origin) -> io::Result<Writer<&File>> {
        self.truncate(0)?;
        Writer::new(&self.file, origin)
    }

    /// What it has so far, and a writer that goes on after its last sound page.
    pub fn progress(&self) -> io::Result<Option<(Origin, Plan, Writer<&File>)>> {
        let Ok((reader, origin @ Origin { snapshot: Some(_), .. })) = self.reader() else {
            return Ok(None);
        };
        let mut plan = Plan { shard: origin.shard, ..Plan::default() };
        while let Ok(Some((_, page))) = reader.next_page() {
            plan.bookmarks.extend(page.bookmark.map(|it| (it.part, it.after)));
        }
        self.truncate(reader.position().bytes)?;
        Ok(Some((origin, plan, Writer::resume(&self.file, reader.position()))))
    }

    pub fn has_pages(&self) -> bool {
        self.reader().is_ok_and(|(reader, _)| matches!(reader.next_page(), Ok(Some(_))))
    }

    fn reader(&self) -> anyhow::Result<(Reader<BufReader<&File>>, Origin)> {
        (&self.file).rewind()?;
        Reader::new(BufReader::new(&self.file))
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.file.set_len(bytes)?;
        (&self.file).seek(SeekFrom::Start(bytes)).map(drop)
    }

    /// Puts the backup in place, durably. If the earlier one was kept, this says where.
    pub fn commit(self, origin: &Origin) -> anyhow::Result<Option<PathBuf>> {
        self.file.sync_all()?;
        self.check_replaces_no_sibling(origin)?;
        let kept = self.keep_if_irreplaceable(origin).context("can't keep the earlier backup")?;
        fs::rename(&self.path, &self.destination)?;
        self.sync_folder()?;
        Ok(kept)
    }

    fn check_replaces_no_sibling(&self, new: &Origin) -> anyhow::Result<()> {
        let earlier = File::open(&self.destination).ok().and_then(|it| Reader::new(it).ok());
        let is_sibling = |old: Origin| old.snapshot == new.snapshot && old.shard != new.shard;
        ensure!(
            new.snapshot.is_none() || !earlier.is_some_and(|(_, old)| is_sibling(old)),
            "another shard of this backup is there: give --to a folder that exists"
        );
        Ok(())
    }

    /// A backup of another cluster, or from before a recovery, may be the only copy of
    /// some items. A nightly job must not replace it with what is left, so it gets a second name.
    /// So does one with much that the new one lacks, and a file that can't be read.
    fn keep_if_irreplaceable(&self, new: &Origin) -> anyhow::Result<Option<PathBuf>> {
        let earlier = match File::open(&self.destination) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let started = match Reader::new(BufReader::new(&earlier)) {
            Ok((entries, old)) => {
                // A shard's successor is of no use until all the others are complete too.
                let are_whole = old.shard.is_none() && new.shard.is_none();
                if are_whole && old.is_of_same_history(new) && self.supersedes(entries, new)? {
                    return Ok(None);
                }
                old.started_unix_millis
            }
            Err(_) if earlier.metadata()?.len() == 0 => return Ok(None),
            Err(_) => new.started_unix_millis,
        };
        // A file that has the name may be another backup that was kept.
        let name = |time: i64| with_suffix(&self.destination, &format!(".kept-{time}"));
        let mut names = (0..KEPT_NAMES_TRIED).map(|later| name(started.wrapping_add(later)));
        let kept = names.find(|it| fs::symlink_metadata(it).is_err()).context("no name is free")?;
        if fs::hard_link(&self.destination, &kept).is_ok() {
            // Somebody may just have copied it here.
            earlier.sync_all()?;
        } else {
            // Some file systems have no hard links.
            let mut copy = create_private(&kept)?;
            io::copy(&mut File::open(&self.destination)?, &mut copy)?;
            copy.sync_all()?;
        }
        self.sync_folder()?;
        Ok(Some(kept))
    }

    /// Whether this backup has most of what the earlier one would still restore. It reads both whole.
    fn supersedes(&self, earlier: Reader<BufReader<&File>>, new: &Origin) -> anyhow::Result<bool> {
        let sample = Mutex::new(Sample::default());
        let lock = || sample.lock().expect("no thread panics");
        let is_whole = earlier.for_each(|mut entries| {
            entries.retain(|it| it.item.expires_at.is_none_or(|at| at.0 > new.started_unix_millis));
            let keys = Vec::from_iter(entries.iter().map(Key::of));
            lock().add_earlier(keys);
        });
        let read_back = self.reader()?.0.for_each(|entries| {
            let keys = Vec::from_iter(entries.iter().map(Key::of));
            lock().add_new(keys);
        });
        read_back.context("the new backup doesn't read back")?;
        Ok(is_whole.is_ok() && !lock().has_lost_much())
    }

    fn sync_folder(&self) -> anyhow::Result<()> {
        let folder = self.destination.parent().context("it has no folder")?;
        File::open(folder)?.sync_all()?;
        // The folder may be new too. Those above it may be others', or read-only.
        for above in folder.ancestors().skip(1) {
            _ = File::open(above).and_then(|it| it.sync_all());
        }
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_kept && is_at(&self.file, &self.path) {
            _ = fs::remove_file(&self.path);
        }
    }
}

/// Where the backup goes, and where its draft does.
fn paths(destination: &Path) -> anyhow::Result<(PathBuf, PathBuf)> {
    // A symbolic link is followed, not replaced.
    let destination = destination.canonicalize().or_else(|_| std::path::absolute(destination))?;
    ensure!(destination.is_file() || !destination.exists(), "it is not an ordinary file");
    let is_like_a_draft = destination.extension().is_some_and(|it| it == "partial");
    ensure!(!is_like_a_draft, "a later backup would take that name for a leftover");
    let path = with_suffix(&destination, ".partial");
    Ok((destination, path))
}

fn create_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create_new(true).mode(FILE_MODE).open(path)
}

/// Removes whatever has the name, unless a running backup is writing to it.
fn remove_leftover(path: &Path) -> anyhow::Result<()> {
    let Ok(metadata) = fs::symlink_metadata(path) else { return Ok(()) };
    let file = metadata.is_file().then(|| File::open(path)).transpose()?;
    file.as_ref().map(|file| lock(file, path)).transpose()?;
    Ok(fs::remove_file(path)?)
}

fn lock(file: &File, path: &Path) -> anyhow::Result<()> {
    let is_locked = match file.try_lock() {
        Err(TryLockError::Error(error)) => return Err(error).context("can't lock it"),
        result => result.is_ok(),
    };
    // Another run may have renamed or removed the file between our opening and locking it.
    ensure!(is_locked && is_at(file, path), "another backup to it is running");
    Ok(())
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    let (opened, named) = (file.metadata().map(identity), fs::symlink_metadata(path).map(identity));
    opened.is_ok_and(|opened| named.is_ok_and(|named| opened == named))
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
