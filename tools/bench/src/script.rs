//! A trace as an endless list of steps: each is one query and the writes that follow it.
//!
//! Several machines can share a trace by each taking a [`Part`]. An item is then written by one
//! part only, because a process can judge the age of an answer only against its own writes.

use std::ops::Range;
use std::str::FromStr;

use huddle_workload::{Item, Operation, Trace, Workload};

/// A request for the totals goes to every server, so those of hundreds of parts at once would show in the waits.
const ASKING_PARTS_MAX: usize = 16;

/// One of several equal shares of a trace. As text: `INDEX/COUNT`, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: usize,
    count: usize,
}

impl Part {
    /// The whole trace.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Draws only this part of a built-in workload, for [`Script::of_share`].
    pub(crate) fn draw(self, workload: &Workload, loud_steps: Range<usize>) -> Option<Trace> {
        workload.share(self.index, self.count, loud_steps)
    }

    /// Where this part begins among so many things, if all parts are spaced evenly.
    pub(crate) fn start_among(self, things: usize) -> usize {
        things * self.index / self.count
    }

    pub(crate) fn asks_for_totals(self) -> bool {
        self.index < ASKING_PARTS_MAX
    }

    fn writes(self, item: Item) -> bool {
        item as usize % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').map(|(index, count)| (index.parse(), count.parse()));
        match numbers {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("expected INDEX/COUNT, from 0/COUNT upward"),
        }
    }
}

/// What the clients play.
pub struct Script {
    trace: Trace,
    /// Where each query is among the trace's operations.
    query_positions: Vec<usize>,
    /// Which of the trace's queries are played.
    played: Part,
    /// Which items are loaded and written.
    part: Part,
}

impl Script {
    /// The trace must have a query.
    pub fn new(trace: Trace, part: Part) -> Self {
        assert!(trace.query_count() > 0);
        let is_query = |&position: &usize| matches!(trace.operation(position), Operation::Query(_));
        let query_positions = (0..trace.len()).filter(is_query).collect();
        Self { query_positions, trace, played: part, part }
    }

    /// For a trace that holds only this part's queries.
    pub(crate) fn of_share(trace: Trace, part: Part) -> Self {
        Self { played: Part::WHOLE, ..Self::new(trace, part) }
    }

    pub(crate) fn trace(&self) -> &Trace {
        &self.trace
    }

    pub(crate) fn part(&self) -> Part {
        self.part
    }

    pub(crate) fn query(&self, step: u64) -> &[Item] {
        match self
            .trace
            .operation(self.position(step as usize * self.played.count + self.played.index))
        {
            Operation::Query(items) => items,
            Operation::Write(_) => unreachable!("only queries' positions are listed"),
        }
    }

    pub(crate) fn writes(&self, step: u64) -> impl Iterator<Item = Item> {
        let first = step as usize * self.played.count;
        let writes = (first..first + self.played.count).flat_map(|query| {
            (self.position(query) + 1..).map_while(|position| {
                match self.trace.operation(position % self.trace.len()) {
                    Operation::Write(item) => Some(item),
                    Operation::Query(_) => None,
                }
            })
        });
        writes.filter(|&item| self.part.writes(item))
    }

    /// How many times `steps` steps go through the trace.
    pub(crate) fn passes(&self, steps: u64) -> f64 {
        steps as f64 * self.played.count as f64 / self.query_positions.len() as f64
    }

    /// This part's share of the catalogue.
    pub fn all_items(&self) -> Vec<Item> {
        (0..self.trace.catalogue().len() as Item).filter(|&item| self.part.writes(item)).collect()
    }

    /// This part's share of the items that some query reads.
    pub fn items_read(&self) -> Vec<Item> {
        let mut is_read = vec![false; self.trace.catalogue().len()];
        self.trace.queries().flatten().for_each(|&item| is_read[item as usize] = true);
        self.all_items().into_iter().filter(|&item| is_read[item as usize]).collect()
    }

    /// This part's share of the items that the trace writes.
    pub(crate) fn items_written(&self) -> impl Iterator<Item = Item> {
        self.trace.operations().filter_map(|operation| match operation {
            Operation::Write(item) => self.part.writes(item).then_some(item),
            Operation::Query(_) => None,
        })
    }

    fn position(&self, query: usize) -> usize {
        self.query_positions[query % self.query_positions.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_share_out_every_query_and_write() {
        let text = "# items=9\n!set 8\n0\n!set 4\n!set 5\n1\n2\n!set 7\n3\n";
        let (mut queries, mut writes) = (Vec::new(), Vec::new());
        for part in ["0/2", "1/2"] {
            let script = Script::new(Trace::read(text.as_bytes()).unwrap(), part.parse().unwrap());
            queries.extend((0..3).map(|step| script.query(step)[0]));
            writes.extend((0..2).flat_map(|step| script.writes(step)));
        }
        assert_eq!(queries, [0, 2, 0, 1, 3, 1]);
        assert_eq!(writes, [4, 8, 5, 7]);
    }
}
