//! A made-up next version, so that upgrades are tested before there is a next release.
//!
//! It encodes every message between servers, the map file, and the coordinator's log and table
//! in a way that the present version can't read. It is switched on for a thread by [`switch`],
//! or for a process by the variable `HUDDLE_REHEARSE_UPGRADE`. A release build doesn't have it.

use std::cell::Cell;

use bytes::{BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{FormatVersion, WIRE_VERSION};
use crate::codec::{Malformed, Message};
use crate::peer::PeerMessage;

/// Its number.
pub const NEXT_VERSION: FormatVersion = FormatVersion(WIRE_VERSION.0 + 1);

thread_local! {
    // Gains a test of an upgrade to a release that doesn't exist; there is no speed to measure. Off
    // because no real release reads what it writes. Turn it on only in such tests. See
    // journal/upgrading.md.
    static IS_ON: Cell<bool> = Cell::new(std::env::var_os("HUDDLE_REHEARSE_UPGRADE").is_some());
    static NEWEST: Cell<Option<FormatVersion>> = const { Cell::new(None) };
}

/// Makes this thread act as the next release, or as the present one.
pub fn switch(is_on: bool) {
    IS_ON.set(is_on);
}

/// Makes this thread say that it supports no later version, as an earlier release does.
pub fn support_at_most(version: Option<FormatVersion>) {
    NEWEST.set(version);
}

/// The newest version that this thread supports.
pub(super) fn newest_version() -> FormatVersion {
    let older = if cfg!(debug_assertions) { NEWEST.get() } else { None };
    older.unwrap_or(if is_on() { NEXT_VERSION } else { WIRE_VERSION })
}

pub(crate) fn is_on() -> bool {
    cfg!(debug_assertions) && IS_ON.get()
}

/// Whether `version` is the made-up one.
pub fn uses_next_format(version: FormatVersion) -> bool {
    cfg!(debug_assertions) && version == NEXT_VERSION
}

/// Postcard with byte stuffing (COBS), and then an inverted checksum.
pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec_cobs(value).expect("plain data always encodes");
    bytes.put_u64_le(!xxh3_64(&bytes));
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match bytes.split_last_chunk() {
        Some((body, &sum)) if is_on() && u64::from_le_bytes(sum) == !xxh3_64(body) => {
            postcard::from_bytes_cobs(&mut body.to_vec()).map_err(|_| Malformed)
        }
        _ => Err(Malformed),
    }
}

/// A message between servers, in the made-up format.
pub struct NextPeerMessage(pub PeerMessage);

impl Message for NextPeerMessage {
    fn encode_head(&self, head: &mut BytesMut) {
        head.put_slice(&encode(&self.0));
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        decode(&frame).map(Self)
    }
}
