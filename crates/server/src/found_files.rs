//! Syncs what a server finds in its data folder, before it relies on any of it.
//!
//! A folder that was just copied or restored may be only in the kernel's cache. A power cut would
//! then take it, and with it the writes that the server has acknowledged on top of it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::Builder;

use anyhow::Context;

/// Links are followed, so there must be an end. Derived: `cell-0/current/log/FILE`.
const DEPTH_MAX: usize = 4;
/// A slow disk takes about as long for this many syncs as for one. Guessed.
const SYNCS_AT_ONCE: usize = 32;

/// Syncs everything under those names in `folder` that are `ours`.
pub fn sync(folder: &Path, is_ours: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if is_ours(&entry.file_name().to_string_lossy()) {
            collect(entry.path(), DEPTH_MAX, &mut found);
        }
    }
    found.chunks(SYNCS_AT_ONCE).try_for_each(|paths| sync_side_by_side(paths, Builder::new))
}

fn sync_side_by_side(paths: &[PathBuf], new_thread: fn() -> Builder) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let begin = |path| new_thread().spawn_scoped(scope, move || sync_one(path));
        let syncs: Vec<_> = paths.iter().map(PathBuf::as_path).map(begin).collect();
        syncs.into_iter().zip(paths).try_for_each(|(sync, path)| {
            let result = match sync {
                Ok(thread) => thread.join().expect("a sync doesn't panic"),
                Err(_no_room_for_a_thread) => sync_one(path),
            };
            result.with_context(|| format!("can't sync {}", path.display()))
        })
    })
}

fn collect(path: PathBuf, depth: usize, found: &mut Vec<PathBuf>) {
    if depth > 1 {
        for entry in fs::read_dir(&path).into_iter().flatten().flatten() {
            collect(entry.path(), depth - 1, found);
        }
    }
    if path.is_file() || path.is_dir() {
        found.push(path);
    }
}

fn sync_one(path: &Path) -> io::Result<()> {
    if path.is_symlink() {
        return huddle_store::sync_names(path);
    }
    // What can't be opened can't be relied on either, and is the store's to judge.
    File::open(path).map_or(Ok(()), |file| file.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_can_make_no_thread_syncs_without_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let impossible_thread = || Builder::new().stack_size(1 << 60);
        sync_side_by_side(&[file.path().to_owned()], impossible_thread).unwrap();
    }
}
