//! One Raft group on simulated disks, clocks and links.

mod checker;
mod coming_back;
mod exclusion;
mod group;
mod leases;
mod random;
mod replication;
mod server;
