//! By stamps, a query ends in a few rounds however often its keys are written, and a lost counter stops no write.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use huddle_commands::{Reply, ask};
use huddle_node::{Crowding, counter_candidates};
use huddle_router::{
    Answered, Found, Options, Output, QueryRequest, Reads, Ticket, Uncommitted, Want,
};
use huddle_wire::commit::Commit;
use huddle_wire::cutoff::{Cutoffs, Rank};
use huddle_wire::data::{ReplyBody, Request, RequestBody};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::stamps::StampedEntries;
use huddle_wire::step::Action;
use huddle_wire::{CellId, ConnectionId};

use super::{is_decide, is_settle, on_all, replies, request_in, step};
use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{Shop, hashed};

/// With one spare, which has the counter.
pub(super) fn open(cells: u32) -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::empty(Cluster::new(3 * cells, 3 * cells, hashed()));
    shop.servers.push(Default::default());
    shop.start(3 * cells);
    shop.run(seconds(3));
    let keys = shop.spread_keys();
    (shop, keys)
}

pub(super) fn is_request_for_stamps(packet: &Packet) -> bool {
    matches!(packet, Packet::Peer { message: PeerMessage::AskStamps(it), .. } if it.count > 0)
}

/// Writes then come between any two rounds, and between any two cells' answers.
fn delay_of(packet: &Packet) -> Duration {
    match packet {
        Packet::Request(_, Request { cell, body: RequestBody::Read(it), .. })
            if !it.keys.is_empty() =>
        {
            Duration::from_millis(6) * u32::from(cell.0 + 1)
        }
        _ => Duration::ZERO,
    }
}

pub(super) fn query_beside(
    shop: &mut Shop,
    commits: &[Commit],
    query: impl Fn() -> QueryRequest,
) -> Vec<Answered> {
    let (all, failures) = run_side_by_side(shop, commits, (query, 20));
    assert!(failures.is_empty(), "writes only wait: {failures:?}");
    all
}

/// Begins each of the commits in every step, up to 48 at a time, while it makes `count` slow queries one after another.
/// Those that have a rank are begun every 130 ms instead.
fn run_side_by_side(
    shop: &mut Shop,
    commits: &[Commit],
    (query, count): (impl Fn() -> QueryRequest, usize),
) -> (Vec<Answered>, Vec<Uncommitted>) {
    let (mut writes, mut open, mut all) = (Vec::<Ticket>::new(), None, Vec::new());
    let (ranked, commits): (Vec<_>, Vec<_>) = commits.iter().partition(|it| it.rank.is_some());
    let (start, mut next) = (shop.now, commits.iter().copied().cycle());
    let (mut delayed, mut failures) = (Vec::new(), Vec::new());
    while all.len() < count {
        writes.retain(|it| match shop.finished.remove(it) {
            Some(Output::Committed(_, ended, _)) => {
                failures.extend(ended.err());
                false
            }
            _ => true,
        });
        for commit in next.by_ref().take(commits.len().min(48_usize.saturating_sub(writes.len()))) {
            writes.push(shop.begin(commit.clone()));
        }
        if (shop.now - start).as_millis().is_multiple_of(130) {
            writes.extend(ranked.iter().map(|&it| shop.begin(it.clone())));
        }
        let now = shop.now;
        delayed.extend(shop.network.drain(..).map(|it| (now + delay_of(&it), it)));
        shop.network.extend(delayed.extract_if(.., |it| it.0 <= now).map(|it| it.1));
        shop.step();
        match open.and_then(|it| shop.finished.remove(&it)) {
            Some(Output::Answered(_, answered)) => (open, _) = (None, all.push(answered)),
            _ if open.is_none() && shop.now - start > seconds(1) => {
                let now = shop.now;
                open = shop.router().query(now, query()).ok();
            }
            _ => {}
        }
    }
    failures.extend(writes.into_iter().filter_map(|it| shop.end(it).err()));
    (all, failures)
}

pub(super) fn numbers(answered: &Answered) -> Option<Vec<i64>> {
    let number = |found: &Found| match found {
        Found::Value(value) => String::from_utf8_lossy(value).parse().ok(),
        _ => None,
    };
    answered.found.iter().map(number).collect()
}

pub(super) fn each(name: &str, keys: &[Bytes], words: &[&str]) -> Vec<Commit> {
    keys.chunks(1).map(|key| on_all(name, key, words)).collect()
}

pub(super) fn values_of(keys: &[Bytes]) -> impl Fn() -> QueryRequest {
    || QueryRequest::new(keys.to_vec(), Want::Values)
}

fn lengths_of(keys: &[Bytes]) -> impl Fn() -> QueryRequest {
    let Action::Call(call) = step("llen", &keys[0], &[]).action else { unreachable!() };
    move || QueryRequest { asks: vec![ask(call.clone(), || 0); keys.len()], ..values_of(keys)() }
}

#[test]
fn keys_that_are_written_in_every_millisecond_are_read_in_two_rounds() {
    let (mut shop, keys) = open(3);
    let all = query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys));
    assert!(all.iter().all(|it| numbers(it).is_some() && it.requests <= 6), "{all:?}");
    assert!(all.iter().any(|it| it.requests > 3), "no write overtook any");
    assert_eq!(shop.router().counters().queries_held, 0);
}

#[test]
fn they_add_up_beside_transfers_between_cells() {
    let (mut shop, keys) = open(3);
    shop.commit(on_all("set", &keys, &["0"])).unwrap();
    let transfer = |(from, to)| Commit::of(vec![step("decr", from, &[]), step("incr", to, &[])]);
    let transfers = Vec::from_iter(keys.iter().zip(keys.iter().cycle().skip(1)).map(transfer));
    for answered in query_beside(&mut shop, &transfers, values_of(&keys)) {
        assert_eq!(numbers(&answered).map(|all| all.iter().sum()), Some(0), "{answered:?}");
    }
    assert_eq!(shop.router().counters().queries_held, 0);
}

/// Reads lists of `length` items, which grow and shrink. Also says how many queries locked them.
fn read_lists_beside_writes(cells: u32, length: usize) -> (Vec<Answered>, u64) {
    let (mut shop, keys) = open(cells);
    let item = "x".repeat(100);
    shop.commit(on_all("rpush", &keys, &vec![&item[..]; length])).unwrap();
    let writes = [each("rpush", &keys, &[&item]), each("lpop", &keys, &[])].concat();
    (query_beside(&mut shop, &writes, lengths_of(&keys)), shop.router().counters().queries_held)
}

fn read_lists(cells: u32, length: usize) -> u64 {
    let (all, locked) = read_lists_beside_writes(cells, length);
    assert!(all.iter().all(|it| !it.found.contains(&Found::Unreachable)), "{all:?}");
    locked
}

#[test]
fn small_collections_that_are_written_constantly_need_no_lock() {
    assert_eq!(read_lists(3, 30), 0);
}

#[test]
fn large_ones_are_locked_in_the_last_attempt() {
    assert!(read_lists(2, 2000) > 0 && read_lists(3, 2000) > 0);
}

/// Bug 522.
#[test]
fn a_query_that_has_locked_them_waits_for_no_cutoff() {
    let (mut shop, keys) = open(2);
    let item = "x".repeat(100);
    shop.commit(on_all("rpush", &keys, &vec![&item[..]; 2000])).unwrap();
    shop.leaders_cutoffs = Some(Cutoffs { reads: Rank::ONE.after(seconds(2)), ..Cutoffs::OPEN });
    let writes = [each("rpush", &keys, &[&item]), each("lpop", &keys, &[])].concat();
    let began_at = shop.now;
    let all = query_beside(&mut shop, &writes, lengths_of(&keys));
    assert!(all.iter().all(|it| !it.found.contains(&Found::Unreachable)), "{all:?}");
    assert!(shop.router().counters().queries_held > 0);
    assert!(shop.now - began_at < seconds(10), "{:?}", shop.now - began_at);
}

/// Their commits rely on expiries that are near, so no earlier version will do.
#[test]
fn rate_limiters_that_are_written_constantly_are_answered() {
    for (cells, window_millis) in [(2, "1000"), (3, "1000"), (3, "100"), (4, "15")] {
        let (mut shop, keys) = open(cells);
        let count = |key| {
            Commit::of(vec![step("incr", key, &[]), step("pexpire", key, &[window_millis, "nx"])])
        };
        let writes = Vec::from_iter(keys.iter().map(count));
        for answered in query_beside(&mut shop, &writes, values_of(&keys)) {
            assert!(!answered.found.contains(&Found::Unreachable), "{window_millis}: {answered:?}");
        }
    }
}

/// Bug 517. A share that is only prepared has no stamp, but deletes the items that it finds expired.
#[test]
fn no_query_lacks_stamps_beside_commits_across_cells_that_find_keys_expired() {
    let (mut shop, keys) = open(3);
    shop.loses = Box::new(|packet| {
        if let Packet::Reply(_, reply) = packet
            && let ReplyBody::Read { stamps: Some(stamps), .. } = &reply.body
        {
            assert!(!stamps.lacks_stamp, "a server lacked a stamp");
        }
        false
    });
    let all = query_beside(&mut shop, &writes_of_short_lives(&keys, "10"), values_of(&keys));
    assert!(all.iter().all(|it| !it.found.contains(&Found::Unreachable)), "{all:?}");
}

/// Two of the keys keep getting that life, and a commit across cells raises both.
fn writes_of_short_lives(keys: &[Bytes], millis: &str) -> Vec<Commit> {
    let both = vec![on_all("incr", &keys[..2], &[])];
    [both, each("set", &keys[..2], &["0", "px", millis]), each("incr", &keys[2..], &[])].concat()
}

/// Bug 526. A commit that had to wait for an expiry ranked behind all others.
#[test]
fn a_commit_across_cells_that_meets_a_near_expiry_gets_its_turn() {
    let (mut shop, keys) = open(3);
    let writes = writes_of_short_lives(&keys, "30");
    let failures = run_side_by_side(&mut shop, &writes, (values_of(&keys[2..]), 200)).1;
    assert!(
        failures.iter().all(|it| matches!(it, Uncommitted::Unreachable { .. })),
        "{failures:?}"
    );
    assert!(failures.is_empty(), "{} commits were starved", failures.len());
}

/// Bug 527. Such a commit came back with its old rank, and passed a lock in the query's last rounds.
#[test]
fn a_query_of_its_keys_is_answered_meanwhile() {
    let (mut shop, keys) = open(3);
    let writes = writes_of_short_lives(&keys, "40");
    let all = run_side_by_side(&mut shop, &writes, (values_of(&keys), 100)).0;
    let failed = all.iter().filter(|it| it.found.contains(&Found::Unreachable)).count();
    assert!(failed == 0, "{failed} queries ran out of rounds");
}

/// How many queries fail while commits keep coming that are older than any, as one may be after a long detour.
fn failures_beside_old_commits() -> usize {
    let failures = |millis| {
        let (mut shop, keys) = open(3);
        let mut writes = writes_of_short_lives(&keys, millis);
        writes[0].rank = Some(huddle_wire::commit::Rank { clock: 0, tie: 1 });
        let all = run_side_by_side(&mut shop, &writes, (values_of(&keys), 40)).0;
        all.iter().filter(|it| it.found.contains(&Found::Unreachable)).count()
    };
    ["25", "35", "40", "45"].map(failures).iter().sum()
}

#[test]
fn a_query_whose_locks_are_passed_takes_them_again() {
    assert_eq!(failures_beside_old_commits(), 0);
}

/// For 2 s, far more commits across cells meet a near expiry than can wait for it. Says how many of those take effect, and
/// how many writes of one key fail.
fn overload_short_lives() -> (usize, usize) {
    let ((mut shop, keys), mut tickets) = (open(2), Vec::new());
    for _ in 0..200 {
        let both = shop.begin(on_all("incr", &keys, &[]));
        let sets = each("set", &keys, &["0", "px", "45"]);
        tickets.push((both, Vec::from_iter(sets.into_iter().map(|it| shop.begin(it)))));
        shop.run(Duration::from_millis(10));
    }
    let (across, plain): (Vec<_>, Vec<_>) = tickets.into_iter().unzip();
    let taken = across.into_iter().filter(|&it| shop.end(it).is_ok()).count();
    (taken, plain.into_iter().flatten().filter(|&it| shop.end(it).is_err()).count())
}

#[test]
fn a_long_line_of_commits_that_await_expiries_fails_no_plain_write() {
    let (taken, failed) = overload_short_lives();
    assert!(taken >= 40 && failed == 0, "{taken} took effect, and {failed} failed");
}

#[test]
#[cfg(debug_assertions)]
fn planted_bugs_in_the_line_for_busy_keys_are_caught() {
    use huddle_base::planted::{self, Bug};
    planted::plant(Some(Bug::GiveUpWhenPassed));
    assert!(failures_beside_old_commits() > 0);
    planted::plant(Some(Bug::KeepPlainWriteInLine));
    assert!(overload_short_lives().1 > 0);
    planted::plant(Some(Bug::YieldForUsualWait));
    let (mut shop, keys) = open(3);
    let writes = writes_of_short_lives(&keys, "30");
    assert!(!run_side_by_side(&mut shop, &writes, (values_of(&keys[2..]), 200)).1.is_empty());
}

/// Twenty clients repeat the `writes`, and others read the lists. Each connection has its own delays, so the cells let queries
/// and writes take turns at different times.
fn read_lists_in_crowd(
    (shop, seed): (&mut Shop, u64),
    (keys, readers): (&[Bytes], usize),
    (writes, write_max): (&[Commit], Duration),
) {
    use rand::{Rng, SeedableRng};
    let (mut random, mut delayed) = (rand::rngs::SmallRng::seed_from_u64(seed), Vec::new());
    let mut last_due = std::collections::BTreeMap::new();
    let (end, mut clients) = (shop.now + seconds(4), vec![None::<(Ticket, _)>; 20 + readers]);
    while shop.now < end {
        let now = shop.now;
        for (number, client) in clients.iter_mut().enumerate() {
            match client.map(|(it, began)| (shop.finished.remove(&it), now - began)) {
                Some((None, _)) => continue,
                Some((Some(Output::Answered(_, answered)), _)) => {
                    assert!(!answered.found.contains(&Found::Unreachable), "{answered:?}")
                }
                Some((Some(Output::Committed(_, ended, _)), took)) => {
                    assert!(ended.is_ok() && took < write_max, "{ended:?} after {took:?}")
                }
                other => assert!(other.is_none(), "{other:?}"),
            }
            let ticket = match number {
                0..20 => shop.begin(writes[number % writes.len()].clone()),
                _ => shop.router().query(now, lengths_of(keys)()).unwrap(),
            };
            *client = Some((ticket, now));
        }
        for packet in std::mem::take(&mut shop.network) {
            let mut due = now;
            if let Packet::Request(connection, _) = packet {
                let last = last_due.entry(connection).or_insert(now);
                *last = (*last).max(now + seconds(random.random_range(0..4)) / 1000);
                due = *last;
            }
            delayed.push((due, packet));
        }
        shop.network.extend(delayed.extract_if(.., |it| it.0 <= now).map(|it| it.1));
        shop.step();
    }
}

#[test]
fn many_queries_share_their_locks_and_keep_no_write_out() {
    for spans_cells in [false, true] {
        let ((mut shop, keys), item) = (open(3), "x".repeat(100));
        shop.commit(on_all("rpush", &keys, &vec![&item[..]; 2000])).unwrap();
        let mut writes = [each("rpush", &keys, &[&item]), each("lpop", &keys, &[])].concat();
        writes.extend(spans_cells.then(|| on_all("lset", &keys, &["0", &item])));
        read_lists_in_crowd((&mut shop, 1), (&keys, 40), (&writes, seconds(1)));
        assert!(shop.router().counters().queries_held > 100);
    }
}

/// Bug 514. An older commit took a lock away for good. Younger ones then changed the keys, or waited in a circle with the query.
#[test]
fn a_query_outlasts_the_older_commits_that_pass_its_locks() {
    for seed in 1..=2 {
        let ((mut shop, _), item) = (open(4), "x".repeat(100));
        let keys = Vec::from_iter((0..4).flat_map(|cell| shop.keys_of(cell, 2)));
        shop.commit(on_all("rpush", &keys, &vec![&item[..]; 400])).unwrap();
        let pair = |at: usize| [at % 8, (at + 3 + at / 8) % 8].map(|it| keys[it].clone());
        let mut writes = each("lset", &keys, &["0", &item]);
        writes.extend((0..12).map(|at| on_all("lset", &pair(at), &["1", &item])));
        read_lists_in_crowd((&mut shop, seed), (&keys, 2), (&writes, seconds(3) / 4));
        assert!(shop.router().counters().queries_held > 5);
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn without_the_lock_they_fail_and_give_no_answers_that_may_not_go_together() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::IgnoreReadLock));
    for answered in read_lists_beside_writes(3, 2000).0 {
        let reached = answered.found.iter().filter(|found| **found != Found::Unreachable);
        assert!(reached.count() <= 1, "{answered:?}");
    }
}

#[test]
fn a_write_takes_two_more_round_trips_and_four_more_messages() {
    let cost = |cells: u32| {
        let (mut shop, keys) = open(cells);
        let write = on_all("set", &keys[..1], &["1"]);
        shop.commit(write.clone()).unwrap();
        shop.run(seconds(1));
        let (start, ticket, mut messages) = (shop.now, shop.begin(write), 0);
        while !shop.finished.contains_key(&ticket) {
            shop.step();
            messages += shop.network.iter().filter(|it| is_of_stamps(it)).count();
        }
        (shop.now - start, messages)
    };
    // The only cell waits for no stamp, and each hop takes a millisecond.
    let (without, with) = (cost(1), cost(2));
    assert_eq!((with.0 - without.0, with.1), (Duration::from_millis(4), 4));
}

#[test]
fn a_commit_across_cells_waits_for_the_stamp_of_its_decision_alone() {
    let (mut shop, keys) = open(2);
    shop.commit(on_all("incr", &keys, &[])).unwrap();
    shop.run(seconds(1));
    let (ticket, mut requests) = (shop.begin(on_all("incr", &keys, &[])), 0);
    while !shop.network.iter().any(is_settle) {
        shop.step();
        requests += shop.network.iter().filter(|it| is_request_for_stamps(it)).count();
    }
    assert!(requests == 1 && shop.end(ticket).is_ok());
}

fn is_of_stamps(packet: &Packet) -> bool {
    use huddle_wire::replica::{Body, ReplicaMessage};
    match packet {
        Packet::Peer { message: PeerMessage::Cell { cell, message }, .. } if cell.0 == 0 => {
            matches!(
                message,
                CellMessage::Replica(ReplicaMessage::Linked {
                    body: Body::AskLogEnd { .. } | Body::LogEnd { .. },
                    ..
                })
            )
        }
        Packet::Peer { message, .. } => {
            matches!(message, PeerMessage::AskStamps(_) | PeerMessage::Issued(_))
        }
        _ => false,
    }
}

/// Nine cells, whose writes have crowded their counter. Its requests are counted from now on.
fn open_crowded() -> (Shop, Vec<Bytes>, Rc<Cell<usize>>) {
    let mut cluster = Cluster::new(27, 27, hashed());
    cluster.crowding = Crowding { requests_per_second: 400, cells_min: 2 };
    (0..27).for_each(|server| cluster.kill(server));
    (0..27).for_each(|server| cluster.start(server));
    cluster.wait_until_ready();
    let mut shop = Shop::empty(cluster);
    // Leads return to the first seats.
    shop.run(seconds(10));
    let (keys, requests) = (shop.spread_keys(), Rc::new(Cell::new(0)));
    slowest_write(&mut shop, &keys);
    let counted = requests.clone();
    shop.loses = Box::new(move |it| {
        counted.set(counted.get() + usize::from(is_request_for_stamps(it)));
        false
    });
    (shop, keys, requests)
}

#[test]
fn a_crowded_counter_gets_no_more_requests_than_it_may_and_queries_still_end() {
    let (mut shop, keys, requests) = open_crowded();
    assert!(slowest_write(&mut shop, &keys) < Duration::from_millis(40));
    assert!((100..=420).contains(&requests.get()), "{requests:?}");
    let all = query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys[..3]));
    assert!(all.iter().all(|it| numbers(it).is_some() && it.requests <= 6), "{all:?}");
}

#[test]
fn the_death_of_a_collector_delays_no_write_by_100_ms() {
    let (mut shop, keys, requests) = open_crowded();
    let collector_in = |cell| shop.map().cell(CellId(cell)).unwrap().seats.servers[2].0;
    let follows = |&cell: &u16| shop.leader_of(CellId(cell)) != Some(collector_in(cell));
    let collector = [3, 6, 0].into_iter().find(follows).map(collector_in).unwrap();
    shop.kill(collector);
    let slowest = slowest_write(&mut shop, &keys);
    assert!(
        (60..100).contains(&slowest.as_millis()) && requests.get() < 440,
        "{slowest:?}, {requests:?}"
    );
}

#[test]
fn the_only_cell_asks_no_counter() {
    let (mut shop, keys) = open(1);
    shop.loses = Box::new(|it| is_request_for_stamps(it) && panic!("it asked"));
    let all = query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys));
    assert!(all.iter().all(|it| numbers(it).is_some()));
}

/// The longest that any of a second's writes takes, with one begun in every step.
pub(super) fn slowest_write(shop: &mut Shop, keys: &[Bytes]) -> Duration {
    let (end, mut open, mut slowest) = (shop.now + seconds(1), Vec::new(), Duration::ZERO);
    let writes = each("incr", keys, &[]);
    for write in writes.iter().cycle() {
        if shop.now < end {
            open.push((shop.now, shop.begin(write.clone())));
        } else if open.is_empty() {
            break;
        }
        shop.step();
        for (began, ticket) in
            Vec::from_iter(open.extract_if(.., |it| shop.finished.contains_key(&it.1)))
        {
            slowest = slowest.max(shop.now - began);
            shop.end(ticket).unwrap();
        }
    }
    slowest
}

#[test]
fn the_death_of_the_counter_delays_no_write_by_300_ms_and_the_next_takes_over() {
    let (mut shop, keys) = open(3);
    let counter = counter_candidates(&shop.map())[0].0;
    assert!(counter == 9 && slowest_write(&mut shop, &keys) < Duration::from_millis(20));
    shop.kill(counter);
    let slowest = slowest_write(&mut shop, &keys);
    assert!((200..300).contains(&slowest.as_millis()), "{slowest:?}");
    let all = query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys));
    assert!(all.iter().all(|it| numbers(it).is_some() && it.requests <= 6), "{all:?}");
}

#[test]
fn a_counter_that_stops_or_whose_links_break_delays_no_write() {
    let stop = |shop: &mut Shop, counter| {
        let now = shop.now;
        shop.node(counter).resign(now);
        assert!(slowest_write(shop, &shop.spread_keys()) < Duration::from_millis(20));
        shop.kill(counter);
    };
    let crash = |shop: &mut Shop, counter| {
        shop.kill(counter);
        let keys = shop.spread_keys();
        each("incr", &keys, &[]).into_iter().for_each(|it| _ = shop.begin(it));
        shop.wait_until("it is asked", |it| it.network.iter().any(is_request_for_stamps));
        (0..counter)
            .for_each(|it| shop.node(it).handle_broken_link(huddle_wire::ServerId(counter)));
    };
    for end in [stop, crash] {
        let (mut shop, keys) = open(3);
        slowest_write(&mut shop, &keys);
        end(&mut shop, 9);
        assert!(slowest_write(&mut shop, &keys) < Duration::from_millis(20));
        let all = query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys));
        assert!(all.iter().all(|it| numbers(it).is_some() && it.requests <= 6), "{all:?}");
    }
}

/// Whether all queries wait for a write whose stamp has been issued, and is still on its way to the leader.
fn queries_wait_for_a_stamped_write(reads: Reads) -> bool {
    let (mut shop, keys) = open(2);
    shop.restart_router(Options { reads, ..Options::default() });
    shop.commit(on_all("set", &keys[1..], &["0"])).unwrap();
    shop.run(seconds(1));
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Issued(_), .. }));
    shop.begin(on_all("incr", &keys[1..], &[]));
    shop.wait_until("it is asked for", |it| it.network.iter().any(is_request_for_stamps));
    let now = shop.now;
    let mut begin = |_| shop.router().read(now, keys[1..].to_vec(), Want::Values).unwrap();
    Vec::from_iter((0..30).map(&mut begin)).into_iter().all(|ticket| {
        let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
        numbers(&answered) == Some(vec![1])
    })
}

#[test]
fn readers_wait_for_a_write_from_the_request_for_its_stamp() {
    assert!([Reads::Leader, Reads::AnyReplica].into_iter().all(queries_wait_for_a_stamped_write));
}

#[test]
#[cfg(debug_assertions)]
fn leaders_and_followers_that_do_not_are_caught() {
    use huddle_base::planted::{self, Bug};
    planted::plant(Some(Bug::LeaderReadsPastStamp));
    assert!(!queries_wait_for_a_stamped_write(Reads::Leader));
    planted::plant(Some(Bug::WordOmitsStamp));
    assert!(!queries_wait_for_a_stamped_write(Reads::AnyReplica));
}

/// A leader freezes with a request for stamps, which is answered only once its successor has applied the entry.
#[test]
fn nobody_takes_the_stamps_of_a_deposed_leader() {
    let (mut shop, keys) = open(2);
    shop.commit(on_all("set", &keys[1..], &["0"])).unwrap();
    shop.run(seconds(1));
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.begin(on_all("set", &keys[1..], &["1"]));
    shop.wait_until("it asks", |it| it.network.iter().any(is_request_for_stamps));
    let request = shop.network.iter().position(is_request_for_stamps).unwrap();
    let request = shop.network.remove(request).unwrap();
    let entry = shop.node(leader).cell().unwrap().replica().in_effect();
    // A replica ignores stamps that are behind its last, so no later entry may get one.
    shop.loses = Box::new(is_request_for_stamps);
    shop.freeze_router();
    let (frozen, frozen_at) = (shop.servers[leader as usize].node.take(), shop.now);
    shop.wait_until("the others have applied it", |it| {
        let mut peers = it.nodes().filter(|it| (3..6).contains(&it.0));
        peers.all(|it| it.1.cell().unwrap().replica().applied() > entry)
    });

    shop.servers[leader as usize].clock_lag = shop.now - frozen_at;
    shop.servers[leader as usize].node = frozen;
    let has_told = Rc::new(Cell::new(false));
    let told = has_told.clone();
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { to, message, .. } = packet else { return false };
        if let PeerMessage::Cell { message: CellMessage::Replica(message), .. } = message
            && let ReplicaMessage::Linked { body: Body::Applied(_, Some(news)), .. } = message
        {
            told.set(told.get() || news.entries.iter().any(|it| it.last_index == entry));
        }
        to.0 == leader && !matches!(message, PeerMessage::Issued(_))
    });
    shop.network.retain(|it| !is_request_for_stamps(it));
    shop.network.push_back(request);
    shop.run(Duration::from_millis(10));
    assert!(has_told.get(), "set-up: it sent no stamp");
    for server in 3..6 {
        let stamps = shop.node(server).cell().unwrap().last_stamps(usize::MAX);
        let is_of_entry = |it: &StampedEntries| (it.first_index..=it.last_index).contains(&entry);
        assert!(!stamps.iter().any(is_of_entry), "it was stamped after it had been applied");
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it was stamped after it had been applied")]
fn a_follower_that_takes_them_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::TakeDeposedStamps));
    nobody_takes_the_stamps_of_a_deposed_leader();
}

/// Packets that have been taken off the network.
#[derive(Default)]
pub(super) struct Held(Vec<Packet>);

impl Held {
    /// Runs for so long, and keeps back the packets of some kind. It lets any others go.
    pub fn run(&mut self, shop: &mut Shop, millis: u32, keeps: impl Fn(&Packet) -> bool) {
        for _ in 0..millis {
            self.0.extend(shop.network.drain(..));
            shop.network.extend(self.0.extract_if(.., |it| !keeps(it)));
            shop.step();
        }
    }

    /// Lets all go, and gives the query's numbers.
    pub fn finish(mut self, shop: &mut Shop, query: Ticket) -> Vec<i64> {
        self.run(shop, 1, |_| false);
        let Output::Answered(_, answered) = shop.finish(query) else { unreachable!() };
        numbers(&answered).expect("it is answered")
    }
}

pub(super) fn reads_in(packet: &Packet, cells: &[u16]) -> bool {
    !delay_of(packet).is_zero()
        && matches!(packet, Packet::Request(_, it) if cells.contains(&it.cell.0))
}

/// Two commits overwrite both keys, and the first one's prepared share is settled last, and so never written. A query
/// reads that share's key before both, and the other between them.
fn read_around_an_outdone_share() -> Vec<i64> {
    let ((mut shop, keys), mut held) = (open(2), Held::default());
    let first = shop.begin(on_all("set", &keys, &["0"]));
    shop.wait_until("it is to be decided", |it| it.network.iter().any(is_decide));
    let decider = shop.network.iter().find(|it| is_decide(it)).and_then(request_in).unwrap().0.0;
    let other = 1 - decider;
    shop.end(first).unwrap();
    shop.values(&keys);
    let now = shop.now;
    let query = shop.router().read(now, keys.clone(), Want::Values).unwrap();
    held.run(&mut shop, 10, |it| reads_in(it, &[decider]));
    shop.begin(on_all("set", &keys, &["1"]));
    held.run(&mut shop, 30, |it| reads_in(it, &[0, 1]) || is_settle(it));
    held.run(&mut shop, 10, |it| reads_in(it, &[other]) || is_settle(it));
    let late_settle = held.0.iter().position(is_settle).map(|at| held.0.remove(at)).unwrap();
    shop.begin(on_all("set", &keys, &["2"]));
    held.run(&mut shop, 40, |it| reads_in(it, &[0, 1]));
    let Packet::Request(_, late_settle) = late_settle else { unreachable!() };
    let (now, leader) = (shop.now, shop.leader_of(late_settle.cell).unwrap());
    shop.node(leader).handle_request(now, ConnectionId(1 << 20), late_settle);
    held.run(&mut shop, 20, |it| reads_in(it, &[0, 1]));
    held.finish(&mut shop, query)
}

/// A commit finds a key alive and writes the second number, but is stamped only after a write of the first, which began
/// when that key had expired. A query reads the second before both.
fn read_around_an_expiry() -> Vec<i64> {
    let ((mut shop, keys), mut held) = (open(2), Held::default());
    let expiring = shop.keys_of(1, 2).remove(1);
    shop.commit(on_all("set", &keys, &["0"])).unwrap();
    shop.values(&keys);
    shop.commit(Commit::of(vec![step("set", &expiring, &["alive", "px", "120"])])).unwrap();
    let now = shop.now;
    let query = shop.router().read(now, keys.clone(), Want::Values).unwrap();
    held.run(&mut shop, 10, |it| reads_in(it, &[0]));
    let early =
        shop.begin(Commit::of(vec![step("get", &expiring, &[]), step("incr", &keys[1], &[])]));
    // Its first entry only gives notice.
    while !shop.network.iter().any(is_request_for_stamps) {
        held.run(&mut shop, 1, |it| reads_in(it, &[0, 1]));
    }
    held.run(&mut shop, 1, |it| reads_in(it, &[0, 1]));
    let is_held = |it: &Packet| {
        reads_in(it, &[0, 1])
            || is_request_for_stamps(it) && matches!(it, Packet::Peer { from, .. } if from.0 >= 3)
    };
    held.run(&mut shop, 130, is_held);
    shop.begin(on_all("incr", &keys[..1], &[]));
    held.run(&mut shop, 20, is_held);
    held.run(&mut shop, 20, |it| reads_in(it, &[0, 1]));
    assert_eq!(replies(shop.end(early))[0], Reply::Bulk("alive".into()));
    held.finish(&mut shop, query)
}

#[test]
fn no_earlier_version_lacks_an_outdone_share_or_a_commit_from_before_an_expiry() {
    assert_eq!(read_around_an_outdone_share(), [2, 2]);
    assert_eq!(read_around_an_expiry(), [1, 1]);
}

#[test]
#[cfg(debug_assertions)]
fn those_that_do_are_caught() {
    use huddle_base::planted::{self, Bug};
    planted::plant(Some(Bug::OverlookOutdoneShare));
    assert_eq!(read_around_an_outdone_share().iter().sum::<i64>(), 1);
    planted::plant(Some(Bug::PastOverlooksExpiry));
    assert_eq!(read_around_an_expiry(), [1, 0]);
}
