//! What a cluster does when nobody asks anything of it.

use huddle_wire::Settings;

use crate::harness::{Cluster, Packet};
use crate::seconds;

/// How many messages an idle cell sends to other cells in 4 s, on average.
fn messages_of_an_idle_cell(cells: u32) -> usize {
    let mut cluster = Cluster::new(3 * cells, 3 * cells, Settings::default());
    cluster.run(seconds(6));
    let (map, end, mut count) = (cluster.map(), cluster.now + seconds(4), 0);
    while cluster.now < end {
        cluster.step();
        let leaves_its_cell = |packet: &&Packet| match **packet {
            Packet::Peer { from, to, .. } => map.cell_of(from) != map.cell_of(to),
            _ => false,
        };
        count += cluster.network.iter().filter(leaves_its_cell).count();
    }
    count / cells as usize
}

#[test]
fn an_idle_cell_sends_hardly_more_in_a_cluster_of_three_times_the_size() {
    let [few, many] = [16, 48].map(messages_of_an_idle_cell);
    assert!(2 * many <= 3 * few, "an idle cell's messages grow with the cluster: {few} to {many}");
}

#[test]
fn an_idle_cell_sends_no_more_in_a_cluster_of_twice_the_size() {
    let [few, many] = [24, 48].map(messages_of_an_idle_cell);
    assert!(many <= few + 1, "an idle cell's messages grow with the cluster: {few} to {many}");
}
