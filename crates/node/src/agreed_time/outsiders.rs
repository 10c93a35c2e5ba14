//! The clocks outside a cell, which notice when two or all of its own are wrong together.
//!
//! They never set its time. They only put that in doubt, by a *rival*: another time on which at least as
//! many clocks agree. Clocks that are each wrong in their own way make none. The time of most of the cluster's
//! clocks is a rival too (`census`).

use huddle_wire::snapshot::CLOCK_WAIT_MAX;
use huddle_wire::{CellId, Map, ServerId};

use super::verdict::{Clock, Span};

/// Derived: with two other cells, the one that is wrong is outnumbered.
pub(super) const OUTSIDERS_MAX: usize = 6;
/// Clocks that are this close back each other. Guessed: what a poor time service leaves.
pub(super) const ALIKE_MICROS: i64 = 100_000;
/// Derived: commands can wait out a smaller difference between whole cells.
pub(super) const APART_MICROS: i64 = CLOCK_WAIT_MAX.as_micros() as i64;

/// Those whom the servers of `cell` ask: the next cells' servers, and spares if those are too few.
pub(crate) fn outsiders(map: &Map, cell: CellId) -> Vec<ServerId> {
    let later = map.live_cells().filter(|it| it.0 > cell);
    let cells = later.chain(map.live_cells().take_while(|it| it.0 < cell));
    let spares = map.servers.iter().map(|it| it.id).filter(|&it| map.cell_of(it).is_none());
    cells.flat_map(|it| it.1.seats.servers).chain(spares).take(OUTSIDERS_MAX).collect()
}

/// A clock that shows a rival of the time for which the cell has `voted`.
pub(super) fn rival(voted: Span, inside: &[Clock], outside: &[Clock]) -> Option<Clock> {
    let between_cells = outside.iter().map(|&it| (it, APART_MICROS));
    let mut candidates = inside.iter().map(|&it| (it, ALIKE_MICROS)).chain(between_cells);
    let is_rival = |&(candidate, margin_micros): &(Clock, i64)| {
        let is_apart = |it: &Clock| it.shown.distance(voted) > margin_micros;
        let backs = |it: &Clock| {
            is_apart(it) && !it.has_leapt() && it.shown.distance(candidate.shown) <= ALIKE_MICROS
        };
        // In a tie, clocks that have only just started yield to those that have run on.
        let weight = |counts: &dyn Fn(&Clock) -> bool| {
            let mut clocks = inside.iter().chain(outside).filter(|it| counts(it));
            (clocks.clone().count(), clocks.any(|it| it.is_steady()))
        };
        weight(&backs) >= weight(&|it| !is_apart(it)).max((2, false))
    };
    candidates.find(is_rival).map(|it| it.0)
}

/// The time of most of the cluster's clocks, if that is a rival. A teller may be wrong, as after a freeze, so
/// more of them must report a rival than not.
pub(super) fn rival_majority(voted: Span, majorities: &[Span]) -> Option<Span> {
    let mut rivals = majorities.iter().copied().filter(|it| it.distance(voted) > APART_MICROS);
    rivals.nth(majorities.len() / 2)
}
