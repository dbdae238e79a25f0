//! Access to a broadcast radio: home slots, and an election for the rest of each round.

mod calm;
pub(super) mod choice;
pub(super) mod clock;
mod contention;
pub(super) mod election;
pub(super) mod grid;
mod hidden;
mod own_queue;
pub(super) mod plan;
mod serial;
pub(super) mod slots;
pub(super) mod table;
mod timing;

use std::time::Duration;

use rille_types::{NodeId, Time};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::{Clock, Draft, Item, Schedule};

use self::calm::Calm;
use self::contention::Contention;
use self::own_queue::{FREE_WAIT, OwnQueue};
use self::slots::Slots;
use super::{Grant, Heard, Medium, Reason, Sent, Traffic, Tuning};
use crate::Links;

/// A queue of this share of its target does not arise between guarded slots on a radio with collisions.
const SERIAL_QUEUE: f64 = 0.7;
/// Between open slots, bulk would destroy the frames of a silent neighbour that has become hidden. It pauses for this
/// long at a time.
const DOUBT_PAUSE: Duration = ms(20);
/// A node stays pressed for this long after time-sensitive parts did not fit its frame.
const PRESSED_TIME: Duration = ms(1000);
/// Nodes that wait for each other's frames say within this time that they hear each other.
const MEETING_TIME: Duration = ms(700);
/// Applications may be starting for this long after nodes meet. They have once no further writer has appeared for the second time.
const FIRST_WRITE_TIME: Duration = ms(3000);
const NEXT_WRITER_TIME: Duration = ms(300);
/// From the first share of lost frames on, nodes without time-sensitive records begin to count as contenders. At the second all do.
const CONTENDED_LOSS: [f64; 2] = [0.12, 0.18];
/// However many nodes contend, this much of the queue's target is left.
const LEAST_QUEUE_SHARE: f64 = 0.4;
/// Open slots only spread frames out, so a node tells its clock once in this many rounds. Clocks drift by under a millisecond meanwhile.
const CLOCK_ROUNDS: u32 = 16;

pub struct Slotted {
    slots: Slots,
    calm: Calm,
    own_queue: OwnQueue,
    contention: Contention,
    /// Until when the radio is taken to queue frames that overlap, and not to let them collide.
    queuing_until: Time,
    /// When this node's frames will have left, if each outside the slots waits for one of another node's.
    served_at: Time,
    /// When a home frame last had room for reports, however short its slot was.
    reports_at: Time,
    /// When the home slot was last used, and when its frame last had the clock.
    home_at: Time,
    clock_told_at: Time,
    /// How many nodes write time-sensitive records, and when that last rose.
    origins: usize,
    new_writer_at: Time,
    /// Whether the others know that this node has bulk to send.
    has_bid: bool,
}

impl Slotted {
    pub fn new(me: NodeId, size: usize, intervals: &Intervals, tuning: Tuning, now: Time) -> Self {
        Self {
            slots: Slots::new(me, size, intervals, tuning, now),
            calm: Calm::new(now),
            own_queue: OwnQueue::new(now),
            contention: Contention::new(now),
            queuing_until: Time::ZERO,
            served_at: now,
            reports_at: now,
            home_at: Time::ZERO,
            clock_told_at: Time::ZERO,
            origins: 1,
            new_writer_at: Time::ZERO,
            has_bid: false,
        }
    }

    pub fn check_invariants(&self, medium: &Medium) {
        self.contention.check_invariants(medium);
        self.slots.check_invariants();
        self.own_queue.check_invariants();
    }

    /// Follows the medium to another rate.
    pub fn retime(&mut self, now: Time, medium: &mut Medium) {
        self.slots.retime(&medium.intervals);
        (medium.grid, self.contention) = (self.slots.grid, Contention::new(now));
    }

    /// Follows the links and the time.
    pub fn advance(&mut self, now: Time, medium: &mut Medium, links: &Links, traffic: &Traffic) {
        if medium.delay.queue(now) > medium.queue_target() * SERIAL_QUEUE {
            self.queuing_until = now + Duration::from_secs_f64(medium.tuning.serial_for);
        }
        let calm = self.calm.advance(now, medium, links, traffic.longest_round);
        self.slots.has_pipes = medium.pipe_bid.is_some();
        self.slots.advance(now, links, medium.slowdown.step(now), medium.delay.jitter(), calm);
        if calm.is_some() && medium.is_guarded && self.slots.is_serial() {
            medium.pacer.lose_guards();
        }
        (medium.grid, medium.is_guarded) = (self.slots.grid, self.slots.is_guarded());
        medium.is_calm = calm.is_some();
        medium.delay.is_serial = self.slots.is_serial();
        medium.is_one_channel = self.slots.serial.holds(now);
        medium.contention = self.contention.wait();
        medium.has_hidden = self.slots.has_table();
        let Tuning { hidden_target, queue_target, contenders, .. } = medium.tuning;
        let spread = (contenders / self.count_contenders(now, links, traffic)).clamp(LEAST_QUEUE_SHARE, 1.0);
        medium.queue_frames = if medium.has_hidden { hidden_target } else { queue_target * spread };
        if medium.has_writers
            && !medium.is_guarded
            && !self.slots.is_serial()
            && links.may_have_hidden(now, medium.round())
        {
            medium.pacer.pauses.pause(now, DOUBT_PAUSE);
        }
        medium.advance(now, links, |node| self.slots.bid_of(node, links));
    }

    /// How many nodes contend in every round. Those do who write time-sensitive records, and while applications are starting all may.
    /// Where many frames are lost, all have something to report, and their collisions keep it so.
    fn count_contenders(&mut self, now: Time, links: &Links, traffic: &Traffic) -> f64 {
        if std::mem::replace(&mut self.origins, traffic.origins) < traffic.origins {
            self.new_writer_at = now;
        }
        let is_new = |node| now < links.session(node).since + FIRST_WRITE_TIME;
        let is_starting = (traffic.origins <= 1 || now < self.new_writer_at + NEXT_WRITER_TIME)
            && links.heard.iter().any(is_new);
        let [least, most] = CONTENDED_LOSS;
        let share = if is_starting { 1.0 } else { (links.losses.radio_share() - least) / (most - least) };
        let nodes = links.heard.len() + 1;
        let others = nodes.saturating_sub(traffic.origins);
        (nodes - others) as f64 + others as f64 * share.clamp(0.0, 1.0)
    }

    /// Notes the bid of a frame, and adds the clock and the table if it is the home frame.
    pub fn fill(&mut self, now: Time, medium: &Medium, links: &Links, grant: &Grant, draft: &mut Draft) {
        let bid = medium.bid(now, links);
        self.slots.note_bid(medium.me, bid);
        let is_clock_known = draft.is_terse() && now < self.clock_told_at + medium.round() * CLOCK_ROUNDS;
        if grant.is_home && is_clock_known && !self.slots.has_table() {
            draft.push(&Item::Schedule(Schedule::Home));
        } else if grant.is_home {
            self.clock_told_at = now;
            self.slots.fill(now, links, bid, medium.is_brief(now) || links.is_thronged(now), draft);
        }
        if grant.is_home || !self.slots.has_table() {
            self.has_bid = bid.backlog > 0;
        }
    }

    /// Notes a frame that has left, and takes `air`.
    pub fn sent(&mut self, now: Time, medium: &mut Medium, grant: &Grant, sent: &Sent, air: Duration) {
        // The radio serves the nodes in turn, so a frame may wait for another node's. The frames of one burst wait
        // together, and the retransmission that follows must not wait for each again.
        let waits = u32::from(!grant.is_home && !sent.is_bulk && grant.reason != Reason::Overflow);
        self.own_queue.push(now, air, grant.is_home || sent.is_bulk);
        self.contention.push(now, air);
        self.calm.note_frame(now, air, sent.record_bytes[1] as f64 / sent.frame.len() as f64);
        self.served_at =
            self.served_at.max(now) + air + medium.queue(now).min(medium.intervals.full_frame * 2) * waits;
        if sent.has_overflow && self.slots.has_hidden_rivals() {
            medium.pressed_until = now + PRESSED_TIME;
        }
    }

    /// The first time from `from` on at which a pipe may take `air`, and how much it may take then.
    pub fn pipe_slot(&self, medium: &Medium, from: Time, air: Duration) -> (Time, Duration) {
        if !medium.is_guarded {
            return (from, Duration::MAX);
        }
        let at = self.slots.next_fit(from.max(self.own_queue.drained_at()), air, false);
        (at, self.slots.air_left(at))
    }

    /// Notes a pipe's frame, which takes `air` of a guarded slot.
    pub fn sent_direct(&mut self, now: Time, medium: &Medium, air: Duration) {
        if medium.is_guarded {
            self.own_queue.push(now, air, true);
        }
    }

    /// Notes a frame. `wait`: how long it waited for the channel, if its sender has a session.
    pub fn hear(&mut self, now: Time, medium: &Medium, links: &Links, heard: &Heard, wait: Option<Duration>) {
        self.hear_clock(now, medium, links, heard, wait);
        let (Heard { from, arrived, bytes, .. }, air) = (*heard, medium.airtime(heard.rate, heard.bytes));
        let Some(wait) = wait else { return self.own_queue.hear(from, arrived, air, Duration::MAX, 0.0) };
        let real_air = air.mul_f64((medium.slowdown.factor() / medium.grid.stretch()).max(1.0));
        self.own_queue.hear(from, arrived, real_air, wait, links.losses.share(from));
        self.contention.hear(medium, links, arrived, real_air, wait);
        if wait < FREE_WAIT {
            self.contention.clear_by(self.own_queue.drained_at().max(arrived));
        }
        // On a slowed channel a frame's start is too uncertain, and frames that merely touch seem to have waited.
        if medium.grid.slowness == 0 {
            self.slots.serial.hear(from, heard.preamble.hears, arrived, air, wait);
            // A crowd that meets has enough pairs to pass for a serial radio, and nothing corrects that once all hear all.
            let doubt = links.crowd().map_or(Duration::ZERO, |_| MEETING_TIME);
            let hears =
                |one, other| links.peer(one).session.as_ref().is_none_or(|it| it.hears.contains(other));
            self.slots.serial.count(now - doubt, |one, other| !hears(one, other) && !hears(other, one));
        }
        self.calm.note_frame(now, air, heard.bulk_bytes() as f64 / bytes as f64);
        let is_plain = !heard.has_bulk() || bytes < medium.intervals.frame_bytes / 4;
        let is_bare_home = heard.items.contains(&Item::Schedule(Schedule::Home));
        self.slots.note_air(from, is_plain.then_some(air), is_bare_home || clock_in(heard).is_some());
        self.slots.note_bid(from, heard.bid());
    }

    /// Takes its clock and its table, if it is a home frame.
    fn hear_clock(
        &mut self,
        now: Time,
        medium: &Medium,
        links: &Links,
        heard: &Heard,
        wait: Option<Duration>,
    ) {
        let Some(clock) = clock_in(heard) else { return };
        let lead = self.slots.clock.lead(
            heard.arrived,
            clock.micros,
            medium.intervals.top_rate.packet_time(heard.bytes),
            &medium.flight,
        );
        let Some(wait) = wait else { return self.slots.hear_foreign(now, lead) };
        let table = heard.items.iter().find_map(|item| match item {
            Item::Schedule(Schedule::Table(table)) => Some(&table[..]),
            _ => None,
        });
        self.slots.hear_home(now, heard.from, clock, lead, table.unwrap_or_default());
        if lead < 0 && !links.neighbours.contains(heard.from) {
            self.slots.hear_foreign(now, lead + wait.as_micros() as i64);
        }
    }

    /// A line for traces.
    pub fn describe(&self, now: Time) -> String {
        let Slots { grid, clock, .. } = &self.slots;
        format!(
            "round={} guarded={} slowdown={} clock={}",
            grid.round().as_millis(),
            self.slots.is_guarded(),
            grid.stretch(),
            clock.read(now)
        )
    }
}

/// The slot clock in a home frame.
fn clock_in(heard: &Heard) -> Option<Clock> {
    heard.items.iter().find_map(|item| match item {
        Item::Schedule(Schedule::Clock(clock)) => Some(*clock),
        _ => None,
    })
}
