//! The sizes that users and peers may not exceed.
//!
//! The limits on keys and values are part of what users are promised. The others are guessed, so
//! that the largest request or reply fits well within a frame.

/// The longest key.
pub const KEY_BYTES_MAX: usize = 480;
/// The longest key with the prefix that names its database: what a cell may be asked to store.
pub const QUALIFIED_KEY_BYTES_MAX: usize = KEY_BYTES_MAX + crate::keyspace::PREFIX_BYTES;
/// The longest string.
pub const VALUE_BYTES_MAX: usize = 16 << 20;
/// The most that a collection may take when it is stored whole. Derived: its elements may take as much as a
/// string, and the nodes of its trees add up to 4%.
pub const COLLECTION_BYTES_MAX: usize = VALUE_BYTES_MAX + (768 << 10);
/// The most fields, members or elements of one collection. Guessed: it bounds the memory of one that is decoded.
pub const ELEMENTS_MAX: usize = 1 << 20;
/// Limits on work and replies make room for one item that is larger than this. Guessed.
pub const USUAL_ITEM_BYTES_MAX: usize = 1 << 20;
/// The most keys in one command. Guessed.
pub const COMMAND_KEYS_MAX: usize = 1 << 16;
/// The work that one cell's share of a commit may do, counted in bytes read, made or copied. Guessed: on the
/// widest hashes, a server's thread takes a tenth of a second for it. An item that is larger than usual adds
/// twice its size.
pub const WORK_BYTES_MAX: usize = (8 << 20) + 2 * USUAL_ITEM_BYTES_MAX;
/// The longest pattern. Derived: it fits the longest key with every byte escaped.
pub const PATTERN_BYTES_MAX: usize = 1024;
/// The longest script. Guessed.
pub const SCRIPT_BYTES_MAX: usize = 1 << 20;
/// The most that a script's keys and arguments may take. Guessed: any string, and several large hashes.
pub const SCRIPT_ARGUMENTS_BYTES_MAX: usize = (7 << 20) + VALUE_BYTES_MAX;
/// The most keys in one request to one server. A router splits larger ones.
pub const REQUEST_KEYS_MAX: usize = 4096;
/// What one key's write weighs beside its bytes, wherever work or memory is bounded. Guessed: it
/// takes as long to apply as this much of a wide set.
pub const WRITE_OVERHEAD_BYTES: usize = 256;
/// The most bytes of operations in one write, and of asks in one query.
pub const ARGUMENTS_BYTES_MAX: usize = 3 << 20;
/// The most bytes that the answers to one key's asks may take. It fits any usual hash whole. A larger
/// item has room for itself.
pub const RESULTS_BYTES_MAX: usize = 8 << 20;
/// A reply stops adding values once it holds this many bytes; the router asks again for the rest.
pub const REPLY_BYTES_MAX: usize = 4 << 20;
/// A value of this size may wait where it was received. Derived: it is half of the largest buffer that it can
/// share with other connections' values.
pub const WAITING_VALUE_BYTES_MIN: usize = 256 << 10;
/// Larger values aren't copied, which bounds the memory that copies take.
pub const COPY_BYTES_MAX: usize = 64 << 10;
/// The most keys in one request for copies.
pub const REFILL_KEYS_MAX: usize = 128;
/// The most that the replies for one request may take. Derived: those before the last, and then the longest
/// string, with room for small ones behind it.
pub const LONGEST_REPLY_BYTES: usize = REPLY_BYTES_MAX + VALUE_BYTES_MAX + (1 << 20);
/// The longest frame on either port. Derived: the longest reply, which a cell may store, at the end of a full page
/// of a table.
pub const FRAME_BYTES_MAX: usize = LONGEST_REPLY_BYTES + (3 << 20);
/// What an item, tombstone or pointer counts toward capacity, beside its key and value.
pub const RECORD_OVERHEAD_BYTES: u64 = 16;
