//! One pass over a file that has just been opened, which tells the location cache where each packed value is.
//!
//! A large file is served meanwhile, and the pass runs on a thread of its own. Each step takes the latest commit, so
//! the pass keeps no space from being reused. Later commits give the cache their own places.

use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::format::Entry;
use super::pack_finder::{PackFinder, PackedValue};
use super::view::View;
use crate::DiskError;
use crate::context::Context;

/// Guessed: a millisecond's work.
const KEYS_PER_STEP: usize = 2048;

/// Dropping it ends the pass.
pub(super) struct OpeningPass {
    latest: Weak<Mutex<View>>,
    running: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

/// How far the pass has got.
enum Progress {
    /// It has located the values of all lower keys.
    Locating(Bytes),
    Done,
}

impl OpeningPass {
    /// Makes the whole pass on the caller's thread.
    pub fn run(view: &View) -> Result<(), DiskError> {
        let mut progress = Progress::start(view);
        while !matches!(progress, Progress::Done) {
            progress = progress.step(view)?;
        }
        Ok(())
    }

    pub fn start(context: Arc<Context>, view: View) -> Result<Self, DiskError> {
        let mut progress = Progress::start(&view);
        let (latest, (sender, dropped)) = (Arc::new(Mutex::new(view)), mpsc::channel());
        let weak = Arc::downgrade(&latest);
        let thread = thread::Builder::new().name("opening".into()).spawn(move || {
            while !matches!(progress, Progress::Done)
                && dropped.recv_timeout(Duration::ZERO) == Err(mpsc::RecvTimeoutError::Timeout)
            {
                let view = latest.lock().expect("nothing panics under this lock").clone();
                match progress.step(&view) {
                    Ok(further) => progress = further,
                    Err(error) => return context.report(error),
                }
            }
        })?;
        Ok(Self { latest: weak, running: Some((sender, thread)) })
    }

    /// The location cache must have moved on to this commit.
    pub fn move_on(&self, view: &View) {
        if let Some(latest) = self.latest.upgrade() {
            *latest.lock().expect("nothing panics under this lock") = view.clone();
        }
    }
}

impl Drop for OpeningPass {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

impl Progress {
    fn start(view: &View) -> Self {
        if view.pages.meta.overflow_pages == 0 { Self::Done } else { Self::Locating(Bytes::new()) }
    }

    fn step(self, view: &View) -> Result<Self, DiskError> {
        match self {
            Self::Locating(from) => locate(view, from),
            Self::Done => Ok(Self::Done),
        }
    }
}

fn locate(view: &View, from: Bytes) -> Result<Progress, DiskError> {
    let (mut entries, mut packed) = (view.entries_from(&from)?, Vec::new());
    for _ in 0..KEYS_PER_STEP {
        match entries.next_entry()? {
            Some((key, Entry::Locator(locator))) => {
                packed.push((xxh3_64(&key), PackedValue::new(&key, &locator)));
            }
            Some(_) => {}
            None => break,
        }
    }
    let mut packs = PackFinder::new(view);
    let places = packed.iter().map(|&(key_hash, value)| Ok((key_hash, packs.place_of(value)?)));
    if !view.remember(&places.collect::<Result<Vec<_>, DiskError>>()?) {
        return Ok(Progress::Locating(from));
    }
    Ok(entries.next_entry()?.map_or(Progress::Done, |(key, _)| Progress::Locating(key)))
}
