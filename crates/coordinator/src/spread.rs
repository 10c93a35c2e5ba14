//! Whether a survey would be sure to know of the cells that this coordinator has added.
//!
//! A recovery starts from the newest map among the servers that answer, and any one cell may be the only
//! whole one. So a map is *spread* once two servers of every cell have synced it. Until then an added
//! cell holds nothing.

use std::sync::Arc;

use huddle_base::Time;
use huddle_wire::Map;

use crate::liveness::Liveness;

#[derive(Default)]
pub(crate) struct Spread {
    /// The first map that this leader saw with the present cells. Later ones come too fast to
    /// wait for.
    awaited: Option<Arc<Map>>,
}

impl Spread {
    /// Whether the cells of the `committed` map are spread.
    pub fn check(&mut self, now: Time, committed: &Arc<Map>, liveness: &Liveness) -> bool {
        self.awaited.take_if(|awaited| awaited.cells.len() != committed.cells.len());
        let version = self.awaited.get_or_insert_with(|| Arc::clone(committed)).version;
        committed.live_cells().all(|(_, entry)| {
            let heard = entry.seats.servers.map(|server| liveness.alive(now, server));
            heard.into_iter().flatten().filter(|it| it.map_version >= version).count() >= 2
        })
    }
}
