//! What a query asks of one key beyond its string, and what it is told.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commit::Seen;
use crate::step::{Call, WORD_OVERHEAD_BYTES};

/// One question about one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ask {
    /// Its string.
    String,
    /// The reply of a command that only reads. Equal asks of one key are answered once.
    Call {
        /// The command.
        call: Call,
        /// Whether the reply depends on the time of day. Keys expire by their leader's clock.
        needs_leader: bool,
        /// For a command that chooses at random.
        seed: u64,
    },
    /// Its whole record, with its version and its leader's time of day.
    Record,
    /// Its whole record from any replica or copy. The version and the time that come with it mean nothing.
    Item,
}

/// The answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    /// A reply, as `huddle-commands` encodes it.
    Reply(Bytes),
    /// The record.
    Record(Box<Seen>),
}

impl Ask {
    /// Whether only the leader answers it.
    pub fn needs_leader(&self) -> bool {
        match self {
            Self::String | Self::Item => false,
            Self::Call { needs_leader, .. } => *needs_leader,
            Self::Record => true,
        }
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Call { call, seed: 0, .. } => WORD_OVERHEAD_BYTES + call.size_bytes(),
            Self::Call { call, .. } => 4 * WORD_OVERHEAD_BYTES + call.size_bytes(),
            Self::String | Self::Record | Self::Item => WORD_OVERHEAD_BYTES,
        }
    }
}

impl Told {
    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Reply(reply) => 2 * WORD_OVERHEAD_BYTES + reply.len(),
            Self::Record(seen) => size_of::<Seen>() + seen.stored.as_ref().map_or(0, Bytes::len),
        }
    }
}

/// What is asked of each key, in order. Keys that are asked the same, one after another, share their list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskLists {
    lists: Vec<Vec<Ask>>,
    /// Each key's place among those.
    places: Vec<u32>,
}

impl AskLists {
    /// Adds the next key's asks.
    #[inline]
    pub fn push(&mut self, asks: &[Ask]) {
        if self.lists.last().is_none_or(|last| last != asks) {
            self.lists.push(asks.to_vec());
        }
        self.places.push(self.lists.len() as u32 - 1);
    }

    /// A key that has none is read as a string.
    #[inline]
    pub fn of(&self, position: usize) -> &[Ask] {
        let list = self.places.get(position).and_then(|&place| self.lists.get(place as usize));
        list.map_or(&[], Vec::as_slice)
    }

    /// Whether no key has a list.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Every ask, at least once.
    pub fn all(&self) -> impl Iterator<Item = &Ask> {
        self.lists.iter().flatten()
    }

    /// What they would take if no list were shared. That bounds the work of answering them.
    pub fn size_bytes(&self) -> usize {
        let sizes = Vec::from_iter(
            self.lists.iter().map(|it| it.iter().map(Ask::size_bytes).sum::<usize>()),
        );
        let used: usize = self.places.iter().filter_map(|&place| sizes.get(place as usize)).sum();
        used.max(sizes.iter().sum())
    }
}

impl<'a> FromIterator<&'a [Ask]> for AskLists {
    fn from_iter<All: IntoIterator<Item = &'a [Ask]>>(all: All) -> Self {
        let mut lists = Self::default();
        all.into_iter().for_each(|asks| lists.push(asks));
        lists
    }
}
