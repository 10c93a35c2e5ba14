//! Routers of one process rely on what servers have told each other's threads.

use huddle_fault_sim::{Options, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn frozen_siblings() -> Options {
    Options { siblings: true, freezes: true, ..Options::default() }
}

#[test]
#[ignore = "long"]
fn siblings_that_share_answers_give_no_old_value_while_machines_freeze() {
    for (seeds, workload, reading_threads) in [
        (100, Workload::Strings, false),
        (50, Workload::Strings, true),
        (50, Workload::Transactions, false),
    ] {
        let options = Options { workload, reading_threads, ..frozen_siblings() };
        let tally = run_all(0..seeds, threads(), options);
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        let ran = tally.probes.contains_key("sim: a router was woken by a sibling");
        assert!(ran || !cfg!(debug_assertions));
    }
}

/// Few runs have a deposed leader or a superseded process speak in time. `seeds.rs` judges every pair that could.
#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn an_answer_that_breaks_any_rule_of_witnesses_is_caught() {
    use huddle_base::planted::Bug;
    use huddle_fault_sim::Promise;
    for bug in [
        Bug::ForgetWitnessReach,
        Bug::ForgetAnswerersReach,
        Bug::OverlookLastChanges,
        Bug::CountEarlierWitness,
    ] {
        let options = Options { bug: Some(bug), stop_at_first: true, ..frozen_siblings() };
        let violations = run_all(0..2000, threads(), options).violations;
        assert!(
            violations.values().any(|it| it.promise == Promise::Latest),
            "{bug:?}: {violations:?}"
        );
    }
}
