//! Applying a client's write.

use huddle_wire::data::{Condition, Outcome, Write};
use huddle_wire::policy::Mark;
use huddle_wire::probe;

use super::Applier;
use super::items::Whereabouts;
use super::layout::{Item, ItemKey, Record, charge_bytes};

impl Applier<'_> {
    pub(super) fn write(&mut self, write: Write, room_bytes: u64) -> Outcome {
        let key = ItemKey::new(&write.key);
        if let Whereabouts::Released(id, _) = self.state.find(self.table, key, write.proof) {
            probe::hit("cell: adopted on a writer's proof");
            self.adopt(id, key);
        }
        let old = match self.state.find(self.table, key, None) {
            Whereabouts::Owned(item) => Some(item),
            Whereabouts::Absent => None,
            Whereabouts::Elsewhere(redirect) => return Outcome::Redirect(redirect),
            Whereabouts::Released(..) => unreachable!("adopted just above"),
        };
        let old_value = old.and_then(|item| item.value);
        if !holds(&write.condition, old_value) {
            return Outcome::ConditionFailed;
        }
        let (value, existed) = (write.value.as_deref(), old_value.is_some());
        if value.is_none() && !existed {
            return Outcome::Applied { existed };
        }
        let old_bytes = old.map_or(0, |item| charge_bytes(key.bytes, item.value));
        let extra_bytes = charge_bytes(key.bytes, value).saturating_sub(old_bytes);
        if extra_bytes > 0 && !self.fits(extra_bytes, room_bytes) {
            probe::hit("cell: a write found no room");
            return Outcome::Full;
        }
        let (epoch, mark) = match old {
            Some(item) => (item.epoch, item.mark),
            None => (self.state.totals.epoch_floor + 1, Mark::default()),
        };
        self.replace(key, Some(Record::Owned(Item { epoch, version: self.index, mark, value })));
        Outcome::Applied { existed }
    }
}

fn holds(condition: &Condition, value: Option<&[u8]>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => value.is_none(),
        Condition::Present => value.is_some(),
        Condition::Equals(expected) => value == Some(expected),
    }
}
