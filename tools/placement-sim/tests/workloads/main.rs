//! Whole replays of the built-in workloads, a tenth of their full size, on 13 cells.
//!
//! Replays are deterministic. The bounds leave some room above what the policy reaches, so that they
//! catch a policy that has broken, not one that has been retuned.

mod bundles;
mod hard;
mod proportions;
mod reference;
mod rivals;
mod zones;

use clap::{CommandFactory, FromArgMatches};
use huddle_placement_sim::{Config, Outcome, replay};
use huddle_workload::Trace;

const TENTH: &str = "simulate --servers 39 --rate 30 --move-budget 300 --evidence-bytes 32768 \
                     --routers 8 --slack 0.25 --move-price 10";
const LIMITED: &str = "--read-limit 200";

struct Run {
    config: Config,
    outcome: Outcome,
}

/// Replays a workload, and checks what must hold in every run. `options` override the defaults.
fn run(workload: &str, options: &str) -> Run {
    let (name, rest) = workload.split_once(',').unwrap_or((workload, "seed=1"));
    run_trace(&Trace::open(format!("builtin:{name},scale=0.1,{rest}")).unwrap(), options)
}

fn run_trace(trace: &Trace, options: &str) -> Run {
    let command = Config::command().args_override_self(true);
    let matches = command.get_matches_from(format!("{TENTH} {options}").split_whitespace());
    let config = Config::from_arg_matches(&matches).unwrap();
    let mut outcome = replay(trace, &config, |_, _| {}).unwrap();
    outcome.timeline.clear();
    assert!(outcome.peak_fill <= 1.0, "capacity was passed: {outcome:?}");
    assert!(
        outcome.peak_moves_per_minute <= config.move_budget_items(),
        "over budget: {outcome:?}"
    );
    Run { config, outcome }
}

impl Run {
    #[track_caller]
    fn check(self, holds: bool, what: &str) -> Self {
        assert!(holds, "{what}: {:?}", self.outcome);
        self
    }

    #[track_caller]
    fn touches_at_most(self, fanout: f64) -> Self {
        let holds = self.outcome.fanout <= fanout;
        self.check(holds, "the fan-out is too high")
    }

    #[track_caller]
    fn does_as_well_as_hashing(self) -> Self {
        let fanout = self.outcome.fanout_hashed * 1.005;
        self.touches_at_most(fanout)
    }

    #[track_caller]
    fn moves_at_most(self, moves_per_query: f64) -> Self {
        let holds = self.outcome.moves_per_query <= moves_per_query;
        self.check(holds, "too many items move")
    }

    #[track_caller]
    fn spends_under_a_tenth_of_its_budget(self) -> Self {
        let budget_per_query = self.config.move_budget_items() as f64 / 60.0 / self.config.rate();
        self.moves_at_most(budget_per_query / 10.0)
    }

    #[track_caller]
    fn moves_no_item_more_than(self, times: u32) -> Self {
        let holds = self.outcome.most_moves_of_one_item <= times;
        self.check(holds, "an item ping-pongs")
    }

    #[track_caller]
    fn keeps_the_read_limit(self) -> Self {
        let limit = self.config.read_limit.items_per_second().expect("the run has a limit") as f64;
        let holds = self.outcome.busiest_server_reads <= 1.1 * limit;
        self.check(holds, "a server is too busy")
    }
}
