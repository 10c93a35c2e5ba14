//! Keeps the Settles of a large commit from filling the log.
//!
//! A Settle is a short entry that writes its whole share. It frees keys, so it waits for no write. But it
//! takes heavy writes' room, and a heavy one waits while the log holds enough other Settles.

use std::collections::VecDeque;

use huddle_wire::commit::shares::{Prepared, ShareId, Verdict};

use super::{LANE_WORK_BYTES_MAX, LIGHT_WORK_BYTES_MAX};
use crate::log::proposal::Asker;

/// A share, its verdict, and the other shares that may not have had that.
pub(crate) type Settle = (ShareId, Verdict, Vec<Prepared>);

#[derive(Default)]
pub(crate) struct Settles {
    /// The index and the work of each that this leader has proposed, and not applied.
    logged: VecDeque<(u64, usize)>,
    logged_work_bytes: usize,
    /// At most one for each prepared share.
    waiting: VecDeque<(Settle, Asker)>,
}

impl Settles {
    pub fn logged_work_bytes(&self) -> usize {
        self.logged_work_bytes
    }

    pub fn has_room(&self, work_bytes: usize) -> bool {
        work_bytes <= LIGHT_WORK_BYTES_MAX || self.logged_work_bytes < LANE_WORK_BYTES_MAX
    }

    /// Says whether it may wait.
    pub fn wait(&mut self, settle: Settle, asker: Asker) -> bool {
        let is_new = self.waiting.iter().all(|it| it.0.0 != settle.0);
        self.waiting.extend(is_new.then_some((settle, asker)));
        is_new
    }

    pub fn note_proposed(&mut self, index: u64, work_bytes: usize) {
        self.logged.push_back((index, work_bytes));
        self.logged_work_bytes += work_bytes;
    }

    /// The next that need wait no longer, now that the log is applied up to this index.
    pub fn take_next(&mut self, applied: u64) -> Option<(Settle, Asker)> {
        while let Some((_, bytes)) = self.logged.pop_front_if(|(index, _)| *index <= applied) {
            self.logged_work_bytes -= bytes;
        }
        self.has_room(usize::MAX).then(|| self.waiting.pop_front())?
    }

    pub fn into_askers(self) -> impl Iterator<Item = Asker> {
        self.waiting.into_iter().map(|(.., asker)| asker)
    }
}
