//! What can befall the folder of a server that is down.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};

pub fn wipe(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

/// Makes `target` a copy of `source`.
pub fn copy(source: &Path, target: &Path) -> io::Result<()> {
    wipe(target)?;
    fs::create_dir_all(target)?;
    for file in files(source) {
        let copy = target.join(file.strip_prefix(source).expect("it was found there"));
        fs::create_dir_all(copy.parent().expect("it is in the target"))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Spoils one file, and says how.
pub fn corrupt(folder: &Path, random: &mut SmallRng) -> io::Result<String> {
    let mut files = files(folder);
    // Locks hold nothing, and the log's files and the table hold the most.
    files.retain(|file| !file.to_string_lossy().to_lowercase().ends_with("lock"));
    let weight = |file: &PathBuf| match file.metadata().map_or(0, |file| file.len()) {
        0 => 0,
        1..4096 => 1,
        _ => 10,
    };
    let Ok(file) = files.choose_weighted(random, weight) else { return Ok("no file".to_owned()) };
    let mut bytes = fs::read(file)?;
    // Space that was set aside but never written isn't worth spoiling.
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
    let at = random.random_range(0..used);
    let how = match random.random_range(0..6) {
        0 => return fs::remove_file(file).map(|()| format!("removed {}", file.display())),
        1 => {
            bytes.truncate(at);
            "cut short"
        }
        2 => {
            bytes[at..used.min(at + 4096)].fill(0);
            "zeroed part of"
        }
        flips => {
            (0..10_u32.pow(flips - 3)).for_each(|_| {
                bytes[random.random_range(0..used)] ^= 1 << random.random_range(0..8)
            });
            "flipped bits of"
        }
    };
    fs::write(file, bytes).map(|()| format!("{how} {}", file.display()))
}

/// All the files that the server may still use.
fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("damaged") => Vec::new(),
        Ok(children) => children.flatten().flat_map(|child| files(&child.path())).collect(),
        Err(_) => path.is_file().then(|| path.to_owned()).into_iter().collect(),
    }
}
