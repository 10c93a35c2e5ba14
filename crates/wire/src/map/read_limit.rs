//! The setting that keeps placement from overloading a server, and how it is written.

use std::fmt;
use std::str::FromStr;

use super::setting_text::{auto_or, stored_as_text};

/// How much load placement may steer onto one server. As text: `auto`, `off`, `50000` or `1.5x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadLimit {
    /// A server sheds load if its CPU is both busy and well above the mean.
    Auto,
    /// No server sheds load.
    Off,
    /// This many items a second.
    ItemsPerSecond(u64),
    /// This percentage of the items a second that the mean server serves, however idle that is.
    PercentOfMean(u16),
}

impl ReadLimit {
    /// The limit, if it is a fixed number of items a second.
    pub fn items_per_second(self) -> Option<u64> {
        if let Self::ItemsPerSecond(items) = self { Some(items) } else { None }
    }
}

impl FromStr for ReadLimit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let times_mean =
            |times: &str| times.parse::<f32>().ok().filter(|it| (1.1..=600.0).contains(it));
        let fixed = |text: String| match text.strip_suffix(['x', 'X']) {
            Some(times) => {
                times_mean(times).map(|it| Self::PercentOfMean((it * 100.0).round() as u16))
            }
            None if text.eq_ignore_ascii_case("off") => Some(Self::Off),
            None => text.parse().ok().filter(|&items| items > 0).map(Self::ItemsPerSecond),
        };
        let allowed =
            "a read limit is auto, off, items a second (not zero), or 1.1x to 600x the mean";
        auto_or(text, Self::Auto, fixed, allowed)
    }
}

impl fmt::Display for ReadLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Auto => write!(formatter, "auto"),
            Self::Off => write!(formatter, "off"),
            Self::ItemsPerSecond(items) => write!(formatter, "{items}"),
            Self::PercentOfMean(percent) => write!(formatter, "{}x", f32::from(percent) / 100.0),
        }
    }
}

stored_as_text!(ReadLimit);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_written_as_it_is_read() {
        for text in ["auto", "off", "200", "1.25x", "3x"] {
            assert_eq!(text.parse::<ReadLimit>().unwrap().to_string(), text);
        }
        assert!(
            ["0", "-1", "0.5x", "x", "NaNx", ""]
                .iter()
                .all(|text| text.parse::<ReadLimit>().is_err())
        );
    }
}
