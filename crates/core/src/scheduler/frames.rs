//! Puts the scheduler's news in each frame that leaves, and takes it from each that arrives.

use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::slotted::clock::SlotClock;
use super::{Grant, Heard, Reason, Scheduler, Sent, Traffic};
use crate::intervals::ms;
use crate::link::Links;
use crate::wire::{Clock, Congestion, Draft, Item, Preamble, Schedule};

/// A node stays pressed for this long after time-sensitive parts did not fit its frame.
const PRESSED_TIME: Duration = ms(1000);
/// How often a neighbour is told the lag of its frames.
const LAG_GAP: Duration = ms(1000);
/// A neighbour whose promised frame is this late may be drowned out. One that is later has left.
const DROWNED: Range<Duration> = ms(60)..ms(400);
/// The arrival of a frame that has waited in the host for this long is too uncertain to show anything of the channel.
const STALE_TIME: Duration = ms(50);
/// In seconds: the wait that takes a frame out of its slot, and what a pause adds to the wait that it is to drain.
const SLOT_ERROR: f64 = 0.003;
const DRAIN_MARGIN: f64 = 0.02;

impl Scheduler {
    /// Starts the frame of a grant.
    pub fn draft(&mut self, now: Time, links: &Links, grant: &Grant, traffic: &Traffic) -> Draft {
        let bid = self.bid(now, links);
        let (queue, (standing, node)) = self.delay.report();
        let congestion =
            (self.is_busy || self.broadcast && queue > self.queue_target()).then(|| Congestion {
                bid,
                load: self.pacer.wire_load(),
                is_limited: self.pacer.is_limited(now),
                slowness: self.slowdown.own_step(),
                queue: (queue.max(self.unicast.own_wait(now) * self.tuning.standing) * 1000.0) as u8,
            });
        let (count, pace) = (self.outlets[grant.outlet].count, self.pace(traffic));
        let mut draft =
            Draft::new(Preamble { count, pace, hears: links.heard, congestion }, self.intervals.frame_bytes);
        if let Some(millis) = self.pause_for(now, links, node, standing) {
            draft.push(&Item::Schedule(Schedule::Pause { node, millis }));
        }
        self.slots.note_bid(self.me, bid);
        draft
    }

    /// For how many milliseconds `node` should pause its bulk, given the seconds that its frames have lately waited.
    fn pause_for(&self, now: Time, links: &Links, node: NodeId, standing: f64) -> Option<u8> {
        // Frames that wait miss their slots, and destroy those of the nodes that their sender does not hear.
        let is_drowned = |other: NodeId| {
            let session = links.session(other);
            other != node && !session.hears.contains(node) && DROWNED.contains(&(now - session.expected_by))
        };
        let pause = match () {
            () if self.is_guarded() && standing > SLOT_ERROR && links.heard.iter().any(is_drowned) => {
                standing + DRAIN_MARGIN
            }
            () if self.broadcast && standing > self.queue_target() * 2.0 => standing - self.queue_target(),
            () => return None,
        };
        Some((pause * 1000.0) as u8)
    }

    /// Adds what this node has to say of slots, lags and receipts.
    pub fn fill(&mut self, now: Time, links: &Links, grant: &Grant, draft: &mut Draft) {
        let bid = self.bid(now, links);
        if grant.is_home {
            self.slots.fill(now, bid, self.is_brief(now), draft);
        }
        if grant.is_home || !grant.is_guarded {
            self.has_bid = bid.backlog > 0;
        }
        self.fill_lag(now, links, grant.audience, draft);
        self.fill_receipt(now, links, grant, draft);
    }

    /// Tells one neighbour the lag of its frames: a new one at once, and the others in turn.
    fn fill_lag(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let (told_at, last) = self.lag_told;
        let is_due = |node: &NodeId| {
            (now >= told_at + LAG_GAP || now < links.session(*node).opened_at + LAG_GAP / 4)
                && !links.is_calling(now, *node)
        };
        let mut due = (links.neighbours & audience).iter().filter(is_due);
        if let Some(node) = due.clone().find(|node| *node > last).or(due.next()) {
            draft.push(&Item::Schedule(SlotClock::lag_report(node, links.least_lag(node))));
            self.lag_told = (now, node);
        }
    }

    /// Notes that the frame of a grant has left.
    pub fn sent(&mut self, now: Time, links: &Links, grant: &Grant, traffic: &Traffic, sent: &Sent) {
        let rate = links.rate(grant.audience);
        let (air, own_air) = (
            self.airtime(rate, sent.frame.len()),
            self.airtime(rate, sent.frame.len() - sent.optional_bytes),
        );
        let (pace, queue) = (self.pace(traffic), self.queue(now));
        if self.broadcast {
            // The radio serves the nodes in turn, so a frame may wait for another node's. The frames of one burst wait
            // together, and the retransmission that follows must not wait for each again.
            let waits = u32::from(!grant.is_home && !sent.is_bulk && grant.reason != Reason::Overflow);
            self.own_queue.push(now, air, grant.is_home || sent.is_bulk);
            self.served_at = self.served_at.max(now) + air + queue.min(self.intervals.full_frame * 2) * waits;
        } else {
            self.sent_addressed(now, links, grant, sent, air);
        }
        let outlet = &mut self.outlets[grant.outlet];
        outlet.sent(now, sent.frame, pace);
        outlet.own_air = own_air;
        if sent.is_bulk {
            outlet.last_bulk = now;
        }
        self.pacer.spend(air, sent.is_bulk);
        if sent.has_overflow && self.slots.has_hidden_rivals() {
            self.pressed_until = now + PRESSED_TIME;
        }
    }

    /// Notes a frame of a boot that has no session. It may be a replay.
    pub fn hear_stranger(&mut self, now: Time, links: &Links, heard: &Heard) {
        self.hear_addressed(now, links, heard, None);
        self.own_queue.hear(
            heard.from,
            heard.arrived,
            self.airtime(heard.rate, heard.bytes),
            Duration::MAX,
            0.0,
        );
        if let Some((_, lead)) = self.clock_in(heard) {
            self.slots.hear_foreign(now, lead);
        }
    }

    /// Notes a fresh frame, which took `wait` longer than its sender's quickest.
    pub fn hear(&mut self, now: Time, links: &Links, heard: &Heard, wait: Duration) {
        let Heard { from, bytes, items, .. } = *heard;
        self.hear_congestion(now, heard, wait);
        let (air, has_bulk) =
            (self.airtime(heard.rate, bytes), items.iter().any(|item| matches!(item, Item::Mix(_))));
        self.hear_addressed(now, links, heard, Some(wait));
        let real_air = air.mul_f64((self.slowdown.factor() / self.slots.slowdown()).max(1.0));
        self.own_queue.hear(from, heard.arrived, real_air, wait, links.losses.share(from));

        let (clock, mut entries) = (self.clock_in(heard), &[][..]);
        self.slots.note_air(
            from,
            Some(air).filter(|_| !has_bulk || bytes < self.intervals.frame_bytes / 4),
            clock.is_some(),
        );
        for item in items {
            match item {
                Item::Schedule(Schedule::Table(table)) => entries = table,
                &Item::Schedule(Schedule::Lag { node, ticks }) if node == self.me => {
                    let is_settled = now > links.session(from).since + LAG_GAP / 2;
                    self.slots.clock.take_lag(ticks, links.least_lag(from), is_settled, self.delay.jitter());
                }
                &Item::Schedule(Schedule::Pause { node, millis }) if node == self.me => {
                    self.pacer.pauses.drain(now, ms(millis.into()));
                }
                _ => {}
            }
        }
        if let Some((clock, lead)) = clock {
            self.slots.hear_home(now, from, clock, lead, entries);
            if lead < 0 && !links.neighbours.contains(from) {
                self.slots.hear_foreign(now, lead + wait.as_micros() as i64);
            }
        }
    }

    fn hear_congestion(&mut self, now: Time, heard: &Heard, wait: Duration) {
        let Heard { from, arrived, bytes, preamble: Preamble { congestion, .. }, .. } = *heard;
        let (bytes_time, wait) = (heard.rate.packet_time(bytes).as_secs_f64(), wait.as_secs_f64());
        let reported = congestion.map_or(0.0, |congestion| f64::from(congestion.queue) / 1000.0);
        if now - arrived < STALE_TIME {
            self.slowdown.hear(arrived, from, bytes_time, wait, self.delay.jitter());
            let queued = wait - bytes_time * (self.slots.slowdown() - 1.0);
            self.delay.hear(arrived, from, queued.max(0.0), bytes_time, reported);
        }
        let excess = self.delay.queue(now).max(reported) - self.queue_target() * self.tuning.pause_at;
        self.pacer.pauses.drain(now, Duration::from_secs_f64((excess * self.tuning.pause_gain).max(0.0)));
        self.slots.note_bid(from, congestion.map(|congestion| congestion.bid).unwrap_or_default());
        if let Some(Congestion { load, is_limited, slowness, .. }) = congestion {
            self.pacer.hear_load(now, load, is_limited);
            self.slowdown.hear_step(now, slowness);
        }
    }

    /// The slot clock in a home frame, and how far it is ahead.
    fn clock_in(&self, heard: &Heard) -> Option<(Clock, i64)> {
        let clock = heard.items.iter().find_map(|item| match item {
            Item::Schedule(Schedule::Clock(clock)) => Some(*clock),
            _ => None,
        })?;
        Some((clock, self.slots.clock.lead(heard.arrived, clock.micros, heard.rate.packet_time(heard.bytes))))
    }
}
