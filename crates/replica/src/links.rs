//! Who may talk to this replica: seats, lives and tokens.
//!
//! Once a replica has welcomed a life of a seat's holder, nothing that an earlier life or holder
//! said is accepted, however late it arrives: each message must carry a token that was drawn
//! afterwards. A late hello from a dead life can break a link too, which then mends itself.

use huddle_wire::replica::{Body, Nonce, ReplicaMessage, Standing, Token};
use huddle_wire::{Seats, ServerId, Time, probe};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::retained::{NUMBER_MAX, is_possible};
use crate::{Event, Phase, Replica, Seat};

pub(crate) struct Links {
    /// This life.
    nonce: Nonce,
    seats: [Link; 3],
}

struct Link {
    /// The life that `required` was drawn for.
    welcomed: Option<Nonce>,
    /// What the peer's messages must carry.
    required: Token,
    /// What ours must carry. Without it nothing is sent but hellos.
    offered: Option<Token>,
    hello_due: Time,
}

impl Links {
    pub fn new(random: &mut SmallRng) -> Self {
        Self { nonce: Nonce(random.random()), seats: std::array::from_fn(|_| Link::new(random)) }
    }
}

impl Link {
    fn new(random: &mut SmallRng) -> Self {
        let required = Token(random.random());
        Self { welcomed: None, required, offered: None, hello_due: Time::ZERO }
    }
}

impl Replica {
    /// Takes note that seats have changed hands. Ignored unless the generation is higher.
    pub fn set_seats(&mut self, seats: Seats) {
        let former = self.state.seats;
        if seats.generation <= former.generation {
            return;
        }
        self.state.seats = seats;
        let kept_seat = seats.servers[self.seat] == self.config.me
            && former.servers[self.seat] == self.config.me;
        self.state.trusted &= kept_seat;
        // In a generation that this replica never saw, another server may have had its seat.
        if !kept_seat || seats.generation > former.generation + 1 || !self.joined() {
            return self.come_back();
        }
        for peer in self.peers() {
            if seats.servers[peer] != former.servers[peer] {
                probe::hit("replica: a peer's seat changes hands");
                self.fence(peer);
            }
        }
    }

    /// Deals with greetings, and returns any other message that may be acted on, with its term.
    pub(crate) fn admit(
        &mut self,
        from: ServerId,
        message: ReplicaMessage,
    ) -> Option<(Seat, u64, Body)> {
        let peer = self.identify(from, &message)?;
        let link = &mut self.links.seats[peer];
        match message {
            ReplicaMessage::Linked { token, term, body } if token == link.required => {
                return (term < NUMBER_MAX).then_some((peer, term, body));
            }
            ReplicaMessage::Linked { token, .. } => self.turn_away(from, token),
            ReplicaMessage::Stranger(token) => {
                link.offered.take_if(|offered| *offered == token);
            }
            ReplicaMessage::Unseated(_) => {}
            ReplicaMessage::Hello { nonce, token, .. } => self.handle_hello(peer, nonce, token),
            ReplicaMessage::Welcome { nonce, token, seats, standing, exclusions } => {
                let is_sound =
                    standing.term < NUMBER_MAX && is_possible(standing.last, standing.term);
                if nonce == self.links.nonce && seats == self.state.seats && is_sound {
                    link.offered = Some(token);
                    self.adopt_exclusions(exclusions);
                    self.note_standing(peer, standing);
                }
            }
        }
        None
    }

    pub(crate) fn send(&mut self, peer: Seat, body: Body) {
        self.events.extend(self.linked(peer, self.state.term, body));
    }

    /// Addresses a message, unless the link is down.
    pub(crate) fn linked(&self, peer: Seat, term: u64, body: Body) -> Option<Event> {
        let token = self.links.seats[peer].offered?;
        Some(Event::Send(self.server(peer), ReplicaMessage::Linked { token, term, body }))
    }

    pub(crate) fn send_hellos(&mut self) {
        for peer in self.peers() {
            if self.now >= self.hello_due(peer) {
                let link = &mut self.links.seats[peer];
                link.hello_due = self.now + self.config.timing.renew;
                let (nonce, token) = (self.links.nonce, link.required);
                let hello = ReplicaMessage::Hello { nonce, token, seats: self.state.seats };
                self.events.push_back(Event::Send(self.server(peer), hello));
            }
        }
    }

    pub(crate) fn hello_timeout(&self) -> Time {
        let [first, second] = self.peers();
        self.hello_due(first).min(self.hello_due(second))
    }

    /// The sender's seat. Whichever of the two knows newer seats tells the other.
    fn identify(&mut self, from: ServerId, message: &ReplicaMessage) -> Option<Seat> {
        if let ReplicaMessage::Hello { seats, .. }
        | ReplicaMessage::Welcome { seats, .. }
        | ReplicaMessage::Unseated(seats) = *message
            && (seats.servers.contains(&from) || self.state.seats.servers.contains(&from))
        {
            self.set_seats(seats);
        }
        if self.state.seats.servers.contains(&from) {
            let peer = self.peers().into_iter().find(|peer| self.server(*peer) == from);
            return peer.filter(|_| !matches!(self.phase, Phase::Unseated));
        }
        // Former holders that stayed ignorant could revive their old group with one bad disk.
        if !matches!(message, ReplicaMessage::Unseated(_)) {
            self.events.push_back(Event::Send(from, ReplicaMessage::Unseated(self.state.seats)));
        }
        // Or it sits in a generation that this replica has forgotten. Its hello will tell.
        if let ReplicaMessage::Linked { token, .. } = *message {
            self.turn_away(from, token);
        }
        None
    }

    fn turn_away(&mut self, from: ServerId, token: Token) {
        probe::hit("replica: a fenced message is dropped");
        self.events.push_back(Event::Send(from, ReplicaMessage::Stranger(token)));
    }

    fn hello_due(&self, peer: Seat) -> Time {
        let link = &self.links.seats[peer];
        match &self.phase {
            Phase::Unseated => Time::NEVER,
            Phase::ComingBack(coming_back) if coming_back.is_asking() => link.hello_due,
            _ if link.offered.is_none() => link.hello_due,
            _ => Time::NEVER,
        }
    }

    fn handle_hello(&mut self, peer: Seat, nonce: Nonce, token: Token) {
        if self.links.seats[peer].welcomed != Some(nonce) {
            self.fence(peer);
        }
        let link = &mut self.links.seats[peer];
        link.welcomed = Some(nonce);
        link.offered = Some(token);
        let token = link.required;
        let standing = self.standing();
        let (seats, exclusions) = (self.state.seats, self.state.exclusions);
        let welcome = ReplicaMessage::Welcome { nonce, token, seats, standing, exclusions };
        // Held, so that a crash can't make this replica listen to a former holder again.
        self.saver.hold(Event::Send(self.server(peer), welcome));
    }

    pub(crate) fn standing(&self) -> Standing {
        Standing {
            term: self.state.term,
            last: self.log().last(),
            trusted: self.state.trusted,
            is_blank: self.is_blank(),
            overrides: self.config.trust_own_disk,
            leads: self.leadership.is_some(),
        }
    }

    /// Forgets all that a seat has said so far, and refuses whatever it still has under way.
    fn fence(&mut self, peer: Seat) {
        self.links.seats[peer] = Link::new(&mut self.random);
        self.transfers[peer] = None;
        self.contacts.forget(self.now, peer);
        self.forget_progress(peer);
    }

    fn server(&self, seat: Seat) -> ServerId {
        self.state.seats.servers[seat]
    }
}
