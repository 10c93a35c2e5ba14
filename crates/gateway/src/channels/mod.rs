//! The gateway's subscribers. `link` joins them to the hub, as `huddle_wire::channels` describes.
//!
//! Invariant: a subscriber gets every message from its confirmation on, in the hub's order, until the hub has ended
//! its subscription. It is closed if it falls behind, if the link to the hub ends, or if an event for it may be lost.

mod asking;
mod link;
mod owed;
mod places;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use huddle_commands::Reply;
use huddle_redis::resp::reply_bytes;
use huddle_redis::tasks::delivery;
use huddle_wire::channels::{Era, HubAnswer, Publication, ToHub, Topic, TopicKind, TurnId};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::records::Record;
pub use asking::NoTurn;
pub use link::keep_linked;
pub use places::{Place, Turn};

/// A subscriber that has this much unsent is closed. Guessed: a quarter of what Redis allows.
pub const UNSENT_BYTES_MAX: usize = 8 << 20;

/// It gives none if the request has had no effect, and is dropped if that isn't known.
pub type Answer = oneshot::Receiver<Option<HubAnswer>>;
/// A request, and who waits for its answer.
type Asking = (ToHub, oneshot::Sender<Option<HubAnswer>>);

#[derive(Default)]
pub struct Channels {
    state: Mutex<State>,
    has_requests: Notify,
    turns_taken: AtomicU64,
    turn_wasted_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    /// Each topic's subscribers, by their connections' ids.
    topics: BTreeMap<Topic, BTreeMap<u64, Subscription>>,
    /// Ended subscriptions, which the hub counts until it answers the request of this number.
    ending: VecDeque<(u64, Arc<Mailbox>, BTreeSet<Topic>)>,
    /// Whether the last search found no hub. Another is then under way.
    has_no_hub: bool,
    /// Who waits for each turn.
    turns: BTreeMap<TurnId, oneshot::Sender<Era>>,
    /// A connection has one of these at a time, and one more as it or its turn ends.
    unsent: VecDeque<Asking>,
    /// How many requests there have been for this link, and how many the hub has answered.
    asked: u64,
    answered: u64,
    answered_at: Option<Instant>,
    /// It outlasts the link.
    owed: owed::Owed,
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
    /// It fails at once while there is no hub, or a connection's other commands would fall ever further behind.
    pub fn ask(&self, request: ToHub) -> Answer {
        let (sender, answer) = oneshot::channel();
        self.pass_on((request, sender));
        answer
    }

    fn pass_on(&self, asking: Asking) {
        let state = &mut *lock(&self.state);
        match state.has_no_hub {
            true => {
                state.owed.note_dropped(&asking.0);
                _ = asking.1.send(None);
            }
            false => self.send(state, asking),
        }
    }

    /// Subscribes a mailbox to these topics, or ends that.
    pub fn change(&self, mailbox: &Arc<Mailbox>, topics: Vec<Topic>, subscribes: bool) -> Answer {
        let state = &mut *lock(&self.state);
        let mut ended = BTreeSet::new();
        let change = |topic: Topic| {
            let mut all = state.topics.remove(&topic).unwrap_or_default();
            let request = all.remove(&mailbox.record.id).map_or(state.asked + 1, |it| it.request);
            ended.extend((!subscribes && request <= state.answered).then(|| topic.clone()));
            let own = Subscription { mailbox: mailbox.clone(), request };
            all.extend(subscribes.then_some((mailbox.record.id, own)));
            let count = all.len() as u32;
            state.topics.extend((count > 0).then(|| (topic.clone(), all)));
            (topic, count)
        };
        let request = ToHub::Subscribe(topics.into_iter().map(change).collect());
        state.ending.extend((!ended.is_empty()).then(|| (state.asked + 1, mailbox.clone(), ended)));
        let (sender, answer) = oneshot::channel();
        self.send(state, (request, sender));
        answer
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

    fn send(&self, state: &mut State, asking: Asking) {
        state.asked += 1;
        state.owed.note_asked(state.asked, &asking.0);
        state.unsent.push_back(asking);
        self.has_requests.notify_one();
    }

    fn deliver(&self, publication: &Publication, topics: &[Topic]) {
        let state = lock(&self.state);
        for topic in topics {
            let message = delivery(topic, publication);
            state.hearers(topic).for_each(|mailbox| mailbox.put(message.clone()));
        }
    }

    fn note_answer(&self) {
        let state = &mut *lock(&self.state);
        (state.answered, state.answered_at) = (state.answered + 1, Some(Instant::now()));
        state.ending.pop_front_if(|it| it.0 == state.answered);
        state.owed.note_answer(state.answered);
    }

    fn close_hearers(&self, topics: &[Topic]) {
        let state = lock(&self.state);
        topics.iter().flat_map(|topic| state.hearers(topic)).for_each(Mailbox::close);
    }

    fn close_hearers_if(&self, is_concerned: fn(&Topic) -> bool) {
        let state = lock(&self.state);
        let topics = state.topics.keys().chain(state.ending.iter().flat_map(|it| &it.2));
        for topic in BTreeSet::from_iter(topics.filter(|it| is_concerned(it))) {
            state.hearers(topic).for_each(Mailbox::close);
        }
    }

    fn note_search(&self, state: &mut State, has_no_hub: bool) {
        state.has_no_hub = has_no_hub;
        if !has_no_hub && let Some(request) = state.owed.take_request() {
            self.send(state, (request, oneshot::channel().0));
        }
    }

    /// The hub has forgotten this gateway, or may have.
    fn start_over(&self, has_no_hub: bool) {
        let State { topics, unsent, .. } = {
            let state = &mut *lock(&self.state);
            state.owed.note_end_of_link();
            let owed = std::mem::take(&mut state.owed);
            let old = std::mem::replace(state, State { owed, ..State::default() });
            self.note_search(state, has_no_hub);
            old
        };
        topics.values().flat_map(BTreeMap::values).for_each(|it| it.mailbox.close());
        unsent.into_iter().for_each(|(_, asker)| _ = asker.send(None));
    }
}

impl State {
    fn hearers<'a>(&'a self, topic: &'a Topic) -> impl Iterator<Item = &'a Mailbox> {
        let all = self.topics.get(topic).into_iter().flat_map(BTreeMap::values);
        let confirmed = all.filter(|it| it.request <= self.answered).map(|it| &*it.mailbox);
        confirmed.chain(self.ending.iter().filter(move |it| it.2.contains(topic)).map(|it| &*it.1))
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

    use huddle_wire::channels::may_hear_events;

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

    fn subscribed(channels: &Channels, topic: &Topic) -> Arc<Mailbox> {
        let mailbox = Mailbox::new(Record::without_socket());
        drop(channels.change(&mailbox, vec![topic.clone()], true));
        channels.note_answer();
        mailbox
    }

    #[test]
    fn a_subscriber_hears_all_that_comes_before_its_ending_is_confirmed() {
        let (channels, topics) = (Channels::default(), vec![(TopicKind::Channel, "news".into())]);
        let mailbox = subscribed(&channels, &topics[0]);
        let publication = Publication { channel: topics[0].clone(), message: "tea".into() };
        drop(channels.change(&mailbox, topics.clone(), false));
        for heard in [1, 0] {
            channels.deliver(&publication, &topics);
            assert_eq!(mailbox.take().unwrap().len(), heard);
            channels.note_answer();
        }
    }

    #[test]
    fn a_lost_event_closes_only_those_who_might_have_heard_it() {
        for (kind, name, is_closed) in [
            (TopicKind::Channel, "__keyevent@0__:expired", true),
            (TopicKind::Pattern, "__keyspace@0__:cart:*", true),
            (TopicKind::Pattern, "__key*__:*", true),
            (TopicKind::Pattern, "*:expired", true),
            (TopicKind::Pattern, "news:*", false),
            (TopicKind::Channel, "*", false),
        ] {
            let channels = Channels::default();
            let mailbox = subscribed(&channels, &(kind, name.into()));
            channels.close_hearers_if(may_hear_events);
            assert_eq!(mailbox.take().is_none(), is_closed, "{name}");
        }
    }

    /// The replies of a gateway that can't find the hub, and how many deadlines they took.
    async fn without_hub(commands: &str, knows_users: bool) -> (String, u128) {
        let worker = Worker { gateway: Arc::new(Gateway::just_started()), index: 0 };
        let (gateway, began) = (&worker.gateway, tokio::time::Instant::now());
        if knows_users {
            gateway.passwords.known.set_users(Default::default());
        }
        let ((near, mut far), login) = (tokio::io::duplex(1 << 16), connection::Login::from_now());
        far.write_all(commands.as_bytes()).await.unwrap();
        let (no_client, mut replies) = (tokio::sync::SetOnce::new(), String::new());
        tokio::select! {
            _ = connection::serve(near, |_| None, Record::without_socket(), login, &worker) => {}
            () = keep_linked(&gateway.channels, &no_client, &huddle_net::Security::Plain, gateway.deadline()) => {}
        }
        far.read_to_string(&mut replies).await.unwrap();
        (replies, began.elapsed().as_millis() / gateway.deadline().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_message_waits_for_a_hub_that_is_gone() {
        let commands = "PUBLISH news tea\r\n".repeat(10) + "QUIT\r\n";
        let (replies, deadlines) = without_hub(&commands, true).await;
        assert_eq!(replies.matches("-UNAVAILABLE").count(), 10, "{replies}");
        assert!(deadlines <= 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_subscription_that_fails_for_now_gets_no_reply_that_a_client_would_take_as_final() {
        for knows_users in [true, false] {
            let commands = "PING\r\nSUBSCRIBE news\r\nQUIT\r\n";
            assert_eq!(without_hub(commands, knows_users).await.0, "+PONG\r\n");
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
