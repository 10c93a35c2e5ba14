//! How many new bytes TCP would send now, whether it holds them back for a silent peer, and whether it is losing them.
//!
//! A socket takes bytes that it can't send: behind a lost packet, or while its peer reads nothing.
//! They leave late, or never. Only Linux is asked; elsewhere no connection counts as stuck.
#![allow(unsafe_code, reason = "`TCP_INFO` has no safe interface")]

use std::os::fd::RawFd;
use std::time::Duration;

use huddle_wire::usage::Packets;

/// A connection that has had an acknowledgement this lately is only busy. Derived: above one tick of
/// the kernel's clock.
const MOVING_MILLIS_MAX: u32 = 5;

/// A busy process loses no packet, and a busy link seldom loses the same one so often. Guessed.
const TIMEOUTS_IN_A_ROW_MIN: u8 = 2;

/// A round trip that is steadily this much longer than the shortest shows a queue. Measured:
/// `journal/lossy-links.md`.
const QUEUE_MICROS_MIN: u32 = 5_000;

/// A socket with bulk keeps one part in this many of a second's bytes unsent. Guessed: enough for a long turn.
const MOMENTS_PER_SECOND: u64 = 100;

/// Positions in Linux's `struct tcp_info`, in words of four bytes. It only ever grows at its end.
const STATES: usize = 0;
const SEGMENT_BYTES: usize = 4;
const UNACKNOWLEDGED: usize = 6;
const SELECTIVELY_ACKNOWLEDGED: usize = 7;
const LOST: usize = 8;
const SENT_AGAIN: usize = 9;
const MILLIS_SINCE_SENDING: usize = 11;
const MILLIS_SINCE_RECEIVING: usize = 13;
const MILLIS_SINCE_ACKNOWLEDGEMENT: usize = 14;
const ROUND_TRIP_MICROS: usize = 17;
const ROUND_TRIP_DEVIATION_MICROS: usize = 18;
const CONGESTION_WINDOW: usize = 20;
const EVER_SENT_AGAIN: usize = 25;
/// It takes two words.
const BYTES_PER_SECOND: usize = 26;
const UNSENT_BYTES: usize = 36;
const SHORTEST_ROUND_TRIP_MICROS: usize = 37;
const EVER_SENT: usize = 39;
/// From Linux 4.19.
const EVER_SENT_AGAIN_NEEDLESSLY: usize = 54;
/// From Linux 5.4.
const RECEIVE_WINDOW: usize = 57;

type Info = [u32; RECEIVE_WINDOW + 1];

/// After a pause of its shortest timeout, TCP may begin again with this window. Derived: Linux's.
const IDLE_MILLIS_MIN: u32 = 200;
const FIRST_WINDOW: u32 = 10;

/// Whether the socket is known to hold bytes that its peer hasn't acknowledged.
pub fn has_undelivered_bytes(socket: RawFd) -> bool {
    held_bytes(socket).is_some_and(|bytes| bytes > 0)
}

/// How many more bytes would leave without another word from the peer. None if that isn't known.
pub(crate) fn room_bytes(socket: RawFd) -> Option<usize> {
    // In this order, an acknowledgement in between can only make the result too low.
    let held_bytes = held_bytes(socket)?;
    info_of(socket).map(|info| shown_room(&info, held_bytes))
}

/// `held_bytes` are all that the socket has, sent or not.
fn shown_room(info: &Info, held_bytes: u32) -> usize {
    let (segment_bytes, unsent_bytes) = (info[SEGMENT_BYTES].max(1), info[UNSENT_BYTES]);
    let is_idle = info[MILLIS_SINCE_SENDING] >= IDLE_MILLIS_MIN;
    let own = info[CONGESTION_WINDOW].min(if is_idle { FIRST_WINDOW } else { u32::MAX });
    let peers_free_bytes =
        info[RECEIVE_WINDOW].saturating_sub(held_bytes.saturating_sub(unsent_bytes));
    let free = own.saturating_sub(in_flight(info)).min(peers_free_bytes / segment_bytes);
    // In the last third of a window, TCP may wait for a chance to send several segments at once.
    let last_third = own.min(info[RECEIVE_WINDOW] / segment_bytes).div_ceil(3);
    let segments = free.saturating_sub(last_third).max(free.min(1));
    segments.saturating_mul(segment_bytes).saturating_sub(unsent_bytes) as usize
}

/// How long ago the last bytes came that have been read. None if more have come since.
pub(crate) fn quiet_for(socket: RawFd) -> Option<Duration> {
    let millis = info_of(socket)?[MILLIS_SINCE_RECEIVING];
    let mut unread_bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`.
    let result = unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut unread_bytes) };
    (result == 0 && unread_bytes == 0).then(|| Duration::from_millis(millis.into()))
}

/// Whether more bytes would wait in the socket, for a peer that has fallen silent.
pub(crate) fn is_stuck(socket: RawFd) -> bool {
    info_of(socket).is_some_and(|info| shows_stuck(&info))
}

/// Whether the other machine has acknowledged none of several tries at one packet.
pub(crate) fn is_losing_packets(socket: RawFd) -> bool {
    info_of(socket).is_some_and(|info| shows_losses(&info))
}

/// Asks about a connection's losses from any thread. Drop it with that connection, since its socket's
/// number is then used again.
#[derive(Debug)]
pub struct LossProbe(pub(crate) RawFd);

impl LossProbe {
    /// Whether the other machine has acknowledged none of several tries at one packet.
    pub fn is_losing_packets(&self) -> bool {
        is_losing_packets(self.0)
    }
}

/// Counts the packets that a connection loses. Like a [`LossProbe`], it must not outlive the connection.
#[derive(Debug)]
pub struct LossMeter {
    probe: LossProbe,
    counted: Packets,
}

impl LossMeter {
    /// It counts from the connection's start.
    pub fn new(probe: LossProbe) -> Self {
        Self { probe, counted: Packets::default() }
    }

    /// Those since the last call. It takes a system call.
    pub fn take(&mut self) -> Packets {
        let info = info_of(self.probe.0).filter(|it| it[EVER_SENT_AGAIN_NEEDLESSLY] != u32::MAX);
        info.map_or(Packets::default(), |info| self.take_shown(&info))
    }

    fn take_shown(&mut self, info: &Info) -> Packets {
        // A repeat shows a loss only once it has been acknowledged, and not as a duplicate.
        let [_, _, timeouts_in_a_row, _] = info[STATES].to_ne_bytes();
        let unproven = info[SENT_AGAIN] + u32::from(timeouts_in_a_row);
        let proven = info[EVER_SENT_AGAIN]
            .wrapping_sub(info[EVER_SENT_AGAIN_NEEDLESSLY])
            .wrapping_sub(unproven);
        let lost = proven.wrapping_sub(self.counted.lost).cast_signed().max(0).cast_unsigned();
        let sent = info[EVER_SENT].wrapping_sub(self.counted.sent);
        self.counted =
            Packets { sent: info[EVER_SENT], lost: self.counted.lost.wrapping_add(lost) };
        let steady_micros =
            info[ROUND_TRIP_MICROS].saturating_sub(info[ROUND_TRIP_DEVIATION_MICROS]);
        let is_full =
            steady_micros.saturating_sub(info[SHORTEST_ROUND_TRIP_MICROS]) >= QUEUE_MICROS_MIN;
        Packets { sent, lost: if is_full { 0 } else { lost } }
    }
}

fn shows_losses(info: &Info) -> bool {
    let [_, _, timeouts_in_a_row, _probes_of_a_full_window] = info[STATES].to_ne_bytes();
    timeouts_in_a_row >= TIMEOUTS_IN_A_ROW_MIN
}

fn in_flight(info: &Info) -> u32 {
    (info[UNACKNOWLEDGED] + info[SENT_AGAIN])
        .saturating_sub(info[SELECTIVELY_ACKNOWLEDGED] + info[LOST])
}

fn shows_stuck(info: &Info) -> bool {
    let is_full = info[UNSENT_BYTES] > 0 || in_flight(info) >= info[CONGESTION_WINDOW];
    is_full && info[MILLIS_SINCE_ACKNOWLEDGEMENT] > MOVING_MILLIS_MAX
}

#[cfg(target_os = "linux")]
fn info_of(socket: RawFd) -> Option<Info> {
    // An older kernel leaves the peer's window as it is here: without a limit.
    let (mut info, mut length) = ([u32::MAX; _], size_of::<Info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, and any bytes are valid words.
    let result = unsafe {
        let place = std::ptr::from_mut::<Info>(&mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length)
    };
    (result == 0 && length as usize > UNSENT_BYTES * size_of::<u32>()).then_some(info)
}

#[cfg(target_os = "linux")]
fn held_bytes(socket: RawFd) -> Option<u32> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`.
    let result = unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) };
    (result == 0).then_some(bytes as u32)
}

/// From now on, the socket takes nothing more while it has a moment's worth unsent, and at least `bytes_min`.
#[cfg(target_os = "linux")]
pub(crate) fn limit_unsent(socket: RawFd, bytes_min: usize) {
    let pace = |info: Info| {
        u64::from(info[BYTES_PER_SECOND]) | u64::from(info[BYTES_PER_SECOND + 1]) << 32
    };
    let bytes =
        (info_of(socket).map_or(0, pace) / MOMENTS_PER_SECOND).clamp(bytes_min as u64, 1 << 30);
    let (bytes, length) = (bytes as libc::c_int, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads one `int`.
    unsafe {
        let place = (&raw const bytes).cast();
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, place, length);
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn limit_unsent(_: RawFd, _: usize) {}

#[cfg(not(target_os = "linux"))]
fn held_bytes(_: RawFd) -> Option<u32> {
    None
}

#[cfg(not(target_os = "linux"))]
fn info_of(_: RawFd) -> Option<Info> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_is_what_both_windows_surely_let_out() {
        let mut info = [0; _];
        (info[SEGMENT_BYTES], info[CONGESTION_WINDOW], info[RECEIVE_WINDOW]) = (1000, 30, u32::MAX);
        assert_eq!(shown_room(&info, 0), 20_000);
        (info[UNACKNOWLEDGED], info[UNSENT_BYTES]) = (29, 300);
        assert_eq!(shown_room(&info, 3200), 700);
        info[RECEIVE_WINDOW] = 3800;
        assert_eq!(shown_room(&info, 3200), 0);
        (info[UNACKNOWLEDGED], info[UNSENT_BYTES], info[RECEIVE_WINDOW]) = (0, 0, u32::MAX);
        info[MILLIS_SINCE_SENDING] = 1000;
        assert_eq!(shown_room(&info, 0), 6000);
    }

    #[test]
    fn needless_repeats_and_those_of_a_full_link_are_no_losses() {
        let (mut meter, mut info) = (LossMeter::new(LossProbe(-1)), [0; _]);
        (info[EVER_SENT], info[EVER_SENT_AGAIN], info[SENT_AGAIN]) = (100, 5, 1);
        assert_eq!(meter.take_shown(&info), Packets { sent: 100, lost: 4 });
        (info[SENT_AGAIN], info[EVER_SENT_AGAIN_NEEDLESSLY]) = (0, 1);
        assert_eq!(meter.take_shown(&info), Packets::default());
        (info[EVER_SENT], info[EVER_SENT_AGAIN], info[ROUND_TRIP_MICROS]) = (150, 20, 20_000);
        assert_eq!(meter.take_shown(&info), Packets { sent: 50, lost: 0 });
    }

    #[test]
    fn a_connection_is_stuck_once_tcp_has_timed_out_and_not_while_it_is_only_slow() {
        let mut info = [0; _];
        (info[UNACKNOWLEDGED], info[CONGESTION_WINDOW]) = (2, 10);
        info[MILLIS_SINCE_ACKNOWLEDGEMENT] = 400;
        assert!(!shows_stuck(&info));
        (info[LOST], info[SENT_AGAIN], info[CONGESTION_WINDOW]) = (2, 1, 1);
        assert!(shows_stuck(&info));
        info[MILLIS_SINCE_ACKNOWLEDGEMENT] = 0;
        assert!(!shows_stuck(&info));
    }
}
