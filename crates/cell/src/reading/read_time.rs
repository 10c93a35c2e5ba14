//! The time of day by which a read sees its items, and the times for which its reply holds.

use huddle_base::{TimeSpan, UnixMillis};
use huddle_wire::commit::Times;
use huddle_wire::data::Read;
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX};

#[derive(Clone, Copy)]
pub(super) struct ReadTime {
    /// Only items that had expired by then are due, so that a read is held at most once.
    pub arrived: UnixMillis,
    /// The times that it may be now.
    pub span: TimeSpan,
    /// The table shows no item as expired that lived until then.
    pub of_table: UnixMillis,
    /// The entry that has deleted its due items, if it was held. That has the date `arrived`.
    pub held_for: Option<u64>,
}

/// What a reply's answers have to do with the time.
pub(super) struct Reliance {
    /// Whether any shows a change that the query didn't know of, other than by the entry that it was held for.
    pub shows_table: bool,
    /// Whether the router will work out how long an item has to live.
    pub tells_life: bool,
    pub first_expiry: UnixMillis,
}

impl ReadTime {
    /// By a replica's clock, and its cell's time.
    pub fn new(clock: TimeSpan, reached: UnixMillis) -> Self {
        let (span, of_table) = (clock.through(reached), clock.earliest.max(reached));
        Self { arrived: clock.earliest, span, of_table, held_for: None }
    }

    /// A later round goes by its query's time, or a query might never catch up with keys that keep expiring.
    pub fn for_query_of(self, read: &Read) -> Self {
        let time = read.repeat.as_ref().and_then(|repeat| repeat.time);
        Self { arrived: time.map_or(self.arrived, |it| it.min(self.arrived)), ..self }
    }

    /// An item that expired while the read was held is seen in its last millisecond. Any other is seen
    /// as of now, since it may have been written meanwhile.
    pub fn of(self, expires_at: Option<UnixMillis>) -> TimeSpan {
        let last = expires_at.map(|at| at.max(self.arrived)).filter(|&it| it < self.span.earliest);
        last.map_or(self.span, TimeSpan::exactly)
    }

    /// If the answers depend on which of the possible times it is, they are dated by the latest, for which
    /// they don't hold. The router then asks again as of that time, until it has surely come.
    pub fn times(self, Reliance { shows_table, tells_life, first_expiry }: Reliance) -> Times {
        // A life is counted from the query's time, which must not be far ahead of this cell's.
        let lead_millis_max = match self.span.doubt_millis() > CLOCK_TOLERANCE_MILLIS {
            _ if !tells_life => i64::MAX,
            true => 0,
            false => CLOCK_WAIT_MAX.as_millis() as i64,
        };
        let until = first_expiry.min(self.span.earliest.plus(lead_millis_max));
        let from = match shows_table {
            true if until < self.span.latest => self.span.latest,
            true => self.of_table,
            false => self.arrived,
        };
        Times { from, until }
    }
}
