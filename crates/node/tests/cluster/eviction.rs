//! A cache never displaces an order.

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Want};
use huddle_wire::channels::{FromHub, ToHub, TopicKind};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::data::Condition;
use huddle_wire::item::{Deadline, Expiry, Operation};
use huddle_wire::keyspace::Database;
use huddle_wire::service::{self, Events, Policy, Victim};
use huddle_wire::{CellId, Settings};

use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};

const CAPACITY_BYTES: u64 = 1 << 20;
const VALUE_BYTES: usize = 10_000;

fn open(first: Victim, caches: u16) -> Shop {
    let mut shop = Shop::open_with(3, 3, Settings { capacity_bytes: CAPACITY_BYTES, ..hashed() });
    let policy = Policy { first, takes_lasting_keys: caches != 0 };
    let changes = vec![service::Change::Policy(Some(policy)), service::Change::Caches(caches)];
    assert_eq!(shop.order(Order::Configure(changes)), Ok(Effect::Done));
    shop
}

pub fn key(database: usize, number: i64) -> Bytes {
    let mut key = format!("page:{number}").into();
    Database::new(database).unwrap().qualify(&mut key);
    key
}

/// Says whether it fitted.
pub fn set(shop: &mut Shop, key: Bytes, value_bytes: usize, hours: Option<i64>) -> bool {
    let expiry =
        hours.map_or(Expiry::Never, |it| Expiry::Set(Deadline::AfterMillis(it * 3_600_000)));
    let set = Operation::Set {
        value: vec![7; value_bytes].into(),
        condition: Condition::Always,
        expiry,
        get: false,
    };
    match &shop.try_change(vec![Change::run(key, vec![set])])[0] {
        Written::Ran(_) => true,
        Written::Full => false,
        other => panic!("a write was {other:?}"),
    }
}

pub fn exists(shop: &mut Shop, key: Bytes) -> bool {
    !matches!(shop.query_keys(vec![key], Want::Values).found[0], Found::Absent(_))
}

#[test]
fn keys_with_an_expiry_make_room_and_those_that_are_read_stay() {
    let shop = &mut open(Victim::LeastRecent, 0);
    for number in 0..300 {
        assert!(set(shop, key(0, number), VALUE_BYTES, Some(1)) && exists(shop, key(0, 0)));
        shop.run(seconds(1) / 100);
    }
    assert!(!exists(shop, key(0, 1)) && exists(shop, key(0, 299)));
    // An order that is larger than the room which is kept free still fits, and then orders take all the rest.
    assert!(set(shop, key(1, 0), CAPACITY_BYTES as usize / 2, None));
    let orders = (1..).take_while(|&number| set(shop, key(1, number), VALUE_BYTES, None)).count();
    assert!((0..=orders as i64).all(|number| exists(shop, key(1, number))));
    assert!((0..300).all(|number| !exists(shop, key(0, number))));
    assert!(shop.status_of(CellId(0)).bytes > CAPACITY_BYTES * 97 / 100);
    shop.read(ITEMS);
}

#[test]
fn the_keys_that_expire_first_go_first() {
    let shop = &mut open(Victim::Soonest, 0);
    assert!((0..200).all(|number| set(shop, key(0, number), VALUE_BYTES, Some(1000 - number))));
    assert!((0..60).all(|number| exists(shop, key(0, number))) && !exists(shop, key(0, 150)));
}

#[test]
fn only_a_database_that_is_a_cache_loses_keys_and_each_is_announced() {
    let shop = &mut open(Victim::Random, 1 << 2);
    let events = Events { by_kind: true, evicted: true, ..Events::default() };
    shop.order(Order::Configure(vec![service::Change::Events(events)])).unwrap();
    let (hub, topic) =
        (shop.coordinator_leader().unwrap(), (TopicKind::Channel, "__keyevent@2__:evicted".into()));
    shop.tell(hub, Control::Channels(ToHub::Subscribe(vec![(topic, 1)])));
    assert!(set(shop, key(0, 0), VALUE_BYTES, Some(1)));
    assert!((0..300).all(|number| set(shop, key(2, number), VALUE_BYTES, None)));
    shop.run(seconds(1));
    let is_event = |notice: &&Notice| matches!(notice, Notice::Channels(FromHub::Delivery(..)));
    let announced = shop.notices.iter().filter(is_event).count();
    assert_eq!((0..300).filter(|&number| !exists(shop, key(2, number))).count(), announced);
    assert!(announced > 190 && exists(shop, key(0, 0)));
    shop.read(ITEMS);
}

#[test]
fn the_end_of_eviction_is_confirmed_only_once_every_server_has_heard() {
    let shop = &mut open(Victim::LeastRecent, 2);
    let end = Order::Configure(vec![service::Change::Policy(None)]);
    let leaders = [shop.leader_of(CellId(0)), shop.coordinator_leader()];
    let follower = (0..3).find(|&it| !leaders.contains(&Some(it))).unwrap();
    shop.kill(follower);
    shop.run(seconds(5));
    assert_eq!(shop.order(end.clone()), Ok(Effect::Pending));
    shop.start(follower);
    assert_eq!(shop.order(end), Ok(Effect::Done));
}
