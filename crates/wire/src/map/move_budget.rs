//! The setting that says how many items may move in a minute, and how it is written.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::setting_text::auto_or;

/// The automatic budget for each server that is in a cell. Derived: the target's 50,000 moves a
/// second on 400 servers.
const AUTO_ITEMS_PER_SERVER: u64 = 7_500;
/// The automatic budget of a small cluster.
const AUTO_ITEMS_MIN: u64 = 60_000;
/// How `Auto` is sent and stored.
const AUTO_CODE: u64 = u64::MAX;

/// Items that the whole cluster may move in any 60 seconds. As text: `auto`, or a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u64", from = "u64")]
pub enum MoveBudget {
    /// In proportion to the servers that are in cells.
    Auto,
    /// This many, whatever the cluster's size.
    Items(u64),
}

impl MoveBudget {
    /// The budget of a cluster with that many cells.
    pub fn items(self, cells: usize) -> u64 {
        match self {
            Self::Auto => (3 * cells as u64 * AUTO_ITEMS_PER_SERVER).max(AUTO_ITEMS_MIN),
            Self::Items(items) => items.min(AUTO_CODE - 1),
        }
    }
}

impl FromStr for MoveBudget {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fixed = |items| Some(Self::Items(items));
        auto_or(text, Self::Auto, fixed, "a move budget is auto, or a number of items")
    }
}

impl fmt::Display for MoveBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => write!(formatter, "auto"),
            Self::Items(items) => write!(formatter, "{items}"),
        }
    }
}

impl From<MoveBudget> for u64 {
    fn from(budget: MoveBudget) -> Self {
        if budget == MoveBudget::Auto { AUTO_CODE } else { budget.items(0) }
    }
}

impl From<u64> for MoveBudget {
    fn from(code: u64) -> Self {
        if code == AUTO_CODE { Self::Auto } else { Self::Items(code) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_automatic_budget_grows_with_the_cells_from_a_floor() {
        let budgets = [0, 2, 3, 133].map(|cells| MoveBudget::Auto.items(cells));
        assert_eq!(budgets, [60_000, 60_000, 67_500, 2_992_500]);
    }

    #[test]
    fn no_number_that_an_operator_gives_is_stored_as_auto() {
        let largest: MoveBudget = u64::MAX.to_string().parse().unwrap();
        assert_ne!(MoveBudget::from(u64::from(largest)), MoveBudget::Auto);
        assert_eq!(MoveBudget::from(u64::from(MoveBudget::Auto)), "AUTO".parse().unwrap());
    }
}
