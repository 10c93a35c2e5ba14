//! Items that are read together move together, unless placement is off.

use huddle_wire::Placement;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::support::{TestCluster, fetch, fill, keys, succeeds, wait_until};

/// Reads random parts of each set, and returns the mean fan-out.
fn read_sets(redis: &mut redis::Connection, sets: &[Vec<String>], random: &mut SmallRng) -> f64 {
    let fanouts = sets
        .iter()
        .cycle()
        .take(50)
        .map(|set| fetch(redis, &set.choose_multiple(random, 70).cloned().collect::<Vec<_>>()));
    f64::from(fanouts.sum::<u32>()) / 50.0
}

fn filled_sets(redis: &mut redis::Connection) -> Vec<Vec<String>> {
    let sets: Vec<_> = (0..5).map(|set| keys(&format!("set-{set}"), 100)).collect();
    sets.iter().for_each(|set| fill(redis, set));
    sets
}

#[test]
fn sets_that_are_read_together_gather() {
    let cluster = TestCluster::start_with_moves_alone(12);
    let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(1));
    let sets = filled_sets(&mut redis);
    assert!(fetch(&mut redis, &sets[0]) >= 4, "hashing spreads a set over every cell");

    wait_until("the sets have gathered", || read_sets(&mut redis, &sets, &mut random) <= 1.2);
    wait_until("status counts the moves", || cluster.status()["moves"].as_u64() >= Some(300));
}

#[test]
fn under_hash_placement_items_move_only_when_told() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.settings.placement = Some(Placement::Hash);
    });
    let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(1));
    let sets = filled_sets(&mut redis);
    for _ in 0..20 {
        assert!(read_sets(&mut redis, &sets, &mut random) >= 2.0);
    }
    assert_eq!(cluster.status()["moves"], 0);

    wait_until("the set is in cell 1", || {
        redis::cmd("HUDDLE.MOVE").arg(1).arg(&sets[0]).query::<u32>(&mut redis).unwrap();
        let cells: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&sets[0]).query(&mut redis).unwrap();
        cells == [1; 100]
    });
    wait_until("one server answers for it", || fetch(&mut redis, &sets[0]) == 1);
}

#[test]
#[ignore = "long"]
fn the_cluster_measures_its_price_and_says_what_it_saved() {
    let cluster = TestCluster::start(12);
    let sets = &filled_sets(&mut cluster.redis());
    // A measurement takes over 300 visits a second, which one client doesn't make on a busy machine.
    let mut readers =
        Vec::from_iter((1..=16).map(|seed| (cluster.redis(), SmallRng::seed_from_u64(seed))));
    wait_until("the price is measured, and moves have paid for themselves", || {
        std::thread::scope(|scope| {
            for (redis, random) in &mut readers {
                scope.spawn(|| (0..2).for_each(|_| _ = read_sets(redis, sets, random)));
            }
        });
        let status = cluster.status();
        status["measured_costs"].is_object()
            && status["visits"]["spent_on_moves"].as_f64() > Some(0.0)
            && status["visits"]["net_saved"].as_f64() > Some(0.0)
    });
    let status = cluster.status();
    assert_eq!(status["move_price"], status["measured_costs"]["price_visits"]);
    // The price may rest on other servers' samples. A cell's own show only with its next report.
    wait_until("every cell shows how busy it is", || {
        let cells = cluster.status()["cells"].take();
        cells.as_array().unwrap().iter().all(|cell| cell["utilization"].as_f64() > Some(0.0))
    });
}

#[test]
fn an_operator_can_fix_the_price_and_free_it_again() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.settings.move_price = "7.5".parse().ok();
    });
    fill(&mut cluster.redis(), &["key".to_owned()]);
    assert_eq!(cluster.status()["move_price"], 7.5);
    let explained = || succeeds(cluster.command("explain key"));
    wait_until("the cell buys at it", || explained().contains("price of a move: 7.50 visits"));

    assert!(!cluster.command("admin move-price 0").status.success());
    succeeds(cluster.command("admin move-price auto"));
    wait_until("status shows it", || cluster.status()["move_price_setting"] == "auto");
}

#[test]
#[ignore = "long"]
fn the_status_says_when_the_budget_holds_the_gain_back_and_its_command_helps() {
    let cluster = TestCluster::start(12);
    assert_eq!(cluster.status()["move_budget"], 90_000);
    succeeds(cluster.command("admin move-budget 8"));
    let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(1));
    let sets = filled_sets(&mut redis);
    wait_until("the budget is named", || {
        read_sets(&mut redis, &sets, &mut random);
        let status = cluster.status_text();
        status.contains("by the budget") && status.contains("huddle admin move-budget auto")
    });

    succeeds(cluster.command("admin move-budget auto"));
    wait_until("the sets have gathered", || read_sets(&mut redis, &sets, &mut random) <= 1.2);
    assert_eq!(cluster.status()["held_back"], serde_json::json!([]));
}

#[test]
#[ignore = "long"]
fn the_status_says_which_memory_holds_the_gain_back() {
    let cluster = TestCluster::start_with(24, |options, _| {
        options.settings.evidence_bytes = Some(4096);
        options.server_args.push("--bundle-memory=20KiB".into());
        options.gateway_args.push("--sign-bytes=1KiB".into());
    });
    let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(1));
    let items = keys("item", 4000);
    fill(&mut redis, &items);
    let sets = Vec::from_iter(
        (0..200).map(|_| Vec::from_iter(items.choose_multiple(&mut random, 40).cloned())),
    );
    let mut wait_for = |named: &[&str], unnamed: &str| {
        wait_until(&format!("{named:?} are named"), || {
            (0..100).for_each(|_| _ = fetch(&mut redis, sets.choose(&mut random).unwrap()));
            let status = cluster.status_text();
            named.iter().all(|it| status.contains(it)) && !status.contains(unnamed)
        })
    };
    wait_for(&["huddle admin evidence-bytes 64MiB"], "by the budget");
    succeeds(cluster.command("admin evidence-bytes 64MiB"));
    assert_eq!(cluster.status()["evidence_bytes"], 64 << 20);
    wait_for(&["by the memory for bundles", "by the memory for signs"], "for evidence");
}

#[test]
fn the_status_says_when_the_capacity_holds_the_gain_back() {
    let cluster =
        TestCluster::start_with(6, |options, _| options.settings.capacity = Some(1 << 20));
    let (mut redis, keys) = (cluster.redis(), keys("item", 170));
    for key in &keys {
        redis::cmd("SET").arg(key).arg(vec![0_u8; 10_000]).exec(&mut redis).unwrap();
    }
    wait_until("the capacity is named", || {
        redis::cmd("MGET").arg(&keys).exec(&mut redis).unwrap();
        cluster.status()["held_back"][0]["command"] == "huddle admin capacity 2MiB"
    });
}

#[test]
#[ignore = "long"]
fn pages_that_a_shared_connection_merges_do_not_all_end_on_one_cell() {
    let cluster = TestCluster::start(12);
    let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(1));
    let pages: Vec<_> = (0..100).map(|page| keys(&format!("page-{page}"), 15)).collect();
    fill(&mut redis, &pages.concat());
    let mut read = || {
        for _ in 0..50 {
            let merged: Vec<_> =
                pages.choose_multiple(&mut random, 14).flatten().cloned().collect();
            fetch(&mut redis, &merged);
        }
        let status = cluster.status();
        let cells = status["cells"].as_array().unwrap().iter();
        cells.map(|cell| cell["items"].as_u64().unwrap()).max().unwrap()
    };
    let most_copies = || {
        let status = cluster.status();
        let servers = status["servers"].as_array().unwrap().iter();
        servers.filter_map(|server| server["bundles"]["copies"].as_u64()).max().unwrap_or(0)
    };
    wait_until("a server has gathered over 600, by moves or copies", || {
        read() + most_copies() > 600
    });
    assert!((0..40).all(|_| read() <= 750));
}

/// Bug 101. Each set has most of its keys in the first cell, which without a bound would get 896 of the 1,500.
#[test]
#[ignore = "long"]
fn a_cell_that_all_sets_are_drawn_to_gathers_less_than_twice_its_share() {
    let cluster = TestCluster::start_with(12, |options, _| {
        // Copies, or a limit on the cell's reads, would stop the moves sooner.
        options.server_args.push("--bundle-memory=0".into());
        options.settings.read_limit = Some("off".parse().unwrap());
    });
    let (mut redis, items) = (cluster.redis(), keys("item", 1500));
    fill(&mut redis, &items);
    let locate = |redis: &mut redis::Connection, keys: &[String]| -> Vec<u16> {
        redis::cmd("HUDDLE.LOCATE").arg(keys).query(redis).unwrap()
    };
    let mut by_home = Vec::from_iter(locate(&mut redis, &items).into_iter().zip(items));
    by_home.sort_by_key(|it| it.0 != 0);
    let items = Vec::from_iter(by_home.into_iter().map(|it| it.1));
    let (inside, outside) = items.split_at(560);
    wait_until("the first cell has most of each set", || {
        redis::cmd("HUDDLE.MOVE").arg(0).arg(inside).exec(&mut redis).unwrap();
        locate(&mut redis, inside).iter().all(|&cell| cell == 0)
    });
    let sets = inside.chunks(20).zip(outside.chunks(12)).map(|it| [it.0, it.1].concat());
    let sets = Vec::from_iter(sets);
    let mut read = || {
        sets.iter().cycle().take(56).for_each(|set| _ = fetch(&mut redis, set));
        let status = cluster.status();
        let cells = status["cells"].as_array().unwrap().iter();
        let most = cells.map(|cell| cell["items"].as_u64().unwrap()).max().unwrap();
        assert!(most <= 750, "a cell has {most} items");
        most
    };
    wait_until("a cell has gathered most of what it may", || read() > 600);
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 15 {
        read();
    }
}

#[test]
#[ignore = "long"]
fn a_large_set_gathers_although_it_is_all_that_the_cluster_holds() {
    let cluster = TestCluster::start(12);
    let (mut redis, keys) = (cluster.redis(), keys("item", 600));
    fill(&mut redis, &keys);
    wait_until("the set has gathered", || {
        (0..20).map(|_| fetch(&mut redis, &keys)).min() == Some(1)
    });
}
