//! What a cell says beside its count of keys, by which a client knows that the cells' counts add up.

use huddle_wire::control::{Control, Notice};
use huddle_wire::keyspace::Calm;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, RequestId};

use crate::extremes::{twin, write_twins};
use crate::moves::carries;
use crate::seconds;
use crate::shop::{Shop, hashed};

fn calm(shop: &mut Shop, cell: CellId) -> Option<Calm> {
    let leader = shop.leader_of(cell).unwrap();
    shop.notices.clear();
    shop.tell(leader, Control::CountKeys { id: RequestId(2) });
    let calm = |notice: &Notice| match notice {
        Notice::KeyCounts { calm, .. } => Some(calm.clone()),
        _ => None,
    };
    shop.wait_until("it has counted", |cluster| {
        cluster.notices.iter().any(|it| calm(it).is_some())
    });
    shop.notices.iter().find_map(calm).unwrap()
}

#[test]
fn a_target_is_not_calm_during_a_move_and_both_cells_show_it_afterwards() {
    let mut shop = Shop::open_with(6, 6, hashed());
    let (source, target) = write_twins(&mut shop, 3);
    let before = [source, target].map(|cell| calm(&mut shop, cell).unwrap());
    write_twins(&mut shop, 5);
    assert_eq!([source, target].map(|cell| calm(&mut shop, cell).unwrap()), before);

    shop.loses = Box::new(|packet| carries(packet, |it| matches!(it, MoveMessage::Settle { .. })));
    let leader = shop.leader_of(source).unwrap();
    shop.tell(leader, Control::Move { id: RequestId(1), target, keys: vec![twin(0)] });
    shop.run(seconds(3));
    assert_eq!(calm(&mut shop, target), None);

    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    let after = [source, target].map(|cell| calm(&mut shop, cell).unwrap());
    assert!(after[0].released > before[0].released && after[1].staged > before[1].staged);
    assert_eq!(after[0].targets, [target]);
}
