//! Puts the scheduler's news in each frame that leaves, and takes it from each that arrives.

use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::{PACKET_HEADER_BYTES, Rate};
use rille_wire::{Congestion, Draft, Item, Preamble, Schedule};

use super::alarm::UNSTEADY_TARGETS;
use super::auto_rate::AutoRate;
use super::dedicated::USUAL_WAIT;
use super::gauge::Passage;
use super::latency::Latency;
use super::{Access, Grant, Heard, Medium, Scheduler, Sent, Traffic};
use crate::Links;

/// How often a neighbour is told the lag of its frames, but no more than once in the time of so many bytes.
const LAG_GAP: Duration = ms(1000);
const LAG_GAP_BYTES: usize = 50_000;
/// How often it is told their rate.
const SPEED_GAP: Duration = ms(100);
/// A receipt is repeated for this long, since the frame that first had it may be lost.
const RECEIPT_TIME: Duration = ms(100);
/// A neighbour whose promised frame is this late may be drowned out. One that is later has left.
const DROWNED: Range<Duration> = ms(60)..ms(400);
/// A pipe that may be the cause pauses for this long. The frame of a slot comes up to the second time late.
const PIPE_PAUSE_MILLIS: u8 = 60;
const SLOT_WAIT: Duration = ms(20);
/// The arrival of a frame that has waited in the host for this long is too uncertain to show anything of the channel.
const STALE_TIME: Duration = ms(50);
/// In seconds: the wait that takes a frame out of its slot, and what a pause adds to the wait that it is to drain.
const SLOT_ERROR: f64 = 0.003;
const DRAIN_MARGIN: f64 = 0.02;

impl Scheduler {
    /// Starts the frame of a grant, which may have so many `bytes`.
    pub fn draft(
        &mut self,
        now: Time,
        links: &Links,
        grant: &Grant,
        traffic: &Traffic,
        bytes: usize,
    ) -> Draft {
        let Self { medium, access, alarm, .. } = self;
        let (queue, (standing, node)) = medium.delay.report();
        let queue = queue.max(alarm.take_report().as_secs_f64());
        let own_wait = if let Access::Unicast(unicast) = access { unicast.own_wait(now) } else { 0.0 };
        let congestion = (medium.is_busy || medium.intervals.broadcast && queue > medium.queue_target())
            .then(|| Congestion {
                bid: medium.bid(now, links),
                load: medium.pacer.wire_load(),
                is_limited: medium.pacer.is_limited(now),
                slowness: medium.slowdown.own_step(),
                queue: (queue.max(own_wait * medium.tuning.standing) * 1000.0) as u8,
            });
        let (count, pace) = (medium.outlets[grant.outlet].count, medium.pace(traffic));
        let mut draft = Draft::new(Preamble { count, pace, hears: links.heard, congestion }, bytes);
        if let Some(millis) = medium.pause_for(now, links, node, standing) {
            draft.push(&Item::Schedule(Schedule::Pause { node, millis }));
        }
        draft
    }

    /// Has the answer to a pipe of `node` ask for a pause, if that may be drowning out another neighbour.
    pub fn fill_answer(&self, now: Time, links: &Links, node: NodeId, draft: &mut Draft) {
        let medium = &self.medium;
        // One frame is often lost by chance.
        if medium.has_writers && medium.may_drown(now, links, node, medium.round() + SLOT_WAIT) {
            draft.push(&Item::Schedule(Schedule::Pause { node, millis: PIPE_PAUSE_MILLIS }));
        }
    }

    /// Takes any pause that a fresh frame asks of this node.
    pub fn take_pause(&mut self, now: Time, items: &[Item]) {
        for item in items {
            if let Item::Schedule(Schedule::Pause { node, millis }) = *item
                && node == self.medium.me
            {
                self.medium.pacer.pauses.drain(now, ms(millis.into()));
            }
        }
    }

    /// Adds what this node has to say of slots, lags and receipts.
    pub fn fill(&mut self, now: Time, links: &Links, grant: &Grant, draft: &mut Draft) {
        if let Access::Slotted(slotted) = &mut self.access {
            slotted.fill(now, &self.medium, links, grant, draft);
        }
        let count = self.medium.count(grant.outlet);
        self.auto_rate.iter_mut().for_each(|auto_rate| auto_rate.fill(now, count, draft));
        self.mesh.fill(count, !grant.fanned.is_empty(), draft);
        self.pipes.fill(draft);
        // While a throng meets, every lag is still falling.
        if !links.is_thronged(now) {
            self.medium.fill_lag(now, links, grant.audience, draft);
        }
        self.medium.fill_speed(now, links, grant.audience, draft);
        self.medium.fill_receipt(now, links, grant, draft);
    }

    /// Notes that the frame of a grant has left.
    pub fn sent(&mut self, now: Time, links: &Links, grant: &Grant, traffic: &Traffic, sent: &Sent) {
        self.pipes.sent(now, &self.medium, sent);
        self.mesh.sent(now, (&self.medium, links), self.pipes.least(), grant, sent);
        let (Self { medium, access, auto_rate, .. }, rate) = (self, links.rate(grant.audience));
        if sent.is_bulk && medium.intervals.broadcast {
            let least = medium.intervals.base_rate.times(f64::from(medium.bidders.max(1)).recip());
            medium.ramp.sent(now, sent.frame.len(), [least, rate]);
        }
        let air = medium.charge(rate, sent.frame.len());
        let own_air = medium.charge(rate, sent.frame.len() - sent.optional_bytes);
        match access {
            Access::Slotted(slotted) => slotted.sent(now, medium, grant, sent, air),
            Access::Unicast(unicast) => unicast.sent(now, medium, links, grant, sent, (air, own_air)),
            Access::Dedicated(dedicated) => dedicated.sent(now, grant.to, rate.packet_time(sent.frame.len())),
        }
        let pace = medium.pace(traffic);
        let outlet = &mut medium.outlets[grant.outlet];
        outlet.sent(now, sent.frame, pace);
        let is_greeting = || sent.record_bytes[0] == 0 && !sent.is_bulk && links.is_greeting(now);
        outlet.own_air =
            auto_rate.as_ref().filter(|_| is_greeting()).map_or(own_air, |it| it.trial.greeting_air(own_air));
        if sent.is_bulk {
            outlet.last_bulk = now;
        }
        let records = sent.record_bytes.map(|bytes| medium.charge(rate, bytes) - medium.charge(rate, 0));
        let air =
            auto_rate.as_mut().map_or(air, |it| it.trial.charge(now, sent.frame.len(), sent.is_bulk, air));
        medium.pacer.spend(air, records, sent.is_bulk);
    }

    /// Notes a frame, which took `wait` longer than its sender's quickest. Without that, its boot has no session and it
    /// may be a replay.
    pub fn hear(&mut self, now: Time, links: &Links, heard: &Heard, wait: Option<Duration>) {
        let Self { medium, access, pipes, auto_rate, alarm, .. } = self;
        let has_same_rate = auto_rate.as_ref().is_none_or(|it| it.is_shared_with(heard.from));
        match (auto_rate.as_mut(), wait) {
            (Some(auto_rate), Some(wait)) if now - heard.arrived < STALE_TIME => {
                let was_held = auto_rate.trial.holds_bulk_back();
                auto_rate.hear(links, heard, wait, medium.slowdown.fine_factor(), &medium.flight);
                // The load has risen for want of a queue, and would now jam the channel.
                if was_held && auto_rate.trial.bulk_rate().is_none() {
                    medium.pacer.restart(now, medium.intervals.full_frame);
                }
            }
            (Some(auto_rate), None) => auto_rate.hear_stranger(heard),
            _ => {}
        }
        pipes.hear_broadcast(medium, links, heard, wait);
        self.mesh.hear(
            (medium, links),
            pipes.least(),
            heard,
            wait.filter(|_| now - heard.arrived < STALE_TIME),
        );
        let wait = wait.map(|wait| medium.measure(heard, wait));
        wait.into_iter().for_each(|wait| medium.hear_congestion(now, heard, wait, has_same_rate));
        let is_large = heard.bytes > medium.intervals.frame_bytes / 2;
        if let Some(wait) =
            wait.filter(|_| is_large && medium.is_open_ended() && now - heard.arrived < STALE_TIME)
        {
            let [told, target] =
                [medium.delay.reported(), medium.queue_target()].map(Duration::from_secs_f64);
            let is_swift = auto_rate.as_ref().is_some_and(AutoRate::is_swift);
            alarm.hear(heard.arrived, wait, told, if is_swift { target } else { target * UNSTEADY_TARGETS });
        }
        match access {
            Access::Slotted(slotted) => slotted.hear(now, medium, links, heard, wait),
            Access::Unicast(unicast) => unicast.hear(now, medium, links, heard, wait),
            Access::Dedicated(dedicated) if wait.is_some() => dedicated.hear(now, medium, heard),
            Access::Dedicated(_) => {}
        }
        if wait.is_some() {
            medium.take_lag(now, links, heard);
            self.take_pause(now, heard.items);
        }
    }
}

impl Medium {
    /// Whether broadcasts go as fast as their listeners' gauges say.
    pub(super) fn is_open_ended(&self) -> bool {
        self.intervals.broadcast && self.intervals.top_rate > self.intervals.base_rate
    }

    /// Whether a neighbour that does not hear `node` is `overdue` by so much, as it is if the frames of `node` destroy its own.
    fn may_drown(&self, now: Time, links: &Links, node: NodeId, overdue: Duration) -> bool {
        let is_drowned = |other: NodeId| {
            let session = links.session(other);
            other != node
                && !session.hears.contains(node)
                && (overdue..DROWNED.end).contains(&(now - session.expected_by))
        };
        self.is_guarded && links.heard.iter().any(is_drowned)
    }

    /// For how many milliseconds `node` should pause its bulk, given the seconds that its frames have lately waited.
    fn pause_for(&self, now: Time, links: &Links, node: NodeId, standing: f64) -> Option<u8> {
        let frame = self.intervals.full_frame.as_secs_f64();
        let pause = match () {
            // Frames that wait miss their slots.
            () if standing > SLOT_ERROR && self.may_drown(now, links, node, DROWNED.start) => {
                standing + DRAIN_MARGIN
            }
            () if self.intervals.broadcast && standing > self.queue_target().max(frame) * 2.0 => {
                standing - self.queue_target()
            }
            () => return None,
        };
        Some((pause * 1000.0) as u8)
    }

    /// Tells one neighbour the lag of its frames: at once if it is new or the lag has stepped, and otherwise in turn.
    fn fill_lag(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        for node in (self.flight.stepped & links.neighbours & audience).iter() {
            if draft.push(&Item::Schedule(Latency::lag_report(node, links.least_lag(node)))) {
                self.flight.note_told(node);
            }
        }
        let (told_at, last) = self.lag_told;
        let gap = LAG_GAP.max(self.intervals.base_rate.bytes_time(LAG_GAP_BYTES));
        let is_due = |node: &NodeId| {
            (now >= told_at + gap || now < links.session(*node).opened_at + LAG_GAP / 4)
                && !links.is_calling(now, *node)
        };
        let mut due = (links.neighbours & audience).iter().filter(is_due);
        if let Some(node) = due.clone().find(|node| *node > last).or(due.next()) {
            draft.push(&Item::Schedule(Latency::lag_report(node, links.least_lag(node))));
            self.lag_told = (now, node);
        }
    }

    /// A sender's slowness is a multiple of the rate that it goes by, so it counts only if that `has_same_rate`.
    fn hear_congestion(&mut self, now: Time, heard: &Heard, wait: Duration, has_same_rate: bool) {
        let Heard { from, arrived, bytes, preamble: Preamble { congestion, .. }, .. } = *heard;
        let (bytes_time, wait) = (heard.rate.packet_time(bytes).as_secs_f64(), wait.as_secs_f64());
        let reported = congestion.map_or(0.0, |congestion| f64::from(congestion.queue) / 1000.0);
        if now - arrived < STALE_TIME {
            let nominal_time = self.intervals.base_rate.packet_time(bytes).as_secs_f64();
            self.flight.hear_spacing(arrived, heard.rate.packet_time(bytes));
            self.slowdown.hear_spacing(arrived, nominal_time, wait);
            self.slowdown.is_blind = self.is_guarded && self.left_by_pipes.is_some();
            self.slowdown.hear(arrived, from, bytes_time, wait, self.delay.jitter());
            let queued = wait - bytes_time * (self.grid.stretch() - 1.0);
            self.delay.hear(arrived, from, queued.max(0.0), bytes_time, reported);
        }
        let excess = self.delay.queue(now).max(reported) - self.queue_target() * self.tuning.pause_at;
        self.pacer.pauses.drain(now, Duration::from_secs_f64((excess * self.tuning.pause_gain).max(0.0)));
        if let Some(Congestion { load, is_limited, slowness, .. }) = congestion {
            self.pacer.hear_load(now, load, is_limited);
            if has_same_rate {
                self.slowdown.hear_step(now, slowness);
            }
        }
    }

    /// Has the gauge of a fresh frame note it. Returns as much of its `wait` as a slow link does not explain.
    fn measure(&mut self, heard: &Heard, wait: Duration) -> Duration {
        let Intervals { base_rate, top_rate, broadcast, is_dedicated, .. } = self.intervals;
        let passage = Passage {
            arrived: heard.arrived,
            bytes: heard.bytes + PACKET_HEADER_BYTES,
            is_large: heard.bytes > self.intervals.frame_bytes_at(heard.rate) * 2 / 3,
            small_limit: self.small_limit,
            is_interleaved: !broadcast && !is_dedicated,
            transit: wait + top_rate.packet_time(heard.bytes),
            overhead: (!is_dedicated).then(|| self.airtime(Rate::MOST, 0)),
        };
        let gauge = self.gauge_of(heard.from);
        if heard.has_bulk() {
            self.bulk_sender = heard.from;
        }
        // The slots of a broadcast channel that is slower than that follow its `slowdown`.
        self.gauges[gauge].hear(passage, [if broadcast { base_rate } else { Rate::LEAST }, top_rate]);
        let wait = self.gauges[gauge].wait;
        if !broadcast && !is_dedicated {
            self.gauges.iter_mut().for_each(|gauge| gauge.note_wait(wait));
        }
        wait
    }

    /// Tells the addressee, or else the last node to send bulk, the rate of its frames, unless that has always been the declared one.
    fn fill_speed(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let audience = if self.intervals.broadcast { NodeSet::of(self.bulk_sender) } else { audience };
        let Some(node) = (audience & links.heard).iter().next() else { return };
        let index = self.gauge_of(node);
        let gauge = &mut self.gauges[index];
        let is_plain = gauge.rate == self.intervals.first_rate && gauge.told.1 == Time::ZERO;
        let is_due = !is_plain && (gauge.has_news() || now >= gauge.told.1 + SPEED_GAP);
        let wait_millis = gauge.wait.as_millis().try_into().unwrap_or(u8::MAX);
        if (is_due || self.intervals.is_dedicated && gauge.wait > USUAL_WAIT)
            && draft.push(&Item::Schedule(Schedule::Speed { node, step: gauge.rate.step(), wait_millis }))
        {
            gauge.told = (gauge.rate, now);
        }
    }

    fn fill_receipt(&self, now: Time, links: &Links, grant: &Grant, draft: &mut Draft) {
        let since = self.outlets[grant.outlet].last_sent.min(Some(now - RECEIPT_TIME));
        let node = grant.to.filter(|node| links.last_heard(*node) >= since);
        if let Some(receipt) = node.and_then(|node| links.receipt(now, node)) {
            draft.push(&Item::Schedule(Schedule::Receipt(receipt)));
        }
    }

    /// Takes the lag that a fresh frame may have for this node.
    fn take_lag(&mut self, now: Time, links: &Links, &Heard { from, items, .. }: &Heard) {
        let told = items.iter().rev().find_map(|item| match *item {
            Item::Schedule(Schedule::Lag { node, ticks }) if node == self.me => Some(ticks),
            _ => None,
        });
        let (session, lag) = (links.session(from), links.least_lag(from));
        if let Some(ticks) = self.flight.note_lags(from, session.boot, lag, told) {
            let is_settled = now > session.since + LAG_GAP / 2;
            self.flight.take_lag((from, links.neighbours), ticks, lag, is_settled, self.delay.jitter());
        }
    }
}
