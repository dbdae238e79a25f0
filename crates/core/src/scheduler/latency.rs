//! Measures the steady time that a frame is in flight, from the lags that neighbours tell each other.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, NodeSet};

use crate::link::plateau::LEAST_STEP;
use crate::wire::{CLOCK_TICK_MICROS, Schedule};

const LAG_BITS: u32 = 24;
/// A longer latency, or one that is this far below zero, is taken for a mistake.
const MOST_LATENCY: i64 = 2_000_000;

/// Each report that is higher raises the latency by this fraction of the difference.
const RISE_DIVISOR: i64 = 32;

#[derive(Default)]
pub struct Latency {
    /// Half of the least round trip to any neighbour, less the time of the frames' bytes at the nominal rate. That is
    /// negative on a radio that is faster. Too high a figure would have each node push the next one's clock ahead.
    latency: Option<i64>,
    /// Whether it is from a link that has had time for a frame that did not wait.
    is_settled: bool,
    /// What each node's last report gave.
    reported: BTreeMap<NodeId, i64>,
}

impl Latency {
    /// What a frame is sure to take beside the time of its bytes.
    pub fn least_micros(&self) -> i64 {
        self.latency.unwrap_or(0).min(if self.is_settled { MOST_LATENCY } else { 0 })
    }

    /// The steady time that a frame takes beside that of its bytes, once it has been measured.
    pub fn measured(&self) -> Option<Duration> {
        self.latency.map(|latency| Duration::from_micros(latency.max(0) as u64))
    }

    /// Tells `node` the least lag of its frames here.
    pub fn lag_report(node: NodeId, lag: i64) -> Schedule {
        Schedule::Lag { node, ticks: lag.div_euclid(CLOCK_TICK_MICROS) as u32 & ((1 << LAG_BITS) - 1) }
    }

    /// Takes the report of a node whose own frames have this least `lag` here. The clocks' offsets cancel in the sum.
    pub fn take_lag(
        &mut self,
        (from, neighbours): (NodeId, NodeSet),
        ticks: u32,
        lag: i64,
        is_settled: bool,
        jitter: f64,
    ) {
        let spare_bits = i64::BITS - LAG_BITS;
        let trip = (i64::from(ticks) + lag.div_euclid(CLOCK_TICK_MICROS)) << spare_bits >> spare_bits;
        let (measured, before) = (trip * CLOCK_TICK_MICROS / 2, self.latency.unwrap_or(MOST_LATENCY));
        if measured.abs() < MOST_LATENCY {
            let last = self.reported.insert(from, measured).unwrap_or(measured);
            let is_longer_way = is_settled && (measured - last) * 2 >= LEAST_STEP.as_micros() as i64;
            let nearest = neighbours.iter().filter_map(|node| self.reported.get(&node).copied()).min();
            let before = nearest.filter(|_| is_longer_way).unwrap_or(before);
            // A far neighbour says nothing of the near ones.
            let is_far =
                nearest.is_some_and(|nearest| (measured - nearest) * 2 >= LEAST_STEP.as_micros() as i64);
            // With jitter few frames are quick, and a report that is higher has only missed them.
            let rise = if is_settled && !is_far && jitter < 0.003 {
                (measured - before).max(0) / RISE_DIVISOR
            } else {
                0
            };
            (self.latency, self.is_settled) =
                (Some(measured.min(before + rise)), self.is_settled || is_settled);
        }
    }
}
