//! Reads the process's CPU clocks, and works out for how long the server was fully busy.
//!
//! Sending a reply to another machine can cost more outside the process than inside it: in
//! interrupts, a tunnel or a proxy. So a server is also as busy as its machine is, unless the whole
//! cluster is on that machine. `journal/separate-machines.md` has the figures.
//!
//! The network's own capacity and the disk's are left out.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::clock;
use huddle_wire::usage::CpuTime;

/// The least time between readings. Guessed: routers choose among a cell's replicas by them.
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// A process may be given other cores while it runs. Guessed.
const COUNT_OF_CORES_INTERVAL: Duration = Duration::from_secs(5);
/// The machine's use counts for at most this many times the server's own, so that a quiet server
/// beside a busy program stays quiet. Measured: behind a tunnel in user space it was 4 to 6 times.
const MACHINE_TIMES_OWN_MAX: u64 = 8;

/// Whose use of the CPU makes a server busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuScope {
    /// Only its own. It listens on loopback, so all servers share this machine's cores, and moving
    /// load to another would gain nothing unless this one fills a core by itself.
    Process,
    /// Its own or its whole machine's, whichever is more.
    Machine,
}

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
    pub fn new(threads: usize, scope: CpuScope) -> Self {
        Self {
            threads,
            cores: 1,
            next_count_of_cores: Time::ZERO,
            next_reading: Time::ZERO,
            node_thread_micros: 0,
            total: CpuTime::default(),
            machine: (scope == CpuScope::Machine).then(MachineTicks::read).flatten(),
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
        // Reading threads can be full while the node's own has time to spare.
        let others_used = process_used.saturating_sub(thread_used) / self.threads.max(1) as u64;
        let own_micros = thread_used.max(others_used).max(process_used / self.cores);
        let busy_micros =
            self.total.busy_micros + combined_busy_micros(own_micros, self.machine_busy_micros());
        self.node_thread_micros = thread_micros;
        self.total = CpuTime { process_micros, busy_micros };
        Some(self.total)
    }

    /// The CPU time of the node's thread, at the last reading.
    pub fn thread_time(&self) -> Duration {
        Duration::from_micros(self.node_thread_micros)
    }

    /// For how long the machine's average core was busy since the last call.
    fn machine_busy_micros(&mut self) -> u64 {
        let Some(earlier) = &mut self.machine else { return 0 };
        let Some(latest) = MachineTicks::read() else { return 0 };
        latest.busy_micros_since(&std::mem::replace(earlier, latest))
    }
}

fn combined_busy_micros(own_micros: u64, machine_micros: u64) -> u64 {
    machine_micros.clamp(own_micros, own_micros * MACHINE_TIMES_OWN_MAX)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_work_and_stolen_time_are_busy_but_low_priority_work_and_disk_waits_are_not() {
        let earlier = MachineTicks::parse(Time::ZERO, "cpu  5 5 5 5 5 5 5 5 0 0").unwrap();
        let second_later = Time::ZERO + Duration::from_secs(1);
        let latest = MachineTicks::parse(second_later, "cpu  15 25 35 20 10 7 18 10 0 0").unwrap();
        assert_eq!(latest.busy_micros_since(&earlier), 600_000);
        assert_eq!(earlier.busy_micros_since(&earlier), 0);
        assert!(MachineTicks::parse(Time::ZERO, "cpu  1 2 3").is_none());
    }

    #[test]
    fn a_server_is_as_busy_as_its_machine_unless_it_does_hardly_any_of_the_work() {
        assert_eq!(combined_busy_micros(200, 970), 970);
        assert_eq!(combined_busy_micros(900, 250), 900);
        assert!(combined_busy_micros(3, 1000) < 100);
    }
}
