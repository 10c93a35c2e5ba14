//! The state of a new coordinator, made from a map, after the old one was lost for good.
//!
//! The cells' logs say where the slots and items are, and their reports bring the map up to date.
//! What only the old coordinator knew is replaced by a safe assumption:
//!
//! - The whole move budget counts as just spent, so no permit is granted for a minute.
//! - Every drain counts as final, since its cell may have sealed itself.
//! - Slots stay where they are, unless their cell is leaving, or another has under half a share.

use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::Map;

use crate::layout::Layout;
use crate::permits::Permits;
use crate::state::State;

/// Writes the new coordinator's state into an empty table. The same map gives the same state.
pub fn write_rebuilt_state(map: Arc<Map>, table: &mut dyn Table) {
    let permits = Permits::all_spent(map.promised.move_budget);
    State { layout: Some(Layout::rebuild(map)), permits }.save(table);
}
