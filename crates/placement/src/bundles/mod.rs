//! Rent-or-buy for copies on servers.
//!
//! A move is dear, and an item has only one owner. So a set that soon ends, or that shares items with
//! others, is gathered as a *bundle*: read-only copies on one server, its *holder*.
//!
//! - A router names the query's anchor server (`planner/targets.rs`).
//! - Each owner's [`Buyer`] counts an item's rent toward that server (`rents`). It buys a copy once the
//!   `forecast` of further reads pays for it and for its writes, out of a `purse` of permits.
//! - The holder's [`Shelf`] tells routers of a few keys, keeps a copy through writes while its reads pay
//!   for them, and drops the least useful when it is full.
//! - A bundle that is read from several zones, or that lasts, gets further holders (`twins`).
//! - The market passes on the forecast, and each server's load and price of space (`market/seats.rs`).
//!
//! A constant here that is marked as neither guessed nor derived was measured: `journal/bundle-policy.md`.

mod buyer;
mod charge;
pub(crate) mod forecast;
mod purse;
mod rents;
mod shelf;
pub(crate) mod twins;

pub(crate) use self::buyer::{Buyer, Verdict};
pub(crate) use self::rents::RentsPage;
pub use self::shelf::{Homes, Shelf};

/// What a write costs for each copy of its item: a revocation, and the new value. Derived: one
/// message each way, as in a visit, and 2 KB.
pub const COPY_WRITE_VISITS: f32 = 1.15;
/// A price of space travels as the visits that a copy must save in this long.
pub(crate) const SPACE_PRICE_SECONDS: f32 = 3600.0;
