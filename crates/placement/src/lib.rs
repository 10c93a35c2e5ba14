//! The policy that decides which items move, where to, and which are copied.
//!
//! It has three parts, one for each kind of process:
//!
//! - A router's [`Planner`] sums each query up, and its [`CopyChooser`] picks items to copy.
//! - A cell leader's [`Ledger`] turns those summaries into rent, and rent into [`Plan`]s.
//! - The coordinator's [`Market`] shares the move budget out, and publishes prices and loads. Its
//!   [`Costs`] measure the price of a move.
//!
//! Costs are counted in *visits*: a query pays one for each cell that it touches, shared equally by
//! the items that it reads there. An item's *rent* toward another cell is what it would have saved
//! had it been there. It moves once that reaches a threshold near [`PRICE_VISITS`].
//!
//! Nothing here can affect an answer, the capacity or the budget: cells and the coordinator enforce
//! those. All state may be lost at any time, at the cost of learning it again. There is no I/O, and
//! time is an argument.

#[macro_use]
mod knob;

mod copies;
mod costs;
mod forecast;
mod holdings;
mod ledger;
mod market;
mod move_history;
mod planner;
mod price;

pub use copies::CopyChooser;
pub use costs::{Costs, MEASURED_PRICE_RANGE_VISITS, Sample};
pub use forecast::BINS as FORECAST_BINS;
pub use holdings::{Held, Holdings, Kind, room_bytes};
pub use ledger::{Explanation, Ledger, Plan};
pub use market::{ALLOWANCE_VISITS, Bid, EXPLORATION_SHARE, Market, Round, Supply};
pub use planner::Planner;
pub use price::{FORECAST_TRUST, MOVE_PRICE_DEFAULT_VISITS, MOVE_PRICE_RANGE_VISITS};

const SERVERS_PER_CELL: f32 = 3.0;
