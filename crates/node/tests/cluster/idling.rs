//! What a cluster does when nobody asks anything of it.

use huddle_wire::Settings;
use huddle_wire::peer::PeerMessage;

use crate::harness::{Cluster, Packet};
use crate::seconds;

/// The questions, answers and votes of two calm rounds of three servers, with two outsiders and a teller. The
/// average nears that from below, since the coordinator's neighbours need fewer.
const CLOCK_MESSAGES_MAX: usize = 2 * 3 * (2 * 2 + 3);

fn is_about_clocks(packet: &&Packet) -> bool {
    use PeerMessage::{AskTimeOfDay, ClockVote, TimeOfDay};
    matches!(
        packet,
        Packet::Peer { message: AskTimeOfDay { .. } | TimeOfDay(_) | ClockVote(_), .. }
    )
}

/// How many other messages an idle cell sends to other cells in 4 s, on average.
fn messages_of_an_idle_cell(cells: u32) -> usize {
    let mut cluster = Cluster::new(3 * cells, 3 * cells, Settings::default());
    cluster.run(seconds(8));
    let (map, end, mut count) = (cluster.map(), cluster.now + seconds(4), 0);
    let mut clock_count = 0;
    while cluster.now < end {
        cluster.step();
        let leaves_its_cell = |packet: &&Packet| match **packet {
            Packet::Peer { from, to, .. } => map.cell_of(from) != map.cell_of(to),
            _ => false,
        };
        count += cluster.network.iter().filter(leaves_its_cell).count();
        clock_count +=
            cluster.network.iter().filter(leaves_its_cell).filter(is_about_clocks).count();
    }
    assert!(clock_count <= CLOCK_MESSAGES_MAX * cells as usize, "{clock_count} were about clocks");
    (count - clock_count) / cells as usize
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
