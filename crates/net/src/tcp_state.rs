//! Whether TCP would send new bytes now, or hold them back, and whether it is losing them.
//!
//! A socket takes bytes that it can't send: behind a lost packet, or while its peer reads nothing.
//! They leave late, or never. Only Linux is asked; elsewhere no connection counts as stuck.
#![allow(unsafe_code, reason = "`TCP_INFO` has no safe interface")]

use std::os::fd::RawFd;

/// A connection that has had an acknowledgement this lately is only busy. Derived: above one tick of
/// the kernel's clock.
const MOVING_MILLIS_MAX: u32 = 5;

/// A busy process loses no packet, and a busy link seldom loses the same one so often. Guessed.
const TIMEOUTS_IN_A_ROW_MIN: u8 = 2;

/// Positions in Linux's `struct tcp_info`, in words of four bytes. It only ever grows at its end.
const STATES: usize = 0;
const UNACKNOWLEDGED: usize = 6;
const SELECTIVELY_ACKNOWLEDGED: usize = 7;
const LOST: usize = 8;
const SENT_AGAIN: usize = 9;
const MILLIS_SINCE_ACKNOWLEDGEMENT: usize = 14;
const CONGESTION_WINDOW: usize = 20;
const UNSENT_BYTES: usize = 36;

type Info = [u32; UNSENT_BYTES + 1];

/// Whether more bytes would wait in the socket, for a peer that has fallen silent.
pub(crate) fn is_stuck(socket: RawFd) -> bool {
    info_of(socket).is_some_and(|info| shows_stuck(&info))
}

/// Whether the other machine has acknowledged none of several tries at one packet.
pub(crate) fn is_losing_packets(socket: RawFd) -> bool {
    info_of(socket).is_some_and(|info| shows_losses(&info))
}

fn shows_losses(info: &Info) -> bool {
    let [_, _, timeouts_in_a_row, _probes_of_a_full_window] = info[STATES].to_ne_bytes();
    timeouts_in_a_row >= TIMEOUTS_IN_A_ROW_MIN
}

fn shows_stuck(info: &Info) -> bool {
    let in_flight = (info[UNACKNOWLEDGED] + info[SENT_AGAIN])
        .saturating_sub(info[SELECTIVELY_ACKNOWLEDGED] + info[LOST]);
    let is_full = info[UNSENT_BYTES] > 0 || in_flight >= info[CONGESTION_WINDOW];
    is_full && info[MILLIS_SINCE_ACKNOWLEDGEMENT] > MOVING_MILLIS_MAX
}

#[cfg(target_os = "linux")]
fn info_of(socket: RawFd) -> Option<Info> {
    let (mut info, mut length) = ([0; _], size_of::<Info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, and any bytes are valid words.
    let result = unsafe {
        let place = std::ptr::from_mut::<Info>(&mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length)
    };
    (result == 0 && length as usize == size_of::<Info>()).then_some(info)
}

#[cfg(not(target_os = "linux"))]
fn info_of(_: RawFd) -> Option<Info> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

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
