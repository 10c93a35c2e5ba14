//! A backup is of one instant.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::faults::Stop;
use super::*;

const ACCOUNTS: usize = 3000;
const BALANCE: i64 = 100;
const TELLERS: usize = 4;

/// Each transfer also counts itself. One that fails may have been counted.
fn transfer(redis: &mut Connection, random: &mut SmallRng, accounts: &[String]) -> bool {
    // A few accounts are far busier than the rest.
    let mut account = || {
        let among = if random.random() { 10 } else { ACCOUNTS };
        &accounts[random.random_range(0..among)]
    };
    let (from, to, amount) = (account(), account(), random.random_range(1..50));
    let mut transfer = redis::pipe();
    transfer.atomic().decr(from, amount).incr(to, amount).incr("transfers", 1).exec(redis).is_ok()
}

#[test]
fn twenty_backups_of_a_bank_under_transfers_and_moves_each_restore_to_the_right_total() {
    let mut cluster = TestCluster::start(9);
    let (accounts, folder) = (&keys("account", ACCOUNTS), cluster.scratch.path().to_owned());
    let () =
        cluster.redis().mset(&Vec::from_iter(accounts.iter().map(|it| (it, BALANCE)))).unwrap();
    succeeds(cluster.command("admin move-budget 10000000"));
    let (is_over, confirmed) = (&AtomicBool::new(false), &AtomicI64::new(0));
    let backups: Vec<_> = std::thread::scope(|scope| {
        let _stop = Stop(is_over);
        for number in 0..=TELLERS {
            let (mut redis, mut random) = (cluster.redis(), SmallRng::seed_from_u64(number as u64));
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    if number < TELLERS {
                        confirmed
                            .fetch_add(transfer(&mut redis, &mut random, accounts).into(), SeqCst);
                        continue;
                    }
                    let (cell, first) =
                        (random.random_range(0..3), random.random_range(0..ACCOUNTS - 100));
                    _ = cmd("HUDDLE.MOVE")
                        .arg(cell)
                        .arg(&accounts[first..first + 100])
                        .exec(&mut redis);
                }
            });
        }
        let back_up = |number: u16| {
            let (path, before) = (folder.join(format!("bank-{number}")), confirmed.load(SeqCst));
            wait_until("transfers go on", || confirmed.load(SeqCst) > before + 20);
            let (leader, before) = (cluster.leader(number % 3), confirmed.load(SeqCst));
            let backup = begin(cluster.address(), "backup --to", &path);
            let is_killed = number % 7 == 3;
            if is_killed {
                wait_until("it is under way", || partial(&path).exists() || path.exists());
                cluster.kill(leader);
            }
            succeeds(backup.wait_with_output().unwrap());
            if is_killed {
                cluster.restart(leader).and_then(|()| cluster.wait_ready()).unwrap();
            }
            (path, before)
        };
        (0..20).map(back_up).collect()
    });
    assert!(cluster.status()["moves"].as_u64().unwrap() > 100);
    let mut redis = cluster.redis();
    for (path, confirmed_before) in backups {
        cmd("FLUSHALL").exec(&mut redis).unwrap();
        assert_eq!(report(&cluster, "restore --from", &path)["written"], ACCOUNTS + 1);
        let balances: Vec<i64> = redis.mget(accounts).unwrap();
        assert_eq!(balances.iter().sum::<i64>(), BALANCE * ACCOUNTS as i64, "{path:?}");
        assert!(redis.get::<_, i64>("transfers").unwrap() >= confirmed_before, "{path:?}");
    }
}
