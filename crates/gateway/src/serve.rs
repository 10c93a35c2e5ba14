//! The process: its threads, its listeners, and how it stops.
//!
//! The first thread accepts connections and serves HTTP. The second holds the peer connections: it
//! keeps hints fresh for the whole gateway, and confirms bans without waiting behind
//! any query. Each of the others has a router that shares those, and keeps the clients that it is
//! given, so a query never changes threads. With TLS, each port has one more, for its handshakes.

use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use huddle_client::{Client, Options};
use huddle_net::{Acceptor, Call, Listener, Security, StrangerLimits, Stream};
use socket2::{SockAddr, SockRef};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::args::{Args, WantedId};
use crate::connection::{LAST_REPLIES_TIMEOUT, LOGIN_TIMEOUT, Login, Probing};
use crate::gateway::{Gateway, Worker};
use crate::passwords::Passwords;
use crate::records::Record;
use crate::vouching::Vouching;
use crate::{channels, connection, observe, standbys};

/// How long to wait before asking the seeds again. Guessed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The first attempt to reach the cluster is short, so that a mistake is reported at once. Guessed.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(400);

/// Runs a gateway until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    args.check()?;
    huddle_net::allocator::keep_usual_buffers();
    let passwords =
        Passwords::load(args.password_file.as_deref(), args.operator_password_file.as_deref())?;
    check_exposure(&args)?;
    let tls = args.tls_certificate.as_ref().zip(args.tls_key.as_ref());
    let tls = tls.map(|(certificate, key)| huddle_net::public_acceptor(certificate, key));
    let mut options = Options::default();
    options.router = args.router_options();
    let Some(WantedId(cluster_id)) = args.cluster_id else {
        anyhow::bail!(
            "give --cluster-id: {}. Or give --cluster-id any, to serve whichever cluster the seeds belong to",
            huddle_client::WHERE_TO_FIND_ID
        );
    };
    (options.cluster, options.cluster_id) = (args.cluster.clone(), cluster_id);
    options.takes_any_cluster = cluster_id.is_none();
    options.security = Security::load(args.certs.as_deref(), args.password_file.as_deref())?;
    let gateway = Arc::new(Gateway::new(args, passwords));
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(gateway, options, tls.transpose()?))
}

fn check_exposure(args: &Args) -> anyhow::Result<()> {
    for address in args.http.iter().chain([&args.listen]) {
        if !huddle_net::is_loopback(address)? && args.password_file.is_none() && !args.insecure {
            bail!(
                "other machines can reach {address}, and there is no password: \
                 give --password-file, or --insecure to let anyone read and write"
            );
        }
    }
    Ok(())
}

async fn serve(
    gateway: Arc<Gateway>,
    options: Options,
    tls: Option<Acceptor>,
) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (security, public) = (options.security.clone(), tls.clone());
    huddle_net::reload_on_hangup(move || {
        security.reload().and(public.iter().try_for_each(Acceptor::reload))
    })?;
    let mut terminate = signal(SignalKind::terminate())?;
    let Args { listen, http, .. } = &gateway.args;
    // A quarter of the files, at least, are kept for the routers, so that a flood can't cut them off.
    let files_max = usize::try_from(huddle_net::raise_open_file_limit()).unwrap_or(usize::MAX);
    let clients_max = gateway.args.max_clients.min(files_max / 2);
    let limits = StrangerLimits {
        count_max: files_max / 4,
        bytes_max: gateway.strangers_tls_bytes(),
        timeout: LOGIN_TIMEOUT,
    };
    let socket = huddle_net::listen(listen)?;
    if gateway.args.cluster_mode {
        tokio::spawn(standbys::keep_current(gateway.clone(), socket.local_addr()?));
    }
    let (own, security) = (gateway.clone(), options.security.clone());
    tokio::spawn(async move {
        channels::keep_linked(&own.channels, &own.first_client, &security, own.deadline()).await
    });
    let listener = Listener::new(socket, tls.clone(), limits)?;
    if let Some(address) = http {
        let listener = huddle_net::http::listen(address, tls.clone())?;
        tokio::spawn(observe::serve(listener, gateway.clone()));
    }
    let background = start_thread("gateway-peers".into()).context("can't start a thread")?;
    background.spawn(connect(gateway.clone(), options));
    let threads = (0..gateway.clients.len())
        .map(|index| Thread::start(Worker { gateway: gateway.clone(), index }))
        .collect::<Result<Vec<_>, _>>()
        .context("can't start a thread")?;
    tracing::info!(listen, http, threads = threads.len(), tls = tls.is_some(), "listening");

    tokio::select! {
        () = accept(listener, &threads, clients_max, &gateway) => {}
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    let patience = gateway.deadline() * 2 + LAST_REPLIES_TIMEOUT;
    if timeout(patience, gateway.finish_connections()).await.is_err() {
        tracing::warn!("stopping with commands unanswered");
    }
    if let Some(client) = gateway.first_client.get() {
        client.give_up_copies().await;
    }
    Ok(())
}

/// A thread that serves clients.
struct Thread {
    runtime: Handle,
    /// Each of its connections holds a reference, so the count of them is its load.
    worker: Arc<Worker>,
}

impl Thread {
    fn start(worker: Worker) -> std::io::Result<Self> {
        let (gateway, index) = (worker.gateway.clone(), worker.index);
        let runtime = start_thread(format!("gateway-{index}"))?;
        runtime.spawn(async move {
            let client = gateway.first_client.wait().await.sibling();
            assert!(gateway.clients[index].set(client).is_ok(), "a thread starts once");
        });
        Ok(Self { runtime, worker: Arc::new(worker) })
    }

    fn connection_count(&self) -> usize {
        Arc::strong_count(&self.worker) - 1
    }
}

/// Starts a thread that runs whatever is spawned on the handle, for as long as the process lives.
fn start_thread(name: String) -> std::io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name)
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

/// A gateway may well be started before its cluster, so it never gives up.
async fn connect(gateway: Arc<Gateway>, mut options: Options) {
    options.connect_timeout = FIRST_CONNECT_TIMEOUT;
    let client = loop {
        match Client::connect(&gateway.args.seeds, options.clone()).await {
            Ok(client) => break client,
            Err(error) => {
                tracing::warn!(%error, "can't reach the cluster yet; check --seeds, --cluster-id and --certs");
                gateway.seed_problem.send_replace(error.to_string());
            }
        }
        options.connect_timeout =
            Options::default().connect_timeout.min(options.connect_timeout * 8);
        sleep(RETRY_PAUSE).await;
    };
    tracing::info!(cluster_id = %client.cluster_id(), "reached the cluster");
    let vouching = Vouching::begin(&gateway, &client).await;
    assert!(gateway.first_client.set(client.clone()).is_ok(), "a gateway connects once");
    tokio::join!(gateway.follow_service(&client), vouching.keep_on());
}

async fn accept(mut listener: Listener, threads: &[Thread], clients_max: usize, gateway: &Gateway) {
    for id in 1.. {
        let call = listener.accept().await;
        if threads.iter().map(Thread::connection_count).sum::<usize>() >= clients_max {
            gateway.metrics.connections_refused.inc();
            refuse(call.stream);
            continue;
        }
        gateway.metrics.connections_accepted.inc();
        let thread = threads.iter().min_by_key(|thread| thread.connection_count());
        let Thread { runtime, worker } = thread.expect("there is a thread");
        runtime.spawn(serve_client(call, id, worker.clone()));
    }
}

/// Says why, if that takes no waiting.
fn refuse(mut stream: Stream) {
    const REFUSAL: &[u8] = b"-ERR max number of clients reached\r\n";
    let mut bytes = Vec::new();
    match &mut stream {
        Stream::Plain(_) => bytes.extend(REFUSAL),
        Stream::Tls(stream) => {
            let tls = stream.get_mut().1;
            _ = tls.writer().write_all(REFUSAL).and_then(|()| tls.write_tls(&mut bytes));
        }
    }
    _ = SockRef::from(&stream).send(&bytes);
}

async fn serve_client(call: Call, id: u64, worker: Arc<Worker>) -> std::io::Result<()> {
    let Call { stream, deadline, stranger } = call;
    let socket = SockRef::from(&stream);
    let ip = |address: SockAddr| address.as_socket().ok_or(ErrorKind::Unsupported);
    let record = Record::new(id, ip(socket.peer_addr()?)?, ip(socket.local_addr()?)?);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&Probing::Usual.keepalive())?;
    let login = Login { deadline, stranger };
    match stream {
        Stream::Plain(socket) => {
            let socket = TcpStream::from_std(socket)?;
            connection::serve(socket, |it| Some(it.as_fd()), record, login, &worker).await;
        }
        Stream::Tls(stream) => {
            connection::serve(stream, |it| it.get_ref().0.descriptor(), record, login, &worker)
                .await;
        }
    }
    Ok(())
}
