//! This test measures its whole process, so it has a program to itself.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;

use clap::{Args as _, Command, FromArgMatches};
use huddle_gateway::Args;

fn resident_kib() -> usize {
    let text = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let rest = text.lines().find_map(|line| line.strip_prefix("Anonymous:")).unwrap();
    rest.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn a_gateway_gives_large_buffers_back_to_the_system() {
    let words = ["", "--seeds=127.0.0.1:1", "--cluster-id=any", "--password-file=/dev/null/none"];
    let options = Args::augment_args(Command::new("")).get_matches_from(words);
    huddle_gateway::run(Args::from_arg_matches(&options).unwrap()).unwrap_err();

    let before = resident_kib();
    for mebibytes in [24, 20] {
        drop(black_box(vec![1_u8; mebibytes << 20]));
    }
    let kept = resident_kib().saturating_sub(before);
    assert!(kept < 8 << 10, "{kept} KiB were kept");
}
