//! The two histories in which an older group can't know that it is older, and goes on:
//!
//! - An old disk, an emptied former member and a third that never heard are the coordinator, and no
//!   server that they can ask knows better.
//! - Two old disks meet the empty one of a successor, which has the third's seat.
//!
//! `journal/rolled-back-disks.md` shows that each looks like a history in which the group must serve. The
//! run's answers prove nothing from then on. What is still checked is the end: once everybody is
//! heard, the older group has stopped, and every sound copy is as it was.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_base::probe;
use huddle_replica::Replica;
use huddle_store::LogEntry;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{Group, Map, Seats};

use crate::checks::entries::replicas;
use crate::checks::survival::{answer_in, groups, holders, replica_message};
use crate::checks::{Checked, Promise, ensure};
use crate::world::{Micros, SECOND, World};

/// Long enough for every server to start, be heard, and learn of every other.
const STOPS_WITHIN: Micros = 15 * SECOND;

/// What it takes to recognise a revival, and the one that has happened.
#[derive(Default)]
pub(super) struct Revivals {
    started_at: BTreeMap<usize, Micros>,
    /// Who has been answered by whom since it started.
    answered: BTreeSet<(usize, Group, usize)>,
    /// When each server last ran with a map that has each generation of the coordinator's seats.
    believed_at: BTreeMap<(usize, u64), Micros>,
    happened: Option<Revival>,
}

struct Revival {
    /// The latest map of the true history.
    map: Arc<Map>,
    /// The disks that had their group's last applied command, with that command.
    sound_copies: Vec<(usize, Group, LogEntry)>,
    /// The replicas that have taken an entry from a leader of an older group, and its term.
    forked: BTreeMap<(usize, Group), u64>,
    /// Those that have ever had such an entry on disk.
    saved_forks: BTreeSet<(usize, Group)>,
    /// The groups whose older self lacked an applied command. Another has lost nothing.
    lacking: BTreeSet<Group>,
}

impl World {
    pub fn has_revival(&self) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.revivals.happened.is_some())
    }

    pub fn note_start_for_revivals(&mut self, machine: usize) {
        if let Some(wide) = &mut self.wide {
            wide.revivals.started_at.insert(machine, self.now);
            wide.revivals.answered.retain(|&(asker, ..)| asker != machine);
        }
        self.forget_unsaved_forks(machine);
    }

    /// A crash has taken all that the machine had from an older group, so its disk is merely old.
    fn forget_unsaved_forks(&mut self, machine: usize) {
        self.note_saved_forks(machine);
        if let Some(revival) = self.wide.as_mut().and_then(|it| it.revivals.happened.as_mut()) {
            revival.forked.retain(|key, _| key.0 != machine || revival.saved_forks.contains(key));
        }
    }

    fn note_saved_forks(&mut self, machine: usize) {
        let Some(revival) = self.wide.as_mut().and_then(|it| it.revivals.happened.as_mut()) else {
            return;
        };
        let folder = self.servers[machine].folder.borrow();
        let last_term = |group| Some(folder.disks.get(&group)?.image().log().entries.last()?.term);
        for (&key, &term) in revival.forked.iter().filter(|it| it.0.0 == machine) {
            if !revival.saved_forks.contains(&key) && last_term(key.1).is_none_or(|it| it >= term) {
                revival.saved_forks.insert(key);
            }
        }
    }

    /// Notes a message that is about to reach a machine.
    pub fn note_message_for_revivals(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let Some((group, message)) = replica_message(message).filter(|_| self.wide.is_some())
        else {
            return;
        };
        let asker = self.replica(to, group).map(Replica::incarnation);
        let Some((incarnation, status)) = answer_in(message) else { return };
        self.note_answer(from, group, status);
        if asker == Some(incarnation) {
            self.wide_mut().revivals.answered.insert((to, group, from));
        }
    }

    /// Looks at a machine that has just worked, before it is checked.
    pub fn watch_for_revival(&mut self, machine: usize) {
        let (Some(node), Some(wide)) = (&self.servers[machine].node, &mut self.wide) else {
            return;
        };
        if let Some(map) = node.map() {
            wide.revivals.believed_at.insert((machine, map.coordinator.generation), self.now);
        }
        let (mut led, mut lacking) = (Vec::new(), Vec::new());
        let mut is_revived = false;
        for (group, replica) in replicas(node).filter(|(_, it)| it.joined()) {
            let has_two_old_disks = self.goes_on_with_two_old_disks(machine, group, replica);
            is_revived |= has_two_old_disks
                || (group == Group::Coordinator && self.could_not_know(replica.seats()));
            let is_older = has_two_old_disks || self.is_outlived(group, replica.seats());
            let took_entry = replica.leader().is_some() && replica.last().term == replica.term();
            // A log may be as long, and end with entries that were replaced.
            let lacks_command = (self.wide().entries.last(group))
                .is_some_and(|it| replica.last_index() < it.index || replica.last().term < it.term);
            lacking.extend((is_older && lacks_command).then_some(group));
            led.extend((is_older && took_entry).then_some(((machine, group), replica.term())));
        }
        if is_revived && !self.has_revival() {
            self.begin_revival();
        }
        if let Some(revival) = &mut self.wide_mut().revivals.happened {
            for (replica, term) in led {
                revival.forked.entry(replica).or_insert(term);
            }
            revival.lacking.extend(lacking);
        }
        self.note_saved_forks(machine);
    }

    /// Whether these seats of the coordinator are outlived, and none of their holders can tell.
    fn could_not_know(&self, seats: Seats) -> bool {
        let (group, revivals) = (Group::Coordinator, &self.wide().revivals);
        let has_outsider_to_trust = |emptied: usize| {
            let Some(map) = self.servers[emptied].node.as_ref().and_then(|it| it.map()) else {
                return false;
            };
            let mut outsiders =
                map.servers.iter().filter(|it| !seats.servers.contains(&it.id)).peekable();
            let is_as_ignorant = |outsider: usize| {
                let believed_at = revivals.believed_at.get(&(outsider, seats.generation));
                believed_at >= revivals.started_at.get(&emptied)
            };
            outsiders.peek().is_none() || outsiders.any(|it| is_as_ignorant(it.id.0 as usize))
        };
        let holders = holders(seats);
        self.is_outlived(group, seats)
            && holders
                .iter()
                .any(|&it| self.was_emptied_without_seat(it, group) && has_outsider_to_trust(it))
            && holders.iter().any(|&it| self.went_bad(it, group))
    }

    /// Whether it was restored together with its partner, and the third's seat has moved unheard.
    fn goes_on_with_two_old_disks(&self, machine: usize, group: Group, replica: &Replica) -> bool {
        let Some(third) = self.third_beside_two_old_disks(machine, group) else { return false };
        !holders(replica.seats()).contains(&third)
            && !self.wide().revivals.answered.contains(&(machine, group, third))
    }

    fn begin_revival(&mut self) {
        probe::hit("sim: an older group couldn't know, and went on");
        self.note(format_args!("an older group goes on"));
        let map = self.newest_map().expect("a group has started");
        let copies = groups(&map).flat_map(|(group, seats)| holders(seats).map(|it| (it, group)));
        let sound_copies = copies.filter_map(|(server, group)| {
            let last = self.wide().entries.last(group)?;
            (self.entry_on_disk(server, group, last.index)? == *last)
                .then(|| (server, group, last.clone()))
        });
        let revival = Revival {
            sound_copies: sound_copies.collect(),
            map,
            forked: BTreeMap::new(),
            saved_forks: BTreeSet::new(),
            lacking: BTreeSet::new(),
        };
        self.wide_mut().revivals.happened = Some(revival);
        (self.scenario.faults, self.scenario.move_crash_odds) = (Vec::new(), 0.0);
    }

    /// Takes the place of the recovery phase's checks.
    pub fn check_end_of_revival(&mut self) -> Checked {
        self.run_for(STOPS_WITHIN)?;
        let revival = self.wide().revivals.happened.as_ref().expect("there was one");
        for (server, group, entry) in &revival.sound_copies {
            let is_kept = self
                .replica(*server, *group)
                .is_some_and(|it| it.last_index() >= entry.index)
                && self.entry_on_disk(*server, *group, entry.index).is_none_or(|it| it == *entry);
            let is_kept_without_seat = self.replica(*server, *group).is_none()
                && self.entry_on_disk(*server, *group, entry.index).as_ref() == Some(entry);
            let has_left = self.has_left_for_a_sound_reason(*server, *group, &revival.map);
            ensure(is_kept || is_kept_without_seat || has_left, Promise::Durable, || {
                format!("server {server} gave up its sound copy of {group:?} beside an older group")
            })?;
        }
        let mut forked = revival.forked.keys().filter(|(_, group)| revival.lacking.contains(group));
        forked.try_for_each(|&(server, group)| {
            ensure(self.replica(server, group).is_none_or(|it| !it.joined()), Promise::ComingBack, || {
                format!("server {server} still takes part in {group:?}, after it followed an older group")
            })
        })
    }

    /// Whether the true coordinator has given the server's seat away since.
    fn has_left_for_a_sound_reason(&self, server: usize, group: Group, before: &Map) -> bool {
        let revival = self.wide().revivals.happened.as_ref().expect("there was one");
        let hosts =
            self.nodes().filter(|(it, _)| !revival.forked.contains_key(&(*it, Group::Coordinator)));
        let maps = hosts.filter_map(|(_, node)| node.coordinator()?.map());
        let latest = maps.filter(|it| it.version > before.version).max_by_key(|it| it.version);
        latest.is_some_and(|map| map.seats(group).is_none_or(|it| !holders(it).contains(&server)))
    }

    pub(super) fn entry_on_disk(
        &self,
        server: usize,
        group: Group,
        index: u64,
    ) -> Option<LogEntry> {
        let image = self.servers[server].folder.borrow().disks.get(&group)?.image();
        image.log().entries.iter().find(|entry| entry.index == index).cloned()
    }
}
