//! Looking up host names, on threads of their own.
//!
//! A look-up can't be ended, and lasts long if the name server is silent. On the runtime's pool, such
//! look-ups would take the threads that read from the disk. Invariant: at most one runs for each name.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::{Semaphore, watch};

/// Further names wait for their turn. Guessed: such a thread only sleeps.
const LOOK_UPS_MAX: usize = 256;

/// None until the look-up has ended.
type Answer = Option<Result<Vec<SocketAddr>, String>>;
type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

static ROOM: Semaphore = Semaphore::const_new(LOOK_UPS_MAX);
static RUNNING: Mutex<BTreeMap<String, watch::Receiver<Answer>>> = Mutex::new(BTreeMap::new());

/// The addresses of `HOST:PORT`.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(numeric) => Ok(vec![numeric]),
        Err(_) => resolve_by(|name| Ok(name.to_socket_addrs()?.collect()), address).await,
    }
}

async fn resolve_by(look_up: LookUp, name: &str) -> io::Result<Vec<SocketAddr>> {
    let joined = running().get(name).cloned();
    let mut answer = match joined {
        Some(answer) => answer,
        None => begin(look_up, name).await?,
    };
    let answer = answer.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    answer.expect("it was waited for").map_err(io::Error::other)
}

async fn begin(look_up: LookUp, name: &str) -> io::Result<watch::Receiver<Answer>> {
    let place = ROOM.acquire().await.expect("it is never closed");
    let mut all = running();
    if let Some(answer) = all.get(name) {
        return Ok(answer.clone());
    }
    let ((sender, answer), own_name) = (watch::channel(None), name.to_owned());
    std::thread::Builder::new().name("look-up".into()).spawn(move || {
        let found = look_up(&own_name).map_err(|error| error.to_string());
        running().remove(&own_name);
        drop(place);
        sender.send_replace(Some(found));
    })?;
    all.insert(name.to_owned(), answer.clone());
    Ok(answer)
}

fn running() -> MutexGuard<'static, BTreeMap<String, watch::Receiver<Answer>>> {
    RUNNING.lock().expect("nothing panics with it")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_name_that_gets_no_answer_is_looked_up_once_and_holds_up_no_other() {
        static BEGUN: AtomicUsize = AtomicUsize::new(0);
        let silent: LookUp = |_| {
            BEGUN.fetch_add(1, SeqCst);
            loop {
                std::thread::park();
            }
        };
        for _ in 0..=LOOK_UPS_MAX {
            let call = tokio::time::timeout(Duration::ZERO, resolve_by(silent, "retired:1"));
            assert!(call.await.is_err());
        }
        assert!(!resolve("localhost:1").await.unwrap().is_empty());
        assert!(BEGUN.load(SeqCst) <= 1);
    }
}
