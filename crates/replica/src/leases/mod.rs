//! Both sides of the leases that let one replica answer a read alone. The crate's opening explains
//! them, and `journal/leases.md` has the reasons.

mod follower;
mod late_pings;
mod leader;

pub(crate) use follower::FollowerLeases;
pub(crate) use late_pings::LatePings;
pub(crate) use leader::LeaderLeases;
