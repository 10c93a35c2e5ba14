//! Makes a trace of the output of Redis's `MONITOR`, from one node or from several at once.
//!
//! A gateway treats the reads that a connection sends together as one query. A capture doesn't say
//! which those were, so it is inferred: `bursts` finds them on each connection, and `joining` across
//! the nodes of a Redis Cluster. Where that is doubtful, the [`Capture`] says so. A gateway's own
//! session judges each connection's commands, and those that it would refuse are counted and named.

mod bursts;
mod joining;
mod lacking;
mod line;
mod recording;
mod shards;

use rustc_hash::FxHashSet;

use super::Input;
use crate::Item;
use bursts::Burst;
use joining::Joined;
pub use line::is_command;
pub use recording::Recording;
use recording::{Connection, Read};

/// A longer silence is shortened to this, since a replay ticks through it. Guessed.
const SILENCE_MICROS_MAX: i64 = 60_000_000;
/// Captures with less of Redis Cluster's slots show only parts of queries. Guessed.
const SLOT_COVERAGE_MIN: f64 = 0.9;
/// With more of the fragments guessed, or of the keys in queries that lost some, a replay's fan-out is
/// in doubt. Guessed: one wrong fragment adds a server to its query.
const DOUBTFUL_SHARE: f64 = 0.03;

/// With pauses in more of the queries, a live cluster's fan-out is higher. Measured (journal/verdicts.md).
const PAUSED_SHARE_MAX: f64 = 0.1;
/// How many of the commands that Huddle lacks are named. Guessed: more than an application uses.
const NAMED_COMMANDS_MAX: usize = 200;

/// What a capture says beyond its trace.
#[derive(Debug)]
pub struct Capture {
    /// When each query came, counted from the first.
    pub query_micros: Vec<u64>,
    /// The items of which over a third of the reads can't be answered by a copy.
    pub uncopied: FxHashSet<Item>,
    /// The machines that clients ran on.
    pub hosts: usize,
    /// All commands, of every kind.
    pub commands: usize,
    /// What a gateway would refuse, each with how often it came, the commonest first.
    pub lacking: Vec<(String, usize)>,
    /// Why the trace's queries may not be the application's, and what to do, in whole sentences.
    pub doubts: Vec<String>,
}

impl Capture {
    /// Each thing that Huddle lacks after its count, if there are any.
    pub fn describe_lacking(&self) -> Option<String> {
        let named = self.lacking.iter().take(NAMED_COMMANDS_MAX);
        let named: Vec<_> = named.map(|(name, count)| format!("{count} {name}")).collect();
        let more = if self.lacking.len() > named.len() { ", and others" } else { "" };
        (!named.is_empty()).then(|| named.join(", ") + more)
    }
}

enum Event {
    Query(Vec<Item>),
    Write(Item),
}

/// The queries and writes, each with its time, and what was noticed in finding them.
#[derive(Default)]
struct Events {
    all: Vec<(i64, Event)>,
    /// The commands that were joined with others, and the queries that they made.
    joined_commands: usize,
    joined_queries: usize,
    /// Those that came over one connection, with a pause.
    paused_queries: usize,
    doubts: Vec<String>,
}

impl Recording {
    /// `gap_micros` is the longest gap inside a pipeline, if the user gave one.
    pub fn finish(mut self, gap_micros: Option<u32>) -> Input {
        let connections: Vec<_> = std::mem::take(&mut self.connections).into_values().collect();
        let are_shards = self.are_shards(&connections);
        let (hosts, longest_gap) = self.bursts_by_host(&connections, gap_micros, are_shards);
        let mut events = Events::default();
        let (queries, skews) = match are_shards {
            true => self.join(hosts, &connections, &mut events.doubts),
            false => {
                (hosts.into_iter().flatten().map(|it| vec![it]).collect(), vec![0; self.nodes])
            }
        };
        for query in queries {
            let is_certain = gap_micros.is_some() || bursts::are_pipelined(&query, &connections);
            events.add_query(&query, &connections, is_certain);
        }
        for Connection { node, writes, .. } in &connections {
            let event = |&(micros, item)| (micros - skews[*node], Event::Write(item));
            events.all.extend(writes.iter().map(event));
        }
        let more_doubts = [self.doubt_coverage(), events.doubt_pauses()];
        events.doubts.extend(more_doubts.into_iter().flatten());
        self.into_input(events, longest_gap, are_shards)
    }

    fn are_shards(&self, connections: &[Connection]) -> bool {
        let of_first_node = connections.iter().filter(|it| it.node == 0).flat_map(|it| &it.items);
        let coverage = shards::slot_coverage(of_first_node.map(|&item| self.slots[item as usize]));
        let is_cluster = !self.has_read_across_slots && coverage < SLOT_COVERAGE_MIN;
        self.nodes > 1 && (is_cluster || shards::have_different_keys(connections, self.slots.len()))
    }

    /// Each host's bursts in order of time, and the longest gap that was allowed in any.
    fn bursts_by_host(
        &self,
        connections: &[Connection],
        gap_micros: Option<u32>,
        are_shards: bool,
    ) -> (Vec<Vec<Burst>>, i64) {
        let mut by_host = vec![Vec::new(); self.hosts.len()];
        connections.iter().for_each(|connection| by_host[connection.host].push(connection));
        let fragments = if are_shards { self.nodes } else { 1 };
        let gap_of = |own: &Vec<_>| {
            gap_micros.map_or_else(|| bursts::longest_gap(own, fragments), i64::from)
        };
        let gaps: Vec<i64> = by_host.iter().map(gap_of).collect();
        let mut hosts = vec![Vec::new(); self.hosts.len()];
        for (index, Connection { host, reads, .. }) in connections.iter().enumerate() {
            let continues = |one: &Read, next: &Read| {
                let is_near = next.micros - one.micros <= gaps[*host];
                if gap_micros.is_some() || one.items.len() == 1 && next.items.len() == 1 {
                    return is_near;
                }
                match (are_shards, self.has_read_across_slots) {
                    // A client of Redis Cluster sends one multi-key read for each slot.
                    (true, false) => is_near,
                    // A proxy sends one for each query, of any of its clients.
                    (true, true) => false,
                    (false, _) => bursts::is_tight(one, next),
                }
            };
            hosts[*host].extend(bursts::cut(index, reads, continues));
        }
        hosts.iter_mut().for_each(|bursts| bursts.sort_by_key(|burst: &Burst| burst.start_micros));
        (hosts, gaps.into_iter().max().unwrap_or(0))
    }

    /// The queries, by the first node's clock, and how far each node's clock is ahead of that.
    fn join(
        &self,
        hosts: Vec<Vec<Burst>>,
        connections: &[Connection],
        doubts: &mut Vec<String>,
    ) -> (Vec<Vec<Burst>>, Vec<i64>) {
        let skews = joining::skews_micros(&hosts, connections, self.nodes);
        let (mut joined, fragment_count) =
            (Joined::default(), hosts.iter().map(Vec::len).sum::<usize>());
        let is_stranded = |query: &[Burst]| {
            shards::is_stranded(&items_of(query, connections), &self.slots, query.len(), self.nodes)
        };
        for mut fragments in hosts {
            for Burst { connection, start_micros, end_micros, .. } in &mut fragments {
                let skew = skews[connections[*connection].node];
                (*start_micros, *end_micros) = (*start_micros - skew, *end_micros - skew);
            }
            fragments.sort_by_key(|fragment| fragment.start_micros);
            joined.add_host(fragments, connections, is_stranded);
        }
        let key_count = |query: &Vec<Burst>| items_of(query, connections).len();
        let keys = joined.queries.iter().map(key_count).sum();
        let stranded_keys = joined.queries.iter().filter(|it| is_stranded(it)).map(key_count).sum();
        let share = |part: usize, all: usize| part as f64 / all.max(1) as f64;
        if let guessed @ DOUBTFUL_SHARE.. = share(joined.guesses, fragment_count) {
            doubts.push(format!(
                "One host had several queries under way at once, so {:.0}% of the fragments could \
                 belong to either. Capture at a quieter time, or log each query's keys in the \
                 application.",
                100.0 * guessed
            ));
        }
        if let stranded @ DOUBTFUL_SHARE.. = share(stranded_keys, keys) {
            doubts.push(format!(
                "{:.0}% of the keys are in queries whose other fragments weren't found. Capture all \
                 nodes at the same time, with their clocks in step, or log each query's keys in the \
                 application.",
                100.0 * stranded
            ));
        }
        (joined.queries, skews)
    }

    fn doubt_coverage(&self) -> Option<String> {
        let coverage = shards::slot_coverage(self.slots.iter().copied());
        (!self.has_read_across_slots && coverage < SLOT_COVERAGE_MIN).then(|| {
            format!(
                "These keys come from only {:.0}% of a Redis Cluster's slots, so each query here is \
                 a fragment. Capture every primary at the same time, and give all the files.",
                100.0 * coverage
            )
        })
    }

    fn into_input(mut self, mut events: Events, gap_micros: i64, are_shards: bool) -> Input {
        events.all.sort_by_key(|&(micros, _)| micros);
        let (mut query_micros, mut last) = (Vec::<u64>::new(), None);
        for (micros, event) in events.all {
            match event {
                Event::Write(item) => self.builder.write(item),
                Event::Query(items) => {
                    let silence = micros - last.replace(micros).unwrap_or(micros);
                    let earlier = query_micros.last().copied().unwrap_or(0);
                    query_micros.push(earlier + silence.min(SILENCE_MICROS_MAX) as u64);
                    self.builder.query(items);
                }
            }
        }
        let seconds = query_micros.last().map_or(0.0, |&micros| micros as f64 / 1e6);
        let (nodes, commands) = (self.nodes, self.commands);
        let source = match nodes {
            1 => "a Redis MONITOR capture".to_owned(),
            _ => format!("MONITOR captures of {nodes} nodes"),
        };
        let across =
            if are_shards { ", or sent to several nodes at once by one client" } else { "" };
        let understood_as = format!(
            "{source}, with {commands} commands in {seconds:.1} s. {} reads that were in a MULTI, or \
             pipelined (at most {gap_micros} µs apart on one connection){across}, make {} of the queries",
            events.joined_commands, events.joined_queries,
        );
        let lacking = self.lacking.into_counts();
        let uncopied =
            self.reads.into_iter().filter(|&(_, [all, at_leaders])| at_leaders > all / 3);
        let uncopied = uncopied.map(|(item, _)| item).collect();
        let (hosts, doubts) = (self.hosts.len(), events.doubts);
        let capture = Some(Capture { query_micros, uncopied, hosts, commands, lacking, doubts });
        Input { trace: self.builder.finish(), understood_as, capture }
    }
}

impl Events {
    fn doubt_pauses(&self) -> Option<String> {
        let queries = self.all.iter().filter(|(_, event)| matches!(event, Event::Query(_))).count();
        let share = self.paused_queries as f64 / queries.max(1) as f64;
        (share >= PAUSED_SHARE_MAX).then(|| {
            format!(
                "The client paused in the middle of {:.0}% of its pipelines. A gateway would cut some \
                 of those in two, and they would touch more servers than this says. Send each as one \
                 MGET, or as an explicit pipeline.",
                100.0 * share
            )
        })
    }

    /// Unless some of its reads were certainly sent together, a client may have waited for each reply.
    fn add_query(&mut self, query: &[Burst], connections: &[Connection], is_certain: bool) {
        let commands: usize = query.iter().map(|burst| burst.reads.len()).sum();
        if is_certain {
            self.all.push((bursts::end_micros(query), Event::Query(items_of(query, connections))));
            if let [Burst { connection, reads, .. }] = query {
                let reads = &connections[*connection].reads[reads.clone()];
                self.paused_queries += usize::from(bursts::has_pause(reads));
            }
            self.joined_queries += usize::from(commands > 1);
            self.joined_commands += if commands > 1 { commands } else { 0 };
            return;
        }
        for Burst { connection, reads, end_micros, .. } in query {
            let items = |read| connections[*connection].items_of(&(read..read + 1)).to_vec();
            self.all.extend(reads.clone().map(|read| (*end_micros, Event::Query(items(read)))));
        }
    }
}

fn items_of(query: &[Burst], connections: &[Connection]) -> Vec<Item> {
    query.iter().flat_map(|it| connections[it.connection].items_of(&it.reads)).copied().collect()
}
