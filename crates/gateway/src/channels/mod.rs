//! The gateway's subscribers. `link` joins them to the hub, as `huddle_wire::channels` describes.
//!
//! Invariant: a subscriber gets every message from its confirmation on, in the hub's order, until it is closed. It is
//! closed if it falls behind, or if the link to the hub ends.

mod link;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use huddle_commands::Reply;
use huddle_redis::resp::reply_bytes;
use huddle_redis::tasks::delivery;
use huddle_wire::channels::{HubAnswer, Publication, ToHub, Topic, TopicKind};
use tokio::sync::{Notify, oneshot};

use crate::records::Record;
pub use link::keep_linked;

/// A subscriber that has this much unsent is closed. Guessed: a quarter of what Redis allows.
pub const UNSENT_BYTES_MAX: usize = 8 << 20;

/// A request, and who waits for its answer.
type Asking = (ToHub, oneshot::Sender<HubAnswer>);

#[derive(Default)]
pub struct Channels {
    state: Mutex<State>,
    has_requests: Notify,
}

#[derive(Default)]
struct State {
    /// Each topic's subscribers, by their connections' ids.
    topics: BTreeMap<Topic, BTreeMap<u64, Subscription>>,
    /// A connection has one of these at a time, and one more as it ends.
    unsent: Vec<Asking>,
    /// How many requests there have been for this link, and how many the hub has answered.
    asked: u64,
    answered: u64,
}

struct Subscription {
    mailbox: Arc<Mailbox>,
    /// The number of its request. A message that comes before the answer is for others, and a gap may follow it.
    request: u64,
}

/// What has come for one connection.
pub struct Mailbox {
    record: Arc<Record>,
    /// With the memory that they take. None once it is to be closed.
    messages: Mutex<Option<(Vec<Reply>, usize)>>,
}

impl Channels {
    /// The answer is dropped if the link to the hub ends first.
    pub fn ask(&self, request: ToHub) -> oneshot::Receiver<HubAnswer> {
        self.send(&mut lock(&self.state), request)
    }

    /// Subscribes a mailbox to these topics, or ends that.
    pub fn change(
        &self,
        mailbox: &Arc<Mailbox>,
        topics: Vec<Topic>,
        subscribes: bool,
    ) -> oneshot::Receiver<HubAnswer> {
        let state = &mut *lock(&self.state);
        let change = |topic: Topic| {
            let mut all = state.topics.remove(&topic).unwrap_or_default();
            let request = all.remove(&mailbox.record.id).map_or(state.asked + 1, |it| it.request);
            let own = Subscription { mailbox: mailbox.clone(), request };
            all.extend(subscribes.then_some((mailbox.record.id, own)));
            let count = all.len() as u32;
            state.topics.extend((count > 0).then(|| (topic.clone(), all)));
            (topic, count)
        };
        let request = ToHub::Subscribe(topics.into_iter().map(change).collect());
        self.send(state, request)
    }

    /// How many topics of this kind its clients subscribe to.
    pub fn count(&self, kind: TopicKind) -> usize {
        lock(&self.state).topics.keys().filter(|topic| topic.0 == kind).count()
    }

    /// Has every subscriber's connection look at its mailbox and its rights.
    pub fn wake_subscribers(&self) {
        let topics = &lock(&self.state).topics;
        topics.values().flat_map(BTreeMap::values).for_each(|it| it.mailbox.record.wake());
    }

    fn send(&self, state: &mut State, request: ToHub) -> oneshot::Receiver<HubAnswer> {
        let (sender, answer) = oneshot::channel();
        state.unsent.push((request, sender));
        state.asked += 1;
        self.has_requests.notify_one();
        answer
    }

    fn deliver(&self, publication: &Publication, topics: &[Topic]) {
        let state = lock(&self.state);
        for (topic, all) in topics.iter().filter_map(|topic| state.topics.get_key_value(topic)) {
            let message = delivery(topic, publication);
            let confirmed = all.values().filter(|it| it.request <= state.answered);
            confirmed.for_each(|it| it.mailbox.put(message.clone()));
        }
    }

    /// The hub has forgotten this gateway, or may have.
    fn start_over(&self) {
        let State { topics, .. } = std::mem::take(&mut *lock(&self.state));
        topics.values().flat_map(BTreeMap::values).for_each(|it| it.mailbox.close());
    }
}

impl Mailbox {
    pub fn new(record: Arc<Record>) -> Arc<Self> {
        Arc::new(Self { record, messages: Mutex::new(Some(Default::default())) })
    }

    /// None if its connection must be closed.
    pub fn take(&self) -> Option<Vec<Reply>> {
        lock(&self.messages).as_mut().map(|messages| std::mem::take(messages).0)
    }

    fn put(&self, message: Reply) {
        let mut messages = lock(&self.messages);
        let Some((all, bytes)) = &mut *messages else { return };
        *bytes += reply_bytes(&message);
        all.push(message);
        if all.len() == 1 || messages.take_if(|(_, bytes)| *bytes > UNSENT_BYTES_MAX).is_some() {
            self.record.wake();
        }
    }

    fn close(&self) {
        *lock(&self.messages) = None;
        self.record.wake();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::connection;
    use crate::gateway::{Gateway, Worker};

    #[test]
    fn a_subscriber_hears_only_what_follows_its_first_confirmation() {
        let (channels, mailbox) = (Channels::default(), Mailbox::new(Record::without_socket()));
        let topics: Vec<Topic> = vec![(TopicKind::Shard, "news".into())];
        let publication = Publication { channel: topics[0].clone(), message: "tea".into() };
        for (answered, heard) in [(0, 0), (1, 1)] {
            drop(channels.change(&mailbox, topics.clone(), true));
            lock(&channels.state).answered = answered;
            channels.deliver(&publication, &topics);
            assert_eq!(mailbox.take().unwrap().len(), heard);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_published_before_the_users_are_known() {
        let worker = Worker { gateway: Arc::new(Gateway::just_started()), index: 0 };
        let ((near, mut far), login) = (tokio::io::duplex(1024), connection::Login::from_now());
        far.write_all(b"PUBLISH news tea\r\nQUIT\r\n").await.unwrap();
        connection::serve(near, |_| None, Record::without_socket(), login, &worker).await;
        let mut replies = String::new();
        far.read_to_string(&mut replies).await.unwrap();
        assert!(replies.starts_with("-UNAVAILABLE"), "{replies}");
        assert_eq!(lock(&worker.gateway.channels.state).asked, 0);
    }
}
