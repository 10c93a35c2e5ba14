//! The seam with TiKV's `raft`: our messages in, its messages and entries out.
//!
//! Raft asserts on impossible input, so every message is checked first. After each step its new
//! entries move into the retained log and its term into the saved state. Only a leader's appends
//! leave at once; everything else that Raft says waits for the disk.
//!
//! Raft's clock, heartbeats, reads, snapshots and configuration changes are not used.

use bytes::Bytes;
use huddle_store::LogEntry;
use huddle_wire::probe;
use huddle_wire::replica::{Body, Position, RaftMessage, Run};
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{Raft, StateRole};

use crate::leadership::Leadership;
use crate::retained::{RetainedLog, is_possible, is_possible_run};
use crate::{Config, Event, Replica, Seat};

/// The most appends that a leader has under way to one follower.
const APPENDS_IN_FLIGHT_MAX: usize = 32;

pub(crate) fn raft_id(seat: Seat) -> u64 {
    seat as u64 + 1
}

pub(crate) fn seat_of(raft_id: u64) -> Option<Seat> {
    (raft_id as usize).checked_sub(1)
}

pub(crate) fn new_raft(config: &Config, seat: Seat, log: RetainedLog) -> Raft<RetainedLog> {
    let settings = raft::Config {
        id: raft_id(seat),
        pre_vote: true,
        // Followers wait for the leader's apply index, so its commit index is no news to them.
        skip_bcast_commit: true,
        max_size_per_msg: config.page_bytes() as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        ..raft::Config::default()
    };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&settings, log, &silent).expect("the settings are fixed and valid")
}

impl Replica {
    /// Starts Raft afresh as a follower, on a log that is wholly durable.
    pub(crate) fn restart_raft(&mut self) {
        let log = std::mem::take(self.raft.mut_store());
        self.raft = new_raft(&self.config, self.seat, log);
        self.raft.term = self.state.term;
        self.raft.vote = self.state.vote;
        self.raft.raft_log.commit_to(self.applied.index);
        self.raft.commit_apply(self.applied.index);
    }

    /// Raft doesn't expect an entry to be applied before this replica's own disk has it.
    pub(crate) fn report_applied(&mut self) {
        self.raft.commit_apply(self.applied.index.min(self.raft.raft_log.persisted));
    }

    pub(crate) fn handle_raft(&mut self, peer: Seat, term: u64, message: RaftMessage) {
        if term == 0 || !self.is_safe_to_step(term, &message) {
            return probe::hit("replica: an impossible message is dropped");
        }
        match message {
            RaftMessage::AskVote { .. } if !self.may_vote() => {
                return probe::hit("replica: a promise withholds a vote");
            }
            RaftMessage::Append { .. } if !self.has_room_for_entries() => {
                return probe::hit("replica: entries are dropped for lack of room");
            }
            _ => {}
        }
        let is_append = matches!(message, RaftMessage::Append { .. });
        let former_ballot = (self.state.term, self.state.vote);
        self.step(Message { from: raft_id(peer), term, ..to_raft(message) });

        let has_voted = self.state.vote != 0 && (self.state.term, self.state.vote) != former_ballot;
        match self.raft.state {
            StateRole::Follower if term == self.state.term && (is_append || has_voted) => {
                self.postpone_campaign();
            }
            StateRole::Candidate if has_voted => self.await_votes(),
            _ => {}
        }
    }

    pub(crate) fn step(&mut self, message: Message) {
        // Raft refuses only proposals and reads, and it is sent neither.
        let _ = self.raft.step(message);
        self.absorb_raft();
    }

    /// Steps a message that consists of its kind and a commit index.
    pub(crate) fn step_bare(&mut self, msg_type: MessageType, peer: Seat, term: u64, commit: u64) {
        self.step(Message { msg_type, from: raft_id(peer), term, commit, ..Message::default() });
    }

    pub(crate) fn append_own(&mut self, command: Bytes) {
        let appended = self.raft.append_entry(&mut [Entry { data: command, ..Entry::default() }]);
        assert!(appended, "Raft has no limit of its own");
        self.absorb_raft();
    }

    /// Becomes a follower that knows no leader, in `term` or its own if that is higher.
    pub(crate) fn step_down(&mut self, term: u64) {
        self.raft.become_follower(term.max(self.state.term), raft::INVALID_ID);
        self.absorb_raft();
    }

    /// How far a peer's disk is known to match this leader's log.
    pub(crate) fn matched(&self, peer: Seat) -> u64 {
        self.raft.prs().get(raft_id(peer)).map_or(0, |progress| progress.matched)
    }

    /// Takes over whatever the last call into Raft produced.
    pub(crate) fn absorb_raft(&mut self) {
        self.absorb_entries();
        if self.state.term != self.raft.term {
            self.following.lease = None;
        }
        self.state.term = self.raft.term;
        self.state.vote = self.raft.vote;
        self.absorb_role();
        for message in std::mem::take(&mut self.raft.msgs) {
            let (peer, term) = (message.to as usize - 1, message.term);
            let Some(message) = from_raft(message) else { continue };
            let is_append = matches!(message, RaftMessage::Append { .. });
            match self.linked(peer, term, Body::Raft(message)) {
                Some(event) if is_append => self.events.push_back(event),
                Some(event) => self.saver.hold(event),
                None => {}
            }
        }
    }

    fn absorb_entries(&mut self) {
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        let Some(last) = entries.last() else { return };
        self.raft.raft_log.stable_entries(last.index, last.term);
        for Entry { index, term, data, .. } in entries {
            self.put_entry(LogEntry { index, term, command: data });
        }
    }

    pub(crate) fn put_entry(&mut self, entry: LogEntry) {
        assert!(entry.index > self.applied.index, "an applied entry was replaced");
        if entry.index <= self.last_index() {
            probe::hit("replica: the log is truncated");
            self.events.push_back(Event::Truncated);
        }
        self.raft.mut_store().put(entry);
    }

    fn absorb_role(&mut self) {
        let is_leader = self.raft.state == StateRole::Leader;
        if is_leader {
            if self.leadership.is_none() {
                self.leadership = Some(Leadership::new(self.now, self.config.timing));
                self.following.lease = None;
                self.following.failed_campaigns = 0;
                self.stop_pulling();
            }
            for peer in self.peers() {
                let matched = self.matched(peer);
                self.leadership.iter_mut().for_each(|leading| leading.note_held(peer, matched));
            }
        } else if let Some(leadership) = self.leadership.take() {
            // It was half of its own lease's quorum, and followers may still read under that lease.
            self.following.promise(leadership.lease_until());
            self.postpone_campaign();
        }
    }

    fn is_safe_to_step(&self, term: u64, message: &RaftMessage) -> bool {
        let is_current = term == self.state.term;
        match message {
            RaftMessage::Append { run, .. } => {
                let is_committed = |index| index <= self.raft.raft_log.committed;
                is_possible_run(run, term)
                    && (term < self.state.term
                        || !self.log().first_conflict(run).is_some_and(is_committed))
            }
            RaftMessage::Accepted { index } => !is_current || *index <= self.last_index(),
            RaftMessage::Rejected { index, hint } => {
                hint.index <= *index && (!is_current || *index <= self.last_index())
            }
            RaftMessage::AskVote { last, .. } => is_possible(*last, term),
            // A real vote answers a request, which left only once the log was synced.
            RaftMessage::Vote { trial, granted } => {
                let is_synced = self.raft.raft_log.persisted == self.last_index();
                *trial || !granted || is_synced || self.raft.state != StateRole::Candidate
            }
        }
    }

    /// Whether the disk and the caller keep up well enough to take more entries.
    fn has_room_for_entries(&self) -> bool {
        let applicable = self.following.leader_applied.min(self.raft.raft_log.committed);
        let backlog_bytes = self.log().bytes_after(self.applied.index);
        let is_backed_up = applicable > self.applied.index
            && backlog_bytes > 4 * self.config.unapplied_bytes_max();
        !is_backed_up && !self.saver.is_full() && !self.is_swapping_table()
    }
}

fn to_raft(message: RaftMessage) -> Message {
    let bare = |msg_type| Message { msg_type, ..Message::default() };
    match message {
        RaftMessage::Append { run, committed } => {
            let entries = (run.after.index + 1..).zip(run.entries);
            let entries = entries.map(|(index, (term, data))| Entry {
                index,
                term,
                data,
                ..Entry::default()
            });
            Message {
                index: run.after.index,
                log_term: run.after.term,
                commit: committed,
                entries: entries.collect(),
                ..bare(MessageType::MsgAppend)
            }
        }
        RaftMessage::Accepted { index } => {
            Message { index, ..bare(MessageType::MsgAppendResponse) }
        }
        RaftMessage::Rejected { index, hint } => Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            ..bare(MessageType::MsgAppendResponse)
        },
        RaftMessage::AskVote { trial, last } => {
            Message { index: last.index, log_term: last.term, ..bare(vote_request(trial)) }
        }
        RaftMessage::Vote { trial, granted } => {
            Message { reject: !granted, ..bare(raft::vote_resp_msg_type(vote_request(trial))) }
        }
    }
}

fn vote_request(trial: bool) -> MessageType {
    if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
}

/// None for Raft's answers to heartbeats, which pongs replace.
fn from_raft(message: Message) -> Option<RaftMessage> {
    let position = Position { term: message.log_term, index: message.index };
    let granted = !message.reject;
    Some(match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.into_iter().map(|entry| (entry.term, entry.data));
            let run = Run { after: position, entries: entries.collect() };
            RaftMessage::Append { run, committed: message.commit }
        }
        MessageType::MsgAppendResponse if message.reject => {
            let hint = Position { term: message.log_term, index: message.reject_hint };
            RaftMessage::Rejected { index: message.index, hint }
        }
        MessageType::MsgAppendResponse => RaftMessage::Accepted { index: message.index },
        MessageType::MsgRequestPreVote => RaftMessage::AskVote { trial: true, last: position },
        MessageType::MsgRequestVote => RaftMessage::AskVote { trial: false, last: position },
        MessageType::MsgRequestPreVoteResponse => RaftMessage::Vote { trial: true, granted },
        MessageType::MsgRequestVoteResponse => RaftMessage::Vote { trial: false, granted },
        _ => return None,
    })
}
