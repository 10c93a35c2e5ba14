//! What a hot key or a loud group costs: its own queries, the others, and the busiest server.

use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_wire::data::{Answer, ReplyBody};
use huddle_wire::peer::PeerMessage;

pub(crate) const HEADING: &str = "\
second | hot queries/s failed    p50    p99 | others' failed    p99 | the hot key's reads/s  at owner  looks/s  \
inside: p50    p99    max | busiest: copies' messages/s  all peers'  visits over the mean";

/// One server's counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HotCounts {
    /// Those about copies and looks, sent and received.
    pub messages: u64,
    pub peer_messages: u64,
    pub visits: u64,
    /// The reads that it has answered for the hot key, and those of them as its owner.
    pub reads: u64,
    pub owners_reads: u64,
    /// The looks that it has answered as an owner.
    pub looks: u64,
    /// How long each of the reads was inside it, in microseconds.
    pub waits: Vec<u64>,
}

impl HotCounts {
    pub fn count_message(&mut self, message: &PeerMessage) {
        self.peer_messages += 1;
        self.messages += u64::from(matches!(
            message,
            PeerMessage::ToHolder(_) | PeerMessage::ToGrantor(_) | PeerMessage::Look(_)
        ));
    }

    /// The read had the hot key at that position.
    pub fn count_reply(&mut self, position: usize, reply: &ReplyBody, waited: Duration) {
        let ReplyBody::Read { answers, lent, .. } = reply else { return };
        self.waits.push(waited.as_micros() as u64);
        if let Answer::Framed { .. } | Answer::Value { .. } | Answer::Unchanged = answers[position]
        {
            let mut copies = lent.iter().flat_map(|it| &it.copies);
            self.reads += 1;
            self.owners_reads += u64::from(!copies.any(|it| usize::from(it.0) == position));
        }
    }
}

/// All servers' counts in one row.
#[derive(Clone, Debug, PartialEq)]
pub struct HotLoad {
    seconds: u64,
    servers: Vec<HotCounts>,
    waits: Histogram<u64>,
}

impl HotLoad {
    pub(crate) fn new(servers: usize, seconds: u64) -> Self {
        let waits = Histogram::new(2).expect("that precision exists");
        Self { seconds, servers: vec![HotCounts::default(); servers], waits }
    }

    pub(crate) fn add(&mut self, server: usize, counts: HotCounts) {
        let sum = &mut self.servers[server];
        sum.messages += counts.messages;
        sum.peer_messages += counts.peer_messages;
        sum.visits += counts.visits;
        sum.looks += counts.looks;
        sum.reads += counts.reads;
        sum.owners_reads += counts.owners_reads;
        counts.waits.into_iter().for_each(|micros| self.waits += micros);
    }

    fn each(&self, count: fn(&HotCounts) -> u64) -> impl Iterator<Item = u64> {
        self.servers.iter().map(count)
    }

    /// The most messages a second about copies and looks that any server has sent and received.
    pub fn busiest_messages(&self) -> u64 {
        self.each(|it| it.messages).max().unwrap_or(0) / self.seconds
    }

    /// The most visits that any server has had, as a multiple of the mean.
    pub fn busiest_visits(&self) -> f64 {
        let most = self.each(|it| it.visits).max().unwrap_or(0) * self.servers.len() as u64;
        most as f64 / self.each(|it| it.visits).sum::<u64>().max(1) as f64
    }

    /// The share of the hot key's reads that its owner's three servers have answered.
    pub fn owners_share(&self) -> f64 {
        let reads = self.each(|it| it.reads).sum::<u64>().max(1);
        self.each(|it| it.owners_reads).sum::<u64>() as f64 / reads as f64
    }

    /// How long that share of them was inside a server at most, in milliseconds.
    pub fn wait_millis(&self, share: f64) -> f64 {
        self.waits.value_at_quantile(share) as f64 / 1000.0
    }

    pub(crate) fn describe(&self) -> String {
        format!(
            "{:21} {:8.2}% {:8} {:12.1} {:6.1} {:6.1} | {:27} {:11} {:21.1}",
            self.each(|it| it.reads).sum::<u64>() / self.seconds,
            100.0 * self.owners_share(),
            self.each(|it| it.looks).sum::<u64>() / self.seconds,
            self.wait_millis(0.5),
            self.wait_millis(0.99),
            self.wait_millis(1.0),
            self.busiest_messages(),
            self.each(|it| it.peer_messages).max().unwrap_or(0) / self.seconds,
            self.busiest_visits(),
        )
    }
}
