//! Decides which job starts when: the longest first, and only if its lane has cores for it.

use super::job::{Job, Lane, Time};
use super::times::Times;

/// A timed job is given this many times the cores that it uses on average, since it works in bursts.
/// Guessed.
const HEADROOM: f64 = 2.0;
/// And at least this many, which also bounds how many clusters share the disk. Guessed.
const TIMED_CORES_MIN: f64 = 1.0;
/// At least this many idle jobs run at once, since some end on a single thread.
const IDLE_AT_ONCE_MIN: f64 = 4.0;

pub struct Queue<'a> {
    cores: f64,
    times: &'a Times,
    /// The longest comes first.
    waiting: Vec<(Entry, Job)>,
    running: Vec<Entry>,
}

struct Entry {
    name: String,
    lane: Lane,
    seconds: f64,
    cores: f64,
}

impl<'a> Queue<'a> {
    pub fn new(cores: usize, times: &'a Times) -> Self {
        Self { cores: cores as f64, times, waiting: Vec::new(), running: Vec::new() }
    }

    pub fn add(&mut self, jobs: Vec<Job>) {
        for job in jobs {
            let Time { wall_seconds, cpu_seconds } = self.times.expected(&job.name);
            let used = cpu_seconds / wall_seconds;
            let (seconds, cores) = match job.lane {
                Lane::Urgent | Lane::Background => (wall_seconds, 0.0),
                Lane::Idle => (cpu_seconds, used.min(self.cores / IDLE_AT_ONCE_MIN).max(1.0)),
                // It goes first, when no other has to end for it or has left work for the disk.
                Lane::Alone => (f64::INFINITY, self.cores),
                Lane::Timed | Lane::Pinned | Lane::Last => {
                    (wall_seconds, (HEADROOM * used).clamp(TIMED_CORES_MIN, self.cores))
                }
            };
            let entry = Entry { name: job.name.clone(), lane: job.lane, seconds, cores };
            self.waiting.push((entry, job));
        }
        self.waiting.sort_by(|(a, _), (b, _)| b.seconds.total_cmp(&a.seconds));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn start_next(&mut self) -> Option<Job> {
        // Only the first that is ready in a lane is considered, so short jobs can't starve a wide one.
        let index = [pool(Lane::Urgent), pool(Lane::Idle), pool(Lane::Timed)]
            .into_iter()
            .find_map(|lane| {
                let is_first =
                    |(it, job): &(Entry, Job)| pool(it.lane) == lane && self.is_ready(job);
                let index = self.waiting.iter().position(is_first)?;
                let beside = self.running.iter().filter(|it| pool(it.lane) == lane);
                let taken: f64 = beside.map(|it| it.cores).sum();
                (taken + self.waiting[index].0.cores <= self.cores).then_some(index)
            })?;
        let (entry, job) = self.waiting.remove(index);
        self.running.push(entry);
        Some(job)
    }

    pub fn end(&mut self, name: &str) {
        self.running.retain(|it| it.name != name);
    }

    fn is_ready(&self, job: &Job) -> bool {
        let unended = || self.waiting.iter().map(|it| &it.0).chain(&self.running);
        // A low priority isn't enough for what computes: Linux may share the cores out by session.
        let is_computing = || unended().any(|it| pool(it.lane) != Lane::Timed);
        let is_held = match job.lane {
            Lane::Urgent | Lane::Background | Lane::Idle => false,
            Lane::Timed | Lane::Alone => is_computing(),
            Lane::Pinned => is_computing() || self.running.iter().any(|it| it.lane == Lane::Pinned),
            Lane::Last => unended().any(|it| it.lane != Lane::Last),
        };
        !is_held
            && job.uses.iter().chain(job.after).all(|name| unended().all(|it| it.name != *name))
    }
}

/// Lanes of one pool share the machine's cores. Each pool has all of them.
fn pool(lane: Lane) -> Lane {
    match lane {
        Lane::Urgent | Lane::Background => Lane::Urgent,
        Lane::Idle => Lane::Idle,
        Lane::Timed | Lane::Pinned | Lane::Alone | Lane::Last => Lane::Timed,
    }
}

impl std::fmt::Display for Queue<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} wait, and {} run", self.waiting.len(), self.running.len())?;
        self.running.first().map_or(Ok(()), |oldest| write!(out, ", the oldest {}", oldest.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(name: &str, lane: Lane) -> Job {
        Job { name: name.into(), lane, ..Job::default() }
    }

    fn started(queue: &mut Queue) -> Vec<String> {
        std::iter::from_fn(|| queue.start_next()).map(|job| job.name).collect()
    }

    #[test]
    fn the_longest_starts_first_and_a_wide_one_is_not_overtaken() {
        let times = Times::parse("long\t90\t9\nwide\t60\t600\nshort\t5\t1").unwrap();
        let mut queue = Queue::new(4, &times);
        queue.add(["short", "wide", "long"].map(|name| job(name, Lane::Timed)).into());
        assert_eq!(started(&mut queue), ["long"]);
        queue.end("long");
        assert_eq!(started(&mut queue), ["wide"]);
        queue.end("wide");
        assert_eq!(started(&mut queue), ["short"]);
    }

    #[test]
    fn no_timed_job_runs_beside_a_build_or_a_simulation() {
        for ends in [["build", "simulation"], ["simulation", "build"]] {
            let times = Times::default();
            let mut queue = Queue::new(32, &times);
            queue.add(vec![job("timed", Lane::Timed), job("pinned", Lane::Pinned)]);
            queue.add(vec![job("build", Lane::Background), job("simulation", Lane::Idle)]);
            assert_eq!(started(&mut queue), ["build", "simulation"]);
            queue.end(ends[0]);
            assert!(started(&mut queue).is_empty());
            queue.end(ends[1]);
            assert_eq!(started(&mut queue), ["timed", "pinned"]);
        }
    }

    #[test]
    fn no_timed_job_runs_beside_one_that_must_be_alone() {
        let times = Times::parse("long\t90\t9\nalone\t60\t1\nshort\t5\t1").unwrap();
        let mut queue = Queue::new(32, &times);
        queue.add(vec![job("long", Lane::Timed)]);
        assert_eq!(started(&mut queue), ["long"]);
        queue.add(vec![job("short", Lane::Timed), job("alone", Lane::Alone)]);
        assert!(started(&mut queue).is_empty());
        queue.end("long");
        for name in ["alone", "short"] {
            assert_eq!(started(&mut queue), [name]);
            queue.end(name);
        }
    }

    #[test]
    fn a_job_waits_for_what_it_uses_and_for_what_it_would_disturb() {
        let times = Times::default();
        let mut queue = Queue::new(32, &times);
        let pinned = |name| Job { uses: &["build"], ..job(name, Lane::Pinned) };
        queue.add(vec![job("flood", Lane::Last), pinned("a"), pinned("b")]);
        queue.add(vec![Job { after: &["absent"], ..job("build", Lane::Urgent) }]);
        for name in ["build", "a", "b", "flood"] {
            assert_eq!(started(&mut queue), [name]);
            queue.end(name);
        }
        assert!(queue.is_empty());
    }
}
