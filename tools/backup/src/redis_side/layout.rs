//! Which server has which keys. A single Redis is a layout of one *node*, and a cluster has a node
//! for each primary.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use huddle_wire::dump::Entry;
use huddle_wire::redis_cluster::redis_slot;
use redis::cmd;

use super::address::Address;
use super::nodes::{self, Primary, RESHARDED, SLOTS};
use super::source::Source;

pub struct Layout {
    pub entry: Address,
    /// Empty for a single Redis.
    primaries: Vec<Primary>,
    /// Each slot's node. If this is out of date, the node says so.
    owners: Vec<usize>,
    /// The slots that some node is taking. It may have keys that their owner says are absent.
    taken: BTreeSet<usize>,
    /// Since when one of those isn't being given, as after its owner has failed over.
    pub abandoned_at: Option<Instant>,
}

impl Layout {
    /// Only the server at `entry`, whatever it is a part of.
    pub fn single(entry: &Address) -> Self {
        let (primaries, taken, abandoned_at) = Default::default();
        Self { entry: entry.clone(), primaries, owners: vec![0; SLOTS], taken, abandoned_at }
    }

    /// It fails while a cluster is being resharded.
    pub fn settled(entry: &Address) -> anyhow::Result<Self> {
        Self::find(entry, |_| nodes::primaries(entry))
    }

    /// As the node at `entry` sees it now. Only [`Self::refresh`] shows that it is whole.
    pub fn present(entry: &Address) -> anyhow::Result<Self> {
        Self::find(entry, |source| Ok(nodes::list(source, entry)?.0))
    }

    fn find(
        entry: &Address,
        list: impl FnOnce(&Source) -> anyhow::Result<Vec<Primary>>,
    ) -> anyhow::Result<Self> {
        let source = Source::connect(entry)?;
        let primaries = source.identity()?.is_cluster_node.then(|| list(&source)).transpose()?;
        ensure!(primaries.as_ref().is_none_or(|it| !it.is_empty()), "no node has any slots");
        let (primaries, mut owners) = (primaries.unwrap_or_default(), vec![0; SLOTS]);
        for (node, primary) in primaries.iter().enumerate() {
            primary.own_slots().for_each(|slot| owners[slot] = node);
        }
        Ok(Self { primaries, owners, ..Self::single(entry) })
    }

    pub fn is_cluster(&self) -> bool {
        !self.primaries.is_empty()
    }

    /// Whether a node other than its owner may have this key.
    pub fn is_half_moved(&self, key: &[u8]) -> bool {
        self.taken.contains(&redis_slot(key).into())
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.primaries.len().max(1)
    }

    pub fn address(&self, node: usize) -> Address {
        self.primaries.get(node).map_or(self.entry.clone(), |it| it.address(&self.entry))
    }

    /// Sorts things by the node and the database of their keys.
    pub fn group<T>(
        &self,
        all: impl IntoIterator<Item = T>,
        place: impl Fn(&T) -> (usize, &Bytes),
    ) -> BTreeMap<(usize, usize), Vec<T>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for one in all {
            let (database, key) = place(&one);
            groups
                .entry((self.owners[usize::from(redis_slot(key))], database))
                .or_default()
                .push(one);
        }
        groups
    }

    /// Takes out the entries of databases that the URL leaves out, and counts them.
    pub fn leave_out(&self, page: &mut Vec<Entry>) -> u64 {
        let is_left_out =
            |it: &mut Entry| self.entry.database.is_some_and(|only| only != it.database.number());
        page.extract_if(.., is_left_out).count() as u64
    }

    /// How many keys Redis has in those. It asks `INFO`, since the user may be barred from them.
    pub fn keys_left_out(&self) -> anyhow::Result<u64> {
        let Some(only) = self.entry.database else { return Ok(0) };
        let keys = |line: &str| {
            let (number, counts) = line.strip_prefix("db")?.split_once(":keys=")?;
            counts.split(',').next()?.parse::<u64>().ok().filter(|_| number.parse() != Ok(only))
        };
        let count = |node| {
            let info: String = self.address(node).connect()?.call(cmd("INFO").arg("keyspace"))?;
            Ok(info.lines().filter_map(keys).sum::<u64>())
        };
        self.nodes().map(count).sum()
    }

    /// A connection to a node of a settled layout, if that still has the same slots.
    pub fn connect_unchanged(&self, node: usize) -> anyhow::Result<Source> {
        let entry = &self.entry;
        self.primaries.get(node).map_or_else(|| Source::connect(entry), |it| it.connect(entry))
    }

    /// Fails unless a settled layout is still as it was.
    pub fn check_unchanged(&self) -> anyhow::Result<()> {
        match self.primaries.is_empty() {
            true => Ok(()),
            false => nodes::check_unchanged(&self.primaries, &self.entry),
        }
    }

    /// Follows slots from node to node, and says whether the nodes have every key between them just
    /// now. It fails if they are no longer the primaries.
    pub fn refresh(&mut self, sources: &mut Sources) -> anyhow::Result<bool> {
        if self.primaries.is_empty() {
            let is_replica = sources.of(self, 0)?.identity()?.is_replica;
            ensure!(!is_replica, "{} is a replica: name its primary", self.entry.host_and_port);
            return Ok(true);
        }
        let (mut is_claimed, mut is_closed) = (vec![false; SLOTS], true);
        let (mut given, mut taken) = (BTreeSet::new(), BTreeSet::new());
        for node in self.nodes() {
            let (theirs, others) = nodes::list(sources.of(self, node)?, &self.address(node))?;
            let is_node = |id: &str| self.primaries.iter().any(|it| it.id == id);
            ensure!(theirs.iter().all(|it| is_node(&it.id)), RESHARDED);
            let own = theirs.iter().find(|it| it.is_myself).context(RESHARDED)?;
            is_closed &= own.recipients().all(|(_, id)| is_node(id));
            given.extend(own.recipients().map(|(slot, _)| slot));
            taken.extend(own.taken_slots());
            if node == 0 {
                taken.extend(nodes::taken_by(&others, &self.entry)?);
            }
            own.own_slots().for_each(|slot| (self.owners[slot], is_claimed[slot]) = (node, true));
        }
        let is_abandoned = !taken.is_subset(&given);
        self.abandoned_at = is_abandoned.then(|| self.abandoned_at.unwrap_or_else(Instant::now));
        self.taken = taken;
        Ok(is_closed && !is_abandoned && !is_claimed.contains(&false))
    }

    pub fn owners(&self) -> &[usize] {
        &self.owners
    }
}

/// One thread's connections to a layout's nodes, each opened when it is first needed.
#[derive(Default)]
pub struct Sources(BTreeMap<usize, Source>);

impl Sources {
    pub fn of(&mut self, layout: &Layout, node: usize) -> anyhow::Result<&mut Source> {
        use std::collections::btree_map::Entry::{Occupied, Vacant};
        Ok(match (self.0.entry(node), layout.primaries.get(node)) {
            (Occupied(place), _) => place.into_mut(),
            (Vacant(place), Some(primary)) => place.insert(primary.reach(&layout.entry)?.0),
            (Vacant(place), None) => place.insert(Source::connect(&layout.entry)?),
        })
    }
}

/// The names of all keys that exist throughout, a page at a time. Some may come twice.
pub struct Listing {
    sources: Sources,
    /// A node, a database and a cursor for each scan that hasn't ended.
    scans: Vec<(usize, usize, u64)>,
    /// How many there were at the start.
    pub keys: u64,
}

impl Listing {
    pub fn new(layout: &Layout) -> anyhow::Result<Self> {
        let (mut sources, mut scans, mut keys) = (Sources::default(), Vec::new(), 0);
        for node in layout.nodes() {
            for (database, count) in sources.of(layout, node)?.databases(layout.entry.database)? {
                scans.push((node, database, 0));
                keys += count;
            }
        }
        Ok(Self { sources, scans, keys })
    }

    /// A database, and some of its keys.
    pub fn next(&mut self, layout: &Layout) -> anyhow::Result<Option<(usize, Vec<Bytes>)>> {
        let Some((node, database, cursor)) = self.scans.pop() else { return Ok(None) };
        let (cursor, keys) = self.sources.of(layout, node)?.list(database, cursor)?;
        self.scans.extend((cursor != 0).then_some((node, database, cursor)));
        Ok(Some((database, keys)))
    }
}
