//! What is said of a command: its name, its number, its keys, and where and how it runs.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::keyspace::Database;
use huddle_wire::step::CommandNumber;

use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;

/// A command on one key. It gets the words but the name and the key, as many as the row allows.
pub(crate) type OnKey = fn(&mut Key<'_>, &[Bytes]) -> Replied;
/// A command on several keys. It gets their qualified names, and all its words but the name.
pub(crate) type OnKeys = fn(&mut Keys, &[Bytes], &[Bytes]) -> Replied;
/// Finds the database of a command's last key in its words, given the connection's.
pub(crate) type Target = fn(Database, &[Bytes]) -> Result<Database, Error>;

/// Checks a command's count of keys. It gets the command's name, and its words from that count on.
pub(crate) type Check = fn(&str, &[Bytes]) -> Result<(), Error>;

/// One data command.
#[derive(Debug)]
pub struct Row {
    /// In lower case.
    pub name: &'static str,
    /// As in Redis: the number of words with the name, or minus the least number.
    pub arity: i64,
    /// Whether it may change an item.
    pub writes: bool,
    /// Which words are keys.
    pub keys: KeyPlaces,
    pub(crate) run: Run,
    /// Whether, with these words, it depends on more of an item than its type and expiry.
    pub(crate) needs_value: fn(&[Bytes]) -> bool,
    /// Whether its reply depends on the time of day, so that only a leader may give it.
    pub(crate) needs_leader: bool,
    /// Whether, with these words, its reply and its item don't depend on what the key held at all.
    pub(crate) is_blind: fn(&[Bytes]) -> bool,
    /// Whether, with these words, it may give its item an expiry.
    pub(crate) sets_expiry: fn(&[Bytes]) -> bool,
    /// That expiry, if these words give it as a time of day.
    pub(crate) fixed_expiry: fn(&[Bytes]) -> Option<UnixMillis>,
    /// About the most that it adds to a string beside these words.
    pub(crate) padding_bytes: fn(&[Bytes]) -> usize,
    /// Whether, with these words, it needs only the right to read, though it counts as a write.
    pub(crate) only_looks: fn(&[Bytes]) -> bool,
    pub(crate) is_plain_read: bool,
    /// Whether it reads only a few pages for each word, beside those of what it removes.
    pub(crate) is_narrow: bool,
    /// Whether it only reads, and its reply depends on the seed.
    pub(crate) is_random: bool,
    pub(crate) target: Option<Target>,
    pub(crate) check: Option<Check>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Run {
    /// As one step for each key, in the cell that owns it.
    InCells { number: CommandNumber, function: OnKey, fold: Fold },
    /// On the whole items that one step for each key has read.
    Joint(OnKeys),
    /// Beside the gateway, on records that have been read.
    Beside(OnKeys),
}

/// Which of a command's words after its name are keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPlaces {
    /// The first.
    First,
    /// The one after a subcommand.
    Second,
    /// A source and a destination.
    FirstTwo,
    /// All of them.
    All,
    /// Every other one, each with its value after it.
    Alternate,
    /// As many as the first says, after it.
    Counted,
    /// A destination, and then as many as the second says.
    FirstAndCounted,
    /// All but the first.
    Rest,
}

/// How the replies of a command's steps become its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fold {
    /// It is that of the last step.
    Last,
    /// It is the list of them.
    Array,
    /// It is their sum.
    Sum,
}

impl Fold {
    /// Takes all of `replies`, one for each step. If a step failed, so does the command.
    pub fn apply(self, replies: impl Iterator<Item = Reply>) -> Reply {
        let start = match self {
            Self::Last => Reply::Null,
            Self::Array => Reply::Array(Vec::with_capacity(replies.size_hint().0)),
            Self::Sum => Reply::Integer(0),
        };
        replies.fold(start, |so_far, reply| match (self, so_far, reply) {
            (_, error @ Reply::Error(_), _) | (_, _, error @ Reply::Error(_)) => error,
            (Self::Array, Reply::Array(mut all), reply) => {
                all.push(reply);
                Reply::Array(all)
            }
            (Self::Sum, Reply::Integer(sum), Reply::Integer(more)) => {
                Reply::Integer(sum.saturating_add(more))
            }
            (_, _, reply) => reply,
        })
    }
}

impl KeyPlaces {
    /// The places of the keys among these words. A wrong count of keys names as many as there can be.
    pub fn among(self, words: &[Bytes]) -> impl ExactSizeIterator<Item = usize> + use<> {
        let count = words.len();
        let counted = |place: usize| {
            let said = words.get(place).and_then(|word| crate::words::number(word).ok());
            count.saturating_sub(place + 1).min(said.unwrap_or(0))
        };
        let places = match self {
            Self::First => (0..count.min(1)).step_by(1),
            Self::Second => (1..count.min(2)).step_by(1),
            Self::FirstTwo => (0..count.min(2)).step_by(1),
            Self::All => (0..count).step_by(1),
            Self::Alternate => (0..count).step_by(2),
            Self::Counted => (1..1 + counted(0)).step_by(1),
            Self::FirstAndCounted => (1..2 + counted(1)).step_by(1),
            Self::Rest => (1..count).step_by(1),
        };
        // The destination comes before the count.
        places.map(move |place| place - usize::from(self == Self::FirstAndCounted && place == 1))
    }
}

/// A command that only reads its first word's item.
pub(crate) const fn read(number: u16, name: &'static str, arity: i64, function: OnKey) -> Row {
    let run = Run::InCells { number: CommandNumber(number), function, fold: Fold::Last };
    Row::new(name, arity, false, KeyPlaces::First, run)
}

/// A command that may change its first word's item.
pub(crate) const fn write(number: u16, name: &'static str, arity: i64, function: OnKey) -> Row {
    Row { writes: true, ..read(number, name, arity, function) }
}

/// A command that writes, and whose effect on one key depends on another.
pub(crate) const fn beside(name: &'static str, arity: i64, keys: KeyPlaces, run: OnKeys) -> Row {
    Row::new(name, arity, true, keys, Run::Beside(run))
}

/// A command that only reads, and whose reply depends on all its items together.
pub(crate) const fn joint(name: &'static str, arity: i64, keys: KeyPlaces, run: OnKeys) -> Row {
    Row::new(name, arity, false, keys, Run::Joint(run))
}

impl Row {
    const fn new(name: &'static str, arity: i64, writes: bool, keys: KeyPlaces, run: Run) -> Self {
        let (needs_leader, is_plain_read, is_random, target) = (false, false, false, None);
        let (needs_value, is_blind) = (|_: &_| true, |_: &_| false);
        Self {
            name,
            arity,
            writes,
            keys,
            run,
            needs_value,
            needs_leader,
            is_blind,
            is_plain_read,
            is_random,
            target,
            check: None,
            sets_expiry: |_| false,
            fixed_expiry: |_| None,
            padding_bytes: |_| 0,
            only_looks: |_| false,
            is_narrow: false,
        }
    }

    pub(crate) const fn checked_by(self, check: Check) -> Self {
        Self { check: Some(check), ..self }
    }

    /// Its function runs on each of these keys.
    pub(crate) const fn on_each(mut self, keys: KeyPlaces, how: Fold) -> Self {
        if let Run::InCells { fold, .. } = &mut self.run {
            *fold = how;
        }
        Self { keys, ..self }
    }

    /// It never looks at an item's contents, so it never waits for the disk to read them.
    pub(crate) const fn on_head(self) -> Self {
        Self { needs_value: |_| false, ..self }
    }

    pub(crate) const fn narrow(self) -> Self {
        Self { is_narrow: true, ..self }
    }

    /// It gives its item an expiry.
    pub(crate) const fn expiring(self) -> Self {
        Self { sets_expiry: |_| true, ..self }
    }

    /// It overwrites its item without a look.
    pub(crate) const fn blind(self) -> Self {
        Self { is_blind: |_| true, ..self.on_head() }
    }

    /// Whether its user must have the right to write its keys. `words` are those after its name.
    pub fn needs_right_to_write(&self, words: &[Bytes]) -> bool {
        self.writes && !words.get(1..).is_some_and(self.only_looks)
    }

    /// Whether it may have `count` words, its name included.
    pub fn takes(&self, count: usize) -> bool {
        if self.arity < 0 { count as i64 >= -self.arity } else { count as i64 == self.arity }
    }

    /// Whether it only asks for the strings of its words, as a query does that has no commands. For a key
    /// of another type, one with [`KeyPlaces::First`] gives [`Error::WrongType`], and any other gives null.
    pub fn is_plain_read(&self) -> bool {
        self.is_plain_read
    }

    /// Whether it has no steps, and must be run by [`Keys::execute`] on records that have been read.
    pub fn runs_beside(&self) -> bool {
        matches!(self.run, Run::Beside(_))
    }

    /// What names it in a step.
    pub fn number(&self) -> Option<CommandNumber> {
        match self.run {
            Run::InCells { number, .. } => Some(number),
            Run::Joint(_) | Run::Beside(_) => None,
        }
    }

    /// Whether one of its steps may have `count` words.
    pub(crate) fn step_takes(&self, count: usize) -> bool {
        match self.keys {
            KeyPlaces::All => count == 0,
            KeyPlaces::Alternate => count == 1,
            KeyPlaces::Second => true,
            _ => self.takes(count + 2),
        }
    }
}
