//! One copy of the table on its way to one peer, made while the table goes on changing.
//!
//! A frozen view of the table keeps the disk from reusing space, and a peer that starts from an old
//! view needs all the log since then. So no view is kept for long. This is the *pre-copy* of live
//! migration: the scan continues on a new view every second or so, and keys that it has passed and
//! that have changed since are sent again.
//!
//! Invariant: once the peer has taken all pages so far, it holds exactly the current view's pairs up
//! to the scan's position, except for the `stale` keys. So when the scan is complete and no key is
//! stale, it holds that view.
//!
//! Values lie in packs, far from the order of their keys. So the packs that the first view has go first, as they are,
//! which takes long reads and keeps together what is read together. The scan then gives only the places of the values
//! that are still in those.
//!
//! Pages are read on the table's background thread, so a cold disk delays no read of a client's.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_store::{ForCopy, Snapshot, Table};
use huddle_wire::replica::{Packed, Page, Position};

use crate::Config;
use crate::log::recovery::FIRST_CALLER_KEY;

/// How long one view is used, or kept for a peer that asks for nothing. Guessed: a view costs only
/// a thread, and this is less than the time between two checkpoints.
pub(crate) const VIEW_AGE_MAX: Duration = Duration::from_secs(1);
/// What a pair costs in a page beside its key and value. Derived: two lengths, rounded up.
const PAIR_OVERHEAD_BYTES: usize = 16;

/// A page may be this many times the usual size: 2 MiB on a server. Guessed: it takes a node's
/// thread no longer than a large entry does.
const PAGE_GROWTH_MAX: usize = 8;
/// Pages grow by the usual size after this many that were asked for only once. Guessed.
const PAGES_PER_GROWTH: usize = 32;

/// The sender's side of one transfer.
pub(crate) struct Transfer {
    number: u64,
    view: Option<View>,
    scan: Scan,
    /// Keys that the peer holds with an older value than the view's.
    stale: Keys,
    /// Keys that have changed since the view was taken.
    changed: Keys,
    /// The backlog above which writes are throttled. Once the scan is complete it is no more than the
    /// backlog, and falls by one byte for every two that are sent, so that the peer gains on the writes.
    allowed_bytes: usize,
    latest: Latest,
    /// Each page costs a round trip, so they grow while they arrive promptly. This counts those that
    /// did, and is halved for each that didn't, so that a slow link keeps room for pings.
    prompt_pages: usize,
}

struct View {
    snapshot: Box<dyn Snapshot>,
    applied: Position,
    taken_at: Time,
}

/// How far the scan has got.
#[derive(Clone)]
enum Scan {
    Unstarted,
    /// It has passed no key, and these packs are left.
    Packs {
        next: u64,
        last_pack: u64,
    },
    After {
        key: Bytes,
        last_pack: u64,
    },
    Complete,
}

impl Scan {
    fn has_passed(&self, key: &[u8]) -> bool {
        match self {
            Self::Unstarted | Self::Packs { .. } => false,
            Self::After { key: position, .. } => key <= &position[..],
            Self::Complete => true,
        }
    }
}

/// The page that was asked for last.
enum Latest {
    None,
    Reading(u64, mpsc::Receiver<(Page, Scan)>),
    /// Kept, in case it is lost.
    Read(Page),
}

/// Keys, with what each will cost in a page.
#[derive(Default)]
struct Keys {
    costs: BTreeMap<Bytes, usize>,
    bytes: usize,
}

impl Keys {
    fn insert(&mut self, key: Bytes, cost_bytes: usize) {
        self.bytes += cost_bytes;
        self.bytes -= self.costs.insert(key, cost_bytes).unwrap_or(0);
    }

    /// Removes keys until they cost `bytes_max`.
    fn take(&mut self, bytes_max: usize) -> Vec<Bytes> {
        let (mut keys, bytes_left) = (Vec::new(), self.bytes.saturating_sub(bytes_max));
        while self.bytes > bytes_left
            && let Some((key, cost_bytes)) = self.costs.pop_first()
        {
            self.bytes -= cost_bytes;
            keys.push(key);
        }
        keys
    }
}

impl Transfer {
    pub fn new(number: u64, allowed_bytes: usize) -> Self {
        let (stale, changed) = Default::default();
        let scan = Scan::Unstarted;
        let latest = Latest::None;
        Self { number, view: None, scan, stale, changed, allowed_bytes, latest, prompt_pages: 0 }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// The last entry in what the peer will end up with, if the present view turns out to be the last.
    pub fn applied(&self) -> Option<Position> {
        match &self.latest {
            Latest::Read(page) if page.is_last => Some(page.applied),
            _ => self.view.as_ref().map(|view| view.applied),
        }
    }

    /// Whether the last page has been read.
    pub fn is_complete(&self) -> bool {
        matches!(&self.latest, Latest::Read(page) if page.is_last)
    }

    /// About how much must be sent again.
    pub fn backlog_bytes(&self) -> usize {
        self.stale.bytes + self.changed.bytes
    }

    /// Whether writes must be throttled for the transfer to end.
    pub fn is_falling_behind(&self, config: &Config) -> bool {
        let allowed_bytes = if self.is_on_last_view(config) { 0 } else { self.allowed_bytes };
        self.backlog_bytes() > allowed_bytes.max(config.last_view_bytes_max())
    }

    fn is_on_last_view(&self, config: &Config) -> bool {
        matches!(self.scan, Scan::Complete) && self.stale.bytes <= config.last_view_bytes_max()
    }

    /// Must be told of every change to the table before it is given that table again.
    pub fn note_changed(&mut self, key: &Bytes, value_bytes: usize) {
        if !self.is_complete() && key[..] >= *FIRST_CALLER_KEY {
            self.changed.insert(key.clone(), key.len() + value_bytes + PAIR_OVERHEAD_BYTES);
        }
    }

    /// The page with this number, if it is the one that was read last.
    pub fn page(&self, number: u64) -> Option<&Page> {
        let Latest::Read(page) = &self.latest else { return None };
        (page.number == number).then_some(page)
    }

    /// The number of the page that may be read next; none while one is being read, or at the end.
    pub fn next_page(&self) -> Option<u64> {
        match &self.latest {
            Latest::None => Some(0),
            Latest::Read(page) if !page.is_last => Some(page.number + 1),
            Latest::Reading(..) | Latest::Read(_) => None,
        }
    }

    /// Moves on to a view of the table as it is now, if there is none or it is time to. The last
    /// view is kept until its stale keys have been sent, or there would always be more.
    pub fn renew_view(
        &mut self,
        now: Time,
        table: &mut dyn Table,
        applied: Position,
        config: &Config,
    ) {
        let is_old = |view: &View| {
            now - view.taken_at >= VIEW_AGE_MAX || self.changed.bytes >= config.checkpoint_bytes()
        };
        if self.view.as_ref().is_some_and(|view| self.is_on_last_view(config) || !is_old(view)) {
            return;
        }
        for (key, cost_bytes) in std::mem::take(&mut self.changed).costs {
            if self.scan.has_passed(&key) {
                probe::hit("replica: a key that a transfer has passed is sent again");
                self.stale.insert(key, cost_bytes);
            }
        }
        self.view = Some(View { snapshot: table.snapshot(), applied, taken_at: now });
    }

    /// Lets the disk reuse space while the peer asks for nothing.
    pub fn release_view(&mut self) {
        if !matches!(self.latest, Latest::Reading(..)) {
            self.view = None;
        }
    }

    /// The peer has asked for a page again.
    pub fn note_late_page(&mut self) {
        // One that is still being read says nothing of the link.
        if matches!(self.latest, Latest::Read(_)) {
            self.prompt_pages /= 2;
        }
    }

    /// Starts to read the next page. Stale keys fill at most half of it while the scan goes on.
    pub fn start_reading(&mut self, usual_bytes: usize) {
        let (Some(number), Some(view)) = (self.next_page(), &mut self.view) else { return };
        let page_bytes = usual_bytes + usual_bytes * self.prompt_pages / PAGES_PER_GROWTH;
        self.prompt_pages = (self.prompt_pages + 1).min((PAGE_GROWTH_MAX - 1) * PAGES_PER_GROWTH);
        let (is_scanned, stale_bytes) = (matches!(self.scan, Scan::Complete), self.stale.bytes);
        let stale_keys = self.stale.take(if is_scanned { page_bytes } else { page_bytes / 2 });
        if is_scanned {
            let sent_bytes = stale_bytes - self.stale.bytes;
            let allowed_bytes = self.allowed_bytes.min(stale_bytes + self.changed.bytes);
            self.allowed_bytes = allowed_bytes.saturating_sub(sent_bytes / 2);
        }
        let (transfer, applied, is_last) = (self.number, view.applied, self.stale.bytes == 0);
        let page =
            Page { transfer, number, applied, changes: Vec::new(), packed: Vec::new(), is_last };
        let (scan, (sender, receiver)) = (self.scan.clone(), mpsc::channel());
        view.snapshot.read_in_background(Box::new(move |snapshot| {
            // The transfer may have been dropped meanwhile.
            let _ = sender.send(fill_page(snapshot, page, stale_keys, scan, page_bytes));
        }));
        self.latest = Latest::Reading(number, receiver);
    }

    /// The page that was being read, once.
    pub fn poll_page(&mut self) -> Option<&Page> {
        let Latest::Reading(number, receiver) = &self.latest else { return None };
        let (number, (page, scan)) = (*number, receiver.try_recv().ok()?);
        if page.is_last {
            (self.view, self.changed) = Default::default();
        }
        (self.latest, self.scan) = (Latest::Read(page), scan);
        self.page(number)
    }
}

/// Adds the stale keys' values to an empty page, and then continues the scan until it is full.
fn fill_page(
    snapshot: &dyn Snapshot,
    mut page: Page,
    stale_keys: Vec<Bytes>,
    mut scan: Scan,
    bytes_max: usize,
) -> (Page, Scan) {
    let mut bytes = 0;
    for key in stale_keys {
        let value = snapshot.get(&key);
        bytes += key.len() + value.as_ref().map_or(0, Bytes::len) + PAIR_OVERHEAD_BYTES;
        page.changes.push((key, value));
    }
    if let Scan::Unstarted = scan {
        scan = Scan::Packs { next: 0, last_pack: snapshot.last_pack() };
    }
    if let Scan::Packs { next, last_pack } = scan {
        let (packs, next) = snapshot.packs(next..=last_pack, bytes_max);
        (bytes, page.packed) = (packs.iter().map(Packed::bytes).sum(), packs);
        if let Some(next) = next {
            return (Page { is_last: false, ..page }, Scan::Packs { next, last_pack });
        }
        scan = Scan::After { key: Bytes::new(), last_pack };
    }
    let Scan::After { key: after, last_pack } = scan else { return (page, scan) };
    let (from, mut scan) = (FIRST_CALLER_KEY.max(&after[..]), Scan::Complete);
    snapshot.scan_for_copy(from, last_pack, bytes_max.saturating_sub(bytes), &mut |key, found| {
        if key <= &after[..] {
            return true;
        }
        let key = Bytes::copy_from_slice(key);
        bytes += key.len() + PAIR_OVERHEAD_BYTES;
        match found {
            ForCopy::Value(value) => {
                bytes += value.len();
                page.changes.push((key.clone(), Some(Bytes::copy_from_slice(value))));
            }
            ForCopy::Locator(locator) => {
                bytes += locator.len();
                page.packed.push(Packed::Locator { key: key.clone(), locator: locator.into() });
            }
        }
        if bytes >= bytes_max {
            scan = Scan::After { key, last_pack };
        }
        bytes < bytes_max
    });
    page.is_last &= matches!(scan, Scan::Complete);
    (page, scan)
}

#[cfg(test)]
mod tests;
