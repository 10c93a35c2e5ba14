//! One unbroken time of listening to all of Redis's primaries.
//!
//! It works in *rounds*. Each takes the keys that have changed, adds some from the *pass* over all keys
//! with which a session begins, and copies them side by side. A key is taken before it is read, and a
//! round ends before the next begins, so a key's last copy is always of its last change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Instant;

use anyhow::Context;
use huddle_wire::keyspace::Cursor;

use super::copier::{Copier, Fatal};
use super::listener::Listener;
use super::reading::{Node, Task};
use crate::items::Dump;
use crate::link::{Cluster, Link};
use crate::redis_side::{History, Layout, Listing, Memory, Source, Sources, Upheaval};

/// The keys that a connection copies at once. Guessed: about one write request.
const CHUNK_KEYS: usize = 500;
/// A round takes this many chunks of a pass for each connection. Guessed: few wait for the slowest.
const CHUNKS_PER_ROUND: usize = 4;

pub struct Session<'a> {
    pub layout: Layout,
    copier: &'a Copier,
    listeners: Vec<Listener>,
    /// The first also serves between rounds.
    connections: Vec<(Link<'a>, Sources)>,
    /// Each node's latest.
    histories: Vec<Mutex<History>>,
    pass: Pass,
    /// The keys that the pass has come to.
    pub passed: u64,
    /// Keys that were on their way between nodes, and the time up to which each is copied.
    deferred: BTreeMap<Task, Option<Instant>>,
    /// When the pass, or the time up to which all is copied, last advanced.
    pub progressed_at: Instant,
    /// The time up to which all other keys are.
    through: Option<Instant>,
}

enum Pass {
    /// Those of the cluster, only to count what Redis lacks.
    Survey(Dump),
    /// Those of the cluster, to find what Redis has deleted unheard.
    Huddle(Dump),
    /// Those of Redis, and each slot's node when that listing began.
    Redis(Listing, Vec<usize>),
    Done,
}

impl<'a> Session<'a> {
    /// `earlier` has what the session before it last heard from each node.
    pub fn start(
        cluster: &'a Cluster,
        copier: &'a Copier,
        layout: Layout,
        earlier: &[History],
    ) -> anyhow::Result<Self> {
        let listeners = layout.nodes().map(|node| Listener::start(&layout.address(node)));
        let connect = |_| (cluster.link(), Sources::default());
        let mut this = Self {
            copier,
            listeners: listeners.collect::<Result<_, _>>()?,
            layout,
            connections: (0..cluster.connections).map(connect).collect(),
            histories: Vec::new(),
            pass: Pass::Huddle(whole_cluster()),
            passed: 0,
            deferred: BTreeMap::new(),
            through: None,
            progressed_at: Instant::now(),
        };
        for node in this.layout.nodes() {
            let source = this.connections[0].1.of(&this.layout, node)?;
            this.histories.push(History::demand(source.connection())?.into());
        }
        this.layout.refresh(&mut this.connections[0].1)?;
        this.count_evictions()?;
        let record = &mut *copier.record();
        (record.extra, record.skipped, record.survey) = Default::default();
        record.upheaval = record.upheaval.max(History::all_since(&this.histories(), earlier));
        for History { process, debugs, .. } in this.histories() {
            // A listener would have heard a reload, unless its connection had broken.
            if record.debugs.insert(process, debugs).is_some_and(|before| before != debugs) {
                record.upheaval = record.upheaval.max(Some(Upheaval::Flushed));
            }
        }
        if record.upheaval.is_some() || copier.is_pruning(record) {
            this.pass = Pass::Survey(whole_cluster());
        }
        Ok(this)
    }

    pub fn histories(&self) -> Vec<History> {
        self.histories.iter().map(|it| it.lock().expect("no thread panics").clone()).collect()
    }

    /// Returns what it last heard from each node.
    pub fn end(self) -> Vec<History> {
        let heard = self.listeners.iter().filter_map(Listener::upheaval).max();
        let mut record = self.copier.record();
        if record.upheaval.is_none() {
            record.former_owners = self.layout.owners().into();
        }
        record.upheaval = record.upheaval.max(heard).max(Some(Upheaval::Unheard));
        self.histories()
    }

    /// Sees that each of Redis's keys is compared from now on, since it leaves some changes unannounced.
    pub fn compare_again(&mut self) -> anyhow::Result<()> {
        if matches!(self.pass, Pass::Redis(..) | Pass::Done) {
            self.pass = Pass::of_redis(&self.layout)?;
        }
        Ok(())
    }

    /// The cluster has every change that Redis made before this time. None during the pass.
    pub fn copied_through(&self) -> Option<Instant> {
        self.deferred.values().fold(self.through, |least, it| least.min(*it))
    }

    /// How many keys each database has that has any.
    fn key_counts(&mut self) -> anyhow::Result<BTreeMap<usize, u64>> {
        let mut counts = BTreeMap::new();
        for node in self.layout.nodes() {
            let source = self.connections[0].1.of(&self.layout, node)?;
            for (database, keys) in source.databases(self.layout.entry.database)? {
                *counts.entry(database).or_default() += keys;
            }
        }
        Ok(counts)
    }

    fn count_evictions(&mut self) -> anyhow::Result<()> {
        for (node, History { process, .. }) in self.layout.nodes().zip(self.histories()) {
            let source = self.connections[0].1.of(&self.layout, node)?;
            let now = Memory::ask(source.connection())?.map_or(0, |it| it.evicted);
            let mut record = self.copier.record();
            let before = record.evicted_ever.insert(process, now).unwrap_or(now);
            record.evicted += now.saturating_sub(before);
        }
        Ok(())
    }

    /// Says whether the pass has more to do at once.
    pub fn round(&mut self) -> anyhow::Result<bool> {
        let heard = self.listeners.iter().map(Listener::take).collect::<Result<Vec<_>, _>>()?;
        let through = heard.iter().map(|(_, through)| *through).min();
        let is_whole = self.layout.refresh(&mut self.connections[0].1)?;
        for number in self.layout.nodes() {
            let source = self.connections[0].1.of(&self.layout, number)?;
            node(&self.layout, &self.histories, &self.listeners, number, source).confirm()?;
        }
        // The passes that follow it come to the keys that were heard of. It can't judge a slot that
        // no node has.
        if let Pass::Survey(_) = self.pass {
            return if is_whole { self.survey().map(|()| true) } else { Ok(false) };
        }

        // A listener hears no database, so the key may be in any that has keys, or had some.
        let mut databases = BTreeSet::from_iter(self.key_counts()?.into_keys());
        databases.extend(&self.copier.record().databases);
        let mut tasks = self.next_of_pass()?;
        let is_passing = !matches!(self.pass, Pass::Done);
        for key in heard.iter().flat_map(|(keys, _)| keys) {
            let task = |&database| Task { database, key: key.clone(), is_in_huddle: false };
            tasks.extend(databases.iter().map(task));
        }
        tasks.extend(self.deferred.keys().cloned());
        tasks.sort_unstable_by(|one, other| other.cmp(one));
        tasks.dedup_by(|one, other| (one.database, &one.key) == (other.database, &other.key));

        let before = self.copied_through();
        let (left, earlier) = (self.copy(tasks)?, std::mem::take(&mut self.deferred));
        self.count_evictions()?;
        let since = |task: &Task| earlier.get(task).copied().unwrap_or(self.through);
        self.deferred = left.into_iter().map(|task| (task.clone(), since(&task))).collect();
        if !matches!(self.pass, Pass::Huddle(_)) && !self.deferred.keys().any(|it| it.is_in_huddle)
        {
            self.copier.record().has_compared_all = true;
        }
        if is_whole && !is_passing {
            self.through = through;
        }
        if is_passing || self.copied_through() != before {
            self.progressed_at = Instant::now();
        }
        Ok(is_passing)
    }

    /// One round of the survey. The last judges it.
    fn survey(&mut self) -> anyhow::Result<()> {
        let tasks = self.next_of_pass()?;
        if tasks.is_empty() {
            let keys = self.key_counts()?.values().sum();
            let mut record = self.copier.record();
            if let Some(upheaval) = record.upheaval.take() {
                record.survey.check_losses(upheaval).context(Fatal)?;
                record.survey.check_returns(upheaval, keys).context(Fatal)?;
                if self.copier.may_replace && !record.has_compared_all {
                    record.survey.check_replacing(upheaval).context(Fatal)?;
                }
            }
            if self.copier.is_pruning(&record) {
                record.survey.check_pruning(self.copier.prune_up_to).context(Fatal)?;
            }
            self.pass = Pass::Huddle(whole_cluster());
        }
        self.copy(tasks)?;
        self.progressed_at = Instant::now();
        Ok(())
    }

    fn next_of_pass(&mut self) -> anyhow::Result<Vec<Task>> {
        let (mut tasks, layout) = (Vec::new(), &self.layout);
        let (list_redis, is_survey) =
            (|| Pass::of_redis(layout), matches!(self.pass, Pass::Survey(_)));
        while tasks.len() < self.connections.len() * CHUNKS_PER_ROUND * CHUNK_KEYS {
            match &mut self.pass {
                Pass::Survey(dump) | Pass::Huddle(dump) => {
                    let page = dump.next(&mut self.connections[0].0, layout.entry.database);
                    match page.context(Fatal)? {
                        Some(page) => tasks.extend(page.iter().map(|entry| Task {
                            database: entry.database.number(),
                            key: entry.key.to_vec().into(),
                            is_in_huddle: true,
                        })),
                        None if is_survey => break,
                        None => self.pass = list_redis()?,
                    }
                }
                Pass::Redis(listing, owners) => match listing.next(layout)? {
                    Some((database, keys)) => {
                        let task = |key| Task { database, key, is_in_huddle: false };
                        tasks.extend(keys.into_iter().map(task));
                    }
                    None if owners == layout.owners() => self.pass = Pass::Done,
                    // A slot that moves as a whole can slip past both nodes' scans, unannounced.
                    None => {
                        self.pass = list_redis()?;
                        break;
                    }
                },
                Pass::Done => break,
            }
        }
        self.passed += tasks.len() as u64;
        Ok(tasks)
    }

    /// Returns the tasks that must wait for another round.
    fn copy(&mut self, tasks: Vec<Task>) -> anyhow::Result<Vec<Task>> {
        let (layout, copier, histories) = (&self.layout, self.copier, &self.histories);
        let (listeners, is_survey) = (&self.listeners, matches!(self.pass, Pass::Survey(_)));
        let groups = layout.group(tasks, |task| (task.database, &task.key));
        let chunks = groups
            .iter()
            .flat_map(|(&(node, _), all)| all.chunks(CHUNK_KEYS).map(move |chunk| (node, chunk)));
        let (count, chunks) = (chunks.clone().count(), Mutex::new(Vec::from_iter(chunks)));
        let chunks = || chunks.lock().expect("no thread panics");
        let work = |(link, sources): &mut (Link, Sources)| {
            let mut left = Vec::new();
            for (number, chunk) in std::iter::from_fn(|| chunks().pop()) {
                let copied = sources.of(layout, number).and_then(|source| {
                    let from = (&node(layout, histories, listeners, number, source), source);
                    match is_survey {
                        true => copier.survey(from, link, chunk).map(|()| Vec::new()),
                        false => copier.copy(from, link, chunk),
                    }
                });
                left.extend(copied.inspect_err(|_| chunks().clear())?);
            }
            anyhow::Ok(left)
        };
        let mut results: Vec<_> = std::thread::scope(|scope| {
            let used = self.connections.iter_mut().take(count);
            let threads = Vec::from_iter(used.map(|it| scope.spawn(|| work(it))));
            threads.into_iter().map(|it| it.join().expect("no thread panics")).collect()
        });
        results.sort_by_key(|it| !it.as_ref().is_err_and(|error| error.is::<Fatal>()));
        Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}

impl Pass {
    fn of_redis(layout: &Layout) -> anyhow::Result<Self> {
        Ok(Self::Redis(Listing::new(layout)?, layout.owners().into()))
    }
}

fn whole_cluster() -> Dump {
    Dump::new(0..Cursor::END.0)
}

fn node<'a>(
    layout: &'a Layout,
    histories: &'a [Mutex<History>],
    listeners: &'a [Listener],
    number: usize,
    source: &Source,
) -> Node<'a> {
    let (history, listener) = (&histories[number], &listeners[number]);
    Node { number, layout, history, listener, connection: source.connection().clone() }
}
