//! When a leader tells each follower what it has applied.
//!
//! A follower applies only what the leader has. Saying so at once costs a message and a wake-up for
//! each follower and entry, a third of all that an entry costs in messages. But the only one who
//! waits for a follower to apply a client's write is a reader of that very key. So news of a *quiet*
//! entry rides with the next entry or ping, unless the follower asks for it.
//!
//! Asking costs that reader a round trip. A follower that has asked is therefore told at once of
//! the next few entries too, so that where written keys are busy, few readers pay it.
//!
//! Nothing here bears on safety: a follower that hears late only keeps keys pending for longer.

use crate::Seat;

/// How many announcements a follower gets at once after it has asked for one. Guessed: if one entry
/// in fifty has a reader, five in six are still saved.
const PROMPT_AFTER_ASKING: u32 = 8;

/// One term's announcements.
#[derive(Default)]
pub(crate) struct Announcements([Follower; 3]);

#[derive(Clone, Copy, Default)]
struct Follower {
    told_index: u64,
    /// It is told at once until it has been told of this entry.
    wanted_index: u64,
    prompt_left: u32,
}

impl Announcements {
    /// Both followers are to hear at once when this entry has been applied.
    pub fn note_urgent(&mut self, index: u64) {
        self.0.iter_mut().for_each(|follower| follower.wanted_index = index);
    }

    /// A reader at this follower waits for the entry.
    pub fn note_asked(&mut self, peer: Seat, index: u64) {
        let follower = &mut self.0[peer];
        follower.wanted_index = follower.wanted_index.max(index);
        follower.prompt_left = PROMPT_AFTER_ASKING;
    }

    /// Whether there is news that deserves a message of its own.
    pub fn take_urgent(&mut self, peer: Seat, applied_index: u64) -> bool {
        let Follower { told_index, wanted_index, prompt_left } = self.0[peer];
        let is_wanted = told_index < wanted_index;
        let is_sent = (is_wanted || prompt_left > 0) && self.take_news(peer, applied_index);
        self.0[peer].prompt_left -= u32::from(is_sent && !is_wanted);
        is_sent
    }

    /// Something is being sent to this follower anyway. Says whether there is news to go with it.
    pub fn take_news(&mut self, peer: Seat, applied_index: u64) -> bool {
        std::mem::replace(&mut self.0[peer].told_index, applied_index) < applied_index
    }
}
