//! What a shell may ask a node about itself. Nothing here changes it.

use std::sync::Arc;

use huddle_base::Time;
use huddle_wire::control::ServerStatus;
use huddle_wire::founding::{Affiliation, FoundingStatus, Sender};
use huddle_wire::generation::Generation;
use huddle_wire::version::FormatVersion;
use huddle_wire::{Map, ServerId};

use super::Node;
use crate::joining::duplicates;

impl Node {
    /// Where a server's peer port is. A message for a server without one is dropped.
    pub fn peer_address(&self, server: ServerId) -> Option<&str> {
        self.membership.peer_address(server)
    }

    /// What the server says of itself.
    pub fn status(&self, now: Time) -> ServerStatus {
        let mut cell = self.cell().map(|cell| cell.status(now));
        if let Some(cell) = &mut cell {
            cell.ready &= self.may_serve();
            cell.clock_skew_millis = self.time_of_day.skew_millis();
        }
        ServerStatus { id: self.id(), map_version: self.membership.map_version(), cell }
    }

    /// What it tells `init`.
    pub fn founding_status(&self, now: Time) -> FoundingStatus {
        self.membership.identity.status(
            now,
            self.membership.incarnation(),
            self.membership.map_version(),
        )
    }

    /// The cluster that its folder belongs to.
    pub fn affiliation(&self) -> Affiliation {
        self.membership.identity.affiliation()
    }

    /// Its folder's generation. When that changes, the shell must close every connection of a router or
    /// a server.
    pub fn generation(&self) -> Generation {
        self.membership.identity.generation()
    }

    /// What its handshakes must say of it. This changes when it gets an id or a format version.
    pub fn as_sender(&self) -> Sender {
        Sender {
            server: self.id(),
            cluster_id: self.affiliation().cluster_id(),
            versions: self.membership.identity.versions(),
            generation: self.generation(),
            address_hash: duplicates::address_hash(self.membership.me()),
        }
    }

    /// Whether it has a map of the cluster around it, isn't stopping, and has caught up in every
    /// group where it has a seat.
    pub fn is_ready(&self, now: Time) -> bool {
        self.map_for_routers().is_some()
            && self.stopping.is_none()
            && self.unsupported_version().is_none()
            && self.status(now).cell.is_none_or(|cell| cell.ready)
            && self.coordinator().is_none_or(|coordinator| coordinator.replica().joined())
    }

    /// The cluster's format version, if it has turned out to be beyond this build. That happens to
    /// a server that went back to an older build just as the version was raised. It should exit.
    pub fn unsupported_version(&self) -> Option<FormatVersion> {
        self.replicas.unsupported_version
    }

    /// Its map, if it has one yet.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.membership.map()
    }

    /// The same, once another member has shown that this server's folder belongs to the cluster
    /// around it.
    pub fn map_for_routers(&self) -> Option<&Arc<Map>> {
        self.map().filter(|_| self.membership.identity.may_invite() && !self.replicas.are_stopped())
    }
}
