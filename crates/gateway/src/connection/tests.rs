use tokio::io::{AsyncReadExt, BufWriter, DuplexStream};
use tokio::time::sleep;

use super::socket::TLS_UNSENT_BYTES_MAX;
use super::*;
use crate::budget::Budget;
use crate::gateway::Gateway;

/// What a connection is charged while its client reads nothing. Its stream takes the whole reply, as TLS does.
async fn charge_for_an_unread_reply(has_tls: bool) -> usize {
    let mut gateway = Gateway::without_cluster();
    gateway.args.tls_certificate = has_tls.then(Default::default);
    let worker = Worker { gateway: Arc::new(gateway), index: 0 };
    let (near, mut far) = tokio::io::duplex(64);
    let stream = BufWriter::with_capacity(TLS_UNSENT_BYTES_MAX, near);
    let record = Record::without_socket();
    let mut connection = Shell::new(stream, &record, Login::from_now(), &worker);
    far.write_all(b"COMMAND INFO get set\r\n").await.unwrap();
    timeout(Duration::from_secs(1), connection.run()).await.unwrap_err();
    assert!(!connection.socket.outbox.has_remaining() && !connection.socket.is_flushed);
    worker.gateway.budget.held_bytes()
}

#[tokio::test(start_paused = true)]
async fn what_tls_keeps_of_a_reply_counts() {
    let plain_bytes = charge_for_an_unread_reply(false).await;
    assert_eq!(charge_for_an_unread_reply(true).await, plain_bytes + TLS_UNSENT_BYTES_MAX);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_reads_is_parsed_a_turn_at_a_time_unless_they_must_be_one_snapshot() {
    for (name, parsed) in [("MGET", 5), ("HUDDLE.FETCH", 1)] {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let _others = Vec::from_iter((0..10_000).map(|_| worker.gateway.begin_batch()));
        let ((near, mut far), record) = (tokio::io::duplex(1 << 20), Record::without_socket());
        let mut shell = Shell::new(near, &record, Login::from_now(), &worker);
        far.write_all(format!("{name}{}\r\n", " k".repeat(100)).repeat(5).as_bytes())
            .await
            .unwrap();
        shell.transfer().await.unwrap();
        shell.connection.note_backlog();
        shell.parse_ahead(shell.room());
        assert_eq!(shell.connection.queued().commands, parsed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_thread_reads_ahead_only_for_a_few_connections() {
    for (is_full, others, parsed) in [(true, 8, 1), (true, 1, 5), (false, 8, 5)] {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let others = others * worker.gateway.clients.len();
        let _others = Vec::from_iter((0..others).map(|_| worker.gateway.begin_batch()));
        let later = huddle_net::clock::now() + Duration::from_secs(600);
        worker.gateway.fullness[0].is_full(later, Duration::ZERO, is_full);
        let ((near, mut far), record) = (tokio::io::duplex(1 << 20), Record::without_socket());
        let mut shell = Shell::new(near, &record, Login::from_now(), &worker);
        let fetches = format!("HUDDLE.FETCH{}\r\n", " k".repeat(100)).repeat(5);
        far.write_all(fetches.as_bytes()).await.unwrap();
        shell.transfer().await.unwrap();
        shell.connection.note_backlog();
        shell.parse_ahead(shell.room());
        assert_eq!(shell.connection.queued().commands, parsed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_was_parsed_whole_is_still_refused_once_it_is_old() {
    for (age_s, is_refused) in [(0, false), (5, true)] {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let ((near, mut far), record) = (tokio::io::duplex(1 << 20), Record::without_socket());
        let mut shell = Shell::new(near, &record, Login::from_now(), &worker);
        // Only the last takes them past the most keys of a snapshot.
        let backlog = format!("MGET{}\r\n", " k".repeat(1000)).repeat(66);
        far.write_all(backlog.as_bytes()).await.unwrap();
        shell.transfer().await.unwrap();
        shell.connection.note_backlog();
        shell.parse_ahead(shell.room());
        shell.parse_rest_of_pipeline(shell.room()).await.unwrap();
        assert_eq!(shell.connection.queued().commands, 66);

        let now = huddle_net::clock::now();
        for mut other in (100..110).map(crate::backlog::Backlog::new) {
            other.note_read(now + Duration::from_secs(age_s), 1);
            other.refuse_at(&worker.gateway.overload, now);
        }
        shell.socket.input.backlog.note_read(now + Duration::from_secs(age_s), 0);
        timeout(Duration::from_millis(1), shell.take_turns()).await.ok();
        assert_eq!(
            worker.counters().reads_shed.load(std::sync::atomic::Ordering::Relaxed) > 0,
            is_refused
        );
    }
}

/// Stops a gateway a second after `input` was sent. Gives how long that took, and the outcome of `client`.
async fn stop_beside<T>(
    input: &str,
    client: impl AsyncFnOnce(&mut DuplexStream) -> T,
) -> (Duration, T) {
    let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
    let (near, mut far) = tokio::io::duplex(1024);
    let stopping = async {
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        worker.gateway.finish_connections().await;
        began.elapsed()
    };
    let process = async {
        let serving = async {
            serve(near, |_| None, Record::without_socket(), Login::from_now(), &worker).await;
            std::future::pending().await
        };
        tokio::select! { took = stopping => took, never = serving => never }
    };
    let client = async {
        far.write_all(input.as_bytes()).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        client(&mut far).await
    };
    tokio::join!(process, client)
}

async fn read_all(stream: &mut DuplexStream) -> String {
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    replies
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_stops_sends_the_replies_that_it_owes() {
    let pings = "PING\r\n".repeat(1000);
    let send_and_read = async |far: &mut DuplexStream| {
        far.write_all(pings.as_bytes()).await.unwrap();
        read_all(far).await
    };
    assert_eq!(stop_beside(&pings, send_and_read).await.1, "+PONG\r\n".repeat(1000));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_stops_finishes_a_transaction_that_has_begun_and_begins_nothing_else() {
    let input = "MULTI\r\nSCRIPT FLUSH\r\nDBSIZE\r\nSCRIPT EXISTS a\r\nEXEC\r\n\
        MULTI\r\nSET c 1\r\nEXEC\r\n";
    let (_, replies) = stop_beside(input, read_all).await;
    assert!(replies.contains("*3\r\n+OK\r\n-UNAVAILABLE "), "{replies}");
    assert_eq!(replies.lines().last(), Some(":0"));

    let input = "MULTI\r\nSET a 1\r\nSELECT 1\r\nSET b 1\r\nEXEC\r\nMULTI\r\nSET c 1\r\nEXEC\r\n";
    let (_, replies) = stop_beside(input, read_all).await;
    assert!(replies.lines().last().unwrap().starts_with("-UNAVAILABLE a b "), "{replies}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_has_begun_sends_its_messages_though_its_client_is_gone() {
    for is_killed in [false, true] {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let ((near, mut far), record) = (tokio::io::duplex(1024), Record::without_socket());
        far.write_all(b"MULTI\r\nPUBLISH c 1\r\nTIME\r\nPUBLISH c 2\r\nEXEC\r\n").await.unwrap();
        let hub = async {
            let _far = is_killed.then_some(far);
            let mut requests = 0;
            for _ in 0..3 {
                sleep(Duration::from_millis(10)).await;
                is_killed.then(|| worker.gateway.connections.kill(&record));
                requests += worker.gateway.channels.answer_all().len();
            }
            requests
        };
        let serving = serve(near, |_| None, record.clone(), Login::from_now(), &worker);
        assert_eq!(tokio::join!(serving, hub).1, 2, "killed: {is_killed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_stops_waits_for_a_client_that_may_not_have_read_its_replies() {
    assert!(stop_beside("PING\r\n", async |_| ()).await.0 >= LAST_REPLIES_TIMEOUT);
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn a_gateway_that_stops_waits_for_replies_that_its_kernel_still_holds() {
    use std::io::Write;
    use std::os::fd::AsFd;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _busy_client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut socket, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    while socket.write(&[0; 1 << 16]).is_ok() {}
    let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
    let socket = tokio::net::TcpStream::from_std(socket).unwrap();
    let record = Record::without_socket();
    let mut connection = Shell::new(socket, &record, Login::from_now(), &worker);
    connection.socket.socket_of = |it| Some(it.as_fd());
    sleep(Duration::from_secs(60)).await;

    let began = Instant::now();
    _ = connection.send_last_replies().await;
    assert!(began.elapsed() >= LAST_REPLIES_TIMEOUT);
}

/// Whether a client may be shed, if it sends twice, seconds apart, while its stream takes no reply.
async fn may_shed_a_sender(socket_of: SocketOf<DuplexStream>) -> bool {
    let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
    let (near, mut far) = tokio::io::duplex(64);
    let record = Record::without_socket();
    let mut connection = Shell::new(near, &record, Login::from_now(), &worker);
    connection.socket.socket_of = socket_of;
    far.write_all(b"COMMAND INFO get set\r\n").await.unwrap();
    timeout(Duration::from_secs(1), connection.run()).await.unwrap_err();
    for seconds in [0, 5] {
        let now = huddle_net::clock::now() + Duration::from_secs(seconds);
        connection.socket.input.backlog.note_read(now, 9);
        let mut context = Context::from_waker(std::task::Waker::noop());
        assert!(connection.socket.poll_write(&mut context).is_pending());
    }
    connection.socket.input.backlog.may_refuse()
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_is_known_by_its_second_piece() {
    assert!(!may_shed_a_sender(|_| None).await);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_was_held_up_takes_no_stream_for_a_pipeline() {
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixStream;
    use std::sync::LazyLock;

    static WITH_ROOM: LazyLock<(UnixStream, UnixStream)> =
        LazyLock::new(|| UnixStream::pair().unwrap());
    assert!(may_shed_a_sender(|_| Some(WITH_ROOM.0.as_fd())).await);
}

#[tokio::test(start_paused = true)]
async fn no_client_keeps_a_gateway_from_stopping() {
    for input in ["", "MONITOR\r\n", "GET", &"PING\r\n".repeat(1000)] {
        let (took, ()) = stop_beside(input, async |_| ()).await;
        assert!(took < LAST_REPLIES_TIMEOUT + Duration::from_millis(100));
    }
}

/// What a client gets for `input` from a gateway that has no memory.
async fn replies_in_a_shortage(input: &str) -> String {
    let mut gateway = Gateway::without_cluster();
    gateway.budget = Budget::new(2);
    let worker = Worker { gateway: Arc::new(gateway), index: 0 };
    let (near, mut far) = tokio::io::duplex(1 << 20);
    far.write_all(input.as_bytes()).await.unwrap();
    let serving = serve(near, |_| None, Record::without_socket(), Login::from_now(), &worker);
    tokio::join!(serving, read_all(&mut far)).1
}

/// After an error it would send `GET` and `SET`, and so lose others' increments.
#[tokio::test(start_paused = true)]
async fn a_shortage_gives_no_error_to_what_may_be_an_increment_of_django_redis() {
    let script = format!("\n{0}return redis.call('INCRBY', KEYS[1], ARGV[1])\n{0}", " ".repeat(20));
    let words = ["EVAL", &script, "1", "k", "1"].map(|it| format!("${}\r\n{it}\r\n", it.len()));
    let increment = format!("*5\r\n{}", words.concat());
    for input in ["HELLO 3\r\n", &increment[..9], &increment] {
        assert_eq!(replies_in_a_shortage(input).await, "", "{input}");
    }
    let large = format!("*2\r\n$4\r\nECHO\r\n$999999\r\n{}", "x".repeat(500_000));
    assert_eq!(replies_in_a_shortage(&large).await, format!("-{OVERLOADED}\r\n"));
}

/// Has a socket whose client sends without end wait for a second.
async fn read_ahead(worker: &Worker, holding: &Holding<'_>, is_flush: bool) -> usize {
    let stream = tokio::io::join(tokio::io::repeat(b'x'), tokio::io::sink());
    let limits = worker.gateway.open_connection(&Record::without_socket()).session().limits();
    let mut socket = Socket::new(stream, worker, 1, limits);
    socket.watches_for_end = is_flush;
    socket.attend(tokio::time::sleep(2 * SLOW), holding, 0).await;
    socket.input.bytes.len()
}

#[tokio::test]
async fn slow_pipelines_are_read_while_a_batch_runs_and_keep_nobody_else_from_reading_ahead() {
    let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
    let (budget, mut lengths) = (&worker.gateway.budget, Vec::new());
    let holdings = [(); 4].map(|()| budget.join());
    for holding in &holdings {
        lengths.push(read_ahead(&worker, holding, false).await);
    }
    assert!(lengths[0] > 16 << 20, "its sender waited for the whole batch");
    assert!(budget.held_bytes() >= lengths.iter().sum());
    assert_eq!(budget.read_ahead_bytes(), usize::MAX);
}

#[tokio::test(start_paused = true)]
async fn a_flush_reads_on_until_memory_is_tight() {
    for (eighths_held, reads_on) in [(3, true), (5, false)] {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let holdings = Vec::from_iter((0..500).map(|_| worker.gateway.budget.join()));
        holdings[0].set(worker.gateway.args.buffer_bytes / 8 * eighths_held);
        assert_eq!(read_ahead(&worker, &holdings[1], true).await > 4 << 20, reads_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_parsed_whole_though_memory_is_scarce_and_its_stream_holds_little_at_once() {
    let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
    let others = Vec::from_iter((0..500).map(|_| worker.gateway.budget.join()));
    others[0].set(worker.gateway.args.buffer_bytes / 2);
    let ((near, mut far), record) = (tokio::io::duplex(20_000), Record::without_socket());
    let mut shell = Shell::new(near, &record, Login::from_now(), &worker);
    let pipeline = "*2\r\n$3\r\nGET\r\n$1\r\na\r\n".repeat(30_000);
    let _client =
        tokio::spawn(async move { far.write_all(pipeline.as_bytes()).await.map(|()| far) });
    shell.transfer().await.unwrap();
    let room = shell.room();
    shell.parse_ahead(room);
    assert!(shell.parse_rest_of_pipeline(room).await.unwrap());
    assert_eq!(shell.connection.queued().commands, 30_000);
}
