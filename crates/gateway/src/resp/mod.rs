//! The Redis protocol, as far as a server needs it: commands in, replies out.
//!
//! Nothing here does I/O or knows what a command means. `journal/gateway-protocol.md` says why this
//! isn't a library.

mod inline;
mod outbox;
mod parser;
mod reply;

pub use inline::{push_word, split_words};
pub use outbox::{Outbox, Protocol};
pub use parser::{Command, Limits, Parser, ProtocolError, Words};
pub use reply::Reply;
