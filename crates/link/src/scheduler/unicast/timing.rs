//! Says when each teammate gets its next frame, and what that is for.
//!
//! - A frame waits until the radio has nearly sent the last, so that the most pressing is chosen as late as it can be.
//! - First copies go before retransmissions, and those before all else.
//! - A record is tried as often as the losses call for, until it is acknowledged or too old.
//! - A *doubtful* teammate, which may be out of range, gets only replies and probes.

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, NodeSet, Time};
use rille_wire::intervals::USUAL_TEAM;

use super::peer::Addressee;
use super::tries::AddressedTries;
use super::{Awaited, FAST_FRAME, Unicast, VAIN_TRIES};
use crate::Links;
use crate::scheduler::outlet::Outlet;
use crate::scheduler::{Asked, Demand, EARLY, Grant, Medium, Reason, Reports, Timer, Traffic, soonest};

/// A frame follows when this share of the last is left, which keeps the radio busy. Parts of one record follow sooner.
const OVERLAP: f64 = 0.5;
/// First copies and answers wait for that no longer than these seconds, unless frames are seen to wait for half as long.
const PATIENCE: f64 = 0.06;
/// Of a burst, this many frames wait in the radio, and one in this many asks for an answer, as the last few all do.
const BURST_FRAMES: f64 = 2.0;
const FRAMES_AN_ANSWER: f64 = 4.0;
/// A teammate is *near* for this many seconds after it was heard. Its silence is then as likely a burst of loss.
const NEAR_TIME: f64 = 0.6;
/// A teammate that has been silent for no more seconds than these keeps its turn for first copies.
const USUAL_SILENCE: f64 = 0.15;
/// How much a probe counts, beside one for a record of this node's and a teammate that is not near.
const NEAR_WEIGHT: f64 = 2.0;
const LISTENER_WEIGHT: f64 = 0.3;
const IDLE_WEIGHT: f64 = 0.01;
/// The same for a near teammate that has been heard since the record was written, so that P6 is known to cover it.
/// `journal/prompts.md` has the runs.
const PRESENT_WEIGHT: f64 = 20.0;
/// A link that has been down for this many seconds is seldom back, so the gap between its tries grows by this share.
const FAR_TIME: f64 = 30.0;
const FAR_STRETCH: f64 = 0.5;
/// A node that seldom writes can afford more such tries when it does, as if it did for this share of the time at least.
const LEAST_DUTY: f64 = 0.3;
/// Links are unsteady for this many seconds after one has come up. Bulk then goes only to a teammate that has been heard
/// within these seconds and the latency, and to any other a frame of these bytes asks first.
const UNSTEADY_TIME: f64 = 20.0;
const FRESH_TIME: f64 = 0.1;
const CHECK_BYTES: usize = 220;
/// Bulk makes way when a round of tries would wait this many seconds for it, and this many more for a node that always
/// has a record, or it would always be making way.
const WAY_WAIT: f64 = 0.06;
const BUSY_WAY_WAIT: f64 = 0.15;
/// It also does for a teammate that is heard and has missed the tries of this many seconds, as behind a hidden node's bulk.
const STUCK_TIME: f64 = 0.15;
/// If this many neighbours, and most of all, are heard and miss frames at once, those are taken to wait in this node's radio.
const JAM_WITNESSES: usize = 3;
/// An answer may wait for the other writers' records this many times over, since each brings an answer and some a retry.
const ANSWER_ROUNDS: f64 = 2.4;
/// The gap between a writer's frames for its hub, which needs most of the deadline for its own.
const HUB_GAP: Duration = Duration::from_millis(80);
/// The gap between the hub's frames for one listener. Each is answered, which leaves time for another try.
const FORWARD_GAP: Duration = Duration::from_millis(250);
/// Beside faster links with bulk, a slow one waits for this many times its frame's air.
const SLOW_TURNS: u32 = 8;

/// What the next frame for one teammate is worked out from.
struct AskingPeer<'a> {
    medium: &'a Medium,
    unicast: &'a Unicast,
    now: Time,
    links: &'a Links,
    traffic: &'a Traffic,
    index: usize,
    node: NodeId,
    outlet: &'a Outlet,
    peer: &'a Addressee,
    demand: &'a Demand,
    is_blind: bool,
    is_cut_off: bool,
    is_jammed: bool,
    /// Until when all bulk waits.
    stalled_until: Time,
}

impl Unicast {
    fn askings<'a>(&'a self, asked: Asked<'a>) -> impl Iterator<Item = AskingPeer<'a>> {
        let Asked { now, medium, links, demands, traffic } = asked;
        let stalls = self.peers.iter().map(|peer| peer.stalled_until(medium.window(now, links)));
        let (is_blind, stalled_until) =
            (self.is_blind(now, medium, links), stalls.fold(self.meeting_paid_at, Time::max));
        let is_cut_off = !links.neighbours.is_empty() && self.is_cut_off(now, medium, links);
        let missing = links.neighbours.iter().filter(|node| {
            self.peers[node.index()].is_missing_frames() && !links.session(*node).is_overdue(now)
        });
        let is_jammed = missing.count() >= JAM_WITNESSES.max(links.neighbours.len() / 2 + 1);
        medium.outlets.iter().zip(demands).enumerate().filter_map(move |(index, (outlet, demand))| {
            let node = outlet.to?;
            let peer = &self.peers[node.index()];
            Some(AskingPeer {
                medium,
                unicast: self,
                now,
                links,
                traffic,
                index,
                node,
                outlet,
                peer,
                demand,
                is_blind,
                is_cut_off,
                is_jammed,
                stalled_until,
            })
        })
    }

    pub(in crate::scheduler) fn next_frame(&self, asked: Asked) -> Option<Timer> {
        self.askings(asked).map(|asking| asking.timer()).min()
    }

    /// The frame of a timer that has run out.
    pub(in crate::scheduler) fn grant(&self, asked: Asked, timer: Timer) -> Grant {
        let (Asked { now, medium, links, demands, .. }, Timer { outlet, reason, .. }) = (asked, timer);
        let all: Vec<_> = self.askings(asked).collect();
        let (asking, demand) = (&all[outlet], &demands[outlet]);
        let (is_doubtful, awaited, has_record) =
            (asking.is_doubtful(), asking.awaited(), demand.record.min(demand.value) <= now);
        let is_check = reason == Reason::Bulk && !asking.is_fresh();
        let is_retry = asking.retry_at() <= now;
        // An answer costs a frame, and brings a retransmission far sooner. A dense flow of values brings its own.
        let is_sparse = asking.peer.last_record + asking.tries().gap_after_first() < now;
        let unsent = demand.unacknowledged.map_or(0.0, |records| records.unsent_frames);
        let asks = match is_doubtful {
            true => awaited == Awaited::Here || links.heard.contains(asking.node),
            false if demand.is_bursting && unsent > BURST_FRAMES => {
                is_retry || unsent % FRAMES_AN_ANSWER == 0.0
            }
            false => {
                is_retry
                    || matches!(reason, Reason::Overflow | Reason::LastCall)
                    || awaited == Awaited::Here && (has_record && is_sparse || demand.record <= now)
                    // The writers must soon learn of a listener that their hub has lost.
                    || demand.unacknowledged.is_some_and(|records| records.has_forwarded)
                    || is_check && asking.outlet.backlog > 0
            }
        };
        // Bulk in this frame would hold up the other teammates' copies.
        let is_last = || all.iter().all(|other| other.index == outlet || !other.has_copy_due());
        Grant {
            bytes: if is_check {
                CHECK_BYTES.min(medium.intervals.frame_bytes - 1)
            } else {
                medium.intervals.frame_bytes_at(links.rate(asking.outlet.audience))
            },

            // Each teammate needs its own, and a meeting's would make records late.
            reports: if now < medium.pacer.pauses.until() { Reports::None } else { Reports::InSlot },
            takes_bulk: reason == Reason::Bulk
                || asking.is_fresh() && now < asking.plain_at() && asking.bulk_at(EARLY) <= now && is_last(),
            is_doubtful,
            awaited,
            needs_way: medium.is_busy && self.needs_way(now, &all),
            asks,
            insists: is_doubtful || is_retry,
            has_record,
            ..medium.grant(timer)
        }
    }

    /// Whether other nodes' frames hold up this node's records for too long.
    fn needs_way(&self, now: Time, all: &[AskingPeer]) -> bool {
        let awaited = || all.iter().filter_map(|asking| Some((asking, asking.demand.unacknowledged?)));
        let tries = awaited()
            .map(|(asking, records)| if asking.is_doubtful() { VAIN_TRIES } else { records.unsent_frames });
        let wait = tries.sum::<f64>() * self.radio.contention(now);
        wait > WAY_WAIT + BUSY_WAY_WAIT * self.writers.own_duty()
            || awaited().any(|(asking, records)| {
                asking.links.last_heard(asking.node) > Some(records.born)
                    && asking.peer.is_missing_frames()
                    && now > records.born + seconds(STUCK_TIME)
            })
    }
}

impl Medium {
    /// Whether bulk need not allow for teammates that leave, since none has lately or no record would wait behind it.
    fn is_steady(&self, now: Time, links: &Links) -> bool {
        now > links.met_at + seconds(UNSTEADY_TIME) || !self.has_writers
    }

    /// The seconds of bulk that a teammate may be sent since it was last heard.
    fn window(&self, now: Time, links: &Links) -> f64 {
        self.tuning.window / if self.is_steady(now, links) { 1.0 } else { 2.0 }
    }
}

impl AskingPeer<'_> {
    fn timer(&self) -> Timer {
        let radio = &self.unicast.radio;
        let is_confirmed = self.medium.queue(self.now) > seconds(PATIENCE) / 2;
        let in_turn = |(at, reason): (Time, Reason)| {
            let overlap = if matches!(reason, Reason::Overflow | Reason::LastCall) { 1.0 } else { OVERLAP };
            // The radio's queue is only predicted, and these must not be late for a mistake in that.
            let is_sure = reason == Reason::Record
                || reason == Reason::Overflow && !self.demand.is_bursting
                || reason == Reason::Repeat && (self.demand.is_asked || self.is_doubtful());
            let latest = if is_sure && !is_confirmed { at + seconds(PATIENCE) } else { Time::NEVER };
            let has_way = self.demand.is_bursting && reason <= Reason::LastCall;
            let latest = if has_way { latest.min(radio.ready_alone_at(BURST_FRAMES)) } else { latest };
            (at.max(self.now).max(radio.ready_at(overlap).min(latest)), reason)
        };
        let (at, reason) = match self.is_doubtful() {
            true => soonest(
                self.now,
                [(self.reply_at(), Reason::Repeat), (self.probe_at(), Reason::Probe)].map(in_turn),
            ),
            false => soonest(self.now, self.wants().map(in_turn)),
        };
        let last_sent = self.outlet.after(Duration::ZERO);
        let last_turn = match reason {
            // Each rises for as long as it waits, so none starves. A present teammate has more credit, but no earlier turn.
            Reason::Probe => {
                Time::NEVER - (at - last_sent).mul_f64(self.weight().min(NEAR_WEIGHT)) - self.head_start()
            }
            // A check costs two frames, so the teammates that need none go first for a while.
            Reason::Bulk if !self.is_fresh() => self.outlet.last_bulk + self.slowness() + DEADLINE,
            Reason::Bulk => self.outlet.last_bulk + self.slowness(),
            // A copy for a teammate that has left holds up those behind it, so the longest silent go last.
            Reason::Record => self.peer.last_record + self.silence().saturating_sub(seconds(USUAL_SILENCE)),
            _ => last_sent,
        };
        Timer { at, reason, last_turn, outlet: self.index, is_home: false }
    }

    /// Breaks the tie among teammates that have never been tried, since a large team takes long to go through. A node goes down
    /// the list, and outwards from its own place: nodes that are all late in it are near each other. Voters are few and the
    /// likeliest to be running, so they seek each other sooner, and by a list of their own. In a large team, the next places and the nodes that a neighbour hears come before all.
    fn head_start(&self) -> Duration {
        if self.outlet.last_sent.is_some() {
            return Duration::ZERO;
        }
        let (me, voters, lead) = (self.medium.me, self.links.schema.team.roles.voters(), USUAL_TEAM as usize);
        let place = self.node.index();
        let outwards = lead + place.abs_diff(me.index());
        let turn = match voters.contains(me) && voters.contains(self.node) {
            _ if self.links.schema.is_large()
                && (outwards == lead + 1 || self.links.layout.beyond.contains(self.node)) =>
            {
                0
            }
            true => (voters & NodeSet::all(place)).len().min(outwards),
            false => lead + place.min(outwards),
        };
        Duration::from_micros((lead + self.unicast.peers.len() - turn) as u64)
    }

    /// When a link that is below the top rate needs a short frame. Its listener measures the long ones against that.
    fn plain_at(&self) -> Time {
        let is_measured = self.outlet.last_bulk > self.peer.last_plain
            && self.links.rate(self.outlet.audience) < self.medium.intervals.top_rate;
        if is_measured { self.peer.last_plain + DEADLINE } else { Time::NEVER }
    }

    /// How much later than others a slow link's turn comes, so that it takes a small share of this node's air.
    fn slowness(&self) -> Duration {
        let intervals = &self.medium.intervals;
        let rate = self.links.rate(self.outlet.audience);
        let bytes = intervals.frame_bytes_at(rate);
        let fastest = self.links.rate(self.links.neighbours).max(intervals.base_rate);
        rate.bytes_time(bytes).saturating_sub(fastest.bytes_time(bytes) * 2) * SLOW_TURNS
    }

    fn is_doubtful(&self) -> bool {
        let Self { medium, now, links, node, .. } = *self;
        // The echo that opens a session shows that the link works both ways.
        let is_new = links.heard.contains(node) && now < links.session(node).opened_at + DEADLINE;
        !links.neighbours.contains(node) && !is_new
            || self.is_cut_off
            || now >= self.peer.silent_at
            || links.session(node).is_overdue(now - medium.latency())
    }

    /// From when each kind of content wants a frame for a teammate that is not doubtful.
    fn wants(&self) -> [(Time, Reason); 9] {
        let Self { medium, now, outlet, peer, demand, .. } = *self;
        let (intervals, backed_off) = (&medium.intervals, medium.backed_off(now, outlet, self.traffic));
        let answer = if demand.is_asked { outlet.after(intervals.answer_gap) } else { Time::NEVER };
        let paused = medium.pacer.pauses.until().max(self.unicast.meeting_paid_at);
        // A fast sender would otherwise use up a narrowed window before it is answered.
        let is_fast = medium.rate_from(self.links, self.node).packet_time(intervals.frame_bytes) < FAST_FRAME;
        let window = if is_fast { medium.window(now, self.links) } else { medium.tuning.window };
        // Every node tells every other of each claim, which took a quarter of the air that a hub needed.
        let report_gap =
            if self.traffic.is_crowded { intervals.claims_gap * 2 } else { intervals.claims_gap };
        let report = match peer.unacknowledged.as_secs_f64() >= window / 2.0 {
            // The teammate's window needs a frame to stay open.
            true => now,
            false => demand.report.max(outlet.after(report_gap)).max(backed_off).max(paused),
        };
        [
            (demand.overflow, Reason::Overflow),
            // All get their copies of a burst in turn, since only its frames keep their bulk back.
            (self.record_at(), if demand.is_bursting { Reason::Overflow } else { Reason::Record }),
            (demand.last_call, Reason::LastCall),
            (demand.repeat.max(backed_off).min(answer), Reason::Repeat),
            (self.retry_at(), Reason::Probe),
            (
                if peer.silent_at < Time::NEVER { self.probe_at().max(peer.silent_at) } else { Time::NEVER },
                Reason::Probe,
            ),
            (report, Reason::Report),
            (
                outlet.promised.min(self.plain_at()).min(outlet.about(self.traffic.pace)).max(backed_off),
                Reason::Beacon,
            ),
            (demand.bulk.max(self.bulk_at(0.0)), Reason::Bulk),
        ]
    }

    /// New records share a frame for as long as the losses allow, unless frames are cheap.
    fn record_at(&self) -> Time {
        let Self { medium, peer, demand, .. } = *self;
        let gap = match demand.unacknowledged {
            Some(records) if records.is_for_hub => HUB_GAP,
            Some(records) if records.has_forwarded => FORWARD_GAP,
            _ => self
                .round()
                .div_f64(medium.tuning.value_share)
                .min(medium.tries(self.links.losses.risk(self.node)).gap()),
        };
        demand.record.min(demand.value).max(peer.last_record + gap)
    }

    /// The air for a frame like its last record's from every writer to every teammate.
    fn round(&self) -> Duration {
        self.peer.record_air.mul_f64(self.unicast.writers.expected() * self.medium.outlets.len() as f64)
    }

    fn has_copy_due(&self) -> bool {
        !self.is_doubtful() && self.record_at().min(self.demand.last_call) <= self.now
    }

    /// When the parts that a teammate has not acknowledged are tried again, though it is heard.
    fn retry_at(&self) -> Time {
        let (peer, Some(records)) = (self.peer, self.demand.unacknowledged) else { return Time::NEVER };
        // The receipts that would show a jam wait behind it, and each further try would add to it.
        let least = if self.is_jammed { DEADLINE / 4 } else { self.least_gap() };
        // So would one that leaves while the answer may still wait behind the other writers' frames and their answers.
        let others = 1.0 - self.unicast.writers.expected().recip();
        let least =
            least.max(self.round().mul_f64(others * ANSWER_ROUNDS).min(self.tries().gap_after_first()));
        let [usual, in_burst] =
            [self.tries().gap_after_first(), self.tries().in_burst().gap()].map(|gap| gap.max(least));
        let answer_by = if peer.is_missing_frames() { Time::ZERO } else { peer.answer_by };
        match records.sent <= peer.asked_at {
            true => answer_by.clamp(peer.asked_at + in_burst.min(usual), peer.asked_at + usual),
            false => (records.born + self.tries().latest_second())
                .clamp(records.sent + in_burst.min(usual), records.sent + usual),
        }
    }

    /// When a doubtful teammate that has just called is answered.
    fn reply_at(&self) -> Time {
        let Self { links, node, outlet, .. } = *self;
        match self.peer.has_called(links, outlet) {
            // Two nodes that cannot have a session would answer each other for ever.
            true if links.peer(node).other_roster => self.demand.repeat,
            true => outlet.after((outlet.own_air * 3).max(self.least_gap())),
            false => Time::NEVER,
        }
    }

    fn probe_at(&self) -> Time {
        let Self { medium, links, outlet, .. } = *self;
        let (unicast, tuning, awaited) = (self.unicast, &medium.tuning, self.awaited());
        let tries = self.tries();
        // Links tend to return together, so a meeting counts like a frame of this teammate's.
        let is_likely = self.is_near() || outlet.last_sent.is_some_and(|sent| sent < links.met_at);
        let gap = match awaited {
            Awaited::No if is_likely => seconds(tuning.idle_probe_gap) / 8,
            _ if is_likely => self.tries().in_burst().gap(),
            Awaited::No => seconds(tuning.idle_probe_gap),
            _ => {
                // More tries than the known losses call for are made while they cost next to nothing.
                let absent = (medium.outlets.len() - links.neighbours.len()).max(1) as f64;
                let probers = unicast.writers.expected() * unicast.writers.own_duty().max(LEAST_DUTY);
                let cheap = outlet.own_air.mul_f64(VAIN_TRIES * absent * probers / tuning.spare_share);
                tries.gap().mul_f64(1.0 + FAR_STRETCH * self.farness()).min(cheap.max(tries.most().gap()))
            }
        };
        let open_at =
            unicast.probes.open_at(awaited, outlet.after(Duration::ZERO), self.weight(), self.is_blind);
        outlet.about(gap.max(self.least_gap())).max(open_at)
    }

    /// No answer could come sooner, unless one frame that was held up has been taken for a queue.
    fn least_gap(&self) -> Duration {
        (self.medium.queue(self.now) * 2).min(DEADLINE / 4)
    }

    fn tries(&self) -> AddressedTries {
        self.medium.tries(self.links.losses.risk(self.node).max(self.unicast.unknown_risk()))
    }

    fn awaited(&self) -> Awaited {
        match self.demand.unacknowledged {
            Some(_) => Awaited::Here,
            None if self.links.is_pressed(self.now, self.node) => Awaited::There,
            None => Awaited::No,
        }
    }

    /// How sure it is, from 0 to 1, that a silent teammate will not be back at once. One that a whole majority has lost
    /// is off, or has free air for its own tries.
    fn farness(&self) -> f64 {
        let Self { medium, links, node, .. } = *self;
        let is_gone = (links.neighbours.len() + 1) * 2 > medium.outlets.len() + 1
            && links.neighbours.len() > 1
            && !(links.heard | links.layout.beyond).contains(node)
            && !self.is_cut_off;
        if is_gone { 1.0 } else { (self.silence().as_secs_f64() / FAR_TIME).min(1.0) }
    }

    /// How likely a try is to save a record from being late.
    fn weight(&self) -> f64 {
        let written = self.demand.unacknowledged.map(|records| records.born);
        match self.awaited() {
            Awaited::Here if self.is_near() && self.links.last_heard(self.node) > written => PRESENT_WEIGHT,
            Awaited::Here if self.is_near() => NEAR_WEIGHT,
            Awaited::Here => 1.0,
            Awaited::There => LISTENER_WEIGHT,
            Awaited::No => IDLE_WEIGHT,
        }
    }

    fn silence(&self) -> Duration {
        self.now - self.links.last_heard(self.node).unwrap_or(self.links.born)
    }

    fn is_heard_within(&self, time: Duration) -> bool {
        self.links.last_heard(self.node).is_some_and(|at| self.now < at + time)
    }

    fn is_near(&self) -> bool {
        self.is_heard_within(seconds(NEAR_TIME))
    }

    /// Whether the teammate is so likely to be there that a full frame is worth the risk.
    fn is_fresh(&self) -> bool {
        self.medium.is_steady(self.now, self.links)
            || self.is_heard_within(seconds(FRESH_TIME) + self.medium.latency())
    }

    /// When bulk may leave, if `debt` full frames of it may be sent ahead of time.
    fn bulk_at(&self, debt: f64) -> Time {
        match self.links.neighbours.contains(self.node)
            && self.peer.has_window(self.medium.window(self.now, self.links))
        {
            true => self.medium.bulk_at(debt).max(self.stalled_until),
            false => Time::NEVER,
        }
    }
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}
