//! A cell that was drained just before a backup began takes part in it, and is then removed.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::*;

const ONE_CELL: &[u8] = b"*1\r\n:0\r\n";
const BOTH_CELLS: &[u8] = b"*2\r\n:0\r\n:1\r\n";

/// Passes everything on, but adds cell 1 to those of the first backup that begins, and then deletes `keys`.
fn proxy(gateway: String, keys: Vec<String>, beginnings: Arc<AtomicU32>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let mut far = TcpStream::connect(&gateway).unwrap();
            let (mut commands, mut on) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut commands, &mut on));
            let (keys, beginnings) = (keys.clone(), beginnings.clone());
            let mut redis = redis::Client::open(format!("redis://{gateway}")).unwrap();
            std::thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = far.read(&mut buffer) {
                    let mut reply = &buffer[..count];
                    if reply == ONE_CELL && beginnings.fetch_add(1, Relaxed) == 0 {
                        reply = BOTH_CELLS;
                        wait_until("they are deleted", || redis.del::<_, ()>(&keys).is_ok());
                    }
                    _ = near.write_all(reply);
                }
            });
        }
    });
    address
}

#[test]
fn the_backup_begins_again_and_keeps_nothing_of_its_first_instant() {
    let cluster = TestCluster::start(6);
    let (keys, path) = (keys("item", 200), cluster.scratch.path().join("shop"));
    wait_until("a drain begins", || cluster.command("admin drain 1").status.success());
    wait_until("it has ended", || cluster.servers()[3]["cell"].is_null());
    fill(&mut cluster.redis(), &keys);

    let beginnings = Arc::default();
    let address = proxy(cluster.address().into(), keys[1..].into(), Arc::clone(&beginnings));
    succeeds(begin(&address, "backup --to", &path).wait_with_output().unwrap());
    assert!(beginnings.load(Relaxed) > 1);
    let saved = Vec::from_iter(entries_of(&path).into_keys());
    assert_eq!(saved, [(0, Bytes::from(keys[0].clone()))]);
}
