//! Keeps a move from taking a key back in time.
//!
//! A key that has expired at the source arrives as absent: as a placeholder, or by being left out of a
//! directory. If this cell's clock is behind, it would call the key absent at a time when others with the
//! same expiry still live. So the move waits until this cell's clocks have passed that expiry. So it
//! does for the last time that a script has seen. A time that is too far ahead to wait for is inherited (`time_of_day`).

use std::time::Duration;

use huddle_base::{Time, UnixMillis, probe};
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX, STEP_BACK_MAX};

use crate::log::context::Context;

/// When this cell may take keys whose expiry, if they have expired, was no later than `expiry`.
pub(super) fn passed_at(now: Time, context: &Context, expiry: Option<UnixMillis>) -> Time {
    passed_within(now, context, expiry, STEP_BACK_MAX)
}

/// The same for slots. Nobody serves them meanwhile, so this cell inherits a time that is further ahead.
pub(super) fn passed_for_slots_at(now: Time, context: &Context, expiry: UnixMillis) -> Time {
    passed_within(now, context, Some(expiry), CLOCK_WAIT_MAX)
}

fn passed_within(
    now: Time,
    context: &Context,
    expiry: Option<UnixMillis>,
    wait_max: Duration,
) -> Time {
    let clock = context.clock.earliest;
    let near = expiry.filter(|&it| it.since(clock.at(now)) < wait_max);
    let at = near.map_or(now, |it| clock.when(it.plus(1 + CLOCK_TOLERANCE_MILLIS)).max(now));
    if now < at {
        probe::hit("cell: a move waited for its target's clock");
    }
    at
}
