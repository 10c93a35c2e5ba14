//! Reads the process's CPU clocks, and works out for how long the server was fully busy.
//!
//! Time spent waiting for a core doesn't count. Where many servers share a machine's cores, none is
//! busy unless it fills a core by itself, since moving its load to a neighbour would gain nothing.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use huddle_net::clock;
use huddle_wire::Time;
use huddle_wire::usage::CpuTime;

/// The least time between readings. Guessed: routers choose among a cell's replicas by them.
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// A process may be given other cores while it runs. Guessed.
const COUNT_OF_CORES_INTERVAL: Duration = Duration::from_secs(5);
/// The machine's use counts for at most this many times the server's own, so that a quiet server
/// beside a busy program stays quiet. Measured: behind a tunnel in user space it was 4 to 6 times.
const MACHINE_TIMES_OWN_MAX: u64 = 8;

/// It must be used on the node's thread.
pub struct CpuMeter {
    threads: usize,
    /// How many cores the server can keep busy.
    cores: u64,
    next_count_of_cores: Time,
    next_reading: Time,
    node_thread_micros: u64,
    total: CpuTime,
    /// None if the machine's use isn't counted.
    machine: Option<MachineTicks>,
}

impl CpuMeter {
    /// For a server that answers reads on so many threads.
    pub fn new(threads: usize, counts_machine: bool) -> Self {
        Self {
            threads,
            cores: 1,
            next_count_of_cores: Time::ZERO,
            next_reading: Time::ZERO,
            node_thread_micros: 0,
            total: CpuTime::default(),
            machine: counts_machine.then(MachineTicks::read).flatten(),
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
        let own_micros = thread_used.max(process_used / self.cores);
        let machine_micros = self.machine_busy_micros().min(own_micros * MACHINE_TIMES_OWN_MAX);
        let busy_micros = self.total.busy_micros + own_micros.max(machine_micros);
        self.node_thread_micros = thread_micros;
        self.total = CpuTime { process_micros, busy_micros };
        Some(self.total)
    }

    /// For how long the machine's average core was busy since the last call.
    fn machine_busy_micros(&mut self) -> u64 {
        let Some(earlier) = &mut self.machine else { return 0 };
        let Some(latest) = MachineTicks::read() else { return 0 };
        latest.busy_micros_since(&std::mem::replace(earlier, latest))
    }
}

/// The time of all the machine's cores since it started, in the kernel's ticks.
#[derive(Clone, Copy, Debug)]
struct MachineTicks {
    at: Time,
    busy: u64,
    all: u64,
}

impl MachineTicks {
    /// None on systems other than Linux.
    fn read() -> Option<Self> {
        let mut line = String::new();
        BufReader::new(File::open("/proc/stat").ok()?).read_line(&mut line).ok()?;
        Self::parse(clock::now(), &line)
    }

    /// Work of low priority gives way to the server, so it counts as idle.
    fn parse(at: Time, line: &str) -> Option<Self> {
        let ticks: Vec<u64> = line.split_whitespace().filter_map(|it| it.parse().ok()).collect();
        let &[user, nice, system, idle, disk_wait, irq, soft_irq, stolen] = ticks.first_chunk()?;
        let busy = user + system + irq + soft_irq + stolen;
        Some(Self { at, busy, all: busy + nice + idle + disk_wait })
    }

    fn busy_micros_since(&self, earlier: &Self) -> u64 {
        let all = self.all.saturating_sub(earlier.all).max(1);
        let busy = self.busy.saturating_sub(earlier.busy).min(all);
        (self.at - earlier.at).as_micros() as u64 * busy / all
    }
}
