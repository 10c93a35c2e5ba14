//! What bundles add to moves, and that moves still do their work without them.

use huddle_workload::{Catalogue, Operation, Trace};

use crate::{LIMITED, Run, run, run_trace};

const ROOMY: &str = "--evidence-bytes 2097152 --routers 400";

impl Run {
    #[track_caller]
    fn stays_within_times_the_mean(self, times: f64) -> Self {
        let holds = self.outcome.busiest_server_reads <= times * self.outcome.mean_server_reads;
        self.check(holds, "a server is too busy")
    }
}

#[test]
fn sets_that_overlap_and_end_are_read_from_few_servers() {
    run("bazaar", ROOMY).touches_at_most(3.0).stays_within_times_the_mean(2.5);
}

#[test]
fn carts_are_gathered_in_time() {
    run("storefront,hours=1", ROOMY).touches_at_most(1.8).stays_within_times_the_mean(2.5);
}

#[test]
fn best_sellers_join_the_bundles_that_read_them() {
    run("popular,hours=1", ROOMY).touches_at_most(1.15).stays_within_times_the_mean(2.5);
}

#[test]
fn a_loud_set_gets_second_holders() {
    run("hot,hours=1", ROOMY).touches_at_most(1.1).stays_within_times_the_mean(2.5);
}

#[test]
fn one_hot_key_is_spread_in_a_small_cluster_and_a_large_one() {
    let mut trace = Trace::new(Catalogue::numbered(50_000));
    (0..200_000).for_each(|query| trace.push(Operation::Query(&[query % 2 * (query / 4)])));
    for servers in [18, 48] {
        run_trace(&trace, &format!("--servers {servers} --rate 1000 --move-budget auto"))
            .touches_at_most(1.01)
            .stays_within_times_the_mean(2.5);
    }
}

#[test]
fn traffic_without_structure_costs_within_four_percent_of_hashing() {
    for workload in ["random,hours=1", "fleeting,hours=1"] {
        let run = run(workload, &format!("{ROOMY} --move-budget auto"));
        let holds = run.outcome.visits_saved >= -0.04 * run.outcome.fanout_hashed;
        run.check(holds, "copies were wasted");
    }
}

#[test]
fn moves_alone_follow_drift() {
    run("drift", &format!("{LIMITED} --no-bundles")).touches_at_most(1.3).keeps_the_read_limit();
}

#[test]
fn moves_alone_split_a_hot_set_no_more_than_they_must() {
    run("hot", &format!("{LIMITED} --no-bundles")).touches_at_most(2.0).keeps_the_read_limit();
}
