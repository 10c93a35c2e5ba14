//! Decides which job starts when: the longest first, and only if its lane has cores for it.

use super::job::{Job, Lane, Time};
use super::times::Times;

/// How tightly the jobs with real timeouts are packed. Their stage's length falls nearly in
/// proportion, but more of them share the cores and the disk. Lower it if jobs fail in a whole run
/// and pass alone. `journal/ci.md` has the minutes for each value.
const CROWDING: f64 = 1.0;
/// Before crowding, a timed job is given this many times the cores that it uses on average, since it
/// works in bursts. Guessed.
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
    /// It is of the long lane, and will run beside the last one.
    is_put_off: bool,
}

impl<'a> Queue<'a> {
    pub fn new(cores: usize, times: &'a Times) -> Self {
        Self { cores: cores as f64, times, waiting: Vec::new(), running: Vec::new() }
    }

    pub fn add(&mut self, jobs: Vec<Job>) {
        for job in jobs {
            let Time { wall_seconds, cpu_seconds } = self.times.expected(&job.name);
            let used = cpu_seconds / wall_seconds;
            let reserved = (HEADROOM * used).max(TIMED_CORES_MIN);
            let (seconds, cores) = match job.lane {
                Lane::Urgent | Lane::Background => (wall_seconds, 0.0),
                Lane::Idle | Lane::Long => {
                    (cpu_seconds, used.min(self.cores / IDLE_AT_ONCE_MIN).max(1.0))
                }
                // These go first, when no other has to end for them or has left work for the disk.
                Lane::Calm => (f64::INFINITY, reserved.min(self.cores)),
                Lane::Alone => (f64::MAX, self.cores),
                Lane::Timed | Lane::Pinned => (wall_seconds, (reserved / CROWDING).min(self.cores)),
                Lane::Last => (wall_seconds, reserved.min(self.cores)),
            };
            let entry =
                Entry { name: job.name.clone(), lane: job.lane, seconds, cores, is_put_off: false };
            self.waiting.push((entry, job));
        }
        self.waiting.sort_by(|(a, _), (b, _)| b.seconds.total_cmp(&a.seconds));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn start_next(&mut self) -> Option<Job> {
        self.put_off_what_fits();
        // Only the first that is ready in a lane is considered, so short jobs can't starve a wide one.
        let index = [pool(Lane::Urgent), pool(Lane::Idle), pool(Lane::Timed)]
            .into_iter()
            .find_map(|lane| {
                let is_first =
                    |(it, job): &(Entry, Job)| pool(it.lane) == lane && self.is_ready(it, job);
                let index = self.waiting.iter().position(is_first)?;
                let beside = self.running.iter().filter(|it| pool(it.lane) == lane);
                let taken: f64 = beside.map(|it| it.cores).sum();
                (taken + self.waiting[index].0.cores <= self.cores).then_some(index)
            })?;
        let (entry, mut job) = self.waiting.remove(index);
        job.cores_max = entry.is_put_off.then(|| self.cores_beside_the_last() as usize);
        self.running.push(entry);
        Some(job)
    }

    pub fn end(&mut self, name: &str) {
        self.running.retain(|it| it.name != name);
    }

    fn unended(&self) -> impl Iterator<Item = &Entry> {
        self.waiting.iter().map(|it| &it.0).chain(&self.running)
    }

    fn cores_beside_the_last(&self) -> f64 {
        let last = self.unended().filter(|it| it.lane == Lane::Last);
        (self.cores - last.map(|it| it.cores).sum::<f64>()).max(0.0).floor()
    }

    /// The last lane needs the disk, but leaves cores. Once the long jobs that still wait would fit
    /// on those, the timed ones need not wait for them.
    fn put_off_what_fits(&mut self) {
        let last = self.unended().filter(|it| it.lane == Lane::Last);
        let room = self.cores_beside_the_last() * last.map(|it| it.seconds).fold(0.0, f64::max);
        let long = self.waiting.iter_mut().map(|it| &mut it.0).filter(|it| it.lane == Lane::Long);
        let long = Vec::from_iter(long);
        if long.iter().map(|it| it.seconds).sum::<f64>() < room {
            long.into_iter().for_each(|it| it.is_put_off = true);
        }
    }

    fn is_ready(&self, entry: &Entry, job: &Job) -> bool {
        let unended = || self.unended().filter(|it| !it.is_put_off);
        let is_before_the_last = || unended().any(|it| it.lane != Lane::Last);
        // A low priority isn't enough for what computes: Linux may share the cores out by session.
        let is_computing = || unended().any(|it| pool(it.lane) != Lane::Timed);
        let must_wait = || is_computing() || unended().any(|it| it.lane == Lane::Calm);
        let is_held = match job.lane {
            Lane::Urgent | Lane::Background | Lane::Idle => false,
            Lane::Long => entry.is_put_off && is_before_the_last(),
            Lane::Calm => is_computing(),
            Lane::Timed | Lane::Alone => must_wait(),
            Lane::Pinned => must_wait() || self.running.iter().any(|it| it.lane == Lane::Pinned),
            Lane::Last => is_before_the_last(),
        };
        !is_held
            && job.uses.iter().chain(job.after).all(|name| unended().all(|it| it.name != *name))
    }
}

/// Lanes of one pool share the machine's cores. Each pool has all of them.
fn pool(lane: Lane) -> Lane {
    match lane {
        Lane::Urgent | Lane::Background => Lane::Urgent,
        Lane::Idle | Lane::Long => Lane::Idle,
        Lane::Timed | Lane::Pinned | Lane::Calm | Lane::Alone | Lane::Last => Lane::Timed,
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
    fn long_jobs_that_fit_beside_a_flood_wait_for_it_and_keep_off_its_cores() {
        let times = Times::parse("flood\t100\t400\nlarge\t99\t3000\nsmall\t99\t2000").unwrap();
        let mut queue = Queue::new(32, &times);
        queue.add(vec![job("flood", Lane::Last), job("timed", Lane::Timed)]);
        queue.add(vec![job("small", Lane::Long), job("large", Lane::Long)]);
        for name in ["large", "timed"] {
            assert_eq!(started(&mut queue), [name]);
            queue.end(name);
        }
        let last = std::iter::from_fn(|| queue.start_next()).map(|it| (it.name, it.cores_max));
        assert_eq!(Vec::from_iter(last), [("small".into(), Some(24)), ("flood".into(), None)]);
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
    fn calm_jobs_run_together_and_beside_no_other() {
        let times = Times::default();
        let mut queue = Queue::new(32, &times);
        queue.add(vec![job("timed", Lane::Timed), job("a", Lane::Calm), job("b", Lane::Calm)]);
        assert_eq!(started(&mut queue), ["a", "b"]);
        queue.end("a");
        assert!(started(&mut queue).is_empty());
        queue.end("b");
        assert_eq!(started(&mut queue), ["timed"]);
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
