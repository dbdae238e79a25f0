//! Measures the steady time that a frame is in flight, from the lags that neighbours tell each other.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time};
use rille_wire::{CLOCK_TICK_MICROS, Schedule};

use crate::plateau::LEAST_STEP;

const LAG_BITS: u32 = 24;
/// A longer latency, or one that is this far below zero, is taken for a mistake.
const MOST_LATENCY: i64 = 2_000_000;

/// Each report that is higher raises the latency by this fraction of the difference.
const RISE_DIVISOR: i64 = 32;

/// A step in a lag is told in this many frames.
const STEP_TELLINGS: u8 = 3;

#[derive(Default)]
pub struct Latency {
    /// Half of the least round trip to any neighbour, less the time of the frames' bytes at the nominal rate. That is
    /// negative on a radio that is faster. Too high a figure would have each node push the next one's clock ahead.
    latency: Option<i64>,
    /// The same before the way became long, if it has.
    short: Option<Duration>,
    /// When a frame last came, and the fewest microseconds that have lately lain between one's end and the bytes of the next.
    heard_at: Time,
    least_spacing: Option<i64>,
    /// Whether it is from a link that has had time for a frame that did not wait.
    is_settled: bool,
    /// What each node's last report gave.
    reported: BTreeMap<NodeId, i64>,
    lags: BTreeMap<NodeId, LinkLags>,
    /// The nodes that have yet to be told of a step in the lag of their frames.
    pub stepped: NodeSet,
}

/// The least lags between this node and one boot of another.
struct LinkLags {
    boot: BootId,
    /// Of its frames here, and what it has last told of this node's.
    here: i64,
    ticks: Option<u32>,
    /// How many more times it is told of a step.
    tellings: u8,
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

    /// Whether the broadcasts to and from any of `nodes` take as long as the nominal rate says.
    pub fn is_as_slow_as_nominal(&self, nodes: NodeSet) -> bool {
        nodes.iter().any(|node| self.reported.get(&node).is_some_and(|latency| *latency > 0))
    }

    /// Tells `node` the least lag of its frames here.
    pub fn lag_report(node: NodeId, lag: i64) -> Schedule {
        Schedule::Lag { node, ticks: lag.div_euclid(CLOCK_TICK_MICROS) as u32 & ((1 << LAG_BITS) - 1) }
    }

    /// The most that the radio itself takes for a frame, beside its bytes. A longer way adds nothing to that.
    pub fn of_radio(&self) -> Option<Duration> {
        self.short
    }

    /// Notes a frame whose bytes have taken `bytes_time`.
    pub fn hear_spacing(&mut self, arrived: Time, bytes_time: Duration) {
        let gap = arrived - std::mem::replace(&mut self.heard_at, arrived);
        let spacing = gap.as_micros() as i64 - bytes_time.as_micros() as i64;
        self.least_spacing =
            Some(self.least_spacing.map_or(spacing, |least| spacing.min(least + i64::from(least > 0))));
    }

    /// The same as [`of_radio`](Self::of_radio) by those spacings, unless frames have overlapped, as jitter makes them seem to.
    pub fn least_spacing(&self) -> Option<Duration> {
        self.least_spacing.filter(|micros| *micros > 0).map(|micros| Duration::from_micros(micros as u64))
    }

    /// How much longer than the steady time a frame to or from `node` takes, if its way is clearly longer.
    pub fn detour(&self, node: NodeId) -> Duration {
        let beyond = self.reported.get(&node).zip(self.latency).map_or(0, |(its, least)| its - least.max(0));
        Some(Duration::from_micros(beyond.max(0) as u64))
            .filter(|beyond| *beyond >= LEAST_STEP)
            .unwrap_or_default()
    }

    /// Notes the least `lag` of a node's frames, and any that its last has `told`. Returns its newest report, if either is news.
    pub fn note_lags(&mut self, from: NodeId, boot: BootId, lag: i64, told: Option<u32>) -> Option<u32> {
        let first = || LinkLags { boot, here: lag, ticks: None, tellings: 0 };
        let lags = self.lags.entry(from).or_insert_with(first);
        if lags.boot != boot {
            *lags = first();
        }
        let has_stepped =
            (lag - std::mem::replace(&mut lags.here, lag)).abs() >= LEAST_STEP.as_micros() as i64;
        if has_stepped {
            lags.tellings = STEP_TELLINGS;
            self.stepped.insert(from);
        }
        lags.ticks = told.or(lags.ticks);
        lags.ticks.filter(|_| has_stepped || told.is_some())
    }

    /// Notes that `node` has been told of a step.
    pub fn note_told(&mut self, node: NodeId) {
        let lags = self.lags.get_mut(&node).expect("its lag has stepped");
        lags.tellings = lags.tellings.saturating_sub(1);
        if lags.tellings == 0 {
            self.stepped.remove(node);
        }
    }

    /// Half of the round trip to a node that has reported `ticks`, and whose own frames have this least `lag` here. The clocks' offsets cancel in the sum.
    pub fn one_way(ticks: u32, lag: i64) -> i64 {
        let spare_bits = i64::BITS - LAG_BITS;
        let trip = (i64::from(ticks) + lag.div_euclid(CLOCK_TICK_MICROS)) << spare_bits >> spare_bits;
        trip * CLOCK_TICK_MICROS / 2
    }

    /// Takes such a report.
    pub fn take_lag(
        &mut self,
        (from, neighbours): (NodeId, NodeSet),
        ticks: u32,
        lag: i64,
        is_settled: bool,
        jitter: f64,
    ) {
        let (measured, before) = (Self::one_way(ticks, lag), self.latency.unwrap_or(MOST_LATENCY));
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
            self.short = self.measured().filter(|latency| *latency < LEAST_STEP / 2).or(self.short);
        }
    }
}
