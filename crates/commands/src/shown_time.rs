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
    /// Whether it read the key only after that. The commit then conflicts if another script may have seen
    /// a later time with the key.
    pub is_key_late: bool,
}

impl ShownTime {
    /// The step for a qualified key.
    pub fn step(self, key: Bytes) -> Step {
        let words = [&self.time.0.to_le_bytes()[..], &[self.is_key_late.into()]];
        let words = words.map(Bytes::copy_from_slice).into();
        Step { key, action: Action::Call(Call { command: CommandNumber(NUMBER), words }) }
    }

    /// None for any other step.
    pub fn of(step: &Step) -> Option<Self> {
        let Action::Call(Call { command: CommandNumber(NUMBER), words }) = &step.action else {
            return None;
        };
        let [time, is_key_late] = &words[..] else { return None };
        let time = UnixMillis(i64::from_le_bytes(time[..].try_into().ok()?));
        Some(Self { time, is_key_late: is_key_late[..] == [1] })
    }
}
