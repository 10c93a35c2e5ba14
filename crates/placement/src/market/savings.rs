//! Keeps moves from costing more than they save, whatever the traffic and the forecast.
//!
//! An account is credited with the visits that queries have saved against hashing, and debited with
//! the price of each permit. Ledgers get permits to gather only while it is in credit. It starts
//! with an allowance, and also earns a small part of what hashing would cost, so that gathering can
//! start and can resume. Summed over any run, therefore:
//!
//! ```text
//! visits + price x moves  <=  (1 + EXPLORATION_SHARE) x visits with hashing + ALLOWANCE_VISITS
//! ```
//!
//! This is the rule of *conservative bandits* (Wu, Shariff, Lattimore and Szepesvári, 2016).
//! Evictions are debited too, but never wait: they keep cells within their capacity and load.

use huddle_wire::policy::Traffic;

/// What may be spent before anything is saved. Guessed: about a second of one core.
pub const ALLOWANCE_VISITS: f32 = 50_000.0;
/// The part of hashing's visits that may be spent on moves that save nothing. Guessed.
pub const EXPLORATION_SHARE: f32 = 0.02;
/// The part of that which is left however few queries are observed. Guessed.
const EXPLORATION_PART_MIN: f32 = 0.25;
/// The account holds no more than hashing's visits in about this long, or the allowance if that is
/// more. Measured: `journal/automatic-budget.md`.
const CAP_SECONDS: f64 = 3.0;

#[derive(Debug)]
pub(super) struct Savings {
    balance_visits: f64,
    /// A sum that fades over [`CAP_SECONDS`].
    recent_visits_if_hashed: f64,
}

impl Default for Savings {
    fn default() -> Self {
        Self { balance_visits: ALLOWANCE_VISITS.into(), recent_visits_if_hashed: 0.0 }
    }
}

impl Savings {
    /// `observed_share` is the share of queries that ledgers learn from. Fewer need fewer trials.
    pub fn credit(&mut self, traffic: Traffic, observed_share: f32) {
        let exploration = EXPLORATION_SHARE * observed_share.max(EXPLORATION_PART_MIN);
        let earned = (1.0 + exploration) * traffic.visits_if_hashed - traffic.visits as f32;
        if earned.is_finite() {
            self.balance_visits += f64::from(earned);
            self.recent_visits_if_hashed += f64::from(traffic.visits_if_hashed.max(0.0));
        }
    }

    /// Debits permits that were granted. Those that came back unused are a negative number.
    pub fn debit(&mut self, permits: f64, price_visits: f32) {
        self.balance_visits -= permits * f64::from(price_visits);
    }

    /// Lets so many seconds pass, and says how many permits the account can pay for. It is capped, so
    /// that old savings don't pay for a long run of losses, and so is its debt. The cap follows the
    /// traffic and not the budget, so a larger budget doesn't waste more.
    pub fn affordable_permits(&mut self, seconds: f32, price_visits: f32) -> u64 {
        self.recent_visits_if_hashed *= (-f64::from(seconds) / CAP_SECONDS).exp();
        let most = self.recent_visits_if_hashed.max(ALLOWANCE_VISITS.into());
        self.balance_visits = self.balance_visits.clamp(-most, most);
        (self.balance_visits / f64::from(price_visits)) as u64
    }
}
