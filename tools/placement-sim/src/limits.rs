//! What keeps a replay's fan-out above one: a limit that the user can raise, time, or the traffic.
//!
//! A limit that was reached may still have cost nothing. So the trace is replayed without it, and it is
//! named only if that helps. A long trace isn't replayed again, and its limits are only suspected.

use huddle_placement::{EVIDENCE_BYTES_MAX, move_room_bytes};
use huddle_wire::policy::Reason;
use huddle_wire::{MoveBudget, ReadLimit};
use huddle_workload::Trace;

use crate::{Causes, Config, MemoryArgs, Outcome, Sample, replay};

/// A trace with more keys read is not replayed again. Derived: some seconds for each replay.
const REPLAYED_KEYS_MAX: usize = 20_000_000;
/// A change is worth naming if it lowers fan-out to this part. Guessed.
const WORTHWHILE: f64 = 0.85;
/// What the budget and memory are multiplied by, and the slack, to see whether they matter. Guessed.
const BUDGET_TIMES: u64 = 10;
const MEMORY_TIMES: u64 = 4;
const AMPLE_SLACK: f64 = 10.0;

/// What clusters measure: about the first over a network, and the second on one busy machine.
const LIKELY_MOVE_PRICES: [f32; 2] = [2.0, 12.0];

/// A limit that the replay reached.
struct Suspect {
    name: &'static str,
    /// The option that lifts it, as the user would write it, and what that makes of the configuration.
    option: String,
    lifted: Config,
}

/// Sentences that name what limits the gain, the greatest limit first.
pub fn explain(config: &Config, trace: &Trace, outcome: &Outcome) -> anyhow::Result<Vec<String>> {
    let suspects = suspects(config, outcome);
    let mut sentences = Vec::from_iter(still_learning(outcome).map(|fanout| {
        format!(
            "Time limits the gain: it was still learning, and had reached {fanout:.1} at the end."
        )
    }));
    if is_long(trace) {
        let suspect = |it: &Suspect| format!("{} may limit the gain: try {}.", it.name, it.option);
        sentences.extend(suspects.iter().map(suspect));
        sentences.push("--causes says what in the traffic limits the gain.".into());
        return Ok(sentences);
    }
    let with_causes = Config { causes: true, ..config.clone() };
    let configs = suspects.iter().map(|suspect| &suspect.lifted).chain([&with_causes]);
    let mut outcomes = replay_side_by_side(trace, configs)?;
    let causes = outcomes.pop().and_then(|outcome| outcome.causes);
    let mut limits: Vec<_> = outcomes.iter().map(|it| it.fanout).zip(&suspects).collect();
    limits.retain(|&(fanout, _)| fanout <= WORTHWHILE * outcome.fanout);
    limits.sort_by(|one, other| one.0.total_cmp(&other.0));
    let named = limits.iter().map(|(fanout, Suspect { name, option, .. })| {
        format!("{name} limits the gain: with {option}, a query touches {fanout:.1} servers.")
    });
    sentences.splice(..0, named);
    if limits.is_empty() {
        sentences.extend(causes.map(blame_traffic));
    }
    Ok(sentences)
}

/// A sentence on the price of a move, if that was assumed and matters.
pub fn doubt_price(
    config: &Config,
    trace: &Trace,
    outcome: &Outcome,
) -> anyhow::Result<Option<String>> {
    if config.move_price.is_some() {
        return Ok(None);
    }
    let ([cheap, dear], assumed) = (LIKELY_MOVE_PRICES, config.move_price());
    let start = format!(
        "A real cluster measures what a move costs, which a log can't tell. This assumes \
         {assumed} visits"
    );
    if is_long(trace) {
        return Ok(Some(format!("{start}; try --move-price {cheap} and {dear}.")));
    }
    let configs =
        LIKELY_MOVE_PRICES.map(|price| Config { move_price: Some(price), ..config.clone() });
    let others = replay_side_by_side(trace, configs.iter())?;
    let (least, most) = (others[0].fanout, others[1].fanout);
    let matters = least <= WORTHWHILE * outcome.fanout || outcome.fanout <= WORTHWHILE * most;
    Ok(matters.then(|| {
        format!(
            "{start}. At {cheap} a query would touch {least:.1} servers, and at {dear} {most:.1}."
        )
    }))
}

fn is_long(trace: &Trace) -> bool {
    trace.queries().map(<[_]>::len).sum::<usize>() > REPLAYED_KEYS_MAX
}

/// The fan-out at the end, if that is well below the second half's.
pub fn still_learning(outcome: &Outcome) -> Option<f64> {
    let end = &outcome.timeline[outcome.timeline.len() * 9 / 10..];
    let sum = |figure: fn(&Sample) -> f64| end.iter().map(figure).sum::<f64>();
    // Queries may just have been smaller at the end.
    let share_of_hashed = sum(|it| it.fanout) / sum(|it| it.fanout_hashed);
    Some(share_of_hashed * outcome.fanout_hashed).filter(|&it| it <= WORTHWHILE * outcome.fanout)
}

fn suspects(config: &Config, outcome: &Outcome) -> Vec<Suspect> {
    let mut suspects = Vec::new();
    let mut suspect = |name, option, lifted| suspects.push(Suspect { name, option, lifted });
    // The budget is spent evenly, so a short replay can use only its part of a minute's.
    let seconds = outcome.timeline.last().map_or(0.0, |sample| sample.seconds);
    let usable = config.move_budget_items() as f64 * (seconds / 60.0).min(1.0);
    if outcome.peak_moves_per_minute as f64 >= usable / 2.0 {
        let items = config.move_budget_items().max(1000).saturating_mul(BUDGET_TIMES);
        let lifted = Config { move_budget: MoveBudget::Items(items), ..config.clone() };
        suspect("The move budget", format!("--move-budget {items}"), lifted);
    }
    // Gathering stops well short of the capacity, unless the cluster is nearly full.
    let mean_percent = (100.0 / (1.0 + outcome.slack)) as u64;
    let limit_percent = move_room_bytes(100, mean_percent, Reason::Gather).min(91) - 1;
    if 100.0 * outcome.peak_fill >= limit_percent as f64 && outcome.slack < AMPLE_SLACK {
        let lifted = Config { slack: Some(AMPLE_SLACK), ..config.clone() };
        suspect("The servers' capacity", format!("--slack {AMPLE_SLACK}"), lifted);
    }
    let (memory, capacity_bytes) = (&config.memory, outcome.capacity_bytes);
    let mut with = |name, option, bytes: u64, memory| {
        suspect(name, format!("{option} {}MiB", bytes >> 20), Config { memory, ..config.clone() });
    };
    let more = |bytes: u64| bytes.saturating_mul(MEMORY_TIMES).clamp(1 << 20, 64 << 30) >> 20 << 20;
    if memory.evidence_bytes < EVIDENCE_BYTES_MAX {
        let lifted = MemoryArgs { evidence_bytes: EVIDENCE_BYTES_MAX, ..memory.clone() };
        with("The memory for evidence", "--evidence-bytes", EVIDENCE_BYTES_MAX, lifted);
    }
    if outcome.are_shelves_full {
        let bytes = more(memory.bundle_memory(capacity_bytes));
        let lifted = MemoryArgs { bundle_memory: Some(bytes), ..memory.clone() };
        with("The memory for bundles", "--bundle-memory", bytes, lifted);
    }
    if outcome.are_signs_lacking {
        let bytes = more(memory.sign_bytes(config.cells(), capacity_bytes));
        let lifted = MemoryArgs { sign_bytes: Some(bytes), ..memory.clone() };
        with("The memory for signs", "--sign-bytes", bytes, lifted);
    }
    let is_uneven = outcome.busiest_server_reads >= 1.5 * outcome.mean_server_reads;
    if config.read_limit != ReadLimit::Off && (is_uneven || config.read_limit != ReadLimit::Auto) {
        let lifted = Config { read_limit: ReadLimit::Off, ..config.clone() };
        suspect("Keeping the load even", "--read-limit off".into(), lifted);
    }
    suspects
}

fn replay_side_by_side<'a>(
    trace: &Trace,
    configs: impl Iterator<Item = &'a Config>,
) -> anyhow::Result<Vec<Outcome>> {
    std::thread::scope(|scope| {
        let start = |config| scope.spawn(move || replay(trace, config, |_, _| {}));
        let threads: Vec<_> = configs.map(start).collect();
        threads.into_iter().map(|thread| thread.join().expect("no replay panics")).collect()
    })
}

fn blame_traffic(Causes { scattered, new, shared, waiting, redirects }: Causes) -> String {
    let causes = [
        (
            scattered,
            "queries whose keys aren't read together often enough to pay for gathering them",
        ),
        (new, "keys that were never read before"),
        (shared, "keys that are also read in other company"),
        (waiting + redirects, "keys that have yet to pay for their move or copy"),
    ];
    let all: f64 = causes.iter().map(|cause| cause.0).sum();
    let (visits, cause) =
        causes.into_iter().fold(causes[0], |most, it| if it.0 > most.0 { it } else { most });
    let percent = 100.0 * visits / all.max(f64::MIN_POSITIVE);
    format!("The traffic limits the gain: {percent:.0}% of the extra visits are for {cause}.")
}
