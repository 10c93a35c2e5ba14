//! The list behind [`Table::take_changed_keys`](crate::Table::take_changed_keys).

use bytes::Bytes;

/// Keys, each with the length of its new value; none while nobody wants them.
#[derive(Default)]
pub(crate) struct ChangedKeys(Option<Vec<(Bytes, usize)>>);

impl ChangedKeys {
    pub fn note(&mut self, key: &[u8], value_bytes: usize) {
        if let Some(keys) = &mut self.0 {
            keys.push((Bytes::copy_from_slice(key), value_bytes));
        }
    }

    pub fn take(&mut self, keep_tracking: bool) -> Vec<(Bytes, usize)> {
        std::mem::replace(&mut self.0, keep_tracking.then(Vec::new)).unwrap_or_default()
    }
}
