//! Hellos, and the welcomes that answer them. They exchange fencing tokens, and tell a replica that
//! is rejoining how far it must catch up.
//!
//! An empty disk's answer says that its seat has saved nothing. It gives none while that may mislead:
//! see [`Replica::reason_to_keep_quiet`].

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::replica::{Incarnation, Lineage, ReplicaMessage, ReplicaStatus, Token, Welcome};

use super::Replica;
use crate::catch_up::rejoin::{Answer, Phase};
use crate::exclusion::Records;
use crate::log::memory_log::{NUMBER_MAX, is_possible};
use crate::log::recovery::HardState;
use crate::{Event, Seat, Wait};

impl Replica {
    pub(super) fn send_hellos(&mut self) {
        for peer in self.peers().into_iter().chain([self.seat]) {
            if self.is_seated() && self.now >= self.hello_due(peer) {
                self.fencing.postpone_hello(peer, self.now + self.config.timing.renew);
                self.events.push_back(Event::Send(self.server(peer), self.hello(peer)));
            }
        }
    }

    /// The peers that have greeted or answered this incarnation.
    pub fn peers_heard(&self) -> impl Iterator<Item = ServerId> {
        let heard =
            self.peers().into_iter().filter(|&it| self.fencing.outgoing_token(it).is_some());
        heard.map(|peer| self.server(peer))
    }

    pub(super) fn hello(&self, peer: Seat) -> ReplicaMessage {
        let (incarnation, seats) = (self.fencing.incarnation(), self.state.seats);
        ReplicaMessage::Hello { incarnation, token: self.fencing.incoming_token(peer), seats }
    }

    pub(super) fn hello_due(&self, peer: Seat) -> Time {
        if self.state.is_forked || (peer == self.seat && self.wanted_former_holder().is_none()) {
            return Time::NEVER;
        }
        let wants_answer = matches!(self.phase, Phase::Asking(_)) || self.has_contested_seat();
        self.fencing.hello_due(peer, wants_answer)
    }

    pub(super) fn handle_hello(&mut self, peer: Seat, incarnation: Incarnation, token: Token) {
        self.doubt_seats_if_new(peer, token);
        if self.fencing.welcomed(peer) != Some(incarnation) {
            self.fence(peer);
        }
        self.fencing.note_hello(peer, incarnation, token);
        self.welcome(peer);
    }

    /// Answers the incarnation that last greeted from a seat.
    pub(super) fn welcome(&mut self, peer: Seat) {
        let Some(incarnation) = self.fencing.welcomed(peer) else { return };
        if self.reason_to_keep_quiet().is_some() {
            return probe::hit("replica: an empty disk gives no answer yet");
        }
        let (mut status, mut lineage) = (self.status(), self.state.lineage);
        if status.leads {
            let Some(is_proven) = self.may_claim_lead(peer, incarnation) else { return };
            status.leads = is_proven;
        }
        status.last = status.last.max(self.state.floor.unwrap_or_default());
        let at_once = self.records_to_answer_with_at_once();
        let mut exclusions = at_once.unwrap_or(self.exclusions.records());
        status.saw_seat_change = at_once.is_none() && self.fencing.is_first(peer);
        if self.state.is_forked {
            // Nothing on its disk belongs to the group's history.
            (status.last, status.trusted) = (Default::default(), false);
            exclusions = Records::default();
            lineage = Lineage { lives: lineage.lives, ..Lineage::default() };
        }
        let welcome = Welcome {
            incarnation,
            token: self.fencing.incoming_token(peer),
            seats: self.state.seats,
            status,
            has_joined: self.joined(),
            exclusions,
            lineage,
        };
        let welcome = Event::Send(self.server(peer), ReplicaMessage::Welcome(Box::new(welcome)));
        if at_once.is_some() {
            probe::hit("replica: it answers a hello though its disk hangs");
            self.events.push_back(welcome);
        } else {
            // Sent only after a sync, so that a crash can't make this replica accept a former holder again.
            self.writer.hold(welcome);
        }
    }

    /// Why a replica whose disk hasn't caught up may neither answer nor join yet. Its seat's former
    /// holder may have saved writes that an old disk has forgotten. Or it may be a former holder
    /// itself, which has forgotten that, and was given an old map by a server with an old disk.
    pub(super) fn reason_to_keep_quiet(&self) -> Option<Wait> {
        if self.state.trusted || !matches!(self.phase, Phase::Asking(_)) {
            return None;
        }
        if self.doubts_seats {
            return Some(Wait::Confirmation);
        }
        // The peers would have said that an earlier disk took the seat up.
        let former = self.wanted_former_holder();
        let may_be_new = self.state.is_new_holder || former.is_some();
        let lacks_floor = may_be_new && self.state.floor.is_none() && !self.is_seat_taken_up();
        lacks_floor.then_some(former.map_or(Wait::SoundDisk, Wait::Answer))
    }

    /// A new token may be from a peer that has been restored since the seats were confirmed. Once this
    /// replica has claimed a life, it knows as much of exclusions as a sound former holder would.
    fn doubt_seats_if_new(&mut self, peer: Seat, token: Token) {
        let is_new = peer != self.seat && self.fencing.outgoing_token(peer) != Some(token);
        self.doubts_seats |= self.config.doubts_seats && is_new && self.life.is_none();
    }

    /// A hung disk must not keep a peer from rejoining. An answer needn't wait for it if it says
    /// what one would after a crash, but for a later term and log, which only ask more of the peer.
    /// A claim that it shows is saved before anything that this replica acknowledges.
    fn records_to_answer_with_at_once(&self) -> Option<Records> {
        let synced = self.writer.synced_state().filter(|_| self.log_disk_is_slow())?;
        let said = |it: &HardState| (it.seats, it.trusted, it.floor, it.floor.map(|_| it.lineage));
        let is_current = said(&synced.hard) == said(&self.state);
        is_current.then_some(synced.exclusions)
    }

    pub(super) fn handle_welcome(&mut self, peer: Seat, welcome: Welcome) {
        let Welcome { incarnation, token, seats, status, has_joined, exclusions, lineage } =
            welcome;
        let is_current = incarnation == self.fencing.incarnation() && seats == self.state.seats;
        if !is_current || !is_possible_status(status) {
            return;
        }
        self.was_welcomed = true;
        if self.disproves(&lineage) {
            return self.send_farewell(self.server(peer));
        }
        if status.trusted {
            self.note_former_life(peer, &lineage);
        }
        if !has_joined {
            self.doubt_seats_if_new(peer, token);
        }
        // What is known of that seat's log may be from the process that superseded this sender.
        let may_be_superseded = !planted::is_on(Bug::IgnoreLaterLife)
            && lineage.lives[peer] < self.state.lineage.lives[peer];
        if peer != self.seat
            && (may_be_superseded || self.may_have_forked(peer, exclusions, &lineage))
        {
            self.fencing.note_token(peer, token);
            return self.report_exclusions(peer, true);
        }
        if !self.compare_pasts(status.term, exclusions, &lineage) {
            return;
        }
        self.fencing.note_welcome(peer, token);
        self.adopt_exclusions(exclusions);
        if peer != self.seat {
            self.note_welcome_for_succession(peer, status);
        }
        // A leader has made sure that these seats are the group's present ones.
        self.doubts_seats &= !status.leads;
        let shown_life = Some(lineage.lives[self.seat]);
        let ignores_it = planted::is_on(Bug::IgnoreLaterLife) && shown_life > self.life;
        if self.life.is_some() && self.life != shown_life && !ignores_it {
            return self.send_claim(peer);
        }
        match &mut self.phase {
            Phase::Asking(answers) if peer == self.seat => {
                answers.note_former(status, exclusions);
            }
            Phase::Asking(answers) | Phase::CatchingUp { answers, .. } if peer != self.seat => {
                answers.note(peer, Answer { status, has_joined });
            }
            _ => {}
        }
    }
}

fn is_possible_status(status: ReplicaStatus) -> bool {
    status.term < NUMBER_MAX && is_possible(status.last, status.term)
}
