//! Processor time, where `/proc` tells. Only the difference between two readings means anything.

use std::fs::read_to_string;
use std::sync::LazyLock;
use std::time::Instant;

/// Seconds that all of this machine's cores have been busy, whatever for.
///
/// It is worked out from idle time, which the kernel measures. Busy time is only sampled on ticks,
/// and misses much of a load that comes in short bursts.
pub fn machine_seconds() -> Option<f64> {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    let text = read_to_string("/proc/stat").ok()?;
    let cores = text.lines().skip(1).filter(|line| line.starts_with("cpu")).count();
    // These columns are idle time, and idle time spent waiting for a disk.
    let idle_seconds = sum_ticks(text.lines().next()?, &[4, 5])?;
    Some(EPOCH.elapsed().as_secs_f64() * cores as f64 - idle_seconds)
}

/// Seconds that this process has used.
pub fn process_seconds() -> Option<f64> {
    // The name, in brackets, may hold spaces. User and system time are 11 and 12 words on.
    sum_ticks(read_to_string("/proc/self/stat").ok()?.rsplit_once(')')?.1, &[11, 12])
}

fn sum_ticks(line: &str, columns: &[usize]) -> Option<f64> {
    let words: Vec<_> = line.split_ascii_whitespace().collect();
    let ticks = columns.iter().map(|&column| words.get(column)?.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64)
}
