//! The table's background thread: commits checkpoints, and builds a replacement in a second file.
//!
//! A replacement counts from the instant that the manifest names it. Any other table file is left
//! over from a crash, and is deleted at the next open.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use huddle_base::SeededSet;
use xxhash_rust::xxh3::xxh3_64;

use super::file::TableFile;
use super::layer::Layer;
use super::lending::Shared;
use super::residency::fetch_if_cold;
use super::view::{Location, View};
use crate::context::{Commits, Context};
use crate::manifest::Manifest;
use crate::{DiskError, Ticket};

/// Readers wait while the location cache takes these in. Guessed: about as long as a query.
const LOCATIONS_PER_INSERT: usize = 256;

pub(super) enum Job {
    /// The layers since the last checkpoint, oldest first.
    Checkpoint(Ticket, Vec<Arc<Layer>>),
    /// Packs the groups that reads have made, without a change to any pair.
    Repack,
    BeginReplacement,
    ExtendReplacement(Vec<(Bytes, Option<Bytes>)>),
    FinishReplacement(Ticket),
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
                    self.commit(&layers)?;
                    self.reach(ticket);
                }
                Job::Repack => {
                    self.commit(&[])?;
                    self.context.table_commits.fetch_add(1, Ordering::Release);
                    self.tell(Done::Repacked(self.file.view()));
                }
                Job::BeginReplacement => {
                    self.replacement.take().map(TableFile::remove).transpose()?;
                }
                Job::ExtendReplacement(mut pairs) => {
                    while let Some(Job::ExtendReplacement(more)) =
                        jobs.next_if(|job| matches!(job, Job::ExtendReplacement(_)))
                    {
                        pairs.extend(more);
                    }
                    self.replacement = Some(self.replacement_with(&pairs)?);
                    self.tell(Done::Stored { replacement_bytes: pair_bytes(&pairs) });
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

    /// Commits the layers, oldest first, and with them packs some groups that reads have made.
    fn commit(&mut self, layers: &[Arc<Layer>]) -> Result<(), DiskError> {
        let (groups, before, commits) =
            (self.shared.grouping.take(), self.file.view(), self.next_commits());
        let dropped = self.file.commit(commits, |commit| {
            let mut packed = SeededSet::default();
            let grouped: Vec<&[u8]> = groups.iter().flatten().map(|key| &**key).collect();
            fetch_if_cold(&before, &grouped, usize::MAX)?;
            for key in grouped {
                let key_hash = xxh3_64(key);
                let value = match layers.iter().rev().find_map(|layer| layer.get(key, key_hash)) {
                    Some(value) => value.cloned(),
                    None => before.get(key, key_hash)?,
                };
                if let Some(value) = value {
                    commit.put_packed(key, &value)?;
                    packed.insert(key);
                }
            }
            let changes = layers.iter().flat_map(|layer| layer.changes_from(&[]));
            commit.change_all(changes.filter(|(key, _)| !packed.contains(key)))
        })?;
        // Their leaves are in the cache now, and may not be when they are next read.
        let after = self.file.view();
        for keys in dropped.chunks(LOCATIONS_PER_INSERT) {
            let mut places = Vec::new();
            for (key_hash, key) in keys {
                places.extend(
                    after
                        .locate(key, *key_hash)?
                        .and_then(Location::in_file)
                        .map(|place| (*key_hash, place)),
                );
            }
            after.remember(&places);
            self.context.table_steps.fetch_add(keys.len() as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn replacement_with(
        &mut self,
        pairs: &[(Bytes, Option<Bytes>)],
    ) -> Result<TableFile, DiskError> {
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
            commit.change_all(pairs.iter().map(|(key, value)| (&key[..], value.as_deref())))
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

pub(super) fn pair_bytes(pairs: &[(Bytes, Option<Bytes>)]) -> usize {
    pairs.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum()
}
