//! An order whose sender has given up never undoes a later one that was confirmed.

use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::service::{Change, Policy, Victim};
use huddle_wire::{CellId, CellStage, RequestId, Settings};

use crate::harness::Packet;
use crate::recovery::ask;
use crate::seconds;
use crate::shop::Shop;

const LATE: RequestId = RequestId(7);

fn evict(evicts: bool) -> Order {
    let policy = Policy { first: Victim::LeastRecent, takes_lasting_keys: false };
    Order::Configure(vec![Change::Policy(evicts.then_some(policy))])
}

fn guest(rules: Option<&str>) -> Order {
    let user = Change::User { name: "guest".into(), old: None, new: rules.map(String::from) };
    Order::Configure(vec![user])
}

fn sent(shop: &mut Shop, order: Order) -> Control {
    shop.trade_until("the coordinator leads", |it| it.coordinator_leader().is_some());
    let leader = shop.coordinator_leader().unwrap();
    shop.with_ticket(leader, LATE, order)
}

fn assert_void(shop: &mut Shop, late: Control) {
    let (before, leader) = (shop.map(), shop.coordinator_leader().unwrap());
    shop.tell(leader, late);
    shop.run(seconds(2));
    let after = shop.map();
    assert_eq!((&after.settings, &after.service), (&before.settings, &before.service));
    assert!(matches!(shop.notices[..], [Notice::Ticket { id: LATE, .. }]), "{:?}", shop.notices);
}

/// Some of the later orders change nothing, and so leave no trace in the log.
#[test]
fn a_delayed_order_is_void_once_a_later_one_is_confirmed() {
    for (first, later) in [
        (evict(true), evict(false)),
        (guest(Some("on")), guest(None)),
        (Order::PauseMoves(false), Order::PauseMoves(true)),
        (Order::SetMoveBudget(9_000_000), Order::SetMoveBudget(8_000_000)),
    ] {
        let mut shop = Shop::open(3, 3);
        let late = sent(&mut shop, first);
        assert_eq!(shop.order(later), Ok(Effect::Done));
        assert_void(&mut shop, late);
    }
}

#[test]
fn it_stays_void_when_its_leader_leads_again() {
    let mut shop = Shop::open(3, 3);
    let late = sent(&mut shop, evict(true));
    let first = shop.coordinator_leader();
    assert_eq!(shop.order(evict(false)), Ok(Effect::Done));
    loop {
        let leader = shop.coordinator_leader().unwrap();
        shop.kill(leader);
        shop.run(seconds(3));
        shop.start(leader);
        shop.wait_until_ready();
        shop.run(seconds(3));
        if shop.coordinator_leader() == first {
            break;
        }
        assert!(shop.now < huddle_base::Time::ZERO + seconds(300), "it never led again");
    }
    // This term's first ticket has the same number.
    sent(&mut shop, evict(false));
    assert_void(&mut shop, late);
}

#[test]
fn a_sender_that_still_waits_may_use_the_new_ticket() {
    let mut shop = Shop::open(3, 3);
    let late = sent(&mut shop, evict(true));
    assert_eq!(shop.order(evict(false)), Ok(Effect::Done));
    assert_void(&mut shop, late);
    let Some(Notice::Ticket { ticket, .. }) = shop.notices.pop() else { unreachable!() };
    let (leader, order) = (shop.coordinator_leader().unwrap(), evict(true));
    assert_eq!(
        ask(&mut shop, leader, Control::Order { id: LATE, ticket, order }),
        Ok(Effect::Done)
    );
    assert!(shop.map().service.policy.is_some());
}

#[test]
fn orders_on_other_subjects_do_not_keep_a_slow_one_out() {
    let mut shop = Shop::open(3, 3);
    let slow =
        [Order::PauseMoves(true), guest(Some("on")), evict(true)].map(|it| sent(&mut shop, it));
    let other = Change::User { name: "other".into(), old: None, new: None };
    let later = Order::Configure(vec![other, Change::MemoryBytes(1 << 40)]);
    assert_eq!(shop.order(later), Ok(Effect::Done));
    let leader = shop.coordinator_leader().unwrap();
    for order in slow.into_iter().rev() {
        assert_eq!(ask(&mut shop, leader, order), Ok(Effect::Done));
    }
}

/// The first order arrives just before the second, and has to wait for the cells' reports.
fn after_one_that_waits(first: Order, later: Order) -> Shop {
    let mut shop = Shop::open(6, 6);
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Report(_), .. }));
    shop.run(seconds(5));
    let leader = shop.coordinator_leader().unwrap();
    shop.give(leader, LATE, first);
    shop.give(leader, RequestId(8), later);
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    let is_done =
        |it: &Notice| matches!(it, Notice::Ordered { id: RequestId(8), result: Ok(Effect::Done) });
    assert!(shop.notices.iter().any(is_done), "{:?}", shop.notices);
    shop
}

#[test]
fn a_lower_capacity_that_waits_does_not_undo_a_later_one() {
    let bytes = Settings::default().capacity_bytes;
    let shop = after_one_that_waits(Order::SetCapacity(bytes / 2), Order::SetCapacity(2 * bytes));
    assert_eq!(shop.map().promised.capacity_bytes, 2 * bytes);
}

#[test]
fn a_drain_that_waits_does_not_undo_its_cancellation() {
    let shop = after_one_that_waits(Order::DrainCell(CellId(1)), Order::CancelDrain(CellId(1)));
    assert_eq!(shop.map().cells[1].stage, CellStage::Active);
}
