//! How far each client is ahead of the gateway, and which of its reads are refused for that.
//!
//! A command *lags* by the time from its own arrival to its connection's latest arrival, as
//! [`Shedding`] explains. A client that waits for its replies makes no lag, however deep its
//! pipeline. One client that never stops sending is slowed, since its connection gets only its
//! turn. But when several lag badly, the gateway is offered more than it can do, and their backlog
//! would outlast the surge many times over. So their old reads are refused.
//!
//! Only the lag since the gateway last had room counts: see [`crate::fullness`].
//!
//! A slow link spreads a pipeline's arrivals out. But it cuts them wherever a packet or a buffer ends, while those of a
//! *stream* of separate requests end with their commands. A pipeline that is sent in whole commands is known by its
//! client reading nothing.
//!
//! Invariants: a write is never refused here, and nothing is while few connections lag. This module
//! does no I/O.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use huddle_base::Time;
use huddle_client::{Load, Shedding};

/// This many lagging connections are more than one client's bulk job. Guessed.
const LAGGING_CONNECTIONS_MIN: usize = 4;
/// A connection counts as lagging for this long after it was seen to. Guessed: one turn, at worst.
const LAGGING_FOR: Duration = Duration::from_secs(1);
/// After this many refusals a read is answered, however old, so that refusing can't take all the
/// time. With fewer, slow servers also slow the refusing, and a backlog outlasts its surge. Measured
/// (`journal/overload.md`).
const REFUSALS_IN_A_ROW_MAX: u32 = 63;
/// Arrivals closer together than this count as one. Guessed: a tenth of the shortest lag that matters.
const ARRIVAL_GAP_MIN: Duration = Duration::from_millis(10);
/// The most arrivals that a connection remembers. Later ones are joined. Derived: several times the
/// longest lag that matters.
const ARRIVALS_MAX: usize = 256;
/// A client that sends this much this quickly, from idle, has a pipeline ready rather than a stream
/// of separate requests. Guessed: 10,000 queries a second on one connection are less.
const BULK_BYTES: u64 = 1 << 20;
const BULK_WITHIN: Duration = Duration::from_millis(50);
/// A client that goes on sending for this long while it takes no reply has a pipeline too. Derived: the
/// shortest lag that matters.
const UNREAD_FOR: Duration = Duration::from_millis(100);
/// This much of that may still be on its way when the client begins to read. Guessed: two sockets' buffers.
const IN_FLIGHT_BYTES_MAX: u64 = 16 << 20;
/// Input is left in its socket for this long. Guessed: far less than any client waits to send.
const HELD_BACK_FOR: Duration = Duration::from_millis(250);
/// A client is a stream while its *evidence* isn't negative. A read that ends with a line adds one, and one that is cut
/// takes this away. Derived: up to one in four of a pipeline's cuts comes after a line.
const CUT_EVIDENCE: i8 = 3;
/// The bound on the evidence either way. Guessed: no run of chances gets that far.
const EVIDENCE_MAX: i8 = 32;
/// A read of only full packets or pages is cut too, since those may all end where commands of one length do.
/// Derived: Ethernet's with and without TCP's timestamps, and what buffers and records of TLS are multiples of.
const FULL_PIECE_BYTES: [usize; 3] = [1448, 1460, 4096];

/// One connection's unparsed commands: when they came, and whether reads among them are refused.
#[derive(Debug, Default)]
pub struct Backlog {
    connection_id: u64,
    /// For each arrival, the bytes received by its end, and its time. The oldest comes first.
    arrivals: VecDeque<(u64, Time)>,
    /// The bytes received since the client last had every reply, and when the first came.
    received_bytes: u64,
    began_at: Time,
    latest_at: Time,
    /// Since when the socket has not been emptied. What is left in it may be that old.
    held_back_since: Option<Time>,
    is_bulk: bool,
    /// Since when the socket has taken none of the replies that wait.
    unread_since: Option<Time>,
    /// Until `received_bytes` reaches this, what comes may be the rest of a pipeline.
    pipeline_bytes_max: u64,
    /// What [`Overload`] has said since the latest arrival.
    is_shedding: Option<bool>,
    /// Whether a read has been refused since the client last had every reply.
    was_refused: bool,
    refusals_in_a_row: u32,
    /// That of the reads before the latest, and that of the latest.
    evidence: i8,
    latest_evidence: i8,
    /// The latest arrival before the gateway last had room.
    had_room_at: Time,
}

impl Backlog {
    pub fn new(connection_id: u64) -> Self {
        Self { connection_id, ..Self::default() }
    }

    pub fn note_read(&mut self, now: Time, bytes: usize) {
        if self.received_bytes == 0 {
            self.began_at = now;
        }
        self.received_bytes += bytes as u64;
        (self.latest_at, self.is_shedding) = (now, None);
        self.evidence = (self.evidence + self.latest_evidence).clamp(-EVIDENCE_MAX, EVIDENCE_MAX);
        let is_cut =
            FULL_PIECE_BYTES.iter().any(|&piece| bytes >= piece && bytes.is_multiple_of(piece));
        self.latest_evidence = if is_cut { -CUT_EVIDENCE } else { 1 };
        self.is_bulk |= self.received_bytes >= BULK_BYTES && now - self.began_at <= BULK_WITHIN;
        let arrived_at = self.held_back_since.unwrap_or(now);
        let is_full = self.arrivals.len() == ARRIVALS_MAX;
        match self.arrivals.back_mut() {
            Some((end, at)) if is_full || arrived_at - *at < ARRIVAL_GAP_MIN => {
                *end = self.received_bytes;
            }
            _ => self.arrivals.push_back((self.received_bytes, arrived_at)),
        }
    }

    /// That read ended with these bytes. If it `was_cut_short` by the gateway, it shows nothing of its sender.
    pub fn note_ending(&mut self, bytes: &[u8], was_cut_short: bool) {
        if was_cut_short {
            self.latest_evidence = 0;
        } else if !bytes.ends_with(b"\n") {
            self.latest_evidence = -CUT_EVIDENCE;
        }
    }

    /// A read has found nothing. A client that has been refused is known not to wait for replies, so
    /// what it left behind goes on ageing.
    pub fn note_silence(&mut self, now: impl FnOnce() -> Time) {
        if self.was_refused {
            (self.latest_at, self.is_shedding) = (now(), None);
        }
    }

    /// Whether the last read may have left something in the socket.
    pub fn set_held_back(&mut self, is_held_back: bool) {
        self.held_back_since = is_held_back.then(|| self.held_back_since.unwrap_or(self.latest_at));
    }

    /// Whether the rest of a pipeline may have been left in the socket for long. A stream that is being
    /// refused had better wait.
    pub fn keeps_sender_waiting(&self, now: impl FnOnce() -> Time) -> bool {
        !self.was_refused && self.held_back_since.is_some_and(|it| now() >= it + HELD_BACK_FOR)
    }

    /// The socket takes no more replies.
    pub fn note_unread(&mut self, now: Time) {
        let since = *self.unread_since.get_or_insert(now);
        if !self.was_refused && self.latest_at >= since + UNREAD_FOR {
            self.pipeline_bytes_max = self.received_bytes + IN_FLIGHT_BYTES_MAX;
        }
    }

    /// It has taken some.
    pub fn note_written(&mut self) {
        self.unread_since = None;
    }

    /// A batch has ended. What a client that is being refused has left behind is refused to its end.
    #[inline]
    pub fn note_batch(&mut self, took: Duration, load: impl FnOnce() -> Load) {
        if self.latest_at > self.arrival() && !self.was_refused {
            let since = self.had_room_at.max(self.arrival());
            self.had_room_at = load().forgive(since, took, self.latest_at);
        }
    }

    /// False if the next read will certainly not be refused.
    #[inline]
    pub fn may_refuse(&self) -> bool {
        self.may_refuse_at(self.arrival())
    }

    #[inline]
    fn may_refuse_at(&self, arrived_at: Time) -> bool {
        !self.is_bulk
            && (self.was_refused || self.evidence + self.latest_evidence >= 0)
            && self.received_bytes >= self.pipeline_bytes_max
            && self.is_shedding != Some(false)
            && Shedding::is_too_old(self.latest_at - arrived_at.max(self.had_room_at))
    }

    /// Says whether to refuse a read, which `unparsed_bytes` follow, and counts that.
    #[inline]
    pub fn refuse(&mut self, overload: &Overload, unparsed_bytes: usize) -> bool {
        self.forget_parsed(unparsed_bytes);
        self.refuse_at(overload, self.arrival())
    }

    /// The same for one that came at this time.
    #[inline]
    pub fn refuse_at(&mut self, overload: &Overload, arrived_at: Time) -> bool {
        let (now, id) = (self.latest_at, self.connection_id);
        let lag = now - arrived_at.max(self.had_room_at);
        let is_refused = self.may_refuse_at(arrived_at)
            && *self.is_shedding.get_or_insert_with(|| overload.should_shed(now, id, lag))
            && self.refusals_in_a_row < REFUSALS_IN_A_ROW_MAX;
        self.refusals_in_a_row += u32::from(is_refused);
        self.was_refused |= is_refused;
        is_refused
    }

    pub fn note_admitted(&mut self) {
        self.refusals_in_a_row = 0;
    }

    /// Every command so far has been answered, and no other has come.
    pub fn note_caught_up(&mut self) {
        self.arrivals.clear();
        self.arrivals.shrink_to(4);
        (self.received_bytes, self.pipeline_bytes_max, self.held_back_since) = (0, 0, None);
        (self.is_bulk, self.was_refused, self.evidence, self.latest_evidence) =
            (false, false, 0, 0);
    }

    /// Forgets the arrivals before that of the last byte parsed.
    #[inline]
    pub fn forget_parsed(&mut self, unparsed_bytes: usize) {
        let parsed_bytes = self.received_bytes - unparsed_bytes as u64;
        while self.arrivals.pop_front_if(|&mut (end, _)| end < parsed_bytes).is_some() {}
    }

    /// When the last byte that was parsed came.
    #[inline]
    pub fn arrival(&self) -> Time {
        self.arrivals.front().map_or(self.latest_at, |&(_, at)| at)
    }
}

/// Whether the gateway as a whole is offered more than it can do.
#[derive(Debug, Default)]
pub struct Overload(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The connections that were last seen to lag badly, and when. The oldest comes first.
    lagging: VecDeque<(u64, Time)>,
    shedding: Shedding,
}

impl Overload {
    /// A connection's oldest read lags by `lag`. Says whether its old reads are to be refused.
    fn should_shed(&self, now: Time, connection: u64, lag: Duration) -> bool {
        let State { lagging, shedding } =
            &mut *self.0.lock().expect("no holder of the lock panics");
        if Shedding::shows_overload(lag) {
            lagging.retain(|&(other, at)| other != connection && now - at < LAGGING_FOR);
            lagging.push_back((connection, now));
            if lagging.len() == LAGGING_CONNECTIONS_MIN {
                lagging.pop_front();
                shedding.begin(now);
            }
        }
        shedding.sheds(now, lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(1000 + millis)
    }

    /// Which of these arrivals of (time, bytes, held back) is refused, if each is one read command
    /// and all have come, while the gateway sheds.
    fn refused(arrivals: &[(u64, usize, bool)]) -> Vec<bool> {
        let (mut backlog, overload) = (Backlog::new(9), Overload::default());
        (0..4).for_each(|other| _ = overload.should_shed(at(0), other, Duration::from_secs(1)));
        for &(millis, bytes, is_held_back) in arrivals {
            backlog.note_read(at(millis), bytes);
            backlog.set_held_back(is_held_back);
        }
        let mut unparsed_bytes: usize = arrivals.iter().map(|arrival| arrival.1).sum();
        let decide = |&(_, bytes, _): &(u64, usize, bool)| {
            unparsed_bytes -= bytes;
            backlog.refuse(&overload, unparsed_bytes)
        };
        arrivals.iter().map(decide).collect()
    }

    #[test]
    fn a_streams_old_reads_are_refused_and_a_pipelines_never() {
        assert_eq!(
            refused(&[(0, 9, false), (750, 9, false), (800, 9, false)]),
            [true, false, false]
        );
        assert_eq!(refused(&[(0, 500_000, false), (5, 9, false)]), [false; 2]);
        assert_eq!(refused(&[(0, 9, false), (5, 2 << 20, true), (900, 2 << 20, true)]), [false; 3]);
    }

    #[test]
    fn what_was_left_in_the_socket_is_as_old_as_the_read_that_left_it() {
        assert_eq!(refused(&[(0, 9, true), (850, 9, false), (900, 9, false)]), [true, true, false]);
    }

    /// Whether the first read of a slow sender is refused, while the gateway sheds. Its socket is full
    /// each 50 ms for a second, and then `later_bytes` come.
    fn is_refused_behind_replies(reads_replies: bool, later_bytes: usize) -> bool {
        let (mut backlog, overload) = (Backlog::new(9), Overload::default());
        (0..4).for_each(|other| _ = overload.should_shed(at(2000), other, Duration::from_secs(1)));
        for turn in 0..20 {
            backlog.note_read(at(turn * 50), 9);
            if reads_replies {
                backlog.note_written();
            }
            backlog.note_unread(at(turn * 50));
        }
        backlog.note_written();
        backlog.note_read(at(2000), later_bytes);
        backlog.refuse(&overload, 19 * 9 + later_bytes)
    }

    #[test]
    fn a_slow_sender_has_a_pipeline_only_if_it_reads_nothing_until_near_the_end() {
        assert!(!is_refused_behind_replies(false, 4 << 20));
        assert!(is_refused_behind_replies(true, 4 << 20));
        assert!(is_refused_behind_replies(false, 20 << 20));
    }

    /// Whether any read is refused, while the gateway sheds, of commands that come in pieces of this size.
    fn is_refused_in_pieces(command: &str, piece_bytes: usize) -> bool {
        let (mut backlog, overload) = (Backlog::new(9), Overload::default());
        (0..4).for_each(|other| _ = overload.should_shed(at(0), other, Duration::from_secs(1)));
        let commands = command.repeat(400 * piece_bytes / command.len());
        (0..).zip(commands.as_bytes().chunks(piece_bytes)).any(|(turn, piece)| {
            backlog.note_read(at(turn * 10), piece.len());
            backlog.note_ending(piece, false);
            backlog.refuse_at(&overload, at(0))
        })
    }

    #[test]
    fn a_pipeline_is_known_by_the_cuts_that_its_link_makes() {
        for key in ["k", "key:00000001", "a-somewhat-longer-key"] {
            let command = format!("*2\r\n$3\r\nGET\r\n${}\r\n{key}\r\n", key.len());
            for piece_bytes in [1448, 1460, 16 << 10] {
                assert!(!is_refused_in_pieces(&command, piece_bytes), "{key}, {piece_bytes}");
            }
            assert!(is_refused_in_pieces(&command, 100 * command.len()));
        }
    }

    const GET: &str = "*2\r\n$3\r\nGET\r\n$4\r\npage\r\n";

    /// Bug 434. It sends just what the pipelines above do.
    #[test]
    #[should_panic(expected = "a stream is never shed")]
    fn a_stream_is_shed_though_its_senders_buffer_cuts_it() {
        assert!(is_refused_in_pieces(GET, 4096), "a stream is never shed");
    }

    /// What is left of bug 154. It sends just what the streams above do.
    #[test]
    #[should_panic(expected = "a slow pipeline is shed")]
    fn a_slow_pipeline_of_whole_commands_is_not_refused() {
        assert!(!is_refused_in_pieces(GET, 100 * GET.len()), "a slow pipeline is shed");
    }

    #[test]
    fn a_slow_pipeline_whose_replies_fit_in_its_socket_is_not_refused() {
        assert!(!refused(&[(0, 1448, false), (700, 1448, false)])[0], "a slow pipeline is shed");
    }

    /// Whether any of six streams is refused, which have each had a batch of a second and are still behind after `later`.
    fn is_refused_after_long_batch(load: Load, later_millis: u64) -> bool {
        let overload = Overload::default();
        (0..6).map(Backlog::new).any(|mut backlog| {
            (0..=100).for_each(|turn| backlog.note_read(at(turn * 10), 9));
            backlog.note_batch(Duration::from_secs(1), || load);
            backlog.note_read(at(1000 + later_millis), 9);
            backlog.refuse_at(&overload, at(10))
        })
    }

    #[test]
    fn a_stall_is_no_overload_unless_queries_queue_or_the_backlog_stays() {
        assert!(!is_refused_after_long_batch(Load::Light, 100));
        assert!(!is_refused_after_long_batch(Load::Queued, 100));
        assert!(is_refused_after_long_batch(Load::Full, 100));
        assert!(is_refused_after_long_batch(Load::Light, 700));
    }

    /// Bug 125.
    #[test]
    fn streams_that_fall_behind_by_many_short_batches_are_shed_if_those_meet_a_queue() {
        for load in [Load::Light, Load::Queued] {
            let overload = Overload::default();
            let is_refused = (0..6).map(Backlog::new).any(|mut backlog| {
                for turn in 0..20 {
                    backlog.note_read(at(turn * 50), 9);
                    backlog.note_batch(Duration::from_millis(50), || load);
                }
                backlog.refuse_at(&overload, at(0))
            });
            assert_eq!(is_refused, load == Load::Queued);
        }
    }

    #[test]
    fn some_reads_are_answered_however_many_are_old() {
        let arrivals = [[(0, 9, false); 64].as_slice(), &[(900, 9, false)]].concat();
        assert_eq!(refused(&arrivals)[62..], [true, false, false]);
    }

    #[test]
    fn reads_are_shed_only_while_several_connections_lag_badly() {
        let (overload, [short, long]) =
            (Overload::default(), [200, 700].map(Duration::from_millis));
        assert!((0..100).all(|connection| !overload.should_shed(at(0), connection, short)));
        assert!((0..100).all(|turn| !overload.should_shed(at(turn), turn % 3, long)));
        assert!(overload.should_shed(at(100), 3, long));
        assert!(overload.should_shed(at(200), 9, short));
        assert!(!overload.should_shed(at(800), 9, short), "a stumble after the surge is shed");
        assert!(!overload.should_shed(at(60_000), 9, long));
    }
}
