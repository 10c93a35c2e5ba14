//! Makes phpredis raise for a failed transaction in a pipeline, although it doesn't say who it is.
//!
//! It takes the line after the last `QUEUED` for the head of an array, so an error there gives it an empty result.
//! But it reads only so much of a line, and takes the rest for the next. So before such an error, that `QUEUED` is
//! padded until it ends in the head of an array. phpredis finds the error inside that, and raises. Every other client
//! reads one long status, and then the error.
//!
//! Invariant: a `QUEUED` is kept back only once the next command has begun to arrive, so no client waits for it.

use huddle_commands::Reply;

use super::{Connection, Entry};
use crate::request::Request;
use crate::resp::Outbox;

/// As phpredis sends it.
const EXEC: &[u8] = b"*1\r\n$4\r\nEXEC\r\n";
/// With less, what arrives may be an empty command, which gets no reply.
const HEAD_BYTES_MIN: usize = "*1".len();
/// Measured: releases 5 and 6 read this much of a status, after its mark.
const STATUS_BYTES_MAX: usize = 4093;
/// `rawCommand` reads two bytes more of a status. Either way, the rest announces one element.
const ARRAY_HEAD: &str = "*1*1";

impl Connection {
    /// `input` has come behind the command that was pushed last.
    #[inline]
    pub fn note_next_input(&mut self, input: &[u8]) {
        if self.session.queued_commands() > 0
            && self.session.settings.may_be_phpredis()
            && input.len() >= HEAD_BYTES_MIN
            && EXEC.starts_with(&input[..input.len().min(EXEC.len())])
            && let Some(last) = self.queue.back_mut()
            && matches!(&last.request, Request::Reply(reply) if *reply == Reply::status("QUEUED"))
        {
            // If it owes the one before, it now stands for that.
            if !std::mem::take(&mut last.owes_queued) {
                let entry = self.queue.pop_back().expect("it was just seen");
                self.note_removed(&entry);
            }
            self.owes_queued = true;
        }
    }

    /// The input has ended, perhaps inside a command.
    pub fn note_end_of_input(&mut self) {
        if std::mem::take(&mut self.owes_queued) {
            self.enqueue(Request::Reply(Reply::status("QUEUED")), Default::default(), 0);
        }
    }
}

impl Entry {
    /// Its own reply must follow at once.
    #[inline]
    pub(super) fn give_last_queued(&self, outbox: &mut Outbox) {
        if !self.owes_queued {
            return;
        }
        let has_failed = matches!(self.request, Request::Reply(Reply::Error(_)));
        match has_failed && self.name == "EXEC" && self.errors_needed == 0 {
            true => outbox.status(format!("{:STATUS_BYTES_MAX$}{ARRAY_HEAD}", "QUEUED").as_bytes()),
            false => outbox.status(b"QUEUED"),
        }
    }
}
