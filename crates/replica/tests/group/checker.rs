//! What must hold of a group at every instant, whatever has happened to it.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::{Position, Replica};
use huddle_store::{LogEntry, Table};
use huddle_wire::word::Word;
use huddle_wire::{KeyHash, ServerId};

const DIGEST_KEY: &[u8] = b"digest";
/// A short command that changes a large value.
pub const LARGE_CHANGE: &[u8] = b"large";
pub const LARGE_VALUE_BYTES: usize = 1000;
/// These must show as lost writes. A pair of words would always end the run sooner.
const LOSING_BUGS: [Bug; 4] = [
    Bug::AcknowledgeBeforeSync,
    Bug::CountHeldAsSynced,
    Bug::VoteFromOldDisk,
    Bug::CountExcludedReplica,
];

/// The one history that all replicas must agree on.
#[derive(Default)]
pub struct Checker {
    /// Every entry that has been applied anywhere.
    history: Vec<LogEntry>,
    leaders: BTreeMap<u64, ServerId>,
}

impl Checker {
    pub fn is_applied(&self, position: Position) -> bool {
        self.history
            .get(position.index as usize - 1)
            .is_some_and(|entry| entry.term == position.term)
    }

    pub fn applied(&self) -> u64 {
        self.history.len() as u64
    }

    pub fn last_applied(&self) -> Position {
        let position = |entry: &LogEntry| Position { term: entry.term, index: entry.index };
        self.history.last().map(position).unwrap_or_default()
    }

    pub fn highest_led_term(&self) -> u64 {
        self.leaders.last_key_value().map_or(0, |(term, _)| *term)
    }

    pub fn note_applied(&mut self, entry: &LogEntry) {
        match self.history.get(entry.index as usize - 1) {
            Some(earlier) => assert_eq!(earlier, entry, "lost write: another entry took its index"),
            None => self.history.push(entry.clone()),
        }
        assert!(entry.index <= self.applied(), "entries were applied out of order");
    }

    /// A recovery goes on from this replica, which may lack writes.
    pub fn give_up_all_but(&mut self, replica: &Replica) {
        let applied = replica.applied() as usize;
        let pending = self.history[applied..].iter().zip(replica.unapplied(0));
        self.history.truncate(applied + pending.take_while(|(own, its)| own == its).count());
    }

    pub fn check_table(&self, replica: &Replica) {
        let mut expected = huddle_store::memory_disk::MemoryDisk::new().open().table;
        self.history[..replica.applied() as usize]
            .iter()
            .for_each(|entry| apply(&mut *expected, entry));
        assert_eq!(pairs(replica.table()), pairs(&*expected), "a table doesn't match the history");
    }

    /// Whether a replica has the history through `index`, in its table or as pending entries.
    pub fn holds(&self, replica: &Replica, index: u64) -> bool {
        let unseen = &self.history[replica.applied().min(index) as usize..index as usize];
        let mut pending = replica.unapplied(0);
        unseen.iter().all(|entry| pending.next() == Some(entry))
    }

    pub fn check_replica(&mut self, id: ServerId, replica: &Replica, now: Time) {
        if replica.leads() {
            let first = *self.leaders.entry(replica.term()).or_insert(id);
            assert_eq!(first, id, "two leaders in one term");
        }
        if replica.leads() && replica.may_read(now) {
            let knows_all = replica.applied() == self.applied();
            assert!(knows_all, "stale read: leader {id} has a lease, but misses an applied entry");
        }
    }

    /// An answer may cover only the table, or a follower's whole log.
    pub fn check_pair(&self, answerer: &Replica, witness: &Replica) {
        if LOSING_BUGS.into_iter().any(planted::is_on) {
            return;
        }
        let (word, witness) = (answerer.word(), witness.word());
        let stands = |covers| witness.bears_out(&Word { covers, ..word }, [].into_iter());
        let is_right = (!stands(word.covers) || answerer.applied() >= self.applied())
            && (word.leads || !stands(answerer.last()) || self.holds(answerer, self.applied()));
        assert!(is_right, "stale read: {witness:?} bears out {word:?}");
    }
}

/// The state machine: each entry sets or deletes one of 256 keys, and is chained into a digest.
pub fn apply(table: &mut dyn Table, entry: &LogEntry) {
    let chained = [&table.get(DIGEST_KEY).unwrap_or_default()[..], &entry.command].concat();
    let digest = KeyHash::of(&chained).0;
    table.put(DIGEST_KEY, digest.to_le_bytes().to_vec());
    let key = [b'k', digest as u8];
    match digest >> 8 & 3 {
        0 => table.delete(&key),
        _ if entry.command == LARGE_CHANGE => {
            table.put(&key, digest.to_le_bytes().repeat(LARGE_VALUE_BYTES / 8))
        }
        _ => table.put(&key, entry.command.to_vec()),
    }
}

fn pairs(table: &dyn Table) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut pairs = Vec::new();
    table.scan(&[1], &mut |key, value| {
        pairs.push((key.to_vec(), value.to_vec()));
        true
    });
    pairs
}
