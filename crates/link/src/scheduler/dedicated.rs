//! Access to links that have air of their own, such as a cable or a gateway.
//!
//! Nobody takes turns, and a frame for a teammate that has left holds up no other. So each outlet is only paced at its
//! link's rate. It waits for no answer, and so fills a link of any delay. Where the listener reports a queue,
//! bulk pauses for as long, and for what a fall of the rate has added to that since.

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, PerNode, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::Rate;
use rille_wire::{Item, Schedule};

use super::gauge::NEWS_FACTOR;
use super::{Asked, Grant, Heard, Medium, Reason, Timer, soonest};

/// Frames are handed over this far ahead, which covers a late wake-up.
const LEAD: Duration = ms(2);
/// A sender that is so far ahead sleeps until it has this much to send, since waking costs more than a fast frame does.
const BATCH: Duration = ms(1);
/// A queue that is no longer than this is left alone.
pub const USUAL_WAIT: Duration = ms(5);
/// The least wait for an acknowledgement. It leaves time for six tries within P6's limit.
const RETRY_GAP: Duration = ms(60);
/// A frame without records or bulk follows the last after this many times its air, so such frames never fill a link.
const BACKOFF: u32 = 4;

pub struct Dedicated {
    /// For each teammate, when its link will have sent all frames so far.
    free_at: PerNode<Time>,
    /// For each, until when bulk waits for a queue to drain.
    paused_until: PerNode<Time>,
    /// For each, the rate that it last told.
    told: PerNode<Option<Rate>>,
}

impl Dedicated {
    pub fn new(now: Time) -> Self {
        Self {
            free_at: PerNode::filled(now),
            paused_until: PerNode::filled(Time::ZERO),
            told: PerNode::filled(None),
        }
    }

    pub(super) fn next_frame(&self, asked: Asked) -> Option<Timer> {
        (0..asked.demands.len()).filter_map(|outlet| self.timer(asked, outlet)).min()
    }

    fn timer(&self, asked: Asked, index: usize) -> Option<Timer> {
        let Asked { now, medium, links, traffic, .. } = asked;
        let (outlet, demand) = (&medium.outlets[index], &asked.demands[index]);
        let (node, backed_off) = (outlet.to?, outlet.after(outlet.own_air * BACKOFF + ms(1)));
        let is_there = outlet.has_listener(now - medium.intervals.full_frame, links);
        let wants = [
            (demand.overflow, Reason::Overflow),
            (demand.record.min(demand.value), Reason::Record),
            (demand.last_call, Reason::LastCall),
            (demand.repeat.min(retry_at(asked, index)).max(backed_off), Reason::Repeat),
            (
                if medium.gauges[node.index()].has_news() && is_there { now } else { demand.report }
                    .max(backed_off),
                Reason::Report,
            ),
            (outlet.promised.min(outlet.about(traffic.pace)), Reason::Beacon),
            (if is_there { demand.bulk.max(self.paused_until[node]) } else { Time::NEVER }, Reason::Bulk),
        ];
        let ready = match self.free_at[node] - LEAD {
            full_until if full_until > now => {
                full_until
                    + BATCH
                        .saturating_sub(links.rate(outlet.audience).packet_time(medium.intervals.frame_bytes))
            }
            _ => now,
        };
        let (at, reason) = soonest(ready, wants);
        Some(Timer { at, reason, last_turn: self.free_at[node], outlet: index, is_home: false })
    }

    /// The frame of a timer that has run out.
    pub(super) fn grant(&self, asked: Asked, timer: Timer) -> Grant {
        let (grant, demand) = (asked.medium.grant(timer), &asked.demands[timer.outlet]);
        let insists = retry_at(asked, timer.outlet) <= asked.now;
        Grant {
            bytes: asked.medium.intervals.frame_bytes_at(asked.links.rate(grant.audience)),
            takes_bulk: grant.to.is_some_and(|node| demand.bulk.max(self.paused_until[node]) <= asked.now),
            is_doubtful: !asked.links.neighbours.covers(grant.audience),
            asks: demand.unacknowledged.is_some() && (insists || timer.reason <= Reason::LastCall),
            insists,
            ..grant
        }
    }

    /// Takes the queue that a fresh frame reports, unless the last pause cannot have shown in that yet.
    pub fn hear(&mut self, now: Time, medium: &Medium, &Heard { from, items, .. }: &Heard) {
        for item in items {
            let &Item::Schedule(Schedule::Speed { step, wait_millis, .. }) = item else { continue };
            let (rate, wait) = (Rate::of_step(step), ms(wait_millis.into()));
            let fall = self.told[from].replace(rate).unwrap_or(medium.intervals.first_rate).over(rate);
            let has_fallen = fall > NEWS_FACTOR;
            if wait > USUAL_WAIT && (has_fallen || now > self.paused_until[from] + wait + medium.latency()) {
                // The frames that have left since the reported one went by the old rate, and have added to the queue.
                let unseen = wait + medium.flight_time() * 2;
                let growth =
                    if has_fallen { unseen.mul_f64(fall - 1.0).min(DEADLINE) } else { Duration::ZERO };
                let drained_at = self.free_at[from].max(now) + wait + growth - USUAL_WAIT;
                self.paused_until[from] = self.paused_until[from].max(drained_at);
            }
        }
    }

    /// Notes a frame that has left, and takes `air`.
    pub fn sent(&mut self, now: Time, to: Option<NodeId>, air: Duration) {
        to.into_iter().for_each(|to| self.free_at[to] = self.free_at[to].max(now) + air);
    }
}

/// When the records that an outlet's teammate has not acknowledged are tried again.
fn retry_at(Asked { medium, demands, .. }: Asked, index: usize) -> Time {
    let Some(records) = demands[index].unacknowledged else { return Time::NEVER };
    // A teammate that is not heard is sent no parts, but must be called.
    records.sent.min(medium.outlets[index].after(Duration::ZERO))
        + RETRY_GAP.max(medium.latency() + medium.intervals.answer_gap)
}
