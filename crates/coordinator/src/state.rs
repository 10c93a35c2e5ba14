//! The replicated state, and the one kind of log entry that changes it.
//!
//! An entry holds the leader's decisions, not the inputs that led to them, so applying it takes no
//! judgement. The table mirrors the state under three keys.

use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::generation::Generation;
use huddle_wire::version::{FormatVersion, Supported, decode_reshaped, encode_stored};
use huddle_wire::{EarlierMap, Map};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::permits::{PermitUpdate, Permits};

const LAYOUT_KEY: &[u8] = b"layout";
const PERMITS_KEY: &[u8] = b"permits";
const COPIES_KEY: &[u8] = b"permits for copies";

/// Everything that outlives a leader.
pub(crate) struct State {
    /// None until the cluster is founded.
    pub layout: Option<Layout>,
    pub permits: Permits,
    /// Those of them that were spent on copies. They only tell moves from copies in what is shown.
    pub for_copies: Permits,
}

/// One log entry: all that one cycle decided.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decisions {
    pub update: PermitUpdate,
    /// The new layout, if it changed.
    pub layout: Option<Layout>,
    /// The same as `update`, for [`State::for_copies`].
    pub for_copies: PermitUpdate,
}

/// All that the coordinator stores, so that its schema can be traced.
#[derive(Deserialize)]
#[allow(dead_code, reason = "only its shape is wanted")]
pub struct Stored(Decisions, Permits);

/// An entry of formats 5 to 7.
type EarlierDecisions = (PermitUpdate, Option<Layout<EarlierMap>>);

impl From<EarlierDecisions> for Decisions {
    fn from((update, layout): EarlierDecisions) -> Self {
        Self { update, layout: layout.map(Layout::from), for_copies: PermitUpdate::default() }
    }
}

impl Decisions {
    pub fn encode(&self, format: FormatVersion) -> Vec<u8> {
        encode_stored(format, self)
    }
}

impl State {
    pub fn load(table: &dyn Table) -> Self {
        let permits = |key| table.get(key).as_deref().map(decode_own::<Permits, _>);
        Self {
            layout: table.get(LAYOUT_KEY).as_deref().map(decode_own::<Layout<EarlierMap>, _>),
            permits: permits(PERMITS_KEY).unwrap_or_default(),
            for_copies: permits(COPIES_KEY).unwrap_or_default(),
        }
    }

    pub fn save(&self, table: &mut dyn Table) {
        table.put(PERMITS_KEY, encode_stored(self.format(), &self.permits));
        if let Some(layout) = &self.layout {
            table.put(LAYOUT_KEY, encode_stored(self.format(), layout));
        }
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.layout.as_ref().map(|layout| &layout.map)
    }

    pub fn map_version(&self) -> u64 {
        self.map().map_or(0, |map| map.version)
    }

    pub fn generation(&self) -> Generation {
        self.map().map(|map| map.generation()).unwrap_or_default()
    }

    /// The format of what is written next.
    pub fn format(&self) -> FormatVersion {
        self.map().map_or(Supported::by_this_build().oldest, |map| map.formats.spoken().active)
    }

    pub fn apply(&mut self, command: &[u8], table: &mut dyn Table) {
        // A leader's first entry is empty.
        if command.is_empty() {
            return;
        }
        let decisions: Decisions = decode_own::<EarlierDecisions, _>(command);
        self.permits.apply(&decisions.update);
        table.put(PERMITS_KEY, encode_stored(self.format(), &self.permits));
        if !decisions.for_copies.accounts.is_empty() {
            self.for_copies.apply(&decisions.for_copies);
            table.put(COPIES_KEY, encode_stored(self.format(), &self.for_copies));
        }
        if let Some(layout) = decisions.layout {
            table.put(LAYOUT_KEY, encode_stored(self.format(), &layout));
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
