//! `huddle verify`: whether a Redis and a cluster hold the same keys, values and expiries.
//!
//! It only reads. It goes through the cluster's items and looks each up in Redis, and then through the
//! names of Redis's keys. A key that differs is compared again a few times at the end, since it may
//! have expired between the two reads, or an import may have been about to copy it.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Display};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use huddle_wire::dump::{ABSENT, Digest, Entry};
use huddle_wire::keyspace::Cursor;

use crate::clock::Clock;
use crate::items::{Dump, held};
use crate::link::{Cluster, Link, Options};
use crate::named::Named;
use crate::notes::is_note;
use crate::progress;
use crate::redis_side::{
    Found, FromOptions, Layout, Listing, RESHARDED, Skipped, Source, Sources, while_steady,
};

/// The cluster is read in this many ranges. Guessed: several for each connection.
const RANGES: u64 = 256;
/// More keys that differ are counted without another look. Guessed.
const SUSPECTS_MAX: usize = 1 << 20;
/// The keys that are compared at once. Guessed.
const CHUNK_KEYS: usize = 1000;
/// Guessed: together, several times an import's usual lag.
const LOOKS: usize = 5;
const LOOK_INTERVAL: Duration = Duration::from_millis(300);
/// A Redis before version 7 gives only times to live. They may be off by this much. Guessed.
const INEXACT_MILLIS: u64 = 1000;

/// The options of `huddle verify`.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  huddle verify --gateway 127.0.0.1:6400 --from redis://127.0.0.1:6379"
)]
pub struct Args {
    #[command(flatten)]
    from: FromOptions,
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Difference {
    Missing,
    Extra,
    Unequal,
}

#[derive(Default)]
struct Findings {
    equal: u64,
    suspects: HashMap<(usize, Bytes), Difference>,
    certain: BTreeMap<Difference, Named>,
    skipped: Skipped,
}

#[derive(serde::Serialize)]
struct Report {
    equal: u64,
    /// The sum of the next three.
    different: u64,
    missing: u64,
    extra: u64,
    unequal: u64,
    differences: BTreeMap<Difference, Named>,
    #[serde(flatten)]
    skipped: Skipped,
    seconds: f64,
}

struct Comparison {
    layout: Layout,
    findings: Mutex<Findings>,
}

/// Compares both sides, and fails unless they are alike.
pub fn run(Args { from, options }: Args) -> anyhow::Result<()> {
    let (started, address) = (Instant::now(), from.address()?);
    let (cluster, layout) = (Cluster::find(&options)?, Layout::settled(&address)?);
    Sources::default().of(&layout, 0)?.establish()?;
    let comparison = Comparison { layout, findings: Mutex::default() };
    while_steady(&comparison.layout, &cluster, |_| {
        comparison.findings().skipped.in_other_databases = comparison.layout.keys_left_out()?;
        comparison.compare_all(&cluster)?;
        comparison.look_again(&cluster)
    })?;
    cluster.check_not_recovered()?;

    let Findings { equal, suspects, certain: mut differences, skipped } =
        std::mem::take(&mut *comparison.findings());
    for ((database, key), difference) in BTreeMap::from_iter(suspects) {
        differences.entry(difference).or_default().add(database, &key);
    }
    let [missing, extra, unequal] = [Difference::Missing, Difference::Extra, Difference::Unequal]
        .map(|it| differences.get(&it).map_or(0, |keys| keys.count));
    let (different, seconds) = (missing + extra + unequal, started.elapsed().as_secs_f64());
    let report =
        Report { equal, different, missing, extra, unequal, differences, skipped, seconds };
    progress::print(&report, options.json)?;
    ensure!(
        different == 0,
        "{different} keys differ. A key that is being written may only seem to"
    );
    report.skipped.check(from.allow_skipped)
}

impl Comparison {
    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("no thread panics")
    }

    fn compare_all(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let listing = Listing::new(&self.layout)?;
        let bar = progress::bar("comparing", 2 * listing.keys);
        let (ranges, listing) = (Mutex::new(0..RANGES), Mutex::new(listing));
        let next_range = || ranges.lock().expect("no thread panics").next();
        let next_names = || listing.lock().expect("no thread panics").next(&self.layout);
        let compare = |link: &mut Link| {
            let (mut sources, width) = (Sources::default(), Cursor::END.0 / RANGES);
            // Ranges that are read at the same time lie far apart, so in different cells.
            for place in
                std::iter::from_fn(next_range).map(|it| u64::from((it as u8).reverse_bits()))
            {
                let mut dump = Dump::new(place * width..(place + 1) * width);
                while let Some(mut page) = dump.next(link, None)? {
                    page.retain(|it| !is_note(it));
                    self.findings().skipped.in_other_databases += self.layout.leave_out(&mut page);
                    bar.inc(page.len() as u64);
                    self.look_up(&mut sources, page, link.clock()?)?;
                }
            }
            while let Some((database, keys)) = next_names()? {
                bar.inc(keys.len() as u64);
                let held = held(link, database, &keys)?;
                let lacking = keys.into_iter().zip(held).filter(|(_, held)| *held == ABSENT);
                self.compare(link, &mut sources, lacking.map(|it| (database, it.0)).collect())?;
            }
            Ok(())
        };
        cluster.in_parallel(compare).map(drop)
    }

    /// Compares the cluster's items with what Redis has under their keys.
    fn look_up(&self, sources: &mut Sources, page: Vec<Entry>, clock: Clock) -> anyhow::Result<()> {
        for ((node, database), page) in
            self.layout.group(page, |it| (it.database.number(), &it.key))
        {
            let source = sources.of(&self.layout, node)?;
            let expiries = page.iter().filter(|_| !source.has_expiry_times());
            let expiries: HashMap<_, _> =
                expiries.filter_map(|it| Some((it.key.clone(), it.item.expires_at?))).collect();
            let round = |theirs: &mut Entry| {
                if let Some((at, own)) =
                    theirs.item.expires_at.as_mut().zip(expiries.get(&theirs.key))
                    && at.0.abs_diff(own.0) <= INEXACT_MILLIS
                {
                    *at = *own;
                }
            };
            let held = page.into_iter().map(|it| (it.key.to_vec().into(), it.into_digest()));
            self.judge(source, database, held.collect(), clock, round)?;
        }
        Ok(())
    }

    fn look_again(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let (mut link, mut sources) = (cluster.link(), Sources::default());
        for _ in 0..LOOKS {
            let suspects = std::mem::take(&mut self.findings().suspects);
            if !suspects.is_empty() {
                std::thread::sleep(LOOK_INTERVAL);
                self.compare(&mut link, &mut sources, suspects.into_keys().collect())?;
            }
        }
        Ok(())
    }

    /// Reads these keys on both sides.
    fn compare(
        &self,
        link: &mut Link,
        sources: &mut Sources,
        keys: Vec<(usize, Bytes)>,
    ) -> anyhow::Result<()> {
        for ((node, database), keys) in self.layout.group(keys, |it| (it.0, &it.1)) {
            for keys in Vec::from_iter(keys.into_iter().map(|it| it.1)).chunks(CHUNK_KEYS) {
                let held = keys.iter().cloned().zip(held(link, database, keys)?).collect();
                let source = sources.of(&self.layout, node)?;
                self.judge(source, database, held, link.clock()?, |_| {})?;
            }
        }
        Ok(())
    }

    /// Reads keys from Redis, and compares each with what the cluster `held`.
    fn judge(
        &self,
        source: &mut Source,
        database: usize,
        mut held: HashMap<Bytes, Digest>,
        clock: Clock,
        round: impl Fn(&mut Entry),
    ) -> anyhow::Result<()> {
        source.read(database, held.keys().cloned().collect(), clock, &mut |found| {
            match found {
                Found::Elsewhere(_) => bail!(RESHARDED),
                Found::Skipped(key, reason) => match held.remove(&key) {
                    Some(ABSENT) => self.findings().skipped.count(&key, &reason),
                    _ => self.suspect(database, key, Difference::Unequal),
                },
                Found::Entry(mut entry) => {
                    round(&mut entry);
                    match (entry.key.clone(), held.remove(&entry.key), entry.into_digest()) {
                        (_, own, theirs) if own == Some(theirs) => self.findings().equal += 1,
                        (key, Some(ABSENT), _) => self.suspect(database, key, Difference::Missing),
                        (key, ..) => self.suspect(database, key, Difference::Unequal),
                    }
                }
            }
            Ok(())
        })?;
        let extra = held.into_iter().filter(|(_, held)| *held != ABSENT);
        extra.for_each(|(key, _)| self.suspect(database, key, Difference::Extra));
        Ok(())
    }

    fn suspect(&self, database: usize, key: Bytes, difference: Difference) {
        let mut findings = self.findings();
        match findings.suspects.len() < SUSPECTS_MAX {
            true => _ = findings.suspects.insert((database, key), difference),
            false => findings.certain.entry(difference).or_default().add(database, &key),
        }
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { equal, different, seconds, .. } = self;
        writeln!(output, "{equal} keys are equal and {different} differ, in {seconds:.1} s")?;
        for (difference, keys) in &self.differences {
            let what = match difference {
                Difference::Missing => "only in Redis",
                Difference::Extra => "only in Huddle",
                Difference::Unequal => "with other values or expiries",
            };
            writeln!(output, "  {what}: {keys}")?;
        }
        write!(output, "{}", self.skipped)
    }
}
