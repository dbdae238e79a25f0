//! States what waits for a frame, so that the [scheduler](rille_link::scheduler) can say when one leaves.

use std::time::Duration;

use rille_bulk::Offers;
use rille_link::scheduler::{Demand, Grant, Reason, Scheduler, Traffic, Tuning};
use rille_types::{NodeSet, Time};
use rille_urgent::Filled;
use rille_wire::LAST_STAMP;
use rille_wire::intervals::ms;
use smallvec::SmallVec;

use super::radio::STAMP_LEAD;
use super::{Node, Transmit};

/// A boot is to be replaced at this age, months before its stamps run out.
const LONGEST_BOOT: Duration = Duration::from_secs(4 * 365 * 24 * 3600);

/// While a node's writes come closer together than this, it gathers them: it sends bulk only when it has this many
/// frames of it, or after this long. That fills its frames, and gives it several repairs to mix.
const WRITE_GAP: Duration = ms(200);
const GATHER_FRAMES: u64 = 4;
const GATHER_TIME: Duration = ms(1000);
/// The longest silence while time-sensitive records are about. A record that is lost is denied only then.
const SPARSE_PACE: Duration = ms(220);
/// The least gap between frames of bulk that are not full.
const SCRAP_GAP: Duration = ms(125);
/// A bid earns the slots for its backlog within six rounds. Relayed parts cannot wait so long, and bid for this many frames.
const SPARE_FRAMES: u64 = 64;

/// What waits for the outlets, beside what `urgent` and `bulk` keep.
pub struct Outbox {
    outlets: Vec<WaitingContent>,
    /// When a key or mission-critical record of this node's last became durable.
    wrote_at: Time,
}

#[derive(Clone, Copy)]
struct WaitingContent {
    audience: NodeSet,
    /// Whether this node has claim messages of its own that have not been sent here.
    has_claims: bool,
    /// Whether the last frame had no room for some time-sensitive parts that were due, and for some summaries.
    has_more_urgent: bool,
    has_more_reports: bool,
    /// The room that the next frame keeps for a part which other items crowded out of the last.
    crowded_out: usize,
    /// The same for a relayed part or an old value. It asks for a frame as bulk does, and only a long one keeps it room.
    spare_room: usize,
    /// Whether summaries crowded all bulk out of the last frame that was to take it.
    is_bulks_turn: bool,
    /// Until then there is too little bulk for a frame of its own, unless more comes.
    quiet_until: Time,
}

impl WaitingContent {
    /// For how many frames of bulk that counts which the last frame has left behind.
    fn overflow_frames(&self) -> u64 {
        if self.spare_room > 0 { SPARE_FRAMES } else { self.has_more_reports.into() }
    }
}

impl Outbox {
    pub fn new(outlets: &[(usize, NodeSet)]) -> Self {
        let waiting = |&(_, audience)| WaitingContent {
            audience,
            has_claims: false,
            has_more_urgent: false,
            has_more_reports: false,
            crowded_out: 0,
            spare_room: 0,
            is_bulks_turn: false,
            quiet_until: Time::ZERO,
        };
        Self { outlets: outlets.iter().map(waiting).collect(), wrote_at: Time::ZERO }
    }

    /// Notes that this node has new claim messages.
    pub fn note_claims(&mut self) {
        self.outlets.iter_mut().for_each(|outlet| outlet.has_claims = true);
    }

    /// Notes that this node has a new key or mission-critical record.
    pub fn note_write(&mut self, now: Time) {
        self.wrote_at = now;
    }

    /// The room that the next frame keeps for a part.
    pub fn reserved_room(&self, outlet: usize, is_long: bool) -> usize {
        let WaitingContent { crowded_out, spare_room, .. } = self.outlets[outlet];
        if crowded_out == 0 && is_long { spare_room } else { crowded_out }
    }

    pub fn is_bulks_turn(&self, outlet: usize) -> bool {
        self.outlets[outlet].is_bulks_turn
    }

    /// Notes whether overdue summaries left no room in a frame that was to take bulk. Then the two take turns, since
    /// neighbours keep asking for summaries until the bulk has come.
    pub fn note_bulk(&mut self, outlet: usize, is_crowded_out: bool) {
        let is_bulks_turn = &mut self.outlets[outlet].is_bulks_turn;
        *is_bulks_turn = is_crowded_out && !*is_bulks_turn;
    }

    /// Notes what a frame has left behind.
    pub fn note_frame(&mut self, outlet: usize, urgent: &Filled, has_more_reports: Option<bool>) {
        let waiting = &mut self.outlets[outlet];
        (waiting.has_more_urgent, waiting.crowded_out) = (urgent.has_more, urgent.crowded_out);
        waiting.spare_room = urgent.spare_room;
        if let Some(has_more_reports) = has_more_reports {
            (waiting.has_claims, waiting.has_more_reports) = (false, has_more_reports);
        }
    }
}

/// What the next boot of the same process cannot read from the disk.
pub struct Legacy {
    records: rille_urgent::UrgentLegacy,
    present: Option<rille_bulk::Present>,
}

impl Node {
    /// Gives up the time-sensitive records, and an observer's search for the present. The node must not be used afterwards.
    pub fn leave_legacy(&mut self) -> Legacy {
        Legacy { records: self.urgent.leave_legacy(), present: self.bulk.leave_present() }
    }

    /// Takes [those of the last boot](Self::leave_legacy), before any frame.
    pub fn take_legacy(&mut self, now: Time, Legacy { records, present }: Legacy) {
        self.bulk.take_present(present);
        self.urgent.take_legacy(now, &mut self.store, records);
        self.commits.within(now, Duration::ZERO);
    }

    /// Takes how long the host has been suspended since its clock began. A driver calls this before anything else at each `now`.
    /// `count` says how often, if the kernel tells. It is asked only after a suspend.
    pub fn follow_suspends(&mut self, now: Time, total: Duration, count: impl FnOnce() -> Option<u32>) {
        let new = self.urgent.follow_suspends(now, &mut self.store, total, count);
        if new > 0 {
            self.links.loosen_anchors(new);
        }
    }

    /// The frame to send now, if any.
    pub fn poll_frame(&mut self, now: Time) -> Option<Transmit> {
        self.run_timers(now);
        if self.bulk.take_news() {
            self.outbox.outlets.iter_mut().for_each(|outlet| outlet.quiet_until = Time::ZERO);
        }
        let copy = self.frame_copies.pop();
        let transmit =
            copy.or_else(|| (0..self.radios.len()).find_map(|radio| self.poll_radio(now, radio)))?;
        self.counters.frames_sent += 1;
        self.counters.sent += transmit.bytes;
        Some(transmit)
    }

    fn poll_radio(&mut self, now: Time, radio: usize) -> Option<Transmit> {
        if self.links[radio].members.is_empty()
            || self.radios[radio].stamp_at(&self.links[radio]) > now
            || !self.has_stamps(now)
        {
            return None;
        }
        self.follow_pipes(now, radio);
        self.poll_scheduler(now, radio).or_else(|| self.poll_direct(now, radio))
    }

    fn poll_scheduler(&mut self, now: Time, radio: usize) -> Option<Transmit> {
        let traffic = Traffic {
            pace: self.pace(now, radio),
            longest_round: self.urgent.longest_round(now, &self.links[radio]),
            origins: self.urgent.writers(now, &self.links[radio]),
            is_crowded: self.urgent.is_crowded(radio),
            last_written: self.urgent.last_written(&self.links[radio]),
        };
        self.links[radio].writers = traffic.origins;
        let outlets = self.radios[radio].scheduler.medium.audiences().count();
        loop {
            let demands: SmallVec<[_; 1]> =
                (0..outlets).map(|outlet| self.demand(now, radio, outlet)).collect();
            let grant = self.radios[radio].scheduler.poll(now, &self.links[radio], &demands, &traffic)?;
            let offers = self.offers_for(now, radio, &grant);
            if (grant.reason != Reason::Bulk || offers.is_some())
                && let Some(frame) = self.transmit(now, radio, &grant, &traffic, offers)
            {
                return Some(frame);
            }
        }
    }

    /// Whether the driver must open the node anew, because this boot's nonces are about to run out. It sends nothing once
    /// they have.
    pub fn is_worn_out(&self, now: Time) -> bool {
        now - self.links.born > LONGEST_BOOT
    }

    /// Whether two interfaces of the first radio have turned out to be on one network, where their frames would confuse listeners.
    /// The driver must then use all of them for that radio, and drop the frames of its further interfaces.
    pub fn interfaces_overlap(&self) -> bool {
        self.links.has_overlap
    }

    fn has_stamps(&self, now: Time) -> bool {
        Time::ZERO + (now - self.links.born) + STAMP_LEAD * 2 < LAST_STAMP
    }

    /// Gives a node that has just been opened other constants, to see what they are worth.
    pub fn tune(&mut self, now: Time, tuning: Tuning) {
        for (index, radio) in self.radios.iter_mut().enumerate() {
            radio.scheduler =
                Scheduler::new(self.schema.team.nodes.len(), &self.links[index], tuning, self.store.me, now);
        }
    }

    /// When a frame may next be due.
    pub(super) fn frame_at(&self) -> Time {
        let times = self
            .radios
            .iter()
            .enumerate()
            .map(|(index, radio)| radio.scheduler.poll_at().max(radio.stamp_at(&self.links[index])));
        times.fold(Time::NEVER, Time::min)
    }

    fn demand(&self, now: Time, radio: usize, index: usize) -> Demand {
        let (links, medium) = (&self.links[radio], &self.radios[radio].scheduler.medium);
        let outlet = self.radios[radio].first_outlet + index;
        let waiting = self.outbox.outlets[outlet];
        let urgent = self.urgent.due(now, links, waiting.audience);
        let to = waiting.audience.iter().next().filter(|_| !links.intervals.broadcast);
        let greeting = links.due(now, waiting.audience, self.greeting_gap(now, radio));
        let (greeting, home_greeting) =
            if links.greets_at_home(now) { (Time::NEVER, greeting) } else { (greeting, Time::NEVER) };
        let answer =
            if urgent.is_asked { medium.after(index, links.intervals.answer_gap) } else { Time::NEVER };
        let (mut report, mut bulk) = (Time::NEVER, Time::NEVER);
        if !(waiting.audience & links.served()).is_empty() {
            let (summary, claims_summary) = self.bulk.due(outlet);
            let summary = summary.max(medium.after(index, links.intervals.fast_beacon));
            report = if waiting.has_claims { Time::ZERO } else { summary.min(claims_summary) };
            bulk = if waiting.overflow_frames() > 0 { Time::ZERO } else { waiting.quiet_until };
        }
        let is_prompting = self.prompts.is_due(waiting.audience & links.served());
        // With broadcast all listeners answer a prompt, so each waits for its home slot.
        let is_prompted = to.is_some_and(|node| self.prompts.unanswered.contains(node));
        let answer = if is_prompted { answer.min(report) } else { answer };
        let left = if waiting.has_more_urgent {
            urgent.fresh.min(urgent.soon).min(urgent.repeat).min(urgent.hasty)
        } else {
            Time::NEVER
        };
        let handshake = self.commands.courier.due(now, &self.links, radio, waiting.audience);
        Demand {
            overflow: left,
            record: urgent.fresh,
            last_call: urgent.hasty,
            repeat: urgent.repeat.min(greeting).min(answer).min(handshake),
            value: urgent.soon.min(home_greeting),
            report,
            bulk: if is_prompting { Time::ZERO } else { bulk },
            is_prompting,
            is_asked: urgent.is_asked,
            is_surging: self.urgent.is_surging(now),
            is_bursting: self.urgent.is_bursting(now, links),
            unacknowledged: to.and_then(|node| self.urgent.unacknowledged(now, links, node)),
        }
    }

    /// The bulk that should fill the frame of a grant, if any. Tells the scheduler how much there is.
    fn offers_for(&mut self, now: Time, radio: usize, grant: &Grant) -> Option<Offers> {
        let outlet = self.radios[radio].first_outlet + grant.outlet;
        let waiting = self.outbox.outlets[outlet];
        if grant.is_doubtful || !grant.takes_bulk && !grant.is_home {
            return None;
        }
        let listeners = grant.audience & self.links[radio].served();
        let (bulk, cx) = self.bulk_on(now, radio);
        let offers = bulk.offers(&cx, listeners, false);
        let wanted_bid = self.bulk.wants.bid(&self.links[radio]);
        if let Some(value) = wanted_bid {
            self.radios[radio].scheduler.medium.raise_value(value, &self.links[radio]);
        }
        let frame = self.links[radio].intervals.frame_bytes as u64;
        let overflow = frame * waiting.overflow_frames();
        let size = if offers.size() > 0 { offers.size() + offers.unsurveyed } else { 0 } + overflow;

        let (last_bulk, writes_end) =
            (self.radios[radio].scheduler.medium.last_bulk(grant.outlet), self.outbox.wrote_at + WRITE_GAP);
        let is_plenty = overflow > 0 || size >= frame * if now < writes_end { GATHER_FRAMES } else { 1 };
        let gathered_at = (last_bulk + GATHER_TIME).min(writes_end);
        let due = match size {
            _ if self.prompts.is_due(listeners) => now,
            0 if self.bulk.is_at_rest() => now + self.links[radio].intervals.idle_beacon * 2,
            0 => now + self.links[radio].intervals.fast_beacon,
            _ if is_plenty || wanted_bid.is_some() => now,
            _ if grant.reason == Reason::Bulk => gathered_at.max(last_bulk + SCRAP_GAP),
            _ => gathered_at,
        };
        let is_sent = grant.takes_bulk && due <= now;
        let left = if is_sent { size.saturating_sub(grant.bytes as u64) } else { size };
        self.radios[radio].scheduler.medium.set_backlog(grant.outlet, if due <= now { left } else { 0 });
        self.outbox.outlets[outlet].quiet_until = due;
        let (wanting, bytes) = offers.backlog;
        self.radios[radio].scheduler.pipes.note_backlog(wanting, bytes / frame, offers.has_critical());
        is_sent.then_some(offers)
    }

    /// Holds back all that can wait, while an origin works through a backlog or saves a record from being late.
    pub(super) fn make_way(&mut self, now: Time, radio: usize) {
        let until = self.radios[radio].scheduler.medium.make_way(now);
        self.urgent.make_way(now, radio, until);
    }

    /// Times beacons and summaries for the nodes that are near.
    pub(super) fn follow_crowd(&mut self, now: Time) {
        let origins = self.bulk.busy_origins(now);
        for (index, radio) in self.radios.iter().enumerate() {
            self.links[index].follow_crowd(now, origins, radio.scheduler.medium.is_one_channel);
        }
        let is_one_channel = self.radios[self.links.main].scheduler.medium.is_one_channel;
        self.urgent.reports.follow_distances(now, &self.links[self.links.main], is_one_channel);
        self.bulk.intervals = self.links[self.links.main].intervals.clone();
    }

    /// The longest that an outlet may stay silent.
    fn pace(&self, now: Time, radio: usize) -> Duration {
        let (links, medium) = (&self.links[radio], &self.radios[radio].scheduler.medium);
        // With nobody in range the air is free, and the first warning after the outage must get through.
        let is_alone = links.heard.is_empty()
            && self.schema.ids().any(|kind| links.carries(kind) && self.schema.has_deadline(kind));
        if !is_alone
            && medium.has_hidden
            && self.urgent.is_active(now, links)
            && self.urgent.is_sparse(now, links)
        {
            // A part that arrives is acknowledged in the next home slot all the same.
            (medium.round() * 2).min(SPARSE_PACE).max(links.intervals.fast_beacon)
        } else if is_alone || self.urgent.is_active(now, links) {
            links.intervals.fast_beacon
        } else if self.bulk.is_receiving(now, radio) {
            links.intervals.receiving_beacon
        } else {
            links.intervals.idle_beacon
        }
    }

    /// How long a greeting is given to be answered.
    pub(super) fn greeting_gap(&self, now: Time, radio: usize) -> Duration {
        let (links, medium) = (&self.links[radio], &self.radios[radio].scheduler.medium);
        // No listener can use a time-sensitive record before it has an echo, so their writers greet more often.
        let is_pressed = links.intervals.broadcast && self.urgent.is_racing(now, links);
        // Their echoes then take half of the air at most.
        let echoes = links.intervals.echo_round * 2 * self.urgent.origins() as u32
            / self.schema.team.nodes.len() as u32;
        // In a throng an echo is repeated only when it is asked for, so rounds get shorter as nodes are met.
        let unmet = 1.0 - links.neighbours.len() as f64 / self.schema.team.nodes.len() as f64;
        let echoes = if links.is_thronged(now) { echoes.mul_f64(unmet.sqrt()) } else { echoes };
        let gap = if is_pressed {
            links.intervals.pressed_greeting_gap.max(echoes)
        } else {
            links.intervals.greeting_gap
        };
        gap.max(medium.queue(now) * 3 / 2)
    }
}
