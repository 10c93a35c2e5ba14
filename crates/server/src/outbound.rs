//! Outbound connections (*links*) to other servers. Each carries messages one way.
//!
//! A link is opened by the first message for a server, and closed once it has been idle for a
//! while. Protocol logic repeats whatever matters, so a link drops messages freely: when its queue
//! is full, when it can't connect, and when it breaks.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use huddle_net::{Caller, Connection, Error, Hello, Port, Security};
use huddle_wire::ServerId;
use huddle_wire::codec::{Message, Outbox};
use huddle_wire::founding::Sender;
use rustc_hash::FxHashMap;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

/// Messages for a server that has this much unsent are dropped. Guessed.
const QUEUED_BYTES_MAX: usize = 16 << 20;
/// How long connecting may take at first. It doubles each time that it runs out, or a server that
/// is busy with many handshakes would finish none. Guessed.
const CONNECT_TIMEOUT_MIN: Duration = Duration::from_secs(2);
/// The most that it doubles to. Guessed.
const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// The wait before connecting again. It doubles with each failure. Guessed.
const RETRY_MIN: Duration = Duration::from_millis(10);
/// The most that it doubles to. Guessed: a restarted server is then reached without much delay.
const RETRY_MAX: Duration = Duration::from_millis(160);

/// What the event loop and a link's task share.
#[derive(Default)]
struct Queue {
    frames: Outbox,
    /// Bytes that the task has taken and not yet written.
    writing_bytes: usize,
    task: Option<Waker>,
}

impl Queue {
    fn unsent_bytes(&self) -> usize {
        self.frames.len() + self.writing_bytes
    }
}

struct Link {
    address: String,
    queue: Rc<RefCell<Queue>>,
    task: JoinHandle<()>,
    used: bool,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// This server's links.
pub struct Outbound {
    /// The cluster's name.
    cluster: String,
    me: Sender,
    security: Security,
    open: FxHashMap<ServerId, Link>,
    /// Messages handed over, ever.
    pub sent: u64,
    /// Those of them that found a full queue.
    pub dropped: u64,
}

impl Outbound {
    /// No links yet, for the server `me` of the cluster called `cluster`.
    pub fn new(cluster: String, me: Sender, security: Security) -> Self {
        Self { cluster, me, security, open: FxHashMap::default(), sent: 0, dropped: 0 }
    }

    /// Closes every link if the handshakes that opened them no longer describe this server.
    pub fn set_identity(&mut self, me: Sender) {
        if std::mem::replace(&mut self.me, me) != me {
            self.open.clear();
        }
    }

    /// Queues a message. It is written once the caller yields, with any others queued by then.
    pub fn push(&mut self, to: ServerId, address: &str, message: &impl Message) {
        if self.open.get(&to).is_none_or(|link| link.address != address) {
            self.open.insert(to, self.start(to, address));
        }
        let link = self.open.get_mut(&to).expect("the link was just opened");
        link.used = true;
        self.sent += 1;
        let mut queue = link.queue.borrow_mut();
        if queue.unsent_bytes() > QUEUED_BYTES_MAX {
            self.dropped += 1;
            return;
        }
        queue.frames.push(message);
        if let Some(task) = queue.task.take() {
            task.wake();
        }
    }

    /// Closes the links that have had no message since the last call.
    pub fn close_idle(&mut self) {
        self.open.retain(|_, link| std::mem::take(&mut link.used));
    }

    /// How many are open, or being opened.
    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Whether everything queued has been written or dropped.
    pub fn is_flushed(&self) -> bool {
        self.open.values().all(|link| link.queue.borrow().unsent_bytes() == 0)
    }

    fn start(&self, to: ServerId, address: &str) -> Link {
        let hello = Hello {
            cluster: Some(self.cluster.clone()),
            cluster_id: self.me.cluster_id,
            caller: Caller::Server(self.me.server),
            port: Port::Peer,
            server: Some(to),
            versions: self.me.versions,
            address_hash: self.me.address_hash,
        };
        let queue = Rc::<RefCell<Queue>>::default();
        let task =
            spawn_local(run(address.to_owned(), self.security.clone(), hello, queue.clone()));
        Link { address: address.to_owned(), queue, task, used: false }
    }
}

async fn run(address: String, security: Security, hello: Hello, queue: Rc<RefCell<Queue>>) {
    let mut retry = RETRY_MIN;
    let mut connect_timeout = CONNECT_TIMEOUT_MIN;
    // Whether the last failure that was logged was a refusal.
    let mut last_logged = None;
    loop {
        has_frames(&queue).await;
        let call = timeout(connect_timeout, huddle_net::connect(&address, &security, &hello)).await;
        connect_timeout = if call.is_err() {
            CONNECT_TIMEOUT_MAX.min(connect_timeout * 2)
        } else {
            CONNECT_TIMEOUT_MIN
        };
        match call.unwrap_or(Err(Error::TimedOut)) {
            Ok((connection, _)) => {
                (retry, last_logged) = (RETRY_MIN, None);
                let error = write_queued(connection, &queue).await;
                tracing::debug!(address, %error, "a link broke");
                queue.borrow_mut().writing_bytes = 0;
            }
            Err(error) => {
                // A server that is merely down is logged only if that lasts. A refusal is logged at
                // once.
                let is_refusal = matches!(error, Error::Refused(_));
                let lasting = retry == RETRY_MAX || is_refusal;
                if lasting && last_logged.replace(is_refusal) != Some(is_refusal) {
                    tracing::warn!(address, %error, "can't reach a server");
                }
                queue.take();
            }
        }
        sleep(retry).await;
        retry = RETRY_MAX.min(retry * 2);
    }
}

async fn has_frames(queue: &RefCell<Queue>) {
    poll_fn(|context| {
        let mut queue = queue.borrow_mut();
        queue.task = Some(context.waker().clone());
        if queue.frames.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
}

/// Writes whatever is queued until the connection fails.
async fn write_queued(mut connection: Connection, queue: &RefCell<Queue>) -> Error {
    // Nothing ever comes back. We read only to learn at once that the other end has gone.
    connection.reader.limit_frames(0);
    poll_fn(|context| {
        if let Poll::Ready(result) = connection.reader.poll_frame(context) {
            return Poll::Ready(result.err().unwrap_or(Error::Closed));
        }
        let mut queue = queue.borrow_mut();
        queue.task = Some(context.waker().clone());
        connection.writer.append(&mut queue.frames);
        let flushed = connection.writer.poll_flush(context);
        queue.writing_bytes = connection.writer.queued_bytes();
        match flushed {
            Poll::Ready(Err(error)) => Poll::Ready(error),
            _ => Poll::Pending,
        }
    })
    .await
}
