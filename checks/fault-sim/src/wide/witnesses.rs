//! Whether two old disks could have known better. They are excused only if every witness that knew of
//! the third server's return was down, or a question or its answer was lost or late.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::probe;
use huddle_replica::Replica;
use huddle_wire::peer::PeerMessage;
use huddle_wire::replica::Milestone;
use huddle_wire::{Group, ServerId};

use crate::world::World;

/// A replica's machine, its group, and a witness.
type Pair = (usize, Group, usize);

/// All of it is since both machines of the pair last started.
#[derive(Default)]
pub(super) struct Witnesses {
    /// What the witness had saved when the replica's machine started.
    known: BTreeMap<Pair, Milestone>,
    questions_sent: BTreeSet<Pair>,
    /// A question has arrived, and no answer has been sent.
    unanswered: BTreeSet<Pair>,
    /// The latest that has reached the replica's machine.
    heard: BTreeMap<(usize, Group), Milestone>,
}

impl World {
    pub(super) fn note_start_for_witnesses(&mut self, machine: usize) {
        let mut known = Vec::new();
        for (witness, _) in self.nodes().filter(|it| it.0 != machine && !self.is_foreign(it.0)) {
            let folder = self.servers[witness].folder.borrow();
            let saved = folder.milestones.iter();
            known.extend(saved.map(|(&group, &milestone)| ((machine, group, witness), milestone)));
        }
        let Some(wide) = &mut self.wide else { return };
        let all = &mut wide.revivals.witnesses;
        let stays = |pair: &Pair| pair.0 != machine && pair.2 != machine;
        all.known.retain(|pair, _| stays(pair));
        all.questions_sent.retain(stays);
        all.unanswered.retain(stays);
        all.heard.retain(|&(asker, _), _| asker != machine);
        all.known.extend(known);
    }

    /// Notes a message before the network may lose it.
    pub fn note_milestone_sent(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let (Some(wide), &PeerMessage::Milestone { group, is_reply, .. }) =
            (&mut self.wide, message)
        else {
            return;
        };
        match is_reply {
            true => wide.revivals.witnesses.unanswered.remove(&(to, group, from)),
            false => wide.revivals.witnesses.questions_sent.insert((from, group, to)),
        };
    }

    pub(super) fn note_milestone_delivered(&mut self, from: usize, to: usize, it: &PeerMessage) {
        let (Some(wide), &PeerMessage::Milestone { group, milestone, is_reply }) =
            (&mut self.wide, it)
        else {
            return;
        };
        let all = &mut wide.revivals.witnesses;
        let is_running = self.servers[to].node.is_some();
        if is_reply && is_running {
            let heard = all.heard.entry((to, group)).or_default();
            *heard = heard.merge(milestone);
        } else if is_running && all.known.get(&(from, group, to)).is_some_and(|&it| it != milestone)
        {
            all.unanswered.insert((from, group, to));
        }
    }

    /// Whether a witness has told this replica of a later return of `third`, or would have.
    pub(super) fn has_witness(
        &self,
        machine: usize,
        group: Group,
        replica: &Replica,
        third: usize,
    ) -> bool {
        let Some(seat) = replica.seats().seat_of(ServerId(third as u32)) else { return false };
        let is_later = |it: &Milestone| {
            (it.overrides, it.readmissions[seat])
                > (replica.override_count(), replica.readmissions()[seat])
        };
        let all = &self.wide().revivals.witnesses;
        let map = self.servers[machine].node.as_ref().and_then(|it| it.map());
        let was_not_used = |pair: &Pair| {
            let is_listed = map.is_some_and(|it| it.server(ServerId(pair.2 as u32)).is_some());
            let is_up = self.servers[pair.2].node.is_some();
            let has_failed = !all.questions_sent.contains(pair) || all.unanswered.contains(pair);
            (pair.0, pair.1) == (machine, group) && is_listed && is_up && has_failed
        };
        let has_witness = all.heard.get(&(machine, group)).is_some_and(is_later)
            || all.known.iter().any(|(pair, it)| is_later(it) && was_not_used(pair));
        if has_witness {
            probe::hit("sim: two old disks went on, though a witness was up");
        }
        has_witness
    }
}
