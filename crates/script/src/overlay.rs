//! The keys of one run: which it has touched, and which of those it wasn't given.
//!
//! A run doesn't wait for a missing key, or a cell that is down would soon hold every runner. It takes
//! the key for absent, or gives it a stand-in, and goes on *guessing*, so that one more read can fetch all the
//! keys that a loop will touch. Nothing else of such a run is used. Where each key names the next, no guess helps, so
//! a few runs at a time may *scout*: they get each real record as its stand-in.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::{Seeded, SeededSet, UnixMillis};
use huddle_commands::limits::COMMAND_KEYS_MAX;
use huddle_commands::{Command, Error, Keys, Limit, Reply, TimeUse};
use huddle_wire::KeyHash;
use huddle_wire::step::Step;
use indexmap::IndexMap;

use crate::stand_ins::StandIns;
use crate::work::{Ending, Lacks, Work};

/// How many commands may run on guesses. Guessed: a script runs so many in a few hundredths of a second.
const GUESSED_COMMANDS_MAX: usize = 8192;
/// The most that a run's commands may be given to write, and add to items. Guessed.
const MADE_BYTES_MAX: usize = 64 << 20;
/// What a word takes in an item beside its bytes. Derived: a handle, an allocation, and a place.
const WORD_MEMORY_BYTES: usize = 64;

/// A scout says how far it has got after so many keys. Guessed: they take a small part of its time.
const SCOUTED_KEYS_PER_REPORT: usize = 512;

const GUESSED_ENOUGH: &str = "ERR the script has guessed enough";

/// Gives a key's record, or none if it is absent. The outer none ends the run.
pub(crate) type Scout<'a> = &'a dyn Fn(&Bytes) -> Option<Option<Bytes>>;

pub(crate) struct Overlay<'a> {
    pub keys: Keys,
    /// The place of the task that is running.
    pub task: usize,
    /// With the last task to touch each.
    touched: IndexMap<Bytes, usize, Seeded>,
    ties: BTreeSet<(usize, usize)>,
    /// As in [`Ran::uses`](crate::work::Ran::uses). None if there is only one task.
    pub uses: Option<Vec<(KeyHash, u32)>>,
    /// The run's own expiry when the first task had ended.
    first_expiry: Option<UnixMillis>,
    /// None until a key was missing.
    guessed_commands: Option<usize>,
    /// The keys that it wasn't given, and the tasks that came to those.
    missing: SeededSet<Bytes>,
    lacks: Lacks,
    stand_ins: Option<StandIns<'a>>,
    scout: Option<Scout<'a>>,
    made_bytes: usize,
    /// Is told how the run has ended if it never returns.
    pub if_never_ending: &'a dyn Fn(Ending),
}

impl<'a> Overlay<'a> {
    pub fn new(
        work: &'a Work,
        if_never_ending: &'a dyn Fn(Ending),
        scout: Option<Scout<'a>>,
    ) -> Self {
        let mut keys = Keys::new(work.time, work.seed, usize::MAX);
        work.records.iter().for_each(|(key, stored)| keys.load(key.clone(), stored.clone()));
        keys.allow_only(work.task_bytes_max.or(Some(usize::MAX)));
        let touched = IndexMap::default();
        let stand_ins = work.uses_stand_ins.then(|| StandIns::new(&work.records));
        Self {
            keys,
            task: 0,
            touched,
            ties: BTreeSet::new(),
            uses: (work.tasks.len() > 1).then(Vec::new),
            first_expiry: None,
            stand_ins,
            scout,
            guessed_commands: None,
            missing: SeededSet::default(),
            lacks: Lacks::new(),
            made_bytes: 0,
            if_never_ending,
        }
    }

    pub fn begin_task(&mut self, place: usize) {
        self.task = place;
        if place == 1 {
            self.first_expiry = self.keys.own_expiry();
        }
    }

    /// After an error the run is over.
    pub fn execute(&mut self, command: &Command) -> Result<Reply, Error> {
        command.keys().iter().for_each(|key| self.touch(key));
        if self.touched.len() > COMMAND_KEYS_MAX && !self.is_guessing() {
            return Err(Limit::KeyCount.into());
        }
        self.note_lack(command);
        if !command.keys().iter().all(|key| self.keys.is_loaded(key)) {
            if !self.is_guessing() {
                (self.if_never_ending)(self.wants());
                self.guessed_commands = Some(0);
            }
            for key in command.keys() {
                if self.keys.is_loaded(key) {
                    continue;
                }
                let record = self.stand_in(command, key).ok_or(GUESSED_ENOUGH)?;
                self.keys.load(key.clone(), record);
                self.missing.insert(key.clone());
                // A guess that ends its runner has then still found half of its keys.
                if self.missing.len() > 1 && self.missing.len().is_power_of_two() {
                    (self.if_never_ending)(self.wants());
                }
            }
        }
        if !self.is_guessing()
            && let Some(stand_ins) = &mut self.stand_ins
        {
            command.keys().iter().for_each(|key| stand_ins.note(command.row().name, key));
        }
        self.guessed_commands = self.guessed_commands.map(|count| count + command.keys().len());
        let is_circling = self.stand_ins.as_mut().is_some_and(|it| it.is_circling(command.keys()));
        if is_circling || self.guessed_commands > Some(GUESSED_COMMANDS_MAX) {
            return Err(GUESSED_ENOUGH.into());
        }
        let item_bytes =
            |keys: &Keys| command.keys().iter().map(|key| keys.item_bytes(key)).sum::<usize>();
        let bytes_before = item_bytes(&self.keys);
        let reply = self.keys.execute(command)?;
        if command.row().writes {
            let word_bytes =
                command.words().iter().map(|word| WORD_MEMORY_BYTES + word.len()).sum();
            self.made_bytes += item_bytes(&self.keys).saturating_sub(bytes_before).max(word_bytes);
        }
        self.unless_too_much(reply)
    }

    fn note_lack(&mut self, command: &Command) {
        let is_missing = |key: &&Bytes| !self.keys.is_loaded(key) || self.missing.contains(*key);
        if self.lacks.last().is_none_or(|(task, _)| *task != self.task) {
            self.lacks
                .extend(command.keys().iter().find(is_missing).map(|it| (self.task, it.clone())));
        }
    }

    fn stand_in(&mut self, command: &Command, key: &Bytes) -> Option<Option<Bytes>> {
        let Some(scout) = self.scout else {
            return Some(
                self.stand_ins.as_mut().and_then(|it| it.record_for(command.row().name, key)),
            );
        };
        if self.touched.len().is_multiple_of(SCOUTED_KEYS_PER_REPORT) {
            (self.if_never_ending)(self.wants());
        }
        scout(key)
    }

    /// Like [`Self::execute`], for a step, whose key is always given.
    pub fn run(&mut self, step: &Step) -> Result<Reply, Error> {
        self.touch(&step.key);
        let bytes_before = self.keys.item_bytes(&step.key);
        let reply = Reply::decode(self.keys.run(step)?);
        let grown_bytes = self.keys.item_bytes(&step.key).saturating_sub(bytes_before);
        self.made_bytes += grown_bytes.max(step.size_bytes());
        self.unless_too_much(reply)
    }

    fn touch(&mut self, key: &Bytes) {
        let earlier = self.touched.insert(key.clone(), self.task);
        if earlier != Some(self.task) {
            self.ties.extend(earlier.map(|it| (it, self.task)));
            self.uses.iter_mut().for_each(|uses| uses.push((KeyHash::of(key), self.task as u32)));
        }
    }

    fn unless_too_much(&self, reply: Reply) -> Result<Reply, Error> {
        if self.made_bytes > MADE_BYTES_MAX {
            return Err(format!(
                "ERR the commands would write more than {} MiB",
                MADE_BYTES_MAX >> 20
            )
            .into());
        }
        Ok(reply)
    }

    pub fn is_guessing(&self) -> bool {
        self.guessed_commands.is_some()
    }

    pub fn wants(&self) -> Ending {
        let keys = self.touched.keys().take(COMMAND_KEYS_MAX).cloned().collect();
        let has_read_clock = self.keys.time_use() == TimeUse::Clock;
        Ending::Wants { keys, lacks: self.lacks.clone(), has_read_clock }
    }

    pub fn done(self, replies: Vec<Bytes>) -> Ending {
        let (time_use, touched) = (self.keys.time_use(), self.touched.into_iter().collect());
        let (own_expiry, steps) = (self.keys.own_expiry(), self.keys.into_steps());
        let (ties, is_expiry_shared) =
            (self.ties, self.task > 0 && own_expiry != self.first_expiry);
        Ending::Done { replies, steps, touched, ties, time_use, own_expiry, is_expiry_shared }
    }
}
