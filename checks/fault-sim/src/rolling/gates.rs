//! The promises of a roll.
//!
//! - Until an order to finalize is taken, every folder opens in the earlier release.
//! - No format is active before every seated server has had it as its folder's.
//! - Until then, all that is sent or logged is within the earlier schema. A folder's format covers all in it.
//! - Replicas get the same results from an entry, whichever programs they are.
//! - A wave leaves two ready servers in each group.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::probe;
use huddle_schema::{ENTRY, PEER_MESSAGE, Schema};
use huddle_wire::generation::Generation;
use huddle_wire::peer::{Forwarded, Output, PeerMessage};
use huddle_wire::version::{WIRE_VERSION, split_stored};
use huddle_wire::{CellId, Group, RequestId, ServerId};

use super::{CONNECTION, NEXT};
use crate::checks::entries::replicas;
use crate::checks::{Checked, Promise, Violation, ensure};
use crate::world::{Micros, World};

#[derive(Default)]
pub(super) struct Gates {
    orders: u64,
    /// The orders to finalize that haven't been refused.
    finalizing: BTreeSet<RequestId>,
    /// The servers whose folders have had the next format.
    synced: BTreeSet<ServerId>,
    is_next_active: bool,
    /// The last entry that was checked, by its term and index.
    checked: BTreeMap<(usize, Group), (u64, u64)>,
    hashes: BTreeMap<(Generation, CellId, u64), u32>,
    /// When a heartbeat last arrived in which each said that it was ready.
    ready_at: BTreeMap<ServerId, Micros>,
}

impl Gates {
    pub fn new(founds_on_next: bool) -> Self {
        Self {
            finalizing: founds_on_next.then_some(RequestId(0)).into_iter().collect(),
            ..Self::default()
        }
    }

    pub fn note_order(&mut self, is_finalize: bool) -> RequestId {
        self.orders += 1;
        self.finalizing.extend(is_finalize.then_some(RequestId(self.orders)));
        RequestId(self.orders)
    }

    /// Says whether the order was to finalize.
    pub fn note_answer(&mut self, id: RequestId, is_refusal: bool) -> bool {
        if is_refusal { self.finalizing.remove(&id) } else { self.finalizing.contains(&id) }
    }

    pub fn is_latest(&self, id: RequestId) -> bool {
        id.0 == self.orders
    }

    pub fn may_be_finalized(&self) -> bool {
        !self.finalizing.is_empty()
    }
}

fn broken(server: usize, what: &str) -> impl FnOnce(String) -> Violation {
    move |problem| Violation::new(Promise::WayBack, format!("server {server} {what}: {problem}"))
}

impl World {
    /// Checks a server that has just worked, and what it is about to send.
    pub fn check_gates(&mut self, server: usize, outputs: &[Output]) -> Checked {
        if self.rolling.is_none() || self.is_foreign(server) {
            return Ok(());
        }
        self.check_formats(server)?;
        self.check_logs(server)?;
        let format = if self.rolling().gates.is_next_active { NEXT } else { WIRE_VERSION };
        for output in outputs {
            match output {
                Output::Peer(_, message) => {
                    let bytes = postcard::to_stdvec(message).expect("every message encodes");
                    let checked = Schema::of_this_build().check(PEER_MESSAGE, &bytes, format);
                    checked.map_err(broken(server, "sent too much"))?;
                }
                Output::Notice(CONNECTION, notice) => self.hear_for_roll(server, notice)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn check_formats(&mut self, server: usize) -> Checked {
        let (host, is_fault_phase) = (&self.servers[server], self.is_fault_phase);
        let (Some(node), Some(rolling)) = (&host.node, &mut self.rolling) else { return Ok(()) };
        let gates = &mut rolling.gates;
        if host.folder.borrow().format_version >= Some(NEXT) {
            gates.synced.insert(host.entry.id);
            ensure(gates.may_be_finalized(), Promise::WayBack, || {
                format!("server {server} has raised its folder without an order")
            })?;
        }
        // A server may have taken the map up while its coordinator shows none.
        let maps = [node.coordinator().and_then(|it| it.map()), node.map()];
        let map = maps.into_iter().flatten().find(|it| it.formats.active == NEXT);
        if let Some(map) = map.filter(|_| !std::mem::replace(&mut gates.is_next_active, true)) {
            is_fault_phase.then(|| probe::hit("sim: a format became active beside faults"));
            let late = map.seated().find(|it| !gates.synced.contains(it));
            ensure(late.is_none(), Promise::WayBack, || {
                format!("a format is active, though {late:?} can still go back")
            })?;
        }
        Ok(())
    }

    fn check_logs(&mut self, server: usize) -> Checked {
        let (host, has_revival) = (&self.servers[server], self.has_revival());
        let (Some(node), Some(rolling)) = (&host.node, &mut self.rolling) else { return Ok(()) };
        let gates = &mut rolling.gates;
        let folder = host.folder.borrow().format_version.unwrap_or(WIRE_VERSION);
        let format = if gates.is_next_active { folder } else { WIRE_VERSION };
        let within = |found| match found <= format {
            true => Ok(()),
            false => Err(format!("format {found} is beyond {format}")),
        };
        for (group, replica) in replicas(node) {
            let checked = gates.checked.entry((server, group)).or_default();
            for entry in replica.unapplied(0).filter(|it| !it.command.is_empty()) {
                if (entry.term, entry.index) > *checked {
                    *checked = (entry.term, entry.index);
                    let result = match group {
                        Group::Cell(_) => {
                            Schema::of_this_build().check(ENTRY, &entry.command, format)
                        }
                        Group::Coordinator => {
                            within(split_stored(&entry.command).expect("an entry").0)
                        }
                    };
                    result.map_err(broken(server, "logged too much"))?;
                }
            }
        }
        let Some(cell) = node.cell() else { return Ok(()) };
        within(cell.format()).map_err(broken(server, "applies by too high a format"))?;
        let Some(mark) = cell.marks().pop().filter(|_| cell.replica().joined() && !has_revival)
        else {
            return Ok(());
        };
        let place = (node.generation(), cell.id(), mark.index);
        ensure(
            *gates.hashes.entry(place).or_insert(mark.hash) == mark.hash,
            Promise::ComingBack,
            || format!("server {server} has another result than a peer at {place:?}"),
        )
    }

    /// Takes note of a message as it arrives.
    pub fn note_message_for_roll(&mut self, message: &PeerMessage) {
        let Some(rolling) = &mut self.rolling else { return };
        let heartbeat = match message {
            PeerMessage::Heartbeat(heartbeat) => heartbeat,
            PeerMessage::MadeUp(heartbeat) => &heartbeat.0,
            PeerMessage::Forwarded(forwarded) => match &**forwarded {
                Forwarded::Heartbeat(_, heartbeat) => heartbeat,
                _ => return,
            },
            _ => return,
        };
        if heartbeat.program.is_ready {
            rolling.gates.ready_at.insert(heartbeat.server.id, self.now);
        }
    }

    /// The coordinator's `leader` has just admitted the operator's wave.
    pub(super) fn check_admission(&mut self, leader: usize) -> Checked {
        let host = &self.servers[leader];
        let map = host.node.as_ref().and_then(|it| it.coordinator()?.map());
        let Some((map, rolling)) = map.zip(self.rolling.as_ref()) else { return Ok(()) };
        let Some((wave, asked_at)) = &rolling.wave else { return Ok(()) };
        // The same wave may have been asked for before the operator last gave up.
        let since = asked_at.saturating_sub(4 * crate::world::SECOND);
        let stays_ready = |server: &&ServerId| {
            wave.runs.iter().all(|it| it.server != **server)
                && (**server == host.entry.id || rolling.gates.ready_at.get(server) >= Some(&since))
        };
        let lacking = map.holders().find(|(_, servers)| {
            wave.runs.iter().any(|it| servers.contains(&it.server))
                && servers.iter().filter(stays_ready).count() < 2
        });
        ensure(lacking.is_none(), Promise::Survival, || format!("{wave:?} stops {lacking:?}"))
    }
}
