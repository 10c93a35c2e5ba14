//! The replicated state, and the one kind of log entry that changes it.
//!
//! An entry holds the leader's decisions, not the inputs that led to them, so applying it takes no
//! judgement. The table mirrors the state under three keys.

use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::recovery::OVERRIDE_TERM_GAP;
use huddle_wire::version::{FormatVersion, Supported, decode_reshaped, encode_stored};
use huddle_wire::{EarlierMap, Map};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::permits::{PermitUpdate, Permits};

const LAYOUT_KEY: &[u8] = b"layout";
const PERMITS_KEY: &[u8] = b"permits";
const MARKED_HISTORY_KEY: &[u8] = b"marked history";

/// Everything that outlives a leader.
pub(crate) struct State {
    /// None until the cluster is founded.
    pub layout: Option<Layout>,
    pub permits: Permits,
    /// The history in which the last entry of format 7 was made: see `memory`.
    pub marked_history: u64,
}

/// One log entry: all that one cycle decided.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decisions<M = Map> {
    pub update: PermitUpdate,
    /// The new layout, if it changed.
    pub layout: Option<Layout<M>>,
}

impl From<Decisions<EarlierMap>> for Decisions {
    fn from(Decisions { update, layout }: Decisions<EarlierMap>) -> Self {
        Self { update, layout: layout.map(Layout::from) }
    }
}

impl Decisions {
    pub fn encode(&self) -> Vec<u8> {
        encode_stored(self)
    }
}

impl State {
    pub fn load(table: &dyn Table) -> Self {
        Self {
            layout: table.get(LAYOUT_KEY).as_deref().map(decode_own::<Layout<EarlierMap>, _>),
            permits: table
                .get(PERMITS_KEY)
                .as_deref()
                .map(decode_own::<Permits, _>)
                .unwrap_or_default(),
            marked_history: table
                .get(MARKED_HISTORY_KEY)
                .as_deref()
                .map_or(0, decode_own::<u64, _>),
        }
    }

    pub fn save(&self, table: &mut dyn Table) {
        table.put(PERMITS_KEY, encode_stored(&self.permits));
        self.layout.iter().for_each(|layout| table.put(LAYOUT_KEY, encode_stored(layout)));
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.layout.as_ref().map(|layout| &layout.map)
    }

    pub fn map_version(&self) -> u64 {
        self.map().map_or(0, |map| map.version)
    }

    /// The format of what is written next.
    pub fn format_version(&self) -> FormatVersion {
        let oldest = Supported::by_this_build().oldest;
        self.map().map_or(oldest, |map| map.format_version.max(oldest))
    }

    /// Entries of formats 5 and 6 are replayed as they were first applied: without marking histories.
    fn marks_histories(&self) -> bool {
        self.map().is_some_and(|map| map.format_version >= FormatVersion(7))
    }

    /// Whether an entry of `term` would be the first since an override. Only format 7 keeps track.
    pub fn is_first_since_override(&self, term: u64) -> bool {
        self.marks_histories() && self.has_unmarked_override(term)
    }

    /// Whether `term` follows an override, since which there has been no entry of format 7.
    pub fn has_unmarked_override(&self, term: u64) -> bool {
        let history = term / OVERRIDE_TERM_GAP;
        self.map().is_some_and(|map| {
            history != self.marked_history && history > map.rebuilt_at() / OVERRIDE_TERM_GAP
        })
    }

    pub fn apply(&mut self, term: u64, command: &[u8], table: &mut dyn Table) {
        // A leader's first entry is empty.
        if command.is_empty() {
            return;
        }
        let decisions: Decisions = decode_own::<Decisions<EarlierMap>, _>(command);
        let (history, is_revived) = (term / OVERRIDE_TERM_GAP, self.is_first_since_override(term));
        if self.marks_histories() && history != self.marked_history {
            self.marked_history = history;
            table.put(MARKED_HISTORY_KEY, encode_stored(&history));
        }
        self.permits.apply(&decisions.update);
        // The trusted disk may lack the last minute's grants.
        if let Some(layout) = self.layout.as_ref().filter(|_| is_revived) {
            self.permits.presume_spent(layout.map.promised.move_budget);
        }
        table.put(PERMITS_KEY, encode_stored(&self.permits));
        if let Some(layout) = decisions.layout {
            table.put(LAYOUT_KEY, encode_stored(&layout));
            self.layout = Some(layout);
        }
    }
}

/// Starting afresh would forget the permits in use, and skipping an entry would make replicas
/// differ. So whatever can't be read stops the process.
fn decode_own<Earlier: DeserializeOwned + Into<T>, T: DeserializeOwned>(bytes: &[u8]) -> T {
    decode_reshaped::<Earlier, T>(bytes)
        .expect("the log and the table hold only what this build can read")
}
