//! A query is a snapshot. It usually takes one round, and it ends however often its keys are written.

use bytes::Bytes;
use huddle_commands::{Reply, ask};
use huddle_router::{Answered, Dating, Found, Output, QueryRequest, Ticket, Want};
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::commit::{Commit, Rank};
use huddle_wire::data::{ReplyBody, Request, RequestBody};
use huddle_wire::step::Action;
use huddle_wire::{CellId, ConnectionId, RequestId};

use super::{is_decide, on_all, step};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, hashed};

fn numbers(answered: &Answered) -> Option<Vec<i64>> {
    let number = |found: &Found| match found {
        Found::Value(value) => String::from_utf8_lossy(value).parse().ok(),
        _ => None,
    };
    answered.found.iter().map(number).collect()
}

/// Reads one key of each cell, while each of several writers repeats its commit without a pause.
fn query_beside(commits: impl Fn(&[Bytes]) -> Vec<Commit>) -> (Answered, u64) {
    let mut shop = Shop::open_with(9, 9, hashed());
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["0"])).unwrap();
    let mut writers: Vec<(Commit, Option<Ticket>)> =
        commits(&keys).iter().cycle().take(48).map(|commit| (commit.clone(), None)).collect();
    let (start, mut query) = (shop.now, None);
    loop {
        let is_free =
            |ticket: &Option<Ticket>| ticket.is_none_or(|it| shop.finished.contains_key(&it));
        for number in 0..keys.len() {
            let mut own = writers.iter().enumerate().skip(number).step_by(keys.len());
            if let Some((at, _)) = own.find(|(_, (_, ticket))| is_free(ticket)) {
                writers[at].1 = Some(Ticket(0));
            }
        }
        for (commit, ticket) in writers.iter_mut().filter(|it| it.1 == Some(Ticket(0))) {
            *ticket = Some(shop.begin(commit.clone()));
        }
        shop.step();
        if query.is_none() && shop.now - start > seconds(1) {
            let now = shop.now;
            query = shop.router().read(now, keys.clone(), Want::Values).ok();
        }
        if let Some(Output::Answered(_, answered)) = query.and_then(|it| shop.finished.remove(&it))
        {
            for ticket in writers.into_iter().filter_map(|it| it.1) {
                shop.end(ticket).expect("the writers only wait");
            }
            return (answered, shop.router().counters().queries_held);
        }
    }
}

fn increments(keys: &[Bytes]) -> Vec<Commit> {
    keys.chunks(1).map(|key| on_all("incr", key, &[])).collect()
}

#[test]
fn a_query_that_writes_keep_overtaking_ends_and_delays_none() {
    let (answered, held) = query_beside(increments);
    assert!(numbers(&answered).is_some() && held == 0, "{answered:?}");
}

#[test]
fn it_ends_with_the_right_total_beside_transfers_that_always_lock_its_keys() {
    let (answered, _) = query_beside(|keys| {
        let transfer =
            |(from, to)| Commit::of(vec![step("decr", from, &[]), step("incr", to, &[])]);
        keys.iter().zip(keys.iter().cycle().skip(1)).map(transfer).collect()
    });
    assert_eq!(numbers(&answered).map(|all| all.iter().sum()), Some(0), "{answered:?}");
}

/// Bug 396. Each entry is slow, as a large one is, so a reader waits long for a locked key.
#[test]
fn queries_and_commits_all_end_where_some_overwrite_their_keys_and_others_raise_them() {
    for apply_millis in [2, 5, 10, 15, 20] {
        let mut shop = Shop::open_with(6, 6, hashed());
        let [first, second] = [0, 1].map(|cell| shop.keys_of(cell, 3));
        let keys = [&first[..2], &second[..2], &first[2..], &second[2..]].concat();
        shop.commit(on_all("set", &keys, &["0"])).unwrap();
        shop.servers.iter_mut().for_each(|it| it.apply_time = seconds(apply_millis) / 1000);
        let (end, mut clients) = (shop.now + seconds(10), [None; 50]);
        while shop.now < end {
            for (number, ticket) in clients.iter_mut().enumerate() {
                match ticket.map(|it| shop.finished.remove(&it)) {
                    Some(None) => continue,
                    Some(Some(Output::Answered(_, answered))) => {
                        let all = numbers(&answered)
                            .unwrap_or_else(|| panic!("a query failed at {apply_millis} ms"));
                        assert!(all[0] == all[3] && all[4] == all[5], "{all:?}");
                    }
                    Some(Some(Output::Committed(_, ended, _))) => drop(ended.unwrap()),
                    _ => {}
                }
                let (now, mut commit) =
                    (shop.now, on_all("set", &keys[..4], &[&number.to_string()]));
                if number % 6 == 0 {
                    commit.steps.extend(on_all("incr", &keys[4..], &[]).steps);
                }
                *ticket = Some(match number {
                    0..48 => shop.begin(commit),
                    _ => shop.router().read(now, keys.clone(), Want::Values).unwrap(),
                });
            }
            shop.step();
        }
    }
}

#[test]
fn writes_to_other_keys_cost_a_query_no_second_round() {
    let mut shop = Shop::open_with(9, 9, hashed());
    let others = Vec::from_iter((0..3).flat_map(|cell| shop.keys_of(cell, 2)));
    shop.commit(on_all("set", &others, &["0"])).unwrap();
    let mut keys = Vec::from_iter((0..20).map(crate::shop::key));
    keys.push("absent".into());
    shop.run(seconds(1));
    let before = shop.router().counters().queries_repeated;
    for pair in others.chunks(2) {
        shop.begin(on_all("incr", &pair[..1], &[]));
        shop.begin(on_all("del", &pair[1..], &[]));
        assert!(shop.query_keys(keys.clone(), Want::Values).dating.held_at_start());
    }
    assert_eq!(shop.router().counters().queries_repeated, before);
}

/// Runs a commit while queries lock a key of cell 0 without a gap. Each Decide takes longer than a lock bears with a share.
/// Each takes its rank so many locks `earlier`, as a slow query does.
fn commit_beside_locks(earlier: usize, commit: impl Fn(&[Bytes]) -> Commit) {
    let mut shop = Shop::open_with(6, 6, hashed());
    let keys = shop.spread_keys();
    let first = shop.begin(on_all("set", &keys[..1], &["0"]));
    shop.wait_until("it is sent", |shop| shop.network.iter().any(is_decide));
    let Some(Packet::Request(_, model)) = shop.network.iter().find(|it| is_decide(it)) else {
        unreachable!()
    };
    let model = model.clone();
    shop.end(first).unwrap();
    let (leader, mut ticket) = (shop.leader_of(CellId(0)).unwrap(), None);
    // Their router never writes, so it hears of ranks only by their replies.
    let (connection, mut clocks) = (ConnectionId(1 << 40), vec![0]);
    for query in 1.. {
        let rank = Rank { clock: clocks[(clocks.len() - 1).saturating_sub(earlier)], tie: query };
        let (locked, hold) = (vec![(keys[0].clone(), None)], seconds(1) / 10);
        let lock = CommitRequest::Lock { keys: locked, rank, hold, is_bare: true, is_shared: true };
        let body = RequestBody::Commit(lock.into());
        let (now, mut delayed) = (shop.now, Vec::new());
        shop.node(leader).handle_request(
            now,
            connection,
            Request { id: RequestId(query), body, ..model.clone() },
        );
        let ticket = *ticket.get_or_insert_with(|| shop.begin(commit(&keys)));
        while shop.now - now < seconds(1) / 20 {
            shop.step();
            for packet in &shop.network {
                if let Packet::Reply(to, reply) = packet
                    && let ReplyBody::Commit(reply) = &reply.body
                    && *to == connection
                {
                    clocks.push(reply.clock + 1);
                }
            }
            let at = shop.network.iter().position(is_decide);
            delayed.extend(at.and_then(|at| shop.network.remove(at)));
        }
        shop.network.extend(delayed);
        if shop.finished.contains_key(&ticket) {
            return drop(shop.end(ticket).expect("the locks kept it out"));
        }
    }
}

#[test]
fn locks_that_overlap_for_ever_keep_no_write_out() {
    commit_beside_locks(0, |keys| on_all("incr", &keys[..1], &[]));
}

#[test]
fn nor_do_they_cancel_a_commit_of_two_cells_again_and_again() {
    commit_beside_locks(0, |keys| on_all("incr", keys, &[]));
}

/// On crowded cores, queries that began together reach their locks seconds apart.
#[test]
fn nor_do_slow_queries_that_began_before_it() {
    commit_beside_locks(usize::MAX, |keys| on_all("incr", &keys[..1], &[]));
}

/// A query takes its rank two rounds before it locks, however long ago it began.
#[test]
fn a_commit_of_two_cells_outlasts_queries_whose_ranks_are_half_a_second_old() {
    commit_beside_locks(10, |keys| on_all("incr", keys, &[]));
}

/// What is left of bug 80. Only a query's deadline bounds those two rounds.
#[test]
#[should_panic(expected = "the locks kept it out")]
fn nor_do_they_keep_a_commit_of_two_cells_out() {
    commit_beside_locks(usize::MAX, |keys| on_all("incr", keys, &[]));
}

#[test]
fn two_queries_are_one_snapshot_only_if_each_had_heard_of_the_others_answers() {
    let mut shop = Shop::open_with(6, 6, hashed());
    let keys = shop.spread_keys();
    let mut read_after = |commit: Option<Commit>, key: &Bytes| {
        commit.map(|it| shop.commit(it).unwrap());
        shop.run(seconds(1));
        let answered = shop.query_keys(vec![key.clone()], Want::Values);
        assert!(answered.dating.held_at_start());
        answered.dating
    };
    let both = || Some(on_all("incr", &keys, &[]));
    let all =
        [read_after(both(), &keys[0]), read_after(both(), &keys[1]), read_after(None, &keys[0])];
    assert!(!Dating::is_one_snapshot(all[..2].iter()));
    assert!(Dating::is_one_snapshot(all[1..].iter()));
    assert_eq!(Dating::count_in_order(all.iter()), 3);
    assert_eq!(Dating::count_in_order(all.iter().rev()), 2, "as if the last had begun first");
}

#[test]
fn each_ask_of_a_medley_has_the_limit_on_work_to_itself() {
    let (mut shop, key) = (Shop::open_with(3, 3, hashed()), Bytes::from("list"));
    let elements = Vec::from_iter((0..50_000).map(|number| number.to_string()));
    let words = Vec::from_iter(elements.iter().map(String::as_str));
    shop.commit(Commit::of(vec![step("rpush", &key, &words)])).unwrap();
    let places = Vec::from_iter((49_980..50_000).chain([49_999, 49_980]));
    let asks = Vec::from_iter(places.iter().map(|&place| {
        let Action::Call(call) = step("lpos", &key, &[words[place]]).action else { unreachable!() };
        ask(call, || 0)
    }));
    let expected = places
        .iter()
        .map(|&place| Found::Replied { reply: Reply::count(place).encode(), exists: true });
    for is_medley in [false, true] {
        let (now, request) =
            (shop.now, QueryRequest::new(vec![key.clone(); asks.len()], Want::Values));
        let ticket = shop
            .router()
            .query(now, QueryRequest { is_medley, asks: asks.clone(), ..request })
            .unwrap();
        let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
        assert_eq!(expected.clone().eq(answered.found), is_medley);
    }
}
