//! A thread that frees large collections. Freeing the changes of one busy second takes a tenth of a
//! second, in which a server would answer no ping.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};

/// A collection with fewer changes is freed on the spot. Guessed: that takes about as long as a query.
pub(super) const MANY_CHANGES: usize = 256;
/// With this many waiting, the caller frees the next itself. Guessed.
const WAITING_MAX: usize = 32;

/// One table's thread. It starts when it is first needed, and ends with the last clone.
#[derive(Clone, Default)]
pub(super) struct Freeing(Arc<OnceLock<SyncSender<Box<dyn Send>>>>);

impl Freeing {
    pub fn free(&self, garbage: impl Send + 'static) {
        _ = self.0.get_or_init(start).try_send(Box::new(garbage));
    }
}

fn start() -> SyncSender<Box<dyn Send>> {
    let (queue, garbage) = sync_channel(WAITING_MAX);
    // Without the thread, every send fails.
    let thread = std::thread::Builder::new().name("freeing".into());
    _ = thread.spawn(move || garbage.into_iter().for_each(drop));
    queue
}
