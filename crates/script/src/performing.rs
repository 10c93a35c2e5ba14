//! Runs each task of some work in turn. This is a pure function of the work.

use huddle_commands::{Error, Limit, Reply};

use crate::lua::{self, Notes};
use crate::overlay::Overlay;
use crate::work::{Ending, Ran, Task, Work};

const CRASHED: &str = "ERR the script crashed its interpreter, and changed nothing";

/// How some work has ended if the task at this place ends its process.
pub(crate) fn crashed(task: usize) -> Ending {
    Ending::stopped(task, CRASHED)
}

/// Lua may never return, or may end the process, so only a runner should be given any. Before each
/// script, and when it begins to guess, `if_never_ending` is told what holds in that case.
pub fn perform(work: &Work, if_never_ending: &dyn Fn(Ending)) -> Ran {
    let mut overlay = Overlay::new(work, if_never_ending);
    let (mut lacks, mut invalid, mut replies) = (Vec::new(), Vec::new(), Vec::new());
    let mut reply_bytes = 0;
    let result = work.tasks.iter().enumerate().try_for_each(|(place, task)| {
        overlay.task = place;
        overlay.keys.renew_allowance();
        if task.is_lua() && !overlay.is_guessing() {
            if_never_ending(crashed(place));
        }
        let mut notes = Notes::default();
        let reply = match task {
            Task::Command(command) => overlay.execute(command),
            Task::Step(step) => overlay.run(step),
            Task::Script(script) => {
                let micros = (usize::from(work.micros) + place).min(999) as u16;
                lua::run(script, micros, &mut overlay, &mut notes)
            }
            Task::Compile(text) => lua::compile(text),
            Task::Answered(reply) => Ok(Reply::decode(reply.clone())),
        };
        lacks.extend(notes.lacks.into_iter().map(|name| (place, name)));
        invalid.extend(notes.is_invalid.then_some(place));
        let reply = reply?.encode();
        reply_bytes += reply.len();
        replies.push(reply);
        if reply_bytes > work.reply_bytes_max {
            return Err(Error::from(Limit::Reply { bytes: reply_bytes as u64 }));
        }
        Ok(())
    });
    let ending = match result {
        _ if overlay.is_guessing() => return overlay.wants().into(),
        Ok(()) => overlay.done(replies),
        Err(error) => Ending::stopped(overlay.task, error),
    };
    Ran { ending, lacks: lacks.into_iter().collect(), invalid }
}
