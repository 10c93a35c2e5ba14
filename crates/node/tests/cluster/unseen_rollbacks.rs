//! A cell goes back to old disks, and only servers of other cells can show it. Its last writes are lost, but a recovery must
//! leave every key with one owner, and all other writes in place.

use std::time::Duration;

use huddle_node::counter_candidates;
use huddle_router::{Found, Want};
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::stamps::AskStamps;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::Packet;
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::{recover, wait_until_mended};

const CELL: CellId = CellId(1);

/// These servers restart together, and no longer know how far any cell had got.
pub fn restart_and_forget(shop: &mut Shop, servers: impl Iterator<Item = u32> + Clone) {
    servers.clone().for_each(|server| shop.kill(server));
    shop.network.clear();
    for server in servers {
        shop.servers[server as usize].folder.borrow_mut().reached = Default::default();
        shop.start(server);
    }
}

/// Cell 1 forgets what happens `meanwhile`.
fn roll_back_and_recover(meanwhile: impl Fn(&mut Shop)) {
    [false, true].into_iter().for_each(|is_noticed| roll_back(&meanwhile, is_noticed));
}

fn roll_back(meanwhile: impl Fn(&mut Shop), is_noticed: bool) {
    let mut shop = Shop::open(12, 9);
    shop.gather(0..40, CELL);
    shop.settle();
    let backups = [3, 4].map(|server| (server, back_up(&shop, server)));
    meanwhile(&mut shop);
    shop.settle();
    let owners = shop.locate(ITEMS);
    (3..6).for_each(|server| shop.wipe(server));
    for (server, backup) in backups {
        shop.servers[server as usize].folder.replace(backup);
    }
    if is_noticed {
        (3..6).for_each(|server| shop.start(server));
        for _ in 0..5 {
            let found = shop.query(ITEMS, Want::Values).found;
            let mut its = found.iter().zip(&owners).filter(|it| *it.1 == CELL);
            assert!(its.all(|it| *it.0 == Found::Unreachable), "it answers from its old disks");
            shop.run(seconds(1));
        }
    } else {
        restart_and_forget(&mut shop, 0..12);
        shop.wait_until_ready();
    }

    assert_eq!(recover(&mut shop, &[], &[]).cells[1].is_rolled_back, is_noticed);
    wait_until_mended(&mut shop);
    let found = shop.query(ITEMS, Want::Values).found;
    for ((item, found), _) in ITEMS.zip(found).zip(owners).filter(|it| it.1 == CELL) {
        let value = match found {
            Found::Value(value) => Some(value),
            Found::Absent(_) => None,
            other => panic!("item {item} is {other:?}"),
        };
        assert!(shop.values_since(item, 0).contains(&value), "item {item} is {value:?}");
        shop.expect(item, value);
    }
    shop.read(ITEMS);
    shop.write(ITEMS);
    shop.settle();
    let owned: u64 = shop.map().live_cells().map(|(cell, _)| shop.status_of(cell).items).sum();
    assert_eq!(owned, ITEMS.len() as u64, "some keys have two owners");

    shop.run(seconds(65));
    shop.gather(ITEMS, CELL);
    assert_eq!(shop.locate(ITEMS), [CELL; ITEMS.end as usize], "moves to it are cancelled");
    shop.read(ITEMS);
}

#[test]
fn across_moves_to_it() {
    roll_back_and_recover(|shop| {
        (4..10).for_each(|it| _ = shop.gather(10 * it..10 * it + 10, CELL))
    });
}

#[test]
fn across_moves_from_it() {
    roll_back_and_recover(|shop| {
        shop.gather(20..100, CellId(2));
        shop.write(20..100);
        shop.delete(30..35);
    });
}

#[test]
fn across_handovers_to_it() {
    roll_back_and_recover(|shop| {
        shop.order(Order::DrainCell(CellId(2))).unwrap();
        shop.wait_until("it is removed", |it| it.map().cells[2].stage == CellStage::Removed);
    });
}

#[test]
fn across_handovers_from_it() {
    roll_back_and_recover(|shop| {
        shop.order(Order::AddCell).unwrap();
        shop.run(seconds(30));
        shop.write(ITEMS);
    });
}

#[test]
fn later_disks_that_are_still_old_are_noticed_too() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CELL);
    let snapshots = [(); 2].map(|()| {
        let backups = [3, 4, 5].map(|server| back_up(&shop, server));
        (0..20).for_each(|_| shop.write(item..item + 1));
        shop.run(seconds(2));
        backups
    });
    for backups in snapshots {
        (3..6).for_each(|server| shop.kill(server));
        for (server, backup) in (3..).zip(backups) {
            shop.servers[server as usize].folder.replace(backup);
            shop.start(server);
        }
        shop.run(seconds(10));
        assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Unreachable]);
    }
}

#[test]
fn one_server_that_reaches_another_cell_is_enough_to_notice() {
    for linked in 3..6 {
        let mut shop = Shop::open(6, 6);
        let (item, backups) = (shop.native_of(CELL), [3, 4, 5].map(|it| back_up(&shop, it)));
        (0..20).for_each(|_| shop.write(item..item + 1));
        shop.run(seconds(2));
        (3..6).for_each(|server| shop.kill(server));
        shop.loses = Box::new(move |packet| {
            matches!(*packet, Packet::Peer { from, to, .. }
                if from.min(to).0 < 3 && from.max(to).0 >= 3 && from.max(to).0 != linked)
        });
        for (server, backup) in (3..).zip(backups) {
            shop.servers[server as usize].folder.replace(backup);
            shop.start(server);
        }
        shop.run(seconds(5));
        assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Unreachable]);
    }
}

#[test]
fn old_disks_give_no_old_value_even_if_every_server_has_restarted() {
    let mut shop = Shop::open(6, 6);
    let backups = [3, 4, 5].map(|server| back_up(&shop, server));
    shop.write(ITEMS);
    shop.run(seconds(3));
    (0..6).for_each(|server| shop.kill(server));
    for (server, backup) in (3..).zip(backups) {
        shop.servers[server].folder.replace(backup);
    }
    (0..6).for_each(|server| shop.start(server));
    shop.restart_router(Default::default());
    shop.run(seconds(20));
    let item = shop.native_of(CELL);
    if shop.query(item..item + 1, Want::Values).found != [Found::Unreachable] {
        shop.read(item..item + 1);
    }
}

/// Stops the cell at the instant at which it has confirmed a write, and puts back its disks from before that.
fn forget_one_write(shop: &mut Shop) -> u32 {
    let (item, backups) = (shop.native_of(CELL), [3, 4, 5].map(|server| back_up(shop, server)));
    shop.write(item..item + 1);
    for (server, backup) in (3..).zip(backups) {
        shop.kill(server);
        shop.servers[server as usize].folder.replace(backup);
    }
    item
}

fn assert_stays_unreachable(shop: &mut Shop, item: u32) {
    for _ in 0..5 {
        let found = shop.query(item..item + 1, Want::Values).found;
        assert_eq!(found, [Found::Unreachable], "it answers from its old disks");
        shop.run(seconds(2));
    }
}

#[test]
fn nor_do_they_if_only_the_last_write_is_gone() {
    for earlier_writes in 0..6 {
        let mut shop = Shop::open(9, 9);
        (0..earlier_writes).for_each(|_| shop.write(ITEMS));
        let item = forget_one_write(&mut shop);
        (3..6).for_each(|server| shop.start(server));
        assert_stays_unreachable(&mut shop, item);
    }
}

#[test]
fn nor_do_they_if_only_a_counter_that_is_no_keeper_has_heard_of_that_write() {
    for wait in [0, 130, 260, 390].map(Duration::from_millis) {
        let mut shop = Shop::open(16, 15);
        assert_eq!(counter_candidates(&shop.map())[0], ServerId(15), "set-up: the spare counts");
        shop.run(seconds(3) + wait);
        let item = forget_one_write(&mut shop);
        (3..6).for_each(|server| shop.start(server));
        assert_stays_unreachable(&mut shop, item);
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it answers from its old disks")]
fn a_roll_call_without_the_counter_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::RollCallOmitsCounter));
    nor_do_they_if_only_a_counter_that_is_no_keeper_has_heard_of_that_write();
}

#[test]
fn the_word_to_a_counter_is_not_overtaken_by_the_request_that_confirms_it() {
    let word = PeerMessage::Reached(CELL, Default::default());
    assert!(word.precedence() == PeerMessage::AskStamps(AskStamps::CALL).precedence());
}

#[test]
fn nor_do_they_while_all_who_know_better_are_out_of_reach() {
    let mut shop = Shop::open(15, 15);
    let (item, backups) = (shop.native_of(CELL), [3, 4, 5].map(|server| back_up(&shop, server)));
    shop.write(item..item + 1);
    shop.run(seconds(3));
    shop.loses = Box::new(|packet| {
        matches!(*packet, Packet::Peer { from, to, .. }
            if (from.0 / 3 == 1) != (to.0 / 3 == 1) && from.max(to).0 < 12)
    });
    for (server, backup) in (3..).zip(backups) {
        shop.kill(server);
        shop.servers[server as usize].folder.replace(backup);
        shop.start(server);
    }
    assert_stays_unreachable(&mut shop, item);
    let now = shop.now;
    assert!(format!("{:?}", shop.node(3).waits(now)).contains("disks may all be old"));
}

/// Restarts the cell from old disks, and lets it elect so many leaders before any keeper is heard.
fn restart_apart(shop: &mut Shop, elections: u32) {
    shop.run(seconds(1));
    crate::write_offs::cut_off(shop, 3..6);
    (3..6).for_each(|server| shop.start(server));
    for _ in 1..elections {
        depose(shop);
    }
    shop.run(seconds(if elections > 0 { 3 } else { 0 }));
    shop.loses = Box::new(|_| false);
}

fn assert_never_ready(shop: &mut Shop, item: u32, elections: u32) {
    restart_apart(shop, elections);
    let end = shop.now + seconds(5);
    while shop.now < end {
        shop.step();
        let mut its = shop.nodes().filter(|it| it.0 >= 3);
        assert!(!its.any(|it| it.1.is_ready(shop.now)), "it is ready with its old disks");
    }
    assert_stays_unreachable(shop, item);
}

fn depose(shop: &mut Shop) {
    let leader = |shop: &crate::harness::Cluster| {
        let leads = |node: &huddle_node::Node| node.cell().is_some_and(|it| it.replica().leads());
        shop.nodes().find(|it| it.0 >= 3 && leads(it.1)).map(|it| it.0)
    };
    shop.wait_until("it has a leader", |it| leader(it).is_some());
    shop.run(seconds(1));
    let first = leader(shop).unwrap();
    shop.kill(first);
    shop.wait_until("it has another", |it| leader(it).is_some());
    shop.start(first);
    shop.run(seconds(1));
}

#[test]
fn nor_do_they_once_new_entries_have_the_places_of_the_lost_ones() {
    for elections in 0..3 {
        let mut shop = Shop::open(6, 6);
        let item = forget_one_write(&mut shop);
        assert_never_ready(&mut shop, item, elections);
    }
}

/// The cell forgets an election, so its next leader has the term of the last one.
fn forget_an_election() -> (Shop, u32) {
    let mut shop = Shop::open(6, 6);
    shop.wait_until_enrolled();
    let (item, backups) = (shop.native_of(CELL), [3, 4, 5].map(|it| back_up(&shop, it)));
    depose(&mut shop);
    for (server, backup) in (3..).zip(backups) {
        shop.kill(server);
        shop.servers[server as usize].folder.replace(backup);
    }
    (shop, item)
}

#[test]
fn nor_do_they_if_they_elect_a_second_leader_in_a_lost_term() {
    let (mut shop, item) = forget_an_election();
    assert_never_ready(&mut shop, item, 0);

    let (mut shop, item) = forget_an_election();
    restart_apart(&mut shop, 1);
    shop.run(seconds(1));
    assert_stays_unreachable(&mut shop, item);
}

/// What is left of bug 3: only that leader can tell, and its followers serve until they have its next entry.
/// Outside the promises: it breaks assumption 1 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it is ready with its old disks")]
fn not_even_for_a_moment_if_that_leader_was_elected_before_any_keeper_was_heard() {
    let (mut shop, item) = forget_an_election();
    assert_never_ready(&mut shop, item, 1);
}

#[test]
fn the_word_of_a_write_leaves_before_its_reply() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CELL);
    let last = shop.status_of(CELL).applied;
    let mut is_told = false;
    let sent = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    shop.loses = Box::new({
        let sent = sent.clone();
        move |packet| {
            sent.borrow_mut().push(packet.clone());
            false
        }
    });
    shop.write(item..item + 1);
    for packet in sent.take() {
        match packet {
            Packet::Peer { message: PeerMessage::Reached(CELL, entry), .. } => {
                is_told |= entry.index > last;
            }
            Packet::Reply(.., reply) if format!("{reply:?}").contains("Done") => {
                return assert!(is_told, "the reply has left first");
            }
            _ => {}
        }
    }
    panic!("no reply was sent");
}

#[test]
fn a_cell_may_restart_beside_any_one_dead_cell() {
    for (dead, restarted) in [(0, 1), (0, 2), (1, 0), (2, 1)] {
        let mut shop = Shop::open(9, 9);
        let item = shop.native_of(CellId(restarted as u16));
        [dead, restarted].iter().flat_map(|it| 3 * it..3 * it + 3).for_each(|it| shop.kill(it));
        (3 * restarted..3 * restarted + 3).for_each(|server| shop.start(server));
        shop.run(seconds(5));
        shop.read(item..item + 1);
    }
}

/// What is left of bug 3. No disk or process has a trace of the write, so this is a power cut to all of them.
/// Outside the promises: it breaks assumption 1 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it answers from its old disks")]
fn old_disks_give_no_old_value_even_if_no_other_cell_ever_heard_of_the_write() {
    forget_a_write_apart(|shop| shop.restart_router(Default::default()));
}

/// Also left of bug 3: no server learns what a router has seen.
/// Outside the promises: it breaks assumption 1 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it answers from its old disks")]
fn nor_to_a_router_that_has_seen_the_write() {
    forget_a_write_apart(|_| {});
}

fn forget_a_write_apart(meanwhile: impl FnOnce(&mut Shop)) {
    let mut shop = Shop::open(6, 6);
    crate::write_offs::cut_off(&mut shop, 3..6);
    let item = forget_one_write(&mut shop);
    meanwhile(&mut shop);
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    (3..6).for_each(|server| shop.start(server));
    assert_stays_unreachable(&mut shop, item);
}

/// Every server that runs has what it has in the next test.
#[test]
fn two_old_disks_wait_for_the_third_though_no_other_cell_knows_better() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CELL);
    shop.kill(3);
    shop.run(seconds(15));
    crate::write_offs::cut_off(&mut shop, 3..6);
    let backups = [4, 5].map(|server| back_up(&shop, server));
    shop.start(3);
    shop.run(seconds(5));
    shop.write(item..item + 1);
    (3..6).for_each(|server| shop.kill(server));
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    for (server, backup) in (4..).zip(backups) {
        shop.servers[server as usize].folder.replace(backup);
        shop.start(server);
    }
    assert_stays_unreachable(&mut shop, item);
    shop.start(3);
    shop.run(seconds(10));
    shop.read(item..item + 1);
}

/// The price of bug 9's fix: the two can't tell that their disks aren't old.
#[test]
#[should_panic(expected = "the pair waits")]
fn two_sound_disks_that_restart_beside_a_dead_server_serve() {
    let mut shop = Shop::open(6, 6);
    shop.kill(3);
    shop.trade_for(seconds(15));
    (4..6).for_each(|server| shop.kill(server));
    (4..6).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    let found = shop.query(ITEMS, Want::Values).found;
    assert!(!found.contains(&Found::Unreachable), "the pair waits");
}
