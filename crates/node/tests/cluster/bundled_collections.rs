//! Copies of collections, and the reads of scripts and transactions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::Reply;
use huddle_router::{Answered, Found, Want};
use huddle_wire::ask::Ask;
use huddle_wire::{CellId, KeyHash, ServerId, Settings};

use crate::bundles::{LARGE, bundle, counts, open};
use crate::commits::{on_all, replies, step};
use crate::items::{ask_for, project, reply_of, set_clocks};
use crate::shop::{ITEMS, Shop, hashed, key};

/// Items that the shop doesn't stock.
const PAGE: Range<u32> = 1000..1040;
const HOLDER: u32 = LARGE - 1;
/// Longer than a new value takes to reach its holder.
const REFILLING: Duration = Duration::from_millis(50);

const MAKERS: [&str; 5] = [
    "hset name tea price 3",
    "sadd green black white",
    "rpush first second third",
    "zadd 1 low 2 middle 3 high",
    "set text",
];
const READS: [&str; 22] = [
    "get",
    "strlen",
    "getrange 1 2",
    "type",
    "exists",
    "pexpiretime",
    "hgetall",
    "hmget price lacking",
    "hlen",
    "hrandfield -5",
    "hscan 0 match p*",
    "smembers",
    "sismember black",
    "srandmember 2",
    "lrange 1 -1",
    "lpos second",
    "llen",
    "zrange 0 1 withscores",
    "zrangebyscore (1 +inf",
    "zscore high",
    "zrank middle",
    "zrange no number",
];

/// Runs a command, which is given without its key, on each of the items.
fn run(shop: &mut Shop, command: &str, items: impl Iterator<Item = u32>) {
    let (words, keys) = (Vec::from_iter(command.split(' ')), Vec::from_iter(items.map(key)));
    let replied = replies(shop.commit(on_all(words[0], &keys, &words[1..])));
    assert!(!replied.iter().any(|it| matches!(it, Reply::Error(_))), "{replied:?}");
}

fn read(shop: &mut Shop, asks: &[Ask]) -> Answered {
    let each = |item| asks.iter().map(move |ask| (key(item), ask.clone()));
    project(shop, Vec::from_iter(PAGE.flat_map(each)), Want::Values)
}

fn read_from_holder(shop: &mut Shop, asks: &[Ask]) -> Vec<Found> {
    let answered = read(shop, asks);
    assert_eq!(answered.servers, [ServerId(HOLDER)]);
    answered.found
}

fn bundled_hashes() -> Shop {
    let mut shop = open(LARGE, hashed());
    run(&mut shop, "hset price 3", PAGE);
    bundle(&mut shop, PAGE, HOLDER);
    read_from_holder(&mut shop, &[ask_for("hget price")]);
    shop
}

#[test]
fn a_holder_answers_every_command_on_every_type_as_the_owners_do() {
    let mut shop = open(LARGE, hashed());
    for (first, maker) in PAGE.zip(MAKERS) {
        run(&mut shop, maker, (first..PAGE.end).step_by(MAKERS.len()));
    }
    run(&mut shop, "expire 1000", PAGE.step_by(2));
    let mut asked = Vec::from(READS.map(|it| vec![ask_for(it)]));
    asked.push(asked.concat());
    let of_owners = Vec::from_iter(asked.iter().map(|asks| read(&mut shop, asks).found));
    bundle(&mut shop, PAGE, HOLDER);
    for (asks, of_owners) in asked.iter().zip(of_owners) {
        assert_eq!(read_from_holder(&mut shop, asks), of_owners, "{asks:?}");
    }
}

#[test]
fn every_change_to_a_copied_collection_is_seen_at_once() {
    let (mut shop, asks) = (bundled_hashes(), [ask_for("type"), ask_for("hget price")]);
    let wrong_type = || Reply::Error(huddle_commands::Error::WrongType);
    for (command, kind, price) in [
        ("hincrby price 1", "hash", Reply::bulk("4")),
        ("hdel price", "none", Reply::Null),
        ("set text", "string", wrong_type()),
        ("pexpire 1", "none", Reply::Null),
    ] {
        bundle(&mut shop, PAGE, HOLDER);
        run(&mut shop, command, PAGE);
        // The first read may find the copies revoked, and the second their new values.
        for pause in [Duration::from_millis(2), REFILLING] {
            shop.run(pause);
            for found in read(&mut shop, &asks).found.chunks(2) {
                assert_eq!(reply_of(&found[0]), Reply::status(kind), "after {command}");
                assert_eq!(reply_of(&found[1]), price, "after {command}");
            }
        }
    }
    assert!(counts(&shop, HOLDER).refilled > 0);
}

#[test]
fn a_collection_that_outgrows_its_copy_is_read_at_its_owner() {
    let mut shop = open(LARGE, hashed());
    run(&mut shop, "rpush first", PAGE);
    bundle(&mut shop, PAGE, HOLDER);
    assert!(counts(&shop, HOLDER).copies > 0);
    run(&mut shop, &format!("rpush{}", format!(" {}", "x".repeat(100)).repeat(300)), PAGE);
    shop.run(REFILLING);
    let answered = read(&mut shop, &[ask_for("llen")]);
    assert!(answered.found.iter().all(|it| reply_of(it) == Reply::Integer(301)));
    assert_eq!(counts(&shop, HOLDER).copies, 0);
}

fn owner(shop: &Shop, item: u32) -> CellId {
    shop.map().home(KeyHash::of(&key(item)))
}

/// An item of the page that the holder's cell doesn't own.
fn lent_item(shop: &Shop) -> u32 {
    { PAGE }.find(|&it| Some(owner(shop, it)) != shop.map().cell_of(ServerId(HOLDER))).unwrap()
}

/// Reads the page, with one more command on `item`. Gives the reply to that, and who was asked.
fn ask_beside_page(shop: &mut Shop, item: u32, command: &str) -> (Reply, Vec<ServerId>) {
    let mut asked = Vec::from_iter(PAGE.map(|item| (key(item), ask_for("hlen"))));
    asked.push((key(item), ask_for(command)));
    let answered = project(shop, asked, Want::Values);
    (reply_of(&answered.found[PAGE.len()]), answered.servers)
}

#[test]
fn only_a_leader_says_how_long_an_item_that_expires_has_to_live() {
    let mut shop = bundled_hashes();
    let lent = lent_item(&shop);
    let ask = |shop: &mut Shop| ask_beside_page(shop, lent, "ttl");
    assert_eq!(ask(&mut shop), (Reply::Integer(-1), vec![ServerId(HOLDER)]));
    run(&mut shop, "expire 100", lent..lent + 1);
    shop.run(REFILLING);
    let (life, servers) = ask(&mut shop);
    assert_eq!(life, Reply::Integer(100));
    assert!(servers.contains(&ServerId(shop.leader_of(owner(&shop, lent)).unwrap())));
}

#[test]
fn a_holder_whose_cell_is_behind_adds_nothing_to_a_time_to_live() {
    const LIFE_MILLIS: i64 = 60_000;
    for behind_millis in [200, 900] {
        let mut shop = bundled_hashes();
        let lent = lent_item(&shop);
        // The holder's cell is the last.
        set_clocks(&mut shop, 0..LARGE - 3, behind_millis);
        shop.run(Duration::from_secs(1));
        let began = shop.now;
        run(&mut shop, &format!("pexpire {LIFE_MILLIS}"), lent..lent + 1);
        let ended = shop.now;
        for _ in 0..20 {
            shop.run(REFILLING);
            assert_eq!(ask_beside_page(&mut shop, lent, "pexpiretime").1, [ServerId(HOLDER)]);
            // Times of day are rounded to milliseconds.
            let most = LIFE_MILLIS - (shop.now - ended).as_millis() as i64 + 1;
            let (life, _) = ask_beside_page(&mut shop, lent, "pttl");
            let least = LIFE_MILLIS - (shop.now - began).as_millis() as i64 - 1;
            let Reply::Integer(life) = life else { panic!("{life:?}") };
            assert!(life <= most, "a life was too long: {life} ms, of at most {most}");
            assert!(life >= least, "a life was too short: {life} ms, of at least {least}");
        }
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a life was too long")]
fn a_copy_that_counts_down_a_life_without_its_leader_is_caught() {
    planted::plant(Some(Bug::LendTimeToLive));
    a_holder_whose_cell_is_behind_adds_nothing_to_a_time_to_live();
}

#[test]
fn a_script_gets_from_a_holder_the_records_that_leaders_have() {
    let mut shop = bundled_hashes();
    let stored = |found: Vec<Found>| -> Vec<Option<Bytes>> {
        let stored = |it| if let Found::Record(seen) = it { seen.stored } else { None };
        found.into_iter().map(stored).collect()
    };
    let at_leaders = read(&mut shop, &[Ask::Record]);
    assert_eq!(at_leaders.fanout, LARGE / 3);
    let lent = stored(read_from_holder(&mut shop, &[Ask::Item]));
    assert!(lent.iter().all(Option::is_some) && lent == stored(at_leaders.found));
}

#[test]
fn servers_copy_a_hash_that_is_on_every_page() {
    let mut shop = open(LARGE, Settings::default());
    run(&mut shop, "hset price 3", PAGE);
    let price = |shop: &mut Shop, page: u32| {
        let others = (0..5).map(|place| (key((5 * page + place) % ITEMS.end), Ask::String));
        let asked = [(key(PAGE.start), ask_for("hget price"))].into_iter().chain(others);
        reply_of(&project(shop, asked.collect(), Want::Values).found[0])
    };
    let is_copied = |page| {
        assert_eq!(price(&mut shop, page), Reply::bulk("3"));
        let owner = shop.locate(PAGE.start..PAGE.start + 1)[0];
        let leader = shop.leader_of(owner).unwrap();
        !crate::bundles::holders_of(&mut shop, leader, PAGE.start).is_empty()
    };
    assert!((0..5000).any(is_copied), "it has no copy");
    run(&mut shop, "hset price 4", PAGE);
    assert_eq!(price(&mut shop, 0), Reply::bulk("4"));
}

fn gathers_by_moves(read_page: impl Fn(&mut Shop)) {
    let mut shop = open(LARGE, Settings::default());
    run(&mut shop, "hset price 3", PAGE);
    let is_gathered = |_| {
        for _ in 0..10 {
            read_page(&mut shop);
            shop.run(REFILLING);
        }
        BTreeSet::from_iter(shop.locate(PAGE)).len() == 1
    };
    assert!((0..40).any(is_gathered));
}

#[test]
fn records_that_a_script_reads_at_leaders_are_gathered() {
    gathers_by_moves(|shop| _ = read(shop, &[Ask::Record]));
}

#[test]
fn so_are_the_keys_that_a_transaction_reads_beside_a_write() {
    gathers_by_moves(|shop| {
        let mut commit = on_all("hget", &Vec::from_iter(PAGE.map(key)), &["price"]);
        commit.steps.push(step("incr", &"views".into(), &[]));
        assert_eq!(replies(shop.commit(commit))[..PAGE.len()], vec![Reply::bulk("3"); PAGE.len()]);
    });
}

/// Each of 169 hashes is on three pages, and no two pages share more than one. No moves could gather those.
#[test]
fn hashes_that_are_each_on_three_pages_come_to_be_read_in_one_visit() {
    const SIDE: u32 = 13;
    let mut shop = open(LARGE, Settings::default());
    run(&mut shop, "hset price 3", PAGE.start..PAGE.start + SIDE * SIDE);
    let mut read_page = |page: u32| {
        let item = |x| PAGE.start + x * SIDE + (page + page / SIDE * x) % SIDE;
        let asked = (0..SIDE).map(|x| (key(item(x)), ask_for("hget price")));
        let answered = project(&mut shop, asked.collect(), Want::Values);
        assert!(answered.found.iter().all(|it| reply_of(it) == Reply::bulk("3")));
        shop.run(Duration::from_millis(5));
        answered.fanout as f32
    };
    let mean = |_| (0..3 * SIDE).map(&mut read_page).sum::<f32>() / (3 * SIDE) as f32;
    assert!((0..100).map(mean).any(|fanout| fanout <= 1.2));
}
