//! Gateways' subscriptions, while this server leads the coordinator. `huddle_wire::channels` has the protocol.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_commands::Glob;
use huddle_wire::channels::{
    Announcement, Audience, EventPlace, FromHub, HubAnswer, LastEvent, NAME_BYTES_MAX, Publication,
    ToHub, Topic, TopicKind, may_hear_events,
};
use huddle_wire::coordination::Report;
use huddle_wire::limits::REPLY_BYTES_MAX;
use huddle_wire::{CellId, ConnectionId};

use crate::pubsub::hub_turns::Turns;
use crate::pubsub::lost_turns::LostTurns;

/// The memory for all subscriptions. Guessed.
const BYTES_MAX: usize = 64 << 20;
/// What one takes beside its name. Derived: a node of a map.
const OVERHEAD_BYTES: usize = 256;
/// Derived: each message is matched against all of them, which then takes about a tenth of a millisecond.
const PATTERNS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Hub {
    /// Zero while this server doesn't lead.
    pub term: u64,
    /// How many subscribers each gateway has.
    topics: BTreeMap<Topic, BTreeMap<ConnectionId, u32>>,
    patterns: BTreeMap<Bytes, Glob>,
    bytes: usize,
    /// Those that have ever subscribed.
    gateways: BTreeSet<ConnectionId>,
    /// Those that have ever asked anything.
    links: BTreeSet<ConnectionId>,
    /// The place up to which each cell's events have been published, or called lost.
    heard: BTreeMap<CellId, EventPlace>,
    /// When somebody first subscribed to events.
    listened_since: Option<Time>,
    turns: Turns,
    lost_turns: LostTurns,
    pub outputs: Vec<(ConnectionId, FromHub)>,
    /// The open connections whose gateways have just ended them. No later request of theirs may be served.
    pub ended: Vec<ConnectionId>,
}

impl Hub {
    pub fn new(term: u64) -> Self {
        Self { term, lost_turns: LostTurns::new(term), ..Self::default() }
    }

    /// Forgets its gateways and their turns. Gives those that have sent it any request.
    pub fn start_afresh(&mut self, term: u64) -> impl Iterator<Item = ConnectionId> + use<> {
        let former = std::mem::replace(self, Self::new(term));
        if former.term == term && !planted::is_on(Bug::RepeatEras) {
            self.lost_turns = former.lost_turns;
            self.lost_turns.note(Audience(None));
        }
        former.turns.into_gateways()
    }

    pub fn handle(&mut self, now: Time, from: ConnectionId, request: ToHub) {
        let mut answer = HubAnswer { term: self.term, link: from.0, ..HubAnswer::default() };
        self.links.insert(from);
        self.turns.note_request(now, from);
        match request {
            ToHub::Subscribe(all) => {
                if all.iter().any(|(topic, _)| may_hear_events(topic)) {
                    self.listened_since.get_or_insert(now);
                }
                all.into_iter()
                    .for_each(|(topic, count)| answer.is_full |= !self.set(from, &topic, count));
            }
            ToHub::Publish(all, Some(turn)) if !self.turns.is_held((from, turn)) => {
                probe::hit("node: messages came out of turn");
                answer.counts = vec![0; all.len()];
                self.withhold(&Audience::of(all.into_iter().map(|it| it.channel)));
            }
            ToHub::Publish(all, _) => {
                answer.counts.extend(all.into_iter().map(|it| self.publish(it)))
            }
            ToHub::AwaitTurn(turn, keys, audience) => {
                answer.is_full = !self.turns.ask((from, turn), keys, audience)
            }
            ToHub::Withhold(audience) if planted::is_on(Bug::ForgetUnknownCommit) => {
                self.withhold(&audience)
            }
            ToHub::Withhold(audience) => self.note_loss(audience),
            ToHub::EndTurn(turn) => self.turns.end((from, turn)),
            ToHub::Count(topics) => answer.counts.extend(topics.iter().map(|it| self.count(it))),
            ToHub::MoveTo(link) if self.links.contains(&ConnectionId(link)) => {
                self.end_link(from, Some(ConnectionId(link)));
                answer.link = link;
            }
            ToHub::EndLink { term, link }
                if term == self.term && self.links.contains(&ConnectionId(link)) =>
            {
                self.forget(ConnectionId(link));
                self.ended.push(ConnectionId(link));
            }
            ToHub::MoveTo(_) | ToHub::EndLink { .. } => {}
            ToHub::List(kind) => {
                let (topics, mut bytes) = (self.topics.range((kind, Bytes::new())..), 0);
                for ((_, name), _) in topics.take_while(|(topic, _)| topic.0 == kind) {
                    bytes += name.len();
                    answer.is_full = bytes > REPLY_BYTES_MAX;
                    answer.names.extend((!answer.is_full).then(|| name.clone()));
                }
            }
        }
        self.outputs.push((from, FromHub::Answer(answer)));
        self.tell_turns();
    }

    fn withhold(&mut self, Audience(channels): &Audience) {
        // Each cell's report may ask for this. Naming every topic each time would overflow the hub, and so end an era.
        let Some(channels) = channels else {
            return self.outputs.extend(self.gateways.iter().map(|&to| (to, FromHub::AllWithheld)));
        };
        let matched = BTreeSet::from_iter(channels.iter().flat_map(|it| self.matches(it).0));
        self.outputs.extend(matched.into_iter().map(|(to, it)| (to, FromHub::Withheld(it))));
    }

    fn note_loss(&mut self, audience: Audience) {
        self.withhold(&audience);
        if !planted::is_on(Bug::ForgetLostTurn) {
            self.lost_turns.note(audience);
        }
    }

    fn tell_turns(&mut self) {
        std::mem::take(&mut self.turns.lost).into_iter().for_each(|it| self.note_loss(it));
        let era = self.lost_turns.era;
        self.outputs
            .extend(self.turns.granted.drain(..).map(|(to, turn)| (to, FromHub::Turn(turn, era))));
    }

    pub fn announce(&mut self, now: Time, Announcement { cell, after, events }: Announcement) {
        let through = events.last().map_or(after.place, |(place, _)| *place);
        let heard = self.follow(now, cell, after, through);
        events.into_iter().filter(|it| it.0 > heard).for_each(|(_, event)| _ = self.publish(event));
    }

    pub fn note_report(&mut self, now: Time, report: &Report) {
        self.follow(now, report.cell, report.last_event, (report.applied, u32::MAX));
        self.lost_turns.judge(report).into_iter().for_each(|it| self.withhold(&it));
    }

    /// Tells the gateways if the `last` event never came. Returns how far the cell had been heard.
    fn follow(
        &mut self,
        now: Time,
        cell: CellId,
        last: LastEvent,
        through: EventPlace,
    ) -> EventPlace {
        // Earlier events were for an earlier hub.
        let matters = self
            .listened_since
            .is_some_and(|since| self.heard.contains_key(&cell) || last.age <= now - since);
        let heard = self.heard.entry(cell).or_insert((0, u32::MAX));
        if matters && last.place > *heard {
            probe::hit("node: the hub has missed an event");
            self.outputs.extend(self.gateways.iter().map(|&to| (to, FromHub::EventsLost)));
        }
        std::mem::replace(heard, through.max(*heard))
    }

    /// Each gateway's topics that a channel matches, and how many subscriptions those have.
    fn matches(&self, channel @ (kind, name): &Topic) -> (BTreeMap<ConnectionId, Vec<Topic>>, u32) {
        let patterns =
            self.patterns.iter().filter(|it| *kind == TopicKind::Channel && it.1.matches(name));
        let patterns = patterns.map(|(pattern, _)| (TopicKind::Pattern, pattern.clone()));
        let (mut matched, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0_u32);
        for topic in [channel.clone()].into_iter().chain(patterns) {
            count = count.saturating_add(self.count(&topic));
            for &gateway in self.topics.get(&topic).into_iter().flat_map(BTreeMap::keys) {
                matched.entry(gateway).or_default().push(topic.clone());
            }
        }
        (matched, count)
    }

    /// Says how many subscriptions it matches.
    fn publish(&mut self, publication: Publication) -> u32 {
        let (matched, count) = self.matches(&publication.channel);
        let delivery =
            |(gateway, topics)| (gateway, FromHub::Delivery(publication.clone(), topics));
        self.outputs.extend(matched.into_iter().map(delivery));
        count
    }

    pub fn forget(&mut self, gateway: ConnectionId) {
        self.end_link(gateway, None);
    }

    fn end_link(&mut self, gateway: ConnectionId, heir: Option<ConnectionId>) {
        self.links.remove(&gateway);
        heir.into_iter().for_each(|heir| self.turns.hand_over(gateway, heir));
        self.turns.forget(gateway);
        self.tell_turns();
        if !self.gateways.remove(&gateway) {
            return;
        }
        let own = self.topics.iter().filter(|(_, gateways)| gateways.contains_key(&gateway));
        for (topic, count) in Vec::from_iter(own.map(|(topic, all)| (topic.clone(), all[&gateway])))
        {
            self.set(gateway, &topic, 0);
            heir.map(|heir| self.set(heir, &topic, count));
        }
    }

    fn count(&self, topic: &Topic) -> u32 {
        self.topics.get(topic).map_or(0, |it| it.values().copied().fold(0, u32::saturating_add))
    }

    /// Says whether there was room.
    fn set(&mut self, gateway: ConnectionId, (kind, name): &Topic, count: u32) -> bool {
        // A view would keep the whole frame that it came in.
        let (topic, bytes) = ((*kind, Bytes::copy_from_slice(name)), OVERHEAD_BYTES + name.len());
        let mut gateways = self.topics.remove(&topic).unwrap_or_default();
        let is_pattern = *kind == TopicKind::Pattern;
        let is_one_too_many =
            is_pattern && gateways.is_empty() && self.patterns.len() == PATTERNS_MAX;
        self.bytes -= gateways.remove(&gateway).map_or(0, |_| bytes);
        let fits =
            self.bytes + bytes <= BYTES_MAX && name.len() <= NAME_BYTES_MAX && !is_one_too_many;
        if fits && count > 0 {
            self.bytes += bytes;
            gateways.insert(gateway, count);
            self.gateways.insert(gateway);
        }
        if is_pattern && gateways.is_empty() {
            self.patterns.remove(name);
        } else if is_pattern {
            self.patterns.entry(topic.1.clone()).or_insert_with(|| Glob::new(name));
        }
        self.topics.extend((!gateways.is_empty()).then_some((topic, gateways)));
        fits || count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn news(kind: TopicKind) -> Publication {
        Publication { channel: (kind, "news".into()), message: "tea".into() }
    }

    #[test]
    fn a_message_goes_once_to_each_gateway_that_matches_until_it_leaves() {
        let (mut hub, [first, second]) = (Hub::default(), [1, 2].map(ConnectionId));
        let (channel, pattern) =
            (news(TopicKind::Channel).channel, (TopicKind::Pattern, "n*".into()));
        hub.handle(Time::ZERO, first, ToHub::Subscribe(vec![(channel.clone(), 2), (pattern, 1)]));
        hub.handle(Time::ZERO, second, ToHub::Subscribe(vec![(channel, 4)]));
        hub.outputs.clear();
        assert_eq!([TopicKind::Channel, TopicKind::Shard].map(|it| hub.publish(news(it))), [7, 0]);
        assert_eq!(Vec::from_iter(hub.outputs.iter().map(|it| it.0)), [first, second]);
        hub.forget(first);
        assert_eq!((hub.publish(news(TopicKind::Channel)), hub.patterns.len()), (4, 0));
    }

    #[test]
    fn a_message_out_of_turn_closes_its_subscribers_instead() {
        let (mut hub, gateway, news) = (Hub::default(), ConnectionId(1), news(TopicKind::Channel));
        let (topics, turn) = (vec![news.channel.clone()], huddle_wire::channels::TurnId(1));
        hub.handle(Time::ZERO, gateway, ToHub::Subscribe(vec![(topics[0].clone(), 1)]));
        for (request, expected, count) in [
            (
                ToHub::AwaitTurn(turn, None, Audience(None)),
                FromHub::Delivery(news.clone(), topics.clone()),
                1,
            ),
            (ToHub::EndTurn(turn), FromHub::Withheld(topics.clone()), 0),
        ] {
            hub.handle(Time::ZERO, gateway, request);
            hub.outputs.clear();
            hub.handle(Time::ZERO, gateway, ToHub::Publish(vec![news.clone()], Some(turn)));
            let answer =
                FromHub::Answer(HubAnswer { counts: vec![count], link: 1, ..HubAnswer::default() });
            assert_eq!(hub.outputs, [(gateway, expected), (gateway, answer)]);
        }
    }

    #[test]
    fn a_gateway_that_dies_in_its_turn_has_the_subscribers_of_its_channels_closed() {
        let (channel, turn) = (news(TopicKind::Channel).channel, huddle_wire::channels::TurnId(1));
        let of = |kind| Audience::of([news(kind).channel].into_iter());
        let [hearer, writer] = [1, 2].map(ConnectionId);
        for (audience, closing) in [
            (of(TopicKind::Channel), Some(FromHub::Withheld(vec![channel.clone()]))),
            (of(TopicKind::Shard), None),
            (Audience(None), Some(FromHub::AllWithheld)),
        ] {
            let mut hub = Hub::default();
            hub.handle(Time::ZERO, hearer, ToHub::Subscribe(vec![(channel.clone(), 1)]));
            hub.handle(Time::ZERO, writer, ToHub::AwaitTurn(turn, None, audience));
            hub.outputs.clear();
            hub.forget(writer);
            assert_eq!(hub.outputs, Vec::from_iter(closing.map(|it| (hearer, it))));
        }
    }

    #[test]
    fn closing_everybody_takes_one_message_for_each_gateway() {
        let mut hub = Hub::default();
        let topics = (0..100).map(|it| ((TopicKind::Channel, it.to_string().into()), 1));
        for gateway in [1, 2].map(ConnectionId) {
            hub.handle(Time::ZERO, gateway, ToHub::Subscribe(topics.clone().collect()));
        }
        hub.outputs.clear();
        hub.withhold(&Audience(None));
        assert_eq!(Vec::from_iter(hub.outputs.iter().map(|it| it.0.0)), [1, 2]);
    }

    #[test]
    fn a_hub_that_starts_afresh_within_its_term_begins_a_new_era() {
        for bug in [None, Some(Bug::RepeatEras)] {
            planted::plant(bug);
            let mut hub = Hub::new(1);
            let before = hub.lost_turns.era;
            drop(hub.start_afresh(1));
            assert_eq!(hub.lost_turns.era > before, bug.is_none());
        }
    }

    #[test]
    fn a_turn_moves_with_its_gateways_link() {
        let (mut hub, turn) = (Hub::default(), huddle_wire::channels::TurnId(1));
        hub.handle(Time::ZERO, ConnectionId(2), ToHub::Subscribe(Vec::new()));
        hub.handle(Time::ZERO, ConnectionId(1), ToHub::AwaitTurn(turn, None, Audience(None)));
        hub.handle(Time::ZERO, ConnectionId(1), ToHub::MoveTo(2));
        assert!(hub.turns.is_held((ConnectionId(2), turn)));
    }

    #[test]
    fn subscriptions_are_bounded_and_their_room_comes_back() {
        let (mut hub, gateway) = (Hub::default(), ConnectionId(1));
        for (kind, count) in
            [(TopicKind::Pattern, PATTERNS_MAX), (TopicKind::Channel, BYTES_MAX / 1024)]
        {
            let fits =
                |number: &usize| hub.set(gateway, &(kind, format!("{number:768}").into()), 1);
            assert_eq!((0..).take_while(fits).count(), count);
            hub.forget(gateway);
            assert_eq!((hub.bytes, hub.topics.len()), (0, 0));
        }
    }
}
