//! Errors that name keys.
//!
//! Such an error is a word, the keys that it applies to, and perhaps more words with their keys,
//! the most severe first: `UNAVAILABLE a b MISSING c`. It may end with a reason in brackets. A key
//! is named once under a word, and is quoted if it could be mistaken for anything else.
//!
//! An error has a bound, because some clients read only so much of one. If the names don't fit, each word has
//! those that do, and then `+COUNT@MASK`. `COUNT` is how many of the command's keys are left unnamed. `MASK` has a
//! bit for each of the command's keys, in hexadecimal with the first key as the highest bit, and is `*` if all
//! are set. If even the masks don't fit, `+COUNT@MASK/RUN` has a bit for each `RUN` keys, which is set if
//! the word applies to any of them.

use std::fmt::Write;

use huddle_base::SeededSet;

use huddle_commands::Error;

use crate::resp::{ERROR_BYTES_MAX, push_word};

/// The bound on an error of `EXEC`. Measured: inside a pipeline, phpredis reads 253 bytes of one.
pub const EXEC_ERROR_BYTES_MAX: usize = 250;
/// A reason may take one part in this many of an error. Guessed: the keys matter more.
const REASON_DIVISOR: usize = 2;
/// Derived: a word, a count, a run's length, and the marks between them.
const WORD_BYTES_MAX: usize = 32;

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

/// One of a command's keys, as its client wrote it, and what went wrong for it, if anything did.
pub type Fate<'a> = (&'a [u8], Option<Failure>);

impl Failure {
    /// The failure that an error starts with, if it is one of these.
    pub fn of(error: &str) -> Option<Self> {
        let first = error.split(' ').next()?;
        WORDS.iter().find(|(_, word)| *word == first).map(|&(failure, _)| failure)
    }

    /// The error for a command that has failed as a whole.
    pub fn for_all<'a>(self, keys: impl Iterator<Item = &'a [u8]>, reason: &str) -> String {
        self.for_all_within(keys, reason, ERROR_BYTES_MAX)
    }

    pub(crate) fn for_all_within<'a>(
        self,
        keys: impl Iterator<Item = &'a [u8]>,
        reason: &str,
        bytes_max: usize,
    ) -> String {
        let fates = Vec::from_iter(keys.map(|key| (key, Some(self))));
        match describe(&fates, reason, bytes_max) {
            ending if fates.is_empty() => format!("{}{ending}", WORDS[self as usize].1),
            error => error,
        }
    }
}

/// The error for a command with these keys. `reason` may be empty.
pub(crate) fn describe(fates: &[Fate], reason: &str, bytes_max: usize) -> String {
    let reason = &reason[..reason.floor_char_boundary(bytes_max / REASON_DIVISOR)];
    let ending = if reason.is_empty() { String::new() } else { format!(" ({reason})") };
    let is_used = |&&(failure, _): &&(Failure, &str)| fates.iter().any(|it| it.1 == Some(failure));
    let words = Vec::from_iter(WORDS.iter().filter(is_used).copied());
    let room_bytes = bytes_max - ending.len();
    let error = with_names(fates, &words, room_bytes);
    error.unwrap_or_else(|| with_masks(fates, &words, room_bytes)) + &ending
}

/// The error for a read that is refused for overload. It must be cheap, so a key that was asked for
/// twice may be named twice.
pub(crate) fn overloaded<'a>(keys: impl Iterator<Item = &'a [u8]> + Clone) -> String {
    const ENDING: &str = " (overloaded)";
    let mut error = String::from("UNAVAILABLE");
    for key in keys.clone() {
        push_key(&mut error, key);
        if error.len() + ENDING.len() > ERROR_BYTES_MAX {
            return Failure::Unavailable.for_all(keys, "overloaded");
        }
    }
    error + ENDING
}

fn with_names(fates: &[Fate], words: &[(Failure, &str)], room_bytes: usize) -> Option<String> {
    let mut error = String::new();
    for &(failure, word) in words {
        error.extend([if error.is_empty() { "" } else { " " }, word]);
        if push_names(&mut error, fates, failure, room_bytes) > 0 {
            return None;
        }
    }
    Some(error)
}

fn with_masks(fates: &[Fate], words: &[(Failure, &str)], room_bytes: usize) -> String {
    let (mut error, word_room_bytes) = (String::new(), room_bytes / words.len());
    let run = fates.len().div_ceil(4 * (word_room_bytes - WORD_BYTES_MAX));
    for &(failure, word) in words {
        let mask = mask(fates, failure, run);
        let end = error.len() + word_room_bytes + word.len() - WORD_BYTES_MAX - mask.len();
        error.extend([if error.is_empty() { "" } else { " " }, word]);
        if let unnamed @ 1.. = push_names(&mut error, fates, failure, end) {
            write!(error, " +{unnamed}@{mask}").expect("a string takes anything");
            if run > 1 && mask != "*" {
                write!(error, "/{run}").expect("a string takes anything");
            }
        }
    }
    error
}

/// Names the first keys that have `failure`, until `error` would pass `end`. Says how many are left.
fn push_names(error: &mut String, fates: &[Fate], failure: Failure, end: usize) -> usize {
    let mut named = SeededSet::default();
    let mut keys = fates.iter().filter(|it| it.1 == Some(failure)).map(|it| it.0);
    while let Some(key) = keys.next() {
        let length = error.len();
        if named.insert(key) {
            push_key(error, key);
        }
        if error.len() > end {
            error.truncate(length);
            return 1 + keys.count();
        }
    }
    0
}

fn mask(fates: &[Fate], failure: Failure, run: usize) -> String {
    let has = |fate: &Fate| fate.1 == Some(failure);
    if fates.iter().all(has) {
        return "*".into();
    }
    let digit = |four_runs: &[Fate]| {
        let bits = four_runs.chunks(run).zip([8, 4, 2, 1]).filter(|it| it.0.iter().any(has));
        char::from_digit(bits.map(|it| it.1).sum(), 16).expect("it has four bits")
    };
    fates.chunks(4 * run).map(digit).collect()
}

#[inline]
fn push_key(error: &mut String, key: &[u8]) {
    let is_word = WORDS.iter().any(|(_, word)| word.as_bytes() == key);
    error.push(' ');
    push_word(error, key, is_word || matches!(key.first(), Some(b'(' | b'+')));
}

/// The error of an `EXEC` that can never succeed as it is.
pub(crate) fn aborted(reason: Error) -> Error {
    let mut text = format!("EXECABORT Transaction discarded because of: {reason}");
    text.truncate(text.floor_char_boundary(EXEC_ERROR_BYTES_MAX));
    text.into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use Failure::{Full, Missing, Unavailable, Unknown};

    #[test]
    fn the_gravest_word_leads_and_odd_keys_are_quoted() {
        let fates = [("a", Full), ("b c", Unknown), ("FULL", Full), ("a", Full), ("+1@8", Full)]
            .map(|(key, failure)| (key.as_bytes(), Some(failure)));
        assert_eq!(describe(&fates, "", 99), r#"UNKNOWN "b\x20c" FULL a "FULL" "+1@8""#);
    }

    /// The positions that an error gives under `word`, by names or by a mask, and its run's length.
    fn positions(error: &str, word: &str, keys: &[String]) -> (Vec<usize>, usize) {
        let items = error.split(' ').skip_while(|it| *it != word).skip(1);
        let items = Vec::from_iter(items.take_while(|it| it.starts_with(['k', '+'])));
        let Some((_, mask)) = items.last().and_then(|it| it.split_once('@')) else {
            return (
                items.iter().map(|it| keys.iter().position(|key| key == it).unwrap()).collect(),
                1,
            );
        };
        let (mask, run) =
            mask.split_once('/').map_or((mask, 1), |it| (it.0, it.1.parse().unwrap()));
        let digit = |at: usize| char::from(mask.as_bytes()[at / 4]).to_digit(16).unwrap();
        let is_set = |&at: &usize| mask == "*" || digit(at / run) & (8 >> (at / run % 4)) != 0;
        ((0..keys.len()).filter(is_set).collect(), run)
    }

    #[test]
    fn an_error_fits_its_bound_and_identifies_every_key() {
        for (count, key_bytes) in [(3, 5), (200, 30), (200, 480), (7000, 9), (65_536, 9)] {
            let keys = Vec::from_iter((0..count).map(|at| format!("k{at:0key_bytes$}")));
            let fate = |at: usize| [Some(Unavailable), None, Some(Missing)][at * at % 7 % 3];
            let fates =
                Vec::from_iter(keys.iter().enumerate().map(|(at, it)| (it.as_bytes(), fate(at))));
            for bytes_max in [EXEC_ERROR_BYTES_MAX, ERROR_BYTES_MAX] {
                let error = describe(&fates, "why", bytes_max);
                assert!(error.len() <= bytes_max && error.ends_with(" (why)"), "{error}");
                for (failure, word) in [WORDS[1], WORDS[3]] {
                    let expected =
                        Vec::from_iter((0..count).filter(|&at| fate(at) == Some(failure)));
                    let (given, run) = positions(&error, word, &keys);
                    assert!(run == 1 || count > bytes_max, "{count} keys need no runs");
                    assert!(run > 1 || given == expected, "{error}");
                    assert!(expected.iter().all(|at| given.binary_search(at).is_ok()), "{error}");
                }
            }
        }
    }

    #[test]
    fn a_command_that_fails_as_a_whole_needs_no_mask_however_wide_it_is() {
        let keys = Vec::from_iter((0..60_000).map(|at| format!("key{at}")));
        let reason = "r".repeat(999);
        let error = Unknown.for_all_within(keys.iter().map(|it| it.as_bytes()), &reason, 250);
        assert!(error.len() <= 250 && error.starts_with("UNKNOWN key0 key1 "), "{error}");
        assert!(error.contains("@* (rrr"), "{error}");
        assert!(overloaded(keys.iter().map(|it| it.as_bytes())).ends_with("@* (overloaded)"));
        assert_eq!(Unavailable.for_all([].into_iter(), "why"), "UNAVAILABLE (why)");
    }
}
