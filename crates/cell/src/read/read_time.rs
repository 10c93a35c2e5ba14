//! The time of day by which a read sees its items, and the times for which its reply holds.

use huddle_base::planted::{self, Bug};
use huddle_base::{CellClock, TimeSpan, UnixMillis};
use huddle_state::{CellTime, NOTICE_MILLIS};
use huddle_wire::commit::Times;
use huddle_wire::data::Read;
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX, UNHEARD_LEAD_MILLIS};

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
    /// As the table has it.
    pub of_cell: CellTime,
    /// The table has every entry with a date up to this.
    pub idle_through: UnixMillis,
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
    pub fn new(clock: TimeSpan, of_cell: CellTime, idle_through: UnixMillis) -> Self {
        let reached = of_cell.reached;
        let (span, of_table) = (clock.through(reached), clock.earliest.max(reached));
        Self { arrived: clock.earliest, span, of_table, held_for: None, of_cell, idle_through }
    }

    /// A later round goes by its query's time, or a query might never catch up with keys that keep expiring.
    pub fn for_query_of(self, read: &Read) -> Self {
        let time = read.repeat.as_ref().and_then(|repeat| repeat.time);
        Self { arrived: time.map_or(self.arrived, |it| it.min(self.arrived)), ..self }
    }

    /// No entry that the table lacks relies on an item that expires by then.
    pub fn closed_through(self) -> UnixMillis {
        self.of_cell.closed_through().max(self.idle_through.min(self.span.latest))
    }

    /// Another cell may have passed any earlier expiry. Its clock may be a little further ahead than is known.
    pub fn overdue_before(self, clock: CellClock) -> UnixMillis {
        let TimeSpan { earliest, latest } = self.span;
        let heard = latest.max(earliest.plus(clock.lead_millis)).plus(CLOCK_TOLERANCE_MILLIS);
        let unheard =
            if planted::is_on(Bug::ReadPastUnheardLead) { 0 } else { UNHEARD_LEAD_MILLIS };
        heard.max(earliest.plus(unheard))
    }

    /// The table has every entry with a date up to this.
    pub fn complete_through(self) -> UnixMillis {
        self.of_cell.reached.plus(-1).max(self.idle_through)
    }

    /// No entry that the table lacks relies on an expiry up to this, if it writes a key that has no notice.
    pub fn closed_without_notice(self) -> UnixMillis {
        self.complete_through().plus(NOTICE_MILLIS)
    }

    /// An expiry that its query shows and the table's time hasn't passed, if an entry can see to that.
    pub fn open_expiry(self, read: &Read) -> Option<UnixMillis> {
        let expired = read.repeat.as_ref()?.expired;
        let is_near = expired.since(self.of_table) <= CLOCK_WAIT_MAX;
        let is_open = self.closed_through() < expired;
        (is_open && (is_near || self.is_closed_by_date(read, expired))).then_some(expired)
    }

    /// Whether any entry that the read is held for passes the expiry.
    pub fn is_closed_by_date(self, read: &Read, expiry: UnixMillis) -> bool {
        expiry <= self.of_cell.reaching(self.for_query_of(read).arrived).closed_through()
    }

    /// Whether its query would have to wait too long for an answer about an item with this expiry.
    pub fn is_too_unsure(self, read: &Read, expires_at: UnixMillis, tells_life: bool) -> bool {
        let asked = read.repeat.as_ref().and_then(|repeat| repeat.time);
        let from = asked.map_or(self.span.latest, |it| it.max(self.span.latest));
        let times = Times { from, until: self.holds_until(expires_at, tells_life) };
        let TimeSpan { earliest, latest } = self.span;
        times.is_empty()
            && times.wait_for(from, earliest).max(latest.since(earliest)) > CLOCK_WAIT_MAX
    }

    /// An item that expired while the read was held is seen in its last millisecond. Any other is seen
    /// as of now, since it may have been written meanwhile.
    pub fn of(self, expires_at: Option<UnixMillis>) -> TimeSpan {
        let last = expires_at.map(|at| at.max(self.arrived)).filter(|&it| it < self.span.earliest);
        last.map_or(self.span, TimeSpan::exactly)
    }

    fn holds_until(self, first_expiry: UnixMillis, tells_life: bool) -> UnixMillis {
        // A life is counted from the query's time, which must not be far ahead of this cell's.
        let lead_millis_max = match self.span.doubt_millis() > CLOCK_TOLERANCE_MILLIS {
            _ if !tells_life => i64::MAX,
            true => 0,
            false => CLOCK_WAIT_MAX.as_millis() as i64,
        };
        first_expiry.min(self.span.earliest.plus(lead_millis_max))
    }

    /// If the answers depend on which of the possible times it is, they are dated by the latest, for which
    /// they don't hold. The router then asks again as of that time, until it has surely come.
    pub fn times(self, Reliance { shows_table, tells_life, first_expiry }: Reliance) -> Times {
        let until = self.holds_until(first_expiry, tells_life);
        let from = match shows_table {
            true if until < self.span.latest => self.span.latest,
            true => self.of_table,
            false => self.arrived,
        };
        Times { from, until }
    }
}
