//! Clients that write and read in the background, and check every answer.
//!
//! Each client has keys of its own and counts upward in them, so it knows what a read may return:
//! the last number that was acknowledged or seen, or one whose write had an unknown outcome.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use redis::{Commands, Connection, RedisResult};

use crate::support::{keys, redis, wait_until};

const CLIENTS: usize = 4;
const KEYS_PER_CLIENT: usize = 60;
/// Leaves the cluster most of a small machine.
const PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    rounds: AtomicU64,
}

pub struct Load {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<Vec<String>>>,
}

impl Load {
    pub fn start(address: &str) -> Self {
        let shared = Arc::<Shared>::default();
        let clients = (0..CLIENTS).map(|number| {
            let (client, shared) = (Client::new(address, number), shared.clone());
            thread::spawn(move || client.run(&shared))
        });
        let this = Self { clients: clients.collect(), shared };
        this.keep_going();
        this
    }

    /// Waits until a good many more writes and reads have succeeded.
    pub fn keep_going(&self) {
        let goal = self.shared.rounds.load(Relaxed) + 100;
        wait_until("the clients make progress", || {
            assert!(!self.clients.iter().any(JoinHandle::is_finished), "a client found a fault");
            self.shared.rounds.load(Relaxed) >= goal
        });
    }

    /// Stops after one last check of every key, and returns the errors that clients were given.
    pub fn finish(mut self) -> Vec<String> {
        self.keep_going();
        self.shared.stop.store(true, Relaxed);
        self.clients.drain(..).flat_map(|client| client.join().unwrap()).collect()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
    }
}

struct Client {
    redis: Connection,
    keys: Vec<String>,
    saved: Vec<u64>,
    /// Writes that may yet be applied, as (position, number).
    unknown: Vec<(usize, u64)>,
}

impl Client {
    fn new(address: &str, number: usize) -> Self {
        let (mut redis, keys) =
            (redis(address), keys(&format!("client-{number}"), KEYS_PER_CLIENT));
        redis.mset::<_, _, ()>(&keys.iter().map(|key| (key, 0)).collect::<Vec<_>>()).unwrap();
        Self { redis, keys, saved: vec![0; KEYS_PER_CLIENT], unknown: Vec::new() }
    }

    fn run(mut self, shared: &Shared) -> Vec<String> {
        let mut errors = Vec::new();
        for number in (1..).take_while(|_| !shared.stop.load(Relaxed)) {
            match self.write(number).and_then(|()| self.read()) {
                Ok(()) => _ = shared.rounds.fetch_add(1, Relaxed),
                Err(error) => {
                    assert!(matches!(error.code(), Some("UNKNOWN" | "UNAVAILABLE")), "{error}");
                    errors.push(error.to_string());
                }
            }
            thread::sleep(PAUSE);
        }
        wait_until("every key can be read", || self.read().is_ok());
        errors
    }

    fn write(&mut self, number: u64) -> RedisResult<()> {
        let position = number as usize % KEYS_PER_CLIENT;
        let result = self.redis.set(&self.keys[position], number);
        match &result {
            Ok(()) => self.saved[position] = number,
            Err(error) if error.code() == Some("UNKNOWN") => self.unknown.push((position, number)),
            Err(_) => {}
        }
        result
    }

    fn read(&mut self) -> RedisResult<()> {
        let values: Vec<Option<u64>> = self.redis.mget(&self.keys)?;
        assert_eq!(values.len(), self.keys.len());
        for (position, value) in values.into_iter().enumerate() {
            let (key, saved) = (&self.keys[position], self.saved[position]);
            let value = value.unwrap_or_else(|| panic!("{key} was lost"));
            let late = self.unknown.iter().position(|&write| write == (position, value));
            assert!(value == saved || late.is_some(), "{key} is {value}, and should be {saved}");
            late.map(|late| self.unknown.swap_remove(late));
            self.saved[position] = value;
        }
        Ok(())
    }
}
