//! The commands of one or more captures, sorted by connection, before any are joined into queries.

use std::io::BufRead;
use std::ops::Range;

use bytes::Bytes;
use huddle_redis::Judge;
use huddle_redis::table::{Action, Own, Spec};
use huddle_wire::limits::{COMMAND_KEYS_MAX, KEY_BYTES_MAX};
use huddle_wire::redis_cluster::redis_slot;
use indexmap::{IndexMap, IndexSet};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lacking::Lacking;
use super::line::{Command, parse};
use crate::Item;
use crate::input::builder::Builder;
use crate::input::{LineError, TraceError, printable};

/// What `MONITOR` shows for a user's name and password.
const REDACTED: &str = "(redacted)";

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
    judge: Judge,
    /// Whether its open transaction has read.
    has_read: bool,
    /// Where that transaction's reads begin among its items, and whether it has written.
    transaction: Option<(usize, bool)>,
}

/// A call of a script, whose own commands follow it in a capture.
struct Script {
    connection: usize,
    micros: i64,
    /// All that it has declared or touched.
    items: IndexSet<Item, FxBuildHasher>,
    /// Whether it has written, or depends on the time. Only leaders can then give it its items.
    needs_leaders: bool,
}

/// What all the captures hold. Each capture is of one *node*.
#[derive(Default)]
pub struct Recording {
    pub builder: Builder,
    pub nodes: usize,
    pub hosts: IndexSet<String>,
    pub connections: IndexMap<(usize, String), Connection, FxBuildHasher>,
    /// Each item's slot in Redis Cluster.
    pub slots: Vec<u16>,
    /// Whether some command read keys of several slots, which Redis Cluster refuses.
    pub has_read_across_slots: bool,
    /// How often each item has been read, and how many of those reads no copy could have answered.
    pub reads: FxHashMap<Item, [u32; 2]>,
    pub commands: usize,
    pub lacking: Lacking,
    scripts_judge: Judge,
    script: Option<Script>,
}

impl Recording {
    pub fn add_node(&mut self, mut input: impl BufRead) -> Result<(), TraceError> {
        let commands_before = self.commands;
        let mut buffer = Vec::new();
        for line in 1.. {
            buffer.clear();
            if input.read_until(b'\n', &mut buffer)? == 0 {
                break;
            }
            let text = buffer.trim_ascii();
            let outcome = match parse(text) {
                Some(command) => self.add(command),
                // Before the first command comes `OK`, and perhaps a warning. A capture is ended by
                // interrupting it, which may cut its last line.
                None if text.is_empty() || text == b"OK" || input.fill_buf()?.is_empty() => Ok(()),
                None if self.commands == commands_before => Ok(()),
                None => Err(LineError::NotMonitor(printable(text))),
            };
            outcome.map_err(|problem| TraceError::Line { line, problem })?;
        }
        self.end_script();
        self.nodes += 1;
        Ok(())
    }

    fn add(&mut self, mut command: Command) -> Result<(), LineError> {
        // A login that is hidden is taken to be right.
        if let Some(place) = command.arguments.iter().position(|word| word == REDACTED) {
            match Spec::find(&command.name).map(|spec| spec.action) {
                Some(Action::Own(Own::Auth)) => command.arguments.truncate(1),
                Some(Action::Own(Own::Hello)) => command.arguments.truncate(place.min(1)),
                _ => {}
            }
        }
        let (Command { database, name, arguments, .. }, spec) =
            (&command, Spec::find(&command.name));
        if command.client == "lua" {
            let refused = self.scripts_judge.judge_call(*database, spec, name, arguments);
            refused.into_iter().for_each(|it| self.lacking.add(it, true));
            return spec.map_or(Ok(()), |spec| self.add_call(spec, &command));
        }
        self.end_script();
        self.commands += 1;
        let index = self.connection(command.client);
        let Connection { judge, has_read, .. } = &mut self.connections[index];
        judge
            .judge(*database, spec, name, arguments)
            .into_iter()
            .for_each(|it| self.lacking.add(it, false));
        *has_read &= judge.is_queueing();
        self.follow_transaction(index);
        let Some(spec) = spec else { return Ok(()) };
        let Some(keys) = spec.keys_in(arguments).filter(|it| it.len() <= COMMAND_KEYS_MAX) else {
            return Ok(());
        };
        if let Action::Eval { .. } = spec.action {
            let (items, micros) =
                (self.items(*database, keys)?.into_iter().collect(), command.micros);
            self.script = Some(Script { connection: index, micros, items, needs_leaders: false });
        } else if spec.writes() {
            let items = self.items(*database, keys)?;
            self.add_writes(index, command.micros, &items);
        } else if matches!(spec.action, Action::Data(_) | Action::Own(Own::Fetch)) {
            let items = self.items(*database, keys)?;
            self.add_read(index, command.micros, items, tells_time(spec));
        }
        Ok(())
    }

    /// Takes a command of the script that is running.
    fn add_call(&mut self, spec: &Spec, call: &Command) -> Result<(), LineError> {
        let Some(mut script) = self.script.take() else { return Ok(()) };
        let items =
            self.items(call.database, spec.keys_in(&call.arguments).into_iter().flatten())?;
        if spec.writes() {
            self.add_writes(script.connection, call.micros, &items);
        }
        script.needs_leaders |= spec.writes() || tells_time(spec);
        script.items.extend(items);
        self.script = Some(script);
        Ok(())
    }

    /// As at a gateway, a script is a query, unless it only needs one key from its leader.
    fn end_script(&mut self) {
        if let Some(Script { connection, micros, items, needs_leaders }) = self.script.take()
            && (usize::from(needs_leaders) + 1..=COMMAND_KEYS_MAX).contains(&items.len())
        {
            self.add_read(connection, micros, items.into_iter().collect(), needs_leaders);
        }
    }

    /// Once a transaction that has written is over, its reads turn out to have needed leaders.
    fn follow_transaction(&mut self, connection: usize) {
        let Connection { judge, items, transaction, .. } = &mut self.connections[connection];
        if judge.is_queueing() {
            transaction.get_or_insert((items.len(), false));
        } else if let Some((start, true)) = transaction.take() {
            items[start..].iter().for_each(|&item| self.reads.entry(item).or_default()[1] += 1);
        }
    }

    fn add_writes(&mut self, connection: usize, micros: i64, items: &[Item]) {
        let Connection { writes, transaction, .. } = &mut self.connections[connection];
        writes.extend(items.iter().map(|&item| (micros, item)));
        transaction.iter_mut().for_each(|(_, has_written)| *has_written = true);
    }

    fn add_read(&mut self, connection: usize, micros: i64, items: Vec<Item>, needs_leaders: bool) {
        for &item in &items {
            let [all, at_leaders] = self.reads.entry(item).or_default();
            (*all, *at_leaders) = (*all + 1, *at_leaders + u32::from(needs_leaders));
        }
        let mut slots = items.iter().map(|&item| self.slots[item as usize]);
        let Some(first_slot) = slots.next() else { return };
        self.has_read_across_slots |= slots.any(|slot| slot != first_slot);
        let connection = &mut self.connections[connection];
        let start = connection.items.len();
        connection.items.extend(items);
        // A clock may be set back.
        let earliest = connection.reads.last().map_or(0, |read| read.micros);
        connection.reads.push(Read {
            micros: micros.max(earliest),
            items: start..connection.items.len(),
            continues_transaction: std::mem::replace(
                &mut connection.has_read,
                connection.judge.is_queueing(),
            ),
        });
    }

    /// Keys that a gateway would refuse are left out.
    fn items<'a>(
        &mut self,
        database: usize,
        keys: impl Iterator<Item = &'a Bytes>,
    ) -> Result<Vec<Item>, LineError> {
        let mut items = Vec::new();
        for key in keys.filter(|key| key.len() <= KEY_BYTES_MAX) {
            let name = match database {
                0 => &key[..],
                _ => &[format!("db{database}:").as_bytes(), key].concat(),
            };
            let item = self.builder.item(&name[..name.len().min(KEY_BYTES_MAX)])?;
            if item as usize == self.slots.len() {
                self.slots.push(redis_slot(key));
            }
            items.push(item);
        }
        Ok(items)
    }

    /// The place of this client's connection to the latest node.
    fn connection(&mut self, client: &str) -> usize {
        let entry = self.connections.entry((self.nodes, client.into()));
        let index = entry.index();
        entry.or_insert_with(|| {
            let host = client.rsplit_once(':').map_or(client, |(host, _)| host);
            let host = self.hosts.insert_full(host.into()).0;
            Connection { node: self.nodes, host, ..Connection::default() }
        });
        index
    }
}

fn tells_time(spec: &Spec) -> bool {
    matches!(spec.name, "ttl" | "pttl" | "time")
}

impl Connection {
    /// The items that these of its reads name.
    pub fn items_of(&self, reads: &Range<usize>) -> &[Item] {
        &self.items[self.reads[reads.start].items.start..self.reads[reads.end - 1].items.end]
    }
}
