//! The table of gates: all that a format has added since releases first rolled.
//!
//! Code asks `format.allows(feature)`, and never compares numbers.

use super::{FormatVersion, WIRE_VERSION};

/// Something that a program may send, store or do only from some format on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// A cell's table keeps a hash of all that its entries have changed.
    HashedChanges,
    /// All that the [made-up next release](super::made_up) changes.
    MadeUp,
}

impl Feature {
    /// Every feature.
    pub const ALL: &[Self] = &[Self::HashedChanges, Self::MadeUp];

    /// The first format that has it.
    #[inline]
    pub const fn format(self) -> FormatVersion {
        match self {
            Self::HashedChanges => FormatVersion(11),
            Self::MadeUp => FormatVersion(WIRE_VERSION.0 + 1),
        }
    }

    /// The variants that it appends to enums which are sent or stored, each as `Enum::Variant`.
    pub const fn variants(self) -> &'static [&'static str] {
        match self {
            Self::HashedChanges => &[],
            Self::MadeUp => &["PeerMessage::MadeUp", "Command::MadeUp"],
        }
    }
}
