//! The task of one link: it connects, writes what is queued, and reads what comes back.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use huddle_net::{Connection, Error, FrameReader, FrameWriter, Hello, LossMeter, Outbox, Security};
use huddle_wire::ServerId;
use huddle_wire::codec::Message;
use huddle_wire::founding::Sender;
use tokio::time::{sleep, timeout};

use crate::event_loop::TURN_FRAMES_MAX;

/// How long connecting may take at first. It doubles each time that it runs out, or a server that
/// is busy with many handshakes would finish none. Guessed.
const CONNECT_TIMEOUT_MIN: Duration = Duration::from_secs(2);
/// The most that it doubles to. Guessed.
const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// The wait before connecting again. It doubles with each failure. Guessed.
const RETRY_MIN: Duration = Duration::from_millis(10);
/// The most that it doubles to. Guessed: a restarted server is then reached without much delay.
const RETRY_MAX: Duration = Duration::from_millis(160);

/// Takes a frame that the called server has sent back on a link.
pub type Deliver = Rc<dyn Fn(Sender, Bytes) -> Result<(), Error>>;

/// Servers of which the links have news for the event loop.
pub(super) type Servers = Rc<RefCell<BTreeSet<ServerId>>>;

/// What the event loop and a link's task share.
#[derive(Default)]
pub(super) struct Queue {
    pub frames: Outbox,
    /// These two while it has a connection.
    writer: Option<FrameWriter>,
    pub losses: Option<LossMeter>,
    pub task: Option<Waker>,
    /// Whether a message has passed, either way, since this was last cleared.
    pub is_used: bool,
}

impl Queue {
    /// Writes what it can without waiting. The link's task does the rest, and meets any error again.
    pub fn write_now(&mut self) {
        if let Some(writer) = &mut self.writer {
            _ = writer.poll_flush_from(&mut Context::from_waker(Waker::noop()), &mut self.frames);
        }
        self.task.take().inspect(|task| task.wake_by_ref());
    }

    fn set_writer(&mut self, writer: Option<FrameWriter>) {
        self.losses = writer.as_ref().and_then(FrameWriter::loss_probe).map(LossMeter::new);
        self.writer = writer;
    }
}

/// Whom a link calls, and how.
pub(super) struct Call {
    pub address: String,
    pub security: Security,
    pub hello: Hello,
    pub deliver: Deliver,
    pub closed_ports: Servers,
    pub broken_links: Servers,
}

/// Calls whenever there is something to send and no connection. It never returns.
pub(super) async fn run(call: Call, queue: Rc<RefCell<Queue>>) {
    let Call { address, security, hello, deliver, closed_ports, broken_links } = call;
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
            Ok((Connection { reader, writer }, _)) => {
                (retry, last_logged) = (RETRY_MIN, None);
                queue.borrow_mut().set_writer(Some(writer));
                let error = exchange(reader, &hello, &deliver, &queue).await;
                queue.borrow_mut().set_writer(None);
                tracing::debug!(address, %error, "a link broke");
            }
            Err(error) => {
                if matches!(&error, Error::Io(it) if it.kind() == ErrorKind::ConnectionRefused) {
                    closed_ports.borrow_mut().extend(hello.server);
                }
                // A server that is merely down is logged only if that lasts. A refusal is logged at
                // once.
                let is_refusal = error.is_refusal();
                let lasting = retry == RETRY_MAX || is_refusal;
                if lasting && last_logged.replace(is_refusal) != Some(is_refusal) {
                    tracing::warn!(address, %error, "can't reach a server");
                }
            }
        }
        queue.borrow_mut().frames = Outbox::default();
        broken_links.borrow_mut().extend(hello.server);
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

/// Writes on a connection that the other server has opened, until it fails.
pub(super) async fn write_back(mut writer: FrameWriter, me: Sender, queue: Rc<RefCell<Queue>>) {
    writer.push(&me);
    queue.borrow_mut().set_writer(Some(writer));
    let error = poll_fn(|context| poll_write(context, &queue)).await;
    queue.borrow_mut().set_writer(None);
    tracing::debug!(%error, "a shared link broke");
}

/// Writes whatever is queued, and delivers whatever comes back, until the connection fails.
async fn exchange(
    mut reader: FrameReader,
    hello: &Hello,
    deliver: &Deliver,
    queue: &RefCell<Queue>,
) -> Error {
    let mut sender = None;
    let mut take_frame = |frame| {
        queue.borrow_mut().is_used = true;
        match sender {
            Some(sender) => deliver(sender, frame),
            None => {
                sender = Some(Sender::decode(frame)?).filter(|it| Some(it.server) == hello.server);
                sender.map(drop).ok_or(Error::Closed)
            }
        }
    };
    poll_fn(|context| match poll_read(context, &mut reader, &mut take_frame) {
        Poll::Ready(Err(error)) => Poll::Ready(error),
        _ => poll_write(context, queue),
    })
    .await
}

/// Ready only once reading has failed.
fn poll_read(
    context: &mut Context,
    reader: &mut FrameReader,
    take_frame: &mut impl FnMut(Bytes) -> Result<(), Error>,
) -> Poll<Result<(), Error>> {
    for _ in 0..TURN_FRAMES_MAX {
        take_frame(ready!(reader.poll_frame(context))?)?;
    }
    // This wakes the task only after those whose sockets have become ready meanwhile.
    _ = pin!(tokio::task::yield_now()).poll(context);
    Poll::Pending
}

/// Ready only once writing has failed.
fn poll_write(context: &mut Context, queue: &RefCell<Queue>) -> Poll<Error> {
    let Queue { frames, writer, task, .. } = &mut *queue.borrow_mut();
    *task = Some(context.waker().clone());
    match writer.as_mut().expect("it is connected").poll_flush_from(context, frames) {
        Poll::Ready(Err(error)) => Poll::Ready(error),
        _ => Poll::Pending,
    }
}
