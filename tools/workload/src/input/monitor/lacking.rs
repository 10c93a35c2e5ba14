//! Counts the commands that a gateway would refuse, by name and reason.

use std::collections::BTreeMap;

use huddle_redis::{Refused, name_if_unknown};

use crate::input::printable;

/// Beyond this many kinds, a reason is left out, since it may repeat a client's words. Guessed.
const REASONS_MAX: usize = 1000;

#[derive(Default)]
pub struct Lacking(BTreeMap<String, usize>);

impl Lacking {
    pub fn add(&mut self, Refused { name, error }: Refused, is_scripted: bool) {
        let (error, place) = (error.to_string(), if is_scripted { " in a script" } else { "" });
        let shown = |name: &[u8]| printable(name).to_ascii_uppercase() + place;
        let mut kind = match name_if_unknown(&error) {
            Some(unknown) if unknown.contains('|') => shown(unknown.replace('|', " ").as_bytes()),
            Some(_) => shown(&name),
            None => {
                let reason = error.trim_start_matches("ERR ").replace(char::is_control, " ");
                format!("{} ({reason})", shown(&name))
            }
        };
        if self.0.len() >= REASONS_MAX && !self.0.contains_key(&kind) {
            kind = shown(&name);
        }
        *self.0.entry(kind).or_default() += 1;
    }

    /// The commonest first.
    pub fn into_counts(self) -> Vec<(String, usize)> {
        let mut counts = Vec::from_iter(self.0);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        counts
    }
}
