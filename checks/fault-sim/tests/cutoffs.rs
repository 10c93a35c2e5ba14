//! Servers that refuse by cutoffs, beside faults and in surges.

use huddle_fault_sim::{Options, run_all};

#[test]
#[ignore = "long"]
fn cutoffs_change_no_answer_beside_faults_or_in_a_surge() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let tally =
        run_all(0..24, threads, Options { full_servers: true, surges: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "router: a query waits for a cutoff",
        "router: a query's step waits for a cutoff",
        "router: a commit waits for a cutoff",
        "router: a read was over its server's cutoff",
        "router: refused a query that stayed over a cutoff",
    ] {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "it fails by bug 540"]
fn each_router_gets_half_of_an_even_share_of_a_surge() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let tally = run_all(0..40, threads, Options { surges: true, ..Options::default() });
    assert!(tally.probes.contains_key("sim: a surge was survived"));
    assert_eq!(tally.probes.get("sim: a router got under half of an even share of a surge"), None);
}

#[test]
#[ignore = "it fails by bug 674"]
fn surges_that_follow_freezes_and_bundles_are_survived() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let options = Options {
        freezes: true,
        ambushes: true,
        bundles: true,
        peers: true,
        surges: true,
        ..Options::default()
    };
    let tally = run_all(1000..1200, threads, options);
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
}
