//! Scanning a *crowded* cursor: one that so many keys were made to share that they need many pages.
//!
//! The caller of a scan keeps only a number, which can't name a key. So one step returns them all, if
//! there is the memory. If not, a second hash, which the cluster's id seeds, divides them into *parts*,
//! and the number's upper bits name the next part. Each step then lists all of the cursor's keys, and
//! keeps those of as many parts as fit.
//!
//! Invariant: a key's part never changes, so it is returned once, whichever clients take the steps.

use bytes::Bytes;
use huddle_wire::KeyHash;
use huddle_wire::keyspace::Cursor;
use huddle_wire::limits::KEY_BYTES_MAX;
use siphasher::sip::SipHasher13;

use crate::keyspace::{PAGE_KEYS, list_from};
use crate::{Client, Error, ScanOptions, ScanPage};

const CURSOR_BITS: u32 = Cursor::END.0.ilog2();
/// Derived: the number must still fit in a signed integer.
const PART_BITS: u32 = 63 - CURSOR_BITS;
const PARTS: u32 = 1 << PART_BITS;
/// A run keeps no more keys than this, unless one part has more. Derived: about 4 MiB at worst.
const STEP_KEYS_MAX: usize = 8192;
/// The most memory for a step that returns all of a cursor's keys. Guessed: half a million short ones.
const WHOLE_STEP_BYTES_MAX: usize = 128 << 20;
/// What a key takes beside its bytes, until its caller has sent it on. Derived: three handles, and
/// two allocations.
const KEY_OVERHEAD_BYTES: usize = 160;

/// Where a scan goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub cursor: Cursor,
    part: u32,
}

impl Position {
    pub fn at(cursor: Cursor) -> Self {
        Self { cursor, part: 0 }
    }

    pub fn is_within_cursor(self) -> bool {
        self.part > 0
    }

    /// Zero at the end. The part's bits are reversed: so while a cursor needs at most 32 steps, the
    /// number is exact even as a double.
    pub fn encode(self) -> u64 {
        if self.cursor >= Cursor::END {
            return 0;
        }
        u64::from(reversed(self.part)) << CURSOR_BITS | self.cursor.0
    }

    /// None for a number beyond the end.
    pub fn decode(number: u64) -> Option<Self> {
        let (upper, cursor) = ((number >> CURSOR_BITS) as u32, Cursor(number % Cursor::END.0));
        (upper < PARTS).then(|| Self { cursor, part: reversed(upper) })
    }
}

fn reversed(part: u32) -> u32 {
    part.reverse_bits() >> (u32::BITS - PART_BITS)
}

/// The keys of a run of parts. Its length is a power of two, and it starts at a multiple of that.
struct Run {
    first: u32,
    parts: u32,
    keys: Vec<(u32, Bytes)>,
}

impl Run {
    fn from(first: u32) -> Self {
        Self { first, parts: 1 << first.trailing_zeros().min(PART_BITS), keys: Vec::new() }
    }

    fn end(&self) -> u32 {
        self.first + self.parts
    }

    fn into_keys(self) -> Vec<Bytes> {
        self.keys.into_iter().map(|(_, key)| key).collect()
    }

    /// Keeps the key if it is in the run, and halves the run while that has too many.
    fn offer(&mut self, part: u32, key: &[u8]) {
        if (self.first..self.end()).contains(&part) {
            // A key is a slice of its page, and would keep all of that page in memory.
            self.keys.push((part, Bytes::copy_from_slice(key)));
        }
        while self.keys.len() > STEP_KEYS_MAX && self.parts > 1 {
            self.parts /= 2;
            let end = self.end();
            self.keys.retain(|&(part, _)| part < end);
        }
    }
}

fn held_bytes(key_bytes: usize) -> usize {
    2 * key_bytes + KEY_OVERHEAD_BYTES
}

fn no_room() -> Error {
    Error::Unavailable("no memory just now for a page of keys that share a hash".into())
}

impl Client {
    /// One step of a scan, which stays within the cursor of `start`.
    pub(crate) async fn scan_crowded(
        &self,
        start: Position,
        options: &ScanOptions,
        has_room: impl Fn(usize) -> bool,
    ) -> Result<ScanPage, Error> {
        let hasher = SipHasher13::new_with_keys(self.cluster_id().0, 0);
        let (mut run, mut whole_bytes) = (Run::from(start.part), 0);
        let offer = |key: &[u8]| {
            run.offer(hasher.hash(key) as u32 % PARTS, key);
            whole_bytes += held_bytes(key.len());
            let count = run.keys.len();
            let fits = count <= options.count.min(STEP_KEYS_MAX)
                || has_room(count * held_bytes(KEY_BYTES_MAX));
            if fits { Ok(()) } else { Err(no_room()) }
        };
        self.visit_cursor(start.cursor, options, offer).await?;
        let fits_whole = |bytes| bytes <= WHOLE_STEP_BYTES_MAX && has_room(bytes);
        let beyond = Position::at(Cursor(start.cursor.0 + 1));
        let (next, keys) = match run.end() {
            PARTS => (beyond, run.into_keys()),
            // Older gateways and some clients can't take a part's number, so it is the last resort.
            _ if !start.is_within_cursor() && fits_whole(whole_bytes) => {
                drop(run);
                (beyond, self.all_of_cursor(start.cursor, options, fits_whole).await?)
            }
            part => (Position { part, ..start }, run.into_keys()),
        };
        Ok(ScanPage { cursor: next.encode(), keys: self.existing(keys, options).await? })
    }

    async fn all_of_cursor(
        &self,
        cursor: Cursor,
        options: &ScanOptions,
        has_room: impl Fn(usize) -> bool,
    ) -> Result<Vec<Bytes>, Error> {
        let (mut keys, mut bytes) = (Vec::new(), 0);
        let keep = |key: &[u8]| {
            keys.push(Bytes::copy_from_slice(key));
            bytes += held_bytes(key.len());
            if has_room(bytes) { Ok(()) } else { Err(no_room()) }
        };
        self.visit_cursor(cursor, options, keep).await?;
        Ok(keys)
    }

    /// Visits the cursor's keys that match.
    async fn visit_cursor(
        &self,
        cursor: Cursor,
        options: &ScanOptions,
        mut visit: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut list = list_from(cursor, Some(self.database), PAGE_KEYS);
        while list.from == cursor {
            let mut page = self.list(&list).await?;
            page.keys.retain(|key| Cursor::of(KeyHash::of(key)) == cursor);
            options.matching(&page).iter().try_for_each(|key| visit(key))?;
            list = list.following(&page);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounded_runs_cover_each_key_once_and_their_numbers_fit_in_a_double() {
        let cursor = Cursor(Cursor::END.0 - 1);
        let (mut position, mut count) = (Position::at(cursor), 0);
        while position.part < PARTS {
            assert!(position.encode() < 1 << 53);
            assert_eq!(Position::decode(position.encode()), Some(position));
            let mut run = Run::from(position.part);
            (0..200_000).for_each(|number| run.offer(number * 7919 % PARTS, b"key"));
            assert!(run.keys.len() <= STEP_KEYS_MAX);
            (position.part, count) = (run.end(), count + run.keys.len());
        }
        assert_eq!(count, 200_000);
    }
}
