//! Shares the air among the team's time-sensitive types, so that no accepted load breaks P6 or stops the rest.
//!
//! Each type of each node is a *flow*. Its *need* is the air that P6 demands for it: every record of a stream, or one
//! version of each key in [`VERSION_GAP`], with their expected retransmissions. Its other versions are *optional*.
//!
//! - The needs of the team stay within [`MOST_SHARE`]. A write beyond its flow's allowance is refused.
//! - Optional versions get what the needs leave of that. They and floods get less while there is [`Backpressure`].
//! - Both go to higher priorities first, and max-min fairly within one. Every node works out the same allowances from
//!   the team's [`TeamReports`].
//! - Reports lag. So a node's need exceeds what its neighbours know of it by no more than its part of
//!   [`UNANNOUNCED_SHARE`]. A write beyond that waits until it has been announced, and is then judged beside the writes
//!   that others have announced meanwhile.
//! - Such a write is a *burst* if it is large, or if a flow of a busy team begins or floods. Bulk makes way for it.
//! - Since reports lag, a flow's optional share has a slow start: it doubles with each deadline's time in which the
//!   flow is busy and has neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Links;
use rille_types::{DEADLINE, LONGEST_AIR, NodeSet, Policy, Time, TypeId, UrgentLimits};
use rille_wire::intervals::Intervals;
use rille_wire::rate::{FRAME_OVERHEAD, Rate};
use rille_wire::schema::Schema;
use rille_wire::{AirDemand, Refusal, Write};

use super::announcements::{Announcements, Ticket};
use super::budget::Channel;
use super::congestion::{Backpressure, FIRST_SHARE};
use super::flow::{Charge, Flow, Slot, Usage};
use super::reports::TeamReports;
use super::sizes::Measured;
use super::thinning::VERSION_GAP;

/// The most of the air that time-sensitive records are given. At 70% their retransmissions came too late, and other
/// records hardly moved.
pub const MOST_SHARE: f64 = 0.5;
/// A flow takes air that others have been granted already, if they have lower priorities or take more. One node's flows
/// are never granted more than this together, or the records of those others would be late.
const MOST_OWN_SHARE: f64 = MOST_SHARE * 1.5;
/// What the nodes on one channel may together take before they have heard of each other: 31 ms of air.
const UNANNOUNCED_SHARE: f64 = MOST_SHARE / 8.0;
/// A node's part of that is at least what an announcement costs: three frames of about this size to each neighbour.
const ANNOUNCEMENT_BYTES: usize = 62;
/// Beyond this need, bulk would give up its air too slowly for writes that nobody expected.
const BURST_SHARE: f64 = MOST_SHARE / 3.0;
/// A large record leaves this much of the deadline for its fsync, and for the frames that are ahead of it.
const SPARE_TIME: Duration = Duration::from_millis(30);
/// Its retransmissions take this many times their air, since each round of them waits for an acknowledgement.
const RETRANSMISSION_WEIGHT: f64 = 3.0;
/// The measured loss swings by up to this factor by chance. Within that, the largest record goes by its mean over this time.
const LOSS_NOISE: f64 = 1.4;
const USUAL_TIME: Duration = Duration::from_secs(20);
/// Among hidden nodes, a new flow's offer is held against this part of its allowance.
const HIDDEN_START: f64 = 0.5;
/// However large the team, a flow that needs less is not taken for a flood because its records collide.
const LEAST_FLOOD_SHARE: f64 = MOST_SHARE / 16.0;
/// A flow within this part of an equal share is neither a flood nor refused, however little higher priorities leave it. All nodes' together are
/// then within [`UNANNOUNCED_SHARE`].
const TRICKLE: f64 = UNANNOUNCED_SHARE / MOST_SHARE;
/// What a record takes in a frame beside its key and payload, as a rule.
const RECORD_HEADER_BYTES: usize = 14;
/// Records below this share of a frame go in one together, if they are many.
const SHARED_FRAME: f64 = 0.25;
/// Writes that are closer together than this share a frame.
const SHARING_TIME: Duration = Duration::from_millis(40);
/// A version that takes this many times the air of the one before it counts as a new key's.
const GROWTH_FACTOR: u32 = 4;
/// A link that loses more is too poor for P6, and costs no more than this one.
const WORST_LOSS: f64 = 0.5;
/// A report lists this many flows, and adds the smaller ones to the last.
const LISTED_FLOWS: usize = 8;

pub struct Load {
    pub intervals: Intervals,
    /// The team file's rate. Only that makes a record too large for good.
    nominal_rate: Rate,
    /// What a frame takes beside its bytes.
    pub overhead: Duration,
    /// This node's flows that have had a write.
    flows: BTreeMap<TypeId, Flow>,
    /// For the types that go by another radio's air.
    pub prices: BTreeMap<TypeId, Price>,
    /// How many frames it takes to try every neighbour once, and to reach them all.
    copies: f64,
    tries: f64,
    /// The retransmissions for each copy as a rule, and as of when.
    usual_repeats: (f64, Time),
    /// The channel's real rate, as a share of the declared one.
    pub capacity: f64,
    /// The share of the nodes that can report their demands, of those that could lately.
    present: f64,
    /// What every node may take at once.
    equal_share: f64,
    /// The largest record of a type that states no limit.
    usual_bytes: usize,
    /// When a write of a stream was last admitted.
    streamed_at: Time,
    /// The deadline of the last burst.
    pub burst_until: Time,
    pub announcements: Announcements,
    pub congestion: Backpressure,
}

/// What a record costs on another radio than the first.
pub struct Price {
    pub radio: usize,
    intervals: Intervals,
    pub overhead: Duration,
    /// How many times more frames it takes there to reach every neighbour.
    frames: f64,
}

/// What accepting a write would add to the flows.
#[derive(Default)]
struct Bill<'a> {
    charges: BTreeMap<TypeId, Charge<'a>>,
    /// Whether it needs more than neighbours know of, and than may be taken without their knowing.
    is_unannounced: bool,
}

/// What a write is judged by.
#[derive(Clone, Copy)]
pub struct WriteContext<'a> {
    pub now: Time,
    pub schema: &'a Schema,
    pub links: &'a Links,
    pub reports: &'a TeamReports,
}

impl Load {
    pub fn new(schema: &Schema, intervals: Intervals) -> Self {
        Self {
            nominal_rate: intervals.base_rate,
            intervals,
            overhead: FRAME_OVERHEAD,
            flows: BTreeMap::new(),
            prices: BTreeMap::new(),
            copies: 1.0,
            tries: 1.0,
            usual_repeats: (0.0, Time::NEVER),
            capacity: 1.0,
            present: 1.0,
            equal_share: MOST_SHARE / schema.team.nodes.len() as f64,
            usual_bytes: UrgentLimits::new(DEADLINE, None, None, &schema.team.radio).max_bytes,
            streamed_at: Time::ZERO,
            burst_until: Time::ZERO,
            announcements: Announcements::default(),
            congestion: Backpressure::default(),
        }
    }

    /// The air that one copy of a record of this [size](super::sizes) is charged.
    pub fn air(&self, kind: TypeId, size: usize) -> Duration {
        match self.prices.get(&kind) {
            Some(price) => record_air(&price.intervals, price.overhead, size).mul_f64(price.frames),
            None => self.first_air(size),
        }
    }

    /// The same on the first radio.
    fn first_air(&self, size: usize) -> Duration {
        record_air(&self.intervals, self.overhead, size).div_f64(self.capacity)
    }

    /// Charges a type for the air of another radio than the first, or no longer. The shares of all radios count as of one channel.
    pub fn price_by(&mut self, kind: TypeId, other: Option<&Links>) {
        let price = |links: &Links| Price {
            radio: links.radio,
            intervals: links.intervals.clone(),
            overhead: FRAME_OVERHEAD,
            frames: frames(links).1 / self.tries,
        };
        match other.map(price) {
            Some(price) => self.prices.insert(kind, price),
            None => self.prices.remove(&kind),
        };
    }

    /// Notes the share of its size in which a record has left. Optional versions are priced by it. Deltas do not count
    /// towards a need, since a node that wakes ends them.
    pub fn note_sent(&mut self, kind: TypeId, kept: f64) {
        if let Some(flow) = self.flows.get_mut(&kind) {
            flow.saved_by_deltas = flow.saved_by_deltas.midpoint(1.0 - kept);
        }
    }

    /// Prices records for the present neighbours. In an outage the price stays, since they will be back.
    pub fn follow_links(&mut self, now: Time, links: &Links) {
        let listeners = links.neighbours;
        for flow in self.flows.values_mut() {
            if listeners.is_empty() || flow.accepted.optional.read(now) * self.copies < self.equal_share / 2.0
            {
                flow.slow_start = now;
            }
        }
        if listeners.is_empty() {
            self.present = 1.0;
            return;
        }
        let near = links.heard | links.layout.beyond;
        let left = (links.usual(now) - near).iter().filter(|node| links.last_heard(*node).is_some()).count();
        self.present = (near.len() + 1) as f64 / (near.len() + 1 + left) as f64;
        (self.copies, self.tries) = frames(links);
        let ((usual, at), repeats) = (self.usual_repeats, self.tries / self.copies - 1.0);
        let gain = if at == Time::NEVER { 1.0 } else { (now - at).div_duration_f64(USUAL_TIME).min(1.0) };
        let usual = (usual + (repeats - usual) * gain).min(repeats * LOSS_NOISE).max(repeats / LOSS_NOISE);
        self.usual_repeats = (usual, now);
    }

    /// Counts all of `records` against their flows, or none. Returns a ticket if they must wait, as they do if
    /// `is_behind` a write that waits.
    pub fn admit(
        &mut self,
        cx: WriteContext,
        records: Measured,
        is_behind: bool,
    ) -> Result<Option<Ticket>, Refusal> {
        records.shared().try_for_each(|(record, size)| self.check_size(cx, record, size))?;
        self.note_offer(cx, records);
        let Bill { charges, is_unannounced } = self.bill(cx, records, Flow::wanted)?;
        let must_wait = is_behind || is_unannounced;
        for (kind, charge) in charges {
            let flow = self.flows.entry(kind).or_default();
            flow.note_write(cx.now);
            match must_wait {
                true => flow.wanted.get_or_insert_with(|| flow.accepted.clone()).take(charge),
                false => flow.accepted.take(charge),
            }
        }
        self.charge_frame(cx, records);
        if is_unannounced && self.is_burst(cx, records) {
            self.burst_until = cx.now + DEADLINE;
        }
        Ok(must_wait.then(|| self.announcements.ticket(is_unannounced)))
    }

    /// Charges a stream for the frame that a write opens, as far as the channel has been jammed. Records are priced as if they
    /// shared full frames. But sparse ones do not, and tiny ones then take many times their price. A mesh makes
    /// each frame so dear that every type is charged for it, up to one in each [`VERSION_GAP`].
    fn charge_frame(&mut self, WriteContext { now, schema, .. }: WriteContext, records: Measured) {
        let mut kinds = records.shared().map(|(record, _)| record.kind);
        let is_mesh = self.intervals.mesh.is_some();
        let Some(kind) = kinds
            .find(|kind| (is_mesh || schema[*kind].policy == Policy::All) && !self.prices.contains_key(kind))
        else {
            return;
        };
        let (sharing, crowding) = match is_mesh {
            true => (VERSION_GAP, 1.0),
            false => (SHARING_TIME, self.congestion.crowding),
        };
        let alone = (now - std::mem::replace(&mut self.streamed_at, now)).div_duration_f64(sharing).min(1.0);
        let frames = if self.intervals.broadcast { 1.0 } else { 2.0 } * alone * crowding;
        let air = frame_air(&self.intervals, self.overhead, ANNOUNCEMENT_BYTES).mul_f64(frames);
        // On a slow radio one stray record would otherwise use up the whole allowance.
        let air = air.min(DEADLINE.mul_f64(MOST_SHARE / 2.0 / self.tries));
        let Flow { accepted, wanted, .. } = self.flows.entry(kind).or_default();
        wanted.iter_mut().chain([accepted]).for_each(|usage| usage.needed.add(now, air));
    }

    /// Whether a write that is unannounced is more than the ripple of a steady flow, or of a light load.
    fn is_burst(&self, WriteContext { now, reports, .. }: WriteContext, records: Measured) -> bool {
        let is_rising = |flow: &Flow| flow.is_new(now) || flow.offer.is_flood(now);
        let air: Duration = records.shared().map(|(record, size)| self.air(record.kind, size)).sum();
        air.div_duration_f64(DEADLINE) * self.tries > BURST_SHARE
            || records.shared().any(|(record, _)| is_rising(&self.flows[&record.kind]))
                && self.team_need(now, reports, i32::MIN) > BURST_SHARE
    }

    /// Judges the first waiting write of its types again. Returns whether it is accepted, or else waits on.
    pub fn admit_waiting(
        &mut self,
        cx: WriteContext,
        records: Measured,
        is_due: bool,
    ) -> Result<bool, Refusal> {
        let Bill { charges, is_unannounced } = self.bill(cx, records, |flow| &flow.accepted)?;
        let is_accepted = is_due || !is_unannounced;
        for (kind, charge) in charges.into_iter().filter(|_| is_accepted) {
            self.flows.entry(kind).or_default().accepted.take(charge);
        }
        Ok(is_accepted)
    }

    /// Takes a large flow of a busy team for a flood if its records `collide`. That costs air, and makes no queue.
    /// Lower priorities do not make the team busy for it, since they are the ones to give way.
    pub fn note_collisions(
        &mut self,
        now: Time,
        reports: &TeamReports,
        kind: TypeId,
        collide: impl FnOnce() -> bool,
    ) {
        let is_large = |flow| self.demand(now, flow).need > (self.equal_share / 2.0).max(LEAST_FLOOD_SHARE);
        if self.flows.get(&kind).is_some_and(is_large)
            && self.team_need(now, reports, self.flows[&kind].priority) > FIRST_SHARE
            && collide()
        {
            self.flows.entry(kind).or_default().offer.note_excess(now);
        }
    }

    /// Stops a flood while a neighbour `is_slow`. Acknowledgements show a jam before any report of it has got through.
    pub fn note_arrears(&mut self, now: Time, kind: TypeId, is_slow: impl FnOnce() -> bool) {
        self.flows.entry(kind).and_modify(|flow| flow.is_in_arrears = flow.offer.is_flood(now) && is_slow());
    }

    /// Notes the types of which no write waits.
    pub fn end_waits(&mut self, has_none: impl Fn(TypeId) -> bool) {
        self.flows.iter_mut().filter(|(kind, _)| has_none(**kind)).for_each(|(_, flow)| flow.wanted = None);
    }

    /// Refuses a record that would be late even if it had the channel to itself.
    fn check_size(
        &self,
        WriteContext { schema, links, .. }: WriteContext,
        Write { kind, key, .. }: &Write,
        size: usize,
    ) -> Result<(), Refusal> {
        // One of the usual size waits for no announcement.
        let (most, left, weight) = match size > key.len() + self.usual_bytes {
            true => (LONGEST_AIR, DEADLINE - SPARE_TIME - self.announcements.wait, RETRANSMISSION_WEIGHT),
            false => (DEADLINE, DEADLINE, 1.0),
        };
        let tries = self.copies * (1.0 + self.usual_repeats.0 * weight);
        // A record that is too large only for a slower radio is still in time for the other neighbours.
        let rates = self.prices.get(kind).map(|price| price.intervals.base_rate);
        let least = rates.into_iter().fold(self.nominal_rate, Ord::max).bytes_time(size);
        let air = self.air(*kind, size).min(self.first_air(size)).mul_f64(tries);
        let why = |air: Duration, how, longest: Duration| {
            format!(
                "this {:?} record would take {} ms of air {how}, and may take {} ms if it is to arrive within {DEADLINE:?}; \
                 write smaller records, or send such ones as mission-critical",
                schema[*kind].name,
                air.as_millis(),
                longest.as_millis()
            )
        };
        match () {
            () if least > most => Err(Refusal::TooLarge(why(least, "at the radio's rate", most))),
            () if air > left && !links.neighbours.is_empty() => {
                Err(Refusal::OverRate(why(air, "to reach the present neighbours", left)))
            }
            () => Ok(()),
        }
    }

    /// Opens the flows of a new write, and notes what it asks of them.
    fn note_offer(&mut self, cx: WriteContext, records: Measured) {
        let WriteContext { now, schema, .. } = cx;
        let mut offered = BTreeMap::<TypeId, Duration>::new();
        for (Write { kind, key, .. }, size) in records.shared() {
            let air = self.air(*kind, size).mul_f64(self.tries);
            let flow = self.flows.entry(*kind).or_insert_with(|| Flow::new(now, schema[*kind].priority));
            if schema[*kind].policy == Policy::All || flow.offer.counts_version(now, key) {
                *offered.entry(*kind).or_default() += air;
            }
        }
        for (kind, air) in offered {
            let flow = &self.flows[&kind];
            // Teammates that have left may have begun the same. Hidden ones are heard of late, and their frames collide.
            let present = if flow.is_new(now) || flow.offer.is_flood(now) { self.present } else { 1.0 };
            let hidden = if flow.is_new(now) && cx.links.has_hidden(now) { HIDDEN_START } else { 1.0 };
            let need = flow.accepted.needed.read(now) * self.tries;
            let allowance = self
                .need_allowance(cx, kind, MOST_SHARE * present * hidden)
                .min(self.congestion.most_for_one(now, need))
                .max(self.equal_share * TRICKLE);
            self.flows.entry(kind).or_default().offer.note(now, air, allowance);
        }
    }

    /// Adds `records` to the `usage` of their flows.
    ///
    /// No share is too small for a record: a flow that has used under half of its limit takes one of the usual size.
    /// The one flow that may have most of the air then takes any that can be in time. That is a debt, which all of the node's
    /// flows of one priority share. It is paid when the meter has fallen so far that the flow keeps to its limit on average.
    fn bill<'a>(
        &mut self,
        cx: WriteContext,
        records: Measured<'a>,
        usage: fn(&Flow) -> &Usage,
    ) -> Result<Bill<'a>, Refusal> {
        let WriteContext { now, schema, .. } = cx;
        let mut bill = Bill::default();
        for (Write { kind, key, .. }, size) in records.shared() {
            let (flow, air) = (&self.flows[kind], self.air(*kind, size));
            let before = usage(flow);
            let (others_need, debt) = self.others(now, *kind, &bill, usage);
            let trickles = self.trickles(now, *kind, &bill, usage);
            let charge = bill.charges.entry(*kind).or_insert_with(|| before.charge());
            let slot = charge.slots.get(key.as_str()).or(before.slots.get(key)).copied();
            // The newest version is the one that leaves, so it needs what it is larger than those that it replaces.
            let open = slot.filter(|slot| slot.at > now);
            let (whole, air) = (air, air.saturating_sub(open.map_or(Duration::ZERO, |slot| slot.paid)));
            if open.is_some() {
                charge.optional.add(now, (whole - air).mul_f64(1.0 - flow.saved_by_deltas));
                if air.is_zero() {
                    continue;
                }
            }
            let share = |air: Duration| air.div_duration_f64(DEADLINE) * self.tries;
            let need = charge.needed.read(now) * self.tries;
            let limit = self.refusal_limit(cx, *kind).min((MOST_OWN_SHARE - others_need).max(0.0));
            let oversize = share(air.saturating_sub(self.air(*kind, key.len() + self.usual_bytes)));
            let (owed, is_beyond) = (need + debt, need + share(air) > limit);
            let is_first = owed + if limit > MOST_SHARE / 2.0 { 0.0 } else { oversize } < limit / 2.0
                && owed * (share(air) / limit).exp_m1() <= share(air);
            let is_trickle = trickles + need + share(air) < self.equal_share * TRICKLE;
            if is_beyond && !is_first && !is_trickle {
                let (is_flood, radio) = (flow.offer.is_flood(now), self.prices.get(kind).map(|it| it.radio));
                tracing::debug!(kind = kind.0, need, share = share(air), debt, limit, is_flood, radio, congestion = ?self.congestion, "refused");
                // A small flow that higher priorities have squeezed is no flood once they have ended.
                let half = self.need_allowance(cx, *kind, MOST_SHARE).max(self.equal_share) / 2.0;
                let is_spent = before.needed.read(now) * self.tries > half;
                self.flows.entry(*kind).or_default().note_refusal(now, is_spent);
                return Err(Refusal::OverRate(format!(
                    "the team's time-sensitive records need more air than the radio has, and this node's {:?} has \
                     used the {:.0}% that is left for it; write fewer or smaller records, or raise the type's `priority`",
                    schema[*kind].name,
                    limit * 100.0
                )));
            }
            // A busy key is sent at a fixed rate, so its next version is no burst unless it is far larger.
            let is_burst = slot.is_none_or(|slot| whole > slot.paid * GROWTH_FACTOR);
            // Without broadcast each record is many frames, so only a flow's first is taken beyond the allowance.
            let excess = if self.intervals.broadcast { oversize } else { oversize.max(need.min(share(air))) };
            bill.is_unannounced |= is_burst && need + excess > self.unannounced_allowance(cx, *kind);
            charge.needed.add(now, air);
            if is_beyond {
                charge.borrowed.add(now, air);
            }
            if schema[*kind].policy == Policy::Latest {
                let at = open.map_or(slot.map_or(now, |slot| now.max(slot.at + VERSION_GAP)), |open| open.at);
                charge.slots.insert(key, Slot { at, paid: whole });
            }
        }
        Ok(bill)
    }

    /// The need of this node's flows but that of `kind`, and the debt of those with its priority, with what `bill` adds
    /// to their `usage`.
    fn others(&self, now: Time, kind: TypeId, bill: &Bill, usage: fn(&Flow) -> &Usage) -> (f64, f64) {
        let (mut need, mut debt) = (0.0, 0.0);
        for (other, flow) in self.flows.iter().filter(|(other, _)| **other != kind) {
            let before = usage(flow).charge();
            let Charge { needed, borrowed, .. } = bill.charges.get(other).unwrap_or(&before);
            need += needed.read(now);
            debt += if flow.priority == self.flows[&kind].priority { borrowed.read(now) } else { 0.0 };
        }
        (need * self.tries, debt * self.tries)
    }

    /// As much of that need as is of flows within a [`TRICKLE`].
    fn trickles(&self, now: Time, kind: TypeId, bill: &Bill, usage: fn(&Flow) -> &Usage) -> f64 {
        let others = self.flows.iter().filter(|(other, _)| **other != kind);
        let needs =
            others.map(|(other, flow)| bill.charges.get(other).map_or(usage(flow).needed, |it| it.needed));
        needs.map(|need| need.read(now) * self.tries).filter(|need| *need < self.equal_share * TRICKLE).sum()
    }

    /// Notes a frame for `audience`. Returns whether its report must be told as news, since a write waits for that.
    pub fn note_frame(&mut self, cx: WriteContext, audience: NodeSet, channel: Channel) -> bool {
        let WriteContext { now, links, reports, .. } = cx;
        let own = self.flows.values().map(|flow| self.demand(now, flow));
        let used = own.chain(reports.demands(now)).map(|demand| demand.total()).sum();
        self.congestion.follow(now, used, channel.queue);
        // Every node may be announcing at once, and a hidden one is heard of through a neighbour's home frame.
        let relay = if links.has_hidden(now) { channel.round } else { Duration::ZERO };
        let round_trip = channel.latency * 2 + self.intervals.beacon_round + relay;
        let needs = self.flows.iter().map(|(kind, flow)| (*kind, flow.wanted().needed.read(now)));
        self.announcements.note_frame(now, (audience, links.neighbours), round_trip, needs)
    }

    /// The share of the air for one copy of each version that a `latest` type sends, if it must be thinned.
    pub fn thinned_share(&mut self, now: Time, reports: &TeamReports, kind: TypeId) -> Option<f64> {
        let flow = self.flows.get(&kind)?;
        let rivals = self.rivals(now, reports, kind);
        let needs = rivals.iter().map(|rival| rival.need).sum::<f64>() + self.demand(now, flow).need;
        let wants = || rivals.iter().map(|rival| (rival.priority, rival.optional));
        let part_of = |air| allowance(air - needs, flow.priority, wants());
        let fits = self.demand(now, flow).optional <= part_of(MOST_SHARE);
        let fair = part_of(if fits { MOST_SHARE } else { self.congestion.limit(now) * self.present });
        let started = self.equal_share / 2.0 * (now - flow.slow_start).div_duration_f64(DEADLINE).exp2();
        let allowed = fair.min(started) / self.copies;
        let thinned = (flow.accepted.optional.read(now) / flow.filled(now) > allowed)
            .then(|| flow.accepted.needed.read(now) + allowed)?;
        if fair <= started {
            self.flows.entry(kind).or_default().thinned_at = Some(now);
        }
        Some(thinned)
    }

    /// What this node tells the team. Teammates hear of it late, so a flow that has just begun says where it is heading,
    /// up to an equal share.
    pub fn demands(&self, now: Time) -> Vec<AirDemand> {
        let heading = |flow: &Flow| {
            let demand = self.demand(now, flow);
            AirDemand {
                need: (demand.need / flow.filled(now)).min(self.equal_share).max(demand.need),
                ..demand
            }
        };
        let all = self.flows.values().map(heading);
        let mut demands: Vec<_> = all.filter(|demand| demand.total() >= AirDemand::UNIT).collect();
        demands.sort_by(|a, b| b.total().total_cmp(&a.total()));
        for small in demands.split_off(demands.len().min(LISTED_FLOWS)) {
            let last = &mut demands[LISTED_FLOWS - 1];
            (last.need, last.optional) = (last.need + small.need, last.optional + small.optional);
        }
        demands
    }

    /// Whether a type asks for more air than it is given, or than neighbours know of.
    pub fn is_surging(&self, now: Time, kind: TypeId) -> bool {
        self.flows.get(&kind).is_some_and(|flow| flow.wanted.is_some() || flow.offer.is_flood(now))
    }

    /// When each type was last thinned for lack of air.
    pub fn thinned(&self) -> impl Iterator<Item = (TypeId, Time)> {
        self.flows.iter().filter_map(|(kind, flow)| Some((*kind, flow.thinned_at?)))
    }

    /// When each type last had a write refused.
    pub fn refusals(&self) -> impl Iterator<Item = (TypeId, Time)> {
        self.flows.iter().filter_map(|(kind, flow)| Some((*kind, flow.refused_at?)))
    }

    pub fn sweep(&mut self, now: Time) {
        self.flows.values_mut().for_each(|flow| flow.sweep(now));
    }

    /// A flow's part of `air`, beside the needs of all the others.
    fn need_allowance(&self, WriteContext { now, reports, .. }: WriteContext, kind: TypeId, air: f64) -> f64 {
        let needs = self.rivals(now, reports, kind).into_iter().map(|rival| (rival.priority, rival.need));
        allowance(air, self.flows[&kind].priority, needs)
    }

    /// The need beyond which a flow's writes are refused. In a flood there is no time to ask who lacks a part, so as many
    /// copies again are sent blindly, and it leaves room for those.
    fn refusal_limit(&self, cx: WriteContext, kind: TypeId) -> f64 {
        match self.flows[&kind].offer.is_flood(cx.now) {
            true if self.flows[&kind].is_in_arrears => 0.0,
            true => {
                self.need_allowance(cx, kind, self.congestion.limit(cx.now) * self.present) * self.copies
                    / self.tries
            }
            false => self.need_allowance(cx, kind, MOST_SHARE),
        }
    }

    /// The need up to which a flow takes writes at once.
    fn unannounced_allowance(&self, WriteContext { now, links, .. }: WriteContext, kind: TypeId) -> f64 {
        if links.neighbours.is_empty() {
            return f64::INFINITY;
        }
        let part = UNANNOUNCED_SHARE * self.present / ((links.heard | links.layout.beyond).len() + 1) as f64;
        let announcement =
            self.intervals.airtime(ANNOUNCEMENT_BYTES).div_duration_f64(DEADLINE) * 3.0 * self.copies;
        // A need that grows only because neighbours return is no burst.
        let known = |kind| self.announcements.known(now, kind) * self.tries;
        let others = self.flows.iter().filter(|(other, _)| **other != kind).map(|(other, flow)| {
            (flow.priority, (flow.accepted.needed.read(now) * self.tries - known(*other)).max(0.0))
        });
        known(kind) + allowance(part.max(announcement), self.flows[&kind].priority, others)
    }

    fn demand(&self, now: Time, flow: &Flow) -> AirDemand {
        let Usage { needed, optional, .. } = flow.wanted();
        let (need, optional) = (needed.read(now) * self.tries, optional.read(now) * self.copies);
        AirDemand { priority: flow.priority, need, optional }
    }

    /// What the team's flows of this `priority` and above need.
    fn team_need(&self, now: Time, reports: &TeamReports, priority: i32) -> f64 {
        let own = self.flows.values().map(|flow| self.demand(now, flow));
        own.chain(reports.demands(now))
            .filter(|demand| demand.priority >= priority)
            .map(|demand| demand.need)
            .sum()
    }

    /// The team's flows, but for this node's of `kind`.
    fn rivals(&self, now: Time, reports: &TeamReports, kind: TypeId) -> Vec<AirDemand> {
        let own = self.flows.iter().filter(|(other, _)| **other != kind);
        own.map(|(_, flow)| self.demand(now, flow)).chain(reports.demands(now)).collect()
    }
}

/// The air that one copy of a record takes in full frames. Without broadcast, one that is too large to share a frame also costs
/// the headers of its own, and an answer.
fn record_air(intervals: &Intervals, overhead: Duration, size: usize) -> Duration {
    let frames = (size + RECORD_HEADER_BYTES) as f64 / intervals.frame_bytes as f64;
    let bare_frames = if intervals.broadcast || frames < SHARED_FRAME { 0 } else { 2 };
    let airtime = |bytes| frame_air(intervals, overhead, bytes);
    airtime(intervals.frame_bytes).mul_f64(frames) + airtime(ANNOUNCEMENT_BYTES) * bare_frames
}

/// What a frame of `bytes` takes, with all that a mesh repeats of it.
fn frame_air(intervals: &Intervals, overhead: Duration, bytes: usize) -> Duration {
    (overhead + intervals.base_rate.packet_time(bytes)).max(intervals.mesh_airtime(bytes))
}

/// How many frames it takes to try every neighbour once, and to reach them all.
fn frames(links: &Links) -> (f64, f64) {
    let losses = || links.neighbours.iter().map(|node| links.losses.stray_share(node).min(WORST_LOSS));
    if links.neighbours.is_empty() {
        (1.0, 1.0)
    } else if links.intervals.broadcast {
        let one_more = |tries| 1.0 - losses().map(|loss| 1.0 - loss.powi(tries)).product::<f64>();
        (1.0, (0..).map(one_more).take_while(|chance| *chance > 0.01).sum())
    } else if links.intervals.is_dedicated {
        (1.0, 1.0 / (1.0 - losses().fold(0.0, f64::max)))
    } else {
        (links.neighbours.len() as f64, losses().map(|loss| 1.0 / (1.0 - loss)).sum())
    }
}

/// The most of `air` that a flow of `priority` may take, beside others with these priorities and shares.
fn allowance(mut air: f64, priority: i32, others: impl Iterator<Item = (i32, f64)>) -> f64 {
    let mut equals = Vec::new();
    for (theirs, share) in others {
        if theirs > priority {
            air -= share;
        } else if theirs == priority {
            equals.push(share);
        }
    }
    equals.sort_by(|a, b| b.total_cmp(a));
    while let Some(least) = equals.last().filter(|least| **least * (equals.len() + 1) as f64 <= air) {
        air -= least;
        equals.pop();
    }
    air.max(0.0) / (equals.len() + 1) as f64
}

#[cfg(test)]
mod tests {
    use super::allowance;

    #[test]
    fn higher_priorities_go_first_and_equals_share_what_small_flows_leave() {
        let of = |others: &[(i32, f64)]| allowance(1.0, 0, others.iter().copied());
        assert_eq!(of(&[]), 1.0);
        assert_eq!(of(&[(-1, 5.0)]), 1.0);
        assert_eq!(of(&[(1, 0.25)]), 0.75);
        assert_eq!(of(&[(1, 5.0)]), 0.0);
        assert_eq!(of(&[(0, 5.0), (0, 0.25), (0, 0.5)]), 0.25);
        assert_eq!(of(&[(0, 5.0), (0, 0.25)]), 0.375);
    }
}
