//! A cell's leader answers its operators' orders when it stops leading.

use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::seconds;
use crate::shop::{Shop, key};

#[test]
fn a_leader_that_steps_down_answers_its_moves_and_copies() {
    let mut shop = Shop::open(6, 6);
    shop.order(Order::SetMoveBudget(0)).unwrap();
    shop.run(seconds(2));
    let leader = shop.leader_of(CellId(1)).unwrap();
    let keys = vec![key(shop.native_of(CellId(1)))];
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(0), keys: keys.clone() });
    shop.tell(leader, Control::Copy { id: RequestId(2), holder: ServerId(0), keys });
    shop.step();
    assert!(shop.notices.is_empty(), "both should wait for permits");
    let now = shop.now;
    shop.node(leader).resign(now);
    shop.run(seconds(4));
    assert_eq!(shop.notices.len(), 2, "an order got no answer");
}
