//! A real table file, damaged.
//!
//! An input is a list of patches: a page, two bytes of offset, a length, and that many bytes.
//! [`check`] runs only the store's check of the file, which is quick, and so finds the inputs that
//! reach its branches. [`check_store`] starts from those and opens the whole store, which is far
//! slower, but reaches LMDB too.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use huddle_store::{Disk, DiskError, LogWrite, Options};

use crate::with_little_memory;

const TABLE: &str = "current/table-1";
const PAGE_BYTES: usize = 4096;
const PATCH_BYTES_MAX: usize = 8;

/// The files of a small store, by their paths within its folder.
static SOUND_FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let folder = scratch();
    let mut disk = open(folder.path()).expect("a new store opens");
    // Each pair is written twice, so that the file has free pages and the packs have holes.
    for fill in [0, 1] {
        for some in pairs().chunks(16) {
            for (key, value) in some {
                disk.table.put(key, if fill == 0 { vec![0; value.len()] } else { value.clone() });
            }
            save(&mut disk);
        }
    }
    // Until the log is written again, it still has what the last commit applied, and the store may
    // fall back to the commit before. A replica would then replay the log; this target doesn't.
    let ticket = disk.log.write(LogWrite { state: Some("later".into()), ..LogWrite::default() });
    wait_until(|| disk.log.synced() >= ticket);
    drop(disk);
    read_files(folder.path(), Path::new(""))
});

/// The check of the file must come to a verdict, with little memory.
pub fn check(patches: &[u8]) -> bool {
    let (_, sound) = SOUND_FILES.iter().find(|(name, _)| name == TABLE).expect("it was written");
    let (folder, mut bytes) = (scratch(), sound.clone());
    let path = folder.path().join("table");
    apply(patches, &mut bytes);
    fs::write(&path, bytes).expect("scratch space");
    with_little_memory(|| huddle_store::check_table_file(&path)).is_ok()
}

/// The store must refuse to open, or else return every saved value unchanged and take new writes.
pub fn check_store(patches: &[u8]) -> bool {
    let folder = scratch();
    for (name, sound) in SOUND_FILES.iter() {
        let path = folder.path().join(name);
        let mut bytes = sound.clone();
        if name == TABLE {
            apply(patches, &mut bytes);
        }
        fs::create_dir_all(path.parent().expect("it is in the folder")).expect("scratch space");
        fs::write(path, bytes).expect("scratch space");
    }
    let Ok(mut disk) = open(folder.path()) else { return false };
    assert_holds_every_pair(&disk);
    // A damaged list of free pages would let this overwrite a page that is in use.
    disk.table.put(b"new", vec![7; 9000]);
    save(&mut disk);
    assert_holds_every_pair(&disk);
    true
}

fn apply(mut patches: &[u8], file: &mut [u8]) {
    while let Some((&[page, low, high, length], rest)) = patches.split_first_chunk() {
        let page = usize::from(page) % (file.len() / PAGE_BYTES);
        let start = page * PAGE_BYTES + usize::from(u16::from_le_bytes([low, high])) % PAGE_BYTES;
        let (bytes, rest) =
            rest.split_at(rest.len().min(1 + usize::from(length) % PATCH_BYTES_MAX));
        file[start..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
        patches = rest;
    }
}

/// Enough small values for a branch page, and a few large ones.
fn pairs() -> Vec<(Vec<u8>, Vec<u8>)> {
    let pair = |number: u8| {
        let value_bytes = if number.is_multiple_of(12) { 3000 } else { 200 };
        (vec![1, number], vec![number + 1; value_bytes])
    };
    (0..32).map(pair).collect()
}

fn assert_holds_every_pair(disk: &Disk) {
    for (key, value) in pairs() {
        assert_eq!(disk.table.get(&key).as_deref(), Some(&value[..]));
    }
}

fn open(folder: &Path) -> Result<Disk, DiskError> {
    huddle_store::open(Options {
        folder: folder.into(),
        owner: 0,
        table_bytes_max: 1 << 20,
        on_progress: Arc::new(|| {}),
        on_failure: Arc::new(|error| panic!("the store opened, and then failed: {error}")),
    })
}

fn save(disk: &mut Disk) {
    let ticket = disk.table.checkpoint();
    wait_until(|| disk.table.synced() >= ticket);
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    while !is_done() {
        std::thread::sleep(std::time::Duration::from_micros(100));
    }
}

fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("scratch space")
}

fn read_files(root: &Path, within: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(root.join(within)).expect("scratch space").flatten() {
        let name = within.join(entry.file_name());
        match fs::read(entry.path()) {
            Ok(bytes) => files.push((name, bytes)),
            Err(_) => files.extend(read_files(root, &name)),
        }
    }
    files
}

#[test]
fn the_target_opens_a_sound_table_and_refuses_a_damaged_header() {
    for target in [check, check_store] {
        assert!(target(&[]));
        assert!(!target(&[0, 16, 0, 0, 0]));
    }
}

/// The fuzzer found this: it lowers the last commit's number from 5 to 3, below the previous one's.
#[test]
fn a_header_that_selects_the_previous_commit_is_caught_only_by_the_log() {
    let patch = [1, 144, 0, 0, 3];
    assert!(check(&patch));
    assert!(!check_store(&patch));
}
