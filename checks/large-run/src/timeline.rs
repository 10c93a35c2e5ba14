//! Adds up what machines report, and makes the lines of the report.
//!
//! Queries and writes count in the row in which they were due, and servers' work in the row in which it was
//! done. Everything is a sum of whole numbers, so the order of reports doesn't matter.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_base::Time;
use huddle_router::Counters;
use huddle_wire::control::CellStatus;
use huddle_workload::Operation;

use crate::delays::{self, Delays};
use crate::hardware::Side;
use crate::hot::{self, HotCounts, HotLoad};
use crate::machine::Address;
use crate::traffic::Traffic;
use crate::{Options, PATIENCE, START};

pub(crate) const HEADING: &str = "\
second offered answered  failed fan-out waited requests visits    p50    p99 | writes/s    p99 failed | \
moves/s copies/s keyless busiest elections fences | at fast gateways: failed    p99";
const WORK_HEADING: &str = "\
second repeated held waited refused  shed | refusals/s at leaders peer messages/s notices/s | \
cores, and the busiest one's %: servers, their network, gateways, theirs";
const FLAWS_SHOWN_MAX: usize = 5;

pub(crate) enum Outcome {
    Answered {
        fanout: u32,
        waited_for: u32,
        delays: Option<Delays>,
    },
    /// A query that its router didn't begin.
    Refused,
    /// One that its gateway didn't give to the router.
    Shed,
    /// It need not be reported: failures are what is left of all that was due.
    Failed,
    Saved,
}

pub(crate) struct Ended {
    pub due: Time,
    pub wait: Duration,
    /// Whether it is a query for the hot key or the loud group.
    pub is_hot: bool,
    pub has_fast_gateway: bool,
    pub outcome: Outcome,
}

/// What processes have done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    /// Read requests that servers have taken, and those of them that were only pings.
    pub reads: u64,
    pings: u64,
    /// The others, if their server leads.
    leaders_visits: u64,
    /// Replies that say that a server is overloaded.
    pub refusals: u64,
    pub peer_messages: u64,
    pub notices: u64,
    check_messages: u64,
    moves: u64,
    copies: u64,
    elections: u64,
    fences: u64,
    /// Queries that routers have ended, and those of them that were repeated, or that held keys.
    queries: u64,
    repeated: u64,
    held: u64,
    /// Queries and writes that have waited for a cutoff.
    waited: u64,
}

impl Counts {
    /// A server that has restarted counts from zero again.
    pub fn add_server(&mut self, before: &CellStatus, after: &CellStatus) {
        let rise = |count: fn(&CellStatus) -> u64| count(after).saturating_sub(count(before));
        self.pings += rise(|it| it.pings);
        self.check_messages += rise(|it| it.check_messages);
        self.copies += rise(|it| it.bundles.pushed);
        self.fences += rise(|it| it.bundles.fences);
        if after.leads {
            self.leaders_visits += self.reads.saturating_sub(self.pings);
            self.moves += if before.ready { rise(|it| it.moved) } else { 0 };
            self.elections += u64::from(!before.leads || before.term != after.term);
        }
    }

    pub fn add_router(&mut self, before: &Counters, after: &Counters) {
        self.queries += after.queries - before.queries;
        self.repeated += after.queries_repeated - before.queries_repeated;
        self.held += after.queries_held - before.queries_held;
        self.waited += after.held_by_cutoffs - before.held_by_cutoffs;
    }

    fn add(&mut self, other: &Self) {
        macro_rules! add {
            ($($name:ident),*) => { *self = Self { $($name: self.$name + other.$name),* } };
        }
        add!(
            reads,
            pings,
            leaders_visits,
            refusals,
            peer_messages,
            notices,
            check_messages,
            moves,
            copies,
            elections,
            fences,
            queries,
            repeated,
            held,
            waited
        );
    }

    fn visits(&self) -> u64 {
        self.reads.saturating_sub(self.pings)
    }
}

/// The queries or the writes that were due in a row.
#[derive(Clone, Debug, PartialEq)]
struct Waits {
    due: u64,
    /// In microseconds, of those that succeeded.
    done: Histogram<u64>,
}

impl Waits {
    fn failed(&self) -> u64 {
        self.due - self.done.len()
    }

    fn quantile_millis(&self, share: f64) -> f64 {
        match share * self.due as f64 / self.done.len().max(1) as f64 {
            of_done if of_done > 1.0 => PATIENCE.as_millis() as f64,
            of_done => self.done.value_at_quantile(of_done) as f64 / 1000.0,
        }
    }
}

/// Some seconds of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    first_second: u64,
    seconds: u64,
    queries: Waits,
    /// The others, and the hot ones.
    queries_by_heat: [Waits; 2],
    /// Those of gateways on machines of full speed. The others' own networks fill first.
    fast_gateways_queries: Waits,
    hot: HotLoad,
    writes: Waits,
    refused: u64,
    shed: u64,
    fanout: u64,
    waited_for: u64,
    delays: Vec<Delays>,
    counts: Counts,
    /// By server.
    items_served: Vec<u64>,
    /// By side, then for processes and for networks, and then by address.
    work: [[Vec<Duration>; 2]; 2],
}

impl Row {
    /// The queries that were due, and that failed or were never answered.
    pub fn failed(&self) -> u64 {
        self.queries.failed()
    }

    /// Those of them that were for no hot key or loud group.
    pub fn others_failed(&self) -> u64 {
        self.queries_by_heat[0].failed()
    }

    /// What servers have done for those.
    pub fn hot_load(&self) -> &HotLoad {
        &self.hot
    }

    /// The queries that were answered.
    pub fn answered(&self) -> u64 {
        self.queries.done.len()
    }

    /// The mean fan-out of those.
    pub fn fanout(&self) -> f64 {
        self.for_each_answer(self.fanout)
    }

    /// The items that have moved.
    pub fn moves(&self) -> u64 {
        self.counts.moves
    }

    /// The copies that servers have been sent.
    pub fn copies(&self) -> u64 {
        self.counts.copies
    }

    /// The leaders that cells have elected.
    pub fn elections(&self) -> u64 {
        self.counts.elections
    }

    fn for_each_answer(&self, count: u64) -> f64 {
        count as f64 / self.answered().max(1) as f64
    }

    fn describe_work(&self) -> String {
        let Self { counts, seconds, .. } = self;
        let percent = |part: u64, all: u64| 100.0 * part as f64 / all.max(1) as f64;
        let cores = self.work.iter().flatten().map(|each| {
            let cores = |work: Duration| work.as_secs_f64() / *seconds as f64;
            let most = each.iter().copied().max().unwrap_or_default();
            format!(" {:4.0} {:3.0}", cores(each.iter().sum()), 100.0 * cores(most))
        });
        format!(
            "{:6} {:7.0}% {:4.1}% {:5.0}% {:5.1}% {:4.1}% | {:10} {:9.0}% {:15} {:9} |{}",
            self.first_second,
            percent(counts.repeated, counts.queries),
            percent(counts.held, counts.queries),
            percent(counts.waited, self.queries.due),
            percent(self.refused, self.queries.due),
            percent(self.shed, self.queries.due),
            counts.refusals / seconds,
            percent(counts.leaders_visits, counts.visits()),
            counts.peer_messages / seconds,
            counts.notices / seconds,
            Vec::from_iter(cores).join(","),
        )
    }

    fn describe_heat(&self) -> String {
        let [others, hot] = &self.queries_by_heat;
        format!(
            "{:6} | {:13} {:6} {:6.1} {:6.1} | {:14} {:6.1} | {}",
            self.first_second,
            hot.due / self.seconds,
            hot.failed(),
            hot.quantile_millis(0.5),
            hot.quantile_millis(0.99),
            others.failed(),
            others.quantile_millis(0.99),
            self.hot.describe(),
        )
    }

    fn describe_delays(&self) -> String {
        let count = self.delays.len();
        let typical = Delays::describe(&self.delays[count * 2 / 5..(count * 3).div_ceil(5)]);
        let slowest = Delays::describe(&self.delays[count * 99 / 100..]);
        format!("{:6} {typical} | {slowest}", self.first_second)
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { queries, writes, counts, seconds, items_served: served, .. } = self;
        let mean_served = served.iter().sum::<u64>().max(1) as f64 / served.len() as f64;
        write!(
            f,
            "{:6} {:7} {:8} {:7} {:7.2} {:6.1} {:8.1} {:6.1} {:6.1} {:6.1} | ",
            self.first_second,
            queries.due / seconds,
            self.answered() / seconds,
            self.failed(),
            self.fanout(),
            self.for_each_answer(self.waited_for),
            self.for_each_answer(counts.reads),
            self.for_each_answer(counts.visits()),
            queries.quantile_millis(0.5),
            queries.quantile_millis(0.99),
        )?;
        write!(
            f,
            "{:8} {:6.1} {:6} | {:7} {:8} {:7.1} {:7.1} {:9} {:6} | {:24} {:6.1}",
            writes.done.len() / seconds,
            writes.quantile_millis(0.99),
            writes.failed(),
            counts.moves / seconds,
            counts.copies / seconds,
            self.for_each_answer(2 * counts.pings + counts.check_messages),
            served.iter().copied().max().unwrap_or(0) as f64 / mean_served,
            counts.elections,
            counts.fences,
            self.fast_gateways_queries.failed(),
            self.fast_gateways_queries.quantile_millis(0.99),
        )
    }
}

pub(crate) struct Timeline {
    step: u64,
    end: Time,
    rows: Vec<Row>,
    /// How many rows are complete.
    closed: usize,
    wrong_answers: u64,
    /// The first few in the alphabet, which don't depend on threads.
    flaws: Vec<String>,
}

impl Timeline {
    pub fn new(options: &Options, traffic: &Traffic) -> Self {
        let (step, seconds) = (options.step, options.seconds());
        let waits = Waits { due: 0, done: Histogram::new(2).expect("that precision exists") };
        let work = vec![Duration::ZERO; (options.servers + options.gateways) as usize];
        let row = |first_second| Row {
            first_second,
            seconds: step.min(seconds - first_second),
            queries: waits.clone(),
            queries_by_heat: [waits.clone(), waits.clone()],
            fast_gateways_queries: waits.clone(),
            hot: HotLoad::new(options.servers as usize, step.min(seconds - first_second)),
            writes: waits.clone(),
            refused: 0,
            shed: 0,
            fanout: 0,
            waited_for: 0,
            delays: Vec::new(),
            counts: Counts::default(),
            items_served: vec![0; options.servers as usize],
            work: [(); 2].map(|_| [work.clone(), work.clone()]),
        };
        let rows = (0..seconds).step_by(step as usize).map(row).collect();
        let end = START + Duration::from_secs(seconds);
        let mut timeline = Self { step, end, rows, closed: 0, wrong_answers: 0, flaws: Vec::new() };
        for (position, operation) in traffic.trace.operations().enumerate() {
            let row = timeline.row_at(traffic.due(position));
            match operation {
                Operation::Query(_) => {
                    row.queries.due += 1;
                    row.fast_gateways_queries.due += u64::from(options.has_fast_gateway(position));
                    row.queries_by_heat[usize::from(traffic.is_hot(position))].due += 1;
                }
                Operation::Write(_) => row.writes.due += 1,
            }
        }
        timeline
    }

    fn row_at(&mut self, time: Time) -> &mut Row {
        &mut self.rows[((time - START).as_secs() / self.step) as usize]
    }

    pub fn add_ended(&mut self, ended: Ended) {
        let Ended { due, wait, is_hot, has_fast_gateway, outcome } = ended;
        let (row, micros) = (self.row_at(due), wait.as_micros() as u64);
        match outcome {
            _ if wait >= PATIENCE => {}
            Outcome::Failed => {}
            Outcome::Answered { fanout, waited_for, delays } => {
                row.queries.done += micros;
                row.queries_by_heat[usize::from(is_hot)].done += micros;
                if has_fast_gateway {
                    row.fast_gateways_queries.done += micros;
                }
                row.fanout += u64::from(fanout);
                row.waited_for += u64::from(waited_for);
                row.delays.extend(delays.map(|it| it.with_rest_in_gateway(wait)));
            }
            Outcome::Refused => row.refused += 1,
            Outcome::Shed => row.shed += 1,
            Outcome::Saved => row.writes.done += micros,
        }
    }

    /// Takes the second that ends `now`. `work` is the process's, and its machine's network's.
    pub fn add_process(
        &mut self,
        now: Time,
        side: Side,
        address: Address,
        counts: &Counts,
        items_served: u64,
        work: [Duration; 2],
    ) {
        if START < now && now <= self.end {
            let (row, address) = (self.row_at(Time { micros: now.micros - 1 }), address as usize);
            row.counts.add(counts);
            row.items_served.get_mut(address).into_iter().for_each(|it| *it += items_served);
            row.work[side as usize].iter_mut().zip(work).for_each(|(sum, it)| sum[address] += it);
        }
    }

    /// The same for a server's part in hot keys.
    pub fn add_hot_counts(&mut self, now: Time, address: Address, counts: HotCounts) {
        if START < now && now <= self.end {
            self.row_at(Time { micros: now.micros - 1 }).hot.add(address as usize, counts);
        }
    }

    pub fn add_flaw(&mut self, flaw: String) {
        self.wrong_answers += 1;
        self.flaws.push(flaw);
        self.flaws.sort();
        self.flaws.truncate(FLAWS_SHOWN_MAX);
    }

    /// The rows to which nothing more can come, since the last call.
    pub fn close_rows(&mut self, now: Time) -> &[Row] {
        let end_of = |row: &Row| START + Duration::from_secs(row.first_second + row.seconds);
        let closed = self.rows.partition_point(|row| end_of(row) + PATIENCE <= now);
        let rows = &mut self.rows[std::mem::replace(&mut self.closed, closed)..closed];
        rows.iter_mut().for_each(|row| row.delays.sort_unstable_by_key(|it| (it.total(), *it)));
        rows
    }

    /// What follows the rows.
    pub fn summary(&self) -> Vec<String> {
        let mut lines = vec![String::new(), WORK_HEADING.into()];
        lines.extend(self.rows.iter().map(Row::describe_work));
        lines.push(
            "\nWhere answered queries' time went, in ms: the middle fifth | the slowest 1%".into(),
        );
        lines.push(format!("second {0} | {0}", delays::HEADING));
        lines.extend(self.rows.iter().map(Row::describe_delays));
        lines.extend([String::new(), hot::HEADING.into()]);
        lines.extend(self.rows.iter().map(Row::describe_heat));
        let answers: u64 = self.rows.iter().map(Row::answered).sum();
        lines.push(format!("\n{} of {answers} answers were wrong", self.wrong_answers));
        lines
    }

    pub fn finish(&mut self) -> Result<Vec<Row>, String> {
        match self.wrong_answers {
            0 => Ok(std::mem::take(&mut self.rows)),
            _ => Err(format!("wrong answers, such as\n{}", self.flaws.join("\n"))),
        }
    }
}
