//! Faults while a seat of the coordinator changes hands, and which disks count as sound meanwhile.
//!
//! Until the successor has caught up, the seat's disk is the former holder's. So another host may
//! lose its disk then, and the former holder may not lose its own as well. That ends if the successor
//! loses a disk with which it has claimed the seat: a second loss would be a wait, which the wide mode covers.

use std::collections::BTreeSet;

use huddle_base::probe;
use huddle_wire::{Group, SeatChange, Seats, ServerId};
use rand::seq::IteratorRandom;

use crate::faults::Fault;
use crate::folder::Backup;
use crate::world::{Event, World};

#[derive(Default)]
pub(crate) struct SeatMoves {
    /// The highest generation of the coordinator's seats that any server has had in its map.
    seen_generation: u64,
    /// The highest one whose successor has caught up.
    settled_generation: u64,
    /// The highest one whose successor has claimed its seat, and the highest in which it then lost its disk.
    claimed_generation: u64,
    lost_generation: u64,
    /// Servers whose disk was current when they lost their seat, and hasn't been replaced since.
    pub sound_former_hosts: BTreeSet<usize>,
}

impl World {
    /// Notes what a server that has just worked knows, and aims a fault at a seat's move.
    pub fn follow_seat_moves(&mut self, server: usize) {
        let node = self.servers[server].node.as_ref().filter(|_| !self.is_foreign(server));
        let (Some(node), moves) = (node, &mut self.checks.seat_moves) else { return };
        if let Some(replica) = node.coordinator().map(|it| it.replica())
            && let Seats { generation, change: Some(change), .. } = replica.seats()
            && change.successor.0 as usize == server
        {
            if replica.life().is_some() {
                moves.claimed_generation = moves.claimed_generation.max(generation);
            }
            if replica.joined() {
                moves.settled_generation = moves.settled_generation.max(generation);
            }
        }
        let generation = node.map().map_or(0, |map| map.coordinator.generation);
        if generation > moves.seen_generation {
            moves.seen_generation = generation;
            if self.should_inject(0.7) {
                self.schedule_within(2 * self.scenario.latency_max, Event::SeatMoveFault);
            }
        }
    }

    pub fn inject_seat_move_fault(&mut self) {
        let Some(seats) = self.newest_map().map(|map| map.coordinator) else { return };
        let Some(change) = self.unsettled_change(seats) else { return };
        let others = seats.servers.into_iter().filter(|host| *host != change.successor);
        let server = others.choose(&mut self.random).expect("two hosts stay").0 as usize;
        let suits =
            |it: &&Fault| matches!(it, Fault::Crash | Fault::WipeDisk | Fault::RestoreBackup);
        let Some(&fault) = self.scenario.faults.iter().filter(suits).choose(&mut self.random)
        else {
            return;
        };
        self.note(format_args!("{fault:?} while a seat moves: server {server}"));
        let span = self.fault_span();
        match fault {
            Fault::WipeDisk => self.restore(server, Backup::default(), span),
            Fault::RestoreBackup => self.restore(server, self.servers[server].backup.clone(), span),
            _ => self.crash_server(server, span),
        }
    }

    pub fn note_lost_disk(&mut self, seats: Seats, server: ServerId) {
        let is_successor = self.unsettled_change(seats).is_some_and(|it| it.successor == server);
        let moves = &mut self.checks.seat_moves;
        moves.sound_former_hosts.remove(&(server.0 as usize));
        if is_successor && moves.claimed_generation == seats.generation {
            moves.lost_generation = seats.generation;
        }
    }

    /// Whether the coordinator would have at most one bad disk if this server lost its own.
    pub fn coordinator_can_spare_disk(&self, seats: Seats, server: ServerId) -> bool {
        let change = self.unsettled_change(seats);
        let left_seat = change.and(seats.seat_left_by(server));
        let Some(seat) = seats.seat_of(server).or(left_seat) else { return true };
        let is_current = |host: ServerId| {
            self.checks.current_disks.contains(&(host.0 as usize, Group::Coordinator))
        };
        let is_handed_over = |host: ServerId| {
            let former = change.filter(|change| change.successor == host).map(|it| it.former);
            let former =
                former.filter(|_| self.checks.seat_moves.lost_generation < seats.generation);
            let is_sound = former.is_some_and(|former| {
                is_current(former)
                    || self.checks.seat_moves.sound_former_hosts.contains(&(former.0 as usize))
            });
            if is_sound {
                probe::hit("sim: a host's disk may be spoilt while another's seat moves");
            }
            is_sound
        };
        let mut others = [1, 2].into_iter().map(|step| seats.servers[(seat + step) % 3]);
        others.all(|host| is_current(host) || is_handed_over(host))
    }

    fn unsettled_change(&self, seats: Seats) -> Option<SeatChange> {
        seats.change.filter(|_| seats.generation > self.checks.seat_moves.settled_generation)
    }
}
