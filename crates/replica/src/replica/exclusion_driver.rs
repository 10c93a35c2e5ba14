//! Excluding a silent peer, and readmitting it. The rules are in [`crate::exclusion`].

use huddle_wire::replica::{Body, Exclusion, ExclusionReport, ExclusionStage as Stage};

use super::Replica;
use crate::exclusion::{Disks, Records};
use crate::{Seat, third_seat};

impl Replica {
    /// The leader says that it misses the third replica. If this follower does too, they begin.
    pub(super) fn consider_excluding_third(&mut self, leader: Seat) {
        let third = third_seat(self.seat, leader);
        if self.exclusions.is_missing(self.now, third) && self.may_begin_excluding(third) {
            self.set_exclusion_stage(third, Stage::Excluding);
        }
    }

    /// An exclusion that this disk can't save could be neither finished nor undone. An idle disk
    /// gives no sign that it hangs, so it is tried first.
    pub(super) fn may_begin_excluding(&mut self, seat: Seat) -> bool {
        self.exclusions.stage(seat) == Stage::Included
            && self.writer.try_disk(self.now, self.config.timing)
    }

    pub(super) fn handle_exclusions(&mut self, peer: Seat, term: u64, report: ExclusionReport) {
        // A replaced server must learn that it was replaced before it learns of a readmission, or
        // it could form a quorum with the readmitted server.
        if report.seats != self.state.seats {
            return self.set_seats(report.seats);
        }
        if !self.may_have_forked(peer, report.records, &report.lineage) {
            if !self.compare_pasts(term, report.records, &report.lineage) {
                return;
            }
            self.adopt_exclusions(report.records);
            self.exclusions.note_report(peer, term, report.records);
            self.exclusions.note_peers_era(peer, report.lineage.eras[0]);
        }
        if !report.is_reply {
            self.report_exclusions(peer, true);
        }
    }

    pub(super) fn advance_exclusions(&mut self) {
        if !self.is_seated() {
            return;
        }
        self.exclusions.note_own_era(self.state.lineage.eras[0]);
        for seat in self.peers() {
            if self.exclusions.stage(seat) != Stage::Included {
                let disks = self.disks_beside(seat);
                let next = self.exclusions.next_stage(self.now, self.seat, seat, &disks);
                let Some(stage) = next else { continue };
                // A leader shows that both partners have joined.
                if self.has_known_leader || !self.exclusions.put_off_readmission(self.now, seat) {
                    self.set_exclusion_stage(seat, stage);
                }
            }
        }
        for peer in self.peers() {
            if self.now >= self.exclusions.report_due(peer) {
                self.exclusions.note_report_sent(self.now, peer);
                self.report_exclusions(peer, false);
            }
        }
    }

    pub(super) fn has_excluded_peer(&self) -> bool {
        self.peers().into_iter().any(|peer| self.exclusions.stage(peer) == Stage::Excluded)
    }

    fn set_exclusion_stage(&mut self, seat: Seat, stage: Stage) {
        self.adopt_exclusion(seat, self.exclusions.record_at(seat, stage));
    }

    pub(super) fn adopt_exclusions(&mut self, records: Records) {
        (0..3).for_each(|seat| self.adopt_exclusion(seat, records[seat]));
    }

    fn adopt_exclusion(&mut self, seat: Seat, record: Exclusion) {
        let is_news = self.exclusions.adopt(self.now, seat, record);
        if is_news && seat != self.seat && !self.exclusions.counts(seat) {
            self.forget_progress(seat);
        }
    }

    /// What is on the disks of the two replicas other than `excluded`.
    fn disks_beside(&self, excluded: Seat) -> Disks {
        let partner_index = self.consensus.matched_index(third_seat(self.seat, excluded));
        let on_both_index = self.consensus.synced_index().min(partner_index);
        let is_fully_on_both = self.leads() && on_both_index >= self.consensus.committed_index();
        Disks {
            synced_records: self.writer.synced_state().map(|state| state.exclusions),
            term_fully_on_both: is_fully_on_both.then_some(self.state.term),
        }
    }

    /// The report is sent only once the records are synced. A seat's new holder sends none before it
    /// may answer, since the readmission would hide that the former holder was excluded.
    pub(super) fn report_exclusions(&mut self, peer: Seat, is_reply: bool) {
        if self.state.is_forked || self.reason_to_keep_quiet().is_some() {
            return;
        }
        let (seats, records) = (self.state.seats, self.exclusions.records());
        let report = ExclusionReport { seats, records, lineage: self.state.lineage, is_reply };
        let body = Body::Exclusions(Box::new(report));
        if let Some(message) = self.address(peer, self.state.term, body) {
            self.writer.hold(message);
        }
    }
}
