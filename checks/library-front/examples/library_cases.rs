//! The library's cases. Each uses only its public interface, and says whether the bug showed and what it saw.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use huddle_client::{Bytes, Change, Client, Error, Options, Written};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

type Verdict = (bool, String);

fn has(flag: &str) -> bool {
    std::env::args().any(|it| it == flag)
}

async fn connect(change: impl FnOnce(&mut Options)) -> Client {
    let mut options = Options::default();
    options.takes_any_cluster = true;
    change(&mut options);
    Client::connect(&[std::env::args().nth(2).unwrap()], options).await.unwrap()
}

fn outcome<T>(result: &Result<T, Error>) -> &'static str {
    match result {
        Ok(_) => "ok",
        Err(Error::Unsaved(keys)) if !keys.unknown.is_empty() => "unknown",
        Err(Error::Unsaved(_)) => "not applied",
        Err(_) => "refused",
    }
}

async fn within() -> Verdict {
    let (usual, patient) =
        (connect(|_| ()).await, connect(|it| it.router.deadline = Duration::from_secs(30)).await);
    let limits = if has("--control") { [1500, 5000] } else { [250, 2000] };
    let (mut showed, mut seen) = (false, Vec::new());
    for (client, millis) in [usual, patient].into_iter().zip(limits) {
        client.set("tea", "0").await.unwrap();
        let (began, mut failed) = (Instant::now(), 0);
        for _ in 0..50 {
            failed +=
                client.clone().within(Duration::from_millis(millis)).set("tea", "1").await.is_err()
                    as u32;
        }
        showed |= failed > 25;
        seen.push(format!(
            "within {millis} ms: {failed} of 50 writes failed, in {:?} altogether",
            began.elapsed()
        ));
    }
    (showed, seen.join("; "))
}

async fn write_each() -> Verdict {
    // With so long a deadline, the machine's speed plays no part.
    let client = connect(|it| it.router.deadline = Duration::from_secs(60)).await;
    let (keys, versions) = if has("--control") { (250_000, 15) } else { (400_000, 20) };
    let many: Vec<_> = (0..keys).map(|i| Change::set(format!("k{i}"), "v")).collect();
    let large = (0..versions).map(|_| Change::set("page", vec![b'x'; 1 << 20]));
    let one_key: Vec<_> = [Change::set("page", "small")].into_iter().chain(large).collect();
    let (mut showed, mut seen) = (false, Vec::new());
    for (what, changes) in [("small keys", many), ("changes of one key", one_key)] {
        let written = client.write_each(changes).await.unwrap();
        let failed = written.iter().filter(|it| !matches!(it, Written::Applied { .. })).count();
        showed |= failed > 0;
        seen.push(format!("{failed} of {} {what} weren't applied", written.len()));
    }
    (showed, seen.join("; "))
}

async fn burst() -> Verdict {
    let client = connect(|_| ()).await;
    let (total, at_once) = (250_000, if has("--control") { 5_000 } else { 250_000 });
    let (mut counts, mut longest) = (BTreeMap::<_, u32>::new(), Duration::ZERO);
    for first in (0..total).step_by(at_once) {
        let mut calls = JoinSet::new();
        for i in first..first + at_once {
            let client = client.clone();
            calls.spawn(async move {
                let began = Instant::now();
                (outcome(&client.incr(format!("k{i}"), 1).await), began.elapsed())
            });
        }
        for (outcome, took) in calls.join_all().await {
            *counts.entry(outcome).or_default() += 1;
            longest = longest.max(took);
        }
    }
    let showed = counts.contains_key("unknown") || longest > Duration::from_secs(6);
    (
        showed,
        format!(
            "with no fault, {at_once} increments at once gave {counts:?}; the longest call took {longest:.1?}"
        ),
    )
}

fn idle_sibling(main: &Runtime) -> Verdict {
    let client = main.block_on(connect(|_| ()));
    let names = Vec::from_iter((0..30).map(|i| Bytes::from(format!("k{i}"))));
    let cells = main.block_on(client.locate(names.clone())).unwrap().values;
    let keys =
        Vec::from_iter(names.iter().zip(&cells).filter(|it| *it.1 == cells[0]).map(|it| it.0));

    // A worker thread's runtime, which runs only while the worker has a job.
    let worker = Builder::new_current_thread().enable_all().build().unwrap();
    let sibling = worker.block_on(async { client.sibling() });
    worker.block_on(sibling.set(keys[0], "warm")).unwrap();
    let patience = Duration::from_millis(if has("--control") { 10_000 } else { 20 });
    let change = Change::set(keys[0].clone(), vec![b'x'; 9 << 20]);
    let job = worker
        .block_on(async { tokio::time::timeout(patience, sibling.write(vec![change])).await });
    assert_eq!(job.is_ok(), has("--control"));

    let write = || outcome(&main.block_on(client.set(keys[1], vec![b'y'; 20_000])));
    let (began, idle) = (Instant::now(), [(); 5].map(|()| write()));
    let (took, small) = (began.elapsed(), outcome(&main.block_on(client.set(keys[1], "y"))));
    worker.block_on(async { tokio::time::sleep(Duration::from_secs(1)).await });
    let seen = format!(
        "while the worker was idle, the first client's writes of 20 kB to another key gave {idle:?} in {took:.1?}, \
         and a small one {small:?}; after the worker had run again, {:?}",
        write()
    );
    (idle[2..].iter().any(|&it| it != "ok"), seen)
}

fn main() {
    let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let (showed, seen) = match std::env::args().nth(1).unwrap().as_str() {
        "within" => runtime.block_on(within()),
        "write_each" => runtime.block_on(write_each()),
        "burst" => runtime.block_on(burst()),
        "idle_sibling" => idle_sibling(&runtime),
        other => panic!("no case {other}"),
    };
    println!("{seen}");
    std::process::exit(showed.into());
}
