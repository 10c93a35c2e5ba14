//! A connection's commands on channels, and the messages that come for it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::Buf;
use huddle_base::Time;
use huddle_commands::{Access, Error, Glob, Reply};
use huddle_net::clock;
use huddle_redis::failure::Failure;
use huddle_redis::table::{ChannelVerb, TaskKind};
use huddle_redis::tasks::{ChannelRequest, TOPICS_MAX, confirmation};
use huddle_redis::{Login, Outcome, Session, Task, Work};
use huddle_wire::channels::{HubAnswer, Publication, ToHub, Topic, TopicKind};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{timeout, timeout_at};

use super::Shell;
use crate::channels::{Answer, Channels, Mailbox, UNSENT_BYTES_MAX};
use crate::known::Known;

type Heard = <Answer as Future>::Output;

/// A connection's subscriptions, which end when this is dropped.
pub(super) struct Subscriber<'a> {
    channels: &'a Channels,
    mailbox: Arc<Mailbox>,
    /// Those of `SSUBSCRIBE` are counted apart, and so come second.
    topics: [BTreeSet<Topic>; 2],
    /// The version of the users and the login by which the topics were last judged.
    judged_by: Option<(u64, Option<Arc<Login>>)>,
}

impl Subscriber<'_> {
    /// Whether the session's present user may use all its topics.
    fn is_allowed(&mut self, session: &Session, known: &Known) -> bool {
        let login = &session.settings().login;
        let judged_by = Some((known.users_version(), login.clone()));
        let check_all = |access: &Access| {
            let mut topics = self.topics.iter().flatten();
            topics.try_for_each(|it| access.check_channel(&it.1, it.0 == TopicKind::Pattern))
        };
        let is_allowed = self.judged_by == judged_by || session.may_still(check_all);
        self.judged_by = judged_by.filter(|_| is_allowed);
        is_allowed && (login.is_none() || known.are_users_current())
    }

    fn end_all(&mut self) -> Option<Answer> {
        let topics = Vec::from_iter(std::mem::take(&mut self.topics).into_iter().flatten());
        (!topics.is_empty()).then(|| self.channels.change(&self.mailbox, topics, false))
    }
}

impl Drop for Subscriber<'_> {
    fn drop(&mut self) {
        drop(self.end_all());
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    /// Moves the messages that have come into the outbox. An error means that some have been lost, or would be, or
    /// that its user may no longer hear them.
    #[inline]
    pub(super) fn take_messages(&mut self) -> io::Result<()> {
        let Some(subscriber) = &mut self.subscriber else { return Ok(()) };
        let (session, known) = (self.connection.session(), &self.worker.gateway.passwords.known);
        let is_behind = self.socket.outbox.remaining() > UNSENT_BYTES_MAX;
        match subscriber.mailbox.take() {
            _ if !session.is_subscribed() => self.subscriber = None,
            Some(messages)
                if (messages.is_empty() || !is_behind) && subscriber.is_allowed(session, known) =>
            {
                messages.into_iter().for_each(|message| self.socket.outbox.reply(message));
            }
            _ => return Err(io::ErrorKind::ConnectionAborted.into()),
        }
        Ok(())
    }

    pub(super) async fn use_channels(
        &mut self,
        verb: ChannelVerb,
        task: &Task,
    ) -> Result<Reply, Error> {
        let channels = &self.worker.gateway.channels;
        match ChannelRequest::parse(verb, &task.words)? {
            ChannelRequest::Publish(publication) => {
                Ok(self.publish(vec![publication], true).await.remove(0))
            }
            ChannelRequest::Count(topics) => {
                let answer = self
                    .hear(channels.insist(ToHub::Count(topics.clone())), Failure::Unavailable)
                    .await?;
                let both = |((_, name), count): (Topic, u32)| {
                    [Reply::Bulk(name), Reply::Integer(count.into())]
                };
                Ok(Reply::Array(topics.into_iter().zip(answer.counts).flat_map(both).collect()))
            }
            ChannelRequest::List(kind, pattern) => {
                let names = self
                    .hear(channels.insist(ToHub::List(kind)), Failure::Unavailable)
                    .await?
                    .names;
                let glob = Glob::new(&pattern);
                Ok(match kind {
                    TopicKind::Pattern => Reply::count(names.len()),
                    _ => Reply::strings(names.into_iter().filter(|name| glob.matches(name))),
                })
            }
            ChannelRequest::Reset => self.reset().await,
            ChannelRequest::Subscribe(kind, topics) => self.change(task, kind, topics, true).await,
            ChannelRequest::Unsubscribe(kind, topics) => {
                self.change(task, kind, topics, false).await
            }
        }
    }

    pub(super) async fn publish_by(
        &mut self,
        all: Vec<Publication>,
        is_last: bool,
        ends_by: Time,
    ) -> Outcome {
        let (count, publishing) = (all.len(), self.publish(all, is_last));
        let replies = timeout_at(clock::instant(ends_by), publishing).await;
        Outcome::Published(
            replies.unwrap_or_else(|_| vec![Reply::Error(unanswered(Failure::Unknown)); count]),
        )
    }

    /// Gives each message's reply. The `is_last` ones end the connection's turn.
    async fn publish(&mut self, all: Vec<Publication>, is_last: bool) -> Vec<Reply> {
        let (count, channels) = (all.len(), &self.worker.gateway.channels);
        let request = ToHub::Publish(all, self.turn.as_ref().map(|place| place.turn.id));
        let answer = match &self.turn {
            Some(place) => place.ask(request.clone()),
            None => channels.ask(request.clone()),
        };
        let answer = channels.insist_after(answer, request);
        if let Some(mut place) = self.turn.take_if(|_| is_last) {
            place.audience = None;
        }
        match self.hear(answer, Failure::Unknown).await {
            Ok(answer) => answer.counts.into_iter().map(|it| Reply::Integer(it.into())).collect(),
            Err(error) => vec![Reply::Error(error); count],
        }
    }

    /// Sends a confirmation for each topic but the last, and returns that one's. After an error the connection ends.
    async fn change(
        &mut self,
        task: &Task,
        kind: TopicKind,
        mut topics: Vec<Topic>,
        subscribes: bool,
    ) -> Result<Reply, Error> {
        let (gateway, record) = (&self.worker.gateway, self.record);
        self.socket.failure = self.socket.failure.take().or(self.take_messages().err());
        let subscriber = self.subscriber.get_or_insert_with(|| {
            let (mailbox, topics) = (Mailbox::new(record.clone()), Default::default());
            Box::new(Subscriber { channels: &gateway.channels, mailbox, topics, judged_by: None })
        });
        let own = &mut subscriber.topics[usize::from(kind == TopicKind::Shard)];
        if subscribes && own.len() + topics.len() > TOPICS_MAX {
            return Err(format!("ERR a connection may have {TOPICS_MAX} subscriptions").into());
        } else if topics.is_empty() {
            topics.extend(own.iter().filter(|topic| topic.0 == kind).cloned());
        }
        let mut confirmations = Vec::new();
        for topic in &topics {
            _ = if subscribes { own.insert(topic.clone()) } else { own.remove(topic) };
            confirmations.push(confirmation(kind, subscribes, Some(topic.1.clone()), own.len()));
        }
        let last =
            confirmations.pop().unwrap_or_else(|| confirmation(kind, false, None, own.len()));
        let is_subscribed = subscriber.topics.iter().any(|topics| !topics.is_empty());
        subscriber.judged_by = None;
        let answer = gateway.channels.change(&subscriber.mailbox, topics.clone(), subscribes);
        let heard = self.await_answer(answer, Failure::Unavailable).await;
        if heard.is_err() {
            self.break_off();
        } else if !subscribes {
            self.socket.failure = self.socket.failure.take().or(self.take_messages().err());
        }
        heard.and_then(check_room).inspect_err(|_| {
            self.subscriber = None;
            self.connection.take_no_more();
        })?;
        self.connection.set_subscribed(is_subscribed);
        self.socket.outbox.protocol = task.settings.protocol;
        confirmations.into_iter().for_each(|confirmation| self.socket.outbox.reply(confirmation));
        Ok(last)
    }

    /// The messages that were published before it come first.
    async fn reset(&mut self) -> Result<Reply, Error> {
        if let Some(answer) = self.subscriber.as_mut().and_then(|it| it.end_all()) {
            self.await_answer(answer, Failure::Unavailable)
                .await
                .inspect_err(|_| self.break_off())?;
            self.socket.failure = self.socket.failure.take().or(self.take_messages().err());
        }
        Ok(self.connection.reset())
    }

    /// Clients take an error for their `SUBSCRIBE` as final, but send it again if the connection breaks.
    pub(super) fn break_off_if_subscribing(&mut self, refused: &Work) {
        if let Work::Task(Task { kind: TaskKind::Channels(ChannelVerb::Subscribe(_)), .. }) =
            refused
        {
            self.break_off();
        }
    }

    fn break_off(&mut self) {
        _ = self.socket.poll_write(&mut Context::from_waker(Waker::noop()));
        self.socket.failure = Some(io::ErrorKind::ConnectionAborted.into());
    }

    async fn hear(
        &mut self,
        answer: impl Future<Output = Heard>,
        failure: Failure,
    ) -> Result<HubAnswer, Error> {
        self.await_answer(answer, failure).await.and_then(check_room)
    }

    /// `failure` is for a request that may have reached the hub.
    async fn await_answer(
        &mut self,
        answer: impl Future<Output = Heard>,
        failure: Failure,
    ) -> Result<HubAnswer, Error> {
        let (waiting, other_bytes) =
            (timeout(self.worker.gateway.deadline(), answer), self.command_bytes());
        let failure = match self.socket.attend(waiting, &self.holding, other_bytes).await {
            Ok(Ok(Some(answer))) => return Ok(answer),
            Ok(Ok(None)) => Failure::Unavailable,
            _ => failure,
        };
        Err(unanswered(failure))
    }
}

fn unanswered(failure: Failure) -> Error {
    failure.for_all([].into_iter(), "the coordinator's leader didn't answer").into()
}

fn check_room(answer: HubAnswer) -> Result<HubAnswer, Error> {
    match answer.is_full {
        true => Err("ERR the cluster has too many subscriptions for that".into()),
        false => Ok(answer),
    }
}
