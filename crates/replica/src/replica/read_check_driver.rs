//! Making and answering the checks that let a replica read without a clock. The rules, and why they
//! are safe, are in [`crate::read_checks`].

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::replica::{Body, Position};
use huddle_wire::word::Word;

use super::Replica;
use crate::read_checks::{Answer, Askees};
use crate::{ReadCheck, Seat};

impl Replica {
    /// Begins to find out whether a read that has just arrived may be answered, whatever the clocks
    /// have done. None if that is unlikely to succeed. A lease makes it likely, and proves nothing.
    pub fn request_read_check(&mut self, now: Time) -> Option<ReadCheck> {
        let has_lease = self.may_read(now);
        let may_check = self.has_known_leader && (has_lease || !self.resignation.has_begun());
        let check = may_check.then(|| self.read_checks.request())?;
        (has_lease || !self.read_checks.are_failing(now)).then_some(check)
    }

    /// Whether this replica holds every entry that had been applied anywhere when the check was
    /// requested: in its table, or among the unapplied entries.
    pub fn has_passed(&self, check: ReadCheck) -> bool {
        self.read_checks.has_passed(check)
    }

    /// If the check has passed: no later entry had been applied anywhere when it was requested.
    pub fn horizon_of(&self, check: ReadCheck) -> Option<u64> {
        self.has_passed(check).then(|| self.read_checks.horizon(check))
    }

    /// The numbers of the last check that has passed, and of the last that has confirmed its lead.
    pub fn last_checks(&self) -> (u64, u64) {
        self.read_checks.last_numbers()
    }

    /// Begins a check that asks the leader too, whose word gives the nearest horizon.
    pub fn request_leaders_word(&mut self) -> ReadCheck {
        self.read_checks.request_of_leader()
    }

    /// Whether this replica leads, and its table has every entry that had been applied anywhere when
    /// the check was requested.
    pub fn has_confirmed_lead(&self, check: ReadCheck) -> bool {
        self.leads() && self.read_checks.has_confirmed_lead(check)
    }

    /// From now on, this leader's readers must wait for the committed entries up to `index`, as if it had applied them.
    pub fn keep_readers_for(&mut self, index: u64) {
        self.kept_for = Position { term: self.state.term, index };
    }

    /// Tells the followers to apply the entries that its readers are kept for, and begins a check, which shares that packet.
    ///
    /// A follower that gets the word in this leader's term knows what the check will tell the leader: two of the three had
    /// voted in no later term by now, so nobody had applied those entries.
    pub fn release(&mut self, now: Time) -> Option<ReadCheck> {
        if self.leads() && self.kept_for.term == self.state.term {
            self.released = self.kept_for;
        }
        self.request_read_check(now)
    }

    /// Whether it leads, and its readers need wait for no entry.
    pub fn leads_with_latest_table(&self) -> bool {
        self.leads()
            && (self.in_effect() == self.applied.index || planted::is_on(Bug::LeaderReadsPastStamp))
    }

    /// The last entry that a leader's readers must see.
    pub fn in_effect(&self) -> u64 {
        let is_own = self.kept_for.term == self.state.term;
        self.applied.index.max(if is_own { self.kept_for.index } else { 0 })
    }

    /// The same, as it tells others.
    fn told_in_effect(&self) -> u64 {
        if planted::is_on(Bug::WordOmitsStamp) { self.applied.index } else { self.in_effect() }
    }

    /// What it would answer a check, for a router to judge. It covers only the table, since a replica knows no keys.
    pub fn word(&self) -> Word {
        let takes_part =
            self.has_known_leader && self.joined() && !self.is_silent() && !self.state.is_forked;
        let accepts = |peer| takes_part && self.exclusions.counts(peer) && !self.is_contested(peer);
        let own = if self.leads() { self.told_in_effect() } else { self.acknowledged_index };
        Word {
            bonds: self.peers().map(|peer| self.fencing.bond(peer).filter(|_| accepts(peer))),
            term: self.state.term,
            leads: self.leads(),
            reach: self.position_from(own.max(self.read_checks.last_horizon())),
            covers: self.applied,
            ..Word::default()
        }
    }

    /// The questions and answers of checks that this process has sent.
    pub fn check_messages(&self) -> u64 {
        self.check_messages
    }

    pub(super) fn handle_log_end(
        &mut self,
        (peer, term): (Seat, u64),
        check: ReadCheck,
        last: Position,
        applied: Option<u64>,
    ) {
        let answer = Answer { check, last, is_from_usual: peer == self.vouchers()[0] };
        if self.leads() && (term <= self.state.term || planted::is_on(Bug::ConfirmDeposedLead)) {
            return self.read_checks.confirm_lead(self.now, answer, self.in_effect());
        }
        self.read_checks.note_answer(answer);
        let is_current = term >= self.state.term || planted::is_on(Bug::BelieveDeposedLeader);
        if let Some(applied) = applied.filter(|_| is_current && self.has_known_leader) {
            self.read_checks.note_leaders_word(check, applied);
        }
    }

    pub(super) fn answer_read_check(&mut self, peer: Seat, check: u64) {
        if self.has_known_leader {
            self.check_messages += 1;
            let (last, applied) =
                (self.acknowledged(), self.leads().then(|| self.told_in_effect()));
            self.send(peer, Body::LogEnd { check, last, applied, voucher: None });
        }
    }

    pub(super) fn advance_read_checks(&mut self) {
        if !self.has_known_leader {
            // An earlier process of this seat may have acknowledged any of these.
            self.acknowledged_index = self.last_index();
            self.has_known_leader = self.leader().is_some();
        }
        let (last, acknowledged) = (self.log().last(), self.acknowledged().index);
        if self.has_known_leader && self.read_checks.pass(self.now, last, acknowledged) {
            probe::hit("replica: a peer vouches for a read without a lease");
        }
        let Some((ReadCheck(check), askees)) = self.read_checks.take_due(self.now) else { return };
        for (peer, role) in self.vouchers().into_iter().zip([Askees::Usual, Askees::Other]) {
            if askees == role || askees == Askees::Both {
                self.check_messages += 1;
                self.send(peer, Body::AskLogEnd { check });
            }
        }
    }

    /// Its usual peer, and the other.
    fn vouchers(&self) -> [Seat; 2] {
        let [first, second] = self.peers();
        if self.consensus.leader() == Some(first) { [second, first] } else { [first, second] }
    }

    /// No quorum has counted on this seat for a later entry of its log.
    fn acknowledged(&self) -> Position {
        self.position_from(self.acknowledged_index)
    }

    /// The entry at `index`, or the nearest that is neither before the table's last nor beyond the log's.
    fn position_from(&self, index: u64) -> Position {
        if index <= self.applied.index {
            return self.applied;
        }
        self.log().term_at(index).map_or(self.log().last(), |term| Position { term, index })
    }
}
