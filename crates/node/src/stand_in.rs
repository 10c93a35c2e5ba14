//! When the operator's override stands in for a pass.
//!
//! It lets a cell serve while too many others are down. That looks the same as being cut off and
//! written off, so it must last no longer than it is needed. It begins only once the server has
//! asked in vain, and ends for good when its cell has a true pass, or a recovery has ended. The
//! cell's other servers borrow it, and go on asking for a true pass meanwhile.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::recovery::Losses;

/// How long a server that has rejoined first asks for a true pass. Guessed: longer than an election.
const PATIENCE: Duration = Duration::from_secs(2);
/// For how long a peer's stand-in counts, from when it was asked. Guessed: four of the longest rounds.
const LOAN_SPAN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    None,
    Rejoining,
    Asking {
        since: Time,
    },
    /// The map had this serial when it began, or the one before if a recovery was under way.
    Acting {
        recovered: u32,
    },
}

#[derive(Default)]
pub(crate) struct StandIn {
    stage: Stage,
    borrowed_until: Time,
}

impl StandIn {
    pub fn new(is_overridden: bool) -> Self {
        Self {
            stage: if is_overridden { Stage::Rejoining } else { Stage::None },
            ..Self::default()
        }
    }

    /// Whether this server's own override stands in, or may yet.
    pub fn is_armed(&self) -> bool {
        self.stage != Stage::None
    }

    /// Whether this server's own override stands in.
    pub fn is_acting(&self) -> bool {
        matches!(self.stage, Stage::Acting { .. })
    }

    /// Whether its own does, or a peer's.
    pub fn holds(&self, now: Time) -> bool {
        self.is_acting() || now < self.borrowed_until
    }

    pub fn borrow(&mut self, asked_at: Time) {
        self.borrowed_until = self.borrowed_until.max(asked_at + LOAN_SPAN);
    }

    pub fn end(&mut self) {
        *self = Self::default();
    }

    /// Says whether its patience has just begun.
    pub fn advance(&mut self, now: Time, losses: &Losses, has_joined: bool) -> bool {
        let latest = losses.serial().saturating_sub(u32::from(losses.step.is_some()));
        let before = self.stage;
        self.stage = match before {
            Stage::Rejoining if has_joined => Stage::Asking { since: now },
            Stage::Asking { since } if now - since >= PATIENCE => {
                Stage::Acting { recovered: latest }
            }
            // Every cell has taken part in that recovery, so none is down.
            Stage::Acting { recovered } if losses.step.is_none() && latest > recovered => {
                Stage::None
            }
            stage => stage,
        };
        before == Stage::Rejoining && has_joined
    }
}
