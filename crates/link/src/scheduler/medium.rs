//! What every kind of access knows of its radio: the outlets, the airtime of frames, the queue, and the share for bulk.

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, NodeSet, PerNode, Time};
use rille_wire::Bid;
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::{FRAME_OVERHEAD, Rate};

use super::delay::Delay;
use super::gauge::Gauge;
use super::latency::Latency;
use super::outlet::Outlet;
use super::pacer::{Conditions, Pacer};
use super::ramp::Ramp;
use super::share::{self, OwnShare, PipeBid, Worth};
use super::slotted::grid::Grid;
use super::slowdown::Slowdown;
use super::unicast::Awaited;
use super::{Grant, Reports, Timer, Traffic, Tuning};
use crate::Links;

/// P6's limit does not follow the frames' length, so the queue's target counts in frames within these seconds.
const QUEUE_UNIT: [f64; 2] = [0.012, 0.014];
/// Bulk stays back this long after a backlog of warnings has left, while its losses are denied and repeated.
const WAY_MARGIN: Duration = ms(80);

/// When links return, a crowd's nodes begin their bulk this many full frames apart.
const TURN_FRAMES: u32 = 2;

/// Frames that are shorter than this are taken to arrive in groups, on a grid of so many microseconds. A summary covers 250 ms.
const GROUPED_FRAME: Duration = ms(1);
const GROUP_MICROS: u64 = 16_000;

/// A bid follows this power of its link's rate, so a link of a twentieth of the rate gets a tenth of the air.
const SPEED_POWER: f64 = 0.3;
/// With fewer rounds than this in the deadline, a denial often comes too late to be answered.
const SLOW_ROUNDS: u32 = 4;

pub struct Medium {
    pub(super) me: NodeId,
    teammates: NodeSet,
    pub(super) intervals: Intervals,
    pub(super) tuning: Tuning,
    pub(super) outlets: Vec<Outlet>,
    pub(super) pacer: Pacer,
    pub(super) ramp: Ramp,
    pub(super) delay: Delay,
    pub(super) slowdown: Slowdown,
    pub(super) flight: Latency,
    /// For each sender. Broadcasts all have one rate, which this node's own place has.
    pub(super) gauges: Vec<Gauge>,
    /// The highest rate that a small frame can show. After a slow finding there is none, since a teammate that goes by that makes no large ones.
    pub(super) small_limit: Rate,
    /// The node whose bulk was last heard.
    pub(super) bulk_sender: NodeId,
    worth: Worth,
    own_share: OwnShare,
    /// The slots' present grid. A radio without slots counts in the rounds of its first.
    pub(super) grid: Grid,
    /// Whether frames must end with their slots.
    pub is_guarded: bool,
    /// Whether nodes around here are hidden from each other.
    pub has_hidden: bool,
    /// Whether the radio has been seen to carry one frame at a time for the whole team.
    pub is_one_channel: bool,
    /// The queue that the access aims at, in [units](Self::queue_unit).
    pub(super) queue_frames: f64,
    /// How long a frame waits for those of teammates out of hearing. Only slots measure it.
    pub(super) contention: Duration,
    /// Until when this node bids for its time-sensitive parts, because they did not fit its slots.
    pub(super) pressed_until: Time,
    /// What its [pipes](super::pipes) ask for, and the share of the air that they leave to broadcasts while any around here have a backlog.
    pub(super) pipe_bid: Option<PipeBid>,
    pub(super) left_by_pipes: Option<f64>,
    /// The share of the air that all bulk keeps to while it is not known whether a [mesh](super::mesh) repeats each frame.
    pub(super) first_share: Option<f64>,
    /// Whether this node or one that it knows of has bulk to send.
    pub(super) is_busy: bool,
    /// How many do, counting this one in any case.
    pub(super) bidders: u32,
    is_alone: bool,
    /// Whether a crowd has met, bulk waits, and nothing jams the channel.
    pub is_calm: bool,
    /// Whether any node is known to write time-sensitive records.
    pub(super) has_writers: bool,
    /// When a lag was last reported, and to whom.
    pub(super) lag_told: (Time, NodeId),
}

impl Medium {
    pub(super) fn new(size: usize, links: &Links, tuning: Tuning, me: NodeId, now: Time) -> Self {
        let (teammates, intervals) = (links.members, &links.intervals);
        Self {
            me,
            teammates,
            intervals: intervals.clone(),
            tuning,
            outlets: Outlet::all(teammates, intervals.broadcast),
            pacer: Pacer::new(tuning, intervals.full_frame, now),
            ramp: Ramp::default(),
            delay: Delay::new(tuning, now),
            slowdown: Slowdown::new(
                intervals.base_rate.packet_time(intervals.frame_bytes),
                intervals.broadcast,
            ),
            flight: Latency::default(),
            gauges: vec![Gauge::new(intervals.first_rate); size],
            small_limit: links.intervals.base_rate,
            bulk_sender: me,
            worth: Worth::new(intervals.broadcast, &tuning),
            own_share: OwnShare::default(),
            grid: Grid::new(intervals, size, 0, &tuning),
            is_guarded: intervals.broadcast,
            has_hidden: intervals.broadcast,
            is_one_channel: false,
            queue_frames: if intervals.broadcast { tuning.hidden_target } else { tuning.queue_target },
            contention: Duration::ZERO,
            pressed_until: Time::ZERO,
            pipe_bid: None,
            left_by_pipes: None,
            first_share: None,
            is_busy: false,
            bidders: 1,
            is_alone: true,
            is_calm: false,
            has_writers: false,
            lag_told: (Time::ZERO, me),
        }
    }

    /// Goes by another rate, and forgets what was measured against the last.
    pub(super) fn retime(&mut self, now: Time, intervals: &Intervals) {
        self.intervals = intervals.clone();
        self.small_limit = Rate::MOST;
        self.pacer.restart(now, intervals.full_frame);
        self.slowdown =
            Slowdown::new(intervals.base_rate.packet_time(intervals.frame_bytes), intervals.broadcast);
        self.grid = Grid::new(intervals, self.gauges.len(), 0, &self.tuning);
        self.flight = Latency::default();
        self.gauges.fill(Gauge::new(intervals.first_rate));
    }

    /// For each outlet, the nodes that its frames are for.
    pub fn audiences(&self) -> impl Iterator<Item = NodeSet> {
        self.outlets.iter().map(|outlet| outlet.audience)
    }

    /// Follows the links and the time. `bid_of` gives a teammate's bid, if that is known.
    pub(super) fn advance(&mut self, now: Time, links: &Links, bid_of: impl Fn(NodeId) -> Option<Bid>) {
        let latency = self.latency().as_secs_f64();
        if std::mem::replace(&mut self.is_alone, links.neighbours.is_empty()) {
            // When links return, everybody has greetings and warnings to send at once.
            self.pacer.pauses.forgive();
            self.pacer.pauses.pause(now, self.intervals.greeting_gap + self.latency());
            if let Some(crowd) = links.crowd() {
                // Each knows few bids yet, and hears of a queue only a round later. A first frame from all would jam the channel.
                let turn = self.intervals.full_frame * TURN_FRAMES * (self.me.index() % crowd) as u32;
                self.pacer.start_at(now + self.intervals.greeting_gap + turn);
            }
        }
        self.pacer.pauses.note_poll(now);
        let (mut bids, mut known) = (PerNode::filled(Bid::default()), NodeSet::of(self.me));
        for (node, bid) in self.teammates.iter().filter_map(|node| Some((node, bid_of(node)?))) {
            bids[node] = bid;
            known.insert(node);
        }
        let has_backlog = self.bid(now, links).backlog > 0;
        self.is_busy = has_backlog || bids.values().any(|bid| bid.backlog > 0);
        bids[self.me] = Bid { worth: self.worth.of(links), backlog: Bid::MOST_BACKLOG };
        let frames = if self.intervals.broadcast { self.tuning.burst } else { 0.3 };
        let committed = self.grid.frames_committed(&self.intervals, &self.tuning);
        self.bidders = bids.values().filter(|bid| bid.backlog > 0).count() as u32;
        let first = self.first_share.map(|share| share / f64::from(self.bidders));
        let left_by_pipes = self.own_left_by_pipes(links).into_iter().chain(first).reduce(f64::min);
        let share = self.own_share.among(self.me, known, bids, committed, &self.tuning);
        let starved = self.pacer.advance(
            now,
            &Conditions {
                share,
                left_by_pipes,
                known: known.len(),
                team_size: links.crowd().map_or(self.teammates.len() + 1, |crowd| crowd.max(known.len())),
                has_slots: self.intervals.broadcast,
                has_reuse: self.is_guarded,
                queue: self.delay.queue(now) / self.queue_target(),
                contention: self.contention.as_secs_f64() / self.queue_target(),
                burst: self.intervals.full_frame.as_secs_f64().max(QUEUE_UNIT[0] / 2.0) * frames,
                has_backlog: has_backlog && !self.is_alone,
                latency,
                // A lone sender knows of a slow channel only from its listeners.
                capacity: self.capacity().min(Grid::slowdown(self.slowdown.step(now)).recip()),
            },
        );
        self.delay.note_starved(starved, self.pacer.is_least());
    }

    /// A plain, full frame for a timer that has run out.
    pub(super) fn grant(&self, Timer { outlet, reason, .. }: Timer) -> Grant {
        Grant {
            fanned: NodeSet::EMPTY,
            outlet,
            to: self.outlets[outlet].to,
            audience: self.outlets[outlet].audience,
            reason,
            bytes: self.intervals.frame_bytes,
            is_guarded: false,
            is_home: false,
            reports: Reports::InSlot,
            takes_bulk: false,
            is_doubtful: false,
            awaited: Awaited::No,
            needs_way: false,
            asks: false,
            insists: false,
            has_record: false,
        }
    }

    /// The longest that an outlet stays silent. With home slots that is a whole number of rounds.
    pub(super) fn pace(&self, traffic: &Traffic) -> Duration {
        let pace = match self.slowdown.coarse_factor() {
            ..=1.0 => traffic.pace,
            factor => traffic.pace.max(self.intervals.fast_beacon_at(factor)),
        };
        let rounds = pace.div_duration_f64(self.round()).round().max(1.0);
        if self.intervals.broadcast { self.round().mul_f64(rounds) } else { traffic.pace }
    }

    /// When the pacer lets bulk leave, if `debt` full frames of it may be sent ahead of time.
    pub(super) fn bulk_at(&self, debt: f64) -> Time {
        let tried_at = if self.is_open_ended() { self.ramp.ready_at() } else { Time::ZERO };
        self.pacer.ready_at(debt * self.intervals.full_frame.as_secs_f64()).max(tried_at)
    }

    /// When a frame without a new record may follow an outlet's last. All nodes have such frames, and together they could
    /// jam the channel for good.
    pub(super) fn backed_off(&self, now: Time, outlet: &Outlet, traffic: &Traffic) -> Time {
        let fair = (outlet.own_air * traffic.origins.max(2) as u32).div_f64(self.tuning.repeat_share);
        outlet.after((self.queue(now).min(self.team_air(outlet)) * 3).max(fair))
    }

    /// The airtime of a frame like this outlet's from every outlet of every node.
    pub(super) fn team_air(&self, outlet: &Outlet) -> Duration {
        outlet.own_air * ((self.teammates.len() + 1) * self.outlets.len()) as u32
    }

    /// Whether home frames leave out what only bulk needs. They take most of a slow channel, so its pause is not enough.
    pub(super) fn is_brief(&self, now: Time) -> bool {
        now < self.pacer.pauses.until()
            && self.round().as_secs_f64() > self.tuning.round * 1.1
            && !self.grid.is_long
    }

    pub(super) fn queue_unit(&self) -> f64 {
        self.intervals.full_frame.as_secs_f64().clamp(QUEUE_UNIT[0], QUEUE_UNIT[1])
    }

    pub(super) fn queue_target(&self) -> f64 {
        self.queue_frames * self.queue_unit()
    }

    pub(super) fn bid(&self, now: Time, links: &Links) -> Bid {
        let bytes = self.outlets.iter().map(|outlet| outlet.backlog).fold(0, u64::saturating_add);
        // A guarded body that the pacer lets no broadcast fill would be lost to the others' pipes.
        let left = self.own_left_by_pipes(links).filter(|_| self.is_guarded);
        let most = left.map(|left| left * self.grid.frames_committed(&self.intervals, &self.tuning));
        let most = most.map_or(u64::MAX, |frames| frames.ceil() as u64);
        let backlog = share::backlog(bytes.div_ceil(self.intervals.frame_bytes as u64).min(most));
        let bid = Bid { worth: self.worth.of(links), backlog };
        match now < self.pressed_until {
            true => Bid { worth: Bid::PRESSED, backlog: Bid::MOST_BACKLOG },
            false => self.pipe_bid.map_or(bid, |pipes| pipes.beside(bid, self.is_guarded)),
        }
    }

    /// This node's part of the air that pipes leave to broadcasts. A bid for pipes hides that for broadcasts, so all bidders get the same.
    /// But those out of hearing cannot serve its listeners.
    fn own_left_by_pipes(&self, links: &Links) -> Option<f64> {
        let near = if self.is_guarded { links.neighbours.len() as u32 + 1 } else { u32::MAX };
        self.left_by_pipes.map(|left| left / f64::from(self.bidders.min(near)))
    }

    /// The place of the gauge for the frames of `node`.
    pub(super) fn gauge_of(&self, node: NodeId) -> usize {
        if self.intervals.broadcast { self.me } else { node }.index()
    }

    /// The rate at which they come.
    pub fn rate_from(&self, links: &Links, node: NodeId) -> Rate {
        let rate = self.gauges[self.gauge_of(node)].rate;
        if self.intervals.broadcast { rate.max(links.rate(links.neighbours)) } else { rate }
    }

    /// What a frame takes of the channel.
    pub(super) fn airtime(&self, rate: Rate, bytes: usize) -> Duration {
        self.overhead() + rate.packet_time(bytes).mul_f64(self.grid.stretch())
    }

    /// The same for one of this node's, with all its copies on a mesh.
    pub(super) fn charge(&self, rate: Rate, bytes: usize) -> Duration {
        self.airtime(rate, bytes).max(self.intervals.mesh_airtime(bytes))
    }

    /// What it takes beside its bytes. That may be far below the guess, as the radio's latency shows.
    pub(super) fn overhead(&self) -> Duration {
        let measured = self.flight.of_radio().map(|latency| latency.mul_f64(self.tuning.overhead));
        measured.map_or(FRAME_OVERHEAD, |measured| measured.min(FRAME_OVERHEAD))
    }

    /// The least that it has been seen to take, by which writes are refused. Behind a long delay only the frames' spacing shows it.
    pub fn least_overhead(&self) -> Duration {
        self.flight.least_spacing().into_iter().fold(self.overhead(), Duration::min)
    }

    /// The largest UDP payload that takes no more than `air`.
    pub(super) fn bytes_in(&self, rate: Rate, air: Duration) -> usize {
        let time = air.saturating_sub(self.airtime(rate, 0)).div_f64(self.grid.stretch());
        rate.bytes_in(time).min(self.intervals.frame_bytes)
    }

    /// Notes the bytes of bulk that wait for an outlet.
    pub fn set_backlog(&mut self, outlet: usize, bytes: u64) {
        self.outlets[outlet].backlog = bytes;
    }

    /// Whether this node has bulk to send.
    pub fn has_backlog(&self) -> bool {
        self.pipe_bid.is_some() || self.outlets.iter().any(|outlet| outlet.backlog > 0)
    }

    /// Notes what a byte of the last frame for `audience` was worth.
    pub fn note_value(&mut self, value: f32, links: &Links, audience: NodeSet) {
        let speed = links.rate(audience).over(self.intervals.base_rate);
        let speed = if self.intervals.broadcast { 1.0 } else { speed.powf(SPEED_POWER) };
        self.worth.note(f64::from(value) * speed, links, &self.tuning);
    }

    /// Notes what a byte is worth that waits. A low bid would win no frame in which to show that.
    pub fn raise_value(&mut self, value: f32, links: &Links) {
        self.worth.raise(value.into(), links);
    }

    /// Stops bulk while an origin works through a backlog, or saves a record from being late. Returns until when.
    pub fn make_way(&mut self, now: Time) -> Time {
        let time = self.intervals.full_frame * 3 + self.delay.long_wait().min(WAY_MARGIN) + WAY_MARGIN;
        self.pacer.pauses.pause(now, time);
        self.pacer.pauses.until().clamp(now, now + time)
    }

    /// Whether bulk can hold up or destroy a pressing frame. Among neighbours it costs that no more than the short queue.
    pub fn is_bulk_in_the_way(&self, now: Time) -> bool {
        !self.intervals.broadcast
            || self.is_guarded && self.is_busy
            || self.delay.queue(now) > self.queue_target()
    }

    /// Whether bulk fills open slots, so that frames of several nodes often wait at once.
    pub fn is_contended(&self) -> bool {
        self.intervals.broadcast && !self.is_guarded && self.is_busy
    }

    /// Whether no bulk waits, and frames do not either.
    pub fn is_idle(&self, now: Time) -> bool {
        !self.is_busy && self.delay.queue(now) < self.queue_target() / 4.0
    }

    /// The time within which a frame will nearly always have reached its listeners, and the steady delay of the way back.
    pub fn latency(&self) -> Duration {
        self.delay.long_wait() + self.flight_time() * 2 + self.intervals.full_frame + ms(1)
    }

    /// The same for bulk that leaves now at `rate`. Bytes that are due together are kept as one span, and each survey passes
    /// every span in flight. A span for each frame took three quarters of a fast sender's time.
    pub fn bulk_latency(&self, now: Time, rate: Rate) -> Duration {
        let due = now + self.latency();
        let is_grouped = rate.packet_time(self.intervals.frame_bytes) < GROUPED_FRAME;
        (if is_grouped { Time(due.0.next_multiple_of(GROUP_MICROS)) } else { due }) - now
    }

    /// The steady time that a frame takes beside that of its bytes.
    pub fn flight_time(&self) -> Duration {
        self.flight.measured().unwrap_or_default()
    }

    /// What a frame to or from `node` takes beyond that.
    pub fn detour(&self, node: NodeId) -> Duration {
        self.flight.detour(node)
    }

    /// The time from one of this node's home slots to its next.
    pub fn round(&self) -> Duration {
        self.grid.round()
    }

    /// The same if it has not been made longer.
    pub fn short_round(&self) -> Duration {
        self.grid.round() - self.grid.lengthening
    }

    /// Whether frames are so long that home slots fill each round, and few rounds fit the deadline.
    pub fn is_slow(&self) -> bool {
        !self.grid.is_long && self.grid.is_all_homes() && self.round() * SLOW_ROUNDS > DEADLINE
    }

    /// Whether the round has been made longer, to spare home frames.
    pub fn is_long(&self) -> bool {
        self.grid.is_long
    }

    /// How long frames wait in the radios.
    pub fn queue(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.delay.queue(now))
    }

    /// As much of that as many frames have waited.
    pub fn lasting_queue(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.delay.lasting_queue(now))
    }

    /// The share of the nominal channel that this node's bulk may take.
    pub fn share(&self) -> f64 {
        self.pacer.rate().min(1.0)
    }

    /// The channel's real rate, as a share of the declared one, as far as large frames have lately shown it.
    pub fn capacity(&self) -> f64 {
        self.slowdown.factor().recip()
    }

    /// Notes that an outlet's beacon was left out, so that the next is due after `pace`.
    pub fn skip_beacon(&mut self, now: Time, outlet: usize, pace: Duration) {
        (self.outlets[outlet].last_sent, self.outlets[outlet].promised) = (Some(now), now + pace);
    }

    /// Makes every outlet's beacon due.
    pub fn hurry_beacons(&mut self, now: Time) {
        self.outlets.iter_mut().for_each(|outlet| outlet.promised = outlet.promised.min(now));
    }

    /// When an outlet will have been silent for `silence`.
    pub fn after(&self, outlet: usize, silence: Duration) -> Time {
        self.outlets[outlet].after(silence)
    }

    /// The count of an outlet's next frame.
    pub fn count(&self, outlet: usize) -> u8 {
        self.outlets[outlet].count
    }

    /// When an outlet last sent bulk.
    pub fn last_bulk(&self, outlet: usize) -> Time {
        self.outlets[outlet].last_bulk
    }
}
