//! Commits the transactions of one turn, as many at a time as can share a commit.
//!
//! Invariants: their places are in the order in which they take effect. None is refused for what another did: a shared
//! commit that has done nothing is tried again in halves, or without those that lack a key.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use huddle_base::{SeededSet, Time};
use huddle_client::{CommitError, Contact, Error, Uncommitted, narrowed};
use huddle_commands::only_reads;
use huddle_net::clock;
use huddle_redis::Work;
use huddle_script::{Lacks, Part, Unrun, first_lack};
use huddle_wire::channels::Era;
use huddle_wire::commit::shares::SHARE_BYTES_MAX;
use huddle_wire::commit::{Commit, Version};
use huddle_wire::step::Step;
use tokio::time::Instant;

use super::{Job, Terms, Writer, Written};
use crate::channels::{NoTurn, Turn};

/// So many programs are joined at first, and after a quick commit so many times as many as that had. Guessed.
const GROWTH_FACTOR: usize = 4;
/// After a slower commit, half as many are. Guessed: several slow syncs, and far less than a deadline.
const QUICK_TIME_MAX: Duration = Duration::from_millis(200);
/// Watches are checked during one part in this many of the time that is left. Guessed.
const CHECK_DIVISOR: u32 = 3;
/// The most that the replies of several transactions may take. Guessed.
const REPLY_BYTES_MAX: usize = 8 << 20;

pub(super) struct Group<W> {
    /// The first is due first.
    pub jobs: Vec<Job<W>>,
    /// Only running a script shows how long it takes.
    programs_max: usize,
}

impl<W: Writer> Group<W> {
    pub fn of(job: Job<W>) -> Self {
        Self { jobs: vec![job], programs_max: GROWTH_FACTOR }
    }

    pub fn refuse_through(&mut self, due: Instant, why: NoTurn) {
        self.jobs.extract_if(.., |job| job.transaction.due <= due).for_each(|job| job.refuse(why));
    }

    /// Answers them all.
    pub async fn commit(&mut self, turn: &Arc<Turn>, era: Era) {
        let mut count_max = usize::MAX;
        loop {
            self.end_conflicts().await;
            let jobs = self.take_joinable(count_max);
            let Some(first) = jobs.first().map(|job| &job.transaction) else { return };
            let ((work, terms), began) = (joined(&jobs), Instant::now());
            let written = first.writer.write(work, Terms { era: Some(era), ..terms }).await;
            if let (Err(Unrun::Stalled(lacks)), contacts) = &written {
                self.programs_max = self.programs_max.max(jobs.len() * GROWTH_FACTOR);
                self.jobs.splice(..0, end_stalled(jobs, lacks, contacts));
                continue;
            } else if matches!(first.work, Work::Program { .. }) {
                self.programs_max = match began.elapsed() <= QUICK_TIME_MAX {
                    true => self.programs_max.max(jobs.len() * GROWTH_FACTOR),
                    false => jobs.len().div_ceil(2),
                };
            }
            if jobs.len() > 1 && written.0.as_ref().is_err_and(has_done_nothing) {
                count_max = jobs.len() / 2;
                self.jobs.splice(..0, jobs);
            } else {
                count_max = count_max.saturating_mul(if written.0.is_ok() { 2 } else { 1 });
                answer(jobs, written, turn);
            }
            self.jobs.sort_by_key(|job| job.transaction.due);
        }
    }

    /// Checks all watches side by side. Of many that watch one key, all but one would fail, each in a commit of its own.
    async fn end_conflicts(&mut self) {
        let [first, _, ..] = &self.jobs[..] else { return };
        // A cell that is down must leave the others time for their commits.
        let now = clock::now();
        let ends_by = now + (first.terms().ends_by - now) / CHECK_DIVISOR;
        let checks = join_all(self.jobs.iter().map(|job| job.conflict(ends_by))).await;
        for (job, conflict) in std::mem::take(&mut self.jobs).into_iter().zip(checks) {
            match conflict {
                Some(written) => job.end(written, None),
                None => self.jobs.push(job),
            }
        }
    }

    /// The first, and those that can follow it in its commit. A watch is judged before all steps, so none may
    /// follow a write of its key.
    fn take_joinable(&mut self, count_max: usize) -> Vec<Job<W>> {
        let is_program = |job: &Job<W>| matches!(job.transaction.work, Work::Program { .. });
        let are_programs = self.jobs.first().is_some_and(is_program);
        let count_max = if are_programs { count_max.min(self.programs_max) } else { count_max };
        let (mut count, mut bytes, mut written) = (0, 0, Some(SeededSet::default()));
        let joins = |job: &mut Job<W>| {
            let is_written = |key| written.as_ref().is_none_or(|all| all.contains(key));
            let fits = count < count_max
                && is_program(job) == are_programs
                && bytes + job.size_bytes() <= SHARE_BYTES_MAX
                && !job.expected().iter().any(|(key, _)| is_written(key));
            if count > 0 && !fits {
                return false;
            }
            (count, bytes) = (count + 1, bytes + job.size_bytes());
            match (&mut written, &job.transaction.work, &job.transaction.keys) {
                (Some(all), Work::Commit(commit), _) => all.extend(
                    commit.steps.iter().filter(|it| !only_reads(it)).map(|it| it.key.clone()),
                ),
                (Some(all), _, Some(keys)) => all.extend(keys.iter().cloned()),
                _ => written = None,
            }
            true
        };
        self.jobs.extract_if(.., joins).collect()
    }
}

impl<W: Writer> Job<W> {
    fn expected(&self) -> &[(Bytes, Version)] {
        match &self.transaction.work {
            Work::Commit(Commit { expected, .. }) | Work::Program { expected, .. } => expected,
            _ => &[],
        }
    }

    fn steps(&self) -> &[Step] {
        if let Work::Commit(commit) = &self.transaction.work { &commit.steps } else { &[] }
    }

    fn parts(&self) -> &[Part] {
        if let Work::Program { parts, .. } = &self.transaction.work { parts } else { &[] }
    }

    fn size_bytes(&self) -> usize {
        self.steps().iter().map(Step::size_bytes).sum()
    }

    /// How it ends, if a key that it watches has changed already.
    async fn conflict(&self, ends_by: Time) -> Option<Written> {
        let expected = Some(self.expected().to_vec()).filter(|it| !it.is_empty())?;
        let check = Work::Commit(Commit { expected, ..Commit::default() });
        let terms = Terms { ends_by, is_hasty: true, ..self.transaction.terms };
        Some(self.transaction.writer.write(check, terms).await).filter(|(result, _)| {
            matches!(result, Err(Unrun::Commit(CommitError::Uncommitted(Uncommitted::Conflict))))
        })
    }
}

fn joined<W: Writer>(jobs: &[Job<W>]) -> (Work, Terms) {
    let add = |all: Terms, own: Terms| Terms {
        ends_by: all.ends_by.min(own.ends_by),
        is_hasty: all.is_hasty || own.is_hasty,
        reply_bytes: (all.reply_bytes + own.reply_bytes).min(REPLY_BYTES_MAX),
        patience: all.patience.max(own.patience),
        era: None,
    };
    let terms = jobs.iter().map(Job::terms).reduce(add).expect("there is a job");
    let expected = jobs.iter().flat_map(Job::expected).cloned().collect();
    let numbered = |count: fn(&Job<W>) -> usize| {
        (0..).zip(jobs).flat_map(move |(number, job)| std::iter::repeat_n(number, count(job)))
    };
    let work = match jobs[0].transaction.work {
        Work::Program { .. } => {
            let parts = jobs.iter().flat_map(Job::parts).cloned().collect();
            Work::Program { parts, units: numbered(|job| job.parts().len()).collect(), expected }
        }
        _ => {
            let commit = Commit::of(jobs.iter().flat_map(Job::steps).cloned().collect());
            let units = numbered(|job| job.steps().len())
                .chain(numbered(|job| job.expected().len()))
                .collect();
            Work::Commit(Commit { expected, units, reply_bytes_max: terms.reply_bytes, ..commit })
        }
    };
    (work, terms)
}

fn has_done_nothing(unrun: &Unrun) -> bool {
    !matches!(
        unrun,
        Unrun::Commit(CommitError::Unknown { .. } | CommitError::Other(Error::Stopped))
    )
}

/// Answers those that lack a key, and gives the others.
fn end_stalled<W: Writer>(jobs: Vec<Job<W>>, lacks: &Lacks, contacts: &[Contact]) -> Vec<Job<W>> {
    let (mut start, is_shared) = (0, jobs.len() > 1);
    let unless_lacking = |job: Job<W>| {
        let own = start..start + job.parts().len();
        start = own.end;
        let Some(key) = first_lack(lacks, own.clone()) else { return Some(job) };
        job.end(
            (Err(Unrun::Stalled(vec![(0, key)])), own_contacts(contacts, own, is_shared)),
            None,
        );
        None
    };
    jobs.into_iter().filter_map(unless_lacking).collect()
}

/// The requests of a program with one task have no positions.
fn own_contacts(contacts: &[Contact], own: Range<usize>, is_shared: bool) -> Vec<Contact> {
    if is_shared { narrowed(contacts, own) } else { contacts.to_vec() }
}

/// Gives each its own part of what they have written.
fn answer<W: Writer>(jobs: Vec<Job<W>>, (mut result, contacts): Written, turn: &Arc<Turn>) {
    // No client may learn the names of another's keys.
    if let (Err(Unrun::Commit(CommitError::Unknown { keys, .. })), 2..) = (&mut result, jobs.len())
    {
        keys.clear();
    }
    let (mut replies, mut start, is_shared) = (result.map(Vec::into_iter), 0, jobs.len() > 1);
    for job in jobs {
        let count = job.steps().len() + job.parts().len();
        let result = replies.as_mut().map(|it| it.take(count).collect()).map_err(|it| it.clone());
        let place = (!result.as_ref().is_err_and(has_done_nothing))
            .then(|| turn.next_place(job.transaction.audience.clone()));
        job.end((result, own_contacts(&contacts, start..start + count, is_shared)), place);
        start += count;
    }
}
