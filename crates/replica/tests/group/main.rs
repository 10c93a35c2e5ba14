//! One Raft group on simulated disks, clocks and links.

mod checker;
mod exclusion;
mod group;
mod leases;
mod random;
mod rejoining;
mod replication;
mod server;
