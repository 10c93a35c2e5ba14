//! Fuzzes what an unauthenticated caller can reach on a port: HTTP, frames, and the hello.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use huddle_fuzz::{Metered, fuzz, largest_allocation};
use huddle_wire::ServerId;
use huddle_wire::codec::Message;
use huddle_wire::control::Control;
use huddle_wire::founding::ClusterId;
use huddle_wire::version::Versions;

use crate::hello::{Greeting, admit, receive_greeting};
use crate::{Caller, Connection, Hello, Port, Welcome};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const ALLOCATION_BYTES_MAX: usize = 2 << 20;

/// Runs a future that needs only memory, and checks how much.
fn finish<T>(future: impl Future<Output = T>) -> T {
    let (mut future, mut context) = (pin!(future), Context::from_waker(Waker::noop()));
    let mut polls = (0..1000).map(|_| future.as_mut().poll(&mut context));
    let (ended, allocated) = largest_allocation(|| polls.find(Poll::is_ready));
    assert!(allocated <= ALLOCATION_BYTES_MAX, "{allocated} bytes were reserved");
    let Some(Poll::Ready(result)) = ended else { panic!("it hangs") };
    result
}

#[test]
#[cfg(feature = "http")]
fn fuzz_http() {
    use crate::http::{Response, serve_connection};

    let examples = [
        "GET /metrics?a=b HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer secret\r\n\r\n",
        "HEAD http://x/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET / HTTP/1.0\r\n\r\n",
        "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nhi",
        "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nUpgrade: h2c\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
    ];
    fuzz("HTTP requests", &examples, |input| {
        let mut output = Vec::new();
        let stream = tokio::io::join(input, &mut output);
        finish(serve_connection(stream, async |request| Response::text(200, &request.path)));
        assert!(output.is_empty() || output.starts_with(b"HTTP/1."));
        output.get(9..12) == Some(b"200")
    });
}

fn framed(message: &impl Message) -> Vec<u8> {
    let frame = message.to_bytes();
    [&(frame.len() as u32).to_le_bytes()[..], &frame].concat()
}

fn connection(input: &[u8]) -> Connection {
    Connection::new(std::io::Cursor::new(input.to_vec()), tokio::io::sink())
}

#[test]
fn fuzz_hello_and_frames() {
    let me = Welcome {
        generation: Default::default(),
        cluster: "shop".into(),
        cluster_id: Some(ClusterId(7)),
        server: ServerId(3),
        versions: Versions::of_this_build(),
    };
    let hello = |caller, port| {
        let (cluster, server) = (Some(me.cluster.clone()), Some(me.server));
        framed(&Greeting(Hello {
            proof: Some([7; 32]),
            generation: None,
            cluster,
            cluster_id: me.cluster_id,
            caller,
            port,
            server,
            versions: me.versions,
            address_hash: 7,
        }))
    };
    let controls = framed(&Control::GetMap { known_version: 7 }).repeat(3);
    let examples = [
        [hello(Caller::Router, Port::Peer), controls].concat(),
        hello(Caller::Router, Port::Data),
        hello(Caller::Server(ServerId(1)), Port::Peer),
        framed(&Greeting(Ok::<_, String>(me.clone()))),
        framed(&Greeting(Err::<Welcome, _>("no".to_owned()))),
    ];
    fuzz("hellos and frames", &examples, |input| {
        let (mut calling, mut called) = (connection(input).reader, connection(input).reader);
        finish(async {
            let welcome = receive_greeting::<Result<Welcome, String>>(&mut calling).await;
            let hello = receive_greeting::<Hello>(&mut called).await;
            while called.receive::<Control>().await.is_ok() {}
            welcome.is_ok() || hello.is_ok_and(|hello| admit(&hello, &me, Port::Peer).is_ok())
        })
    });
}
