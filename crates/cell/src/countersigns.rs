//! Numbers the rounds in which other cells *countersign* this one's answers (`huddle-node`).
//!
//! A request waits for a round that is asked after it arrived. No clock is involved.

/// How far the rounds have got. All requests that arrive during one share the next.
#[derive(Debug)]
pub struct Countersigns {
    is_needed: bool,
    wanted: u64,
    /// The same, without what peers have asked for.
    wanted_here: u64,
    asked: u64,
    signed: u64,
}

impl Countersigns {
    /// A late answer to an earlier process must not count, so each starts at a random number.
    pub(crate) fn new(seed: u64) -> Self {
        let start = seed / 4;
        Self { is_needed: false, wanted: start, wanted_here: start, asked: start, signed: start }
    }

    pub(crate) fn set_needed(&mut self, is_needed: bool) {
        self.is_needed = is_needed;
    }

    /// The round that a request arriving now must wait for.
    pub fn request(&mut self) -> u64 {
        self.wanted_here = self.request_for_peer();
        self.wanted_here
    }

    /// The same, for a peer that reaches no other cell.
    pub fn request_for_peer(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        self.wanted
    }

    /// Whether what waits for `round` may be answered.
    pub fn has(&self, round: u64) -> bool {
        round <= self.signed || !self.is_needed
    }

    /// Whether a request is waiting.
    pub fn is_wanted(&self) -> bool {
        !self.has(self.wanted)
    }

    /// Whether one of this server's own is.
    pub fn is_wanted_here(&self) -> bool {
        !self.has(self.wanted_here)
    }

    /// Whether the last round is unanswered.
    pub fn is_under_way(&self) -> bool {
        self.signed < self.asked
    }

    /// Begins a round, and returns its number.
    pub fn begin(&mut self) -> u64 {
        self.asked += 1;
        self.asked
    }

    /// Whether `round` has been asked, and neither it nor a later one has been signed.
    pub fn awaits(&self, round: u64) -> bool {
        self.signed < round && round <= self.asked
    }

    /// Notes that `round` has been signed, and says whether that is news.
    pub fn sign(&mut self, round: u64) -> bool {
        let is_news = self.awaits(round);
        if is_news {
            self.signed = round;
        }
        is_news
    }
}
