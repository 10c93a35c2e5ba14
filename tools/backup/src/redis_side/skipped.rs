//! The keys that Huddle can't hold, by reason.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use anyhow::ensure;

use super::source::Skip;

const EXAMPLE_BYTES_MAX: usize = 60;

#[derive(Default, serde::Serialize)]
pub struct Skipped {
    skipped: u64,
    skipped_by_reason: BTreeMap<String, u64>,
    /// The start of one key for each reason.
    skipped_examples: BTreeMap<String, String>,
}

impl Skipped {
    pub fn count(&mut self, key: &[u8], reason: &Skip) {
        let example = || key[..key.len().min(EXAMPLE_BYTES_MAX)].escape_ascii().to_string();
        self.skipped += 1;
        *self.skipped_by_reason.entry(reason.to_string()).or_default() += 1;
        self.skipped_examples.entry(reason.to_string()).or_insert_with(example);
    }

    /// Fails if there are any, unless that `is_allowed`.
    pub fn check(&self, is_allowed: bool) -> anyhow::Result<()> {
        ensure!(
            self.skipped == 0 || is_allowed,
            "{} keys were skipped, since Huddle can't hold them. It has all others. If they can \
             stay behind, give --allow-skipped",
            self.skipped
        );
        Ok(())
    }
}

impl Display for Skipped {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { skipped, skipped_by_reason, skipped_examples } = self;
        write!(output, "skipped {skipped} keys")?;
        for ((reason, count), example) in skipped_by_reason.iter().zip(skipped_examples.values()) {
            write!(output, "\n  {count:>9}  {}, such as \"{example}\"", reason.replace('_', " "))?;
        }
        Ok(())
    }
}
