//! Only one cluster is ever founded, once, and it shares nothing with an earlier one.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_node::Node;
use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::{Group, Map};

use super::{Checked, Promise, ensure};
use crate::foreign::Folders;

#[derive(Default)]
pub(crate) struct Identity {
    /// The id of the first server that became a member.
    founded: Option<ClusterId>,
    init_has_succeeded: bool,
    /// Every map seen, by version. A second founding would write different ones.
    maps: BTreeMap<u64, Arc<Map>>,
}

impl Identity {
    pub fn founded(&self) -> Option<ClusterId> {
        self.founded
    }

    pub fn maps(&self) -> &BTreeMap<u64, Arc<Map>> {
        &self.maps
    }

    pub fn init_has_succeeded(&self) -> bool {
        self.init_has_succeeded
    }

    pub fn note_init_succeeded(&mut self, cluster_id: ClusterId) -> Checked {
        self.init_has_succeeded = true;
        self.check_id("init", cluster_id)
    }

    pub fn check_id(&self, who: &str, cluster_id: ClusterId) -> Checked {
        ensure(self.founded == Some(cluster_id), Promise::OneCluster, || {
            format!("{who} has the id {cluster_id}, and the cluster has {:?}", self.founded)
        })
    }

    /// Checks a server that doesn't have a foreign folder.
    pub(super) fn check_server(&mut self, node: &Node) -> Checked {
        if let Affiliation::Member(cluster_id) = node.affiliation() {
            self.founded.get_or_insert(cluster_id);
        }
        if let Some(cluster_id) = node.affiliation().cluster_id().filter(|_| self.founded.is_some())
        {
            self.check_id("a server", cluster_id)?;
        }
        let Some(map) = node.map() else { return Ok(()) };
        let first = self.maps.entry(map.version).or_insert_with(|| map.clone());
        ensure(Arc::ptr_eq(first, map) || first == map, Promise::OneCluster, || {
            format!("two maps have one version: {first:?} and {map:?}")
        })
    }
}

/// A server on a foreign folder keeps the map that it had, and takes part in nothing. If it hosted the
/// coordinator, it may find a later map of that earlier cluster in the coordinator's table.
pub(super) fn check_foreign(node: &Node, server: usize, folders: &Folders) -> Checked {
    let folder = &folders.of_servers[server];
    let has_joined = node.cell().is_some_and(|cell| cell.replica().joined())
        || node.coordinator().is_some_and(|coordinator| coordinator.replica().joined());
    let is_from_own_table = folder.images.contains_key(&Group::Coordinator)
        && node.coordinator().is_none_or(|coordinator| coordinator.map() == node.map())
        && node.map().is_some_and(|map| folders.maps.get(&map.version) == Some(map));
    let version = |map: &Arc<Map>| map.version;
    let has_new_map =
        node.map().map(version) > folder.map.as_ref().map(version) && !is_from_own_table;
    ensure(!has_joined && !has_new_map, Promise::OneCluster, || {
        "a server with a foreign folder takes part".into()
    })
}
