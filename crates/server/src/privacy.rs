//! Keeps a data folder from the machine's other users. It has everything that passwords and TLS guard.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

/// The permissions of the group and of everybody else.
const OTHERS: u32 = 0o077;

/// Whatever this process makes from now on is private, also if a library makes it.
pub fn make_new_files_private() {
    // SAFETY: it takes no pointer, and can't fail.
    #[allow(unsafe_code, reason = "the standard library has no interface to it")]
    unsafe {
        libc::umask(OTHERS as libc::mode_t)
    };
}

/// Makes `folder` private, and everything under those of its names that are `ours`. An earlier
/// release, or a restore, may have left them open.
///
/// A folder that has other uses, such as `/tmp`, or another owner, keeps its own permissions.
pub fn make_private(folder: &Path, is_ours: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    const STICKY: u32 = 0o1000;
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (ours, others): (Vec<_>, Vec<_>) =
        list(folder)?.into_iter().partition(|path| is_ours(&name(path)));
    let mode = fs::metadata(folder)?.permissions().mode();
    let is_shared = mode & STICKY != 0 || others.iter().any(|path| name(path) != "lost+found");
    let is_closed = mode & OTHERS == 0 || !is_shared && close(folder, mode).is_ok();
    for path in ours {
        // Behind a closed folder nothing shows, and a disk that can't be read is the store's to judge.
        let closed = close_tree(&path).or_else(|error| if is_closed { Ok(()) } else { Err(error) });
        closed.with_context(|| format!("can't keep other users out of {}", path.display()))?;
    }
    Ok(())
}

/// Follows no link: somebody else may have made it.
fn close_tree(path: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if !metadata.is_symlink() {
        close(path, metadata.permissions().mode())?;
    }
    let inside = if metadata.is_dir() { list(path)? } else { Vec::new() };
    inside.iter().try_for_each(|path| close_tree(path))
}

fn close(path: &Path, mode: u32) -> io::Result<()> {
    if mode & OTHERS == 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & !OTHERS))
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_belongs_to_others_keeps_its_permissions() {
        let scratch = tempfile::tempdir().unwrap();
        let [folder, ours, theirs] = ["", "ours", "theirs"].map(|it| scratch.path().join(it));
        for path in [&folder, &ours, &theirs] {
            fs::create_dir_all(path).unwrap();
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        std::os::unix::fs::symlink(&theirs, ours.join("link")).unwrap();
        make_private(&folder, |name| name == "ours").unwrap();
        let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
        assert_eq!([folder, ours, theirs].map(mode), [0o755, 0o700, 0o755]);
    }
}
