//! Reads the process's CPU clocks, and works out for how long the server was fully busy.
//!
//! Time spent waiting for a core doesn't count. Where many servers share a machine's cores, none is
//! busy unless it fills a core by itself, since moving its load to a neighbour would gain nothing.

use std::time::Duration;

use huddle_net::clock;
use huddle_wire::Time;
use huddle_wire::usage::CpuTime;

/// The least time between readings. Guessed: routers choose among a cell's replicas by them.
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// A process may be given other cores while it runs. Guessed.
const COUNT_OF_CORES_INTERVAL: Duration = Duration::from_secs(5);

/// It must be used on the node's thread.
pub struct CpuMeter {
    threads: usize,
    /// How many cores the server can keep busy.
    cores: u64,
    next_count_of_cores: Time,
    next_reading: Time,
    node_thread_micros: u64,
    total: CpuTime,
}

impl CpuMeter {
    /// For a server that answers reads on so many threads.
    pub fn new(threads: usize) -> Self {
        Self {
            threads,
            cores: 1,
            next_count_of_cores: Time::ZERO,
            next_reading: Time::ZERO,
            node_thread_micros: 0,
            total: CpuTime::default(),
        }
    }

    /// A new reading, if one is due.
    pub fn read(&mut self, now: Time) -> Option<CpuTime> {
        if now < self.next_reading {
            return None;
        }
        self.next_reading = now + READING_INTERVAL;
        if now >= self.next_count_of_cores {
            self.next_count_of_cores = now + COUNT_OF_CORES_INTERVAL;
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            self.cores = cores.min(self.threads + 1) as u64;
        }
        let (process_micros, thread_micros) = clock::cpu_micros();
        let process_used = process_micros.saturating_sub(self.total.process_micros);
        let thread_used = thread_micros.saturating_sub(self.node_thread_micros);
        let busy_micros = self.total.busy_micros + thread_used.max(process_used / self.cores);
        self.node_thread_micros = thread_micros;
        self.total = CpuTime { process_micros, busy_micros };
        Some(self.total)
    }
}
