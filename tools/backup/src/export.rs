//! `huddle export`: every item of a cluster, as it was at one instant, into a Redis or a Redis Cluster.
//!
//! Each key is written by one transaction of ordinary commands, which every version of Redis takes.

use std::collections::HashMap;
use std::fmt::{self, Display};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytes::Bytes;
use huddle_launch::convert;
use huddle_net::clock;
use huddle_wire::dump::{Entry, entries};
use huddle_wire::item::Contents;
use redis::{Cmd, Value, cmd};

use crate::link::{Cluster, Options};
use crate::loader::{Mode, Totals};
use crate::progress;
use crate::redis_side::{Found, Layout, RESHARDED, Source, Sources, ToOptions};
use crate::snapshot::{Bookmark, Plan, Snapshot};

/// One command adds at most this many elements. Guessed: far below Redis's limit on a command's words.
const COMMAND_ELEMENTS: usize = 10_000;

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
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    totals: Totals,
    nodes: usize,
    seconds: f64,
}

struct Export {
    layout: Layout,
    mode: Mode,
    totals: Mutex<Totals>,
}

/// Copies the items, and returns once Redis has them all.
pub fn run(Args { to, mode, options }: Args) -> anyhow::Result<()> {
    let (started, address) = (Instant::now(), to.address()?);
    let (cluster, layout) = (Cluster::find(&options)?, Layout::settled(&address)?);
    let export = &Export { layout, mode, totals: Mutex::default() };
    let visitor = || {
        let mut sources = Sources::default();
        move |page, _: &Bookmark| export.write_page(&mut sources, page)
    };
    let snapshot = Snapshot::take(&cluster)?;
    let read = || snapshot.read(&cluster, "exporting", &Plan::default(), visitor);
    let copied = snapshot.keep_during(&cluster, |_| Duration::ZERO, read);
    snapshot.end(&cluster);
    copied.context("the export is incomplete, and can be run again")?;
    let totals = std::mem::take(&mut *export.totals.lock().expect("no thread panics")).checked()?;
    let (nodes, seconds) = (export.layout.nodes().len(), started.elapsed().as_secs_f64());
    progress::print(&Report { totals, nodes, seconds }, options.json)
}

impl Export {
    fn write_page(&self, sources: &mut Sources, page: Bytes) -> anyhow::Result<()> {
        let page = entries(page).collect::<Result<Vec<_>, _>>()?;
        for ((node, database), page) in
            self.layout.group(page, |it| (it.database.number(), &it.key))
        {
            if self.layout.entry.database.is_none_or(|only| only == database) {
                let written = self.write(sources.of(&self.layout, node)?, database, page);
                written.with_context(|| self.layout.address(node).refusal())?;
            }
        }
        Ok(())
    }

    fn write(&self, redis: &mut Source, database: usize, page: Vec<Entry>) -> anyhow::Result<()> {
        // This also selects the database. A key that Huddle couldn't hold has no digest.
        let keys = page.iter().filter(|_| !self.mode.replace).map(|it| it.key.clone()).collect();
        let mut existing = HashMap::new();
        redis.read(database, keys, &mut |found| {
            match found {
                Found::Entry(entry) => {
                    existing.insert(entry.key.clone(), Some(entry.into_digest()))
                }
                Found::Skipped(key, _) => existing.insert(key, None),
                Found::Elsewhere(_) => bail!(RESHARDED),
            };
            Ok(())
        })?;
        let (now, mut due) = (clock::wall_clock().at(clock::now()), Vec::new());
        let mut totals = self.totals.lock().expect("no thread panics");
        for entry in page {
            match (existing.get(&entry.key), entry.key.clone()) {
                _ if entry.item.expires_at.is_some_and(|at| at <= now) => totals.expired += 1,
                (None, _) => due.push(entry),
                (Some(&held), key) => {
                    totals.kept += 1;
                    if !self.mode.only_missing && held != Some(entry.into_digest()) {
                        totals.differing.add(database, &key);
                    }
                }
            }
        }
        totals.written += due.len() as u64;
        drop(totals);
        let replies = redis.connection().pipeline(due.iter().flat_map(transaction))?;
        replies.into_iter().try_for_each(|reply| match reply {
            Value::Array(results) => results.into_iter().try_for_each(convert),
            other => convert(other),
        })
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
        write!(output, "{}, in {:.1} s", self.totals, self.seconds)
    }
}
