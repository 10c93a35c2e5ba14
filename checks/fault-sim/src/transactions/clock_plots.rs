//! Faults that only do harm beside a wrong clock, and that chance seldom lines up with one.
//!
//! Each runs on a cluster of one cell, since a transaction's other cells would lend it their right time.

use huddle_wire::peer::PeerMessage;
use rand::Rng;

use super::lives::WrongClock;
use crate::faults::Fault;
use crate::scenario::Scenario;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// What happens to the server after the one with the wrong clock.
#[derive(Clone, Copy, Debug)]
pub(super) enum Plot {
    /// Its cell keeps losing power, and most of its answers about the time are lost. The clock is slow.
    Restarts,
    /// It is asked for the time late, as after a pause. The clock is fast.
    LateAnswers,
    /// It is cut off for the rest of the faults, while the clock drifts.
    Absence,
}

/// When an absence begins. Derived: the cell has started by then.
const ABSENT_FROM: Micros = 5 * SECOND;

impl Plot {
    /// Every other hundred seeds have one.
    pub fn of(seed: u64) -> Option<Self> {
        let plot = [Self::Restarts, Self::LateAnswers, Self::Absence][(seed % 3) as usize];
        (seed / 100 % 2 == 1).then_some(plot)
    }

    pub fn plan(self, scenario: &mut Scenario, clock: &mut WrongClock) {
        (scenario.founders, scenario.spares, scenario.hosts) = (3, 0, [0, 1, 2]);
        (scenario.reshapes, scenario.replaces, scenario.has_founding_faults) = Default::default();
        scenario.settings.capacity_bytes *= 4;
        scenario.faults.retain(|it| !it.replaces_disk() && *it != Fault::InitAgain);
        clock.server %= 3;
        (clock.since, clock.step_millis, clock.drift_per_mille) = match self {
            Self::Restarts => {
                (scenario.faults, scenario.fault_gap) = (vec![Fault::Blackout], 4 * SECOND);
                (0, -86_400_000, 0)
            }
            Self::LateAnswers => (clock.since, 3_600_000, 0),
            Self::Absence => {
                scenario.faults.retain(|it| matches!(it, Fault::Pause | Fault::CutLinks));
                scenario.fault_phase = 25 * SECOND;
                (ABSENT_FROM, 0, 19)
            }
        };
    }
}

impl World {
    /// How much longer a plot makes a message between two servers take. None if it is lost.
    pub fn plotted_delay(
        &mut self,
        from: usize,
        to: usize,
        message: &PeerMessage,
    ) -> Option<Micros> {
        let all = self.transactions.as_ref().filter(|_| self.is_fault_phase);
        let Some((lives, clock)) = all.and_then(|it| it.lives.as_ref().zip(it.wrong_clock()))
        else {
            return Some(0);
        };
        let victim = (clock.server + 1) % 3;
        match (lives.plot, message) {
            (Some(Plot::Restarts), PeerMessage::TimeOfDay(_)) if from == victim => {
                self.random.random_bool(0.1).then_some(0)
            }
            (Some(Plot::LateAnswers), PeerMessage::AskTimeOfDay { .. }) if to == victim => {
                Some(self.random.random_range(0..1900 * MILLISECOND))
            }
            (Some(Plot::Absence), _) if self.now >= ABSENT_FROM && [from, to].contains(&victim) => {
                None
            }
            _ => Some(0),
        }
    }
}
