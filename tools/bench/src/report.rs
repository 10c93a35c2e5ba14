//! The figures of one phase, as JSON and as text. Scripts rely on the fields' names.

use std::collections::BTreeMap;
use std::fmt;
use std::time::SystemTime;

use serde::Serialize;

use crate::drive::Cue;
use crate::tally::{Span, Tally};
use crate::{Pace, Target, Usage, cpu};

/// Running totals that the clients can't see for themselves.
pub struct Sample {
    machine_cpu_seconds: Option<f64>,
    process_cpu_seconds: Option<f64>,
    usage: Option<Usage>,
}

impl Sample {
    pub fn take(target: Option<&Target>) -> Self {
        Self {
            machine_cpu_seconds: cpu::machine_seconds(),
            process_cpu_seconds: cpu::process_seconds(),
            usage: target.and_then(Target::usage),
        }
    }
}

/// What happened after the warm-up. A figure that couldn't be had is none.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "most names say it all")]
pub struct Report {
    /// The rate asked for; none for a closed loop.
    pub rate: Option<f64>,
    pub seconds: f64,
    /// Correct answers, over the time until the last of them.
    pub queries_per_second: f64,
    pub queries: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub fanout: f64,
    /// All that were sent to servers for queries, failed ones included, over the answers.
    pub requests_per_query: Option<f64>,
    /// By one query, those that get no keys included.
    pub servers_waited_for: Option<f64>,
    /// Pings and checks, with their answers. Queries wait for them, and they are no fan-out.
    pub keyless_messages_per_query: Option<f64>,
    pub keys_per_query: f64,
    pub moves_per_query: Option<f64>,
    /// New copies in servers' bundles.
    pub copies_per_query: Option<f64>,
    /// Such copies that were revoked.
    pub revocations_per_query: Option<f64>,
    /// What all bundles took at the end.
    pub bundle_bytes: Option<u64>,
    /// Items a second.
    pub busiest_server_reads: Option<f64>,
    pub mean_server_reads: Option<f64>,
    pub writes: u64,
    pub write_p50_ms: f64,
    pub write_p99_ms: f64,
    /// Everything on this machine: the clients, and the servers too if they are here.
    pub machine_cpu_us_per_query: Option<f64>,
    pub client_cpu_us_per_query: Option<f64>,
    /// Queries and writes that were due and didn't succeed: the sum of the next two.
    pub errors: u64,
    pub read_errors: u64,
    pub write_errors: u64,
    /// Since the clients connected: no warm-up excuses one.
    pub wrong_answers: u64,
    /// Where in the trace a later run would carry on, and how many times through it that is.
    pub next_query: u64,
    pub passes: f64,
    /// When the timeline starts.
    pub started_unix_seconds: f64,
    /// Each second, the warm-up's too.
    pub timeline: Vec<Second>,
}

/// The work that was due in one second.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub queries: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub fanout: f64,
    /// These two are of the queries that ended in the second.
    pub requests_per_query: Option<f64>,
    pub servers_waited_for: Option<f64>,
    pub read_errors: u64,
    pub write_errors: u64,
    pub write_max_ms: f64,
    #[serde(flatten)]
    pub histograms: Option<Histograms>,
}

/// Pairs of a wait in microseconds and a count.
#[derive(Clone, Debug, Serialize)]
pub struct Histograms {
    read_waits: Vec<(u64, u64)>,
    write_waits: Vec<(u64, u64)>,
}

impl Second {
    fn new(span: &Span) -> Self {
        Self {
            queries: span.queries.answered(),
            p50_ms: span.queries.quantile_ms(0.5),
            p99_ms: span.queries.quantile_ms(0.99),
            max_ms: span.queries.quantile_ms(1.0),
            fanout: span.mean_fanout(),
            requests_per_query: span.costs.requests_per_query(),
            servers_waited_for: span.costs.mean_servers_waited_for(),
            read_errors: span.queries.failed(),
            write_errors: span.writes.failed(),
            write_max_ms: span.writes.quantile_ms(1.0),
            histograms: Some(Histograms {
                read_waits: span.queries.buckets(),
                write_waits: span.writes.buckets(),
            }),
        }
    }
}

impl Report {
    pub(crate) fn new(cue: &Cue, tally: &Tally, before: &Sample, after: &Sample) -> Self {
        let Span { queries, writes, keys, costs, .. } = &tally.measured;
        let seconds = tally.last_answer.saturating_sub(tally.warmup).max(cue.phase.measured);
        let seconds = seconds.as_secs_f64();
        let answered = queries.answered().max(1) as f64;
        let cpu_us =
            |before: Option<f64>, after: Option<f64>| Some((after? - before?) * 1e6 / answered);
        let usage = before.usage.as_ref().zip(after.usage.as_ref());
        let usage = usage.map(|(before, after)| after.since(before));
        let served = usage.as_ref().map(|usage| &usage.items_served).filter(|map| !map.is_empty());
        let keyless = usage.as_ref().map(|it| &it.keyless_messages).filter(|map| !map.is_empty());
        let per_query =
            |by_server: &BTreeMap<u32, u64>| by_server.values().sum::<u64>() as f64 / answered;
        let started =
            (SystemTime::now() - cue.start.elapsed()).duration_since(SystemTime::UNIX_EPOCH);
        Self {
            rate: if let Pace::Open(rate) = cue.phase.pace { Some(rate) } else { None },
            seconds,
            queries_per_second: queries.answered() as f64 / seconds,
            queries: queries.answered(),
            p50_ms: queries.quantile_ms(0.5),
            p99_ms: queries.quantile_ms(0.99),
            p999_ms: queries.quantile_ms(0.999),
            max_ms: queries.quantile_ms(1.0),
            fanout: tally.measured.mean_fanout(),
            requests_per_query: costs.requests_per_query(),
            servers_waited_for: costs.mean_servers_waited_for(),
            keyless_messages_per_query: keyless.map(per_query),
            keys_per_query: *keys as f64 / answered,
            moves_per_query: usage.as_ref().map(|usage| usage.moves as f64 / answered),
            copies_per_query: usage.as_ref().map(|it| per_query(&it.copies)),
            revocations_per_query: usage.as_ref().map(|it| per_query(&it.revocations)),
            bundle_bytes: usage.as_ref().map(|it| it.bundle_bytes),
            busiest_server_reads: served
                .and_then(|served| served.values().max())
                .map(|&items| items as f64 / seconds),
            mean_server_reads: served
                .map(|served| served.values().sum::<u64>() as f64 / served.len() as f64 / seconds),
            writes: writes.answered(),
            write_p50_ms: writes.quantile_ms(0.5),
            write_p99_ms: writes.quantile_ms(0.99),
            machine_cpu_us_per_query: cpu_us(before.machine_cpu_seconds, after.machine_cpu_seconds),
            client_cpu_us_per_query: cpu_us(before.process_cpu_seconds, after.process_cpu_seconds),
            errors: queries.failed() + writes.failed(),
            read_errors: queries.failed(),
            write_errors: writes.failed(),
            wrong_answers: 0,
            next_query: 0,
            passes: 0.0,
            started_unix_seconds: started.unwrap_or_default().as_secs_f64(),
            timeline: tally.seconds.iter().map(Second::new).collect(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { queries_per_second, seconds, p50_ms, p99_ms, max_ms, fanout, .. } = self;
        writeln!(output, "queries   {queries_per_second:.0} a second for {seconds:.1} s")?;
        writeln!(output, "wait      p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, most {max_ms:.2} ms")?;
        writeln!(output, "fan-out   {fanout:.2} servers for {:.0} keys", self.keys_per_query)?;
        if let Some((servers, requests)) = self.servers_waited_for.zip(self.requests_per_query) {
            writeln!(output, "waits for {servers:.2} servers, with those that get no keys")?;
            writeln!(output, "requests  {requests:.2} for each answer, with repeats and pings")?;
        }
        if let Some(messages) = self.keyless_messages_per_query {
            writeln!(output, "keyless   {messages:.2} messages a query, of pings and checks")?;
        }
        if let Some(moves) = self.moves_per_query {
            writeln!(output, "moves     {moves:.3} a query")?;
        }
        if let Some((copies, revoked)) = self.copies_per_query.zip(self.revocations_per_query) {
            writeln!(output, "copies    {copies:.3} a query, and {revoked:.3} revoked")?;
        }
        if let Some((busiest, mean)) = self.busiest_server_reads.zip(self.mean_server_reads) {
            writeln!(
                output,
                "load      {busiest:.0} items a second at most, {mean:.0} on average"
            )?;
        }
        if self.writes > 0 {
            let Self { writes, write_p50_ms, write_p99_ms, .. } = self;
            writeln!(
                output,
                "writes    {writes}: p50 {write_p50_ms:.2} ms, p99 {write_p99_ms:.2} ms"
            )?;
        }
        if let Some((all, own)) = self.machine_cpu_us_per_query.zip(self.client_cpu_us_per_query) {
            writeln!(
                output,
                "CPU       {all:.0} µs a query on this machine, {own:.0} in the clients"
            )?;
        }
        write!(output, "failures  {} errors, {} wrong answers", self.errors, self.wrong_answers)
    }
}
