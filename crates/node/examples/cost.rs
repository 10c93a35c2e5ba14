//! A fixed number of plain queries, for counting the instructions of their logic and codec:
//!
//! ```text
//! CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER="valgrind --tool=callgrind --toggle-collect=*run_queries*" \
//!     cargo run --release -p huddle-node --example cost
//! ```
//!
//! It leaves out sockets, the real table and the Redis protocol.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster/harness.rs"]
mod harness;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster/shop.rs"]
mod shop;

use huddle_commands::changes::Change;
use huddle_router::Want;
use huddle_wire::Settings;
use huddle_wire::codec::Message;

use crate::harness::Packet;
use crate::shop::{Shop, key};

/// A thousand queries of a hundred keys.
#[inline(never)]
fn run_queries(shop: &mut Shop) {
    fn through_codec<M: Message>(message: &mut M) {
        *message = M::decode(message.to_bytes()).unwrap();
    }
    let keys: Vec<_> = (0..100).map(key).collect();
    for _ in 0..100 {
        let now = shop.now;
        for _ in 0..10 {
            shop.router().read(now, keys.clone(), Want::Values).unwrap();
        }
        while shop.finished.len() < 10 {
            shop.step();
            shop.network.iter_mut().for_each(|packet| match packet {
                Packet::Request(_, request) => through_codec(request),
                Packet::Reply(_, reply) => through_codec(reply),
                _ => {}
            });
        }
        shop.finished.clear();
    }
}

fn main() {
    let mut shop = Shop::open_with(3, 3, Settings::default());
    shop.change((0..100).map(|item| Change::set(key(item), vec![7; 100])).collect());
    run_queries(&mut shop);
}
