//! One move, stopped at each of its messages while the item is read and written and leaders die.

use huddle_router::{Found, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, CellStage, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::tool::{recover, wait_until_mended};

const HOME: CellId = CellId(0);
const SOURCE: CellId = CellId(1);
const TARGET: CellId = CellId(2);

type Step = fn(&MoveMessage) -> bool;

const STAGED: Step = |message| matches!(message, MoveMessage::Staged { .. });
pub const SETTLE: Step = |message| matches!(message, MoveMessage::Settle { .. });
const STEPS: [Step; 6] = [
    |message| matches!(message, MoveMessage::Offer { .. }),
    STAGED,
    SETTLE,
    |message| matches!(message, MoveMessage::Settled { .. }),
    |message| matches!(message, MoveMessage::Repoint { .. }),
    |message| matches!(message, MoveMessage::Repointed { .. }),
];

pub fn carries(packet: &Packet, step: impl Fn(&MoveMessage) -> bool) -> bool {
    matches!(packet, Packet::Peer {
        message: PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. }, ..
    } if messages.iter().any(step))
}

/// Starts moving an item between two cells, neither its home, and loses `step` until healed.
fn move_until(step: Step) -> (Shop, u32) {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(HOME);
    shop.gather(item..item + 1, SOURCE);
    shop.settle();
    shop.loses = Box::new(move |packet| carries(packet, step));
    let (leader, keys) = (shop.leader_of(SOURCE).unwrap(), vec![key(item)]);
    shop.tell(leader, Control::Move { id: RequestId(1), target: TARGET, keys });
    shop.wait_until("the step is reached", |cluster| {
        cluster.network.iter().any(|packet| carries(packet, step))
    });
    (shop, item)
}

fn heal(shop: &mut Shop) {
    shop.loses = Box::new(|_| false);
    shop.settle();
    shop.read(ITEMS);
}

#[test]
fn an_item_that_is_written_before_its_release_stays() {
    let (mut shop, item) = move_until(STAGED);
    shop.write(item..item + 1);
    heal(&mut shop);
    assert_eq!(shop.locate(item..item + 1), [SOURCE]);
}

#[test]
fn a_released_item_is_read_and_written_before_its_target_has_been_told() {
    let (mut shop, item) = move_until(SETTLE);
    shop.read(item..item + 1);
    assert_eq!(shop.locate(item..item + 1), [TARGET]);
    shop.write(item..item + 1);
    heal(&mut shop);
    assert_eq!(shop.locate(item..item + 1), [TARGET]);
}

#[test]
fn a_key_that_is_deleted_at_any_step_stays_deleted() {
    for step in STEPS {
        let (mut shop, item) = move_until(step);
        shop.delete(item..item + 1);
        shop.read(ITEMS);
        heal(&mut shop);
        assert_eq!(shop.query(item..item + 1, Want::Presence).found, [Found::Absent(HOME)]);
    }
}

#[test]
fn a_move_ends_though_every_leader_dies_and_is_wiped_at_any_step() {
    // The source's log first hears of a move at its Release. Before that, the move ends with the
    // leader that offered it, and must leave nothing in the way of the next.
    let owners = [SOURCE, SOURCE, TARGET, TARGET, TARGET, TARGET];
    for (step, owner) in STEPS.into_iter().zip(owners) {
        let (mut shop, item) = move_until(step);
        for leader in [HOME, SOURCE, TARGET].map(|cell| shop.leader_of(cell).unwrap()) {
            shop.wipe(leader);
            shop.start(leader);
        }
        shop.wait_until_ready();
        shop.read(ITEMS);
        heal(&mut shop);
        assert_eq!(shop.locate(item..item + 1), [owner]);
        shop.notices.clear();
        assert_eq!(shop.gather(item..item + 1, TARGET), u32::from(owner == SOURCE));
        heal(&mut shop);
        assert_eq!(shop.locate(item..item + 1), [TARGET]);
    }
}

#[test]
fn a_new_cell_begins_though_two_of_its_seats_change_hands_first() {
    let mut shop = Shop::open(8, 3);
    shop.loses = Box::new(crate::new_cells::tells_of_seed);
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(1));
    for server in [3, 4] {
        shop.order(Order::Replace(ServerId(server))).unwrap();
    }
    assert_eq!(shop.map().cells[1].stage, CellStage::New);

    shop.loses = Box::new(|_| false);
    shop.trade_until("it holds items", |shop| shop.locate(ITEMS).contains(&CellId(1)));
    shop.settle();
}

#[test]
fn an_order_waits_until_its_leaders_map_shows_that_the_target_has_started() {
    let mut shop = Shop::open(9, 6);
    let (item, leader) = (shop.native_of(SOURCE), shop.leader_of(SOURCE).unwrap());
    shop.loses = Box::new(
        move |packet| matches!(packet, Packet::Peer { to, message: PeerMessage::Map(_), .. } if to.0 == leader),
    );
    shop.order(Order::AddCell).unwrap();
    shop.wait_until("the target serves", |it| it.nodes().all(|(_, node)| node.is_ready(it.now)));
    shop.run(seconds(2));
    assert!(shop.node(leader).map().unwrap().cell(TARGET).is_none());

    shop.loses = Box::new(|_| false);
    assert_eq!(shop.gather(item..item + 1, TARGET), 1);
}

#[test]
fn a_recovery_that_meets_a_move_at_any_step_leaves_the_item_one_owner() {
    for (number, step) in STEPS.into_iter().enumerate() {
        for (struck, is_lost) in
            [HOME, SOURCE, TARGET].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            println!("step {number}, cell {struck}, lost: {is_lost}");
            let (mut shop, item) = move_until(step);
            let servers = shop.kill_cell(struck.0);
            if is_lost {
                recover(&mut shop, &[], &[struck.0]);
            } else {
                servers[..2].iter().for_each(|&server| shop.start(server));
                recover(&mut shop, &[struck.0], &[]);
            }
            shop.loses = Box::new(|_| false);
            wait_until_mended(&mut shop);
            // While the third message travels, the item needs both cells.
            if is_lost && (struck == SOURCE && number <= 2 || struck == TARGET && number >= 2) {
                shop.forget(item..item + 1);
            }
            shop.restart_router(huddle_router::Options { hint_bytes_max: 0, ..Default::default() });
            shop.read(item..item + 1);
            shop.write(item..item + 1);
            shop.run(seconds(10));
            let leaders =
                shop.nodes().filter_map(|it| it.1.cell()).filter(|it| it.replica().leads());
            let views = Vec::from_iter(leaders.map(|cell| cell.inspect(&key(item))));
            assert_eq!(views.iter().filter(|it| it.owned.is_some()).count(), 1);
            assert!(views.iter().all(|it| it.staged_by.is_empty() && it.released_by.is_empty()));
            shop.read(item..item + 1);
        }
    }
}
