//! One pass over a file that has just been opened. It tells the location cache where each packed value is, and then
//! checks the packs that `inspect` has left unread.
//!
//! A large file is served meanwhile, and the pass runs on a thread of its own. Each step takes the latest commit, so
//! the pass keeps no space from being reused. Later commits give the cache their own places.
//!
//! A pack that is damaged and not yet checked is like one that goes bad while the file is open. Each value is compared
//! with its locator whenever it is read, moved or given to a peer, and LMDB frees no pack whose header is wrong. All
//! that says which keys exist, and the whole log, has been checked before the replica votes or answers.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::format::Entry;
use super::pack_finder::{PackFinder, PackedValue, last_pack, read_packs};
use super::view::View;
use crate::DiskError;
use crate::context::Context;

/// Guessed: a millisecond's work.
const KEYS_PER_STEP: usize = 2048;
/// Guessed: a read waits for about a millisecond behind this.
const PACK_BYTES_PER_STEP: usize = 1 << 20;
/// Unless a recovery waits, packs are checked at this rate, or faster if that would take longer than the next. Guessed: a tenth of a fast disk.
const CHECKED_BYTES_PER_SECOND: f64 = 100e6;
/// Derived: half of the hour within which all damage is to be found.
const CHECK_TIME_MAX: Duration = Duration::from_secs(1800);

/// Dropping it ends the pass.
pub(super) struct OpeningPass {
    latest: Weak<Mutex<View>>,
    running: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

/// The pass, as its own thread has it.
struct Pass {
    latest: Arc<Mutex<View>>,
    dropped: mpsc::Receiver<()>,
}

impl OpeningPass {
    /// All that a file needs whose packs have been checked, on the caller's thread.
    pub fn locate_all(view: &View) -> Result<(), DiskError> {
        let mut next = first_to_locate(view);
        while let Some(from) = next {
            next = locate(view, from)?;
        }
        Ok(())
    }

    pub fn start(context: Arc<Context>, view: View) -> Result<Self, DiskError> {
        let last = last_pack(&view)?;
        let (latest, (sender, dropped)) = (Arc::new(Mutex::new(view)), mpsc::channel());
        let (weak, pass) = (Arc::downgrade(&latest), Pass { latest, dropped });
        context.has_unchecked_packs.store(true, Ordering::Release);
        let work = move || match pass.run(&context, last) {
            // Or else the file is closed, or replaced by one whose values were checked on their way.
            Ok(()) => context.has_unchecked_packs.store(false, Ordering::Release),
            Err(error) => context.report(error),
        };
        let thread = thread::Builder::new().name("opening".into()).spawn(work)?;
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

impl Pass {
    fn run(&self, context: &Context, last_pack: u64) -> Result<(), DiskError> {
        let Some(view) = self.view_at(Instant::now()) else { return Ok(()) };
        let bytes = view.pages.meta.overflow_pages as f64 * view.pages.meta.page_bytes as f64;
        let rate = CHECKED_BYTES_PER_SECOND.max(bytes / CHECK_TIME_MAX.as_secs_f64());
        let (mut next_key, mut next_pack) = (first_to_locate(&view), Some(0));
        drop(view);
        let mut due = Instant::now();
        while let Some(number) = next_pack
            && let Some(view) = self.view_at(due)
        {
            match next_key {
                Some(from) => next_key = locate(&view, from)?,
                None => {
                    if !context.is_check_awaited.load(Ordering::Relaxed) {
                        let pause = Duration::from_secs_f64(PACK_BYTES_PER_STEP as f64 / rate);
                        due = Instant::now() + pause;
                    }
                    next_pack = read_packs(&view, number..=last_pack, PACK_BYTES_PER_STEP)?.1;
                }
            }
        }
        Ok(())
    }

    /// The latest view at that time, unless the pass is dropped first.
    fn view_at(&self, due: Instant) -> Option<View> {
        let waited = self.dropped.recv_timeout(due.saturating_duration_since(Instant::now()));
        (waited == Err(mpsc::RecvTimeoutError::Timeout))
            .then(|| self.latest.lock().expect("nothing panics under this lock").clone())
    }
}

fn first_to_locate(view: &View) -> Option<Bytes> {
    (view.pages.meta.overflow_pages > 0).then(Bytes::new)
}

/// Locates the values of some keys, and returns the next key.
fn locate(view: &View, from: Bytes) -> Result<Option<Bytes>, DiskError> {
    let (mut entries, mut packs) = (view.entries_from(&from)?, PackFinder::new(view));
    let mut places = Vec::new();
    for entry in std::iter::from_fn(|| entries.next_entry().transpose()).take(KEYS_PER_STEP) {
        if let (key, Entry::Locator(locator)) = entry? {
            places.push((xxh3_64(&key), packs.place_of(PackedValue::new(&key, &locator))?));
        }
    }
    match view.remember(&places) {
        true => Ok(entries.next_entry()?.map(|(key, _)| key)),
        false => Ok(Some(from)),
    }
}
