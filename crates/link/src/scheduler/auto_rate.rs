//! Finds the rate to go by on a radio whose `rate_bps` is `"auto"`.
//!
//! A radio that proves slower than the nominal rate, or a broadcast radio that proves about as fast, is treated as if the measured one had been declared: frames, slots,
//! beacons and the admission of time-sensitive records all follow it. Neighbours on a broadcast radio need the same slots, so
//! they tell each other their [`Findings`]. On other radios each node goes by its own,
//! unless one of its links is far faster.
//!
//! A team's only broadcast radio begins at the nominal rate, and leaves it only on evidence: the [`RateFloor`] says what is none.
//! Until the first, it is on [`Trial`]. One of several begins at [`Rate::MOST`], or it would get no bulk to be measured by.
//!
//! Invariant: a finding is no higher than the nominal rate, or is [`Rate::MOST`], which leaves each link to its gauge.

use std::cmp::Ordering;
use std::time::Duration;

use rille_types::{NodeId, PerNode, Time};
use rille_wire::intervals::Intervals;
use rille_wire::rate::Rate;
use rille_wire::{Draft, Item, Schedule};

use super::Heard;
use super::byte_time::{ByteTime, TimedFrame};
use super::ceiling::RateCeiling;
use super::findings::{Finding, Findings};
use super::floor::RateFloor;
use super::latency::Latency;
use super::trial::Trial;
use crate::Links;

/// Frames of one length show no rate. So one in this many is cut by half: on trial, and at a rate that is lowered or only assumed.
const CUT_EVERY: [u8; 2] = [2, 12];
/// A finding is rounded down to a step, unless it is this near the nominal rate.
const NOMINAL_SHARE: f64 = 0.97;
/// Once a radio has proved faster, it is not taken for one of the nominal rate for this long. An access point, or a mesh that routes,
/// is that slow on some ways and not on others.
const FASTER_MEMORY: Duration = Duration::from_secs(600);
/// For as long it is swift, once it has been measured at this multiple.
const SWIFT_FACTOR: f64 = 2.5;
/// A link counts as faster than the finding for this long after a frame has shown that.
const FAST_MEMORY: Duration = Duration::from_secs(10);
/// So does one whose samples say so by this lead.
const FAST_LEAD: u8 = 8;
/// A gauge says so from this multiple on. On a slow link it runs high, since even the quickest frame takes long there.
const FAST_GAUGE: f64 = 10.0;
/// A broadcast radio is faster if a frame takes this much less than its bytes would at the nominal rate. No jitter can feign that.
const FAST_MICROS: i64 = 1000;
/// Frames that have waited this long were held up together, as for a paused node. That they come close together shows no higher rate.
const HELD_TIME: Duration = Duration::from_millis(100);
/// For this long after a change of the rate, a neighbour may tell lags that are reckoned by the last.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// After a rise to the nominal rate, any further one shows within this time.
const RISING_TIME: Duration = Duration::from_secs(5);

pub struct AutoRate {
    nominal: Rate,
    broadcast: bool,
    is_dedicated: bool,
    byte_time: ByteTime,
    /// The frames that wait to be compared: each node's last, and the last that had queued behind another.
    last: Vec<Option<TimedFrame>>,
    queued: Option<TimedFrame>,
    /// When the first frame came, the last, and each node's last.
    began_at: Time,
    heard_at: Time,
    arrivals: PerNode<Time>,
    /// Until when a link is known to be over twice as fast as the finding.
    fast_until: Time,
    /// Until when the radio is known to be faster than the nominal rate on some way.
    faster_until: Time,
    /// Until when a rise may have further steps.
    rising_until: Time,
    /// Until when it [is swift](Self::is_swift).
    swift_until: Time,
    /// Until when frames may have been held up together with one that has waited long.
    held_until: Time,
    floor: RateFloor,
    ceiling: RateCeiling,
    /// For each node, by how many its samples that outrun the finding lead the others.
    leads: Vec<u8>,
    findings: Findings,
    /// From when all neighbours will go by this node's.
    settled_at: Time,
    pub trial: Trial,
}

impl AutoRate {
    pub fn new(size: usize, links: &Links) -> Self {
        let (intervals, is_only) = (&links.intervals, links.schema.team.radios().count() == 1);
        Self {
            nominal: intervals.base_rate,
            broadcast: intervals.broadcast,
            is_dedicated: intervals.is_dedicated,
            byte_time: ByteTime::default(),
            last: vec![None; size],
            began_at: Time::ZERO,
            heard_at: Time::ZERO,
            arrivals: PerNode::filled(Time::ZERO),
            fast_until: Time::ZERO,
            faster_until: Time::ZERO,
            rising_until: Time::ZERO,
            swift_until: Time::ZERO,
            held_until: Time::ZERO,
            floor: RateFloor::new(intervals.base_rate),
            ceiling: RateCeiling::new(size),
            queued: None,
            leads: vec![0; size],
            findings: Findings::new(
                size,
                if intervals.broadcast && is_only { intervals.base_rate } else { Rate::MOST },
            ),
            settled_at: Time::ZERO,
            trial: Trial::new(intervals.base_rate, intervals.broadcast),
        }
    }

    pub fn check_invariants(&self) {
        assert!(
            (Rate::LEAST..=self.nominal).contains(&self.rate()) || self.rate() == Rate::MOST,
            "{:?}",
            self.rate()
        );
    }

    fn rate(&self) -> Rate {
        self.findings.own().rate
    }

    /// The highest rate that a link is to be used at.
    pub fn top_rate(&self) -> Rate {
        if self.heard_at < self.fast_until { Rate::MOST } else { self.rate() }
    }

    /// Whether `node` goes by the same rate.
    pub fn is_shared_with(&self, node: NodeId) -> bool {
        self.findings.is_shared_with(node)
    }

    /// Whether the radio may be faster than the rate that it has just risen to.
    pub fn is_rising(&self) -> bool {
        self.heard_at < self.rising_until && self.rate() < Rate::MOST
    }

    /// Whether single frames have lately been measured at several times the nominal rate. Jitter or a hub seldom lets samples agree on that.
    pub fn is_swift(&self) -> bool {
        self.heard_at < self.swift_until
    }

    /// The rate that measurements are held against.
    fn assumed(&self) -> Rate {
        if self.rate() == Rate::MOST { self.nominal } else { self.rate() }
    }

    /// What a finding of this step stands for.
    fn rate_of(&self, step: u8) -> Rate {
        match step.cmp(&self.nominal.step()) {
            Ordering::Less => Rate::of_step(step),
            // A gauge runs high on so slow a broadcast radio, which would stretch the slots.
            Ordering::Equal if self.broadcast => self.nominal,
            _ => Rate::MOST,
        }
    }

    /// The step that tells of a measured `rate`.
    fn step_for(&self, rate: Rate) -> u8 {
        match rate.over(self.nominal) {
            share if share < NOMINAL_SHARE => rate.step().saturating_sub(1),
            share if share <= NOMINAL_SHARE.recip() && self.heard_at >= self.faster_until => {
                self.nominal.step()
            }
            _ => Rate::MOST.step(),
        }
    }

    /// Notes a fresh frame, which took `wait` longer than its sender's quickest. `slowdown`: what the measure for
    /// declared rates shows, which copes better with jitter. It needs a rate that is fixed.
    pub fn hear(&mut self, links: &Links, heard: &Heard, wait: Duration, slowdown: f64, flight: &Latency) {
        let gap = self.note_arrival(heard);
        if wait > HELD_TIME {
            self.held_until = heard.arrived + HELD_TIME;
        }
        let slowed =
            (self.rate() < self.nominal && links.intervals.top_rate == self.rate() && slowdown > 1.0)
                .then(|| self.rate().times(slowdown.recip()));
        if let Some(rate) = self.measure(links, heard, gap, wait).or(slowed)
            && !(self.broadcast && rate > self.assumed() && heard.arrived < self.held_until)
        {
            if rate > self.nominal.times(SWIFT_FACTOR) {
                self.swift_until = heard.arrived + FASTER_MEMORY;
            }
            self.take_measure(links, rate);
        }
        for item in heard.items {
            match *item {
                Item::Schedule(Schedule::Rate { number, step, is_upheld }) => {
                    self.hear_finding(
                        links,
                        heard.from,
                        Finding { number, rate: self.rate_of(step) },
                        is_upheld,
                    );
                }
                Item::Schedule(Schedule::Lag { node, ticks }) if node == links.me => {
                    self.take_way(links, Latency::one_way(ticks, links.least_lag(heard.from)), flight);
                }
                Item::Mix(_) => self.trial.note_bulk(),
                _ => {}
            }
        }
    }

    /// Makes a finding of a `rate` that this node has measured, if that is news.
    fn take_measure(&mut self, links: &Links, mut rate: Rate) {
        if self.broadcast && self.rate() < self.nominal {
            if rate > self.rate() && self.findings.is_upheld(self.heard_at, links) {
                return;
            }
            // A rise is measured roughly, and one beyond the nominal rate is not taken back for minutes.
            rate = rate.min(self.nominal);
        } else if self.broadcast
            && self.rate() == self.nominal
            && self.step_for(rate) < self.nominal.step()
            && self.floor.explains(self.heard_at, rate, links.neighbours.len() + 1)
        {
            return;
        }
        self.trial.end();
        // A faster way that this node remembers may have been elsewhere.
        if self.findings.is_in_doubt(links) {
            self.faster_until = Time::ZERO;
        }
        let found = self.rate_of(self.step_for(rate));
        if rate != self.rate() && found != self.rate() || self.broadcast && self.findings.is_in_doubt(links) {
            let rate = if rate == self.rate() && rate < self.nominal { rate } else { found };
            self.go_by(self.findings.next(links, rate), Some(self.heard_at));
        } else {
            self.findings.confirm(self.heard_at);
        }
    }

    /// Takes the `micros` that the quickest frames to and from a neighbour take beside their bytes' time at the present rate.
    fn take_way(&mut self, links: &Links, micros: i64, flight: &Latency) {
        let frame = links.intervals.full_frame.as_micros() as i64;
        // More than a whole frame's time cannot be missing, unless a clock has stood still.
        let is_sound = micros > -frame && self.heard_at >= self.settled_at;
        if !self.broadcast || !is_sound || self.rate() != links.intervals.top_rate {
            return;
        }
        if self.rate() == self.nominal {
            self.trial.hear_way(Duration::from_micros(micros.max(0) as u64));
            if micros < -FAST_MICROS {
                self.take_measure(links, Rate::MOST);
            }
        } else if self.rate() < self.nominal && !flight.is_as_slow_as_nominal(links.neighbours) {
            // Pipes may have left no large broadcasts to time. What was missing of the last shows the least that the rate has risen to.
            // Up to the nominal rate, an access point would see as much of its own stations without any rise.
            let least = self.rate().times(frame as f64 / (frame + micros) as f64);
            if least > self.nominal {
                self.take_measure(links, least);
            }
        }
    }

    fn measure(&mut self, links: &Links, heard: &Heard, gap: Duration, wait: Duration) -> Option<Rate> {
        let Heard { from, arrived, bytes, .. } = *heard;
        let assumed = self.assumed();
        let transit = wait + links.intervals.top_rate.packet_time(bytes);
        let time = links.least_lag(from) as f64 / 1e6 + transit.as_secs_f64();
        let frame = TimedFrame { arrived, bytes, time, wait };
        self.ceiling.hear(from, frame, &links.intervals);
        let has_kept = self.last[from.index()].is_some_and(|before| frame.keeps_to(before, self.nominal));
        if self.broadcast && self.floor.hear(arrived, has_kept && self.rate() == self.nominal) {
            self.trial.end();
        }
        if !self.broadcast && self.rate() < self.nominal && self.shows_fast_link(links, heard, frame, gap) {
            self.fast_until = arrived + FAST_MEMORY;
        }
        // Jitter brings frames together, so that their gaps would make a busy radio of the nominal rate seem faster.
        let is_as_nominal = self.rate() == self.nominal && self.trial.bulk_rate().is_none();
        let (before, frame) = match self.broadcast && transit > gap && !is_as_nominal {
            // Its wait for the frame before it is left out.
            true => (&mut self.queued, TimedFrame { time: gap.as_secs_f64(), ..frame }),
            false => (&mut self.last[from.index()], frame),
        };
        let spaced = self.byte_time.note_spacing(gap, bytes, transit > gap, assumed);
        // At a lower rate, frames that have queued are timed by their gaps, which have no bias.
        let is_capped = assumed == self.nominal && self.ceiling.holds();
        spaced.or_else(|| self.byte_time.compare(before, frame, assumed, is_capped))
    }

    /// Whether the link of a frame is far faster than the finding: by its samples, by its spacing, or by the gauge at either end.
    fn shows_fast_link(&mut self, links: &Links, heard: &Heard, frame: TimedFrame, gap: Duration) -> bool {
        let (rate, lead) = (self.rate(), &mut self.leads[heard.from.index()]);
        if let Some(outruns) = self.last[heard.from.index()].and_then(|before| frame.outruns(before, rate)) {
            *lead = if outruns { FAST_LEAD.min(*lead + 1) } else { lead.saturating_sub(1) };
        }
        let told = heard.items.iter().filter_map(|item| match *item {
            Item::Schedule(Schedule::Speed { step, .. }) => Some(Rate::of_step(step)),
            _ => None,
        });
        *lead == FAST_LEAD
            || heard.bytes > links.intervals.frame_bytes / 2 && gap * 2 < rate.packet_time(heard.bytes)
            || told.fold(heard.rate, Ord::max) > rate.times(FAST_GAUGE).max(self.nominal)
    }

    /// Whether this boot has listened for long enough to set its own rate against another.
    fn has_evidence(&self) -> bool {
        self.trial.bulk_rate().is_none() && self.heard_at > self.began_at + SETTLING_TIME
    }

    fn hear_finding(&mut self, links: &Links, from: NodeId, finding: Finding, is_upheld: bool) {
        if self.findings.hear(links, from, (finding, is_upheld), self.has_evidence()) {
            // Its finder knows of no faster way, so this node's was elsewhere.
            if [self.rate(), finding.rate] == [Rate::MOST, self.nominal] {
                self.faster_until = Time::ZERO;
            }
            self.go_by(finding, None);
        }
    }

    fn go_by(&mut self, finding: Finding, measured_at: Option<Time>) {
        if finding.rate != self.rate() {
            self.settled_at = self.heard_at + SETTLING_TIME;
            self.byte_time.forget();
            self.ceiling = RateCeiling::new(self.last.len());
        }
        if self.rate() < finding.rate && finding.rate == self.nominal {
            self.rising_until = self.heard_at + RISING_TIME;
        }
        // A rise may be a mistake, which must not stand for so long.
        if [finding.rate, self.rate()] == [self.nominal; 2] {
            self.floor.renew(self.heard_at);
        }
        if finding.rate == Rate::MOST {
            self.faster_until = self.heard_at + FASTER_MEMORY;
        }
        self.findings.set(finding, measured_at);
        self.trial.end();
    }

    /// Notes a frame of a boot that has no session yet.
    pub fn hear_stranger(&mut self, heard: &Heard) {
        self.findings.tell();
        self.note_arrival(heard);
    }

    /// Returns the time since the last frame that has shared its air.
    fn note_arrival(&mut self, heard: &Heard) -> Duration {
        if self.heard_at == Time::ZERO {
            self.began_at = heard.arrived;
        }
        let since_any = heard.arrived - std::mem::replace(&mut self.heard_at, heard.arrived);
        let since_own = heard.arrived - std::mem::replace(&mut self.arrivals[heard.from], heard.arrived);
        self.trial.hear(heard.bytes, since_any);
        if self.is_dedicated { since_own } else { since_any }
    }

    /// Adds the finding to the frame of this `count`, if that is due.
    pub fn fill(&mut self, now: Time, count: u8, draft: &mut Draft) {
        if self.broadcast {
            self.findings.fill(now, count, draft);
        }
    }

    /// The size up to which bulk fills the frame of this `count`.
    pub fn most_bytes(&self, intervals: &Intervals, count: u8) -> usize {
        let (bytes, every) = match self.trial.bulk_rate() {
            Some(rate) => (intervals.frame_bytes_at(rate), CUT_EVERY[0]),
            None if self.rate() < self.nominal
                || self.rate() == self.nominal && self.findings.own().number == 0 =>
            {
                (intervals.frame_bytes, CUT_EVERY[1])
            }
            None => return usize::MAX,
        };
        if count.is_multiple_of(every) { bytes / 2 } else { bytes }
    }
}
