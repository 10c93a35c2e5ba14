//! As in `last_moment`, for the other ways of reading, and for the writes that such a commit has only seen.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::Reply;
use huddle_router::{Found, Options, Output, Reads, Ticket, Want};
use huddle_wire::commit::Commit;
use huddle_wire::control::{Control, Notice};
use huddle_wire::replica::RaftMessage;
use huddle_wire::{CellId, RequestId};

use super::last_moment::{is_append, is_raft};
use super::stamps::{Held, is_request_for_stamps, open, reads_in};
use super::{is_decide, on_all, replies, step};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

/// A sale in cell 1, whose twin is in cell 0.
struct Sale {
    shop: Shop,
    banner: Bytes,
    sale: Bytes,
    orders: Bytes,
    /// Each is 0. A purchase reads the first.
    numbers: Vec<Bytes>,
    /// Otherwise a purchase's commands only travel together.
    is_transaction: bool,
}

impl Sale {
    fn open(life_millis: &str, reads: Reads) -> Self {
        let (mut shop, spread) = open(2);
        shop.restart_router(Options { reads, ..Options::default() });
        shop.commit(on_all("set", &spread[..1], &["0"])).unwrap();
        let (banner, mut keys) = (shop.keys_of(0, 2).remove(1), shop.keys_of(1, 5));
        let (sale, orders) = (keys.remove(0), keys.remove(0));
        shop.commit(on_all("set", &keys, &["0"])).unwrap();
        shop.values(&keys);
        let twins = [banner.clone(), sale.clone()];
        shop.commit(on_all("set", &twins, &["on", "px", life_millis])).unwrap();
        let mut own = Self { shop, banner, sale, orders, numbers: keys, is_transaction: false };
        // It gives notice, so that the next needs only one entry.
        own.shop.commit(own.purchase()).unwrap();
        own.shop.commit(Commit::of(vec![step("del", &own.orders, &[])])).unwrap();
        own
    }

    fn purchase(&self) -> Commit {
        let reads = [&self.sale, &self.numbers[0]].map(|key| step("get", key, &[]));
        let units = if self.is_transaction { [0; 3] } else { [0, 1, 2] }.into();
        Commit { units, ..Commit::of([&reads[..], &[step("incr", &self.orders, &[])]].concat()) }
    }

    /// Begins a chain of writes that ends at the first number, and then a purchase. None of them is applied.
    fn buy_after_writes(&mut self, count: usize, is_lost: fn(&RaftMessage) -> bool) -> Ticket {
        self.shop.loses = Box::new(move |packet| is_raft(packet, CellId(1), is_lost));
        for pair in self.numbers[..=count].windows(2).rev() {
            self.shop.begin(on_all("set", pair, &["1"]));
            self.shop.run(seconds(1) / 200);
        }
        let buying = self.shop.begin(self.purchase());
        while self.shop.values(std::slice::from_ref(&self.banner)) != ["-"] {}
        buying
    }

    fn heal(&mut self) {
        self.shop.run(seconds(1) / 10);
        self.shop.loses = Box::new(|_| false);
    }

    fn was_in_time(&mut self, buying: Ticket) -> bool {
        replies(self.shop.end(buying))[0] == Reply::Bulk("on".into())
    }
}

/// Says whether the purchase was in time. The first write's other key must then be new once the banner has gone.
fn read_after_the_expiry(
    writes: usize,
    is_transaction: bool,
    is_lost: fn(&RaftMessage) -> bool,
) -> bool {
    let mut sale = Sale { is_transaction, ..Sale::open("160", Reads::AnyReplica) };
    let buying = sale.buy_after_writes(writes, is_lost);
    let (now, keys) = (sale.shop.now, vec![sale.numbers[writes].clone()]);
    let mut begin = |_| sale.shop.router().read(now, keys.clone(), Want::Values).unwrap();
    let readings = Vec::from_iter((0..12).map(&mut begin));
    sale.heal();
    let was_in_time = sale.was_in_time(buying);
    for reading in readings {
        let Output::Answered(_, answered) = sale.shop.finish(reading) else { unreachable!() };
        let is_new = matches!(&answered.found[0], Found::Value(it) if it == "1");
        assert!(is_new || !was_in_time, "it missed a write from before the expiry");
    }
    was_in_time
}

/// Bug 561.
#[test]
fn a_read_after_an_expiry_has_each_write_that_a_commit_before_it_rests_on() {
    for writes in [1, 2] {
        assert!(read_after_the_expiry(writes, false, |it| !is_append(it)));
        read_after_the_expiry(writes, true, |it| !is_append(it));
    }
}

/// Bug 634.
#[test]
fn so_it_has_if_a_command_on_the_expiring_key_alone_has_seen_the_write() {
    let Sale { mut shop, banner, sale, numbers, .. } = Sale::open("160", Reads::AnyReplica);
    shop.loses = Box::new(|packet| is_raft(packet, CellId(1), |it| !is_append(it)));
    // It is blind, and so relies on no expiry itself.
    let at = (shop.now.micros / 1000 + 130).to_string();
    let opening = vec![step("set", &sale, &["100", "pxat", &at]), step("set", &numbers[0], &["1"])];
    shop.begin(Commit::of(opening));
    shop.run(seconds(1) / 200);
    let buying = shop.begin(on_all("incr", &[sale], &[]));
    while shop.values(std::slice::from_ref(&banner)) != ["-"] {}
    let now = shop.now;
    let mut begin = |_| shop.router().read(now, numbers[..1].to_vec(), Want::Values).unwrap();
    let readings = Vec::from_iter((0..12).map(&mut begin));
    shop.run(seconds(1) / 10);
    shop.loses = Box::new(|_| false);
    assert_eq!(replies(shop.end(buying)), [Reply::Integer(101)], "set-up: it found the sale on");
    for reading in readings {
        let Output::Answered(_, answered) = shop.finish(reading) else { unreachable!() };
        let is_new = matches!(&answered.found[0], Found::Value(it) if it == "1");
        assert!(is_new, "it missed a write from before the expiry");
    }
}

/// Bug 566.
#[test]
fn so_it_has_if_neither_follower_has_those_entries_yet() {
    for writes in [1, 2] {
        read_after_the_expiry(writes, true, is_append);
    }
}

/// What is left of bug 566.
#[test]
#[should_panic(expected = "it missed a write from before the expiry")]
fn and_if_the_commands_that_saw_them_only_travel_together() {
    read_after_the_expiry(1, false, is_append);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it missed a write from before the expiry")]
fn a_commit_that_follows_a_write_without_notice_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::FollowWithoutNotice));
    so_it_has_if_neither_follower_has_those_entries_yet();
}

/// Bug 562.
#[test]
fn a_count_of_keys_after_an_expiry_has_the_commit_from_before_it() {
    let mut sale = Sale::open("160", Reads::AnyReplica);
    let buying = sale.buy_after_writes(0, |it| !is_append(it));
    let leader = sale.shop.leader_of(CellId(1)).unwrap();
    sale.shop.notices.clear();
    sale.shop.tell(leader, Control::CountKeys { id: RequestId(2) });
    sale.heal();
    assert!(sale.was_in_time(buying));
    sale.shop.run(seconds(1) / 10);
    let lasting = sale.shop.notices.iter().find_map(|notice| match notice {
        Notice::KeyCounts { counts, .. } => Some(counts[0].keys - counts[0].expiring),
        _ => None,
    });
    assert_eq!(lasting, Some(sale.numbers.len() as u64 + 1), "it missed the order");
}

fn is_held(packet: &Packet) -> bool {
    reads_in(packet, &[0, 1])
        || is_request_for_stamps(packet)
            && matches!(packet, Packet::Peer { from, .. } if from.0 >= 3)
}

/// A query reads `number` in cell 1, and then a key that is written after the expiry. What `write` begins in between
/// gets its stamps only after that.
fn read_around_the_expiry(
    sale: &mut Sale,
    number: usize,
    write: impl FnOnce(&mut Sale, &mut Held) -> Ticket,
) -> (Vec<i64>, Ticket) {
    let (closed, mut held) = (sale.shop.keys_of(0, 1), Held::default());
    let keys = vec![closed[0].clone(), sale.numbers[number].clone()];
    let now = sale.shop.now;
    let query = sale.shop.router().read(now, keys, Want::Values).unwrap();
    held.run(&mut sale.shop, 10, |it| reads_in(it, &[0]));
    let writing = write(sale, &mut held);
    held.run(&mut sale.shop, 140, is_held);
    sale.shop.begin(on_all("incr", &closed, &[]));
    held.run(&mut sale.shop, 20, is_held);
    held.run(&mut sale.shop, 20, |it| reads_in(it, &[0, 1]));
    (held.finish(&mut sale.shop, query), writing)
}

/// Bug 563.
#[test]
fn no_earlier_version_lacks_a_write_that_a_commit_from_before_an_expiry_rests_on() {
    for (number, reads) in
        [(0, Reads::Leader), (1, Reads::Leader), (0, Reads::AnyReplica), (1, Reads::AnyReplica)]
    {
        let mut sale = Sale::open("170", reads);
        let (found, buying) = read_around_the_expiry(&mut sale, number, |sale, held| {
            sale.shop.begin(on_all("set", &sale.numbers[..2], &["1"]));
            held.run(&mut sale.shop, 8, is_held);
            sale.shop.begin(sale.purchase())
        });
        assert!(sale.was_in_time(buying));
        assert_eq!(found, [1, 1], "it missed a write from before the expiry");
    }
}

/// Bug 564. That is what a script sends which has set an expiry, and found that key alive.
#[test]
fn nor_does_one_lack_a_commit_that_was_due_before_the_expiry() {
    let mut sale = Sale::open("170", Reads::AnyReplica);
    let due_before = Some(UnixMillis(sale.shop.now.micros as i64 / 1000 + 100));
    let (found, bidding) = read_around_the_expiry(&mut sale, 0, |sale, held| {
        let bid = Commit { due_before, ..on_all("incr", &sale.numbers[..1], &[]) };
        let bidding = sale.shop.begin(bid);
        while !sale.shop.network.iter().any(is_decide) {
            held.run(&mut sale.shop, 1, |it| reads_in(it, &[0, 1]));
        }
        bidding
    });
    sale.shop.end(bidding).unwrap();
    assert_eq!(found, [1, 1], "it missed a commit from before the expiry");
}

#[test]
#[cfg(debug_assertions)]
fn readers_that_overlook_such_writes_are_caught() {
    use huddle_base::planted::{self, Bug};
    planted::plant(Some(Bug::OverlookFollowedEntries));
    for test in [
        a_read_after_an_expiry_has_each_write_that_a_commit_before_it_rests_on,
        no_earlier_version_lacks_a_write_that_a_commit_from_before_an_expiry_rests_on,
    ] {
        let message = std::panic::catch_unwind(test).unwrap_err();
        let text = message.downcast_ref::<String>().map(|it| &it[..]);
        let text = text.or(message.downcast_ref::<&str>().copied()).unwrap();
        assert!(text.contains("it missed a write from before the expiry"), "{text}");
    }
}
