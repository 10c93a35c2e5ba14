//! The subscribers who must be closed for a transaction's lost messages, until a hub has heard of that.
//!
//! A gateway that is cut off from the hub during a turn commits all the same. The hub closes those subscribers when it
//! takes the turn back, but they may have subscribed again before the commit.

use std::collections::VecDeque;

use huddle_wire::channels::{Audience, ToHub};

#[derive(Default)]
pub(super) struct Owed {
    /// With the number of the request whose answer settles each.
    asked: VecDeque<(u64, Audience)>,
    /// All those whose requests were dropped.
    dropped: Option<Audience>,
}

impl Owed {
    pub fn note_asked(&mut self, number: u64, request: &ToHub) {
        self.asked.extend(audience_of(request).map(|it| (number, it)));
    }

    pub fn note_answer(&mut self, number: u64) {
        self.asked.pop_front_if(|it| it.0 == number);
    }

    pub fn note_dropped(&mut self, request: &ToHub) {
        audience_of(request).into_iter().for_each(|it| self.add(it));
    }

    /// No request will be answered.
    pub fn note_end_of_link(&mut self) {
        std::mem::take(&mut self.asked).into_iter().for_each(|(_, it)| self.add(it));
    }

    /// What must be the first request to the next hub.
    pub fn take_request(&mut self) -> Option<ToHub> {
        self.dropped.take().map(ToHub::Withhold)
    }

    fn add(&mut self, audience: Audience) {
        self.dropped = Some(Audience::of_all(self.dropped.iter().chain([&audience])));
    }
}

fn audience_of(request: &ToHub) -> Option<Audience> {
    match request {
        ToHub::Withhold(audience) => Some(audience.clone()),
        ToHub::Publish(all, Some(_)) => Some(Audience::of(all.iter().map(|it| it.channel.clone()))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::channels::{Publication, TopicKind, TurnId};

    use super::super::Channels;
    use super::*;

    #[test]
    fn the_next_hub_first_hears_whose_messages_no_hub_has_answered() {
        let (channels, topic) =
            (Channels::default(), |name: &'static str| (TopicKind::Channel, name.into()));
        let publish = |name| {
            let message = Publication { channel: topic(name), message: "1".into() };
            drop(channels.ask(ToHub::Publish(vec![message], Some(TurnId(1)))));
        };
        publish("answered");
        channels.answer_all();
        publish("unanswered");
        channels.start_over(true);
        publish("dropped");
        channels.start_over(true);
        channels.start_over(false);
        let lost = Audience::of(["unanswered", "dropped"].map(topic).into_iter());
        assert_eq!(channels.answer_all(), [ToHub::Withhold(lost)]);
        channels.start_over(false);
        assert_eq!(channels.answer_all(), []);
    }
}
