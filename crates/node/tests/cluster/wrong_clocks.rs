//! One server's time of day is wrong, and keys still expire when they should.

use std::time::Duration;

use huddle_base::WallClock;
use huddle_commands::Reply;
use huddle_router::{Output, Want};
use huddle_wire::CellId;

use crate::commits::{on_all, replies};
use crate::items::{CARTS, HOUR_MILLIS, count_present, run_all, set_clocks, set_for};
use crate::shop::{Shop, key};

const LIFE_MILLIS: i64 = 20_000;

/// Gives the carts a life, and says whether they last through most of it, and not beyond.
fn lives_are_right(shop: &mut Shop, meanwhile: impl FnOnce(&mut Shop)) -> bool {
    let start = shop.now;
    run_all(shop, CARTS.map(|cart| set_for(key(cart), "tea", LIFE_MILLIS)).collect());
    let end = shop.now;
    meanwhile(shop);
    let life = Duration::from_millis(LIFE_MILLIS as u64);
    let left = start + life - shop.now;
    shop.run(left - Duration::from_millis(500));
    let have_lasted = count_present(shop, CARTS) == CARTS.len();
    let left = end + life - shop.now;
    shop.run(left + Duration::from_millis(100));
    have_lasted && count_present(shop, CARTS) == 0
}

fn leader(shop: &Shop) -> u32 {
    shop.leader_of(CellId(0)).unwrap()
}

#[test]
fn the_leaders_clock_is_overruled_whenever_it_goes_wrong_and_the_status_shows_that() {
    for error in [2 * HOUR_MILLIS, -2 * HOUR_MILLIS, 3000] {
        let mut shop = Shop::open(3, 3);
        let wrong = leader(&shop);
        assert!(lives_are_right(&mut shop, |shop| set_clocks(shop, [wrong], error)));
        let now = shop.now;
        let mut skew = |server| shop.node(server).status(now).cell.unwrap().clock_skew_millis;
        assert!((skew(wrong) - error).abs() < 50 && skew((wrong + 1) % 3) == 0);
        // These lives begin under the wrong clock, and end under another leader.
        assert!(lives_are_right(&mut shop, |shop| shop.kill(wrong)));
    }
}

#[test]
fn with_the_third_server_dead_the_clock_that_has_stepped_is_the_wrong_one() {
    for error in [2 * HOUR_MILLIS, -2 * HOUR_MILLIS] {
        let mut shop = Shop::open(3, 3);
        let wrong = leader(&shop);
        shop.kill((wrong + 1) % 3);
        shop.run(Duration::from_secs(10));
        assert!(lives_are_right(&mut shop, |shop| set_clocks(shop, [wrong], error)));
        assert!(lives_are_right(&mut shop, |_| {}));
    }
}

#[test]
fn no_life_is_cut_short_when_clocks_that_were_set_back_near_an_old_expiry_again() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 4000);
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 1)).collect());
    shop.run(Duration::from_millis(200));
    assert_eq!(count_present(&mut shop, CARTS), 0);
    set_clocks(&mut shop, 0..3, 0);
    shop.run(Duration::from_millis(2400));
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 1200)).collect());
    shop.run(Duration::from_millis(700));
    let taken = shop.commit(on_all("set", &[key(CARTS.start)], &["milk", "nx"]));
    assert_eq!(replies(taken), [Reply::Null]);
}

#[test]
fn a_reading_thread_leaves_reads_to_the_node_once_the_time_of_day_has_been_set() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 0);
    shop.run(Duration::from_secs(1));
    let (now, keys) = (shop.now, vec![key(0)]);
    shop.router().read(now, keys, Want::Values).unwrap();
    shop.router().advance(now);
    let mut outputs = std::iter::from_fn(|| shop.router().poll_output());
    let Some(Output::Request(server, request)) =
        outputs.find(|it| matches!(it, Output::Request(..)))
    else {
        panic!("nothing was sent")
    };
    let reader = shop.node(server.0).reader().unwrap();
    assert!(reader.is_for(&request, WallClock { offset_micros: 1000 }));
    assert!(!reader.is_for(&request, WallClock { offset_micros: 500_000 }));
}
