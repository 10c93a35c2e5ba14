//! Errors that name keys.
//!
//! Such an error is a word, the keys that it applies to, and perhaps more words with their keys,
//! the most severe first: `UNAVAILABLE a b MISSING c`. It may end with a reason in brackets. A key
//! is named once under a word, and is quoted if it could be mistaken for anything else.

use bytes::Bytes;
use huddle_base::SeededSet;

use crate::resp::push_word;

/// Guessed.
const USUAL_KEY_BYTES: usize = 16;

/// What went wrong for a key, the most severe first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// The write may or may not be applied.
    Unknown,
    /// The key couldn't be reached, and a write was certainly not applied.
    Unavailable,
    /// There is no room, and nothing was changed.
    Full,
    /// The key doesn't exist.
    Missing,
}

/// The word for each failure, in the order of [`Failure`].
pub const WORDS: [(Failure, &str); 4] = [
    (Failure::Unknown, "UNKNOWN"),
    (Failure::Unavailable, "UNAVAILABLE"),
    (Failure::Full, "FULL"),
    (Failure::Missing, "MISSING"),
];

/// The error for these keys; none if there are none.
pub fn name_keys<'a>(failed: impl Iterator<Item = (Failure, &'a Bytes)>) -> Option<String> {
    let failed: Vec<_> = failed.collect();
    let mut error = String::new();
    for (failure, word) in WORDS {
        let mut named = SeededSet::default();
        for (_, key) in failed.iter().filter(|&&(other, _)| other == failure) {
            if named.is_empty() {
                error.extend([if error.is_empty() { "" } else { " " }, word]);
            }
            if named.insert(key) {
                push_key(&mut error, key);
            }
        }
    }
    (!error.is_empty()).then_some(error)
}

/// The error for a read that is refused for overload. It must be cheap, so a key that was asked for
/// twice is named twice.
pub fn name_refused<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> String {
    let mut error = String::with_capacity(32 + keys.len() * USUAL_KEY_BYTES);
    error.push_str("UNAVAILABLE");
    keys.for_each(|key| push_key(&mut error, key));
    error + " (overloaded)"
}

/// One key, as errors write it.
pub fn name_key(key: &[u8]) -> String {
    let mut name = String::new();
    push_key(&mut name, key);
    name.split_off(1)
}

#[inline]
fn push_key(error: &mut String, key: &[u8]) {
    let is_word = WORDS.iter().any(|(_, word)| word.as_bytes() == key);
    error.push(' ');
    push_word(error, key, is_word || key.starts_with(b"("));
}

/// The error for a command that failed as a whole, for `reason`.
pub fn name_all(failure: Failure, keys: &[Bytes], reason: &str) -> String {
    let named = name_keys(keys.iter().map(|key| (failure, key)));
    format!("{} ({reason})", named.expect("a command has keys"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gravest_word_leads_and_odd_keys_are_quoted() {
        let failed = [
            (Failure::Full, "a"),
            (Failure::Unknown, "b c"),
            (Failure::Full, "FULL"),
            (Failure::Full, "a"),
        ]
        .map(|(failure, key)| (failure, Bytes::from(key)));
        let error = name_keys(failed.iter().map(|(failure, key)| (*failure, key)));
        assert_eq!(error.unwrap(), r#"UNKNOWN "b\x20c" FULL a "FULL""#);
    }
}
