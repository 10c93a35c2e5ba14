//! Ends the connections that a handshake would no longer admit, and knows how old the connected routers are.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use huddle_net::{Caller, Hello};
use huddle_wire::founding::Sender;
use huddle_wire::generation::Generation;
use huddle_wire::version::FormatVersion;
use tokio::sync::watch;

/// Shared by all threads.
#[derive(Default)]
pub struct Admitted {
    /// The node's generation, and its folder's format.
    terms: watch::Sender<(Generation, Option<FormatVersion>)>,
    routers: Arc<Routers>,
}

/// How many connections of routers and tools there are, by the newest format that they speak.
#[derive(Default)]
struct Routers(Mutex<BTreeMap<FormatVersion, usize>>);

impl Routers {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<FormatVersion, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Counts one of them for as long as it lives.
struct Counted(Arc<Routers>, FormatVersion);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.lock().entry(self.1).and_modify(|count| *count -= 1);
    }
}

impl Admitted {
    /// Takes what the node's handshakes now say.
    pub fn follow(&self, me: Sender) {
        let terms = (me.generation, me.versions.minimum);
        if *self.terms.borrow() != terms {
            self.terms.send_replace(terms);
        }
    }

    /// Ends once the node has left the `generation` in which a caller was admitted, or needs a newer program.
    pub fn end_of(
        &self,
        generation: Generation,
        hello: &Hello,
    ) -> impl Future<Output = ()> + use<> {
        let (mut terms, newest) = (self.terms.subscribe(), hello.versions.supported.newest);
        let counted = (hello.caller == Caller::Router).then(|| {
            *self.routers.lock().entry(newest).or_default() += 1;
            Counted(self.routers.clone(), newest)
        });
        async move {
            _ = terms.wait_for(|it| it.0 != generation || it.1 > Some(newest)).await;
            drop(counted);
        }
    }

    /// The newest format of the oldest router or tool.
    pub fn oldest_router(&self) -> Option<FormatVersion> {
        self.routers.lock().iter().find(|&(_, &count)| count > 0).map(|(&format, _)| format)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use huddle_net::Port;
    use huddle_wire::version::WIRE_VERSION;

    use super::*;

    #[test]
    fn a_higher_minimum_ends_only_the_connections_of_older_programs() {
        let (admitted, next) = (Admitted::default(), FormatVersion(WIRE_VERSION.0 + 1));
        let mut hello = Hello::from_router(Port::Data);
        let mut old = pin!(admitted.end_of(Generation::default(), &hello));
        hello.versions.supported.newest = next;
        let mut new = pin!(admitted.end_of(Generation::default(), &hello));
        let context = &mut Context::from_waker(Waker::noop());
        assert!(old.as_mut().poll(context).is_pending());
        assert_eq!(admitted.oldest_router(), Some(WIRE_VERSION));

        admitted.terms.send_replace((Generation::default(), Some(next)));
        assert!(old.as_mut().poll(context).is_ready() && new.as_mut().poll(context).is_pending());
        assert_eq!(admitted.oldest_router(), Some(next));
    }
}
