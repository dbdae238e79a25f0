//! Measures how frames are lost: how many, and whether in bursts.

use std::time::Duration;

use rille_types::{NodeId, Team};
use rille_wire::intervals::{Intervals, ms};

/// The share of lost frames covers about this many frames.
const SHARE_FRAMES: f64 = 100.0;
/// Without broadcast a boot takes long to hear so many, so its first guess counts as only this many. So it does on any
/// radio in the share by which writes are refused.
const FIRST_FRAMES: f64 = 15.0;
/// The chance that a burst goes on covers about this many frames, so that a radio which has stopped losing any is
/// soon trusted again. At a loss of 10% they give it to within 0.03.
const BURST_FRAMES: f64 = 2000.0;
/// Longer bursts are left out, since they may be outages.
const LONGEST_BURST: u8 = 4;

/// As a guess at whether a burst goes on, the share of lost frames counts as this many losses.
const SHARE_LOSSES: f64 = 2.0;
/// Below this share, a frugal node takes each loss to be on its own.
const RARE_SHARE: f64 = 0.02;
const MOST_RISK: f64 = 0.92;

/// At first a node allows for losses that persist this much. That caution counts as this many losses.
const PRIOR_PERSISTENCE: f64 = 0.7;
const PRIOR_LOSSES: f64 = 8.0;
/// It fades over this many frames: for the radio as a whole, and for one link.
const PRIOR_RADIO_FRAMES: f64 = 60.0;
const PRIOR_LINK_FRAMES: f64 = 15.0;
/// Where a round of beacons or a full frame takes longer, there is no air for so many tries, and less caution.
const PRIOR_ROUND: Duration = ms(16);
const PRIOR_FRAME: Duration = ms(3);

/// Counts only the time in which links are up.
pub struct Losses {
    /// What is assumed before any frame.
    guess: Tally,
    radio: Tally,
    links: Vec<Tally>,
    prior_persistence: f64,
    /// Whether each try costs so much that rare losses are better left to the radio's own retries.
    is_frugal: bool,
}

impl Losses {
    pub fn new(team: &Team, intervals: &Intervals) -> Self {
        // A radio repeats a frame that has one addressee.
        let (share, frames) = if intervals.broadcast { (0.1, SHARE_FRAMES) } else { (0.002, FIRST_FRAMES) };
        let radio = Tally {
            share,
            stray_share: share,
            frames,
            stray_frames: FIRST_FRAMES,
            shorter: 0.0,
            longer: 0.0,
            caution: 1.0,
        };
        let speed = PRIOR_ROUND
            .div_duration_f64(intervals.beacon_round)
            .min(PRIOR_FRAME.div_duration_f64(intervals.full_frame));
        let is_frugal = !intervals.broadcast && intervals.beacon_round > PRIOR_ROUND * 2;
        let prior_persistence = if is_frugal { 0.0 } else { PRIOR_PERSISTENCE * speed.min(1.0) };
        Self { guess: radio, radio, links: vec![radio; team.nodes.len()], prior_persistence, is_frugal }
    }

    /// Notes a frame of `node` that came after `missed` lost ones. `is_typical`: whether its link says anything of the others.
    pub fn note(&mut self, node: NodeId, missed: u8, is_typical: bool) {
        if is_typical {
            self.radio.note(missed, PRIOR_RADIO_FRAMES);
        }
        self.links[node.index()].note(missed, PRIOR_LINK_FRAMES);
    }

    /// Starts again on the link to `node`, whose frames have only seemed to be lost.
    pub fn forget(&mut self, node: NodeId) {
        self.links[node.index()] = self.guess;
    }

    /// Takes over what `other` knows of the link to `node`.
    pub fn adopt(&mut self, other: &Self, node: NodeId) {
        self.links[node.index()] = other.links[node.index()];
    }

    /// The share of `node`'s frames that are lost.
    pub fn share(&self, node: NodeId) -> f64 {
        self.links[node.index()].share
    }

    /// The same apart from outages, which one retransmission mends however long they were.
    pub fn stray_share(&self, node: NodeId) -> f64 {
        self.links[node.index()].stray_share
    }

    /// The share of all frames that are lost.
    pub fn radio_share(&self) -> f64 {
        self.radio.share
    }

    /// The chance that one more try fails, after one has, on any link.
    pub fn radio_risk(&self) -> f64 {
        if self.is_frugal && self.radio.share < RARE_SHARE {
            return self.radio.share;
        }
        let prior = self.radio.caution * PRIOR_LOSSES;
        let weight = prior + SHARE_LOSSES;
        let guess = (self.prior_persistence * prior + self.radio.share * SHARE_LOSSES) / weight;
        self.radio.persistence(guess, weight).min(MOST_RISK)
    }

    /// The same on the link to `node`.
    pub fn risk(&self, node: NodeId) -> f64 {
        let link = &self.links[node.index()];
        self.radio_risk().max(self.prior_persistence * link.caution).max(link.share).min(MOST_RISK)
    }
}

#[derive(Clone, Copy)]
struct Tally {
    share: f64,
    /// The same if each burst that may be an outage counts as one loss.
    stray_share: f64,
    /// How many frames each covers.
    frames: f64,
    stray_frames: f64,
    /// The recent bursts that were shorter than the longest, and those that were longer than one frame. If each loss
    /// is followed by another with one chance, their ratio is that chance.
    shorter: f64,
    longer: f64,
    /// How much of the first caution is left.
    caution: f64,
}

impl Tally {
    fn note(&mut self, missed: u8, prior_frames: f64) {
        self.caution -= self.caution / prior_frames;
        let add = |share: &mut f64, frames: &mut f64, lost: u8| {
            let kept = 1.0 - 1.0 / *frames;
            *frames = (*frames + 1.0 + f64::from(lost)).min(SHARE_FRAMES);
            *share = (1.0 - (1.0 - *share) * kept.powi(lost.into())) * kept;
        };
        add(&mut self.share, &mut self.frames, missed);
        add(&mut self.stray_share, &mut self.stray_frames, if missed > LONGEST_BURST { 1 } else { missed });
        let kept = 1.0 - 1.0 / BURST_FRAMES;
        self.shorter = self.shorter * kept + f64::from((1..LONGEST_BURST).contains(&missed));
        self.longer = self.longer * kept + f64::from((2..=LONGEST_BURST).contains(&missed));
    }

    /// The chance that a frame is lost when the one before it was. `guess` counts as `weight` losses.
    fn persistence(&self, guess: f64, weight: f64) -> f64 {
        (self.longer + guess * weight) / (self.shorter + weight)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const FRESH: Tally = Tally {
        share: 0.1,
        stray_share: 0.1,
        frames: SHARE_FRAMES,
        stray_frames: SHARE_FRAMES,
        shorter: 0.0,
        longer: 0.0,
        caution: 0.0,
    };

    #[test]
    fn the_chance_that_a_burst_goes_on_is_measured_between_outages_and_then_forgotten() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        for chance in [0.1, 0.5, 0.7] {
            let mut tally = FRESH;
            for frame in 0..10_000 {
                let burst = if rng.random_bool(0.2) {
                    1 + (0..).take_while(|_| rng.random_bool(chance)).count()
                } else {
                    0
                };
                tally.note(if frame % 20 == 0 { 40 } else { burst as u8 }, 1.0);
            }
            assert!((tally.persistence(0.0, SHARE_LOSSES) - chance).abs() < 0.07, "{chance}");
            (0..20_000).for_each(|_| tally.note(0, 1.0));
            assert!(tally.persistence(0.0, SHARE_LOSSES) < 0.01);
        }
    }
}
