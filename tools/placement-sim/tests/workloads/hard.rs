//! The workloads that were written to hurt. Hashing touches 12 to 13 servers on most.

use huddle_placement::{ALLOWANCE_VISITS, EXPLORATION_SHARE};
use huddle_placement_sim::Outcome;
use huddle_workload::{Catalogue, Operation, Trace};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::index::sample;

use crate::proportions::real;
use crate::{LIMITED, Run, run, run_trace};

#[test]
fn a_storm_at_one_cell_is_spread_under_a_read_limit() {
    run("storm", LIMITED).touches_at_most(1.6).keeps_the_read_limit();
}

#[test]
fn a_storm_at_a_nearly_full_cell_ends() {
    run("storm", "--slack 0.05").touches_at_most(1.6).spends_under_a_tenth_of_its_budget();
}

#[test]
fn a_cluster_95_percent_full_still_follows_drift() {
    run("tallow", "--read-limit 200 --slack 0.053").touches_at_most(3.0).keeps_the_read_limit();
}

#[test]
fn a_cluster_with_no_slack_comes_to_no_harm() {
    run("steady,hours=1", "--read-limit 200 --slack 0").does_as_well_as_hashing();
}

#[test]
fn sets_that_die_young_are_left_alone() {
    run("fleeting,hours=1", LIMITED).does_as_well_as_hashing().spends_under_a_tenth_of_its_budget();
}

#[test]
fn early_buying_stops_once_it_stops_paying() {
    run("bait", LIMITED).does_as_well_as_hashing().spends_under_a_tenth_of_its_budget();
}

#[test]
fn a_hot_set_is_split_no_more_than_it_must_be() {
    run("hot", LIMITED)
        .touches_at_most(2.0)
        .keeps_the_read_limit()
        .spends_under_a_tenth_of_its_budget();
}

#[test]
fn flash_crowds_are_followed() {
    run("flash", LIMITED).touches_at_most(2.0).keeps_the_read_limit();
}

#[test]
fn sets_that_sleep_stay_gathered() {
    run("diurnal", LIMITED)
        .touches_at_most(1.1)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
#[ignore = "long"]
fn a_set_larger_than_the_slack_makes_room() {
    run("giant", "--read-limit off --move-price 4").touches_at_most(2.0);
    // At the default price, a set that is read so seldom takes over an hour to gather.
    run("giant,hours=3", "--read-limit off --no-bundles").touches_at_most(1.1);
    // A part of it may stay in a bundle elsewhere, whose reads its owners don't see.
    run("giant,hours=3", "--read-limit off").touches_at_most(2.0);
}

#[test]
fn sets_are_found_from_a_tenth_of_their_items() {
    run("sparse", &format!("{LIMITED} --no-bundles")).touches_at_most(1.5).keeps_the_read_limit();
    // A second holder fills a tenth at a time.
    run("sparse", LIMITED).touches_at_most(1.8).keeps_the_read_limit();
}

#[test]
fn a_chain_is_cut_into_long_pieces() {
    run("chain", LIMITED).touches_at_most(2.0).keeps_the_read_limit();
}

#[test]
fn sets_that_are_read_three_at_a_time_gather_each_alone() {
    run("overlap", LIMITED)
        .touches_at_most(3.5)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn flip_flopping_sets_beat_hashing() {
    run("flip-flop", LIMITED).touches_at_most(6.0).keeps_the_read_limit();
}

#[test]
fn pairs_gather() {
    run("tiny", LIMITED).touches_at_most(1.1).spends_under_a_tenth_of_its_budget();
}

#[test]
fn huge_queries_do_not_crowd_the_ledger_out() {
    run("huge", LIMITED).touches_at_most(2.5).keeps_the_read_limit();
}

#[test]
fn written_best_sellers_neither_ping_pong_nor_spend() {
    written_best_sellers(1).touches_at_most(3.0);
}

#[test]
#[ignore = "long"]
fn nor_do_they_with_other_seeds() {
    (2..=6).for_each(|seed| _ = written_best_sellers(seed));
}

/// Bug 610.
#[test]
#[should_panic(expected = "the fan-out is too high")]
fn written_best_sellers_gather_whatever_the_seed() {
    [3, 4].into_iter().for_each(|seed| _ = written_best_sellers(seed).touches_at_most(3.0));
}

fn written_best_sellers(seed: u64) -> Run {
    run(&format!("contended,seed={seed}"), LIMITED)
        .moves_no_item_more_than(15)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit()
}

#[test]
fn strays_are_not_chased() {
    run("noisy", LIMITED)
        .touches_at_most(11.5)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn popularity_alone_makes_no_hot_spot() {
    run("skewed,hours=1", LIMITED).does_as_well_as_hashing().keeps_the_read_limit();
}

#[test]
fn a_long_tail_is_gathered_from_its_head() {
    run("long-tail", LIMITED).touches_at_most(9.5).keeps_the_read_limit();
}

#[test]
fn at_any_price_the_cost_stays_within_its_bound_against_hashing() {
    for (workload, price) in [("bazaar", 64), ("fleeting,hours=1", 1), ("tallow,hours=1", 64)] {
        let run = run(workload, &format!("--servers 12 --move-price {price}"));
        let Outcome { queries, fanout_whole, fanout_hashed, moves, .. } = run.outcome;
        let cost = fanout_whole * queries as f64 + (price * moves) as f64;
        let bound = f64::from(1.0 + EXPLORATION_SHARE) * fanout_hashed * queries as f64;
        run.check(cost <= bound + f64::from(ALLOWANCE_VISITS), "moves cost too much");
    }
}

#[test]
fn small_queries_of_unrelated_keys_waste_no_moves_among_few_cells() {
    let (mut trace, mut rng) =
        (Trace::new(Catalogue::numbered(20_000)), SmallRng::seed_from_u64(1));
    for _ in 0..20_000 {
        let keys: Vec<_> = sample(&mut rng, 20_000, 8).iter().map(|key| key as u32).collect();
        trace.push(Operation::Query(&keys));
    }
    run_trace(&trace, "--servers 18 --rate 1000 --move-budget 60000 --evidence-bytes 2000000")
        .moves_at_most(0.005);
}

#[test]
#[ignore = "long"]
fn by_default_no_server_carries_much_over_three_times_the_mean() {
    for workload in ["hot", "skewed,hours=1", "giant"] {
        let run = run(workload, "--servers 60");
        let holds = run.outcome.busiest_server_reads <= 3.3 * run.outcome.mean_server_reads;
        run.check(holds, "a server is too busy");
    }
}

/// By items alone, the cell of the best-sellers did 13 times the mean's work.
#[test]
fn a_multiple_of_the_mean_counts_all_of_a_cells_work() {
    let run = real("contended", "--servers 60 --no-bundles --move-price 5 --read-limit 3x");
    let holds = run.outcome.busiest_server_work <= 9.0 * run.outcome.mean_server_work;
    run.check(holds, "a server works too much");
}

#[test]
fn sets_gather_while_every_server_is_busy() {
    // Hashing would need more CPU than the servers have. In 0.3 the fan-outs were 2.5 and 1.7.
    let busy = "--servers 24 --rate 4000 --visit-micros 500 --item-micros 20 --slack 5 \
                --move-budget auto --evidence-bytes 2097152";
    // A bundle is on one server, so its readers can't choose the shortest of three queues.
    for (option, wait_ms, fanout) in [("--no-bundles", 20.0, 1.55), ("", 40.0, 1.15)] {
        let run = run("drift", &format!("{busy} {option}"));
        let has_recovered =
            run.outcome.fanout_whole <= 2.0 && run.outcome.wait_p99_ms < Some(wait_ms);
        run.check(has_recovered, "gathering was slow").touches_at_most(fanout);
    }
}

#[test]
fn merged_pipelines_put_no_more_than_twice_its_share_of_the_keys_on_a_cell() {
    // In 0.3 one cell of ten ended with 94% of the keys of either.
    for workload in ["merged,scale=0.0015,hours=8", "unrelated,scale=0.005,hours=4"] {
        let trace = Trace::open(format!("builtin:{workload}")).unwrap();
        let options = "--servers 30 --rate 1000 --slack 20 --read-limit off --move-price 3 \
                       --move-budget auto --evidence-bytes 2097152";
        let run = run_trace(&trace, options).does_as_well_as_hashing();
        let holds = run.outcome.most_shares <= 2.0;
        run.check(holds, "a cell has too many of the keys");
    }
}

#[test]
#[ignore = "long"]
fn among_few_cells_nothing_moves_while_strays_keep_every_visit() {
    // In 0.3 each made over 12,000 moves, and saved nothing.
    for workload in ["skewed,hours=1", "unrelated,hours=1"] {
        let options = "--servers 12 --rate 20000 --move-price 4 --move-budget auto \
                       --evidence-bytes 2097152";
        let run = run(workload, options);
        let holds = run.outcome.moves <= 3000;
        run.check(holds, "too many moves");
    }
}
