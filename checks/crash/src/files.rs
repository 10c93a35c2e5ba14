//! A tree of files as the kernel's cache has it, together with what the disk may have instead.
//!
//! It promises no more than POSIX does. After a power loss:
//! - each sector of a file, and its length, are as at any moment since the file was last synced;
//! - each change to a folder's names since the folder was last synced is kept or lost, in any
//!   combination. Syncing a file doesn't save its name.
//!
//! A failed sync behaves as on Linux: the pages stay readable, but count as clean, so that no later
//! sync saves them unless they are written again.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: usize = 4096;

/// A place in [`Files::nodes`]. Like an inode number, it stays with a file that is renamed.
pub(crate) type NodeId = usize;
pub(crate) const ROOT: NodeId = 0;
pub(crate) type Names = BTreeMap<OsString, NodeId>;

/// The state of a machine's files. To use it as it is models a killed process. It is cheap to clone.
#[derive(Clone)]
pub struct Files {
    pub(crate) nodes: Vec<Node>,
}

/// Each history starts with what is durable, and ends with what is in the cache.
#[derive(Clone)]
pub(crate) enum Node {
    File { history: Vec<Arc<[u8]>>, abandoned_pages: BTreeSet<usize> },
    Folder { history: Vec<Arc<Names>> },
}

impl Default for Files {
    /// One empty folder.
    fn default() -> Self {
        Self { nodes: vec![Node::folder(Names::new())] }
    }
}

/// Leaves out files that no name can reach, and shared memory.
impl Hash for Files {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut waiting = vec![ROOT];
        while let Some(node) = waiting.pop() {
            match &self.nodes[node] {
                Node::File { history, abandoned_pages } => (history, abandoned_pages).hash(hasher),
                Node::Folder { history } => {
                    history.hash(hasher);
                    let names = history.iter().flat_map(|names| names.iter());
                    let kept = names.filter(|(name, _)| !is_shared_memory(name));
                    waiting.extend(kept.map(|(_, node)| *node).collect::<BTreeSet<_>>());
                }
            }
        }
    }
}

impl Files {
    /// After a power loss that keeps only what was synced.
    pub fn only_synced(&self) -> Self {
        Self { nodes: self.nodes.iter().map(|node| node.settled_at(0)).collect() }
    }

    /// After a power loss that also keeps a random part of the rest.
    pub fn torn(&self, random: &mut SmallRng) -> Self {
        let nodes = self.nodes.iter().map(|node| match node {
            Node::File { history, .. } if history.len() > 1 => {
                Node::file(torn_bytes(history, random).into())
            }
            Node::File { .. } => node.clone(),
            Node::Folder { history } => Node::folder(names_with(history, |_| random.random())),
        });
        Self { nodes: nodes.collect() }
    }

    /// After each power loss that loses just one thing: one change of a name, or the unsynced bytes of
    /// one file. A missing sync between two steps shows in one of these, and at random only by luck.
    pub fn single_losses(&self) -> Vec<Self> {
        let all_kept: Vec<_> = self.nodes.iter().map(|node| node.settled_at(usize::MAX)).collect();
        let mut crashes = Vec::new();
        for (place, node) in self.nodes.iter().enumerate() {
            let mut crash_with = |node| {
                let mut nodes = all_kept.clone();
                nodes[place] = node;
                crashes.push(Self { nodes });
            };
            match node {
                Node::File { history, .. } if history.len() > 1 => crash_with(node.settled_at(0)),
                Node::File { .. } => {}
                Node::Folder { history } => (0..history.len() - 1).for_each(|lost| {
                    crash_with(Node::folder(names_with(history, |it| it != lost)))
                }),
            }
        }
        crashes
    }
}

impl Node {
    pub fn file(bytes: Arc<[u8]>) -> Self {
        Self::File { history: vec![bytes], abandoned_pages: BTreeSet::new() }
    }

    pub fn folder(names: Names) -> Self {
        Self::Folder { history: vec![Arc::new(names)] }
    }

    /// With only this version of its history, or the last if it has fewer.
    fn settled_at(&self, version: usize) -> Self {
        match self {
            Self::File { history, .. } => {
                Self::file(history[version.min(history.len() - 1)].clone())
            }
            Self::Folder { history } => {
                Self::folder(names_with(history, |change| change < version))
            }
        }
    }

    /// Notes a file's bytes, and returns whether they have changed.
    pub fn set_bytes(&mut self, bytes: Vec<u8>) -> bool {
        let Self::File { history, abandoned_pages } = self else {
            panic!("a folder became a file")
        };
        let old = latest(history);
        if **old == *bytes {
            return false;
        }
        abandoned_pages.retain(|page| page_of(old, *page) == page_of(&bytes, *page));
        history.push(bytes.into());
        true
    }

    /// Notes a folder's names, and returns whether they have changed.
    pub fn set_names(&mut self, names: Names) -> bool {
        let Self::Folder { history } = self else { panic!("a file became a folder") };
        let has_changed = **latest(history) != names;
        history.extend(has_changed.then(|| Arc::new(names)));
        has_changed
    }

    /// Notes that these bytes were written, even if with what they held already.
    pub fn make_dirty(&mut self, range: &Range<usize>) {
        if let Self::File { abandoned_pages, .. } = self {
            let pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
            abandoned_pages.retain(|page| !pages.contains(page));
        }
    }

    pub fn sync(&mut self) {
        match self {
            Self::Folder { history } => drop(history.drain(..history.len() - 1)),
            Self::File { history, abandoned_pages } if abandoned_pages.is_empty() => {
                history.drain(..history.len() - 1);
            }
            Self::File { history, abandoned_pages } => {
                let mut durable = latest(history).to_vec();
                for page in abandoned_pages.iter() {
                    copy(&history[0], &mut durable, page * PAGE_BYTES..(page + 1) * PAGE_BYTES);
                }
                *history = vec![durable.into(), latest(history).clone()];
            }
        }
    }

    /// A write to a file opened with `O_DSYNC` makes only its own bytes durable.
    pub fn sync_range(&mut self, range: Range<usize>) {
        let Self::File { history, .. } = self else { return };
        let current = latest(history).clone();
        for version in history {
            let mut bytes = version.to_vec();
            bytes.resize(bytes.len().max(range.end), 0);
            copy(&current, &mut bytes, range.clone());
            *version = bytes.into();
        }
    }

    pub fn fail_sync(&mut self) {
        if let Self::File { history, abandoned_pages } = self {
            let (durable, current) = (&history[0], latest(history));
            let pages = 0..current.len().div_ceil(PAGE_BYTES);
            abandoned_pages
                .extend(pages.filter(|at| page_of(durable, *at) != page_of(current, *at)));
        }
    }
}

/// LMDB's list of readers changes without a system call, and is made afresh at every start.
pub(crate) fn is_shared_memory(name: &OsStr) -> bool {
    name.as_encoded_bytes().ends_with(b"-lock")
}

pub(crate) fn latest<T>(history: &[T]) -> &T {
    history.last().expect("a history is never empty")
}

fn page_of(bytes: &[u8], page: usize) -> &[u8] {
    bytes.chunks(PAGE_BYTES).nth(page).unwrap_or_default()
}

/// Copies as much of `range` as `to` has room for. Beyond its end, `from` counts as zeroes.
fn copy(from: &[u8], to: &mut [u8], range: Range<usize>) {
    let within = |bytes: &[u8]| range.start.min(bytes.len())..range.end.min(bytes.len());
    let (source, target) = (&from[within(from)], within(to));
    let (target, count) = (&mut to[target.clone()], source.len().min(target.len()));
    target[..count].copy_from_slice(&source[..count]);
    target[count..].fill(0);
}

fn torn_bytes(history: &[Arc<[u8]>], random: &mut SmallRng) -> Vec<u8> {
    let unit_bytes = [SECTOR_BYTES, PAGE_BYTES][random.random_range(0..2)];
    // With even odds alone, a long write would never be nearly whole.
    let share_that_is_latest = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
    let mut pick = || {
        let is_latest = random.random_bool(share_that_is_latest);
        if is_latest { latest(history) } else { &history[random.random_range(0..history.len())] }
    };
    let mut bytes = vec![0; pick().len()];
    for start in (0..bytes.len()).step_by(unit_bytes) {
        copy(pick(), &mut bytes, start..start + unit_bytes);
    }
    bytes
}

/// The synced names, with some of the later changes, which are numbered from zero.
fn names_with(history: &[Arc<Names>], mut is_kept: impl FnMut(usize) -> bool) -> Names {
    let mut names = Names::clone(&history[0]);
    for (_, change) in history.windows(2).enumerate().filter(|(number, _)| is_kept(*number)) {
        let (before, after) = (&change[0], &change[1]);
        names.retain(|name, _| after.contains_key(name) || !before.contains_key(name));
        let added = after.iter().filter(|(name, node)| before.get(*name) != Some(node));
        names.extend(added.map(|(name, node)| (name.clone(), *node)));
    }
    names
}
