//! Works out how much air the frames that this node cannot hear are taking.
//!
//! The radio says nothing, so the signal is how long frames wait for the channel, which every listener can measure.
//! Hidden nodes, other groups and a rate below the nominal one all show as a longer wait. The answer to each is to
//! *stretch* every frame: to count it as longer than it is.
//!
//! Durations here are in seconds.

use super::slowdown::Slowdown;
use crate::tempo::Tempo;

/// The unit of waiting is a full frame, but no less than this: P6's limit does not shrink with the frames.
const LEAST_UNIT: f64 = 0.012;
/// On a slow radio the targets count in this unit, because P6's limit does not grow with the frames.
const LONGEST_TARGET_UNIT: f64 = 0.014;
/// Or in this share of a round of beacons, if that is longer. The frames out of turn of a large team would exceed a
/// lower target by themselves, and bulk would stop for good on a channel that is mostly idle.
const ROUND_SHARE: f64 = 0.08;

/// The mean wait that is aimed at, in units. Where turns do not order all senders the queue is less even, so its
/// mean must be shorter for the same worst case.
const TARGET_IN_EARSHOT: f64 = 2.4;
const TARGET_WITH_HIDDEN: f64 = 1.4;
const TARGET_UNICAST: f64 = 1.6;
/// Without broadcast a record's frames wait one after another. Where it takes more than this many the target shrinks in
/// proportion, down to this share. Beacons alone would exceed a lower one.
const TARGET_COPIES: f64 = 7.0;
const LEAST_COPIES_SCALE: f64 = 0.3;

/// As time-sensitive records grow from the first share of the air to the second, the target falls to a half. Their
/// writers then need many frames, and the radio gives each node one at a time.
const URGENT_SHARES: [f64; 2] = [0.1, 0.2];

/// A share of the recent past that is too small to matter.
const RARE: f64 = 0.01;

/// The mean wait covers about this many frames, and the usual wait this many seconds.
const MEAN_FRAMES: f64 = 6.0;
const USUAL_SECONDS: f64 = 4.0;
/// How long it takes to believe that there are hidden nodes, and that there are none.
const HIDDEN_SECONDS: [f64; 2] = [2.0, 5.0];

/// Slack plus this offset grows by this share a second for each target's worth of excess wait.
const SLACK_OFFSET: f64 = 0.3;
const SLACK_GAIN: f64 = 0.5;
const MOST_SLACK: f64 = 8.0;
/// Nodes out of hearing get this share of what their bids earn, even while there is no slack. Otherwise all the nodes
/// around a hub would take the whole channel as soon as the hub had nothing to send.
const DISTANT_SHARE: f64 = 0.6;
/// Groups that never hear each other share the air by their sizes. A group puts up with a wait of its target times
/// this power of its due over its share, within these bounds.
const FAIRNESS: f64 = 0.45;
const DUE_BOUNDS: [f64; 2] = [0.5, 2.5];
/// Its due is this much more than its share of the team, since the others may have nothing to send.
const DUE_MARGIN: f64 = 1.3;
/// The share of an excess wait that stretches frames at once. A stronger answer costs more air than it saves delay.
const DAMPING: f64 = 0.1;

/// Each bid moves this node's slack by this share towards its own. The first bids after a boot count for more.
const CONSENSUS: f64 = 0.05;
const FIRST_BIDS_DECAY: f64 = 0.8;
/// In a bid, slack plus this offset has this many steps for each doubling.
const WIRE_OFFSET: f64 = 0.1;
const WIRE_STEPS: f64 = 24.0;

/// A mean wait below this many frames, while there is bulk to send, means that the radio is faster than was guessed.
const IDLE_WAIT: f64 = 0.5;
/// The jitter of a busy computer is no sign of a queue.
const LEAST_IDLE_WAIT: f64 = 0.003;
const GUESS_GAIN: f64 = 0.3;

/// Frames are stretched by at least a slowdown that is above this, and by this margin.
const NOTABLE_SLOWDOWN: f64 = 1.2;
const SLOWDOWN_MARGIN: f64 = 1.08;

/// What the pacer knows of the senders around.
pub struct Surroundings {
    /// Whether any node here is waiting to send bulk. Otherwise a short wait says nothing.
    pub has_demand: bool,
    pub has_hidden: bool,
    /// The turns that nodes out of hearing should get by their bids, for each turn that is taken here.
    pub distant: f64,
    /// The teammates of whose bids nothing is known, for each node that is known to take turns.
    pub unknown: f64,
    /// The share of the team that is heard here, or heard of.
    pub known: f64,
    /// Without broadcast, the frames that a time-sensitive record may take to reach everybody.
    pub copies: f64,
}

pub struct Congestion {
    broadcast: bool,
    pub unit: f64,
    longest_target_unit: f64,
    idle_wait: f64,
    /// The wait of recent frames for the channel.
    pub wait: f64,
    usual_wait: f64,
    /// The share of the recent past with hidden nodes about.
    hidden: f64,
    /// The share of the air that time-sensitive records have lately taken.
    urgent: f64,
    /// How much air is left for each unheard teammate, and once more for a low rate, for each second that is used.
    slack: f64,
    /// The weight of the next bid, while this boot has little experience of its own.
    trust: f64,
    /// The real airtime of a frame over the guessed one, and what that would be if frames had no overhead.
    guess: f64,
    least_guess: f64,
    pub slowdown: Slowdown,
    pub stretch: f64,
}

impl Congestion {
    pub fn new(tempo: &Tempo, broadcast: bool) -> Self {
        let full_frame = tempo.full_frame.as_secs_f64();
        let round = if broadcast { tempo.beacon_round.as_secs_f64() } else { 0.0 };
        let slack = if broadcast { 0.5 } else { 3.0 };
        Self {
            broadcast,
            unit: full_frame.max(LEAST_UNIT),
            longest_target_unit: LONGEST_TARGET_UNIT.max(round * ROUND_SHARE),
            idle_wait: (full_frame * IDLE_WAIT).max(LEAST_IDLE_WAIT),
            wait: 0.0,
            usual_wait: full_frame,
            hidden: 0.0,
            urgent: 0.0,
            slack,
            trust: 1.0,
            guess: 1.0,
            least_guess: 1.0 - tempo.airtime(0).as_secs_f64() / full_frame,
            slowdown: Slowdown::new(full_frame),
            stretch: 1.0 + slack,
        }
    }

    pub fn note_wait(&mut self, wait: f64) {
        self.wait += (wait.min(1.0) - self.wait) / MEAN_FRAMES;
    }

    /// Notes that a listener saw a frame of this node's wait. Its queue may be longer than any that it can see.
    pub fn note_own_wait(&mut self, wait: f64) {
        self.wait = self.wait.max(wait.min(1.0) / 2.0);
    }

    pub fn note_urgent(&mut self, airtime: f64) {
        self.urgent = (self.urgent + airtime / USUAL_SECONDS).min(1.0);
    }

    /// How many times shorter than a unit the wait has been of late, or one.
    pub fn calm(&self) -> f64 {
        (self.unit / self.usual_wait.max(self.wait).max(1e-5)).max(1.0)
    }

    /// Whether silence may mean a jam that matters. With no hidden nodes and no time-sensitive traffic, it only
    /// means that the listeners have little to say.
    pub fn may_jam(&self) -> bool {
        self.hidden > RARE || self.urgent > RARE * RARE
    }

    /// The share of a full frame's guessed airtime that the radio has turned out not to need.
    pub fn overestimate(&self) -> f64 {
        1.0 - self.guess
    }

    pub fn slack_for_bid(&self) -> u8 {
        ((self.slack / WIRE_OFFSET + 1.0).log2() * WIRE_STEPS).round() as u8
    }

    pub fn hear_slack(&mut self, slack: u8) {
        let theirs = WIRE_OFFSET * (f64::from(slack) / WIRE_STEPS).exp2();
        let mine = self.slack + WIRE_OFFSET;
        self.trust *= FIRST_BIDS_DECAY;
        self.slack = (mine * (theirs / mine).powf(self.trust.max(CONSENSUS)) - WIRE_OFFSET).min(MOST_SLACK);
    }

    /// Updates the stretch, `elapsed` after the last call.
    pub fn steer(&mut self, elapsed: f64, around: &Surroundings) {
        self.usual_wait += (self.wait - self.usual_wait) * elapsed / USUAL_SECONDS;
        self.urgent -= self.urgent * elapsed / USUAL_SECONDS;
        self.hidden += match around.has_hidden {
            true => (1.0 - self.hidden) * elapsed / HIDDEN_SECONDS[0],
            false => -self.hidden * elapsed / HIDDEN_SECONDS[1],
        };
        let load = self.wait / self.target(around);
        if around.has_demand || load > 1.0 {
            let excess = load.min(4.0) - 1.0;
            let slack = (self.slack + SLACK_OFFSET) * (elapsed * SLACK_GAIN * excess).exp() - SLACK_OFFSET;
            self.slack = slack.clamp(0.0, MOST_SLACK);
            let busy = (self.wait / self.idle_wait - 1.0).min(2.0);
            self.guess = (self.guess + elapsed * GUESS_GAIN * busy).clamp(self.least_guess, 1.0);
        }
        let others = (1.0 + around.distant) * (1.0 + around.unknown);
        let stretch =
            (1.0 + DISTANT_SHARE * around.distant + self.slack * others) * (1.0 + DAMPING * (load - 1.0));
        self.stretch = stretch.max(1.0) * self.guess;
        // A pause empties the queue, and the short waits after it must not bring more bulk than a slow channel takes.
        let slowdown = self.slowdown.factor();
        if slowdown > NOTABLE_SLOWDOWN {
            self.stretch = self.stretch.max(slowdown * SLOWDOWN_MARGIN);
        }
    }

    fn target(&self, around: &Surroundings) -> f64 {
        // Absent teammates may be another group, and much slack means a low rate. Turns cannot even those out either.
        let uneven = if around.unknown > 0.0 { 1.0 } else { self.hidden.max(self.slack.min(1.0)) };
        let units = match self.broadcast {
            true => TARGET_IN_EARSHOT + (TARGET_WITH_HIDDEN - TARGET_IN_EARSHOT) * uneven,
            false => TARGET_UNICAST * (TARGET_COPIES / around.copies).clamp(LEAST_COPIES_SCALE, 1.0),
        };
        let [light, heavy] = URGENT_SHARES;
        let pressure = ((self.urgent - light) / (heavy - light)).clamp(0.0, 1.0);
        units * self.tolerance(around) * (1.0 - pressure / 2.0) * self.unit.min(self.longest_target_unit)
    }

    /// How much longer a wait this group puts up with, because it has less than its due.
    ///
    /// A group that has the channel times its frames well, and sees a shorter wait than one that cuts in. With one
    /// target for both, the first would end up with all of the air.
    fn tolerance(&self, around: &Surroundings) -> f64 {
        if around.unknown == 0.0 {
            return 1.0;
        }
        let share = self.slowdown.factor().max(1.0) / (1.0 + self.slack * (1.0 + around.unknown));
        (DUE_MARGIN * around.known / share).clamp(DUE_BOUNDS[0], DUE_BOUNDS[1]).powf(FAIRNESS)
    }
}
