//! All that each modelled server does, counted in visits: the CPU that it takes to answer one request.
//!
//! Items served don't show which server is busiest. One that owns best-sellers spends most of its time revoking
//! their copies.

use huddle_placement::COPY_WRITE_VISITS;
use huddle_wire::CellId;
use huddle_wire::policy::SeatId;

/// What one server pays for an item of a visit, a write, a copy that it sends or takes, and an item that moves in or
/// out. Round figures: `journal/real-proportions.md`.
const ITEM_VISITS: f64 = 1.0 / 30.0;
pub const WRITE_VISITS: f64 = 4.0;
const COPY_VISITS: f64 = 0.43;
const MOVE_VISITS: f64 = 1.67;
/// What the leader pays for one revocation, and the holder too. Derived: its price counts both, in visits that
/// include the router's third.
const REVOCATION_VISITS: f64 = COPY_WRITE_VISITS as f64 * 1.5 / 2.0;

/// Each server's work so far, by seat. A cell's first seat leads it.
#[derive(Clone, Debug, Default)]
pub struct Work(pub Vec<f64>);

impl Work {
    pub fn new(cells: usize) -> Self {
        Self(vec![0.0; 3 * cells])
    }

    pub fn visited(&mut self, seat: SeatId, items: u64) {
        self.add(seat, 1.0 + ITEM_VISITS * items as f64);
    }

    pub fn written(&mut self, owner: CellId) {
        self.replicate(owner, WRITE_VISITS);
    }

    pub fn moved(&mut self, cells: [CellId; 2], items: usize) {
        cells.into_iter().for_each(|cell| self.replicate(cell, MOVE_VISITS * items as f64));
    }

    pub fn copied(&mut self, owner: CellId, holder: SeatId) {
        self.add(SeatId::new(owner, 0), COPY_VISITS);
        self.add(holder, COPY_VISITS);
    }

    /// One message, which costs each end about as much as a copy does.
    pub fn wished(&mut self, holder: SeatId, owner: CellId) {
        self.copied(owner, holder);
    }

    /// A copy was revoked.
    pub fn revoked(&mut self, owner: CellId, holder: SeatId) {
        self.add(SeatId::new(owner, 0), REVOCATION_VISITS);
        self.add(holder, REVOCATION_VISITS);
    }

    fn replicate(&mut self, cell: CellId, visits: f64) {
        (0..3).for_each(|seat| self.add(SeatId::new(cell, seat), visits));
    }

    fn add(&mut self, seat: SeatId, visits: f64) {
        self.0[usize::from(seat.0)] += visits;
    }
}
