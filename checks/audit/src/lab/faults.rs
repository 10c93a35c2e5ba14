//! The kinds of fault, and how each is caused. The round undoes them.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use clap::ValueEnum;
use huddle_launch::{Process, Signal};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};

use super::network::{Rule, Side, ports_of};
use super::{Lab, disks};
use crate::Audit;
use crate::clients::Session;
use crate::status::{Cell, Status};

/// Something that the audit does to its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// Kill a server
    Kill,
    /// Stop a server with SIGTERM
    Terminate,
    /// Freeze a server
    Pause,
    /// Cut a server off from everyone
    CutOff,
    /// Cut a server off from the other servers, while gateways still reach it
    Strand,
    /// Lose what a server sends to the other servers, or else what it is sent
    CutOneWay,
    /// Cut two servers of a cell off from each other
    CutLink,
    /// Delay a server's traffic with the other servers
    Slow,
    /// Kill a server and empty its folder
    Wipe,
    /// Kill a server and spoil one of its files
    Corrupt,
    /// Kill a server and give it an old copy of its folder
    RollBack,
    /// Save writes on only two servers, then give one of them an old disk while the other is frozen
    Forget,
    /// Kill a gateway
    KillGateway,
    /// Freeze a gateway
    PauseGateway,
    /// Cut a gateway off from the servers, while its clients still reach it
    CutGateway,
    /// Lose feeds, leases and revocations on their way to every gateway
    CutFeeds,
    /// Kill the three servers of a cell
    KillCell,
    /// Kill the three hosts of the coordinator
    KillCoordinator,
    /// Kill every process at once
    KillAll,
    /// Drain a cell, or add one if there are three spares
    Resize,
    /// Give a server's seat to a spare
    Replace,
    /// Drill: time a cell's recovery from the loss of its leader
    OneDown,
    /// Drill: check the errors while two servers of a cell are down
    TwoDown,
    /// Drill, only if named: check the fan-out at a gateway that hasn't heard of a move
    StaleHints,
}

impl Fault {
    pub(super) fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }

    pub(super) fn is_drill(self) -> bool {
        matches!(self, Self::OneDown | Self::TwoDown | Self::StaleHints)
    }

    /// Whether it may be added to another fault. A new seat counts as a bad disk.
    pub(super) fn may_accompany(self) -> bool {
        use Fault::*;
        !self.is_drill()
            && !matches!(
                self,
                Wipe | Corrupt | RollBack | Forget | Resize | Replace | KillAll | KillCoordinator
            )
    }
}

impl Lab {
    /// Says what was done; none if this fault isn't possible just now.
    pub(super) fn cause(
        &mut self,
        fault: Fault,
        audit: &Audit,
        status: &Status,
        focus: &Cell,
        random: &mut SmallRng,
    ) -> anyhow::Result<Option<String>> {
        let id = choose_victim(status, focus, random);
        let (server, gateway) = (Process::Server(id), random.random_range(0..audit.gateways.len()));
        if self.down.contains(&server) || self.down.contains(&Process::Gateway(gateway)) {
            return Ok(None);
        }
        let mut detail = server.to_string();
        match fault {
            Fault::Kill => self.kill_and_back_up(id, random)?,
            Fault::Terminate => {
                self.cluster.terminate(server);
                self.down.insert(server);
            }
            Fault::Pause => self.cluster.signal(server, Signal::STOP),
            Fault::CutOff => self.network.impose_both_ways(Side::Server(id), Side::Everyone, None),
            Fault::Strand => self.network.impose_both_ways(Side::Server(id), Side::Servers, None),
            Fault::CutOneWay | Fault::CutLink | Fault::Slow => {
                detail = self.spoil_links(fault, id, focus, random)
            }
            Fault::Wipe | Fault::Corrupt | Fault::RollBack => {
                detail = self.spoil_disk(fault, id, random)?
            }
            Fault::Forget => detail = self.forget(focus, random)?,
            Fault::KillGateway | Fault::PauseGateway | Fault::CutGateway => {
                detail = self.spoil_gateway(fault, gateway)
            }
            Fault::CutFeeds => {
                self.cut_feeds_except(BTreeSet::new());
                detail = "every gateway".to_owned();
            }
            Fault::KillCell => detail = self.kill_together(focus.servers),
            Fault::KillCoordinator => detail = self.kill_together(status.coordinator.servers),
            Fault::KillAll => {
                self.kill_everything();
                detail = "every process".to_owned();
            }
            Fault::Resize => return Ok(resize(audit, status, focus)),
            Fault::Replace => return Ok(order(audit, &["REPLACE", &id.to_string()])),
            Fault::OneDown => return Ok(self.one_down(audit, focus, random)),
            Fault::TwoDown => return self.two_down(audit, focus, random),
            Fault::StaleHints => return Ok(self.stale_hints(audit, focus, gateway, random)),
        }
        Ok(Some(detail))
    }

    pub(super) fn cut_feeds_except(&self, spared: BTreeSet<u16>) {
        let to = Side::RoutersPeerLinksExcept(spared);
        self.network.impose(Rule { from: Side::Servers, to, delay: None });
    }

    /// Nothing says which gateway opened a connection, so a cut that spares these hits every new one.
    pub(super) fn ports_of_other_gateways(&self, index: usize) -> BTreeSet<u16> {
        let gateways = self.cluster.manifest.gateways.iter().enumerate();
        let others = gateways.filter(|&(other, _)| other != index);
        others.flat_map(|(_, entry)| ports_of(entry.pid)).collect()
    }

    fn kill_together(&mut self, ids: [u32; 3]) -> String {
        ids.into_iter().for_each(|id| self.cluster.signal(Process::Server(id), Signal::KILL));
        ids.into_iter().for_each(|id| self.kill(Process::Server(id)));
        format!("servers {ids:?}")
    }

    fn spoil_links(
        &mut self,
        fault: Fault,
        id: u32,
        focus: &Cell,
        random: &mut SmallRng,
    ) -> String {
        let (one, other, both_ways, delay) = match fault {
            Fault::CutOneWay if random.random() => (Side::Server(id), Side::Servers, false, None),
            Fault::CutOneWay => (Side::Servers, Side::Server(id), false, None),
            Fault::CutLink => {
                let pair: [u32; 2] =
                    focus.servers.choose_multiple_array(random).expect("there are three");
                (Side::Server(pair[0]), Side::Server(pair[1]), true, None)
            }
            _ => (
                Side::Server(id),
                Side::Servers,
                true,
                Some(Duration::from_millis(random.random_range(5..200))),
            ),
        };
        let detail = format!("{one:?} to {other:?}, delay {delay:?}");
        if both_ways {
            self.network.impose_both_ways(one, other, delay);
        } else {
            self.network.impose(Rule { from: one, to: other, delay });
        }
        detail
    }

    fn spoil_gateway(&mut self, fault: Fault, index: usize) -> String {
        let gateway = Process::Gateway(index);
        match fault {
            Fault::KillGateway => self.kill(gateway),
            Fault::PauseGateway => self.cluster.signal(gateway, Signal::STOP),
            _ => {
                let spared = self.ports_of_other_gateways(index);
                self.network.impose_both_ways(Side::RoutersExcept(spared), Side::Servers, None);
            }
        }
        gateway.to_string()
    }

    fn backup_path(&self, id: u32) -> std::path::PathBuf {
        self.folder.join(format!("backup-{id}"))
    }

    /// Some backups are left to grow very old.
    fn kill_and_back_up(&mut self, id: u32, random: &mut SmallRng) -> std::io::Result<()> {
        self.kill(Process::Server(id));
        if !self.backup_path(id).exists() || random.random() {
            disks::copy(&self.cluster.manifest.servers[id as usize].dir, &self.backup_path(id))?;
        }
        Ok(())
    }

    /// Restarts a server after copying its folder, and lets the copy grow a little old.
    fn back_up(&mut self, id: u32) -> anyhow::Result<()> {
        let server = Process::Server(id);
        self.cluster.kill(server);
        disks::copy(&self.cluster.manifest.servers[id as usize].dir, &self.backup_path(id))?;
        self.cluster.restart(server)?;
        (0..100)
            .take_while(|_| !self.cluster.is_ready(server))
            .for_each(|_| sleep(Duration::from_millis(50)));
        sleep(Duration::from_millis(300));
        Ok(())
    }

    fn spoil_disk(
        &mut self,
        fault: Fault,
        id: u32,
        random: &mut SmallRng,
    ) -> anyhow::Result<String> {
        if fault == Fault::RollBack && !self.backup_path(id).exists() {
            self.back_up(id)?;
        }
        self.kill(Process::Server(id));
        let folder = &self.cluster.manifest.servers[id as usize].dir;
        match fault {
            Fault::Corrupt => {
                *self.corruptions.entry(id).or_default() += 1;
                return Ok(disks::corrupt(folder, random)?);
            }
            Fault::RollBack => disks::copy(&self.backup_path(id), folder)?,
            _ => disks::wipe(folder)?,
        }
        Ok(format!("server-{id}"))
    }

    /// The two servers left running make a majority that lacks saved writes. They must not serve.
    fn forget(&mut self, cell: &Cell, random: &mut SmallRng) -> anyhow::Result<String> {
        let [forgetful, behind, knowing] =
            cell.servers.choose_multiple_array(random).expect("there are three");
        self.back_up(forgetful)?;
        self.network.impose_both_ways(Side::Server(behind), Side::Servers, None);
        sleep(Duration::from_millis(2500));
        self.cluster.signal(Process::Server(knowing), Signal::STOP);
        self.spoil_disk(Fault::RollBack, forgetful, random)?;
        self.network.heal(true);
        self.restart_the_dead()?;
        sleep(Duration::from_millis(2500));
        Ok(format!(
            "server-{forgetful} forgot what server-{behind} missed, with server-{knowing} frozen"
        ))
    }
}

/// Mostly the leader or another server of the cell in focus; sometimes a host of the coordinator.
fn choose_victim(status: &Status, focus: &Cell, random: &mut SmallRng) -> u32 {
    let seat = random.random_range(0..3);
    match random.random_range(0..10) {
        0..4 => focus.leader.unwrap_or(focus.servers[seat]),
        4..8 => focus.servers[seat],
        8 => status.coordinator.servers[seat],
        _ => status.servers[random.random_range(0..status.servers.len())].id,
    }
}

/// The change goes on through the rounds that follow.
fn resize(audit: &Audit, status: &Status, focus: &Cell) -> Option<String> {
    if status.servers.iter().filter(|server| server.cell.is_none()).count() >= 3 {
        order(audit, &["ADD-CELL"])
    } else if status.cells.len() > 2 && status.cells.iter().all(|cell| cell.stage == "active") {
        order(audit, &["DRAIN", &focus.id.to_string()])
    } else {
        None
    }
}

/// None if it was refused, as it may be for want of room or of a spare.
fn order(audit: &Audit, words: &[&str]) -> Option<String> {
    let reply = Session::new(audit, 0).call(&[&["HUDDLE.ADMIN"], words].concat());
    (reply.ok()? == redis::Value::Okay).then(|| words.join(" "))
}
