//! Read-only copies of items: who holds them, who grants them, and why none is ever old. It does no I/O.
//!
//! # The problem
//!
//! A *holder*, which is a server, answers reads from copies of other cells' items. So a write must first have them
//! dropped. But a holder may be dead, or frozen with its clock, and then no lease can tell it that its time
//! is over. Nothing here depends on a clock: timers only decide when to give up on a holder.
//!
//! # The rules
//!
//! Copies are granted to a *session* of a holder. A cell's log has a *roster* of the sessions that may hold
//! its items, and *fences*, which say that a session has ended.
//!
//! 1. A leader ([`Grantor`]) grants only to a session on the roster. A holder ([`Bundles`]) uses only what was
//!    granted to its present session, and ignores a grant that a revocation or a request for its list has overtaken.
//! 2. A change enters the log only once each session that may hold the item has dropped it, closed, or been
//!    fenced. Until the change has been applied, the item isn't granted.
//! 3. A new leader counts every session as holding every item, until that session has sent its list.
//! 4. A holder *names* the processes of the peers that it hears, and each owner logs that with the session.
//!    A copy counts only once a peer has spoken since the query began, in a check or as a witness. It must show no fence, and
//!    be in every naming from the last that the owner is known to have logged.
//! 5. An owner logs the fence of a session only once each named peer has fenced it in its memory, or has ended.
//!    Or else the holder's own process has ended, or every router has confirmed a *ban* of the session.
//! 6. A server answers for the earlier processes of its data folder, whose lock it holds.
//!
//! Take a write that anybody saw before a query began. Either the holder had dropped the old copy, or its
//! session was fenced first. Whoever the query then hears of that copy knows so.
//!
//! # An example
//!
//! | step | what happens |
//! |---|---|
//! | 1 | Cell A's ledger buys a copy of `x` for a server of cell B. A logs that server's session 1, and sends the copy. |
//! | 2 | The server is frozen. A write to `x` comes, and A revokes the copy in vain. |
//! | 3 | A asks the server's peers. They don't hear it either, and fence session 1. A logs that, and then the write. |
//! | 4 | The server wakes, and a read finds `x`. A peer's answer to its check shows the fence, so the query asks A for `x`. |
//! | 5 | The server opens session 2, and asks for its copies again by their versions. Only `x` is sent. |
//!
//! `journal/sessions-and-fences.md`, `journal/holding-bundles.md` and `journal/two-servers.md` have the reasons.

mod bundles;
mod fences;
mod grantor;
mod holder;
mod sharing;

pub use bundles::{BundleConfig, BundleMemory, Bundles, MEMORY_OVERHEAD_BYTES};
pub use fences::Fences;
pub use grantor::{Action, Claim, Counts, Grantor, IN_USE_FOR, Member, RosterChange, Wish};
pub use holder::{Copy, Held};
pub use sharing::{Lock, POISONED};
