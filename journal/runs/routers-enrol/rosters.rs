//! An exhaustive check of the rules in `journal/routers-enrol.md`.
//!
//!     rustc --edition 2021 -O rosters.rs && ./rosters
//!
//! There are no clocks, so any process may freeze at any step, and Raft is assumed. One router enrols, in a cluster
//! that may add a cell and drain one. Cell 0 may ban a holder. Every recovery that asks for nothing is tried in every
//! state: whatever the given-up cells and the router could do after it, they can also do before it.
//! It runs once with all conditions, and then once without each. Add `trace` to see the steps.

use std::collections::{HashSet, VecDeque};

const CONDITIONS: &[&str] = &[
    "a router stands only once half of its map's cells have enrolled it",
    "the guard asks half of the cells",
    "the plan allows for every map of the generation",
    "drained cells count as given up",
    "a salvaged cell's roster isn't relied on",
    "the charter waits for every router on a whole cell's roster",
    "a router that has withdrawn never stands again",
    "a reply's floor ends a lower standing",
    "a router is forgotten only once every cell has raised its floor",
    "a standing covers only the cells that it names",
    "the floors that forget a router are of all the cells that it names",
    "a sealed cell's copies aren't used",
    "a router borrows only from owners that have enrolled it",
    "a loan goes by the owner's own enrolment, and not by the router's standing",
    "an enrolment brings the bans",
    "a ban waits for every router on the roster",
];

/// An epoch, and how many cells the router's map had.
type Standing = (u8, u8);

#[derive(Clone, Copy, Hash, PartialEq, Eq, Default)]
struct State {
    founded: u8,
    may_grow: bool,
    may_drain: bool,
    cells: u8,
    /// The last founding cell drains, is sealed and is removed.
    is_draining: bool,
    is_removed: bool,
    floors: [u8; 5],
    rosters: [Option<Standing>; 5],
    /// What a coordinator, perhaps a deposed one, has once found all floors to be.
    forgets: [bool; 6],
    is_banned: bool,
    is_ban_done: bool,
    // The router.
    known_cells: u8,
    knows_removal: bool,
    claims: [Option<Standing>; 5],
    standing: Option<Standing>,
    knows_ban: bool,
    has_withdrawn: bool,
}

impl State {
    fn drained(&self) -> u8 {
        1 << (self.founded - 1)
    }
    fn live(&self) -> u8 {
        ((1 << self.cells) - 1) & !(self.drained() * u8::from(self.is_removed))
    }
    fn counted(&self) -> u8 {
        ((1 << self.known_cells) - 1) & !(self.drained() * u8::from(self.knows_removal))
    }

    fn steps(&self, off: &str, out: &mut Vec<(&'static str, State)>) {
        let mut step = |name, change: &dyn Fn(&mut State)| {
            let mut next = *self;
            change(&mut next);
            out.push((name, next));
        };
        if self.may_grow {
            step("a cell is added", &|it| it.cells = it.founded + 1);
        }
        if self.may_drain {
            step("a cell drains", &|it| it.is_draining = true);
            step("it is sealed and removed", &|it| it.is_removed = it.is_draining);
        }
        step("the router gets the map", &|it| (it.known_cells, it.knows_removal) = (it.cells, it.is_removed));
        step("the router withdraws", &|it| it.has_withdrawn = true);
        let is_raised = |cell: u8| self.floors[usize::from(cell)] == 1 || self.live() & 1 << cell == 0;
        if (0..self.cells).all(is_raised) {
            step("a coordinator finds all floors raised", &|it| it.forgets[usize::from(it.cells)] = true);
        }
        for cell in 0..usize::from(self.cells) {
            if self.live() & 1 << cell != 0 {
                step("a cell raises its floor", &|it| it.floors[cell] = 1);
            }
            for epoch in (0..2).filter(|_| self.counted() & 1 << cell != 0) {
                step("a cell enrols the router", &|it| {
                    let (old_epoch, old_cells) = it.rosters[cell].unwrap_or_default();
                    it.rosters[cell] = Some((epoch.max(old_epoch), it.known_cells.max(old_cells)));
                    it.claims[cell] = it.rosters[cell];
                    it.knows_ban |= cell == 0 && it.is_banned && off != "an enrolment brings the bans";
                });
            }
            let Some((0, named)) = self.rosters[cell] else { continue };
            let least = if off == "the floors that forget a router are of all the cells that it names" { 0 } else { named };
            let is_alone = off == "a router is forgotten only once every cell has raised its floor" && self.floors[cell] == 1;
            if is_alone || self.forgets[usize::from(least)..].contains(&true) {
                step("a cell forgets the router", &|it| it.rosters[cell] = None);
            }
        }
        for epoch in 0..2 {
            let has = |&cell: &usize| {
                self.counted() & 1 << cell != 0 && self.claims[cell].is_some_and(|it| it.0 >= epoch && it.1 >= self.known_cells)
            };
            let is_hasty = off == "a router stands only once half of its map's cells have enrolled it";
            if (0..5).filter(has).count() as u32 >= if is_hasty { 1 } else { self.counted().count_ones().div_ceil(2) } {
                step("the router stands", &|it| it.standing = Some((epoch, it.known_cells)));
            }
        }
        step("the owner logs a ban", &|it| it.is_banned = true);
        if self.is_banned {
            step("the router confirms the ban", &|it| it.knows_ban = true);
            if self.rosters[0].is_none() || self.knows_ban || self.has_withdrawn || off == "a ban waits for every router on the roster" {
                step("the owner writes past the holder", &|it| it.is_ban_done = true);
            }
        }
    }

    fn covers(&self, standing: Option<Standing>, cell: u8, off: &str) -> bool {
        let stands = !self.has_withdrawn || off == "a router that has withdrawn never stands again";
        stands && standing.is_some_and(|(epoch, cells)| {
            (cell < cells || off == "a standing covers only the cells that it names")
                && (self.floors[usize::from(cell)] <= epoch || off == "a reply's floor ends a lower standing")
        })
    }

    /// As `Map::could_fool_a_router`.
    fn could_fool(&self, mut strays: u8, off: &str) -> bool {
        if off == "the plan allows for every map of the generation" {
            return strays.count_ones() >= self.live().count_ones().div_ceil(2);
        }
        let always = ((1u8 << self.founded) - 1) & !(self.drained() * u8::from(self.is_draining));
        if self.is_removed && off != "drained cells count as given up" {
            strays |= self.drained();
        }
        always.count_ones() < 3 || strays.count_ones() >= (always | strays).count_ones().div_ceil(2)
    }

    fn wrong(&self, off: &str) -> Option<&'static str> {
        let known = || (0..self.known_cells).filter(|it| self.counted() & 1 << it != 0);
        for holder in known().filter(|&it| it != 0 && self.is_ban_done && !self.knows_ban) {
            let is_sealed = self.live() & 1 << holder == 0 && off != "a sealed cell's copies aren't used";
            let claim = match off {
                "a router borrows only from owners that have enrolled it" => self.claims[0].or(self.standing),
                "a loan goes by the owner's own enrolment, and not by the router's standing" => self.claims[0].and(self.standing),
                _ => self.claims[0],
            };
            if !is_sealed && self.covers(claim, holder, off) {
                return Some("the router takes a banned copy");
            }
        }
        let subsets = |of: u8| (0..=of).filter(move |it| it & !of == 0);
        for running in subsets(self.live()).skip(1) {
            for salvaged in subsets(self.live() & !running) {
                let whole = self.live() & !running & !salvaged;
                let is_listed = (0..5).any(|cell| whole & 1 << cell != 0 && self.rosters[cell].is_some());
                let is_awaited = is_listed && !self.has_withdrawn && off != "the charter waits for every router on a whole cell's roster";
                let unsure = if off == "a salvaged cell's roster isn't relied on" { 0 } else { salvaged };
                if is_awaited || self.could_fool(running | unsure, off) {
                    continue;
                }
                let answering = self.counted() & (running | !self.live());
                let needed = if off == "the guard asks half of the cells" { 1 } else { self.counted().count_ones().div_ceil(2) };
                for cell in known().filter(|it| running & 1 << it != 0) {
                    if self.covers(self.standing, cell, off) || answering.count_ones() >= needed {
                        return Some("the router believes a cell that was given up");
                    }
                }
            }
        }
        None
    }
}

/// Gives the number of states, and the shortest way to a wrong answer.
fn explore(first: State, off: &str) -> (usize, Option<Vec<&'static str>>) {
    let (mut seen, mut parents) = (HashSet::from([first]), vec![(0, "")]);
    let (mut queue, mut out) = (VecDeque::from([(0, first)]), Vec::new());
    while let Some((mut at, state)) = queue.pop_front() {
        if let Some(wrong) = state.wrong(off) {
            let mut way = vec![wrong];
            while at > 0 {
                way.insert(0, parents[at].1);
                at = parents[at].0;
            }
            return (seen.len(), Some(way));
        }
        state.steps(off, &mut out);
        for (name, next) in out.drain(..).filter(|it| seen.insert(it.1)) {
            parents.push((at, name));
            queue.push_back((parents.len() - 1, next));
        }
    }
    (seen.len(), None)
}

fn main() {
    let first = |(founded, may_grow, may_drain)| State { founded, cells: founded, known_cells: founded, may_grow, may_drain, ..State::default() };
    let clusters = [(3, true, false), (4, false, true), (3, true, true), (4, true, false)];
    let mut is_good = true;
    for off in CONDITIONS {
        let way = clusters.iter().find_map(|&it| explore(first(it), off).1);
        println!("without \"{off}\": {}", way.as_ref().map_or("NOT NEEDED".into(), |it| format!("wrong after {} steps", it.len())));
        if std::env::args().any(|it| it == "trace") {
            way.iter().for_each(|it| println!("    {}", it.join("; ")));
        }
        is_good &= way.is_some();
    }
    for cluster @ (founded, grows, drains) in clusters {
        let (states, way) = explore(first(cluster), "");
        println!("{founded} cells, growth {grows}, a drain {drains}: {states} states, {}", way.as_ref().map_or("none wrong".into(), |it| format!("WRONG {it:?}")));
        is_good &= way.is_none();
    }
    std::process::exit(i32::from(!is_good));
}
