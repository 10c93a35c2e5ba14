//! The keys that an import has had to leave out, by reason.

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
    /// The keys of databases that the URL leaves out. Those of both sides, in a comparison.
    pub in_other_databases: u64,
}

impl Skipped {
    pub fn count(&mut self, key: &[u8], reason: &Skip) {
        let example = || key[..key.len().min(EXAMPLE_BYTES_MAX)].escape_ascii().to_string();
        self.skipped += 1;
        *self.skipped_by_reason.entry(reason.to_string()).or_default() += 1;
        self.skipped_examples.entry(reason.to_string()).or_insert_with(example);
    }

    /// Redis has evicted so many during a pass. Some may have been copied first.
    pub fn count_evicted(&mut self, keys: u64) {
        if keys > 0 {
            self.skipped += keys;
            *self.skipped_by_reason.entry("evicted_by_redis".into()).or_default() += keys;
        }
    }

    /// Fails if there are any, unless that `is_allowed`.
    pub fn check(&self, is_allowed: bool) -> anyhow::Result<()> {
        ensure!(
            self.skipped == 0 || is_allowed,
            "{} keys were skipped, since Huddle can't hold them or Redis has evicted them. Huddle \
             has all others. If they can stay behind, give --allow-skipped",
            self.skipped
        );
        Ok(())
    }
}

impl Display for Skipped {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { skipped, skipped_by_reason, skipped_examples, in_other_databases } = self;
        write!(output, "skipped {skipped} keys")?;
        for (reason, count) in skipped_by_reason {
            write!(output, "\n  {count:>9}  {}", reason.replace('_', " "))?;
            if let Some(example) = skipped_examples.get(reason) {
                write!(output, ", such as \"{example}\"")?;
            }
        }
        if *in_other_databases > 0 {
            write!(
                output,
                "\nleft out {in_other_databases} keys of other databases, since the URL names one"
            )?;
        }
        Ok(())
    }
}
