//! The cell's inputs. Each is only handed to the part that deals with it.
//!
//! Of what only a leader can act on, a follower passes on the messages of moves, tells routers and
//! operators who leads, and drops the rest.

use huddle_base::{Time, probe};
use huddle_wire::backup::BackupRequest;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Refusal, Request, RequestBody};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::CellMessage;
use huddle_wire::usage::{Packets, ThreadTime};
use huddle_wire::{ConnectionId, RequestId, ServerId};

use crate::Cell;
use crate::copies::Change;
use crate::health::FULL_FOR;
use crate::health::reachability::Complaint::{LosesPackets, SilentFor};
use crate::locate::hints;
use crate::log::proposal::Requester;
use crate::moves::evidence;
use crate::read::Question;

impl Cell {
    /// Takes a message from another server.
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: CellMessage) {
        self.bundles.hear(from);
        if let CellMessage::Replica(message) = &message {
            self.take_voucher(now, message);
        }
        let (context, is_check) = (&mut self.context, message.is_check());
        match (message, &mut self.leader) {
            (CellMessage::Replica(message), _) => {
                if let Some(news) = context.replica.handle_message(now, from, message) {
                    context.stamps.handle_news(*news);
                }
                // Its answer needs no turn.
                if is_check {
                    self.take_replicas_events();
                }
            }
            (CellMessage::Move { from: cell, term, sender, messages }, Some(leader))
                if cell != context.state.id && !context.map.losses.has_left_behind(cell, term) =>
            {
                context.outbox.heard(cell, sender);
                for message in messages {
                    match (message, &mut self.committing) {
                        (MoveMessage::Share(message), Some(committing)) => {
                            committing.handle_message(context, cell, message)
                        }
                        (MoveMessage::Flush(id, message), _) => {
                            self.flushing.handle_message(now, context, cell, (id, message))
                        }
                        (MoveMessage::GivenUp(session), _) => {
                            let grantor = self.copies.grantor.iter_mut();
                            grantor.for_each(|it| it.handle_given_up(now, session));
                        }
                        (message, _) => leader.handle_move(now, context, cell, message),
                    }
                }
                for (items, step, pace) in leader.deciding.take_new_releases() {
                    let release = Change::Release(step, pace, Default::default());
                    self.writing().change_after_revoking(now, items, release);
                }
            }
            (message @ CellMessage::Move { sender, .. }, None) if sender == from => {
                context.send_to_leader(message);
            }
            (CellMessage::Detour { cell, to, messages }, None)
                if context.replica.leader() == Some(from) =>
            {
                context.send_frame(cell, to, messages);
            }
            (CellMessage::Evidence { queries, items_served }, Some(leader)) => {
                context.replica.note_use(now);
                leader.ledger.served(items_served);
                self.traffic.meter.work.items_observed += items_served.min(u32::MAX.into());
                evidence::decode(&queries, |summary, items| {
                    leader.ledger.observe(now, summary, items)
                });
            }
            (CellMessage::Missed(keys), Some(_)) => {
                keys.iter().for_each(|key| self.traffic.absences.name(key))
            }
            (CellMessage::Directive(directive), Some(leader)) => {
                self.routers.direct(directive.turnover);
                leader.direct(now, directive)
            }
            (CellMessage::DirectiveWithShare { directive, share_items }, Some(leader)) => {
                leader.ledger.set_share(share_items);
                self.routers.direct(directive.turnover);
                leader.direct(now, directive);
            }
            (CellMessage::LeaderUnreachable { silent_for }, Some(_)) => {
                let me = context.config.me;
                self.reachability.handle_complaint(now, context, from, me, SilentFor(silent_for));
            }
            (CellMessage::LeaderLosesPackets, Some(_)) => {
                let me = context.config.me;
                self.reachability.handle_complaint(now, context, from, me, LosesPackets);
            }
            (CellMessage::Reads(items), Some(_)) => {
                self.eviction.note_reads(context.replica.applied(), &items)
            }
            (CellMessage::ShortOfSpace, Some(_)) => context.note_follower_is_short(now, from),
            (CellMessage::Packed { names, is_cold }, _) => {
                self.packing.handle_advice(now, context, names, is_cold);
            }
            (CellMessage::Starved { share_per_mille }, _) => {
                self.starvation.handle_starved(now, context, from, share_per_mille);
            }
            (CellMessage::Signs(message), _) => {
                self.signs.handle_message(now, context, &mut self.feed.signs, (from, message));
            }
            (CellMessage::OffersToLead, _) => self.starvation.handle_offer(now, context, from),
            (CellMessage::Gift(message), _) if context.replica.seats().servers.contains(&from) => {
                self.bundles.handle_gift(now, from, message)
            }
            (CellMessage::ClaimsLead, Some(_)) => self.handle_claim(now, from),
            (CellMessage::Stops { term }, _) => self.first_seat.handle_stop(from, term),
            (CellMessage::Ledger(page), Some(leader)) => leader.take_ledger_page(now, &page),
            (CellMessage::Move { .. } | CellMessage::Detour { .. } | CellMessage::Gift(_), _)
            | (_, None) => {}
        }
    }

    /// Takes a reading of the time that the server's thread has run and waited.
    pub fn handle_thread_time(&mut self, now: Time, time: ThreadTime) {
        self.starvation.handle_reading(now, &mut self.context, time);
    }

    /// The server's cutoff holds reads back, so work that no client waits for gives way.
    pub fn note_full(&mut self, now: Time) {
        self.full_until = now + FULL_FOR;
        self.hot.heat.note_load(now, 1.0);
        self.leader.iter_mut().for_each(|leader| leader.backpressure.note_full(now));
        self.signs.note_full(now);
        self.bundles.note_full(now);
    }

    /// Takes a request from the data port.
    pub fn handle_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        let requester = Requester::new(connection, request.id);
        self.requests += 1;
        self.reachability.note_request(now);
        self.context.replica.note_use(now);
        match request.body {
            _ if request.cell != self.context.state.id => {
                self.context.refuse(requester, Refusal::WrongCell)
            }
            RequestBody::Read(read) => self.reading().read(now, requester, read),
            RequestBody::Commit(request) => self.writing().receive(now, requester, *request),
            // A follower may not have applied the entry that created a key.
            RequestBody::List(_) if !self.context.replica.leads() => {
                self.context.refuse(requester, Refusal::NotLeader)
            }
            RequestBody::List(list) => {
                self.reading().answer_after_check(now, Question::List(requester, list))
            }
        }
    }

    /// Refuses a request without looking at it, because the server is too far behind.
    pub fn turn_away(&mut self, connection: ConnectionId, id: RequestId) {
        probe::hit("cell: a read that had waited too long was refused");
        self.context.refuse(Requester::new(connection, id), Refusal::Overloaded);
    }

    /// Takes a router's or an operator's message that concerns the cell.
    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, control: Control) {
        let context = &mut self.context;
        match (control, &mut self.leader) {
            (Control::Subscribe { after }, _) => self.feed.subscribe(context, connection, after),
            (Control::Enrolment(message), _) => {
                self.routers.handle(now, context, connection, message)
            }
            (Control::ForgetRouters { id, routers }, Some(_)) => {
                self.routers.forget(context, routers);
                let routers = self.routers.overdue(now, context);
                context.notify(connection, Notice::OverdueRouters { id, routers });
            }
            (Control::UsesRelay, _) => self.feed.leave_to_relay(connection),
            (Control::SkipArrivals, _) => self.feed.skip_arrivals(connection),
            (Control::CountSubscribers, Some(_)) => {
                context.notify(connection, Notice::Subscribers(self.feed.subscriber_count()));
            }
            (Control::GetHints { from }, _) => {
                context.notify(connection, hints::page(context, from));
            }
            (Control::GetSigns(request), _) => {
                self.signs.handle_request(context, connection, request)
            }
            (Control::LeaderUnreachable { leader, silent_for }, _) => {
                let me = context.config.me;
                self.reachability.handle_complaint(now, context, me, leader, SilentFor(silent_for));
            }
            (Control::LeaderLosesPackets { leader }, _) => {
                let me = context.config.me;
                self.reachability.handle_complaint(now, context, me, leader, LosesPackets);
            }
            (Control::GetClusterPrices, Some(leader)) => {
                context.notify(connection, Notice::ClusterPrices(leader.prices()));
            }
            (Control::Move { id, target, keys }, Some(leader)) => {
                leader.order(now, context, Requester::new(connection, id), target, keys);
            }
            (Control::Copy { id, holder, keys }, Some(leader)) => {
                leader.order_copies(now, context, Requester::new(connection, id), (holder, keys));
            }
            (Control::GetCopyHolders { id, item }, Some(_)) => {
                context.notify(
                    connection,
                    Notice::CopyHolders { id, holders: self.copies.holders(item) },
                );
            }
            (Control::Explain { id, key }, Some(leader)) => {
                context.notify(connection, leader.explain(id, &key));
            }
            (Control::Backup { id, backup, request }, Some(_)) => {
                if let Some(backing_up) = &mut self.backing_up {
                    backing_up.handle(context, Requester::new(connection, id), backup, request);
                }
            }
            (Control::Backup { id, request: BackupRequest::OriginsHere(keys), .. }, None) => {
                let reply = crate::upkeep::backing_up::origins(context, &keys);
                context.notify(connection, Notice::Backup { id, reply });
            }
            (Control::Flush { id, flush, request }, Some(_)) => {
                self.flushing.handle(
                    now,
                    context,
                    Requester::new(connection, id),
                    (flush, request),
                );
            }
            (Control::CountKeys { id }, Some(_)) => {
                let count = Question::CountKeys(Requester::new(connection, id));
                self.reading().answer_after_check(now, count);
            }
            (
                Control::Move { id, .. }
                | Control::Copy { id, .. }
                | Control::Explain { id, .. }
                | Control::CountKeys { id }
                | Control::GetCopyHolders { id, .. }
                | Control::ForgetRouters { id, .. }
                | Control::Flush { id, .. }
                | Control::Backup { id, .. },
                None,
            ) => {
                context.notify_not_leader(connection, Some(id));
            }
            _ => context.notify_not_leader(connection, None),
        }
    }

    /// These connections have many replies unsent. Until the next call, none of their writes enters the log.
    pub fn set_backed_up_routers(&mut self, connections: Vec<ConnectionId>) {
        self.context.backed_up_routers = connections;
    }

    /// If a router has complained of this leader, asks `are_lost` whether the network is losing its replies.
    pub fn check_replies(&mut self, now: Time, are_lost: impl FnOnce() -> bool) {
        if let Some(recipient) = self.reachability.take_unexplained(now)
            && are_lost()
        {
            let me = self.context.config.me;
            self.reachability.handle_complaint(now, &mut self.context, recipient, me, LosesPackets);
        }
    }

    /// Now and then, a leader asks how its link to each follower has fared.
    pub fn check_links(&mut self, now: Time, take_packets: impl FnMut(ServerId) -> Packets) {
        if let Some(follower) = self.losses.check(now, &mut self.context, take_packets) {
            let me = self.context.config.me;
            self.reachability.handle_complaint(now, &mut self.context, follower, me, LosesPackets);
        }
    }

    /// Says to which servers bulk is waiting, so that urgent messages overtake it.
    pub fn note_backed_up_links(&mut self, is_backed_up: impl Fn(ServerId) -> bool) {
        self.context.replica.note_backed_up_links(is_backed_up);
    }

    /// What was on its way to that server may have been lost with a connection.
    pub fn handle_broken_link(&mut self, server: ServerId) {
        self.context.replica.handle_broken_link(server);
        self.context.stamps.give_up_counter(server);
    }

    /// Nobody listens at that server's peer port.
    pub fn handle_closed_port(&mut self, server: ServerId) {
        self.copies.grantor.iter_mut().for_each(|grantor| grantor.handle_ended_process(server));
    }

    /// Forgets a connection to either port.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.routers.handle_closed(connection);
        self.feed.unsubscribe(connection);
        self.backlog.undated.handle_closed(connection);
        if let Some(committing) = &mut self.committing {
            committing.holders.handle_closed(connection);
        }
    }
}
