use tokio::io::BufWriter;

use super::*;
use crate::gateway::Gateway;

/// What a connection is charged while its client reads nothing. Its stream takes the whole reply, as TLS does.
async fn charge_for_an_unread_reply(has_tls: bool) -> usize {
    let mut gateway = Gateway::without_cluster();
    gateway.args.tls_certificate = has_tls.then(Default::default);
    let worker = Worker { gateway: Arc::new(gateway), index: 0 };
    let (near, mut far) = tokio::io::duplex(64);
    let stream = BufWriter::with_capacity(TLS_UNSENT_BYTES_MAX, near);
    let mut connection =
        Connection::new(stream, &Record::without_socket(), Login::from_now(), &worker);
    far.write_all(b"COMMAND INFO get set\r\n").await.unwrap();
    timeout(Duration::from_secs(1), connection.run()).await.unwrap_err();
    assert!(!connection.outbox.has_remaining() && !connection.is_flushed);
    worker.gateway.memory.held_bytes()
}

#[tokio::test(start_paused = true)]
async fn what_tls_keeps_of_a_reply_counts() {
    let plain_bytes = charge_for_an_unread_reply(false).await;
    assert_eq!(charge_for_an_unread_reply(true).await, plain_bytes + TLS_UNSENT_BYTES_MAX);
}
