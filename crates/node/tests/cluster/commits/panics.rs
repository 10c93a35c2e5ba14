//! A command that panics fails alike on every replica, and stops none.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_router::Uncommitted;
use huddle_wire::CellId;
use huddle_wire::step::Limit;

use super::on_all;
use crate::seconds;
use crate::shop::{ITEMS, Shop};

#[test]
fn a_command_that_panics_does_not_stop_its_cell() {
    for servers in [3, 9] {
        let mut shop = Shop::open(servers, servers);
        planted::plant(Some(Bug::PanicInCommand));
        let keys = [shop.spread_keys(), vec![Bytes::from("panic")]].concat();
        let refusal = Uncommitted::Limit { step: keys.len() - 1, limit: Limit::Bug };
        assert_eq!(shop.commit(on_all("incr", &keys, &[])), Err(refusal));
        shop.write(ITEMS);

        (0..servers).for_each(|server| shop.kill(server));
        (0..servers).for_each(|server| shop.start(server));
        shop.wait_until_ready();
        shop.run(seconds(3));
        assert_eq!(shop.values(&keys), vec!["-"; keys.len()]);
        shop.read(ITEMS);

        let leader = shop.leader_of(CellId(0)).unwrap();
        shop.kill(leader);
        shop.run(seconds(3));
        assert_eq!(shop.values(&keys), vec!["-"; keys.len()]);
        shop.write(ITEMS);
    }
}
