//! Some times of day in a cell are wrong. Keys still expire when they should, or else their commands wait.

use std::time::Duration;

use huddle_base::WallClock;
use huddle_commands::Reply;
use huddle_router::{Options, Output, Reads, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;

use crate::commits::{on_all, replies, step};
use crate::harness::Packet;
use crate::items::{CARTS, HOUR_MILLIS, count_present, run_all, set_clocks, set_for};
use crate::seconds;
use crate::shop::{Shop, key};

const LIFE_MILLIS: i64 = 20_000;

/// Gives the carts a life, and says whether they last through most of it, and not beyond.
fn lives_are_right(shop: &mut Shop, meanwhile: impl FnOnce(&mut Shop)) -> bool {
    let start = shop.now;
    run_all(shop, CARTS.map(|cart| set_for(key(cart), "tea", LIFE_MILLIS)).collect());
    let end = shop.now;
    meanwhile(shop);
    let life = Duration::from_millis(LIFE_MILLIS as u64);
    let left = start + life - shop.now;
    shop.run(left - Duration::from_millis(500));
    let have_lasted = count_present(shop, CARTS) == CARTS.len();
    let left = end + life - shop.now;
    shop.run(left + Duration::from_millis(100));
    have_lasted && count_present(shop, CARTS) == 0
}

fn leader(shop: &Shop) -> u32 {
    shop.leader_of(CellId(0)).unwrap()
}

#[test]
fn the_leaders_clock_is_overruled_whenever_it_goes_wrong_and_the_status_shows_that() {
    for error in [2 * HOUR_MILLIS, -2 * HOUR_MILLIS, 3000] {
        let mut shop = Shop::open(3, 3);
        let wrong = leader(&shop);
        assert!(lives_are_right(&mut shop, |shop| set_clocks(shop, [wrong], error)));
        let now = shop.now;
        let mut skew = |server| shop.node(server).status(now).cell.unwrap().clock_skew_millis;
        assert!((skew(wrong) - error).abs() < 50 && skew((wrong + 1) % 3) == 0);
        // These lives begin under the wrong clock, and end under another leader.
        assert!(lives_are_right(&mut shop, |shop| shop.kill(wrong)));
    }
}

#[test]
fn with_the_third_server_dead_the_clock_that_has_stepped_is_the_wrong_one() {
    for error in [2 * HOUR_MILLIS, -2 * HOUR_MILLIS] {
        let mut shop = Shop::open(3, 3);
        let wrong = leader(&shop);
        shop.kill((wrong + 1) % 3);
        shop.run(Duration::from_secs(10));
        assert!(lives_are_right(&mut shop, |shop| set_clocks(shop, [wrong], error)));
        assert!(lives_are_right(&mut shop, |_| {}));
    }
}

#[test]
fn no_life_is_cut_short_when_clocks_that_were_set_back_near_an_old_expiry_again() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 4000);
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 1)).collect());
    shop.run(Duration::from_millis(200));
    assert_eq!(count_present(&mut shop, CARTS), 0);
    set_clocks(&mut shop, 0..3, 0);
    shop.run(Duration::from_millis(2400));
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 1200)).collect());
    shop.run(Duration::from_millis(700));
    let taken = shop.commit(on_all("set", &[key(CARTS.start)], &["milk", "nx"]));
    assert_eq!(replies(taken), [Reply::Null]);
}

#[test]
fn a_reading_thread_leaves_reads_to_the_node_once_the_time_of_day_has_been_set() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 0);
    shop.run(Duration::from_secs(1));
    let (now, keys) = (shop.now, vec![key(0)]);
    shop.router().read(now, keys, Want::Values).unwrap();
    shop.router().advance(now);
    let mut outputs = std::iter::from_fn(|| shop.router().poll_output());
    let Some(Output::Request(server, request)) =
        outputs.find(|it| matches!(it, Output::Request(..)))
    else {
        panic!("nothing was sent")
    };
    let reader = shop.node(server.0).reader().unwrap();
    assert!(reader.is_for(&request, WallClock { offset_micros: 1000 }));
    assert!(!reader.is_for(&request, WallClock { offset_micros: 500_000 }));
}

fn true_millis(shop: &Shop) -> i64 {
    shop.now.micros as i64 / 1000
}

fn is_time_from(packet: &Packet, server: u32) -> bool {
    matches!(packet, Packet::Peer { from, message: PeerMessage::TimeOfDay(_), .. } if from.0 == server)
}

fn take_lock(shop: &mut Shop) -> bool {
    replies(shop.commit(on_all("set", &["lock".into()], &["mine", "nx"]))) != [Reply::Null]
}

/// Takes a lock for so long, and returns its end.
fn hold_lock(shop: &mut Shop, millis: i64) -> i64 {
    let end = true_millis(shop) + millis;
    shop.commit(on_all("set", &["lock".into()], &["theirs", "pxat", &end.to_string()])).unwrap();
    end
}

#[test]
fn two_restarted_servers_that_disagree_set_no_time_to_live_until_the_third_has_answered() {
    for (slow, late) in [(0, 1), (1, 2), (2, 0)] {
        let mut shop = Shop::open(3, 3);
        shop.kill_cell(0);
        shop.loses = Box::new(move |packet| is_time_from(packet, late));
        (0..3).for_each(|server| shop.start(server));
        set_clocks(&mut shop, [slow], -24 * HOUR_MILLIS);
        shop.wait_until_ready();
        shop.write(0..10);
        let keys = ["session".into()];
        let ticket = shop.begin(on_all("set", &keys, &["cart", "ex", "3600"]));
        shop.run(seconds(1));
        shop.loses = Box::new(|_| false);
        shop.end(ticket).unwrap();
        shop.run(seconds(3));
        let life = replies(shop.commit(on_all("ttl", &keys, &[])));
        assert!(matches!(life[0], Reply::Integer(3595..3600)), "{life:?}");
    }
}

#[test]
fn a_late_answer_doesnt_side_with_a_fast_clock() {
    for error in [HOUR_MILLIS, 1500] {
        let mut shop = Shop::open(3, 3);
        let wrong = leader(&shop);
        set_clocks(&mut shop, [wrong], error);
        shop.run(seconds(3));
        let is_answer = |packet: &Packet| {
            is_time_from(packet, (wrong + 1) % 3)
                && matches!(packet, Packet::Peer { to, .. } if to.0 == wrong)
        };
        shop.wait_until("a follower answers", |it| it.network.iter().any(is_answer));
        let at = shop.network.iter().position(is_answer).unwrap();
        let Some(Packet::Peer { from, to, message: PeerMessage::TimeOfDay(answer) }) =
            shop.network.remove(at)
        else {
            unreachable!()
        };
        let end = hold_lock(&mut shop, 3000);
        shop.run(Duration::from_millis(1800));
        // The follower gets the question only now, as after a pause.
        let message = PeerMessage::AskTimeOfDay { asked_at: answer.asked_at };
        shop.network.push_back(Packet::Peer { from: to, to: from, message });
        while !take_lock(&mut shop) {}
        let late_millis = true_millis(&shop) - end;
        assert!((-25..100).contains(&late_millis), "it was free {late_millis} ms after its end");
    }
}

#[test]
fn nor_does_one_that_is_only_a_little_late() {
    [150, 100, 60].into_iter().for_each(answer_late_beside_a_clock_that_is_fast_by);
}

fn answer_late_beside_a_clock_that_is_fast_by(millis: u64) {
    let mut shop = Shop::open(3, 3);
    let wrong = leader(&shop);
    let is_question = move |packet: &Packet| matches!(packet, Packet::Peer { from, message: PeerMessage::AskTimeOfDay { .. }, .. } if from.0 == wrong);
    shop.loses = Box::new(is_question);
    shop.run(seconds(10));
    let message = PeerMessage::AskTimeOfDay { asked_at: shop.now + seconds(1) / 100 };
    set_clocks(&mut shop, [wrong], millis as i64);
    shop.run(Duration::from_millis(millis + 20));
    let [from, to] = [wrong, (wrong + 1) % 3].map(huddle_wire::ServerId);
    let (now, sender) = (shop.now, shop.node(from.0).as_sender());
    shop.node(to.0).handle_peer(now, sender, message);
    let end = hold_lock(&mut shop, 1000);
    while !take_lock(&mut shop) {}
    assert!(true_millis(&shop) > end - 20, "it was free early");
}

#[test]
fn beside_a_dead_server_a_drifting_clock_ends_no_life_early() {
    for drifts in [1, 0] {
        let mut shop = Shop::open(3, 3);
        let leader = leader(&shop);
        shop.kill((leader + 2) % 3);
        let end = hold_lock(&mut shop, 60_000);
        shop.run(seconds(9));
        let mut ahead_millis = 0;
        while !take_lock(&mut shop) {
            shop.run(seconds(1) / 5);
            ahead_millis += 3;
            set_clocks(&mut shop, [(leader + drifts) % 3], ahead_millis);
        }
        let late_millis = true_millis(&shop) - end;
        assert!((0..1000).contains(&late_millis), "it was free {late_millis} ms after its end");

        // A time to live still runs from an instant of its command.
        let (keys, start) = (["session".into()], true_millis(&shop));
        shop.commit(on_all("set", &keys, &["cart", "px", "9000"])).unwrap();
        let right = start + 9000..=true_millis(&shop) + 9000;
        let expiry = replies(shop.commit(on_all("pexpiretime", &keys, &[])));
        assert!(matches!(expiry[0], Reply::Integer(at) if right.contains(&at)), "{expiry:?}");
    }
}

#[test]
fn nor_does_a_monotonic_clock_that_runs_slow() {
    let mut shop = Shop::open(3, 3);
    let (slow, start) = (leader(&shop), shop.now);
    for _ in 0..20 {
        let end = true_millis(&shop) + 300;
        shop.commit(on_all("set", &["lock".into()], &["theirs", "px", "300"])).unwrap();
        while !take_lock(&mut shop) {
            let lag = (shop.now - start) / 52;
            shop.servers[slow as usize].clock_lag = lag;
            shop.node(slow).set_wall_clock(WallClock { offset_micros: lag.as_micros() as i64 });
        }
        assert!(true_millis(&shop) >= end, "it was free early");
    }
}

#[test]
fn two_clocks_that_leap_dont_overrule_the_third() {
    for (right_seat, error, gap) in [(0, 2, 0), (0, 2, 5), (1, 2, 0), (0, -2, 0)] {
        let mut shop = Shop::open(3, 3);
        set_clocks(&mut shop, 0..3, 24 * HOUR_MILLIS);
        let wrong = [1, 2].map(|seat| (leader(&shop) + right_seat + seat) % 3);
        let keys = ["session".into()];
        shop.commit(on_all("set", &keys, &["cart", "ex", "3600"])).unwrap();
        for server in wrong {
            set_clocks(&mut shop, [server], (24 + error) * HOUR_MILLIS);
            shop.run(seconds(gap));
        }
        shop.trade_for(seconds(10));
        assert_ne!(shop.values(&keys), ["-"]);
        let renewed = shop.commit(on_all("expire", &keys, &["3600"]));
        assert!(matches!(renewed, Err(Uncommitted::Unreachable { .. })), "{renewed:?}");
        set_clocks(&mut shop, wrong, 24 * HOUR_MILLIS);
        assert_eq!(shop.values(&keys), ["cart"]);
    }
}

#[test]
fn nor_do_they_once_that_one_is_silent() {
    let mut shop = Shop::open(3, 3);
    let right = leader(&shop);
    let wrong = [1, 2].map(|seat| (right + seat) % 3);
    hold_lock(&mut shop, HOUR_MILLIS);
    set_clocks(&mut shop, wrong, 2 * HOUR_MILLIS);
    shop.run(seconds(1));
    shop.kill(right);
    shop.run(seconds(20));
    set_clocks(&mut shop, wrong, 0);
    assert_eq!(shop.values(&["lock".into()]), ["theirs"]);
}

#[test]
fn commits_on_a_busy_key_that_soon_expires_take_no_locks() {
    let mut shop = Shop::open(3, 3);
    hold_lock(&mut shop, 1000);
    shop.loses = Box::new(crate::commits::is_settle);
    shop.commit(on_all("append", &["lock".into(), key(0)], &["more"])).unwrap();
    assert_eq!(shop.commit_counts().0, 0);
}

/// Two clocks of the only cell have leapt by so much, after a session was given an hour to live.
fn in_doubt(millis: i64) -> Shop {
    let mut shop = Shop::open(3, 3);
    shop.commit(on_all("set", &["session".into()], &["cart", "ex", "3600"])).unwrap();
    set_clocks(&mut shop, 1..3, millis);
    shop.run(seconds(3));
    shop
}

#[test]
fn in_a_short_doubt_times_to_live_are_set_side_by_side() {
    let mut shop = in_doubt(600);
    let (start, total) = (true_millis(&shop), "total".into());
    let log_in = |user| {
        Commit::of(vec![step("set", &key(user), &["1", "px", "9000"]), step("incr", &total, &[])])
    };
    let tickets = Vec::from_iter((0..20).map(|user| shop.begin(log_in(user))));
    shop.commit(Commit::of(vec![step("incr", &total, &[])])).unwrap();
    assert!(true_millis(&shop) < start + 100, "a key without an expiry waited");
    tickets.into_iter().for_each(|ticket| _ = shop.end(ticket).unwrap());
    let right = start + 600 + 9000 - 20..=true_millis(&shop) + 9000 + 20;
    let expiry = replies(shop.commit(on_all("pexpiretime", &[key(0)], &[])));
    assert!(matches!(expiry[0], Reply::Integer(at) if right.contains(&at)), "{expiry:?}");
}

#[test]
fn commits_that_wait_for_a_key_to_expire_in_it_yield_their_other_keys() {
    let mut shop = in_doubt(600);
    let incr = step("incr", &"total".into(), &[]);
    let throttled = vec![step("set", &"throttle".into(), &["1", "nx", "px", "10"]), incr.clone()];
    let tickets = [(); 20].map(|()| shop.begin(Commit::of(throttled.clone())));
    for _ in 0..5 {
        shop.run(seconds(1) / 5);
        let start = shop.now;
        shop.commit(Commit::of(vec![incr.clone()])).unwrap();
        assert!(shop.now - start < seconds(1) / 3, "a key without an expiry waited");
    }
    assert!(tickets.into_iter().filter(|&it| shop.end(it).is_ok()).count() > 1);
}

#[test]
fn a_cell_in_a_long_doubt_lends_its_plain_keys_to_a_commit_that_sets_a_life_elsewhere() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let [_, wrong @ ..] = shop.map().cell(CellId(0)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(&mut shop, wrong, HOUR_MILLIS);
    shop.run(seconds(3));
    let steps = vec![step("incr", &keys[0], &[]), step("set", &keys[1], &["1", "ex", "60"])];
    shop.commit(Commit::of(steps)).unwrap();
    assert_eq!(replies(shop.commit(on_all("ttl", &keys[1..], &[]))), [Reply::Integer(60)]);
}

#[test]
fn so_they_do_to_readers() {
    let (mut shop, keys) = (in_doubt(600), ["throttle", "total"].map(Into::into));
    shop.commit(on_all("set", &keys[..1], &["1", "px", "500"])).unwrap();
    shop.begin(on_all("incr", &keys, &[]));
    shop.run(seconds(1) / 10);
    let start = shop.now;
    shop.values(&keys[1..]);
    assert!(shop.now - start < seconds(1) / 3, "a key without an expiry waited");
}

#[test]
fn in_a_long_one_a_query_fails_only_for_the_keys_that_it_concerns() {
    let mut shop = in_doubt(2 * HOUR_MILLIS);
    let keys = ["order", "session", "missing"].map(Into::into);
    shop.commit(on_all("set", &keys[..1], &["tea"])).unwrap();
    assert_eq!(shop.values(&keys), ["tea", "?", "-"]);
}

#[test]
fn just_after_a_small_step_back_a_write_gets_the_life_that_it_asks_for() {
    for is_relative in [false, true] {
        let mut shop = Shop::open(3, 3);
        set_clocks(&mut shop, 0..3, 900);
        shop.run(seconds(1));
        shop.write(0..1);
        set_clocks(&mut shop, 0..3, 0);
        let (keys, end) = (["lock".into()], true_millis(&shop) + 300);
        let life = if is_relative { ["px", "300"] } else { ["pxat", &end.to_string()] };
        shop.commit(on_all("set", &keys, &["mine", life[0], life[1]])).unwrap();
        let is_over = !is_relative && true_millis(&shop) >= end;
        assert!(is_over || shop.values(&keys) == ["mine"]);
        shop.run(Duration::from_millis(300));
        assert_eq!(shop.values(&keys), ["-"]);
    }
}

#[test]
fn so_it_does_if_the_leaders_clock_was_set_back_first() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 900);
    shop.run(seconds(3));
    let first = leader(&shop);
    for servers in [first..first + 1, 0..3] {
        set_clocks(&mut shop, servers, 0);
        shop.run(seconds(1) / 10);
    }
    let end = hold_lock(&mut shop, 400);
    assert!(shop.values(&["lock".into()]) == ["theirs"] || true_millis(&shop) >= end);
}

fn with_frozen_leader() -> Shop {
    freeze_leader(Shop::open(3, 3))
}

/// Takes a lock for 100 ms, and freezes the leader with both its clocks for twice that.
fn freeze_leader(mut shop: Shop) -> Shop {
    let frozen = leader(&shop);
    shop.wait_until("it has the time", |it| it.network.iter().any(|it| is_time_from(it, frozen)));
    hold_lock(&mut shop, 100);
    let node = shop.servers[frozen as usize].node.take();
    shop.run(seconds(1) / 5);
    let server = &mut shop.servers[frozen as usize];
    (server.node, server.clock_lag) = (node, seconds(1) / 5);
    shop
}

#[test]
fn a_leader_that_was_frozen_with_its_time_of_day_returns_no_expired_key() {
    assert_eq!(with_frozen_leader().values(&["lock".into()]), ["-"]);
}

#[test]
fn nor_does_it_if_it_is_asked_first_and_hears_no_peer_or_no_clock() {
    for hears_peers in [false, true] {
        let mut shop = Shop::open(3, 3);
        shop.restart_router(Options { reads: Reads::Leader, ..Options::default() });
        shop.read(CARTS);
        let mut shop = freeze_leader(shop);
        let frozen = leader(&shop);
        shop.loses = Box::new(move |packet| match packet {
            Packet::Peer { to, message, .. } if to.0 == frozen => {
                !hears_peers || matches!(message, PeerMessage::TimeOfDay(_))
            }
            _ => false,
        });
        assert_ne!(shop.values(&["lock".into()]), ["theirs"]);
    }
}

#[test]
fn nor_does_it_renew_one() {
    let kept = with_frozen_leader().commit(on_all("persist", &["lock".into()], &[]));
    assert_eq!(replies(kept), [Reply::Integer(0)]);
}

#[test]
fn nor_does_it_cut_a_new_life_short() {
    let (mut shop, keys) = (with_frozen_leader(), ["session".into()]);
    shop.commit(on_all("set", &keys, &["cart", "px", "3000"])).unwrap();
    shop.run(Duration::from_millis(2900));
    assert_eq!(shop.values(&keys), ["cart"], "it was cut short");
}

/// Gives a key of the first cell an hour to live, and expects it back once all clocks are right again.
fn outlives(servers: u32, seated: u32, trouble: impl FnOnce(&mut Shop, [u32; 3])) {
    let mut shop = Shop::open(servers, seated);
    let keys = shop.keys_of(0, 1);
    shop.commit(on_all("set", &keys, &["cart", "ex", "3600"])).unwrap();
    let seats = shop.map().cell(CellId(0)).unwrap().seats.servers.map(|it| it.0);
    trouble(&mut shop, seats);
    shop.run(seconds(10));
    shop.write(0..10);
    for server in seats {
        if shop.servers[server as usize].node.is_none() {
            shop.start(server);
        }
    }
    set_clocks(&mut shop, seats, 0);
    assert_eq!(shop.values(&keys), ["cart"], "it went early");
}

fn restart_fast(shop: &mut Shop, servers: &[u32]) {
    servers.iter().for_each(|&server| shop.kill(server));
    servers.iter().for_each(|&server| shop.start(server));
    set_clocks(shop, servers.iter().copied(), 2 * HOUR_MILLIS);
}

#[test]
fn two_leapt_clocks_dont_win_by_stepping_again_while_the_third_is_silent() {
    outlives(3, 3, |shop, [right, wrong @ ..]| {
        set_clocks(shop, wrong, 2 * HOUR_MILLIS);
        shop.run(seconds(3));
        shop.kill(right);
        shop.run(seconds(2));
        set_clocks(shop, wrong, 2 * HOUR_MILLIS + 100);
    });
}

#[test]
fn nor_by_a_restart_of_their_cell() {
    outlives(3, 3, |shop, seats @ [right, wrong @ ..]| {
        set_clocks(shop, wrong, 2 * HOUR_MILLIS);
        shop.run(seconds(3));
        restart_fast(shop, &seats);
        set_clocks(shop, [right], 0);
    });
}

#[test]
fn nor_by_leaping_long_after_the_third_has_died() {
    outlives(3, 3, |shop, [right, wrong @ ..]| {
        shop.kill(right);
        shop.run(seconds(20));
        set_clocks(shop, wrong, 2 * HOUR_MILLIS);
    });
}

#[test]
fn but_they_do_if_another_cells_clocks_leap_with_them() {
    let mut shop = Shop::open(6, 6);
    let (dead, keys) = (leader(&shop), shop.spread_keys());
    shop.kill(dead);
    set_clocks(&mut shop, (0..6).filter(|&it| it != dead), HOUR_MILLIS);
    shop.run(seconds(5));
    shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
}

#[test]
fn spares_that_were_stopped_dont_keep_all_other_clocks_from_being_set() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(5));
    (3..6).for_each(|spare| shop.kill(spare));
    set_clocks(&mut shop, 0..3, HOUR_MILLIS);
    shop.run(seconds(8));
    shop.commit(on_all("set", &["session".into()], &["cart", "ex", "60"])).unwrap();
}

#[test]
fn a_server_that_compares_no_clocks_keeps_no_transaction_waiting_once_the_others_are_set_back() {
    for is_replaced in [true, false] {
        let mut shop = Shop::open(7, 6);
        let [lone, peers @ ..] = shop.map().cell(CellId(1)).unwrap().seats.servers;
        set_clocks(&mut shop, 0..7, HOUR_MILLIS);
        shop.run(seconds(3));
        if is_replaced {
            shop.order(Order::Replace(lone)).unwrap();
        } else {
            peers.into_iter().for_each(|it| shop.kill(it.0));
        }
        shop.run(seconds(20));
        let others = Vec::from_iter(shop.nodes().map(|it| it.0).filter(|&it| it != lone.0));
        set_clocks(&mut shop, others, 0);
        shop.run(seconds(10));
        let keys = shop.keys_of(0, 2);
        shop.commit(on_all("set", &keys, &["1", "ex", "60"])).unwrap();
        shop.commit(on_all("incr", &keys, &[])).unwrap();
    }
}

#[test]
fn clocks_that_were_fast_from_the_start_dont_overrule_another_cells_or_the_spares() {
    for (servers, seated, fast) in [(6, 6, 2), (6, 6, 3), (5, 3, 2)] {
        outlives(servers, seated, |shop, seats| {
            restart_fast(shop, &seats);
            set_clocks(shop, seats[fast..].iter().copied(), 0);
        });
    }
}

#[test]
fn nor_do_they_by_booting_first() {
    outlives(6, 6, |shop, seats| {
        let others = shop.kill_cell(1);
        restart_fast(shop, &seats);
        shop.run(seconds(10));
        others.into_iter().for_each(|server| shop.start(server));
    });
}

#[test]
fn a_cell_whose_clocks_all_leap_deletes_nothing_and_troubles_no_other() {
    outlives(6, 6, |shop, seats| {
        set_clocks(shop, seats, 2 * HOUR_MILLIS);
        shop.run(seconds(5));
        let keys = shop.keys_of(1, 1);
        shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
    });
}

#[test]
fn two_clocks_that_drift_together_dont_overrule_another_cells() {
    let mut shop = Shop::open(6, 6);
    let (keys, start) = (shop.keys_of(0, 1), shop.now);
    let [_, wrong @ ..] = shop.map().cell(CellId(0)).unwrap().seats.servers.map(|it| it.0);
    shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
    while shop.values(&keys) != ["-"] {
        shop.run(seconds(1) / 5);
        let ahead_millis = (shop.now - start).as_millis() as i64 / 100;
        set_clocks(&mut shop, wrong, ahead_millis);
    }
    assert!(shop.now - start >= seconds(60), "it went early");
}

/// What is left of bug 258: all is just as if two hours had passed, and the third clock were slow.
/// Outside the promises: it breaks assumption 5 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it went early")]
fn nothing_goes_early_if_most_clocks_of_the_cluster_were_fast_from_the_start() {
    outlives(3, 3, |shop, seats| {
        restart_fast(shop, &seats);
        set_clocks(shop, [seats[0]], 0);
    });
}
