//! Whether a router's own copies would pay, judged without taking any.
//!
//! Among hundreds of routers, each reads an item only a few times between writes. Trying copies to
//! find that out costs the item's leader a revocation for every router, which is enough to fill it. So a
//! router first watches how often the values that it reads have changed, which costs no server anything.

/// An own copy needs this many reads between changes. Measured: with 3, hundreds of routers copied a
/// written set and filled its leader (`journal/mirrors.md`).
const READS_PER_CHANGE_MIN: f32 = 6.0;
/// It needs this many more for each multiple of the least loudness. Guessed.
const READS_PER_CHANGE_FOR_LOUDNESS: f32 = 3.0;
/// A new router acts as if it had seen this many changes. Guessed: a dozen steady reads outweigh them.
const PRIOR_CHANGES: f32 = 2.0;
/// The sums are halved at this many reads. Guessed: enough for a change in fifty reads to show.
const WINDOW_READS: f32 = 1024.0;

/// The values that one item has had.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Run {
    digest: Option<u16>,
    /// How often that digest has come again.
    reads: u8,
}

/// The same for all items together, since most are read too seldom to be judged alone.
#[derive(Debug, Default)]
pub(super) struct Steadiness {
    reads: f32,
    changes: f32,
}

impl Steadiness {
    #[inline]
    pub fn record(&mut self, run: &mut Run, digest: u16) {
        let Some(last) = run.digest.replace(digest) else { return };
        run.reads = if last == digest { run.reads.saturating_add(1) } else { 0 };
        self.reads += 1.0;
        self.changes += f32::from(last != digest);
        if self.reads >= WINDOW_READS {
            (self.reads, self.changes) = (self.reads / 2.0, self.changes / 2.0);
        }
    }

    /// A louder item must be steadier: all of its revocations fall on one leader, while its reads at
    /// mirrors are spread. One item's run is a small sample, so it must be three times as long.
    #[inline]
    pub fn is_enough(&self, run: Run, times_loud: f32, siblings: f32) -> bool {
        let reads_needed =
            (READS_PER_CHANGE_MIN + times_loud * READS_PER_CHANGE_FOR_LOUDNESS) / siblings;
        // Several writes between two reads look like one, so fewer reads than this say nothing.
        let reads_needed = reads_needed.max(2.0);
        self.reads >= reads_needed * (self.changes + PRIOR_CHANGES)
            || f32::from(run.reads) >= 3.0 * reads_needed
    }
}
