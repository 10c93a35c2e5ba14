//! Promises 1, 2 and 6, entry by entry: a command that a leader has applied is never replaced, and
//! a leader with a lease holds it, as does any replica that a witness would bear out.
//!
//! So a loss shows at once, even if no client happens to ask for the key. A leader's empty first
//! entry may be replaced: see `journal/seats.md`.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_node::Node;
use huddle_replica::Replica;
use huddle_store::LogEntry;
use huddle_wire::Group;
use huddle_wire::word::Word;

use super::{Checked, Promise, ensure};

#[derive(Default)]
pub(crate) struct Entries {
    /// Each group's applied commands, by index.
    applied: BTreeMap<Group, BTreeMap<u64, LogEntry>>,
    /// Each leader's term, and what it had yet to apply when it last worked.
    pending: BTreeMap<(usize, Group), (u64, Vec<LogEntry>)>,
    /// Each server's word when it last worked. It may give that at any later time, if it is paused.
    words: BTreeMap<Group, BTreeMap<usize, Word>>,
}

impl Entries {
    /// How many commands the group has applied.
    pub fn count(&self, group: Group) -> usize {
        self.applied.get(&group).map_or(0, BTreeMap::len)
    }

    /// The last of them.
    pub fn last(&self, group: Group) -> Option<&LogEntry> {
        self.applied.get(&group)?.values().next_back()
    }

    pub fn last_index(&self, group: Group) -> u64 {
        self.last(group).map_or(0, |entry| entry.index)
    }

    /// The group goes on from an earlier state.
    pub fn forget(&mut self, group: Group) {
        self.applied.remove(&group);
        self.words.remove(&group);
        self.pending.retain(|key, _| key.1 != group);
    }

    /// Checks a server that has just worked, and its leases if its clock is given.
    pub(super) fn check(&mut self, server: usize, node: &Node, now: Option<Time>) -> Checked {
        // It may have given a seat up.
        self.words.values_mut().for_each(|words| _ = words.remove(&server));
        for (group, replica) in replicas(node) {
            let before = self.pending.remove(&(server, group));
            if replica.leader() == Some(node.as_sender().server) {
                let entries =
                    before.filter(|it| it.0 == replica.term()).into_iter().flat_map(|it| it.1);
                for entry in entries.take_while(|it| it.index <= replica.applied()) {
                    self.note_applied(server, group, entry)?;
                }
                let unapplied = replica.unapplied(0).cloned().collect();
                self.pending.insert((server, group), (replica.term(), unapplied));
            }
            let (held, needed) = (replica.last_index(), self.last_index(group));
            let (word, words) = (replica.word(), self.words.entry(group).or_default());
            let answer = Word { covers: replica.last(), ..word };
            words.insert(server, word);
            let may_read = || {
                word.leads && now.is_some_and(|now| replica.may_read(now))
                    || words.values().any(|it| it.bears_out(&answer, [].into_iter()))
            };
            ensure(held >= needed || !may_read(), Promise::Latest, || {
                format!("server {server} may read {group:?} with {held} entries, of {needed}")
            })?;
        }
        Ok(())
    }

    fn note_applied(&mut self, server: usize, group: Group, entry: LogEntry) -> Checked {
        let (applied, index) = (self.applied.entry(group).or_default(), entry.index);
        let is_same = |it: &LogEntry| it.term == entry.term && it.command == entry.command;
        ensure(applied.get(&index).is_none_or(is_same), Promise::Durable, || {
            format!("server {server} applied another entry {index} of {group:?}")
        })?;
        if !entry.command.is_empty() {
            applied.insert(index, entry);
        }
        Ok(())
    }
}

/// The replicas in which a server has a seat.
pub(crate) fn replicas(node: &Node) -> impl Iterator<Item = (Group, &Replica)> {
    let cell = node.cell().map(|cell| (Group::Cell(cell.id()), cell.replica()));
    cell.into_iter().chain(node.coordinator().map(|it| (Group::Coordinator, it.replica())))
}
