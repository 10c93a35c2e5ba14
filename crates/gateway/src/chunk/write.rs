//! Sending one phase's writes. That is one batch, unless a key has more runs than fit in one write.
//!
//! A key's consecutive runs are sent as one *group*, so that a thousand commands wait for one
//! sync and not for a thousand. If the cell undoes a group or has no room for it, nothing has
//! changed, and its runs are sent again one by one. Each batch has a deadline of its own.
//!
//! Commands on large items may be too many for one deadline. Those that their cell hadn't come to are
//! sent again, for as long as each batch saves some. The oldest has had its turn, so every batch ends it.
//! Those that have kept every reply back for a whole deadline are given up, since the client might resend.
//!
//! Invariants: only a write that is saved yields values, and only one that can never be applied is
//! called unavailable. A run is sent only once the cell has judged the earlier ones on its key.

use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use huddle_base::{SeededMap, SeededSet};
use huddle_client::{
    Change, Client, Condition, Database, Edit, Error, Expiry, ItemError, Operation, Value, Written,
};

use super::Chunk;
use super::plan::Run;
use crate::failure::Failure;
use crate::setbacks::Setbacks;

/// The reason in the error of a write that was given up.
pub const KEPT_REPLIES_BACK: &str = "its pipeline had been without a reply for too long";

/// What became of a phase's writes.
#[derive(Default)]
pub struct Outcomes {
    /// For each run, the values that no command has taken yet.
    pub runs: Vec<Result<std::vec::IntoIter<Value>, Failure>>,
    /// Why a batch failed as a whole.
    pub error: Option<Error>,
    /// The transactions that were undone: each one's position among the runs, and the limit it passed.
    pub undone: SeededMap<usize, ItemError>,
    /// The positions of the runs that weren't sent, because their key was in doubt.
    pub in_doubt: SeededSet<usize>,
    /// And of those that were given up.
    pub given_up: SeededSet<usize>,
}

/// Consecutive runs of one key, which are sent as one write.
#[derive(Clone, Copy)]
struct Group {
    first: usize,
    count: usize,
    /// False once a group on this key has had to be taken apart.
    may_join: bool,
}

/// A phase's writes, which are sent a batch at a time.
pub struct Writes {
    database: Database,
    runs: Vec<Run>,
    /// The next batch, the oldest first.
    groups: Vec<Group>,
    are_several_commands: bool,
    is_late: bool,
}

/// Sends nothing yet.
pub fn prepare(
    setbacks: &Setbacks,
    database: Database,
    runs: Vec<Run>,
    are_several_commands: bool,
) -> (Writes, Outcomes) {
    let unsent = vec![Err(Failure::Unavailable); runs.len()];
    let mut outcomes = Outcomes { runs: unsent, ..Outcomes::default() };
    if setbacks.has_doubts() {
        let is_in_doubt = |&at: &usize| setbacks.is_in_doubt(database, &runs[at].key);
        outcomes.in_doubt = (0..runs.len()).filter(is_in_doubt).collect();
    }
    let firsts = (0..runs.len()).filter(|&at| !runs[at].has_predecessor);
    let firsts = firsts.filter(|at| !outcomes.in_doubt.contains(at));
    let mut groups: Vec<_> = firsts.map(|first| Group::starting_at(first, true, &runs)).collect();
    groups.sort_unstable_by_key(|group| group.first);
    (Writes { database, runs, groups, are_several_commands, is_late: false }, outcomes)
}

impl Writes {
    /// The position of the oldest run that is still to be sent. Those before it have their last outcome.
    pub fn oldest(&self) -> Option<usize> {
        self.groups.first().map(|group| group.first)
    }

    /// Sends the next batch, if there is one. `spent` is gone from its deadline. `chunk_bytes` adds up the
    /// values of the whole chunk.
    pub async fn send(
        &mut self,
        chunk @ &Chunk { worker, setbacks, .. }: &Chunk<'_>,
        client: &Result<Client, Error>,
        outcomes: &mut Outcomes,
        spent: Duration,
        chunk_bytes: &AtomicUsize,
    ) {
        let &mut Self { ref mut runs, are_several_commands, .. } = self;
        let groups = std::mem::take(&mut self.groups);
        if groups.is_empty() {
            return;
        }
        let change = |group: &Group| group.change(runs, are_several_commands);
        let changes: Vec<_> = groups.iter().map(change).collect();
        let forms: Vec<_> = changes.iter().map(|change| Form::of(&change.edit)).collect();
        let started = Instant::now();
        let mut writer = chunk.after_spending(spent, client);
        if self.is_late {
            writer = writer.map(|writer| writer.hasty(true));
        }
        let mut written = write_batch(&writer, changes, &mut outcomes.error).await;
        if let bytes @ 1.. = keep_yields(&mut written) {
            chunk.charge(bytes, chunk_bytes);
        }
        let took = started.elapsed() + spent;
        worker.observe_write(took);
        if written.iter().any(|it| matches!(it, Written::Unknown)) {
            setbacks.note_wasted_time(took, worker.gateway.deadline());
        }
        let is_late = setbacks.note_time(took, worker.gateway.deadline());
        self.is_late |= is_late;
        let ended = groups.into_iter().zip(forms).zip(written).collect();
        self.groups = outcomes.record_all(ended, runs, is_late && are_several_commands);
        self.groups.sort_unstable_by_key(|group| group.first);
        self.note_doubts_if_ended(setbacks, outcomes);
    }

    /// Sends no more of what the reply to `step` waits for: its own runs, or all if it is of a later phase.
    pub fn give_up_for(&mut self, step: usize, setbacks: &Setbacks, outcomes: &mut Outcomes) {
        let is_own = |group: &Group| self.runs[group.first].step == step;
        let has_own = self.groups.first().is_some_and(is_own);
        for group in self.groups.extract_if(.., |group| !has_own || is_own(group)) {
            outcomes.given_up.extend(same_key(group.first, &self.runs));
        }
        self.note_doubts_if_ended(setbacks, outcomes);
    }

    fn note_doubts_if_ended(&self, setbacks: &Setbacks, outcomes: &Outcomes) {
        if self.groups.is_empty() {
            for (run, outcome) in self.runs.iter().zip(&outcomes.runs) {
                if matches!(outcome, Err(Failure::Unknown)) {
                    setbacks.doubt(self.database, &run.key);
                }
            }
        }
    }
}

/// Makes the strings and lists that some writes have yielded fit to wait, and gives their memory.
fn keep_yields(written: &mut [Written]) -> usize {
    let mut bytes = 0;
    for written in written {
        let Written::Ran(values) = written else { continue };
        for value in values
            .iter_mut()
            .filter(|it| matches!(it, Value::Bytes(_) | Value::List(_) | Value::Item(_)))
        {
            value.unshare();
            bytes += value.memory_bytes();
        }
    }
    bytes
}

/// Sets `failure` if the batch fails as a whole.
async fn write_batch(
    client: &Result<Client, Error>,
    changes: Vec<Change>,
    failure: &mut Option<Error>,
) -> Vec<Written> {
    let count = changes.len();
    let written = async { client.as_ref().map_err(Error::clone)?.write_each(changes).await }.await;
    written.unwrap_or_else(|error| {
        let nothing_was_sent = matches!(error, Error::Rejected(_) | Error::Unavailable(_));
        *failure = Some(error);
        vec![if nothing_was_sent { Written::NotApplied } else { Written::Unknown }; count]
    })
}

impl Group {
    /// Takes as many runs as fit in one write.
    fn starting_at(first: usize, may_join: bool, runs: &[Run]) -> Self {
        let mut size = runs[first].size;
        let fits = |&at: &usize| size.joined(runs[at].size).map(|joined| size = joined).is_some();
        let joined =
            if may_join { same_key(first, runs).skip(1).take_while(fits).count() } else { 0 };
        Self { first, count: 1 + joined, may_join }
    }

    fn positions(self, runs: &[Run]) -> impl Iterator<Item = usize> {
        same_key(self.first, runs).take(self.count)
    }

    /// A run that goes alone gives up its operations, unless it may be sent again.
    fn change(self, runs: &mut [Run], may_resend: bool) -> Change {
        let is_transaction = self.positions(runs).any(|at| runs[at].is_transaction);
        let operations = match self.count {
            1 if !may_resend => std::mem::take(&mut runs[self.first].operations),
            _ => self.positions(runs).flat_map(|at| &runs[at].operations).cloned().collect(),
        };
        let key = runs[self.first].key.clone();
        // A plain `SET` or `DEL` is sent in the form that a cell applies without running operations.
        match &operations[..] {
            [Operation::Delete] => Change::delete(key),
            [
                Operation::Set {
                    value,
                    condition: Condition::Always,
                    expiry: Expiry::Never,
                    get: false,
                },
            ] => Change::set(key, value.clone()),
            _ if is_transaction => Change { key, edit: Edit::Transaction(operations) },
            _ => Change::run(key, operations),
        }
    }
}

/// The positions of a run and of all the later ones on its key.
fn same_key(first: usize, runs: &[Run]) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(first), |&position| runs[position].successor)
}

/// What must be remembered of an edit, to understand its outcome.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Delete,
    Transaction,
    Other,
}

impl Form {
    fn of(edit: &Edit) -> Self {
        match edit {
            Edit::Replace { value: None, .. } => Self::Delete,
            Edit::Transaction(_) => Self::Transaction,
            _ => Self::Other,
        }
    }
}

impl Outcomes {
    /// Notes what became of a batch, and returns the next.
    fn record_all(
        &mut self,
        ended: Vec<((Group, Form), Written)>,
        runs: &[Run],
        shared_a_deadline: bool,
    ) -> Vec<Group> {
        let is_judged = |it: &Written| !matches!(it, Written::NotApplied | Written::Unknown);
        let goes_on = shared_a_deadline && ended.iter().any(|(_, written)| is_judged(written));
        let record = |(place, ((group, form), written))| match written {
            Written::NotApplied if goes_on && place > 0 => Some(group),
            written => self.record(group, written, form, runs),
        };
        ended.into_iter().enumerate().filter_map(record).collect()
    }

    /// Notes what became of a group, and returns the one to send next on its key.
    fn record(
        &mut self,
        group: Group,
        written: Written,
        form: Form,
        runs: &[Run],
    ) -> Option<Group> {
        let limit = match (&written, form) {
            (Written::Ran(values), Form::Transaction) => ItemError::undoing(values),
            _ => None,
        };
        let result = limit.map_or(outcome(written, form == Form::Delete), |_| Err(Failure::Full));
        let is_judged = matches!(result, Ok(_) | Err(Failure::Full));
        match result {
            result if group.count == 1 => {
                self.undone.extend(limit.map(|limit| (group.first, limit)));
                self.runs[group.first] = result;
            }
            Ok(mut values) => group.positions(runs).for_each(|position| {
                let own = Vec::from_iter(values.by_ref().take(runs[position].operations.len()));
                self.runs[position] = Ok(own.into_iter());
            }),
            Err(Failure::Full) => return Some(Group::starting_at(group.first, false, runs)),
            Err(failure) => group.positions(runs).for_each(|at| self.runs[at] = Err(failure)),
        }
        let next = same_key(group.first, runs).nth(group.count).filter(|_| is_judged)?;
        Some(Group::starting_at(next, group.may_join, runs))
    }
}

fn outcome(written: Written, is_delete: bool) -> Result<std::vec::IntoIter<Value>, Failure> {
    let values = match written {
        Written::Ran(values) => values,
        Written::Applied { existed } => vec![Value::Integer((existed || !is_delete).into())],
        Written::ConditionFailed => vec![Value::Integer(0)],
        Written::Full => return Err(Failure::Full),
        Written::NotApplied => return Err(Failure::Unavailable),
        Written::Unknown => return Err(Failure::Unknown),
    };
    Ok(values.into_iter())
}

#[cfg(test)]
mod tests {
    use super::super::plan::Plan;
    use super::super::tests::queue_of;
    use super::*;

    /// The runs that are sent again after a batch of three has ended so, at its deadline.
    fn sent_again(written: [Written; 3]) -> Vec<usize> {
        let plan = Plan::new(queue_of("INCR a, INCR b, INCR c").iter(), &Default::default());
        let runs = &plan.phases[0].runs;
        let mut outcomes =
            Outcomes { runs: vec![Err(Failure::Unavailable); 3], ..Outcomes::default() };
        let groups = (0..3).map(|first| (Group::starting_at(first, true, runs), Form::Other));
        let next = outcomes.record_all(groups.zip(written).collect(), runs, true);
        next.iter().map(|group| group.first).collect()
    }

    /// How many commands each write has, of a pipeline that repeats `commands` on one key.
    fn joined(commands: &str, repeats: usize) -> Vec<usize> {
        let queue = queue_of(&vec![commands; repeats].join(", "));
        let plan = Plan::new(queue.iter(), &Default::default());
        let runs = &plan.phases[0].runs;
        let group = |first| Group::starting_at(first, true, runs);
        let next = |last: &Group| same_key(last.first, runs).nth(last.count).map(group);
        std::iter::successors(Some(group(0)), next).map(|it| it.count).collect()
    }

    #[test]
    fn commands_that_are_joined_stay_within_one_writes_allowance() {
        assert_eq!(joined("GETDEL a", 9), [4, 4, 1]);
        assert_eq!(joined("SETRANGE a 1000000 x, DEL a", 5), [6, 4]);
        assert_eq!(joined("INCRBYFLOAT a 0E-8", 100), [48, 48, 4]);
    }

    #[test]
    fn the_oldest_write_does_not_hold_back_every_reply_for_another_deadline() {
        let saved = Written::Ran(vec![Value::Integer(1)]);
        assert_eq!(sent_again([Written::NotApplied, saved, Written::NotApplied]), [2]);
    }

    /// The runs of the first phase that are given up for `step`, once those `ended` have ended as unknown.
    /// And whether key `a` is then in doubt.
    fn given_up(pipeline: &str, ended: usize, step: usize) -> (Vec<usize>, bool) {
        let runs = Plan::new(queue_of(pipeline).iter(), &Default::default()).phases.remove(0).runs;
        let firsts = (ended..runs.len()).filter(|&at| !runs[at].has_predecessor);
        let groups = firsts.map(|first| Group::starting_at(first, true, &runs)).collect();
        let mut outcomes =
            Outcomes { runs: vec![Err(Failure::Unknown); ended], ..Outcomes::default() };
        let (database, are_several_commands, is_late) = Default::default();
        let setbacks = Setbacks::default();
        Writes { database, runs, groups, are_several_commands, is_late }.give_up_for(
            step,
            &setbacks,
            &mut outcomes,
        );
        let mut positions = Vec::from_iter(outcomes.given_up);
        positions.sort_unstable();
        (positions, setbacks.is_in_doubt(database, b"a"))
    }

    #[test]
    fn only_the_writes_that_the_next_reply_waits_for_are_given_up() {
        assert_eq!(given_up("DEL a b c, INCR d, INCR c", 1, 0).0, [1, 2, 4]);
        assert_eq!(given_up("INCR a, GET a, INCR b, INCR c", 1, 1), (vec![1, 2], true));
    }

    #[test]
    fn writes_that_a_working_cell_had_not_come_to_get_a_deadline_of_their_own() {
        let saved = Written::Ran(vec![Value::Integer(1)]);
        assert_eq!(sent_again([saved, Written::Unknown, Written::NotApplied]), [2]);
        assert_eq!(
            sent_again([Written::NotApplied, Written::Unknown, Written::NotApplied]),
            [0; 0]
        );
    }
}
