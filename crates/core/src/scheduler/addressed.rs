//! Times the frames for one teammate, on a radio without broadcast.
//!
//! - Every frame waits until the radio should have sent the last, so that the most pressing is always chosen last.
//! - A record is tried as often as the losses call for, evenly over its deadline, until it is acknowledged.
//! - Frames for a *doubtful* teammate, which may be out of range, are paid for as `probes`.

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, Time};

use super::outlet::Outlet;
use super::radio::Frame;
use super::{Demand, Grant, Heard, Reason, Scheduler, Sent, Traffic};
use crate::link::Links;
use crate::wire::{Draft, Item, Schedule};

/// How much a probe that no record waits for counts, beside one that a record does.
const IDLE_WEIGHT: f64 = 0.01;

/// What the next frame for one teammate is worked out from.
pub(super) struct Addressing<'a> {
    pub scheduler: &'a Scheduler,
    pub now: Time,
    pub links: &'a Links,
    pub node: NodeId,
    pub outlet: &'a Outlet,
    pub demand: &'a Demand,
    pub traffic: &'a Traffic,
}

impl Addressing<'_> {
    /// When the next frame leaves, and why.
    pub fn next(&self) -> (Time, Reason) {
        let Self { scheduler, now, links, outlet, .. } = *self;
        let timers = match scheduler.is_doubtful(now, links, outlet) {
            true => vec![self.reply(), self.probe()],
            false => self.for_present(),
        };
        let in_turn = |(at, reason): (Time, Reason)| match reason {
            Reason::Overflow | Reason::LastCall => (at.max(now).max(scheduler.radio.ready_at(1.0)), reason),
            Reason::Bulk => (at.max(now).max(scheduler.radio.ready_at(0.5)), reason),
            _ => (at.max(now).max(scheduler.radio.ready_at(0.5)), reason),
        };
        timers.into_iter().map(in_turn).min().unwrap_or((Time::NEVER, Reason::Bulk))
    }

    /// Whether the frame asks for an answer, and whether it also repeats what is unacknowledged.
    pub fn asks(&self, reason: Reason) -> (bool, bool) {
        let Self { scheduler, now, links, outlet, demand, .. } = *self;
        let is_awaited = demand.unacknowledged.is_some();
        if scheduler.is_doubtful(now, links, outlet) {
            return (is_awaited || links.heard.contains(self.node), true);
        }
        // An answer costs a frame, and brings a retransmission far sooner. A dense flow brings its own.
        let is_sparse = outlet.last_record + self.lazy_gap() < now;
        let is_new = demand.record.min(demand.value) <= now;
        let is_cheap = scheduler.delay.queue(now) < scheduler.queue_target() * 2.0;
        let is_retry = self.retry_at() <= now;
        let is_repeat = matches!(reason, Reason::Overflow | Reason::LastCall);
        (is_retry || is_repeat || is_awaited && is_new && is_sparse && is_cheap, is_retry)
    }

    fn for_present(&self) -> Vec<(Time, Reason)> {
        let Self { scheduler, now, links, outlet, demand, .. } = *self;
        let Scheduler { tempo, tuning, probes, .. } = scheduler;
        // New records share a frame for as long as the losses allow, unless frames are cheap.
        let round = outlet.record_air.mul_f64(probes.writers() * scheduler.outlets.len() as f64);
        let spaced = outlet.last_record + round.div_f64(tuning.value_share).min(self.gap(self.risk()));
        let backed_off = self.backed_off();
        let report = match probes.owes_acknowledgement(outlet) {
            true => now,
            false => demand
                .report
                .max(outlet.after(tempo.claims_gap))
                .max(backed_off)
                .max(scheduler.pacer.paused_until()),
        };
        let answer = if demand.is_asked { outlet.after(tempo.answer_gap) } else { Time::NEVER };
        let beacon = outlet.promised.min(outlet.about(self.traffic.pace));
        vec![
            (demand.overflow, Reason::Overflow),
            (demand.record.max(spaced), Reason::Record),
            (demand.last_call, Reason::LastCall),
            (self.retry_at(), Reason::Probe),
            (demand.repeat.max(backed_off).min(answer), Reason::Repeat),
            (demand.value.max(spaced), Reason::Record),
            (self.probe().0.max(outlet.silent_at), Reason::Probe),
            (report, Reason::Report),
            (beacon.max(backed_off), Reason::Beacon),
            (demand.bulk.max(scheduler.bulk_at(now, links, outlet, 0.0)), Reason::Bulk),
        ]
    }

    /// When the parts that a present teammate has not acknowledged are tried again.
    fn retry_at(&self) -> Time {
        let (outlet, Some(records)) = (self.outlet, self.demand.unacknowledged) else { return Time::NEVER };
        let least = self.scheduler.queue(self.now).mul_f64(2.0);
        let answer_by = if f64::from(outlet.open_asks) > 1.0 { Time::ZERO } else { outlet.answer_by };
        match records.sent <= outlet.asked_at {
            true => (outlet.asked_at + self.lazy_gap().max(least))
                .min(answer_by.max(outlet.asked_at + self.gap(self.burst_risk()).max(least))),
            false => records.sent + self.lazy_gap().max(least),
        }
    }

    /// The answer to a doubtful teammate that has just called, which is hardly in vain.
    fn reply(&self) -> (Time, Reason) {
        let Self { scheduler, now, links, node, outlet, demand, .. } = *self;
        let at = match outlet.is_called(links) {
            // Two nodes that cannot have a session would answer each other for ever.
            true if links.peer(node).other_roster => demand.repeat,
            true => outlet.after((outlet.own_air * 3).max(scheduler.queue(now).mul_f64(2.0))),
            false => Time::NEVER,
        };
        (at, Reason::Repeat)
    }

    fn probe(&self) -> (Time, Reason) {
        let open_at = self.scheduler.probes.open_at(
            self.is_awaited(),
            self.outlet.after(Duration::ZERO),
            self.weight(),
        );
        (self.outlet.about(self.probe_gap()).max(open_at), Reason::Probe)
    }

    /// Orders the probes that are due at `at`. Each rises for as long as it waits, so none starves.
    pub fn probe_turn(&self, at: Time) -> Time {
        Time::NEVER - (at - self.outlet.after(Duration::ZERO)).mul_f64(self.weight().max(IDLE_WEIGHT))
    }

    fn is_near(&self) -> bool {
        self.links.last_heard(self.node).is_some_and(|at| self.now < at + DEADLINE.mul_f64(2.0))
    }

    fn weight(&self) -> f64 {
        match self.demand.unacknowledged {
            Some(_) if self.is_near() => 2.0,
            Some(_) => 1.0,
            None if self.is_awaited() => 0.3,
            None => 0.0,
        }
    }

    fn probe_gap(&self) -> Duration {
        let Self { scheduler, now, links, outlet, .. } = *self;
        let is_near = self.is_near();
        // Links tend to return together.
        let is_hinted = outlet.last_sent.is_some_and(|sent| sent < links.met_at);
        let usual = match self.is_awaited() {
            true => {
                let absent = (scheduler.outlets.len() - links.neighbours.len()).max(1) as f64;
                let round = outlet
                    .own_air
                    .mul_f64(scheduler.radio.vain_tries() * absent * scheduler.probes.writers());
                self.gap(self.risk())
                    .mul_f64(if is_near { 1.0 } else { 1.5 })
                    .min(round.div_f64(scheduler.tuning.spare_share).max(self.gap(0.7)))
            }
            false => Duration::from_secs_f64(scheduler.tuning.probe_gap * 2.0),
        };
        let gap = if is_near || is_hinted { usual.min(self.gap(self.burst_risk())) } else { usual };
        gap.max(scheduler.queue(now).mul_f64(2.0))
    }

    /// Whether a record waits for this link, at either end.
    pub fn is_awaited(&self) -> bool {
        self.demand.unacknowledged.is_some() || self.links.is_pressed(self.now, self.node)
    }

    /// When a frame without a record may follow the last. All nodes have such frames, and together they could jam the
    /// channel for good.
    fn backed_off(&self) -> Time {
        let Self { scheduler, now, outlet, traffic, .. } = *self;
        let everybody = outlet.own_air * ((scheduler.teammates.len() + 1) * scheduler.outlets.len()) as u32;
        let fair = (outlet.own_air * traffic.origins.max(2) as u32).div_f64(scheduler.tuning.repeat_share);
        outlet.after((scheduler.queue(now).min(everybody) * 3).max(fair))
    }

    /// The chance that a try fails. The radio retransmits each, but two are the least.
    fn risk(&self) -> f64 {
        self.links.losses.risk(self.node).max(failure().sqrt())
    }

    /// The same when one has just gone unanswered.
    fn burst_risk(&self) -> f64 {
        self.risk().max(0.5)
    }

    /// The gap that fits enough tries into the deadline, if each fails with this `risk`.
    fn gap(&self, risk: f64) -> Duration {
        self.span().mul_f64(risk.ln() / failure().ln())
    }

    /// The same if the first try leaves at once, and time is left to chase a teammate that does not answer the second.
    fn lazy_gap(&self) -> Duration {
        let tries = failure().ln() / self.risk().ln();
        self.span().div_f64((tries - 1.0).max(1.3))
    }

    /// The part of the deadline in which a try can leave.
    fn span(&self) -> Duration {
        Duration::from_secs_f64(0.44)
            .saturating_sub(self.scheduler.slots.clock.latency().unwrap_or_default())
            .max(DEADLINE / 4)
    }
}

fn failure() -> f64 {
    10f64.powf(-6.0)
}

impl Scheduler {
    /// Whether the outlet has one addressee, which may be out of range.
    pub(super) fn is_doubtful(&self, now: Time, links: &Links, outlet: &Outlet) -> bool {
        outlet.to.is_some_and(|node| {
            // The echo that opens a session shows that the link works both ways.
            let is_new = links.heard.contains(node) && now < links.session(node).opened_at + DEADLINE;
            !links.neighbours.contains(node) && !is_new
                || now >= outlet.silent_at
                || links.session(node).is_overdue(now - self.latency())
        })
    }

    /// Whether other nodes' frames would hold up the first tries of this node's records for too long.
    pub(super) fn needs_way(&self, now: Time, links: &Links, demands: &[Demand]) -> bool {
        let tries = self.outlets.iter().zip(demands).map(|(outlet, demand)| match demand.unacknowledged {
            None => 0.0,
            Some(_) if self.is_doubtful(now, links, outlet) => self.radio.vain_tries().min(4.0),
            Some(records) => records.unsent_frames,
        });
        self.is_busy && tries.sum::<f64>() * self.radio.contention(now).max(self.delay.queue(now) * 0.5) > 0.2
    }

    /// Adds a receipt, if a frame has come from the addressee since the last left for it.
    pub(super) fn fill_receipt(&self, now: Time, links: &Links, grant: &Grant, draft: &mut Draft) {
        let is_owed = |node: &NodeId| {
            links.last_heard(*node)
                >= self.outlets[grant.outlet].last_sent.min(Some(now - Duration::from_secs_f64(0.1)))
        };
        if let Some(receipt) = grant.to.filter(is_owed).and_then(|node| links.receipt(now, node)) {
            draft.push(&Item::Schedule(Schedule::Receipt(receipt)));
        }
    }

    /// Notes a frame that has left for one teammate, before its outlet does.
    pub(super) fn sent_addressed(
        &mut self,
        now: Time,
        links: &Links,
        grant: &Grant,
        sent: &Sent,
        air: Duration,
    ) {
        let (queue, latency) = (self.queue(now), self.latency());
        let crowding = queue.as_secs_f64() / self.queue_target() * 0.5;
        let own_air = self.airtime(sent.frame.len() - sent.optional_bytes);
        let outlet = &mut self.outlets[grant.outlet];
        let Some(to) = outlet.to else { return };
        let is_probe = grant.is_doubtful && !outlet.is_called(links);
        outlet.replies += u8::from(grant.is_doubtful && !is_probe);
        if is_probe {
            let tries = self.radio.vain_tries().min(4.0);
            self.probes.pay(
                now,
                to,
                air.mul_f64((1.0 + crowding) * tries),
                grant.is_awaited,
                grant.is_writer,
            );
        }
        let stamped = links.born + (sent.stamp - Time::ZERO);
        self.radio.push(Frame { sent: stamped, to, air: air.as_secs_f64(), is_probe });
        if sent.asks {
            outlet.ask(now, self.radio.empty_at() + latency + queue + self.tempo.answer_gap);
        }
        if grant.has_record {
            (outlet.last_record, outlet.record_air) = (now, own_air);
        }
    }

    /// Notes a frame without broadcast. `wait`: how long it waited for the channel, if its sender has a session.
    pub(super) fn hear_addressed(&mut self, now: Time, links: &Links, heard: &Heard, wait: Option<Duration>) {
        let Heard { from, arrived, bytes, items, .. } = *heard;
        let air = self.airtime(bytes);
        let Some(outlet) = self.outlets.iter_mut().find(|outlet| outlet.to == Some(from)) else { return };
        self.probes.refund(from);
        if let Some((receipt, sent)) = links.receipt_in(now, items) {
            (outlet.replies, outlet.open_asks) = (0, 0);
            let elsewhere = receipt.held().map(|held| held + air + wait.unwrap_or_default());
            let trip = elsewhere.map(|time| (arrived - sent).as_secs_f64() - time.as_secs_f64());
            self.radio.take_receipt(now, from, sent, trip, self.delay.jitter());
        }
        if wait.is_some() {
            let written = items.iter().filter_map(|item| match item {
                Item::Part(part) if part.relayed.is_none() => {
                    Some(now - Duration::from_millis(part.age_millis))
                }
                _ => None,
            });
            self.probes.watch(now, from, written.max());
            let has_bulk = items.iter().any(|item| matches!(item, Item::Mix(_)));
            outlet.hear(if has_bulk { air } else { Duration::ZERO });
        }
    }
}
