//! An owner's evidence for copies, in memory of a fixed size: each item's rent toward each server, and
//! rough counts of its writes and of the servers that have wanted it.

use huddle_wire::KeyHash;
use huddle_wire::policy::SeatId;

/// Derived: a bucket fills one cache line.
const WAYS: usize = 4;
/// The counts get one part in this many of the memory. Guessed.
const COUNTS_PART: usize = 4;
/// An item is shared once this many servers have lately wanted it.
const SHARED_SERVERS: u8 = 6;

/// One item's rent toward one server.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rent {
    /// Zero in a vacant place.
    tag: u16,
    pub reads: u16,
    /// When it was opened, or bought. It wraps.
    pub since_millis: u32,
    pub visits: f32,
    pub class: u8,
    /// The item's count of writes when it was opened.
    pub writes_before: u8,
    pub is_bought: bool,
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Bucket([Rent; WAYS]);

/// Items whose hashes collide share these.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counts {
    /// It wraps.
    pub writes: u8,
    servers: u8,
}

impl Counts {
    #[inline]
    pub fn is_shared(self) -> bool {
        self.servers >= SHARED_SERVERS
    }
}

#[derive(Debug)]
pub(super) struct Rents {
    buckets: Vec<Bucket>,
    counts: Vec<Counts>,
    /// The next count of servers to be halved.
    fading: usize,
}

impl Rents {
    /// At most `bytes`, but at least one bucket.
    pub fn new(bytes: usize) -> Self {
        let counts = (bytes / COUNTS_PART / size_of::<Counts>()).max(1);
        let buckets = ((bytes - bytes / COUNTS_PART) / size_of::<Bucket>()).max(1);
        Self {
            buckets: vec![Bucket::default(); buckets],
            counts: vec![Counts::default(); counts],
            fading: 0,
        }
    }

    /// A cell's items share their hashes' top bits, so the low ones are used.
    #[inline]
    fn count_index(&self, hash: KeyHash) -> usize {
        (((hash.0 & 0xffff_ffff) * self.counts.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn counts(&self, hash: KeyHash) -> Counts {
        self.counts[self.count_index(hash)]
    }

    pub fn written(&mut self, hash: KeyHash) {
        let index = self.count_index(hash);
        self.counts[index].writes = self.counts[index].writes.wrapping_add(1);
    }

    #[inline]
    fn place(&self, hash: KeyHash, seat: SeatId) -> (usize, u16) {
        let mixed = crate::mix(hash.0.wrapping_add(seat.0.into()));
        ((((mixed >> 32) * self.buckets.len() as u64) >> 32) as usize, (mixed as u16).max(1))
    }

    /// Loads what these items will need, so that the cache misses overlap.
    #[inline]
    pub fn prefetch(&self, items: &[KeyHash], seat: SeatId) {
        let load = |&hash: &KeyHash| {
            self.buckets[self.place(hash, seat).0].0[0].class ^ self.counts(hash).writes
        };
        std::hint::black_box(items.iter().map(load).fold(0, |sum, it| sum ^ it));
    }

    /// The item's rent toward the seat. A new one has no reads, and takes the place of the one that has
    /// paid least for its time, which counts as at least `grace_millis`.
    #[inline]
    pub fn open(
        &mut self,
        hash: KeyHash,
        seat: SeatId,
        millis: u32,
        grace_millis: f32,
    ) -> &mut Rent {
        let (bucket, tag) = self.place(hash, seat);
        let rents = &self.buckets[bucket].0;
        if let Some(way) = rents.iter().position(|rent| rent.tag == tag) {
            return &mut self.buckets[bucket].0[way];
        }
        let worth = rents.map(|rent| {
            rent.visits / (millis.wrapping_sub(rent.since_millis) as f32 + grace_millis)
        });
        let way = (0..WAYS).min_by(|&a, &b| worth[a].total_cmp(&worth[b])).unwrap_or(0);
        self.count_server(hash);
        let rent = &mut self.buckets[bucket].0[way];
        *rent = Rent { tag, ..Rent::default() };
        rent
    }

    /// Counts fade as fast as they are added to, so chance keeps them low at any rate of queries.
    #[inline]
    fn count_server(&mut self, hash: KeyHash) {
        let index = self.count_index(hash);
        self.counts[index].servers = self.counts[index].servers.saturating_add(1);
        for _ in 0..4 {
            self.fading = if self.fading + 1 < self.counts.len() { self.fading + 1 } else { 0 };
            self.counts[self.fading].servers /= 2;
        }
    }
}
