//! Runs each task of some work in turn. This is a pure function of the work.

use huddle_commands::{Error, Limit, Reply};

use crate::lua::{self, Notes};
use crate::overlay::{Overlay, Scout};
use crate::work::{Ending, Ran, Task, Work};

/// Commands on so little run on the gateway's own thread, and any others in a runner. Guessed: they take
/// about a millisecond each at most.
const LIGHT_BYTES_MAX: usize = 64 << 10;
const LIGHT_TASKS_MAX: usize = 64;

const CRASHED: &str = "ERR the script crashed its interpreter, and changed nothing";

/// How some work has ended if the task at this place ends its process.
pub(crate) fn crashed(task: usize) -> Ending {
    Ending::stopped(task, CRASHED)
}

/// None unless the work is little, as far as can be told beforehand and then as it is metered.
pub(crate) fn perform_if_light(work: &Work) -> Option<Ran> {
    let records = work.records.iter().flat_map(|it| &it.1).map(|it| it.len());
    let words = work.tasks.iter().map(|task| match task {
        Task::Command(command) => command.size_bytes(),
        Task::Step(step) => step.size_bytes(),
        _ => 0,
    });
    let seems_light = work.tasks.len() <= LIGHT_TASKS_MAX
        && !work.tasks.iter().any(Task::is_lua)
        && records.chain(words).sum::<usize>() <= LIGHT_BYTES_MAX;
    let metered = || Work { task_bytes_max: Some(4 * LIGHT_BYTES_MAX), ..work.clone() };
    let ran = seems_light.then(|| perform(&metered(), &drop))?;
    let is_too_much =
        matches!(&ran.ending, Ending::Stopped(stop) if stop.error == Limit::Work.into());
    (!is_too_much).then_some(ran)
}

/// Lua may never return, or may end the process, so only a runner should be given any. Before each
/// script, and as its guess gets further, `if_never_ending` is told what holds in that case.
pub fn perform(work: &Work, if_never_ending: &dyn Fn(Ending)) -> Ran {
    perform_with(work, if_never_ending, None)
}

pub(crate) fn perform_with(
    work: &Work,
    if_never_ending: &dyn Fn(Ending),
    scout: Option<Scout<'_>>,
) -> Ran {
    let mut overlay = Overlay::new(work, if_never_ending, scout);
    let (mut lacks, mut invalid, mut replies) = (Vec::new(), Vec::new(), Vec::new());
    let mut reply_bytes = 0;
    let result = work.tasks.iter().enumerate().try_for_each(|(place, task)| {
        overlay.begin_task(place);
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
    let uses = overlay.uses.take().unwrap_or_default();
    let ending = match result {
        _ if overlay.is_guessing() => return Ran { uses, ..overlay.wants().into() },
        Ok(()) => overlay.done(replies),
        Err(error) => Ending::stopped(overlay.task, error),
    };
    Ran { ending, lacks: lacks.into_iter().collect(), invalid, uses }
}

#[cfg(test)]
mod tests {
    use huddle_commands::{Command, find};

    use super::*;

    fn is_light(lines: &[&str]) -> bool {
        let task = |line: &&str| {
            let mut words = line.split(' ').map(|word| word.to_owned().into());
            let name: bytes::Bytes = words.next().unwrap();
            Task::Command(
                Command::new(find(&name).unwrap(), Default::default(), words.collect()).unwrap(),
            )
        };
        let (tasks, records) =
            (lines.iter().map(task).collect(), vec![("a".into(), None), ("b".into(), None)]);
        perform_if_light(&Work { tasks, records, reply_bytes_max: usize::MAX, ..Work::default() })
            .is_some()
    }

    #[test]
    fn much_work_on_small_items_stays_off_the_gateways_thread() {
        assert!(is_light(&["SADD a 1", "RENAME a b", "SRANDMEMBER b -10"]));
        assert!(!is_light(&["SADD a 1", "RENAME a b", "SRANDMEMBER b -450000"]));
        assert!(!is_light(&["SETRANGE a 16000000 x", "BITOP NOT b a"]));
        assert!(!is_light(&[&format!("RESTORE a 0 {}", "x".repeat(1 << 20))]));
    }
}
