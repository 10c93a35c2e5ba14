//! What a cluster does when nobody asks anything of it.

use huddle_node::Turn;
use huddle_wire::CellId;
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

/// Bug 534.
#[test]
fn an_empty_servers_greeting_gets_a_turn_and_a_members_does_not() {
    let mut shop = crate::shop::Shop::open(3, 3);
    let (now, map, member) = (shop.now, shop.map(), shop.node(1).as_sender());
    let greeting =
        |map_version| PeerMessage::Greeting { server: map.servers[1].clone(), map_version };
    assert_eq!(shop.node(0).receive(now, member, greeting(map.version)), Turn::None);
    let empty = huddle_wire::founding::Sender { cluster_id: None, ..member };
    assert_eq!(shop.node(0).receive(now, empty, greeting(0)), Turn::Whole);
}

/// The packets that the servers of one cell send each other in 2 s. All that one sends another in a step is one.
fn packets_within(cluster: &mut Cluster, cell: CellId) -> usize {
    let (map, end, mut count) = (cluster.map(), cluster.now + seconds(2), 0);
    while cluster.now < end {
        cluster.step();
        let link = |packet: &Packet| match *packet {
            Packet::Peer { from, to, .. } => Some([from, to]),
            _ => None,
        };
        let links = cluster.network.iter().filter_map(link);
        let inside = links.filter(|it| it.iter().all(|&server| map.cell_of(server) == Some(cell)));
        count += std::collections::BTreeSet::from_iter(inside).len();
    }
    count
}

#[test]
fn an_unused_cell_does_its_chores_with_five_pings_a_second_and_elects_as_soon_as_ever() {
    for wait in [0, 70, 140] {
        let mut cluster = crate::shop::Shop::empty(Cluster::new(12, 12, Settings::default()));
        cluster.run(seconds(10));
        // Forty are pings and pongs, and the rest are the followers' greetings and the answers about clocks.
        let packets = packets_within(&mut cluster, CellId(3));
        assert!((40..=62).contains(&packets), "{packets}");
        cluster.run(std::time::Duration::from_millis(wait));
        let leader = cluster.leader_of(CellId(3)).unwrap();
        cluster.kill(leader);
        // A promise, the most jitter, and an election.
        cluster.run(std::time::Duration::from_millis(612 + 150 + 20));
        assert!(cluster.leader_of(CellId(3)).is_some());
    }
}
