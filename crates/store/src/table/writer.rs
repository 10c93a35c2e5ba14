//! The table's background thread: commits checkpoints, and builds a replacement in a second file.
//!
//! A replacement counts from the instant that the manifest names it. Any other table file is left
//! over from a crash, and is deleted at the next open.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use huddle_base::SeededSet;
use huddle_wire::replica::Packed;
use xxhash_rust::xxh3::xxh3_64;

use super::file::TableFile;
use super::grouping::SCATTERED_BYTES_MIN;
use super::layer::Layer;
use super::lending::{Changed, Lender, Shared};
use super::residency::fetch_if_cold;
use super::view::View;
use crate::context::{Commits, Context};
use crate::manifest::Manifest;
use crate::{DiskError, Group, HEADS_ONLY, Ticket};

/// What a checkpoint rewrites of groups, but for its last. Writes wait for that commit's cleaning, and the log's syncs
/// for its pages. Measured: see journal/full-servers.md.
pub(super) const REPACKED_BYTES_MIN: usize = 1 << 20;
/// A commit that only packs groups takes as many as it can in about this time, so that they share its fixed costs.
/// Measured, as is the next: see journal/cold-cells.md.
const REPACK_TIME: Duration = Duration::from_millis(500);
const REPACKED_BYTES_MAX: usize = 16 << 20;

pub(super) enum Job {
    /// The layers since the last checkpoint, oldest first.
    Checkpoint(Ticket, Vec<Arc<Layer>>),
    /// Packs the groups that reads have made, without a change to any pair.
    Repack,
    BeginReplacement,
    ExtendReplacement(Extension),
    FinishReplacement(Ticket),
}

/// More of a replacement.
pub(super) struct Extension {
    pub packed: Vec<Packed>,
    pub changes: Vec<(Bytes, Option<Bytes>)>,
}

impl Extension {
    pub fn bytes(&self) -> usize {
        let changed = |(key, value): &(Bytes, Option<Bytes>)| {
            key.len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.packed.iter().map(Packed::bytes).chain(self.changes.iter().map(changed)).sum()
    }
}

pub(super) enum Done {
    /// The ticket is durable, and the view shows exactly that checkpoint.
    Reached(Ticket, View),
    /// The view shows the same pairs as the last one.
    Repacked(View),
    Stored {
        replacement_bytes: usize,
    },
}

pub(super) struct Writer {
    context: Arc<Context>,
    shared: Arc<Shared>,
    file: TableFile,
    replacement: Option<TableFile>,
    last_generation: u64,
    /// What the next commit that only packs groups may rewrite.
    repacked_bytes: usize,
    done: mpsc::Sender<Done>,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, file: TableFile, done: mpsc::Sender<Done>) -> Self {
        Self {
            context: shared.context.clone(),
            shared,
            last_generation: file.manifest.table_generation,
            file,
            replacement: None,
            repacked_bytes: REPACKED_BYTES_MIN,
            done,
        }
    }

    /// Does the jobs in order. Neighbours of one kind share a commit.
    pub fn work(&mut self, jobs: Vec<Job>) -> Result<(), DiskError> {
        let mut jobs = jobs.into_iter().peekable();
        while let Some(job) = jobs.next() {
            match job {
                Job::Checkpoint(mut ticket, mut layers) => {
                    while let Some(Job::Checkpoint(later, more)) =
                        jobs.next_if(|job| matches!(job, Job::Checkpoint(..)))
                    {
                        ticket = later;
                        layers.extend(more);
                    }
                    let groups = self.take_groups(&layers, REPACKED_BYTES_MIN)?;
                    self.commit(&layers, &groups)?;
                    self.reach(ticket);
                }
                Job::Repack => {
                    self.repack()?;
                    self.tell(Done::Repacked(self.file.view()));
                }
                Job::BeginReplacement => {
                    self.replacement.take().map(TableFile::remove).transpose()?;
                }
                Job::ExtendReplacement(first) => {
                    let mut extensions = vec![first];
                    while let Some(Job::ExtendReplacement(more)) =
                        jobs.next_if(|job| matches!(job, Job::ExtendReplacement(_)))
                    {
                        extensions.push(more);
                    }
                    self.replacement = Some(self.replacement_with(&extensions)?);
                    let replacement_bytes = extensions.iter().map(Extension::bytes).sum();
                    self.tell(Done::Stored { replacement_bytes });
                }
                Job::FinishReplacement(ticket) => {
                    let replacement = self.replacement_with(&[])?;
                    replacement.manifest.write(&self.context.current)?;
                    std::mem::replace(&mut self.file, replacement).remove()?;
                    self.reach(ticket);
                }
            }
        }
        Ok(())
    }

    fn repack(&mut self) -> Result<(), DiskError> {
        let (began, groups) = (Instant::now(), self.take_groups(&[], self.repacked_bytes)?);
        if !groups.is_empty() {
            self.commit(&[], &groups)?;
            self.context.table_commits.fetch_add(1, Ordering::Release);
            let has_more = self.shared.waiting_bytes() > 0;
            let growth = REPACK_TIME.div_duration_f64(began.elapsed());
            let bytes = self.repacked_bytes as f64 * growth.min(if has_more { 1.5 } else { 1.0 });
            self.repacked_bytes = (bytes as usize).clamp(REPACKED_BYTES_MIN, REPACKED_BYTES_MAX);
        }
        Ok(())
    }

    /// Its own, and then those that peers have advised.
    fn take_groups(
        &self,
        layers: &[Arc<Layer>],
        mut bytes_max: usize,
    ) -> Result<Vec<Group>, DiskError> {
        let (shared, view) = (&self.shared, &self.file.view());
        let mut groups = shared.grouping.take(bytes_max);
        for learned in &groups {
            shared.advice.for_peers.push(learned.clone(), 0);
            bytes_max = bytes_max.saturating_sub(learned.len() * SCATTERED_BYTES_MIN);
        }
        let changes = |key: &[u8], key_hash| changed(layers, key, key_hash);
        let lender = Lender { shared, view, changes };
        while bytes_max > 0
            && let Some(advised) = shared.advice.heard.pop()
        {
            let scattered = lender.scattered_among(&Vec::from_iter(advised.iter()))?;
            let bytes = scattered.iter().map(|it| it.value_bytes.max(SCATTERED_BYTES_MIN));
            // Even advice that is of no use counts, so that this ends.
            bytes_max = bytes_max.saturating_sub(bytes.sum::<usize>() + SCATTERED_BYTES_MIN);
            groups.push(scattered.iter().map(|it| it.key).collect());
        }
        groups.retain(|group| !group.is_empty());
        Ok(groups)
    }

    /// Commits the layers, oldest first, and with them packs the groups.
    fn commit(&mut self, layers: &[Arc<Layer>], groups: &[Group]) -> Result<(), DiskError> {
        let (before, commits) = (self.file.view(), self.next_commits());
        self.file.commit(commits, |commit| {
            let mut packed = SeededSet::default();
            let grouped: Vec<&[u8]> = groups.iter().flat_map(Group::iter).collect();
            fetch_if_cold(&before, &grouped, HEADS_ONLY)?;
            fetch_if_cold(&before, &grouped, usize::MAX)?;
            for key in grouped {
                let key_hash = xxh3_64(key);
                let value = match changed(layers, key, key_hash) {
                    Some(value) => value.cloned(),
                    None => before.get(key, key_hash)?,
                };
                if let Some(value) = value.filter(|_| packed.insert(key)) {
                    commit.put_packed(key, &value)?;
                }
            }
            let changes = layers.iter().flat_map(|layer| layer.changes_from(&[]));
            commit.change_all(changes.filter(|(key, _)| !packed.contains(key)))
        })
    }

    /// With no extension, it is complete.
    fn replacement_with(&mut self, extensions: &[Extension]) -> Result<TableFile, DiskError> {
        let mut replacement = match self.replacement.take() {
            Some(replacement) => replacement,
            None => {
                self.last_generation += 1;
                TableFile::create(
                    &self.context,
                    Manifest { table_generation: self.last_generation, ..self.file.manifest },
                )?
            }
        };
        replacement.commit(self.next_commits(), |commit| {
            // They come in order, so they share their leaves already.
            commit.defer_nothing();
            extensions.iter().try_for_each(|Extension { packed, changes }| {
                commit.keep_packs();
                packed.iter().try_for_each(|packed| commit.put_copied(packed))?;
                commit.change_all(changes.iter().map(|(key, value)| (&key[..], value.as_deref())))
            })
        })?;
        Ok(replacement)
    }

    fn next_commits(&self) -> Commits {
        let commits = self.context.commits();
        Commits { table: commits.table + 1, ..commits }
    }

    fn reach(&mut self, ticket: Ticket) {
        self.context.table_commits.fetch_add(1, Ordering::Release);
        self.tell(Done::Reached(ticket, self.file.view()));
    }

    fn tell(&self, done: Done) {
        if self.done.send(done).is_ok() {
            (self.context.options.on_progress)();
        }
    }
}

/// What the layers, oldest first, have done to a key.
fn changed<'a>(layers: &'a [Arc<Layer>], key: &[u8], key_hash: u64) -> Changed<'a> {
    layers.iter().rev().find_map(|layer| layer.get(key, key_hash))
}
