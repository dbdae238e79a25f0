//! Broadcasts on a mesh that routes, where each radio repeats each of them. `journal/floods.md` has the runs.
//!
//! 1. [`Flood`] finds out that this is such a mesh, and what a flood takes.
//! 2. [`Fanout`] says what a unicast copy for each neighbour would take. Where that is less, frames leave so.
//! 3. The cost of the cheaper goes into the radio's [`Intervals`](rille_wire::intervals::Intervals), by which all else is planned.
//! 4. The pacer holds bulk to that, and the [`MeshBudget`] all other frames.
//!
//! Invariant: a broadcast is charged with all its copies, whoever sends those.

mod budget;
mod fanout;
mod flood;
mod sample;
mod shadow;

use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::{FrameCost, PACKET_HEADER_BYTES, Rate};
use rille_wire::{Cost, Draft, Item, Schedule};

use self::budget::MeshBudget;
use self::fanout::Fanout;
use self::flood::Flood;
use self::sample::Broadcast;
use super::pipes::Pipes;
use super::{Grant, Heard, Medium, Reason, Reports, Sent};
use crate::Links;

const REVIEW_GAP: Duration = ms(20);
/// No radio is taken to need less beside a frame's bytes.
const LEAST_OVERHEAD: Duration = Duration::from_micros(200);
const WORST_LOSS: f64 = 0.8;
/// The two ways are compared by a frame with a pose and feedback.
const USUAL_BYTES: usize = 150;
/// The other way, or another cost, is taken up once it differs by this factor.
const CHANGE: f64 = 1.2;
/// While a flood is neither found nor ruled out, all bulk begins with this share of the air that floods would leave it.
const FIRST_SHARE: f64 = 0.3;
/// That doubles in these times: while no record can be late, as a rule, and while samples show a flood.
const DOUBLING_TIMES: [Duration; 3] = [ms(100), ms(500), ms(2000)];
/// A boot that is this much older than this one has had the time for that.
const SENIOR_TIME: Duration = ms(3000);
/// Bulk fills a frame only up to this many times that share, and on a mesh until its copies take this long. It may always have this many bytes.
const FIRST_FRAMES: f64 = 3.0;
const LONGEST_FRAME: Duration = ms(20);
const LEAST_BYTES: usize = 400;
/// Links have fallen if copies make the first queue just after a pipe has been lost, or else the second. Pipes' figures are then stale for this long.
const FALLEN_QUEUES: [Duration; 2] = [ms(80), ms(200)];
const DOUBTED_TIME: Duration = ms(600);
/// A finding is told in one frame of so many.
const TOLD_EVERY: u8 = 4;
/// Only floods reach strangers. They get this share of the air while nodes meet, and this while any teammate is away.
const MEETING_SHARE: f64 = 0.3;
const SEEKING_SHARE: f64 = 0.03;
/// Only floods test a finding. So they get the second share too once none has confirmed it for the first of these times, and all frames after the second.
const UNCONFIRMED_TIMES: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(90)];

pub struct Mesh {
    flood: Flood,
    fanout: Fanout,
    budget: MeshBudget,
    /// The air that unicast has taken since the last broadcast.
    unicast: Duration,
    /// As of the last review: what a flood takes, whether frames are fanned out in its place, and what they are charged.
    flood_cost: Option<FrameCost>,
    is_fanning: bool,
    pub cost: Option<FrameCost>,
    /// The worst share of floods that a neighbour was losing.
    loss: f64,
    /// What [`FIRST_SHARE`] has grown to.
    first_share: f64,
    /// Since when frames are fanned out, when the queue was last short, and until when no pipe's figures are believed.
    fanning_since: Time,
    clear_at: Time,
    doubted_until: Time,
    reviewed_at: Time,
    flooded_at: Time,
}

impl Mesh {
    pub fn new(size: usize, now: Time) -> Self {
        Self {
            flood: Flood::new(size),
            fanout: Fanout::new(size),
            budget: MeshBudget::default(),
            unicast: Duration::ZERO,
            flood_cost: None,
            is_fanning: false,
            loss: 0.0,
            first_share: FIRST_SHARE,
            cost: None,
            fanning_since: now,
            clear_at: now,
            doubted_until: now,
            reviewed_at: now,
            flooded_at: Time::ZERO,
        }
    }

    pub fn retime(&mut self) {
        self.flood.retime();
    }

    /// Follows the findings, the neighbours and the pipes.
    pub fn advance(&mut self, now: Time, medium: &mut Medium, links: &Links, pipes: &mut Pipes) {
        if now < self.reviewed_at + REVIEW_GAP {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.unicast += elapsed.mul_f64(pipes.share_of_air());
        let radios = links.heard.len() + 1;
        if !self.is_fanning && radios > 1 {
            self.flood.fade(now, elapsed);
        }
        let flood = self.flood.cost(now, radios);
        // In an outage the costs stay, since the neighbours will be back.
        if links.heard.is_empty() && flood.is_some() {
            return;
        }
        if std::mem::replace(&mut self.flood_cost, flood).is_some() && flood.is_none() {
            tracing::debug!("broadcasts are no longer taken to be repeated");
            self.first_share = FIRST_SHARE;
            self.flood.renew_doubt(now);
        }
        medium.first_share = self.first_share(medium, radios, elapsed);
        medium.pacer.earns_by_reports = flood.is_none() && medium.first_share.is_none();
        let Some(flood) = flood else {
            (self.is_fanning, self.cost) = (false, None);
            return pipes.follow_mesh(None, radios, NodeSet::EMPTY);
        };
        if self.cost.is_none() {
            // Listeners see only a part of the copies that wait.
            medium.pacer.pauses.drain(now, medium.queue(now) * 2);
        }
        self.follow_ways(now, medium.queue(now), pipes);
        pipes.follow_mesh(Some(flood), radios, self.fanout.sought(now, links.neighbours));
        self.choose(now, links, flood);
    }

    /// Takes what `pipes` show of unicast. Copies that make a `queue` take more than that, so it is measured anew.
    fn follow_ways(&mut self, now: Time, queue: Duration, pipes: &mut Pipes) {
        pipes.is_among_floods = !self.is_fanning;
        let was_clear = self.clear_at > self.fanning_since;
        if queue < budget::QUEUE / 2 {
            self.clear_at = now;
        }
        if !self.is_fanning {
            self.fanning_since = now;
        } else if was_clear && queue > FALLEN_QUEUES[usize::from(!pipes.has_lost(now))] {
            self.fanout.forget();
            self.doubted_until = now + DOUBTED_TIME;
        }
        if now < self.doubted_until {
            pipes.end_resting();
        } else {
            pipes
                .measured()
                .for_each(|(node, spacing, trip)| self.fanout.note_pipe(now, node, spacing, trip));
        }
    }

    /// The share of the air for all bulk, while it is not known whether so many `radios` repeat it.
    fn first_share(&mut self, medium: &Medium, radios: usize, elapsed: Duration) -> Option<f64> {
        self.flood.is_in_doubt &= self.flood_cost.is_none() && self.first_share < radios as f64 * 2.0;
        if !self.flood.is_in_doubt || radios <= 2 {
            return None;
        }
        let time = match () {
            () if !medium.has_writers => DOUBLING_TIMES[0],
            () if !self.flood.is_suspected() => DOUBLING_TIMES[1],
            () => DOUBLING_TIMES[2],
        };
        if medium.is_busy {
            self.first_share *= elapsed.div_duration_f64(time).min(1.0).exp2();
        }
        Some(self.first_share / radios as f64).filter(|share| *share < 1.0)
    }

    /// Takes the cheaper of a `flood` and a copy for each neighbour.
    fn choose(&mut self, now: Time, links: &Links, flood: FrameCost) {
        let frame_bytes = links.intervals.frame_bytes;
        // Radios repeat a unicast frame that is lost, but a lost broadcast takes further floods.
        if !self.is_fanning {
            self.loss =
                links.neighbours.iter().map(|node| links.losses.stray_share(node)).fold(0.0, f64::max);
        }
        let most = flood
            .airtime(USUAL_BYTES)
            .mul_f64((1.0 + self.loss) * if self.is_fanning { CHANGE } else { 1.0 });
        let fanout = self.fanout.cost(now, links.heard, frame_bytes);
        let is_trusted = now < self.flood.confirmed_at() + UNCONFIRMED_TIMES[1];
        let fanout = fanout.filter(|it| is_trusted && it.airtime(USUAL_BYTES) < most);
        self.is_fanning = fanout.is_some();
        let cost = fanout.unwrap_or(flood);
        let is_near = |before: FrameCost, bytes| {
            (CHANGE.recip()..CHANGE).contains(&cost.airtime(bytes).div_duration_f64(before.airtime(bytes)))
        };
        if !self.cost.is_some_and(|before| is_near(before, USUAL_BYTES) && is_near(before, frame_bytes)) {
            let [flood, air] = [flood, cost].map(|it| it.airtime(USUAL_BYTES));
            tracing::debug!(?flood, ?air, self.is_fanning, "a mesh repeats broadcasts");
            self.cost = Some(cost);
        }
    }

    /// Fits a `grant` to what its frame will take.
    pub fn shape(&self, now: Time, medium: &Medium, links: &Links, grant: &mut Grant) {
        if let Some(cost) = self.cost {
            grant.bytes = grant.bytes.min(cost.rate.bytes_in(LONGEST_FRAME).max(LEAST_BYTES));
            // The budget may leave this node no home frames.
            (grant.reports, grant.fanned) = (Reports::Always, self.addressees(now, links));
        } else if let Some(share) = medium.first_share.filter(|_| grant.takes_bulk) {
            let bytes = medium.intervals.frame_bytes as f64 * share * FIRST_FRAMES;
            grant.bytes = grant.bytes.min((bytes as usize).max(LEAST_BYTES));
        }
    }

    /// Those who get a copy each of a frame that leaves now. If that is nobody, it is broadcast.
    fn addressees(&self, now: Time, links: &Links) -> NodeSet {
        let Some(flood) = self.flood_cost.filter(|_| self.is_fanning && !links.heard.is_empty()) else {
            return NodeSet::EMPTY;
        };
        let round = flood.airtime(USUAL_BYTES) * (links.heard.len() as u32 + 1);
        let is_flooded = match () {
            () if links.is_greeting(now) => now >= self.flooded_at + round.div_f64(MEETING_SHARE),
            () => {
                (!links.neighbours.covers(links.members)
                    || now >= self.flood.confirmed_at() + UNCONFIRMED_TIMES[0])
                    && now >= self.flooded_at + round.div_f64(SEEKING_SHARE)
            }
        };
        // One that has left may be back at any moment.
        let known = links.usual(now).iter().filter(|node| links.peer(*node).session.is_some());
        known.filter(|_| !is_flooded).collect()
    }

    /// Adds this node's finding to the frame of this `count`, and marks that if it `is_fanned` out.
    pub fn fill(&self, count: u8, is_fanned: bool, draft: &mut Draft) {
        if is_fanned {
            draft.push(&Item::Schedule(Schedule::Fanned));
        }
        if let Some(cost) = self.flood.found().filter(|_| count.is_multiple_of(TOLD_EVERY)) {
            draft.push(&Item::Schedule(Schedule::Flood(Cost::of(cost))));
        }
    }

    /// From when a frame may leave that is not for bulk or for a stream's new record. A last call waits only in a jam.
    pub fn open_at(&self, reason: Reason, queue: Duration) -> Time {
        if reason == Reason::LastCall && queue < budget::QUEUE { Time::ZERO } else { self.budget.open_at() }
    }

    /// Notes a frame of this node's. A full one takes at `least` so long.
    pub fn sent(
        &mut self,
        now: Time,
        (medium, links): (&Medium, &Links),
        least: Duration,
        grant: &Grant,
        sent: &Sent,
    ) {
        let bytes = sent.frame.len();
        if self.cost.is_some() && grant.reason != Reason::Bulk {
            let air = links.intervals.mesh_airtime(bytes - sent.record_bytes[1]);
            self.budget.spend(now, air, medium.queue(now), Some(links.heard.len() + 1));
        }
        if grant.fanned.is_empty() {
            self.flooded_at = now;
        }
        let frame = Broadcast { at: now, bytes, loss: 0.0, times: None, unicast: Duration::ZERO };
        self.note(medium, links, least, frame, !grant.fanned.is_empty());
    }

    /// Notes another node's, which took `wait` longer than its quickest. Without that it may be a replay, and only takes air.
    pub fn hear(
        &mut self,
        (medium, links): (&Medium, &Links),
        least: Duration,
        heard: &Heard,
        wait: Option<Duration>,
    ) {
        let Heard { from, arrived, bytes, .. } = *heard;
        if wait.is_some() && heard.preamble.count.is_multiple_of(TOLD_EVERY) {
            let told = heard.items.iter().find_map(|item| match item {
                Item::Schedule(Schedule::Flood(air)) => Some(air.time()),
                _ => None,
            });
            self.flood.take_finding(arrived, from, told);
        }
        // A team that has been running has got past its doubt, and tells of any flood.
        let is_senior = || links.session(from).stamp - Time::ZERO > arrived - links.born + SENIOR_TIME;
        if wait.is_some() && heard.bulk_bytes() * 2 > links.intervals.frame_bytes && is_senior() {
            self.first_share = f64::INFINITY;
        }
        if self.cost.is_some() {
            let air = links.intervals.mesh_airtime(bytes.saturating_sub(heard.bulk_bytes()));
            self.budget.spend(arrived, air, medium.queue(arrived), None);
        }
        let times = wait.map(|wait| (wait + links.intervals.top_rate.packet_time(bytes), wait));
        let loss = links.losses.share(from).min(WORST_LOSS);
        let frame = Broadcast { at: arrived, bytes, loss, times, unicast: Duration::ZERO };
        self.note(medium, links, least, frame, heard.is_fanned());
    }

    fn note(&mut self, medium: &Medium, links: &Links, least: Duration, frame: Broadcast, is_fanned: bool) {
        if is_fanned {
            self.unicast += links.intervals.mesh_airtime(frame.bytes);
            self.flood.note_copy(frame);
        } else if medium.intervals.broadcast {
            let measured = Rate::of_bytes(medium.intervals.frame_bytes + PACKET_HEADER_BYTES, least);
            let rate = if least.is_zero() { medium.intervals.base_rate } else { measured };
            let once = FrameCost {
                overhead: medium.overhead().max(LEAST_OVERHEAD),
                rate: rate.times(medium.capacity()),
            };
            self.flood.note(
                links,
                Broadcast { unicast: std::mem::take(&mut self.unicast), ..frame },
                once,
                medium.capacity() < 1.0,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use rille_types::NodeId;

    use super::*;
    use crate::scheduler::tests::{links, team};

    /// Whether a node that has been told of a flood fans out, each second. A unicast copy follows one flood a second, and has this `wait`.
    fn fanning(wait: Duration) -> Vec<bool> {
        let (mut links, mut mesh) = (links(team(3, 1_000_000, 1500)), Mesh::new(3, Time::ZERO));
        let once = FrameCost { overhead: ms(1), rate: Rate::MOST };
        let step = |second| {
            let at = Time::ZERO + Duration::from_secs(second);
            mesh.flood.take_finding(at, NodeId(1), Some(ms(20)));
            let frame = Broadcast { at, bytes: USUAL_BYTES, loss: 0.0, times: None, unicast: Duration::ZERO };
            links.heard = NodeSet::EMPTY;
            mesh.flood.note(&links, frame, once, false);
            let times = Some((wait + ms(1), wait));
            mesh.flood.note_copy(Broadcast { at: at + ms(6) + wait, times, ..frame });
            links.heard = links.members;
            links.members.iter().for_each(|node| mesh.fanout.note_pipe(at, node, ms(1), ms(1)));
            mesh.choose(at, &links, mesh.flood.cost(at, 3).unwrap());
            mesh.is_fanning
        };
        (1..=200).map(step).collect()
    }

    #[test]
    fn a_fan_out_ends_unless_frames_keep_waiting_for_floods() {
        assert_eq!(fanning(ms(10)), [true; 200]);
        let prompt = fanning(Duration::ZERO);
        assert!(prompt[..60].iter().all(|it| *it) && prompt[100..].iter().all(|it| !it), "{prompt:?}");
    }
}
