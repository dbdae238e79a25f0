//! Finds out that a mesh repeats each broadcast at every radio, and what that takes of the channel.
//!
//! Nodes get each frame once, so the copies show only as time in which frames wait and nothing arrives. Other things look alike:
//!
//! | look-alike | what rules it out |
//! | --- | --- |
//! | A slow channel | The gaps between frames, in each [`Sample`]. |
//! | Jitter | Where frames come together, only a jam counts. |
//! | An access point | Its two hops are too few copies. |
//! | One listener's losses | In a larger team, it takes two finders. |
//! | Hidden nodes, and pipes | Neighbours tell of them. |
//! | Teammates out of range | While there are any, it takes more samples, and more copies. |
//! | Other traffic | A channel that has lately carried frames at the cost of one copy has no flood. |
//!
//! Traffic that takes over half of the air from the start still passes for a flood, and is rightly charged so while it lasts.
//!
//! Invariant: a finding lasts only as long as frames keep waiting for its copies ([`Shadow`]).

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::{FrameCost, PACKET_HEADER_BYTES, Rate};

use super::USUAL_BYTES;
use super::sample::{Broadcast, STEPS, Sample, Taken};
use super::shadow::Shadow;
use crate::Links;

/// A flood has at least this many copies. Beside teammates out of hearing, or at a known rate, it must have this many for each radio.
const LEAST_COPIES: f64 = 2.6;
const SURE_COPIES: f64 = 0.5;
/// A channel that has carried frames at fewer copies than this has no flood for so long.
const PLAIN_COPIES: f64 = 1.4;
const PLAIN_MEMORY: Duration = Duration::from_secs(60);
/// Prompt frames rule one out only for this long, since a mesh's radios may pause between hops.
const PROMPT_MEMORY: Duration = Duration::from_secs(3);
/// Once no frame has waited for copies for this long, a finding halves in each such time.
const FADING_TIME: Duration = Duration::from_secs(2);
/// A finding exceeds what frames have crossed at without a queue by this factor at most.
const ROOM: f64 = 1.25;
/// It takes this many samples, and more in proportion while teammates are out of hearing, up to the second number.
const SAMPLES: [f64; 2] = [2.0, 8.0];
/// They count for this long. One counts by the queue in which its frames stand, in multiples of this, within these bounds.
const SAMPLE_MEMORY: Duration = Duration::from_secs(10);
const JAM: Duration = ms(25);
const WEIGHTS: [f64; 2] = [0.4, 4.5];
/// It counts once at least if it has no jitter, all teammates are heard, and losses leave no more than this factor in doubt.
const CLEAR_LOSS: f64 = 1.15;
/// It then counts double from this many copies on, which no access point has. Or pipes may begin first, and leave no samples.
const MANY_COPIES: f64 = 4.0;
/// Behind jitter, one copy is not taken to go at over this many times the nominal rate.
const JITTERY_RATE: f64 = 2.0;
/// There it takes a queue that no jitter explains.
const JITTERY_JAM: Duration = ms(90);
/// No mesh is taken to carry a broadcast in less.
const LEAST_AIR: Duration = Duration::from_micros(250);
/// Nor at over this many times the rate that it goes by, which may only be assumed.
const FASTER_RADIO: u32 = 3;
/// From this many radios on, a finding that no other node has made too counts only for its finder, and for this long.
const MANY_RADIOS: usize = 5;
const LONE_TIME: Duration = Duration::from_secs(3);
/// Each that shows none leaves this share of the evidence.
const KEPT: f64 = 0.85;
/// A flood of a full frame that would take less than this does no harm before it is found.
const HARMLESS: Duration = ms(5);
/// The air of unicast is only roughly known. It may take this share of a sample before a finding, and this afterwards.
const MOST_UNICAST: [f64; 2] = [0.5, 0.1];
/// The weight of a further sample in a finding.
const GAIN: f64 = 0.08;
/// Samples show only the sum of frames' overhead and bytes. The first is taken to be the air of as many bytes as cross in this time, within these bounds.
const USUAL_OVERHEAD: Duration = Duration::from_micros(300);
const OVERHEAD_BYTES: [usize; 2] = [100, 450];
/// It rises by this much with each sample at most.
const OVERHEAD_RISE: usize = 15;
/// A node that a neighbour hears is hidden if it has not been heard here for this long.
const HIDDEN_TIME: Duration = Duration::from_secs(5);
/// What a neighbour has told counts for this long.
const TOLD_MEMORY: Duration = Duration::from_secs(30);

pub struct Flood {
    sample: Sample,
    shadow: Shadow,
    /// What one copy took when the finding was made.
    once: Option<FrameCost>,
    /// How many samples have shown a flood, and when the last did.
    evidence: (f64, Time),
    plain_until: Time,
    /// Their frames and bytes, and the seconds that one radio's copies of those took. Older ones fade.
    sums: [f64; 3],
    is_found: bool,
    /// When it was not, and whether two nodes have been finders at once since there was none.
    unfound_at: Time,
    is_seconded: bool,
    /// When another node's frame last came, and until when the radio counts as having jitter.
    heard_at: Time,
    jittery_until: Time,
    /// A frame's overhead, in bytes.
    overhead_bytes: usize,
    /// Whether this boot has yet to find a flood or to rule one out.
    pub is_in_doubt: bool,
    /// What each neighbour has found, and until when that counts. A node that has met pipes first gets no sample of its own.
    told: Vec<(Duration, Time)>,
}

impl Flood {
    pub fn new(size: usize) -> Self {
        Self {
            sample: Sample::default(),
            shadow: Shadow::default(),
            once: None,
            evidence: (0.0, Time::ZERO),
            plain_until: Time::ZERO,
            sums: [0.0; 3],
            is_found: false,
            unfound_at: Time::ZERO,
            is_seconded: false,
            heard_at: Time::ZERO,
            jittery_until: Time::ZERO,
            overhead_bytes: OVERHEAD_BYTES[0],
            is_in_doubt: true,
            told: vec![Default::default(); size],
        }
    }

    /// What this node has found one radio's copies of a frame of the [usual size](USUAL_BYTES) to take.
    pub fn found(&self) -> Option<Duration> {
        let ([frames, bytes, time], overhead) =
            (self.sums, (self.overhead_bytes + PACKET_HEADER_BYTES) as f64);
        self.is_found.then(|| {
            Duration::from_secs_f64(time * (overhead + USUAL_BYTES as f64) / (frames * overhead + bytes))
        })
    }

    /// What a flood among so many `radios` takes: by that, or else by the median of the neighbours' findings. Those are not passed on, or a
    /// mistake could go round for good.
    pub fn cost(&self, now: Time, radios: usize) -> Option<FrameCost> {
        let told = || {
            let mut told: Vec<_> = self.told.iter().filter(|(_, until)| now < *until).collect();
            told.sort_unstable();
            told.get(told.len() / 2)
                .filter(|_| told.len() > 1 || radios < MANY_RADIOS || self.is_seconded)
                .map(|(air, _)| *air)
        };
        Some(self.cost_of(self.found().or_else(told)? * radios as u32))
    }

    /// The cost at which a frame of the usual size takes `air`.
    fn cost_of(&self, air: Duration) -> FrameCost {
        let rate =
            Rate::of_bytes(self.overhead_bytes + PACKET_HEADER_BYTES + USUAL_BYTES, air).max(Rate::SLOWEST);
        FrameCost { overhead: rate.bytes_time(self.overhead_bytes), rate }
    }

    /// Takes what a neighbour has found, or that it has found nothing.
    pub fn take_finding(&mut self, now: Time, from: NodeId, air: Option<Duration>) {
        let told = air.filter(|_| now >= self.plain_until).map(|air| (air, now + TOLD_MEMORY));
        self.told[from.index()] = told.unwrap_or_default();
    }

    /// Has the finding fade over the `elapsed` time, unless frames have lately waited for copies.
    pub fn fade(&mut self, now: Time, elapsed: Duration) {
        if self.is_found && now > self.shadow.waited_at + FADING_TIME {
            self.sums[2] /= elapsed.div_duration_f64(FADING_TIME).min(1.0).exp2();
        }
    }

    /// Forgets what was judged against another rate.
    pub fn retime(&mut self) {
        (self.plain_until, self.is_in_doubt, self.once) = (Time::ZERO, true, None);
        self.jittery_until = Time::ZERO;
    }

    /// Notes that a finding has ended. Unless it was refuted, the mesh may only have been quiet.
    pub fn renew_doubt(&mut self, now: Time) {
        self.is_in_doubt = now >= self.plain_until;
    }

    /// Whether a recent sample has shown a flood.
    pub fn is_suspected(&self) -> bool {
        self.evidence.0 > WEIGHTS[0] / f64::from(STEPS) / 2.0
    }

    /// When a frame last waited for copies, or there was no finding.
    pub fn confirmed_at(&self) -> Time {
        self.shadow.waited_at
    }

    /// Notes a frame that was fanned out.
    pub fn note_copy(&mut self, frame: Broadcast) {
        self.shadow.note_copy(frame);
    }

    /// Notes jitter if a frame follows the last sooner than the radio can have carried it. Jitter that lets frames pass each other seldom brings them closer.
    fn note_gap(&mut self, links: &Links, frame: Broadcast) {
        if frame.times.is_some() {
            let gap = frame.at - std::mem::replace(&mut self.heard_at, frame.at);
            if gap < LEAST_AIR.max(links.intervals.top_rate.packet_time(frame.bytes) / FASTER_RADIO) {
                self.jittery_until = frame.at + SAMPLE_MEMORY;
            }
        }
    }

    /// Drops a finding that has stayed this node's alone.
    fn count_finders(&mut self, now: Time, radios: usize) {
        let finders = self.told.iter().filter(|(_, until)| now < *until).count() + usize::from(self.is_found);
        self.is_seconded = finders > 1 || self.is_seconded && finders > 0;
        if finders == 0 {
            self.shadow.waited_at = now;
        }
        if !self.is_found {
            self.unfound_at = now;
        } else if !self.is_seconded && radios >= MANY_RADIOS && now > self.unfound_at + LONE_TIME {
            (self.is_found, self.evidence.0) = (false, 0.0);
        }
    }

    /// Notes a broadcast, of which one copy takes `once`. `is_slowed`: whether the channel has proved slower than it is taken to be.
    pub fn note(&mut self, links: &Links, frame: Broadcast, once: FrameCost, is_slowed: bool) {
        let (now, radios) = (frame.at, links.heard.len() + 1);
        self.count_finders(now, radios);
        // The large frames by which one copy is timed become few, and may all have crossed several hops.
        self.once = if self.is_found && !is_slowed { self.once } else { None };
        let once = *self.once.get_or_insert(once);
        self.note_gap(links, frame);
        if self.cost(now, radios).is_some_and(|flood| self.shadow.note(frame, [once, flood], radios)) {
            *self =
                Self { plain_until: now + PROMPT_MEMORY, is_in_doubt: false, ..Self::new(self.told.len()) };
        }
        if now < self.plain_until || !self.sample.push(frame) {
            return;
        }
        // Single frames then seem faster than they are.
        let has_jitter = self.sample.has_jitter();
        let believed = links.intervals.base_rate.times(JITTERY_RATE);
        let once = FrameCost { rate: if has_jitter { once.rate.min(believed) } else { once.rate }, ..once };
        // The rate of single frames swings while it is new, and with the hops of those that are timed.
        let overhead_bytes = once.rate.bytes_in(USUAL_OVERHEAD).clamp(OVERHEAD_BYTES[0], OVERHEAD_BYTES[1]);
        self.overhead_bytes = overhead_bytes.min(self.overhead_bytes + OVERHEAD_RISE);
        let (sample, unit) = (&self.sample, self.cost_of(ms(1)));
        let (Taken { most, measured, is_bunched }, queue) = (sample.taken(unit), sample.queue());
        let air = sample.air(unit);
        let one_copy = sample.plain_air(once) / air;
        let is_refuted = self.cost(now, radios).is_some_and(|cost| sample.refutes(cost));
        tracing::trace!(
            most,
            measured,
            one_copy,
            ?queue,
            is_refuted,
            radios,
            unicast = sample.unicast_share(),
            evidence = self.evidence.0,
            "sample"
        );
        // One copy is only known to take no more than `once`, and a pair's flood is within the error of a sample.
        let is_plain = most < one_copy * PLAIN_COPIES && queue < JAM && measured.is_none();
        // The pacer keeps trying for more, so a cost that is too high falls.
        if let Some(air) = self.found().filter(|_| queue < JAM / 2) {
            self.sums[2] *= ms(1).mul_f64(most * ROOM).div_duration_f64(air * radios as u32).min(1.0);
        }
        let is_explained = self
            .found()
            .is_some_and(|air| (air * radios as u32).div_duration_f64(ms(1)) < one_copy * PLAIN_COPIES);
        if is_explained {
            (self.is_found, self.evidence.0) = (false, 0.0);
        }
        if is_refuted || is_plain {
            let plain_until = if radios > 2 || is_refuted { now + PLAIN_MEMORY } else { now };
            *self = Self {
                plain_until,
                is_in_doubt: self.is_in_doubt && radios <= 2,
                ..Self::new(self.told.len())
            };
            return;
        }
        let least_flood = once.times(radios as f64);
        self.is_in_doubt = self.is_in_doubt
            && (radios <= 2
                || least_flood.airtime(links.intervals.frame_bytes) > HARMLESS
                    && !has_jitter
                    && !has_hidden(now, links)
                    && !sample.refutes(least_flood));
        let absent = (links.members.len() + 1) as f64 / radios as f64;
        let is_jittery = now < self.jittery_until;
        // A radio that is only assumed to have the nominal rate may be faster, so that its copies seem fewer.
        let has_known_rate =
            !links.intervals.is_auto || is_jittery && links.intervals.top_rate <= links.intervals.base_rate;
        let least =
            LEAST_COPIES.max(if absent > 1.0 || has_known_rate { radios as f64 * SURE_COPIES } else { 0.0 });
        let is_sound =
            sample.unicast_share() < MOST_UNICAST[usize::from(self.is_found)] && !has_hidden(now, links);
        let is_clear = !has_jitter && absent <= 1.0 && sample.plain_air(once) < sample.air(once) * CLEAR_LOSS;
        let weight = queue.div_duration_f64(JAM).clamp(if is_clear { 1.0 } else { WEIGHTS[0] }, WEIGHTS[1])
            / f64::from(STEPS);
        if is_sound && is_bunched {
            self.evidence.0 = (self.evidence.0 - weight).max(0.0);
            self.is_found &= self.evidence.0 > 0.0;
        }
        let may_be_jitter = is_jittery && sample.standing_queue() < JITTERY_JAM;
        let is_flood = |taken: f64| self.is_found || taken >= one_copy * least && !may_be_jitter;
        let Some(taken) = measured.filter(|taken| is_sound && is_flood(*taken)) else {
            self.evidence.0 *= if self.is_found { 1.0 } else { KEPT };
            return;
        };
        if !self.is_found && now > self.evidence.1 + SAMPLE_MEMORY {
            (self.evidence.0, self.sums) = Default::default();
        }
        let is_unmistakable = is_clear && !is_jittery && taken >= one_copy * MANY_COPIES;
        let weight = if is_unmistakable { weight * 2.0 } else { weight };
        self.evidence = ((self.evidence.0 + weight).min(SAMPLES[1] * 2.0), now);
        // Without a queue, a wait may be jitter, and a higher cost would only leave more air idle.
        if queue < JAM / 2 && self.found().is_some_and(|air| air * (radios as u32) < ms(1).mul_f64(taken)) {
            return;
        }
        // While a queue grows its frames seem cheap, and while it drains dear, so each frame counts the same.
        let [frames, bytes] = sample.totals();
        for (sum, new) in self.sums.iter_mut().zip([frames, bytes, air * taken / radios as f64]) {
            *sum = *sum * (1.0 - GAIN) + new;
        }
        self.shadow.waited_at = now;
        self.is_found |= self.evidence.0 >= (SAMPLES[0] * absent).min(SAMPLES[1]);
    }
}

/// Whether neighbours hear nodes that this one does not. Their frames would pass for copies. A jam only breaks links for moments.
fn has_hidden(now: Time, links: &Links) -> bool {
    let around = links.heard.iter().fold(NodeSet::EMPTY, |all, node| all | links.session(node).hears);
    let is_hidden = |node| links.last_heard(node).is_none_or(|at| at + HIDDEN_TIME < now);
    ((around & links.members) - links.heard).iter().any(is_hidden)
}
