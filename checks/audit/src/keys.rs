//! The audit's keys and values. Every value is written once, and says which key it was meant for.

use std::fmt;

/// Keys that are read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Set {
    pub family: Family,
    pub number: u32,
}

/// What a set is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Family {
    /// Read and written by every client.
    Shared,
    /// Read along with many sets, and seldom written: worth a copy.
    Popular,
    /// Used by one client, so that the observer can tell whose traffic it sees.
    Watched,
    /// Large values that fill the cells.
    Ballast,
    /// Used in one drill.
    Drill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Key {
    pub set: Set,
    pub member: u8,
}

impl Set {
    pub fn keys(self) -> Vec<Key> {
        let count = match self.family {
            Family::Shared | Family::Watched => 12,
            Family::Popular | Family::Ballast => 8,
            Family::Drill => 64,
        };
        (0..count).map(|member| Key { set: self, member }).collect()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}-{}.{}", self.set.family, self.set.number, self.member)
    }
}

impl Key {
    pub fn name(self, prefix: &str) -> String {
        format!("{prefix}:{self}")
    }

    /// The bytes of the value with this number. Sizes vary, so that overwrites change a cell's fill.
    pub fn value(self, number: u64) -> String {
        let repeats = match self.set.family {
            Family::Ballast => 200,
            _ if number.is_multiple_of(37) => 100,
            _ => 1 + number as usize % 8,
        };
        format!("{number} {};", self.to_string().to_lowercase()).repeat(repeats)
    }

    /// The number of a value, if it is exactly one that could have been written to this key.
    pub fn number_of(self, value: &[u8]) -> Option<u64> {
        let text = str::from_utf8(value).ok()?;
        text.split(' ').next()?.parse().ok().filter(|&number| self.value(number) == text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_cut_short_or_belongs_to_another_key_has_no_number() {
        let keys = Set { family: Family::Shared, number: 3 }.keys();
        let value = keys[0].value(5).into_bytes();
        assert_eq!(keys[0].number_of(&value), Some(5));
        assert_eq!(keys[0].number_of(&value[..value.len() - 1]), None);
        assert_eq!(keys[1].number_of(&value), None);
    }
}
