//! The limits on commands that Redis doesn't have.

pub use huddle_wire::limits::{
    COLLECTION_BYTES_MAX, COMMAND_KEYS_MAX, ELEMENTS_MAX, PATTERN_BYTES_MAX, USUAL_ITEM_BYTES_MAX,
    VALUE_BYTES_MAX, WORK_BYTES_MAX,
};

/// How many lists a reply may have inside each other. Guessed: far more than any program returns.
pub const REPLY_DEPTH_MAX: usize = 256;
