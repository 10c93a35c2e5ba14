//! One Raft group on simulated disks, clocks and links.

mod checker;
mod coming_back;
mod group;
mod leases;
mod random;
mod replication;
mod server;
