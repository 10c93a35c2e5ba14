//! Keeps routers' requests from starving the messages that renew leases.
//!
//! While some task is always ready, the runtime looks at its sockets and timers only once in 61
//! turns. Under a backlog of slow reads that takes longer than a lease. The followers then stop
//! serving, which sends every read to the leader, and keeps the backlog alive.
//!
//! So the data port as a whole works for one *time slice*, and then waits until everything else has
//! had a turn. Its connections wait in order, so none is left out. A request is never interrupted.

use std::cell::{Cell, RefCell};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// How long all data connections together may work before the rest is looked at. Guessed: a small
/// part of a lease.
const TIME_SLICE: Duration = Duration::from_millis(2);

/// Shares the thread between the data port's connections and everything else.
#[derive(Default)]
pub struct Fairness {
    spent: Cell<Duration>,
    /// The connections that found the time slice used up, in the order in which they did.
    waiting: RefCell<Vec<Waker>>,
    is_over: Notify,
}

impl Fairness {
    /// Lets a connection take its `turn`, or else wakes it in the next time slice.
    pub fn poll_turn<T>(
        &self,
        context: &mut Context,
        turn: impl FnOnce(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        if self.spent.get() >= TIME_SLICE {
            self.waiting.borrow_mut().push(context.waker().clone());
            return Poll::Pending;
        }
        let began = Instant::now();
        let result = turn(context);
        self.spent.update(|spent| spent + began.elapsed());
        if self.spent.get() >= TIME_SLICE {
            self.is_over.notify_one();
        }
        result
    }

    /// Begins each time slice. It never returns.
    pub async fn run(&self) {
        loop {
            self.is_over.notified().await;
            // This resumes after the tasks whose sockets or timers have become ready.
            tokio::task::yield_now().await;
            self.spent.take();
            self.waiting.take().into_iter().for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::rc::Rc;

    use tokio::task::spawn_local;

    use super::*;

    #[test]
    fn endless_backlogs_take_turns_and_let_a_timer_through() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build_local(Default::default()).unwrap().block_on(async {
            let (fairness, turns) =
                (Rc::new(Fairness::default()), Rc::new(RefCell::new(Vec::new())));
            for connection in 0..5 {
                let (fairness, turns) = (fairness.clone(), turns.clone());
                let turn = move |context: &mut Context| {
                    std::thread::sleep(TIME_SLICE);
                    turns.borrow_mut().push(connection);
                    context.waker().wake_by_ref();
                    Poll::<()>::Pending
                };
                spawn_local(poll_fn(move |context| fairness.poll_turn(context, &turn)));
            }
            spawn_local(async move { fairness.run().await });

            // Twelve turns outlast the timer, however slow the machine is.
            tokio::time::sleep(TIME_SLICE * 10).await;
            assert!(turns.borrow().len() <= 15, "{turns:?}");
            while turns.borrow().len() < 20 {
                tokio::time::sleep(TIME_SLICE).await;
            }
            assert_eq!(turns.borrow()[..20], [0, 1, 2, 3, 4].repeat(4));
        });
    }
}
