//! Turns the results of a write into an error, unless every change was saved or its condition
//! failed. So a caller that writes `write(..).await?` can't overlook a refusal.

use std::fmt;

use bytes::Bytes;

use crate::types::name_keys;
use crate::{Error, ItemError, Value, Written};

/// The keys of a write that went wrong, in the order given. Unless only `failed` has any, the
/// write has taken effect whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Unsaved {
    /// These changes may have been applied, may be applied later, or may never be.
    pub unknown: Vec<Bytes>,
    /// These were certainly not applied, and can be sent again: see [`Written::NotApplied`].
    pub not_applied: Vec<Bytes>,
    /// There was no room for these, and nothing changed.
    pub full: Vec<Bytes>,
    /// An operation on each of these failed, such as an increment of a word. The rest of the
    /// write has taken effect, unless that was one of Huddle's own limits.
    pub failed: Vec<(Bytes, ItemError)>,
}

/// `written` has one result for each of `keys`.
pub(crate) fn check(keys: Vec<Bytes>, written: Vec<Written>) -> Result<Vec<Written>, Error> {
    let mut unsaved = Unsaved::default();
    for (key, written) in keys.iter().cloned().zip(&written) {
        match written {
            Written::Applied { .. } | Written::ConditionFailed => {}
            Written::Ran(values) => unsaved.failed.extend(first_error(values).map(|it| (key, it))),
            Written::Full => unsaved.full.push(key),
            Written::NotApplied => unsaved.not_applied.push(key),
            Written::Unknown => unsaved.unknown.push(key),
        }
    }
    if unsaved == Unsaved::default() {
        return Ok(written);
    }
    Err(Error::Unsaved(Box::new(unsaved)))
}

fn first_error(values: &[Value]) -> Option<ItemError> {
    values
        .iter()
        .find_map(|value| if let Value::Error(error) = value { Some(*error) } else { None })
}

impl fmt::Display for Unsaved {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = [
            ("may or may not have written", &self.unknown),
            ("didn't write", &self.not_applied),
            ("no room for", &self.full),
        ];
        let groups = groups.into_iter().filter(|(_, keys)| !keys.is_empty());
        let parts: Vec<_> = groups
            .map(|(words, keys)| format!("{words} {}", name_keys(keys)))
            .chain(
                self.failed.iter().map(|(key, error)| format!("{}: {error}", key.escape_ascii())),
            )
            .collect();
        formatter.write_str(&parts.join("; "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_result_but_saved_or_a_failed_condition_is_an_error() {
        let keys = || ["a", "b", "c", "d"].map(Bytes::from).to_vec();
        let saved = Written::Applied { existed: false };
        let written = vec![Written::Full, saved.clone(), Written::Unknown, Written::NotApplied];
        let error = check(keys(), written).unwrap_err().to_string();
        assert_eq!(error, "may or may not have written c; didn't write d; no room for a");
        assert!(check(keys(), vec![saved, Written::ConditionFailed]).is_ok());
    }
}
