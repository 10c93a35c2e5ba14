//! Runs the client library's own driver of flushes, on a router's clock and over the simulated network.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use huddle_client::{Error, Flush, FlushCaller};
use huddle_wire::control::{Control, Notice};
use huddle_wire::flush::FlushId;
use huddle_wire::keyspace::Database;
use huddle_wire::{CellId, Map, ServerId};
use tokio::time::Instant;

/// These three are the client library's.
const DEADLINE: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const SEARCH_PAUSE: Duration = Duration::from_millis(100);

/// What a client learns of its flush.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum News {
    Confirmed,
    Refused,
    Unknown,
    /// It follows `Unknown`: the flush will delete nothing more.
    Settled,
}

/// A request, on a connection of its own.
#[derive(Clone, Debug)]
pub(crate) struct Question {
    pub flush: usize,
    pub number: u32,
    pub cell: CellId,
    pub to: ServerId,
    pub control: Control,
}

#[derive(Clone)]
pub(super) struct Caller(Arc<Mutex<Shared>>);

pub(super) struct Shared {
    flush: usize,
    /// Only spans from it are used, so a run doesn't depend on it.
    origin: Instant,
    elapsed: Duration,
    map: Arc<Map>,
    /// It goes by this one for a deadline, or until it must ask a cell that isn't there.
    old_map: Option<Arc<Map>>,
    count: u32,
    leaders: BTreeMap<CellId, ServerId>,
    wakers: Vec<Waker>,
    tasks: Vec<Pin<Box<dyn Future<Output = ()> + Send>>>,
    pub questions: Vec<Question>,
    pub answers: BTreeMap<u32, Option<Notice>>,
    pub news: Vec<News>,
}

impl Caller {
    /// It does what a gateway's connection does.
    pub fn begin(
        flush: usize,
        database: Option<Database>,
        map: Arc<Map>,
        old_map: Option<Arc<Map>>,
    ) -> Self {
        let caller = Self(Arc::new(Mutex::new(Shared {
            flush,
            origin: Instant::now(),
            elapsed: Duration::ZERO,
            map,
            old_map,
            count: 0,
            leaders: BTreeMap::new(),
            wakers: Vec::new(),
            tasks: Vec::new(),
            questions: Vec::new(),
            answers: BTreeMap::new(),
            news: Vec::new(),
        })));
        let own = caller.clone();
        caller.detach(async move {
            let tell = |news| own.shared().news.push(news);
            let Ok(flush) = Flush::prepare(&own, database).await else {
                return tell(News::Refused);
            };
            match async {
                flush.mark().await?;
                flush.finish().await
            }
            .await
            {
                Ok(()) => tell(News::Confirmed),
                Err(Error::Unknown(_)) => {
                    tell(News::Unknown);
                    flush.settle().await;
                    tell(News::Settled);
                }
                Err(_) => tell(News::Refused),
            }
        });
        caller
    }

    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("nothing panics under it")
    }

    /// Lets each task go as far as it can. Says whether any is left.
    pub fn run(&self, elapsed: Duration, map: Arc<Map>) -> bool {
        let (wakers, mut tasks) = {
            let shared = &mut *self.shared();
            (shared.elapsed, shared.map) = (elapsed, map);
            shared.old_map.take_if(|_| elapsed > DEADLINE);
            (std::mem::take(&mut shared.wakers), std::mem::take(&mut shared.tasks))
        };
        wakers.into_iter().for_each(Waker::wake);
        tasks.retain_mut(|it| {
            it.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
        });
        let shared = &mut *self.shared();
        shared.tasks.append(&mut tasks);
        !shared.tasks.is_empty()
    }

    /// Tasks hold their caller, and one that is dropped may leave more.
    pub fn kill(&self) {
        let next = || self.shared().tasks.pop();
        std::iter::from_fn(next).for_each(drop);
    }

    fn until<T>(&self, mut poll: impl FnMut(&mut Shared) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let shared = &mut *self.shared();
            shared.wakers.push(context.waker().clone());
            poll(shared).map_or(Poll::Pending, Poll::Ready)
        })
    }

    async fn ask_server(&self, cell: CellId, to: ServerId, control: Control) -> Option<Notice> {
        let (number, end) = {
            let shared = &mut *self.shared();
            shared.count += 1;
            let (flush, number) = (shared.flush, shared.count);
            shared.questions.push(Question { flush, number, cell, to, control });
            (number, shared.elapsed + ANSWER_TIMEOUT)
        };
        self.until(|it| it.answers.remove(&number).or((end <= it.elapsed).then_some(None))).await
    }
}

impl FlushCaller for Caller {
    fn now(&self) -> Instant {
        let shared = self.shared();
        shared.origin + shared.elapsed
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        let end = self.shared().elapsed + span;
        self.until(move |it| (end <= it.elapsed).then_some(()))
    }

    fn detach(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.shared().tasks.push(Box::pin(task));
    }

    fn new_id(&self) -> FlushId {
        let shared = &mut *self.shared();
        shared.count += 1;
        FlushId((shared.flush as u64) << 32 | u64::from(shared.count))
    }

    fn deadline(&self) -> Duration {
        DEADLINE
    }

    fn is_hasty(&self) -> bool {
        false
    }

    fn map(&self) -> Arc<Map> {
        let shared = self.shared();
        Arc::clone(shared.old_map.as_ref().unwrap_or(&shared.map))
    }

    /// These runs have no recoveries.
    async fn pass_guard(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn ask_cell(&self, cell: CellId, control: &Control) -> Option<Notice> {
        self.shared().old_map.take_if(|it| it.cell(cell).is_none());
        let mut next = self.shared().leaders.get(&cell).copied();
        let mut untried = self.map().cell(cell).map_or(Vec::new(), |it| it.seats.servers.to_vec());
        while !untried.is_empty() {
            let to = untried.remove(untried.iter().position(|&it| Some(it) == next).unwrap_or(0));
            match self.ask_server(cell, to, control.clone()).await {
                Some(Notice::NotLeader { leader, .. }) => next = leader,
                Some(notice) => {
                    self.shared().leaders.insert(cell, to);
                    return Some(notice);
                }
                None => {}
            }
        }
        self.sleep(SEARCH_PAUSE).await;
        None
    }
}
