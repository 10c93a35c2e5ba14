//! The step by which a script's commit tells a key's cell what `TIME` it has seen. It changes no item.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::step::{Action, Call, CommandNumber, Step};

use crate::reply::Reply;
use crate::row::{Row, write};

const NUMBER: u16 = 36;

/// No client can name it.
pub(crate) const ROW: Row = write(NUMBER, "shown-time", 4, |_, _| Ok(Reply::OK)).on_head();

/// What a script has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShownTime {
    /// The time of day.
    pub time: UnixMillis,
    /// How the cell is to keep it in order.
    pub showing: Showing,
}

/// How a script came by its time. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    /// It read the time with the key. Only logs of format 10 and earlier have this and the next.
    WithKey = 0,
    /// It read the key only afterwards, and conflicts if another script may have seen a later time with it.
    BeforeKey = 1,
    /// The time is still to come, and is the [instant](huddle_wire::commit::Commit::instant) of its commit.
    Ahead = 2,
}

impl ShownTime {
    /// The step for a qualified key.
    pub fn step(self, key: Bytes) -> Step {
        let words = [&self.time.0.to_le_bytes()[..], &[self.showing as u8]];
        let words = words.map(Bytes::copy_from_slice).into();
        Step { key, action: Action::Call(Call { command: CommandNumber(NUMBER), words }) }
    }

    /// None for any other step.
    pub fn of(step: &Step) -> Option<Self> {
        let Action::Call(Call { command: CommandNumber(NUMBER), words }) = &step.action else {
            return None;
        };
        let [time, showing] = &words[..] else { return None };
        let time = UnixMillis(i64::from_le_bytes(time[..].try_into().ok()?));
        let showing = match showing[..] {
            [1] => Showing::BeforeKey,
            [2] => Showing::Ahead,
            _ => Showing::WithKey,
        };
        Some(Self { time, showing })
    }
}
