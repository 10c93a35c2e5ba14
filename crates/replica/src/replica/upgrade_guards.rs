//! What stands in for [lives](crate::lineage) while the cluster's format has none. For eras, see
//! `untold_eras`.
//!
//! - A replica that has long heard no peer may have had a stand-in. Any stand-in has greeted its
//!   peers, so it goes on only if a peer still has the same token for it.
//! - A peer's token may also change because a stand-in has greeted that peer. So it takes a new one
//!   only once the other peer has shown the same as before, and rejoins if that has changed too.
//!   So it does with the token of a peer that has been readmitted, or is new in its seat.
//! - Beside a third that doesn't count, nobody can vouch for the partner's new token. If the third is
//!   excluded, the partner has all that a stand-in saved, and it must have that too by the readmission.
//!   Otherwise it rejoins.
//! - Once its answers suffice, a replica asks for an *echo* over each token that they came with. So at
//!   one instant it held all those tokens, and of two processes with one id, one came wholly later.
//!
//! They outlast the upgrade until a peer has shown, in the new format, the same token as before. Only
//! then does the process get a life: a stand-in from during the upgrade has claimed none.
//!
//! It leaves out a superseded process that hears from neither peer, until it suspects a stand-in.

use huddle_base::{Time, probe};
use huddle_wire::replica::{Body, ExclusionStage as Stage, Position, Pull, Pulled, Token};
use rand::Rng;

use super::Replica;
use crate::catch_up::rejoin::{Answers, Phase};
use crate::exclusion::Records;
use crate::{Seat, lineage, third_seat};

/// After this many leases without a peer, a replica suspects a stand-in. Derived: less than the 3 s
/// after which its peers listen to another machine with its id.
const SOLITUDE_LEASES: u32 = 4;
/// No entry has this term, so a pull of what follows one is refused.
pub(super) const ECHO_TERM: u64 = u64::MAX;
/// Differs from any that a peer draws.
const NO_TOKEN: Token = Token(0);

pub(super) struct UpgradeGuards {
    /// When it suspects a stand-in, unless it hears from a peer first.
    pub solitude_ends: Time,
    /// While it does: the tokens with which its peers had welcomed it.
    tokens_before_solitude: Option<[Option<Token>; 3]>,
    /// Whether this process has joined without an excluded peer's answer.
    pub is_unchecked: bool,
    echoes: Option<Echoes>,
    /// The tokens that this incarnation has taken.
    taken: [Option<Token>; 3],
    /// A peer's new token, which it hasn't taken yet.
    doubted: Option<(Seat, Token)>,
    /// The end of its partner's log, when that showed a new token beside an exclusion.
    owed: Position,
}

/// Every release refuses a pull of entries that it lacks, and repeats the pull in its refusal.
struct Echoes {
    question: Pull,
    tokens: [Option<Token>; 3],
    heard: [bool; 3],
    ask_at: Time,
}

impl Default for UpgradeGuards {
    fn default() -> Self {
        Self {
            solitude_ends: Time::NEVER,
            tokens_before_solitude: None,
            is_unchecked: false,
            echoes: None,
            taken: [None; 3],
            doubted: None,
            owed: Position::default(),
        }
    }
}

impl UpgradeGuards {
    pub fn note_new_incarnation(&mut self) {
        (self.tokens_before_solitude, self.echoes) = (None, None);
        (self.taken, self.doubted, self.owed) = ([None; 3], None, Position::default());
    }

    /// Whether it waits for this peer's welcome, before it takes the other's new token.
    pub fn wants_welcome(&self, peer: Seat) -> bool {
        self.doubted.is_some_and(|it| it.0 != peer)
    }

    pub fn note_echo(&mut self, peer: Seat, pulled: &Pulled) {
        if let Some(echoes) = &mut self.echoes {
            echoes.heard[peer] |= *pulled == Pulled::Refused(echoes.question);
        }
    }

    pub fn awaits_echo(&self, peer: Seat) -> bool {
        self.echoes.as_ref().is_some_and(|it| !it.heard[peer])
    }

    /// Whether it may have had a stand-in, and no peer has shown yet that it hadn't.
    pub fn suspects_stand_in(&self) -> bool {
        self.tokens_before_solitude.is_some() || self.doubted.is_some()
    }

    /// Takes a peer's welcome, and says whether a stand-in may have greeted that peer.
    pub fn shows_stand_in(&mut self, peer: Seat, token: Token) -> bool {
        // The other peer must vouch for such a token anyway.
        self.taken[peer] != Some(NO_TOKEN)
            && self.tokens_before_solitude.take().is_some_and(|tokens| tokens[peer] != Some(token))
    }
}

impl Replica {
    /// Whether no life could show that it has been superseded.
    fn is_guarded(&self) -> bool {
        let has_begun = matches!(self.phase, Phase::CatchingUp { .. } | Phase::Joined);
        !self.format_version.is_at_least_0_5() || (has_begun && self.life.is_none())
    }

    pub(super) fn counts_both_peers(&self) -> bool {
        self.peers().into_iter().all(|it| self.exclusions.counts(it))
    }

    /// Whether it has joined before the upgrade ended, and wants a peer's welcome in the new format.
    pub(super) fn awaits_first_life(&self) -> bool {
        self.must_claim() && self.joined() && self.counts_both_peers()
    }

    /// Whether a welcome with this token shows that no stand-in came before the upgrade had ended.
    pub(super) fn earns_first_life(&self, peer: Seat, token: Token) -> bool {
        self.awaits_first_life() && self.guards.taken[peer] == Some(token)
    }

    pub(super) fn take_first_life(&mut self) {
        self.state.lineage.lives_since.get_or_insert(self.state.seats.generation);
        let known = &mut self.state.lineage.lives[self.seat];
        *known = lineage::FIRST_LIFE.max(*known);
        (self.life, self.guards.solitude_ends) = (Some(*known), Time::NEVER);
        self.peers().into_iter().for_each(|peer| self.send_claim(peer));
    }

    pub(super) fn note_peer_heard(&mut self) {
        self.guards.solitude_ends = match self.is_guarded() {
            true => self.now + self.config.timing.lease * SOLITUDE_LEASES,
            false => Time::NEVER,
        };
    }

    /// Call it before acting on any input.
    pub(super) fn advance_upgrade_guards(&mut self) {
        if self.now >= self.guards.solitude_ends {
            self.guards.solitude_ends = Time::NEVER;
            self.suspect_stand_in();
        }
        if self.guards.owed > self.last() && self.counts_both_peers() {
            probe::hit(
                "replica: it may lack what a stand-in saved beside an exclusion, and rejoins",
            );
            self.begin_incarnation();
        }
        self.advance_untold_eras();
    }

    /// Takes a welcome with the partner's `records` and the `last` entry of its log, and says whether a
    /// stand-in may have saved writes with a third that this replica doesn't count.
    pub(super) fn may_have_missed_third(
        &mut self,
        peer: Seat,
        token: Token,
        records: Records,
        last: Position,
    ) -> bool {
        let third = third_seat(self.seat, peer);
        let is_new = self.guards.taken[peer].is_some_and(|it| it != token);
        let has_begun = !matches!(self.phase, Phase::Asking(_));
        if !(is_new && has_begun && self.is_guarded()) || self.exclusions.counts(third) {
            return false;
        }
        self.guards.owed = self.guards.owed.max(last);
        records[third].max(self.exclusions.records()[third]).stage != Stage::Excluded
    }

    /// Whether the token of a peer's welcome may be taken. Beside an exclusion the partner is in
    /// every quorum, so two processes can't save different writes.
    pub(super) fn may_take_token(&mut self, peer: Seat, token: Token, overrides: bool) -> bool {
        let is_in_force = self.is_guarded()
            && self.guards.taken[third_seat(self.seat, peer)].is_some()
            && !matches!(self.phase, Phase::Asking(_))
            && self.counts_both_peers();
        let guards = &mut self.guards;
        let doubted = guards.doubted.take();
        if !is_in_force || guards.taken[peer].is_none_or(|it| it == token) {
            // A late welcome of the doubted peer itself settles nothing.
            match doubted {
                Some((seat, _)) if seat == peer && is_in_force => guards.doubted = doubted,
                Some((seat, token)) => guards.taken[seat] = Some(token),
                None => {}
            }
            guards.taken[peer] = Some(token);
            return true;
        }
        // With the override the operator says that the other peer will never answer.
        if overrides || doubted.is_some_and(|it| it.0 != peer) {
            probe::hit("replica: no token of its own is confirmed, and it rejoins");
            self.begin_incarnation();
        } else {
            guards.doubted = Some((peer, token));
        }
        false
    }

    /// The peer has been readmitted, or is new in its seat, and the other may have greeted a stand-in
    /// without it. So its token counts as a new one, which the other must first vouch for.
    pub(super) fn doubt_newcomer(&mut self, peer: Seat) {
        if self.is_guarded() && !matches!(self.phase, Phase::Asking(_)) {
            self.guards.taken[peer] = Some(NO_TOKEN);
            self.guards.doubted.take_if(|it| it.0 == peer);
            self.fencing.forget_answer(peer);
        }
    }

    /// Those of `answers` whose tokens have held since it had them all. It asks for the rest.
    pub(super) fn echoed(&mut self, answers: Answers) -> Answers {
        let tokens = [0, 1, 2].map(|seat| {
            let is_held = answers.has_answered(seat) && self.fencing.is_answered(seat);
            self.fencing.outgoing_token(seat).filter(|_| is_held)
        });
        self.guards.echoes.take_if(|it| it.tokens != tokens);
        let echoes = self.guards.echoes.get_or_insert_with(|| {
            let after = Position { term: ECHO_TERM, index: self.random.random::<u32>().into() };
            Echoes { question: Pull::Entries(after), tokens, heard: [false; 3], ask_at: self.now }
        });
        let (question, heard) = (echoes.question, echoes.heard);
        if self.now >= echoes.ask_at {
            echoes.ask_at = self.now + self.config.timing.renew;
            for peer in self.peers().into_iter().filter(|&it| tokens[it].is_some() && !heard[it]) {
                self.send(peer, Body::Pull(question));
            }
        }
        answers.only_from(heard)
    }

    pub(super) fn has_excluded_peer(&self) -> bool {
        self.peers().into_iter().any(|peer| self.exclusions.stage(peer) == Stage::Excluded)
    }

    fn suspect_stand_in(&mut self) {
        if !self.is_seated() {
            return;
        }
        probe::hit("replica: a stand-in may have had its seat");
        // No stand-in need have greeted an excluded peer. Beside one, a restart costs nothing.
        if self.has_excluded_peer() {
            self.guards.is_unchecked = false;
            return self.begin_incarnation();
        }
        let tokens = self.fencing.forget_answers();
        self.guards.tokens_before_solitude.get_or_insert(tokens);
    }
}
