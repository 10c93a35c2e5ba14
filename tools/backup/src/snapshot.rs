//! All cells as they were at one instant (`huddle_wire::backup`), and how they are read side by side.
//!
//! The order of keys' hashes is cut into ranges. A *part* is one cell's items in one range, and each
//! connection reads one part at a time, page by page. A page that fails is asked for again.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use huddle_wire::backup::SILENCE_MAX;
use huddle_wire::keyspace::Cursor;
use serde::{Deserialize, Serialize};

use crate::link::{Cluster, Lapsed, Link, Tried};
use crate::progress;
use crate::shard::Shard;

/// There are 2 to this power of ranges. Guessed: several for each connection, so that all end
/// together. A file's bookmarks depend on it.
const RANGE_BITS: u32 = 6;
/// Derived: a cell may miss several before it gives the snapshot up.
const KEEP_INTERVAL: Duration = Duration::from_secs(SILENCE_MAX.as_secs() / 6);
/// So many gateways each ask the cells to keep it, since a silent one is waited for longer than a cell
/// waits. Guessed: one in each zone.
const KEEPERS_MAX: usize = 3;
/// The least time between two attempts. Derived: longer than one makes writes wait.
pub const ATTEMPT_GAP: Duration = Duration::from_secs(1);
/// A page that fails after so long was still arriving. Derived: a gateway gives a silent cell up sooner.
const SLOW_PAGE: Duration = Duration::from_secs(20);

/// It is set once pages must be read one at a time, and has the time at which the last one came.
type Turn = OnceLock<Mutex<Instant>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: u64,
    cells: Vec<u16>,
}

/// How far a part has been read.
#[derive(Clone, Debug, Default)]
pub struct Bookmark {
    pub part: u32,
    /// The key to go on after, unless the part has ended.
    pub after: Option<Vec<u8>>,
}

/// What is left to read.
#[derive(Default)]
pub struct Plan {
    pub shard: Option<Shard>,
    /// The latest bookmark of each part that has been begun.
    pub bookmarks: HashMap<u32, Option<Vec<u8>>>,
}

impl Snapshot {
    /// Fixes an instant, trying as long as `--retry-for` allows.
    pub fn take(cluster: &Cluster) -> anyhow::Result<Self> {
        let (mut link, mut first_refusal) = (cluster.link(), None);
        loop {
            // It is exact even where JSON's numbers are doubles.
            let id = RandomState::new().hash_one(0) >> 11;
            let mut this = Self { id, cells: Vec::new() };
            match link.try_once(&this.command("BEGIN")) {
                Ok(Tried::Done(cells)) => {
                    this.cells = cells;
                    return Ok(this);
                }
                Err(error) if !error.is::<Lapsed>() => return Err(error),
                Ok(Tried::Unavailable(error) | Tried::Unknown(error)) | Err(error) => {
                    this.end(cluster);
                    link.pause(*first_refusal.get_or_insert_with(Instant::now), error)?;
                }
            }
            std::thread::sleep(ATTEMPT_GAP);
        }
    }

    pub fn end(&self, cluster: &Cluster) {
        let _cells_also_end_it_unasked = cluster.link().try_once::<()>(&self.command("END"));
    }

    /// Fails with [`Lapsed`] unless every cell still keeps it.
    pub fn check_kept(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let mut link = cluster.link();
        self.cells.iter().try_for_each(|it| link.read(self.command("PAGE").arg(it).arg(0).arg(1)))
    }

    /// Tells whoever holds it that a file is on its disk. Without a shard, that has the whole backup.
    pub fn note_saved(&self, cluster: &Cluster, shard: Option<Shard>) -> anyhow::Result<()> {
        let numbers = shard.map_or((1, 1), Shard::numbers);
        cluster.link().read(self.command("SAVED").arg(self.cells.first()).arg(numbers))
    }

    /// Fails unless that was said of every shard.
    pub fn check_saved(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let saved: Vec<(u16, u16)> =
            cluster.link().read(self.command("SAVED").arg(self.cells.first()))?;
        let &(_, count) = saved.first().context("no shard was saved")?;
        match (1..=count).find(|&number| saved.binary_search(&(number, count)).is_err()) {
            Some(number) => bail!("shard {number}/{count} wasn't saved"),
            None => Ok(()),
        }
    }

    /// Has the cells keep it during `work`. If that is interrupted, they go on for `grace` of the time
    /// that it has taken, and at least for as long as the tool would wait for its gateway.
    pub fn keep_during<T>(
        &self,
        cluster: &Cluster,
        grace: impl Fn(Duration) -> Duration + Sync,
        work: impl FnOnce() -> T,
    ) -> T {
        let (grace, started) = (&grace, Instant::now());
        let grace_min = cluster.retry_for() + 2 * KEEP_INTERVAL;
        let keepers = cluster.link_to_each().take(KEEPERS_MAX).map(|mut link| {
            move || {
                let seconds = grace(started.elapsed()).max(grace_min).as_secs();
                let _the_next_may_do = link.try_once::<()>(self.command("KEEP").arg(seconds));
            }
        });
        repeat_each_during(KEEP_INTERVAL, keepers, work)
    }

    /// Each connection gives its own `visitor` the encoded entries of every page that has any.
    pub fn read<V: FnMut(Bytes, &Bookmark) -> anyhow::Result<()>>(
        &self,
        cluster: &Cluster,
        activity: &'static str,
        plan: &Plan,
        visitor: impl Fn() -> V + Sync,
    ) -> anyhow::Result<()> {
        let parts = self.parts(plan.shard).filter_map(|part| match plan.bookmarks.get(&part) {
            Some(None) => None,
            after => Some(Bookmark { part, after: after.cloned().flatten() }),
        });
        let parts = Vec::from_iter(parts);
        let bar = progress::bar(activity, parts.len() as u64);
        let parts = Mutex::new(parts.into_iter());
        let next_part = || parts.lock().expect("no thread panics").next();
        let turn = OnceLock::new();
        let read_parts = |link: &mut Link| {
            let mut visit = visitor();
            std::iter::from_fn(next_part).try_for_each(|bookmark| {
                self.read_part(link, &turn, bookmark, &mut visit).map(|()| bar.inc(1))
            })
        };
        cluster.in_parallel(read_parts).map(drop)
    }

    fn read_part(
        &self,
        link: &mut Link,
        turn: &Turn,
        mut bookmark: Bookmark,
        mut visit: impl FnMut(Bytes, &Bookmark) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let ((cell, range), width) = (self.locate(bookmark.part), Cursor::END.0 >> RANGE_BITS);
        loop {
            let mut command = self.command("PAGE");
            command.arg(self.cells[cell]).arg(range * width).arg((range + 1) * width);
            let (page, last) = read_page(link, turn, command.arg(&bookmark.after))?;
            ensure!(last.is_none() || last != bookmark.after, "the gateway gave a wrong cursor");
            bookmark.after = last;
            if !page.is_empty() {
                visit(page.into(), &bookmark)?;
            }
            if bookmark.after.is_none() {
                return Ok(());
            }
        }
    }

    /// Each shard has an equal share of every cell.
    fn parts(&self, shard: Option<Shard>) -> impl Iterator<Item = u32> {
        (0..(self.cells.len() as u32) << RANGE_BITS).filter(move |&part| {
            let (cell, range) = self.locate(part);
            shard.is_none_or(|shard| shard.has(cell as u64 + range))
        })
    }

    /// A part's place among the cells, and its range. Parts that follow each other are of different
    /// cells, and ranges lie far apart, so that cells take turns at their own slots.
    fn locate(&self, part: u32) -> (usize, u64) {
        let cells = self.cells.len() as u32;
        ((part % cells) as usize, ((part / cells).reverse_bits() >> (32 - RANGE_BITS)).into())
    }

    fn command(&self, step: &str) -> redis::Cmd {
        redis::cmd("HUDDLE.BACKUP").arg(step).arg(self.id).clone()
    }
}

/// Large pages that share a narrow link may all take longer than a gateway is waited for. Then they take turns.
fn read_page(
    link: &mut Link,
    turn: &Turn,
    command: &redis::Cmd,
) -> anyhow::Result<(Vec<u8>, Option<Vec<u8>>)> {
    let started = Instant::now();
    loop {
        let own_turn = turn.get().map(|it| it.lock().expect("no thread panics"));
        let asked = Instant::now();
        match link.try_once(command)? {
            Tried::Done(page) => {
                own_turn.into_iter().for_each(|mut came_at| *came_at = Instant::now());
                return Ok(page);
            }
            Tried::Unavailable(error) | Tried::Unknown(error) => {
                if asked.elapsed() > SLOW_PAGE {
                    turn.get_or_init(|| started.into());
                }
                link.pause(own_turn.map_or(started, |came_at| started.max(*came_at)), error)?;
            }
        }
    }
}

/// Does `chore` on another thread, at once and then every so often, until `work` has ended.
pub fn repeat_during<T>(
    interval: Duration,
    chore: impl FnMut() + Send,
    work: impl FnOnce() -> T,
) -> T {
    repeat_each_during(interval, [chore], work)
}

/// The same, with a thread for each chore.
fn repeat_each_during<T>(
    interval: Duration,
    chores: impl IntoIterator<Item: FnMut() + Send>,
    work: impl FnOnce() -> T,
) -> T {
    std::thread::scope(|scope| {
        let mut while_working = Vec::new();
        for mut chore in chores {
            let (is_working, has_ended) = mpsc::channel::<()>();
            while_working.push(is_working);
            scope.spawn(move || {
                chore();
                while has_ended.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                    chore();
                }
            });
        }
        work()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_shards_covers_every_range_of_every_cell_once() {
        for (cells, last) in [(1, "1/1"), (3, "2/2"), (16, "5/5"), (2, "200/200")] {
            let snapshot = Snapshot { id: 1, cells: (0..cells).collect() };
            let parts =
                last.parse::<Shard>().unwrap().all().flat_map(|it| snapshot.parts(Some(it)));
            let mut places: Vec<_> = parts.map(|part| snapshot.locate(part)).collect();
            places.sort_unstable();
            let all = (0..cells.into()).flat_map(|cell| (0..64).map(move |range| (cell, range)));
            assert_eq!(places, Vec::from_iter(all));
        }
    }
}
