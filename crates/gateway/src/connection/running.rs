//! Runs one chunk of a connection's queue, once there is memory for it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use huddle_client::Client;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::Connection;
use super::output::Output;
use crate::chunk::Chunk;
use crate::outlet::Outlet;
use crate::queue::Queue;
use crate::slow_log::Finished;
use crate::work::{self, Admission, Verdict};

/// The connection holds too much, and must be closed.
pub(super) enum Greedy {
    BeforeRunning,
    /// Some of its commands may have taken effect.
    WhileRunning,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    pub(super) async fn run_chunk(&mut self, started: Instant) -> Result<(), Greedy> {
        let gateway = &self.worker.gateway;
        // The steps' arguments are still in the input's buffer, and both count them.
        let shared_bytes = self.input.kept_since(self.queue.front_position());
        let held_bytes = self.held_bytes() - shared_bytes.min(self.queue.parsed_bytes());
        let make_way =
            || gateway.clients.iter().filter_map(SetOnce::get).for_each(Client::make_way);
        let verdict =
            gateway.work.admit(&self.queue, &self.reservation, held_bytes, make_way).await;
        let is_refused = matches!(verdict, Verdict::Refuse);
        let (answered, has_ended) = match verdict {
            Verdict::Run(admission) => self.run_admitted(admission, started).await?,
            Verdict::Refuse => {
                let first = self.queue.iter().next().expect("a chunk has a step");
                work::refuse(first, &mut self.outbox, self.worker.counters());
                self.history.note_refused();
                (1, false)
            }
            Verdict::Close => return Err(Greedy::BeforeRunning),
        };
        let took = started.elapsed();
        self.setbacks.note_time(took, self.worker.gateway.deadline());
        self.worker.gateway.slow_log.observe(&Finished {
            took,
            queue: &self.queue,
            step_count: answered,
            cost: std::mem::take(&mut self.history.cost),
            client_address: self.session.record().remote,
            client_name: self.session.name(),
        });
        self.queue.remove(answered);
        if self.queue.is_empty() {
            self.session.note_answered();
        }
        if has_ended {
            self.session.end();
            self.queue = Queue::default();
        }
        self.lacks_room = answered == 0;
        self.activity.note_answered(&self.session, &mut self.outbox, self.queue.is_empty());
        // Parsing a wide command takes long, and refusing it lets nobody else run.
        if is_refused && self.queue.is_empty() {
            if !self.reservation.set(self.held_bytes()) {
                return Err(Greedy::WhileRunning);
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Says how many steps it has answered, and whether the connection must end with those.
    async fn run_admitted(
        &mut self,
        admission: Admission,
        started: Instant,
    ) -> Result<(usize, bool), Greedy> {
        let chunk = Chunk {
            worker: self.worker,
            reservation: &self.reservation,
            other_bytes: admission.held_bytes,
            setbacks: &self.setbacks,
            steps_max: admission.steps_max,
            waited: if admission.has_waited { started.elapsed() } else { Duration::ZERO },
        };
        let output = Output {
            stream: &mut self.stream,
            socket_of: self.socket_of,
            worker: self.worker,
            is_flushed: &mut self.is_flushed,
            reads_only_after_sending: &mut self.reads_only_after_sending,
            written_at: &mut self.written_at,
            input: &mut self.input,
            limits: self.session.limits(),
        };
        let mut outlet = Outlet::new(output, &mut self.outbox, started);
        let answered = {
            let mut running = pin!(chunk.run(&self.queue, &mut self.history, &mut outlet));
            // Results that don't fit may be sent at once, but may not wait for the rest of their chunk.
            poll_fn(|context| {
                match (running.as_mut().poll(context), chunk.reservation.take_overdrawn()) {
                    (Poll::Pending, true) => Poll::Ready(Err(Greedy::WhileRunning)),
                    (poll, _) => poll.map(Ok),
                }
            })
            .await?
        };
        admission.end();
        Ok((answered, outlet.has_ended))
    }
}
