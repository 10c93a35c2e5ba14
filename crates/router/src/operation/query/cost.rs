//! What a query costs beyond its fan-out: its requests, and the servers that it waits for.
//!
//! `docs/concepts.md` defines both. Whatever goes through `Search::send` is counted by itself. Code that sends
//! anything else for a query calls [`Cost::add_requests`].

use huddle_wire::{CellId, ServerId};
use smallvec::SmallVec;

use crate::health::cluster::Cluster;

/// A cell's word is that of a server and of its witness, or of the peer that it asks.
const SERVERS_PER_WORD: usize = 2;

#[derive(Default)]
pub(crate) struct Cost {
    /// Those that its search doesn't list.
    other_requests: u32,
    /// It needs the word of so many cells in all, and any will do.
    cells_min: usize,
}

impl Cost {
    pub fn add_requests(&mut self, count: u32) {
        self.other_requests += count;
    }

    pub fn await_any_cells(&mut self, count: usize) {
        self.cells_min = self.cells_min.max(count);
    }

    /// All its requests, if its search has `listed` so many.
    pub fn requests(&self, listed: usize) -> u32 {
        self.other_requests + listed as u32
    }

    /// `visited` are the distinct servers of its fan-out.
    pub fn servers_waited_for(&self, visited: &[ServerId], cluster: &Cluster) -> u32 {
        let seats = visited.iter().filter_map(|&server| cluster.seat_of(server));
        let mut cells = SmallVec::<[CellId; 128]>::from_iter(seats.map(|seat| seat.cell()));
        let unseated = visited.len() - cells.len();
        (unseated + self.servers_of(&mut cells)) as u32
    }

    /// `visited` has the cell of each visited server.
    fn servers_of(&self, visited: &mut [CellId]) -> usize {
        visited.sort_unstable();
        let by_cell = visited.chunk_by(CellId::eq);
        let in_visited_cells: usize =
            by_cell.clone().map(|it| it.len().max(SERVERS_PER_WORD)).sum();
        let other_cells = self.cells_min.saturating_sub(by_cell.count());
        in_visited_cells + other_cells * SERVERS_PER_WORD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn servers(visited: &[u16], cells_min: usize) -> usize {
        let mut cost = Cost::default();
        cost.await_any_cells(cells_min);
        cost.servers_of(&mut Vec::from_iter(visited.iter().copied().map(CellId)))
    }

    #[test]
    fn a_cell_is_two_servers_unless_all_three_were_visited() {
        assert_eq!(servers(&[], 0), 0);
        assert_eq!(servers(&[4], 0), 2);
        assert_eq!(servers(&[4, 7, 4], 0), 4);
        assert_eq!(servers(&[4, 7, 4, 4], 0), 5);
    }

    #[test]
    fn a_visited_cell_counts_toward_those_that_the_guard_needs() {
        assert_eq!(servers(&[4], 4), 8);
        assert_eq!(servers(&[4, 7, 4], 1), 4);
    }
}
