//! Which of two maps has the later settings, if a rebuild has made their versions useless for that.
//!
//! A map can't get a new field, since earlier routers read it. So from 0.5 `capacity_serial` rises
//! with every change of the settings or the promised limits. A rebuild keeps the serial of the map
//! that it began from, and its settings are *inherited*: it confirms none, and takes those of any map
//! with a higher serial. A server that has such a map keeps it until then.
//!
//! Two servers of every cell have each setting that was confirmed. So once two of every cell have
//! taken the rebuilt map, it lacks none, and the old coordinator can confirm no more. Only then does
//! the serial jump to the rebuild's version, above all that the old coordinator can have reached.

use std::sync::Arc;

use crate::Map;

/// The serial is a multiple of this until an order sets the capacity. Guessed: it leaves room for a
/// billion other orders.
const FOUNDING_STEP: u64 = 1 << 10;

impl Map {
    /// Whether it is a rebuilt coordinator's that may still lack a setting which was confirmed.
    pub fn has_inherited_settings(&self) -> bool {
        self.is_rebuilt() && self.capacity_serial < self.rebuilt_at()
    }

    /// Whether it must take the settings of a map that it would replace.
    pub fn lacks_settings_of(&self, earlier: &Self) -> bool {
        self.has_inherited_settings()
            && self.version > earlier.version
            && self.capacity_serial < earlier.capacity_serial
    }

    /// Takes the settings of `other`, with the limits that were promised under them.
    pub fn inherit_settings(&mut self, other: &Self) {
        self.settings = other.settings.clone();
        self.promised = other.promised;
        self.capacity_serial = other.capacity_serial;
    }

    /// The map that a rebuild starts from: the newest of `maps`, with the latest settings. It may be
    /// that of an earlier rebuild, which some servers have refused.
    pub fn newest_of(maps: &[Arc<Self>]) -> Option<Arc<Self>> {
        let mut newest = Arc::clone(maps.iter().max_by_key(|map| map.version)?);
        for map in maps {
            if newest.lacks_settings_of(map) {
                Arc::make_mut(&mut newest).inherit_settings(map);
            }
        }
        Some(newest)
    }

    /// Whether the capacity is the one that the cluster was founded with, and no order's.
    pub fn has_founding_capacity(&self) -> bool {
        self.capacity_serial.is_multiple_of(FOUNDING_STEP) && !self.is_rebuilt()
    }

    /// Raises the serial for a new capacity.
    pub fn count_new_capacity(&mut self) {
        self.capacity_serial += 1;
        self.capacity_serial += u64::from(self.has_founding_capacity());
    }

    /// Raises the serial for a change of any other setting, or of a promise.
    pub fn count_new_setting(&mut self) {
        match self.has_founding_capacity() {
            true => self.capacity_serial += FOUNDING_STEP,
            false => self.count_new_capacity(),
        }
    }
}
