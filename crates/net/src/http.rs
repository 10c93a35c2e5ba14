//! The small HTTP server behind metrics, health checks and the dashboard.
//!
//! It answers one `GET` on each connection, and never reads a body. Its memory is bounded: there
//! are few connections, each with a small buffer and a deadline, and a new one displaces the
//! oldest, so that idle connections can't shut a health check out.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::{Acceptor, Call, Listener, Password, StrangerLimits, Stream};

/// The most connections that one server keeps open. Guessed.
pub const CONNECTIONS_MAX: usize = 128;
/// A connection is closed after this long, whatever its state. Guessed.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes of a request's headers. Guessed.
const HEAD_BYTES_MAX: usize = 16 << 10;
/// What unfinished TLS handshakes may take. Guessed.
const STRANGER_LIMITS: StrangerLimits =
    StrangerLimits { count_max: CONNECTIONS_MAX, bytes_max: 2 << 20, timeout: CONNECTION_TIMEOUT };
/// A page may use only what this server gives it.
const CONTENT_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// A `GET`.
pub struct Request {
    /// The path, without any query.
    pub path: String,
    token: Option<Vec<u8>>,
    host: Option<HeaderValue>,
}

impl Request {
    /// Whether its bearer token is `password`.
    pub fn bears(&self, password: &Password) -> bool {
        self.token().is_some_and(|token| password.admits(token))
    }

    /// Its bearer token.
    pub fn token(&self) -> Option<&[u8]> {
        self.token.as_deref()
    }

    /// Whether it was addressed to an IP address, to `localhost`, or to the host of `own_address`.
    /// Any other name may be a web page's own, which its DNS server has pointed at this machine.
    pub fn is_addressed_to(&self, own_address: &str) -> bool {
        let Some(host) = &self.host else { return true };
        let Ok(asked) = Authority::try_from(host.as_bytes()) else { return false };
        let own_name = own_address.rsplit_once(':').map_or(own_address, |(name, _)| name);
        asked.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || ["localhost", own_name].iter().any(|name| asked.host().eq_ignore_ascii_case(name))
    }
}

/// The answer to a [`Request`].
pub struct Response {
    /// The HTTP status code.
    pub status: u16,
    /// The media type of the body.
    pub content_type: &'static str,
    /// The body.
    pub body: Bytes,
}

impl Response {
    /// A line of plain text.
    pub fn text(status: u16, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n").into() }
    }

    /// The answer to a request without the password.
    pub fn unauthorized() -> Self {
        Self::text(401, "send the password as a bearer token")
    }

    /// Everything in `registry`, as Prometheus text.
    pub fn metrics(registry: &Registry) -> Self {
        let mut text = String::new();
        prometheus_text::encode(&mut text, registry).expect("writing to a string can't fail");
        Self { status: 200, content_type: prometheus_text::CONTENT_TYPE, body: text.into() }
    }
}

/// Listens on `HOST:PORT`, over TLS if there is an acceptor.
pub fn listen(address: &str, tls: Option<Acceptor>) -> std::io::Result<Listener> {
    Listener::new(crate::listen(address)?, tls, STRANGER_LIMITS)
}

/// Answers requests for ever.
pub async fn serve<F: Future<Output = Response> + Send + 'static>(
    mut listener: Listener,
    answer: impl Fn(Request) -> F + Clone + Send + Sync + 'static,
) {
    let mut open: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        let Call { stream, deadline, .. } = listener.accept().await;
        open.retain(|task| !task.is_finished());
        if open.len() == CONNECTIONS_MAX {
            open.pop_front().inspect(JoinHandle::abort);
        }
        let answer = answer.clone();
        open.push_back(tokio::spawn(tokio::time::timeout_at(deadline, async move {
            match stream {
                Stream::Tls(stream) => serve_connection(stream, answer).await,
                Stream::Plain(socket) => {
                    if let Ok(socket) = TcpStream::from_std(socket) {
                        serve_connection(socket, answer).await;
                    }
                }
            }
        })));
        // The new connection gets its turn before a flood can displace it.
        tokio::task::yield_now().await;
    }
}

/// Answers the one request on `stream`. A malformed request gets an HTTP error.
pub async fn serve_connection<F: Future<Output = Response>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    answer: impl Fn(Request) -> F,
) {
    let service = service_fn(|request: hyper::Request<_>| {
        let is_read = [Method::GET, Method::HEAD].contains(request.method());
        let token = request.headers().get(header::AUTHORIZATION).and_then(bearer_token);
        let (path, host) =
            (request.uri().path().into(), request.headers().get(header::HOST).cloned());
        let pending = is_read.then(|| answer(Request { path, token, host }));
        async move {
            Ok::<_, Infallible>(encode(match pending {
                Some(response) => response.await,
                None => Response::text(405, "only GET is served"),
            }))
        }
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).half_close(true).max_buf_size(HEAD_BYTES_MAX);
    if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

fn bearer_token(authorization: &HeaderValue) -> Option<Vec<u8>> {
    let (scheme, token) = authorization.as_bytes().split_at_checked("bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.to_vec())
}

fn encode(Response { status, content_type, body }: Response) -> hyper::Response<Full<Bytes>> {
    let mut response = hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_POLICY);
    if status == StatusCode::UNAUTHORIZED {
        response = response.header(header::WWW_AUTHENTICATE, "Bearer");
    }
    response.body(Full::new(body)).expect("the status and headers are constants")
}
