//! Two servers that an override left behind take part in no move, even before they hear of it.

use std::cell::Cell;
use std::rc::Rc;

use huddle_wire::control::Control;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::harness::Packet;
use crate::moves::carries;
use crate::overrides::kill_one_of_cell_1;
use crate::seconds;
use crate::shop::{Shop, key};
use crate::write_offs::cut_off;

/// Overrides cell 1 beside servers 4 and 5, which are only cut off. Machine 6 stands in for their
/// follower, which is returned.
fn override_beside_two_that_run(shop: &mut Shop) -> u32 {
    shop.wipe(6);
    kill_one_of_cell_1(shop);
    cut_off(shop, 4..6);
    let follower = if shop.leader_of(CellId(1)) == Some(4) { 5 } else { 4 };
    shop.servers[3].trusts_own_disk = true;
    shop.servers[6].borrowed_id = Some(ServerId(follower));
    [3, 6].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(25));
    follower
}

/// Cuts the new history off as well. The old pair's cut ends just as a `step` goes to or from them,
/// so before their next heartbeat gets them the map. The result says whether it has.
fn let_the_old_pair_back_for(shop: &mut Shop, step: fn(&MoveMessage) -> bool) -> Rc<Cell<bool>> {
    let is_back = Rc::new(Cell::new(false));
    let noted = is_back.clone();
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, .. } = packet else { return false };
        let crosses = |side: [u32; 2]| side.contains(&from.0) != side.contains(&to.0);
        noted.set(noted.get() || crosses([4, 5]) && carries(packet, step));
        crosses([3, 6]) || crosses([4, 5]) && !noted.get()
    });
    is_back
}

#[test]
fn an_item_is_not_released_to_them() {
    let mut shop = Shop::open(7, 6);
    let follower = override_beside_two_that_run(&mut shop);
    let item = shop.native_of(CellId(0));
    shop.write(item..item + 1);
    let is_offer = |it: &_| matches!(it, MoveMessage::Ask { .. } | MoveMessage::Offer { .. });
    let is_back = let_the_old_pair_back_for(&mut shop, is_offer);
    let (leader, keys) = (shop.leader_of(CellId(0)).unwrap(), vec![key(item)]);
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(1), keys });
    shop.run(seconds(10));
    assert!(is_back.get(), "set-up: they were offered nothing");

    shop.kill(follower);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(15));
    let cells = shop.nodes().filter_map(|(_, node)| node.cell());
    let owners = cells.filter(|it| it.replica().leads() && it.inspect(&key(item)).owned.is_some());
    assert_eq!(owners.count(), 1, "the item is lost");
    shop.read(item..item + 1);
}
