//! Fencing tokens, which keep a peer's former processes from being heard.
//!
//! An *incarnation* is one run of a replica, from a start to a stop, and has a random number. When a
//! peer greets this replica with a new one, this replica draws a new token, and drops all messages
//! without it. So no acknowledgement or vote counts that an earlier incarnation, or an earlier holder
//! of the seat, sent before it perhaps lost its disk, however late it arrives.
//!
//! A late hello from a former incarnation makes this replica draw a token that nobody has. The peer's
//! next message is then answered with `StaleToken`, and it says hello again.
//!
//! Only the first incarnation that greets after a seat has changed hands is told that it is the
//! first, since that one may then vote and acknowledge.

use huddle_base::Time;
use huddle_wire::replica::{Incarnation, Token};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::Seat;

/// This incarnation, and the tokens that it has exchanged with each peer.
pub(crate) struct Fencing {
    incarnation: Incarnation,
    /// The link at a replica's own seat is between that seat's former holder and its successor.
    links: [Link; 3],
}

struct Link {
    /// The peer's incarnation that `incoming` was drawn for.
    welcomed: Option<Incarnation>,
    /// What the peer's messages must carry.
    incoming: Token,
    /// What ours must carry. Without it nothing is sent but hellos.
    outgoing: Option<Token>,
    /// Whether that came in a welcome, and not just in the peer's own hello.
    is_answered: bool,
    hello_at: Time,
    /// Whether the welcomed incarnation is the first since the seat changed hands, and whether the
    /// next one will be.
    is_first: bool,
    next_is_first: bool,
}

impl Link {
    fn new(random: &mut SmallRng) -> Self {
        Self {
            welcomed: None,
            incoming: Token(random.random()),
            outgoing: None,
            is_answered: false,
            hello_at: Time::ZERO,
            is_first: false,
            next_is_first: false,
        }
    }
}

impl Fencing {
    /// Begins a new incarnation.
    pub fn new(random: &mut SmallRng) -> Self {
        let incarnation = Incarnation(random.random());
        Self { incarnation, links: std::array::from_fn(|_| Link::new(random)) }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn incoming_token(&self, peer: Seat) -> Token {
        self.links[peer].incoming
    }

    pub fn outgoing_token(&self, peer: Seat) -> Option<Token> {
        self.links[peer].outgoing
    }

    /// The same at both ends of a link, for as long as neither has fenced the other. It gives neither token away.
    pub fn bond(&self, peer: Seat) -> Option<u64> {
        let link = &self.links[peer];
        link.outgoing.filter(|_| link.is_answered).map(|outgoing| outgoing.0 ^ link.incoming.0)
    }

    /// Refuses all messages that the seat has sent so far.
    pub fn fence(&mut self, peer: Seat, random: &mut SmallRng) {
        let is_first = self.links[peer].next_is_first;
        self.links[peer] = Link { is_first, ..Link::new(random) };
    }

    /// The next incarnation to greet from this seat is its new holder's first.
    pub fn expect_successor(&mut self, peer: Seat) {
        self.links[peer].next_is_first = true;
    }

    /// Whether the incarnation that has just greeted is known to be its seat's new holder's first.
    pub fn is_first(&self, peer: Seat) -> bool {
        self.links[peer].is_first
    }

    /// The incarnation that last greeted from a seat.
    pub fn welcomed(&self, peer: Seat) -> Option<Incarnation> {
        self.links[peer].welcomed
    }

    /// Whether the peer's token came in a welcome.
    pub fn is_answered(&self, peer: Seat) -> bool {
        self.links[peer].is_answered
    }

    pub fn note_hello(&mut self, peer: Seat, incarnation: Incarnation, token: Token) {
        self.links[peer].welcomed = Some(incarnation);
        self.note_token(peer, token);
    }

    /// Takes a token without counting the peer as having answered.
    pub fn note_token(&mut self, peer: Seat, token: Token) {
        let link = &mut self.links[peer];
        link.is_answered &= link.outgoing.replace(token) == Some(token);
    }

    pub fn note_welcome(&mut self, peer: Seat, token: Token) {
        (self.links[peer].outgoing, self.links[peer].is_answered) = (Some(token), true);
    }

    /// The peer has dropped a message with this token.
    pub fn note_stale_token(&mut self, peer: Seat, token: Token) {
        let link = &mut self.links[peer];
        link.is_answered &= link.outgoing.take_if(|outgoing| *outgoing == token).is_none();
    }

    /// When to say hello: until the peer has answered, or while its answer is wanted anyway.
    pub fn hello_due(&self, peer: Seat, wants_answer: bool) -> Time {
        let link = &self.links[peer];
        if wants_answer || !link.is_answered { link.hello_at } else { Time::NEVER }
    }

    pub fn postpone_hello(&mut self, peer: Seat, until: Time) {
        self.links[peer].hello_at = until;
    }
}
