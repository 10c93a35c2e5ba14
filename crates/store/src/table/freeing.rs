//! A thread that frees large collections. Freeing the changes of one busy second takes a tenth of a
//! second, in which a server would answer no ping.

use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

/// A collection with fewer changes is freed on the spot. Guessed: that takes about as long as a query.
pub(super) const MANY_CHANGES: usize = 256;
/// With this many waiting, the caller frees the next itself. Guessed.
const WAITING_MAX: usize = 32;

static QUEUE: LazyLock<SyncSender<Box<dyn Send>>> = LazyLock::new(|| {
    let (queue, garbage) = sync_channel(WAITING_MAX);
    // Without the thread, every send fails.
    let thread = std::thread::Builder::new().name("freeing".into());
    _ = thread.spawn(move || garbage.into_iter().for_each(drop));
    queue
});

pub(super) fn free_elsewhere(garbage: impl Send + 'static) {
    _ = QUEUE.try_send(Box::new(garbage));
}
