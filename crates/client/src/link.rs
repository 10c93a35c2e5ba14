//! One connection of a router, and what may be written to it.
//!
//! A read counts in fan-out once it is written, so it is written only if TCP will send it at once. Until
//! then it is *held*, with the requests behind it, and doesn't count. To a server that has fallen silent,
//! nothing is written that TCP would hold back. What isn't written or held is reported as unsent:
//! only the rest of a request that has been begun is ever left waiting for the socket. But a long commit is sent
//! in pieces, and the commits that go between those count as written at once.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::{Connection, FrameWriter};
use huddle_router::{Port, Router};
use huddle_wire::data::{Request, RequestBody, Stamp};
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::peer::Precedence;
use huddle_wire::{RequestId, ServerId};

/// The most messages taken from one connection before the others have a turn. Guessed.
const MESSAGES_PER_TURN_MAX: usize = 64;
/// A peer connection with this much unwritten is closed. Guessed.
const CONTROL_BYTES_MAX: usize = 1 << 20;
/// A connection that has owed a reply for less than this isn't asked whether it is stuck, which spares
/// most requests a system call. Guessed: above a usual round trip.
const SILENCE_MIN: Duration = Duration::from_millis(2);
/// The same while it sends a long request, and so always has a full window. Guessed: a piece at 10 Mbit/s.
const BULK_SILENCE_MIN: Duration = Duration::from_millis(100);
/// The most requests that one connection holds. Guessed: as many as a router takes calls.
const HELD_MAX: usize = 1024;
/// A long read is written if this much of it will leave. Derived: less than TCP's smallest usual segment.
const BEGINNING_BYTES: usize = 512;

pub(crate) type Endpoint = (ServerId, Port);
type Opening = Pin<Box<dyn Future<Output = Result<Connection, huddle_net::Error>> + Send>>;

#[allow(clippy::large_enum_variant, reason = "nearly all are open")]
pub(crate) enum State {
    Opening(Opening),
    Open(Connection),
}

pub(crate) struct Link {
    pub state: State,
    waker: Waker,
    /// The requests that haven't been written, oldest first.
    queued: VecDeque<Request>,
    /// How many of the first of them the router knows to be held.
    held: usize,
    /// The requests of the present flush, and each one's length.
    written: Vec<(RequestId, usize)>,
    /// Whether the last flush left something behind.
    blocked: bool,
    /// The requests that have been written and not answered.
    awaited: usize,
    /// Since when some have been, without any reply.
    silent_since: Time,
}

impl Link {
    pub fn new(state: State, waker: Waker) -> Self {
        Self {
            state,
            waker,
            queued: VecDeque::new(),
            held: 0,
            written: Vec::new(),
            blocked: false,
            awaited: 0,
            silent_since: Time::ZERO,
        }
    }

    pub fn takes(&self, request: &Request) -> bool {
        let State::Open(Connection { writer, .. }) = &self.state else { return false };
        (!self.blocked || goes_between_pieces(writer, request)) && self.held < HELD_MAX
    }

    pub fn has_requests(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn queue(&mut self, request: Request) {
        self.queued.push_back(request);
    }

    /// How long it has owed a reply without giving any.
    pub fn silence(&self, now: Time) -> Duration {
        if self.awaited > 0 { now - self.silent_since } else { Duration::ZERO }
    }

    /// Reads and writes what it can, and tells the router.
    pub fn poll(
        &mut self,
        now: Time,
        endpoint: Endpoint,
        router: &mut Router,
        value_bytes_max: usize,
    ) -> Result<(), huddle_net::Error> {
        let (server, port) = endpoint;
        let context = &mut Context::from_waker(&self.waker);
        if let State::Opening(opening) = &mut self.state
            && let Poll::Ready(connection) = opening.as_mut().poll(context)?
        {
            self.state = State::Open(connection);
            router.handle_connected(now, server, port);
        }
        let State::Open(Connection { reader, writer }) = &mut self.state else { return Ok(()) };
        let before = (reader.piece_bytes(), writer.queued_bytes());
        for _ in 0..MESSAGES_PER_TURN_MAX {
            let received = match port {
                Port::Data => reader.poll_receive(context)?.map(|reply| {
                    (self.awaited, self.silent_since) = (self.awaited.saturating_sub(1), now);
                    router.handle_reply(now, server, reply);
                }),
                Port::Peer => (reader.poll_receive(context)?)
                    .map(|notice| router.handle_notice(now, server, notice)),
            };
            if received.is_pending() {
                self.blocked = self.blocked && writer.poll_flush(context)?.is_pending();
                if port == Port::Data && before != (reader.piece_bytes(), writer.queued_bytes()) {
                    self.silent_since = now;
                    router.handle_progress(now, server);
                }
                return Ok(());
            }
            if router.value_bytes() > value_bytes_max {
                break;
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Writes what it may, and takes back the requests of which the socket took nothing. `release` is
    /// [`Router::release`]. Says whether the connection is still of use.
    pub fn flush(
        &mut self,
        now: Time,
        unsent: &mut Vec<RequestId>,
        mut release: impl FnMut(RequestId) -> bool,
    ) -> bool {
        let silence = self.silence(now);
        let State::Open(Connection { writer, .. }) = &mut self.state else { return true };
        let is_silent =
            silence >= if writer.outbox.has_bulk() { BULK_SILENCE_MIN } else { SILENCE_MIN };
        if self.awaited == 0 {
            self.silent_since = now;
        } else if is_silent && writer.is_stuck() {
            self.give_up(unsent, release);
            return true;
        }
        let (is_control, mut room_bytes) = (self.queued.is_empty(), None);
        while let Some(request) = self.queued.front_mut()
            && (!self.blocked || goes_between_pieces(writer, request))
        {
            request.sent = Stamp::of(now);
            let is_alone = self.awaited == 0 && self.written.is_empty();
            let mut is_wanted = || self.held == 0 || release(request.id);
            if !matches!(&request.body, RequestBody::Commit(commit) if commit.is_long()) {
                let Some(bytes) = push_if_fit(writer, request, is_alone, &mut room_bytes) else {
                    break;
                };
                match is_wanted() {
                    true => self.written.push((request.id, bytes)),
                    false => writer.retract(bytes),
                }
            } else if is_wanted() {
                let before = writer.queued_bytes();
                writer.outbox.push(request, Precedence::Last);
                self.written.push((request.id, writer.queued_bytes() - before));
            }
            self.held = self.held.saturating_sub(1);
            self.queued.pop_front();
        }
        if writer.outbox.has_bulk() {
            self.awaited += self.written.drain(..).count();
        }
        let flushed = writer.poll_flush(&mut Context::from_waker(&self.waker));
        self.blocked = flushed.is_pending();
        while let Some((id, bytes)) = self.written.pop_if(|last| last.1 <= writer.queued_bytes()) {
            writer.retract(bytes);
            unsent.push(id);
        }
        self.awaited += self.written.len();
        self.written.clear();
        let is_backed_up =
            is_control && !writer.outbox.has_bulk() && writer.queued_bytes() > CONTROL_BYTES_MAX;
        !is_backed_up && !matches!(flushed, Poll::Ready(Err(_)))
    }

    /// Calls `hold` with each request that the last flush was the first to leave.
    pub fn hold_rest(&mut self, hold: impl FnMut(RequestId)) {
        self.queued.range(self.held..).map(|request| request.id).for_each(hold);
        self.held = self.queued.len();
    }

    /// None of the queued requests will be written.
    pub fn give_up(
        &mut self,
        unsent: &mut Vec<RequestId>,
        mut release: impl FnMut(RequestId) -> bool,
    ) {
        let held = std::mem::take(&mut self.held);
        let ids = self.queued.drain(..).map(|request| request.id).enumerate();
        unsent.extend(ids.filter(|&(place, id)| place >= held || release(id)).map(|(_, id)| id));
    }
}

fn goes_between_pieces(writer: &FrameWriter, request: &Request) -> bool {
    matches!(request.body, RequestBody::Commit(_))
        && writer.outbox.has_bulk()
        && writer.queued_bytes() < FRAME_BYTES_MAX
}

/// Queues a request and returns its length, unless it is a read that TCP might hold back. One that
/// `is_alone` has nothing before it that wasn't answered. The kernel is asked for `room_bytes` only once.
fn push_if_fit(
    writer: &mut FrameWriter,
    request: &Request,
    is_alone: bool,
    room_bytes: &mut Option<usize>,
) -> Option<usize> {
    let (before, is_read) = (writer.queued_bytes(), matches!(request.body, RequestBody::Read(_)));
    let room_bytes = match is_read && !is_alone {
        true => *room_bytes.get_or_insert_with(|| writer.room_bytes()),
        false => usize::MAX,
    };
    if before >= room_bytes {
        return None;
    }
    writer.push(request);
    let bytes = writer.queued_bytes() - before;
    if before + bytes.min(BEGINNING_BYTES) > room_bytes {
        writer.retract(bytes);
        return None;
    }
    Some(bytes)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use huddle_net::{Call, HANDSHAKE_TIMEOUT, Hello, Security, Stream, Welcome, clock};
    use huddle_wire::CellId;
    use huddle_wire::data::Read;
    use huddle_wire::version::Versions;
    use tokio::net::TcpSocket;

    use super::*;

    /// A connection, and its other end, which has little room and reads nothing.
    async fn to_a_silent_server() -> (Link, Connection) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) =
            (socket.local_addr().unwrap().to_string(), socket.listen(1).unwrap());
        let (server, versions) = (ServerId(0), Versions::of_this_build());
        let welcome = Welcome {
            generation: Default::default(),
            cluster: "test".into(),
            cluster_id: None,
            server,
            versions,
        };
        let accept = async {
            let (socket, _) = listener.accept().await.unwrap();
            let call = Call {
                stream: Stream::Plain(socket.into_std().unwrap()),
                deadline: tokio::time::Instant::now() + HANDSHAKE_TIMEOUT,
                stranger: None,
            };
            huddle_net::accept(call, &welcome, Port::Data, |_| Ok(())).await.unwrap().0
        };
        let hello = Hello::from_router(Port::Data);
        let (near, far) =
            tokio::join!(huddle_net::connect(&address, &Security::Plain, &hello), accept);
        (Link::new(State::Open(near.unwrap().0), Waker::noop().clone()), far)
    }

    fn queue(link: &mut Link, value_bytes: usize) {
        let (keys, rank, hold) =
            (vec![(vec![0; value_bytes].into(), None)], Default::default(), Default::default());
        let body = RequestBody::Commit(
            huddle_wire::commit::shares::CommitRequest::Lock {
                keys,
                rank,
                hold,
                is_bare: false,
                is_shared: false,
            }
            .into(),
        );
        link.queue(Request {
            id: RequestId(1),
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body,
        });
    }

    fn is_written(link: &mut Link, value_bytes: usize) -> bool {
        queue(link, value_bytes);
        let mut unsent = Vec::new();
        assert!(
            link.flush(clock::now(), &mut unsent, |_| true) && !link.blocked,
            "set-up: the socket has room"
        );
        unsent.is_empty()
    }

    #[tokio::test]
    async fn a_request_that_tcp_would_hold_back_is_not_written() {
        let (mut link, _far) = to_a_silent_server().await;
        assert!(is_written(&mut link, 12_000));
        // TCP probes now and then, and a request just after that is written.
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(30)).await;
            if !is_written(&mut link, 1) {
                return;
            }
        }
        panic!("requests were written, and so counted, that could not leave");
    }

    fn queue_read(link: &mut Link, id: u64) {
        let body = RequestBody::Read(Read::sign_of_life());
        link.queue(Request {
            id: RequestId(id),
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body,
        });
    }

    #[tokio::test]
    async fn nor_is_a_read_at_the_end_of_a_burst_that_fills_the_window() {
        let (mut link, _far) = to_a_silent_server().await;
        queue(&mut link, 12_000);
        queue_read(&mut link, 2);
        assert!(link.flush(clock::now(), &mut Vec::new(), |_| true));
        assert_eq!(link.awaited, 1, "a request was written behind more than TCP could send");
    }

    #[tokio::test]
    async fn held_requests_leave_in_order_once_there_is_room_if_they_are_still_wanted() {
        let (mut link, mut far) = to_a_silent_server().await;
        queue(&mut link, 12_000);
        (2..5).for_each(|id| queue_read(&mut link, id));
        let (mut held, mut unsent, mut received) = (Vec::new(), Vec::new(), Vec::new());
        while received.len() < 3 {
            // No time passes for the link, so it never takes the server for silent.
            assert!(link.flush(Time::ZERO, &mut unsent, |id| id != RequestId(3)));
            link.hold_rest(|id| held.push(id.0));
            if link.awaited > received.len() {
                received.push(far.reader.receive::<Request>().await.unwrap().id.0);
            } else {
                // As if it had answered.
                link.awaited = 0;
                link.flush(Time::ZERO, &mut unsent, |id| id != RequestId(3));
                link.awaited += received.len();
            }
        }
        assert_eq!((held, unsent, received), (vec![2, 3, 4], vec![], vec![1, 2, 4]));
    }
}
