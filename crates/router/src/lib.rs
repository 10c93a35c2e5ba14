//! The router: it splits each query and write by cell, and finds each item. It does no I/O.
//!
//! # The problem
//!
//! A query reads 20 to 200 keys, and its cost grows with its *fan-out*: the number of servers that
//! it contacts. A key hashes to a *home* cell, but placement moves items that are read together to
//! one cell, their *owner*. That only helps if the router knows the owners without asking, since
//! asking each home would cost the whole fan-out again. It may spend about five bytes an item on
//! that. (A *cell* is three servers that hold the same items, of which a read needs any one.)
//!
//! # Finding an item: a location cache over forwarding pointers
//!
//! The router tries, in this order:
//!
//! 1. a *bundle*: copies of a whole set, which one server keeps for all routers, and which their cells revoke
//!    before any write (`holders`);
//! 2. a *hint*: an entry in a cache of locations, which keeps fingerprints as a cuckoo filter does,
//!    and evicts by CLOCK (`hints`). Each cell's change feed keeps it fresh (`subscriptions`, `relay`);
//! 3. the home, which owns the item, or redirects to its owner, or says that it is absent.
//!
//! It finds a bundle by its *signs*: a few keys that its server announces. Cells announce their gathered sets
//! likewise. If the hints are incomplete, the router tries a query's keys at the cells that those name. With no
//! sign it samples: it asks one home first, and tries the cell to which that redirects (`operation::sampling`).
//!
//! Hints have to be nearly always right. If a fraction `e` is wrong, a query of `n` keys needs a
//! second round trip with probability
//!
//! ```text
//!   1 - (1 - e)^n        which is 2/3 for e = 1% and n = 110
//! ```
//!
//! # Choosing a replica: least outstanding requests, with late hedging
//!
//! Any replica with a lease may answer a read. The router takes the lowest of these ranks, compared
//! from left to right (`server`):
//!
//! ```text
//!   (recent failure,  reads outstanding + penalties,  is a spared leader,  (load + 150)^2 x random(1 to 3))
//! ```
//!
//! The load is in thousandths of the server's CPU. The penalties are for another failure domain,
//! for outlier latency (`slowness`), and for this router's own queued writes. A query that asks many
//! cells spares their leaders, and a leader's load counts for up to half more. A hedged request counts
//! in fan-out, so it is sent only after twice the slowest recent reply, between 25 and 120 ms
//! (`in_flight`), and within a budget.
//!
//! # An example
//!
//! A query reads `a`, `b`, `c` and `d`, whose homes are cells 1, 2, 3 and 4. Hashing would contact
//! four servers. The router has hints that all four are in cell 7. But
//! `d` has just gone back to its home.
//!
//! | step | what happens | fan-out |
//! |---|---|---|
//! | 1 | One replica of cell 7 is asked for all four. The request carries a summary of the query, from which the cell learns what to move (`huddle-placement`). | 1 |
//! | 2 | It returns `a`, `b` and `c`, and sends the router to cell 4 for `d`. | 1 |
//! | 3 | Cell 4 returns `d`, and the router corrects its hint. The next such query asks both cells at once. | 2 |
//!
//! Had cell 4 not answered by the deadline, the query would have ended with `d` marked unreachable,
//! never absent.
//!
//! # Invariants
//!
//! - The router keeps no values. The map, the hints and the known
//!   leaders may all be wrong: a server then refuses or redirects, and the router tries again until
//!   the deadline.
//! - No result is passed on unless half of the cells have enrolled the router (`fresh::enrolment`), or have just shown that
//!   its generation is still theirs (`fresh::guard`).
//! - A commit is repeated under one id until its outcome is heard, and gets a new id only if it is certain
//!   that the last one will never take effect (`operation::commit`).
//! - A query's fan-out counts exactly the servers to whose sockets a request was written.
//!
//! # Using it
//!
//! The caller gives it any number of inputs, calls [`Router::advance`], and carries out every
//! [`Output`] before it gives the next input. It first reports the requests that it couldn't write.
//!
//! The crate leaves out sockets (`huddle-client`), and the choice of what to move or copy
//! (`huddle-placement`). It stores nothing durably. The journal has the reasons: `hints.md`, `signs.md`,
//! `choosing-a-replica.md` and `follower-reads-and-copies.md`.
//!
//! | module | what it does |
//! |---|---|
//! | `router` | its inputs, its timers and its bounds |
//! | `operation` | one query, write or page of a scan, from its keys to its results |
//! | `health` | choosing a replica or a holder of bundles, and detecting a slow or silent one |
//! | `fresh` | showing that an answer is current, and believing no cell that a recovery gave up |
//! | `overload` | admitting only what can be finished, and a budget for extra requests |
//! | `hints` | where moved items and read groups are |
//! | `common` | what the routers of one gateway's threads share |
//! | `background` | keeping all that fresh, over peer ports |

mod background;
mod common;
mod fresh;
mod health;
mod hints;
mod operation;
mod options;
mod overload;
mod router;
mod shared;
mod signal;
mod types;

pub use common::Common;
pub use fresh::progress::Dating;
pub use fresh::user_news::UserNews;
pub use hints::{Hints, Signs};
pub use huddle_wire::Port;
pub use options::{Options, Reads};
pub use overload::{Load, Shedding};
pub use router::Router;
pub use types::*;
