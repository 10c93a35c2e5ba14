//! A router's choice of copies.

use std::collections::BTreeSet;

use huddle_placement::{CopyChooser, Workload};
use huddle_wire::{CellId, KeyHash};

use crate::toy::{Toy, hash};

struct Router {
    chooser: CopyChooser,
    copies: BTreeSet<KeyHash>,
    grants: usize,
}

impl Router {
    fn new(copies_max: usize) -> Self {
        Self { chooser: CopyChooser::new(copies_max), copies: BTreeSet::new(), grants: 0 }
    }

    /// Reads at a cell that advises copying everything. Returns whether a copy served the read.
    fn read(&mut self, item: u64) -> bool {
        let (cell, hash) = (CellId(0), KeyHash(item));
        if self.copies.contains(&hash) {
            self.chooser.hit(hash);
            return true;
        }
        if self.chooser.wants(cell, hash).is_some() {
            self.grants += 1;
            self.copies.insert(hash);
            if let Some(evicted) = self.chooser.granted(hash) {
                self.copies.remove(&evicted);
            }
        } else {
            self.chooser.advised(cell, hash);
        }
        false
    }

    /// Runs a query against real ledgers. Returns how many of its items no copy served.
    fn query(&mut self, toy: &mut Toy, items: &[usize]) -> usize {
        let idle = Workload { cells: 3, utilization: 0.0, defers_reviews: false };
        self.chooser.count_query(idle, items.iter().map(|&item| hash(item)));
        let mut asked = items.to_vec();
        asked.retain(|&item| {
            !self.copies.contains(&hash(item)) || self.chooser.hit(hash(item)).is_none()
        });
        for &item in &asked {
            let (cell, hash) = (CellId(toy.owner(item)), hash(item));
            self.copies.remove(&hash);
            if self.chooser.wants(cell, hash).is_some() {
                toy.copy(item);
                self.copies.insert(hash);
                self.chooser.granted(hash);
            } else if toy.is_shared(item) {
                self.chooser.advised(cell, hash);
            }
        }
        if !asked.is_empty() {
            toy.read(asked.iter().copied());
        }
        asked.len()
    }

    fn write(&mut self, item: u64) {
        if self.copies.remove(&KeyHash(item)) {
            self.chooser.revoked(KeyHash(item), 1);
        }
    }
}

#[test]
fn no_copy_is_given_up_for_a_review_while_moves_are_paused() {
    let is_kept = |defers_reviews| {
        let (mut chooser, item) = (CopyChooser::new(1), KeyHash(1));
        chooser.advised(CellId(0), item);
        assert_eq!(chooser.granted(item), None);
        (0..2000).all(|_| {
            let workload = Workload { cells: 3, utilization: 0.0, defers_reviews };
            chooser.count_query(workload, [item, KeyHash(2)].into_iter());
            chooser.hit(item).is_some()
        })
    };
    assert_eq!([false, true].map(is_kept), [false, true]);
}

#[test]
fn a_set_that_was_copied_on_wrong_advice_is_gathered_all_the_same() {
    let (mut toy, mut router) = (Toy::dealt(3, 60), Router::new(100));
    let set: Vec<_> = (0..60).collect();
    set.iter().for_each(|&item| router.chooser.advised(CellId(toy.owner(item)), hash(item)));
    assert_eq!([(); 2].map(|()| router.query(&mut toy, &set)), [60, 0]);

    (0..1000).for_each(|_| _ = router.query(&mut toy, &set));
    assert_eq!(toy.fanout(0..60), 1);
    assert_eq!(router.query(&mut toy, &set), 60, "no copy is left");
}

#[test]
fn a_shared_item_is_seldom_reviewed_even_if_it_is_the_first_key_of_every_query() {
    let (mut toy, mut router) = (Toy::new(8, (0..160).map(|item| item / 20)), Router::new(100));
    let first = (0..160).min_by_key(|&item| hash(item).0.rotate_left(32)).unwrap();
    let mut misses = 0;
    for cell in (0..8).filter(|&cell| cell != first / 20).cycle().take(5000) {
        let query: Vec<_> = (cell * 20..cell * 20 + 20).chain([first]).collect();
        misses += router.query(&mut toy, &query) - 20;
    }
    assert!((24..100).contains(&misses), "{misses} reads of 5,000 missed");
}

#[test]
fn copies_of_sets_that_have_ended_make_way_for_a_new_loud_one_at_once() {
    let mut chooser = CopyChooser::new(1000);
    for set in 0..30_u64 {
        let items: Vec<_> = (0..100).map(|item| KeyHash(set * 100 + item)).collect();
        let (mut kept, mut misses) = (std::collections::BTreeSet::new(), 0);
        for _ in 0..150 {
            chooser.count_query(
                Workload { cells: 4, utilization: 0.0, defers_reviews: true },
                items.iter().copied(),
            );
            for &item in &items {
                if kept.contains(&item) {
                    chooser.hit(item);
                    continue;
                }
                misses += 1;
                chooser.advised(CellId(0), item);
                if chooser.wants(CellId(0), item).is_some() {
                    kept.insert(item);
                    chooser.granted(item).inspect(|evicted| _ = kept.remove(evicted));
                }
            }
        }
        assert!(misses <= 4 * items.len(), "set {set} missed {misses} times");
    }
}

#[test]
fn only_advised_items_are_copied_and_none_when_copies_are_off() {
    assert!(CopyChooser::new(10).wants(CellId(0), KeyHash(1)).is_none());
    assert_eq!([(); 3].map(|()| Router::new(0).read(1)), [false; 3]);
    let mut router = Router::new(10);
    assert_eq!([(); 3].map(|()| router.read(1)), [false, false, true]);
}

#[test]
fn an_item_that_has_moved_needs_new_advice() {
    let (mut chooser, item) = (CopyChooser::new(10), KeyHash(1));
    chooser.advised(CellId(0), item);
    assert!(chooser.wants(CellId(1), item).is_none());
    chooser.advised(CellId(1), item);
    assert!(chooser.wants(CellId(1), item).is_some());
}

#[test]
fn copies_that_are_revoked_before_they_pay_are_asked_for_less_and_less() {
    let mut router = Router::new(10);
    for _ in 0..1000 {
        router.read(1);
        router.write(1);
    }
    assert!(router.grants < 15, "{} grants", router.grants);
}

#[test]
fn a_copy_that_pays_is_asked_for_again_at_once() {
    let mut router = Router::new(10);
    let mut hits = 0;
    for _ in 0..100 {
        hits += (0..10).filter(|_| router.read(1)).count();
        router.write(1);
    }
    assert_eq!(hits, 899);
}

#[test]
fn the_most_read_items_are_kept_through_a_flood_of_others() {
    let mut router = Router::new(8);
    for turn in 0..5000 {
        (0..3).for_each(|_| _ = router.read(1000 + turn));
        if turn > 100 {
            (0..8).for_each(|item| _ = router.read(item));
        }
        assert!(router.copies.len() <= 8);
    }
    assert!((0..8).all(|item| router.read(item)));
}

/// Plays queries of which every `period`th reads one set, and the others new items. Returns how many
/// times the set had been read when a copy of its first item was wanted.
fn reads_until_wanted(utilization: f32, period: u64) -> Option<u64> {
    let item = |number: u64| KeyHash::of(&number.to_le_bytes());
    let mut chooser = CopyChooser::new(1000);
    (0..5000).find_map(|query| {
        let first = if query % period == 0 { 0 } else { query * 100 };
        let items: Vec<_> = (first..first + 100).map(item).collect();
        chooser.count_query(
            Workload { cells: 20, utilization, defers_reviews: false },
            items.iter().copied(),
        );
        let wanted = items.iter().filter(|&&hash| chooser.wants(CellId(0), hash).is_some()).count();
        assert!(first == 0 || wanted == 0, "an item that is read once was wanted");
        (wanted > 0).then_some(query / period + 1)
    })
}

#[test]
fn a_set_that_would_take_much_of_a_cell_is_wanted_after_a_few_reads_with_no_advice() {
    assert!(reads_until_wanted(0.5, 5).is_some_and(|reads| reads <= 10));
}

#[test]
fn a_set_is_not_loud_if_its_share_is_small_or_the_cluster_is_idle() {
    assert_eq!(reads_until_wanted(0.5, 500), None);
    assert_eq!(reads_until_wanted(0.002, 1), None);
}

#[test]
fn an_item_that_is_never_granted_is_asked_for_less_and_less() {
    let (mut chooser, item) = (CopyChooser::new(10), KeyHash(1));
    chooser.advised(CellId(0), item);
    let asks = (0..5000)
        .filter(|_| chooser.wants(CellId(0), item).inspect(|_| chooser.asked(item)).is_some());
    assert!(asks.count() < 40);
}

/// Items 0 to 39 are scattered, and would take half of a cell. Another set keeps the last cell
/// busy, since an idle cluster has no read limit.
fn hot_set() -> Toy {
    let mut toy = Toy::new(8, (0..80).map(|item| if item < 40 { item % 7 } else { 7 }));
    toy.cell_capacity = 320.0;
    let budget = std::mem::replace(&mut toy.settings.move_budget, 0.into());
    read_both(&mut toy, 100);
    toy.settings.move_budget = budget;
    toy
}

fn read_both(toy: &mut Toy, times: usize) {
    (0..times).for_each(|_| _ = (toy.read(0..40), toy.read(40..80)));
}

#[test]
fn a_hot_set_stays_where_it_is_for_as_long_as_it_is_copied() {
    let mut toy = hot_set();
    for _ in 0..300 {
        // Copies answer nine reads in ten.
        (0..40).for_each(|item| toy.copy(item));
        (0..10).for_each(|_| _ = toy.read(40..80));
        read_both(&mut toy, 1);
    }
    assert!((0..40).all(|item| usize::from(toy.owner(item)) == item % 7));
}

#[test]
fn a_hot_set_that_copies_do_not_cool_is_gathered_in_the_end() {
    let mut toy = hot_set();
    for _ in 0..60 {
        (0..40).for_each(|item| toy.copy(item));
        read_both(&mut toy, 10);
    }
    assert!(toy.fanout(0..40) <= 2, "as far as the read limit allows");
}
