//! A cycle's draft of the layout: the first one, or the committed one with what has happened since.

use std::borrow::Cow;
use std::time::Duration;

use huddle_base::probe;
use huddle_wire::{ServerEntry, ServerId};

use super::{Context, Leader};
use crate::layout::{self, Draft, Layout};
use crate::orders::Observations;
use crate::{SILENCE, draining, limits, upgrading};

/// Every server must be sent each new map. So changes of slots' homes, which can wait, are batched
/// for this long times the number of servers. Guessed, and measured only with
/// `CYCLE_GAP_PER_CELL`.
const HOMES_GAP_PER_SERVER: Duration = Duration::from_millis(4);

impl Leader {
    pub(super) fn found(&self, context: &Context<'_>) -> Option<Layout> {
        // A server with a map belongs to a cluster whose coordinator lost all three disks. Founding
        // it again would start empty cells in the place of full ones.
        if self.liveness.heartbeats().any(|heartbeat| heartbeat.map_version > 0) {
            probe::hit("coordinator: refused to found a cluster twice");
            return None;
        }
        // The same goes for a cell's disk, in a folder that has lost its identity and its map.
        let mut disks = self.liveness.heartbeats().flat_map(|heartbeat| &heartbeat.disks);
        if disks.any(|&group| group != huddle_wire::Group::Coordinator) {
            return None;
        }
        let servers: Vec<_> =
            self.liveness.heartbeats().map(|heartbeat| heartbeat.server.clone()).collect();
        let founders = context.config.founders.max(3);
        let registered = |host: &ServerId| servers.iter().any(|server| server.id == *host);
        let complete = servers.len() >= founders && context.seats.servers.iter().all(registered);
        let is_unreachable = |server: &ServerEntry| {
            self.liveness.alive(context.now, server.id).is_some()
                && self.liveness.data_port_problem(server).is_some()
        };
        if servers.iter().take(founders).any(is_unreachable) {
            return None;
        }
        let (settings, by_tag) = (context.config.settings.clone(), context.config.places_by_tag);
        let formats = upgrading::founding_formats(&self.liveness);
        complete.then(|| Layout::found(servers, founders, context.seats, settings, by_tag, formats))
    }

    pub(super) fn update_layout<'a>(
        &mut self,
        context: &mut Context<'_>,
        committed: &'a Layout,
    ) -> Draft<'a> {
        let mut draft = Cow::Borrowed(committed);
        let is_spread = self.spread.check(context.now, &committed.map, &self.liveness);
        for server in self.liveness.take_unlisted() {
            draft.to_mut().register(server);
        }
        let homes_are_due = context.now >= self.next_homes;
        for report in self.bids.reports() {
            if homes_are_due && layout::follow_slots(&mut draft, report) {
                let servers = committed.map.servers.len() as u32;
                self.next_homes = context.now + HOMES_GAP_PER_SERVER * servers;
            }
            layout::follow_drain(&mut draft, report);
        }
        layout::activate_cells(&mut draft, context.now, &self.liveness, is_spread);
        let (now, permits) = (context.now, &context.state.permits);
        let permits_taken = match permits.unaccounted(&committed.map) {
            true => u64::MAX,
            false => permits.outstanding() + permits.cooling(self.clock(now)),
        };
        let (liveness, bids, hosts_caught_up) =
            (&self.liveness, &self.bids, context.hosts_caught_up);
        let observations = Observations {
            now,
            asked_at: self.elected_at,
            hosts_caught_up,
            liveness,
            bids,
            permits_taken,
            has_permits_out: permits.unaccounted(&committed.map) || permits.outstanding() > 0,
        };
        self.pending_orders.confirm(observations, &committed.map, context.outputs);
        self.pending_orders.execute_ready(observations, &mut draft, context.outputs);
        if !self.pending_orders.awaits_capacity(draft.map.settings.capacity_bytes) {
            limits::restore_capacity(&mut draft);
        }
        observations.promise_move_budget(&mut draft);

        observations.advance_recovery(&mut draft);
        if let Some(span) = context.config.replace_after {
            observations.replace_silent(&mut draft, span.max(SILENCE), &self.waves);
            observations.replace_slow(&mut draft, &mut self.cures);
        }
        self.vacating = observations.advance_successions(&mut draft, &self.vacating);
        observations.spread_groups(&mut draft);
        // Only for a drain that is committed, so that a caught-up host has answered since its
        // order.
        let is_due = !draining::leaving_hosts(&committed.map).is_empty();
        let wait = is_due.then(|| observations.move_leaving_host(&mut draft)).flatten();
        let since = self.drain_wait.take().map_or(now, |(since, _)| since);
        self.drain_wait = wait.map(|it| (since, it));
        observations.advance_formats(&mut draft);
        self.counting.advance(observations, &committed.map, &mut draft);
        if draft.map.losses.step.is_some() {
            self.schedule_cycle_soon();
        }
        self.advance_waiting_orders(context);
        draft
    }

    fn advance_waiting_orders(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        let vacating = self.vacating.keys().copied().chain(self.pending_orders.vacating());
        for heartbeat in vacating.filter_map(|it| self.liveness.alive(now, it)) {
            self.reply(context, heartbeat);
        }
        if self.pending_orders.has_waiting() || !self.vacating.is_empty() {
            self.schedule_cycle_soon();
        }
    }
}
