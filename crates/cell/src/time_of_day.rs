//! Keeps a cell from going back behind an expiry that it has acted on.
//!
//! Its time of day can step back a little: with a new leader, or when its servers agree on it anew.

use huddle_base::UnixMillis;
use huddle_wire::snapshot::CLOCK_SKEW_MILLIS_MAX;

/// The time of day as of which the table shows items as expired.
pub(crate) fn time_of_state(now: UnixMillis, expired_through: Option<UnixMillis>) -> UnixMillis {
    let near = expired_through.filter(|&it| is_near(now, it));
    near.map_or(now, |it| it.plus(1).max(now))
}

/// An expiry that has passed, and yet is far ahead, is of a clock that has since been set back.
pub(crate) fn is_near(now: UnixMillis, expiry: UnixMillis) -> bool {
    expiry < now.plus(CLOCK_SKEW_MILLIS_MAX)
}
