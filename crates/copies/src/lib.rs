//! Read-only copies of items: who holds them, who grants them, and why none is ever old. It does no I/O.
//!
//! # The problem
//!
//! A *holder*, which is a router or a server, answers reads from copies. So a write must first have them
//! dropped. But a holder may be dead, or frozen with its clock, and then no lease can tell it that its time
//! is over. Nothing here depends on a clock: timers only decide when to give up on a holder.
//!
//! # The rules
//!
//! Copies are granted to a *session* of a holder. A cell's log has a *roster* of the sessions that may hold
//! its items, and *fences*, which say that a session has ended.
//!
//! 1. A leader ([`Grantor`]) grants only to a session on the roster. A holder ([`Copies`]) uses only what was
//!    granted to its present session, and ignores a grant that a revocation or a request for its list has overtaken.
//! 2. A change enters the log only once each session that may hold the item has dropped it, closed, or been
//!    fenced. Until the change has been applied, the item isn't granted.
//! 3. A new leader counts every session as holding every item, until that session has sent its list.
//! 4. A router uses its own copy only once the owner has answered a read that was sent after the query began, and has
//!    shown no fence for the session ([`KnownFences`]).
//! 5. A server ([`Bundles`]) *names* the processes of the peers that it hears, and each owner logs that with the session.
//!    It lends a copy only after a check, which began after the read came. The peer that answers must show no fence, and
//!    be in every naming from the last that the owner is known to have logged.
//! 6. An owner logs the fence of a server's session only once each named peer has fenced it in its memory, or has ended.
//!    Or else the holder's own process has ended, or every router has confirmed a *ban* of the session.
//! 7. A server answers for the earlier processes of its data folder, whose lock it holds.
//!
//! Take a write that anybody saw before a query began. Either the holder had dropped the old copy, or its
//! session was fenced first. Whoever the query then hears of that copy knows so.
//!
//! # An example
//!
//! | step | what happens |
//! |---|---|
//! | 1 | A gateway asks cell A for a copy of `x`, in its session 1. A logs that session, and grants the copy. |
//! | 2 | The gateway is frozen. A write to `x` comes, and A revokes the copy in vain. |
//! | 3 | After 0.2 s, A logs a fence for session 1, and then the write. |
//! | 4 | The gateway wakes, and a query finds `x`. A's answer to a ping shows the fence, so the query asks A for `x`. |
//! | 5 | The gateway opens session 2, and asks for its copies again by their versions. Only `x` is sent. |
//!
//! A server's copies are for all routers, and leaders send them unasked. In step 3, A would first ask that server's peers.
//! `journal/sessions-and-fences.md`, `journal/holding-bundles.md` and `journal/two-servers.md` have the reasons.

mod bundles;
mod fences;
mod grantor;
mod holder;
mod sharing;

pub use bundles::{BundleConfig, BundleMemory, Bundles, MEMORY_OVERHEAD_BYTES};
pub use fences::{Fences, KnownFences};
pub use grantor::{
    Action, Address, Breadth, Counts, Grantor, IN_USE_FOR, Member, RosterChange, Wish,
};
pub use holder::{Copies, Copy, Held, Keeper, Uncounted};
pub use sharing::{Lock, POISONED, Signal};
