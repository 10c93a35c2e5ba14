//! `huddle export`: every item of a cluster, as it was at one instant, into a Redis or a Redis Cluster.
//!
//! Each key is written by one transaction of ordinary commands, which every version of Redis takes.
//!
//! Invariants: it succeeds only if Redis has every key at the end, and no others unless the user allows
//! them, and no node has evicted, or been flushed, reloaded or replaced meanwhile. It sends nothing for
//! which one might have to evict.

mod extra;
mod receipts;

use std::collections::HashMap;
use std::fmt::{self, Display};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_launch::convert;
use huddle_wire::dump::{Entry, entries};
use huddle_wire::item::Contents;
use redis::{Cmd, Value, cmd};

use self::extra::Extra;
use self::receipts::Receipts;
use crate::clock::Clock;
use crate::headroom::Headroom;
use crate::link::{Cluster, Options};
use crate::loader::{Mode, Totals};
use crate::notes::is_note;
use crate::progress;
use crate::redis_side::{
    Found, Layout, Memory, OtherHuddle, RESHARDED, Source, Sources, ToOptions, while_steady,
};
use crate::snapshot::{Bookmark, Plan, Snapshot};

/// One command adds at most this many elements. Guessed: far below Redis's limit on a command's words.
const COMMAND_ELEMENTS: usize = 10_000;
/// What Redis may take for a word of a queued command, or for an entry of a table or a skip list.
/// Derived: an object with its pointers, rounded up.
const OBJECT_BYTES: usize = 64;
const CURE: &str = "Raise its maxmemory, or set its maxmemory-policy to noeviction";

/// The options of `huddle export`.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  huddle export --gateway 127.0.0.1:6400 --to redis://127.0.0.1:6379"
)]
pub struct Args {
    #[command(flatten)]
    to: ToOptions,
    #[command(flatten)]
    mode: Mode,
    // Gains an export into a Redis that also holds other data. Off because its other keys may be
    // those that were deleted in Huddle. See journal/bugs/596-going-back-revives-deleted-keys.md.
    /// Go on even if Redis has keys that Huddle lacks; --only-missing implies this
    #[arg(long)]
    allow_extra: bool,
    // Gains an export of one database among several. Off because applications' URLs name one by
    // habit. See journal/bugs/594-url-leaves-databases-out.md.
    /// Succeed even if the URL names one database, and Huddle has keys in others
    #[arg(long)]
    allow_skipped: bool,
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    totals: Totals,
    /// The keys that only Redis has.
    extra: u64,
    /// The keys of databases that the URL leaves out.
    in_other_databases: u64,
    nodes: usize,
    seconds: f64,
}

struct Export {
    layout: Layout,
    mode: Mode,
    totals: Mutex<Totals>,
    memories: Vec<Room>,
    extra: Extra,
    receipts: Receipts,
    in_other_databases: AtomicU64,
}

/// One node's room.
#[derive(Default)]
struct Room {
    headroom: Headroom,
    /// The keys that it had evicted before the first write.
    evicted: OnceLock<u64>,
}

/// Copies the items, and returns once Redis has them all.
pub fn run(Args { to, mode, allow_extra, allow_skipped, options }: Args) -> anyhow::Result<()> {
    let (started, address) = (Instant::now(), to.address()?);
    let (cluster, layout) = (Cluster::find(&options)?, Layout::settled(&address)?);
    let memories = layout.nodes().map(|_| Room::default()).collect();
    let other = OtherHuddle::find(&layout)?;
    let (receipts, (totals, extra, in_other_databases)) = (Receipts::new(), Default::default());
    let export = &Export { layout, mode, totals, memories, extra, receipts, in_other_databases };
    let allow_extra = allow_extra || export.mode.only_missing;
    let visitor = || {
        let (mut sources, mut link) = (Sources::default(), cluster.link());
        move |page, _: &Bookmark| export.write_page(&mut sources, page, link.clock()?)
    };
    let copied = while_steady(&export.layout, &cluster, |_| {
        export.check_memories()?;
        let snapshot = Snapshot::take(&cluster)?;
        let read = || {
            export.extra.find(&export.layout, &mut cluster.link())?;
            export.extra.check(allow_extra).context("nothing was written")?;
            snapshot.read(&cluster, "exporting", &Plan::default(), visitor)
        };
        let copied = snapshot.keep_during(&cluster, |_| Duration::ZERO, read);
        snapshot.end(&cluster);
        copied.and_then(|()| export.check_memories())?;
        export.receipts.check(&export.layout, &mut cluster.link())?;
        other.iter().try_for_each(|it| it.check_not_recovered(&export.layout))?;
        export.extra.check(allow_extra)
    });
    let extra = copied.context("the export is incomplete, and can be run again")?;
    let totals = std::mem::take(&mut *export.totals.lock().expect("no thread panics")).checked()?;
    let (nodes, seconds) = (export.layout.nodes().len(), started.elapsed().as_secs_f64());
    let in_other_databases = export.in_other_databases.load(Relaxed);
    progress::print(&Report { totals, extra, in_other_databases, nodes, seconds }, options.json)?;
    ensure!(
        in_other_databases == 0 || allow_skipped,
        "{in_other_databases} keys of other databases were left out, since the URL names one. Take \
         its number off, or give --allow-skipped if they can stay behind"
    );
    Ok(())
}

impl Export {
    fn check_memories(&self) -> anyhow::Result<()> {
        let check = |node: usize| self.memories[node].check(&self.layout.connect_unchanged(node)?);
        (self.layout.nodes())
            .try_for_each(|it| check(it).map(drop).context(self.layout.address(it).refusal()))
    }

    fn write_page(&self, sources: &mut Sources, page: Bytes, clock: Clock) -> anyhow::Result<()> {
        let mut page = entries(page).collect::<Result<Vec<_>, _>>()?;
        page.retain(|it| !is_note(it));
        self.in_other_databases.fetch_add(self.layout.leave_out(&mut page), Relaxed);
        for ((node, database), page) in
            self.layout.group(page, |it| (it.database.number(), &it.key))
        {
            let written = self.write(sources.of(&self.layout, node)?, node, database, page, clock);
            written.with_context(|| self.layout.address(node).refusal())?;
        }
        Ok(())
    }

    fn write(
        &self,
        redis: &mut Source,
        node: usize,
        database: usize,
        page: Vec<Entry>,
        clock: Clock,
    ) -> anyhow::Result<()> {
        // This also selects the database. A key that Huddle couldn't hold has no digest.
        let keys = page.iter().filter(|_| !self.mode.replace).map(|it| it.key.clone()).collect();
        let mut existing = HashMap::new();
        redis.read(database, keys, clock, &mut |found| {
            match found {
                Found::Entry(entry) => {
                    let (key, expiry) = (entry.key.clone(), entry.item.expires_at);
                    existing.insert(key, Some((expiry, entry.into_digest())))
                }
                Found::Skipped(key, _) => existing.insert(key, None),
                Found::Elsewhere(_) => bail!(RESHARDED),
            };
            Ok(())
        })?;
        if page.iter().any(|it| it.item.expires_at.is_some()) {
            clock.check(|| {
                let (seconds, micros): (i64, i64) = redis.connection().call(&cmd("TIME"))?;
                Ok(Some(UnixMillis(seconds * 1000 + micros / 1000)))
            })?;
        }
        let (now, mut due, mut receipts) = (clock.earliest(), Vec::new(), Vec::new());
        let (expired, page): (Vec<_>, _) =
            page.into_iter().partition(|it| it.item.expires_at.is_some_and(|at| at <= now));
        let expired = Vec::from_iter(expired.into_iter().map(|it| it.key));
        self.extra.find_among(redis, database, &expired)?;
        let mut totals = self.totals.lock().expect("no thread panics");
        totals.expired += expired.len() as u64;
        for entry in page {
            match (existing.get(&entry.key), entry.key.clone()) {
                (None, _) => due.push(entry),
                (Some(&held), key) => {
                    totals.kept += 1;
                    let is_copy = held.is_some_and(|(_, held)| held == entry.into_digest());
                    if !self.mode.only_missing && !is_copy {
                        totals.differing.add(database, &key);
                    }
                    // When a value of Redis's own ends is Redis's affair.
                    let expiry = held.map(|it| it.0).filter(|it| is_copy || it.is_none());
                    receipts.extend(expiry.map(|expiry| (key, expiry)));
                }
            }
        }
        totals.written += due.len() as u64;
        drop(totals);
        receipts.extend(due.iter().map(|it| (it.key.clone(), it.item.expires_at)));
        self.receipts.add(node, database, &receipts)?;
        let memory = &self.memories[node];
        let bytes = due.iter().map(memory_bytes).sum::<usize>() as u64;
        let _room = (memory.headroom.reserve(bytes, || memory.check(redis))?)
            .with_context(|| format!("it is full, and would evict keys to take more. {CURE}"))?;
        let replies = redis.connection().pipeline(due.iter().flat_map(transaction))?;
        replies.into_iter().try_for_each(|reply| match reply {
            Value::Array(results) => results.into_iter().try_for_each(convert),
            other => convert(other),
        })
    }
}

impl Room {
    /// Fails if it has evicted since the first call. It gives the room that it has before it must.
    fn check(&self, redis: &Source) -> anyhow::Result<u64> {
        let Memory { room_bytes, evicted, is_of_huddle } =
            Memory::ask(redis.connection())?.context("its user needs +info")?;
        ensure!(
            !is_of_huddle || room_bytes > 0,
            "it is a Huddle that may evict keys. Use a backup, or set its maxmemory-policy to noeviction"
        );
        ensure!(
            evicted == *self.evicted.get_or_init(|| evicted),
            "it has evicted keys meanwhile, so some may be missing. {CURE}"
        );
        Ok(room_bytes)
    }
}

/// About the most that Redis takes for an entry, while it also holds its commands.
fn memory_bytes(Entry { key, item, .. }: &Entry) -> usize {
    let word = |string: &Bytes| 2 * string.len() + OBJECT_BYTES;
    let listed = |string: &Bytes| word(string) + OBJECT_BYTES;
    listed(key)
        + match &item.contents {
            Contents::String(value) => listed(value),
            Contents::Hash(pairs) => pairs.iter().map(|it| listed(&it.0) + word(&it.1)).sum(),
            Contents::List(elements) => elements.iter().map(word).sum(),
            Contents::Set(members) => members.iter().map(listed).sum(),
            Contents::SortedSet(members) => {
                members.iter().map(|it| listed(&it.0) + 2 * OBJECT_BYTES).sum()
            }
        }
}

fn transaction(Entry { key, item, .. }: &Entry) -> Vec<Cmd> {
    let on_key = |name| {
        let mut command = cmd(name);
        command.arg(&key[..]);
        command
    };
    let mut commands = vec![cmd("MULTI"), on_key("DEL")];
    let plain = |command: &mut Cmd, element: &Bytes| _ = command.arg(&element[..]);
    commands.extend(match &item.contents {
        Contents::String(value) => adding(&on_key("SET"), std::slice::from_ref(value), plain),
        Contents::Hash(pairs) => adding(&on_key("HSET"), pairs, |command, (field, value)| {
            command.arg(&field[..]).arg(&value[..]);
        }),
        Contents::List(elements) => adding(&on_key("RPUSH"), elements, plain),
        Contents::SortedSet(members) => {
            adding(&on_key("ZADD"), members, |command, (member, score)| {
                command.arg(score.get()).arg(&member[..]);
            })
        }
        Contents::Set(members) => adding(&on_key("SADD"), members, plain),
    });
    commands.extend(item.expires_at.map(|at| on_key("PEXPIREAT").arg(at.0).clone()));
    commands.push(cmd("EXEC"));
    commands
}

/// Commands that begin as `start` does, and have all the elements between them.
fn adding<T>(start: &Cmd, elements: &[T], add: impl Fn(&mut Cmd, &T)) -> Vec<Cmd> {
    let command = |some: &[T]| {
        let mut command = start.clone();
        some.iter().for_each(|element| add(&mut command, element));
        command
    };
    elements.chunks(COMMAND_ELEMENTS).map(command).collect()
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { totals, extra, in_other_databases, seconds, .. } = self;
        write!(output, "{totals}, in {seconds:.1} s")?;
        if *extra > 0 {
            write!(output, "\nleft {extra} keys that only Redis has")?;
        }
        if *in_other_databases > 0 {
            write!(output, "\nleft out {in_other_databases} keys of other databases")?;
        }
        Ok(())
    }
}
