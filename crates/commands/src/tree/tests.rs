//! A tree against a plain list, while it is stored in pages and read again.

use std::cell::Cell;
use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

#[derive(Default)]
struct Table {
    pages: BTreeMap<u64, Bytes>,
    last_page: u64,
    reads: Cell<usize>,
    writes: usize,
}

impl Table {
    fn get(&self, page: u64) -> Option<Bytes> {
        self.reads.update(|it| it + 1);
        Some(self.pages[&page].clone())
    }

    fn save(&mut self, mut tree: Tree) -> Tree {
        tree.freed_pages.iter().for_each(|page| _ = self.pages.remove(page).unwrap());
        let mut root = Vec::new();
        tree.put_paged(&mut root, &mut |page, bytes| {
            (self.last_page, self.writes) = (self.last_page + 1, self.writes + 1);
            let page = if page == 0 { self.last_page } else { page };
            self.pages.insert(page, bytes.into());
            page
        });
        Tree::take(&mut root.into(), true)
    }
}

#[test]
fn any_changes_leave_what_a_list_has_and_no_other_page() {
    for seed in 0..6 {
        let (random, mut table) = (&mut SmallRng::seed_from_u64(seed), Table::default());
        let (mut tree, mut list) = (Tree::default(), Vec::<Vec<u8>>::new());
        let (shared, length_max) = [(0, 6), (30, 900), (22, 5000)][seed as usize % 3];
        for round in 0..9000 {
            let mut entries = Entries { tree: &mut tree, pages: &|page| table.get(page) };
            let mut entry = vec![0; shared + random.random_range(0..length_max)];
            entry.iter_mut().skip(shared).take(9).for_each(|it| *it = random.random_range(0..4));
            let rank = list.partition_point(|it| *it < entry);
            assert_eq!(entries.seek(&entry), (rank, list.get(rank).cloned().map(Bytes::from)));
            let width = if round % 3000 == 2999 { 9000 } else { random.random_range(0..5) };
            let ranks = rank..list.len().min(rank + width);
            assert!(entries.range(ranks.clone(), true).eq(list[ranks.clone()].iter().rev()));
            if width > 5 || random.random_bool(0.1) {
                entries.remove(ranks.clone());
                list.drain(ranks);
            } else {
                entries.insert(rank, &entry);
                list.insert(rank, entry);
            }
            if random.random_bool(0.3) {
                tree = table.save(tree);
            }
            if round % 500 == 499 {
                tree = table.save(tree);
                check(tree.clone(), &table, &list);
            }
        }
    }
}

fn check(mut tree: Tree, table: &Table, list: &[Vec<u8>]) {
    let (pages, mut used, mut whole) = (&|page| table.get(page), Vec::new(), Vec::new());
    Entries { tree: &mut tree, pages }.read_all();
    tree.root.list_pages(tree.height, pages, &mut used);
    used.sort_unstable();
    assert!(used.iter().eq(table.pages.keys()));
    tree.put_whole(&mut whole);
    assert_eq!(whole.len(), tree.whole_bytes());
    let tree = &mut Tree::take(&mut whole.into(), false);
    assert!(tree.is_sound());
    assert!(Entries { tree, pages: NO_PAGES }.range(0..usize::MAX, false).eq(list));
}

#[test]
fn a_change_among_a_million_entries_touches_a_few_pages() {
    let mut table = Table::default();
    let mut tree = table.save((0..1_000_000_u32).map(|it| (2 * it).to_be_bytes()).collect());
    for number in (1..2_000_000_u32).step_by(20_002) {
        (table.reads, table.writes) = Default::default();
        let mut entries = Entries { tree: &mut tree, pages: &|page| table.get(page) };
        let (rank, _) = entries.seek(&number.to_be_bytes());
        entries.insert(rank, &number.to_be_bytes());
        tree = table.save(tree);
        assert!(table.reads.get() <= 6 && table.writes <= 7, "{:?}", (table.reads, table.writes));
    }
}
