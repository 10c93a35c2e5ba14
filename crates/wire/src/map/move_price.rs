//! The setting that says at what price moves are bought, and how it is written.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use super::setting_text::{auto_or, stored_as_text};

/// The prices that an operator may set, in visits. Cells accept no others. Guessed.
const VISITS_RANGE: RangeInclusive<f32> = 0.25..=1024.0;

/// What moving one item is taken to cost. As text: `auto`, or a number of visits such as `7.5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovePrice {
    /// What the cluster measures.
    Auto,
    /// This many hundredths of a visit.
    Hundredths(u32),
}

impl MovePrice {
    /// The price in visits, if it is fixed.
    pub fn visits(self) -> Option<f32> {
        if let Self::Hundredths(count) = self { Some(count as f32 / 100.0) } else { None }
    }
}

impl FromStr for MovePrice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fixed = |visits: f32| {
            VISITS_RANGE
                .contains(&visits)
                .then(|| Self::Hundredths((visits * 100.0).round() as u32))
        };
        auto_or(text, Self::Auto, fixed, "a move price is auto, or 0.25 to 1024 visits")
    }
}

impl fmt::Display for MovePrice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.visits() {
            Some(visits) => write!(formatter, "{visits}"),
            None => write!(formatter, "auto"),
        }
    }
}

stored_as_text!(MovePrice);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_is_written_as_it_is_read() {
        for text in ["auto", "0.25", "7.3", "1024"] {
            assert_eq!(text.parse::<MovePrice>().unwrap().to_string(), text);
        }
        for text in ["0", "-1", "2000", "NaN", "inf", ""] {
            assert!(text.parse::<MovePrice>().is_err(), "{text}");
        }
    }
}
