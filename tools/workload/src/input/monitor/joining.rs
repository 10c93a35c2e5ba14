//! Joins the *fragments* into which a client of Redis Cluster cut each query, one burst for each node.
//!
//! A client has another port on each node, so only its host is known. But its connections fire
//! together again and again, which tells them from those of the host's other processes. A fragment
//! joins the recent query of its host that lacks its node, and whose connections it most often fires
//! with. Keys are never used for that: it would favour the very sets that the replay is to find.

use rustc_hash::FxHashMap;

use super::bursts::Burst;
use super::recording::Connection;

/// The nodes' clocks may differ by this much. Guessed: many times what NTP leaves.
const SKEW_MICROS_MAX: i64 = 100_000;
/// Skew is found to within this, from this many of a node's fragments. Guessed.
const SKEW_BIN_MICROS: i64 = 500;
const SKEW_SAMPLES: usize = 2000;
/// Two fragments that begin this close together fire together. Guessed.
const TOGETHER_MICROS: i64 = 1000;
/// A query takes a fragment that begins up to this long after its last. Guessed.
const WINDOW_MICROS: i64 = 3000;
/// The same, if either has evidently lost fragments. Guessed: some of a scheduler's time slices.
const LATE_WINDOW_MICROS: i64 = 30_000;
/// A query is not this client's if it fits less than this part as well as the connection's best partner.
/// Measured (journal/verdicts.md): a wrong join costs more than a missed one.
const FIT_SHARE_MIN: f64 = 0.5;
/// The most earlier fragments, or open queries, that a fragment is compared with. Guessed.
const NEIGHBOURS_MAX: usize = 64;
/// A choice is a guess if the second query fits this part of the best. Guessed.
const GUESS_SHARE: f64 = 0.8;

/// The queries, each as its fragments.
#[derive(Default)]
pub struct Joined {
    pub queries: Vec<Vec<Burst>>,
    /// Fragments that two queries fitted about equally.
    pub guesses: usize,
}

/// How often each two connections to different nodes fired together.
#[derive(Default)]
struct Partners {
    together: FxHashMap<(usize, usize), u32>,
    fragments: FxHashMap<usize, u32>,
    best_fit: FxHashMap<usize, f64>,
}

/// How far each node's clock is ahead of the first node's. `hosts` has each host's fragments, by time.
pub fn skews_micros(hosts: &[Vec<Burst>], connections: &[Connection], nodes: usize) -> Vec<i64> {
    let node_of = |burst: &Burst| connections[burst.connection].node;
    let bins_each_way = SKEW_MICROS_MAX / SKEW_BIN_MICROS;
    let mut histograms = vec![vec![0u32; 2 * bins_each_way as usize + 1]; nodes];
    for fragments in hosts {
        let on_first = fragments.iter().filter(|it| node_of(it) == 0);
        let times: Vec<_> = on_first.map(|it| it.start_micros).collect();
        let step = (fragments.len() * hosts.len() / (SKEW_SAMPLES * nodes)).max(1);
        // Queries often visit the nodes in one order, so an even step could skip some of them.
        for fragment in fragments.chunks(nodes).step_by(step).flatten() {
            let at = fragment.start_micros;
            let near = &times[times.partition_point(|&time| time < at - SKEW_MICROS_MAX)..];
            for time in near.iter().take_while(|&&time| time <= at + SKEW_MICROS_MAX) {
                let bin = (at - time + SKEW_MICROS_MAX + SKEW_BIN_MICROS / 2) / SKEW_BIN_MICROS;
                histograms[node_of(fragment)][bin as usize] += 1;
            }
        }
    }
    let skew = |histogram: &Vec<u32>| {
        // A steady rate makes several peaks, and chance alone makes a low one.
        let highest = f64::from(histogram.iter().copied().max().unwrap_or(0));
        let mean = f64::from(histogram.iter().sum::<u32>()) / histogram.len() as f64;
        let least = (0.8 * highest).max(mean + 5.0 * mean.sqrt() + 5.0);
        let peaks = (-bins_each_way..).zip(histogram).filter(|&(_, &it)| f64::from(it) >= least);
        peaks.map(|(bin, _)| bin * SKEW_BIN_MICROS).min_by_key(|skew| skew.abs()).unwrap_or(0)
    };
    histograms.iter().map(skew).collect()
}

impl Joined {
    /// Adds the queries of one host, whose fragments are in order of time. `is_stranded` says whether
    /// a query has evidently lost some fragments.
    pub fn add_host(
        &mut self,
        fragments: Vec<Burst>,
        connections: &[Connection],
        is_stranded: impl Fn(&[Burst]) -> bool,
    ) {
        let node_of = |burst: &Burst| connections[burst.connection].node;
        let partners = Partners::count(&fragments, node_of);
        let are_on_other_nodes = |query: &[Burst], part: &[Burst]| {
            part.iter().all(|new| query.iter().all(|old| node_of(old) != node_of(new)))
        };
        let singles = fragments.into_iter().map(|fragment| vec![fragment]).collect();
        let prompt = self.join(singles, &partners, WINDOW_MICROS, are_on_other_nodes);
        // A busy client or node may pause in the middle of a query.
        let all = self.join(prompt, &partners, LATE_WINDOW_MICROS, |query, part| {
            are_on_other_nodes(query, part) && (is_stranded(query) || is_stranded(part))
        });
        self.queries.extend(all);
    }

    /// Joins each of `parts` to the recent one that fits it best, of those that `may_join` it.
    fn join(
        &mut self,
        parts: Vec<Vec<Burst>>,
        partners: &Partners,
        window_micros: i64,
        may_join: impl Fn(&[Burst], &[Burst]) -> bool,
    ) -> Vec<Vec<Burst>> {
        let mut queries: Vec<Vec<Burst>> = Vec::new();
        for part in parts {
            let is_open = |query: &[Burst]| {
                part[0].start_micros - query[query.len() - 1].start_micros <= window_micros
                    && may_join(query, &part)
            };
            let mut fits: Vec<_> = (queries.iter().enumerate().rev().take(NEIGHBOURS_MAX))
                .filter(|(_, query)| is_open(query))
                .filter_map(|(index, query)| Some((partners.fit(&part[0], query)?, index)))
                .collect();
            fits.sort_by(|one, other| other.0.total_cmp(&one.0));
            if let [best, second, ..] = fits[..]
                && second.0 >= GUESS_SHARE * best.0
            {
                self.guesses += part.len();
            }
            match fits.first() {
                Some(&(_, index)) => queries[index].extend(part),
                None => queries.push(part),
            }
        }
        queries
    }
}

impl Partners {
    fn count(fragments: &[Burst], node_of: impl Fn(&Burst) -> usize) -> Self {
        let mut partners = Self::default();
        for (index, fragment) in fragments.iter().enumerate() {
            *partners.fragments.entry(fragment.connection).or_default() += 1;
            let earlier = fragments[..index].iter().rev().take(NEIGHBOURS_MAX);
            let near =
                earlier.take_while(|it| fragment.start_micros - it.start_micros <= TOGETHER_MICROS);
            for other in near.filter(|other| node_of(other) != node_of(fragment)) {
                *partners
                    .together
                    .entry(pair(fragment.connection, other.connection))
                    .or_default() += 1;
            }
        }
        let mut best_fit = FxHashMap::<usize, f64>::default();
        for &(one, other) in partners.together.keys() {
            for connection in [one, other] {
                let best = best_fit.entry(connection).or_default();
                *best = best.max(partners.affinity(one, other));
            }
        }
        Self { best_fit, ..partners }
    }

    /// About 1 for two connections that always fire together.
    fn affinity(&self, one: usize, other: usize) -> f64 {
        let together = self.together.get(&pair(one, other)).copied().unwrap_or(0);
        let [one, other] = [one, other].map(|connection| f64::from(self.fragments[&connection]));
        f64::from(together) / (one * other).sqrt()
    }

    /// How well a fragment fits a query; none if that is probably another client's.
    fn fit(&self, fragment: &Burst, query: &[Burst]) -> Option<f64> {
        let affinities = query.iter().map(|it| self.affinity(fragment.connection, it.connection));
        let fit = affinities.sum::<f64>() / query.len() as f64;
        (fit >= FIT_SHARE_MIN * self.best_fit.get(&fragment.connection)?).then_some(fit)
    }
}

fn pair(one: usize, other: usize) -> (usize, usize) {
    (one.min(other), one.max(other))
}
