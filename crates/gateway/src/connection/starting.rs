//! Serves the commands that come while the gateway doesn't know the cluster's current users.
//!
//! A command is judged as it is parsed. So one that needs the cluster stays unparsed until the users are known, or
//! until a deadline has passed. Invariant: what was parsed before they were known never reaches the cluster, and
//! only reports on health are given by rules that may be out of date.

use huddle_base::Time;
use huddle_redis::table::Spec;
use huddle_redis::{Logins, Refusal, Work};
use tokio::io::{AsyncRead, AsyncWrite};

use super::Shell;
use crate::known::USERS_IN_DOUBT;

/// How a connection's commands stand to the gateway's start.
#[derive(Default)]
pub(super) struct Start {
    /// Whether the queued commands may have been parsed before the users were known.
    are_unjudged: bool,
    /// Whether the next command has been left unparsed for want of them.
    pub must_wait: bool,
    /// Whether the client's pipeline has had its wait.
    pub has_waited: bool,
}

impl<S> Shell<'_, S> {
    /// Whether the next command must stay unparsed for now.
    #[inline]
    pub(super) fn holds_back(&mut self) -> bool {
        if self.worker.gateway.passwords.users_version() > 0 {
            self.start.are_unjudged &= self.connection.queued().commands > 0;
            return self.start.are_unjudged;
        }
        self.start.are_unjudged = true;
        let input = &mut self.socket.input;
        let may_wait = !self.start.has_waited && !input.is_dropping();
        let next = may_wait.then(|| input.parser.peek(&input.bytes, self.socket.limits)).flatten();
        let spec = next.and_then(|(_, mut words)| Spec::find(words.next()?));
        let spec = spec.or_else(|| inline_spec(&input.bytes).filter(|_| may_wait));
        self.start.must_wait = spec.is_some_and(Spec::needs_cluster);
        self.start.must_wait
    }

    #[inline]
    pub(super) fn are_rules_in_doubt(&self) -> bool {
        !self.worker.gateway.passwords.known.are_users_current()
            && self.connection.has_ruled_commands()
    }

    /// Why this work may not be done, if it was judged too early or by rules that may be old.
    fn objection(&self, work: &Work) -> Option<Refusal> {
        if self.are_rules_in_doubt() && !matches!(work, Work::Task(it) if it.kind.reports_health())
        {
            return Some(Refusal::Unavailable(USERS_IN_DOUBT.into()));
        }
        let is_local = matches!(work, Work::Task(task) if !task.kind.needs_cluster());
        let refusal = || Refusal::Unavailable(self.worker.gateway.unreached().to_string());
        (self.start.are_unjudged && !is_local).then(refusal)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    pub(super) fn refuse_unjudged(&mut self, work: &Work) -> Option<Refusal> {
        self.objection(work).inspect(|_| self.break_off_if_subscribing(work))
    }

    /// Waits until the cluster has been reached, for at most a deadline.
    pub(super) async fn await_cluster(&mut self) {
        let other_bytes = self.command_bytes();
        _ = self.socket.attend(self.worker.client(Time::NEVER), &self.holding, other_bytes).await;
        self.start.has_waited = true;
    }

    /// Waits a little for servers to confirm the users, as they soon do after a pause of this gateway.
    pub(super) async fn await_current_users(&mut self) {
        let (known, other_bytes) = (&self.worker.gateway.passwords.known, self.command_bytes());
        let waiting = known.await_current_users();
        self.start.has_waited = !self.socket.attend(waiting, &self.holding, other_bytes).await;
    }
}

/// The row of the next command, if that is a plain line and not an array.
fn inline_spec(input: &[u8]) -> Option<&'static Spec> {
    /// Derived: above the longest name.
    const NAME_BYTES_MAX: usize = 64;
    let start = input[..input.len().min(NAME_BYTES_MAX)].trim_ascii_start();
    Spec::find(start.split(u8::is_ascii_whitespace).next()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use huddle_redis::users::Users;
    use huddle_wire::service::User;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::sleep;

    use crate::connection::{Login, serve};
    use crate::gateway::{Gateway, Worker};
    use crate::records::Record;

    fn encode(commands: &str) -> String {
        let word = |word: &str| format!("${}\r\n{word}\r\n", word.len());
        let command = |it: &str| {
            format!("*{}\r\n{}", it.split(' ').count(), String::from_iter(it.split(' ').map(word)))
        };
        commands.split(", ").map(command).collect()
    }

    /// Sends `early`, and `late` a second after the gateway has heard the rules of `default`. Gives each reply's first word.
    async fn replies(early: &str, silence_s: u64, rules: &str, late: &str) -> String {
        let worker = Worker { gateway: Arc::new(Gateway::just_started()), index: 0 };
        let ((near, mut far), mut replies) = (tokio::io::duplex(1 << 16), String::new());
        let client = async {
            far.write_all(encode(early).as_bytes()).await.unwrap();
            sleep(Duration::from_secs(silence_s)).await;
            let users = [("default".into(), User { serial: 1, rules: rules.into() })];
            worker.gateway.passwords.known.set_users(Users::new(users.into()));
            sleep(Duration::from_secs(1)).await;
            far.write_all(encode(late).as_bytes()).await.unwrap();
            far.shutdown().await.unwrap();
            far.read_to_string(&mut replies).await.unwrap();
        };
        let serving = serve(near, |_| None, Record::without_socket(), Login::from_now(), &worker);
        tokio::join!(serving, client);
        Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next())).join(" ")
    }

    const NO_WRITES: &str = "on nopass ~* +@all -@write";

    #[tokio::test(start_paused = true)]
    async fn a_waiting_command_is_judged_by_the_users_that_arrive() {
        let replies = replies("PING, SET a 1, PUBLISH news tea", 1, NO_WRITES, "PING").await;
        assert_eq!(replies, "+PONG -NOPERM -NOPERM +PONG");
    }

    #[tokio::test(start_paused = true)]
    async fn a_pipeline_that_has_waited_in_vain_is_refused() {
        let replies = replies("SET a 1, GET a, DBSIZE, PING", 5, NO_WRITES, "SET a 1").await;
        assert_eq!(replies, "-UNAVAILABLE -UNAVAILABLE -UNAVAILABLE +PONG -NOPERM");
    }

    #[tokio::test(start_paused = true)]
    async fn a_transaction_that_was_queued_too_early_never_runs() {
        let replies = replies("MULTI, SET a 1", 5, NO_WRITES, "EXEC").await;
        assert_eq!(replies, "+OK +QUEUED -EXECABORT");
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_came_early_still_needs_the_password() {
        let rules = "on >tea ~* +@all";
        assert_eq!(replies("PING", 1, rules, "PING, AUTH tea").await, "+PONG -NOAUTH +OK");
        assert_eq!(replies("AUTH tea", 1, rules, "PING").await, "+OK +PONG");
        let early = "AUTH default tea, AUTH tea";
        assert_eq!(replies(early, 5, rules, "AUTH tea").await, "-LOADING -LOADING +OK");
    }
}
