//! Cuts each connection's reads into *bursts*: those that it probably sent before it had a reply.
//!
//! Redis logs the reads of a pipeline that came whole a few microseconds apart. A client that writes
//! each command by itself, as ioredis does, leaves gaps as long as another client's round trip. So the
//! longest gap inside a burst is found for each host, from where its gaps are rare.

use std::ops::Range;

use super::recording::{Connection, Read};

/// Reads this close together can't have had a reply between them. Measured: Redis 7 logs a pipeline's
/// reads 1 to 15 µs apart, and those of a client on the same machine that waits 80 µs apart or more.
const TIGHT_GAP_MICROS: i64 = 30;
/// Nor can this many reads, to any nodes, that are this close together on average. Guessed from the same.
const DENSE_READS_MIN: usize = 8;
const DENSE_GAP_MICROS: i64 = 60;
/// Derived: a gateway takes reads that come this far apart, on average, to be independent.
const PAUSE_MICROS: i64 = 100;
/// The gaps that are tried as the longest.
const GAPS_TRIED_MICROS: [i64; 6] = [60, 125, 250, 500, 1000, 2000];
/// Derived: a gateway waits no longer for more of a pipeline.
const GAP_MICROS_MAX: i64 = 1000;
/// One node of several sees only some of a client's commands, and so longer gaps. Guessed.
const FRAGMENT_GAP_MICROS_MAX: i64 = 2000;
/// A gap is long enough once half of it would cut only this part of the queries. Guessed.
const CUT_SHARE_MAX: f64 = 0.03;
/// Derived: a gateway holds a burst up no longer. A gap that makes longer ones joins a whole stream.
const MEAN_BURST_MICROS_MAX: i64 = 10_000;

/// Consecutive reads of one connection.
#[derive(Clone, Debug)]
pub struct Burst {
    pub connection: usize,
    pub reads: Range<usize>,
    /// When its first read and its last were logged.
    pub start_micros: i64,
    pub end_micros: i64,
}

/// The longest gap inside a burst, for these connections of one host. A query has `fragments` bursts.
pub fn longest_gap(connections: &[&Connection], fragments: usize) -> i64 {
    let pairs = connections.iter().flat_map(|connection| connection.reads.windows(2));
    let gaps: Vec<_> = pairs.map(|pair| pair[1].micros - pair[0].micros).collect();
    let bursts = |longest| connections.len() + gaps.iter().filter(|&&gap| gap > longest).count();
    let mut best = TIGHT_GAP_MICROS;
    let gap_max = if fragments > 1 { FRAGMENT_GAP_MICROS_MAX } else { GAP_MICROS_MAX };
    for longest in GAPS_TRIED_MICROS.into_iter().filter(|&gap| gap <= gap_max) {
        let (count, inside) = (bursts(longest), gaps.iter().filter(|&&gap| gap <= longest));
        if inside.sum::<i64>() / count as i64 > MEAN_BURST_MICROS_MAX {
            break;
        }
        best = longest;
        if ((bursts(longest / 2) - count) * fragments) as f64 <= CUT_SHARE_MAX * count as f64 {
            break;
        }
    }
    best
}

/// `continues` says whether a read belongs with the one before it. One inside `MULTI` always does.
pub fn cut(
    connection: usize,
    reads: &[Read],
    continues: impl Fn(&Read, &Read) -> bool,
) -> impl Iterator<Item = Burst> {
    let mut end = 0;
    reads.chunk_by(move |one, next| next.continues_transaction || continues(one, next)).map(
        move |run| {
            end += run.len();
            let (start_micros, end_micros) = (run[0].micros, run[run.len() - 1].micros);
            Burst { connection, reads: end - run.len()..end, start_micros, end_micros }
        },
    )
}

/// Whether the client can't have waited for each reply to these bursts' reads.
pub fn are_pipelined(bursts: &[Burst], connections: &[Connection]) -> bool {
    let has_pipeline = |burst: &Burst| {
        let reads = &connections[burst.connection].reads[burst.reads.clone()];
        reads[0].items.len() > 1
            || reads
                .windows(2)
                .any(|two| two[1].continues_transaction || is_tight(&two[0], &two[1]))
    };
    // Keys that are numbered in a row seldom follow each other to the same node.
    let reads: usize = bursts.iter().map(|burst| burst.reads.len()).sum();
    let took_micros = end_micros(bursts) - bursts[0].start_micros;
    reads >= DENSE_READS_MIN && took_micros <= DENSE_GAP_MICROS * reads as i64
        || bursts.iter().any(has_pipeline)
}

/// Whether the client paused in the middle of these reads, for longer than a gateway may wait.
pub fn has_pause(reads: &[Read]) -> bool {
    let is_pause = |two: &[Read]| {
        !two[1].continues_transaction && two[1].micros - two[0].micros > PAUSE_MICROS
    };
    reads.windows(2).any(is_pause)
}

pub fn end_micros(bursts: &[Burst]) -> i64 {
    bursts.iter().map(|burst| burst.end_micros).max().unwrap_or(0)
}

pub fn is_tight(one: &Read, next: &Read) -> bool {
    next.micros - one.micros <= TIGHT_GAP_MICROS
}
