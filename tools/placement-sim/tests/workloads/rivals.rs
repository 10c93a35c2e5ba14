//! Rivals must keep the rules, and be good enough to be worth beating.

use crate::run;

fn rival(workload: &str, policy: &str) -> crate::Run {
    run(workload, &format!("--read-limit 200 --policy {policy}"))
}

#[test]
fn every_moving_rival_gathers_lasting_sets_in_a_nearly_full_cluster() {
    for policy in ["ski-rental", "periodic"] {
        rival("storm", &format!("{policy} --slack 0.05")).touches_at_most(2.0);
    }
}

#[test]
fn hashing_touches_what_every_run_says_that_it_would() {
    let outcome = rival("tallow,hours=1", "hash").moves_at_most(0.0).outcome;
    assert_eq!(outcome.fanout, outcome.fanout_hashed);
}

#[test]
fn a_replay_repeats_exactly() {
    let [first, second] = [(); 2].map(|()| run("tiny", "").outcome);
    assert_eq!(first, second);
}
