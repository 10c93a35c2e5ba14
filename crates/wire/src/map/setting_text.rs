//! What the settings that an operator writes as text have in common.

use std::str::FromStr;

/// Gives `auto` for that word, and otherwise what `fixed` makes of the parsed text. `allowed` is the error.
pub(super) fn auto_or<Fixed: FromStr, T>(
    text: &str,
    auto: T,
    fixed: impl FnOnce(Fixed) -> Option<T>,
    allowed: &str,
) -> Result<T, String> {
    let setting = if text.eq_ignore_ascii_case("auto") {
        Some(auto)
    } else {
        text.parse().ok().and_then(fixed)
    };
    setting.ok_or_else(|| allowed.into())
}

/// Has a setting sent and stored as it is displayed and parsed.
macro_rules! stored_as_text {
    ($setting:ty) => {
        impl serde::Serialize for $setting {
            fn serialize<S: serde::Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
                output.serialize_str(&self.to_string())
            }
        }

        impl<'de> serde::Deserialize<'de> for $setting {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(super) use stored_as_text;

#[cfg(test)]
mod tests {
    use std::fmt::{Debug, Display};

    use super::*;
    use crate::{MoveBudget, MovePrice, ReadLimit};

    /// A setting that was taken, but whose own text isn't, would be a log entry that no server can read.
    #[test]
    fn fuzz_settings() {
        fn is_taken<T: FromStr + Display + Debug + PartialEq>(text: &str) -> bool {
            let taken = text.parse::<T>().ok();
            taken.inspect(|it| assert_eq!(it.to_string().parse().ok().as_ref(), Some(it))).is_some()
        }
        let examples = ["auto", "off", "50000", "1.1x", "599.995x", "0.25", "1e-3", "1e3"];
        huddle_fuzz::fuzz("settings", &examples, |bytes| {
            let text = String::from_utf8_lossy(bytes);
            is_taken::<ReadLimit>(&text)
                | is_taken::<MovePrice>(&text)
                | is_taken::<MoveBudget>(&text)
        });
    }
}
