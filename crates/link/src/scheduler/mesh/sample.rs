//! The last few dozen broadcasts, and what their times show of the air that each takes. Times here are in seconds.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;
use rille_wire::rate::FrameCost;

/// A sample lasts this long at least, and has this many frames, half of them from other nodes.
const LEAST_TIME: Duration = ms(210);
const LEAST_FRAMES: usize = 24;
/// It is judged anew each time that this part of it has been replaced.
pub const STEPS: u32 = 3;
/// The channel is full if some frame is on its way for this share of the time.
const FULL_SHARE: f64 = 0.7;
/// A frame is *early* if it has waited for the last, and follows that after less than this share of what it seems to take.
const EARLY_GAP: f64 = 0.4;
/// A flood's copies and new frames take turns by chance, so this share of frames is early. On a channel that is only slow
/// none is. Where jitter makes the waits, frames come in bunches, and most are.
const EARLY_SHARES: std::ops::Range<f64> = 0.08..0.45;
/// Jitter shows if one frame in so many follows the last sooner than this.
const STUCK_EVERY: usize = 16;
const LEAST_GAP: Duration = Duration::from_micros(100);
/// Waits are judged against those that a cost predicts once these add up to this much.
const LEAST_PREDICTED: f64 = 0.15;
/// Frames pass the copies that wait in other radios, but they wait for far more than this share of them.
const LEAST_WAITED: f64 = 0.07;

#[derive(Clone, Copy)]
pub struct Broadcast {
    /// When it arrived, or left if it is this node's.
    pub at: Time,
    pub bytes: usize,
    /// The share of its sender's frames that are lost.
    pub loss: f64,
    /// If it is another node's: how long it was on its way, and how much of that it waited.
    pub times: Option<(Duration, Duration)>,
    /// The air that unicast has taken since the last.
    pub unicast: Duration,
}

#[derive(Default)]
pub struct Sample {
    frames: VecDeque<Broadcast>,
    /// When it was last judged, and how many frames have come since.
    judged_at: Time,
    new: usize,
}

/// In multiples of the air that a sample's frames are taken to need.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    /// The most that they can have taken, unless they have left a queue.
    pub most: f64,
    /// What they did take, if they filled the channel as floods do.
    pub measured: Option<f64>,
    /// Whether they waited as long, but came in bunches.
    pub is_bunched: bool,
}

impl Sample {
    /// Returns whether it is to be judged.
    pub fn push(&mut self, frame: Broadcast) -> bool {
        self.frames.push_back(frame);
        while self.frames.len() > LEAST_FRAMES + 1 && frame.at >= self.frames[1].at + LEAST_TIME {
            self.frames.pop_front();
        }
        self.new += 1;
        let is_due = self.new * STEPS as usize >= LEAST_FRAMES
            && frame.at >= self.judged_at + LEAST_TIME / STEPS
            && self.frames.len() > LEAST_FRAMES
            && self.time() >= LEAST_TIME;
        if is_due {
            (self.judged_at, self.new) = (frame.at, 0);
        }
        is_due && self.heard().count() * 2 >= LEAST_FRAMES
    }

    fn time(&self) -> Duration {
        self.frames[self.frames.len() - 1].at - self.frames[0].at
    }

    fn heard(&self) -> impl DoubleEndedIterator<Item = (&Broadcast, Duration)> {
        self.frames.iter().filter_map(|frame| Some((frame, frame.times?.0)))
    }

    /// The least wait of its last few frames.
    pub fn queue(&self) -> Duration {
        self.least_wait(STEPS as usize + 1)
    }

    /// The same of twice as many.
    pub fn standing_queue(&self) -> Duration {
        self.least_wait(LEAST_FRAMES / STEPS as usize)
    }

    fn least_wait(&self, frames: usize) -> Duration {
        let waits = self.frames.iter().rev().filter_map(|frame| Some(frame.times?.1));
        waits.take(frames).min().unwrap_or_default()
    }

    /// Whether frames have come together, as no radio sends them.
    pub fn has_jitter(&self) -> bool {
        let pairs = self.heard().zip(self.heard().skip(1));
        pairs.filter(|((one, _), (next, _))| next.at - one.at < LEAST_GAP).count() * STUCK_EVERY
            >= self.frames.len()
    }

    /// The share of its time that unicast has taken.
    pub fn unicast_share(&self) -> f64 {
        self.frames.iter().skip(1).map(|frame| frame.unicast).sum::<Duration>().div_duration_f64(self.time())
    }

    /// How many frames were sent, and how many bytes.
    pub fn totals(&self) -> [f64; 2] {
        let add = |[frames, bytes]: [f64; 2], it: &Broadcast| {
            [frames + it.weight(), bytes + it.weight() * it.bytes as f64]
        };
        self.frames.iter().skip(1).fold([0.0; 2], add)
    }

    /// What its frames would take at this `cost`.
    pub fn air(&self, cost: FrameCost) -> f64 {
        self.frames.iter().skip(1).map(|frame| frame.air(cost)).sum()
    }

    /// The same without a mesh, where each frame that is lost takes as much.
    pub fn plain_air(&self, cost: FrameCost) -> f64 {
        self.frames.iter().skip(1).map(|it| cost.airtime(it.bytes).as_secs_f64() / (1.0 - it.loss)).sum()
    }

    /// What they have taken, against that.
    pub fn taken(&self, cost: FrameCost) -> Taken {
        // From the newest back: the channel was busy from when the first of all later frames was sent.
        let (mut busy, mut sent, mut gaps) = (0.0, Time::NEVER, Vec::new());
        for ((frame, transit), (before, _)) in self.heard().rev().zip(self.heard().rev().skip(1)) {
            sent = sent.min(frame.at - transit);
            let gap = (frame.at - before.at).as_secs_f64();
            busy += gap.min((frame.at - sent).as_secs_f64());
            gaps.push(if transit.as_secs_f64() > gap { gap / frame.air(cost) } else { f64::INFINITY });
        }
        let (time, air) = (self.time().as_secs_f64(), self.air(cost));
        let taken = (busy - time * self.unicast_share()) / air;
        let early = gaps.iter().filter(|gap| **gap < taken * EARLY_GAP).count() as f64 / gaps.len() as f64;
        let is_full = busy > time * FULL_SHARE;
        Taken {
            most: time / air,
            measured: (is_full && EARLY_SHARES.contains(&early)).then_some(taken),
            is_bunched: is_full && early >= EARLY_SHARES.end,
        }
    }

    /// Whether its frames came far sooner than they could if each took `cost`.
    pub fn refutes(&self, cost: FrameCost) -> bool {
        let (mut free_at, mut predicted, mut waited) = (Time::ZERO, Duration::ZERO, Duration::ZERO);
        for frame in &self.frames {
            let sent = frame.sent();
            if let Some((_, wait)) = frame.times.filter(|_| sent < free_at) {
                (predicted, waited) = (predicted + (free_at - sent), waited + wait);
            }
            // Each frame counts by itself, so that an error in the cost does not add up.
            free_at = free_at.max(sent + cost.airtime(frame.bytes));
        }
        predicted.as_secs_f64() > LEAST_PREDICTED && waited < predicted.mul_f64(LEAST_WAITED)
    }
}

impl Broadcast {
    pub fn sent(&self) -> Time {
        self.at - self.times.unwrap_or_default().0
    }

    /// For how many floods it stands. One that is lost has crossed half of the mesh on average.
    fn weight(&self) -> f64 {
        (1.0 - self.loss / 2.0).recip()
    }

    fn air(&self, cost: FrameCost) -> f64 {
        cost.airtime(self.bytes).as_secs_f64() * self.weight()
    }
}

#[cfg(test)]
mod tests {
    use rille_wire::rate::Rate;

    use super::*;

    /// A frame takes 1 ms.
    const ONCE: FrameCost = FrameCost { overhead: ms(1), rate: Rate::MOST };

    /// Frames that come at these gaps by turns, each after it has waited so long.
    fn sample(gaps: &[u64], wait: u64) -> Sample {
        let (mut sample, mut at) = (Sample::default(), Time::ZERO + ms(1000));
        for gap in gaps.iter().cycle().take(100) {
            at += ms(*gap);
            let times = Some((ms(wait + 1), ms(wait)));
            sample.push(Broadcast { at, bytes: 0, loss: 0.0, times, unicast: Duration::ZERO });
        }
        sample
    }

    #[test]
    fn only_a_full_channel_with_uneven_gaps_shows_a_flood() {
        let flood = sample(&[2, 9, 14, 7], 30).taken(ONCE);
        assert!(flood.measured.is_some_and(|copies| (7.5..8.5).contains(&copies)), "{flood:?}");
        let [slow, jittery, idle] = [sample(&[8], 30), sample(&[0, 1, 1, 30], 30), sample(&[2, 9, 14, 7], 0)];
        assert_eq!([&slow, &jittery, &idle].map(|it| it.taken(ONCE).measured), [None; 3]);
        assert!(jittery.taken(ONCE).is_bunched && !slow.taken(ONCE).is_bunched);
    }

    #[test]
    fn frames_that_do_not_wait_for_the_copies_refute_a_flood() {
        assert!(sample(&[8], 0).refutes(ONCE.times(30.0)));
        assert!(!sample(&[8], 10).refutes(ONCE.times(30.0)));
        assert!(!sample(&[8], 0).refutes(ONCE.times(7.0)));
    }
}
