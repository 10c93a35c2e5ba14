//! A transaction without scripts, whose items are too large to be run on together.
//!
//! Only the keys of `RENAME` and its like need come to the gateway. The steps on all other keys are *passed* to their
//! cells, in the commit that ends the run. Invariant: each key is on one side, so its commands keep their order.

use bytes::Bytes;
use huddle_base::SeededSet;
use huddle_client::{CommitError, Contact, Uncommitted};
use huddle_commands::{Combine, Reply};
use huddle_wire::step::Step;

use crate::driving::Unrun;
use crate::work::Task;

/// How the replies of the tasks that are left, and then those of the passed steps, become the transaction's.
pub(crate) struct Passing {
    /// For each of those, the task that it came from, and its place among that one's steps.
    origins: Vec<(usize, usize)>,
    combines: Vec<Combine>,
}

impl Passing {
    /// Also gives the tasks that are left, and the steps to pass. None if either would be empty.
    pub fn of(tasks: &[Task]) -> Option<(Self, Vec<Task>, Vec<Step>)> {
        if tasks.iter().any(Task::is_lua) {
            return None;
        }
        let has_no_steps =
            |it: &&Task| matches!(it, Task::Command(it) if it.row().number().is_none());
        let kept: SeededSet<&Bytes> =
            tasks.iter().filter(has_no_steps).flat_map(Task::keys).collect();
        let (mut left, mut passed, mut combines) = (Vec::new(), Vec::new(), Vec::new());
        for (place, task) in tasks.iter().enumerate() {
            let (steps, combine) = match task {
                Task::Command(command) if !has_no_steps(&task) => command.clone().into_steps(),
                Task::Step(step) => (vec![step.clone()], Combine::LAST),
                other => {
                    left.push(((place, 0), other.clone()));
                    (Vec::new(), Combine::LAST)
                }
            };
            for (number, step) in steps.into_iter().enumerate() {
                match kept.contains(&step.key) {
                    true => left.push(((place, number), Task::Step(step))),
                    false => passed.push(((place, number), step)),
                }
            }
            combines.push(combine);
        }
        let ((mut origins, left), (more, passed)): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) =
            (left.into_iter().unzip(), passed.into_iter().unzip());
        origins.extend(more);
        (!left.is_empty() && !passed.is_empty()).then_some((
            Self { origins, combines },
            left,
            passed,
        ))
    }

    pub fn result(&self, result: Result<Vec<Reply>, Unrun>) -> Result<Vec<Reply>, Unrun> {
        let replies = result.map_err(|unrun| self.blame(unrun))?;
        let mut replies = Vec::from_iter(self.origins.iter().zip(replies));
        replies.sort_by_key(|(origin, _)| **origin);
        let mut replies = replies.into_iter().peekable();
        let reply = |(place, combine): (usize, &Combine)| {
            let own = || replies.next_if(|(origin, _)| origin.0 == place).map(|(_, reply)| reply);
            combine.apply(std::iter::from_fn(own))
        };
        Ok(self.combines.iter().enumerate().map(reply).collect())
    }

    /// The request as the transaction's own tasks have it.
    pub fn contact(&self, mut contact: Contact) -> Contact {
        contact.positions.iter_mut().for_each(|at| *at = self.origins[*at as usize].0 as u32);
        contact
    }

    fn blame(&self, mut unrun: Unrun) -> Unrun {
        if let Unrun::Stopped { part: place, .. }
        | Unrun::Commit(CommitError::Uncommitted(
            Uncommitted::Limit { step: place, .. } | Uncommitted::Full { step: Some(place) },
        )) = &mut unrun
        {
            *place = self.origins[*place].0;
        }
        unrun
    }
}
