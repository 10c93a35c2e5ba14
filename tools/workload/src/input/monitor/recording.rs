//! The commands of one or more captures, sorted by connection, before any are joined into queries.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::ops::Range;

use huddle_wire::limits::KEY_BYTES_MAX;
use huddle_wire::redis_cluster::redis_slot;
use indexmap::{IndexMap, IndexSet};

use super::effect::{Effect, effect};
use super::line::{Command, parse};
use crate::Item;
use crate::input::builder::Builder;
use crate::input::{LineError, TraceError, printable};

/// One command that reads.
pub struct Read {
    pub micros: i64,
    /// Its keys, among its connection's items.
    pub items: Range<usize>,
    /// Whether it is in one `MULTI` with the read before it.
    pub continues_transaction: bool,
}

/// One client's connection to one node.
#[derive(Default)]
pub struct Connection {
    pub node: usize,
    pub host: usize,
    pub reads: Vec<Read>,
    pub items: Vec<Item>,
    pub writes: Vec<(i64, Item)>,
    transaction: Option<Transaction>,
}

#[derive(Default)]
struct Transaction {
    has_read: bool,
}

/// What all the captures hold. Each capture is of one *node*.
#[derive(Default)]
pub struct Recording {
    pub builder: Builder,
    pub nodes: usize,
    pub hosts: IndexSet<String>,
    pub connections: IndexMap<(usize, String), Connection>,
    /// Each item's slot in Redis Cluster.
    pub slots: Vec<u16>,
    /// Whether some command read keys of several slots, which Redis Cluster refuses.
    pub has_read_across_slots: bool,
    pub commands: usize,
    pub lacking: BTreeMap<String, usize>,
}

impl Recording {
    pub fn add_node(&mut self, input: impl BufRead) -> Result<(), TraceError> {
        let commands_before = self.commands;
        let mut lines = input.split(b'\n').zip(1..).peekable();
        while let Some((text, line)) = lines.next() {
            let text = text?;
            let text = text.trim_ascii();
            let outcome = match parse(text) {
                Some(command) => self.add(&command),
                // Before the first command comes `OK`, and perhaps a warning. A capture is ended by
                // interrupting it, which may cut its last line.
                None if text.is_empty() || text == b"OK" || lines.peek().is_none() => Ok(()),
                None if self.commands == commands_before => Ok(()),
                None => Err(LineError::NotMonitor(printable(text))),
            };
            outcome.map_err(|problem| TraceError::Line { line, problem })?;
        }
        self.nodes += 1;
        Ok(())
    }

    fn add(&mut self, command: &Command) -> Result<(), LineError> {
        let is_scripted = command.client == "lua";
        self.commands += usize::from(!is_scripted);
        match effect(command) {
            Effect::Lacking(name) if is_scripted => self.lack(format!("{name} in a script")),
            Effect::Lacking(name) => self.lack(name),
            _ if is_scripted => {}
            Effect::Reads(keys) => self.add_read(command, keys)?,
            Effect::Writes(keys) => self.add_writes(command, &keys)?,
            Effect::Begins => self.connection(command).transaction = Some(Transaction::default()),
            Effect::Ends => self.connection(command).transaction = None,
            Effect::Nothing => {}
        }
        Ok(())
    }

    fn add_read(&mut self, command: &Command, keys: &[Vec<u8>]) -> Result<(), LineError> {
        let items = self.items(command, keys.iter())?;
        let mut slots = items.iter().map(|&item| self.slots[item as usize]);
        let Some(first_slot) = slots.next() else { return Ok(()) };
        self.has_read_across_slots |= slots.any(|slot| slot != first_slot);
        let connection = self.connection(command);
        let has_read = |it: &mut Transaction| std::mem::replace(&mut it.has_read, true);
        let start = connection.items.len();
        connection.items.extend(items);
        // A clock may be set back.
        let earliest = connection.reads.last().map_or(0, |read| read.micros);
        connection.reads.push(Read {
            micros: command.micros.max(earliest),
            items: start..connection.items.len(),
            continues_transaction: connection.transaction.as_mut().is_some_and(has_read),
        });
        Ok(())
    }

    fn add_writes(&mut self, command: &Command, keys: &[&Vec<u8>]) -> Result<(), LineError> {
        let items = self.items(command, keys.iter().copied())?;
        let connection = self.connection(command);
        connection.writes.extend(items.into_iter().map(|item| (command.micros, item)));
        Ok(())
    }

    fn items<'a>(
        &mut self,
        command: &Command,
        keys: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<Vec<Item>, LineError> {
        let mut items = Vec::new();
        for key in keys {
            let name = match command.database {
                "0" => key,
                other => &[b"db", other.as_bytes(), b":", key].concat(),
            };
            if key.len() > KEY_BYTES_MAX {
                self.lack(format!("uses of keys over {KEY_BYTES_MAX} bytes"));
                continue;
            }
            let item = self.builder.item(&name[..name.len().min(KEY_BYTES_MAX)])?;
            if item as usize == self.slots.len() {
                self.slots.push(redis_slot(key));
            }
            items.push(item);
        }
        Ok(items)
    }

    fn connection(&mut self, command: &Command) -> &mut Connection {
        self.connections.entry((self.nodes, command.client.into())).or_insert_with(|| {
            let host = command.client.rsplit_once(':').map_or(command.client, |(host, _)| host);
            let host = self.hosts.insert_full(host.into()).0;
            Connection { node: self.nodes, host, ..Connection::default() }
        })
    }

    fn lack(&mut self, name: String) {
        *self.lacking.entry(name).or_default() += 1;
    }
}

impl Connection {
    /// The items that these of its reads name.
    pub fn items_of(&self, reads: &Range<usize>) -> &[Item] {
        &self.items[self.reads[reads.start].items.start..self.reads[reads.end - 1].items.end]
    }
}
