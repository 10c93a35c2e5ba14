//! The real log, on raft-engine: one append and one sync for all the writes that have queued up.
//!
//! Entries are stored as the engine's plain pairs, keyed by index. Its own entries would save
//! memory, but it panics on finding a hole in them, and damage must not be a crash loop. Every
//! append also writes a summary: the range of indexes, a digest and the state. What is recovered
//! must match the last summary exactly, which leaves only the loss of a whole tail. Seals show that:
//! see `log_seal`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use raft_engine::internals::LogQueue;
use raft_engine::{Config, Engine, LogBatch, ReadableSize, RecoveryMode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::{Commits, Context, decode_numbers, encode_numbers};
use crate::error::{damaged, require};
use crate::log_io::{PlainFiles, report_panics_to};
use crate::log_seal::{SealFile, Sealer};
use crate::worker::Worker;
use crate::{DiskError, Log, LogContents, LogEntry, LogWrite, Ticket, log_files};

pub(crate) const LOG_FOLDER: &str = "log";
/// The engine can hold many Raft groups. We use one.
const GROUP: u64 = 1;
const SUMMARY_KEY: &[u8] = b"summary";
const SEAL_KEY: &[u8] = b"seal";
/// A purge copies what is live out of the oldest 70% of the files. It runs when the files are this
/// many times the live bytes. Derived: the live entries then lie in the newest quarter, so nothing
/// is copied.
const PURGE_AT_TIMES_LIVE: u64 = 4;
/// The files of copies are purged when they are this many times the live bytes. Derived: half of
/// the above, so that they alone never cause a purge.
const PURGE_COPIES_AT_TIMES_LIVE: u64 = PURGE_AT_TIMES_LIVE / 2;

pub(crate) struct FileLog {
    recovered: LogContents,
    issued: Ticket,
    synced: Arc<AtomicU64>,
    worker: Worker<Job>,
}

struct Job {
    write: LogWrite,
    wants_sync: bool,
}

/// A log that has been read and checked, but not yet written to.
pub(crate) struct OpenedLog {
    writer: Writer,
    pub recovered: LogContents,
}

struct Writer {
    engine: Engine<PlainFiles>,
    context: Arc<Context>,
    batch: LogBatch,
    sealer: Sealer,
    /// How many appends there have been, synced or not, over all incarnations.
    appends: u64,
    first_index: u64,
    /// The checksum and size of each live entry.
    live: VecDeque<(u64, u64)>,
    live_bytes: u64,
    /// The sum of those checksums.
    digest: u64,
    state: Option<Bytes>,
}

impl FileLog {
    fn send(&mut self, job: Job) -> Ticket {
        self.worker.send(job);
        self.issued.0 += 1;
        self.issued
    }

    /// Makes a log with one durable write in it, and closes it.
    pub fn create(context: Arc<Context>, first: LogWrite) -> Result<(), DiskError> {
        let mut writer = Writer::open(context, RecoveryMode::TolerateTailCorruption)?;
        writer.add(first)?;
        writer.commit()?;
        log_files::sync(writer.engine.path().as_ref())
    }

    /// Whatever can be read of a copy of a damaged log, and whether that is all of it. If it isn't,
    /// the entries are in order, but may have gaps.
    pub fn read_despite_damage(context: Arc<Context>) -> Result<(LogContents, bool), DiskError> {
        log_files::overwrite_headers(&context.current.join(LOG_FOLDER))?;
        let mut writer = Writer::open(context, RecoveryMode::TolerateAnyCorruption)?;
        if let Ok((contents, _)) = writer.recover() {
            return Ok((contents, true));
        }
        let mut entries = Vec::new();
        writer.engine.scan_raw_messages(GROUP, None, None, false, |key, record| {
            if let (Ok(key), Ok(([term], command))) = (key.try_into(), decode_numbers(record)) {
                let (index, command) = (u64::from_be_bytes(key), Bytes::copy_from_slice(command));
                entries.push(LogEntry { index, term, command });
            }
            true
        })?;
        Ok((LogContents { state: writer.state.take(), entries }, false))
    }

    pub fn open(context: Arc<Context>) -> Result<(OpenedLog, Commits), DiskError> {
        let mut writer = Writer::open(context, RecoveryMode::TolerateTailCorruption)?;
        let (recovered, commits) = writer.recover()?;
        let synced_appends = writer.sealer.synced_appends(&writer.context.current)?;
        require(commits.log >= synced_appends, "the log has lost records that were synced")?;
        writer.appends = commits.log;
        writer.context.log_commits.store(commits.log, Ordering::Release);
        Ok((OpenedLog { writer, recovered }, commits))
    }
}

impl OpenedLog {
    pub fn start(self) -> Result<FileLog, DiskError> {
        let Self { mut writer, recovered } = self;
        log_files::sync(writer.engine.path().as_ref())?;
        writer.commit()?;
        let seal_file = SealFile::open(&writer.context.current)?;
        seal_file.write(&writer.seal())?;
        let synced = Arc::new(AtomicU64::new(0));
        let progress = synced.clone();
        let mut written = 0;
        let worker = Worker::start("log", writer.context.clone(), move |jobs: Vec<Job>| {
            let wants_sync = jobs.iter().any(|job| job.wants_sync);
            written += jobs.len() as u64;
            jobs.into_iter().try_for_each(|job| writer.add(job.write))?;
            if !wants_sync {
                return writer.append(false);
            }
            writer.commit()?;
            seal_file.write(&writer.seal())?;
            progress.store(written, Ordering::Release);
            (writer.context.options.on_progress)();
            writer.purge()
        })?;
        Ok(FileLog { recovered, issued: Ticket(0), synced, worker })
    }
}

impl Log for FileLog {
    fn recover(&mut self) -> LogContents {
        std::mem::take(&mut self.recovered)
    }

    fn write(&mut self, write: LogWrite) -> Ticket {
        self.send(Job { write, wants_sync: true })
    }

    fn write_without_sync(&mut self, write: LogWrite) -> Ticket {
        self.send(Job { write, wants_sync: false })
    }

    fn synced(&self) -> Ticket {
        Ticket(self.synced.load(Ordering::Acquire))
    }
}

impl Writer {
    fn open(context: Arc<Context>, recovery_mode: RecoveryMode) -> Result<Self, DiskError> {
        let folder = context.current.join(LOG_FOLDER);
        log_files::prepare(&folder)?;
        report_panics_to(&context);
        let config = Config {
            dir: folder
                .to_str()
                .ok_or_else(|| DiskError::Failed("the path is not UTF-8".to_owned()))?
                .to_owned(),
            recovery_mode,
            recovery_threads: 1,
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(context.log_file_bytes),
            purge_threshold: ReadableSize(context.log_file_bytes),
            enable_log_recycle: false,
            ..Config::default()
        };
        let engine = Engine::open_with_file_system(config, Arc::new(PlainFiles)).map_err(
            |error| match error {
                raft_engine::Error::Corruption(_) | raft_engine::Error::Codec(_) => {
                    damaged(&format!("the log: {error}"))
                }
                other => other.into(),
            },
        )?;
        let batch = LogBatch::default();
        Ok(Self {
            sealer: Sealer::after(engine.get(GROUP, SEAL_KEY).as_deref()),
            appends: context.commits().log,
            engine,
            context,
            batch,
            first_index: 0,
            live: VecDeque::new(),
            live_bytes: 0,
            digest: 0,
            state: None,
        })
    }

    fn recover(&mut self) -> Result<(LogContents, Commits), DiskError> {
        let summary =
            self.engine.get(GROUP, SUMMARY_KEY).ok_or_else(|| damaged("the log has no summary"))?;
        let ([log, table, first_index, end_index, digest, has_state], state) =
            decode_numbers(&summary)?;
        self.first_index = first_index;
        self.state = (has_state != 0).then(|| Bytes::copy_from_slice(state));

        let mut entries = Vec::new();
        for index in first_index..end_index {
            let record = self
                .engine
                .get(GROUP, &index.to_be_bytes())
                .ok_or_else(|| damaged("the log has a hole"))?;
            let ([term], command) = decode_numbers(&record)?;
            entries.push(LogEntry { index, term, command: Bytes::copy_from_slice(command) });
            self.count_in(index, &record);
        }
        require(self.digest == digest, "the log doesn't match its digest")?;

        // An entry that a purge copied comes back once the file with its deletion is purged too.
        self.engine.scan_raw_messages(GROUP, None, None, false, |key, _| {
            if key
                .try_into()
                .is_ok_and(|key| !(first_index..end_index).contains(&u64::from_be_bytes(key)))
            {
                self.batch.delete(GROUP, key.to_vec());
            }
            true
        })?;
        Ok((LogContents { state: self.state.clone(), entries }, Commits { log, table }))
    }

    fn indexes(&self) -> Range<u64> {
        self.first_index..self.first_index + self.live.len() as u64
    }

    fn add(&mut self, write: LogWrite) -> Result<(), DiskError> {
        if write.clear {
            self.drop_from(0);
        }
        if let Some(first) = write.entries.first() {
            self.drop_from(first.index);
            if self.live.is_empty() {
                self.first_index = first.index;
            }
        }
        for entry in write.entries {
            assert_eq!(entry.index, self.indexes().end, "a gap in the log");
            let record = [&entry.term.to_le_bytes()[..], &entry.command].concat();
            self.count_in(entry.index, &record);
            self.batch.put(GROUP, entry.index.to_be_bytes().to_vec(), record)?;
        }
        self.state = write.state.or(self.state.take());
        while write.discard_through.is_some_and(|through| self.first_index <= through)
            && let Some(dropped) = self.live.pop_front()
        {
            self.count_out(self.first_index, dropped);
            self.first_index += 1;
        }
        Ok(())
    }

    fn drop_from(&mut self, index: u64) {
        while self.indexes().end > index
            && let Some(dropped) = self.live.pop_back()
        {
            self.count_out(self.indexes().end, dropped);
        }
    }

    fn count_in(&mut self, index: u64, record: &[u8]) {
        let (checksum, bytes) = (xxh3_64_with_seed(record, index), record.len() as u64);
        self.live.push_back((checksum, bytes));
        self.live_bytes += bytes;
        self.digest = self.digest.wrapping_add(checksum);
    }

    fn count_out(&mut self, index: u64, (checksum, bytes): (u64, u64)) {
        self.batch.delete(GROUP, index.to_be_bytes().to_vec());
        self.live_bytes -= bytes;
        self.digest = self.digest.wrapping_sub(checksum);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.append(true)?;
        self.context.log_commits.store(self.appends, Ordering::Release);
        Ok(())
    }

    fn seal(&self) -> Vec<u8> {
        self.sealer.seal(self.context.commits().log)
    }

    /// Writes what has been added, a summary and a seal.
    fn append(&mut self, syncs: bool) -> Result<(), DiskError> {
        report_panics_to(&self.context);
        let (commits, Range { start, end }) = (self.context.commits(), self.indexes());
        let has_state = self.state.is_some().into();
        self.appends += 1;
        let mut summary =
            encode_numbers(&[self.appends, commits.table, start, end, self.digest, has_state]);
        summary.extend_from_slice(self.state.as_deref().unwrap_or_default());
        // A fresh batch each time gives back the buffer of a large one.
        let mut batch = std::mem::take(&mut self.batch);
        batch.put(GROUP, SUMMARY_KEY.to_vec(), summary)?;
        batch.put(GROUP, SEAL_KEY.to_vec(), self.seal())?;
        self.engine.write(&mut batch, syncs)?;
        Ok(())
    }

    fn purge(&mut self) -> Result<(), DiskError> {
        let needed_bytes = self.live_bytes + self.context.log_file_bytes;
        if self.engine.get_used_size() as u64 <= PURGE_AT_TIMES_LIVE * needed_bytes {
            return Ok(());
        }
        self.engine.purge_expired_files()?;
        // The engine should do this itself. But if it was opened before it had copied anything, it
        // counts discarded copies in statistics that it never reads (raft-engine 0.4.2).
        let (first, last) = self.engine.file_span(LogQueue::Rewrite);
        let copies_bytes = (last - first + 1) * self.context.log_file_bytes;
        if copies_bytes > PURGE_COPIES_AT_TIMES_LIVE * needed_bytes {
            self.engine.purge_manager().must_rewrite_rewrite_queue();
        }
        Ok(())
    }
}

impl Drop for Writer {
    /// The engine syncs as it closes.
    fn drop(&mut self) {
        report_panics_to(&self.context);
    }
}

impl From<raft_engine::Error> for DiskError {
    fn from(error: raft_engine::Error) -> Self {
        match error {
            raft_engine::Error::Io(error) => error.into(),
            other => Self::Failed(format!("the log: {other}")),
        }
    }
}
