//! One run of a process that uses a disk as a server does, and the record of what it was told is saved.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use huddle_store::{Applied, Disk, DiskError, LogContents, LogEntry, LogWrite, Options, Sizes};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// So small that a few writes rotate and purge the log's files.
const LOG_FILE_BYTES: u64 = 8 << 10;
const KEY_COUNT: u8 = 40;
const WIDE_KEY_COUNT: u32 = 300;

type Pairs = BTreeMap<Bytes, Bytes>;

/// What a restart may find: what was last acknowledged, or anything that was begun since.
#[derive(Clone, Hash)]
pub struct Allowed {
    logs: Vec<Arc<LogContents>>,
    tables: Vec<Arc<Pairs>>,
}

impl Default for Allowed {
    fn default() -> Self {
        Self { logs: vec![Arc::default()], tables: vec![Arc::default()] }
    }
}

/// What the process and the test that watches it share.
pub struct Shared {
    pub allowed: Mutex<Allowed>,
    /// The first error that the store gave. A server would exit at that moment.
    failure: Mutex<Option<DiskError>>,
    /// How many writes to the log's files have begun.
    pub log_writes: AtomicUsize,
}

impl Shared {
    pub fn expecting(allowed: &Allowed) -> Arc<Self> {
        Arc::new(Self {
            allowed: allowed.clone().into(),
            failure: Mutex::default(),
            log_writes: 0.into(),
        })
    }

    pub fn failure(&self) -> Option<DiskError> {
        self.failure.lock().unwrap().clone()
    }

    fn fail(&self, error: DiskError) {
        self.failure.lock().unwrap().get_or_insert(error);
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Appends an entry of this many bytes.
    Append(usize),
    /// Appends three such entries, of which only the last asks for a sync.
    AppendThreeWithOneSync(usize),
    /// Replaces the last entry with one of this many bytes, as a new leader may.
    Overwrite(usize),
    /// Discards all but this many entries.
    Discard(u64),
    /// Clears the log, and starts it again at a later index, as after a snapshot.
    Clear,
    /// Changes this many keys, and waits for a checkpoint.
    Checkpoint(usize),
    /// The same, with a write to the log under way at the same time.
    CheckpointBesideAppend(usize),
    /// Changes this many of several hundred other keys, and checkpoints. A tree with most of those is
    /// large enough to defer a few dozen changes.
    ChangeWidely(usize),
    /// Advises it to pack a third of the keys, changes a few, checkpoints, and reads all in one batch.
    PackAndRead,
    /// Requires that some change has not reached the tree.
    ExpectDeferred,
    /// Abandons one replacement of the table, and finishes another.
    ReplaceTable,
    /// Gives the disk up, and then gets it back with the operator's override.
    GiveUpAndOverride,
    /// Deletes the disk, and makes a new one.
    DeleteDisk,
}

pub struct Incarnation {
    options: Options,
    shared: Arc<Shared>,
    disk: Option<Disk>,
    log: LogContents,
    table: Pairs,
    random: SmallRng,
}

type Outcome = Result<(), DiskError>;

/// Opens the disk, checks what it holds, and takes the steps. Panics if the check fails.
pub fn run_incarnation(root: &Path, shared: &Arc<Shared>, steps: &[Step], seed: u64) {
    let (reporter, waiting) = (shared.clone(), thread::current());
    let options = Options {
        folder: root.join("cell"),
        owner: 0,
        table_bytes_max: 0,
        on_progress: Arc::new(move || waiting.unpark()),
        on_failure: Arc::new(move |error| reporter.fail(error)),
    };
    let mut incarnation = Incarnation {
        options,
        shared: shared.clone(),
        disk: None,
        log: LogContents::default(),
        table: Pairs::new(),
        random: SmallRng::seed_from_u64(seed),
    };
    let outcome =
        incarnation.open().and_then(|()| steps.iter().try_for_each(|step| incarnation.take(*step)));
    outcome.unwrap_or_else(|error| shared.fail(error));
}

impl Incarnation {
    /// Always as with the override, so that a disk that was given up must have lost nothing either.
    fn open(&mut self) -> Outcome {
        let sizes = Sizes { log_file_bytes: LOG_FILE_BYTES, ..Sizes::default() };
        let open = || huddle_store::open_with(sizes, self.options.clone());
        let mut disk = open()?;
        if huddle_store::has_kept_disk(&self.options.folder)? {
            drop(disk);
            let contents = huddle_store::Contents {
                applied: |_| Applied::default(),
                drop_items: |_, _| None,
                void_entries: |_, _| (),
            };
            huddle_store::salvage(self.options.clone(), contents)?;
            disk = open()?;
            huddle_store::note_caught_up(&self.options.folder)?;
        }
        (self.log, self.table) = (disk.log.recover(), Pairs::new());
        disk.table.scan(&[], &mut |key, value| {
            self.table.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
            true
        });
        let allowed = self.shared.allowed.lock().unwrap().clone();
        assert!(allowed.logs.iter().any(|log| **log == self.log), "the log has lost a write");
        assert!(allowed.tables.iter().any(|it| **it == self.table), "the table has lost a write");
        assert!(
            self.table.iter().all(|(key, value)| disk.table.get(key).as_deref() == Some(value))
        );
        self.disk = Some(disk);
        self.read_in_one_batch();
        // A replica tells its peers that it has whatever it recovered.
        self.acknowledge()
    }

    fn take(&mut self, step: Step) -> Outcome {
        let end = self.log.entries.last().map_or(1, |last| last.index + 1);
        match step {
            Step::Append(bytes) => self.write_entry(end, bytes, false),
            Step::AppendThreeWithOneSync(bytes) => {
                (end..end + 2).try_for_each(|index| self.append_without_sync(index, bytes))?;
                self.write_entry(end + 2, bytes, false)
            }
            Step::Overwrite(bytes) => self.write_entry(end - 1, bytes, false),
            Step::Clear => self.write_entry(end + 100, 100, true),
            Step::Discard(kept) => {
                let write =
                    LogWrite { discard_through: Some(end - 1 - kept), ..Default::default() };
                self.write_log(write)
            }
            Step::Checkpoint(changes) => self.checkpoint(changes, |_| Ok(())),
            Step::CheckpointBesideAppend(changes) => {
                self.checkpoint(changes, |incarnation| incarnation.write_entry(end, 5000, false))
            }
            Step::ChangeWidely(changes) => {
                for _ in 0..changes {
                    let key = format!("w{}", self.random.random_range(0..WIDE_KEY_COUNT));
                    let bytes = [30, 100, 300, 600][self.random.random_range(0..4)];
                    let value = self.random_bytes(bytes);
                    self.change(key.into(), value);
                }
                self.checkpoint(0, |_| Ok(()))
            }
            Step::PackAndRead => {
                let advised =
                    self.table.keys().filter(|_| self.random.random_ratio(1, 3)).collect();
                self.disk().table.take_packing_advice(advised);
                self.checkpoint(10, |_| Ok(())).inspect(|()| self.read_in_one_batch())
            }
            Step::ExpectDeferred => {
                let table = &self.disk.as_ref().unwrap().table;
                assert!(self.table.keys().any(|key| table.file_offset(key).is_none()));
                Ok(())
            }
            Step::ReplaceTable => self.replace_table(),
            Step::GiveUpAndOverride => {
                self.disk = None;
                huddle_store::give_up(&self.options.folder)?;
                self.open()
            }
            Step::DeleteDisk => {
                (self.disk, self.log, self.table) = Default::default();
                self.begin();
                huddle_store::delete(&self.options.folder, self.options.owner)?;
                self.open()
            }
        }?;
        self.acknowledge()
    }

    /// That goes by the places that the table keeps in memory.
    fn read_in_one_batch(&mut self) {
        let keys = Vec::from_iter(self.table.keys().map(|key| &key[..]));
        let lent = self.disk.as_ref().unwrap().table.lend(&keys, usize::MAX);
        assert!(lent.iter().map(Option::as_ref).eq(self.table.values().map(Some)));
    }

    fn write_entry(&mut self, index: u64, bytes: usize, clear: bool) -> Outcome {
        let entries = vec![LogEntry { index, term: 1, command: self.random_bytes(bytes) }];
        let state = Some(self.random_bytes(20));
        self.write_log(LogWrite { clear, entries, state, discard_through: None })
    }

    fn append_without_sync(&mut self, index: u64, bytes: usize) -> Outcome {
        let entries = vec![LogEntry { index, term: 1, command: self.random_bytes(bytes) }];
        self.log.entries.extend(entries.clone());
        self.begin();
        let shared = self.shared.clone();
        let before = shared.log_writes.load(Ordering::SeqCst);
        self.disk().log.write_without_sync(LogWrite { entries, ..Default::default() });
        // The next write must not share its append, or runs would differ in their operations.
        self.wait(|_| shared.log_writes.load(Ordering::SeqCst) > before)
    }

    fn write_log(&mut self, write: LogWrite) -> Outcome {
        let end = write.entries.first().map_or(u64::MAX, |first| first.index);
        let kept = write.discard_through.map_or(0, |through| through + 1)..end;
        self.log.entries.retain(|entry| !write.clear && kept.contains(&entry.index));
        self.log.entries.extend(write.entries.clone());
        self.log.state = write.state.clone().or(self.log.state.take());
        self.begin();
        let ticket = self.disk().log.write(write);
        self.wait(|disk| disk.log.synced() >= ticket)?;
        self.shared.allowed.lock().unwrap().logs = vec![Arc::new(self.log.clone())];
        Ok(())
    }

    fn checkpoint(&mut self, changes: usize, meanwhile: impl Fn(&mut Self) -> Outcome) -> Outcome {
        for _ in 0..changes {
            let (key, value) = self.random_pair();
            self.change(key, value);
        }
        self.begin();
        let ticket = self.disk().table.checkpoint();
        meanwhile(self)?;
        self.wait(|disk| disk.table.synced() >= ticket)
    }

    fn change(&mut self, key: Bytes, value: Bytes) {
        if self.random.random_ratio(1, 4) {
            self.disk().table.delete(&key);
            self.table.remove(&key);
        } else {
            self.disk().table.put(&key, value.to_vec());
            self.table.insert(key, value);
        }
    }

    fn replace_table(&mut self) -> Outcome {
        for _attempt in 0..2 {
            self.disk().table.begin_replacement();
            self.table = (0..12).map(|_| self.random_pair()).collect();
            let pairs: Vec<_> = self.table.clone().into_iter().collect();
            for page in pairs.chunks(6) {
                let changes = page.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
                self.disk().table.extend_replacement(changes.collect());
                self.wait(|disk| {
                    disk.table.synced();
                    disk.table.unsynced_bytes() == 0
                })?;
            }
        }
        self.begin();
        let ticket = self.disk().table.finish_replacement();
        self.wait(|disk| disk.table.synced() >= ticket)
    }

    /// From now on, a restart may find the changes so far.
    fn begin(&self) {
        let mut allowed = self.shared.allowed.lock().unwrap();
        allowed.logs.push(Arc::new(self.log.clone()));
        allowed.tables.push(Arc::new(self.table.clone()));
    }

    /// From now on, a restart must find them.
    fn acknowledge(&self) -> Outcome {
        let (log, table) = (Arc::new(self.log.clone()), Arc::new(self.table.clone()));
        *self.shared.allowed.lock().unwrap() = Allowed { logs: vec![log], tables: vec![table] };
        self.shared.failure().map_or(Ok(()), Err)
    }

    fn wait(&mut self, is_done: impl Fn(&mut Disk) -> bool) -> Outcome {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !is_done(self.disk()) {
            self.shared.failure().map_or(Ok(()), Err)?;
            assert!(
                Instant::now() < deadline,
                "the disk neither progressed nor reported a failure"
            );
            thread::park_timeout(Duration::from_millis(1));
        }
        Ok(())
    }

    fn disk(&mut self) -> &mut Disk {
        self.disk.as_mut().unwrap()
    }

    /// The value is empty, small, about a page, or of several pages.
    fn random_pair(&mut self) -> (Bytes, Bytes) {
        let key = vec![b'k', self.random.random_range(0..KEY_COUNT)];
        let bytes = [0, 30, 30, 300, 1000, 3000, 10_000][self.random.random_range(0..7)];
        (key.into(), self.random_bytes(bytes))
    }

    fn random_bytes(&mut self, count: usize) -> Bytes {
        let mut bytes = vec![0; count];
        self.random.fill(&mut bytes[..]);
        bytes.into()
    }
}
