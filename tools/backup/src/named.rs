//! A count of keys, and the first few.

use std::fmt::{self, Display};

/// How many keys a report names. Guessed: a screenful.
const NAMES_MAX: usize = 20;

#[derive(Default, serde::Serialize)]
pub struct Named {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Named {
    pub fn add(&mut self, database: usize, key: &[u8]) {
        self.count += 1;
        if self.examples.len() < NAMES_MAX {
            self.examples.push(format!("\"{}\" in database {database}", key.escape_ascii()));
        }
    }
}

impl Display for Named {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let more = if self.count > self.examples.len() as u64 { ", ..." } else { "" };
        write!(output, "{} keys ({}{more})", self.count, self.examples.join(", "))
    }
}
