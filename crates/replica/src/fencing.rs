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
//!
//! During an upgrade there are no [lives](crate::lineage). An incarnation that greets again after
//! another has is then given a *marked* token, which tells it to rejoin. Earlier releases see no mark.
//! Two other marks say that the token's replica has joined, for which a welcome has no field then.

use huddle_base::Time;
use huddle_wire::replica::{Incarnation, Token};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::Seat;

/// The upper half of a marked token. Any number would do.
const MARK: u64 = 0x7265_6a6f;
/// The same, for a token that was drawn by a replica that had joined.
const JOINED_MARK: u64 = 0x6a6f_696e;
/// The same, if it may have gone on from two old disks.
const UNCHECKED_MARK: u64 = 0x7061_6972;
/// How many of a seat's latest incarnations are remembered. Guessed.
const INCARNATIONS_KEPT: usize = 8;

/// Whether the token says that another incarnation has greeted since its receiver first did.
pub(crate) fn is_marked(token: Token) -> bool {
    token.0 >> 32 == MARK
}

/// Whether the token says that its replica has joined.
pub(crate) fn shows_joined(token: Token) -> bool {
    [JOINED_MARK, UNCHECKED_MARK].contains(&(token.0 >> 32))
}

/// Whether it also says that its replica's disk can't be old.
pub(crate) fn shows_checked(token: Token) -> bool {
    token.0 >> 32 == JOINED_MARK
}

/// What a token is to say of a replica that has joined during an upgrade.
#[derive(Clone, Copy)]
pub(crate) enum Joined {
    Checked,
    Unchecked,
}

/// This incarnation, and the tokens that it has exchanged with each peer.
pub(crate) struct Fencing {
    incarnation: Incarnation,
    /// The link at a replica's own seat is between that seat's former holder and its successor.
    links: [Link; 3],
    /// The incarnations of each seat, by when they first greeted. The latest is first.
    greeted: [[Option<Incarnation>; INCARNATIONS_KEPT]; 3],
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
        Self {
            incarnation,
            links: std::array::from_fn(|_| Link::new(random)),
            greeted: Default::default(),
        }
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

    /// Refuses all messages that the seat has sent so far.
    pub fn fence(&mut self, peer: Seat, random: &mut SmallRng) {
        let is_first = self.links[peer].next_is_first;
        self.links[peer] = Link { is_first, ..Link::new(random) };
    }

    /// Marks the token that has just been drawn: if a later incarnation than this one has greeted,
    /// and otherwise if it is to show that this replica has joined.
    pub fn mark(&mut self, peer: Seat, incarnation: Incarnation, joined: Option<Joined>) {
        let is_superseded = self.greeted[peer][1..].contains(&Some(incarnation));
        let joined = joined.map(|it| match it {
            Joined::Checked => JOINED_MARK,
            Joined::Unchecked => UNCHECKED_MARK,
        });
        if let Some(mark) = is_superseded.then_some(MARK).or(joined) {
            let token = &mut self.links[peer].incoming;
            *token = Token(mark << 32 | token.0 >> 32);
        }
    }

    pub fn remember(&mut self, peer: Seat, incarnation: Incarnation) {
        let greeted = &mut self.greeted[peer];
        if !greeted.contains(&Some(incarnation)) {
            greeted.rotate_right(1);
            greeted[0] = Some(incarnation);
        }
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

    pub fn forget_answer(&mut self, peer: Seat) {
        self.links[peer].is_answered = false;
    }

    /// Counts no peer as having answered, and returns the tokens with which they had.
    pub fn forget_answers(&mut self) -> [Option<Token>; 3] {
        self.links
            .each_mut()
            .map(|link| link.outgoing.filter(|_| std::mem::take(&mut link.is_answered)))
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
