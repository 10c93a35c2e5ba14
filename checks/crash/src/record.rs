//! Runs code on real files in a scratch folder, and keeps a model of them in step.
//!
//! The recorder performs each held call itself, in the same process, and then reads what changed. So
//! operations never overlap, and between any two the model is exactly what a crash would find.

#![allow(unsafe_code, reason = "it makes raw system calls on behalf of another thread")]

use std::collections::HashMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

use tempfile::TempDir;

use crate::files::{Files, Names, Node, NodeId, ROOT, is_shared_memory, latest};
use crate::{Call, Kind, Reply, intercept};

/// A file operation that is about to happen.
#[derive(Clone, Debug)]
pub struct Operation {
    /// What it does.
    pub kind: Kind,
    /// To which file, from the scratch folder.
    pub path: PathBuf,
}

/// What becomes of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It succeeds.
    Perform,
    /// Before it succeeds, all files are compared with the model, to prove that nothing was missed.
    VerifyAndPerform,
    /// It fails with this error number.
    Fail(i32),
    /// A plain write stores half of its bytes, as on a disk that fills up. Anything else succeeds.
    WriteHalf,
}

/// The end of a run.
pub struct Recording<T> {
    /// What the code returned, or its panic.
    pub result: thread::Result<T>,
    /// What it left behind.
    pub files: Files,
}

struct Recorder {
    root: PathBuf,
    files: Files,
    by_inode: HashMap<u64, NodeId>,
}

/// Runs `work` on a copy of `start`. Before each operation, `decide` is shown the files as they are.
///
/// Panics if a file is found to have changed other than by an operation that `decide` was shown.
pub fn record<T: Send>(
    start: &Files,
    work: impl FnOnce(&Path) -> T + Send,
    mut decide: impl FnMut(&Operation, &Files) -> Fate,
) -> Recording<T> {
    let (_scratch, mut recorder) = Recorder::start(start);
    let root = recorder.root.clone();
    let result = intercept(|| work(&root), |call| recorder.handle(call, &mut decide));
    recorder.verify();
    Recording { result, files: recorder.files }
}

/// Runs `work` on a copy of `start`, and records nothing, which is quicker.
pub fn run_unrecorded<T>(start: &Files, work: impl FnOnce(&Path) -> T) -> thread::Result<T> {
    let (_scratch, recorder) = Recorder::start(start);
    catch_unwind(AssertUnwindSafe(|| work(&recorder.root)))
}

impl Recorder {
    fn start(files: &Files) -> (TempDir, Self) {
        let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let root = scratch.path().canonicalize().unwrap();
        let mut recorder =
            Self { root: root.clone(), files: files.clone(), by_inode: HashMap::new() };
        recorder.write_out(ROOT, &root).unwrap();
        (scratch, recorder)
    }

    fn handle(
        &mut self,
        call: &Call,
        decide: &mut impl FnMut(&Operation, &Files) -> Fate,
    ) -> Reply {
        let path = call.path().unwrap_or_default();
        let Ok(relative) = path.strip_prefix(&self.root) else {
            // A real sync of the folders above ours would only cost time.
            return if call.kind == Kind::Sync { Reply::Return(0) } else { Reply::Continue };
        };
        let fate = decide(&Operation { kind: call.kind, path: relative.to_owned() }, &self.files);
        if fate == Fate::VerifyAndPerform {
            self.verify();
        }
        let node = fs::metadata(&path).ok().and_then(|it| self.by_inode.get(&it.ino()).copied());
        match (call.kind, fate) {
            (Kind::Sync, Fate::Fail(error)) => {
                node.into_iter().for_each(|node| self.files.nodes[node].fail_sync());
                Reply::Fail(error)
            }
            (Kind::Sync, _) => {
                node.into_iter().for_each(|node| self.files.nodes[node].sync());
                Reply::Return(0)
            }
            (_, Fate::Fail(error)) => Reply::Fail(error),
            _ => match perform(call, fate) {
                Ok(result) => {
                    self.note_effect(call, result, &path, node);
                    Reply::Return(result)
                }
                Err(error) => Reply::Fail(error.raw_os_error().unwrap()),
            },
        }
    }

    fn note_effect(&mut self, call: &Call, result: i64, path: &Path, node: Option<NodeId>) {
        let (Kind::Write | Kind::Resize, Some(node)) = (call.kind, node) else {
            return drop(self.read_all());
        };
        let node = &mut self.files.nodes[node];
        node.set_bytes(fs::read(path).unwrap());
        if let Some(range) = written_range(call, result) {
            node.make_dirty(&range);
            // SAFETY: this only reads a descriptor's flags.
            if unsafe { libc::fcntl(call.arguments[0] as i32, libc::F_GETFL) } & libc::O_DSYNC != 0
            {
                node.sync_range(range);
            }
        }
    }

    fn verify(&mut self) {
        let mut changed = self.read_all();
        changed.retain(|path| !is_shared_memory(path.as_os_str()));
        assert!(changed.is_empty(), "changed by no operation that is intercepted: {changed:?}");
    }

    /// Brings the model up to date, and returns the paths that had changed.
    fn read_all(&mut self) -> Vec<PathBuf> {
        // Inodes that are gone must be forgotten, since their numbers may be used again.
        let (known, mut changed) = (std::mem::take(&mut self.by_inode), Vec::new());
        self.read(&self.root.clone(), &known, &mut changed).unwrap();
        changed
    }

    fn read(
        &mut self,
        path: &Path,
        known: &HashMap<u64, NodeId>,
        changed: &mut Vec<PathBuf>,
    ) -> io::Result<NodeId> {
        let metadata = fs::metadata(path)?;
        let node = known.get(&metadata.ino()).copied().unwrap_or_else(|| {
            let empty =
                if metadata.is_dir() { Node::folder(Names::new()) } else { Node::file([].into()) };
            self.files.nodes.push(empty);
            self.files.nodes.len() - 1
        });
        self.by_inode.insert(metadata.ino(), node);
        let has_changed = if metadata.is_dir() {
            let mut names = Names::new();
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                names.insert(entry.file_name(), self.read(&entry.path(), known, changed)?);
            }
            self.files.nodes[node].set_names(names)
        } else {
            self.files.nodes[node].set_bytes(fs::read(path)?)
        };
        changed.extend(has_changed.then(|| path.to_owned()));
        Ok(node)
    }

    fn write_out(&mut self, node: NodeId, path: &Path) -> io::Result<()> {
        match self.files.nodes[node].clone() {
            Node::File { history, .. } => fs::write(path, latest(&history))?,
            Node::Folder { history } => {
                fs::create_dir_all(path)?;
                for (name, child) in latest(&history).iter() {
                    self.write_out(*child, &path.join(name))?;
                }
            }
        }
        self.by_inode.insert(fs::metadata(path)?.ino(), node);
        Ok(())
    }
}

fn perform(call: &Call, fate: Fate) -> io::Result<i64> {
    let [first, second, mut third, fourth, fifth, sixth] = call.arguments;
    if fate == Fate::WriteHalf && [libc::SYS_write, libc::SYS_pwrite64].contains(&call.number) {
        third = third.div_ceil(2);
    }
    // SAFETY: another thread of this process made this very call, and waits for its result.
    match unsafe { libc::syscall(call.number, first, second, third, fourth, fifth, sixth) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}

/// Where a call that has just been performed wrote. For a copy, the model goes by the bytes alone.
fn written_range(call: &Call, written_bytes: i64) -> Option<Range<usize>> {
    let start = match call.number {
        libc::SYS_pwrite64 | libc::SYS_pwritev => call.arguments[3] as i64,
        // SAFETY: this only reads a descriptor's position.
        libc::SYS_write | libc::SYS_writev => unsafe {
            libc::lseek(call.arguments[0] as i32, 0, libc::SEEK_CUR) - written_bytes
        },
        _ => return None,
    };
    Some(start as usize..(start + written_bytes) as usize)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;

    use super::*;

    fn run<T: Send>(files: &Files, work: impl FnOnce(&Path) -> T + Send) -> Recording<T> {
        record(files, work, |_, _| Fate::VerifyAndPerform)
    }

    fn read(files: &Files) -> Option<String> {
        run_unrecorded(files, |root| fs::read_to_string(root.join("file")).ok()).unwrap()
    }

    fn sync(files: &Files, name: &str) -> Files {
        run(files, |root| File::open(root.join(name)).unwrap().sync_all().unwrap()).files
    }

    #[test]
    fn a_power_loss_keeps_bytes_and_names_only_once_each_is_synced() {
        let written = run(&Files::default(), |root| fs::write(root.join("file"), "bytes")).files;
        assert_eq!(read(&written).as_deref(), Some("bytes"));
        assert_eq!(read(&sync(&written, "file").only_synced()), None);
        assert_eq!(read(&sync(&written, "").only_synced()).as_deref(), Some(""));
        let synced = sync(&sync(&written, ""), "file");
        assert_eq!(read(&synced.only_synced()).as_deref(), Some("bytes"));
    }

    #[test]
    fn what_a_sync_failed_to_save_must_be_written_again() {
        let write = |root: &Path| {
            let path = root.join("file");
            let file = File::options().create(true).truncate(false).write(true).open(path)?;
            (&file).write_all(b"bytes").and_then(|()| file.sync_all())
        };
        let failed = record(&Files::default(), write, |operation, _| match operation.kind {
            Kind::Sync => Fate::Fail(libc::EIO),
            _ => Fate::Perform,
        });
        let retried = sync(&sync(&failed.files, ""), "file");
        assert_eq!(read(&retried).as_deref(), Some("bytes"));
        assert_eq!(read(&retried.only_synced()).as_deref(), Some("\0\0\0\0\0"));
        assert_eq!(read(&run(&retried, write).files.only_synced()).as_deref(), Some("bytes"));
    }

    #[test]
    #[should_panic(expected = "changed by no operation that is intercepted")]
    fn a_change_by_a_call_that_is_not_intercepted_is_noticed() {
        run(&Files::default(), |root| {
            fs::write(root.join("file"), "bytes")?;
            fs::hard_link(root.join("file"), root.join("link"))
        });
    }
}
