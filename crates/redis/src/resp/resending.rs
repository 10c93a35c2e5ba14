//! What keeps redis-py from sending a pipeline again, which would repeat its writes.
//!
//! From release 8 on, it does that by default after 5 s without a reply, or if its connection breaks.

use huddle_commands::Reply;

use super::{Outbox, Protocol};

impl Outbox {
    /// Starts the client's timer again, if it speaks RESP3. Any push would do that for the synchronous client. The
    /// asynchronous one heeds only Redis's notices of maintenance, of which the second restores its own timeout.
    pub fn keep_client_waiting(&mut self) {
        if self.protocol == Protocol::Resp3 {
            let zero = || Reply::Integer(0);
            self.reply(Reply::Push(vec![Reply::bulk("MIGRATING"), zero(), zero()]));
            self.reply(Reply::Push(vec![Reply::bulk("MIGRATED"), zero()]));
        }
    }

    /// Stands for all further replies. It is no valid reply, so the client raises it, and doesn't try again.
    ///
    /// With hiredis, what it raises has only the line's first byte. So the text goes ahead in a notice that lacks a
    /// field, which the client logs whole, as an error.
    pub fn fail_call(&mut self, reason: &str) {
        let text = format!("UNKNOWN only the first part of this pipeline has run: {reason}");
        if self.protocol == Protocol::Resp3 {
            let notice = vec![Reply::bulk("MIGRATING"), Reply::Bulk(text.clone().into())];
            self.reply(Reply::Push(notice));
        }
        self.line(b' ', text);
    }
}
