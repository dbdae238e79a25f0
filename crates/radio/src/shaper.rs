//! A token bucket between one node and the channel, as `tc tbf` is: a slow bridge, or a tariff's limit.

use std::time::Duration;

use rille_types::{NodeSet, Time};

/// An entry of a scenario's `radio.shapers`. Each node that it names has a bucket of its own for each direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shaper {
    /// The nodes whose arriving frames it holds to the rate.
    pub to: NodeSet,
    /// Those whose leaving frames it does.
    pub from: NodeSet,
    /// Above zero.
    pub rate_bps: u64,
    /// What passes at once after a rest. With none, each frame takes its bytes' time.
    pub burst_bytes: usize,
    /// A frame that would wait behind more than this is dropped.
    pub queue_bytes: usize,
}

#[derive(Clone)]
pub(crate) struct Bucket {
    shaper: Shaper,
    /// When it will be full again.
    full_at: Time,
}

impl Bucket {
    pub fn new(shaper: Shaper) -> Self {
        Self { shaper, full_at: Time::ZERO }
    }

    /// When a packet that comes `now` has passed, unless it is dropped. Packets come in order of time.
    pub fn pass(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let Shaper { rate_bps, burst_bytes, queue_bytes, .. } = self.shaper;
        let time = |bytes: usize| Duration::from_micros(bytes as u64 * 8_000_000 / rate_bps);
        if self.full_at - now > time(burst_bytes + queue_bytes) {
            return None;
        }
        self.full_at = self.full_at.max(now) + time(bytes);
        Some((self.full_at - time(burst_bytes)).max(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_passes_at_once_and_the_rest_at_the_rate_until_the_queue_is_full() {
        let (to, from) = (NodeSet::EMPTY, NodeSet::EMPTY);
        let mut bucket = Bucket::new(Shaper { to, from, rate_bps: 8000, burst_bytes: 200, queue_bytes: 100 });
        let mut pass = |millis: u64| bucket.pass(Time(millis * 1000), 100).map(|at| at.0 / 1000);
        let passed = [0, 0, 0, 0, 0, 1000, 1000, 1000].map(&mut pass);
        assert_eq!(
            passed,
            [Some(0), Some(0), Some(100), Some(200), None, Some(1000), Some(1000), Some(1100)]
        );
    }
}
