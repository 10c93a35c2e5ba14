//! Lets a thread's other connections run between any two that have much to parse, or a long answer to make.
//!
//! A wide command takes milliseconds to parse. If it is then refused, nothing slows its sender down, and
//! hundreds of those in a row would keep everybody else waiting for seconds. Ordinary pipelines wait
//! here only while such commands are about. A command with a long answer, such as `COMMAND`, always does.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// A command of this many arguments is wide. Guessed: it takes a good part of a millisecond.
const WIDE_ARGUMENTS_MIN: usize = 2048;
/// Less input than this never waits. Guessed: most commands.
const LONG_INPUT_BYTES: usize = 16 << 10;
/// How long the turnstile is used after a wide command. Guessed.
const SPELL: Duration = Duration::from_secs(1);

/// Each thread has one.
#[derive(Default)]
pub struct Turnstile {
    line: tokio::sync::Mutex<()>,
    wide_at: Mutex<Option<Instant>>,
}

impl Turnstile {
    pub fn note_command(&self, arguments: usize) {
        if arguments >= WIDE_ARGUMENTS_MIN {
            *self.wide_at() = Some(Instant::now());
        }
    }

    pub fn applies_to(&self, input_bytes: usize) -> bool {
        input_bytes >= LONG_INPUT_BYTES && self.wide_at().is_some_and(|it| it.elapsed() < SPELL)
    }

    /// Ends once those before it have passed, and all else on the thread has had a chance to run.
    pub async fn pass(&self) {
        let _turn = self.line.lock().await;
        tokio::task::yield_now().await;
    }

    fn wide_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.wide_at.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::timeout;

    use crate::connection::{Login, serve};
    use crate::gateway::{Gateway, Worker};
    use crate::observe::Record;

    fn connect(worker: &Worker) -> DuplexStream {
        let ((client, stream), worker) = (duplex(1 << 20), worker.clone());
        let record = Record::without_socket();
        tokio::spawn(
            async move { serve(stream, |_| None, record, Login::from_now(), &worker).await },
        );
        client
    }

    /// Forty clients send `request` before another sends `PING`.
    async fn assert_ping_waits_for_few(request: &str) {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let mut crowd = Vec::from_iter((0..40).map(|_| connect(&worker)));
        let mut other = connect(&worker);
        for client in &mut crowd {
            client.write_all(request.as_bytes()).await.unwrap();
        }
        other.write_all(b"PING\r\n").await.unwrap();
        assert_eq!(other.read_u8().await.unwrap(), b'+');
        let parsed = worker.counters().commands.load(Relaxed) / request.lines().count() as u64;
        assert!(parsed < 10, "it waited for {parsed} clients");
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_with_wide_commands_keeps_nobody_waiting() {
        assert_ping_waits_for_few(&format!("ECHO{}\r\n", " k".repeat(30_000))).await;
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_one_whose_short_commands_have_long_replies() {
        assert_ping_waits_for_few("CLIENT LIST\r\n").await;
        assert_ping_waits_for_few(&"COMMAND\r\n".repeat(5)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_repeats_members_waits_for_a_turn_once_its_read_has_ended() {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let deadline = worker.gateway.deadline();
        for (request, waits) in [
            ("SRANDMEMBER k -60000\r\n".to_owned(), true),
            ("HRANDFIELD k -10 WITHVALUES\r\n".repeat(9), true),
            ("MULTI\r\nHRANDFIELD k -60000\r\nEXEC\r\n".to_owned(), true),
            ("SRANDMEMBER k 60000\r\n".to_owned(), false),
        ] {
            let mut client = connect(&worker);
            client.write_all(request.as_bytes()).await.unwrap();
            tokio::time::sleep(deadline / 2).await;
            let turn = worker.turnstile().line.lock().await;
            // Without a cluster, the read ends with an error.
            let mut error = pin!(async { while client.read_u8().await.unwrap() != b'-' {} });
            assert_eq!(timeout(2 * deadline, &mut error).await.is_err(), waits, "{request}");
            drop(turn);
            if waits {
                error.await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn commands_that_wait_for_a_turn_keep_their_places_even_if_the_input_ends() {
        let mut client =
            connect(&Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 });
        let input =
            "ECHO a\r\nCOMMAND DOCS\r\nMULTI\r\nCOMMAND DOCS\r\nEXEC\r\nECHO b\r\nCOMMAND DOCS\r\n";
        client.write_all(input.as_bytes()).await.unwrap();
        client.shutdown().await.unwrap();
        let mut replies = String::new();
        client.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies.replace("\r\n", " "), "$1 a *0 +OK +QUEUED *1 *0 $1 b *0 ");
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_one_whose_short_transactions_have_long_replies() {
        assert_ping_waits_for_few(&format!("MULTI\r\n{}EXEC\r\n", "COMMAND\r\n".repeat(50))).await;
    }
}
