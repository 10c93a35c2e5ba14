//! The only file that uses TiKV's `raft` library. It elects leaders and replicates the log.
//!
//! # Why it drives `Raft` directly, and not the library's `RawNode`
//!
//! `RawNode` expects to own the timers, and a disk that never forgets. We need to do five things
//! that it has no interface for:
//!
//! - **Forget what a follower has acknowledged,** when it restarts or is excluded. Otherwise an
//!   acknowledgement from a disk that has since been wiped would count toward a commit.
//! - **Set the term and the vote** from the peers' answers after a restart, not from the disk.
//! - **Step down on our own clock.** The library counts ticks, so a paused leader would wake up with
//!   its lease intact. We never tick it: our pings stand in for its heartbeats.
//! - **Apply an entry before the leader's own disk has it,** when both followers' disks do.
//! - **Transfer snapshots ourselves,** in pages, to a replica that may have no leader.
//!
//! So this file sets public fields of `Raft`, `RaftLog` and `Progress`. Review it, and run the seeded
//! tests, with every upgrade of the library. Its reads and configuration changes are not used.
//!
//! The library asserts on impossible input, so check [`Consensus::is_safe_to_step`] first. After
//! any call that takes `&mut self`, take its new entries and then its messages.

use bytes::Bytes;
use huddle_store::LogEntry;
use huddle_wire::replica::{EntryRange, Position, RaftMessage};
use raft::eraftpb::{ConfState, Entry, HardState, Message, MessageType, Snapshot};
use raft::{GetEntriesContext, Raft, RaftState, StateRole, StorageError};

use crate::log::memory_log::{MemoryLog, is_possible, is_possible_range};
use crate::{Config, Seat};

/// The most appends under way to one follower. Derived: 32 pages are half of `log_bytes_max`.
const APPENDS_IN_FLIGHT_MAX: usize = 32;

/// A vote in one term: zero for none, or else the library's id for a seat.
pub(crate) type Vote = u64;

/// A vote for this seat.
pub(crate) fn vote_for(seat: Seat) -> Vote {
    raft_id(seat)
}

fn raft_id(seat: Seat) -> u64 {
    seat as u64 + 1
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// Raft's state, and the log in memory. It must be stepped only while the replica has joined.
pub(crate) struct Consensus {
    raft: Raft<MemoryLog>,
}

impl Consensus {
    pub fn new(config: &Config, seat: Seat, log: MemoryLog) -> Self {
        let settings = raft::Config {
            id: raft_id(seat),
            pre_vote: true,
            // Followers wait for the leader's apply index, so they don't need its commit index.
            skip_bcast_commit: true,
            max_size_per_msg: config.page_bytes() as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            ..raft::Config::default()
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        Self { raft: Raft::new(&settings, log, &silent).expect("the settings are fixed and valid") }
    }

    /// Starts afresh as a follower. The whole log must be durable.
    pub fn restart(&mut self, config: &Config, seat: Seat, term: u64, vote: Vote, applied: u64) {
        *self = Self::new(config, seat, std::mem::take(self.log_mut()));
        (self.raft.term, self.raft.vote) = (term, vote);
        self.commit_to(applied);
        self.raft.commit_apply(applied);
    }

    pub fn log(&self) -> &MemoryLog {
        self.raft.store()
    }

    pub fn log_mut(&mut self) -> &mut MemoryLog {
        self.raft.mut_store()
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn vote(&self) -> Vote {
        self.raft.vote
    }

    pub fn leader(&self) -> Option<Seat> {
        (self.raft.leader_id as usize).checked_sub(1)
    }

    pub fn role(&self) -> Role {
        match self.raft.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    pub fn committed_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The last entry that this replica's own disk has synced.
    pub fn synced_index(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// How far a peer's disk is known to match this leader's log.
    pub fn matched_index(&self, peer: Seat) -> u64 {
        self.raft.prs().get(raft_id(peer)).map_or(0, |progress| progress.matched)
    }

    /// Whether a peer could have sent this message, so that the library won't panic on it.
    pub fn is_safe_to_step(&self, term: u64, message: &RaftMessage) -> bool {
        let (is_current, last_index) = (term == self.term(), self.log().last().index);
        match message {
            _ if term == 0 => false,
            RaftMessage::Append { range, .. } => {
                let is_committed = |index| index <= self.committed_index();
                is_possible_range(range, term)
                    && (term < self.term()
                        || !self.log().first_conflict(range).is_some_and(is_committed))
            }
            RaftMessage::Accepted { index } => !is_current || *index <= last_index,
            RaftMessage::Rejected { index, hint } => {
                hint.index <= *index && (!is_current || *index <= last_index)
            }
            RaftMessage::RequestVote { last, .. } => is_possible(*last, term),
            // A real vote answers a request, which was sent only once the log was synced.
            RaftMessage::Vote { pre_vote, granted } => {
                let is_synced = self.synced_index() == last_index;
                *pre_vote || !granted || is_synced || self.role() != Role::Candidate
            }
        }
    }

    pub fn step(&mut self, peer: Seat, term: u64, message: RaftMessage) {
        self.step_raw(Message { from: raft_id(peer), term, ..to_library(message) });
    }

    /// A ping has come from the leader of `term`.
    pub fn step_ping(&mut self, peer: Seat, term: u64, commit: u64) {
        let from = raft_id(peer);
        self.step_raw(Message { from, term, commit, ..bare(MessageType::MsgHeartbeat) });
    }

    /// A follower holds the entries through `index`, so they no longer count as under way. If they
    /// did until its sync, a slow disk would get only a window's worth for each sync.
    pub fn note_held(&mut self, peer: Seat, index: u64) {
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.ins.free_to(index);
        }
    }

    /// A follower whose log ends at `last` has answered a ping. Raft sends what it may have missed.
    pub fn step_pong(&mut self, peer: Seat, term: u64, last: Position) {
        let (from, trimmed_index) = (raft_id(peer), self.log().trimmed().index);
        // The library doesn't know of our transfers, and would wait for ever to send a snapshot.
        if let Some(progress) = self.raft.mut_prs().get_mut(from)
            && progress.next_idx <= trimmed_index
            && last.index >= trimmed_index
        {
            progress.become_probe();
            progress.next_idx = trimmed_index + 1;
        }
        self.step_raw(Message { from, term, ..bare(MessageType::MsgHeartbeatResponse) });
    }

    /// Begins an election, with a pre-vote.
    pub fn campaign(&mut self) {
        self.step_raw(Message { from: self.raft.id, ..bare(MessageType::MsgHup) });
    }

    pub fn abandon_campaign(&mut self) {
        let (term, leader_id) = (self.raft.term, self.raft.leader_id);
        self.raft.become_follower(term, leader_id);
    }

    /// Becomes a follower that knows no leader.
    pub fn step_down(&mut self, term: u64) {
        self.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Adds a command to a leader's log.
    pub fn append(&mut self, command: Bytes) {
        let appended = self.raft.append_entry(&mut [Entry { data: command, ..Entry::default() }]);
        assert!(appended, "Raft has no limit of its own");
    }

    /// Makes appends of all the entries that a follower lacks, as far as its window allows.
    pub fn send_entries(&mut self, peer: Seat) {
        let (id, last_index) = (raft_id(peer), self.log().last().index);
        // Each turn takes a place in the window, or sends nothing and ends the loop.
        while self.raft.prs().get(id).is_some_and(|progress| progress.next_idx <= last_index) {
            let queued = self.raft.msgs.len();
            self.raft.send_append(id);
            if self.raft.msgs.len() == queued {
                break;
            }
        }
    }

    /// Whether every entry is at least on its way to a follower.
    pub fn has_sent_all(&self, peer: Seat) -> bool {
        self.raft.prs().get(raft_id(peer)).is_some_and(|it| it.next_idx > self.log().last().index)
    }

    /// Stops counting anything that a follower has acknowledged.
    pub fn forget_progress(&mut self, peer: Seat) {
        let next_index = self.log().last().index + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.become_probe();
            progress.matched = 0;
            progress.next_idx = next_index;
        }
    }

    pub fn commit_to(&mut self, index: u64) {
        self.raft.raft_log.commit_to(index);
    }

    pub fn note_synced(&mut self, last: Position) {
        self.raft.on_persist_entries(last.index, last.term);
    }

    /// The library refuses an index that this disk hasn't synced, so call this again after a sync.
    pub fn note_applied(&mut self, index: u64) {
        self.raft.commit_apply(index.min(self.synced_index()));
    }

    /// The entries that the library has added. The caller must put them into the log at once.
    pub fn take_entries(&mut self) -> impl Iterator<Item = LogEntry> + use<> {
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        if let Some(last) = entries.last() {
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        entries.into_iter().map(|it| LogEntry { index: it.index, term: it.term, command: it.data })
    }

    /// What the library wants to send: to whom, and in which term.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (Seat, u64, RaftMessage)> + use<> {
        let messages = std::mem::take(&mut self.raft.msgs).into_iter();
        messages.filter_map(|it| Some((it.to as usize - 1, it.term, from_library(it)?)))
    }

    fn step_raw(&mut self, message: Message) {
        // The library refuses only proposals and reads, and it is sent neither.
        let _ = self.raft.step(message);
    }
}

fn bare(msg_type: MessageType) -> Message {
    Message { msg_type, ..Message::default() }
}

fn to_library(message: RaftMessage) -> Message {
    let vote_request = |pre_vote| match pre_vote {
        true => MessageType::MsgRequestPreVote,
        false => MessageType::MsgRequestVote,
    };
    match message {
        RaftMessage::Append { range, committed } => {
            let entries = (range.after.index + 1..).zip(range.entries);
            let entry = |(index, (term, data))| Entry { index, term, data, ..Entry::default() };
            Message {
                index: range.after.index,
                log_term: range.after.term,
                commit: committed,
                entries: entries.map(entry).collect(),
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
        RaftMessage::RequestVote { pre_vote, last } => {
            Message { index: last.index, log_term: last.term, ..bare(vote_request(pre_vote)) }
        }
        RaftMessage::Vote { pre_vote, granted } => {
            Message { reject: !granted, ..bare(raft::vote_resp_msg_type(vote_request(pre_vote))) }
        }
    }
}

/// None for the library's answers to heartbeats, which our pongs replace.
fn from_library(message: Message) -> Option<RaftMessage> {
    let last = Position { term: message.log_term, index: message.index };
    let granted = !message.reject;
    Some(match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.into_iter().map(|entry| (entry.term, entry.data));
            let range = EntryRange { after: last, entries: entries.collect() };
            RaftMessage::Append { range, committed: message.commit }
        }
        MessageType::MsgAppendResponse if message.reject => {
            let hint = Position { term: message.log_term, index: message.reject_hint };
            RaftMessage::Rejected { index: message.index, hint }
        }
        MessageType::MsgAppendResponse => RaftMessage::Accepted { index: message.index },
        MessageType::MsgRequestPreVote => RaftMessage::RequestVote { pre_vote: true, last },
        MessageType::MsgRequestVote => RaftMessage::RequestVote { pre_vote: false, last },
        MessageType::MsgRequestPreVoteResponse => RaftMessage::Vote { pre_vote: true, granted },
        MessageType::MsgRequestVoteResponse => RaftMessage::Vote { pre_vote: false, granted },
        _ => return None,
    })
}

impl raft::Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = ConfState { voters: vec![1, 2, 3], ..ConfState::default() };
        Ok(RaftState::new(HardState::default(), voters))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.trimmed().index {
            return Err(StorageError::Compacted.into());
        }
        let page = self.page_after(low - 1, bytes_max.into().unwrap_or(u64::MAX));
        let entries = page.take_while(|entry| entry.index < high).map(|entry| Entry {
            index: entry.index,
            term: entry.term,
            data: entry.command.clone(),
            ..Entry::default()
        });
        Ok(entries.collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.term_at(index).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Never: a peer that needs a snapshot asks for it.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
