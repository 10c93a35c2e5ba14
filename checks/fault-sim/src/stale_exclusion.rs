//! A fault in four steps, which random faults seldom line up: a server is restored from a backup
//! that says that a peer is excluded, although that peer has since come back and helped to commit.

use huddle_base::probe;
use rand::seq::SliceRandom;

use crate::folder::Backup;
use crate::network::Process;
use crate::world::{Event, MILLISECOND, Micros, World};

/// Long enough for an election and for the shorter waits before an exclusion.
const ABSENCE: Micros = 2000 * MILLISECOND;
const READMISSION: Micros = 400 * MILLISECOND;
/// Long enough for a lease to end, so that writes go on without the lagging server.
const LAG: Micros = 900 * MILLISECOND;

/// The three servers of one cell, and what happens to them next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StaleExclusion {
    absent: usize,
    lagging: usize,
    restored: usize,
    next: Step,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    TakeBackup,
    CutOffLagging,
    Restore,
}

impl World {
    pub fn begin_stale_exclusion(&mut self, server: usize) {
        // A folder from another cluster may name servers that don't exist here.
        if self.is_foreign(server) {
            return;
        }
        let replica = self.servers[server].node.as_ref().and_then(|it| Some(it.cell()?.replica()));
        let Some(mut seats) = replica.map(|replica| replica.seats().servers) else { return };
        seats.shuffle(&mut self.random);
        let [absent, lagging, restored] = seats.map(|id| id.0 as usize);
        self.cut_off_for(absent, ABSENCE);
        let fault = StaleExclusion { absent, lagging, restored, next: Step::TakeBackup };
        self.schedule(self.now + ABSENCE, Event::StaleExclusion(fault));
    }

    pub fn continue_stale_exclusion(&mut self, fault: StaleExclusion) {
        self.note(format_args!("{fault:?}"));
        let (next, wait) = match fault.next {
            Step::TakeBackup if self.is_foreign(fault.restored) => return,
            Step::TakeBackup => {
                let server = &mut self.servers[fault.restored];
                server.backup = Backup::of(&server.folder.borrow());
                (Step::CutOffLagging, READMISSION)
            }
            Step::CutOffLagging => {
                self.cut_off_for(fault.lagging, LAG);
                (Step::Restore, LAG)
            }
            Step::Restore => {
                probe::hit("sim: a backup from a peer's absence is restored");
                self.cut_off_for(fault.absent, ABSENCE);
                let backup = self.servers[fault.restored].backup.clone();
                return self.restore(fault.restored, backup, 20 * MILLISECOND);
            }
        };
        self.schedule(self.now + wait, Event::StaleExclusion(StaleExclusion { next, ..fault }));
    }

    fn cut_off_for(&mut self, server: usize, span: Micros) {
        let (victim, until) = (Process::Server(server), self.now + span);
        for other in (0..self.servers.len()).map(Process::Server) {
            self.network.cuts.extend([((other, victim), until), ((victim, other), until)]);
        }
    }
}
