//! LRU goes by the reads that copies answer, though their owners never see those.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_commands::changes::Change;
use huddle_router::{Found, Want};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::copies::{HolderSays, ToGrantor};
use huddle_wire::peer::PeerMessage;
use huddle_wire::service::{self, Policy, Victim};
use huddle_wire::{CellId, KeyHash, Settings};

use crate::bundles::{SET, bundle, holders_of, open};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, hashed, key};

const SERVERS: u32 = 9;
const HOLDER: u32 = 8;
/// A cell evicts beyond about 180 of them.
const PAGE_BYTES: usize = 1000;

/// A cache in which the set has copies.
fn cache() -> Shop {
    let mut shop = open(SERVERS, Settings { capacity_bytes: 220_000, ..hashed() });
    let policy = Some(Policy { first: Victim::LeastRecent, takes_lasting_keys: true });
    let changes = vec![service::Change::Policy(policy), service::Change::Caches(1)];
    assert_eq!(shop.order(Order::Configure(changes)), Ok(Effect::Done));
    shop.write(SET);
    bundle(&mut shop, SET, HOLDER);
    let copied = copied(&mut shop);
    assert!(copied > SET.len() / 2, "set-up: {copied} items have copies");
    shop
}

fn copied(shop: &mut Shop) -> usize {
    let has_copies = |&item: &u32| {
        let leader = shop.leader_of(shop.map().home(KeyHash::of(&key(item)))).unwrap();
        !holders_of(shop, leader, item).is_empty()
    };
    SET.filter(has_copies).count()
}

fn present(shop: &mut Shop, items: Range<u32>, want: Want) -> usize {
    shop.query(items, want).found.iter().filter(|it| !matches!(it, Found::Absent(_))).count()
}

/// Writes the pages, a hundred at a time, and calls `between` after each hundred.
fn write_pages(shop: &mut Shop, pages: Range<u32>, mut between: impl FnMut(&mut Shop)) {
    for first in pages.step_by(100) {
        let set = |page| Change::set(key(page), vec![7; PAGE_BYTES]);
        shop.change((first..first + 100).map(set).collect());
        between(shop);
    }
}

/// The set is read no more, while the cache turns over.
fn unread_set_goes() {
    let shop = &mut cache();
    shop.run(seconds(4));
    write_pages(shop, 1000..2000, |shop| shop.run(seconds(1) / 4));
    assert_eq!(present(shop, SET, Want::Presence), 0, "keys that nobody reads have stayed");
    assert_eq!(present(shop, 1800..2000, Want::Presence), 200);
}

/// The set is read after each hundred pages and a gap. The cache turns over in about five of those.
fn read_set_stays(shop: &mut Shop, gap: Duration, gaps: u32) {
    write_pages(shop, 1000..1000 + 100 * gaps, |shop| {
        shop.run(gap);
        assert_eq!(present(shop, SET, Want::Values), SET.len(), "keys that are read have gone");
    });
    assert_eq!(present(shop, 1000..1200, Want::Presence), 0);
    assert!(copied(shop) > SET.len() / 2, "keys that are read were chosen, and lost their copies");
}

#[test]
fn keys_whose_copies_nobody_reads_go_first() {
    unread_set_goes();
}

#[test]
#[should_panic(expected = "keys that nobody reads have stayed")]
fn they_stay_if_any_copy_counts_as_a_use() {
    planted::plant(Some(Bug::KeepUnreadCopies));
    unread_set_goes();
}

#[test]
#[should_panic(expected = "keys that nobody reads have stayed")]
fn they_stay_if_their_holders_get_them_again_before_they_are_evicted() {
    planted::plant(Some(Bug::RefillVictims));
    unread_set_goes();
}

#[test]
fn keys_that_are_read_only_through_copies_stay_though_the_cache_turns_over_between_reports() {
    read_set_stays(&mut cache(), seconds(1) / 20, 100);
}

#[test]
#[should_panic(expected = "keys that are read have gone")]
fn they_go_if_holders_report_nothing() {
    planted::plant(Some(Bug::HideUseOfCopies));
    read_set_stays(&mut cache(), seconds(1) / 20, 100);
}

#[test]
#[should_panic(expected = "keys that are read have gone")]
fn they_are_chosen_if_a_report_counts_only_as_one_read() {
    planted::plant(Some(Bug::EvictBetweenReports));
    read_set_stays(&mut cache(), seconds(1) / 20, 100);
}

#[test]
fn they_stay_if_their_copies_are_read_only_every_five_seconds() {
    read_set_stays(&mut cache(), seconds(5), 12);
}

#[test]
fn they_stay_under_a_new_leader() {
    let shop = &mut cache();
    shop.run(seconds(4));
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.kill(leader);
    read_set_stays(shop, seconds(1) / 20, 100);
}

#[test]
fn a_holder_sends_each_owner_one_report_a_second_and_none_without_lru() {
    let shop = &mut cache();
    let count_reports = |shop: &mut Shop| {
        let reports = Rc::new(Cell::new(0));
        let counted = reports.clone();
        shop.loses = Box::new(move |packet| {
            if let Packet::Peer { message: PeerMessage::ToGrantor(message), .. } = packet {
                let is_report = matches!(message, ToGrantor { body: HolderSays::Used(_), .. });
                counted.set(counted.get() + u32::from(is_report));
            }
            false
        });
        let end = shop.now + seconds(3);
        while shop.now < end {
            shop.read(SET);
            shop.run(seconds(1) / 100);
        }
        reports.get()
    };
    let reports = count_reports(shop);
    assert!((6..=8).contains(&reports), "two owners got {reports} reports in three seconds");
    shop.order(Order::Configure(vec![service::Change::Policy(None)])).unwrap();
    bundle(shop, SET, HOLDER);
    shop.run(seconds(2));
    assert_eq!(count_reports(shop), 0);
}
