//! Answers that describe the present, though no log entry stands behind them: replies to heartbeats,
//! and to orders that change nothing.
//!
//! A leader that was paused with its clock wakes with a lease that only seems to hold. So these
//! answers wait until a peer has confirmed that it still leads, in the term in which it made them.

use std::collections::VecDeque;

use huddle_base::Time;
use huddle_replica::{READ_CHECK_TIMEOUT, ReadCheck, Replica};
use huddle_wire::control::Notice;
use huddle_wire::peer::{Output, PeerMessage};

/// Guessed: one for each server of a very large cluster.
const ANSWERS_MAX: usize = 4096;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Unconfirmed(VecDeque<Answer>);

struct Answer {
    output: Output,
    term: u64,
    check: ReadCheck,
    ask_again_at: Time,
}

impl Unconfirmed {
    /// Takes such answers from among the outputs, from position `first` on.
    pub fn hold(
        &mut self,
        now: Time,
        replica: &mut Replica,
        outputs: &mut VecDeque<Output>,
        first: usize,
    ) {
        for output in outputs.split_off(first) {
            if !matches!(
                output,
                Output::Peer(_, PeerMessage::HeartbeatReply(_))
                    | Output::Notice(_, Notice::Ordered { result: Ok(_), .. })
            ) {
                outputs.push_back(output);
            } else if self.0.len() < ANSWERS_MAX
                && let Some(check) = replica.request_read_check(now)
            {
                let (term, ask_again_at) = (replica.term(), now + READ_CHECK_TIMEOUT);
                self.0.push_back(Answer { output, term, check, ask_again_at });
            } else {
                outputs.extend(withdrawn(output, replica));
            }
        }
    }

    /// Sends those that are confirmed. A leader's pings are timer enough for asking again.
    pub fn advance(&mut self, now: Time, replica: &mut Replica, outputs: &mut VecDeque<Output>) {
        while let Some(mut answer) = self.0.pop_front() {
            if !replica.leads() || replica.term() != answer.term {
                outputs.extend(withdrawn(answer.output, replica));
            } else if replica.has_confirmed_lead(answer.check) {
                outputs.push_back(answer.output);
            } else {
                if now >= answer.ask_again_at {
                    replica.request_read_check(now);
                    answer.ask_again_at = now + READ_CHECK_TIMEOUT;
                }
                return self.0.push_front(answer);
            }
        }
    }
}

/// An operator is sent on to the leader. A server asks again by itself.
fn withdrawn(output: Output, replica: &Replica) -> Option<Output> {
    let Output::Notice(connection, Notice::Ordered { id, .. }) = output else { return None };
    Some(Output::Notice(connection, Notice::NotLeader { id: Some(id), leader: replica.leader() }))
}
