//! Keeps the hops of a broadcast radio of the nominal rate from passing for a lower one.
//!
//! A frame that an access point or a mesh forwards takes its bytes' time at each hop, and its copies keep other frames apart. But
//! some neighbour is one hop away, and its frames keep to the radio's real rate. `journal/auto-start.md` has the runs.

use std::time::Duration;

use rille_types::Time;
use rille_wire::rate::Rate;

/// So many pairs of frames that keep to the nominal rate prove it, for this long.
const PROVING_PAIRS: u32 = 3;
const MEMORY: Duration = Duration::from_secs(10);
/// After a boot's first frame they are waited for this long.
const FIRST_WAIT: Duration = Duration::from_secs(2);
/// A radio that seems more than this many times slower is taken to be, however many nodes could forward.
const MOST_HOPS: usize = 6;

pub struct RateFloor {
    nominal: Rate,
    pairs: u32,
    /// Until when the radio is taken to have the nominal rate at least, once a frame has been heard.
    until: Option<Time>,
}

impl RateFloor {
    pub fn new(nominal: Rate) -> Self {
        Self { nominal, pairs: 0, until: None }
    }

    /// Notes a frame, and whether it and its sender's last have kept to the nominal rate. Returns whether that has just been proved.
    pub fn hear(&mut self, now: Time, has_kept: bool) -> bool {
        self.until.get_or_insert(now + FIRST_WAIT);
        self.pairs += u32::from(has_kept);
        let is_proved = self.pairs == PROVING_PAIRS;
        if is_proved {
            self.renew(now);
        }
        is_proved
    }

    /// Notes that this node or another has confirmed the nominal rate.
    pub fn renew(&mut self, now: Time) {
        (self.pairs, self.until) = (0, Some(now + MEMORY));
    }

    /// Whether hops among so many `nodes` may be why the radio has seemed to have a lower `rate`.
    pub fn explains(&self, now: Time, rate: Rate, nodes: usize) -> bool {
        self.until.is_some_and(|until| now < until) && rate.times(nodes.min(MOST_HOPS) as f64) > self.nominal
    }
}
