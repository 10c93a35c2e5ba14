//! The policy that decides which items move, where to, and which are copied.
//!
//! It has three parts, one for each kind of process:
//!
//! - A router's [`Planner`] sums each query up, and its [`CopyChooser`] picks items to copy.
//! - A cell leader's [`Ledger`] turns those summaries into rent, and rent into [`Plan`]s.
//! - The coordinator's [`Market`] shares the move budget out, and publishes prices and loads.
//!
//! Nothing here can affect an answer, the capacity or the budget: cells and the coordinator enforce
//! those. All state may be lost at any time, at the cost of learning it again. There is no I/O, and
//! time is an argument.

mod copies;
mod holdings;
mod ledger;
mod market;
mod planner;

pub use copies::CopyChooser;
pub use holdings::{Held, Holdings, Kind, room_bytes};
pub use ledger::{Explanation, Ledger, Offer, Plan};
pub use market::{Bid, Market, Round, Supply};
pub use planner::Planner;
