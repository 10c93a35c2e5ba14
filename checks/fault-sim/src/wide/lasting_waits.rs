//! The waits that `docs/promises.md` names and that last with every server up. The operator ends
//! one with a recovery.
//!
//! As in `checks::survival`, a wait is judged from what happened, and not from what a replica says.

use huddle_base::probe;
use huddle_wire::Group;

use crate::checks::survival::groups;
use crate::world::World;

impl World {
    /// Whether some group is in such a wait, and every other has a leader or waits because of it.
    pub fn is_in_lasting_wait(&self) -> bool {
        let Some(map) = self.newest_map().filter(|_| self.wide.is_some()) else { return false };
        let waits = groups(&map)
            .map(|it| it.0)
            .filter(|&it| !self.has_led(it))
            .map(|it| self.lasting_wait(it));
        let Some(waits) = waits.collect::<Option<Vec<_>>>() else { return false };
        waits.iter().for_each(|name| probe::hit(name));
        !waits.is_empty()
    }

    /// Whether a successor that has yet to catch up has lost a disk with which it claimed its seat.
    fn has_lost_claim(&self, group: Group) -> bool {
        let seats = self.newest_map().and_then(|map| map.seats(group));
        self.seat_in_transit(group).zip(seats).is_some_and(|((_, successor), seats)| {
            self.wide().bad_disks.lost_claims.contains(&(successor, group, seats.generation))
        })
    }

    fn lasting_wait(&self, group: Group) -> Option<&'static str> {
        let holders = self.holders_of(group)?;
        let in_transit = self.seat_in_transit(group);
        let stayers = holders
            .into_iter()
            .filter(|&it| in_transit.is_none_or(|(_, successor)| it != successor));
        let empty = stayers.filter(|&it| self.is_still_empty(it, group)).count();
        // A successor's disk is an empty one only if its former holder's can't stand in.
        let lacks_former = in_transit.is_some_and(|(former, _)| {
            self.went_bad(former, group) || !self.took_part_in_last_seats(former, group)
        });
        if empty + usize::from(lacks_former) >= 2 {
            return Some("sim: two empty disks wait for good");
        }
        if empty == 1 && self.has_lost_claim(group) {
            return Some("sim: an empty disk and a successor's lost one wait for good");
        }
        let needs_confirmation = group != Group::Coordinator && (in_transit.is_some() || empty > 0);
        let waits_too = needs_confirmation && self.lasting_wait(Group::Coordinator).is_some();
        waits_too.then_some("sim: an empty disk waits for a coordinator that waits")
    }
}
