//! Turns a batch's refusal into its commands' errors, or into a smaller batch.

use huddle_commands::{Error, Reply};

use super::{Connection, Running};
use crate::batch::Refusal;
use crate::failure::{Failure, aborted};
use crate::request::{Member, Request};

impl Connection {
    /// The running batch did nothing, and no one command is to blame.
    pub(super) fn refuse(&mut self, running: Running, refusal: Refusal) -> bool {
        if running.can_be_cut || running.commands > 1 && self.passes_a_limit(&refusal) {
            let keys = self.queue.range(..running.span).map(|it| it.request.key_count()).sum();
            self.cut_smaller(running, keys);
            return matches!(refusal, Refusal::Unavailable(_));
        }
        for place in 0..running.span {
            if !self.queue[place].request.is_ready() {
                self.set_error(place, self.error_for(&self.queue[place].request, refusal.clone()));
            }
        }
        true
    }

    /// Whether the same work would always be refused.
    pub(super) fn passes_a_limit(&self, refusal: &Refusal) -> bool {
        matches!(*refusal, Refusal::Overflow(bytes) if bytes > self.bounds.reply_bytes_max)
            || matches!(refusal, Refusal::Invalid(_))
    }

    /// A batch of `keys` keys was too much. If it was a single run, it must have passed a fixed limit.
    pub(super) fn cut_smaller(&mut self, running: Running, keys: usize) {
        if !running.can_be_cut {
            self.put_off_items(false);
            self.dissolve_oldest_run();
        }
        self.sizes.shrink(running, keys);
    }

    pub(super) fn error_for(&self, request: &Request, refusal: Refusal) -> Error {
        let bytes_max = self.bounds.reply_bytes_max;
        match refusal {
            Refusal::Unavailable(reason) => request.error(Failure::Unavailable, &reason),
            Refusal::Invalid(limit) if matches!(request, Request::Unit(it) if it.is_transaction) => {
                return aborted(format!("ERR {limit}").into());
            }
            Refusal::Invalid(limit) => format!("ERR {limit}"),
            Refusal::Overflow(bytes) if bytes > bytes_max => format!(
                "ERR the reply would take more than this gateway's limit of {bytes_max} bytes: ask for less \
                 at once, or raise --buffer-bytes"
            ),
            Refusal::Overflow(_) | Refusal::TooMany => request.error(Failure::Unavailable, "overloaded"),
        }
        .into()
    }

    /// Gives the request at `place` an error that names all its keys.
    pub(super) fn fail(&mut self, place: usize, failure: Failure, reason: &str) {
        self.set_error(place, self.queue[place].request.error(failure, reason).into());
    }

    /// A transaction that has taken effect keeps its replies, and only its next task gets the error.
    pub(super) fn set_error(&mut self, place: usize, error: Error) {
        match &mut self.queue[place].request {
            Request::Unit(unit) if unit.has_acted => {
                let task = unit.next_task().expect("it would be ready");
                unit.members[task].1 = Member::Ready(Reply::Error(error));
            }
            request => {
                if let Request::Watch(_) = request {
                    self.session.watching.fail();
                }
                self.session.failed_scripts.extend(request.script_texts().cloned());
                *request = Request::Reply(Reply::Error(error));
            }
        }
    }
}
