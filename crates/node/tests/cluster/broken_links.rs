//! One link is broken for good, while both its ends run and reach everybody else.

use huddle_commands::changes::{Change, Written};
use huddle_router::Port;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Order, Question};
use huddle_wire::data::{Read, Request, RequestBody};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, ConnectionId, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop};

const CELL: CellId = CellId(0);

fn cut_router_from_leader(shop: &mut Shop) {
    let leader = ServerId(shop.leader_of(CELL).unwrap());
    shop.cut_from_router = vec![(leader, Port::Data), (leader, Port::Peer)];
}

#[track_caller]
fn assert_writes_within(shop: &mut Shop, limit: u64) {
    let deadline = shop.now + seconds(limit);
    while !matches!(shop.try_change(vec![Change::set("k", "")])[..], [Written::Applied { .. }]) {
        assert!(shop.now < deadline, "no write in {limit} s: {}", shop.describe());
    }
    assert!(shop.now < deadline, "the first write came after more than {limit} s");
}

#[test]
fn a_router_gets_a_handover_however_long_it_has_been_cut_off_from_the_leader() {
    for quiet in (0..40).step_by(3) {
        let mut shop = Shop::open(3, 3);
        cut_router_from_leader(&mut shop);
        shop.run(seconds(quiet) * 3);
        assert_writes_within(&mut shop, 3);
    }
}

#[test]
fn a_router_goes_on_complaining_of_a_leader_that_must_wait_before_it_hands_over_again() {
    let mut shop = Shop::open(3, 3);
    for _ in 0..6 {
        cut_router_from_leader(&mut shop);
        // As in a gateway, nothing follows a write whose outcome is unknown.
        shop.begin_write(vec![Change::set("k", "")]);
        let (leader, began) = (shop.leader_of(CELL).unwrap(), shop.now);
        while shop.leader_of(CELL).is_none_or(|it| it == leader) {
            let (now, body) = (shop.now, RequestBody::Read(Read::sign_of_life()));
            let other_routers = Request {
                id: RequestId(1),
                cell: CELL,
                history: 0,
                sent: Default::default(),
                rank: Default::default(),
                body,
            };
            shop.node(leader).handle_request(now, ConnectionId(0), other_routers);
            shop.run(seconds(1) / 20);
            assert!(now - began < seconds(33), "it still leads");
        }
        assert_writes_within(&mut shop, 2);
        shop.cut_from_router.clear();
        shop.trade_for(seconds(2));
    }
}

/// Server `n` is in zone `n % 3`. The zone of the coordinator's leader gets nothing from the next one, or
/// sends it nothing, or both. Returns the hosts in that zone and in the third.
fn cut_two_zones(shop: &mut Shop, (inward, outward): (bool, bool)) -> [u32; 2] {
    let near = shop.coordinator_leader().unwrap();
    let far = (near + 1) % 3;
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, .. } = packet else { return false };
        let zones = (from.0 % 3, to.0 % 3);
        (inward && zones == (far, near)) || (outward && zones == (near, far))
    });
    [far, (near + 2) % 3]
}

#[test]
fn servers_that_cannot_reach_the_coordinators_leader_keep_their_seats() {
    for directions in [(true, true), (true, false), (false, true)] {
        let mut shop = Shop::open(12, 9);
        shop.run(seconds(2));
        let before = shop.map();
        cut_two_zones(&mut shop, directions);
        shop.run(seconds(10));
        for _ in 0..600 {
            shop.run(seconds(1) / 10);
            assert_eq!(shop.overview().unwrap().silent, [], "{directions:?}");
        }
        assert_eq!(shop.map(), before);
    }
}

#[test]
fn a_cell_whose_leader_cannot_reach_the_coordinators_gets_permits() {
    let mut shop = Shop::open(9, 9);
    let ends = [shop.coordinator_leader().unwrap(), shop.leader_of(CellId(1)).unwrap()];
    shop.loses = Box::new(
        move |it| matches!(it, Packet::Peer { from, to, .. } if ends.contains(&from.0) && ends.contains(&to.0)),
    );
    shop.run(seconds(10));
    shop.gather(ITEMS, CellId(2));
    assert!(shop.locate(ITEMS).iter().all(|&cell| cell == CellId(2)));
}

#[test]
fn a_host_passes_an_order_on_and_it_is_carried_out_once_however_often_it_arrives() {
    let mut shop = Shop::open(9, 3);
    let [far, host] = cut_two_zones(&mut shop, (true, true));
    shop.run(seconds(10));
    shop.tell(far, Control::GetOverview { id: RequestId(1) });
    shop.run(seconds(1));
    assert!(matches!(shop.notices.pop(), Some(Notice::NotLeader { leader: None, .. })));
    shop.tell(host, Control::Forward { id: RequestId(1), question: Question::Ticket });
    shop.run(seconds(1));
    let Some(Notice::Ticket { ticket, .. }) = shop.notices.pop() else { panic!("no ticket") };
    for question in [Question::Overview, Question::Order(ticket, Order::AddCell)] {
        shop.tell(host, Control::Forward { id: RequestId(1), question });
        shop.step();
        let is_forwarded =
            |it: &&Packet| matches!(it, Packet::Peer { message: PeerMessage::Forwarded(_), .. });
        let repeats = Vec::from_iter(shop.network.iter().filter(is_forwarded).cloned());
        shop.run(seconds(1));
        shop.network.extend(repeats);
        shop.run(seconds(1));
    }
    assert!(
        matches!(
            shop.notices[..],
            [Notice::Overview { .. }, Notice::Ordered { result: Ok(_), .. }]
        ),
        "{:?}",
        shop.notices
    );
    // Its server in the far zone seeds its disk only on the leader's word.
    shop.wait_until("the cell is active", |it| it.map().cells[1].stage == CellStage::Active);
    assert_eq!(shop.map().cells.len(), 2);
}
