//! A client's command: a row with its words, and the steps that it splits into.

use bytes::Bytes;
use huddle_wire::keyspace::Database;
use huddle_wire::limits::KEY_BYTES_MAX;
use huddle_wire::step::{Action, Call, Step, WORD_OVERHEAD_BYTES};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::dump::record_call;
use crate::error::{Error, Limit};
use crate::limits::COMMAND_KEYS_MAX;
use crate::row::{Fold, KeyPlaces, Row, Run};
use crate::table::find;
use crate::words::{is, unknown_subcommand};

/// A command whose keys have been found. Its other words are checked when it runs.
#[derive(Clone, Debug)]
pub struct Command {
    row: &'static Row,
    database: Database,
    keys: SmallVec<[Bytes; 1]>,
    words: Vec<Bytes>,
}

/// How the replies of a command's steps become its reply.
#[derive(Clone, Debug)]
pub struct Combine(pub(crate) Combining);

#[derive(Clone, Debug)]
pub(crate) enum Combining {
    Folding(Fold),
    /// Each reply is a whole item, and the command runs on them.
    Running(Box<Command>),
}

impl Combine {
    /// It is that of the last step.
    pub const LAST: Self = Self(Combining::Folding(Fold::Last));
}

impl Command {
    /// `words` are those after the name. The error is the command's reply.
    pub fn new(row: &'static Row, database: Database, words: Vec<Bytes>) -> Result<Self, Error> {
        if !row.takes(words.len() + 1) || row.keys == KeyPlaces::Alternate && words.len() % 2 == 1 {
            return Err(Error::wrong_arity(row.name));
        }
        if row.keys == KeyPlaces::Second && (words.len() < 2 || !is(&words[0], "usage")) {
            return Err(unknown_subcommand(&row.name.to_ascii_uppercase(), &words[0]));
        }
        let target = row.target.map_or(Ok(database), |target| target(database, &words))?;
        if let Some(check) = row.check {
            check(row.name, &words[usize::from(row.keys == KeyPlaces::FirstAndCounted)..])?;
        }
        let places = row.keys.among(&words);
        let count = places.len();
        if count > COMMAND_KEYS_MAX {
            return Err(Limit::KeyCount.into());
        }
        let mut keys = SmallVec::with_capacity(count);
        for mut key in places.map(|place| words[place].clone()) {
            if key.len() > KEY_BYTES_MAX {
                return Err(Limit::Key.into());
            }
            if keys.len() + 1 == count { target } else { database }.qualify(&mut key);
            keys.push(key);
        }
        Ok(Self { row, database, keys, words })
    }

    /// What kind of command it is.
    pub fn row(&self) -> &'static Row {
        self.row
    }

    /// Its qualified keys, in order. One may be there twice.
    pub fn keys(&self) -> &[Bytes] {
        &self.keys
    }

    /// Its words after the name, as the client wrote them.
    pub fn words(&self) -> &[Bytes] {
        &self.words
    }

    /// About what its steps count toward the size of a request.
    pub fn size_bytes(&self) -> usize {
        let word_bytes = self.words.iter().map(|word| WORD_OVERHEAD_BYTES + word.len());
        word_bytes.sum::<usize>() + self.keys.len() * 3 * WORD_OVERHEAD_BYTES
    }

    /// One step for each key, and how their replies combine. Its row must not run beside the gateway.
    pub fn into_steps(mut self) -> (Vec<Step>, Combine) {
        let Run::InCells { number, fold, .. } = self.row.run else {
            assert!(!self.row.runs_beside(), "{} has no steps", self.row.name);
            let step = |key: &Bytes| Step { key: key.clone(), action: Action::Call(record_call()) };
            return (
                self.keys.iter().map(step).collect(),
                Combine(Combining::Running(self.into())),
            );
        };
        // Most commands have one key, and their one step takes over their words.
        if self.row.keys == KeyPlaces::First {
            self.words.remove(0);
            let action = Action::Call(Call { command: number, words: self.words });
            return (
                vec![Step { key: self.keys.remove(0), action }],
                Combine(Combining::Folding(fold)),
            );
        }
        let step = |(position, key): (usize, &Bytes)| {
            let call = Call { command: number, words: self.step_words(position).to_vec() };
            Step { key: key.clone(), action: Action::Call(call) }
        };
        (self.keys.iter().enumerate().map(step).collect(), Combine(Combining::Folding(fold)))
    }

    /// The words of the step on the key at `position`.
    pub(crate) fn step_words(&self, position: usize) -> &[Bytes] {
        match self.row.keys {
            KeyPlaces::First => &self.words[1..],
            KeyPlaces::Second | KeyPlaces::FirstTwo => &self.words[2..],

            KeyPlaces::Alternate => &self.words[2 * position + 1..][..1],
            _ => &[],
        }
    }
}

impl Serialize for Command {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.row.name, self.database, &self.words).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Command {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, database, words): (Bytes, _, _) = Deserialize::deserialize(deserializer)?;
        let row = find(&name).ok_or_else(|| de::Error::custom("there is no such command"))?;
        Self::new(row, database, words).map_err(de::Error::custom)
    }
}
