//! Syncs what a server finds in its data folder, before it relies on any of it.
//!
//! A folder that was just copied or restored may be only in the kernel's cache. A power cut would
//! then take it, and with it the writes that the server has acknowledged on top of it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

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
    found.chunks(SYNCS_AT_ONCE).try_for_each(|paths| {
        std::thread::scope(|scope| {
            let syncs: Vec<_> = paths.iter().map(|path| scope.spawn(|| sync_one(path))).collect();
            syncs.into_iter().zip(paths).try_for_each(|(sync, path)| {
                let result = sync.join().expect("a sync doesn't panic");
                result.with_context(|| format!("can't sync {}", path.display()))
            })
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
