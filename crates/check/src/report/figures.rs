//! The parts of a report, each worked out from its sums.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::figures::{AirTally, ClaimTally, Delays, TypeTally, UrgentTally, Usage, ratio, rounded, share};

/// Delays in milliseconds. `None` is infinite, or means that there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<f64>,
    /// 19 in 20 took at most this.
    pub p95: Option<f64>,
    /// 99 in 100 did.
    pub p99: Option<f64>,
    /// 999 in 1,000 did.
    pub p999: Option<f64>,
    /// The longest.
    pub max: Option<f64>,
    /// How many delays there were.
    pub count: u64,
}

impl Percentiles {
    fn of(delays: &Delays) -> Self {
        let [p50, p95, p99, p999, max] = [500, 950, 990, 999, 1000].map(|rank| delays.percentile(rank));
        Self { p50, p95, p99, p999, max, count: delays.count() }
    }
}

/// One team of a report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TeamFigures {
    /// Its run's seed.
    pub seed: u64,
    /// Its size.
    pub nodes: usize,
    /// Its violations.
    pub violation_count: u64,
    /// See [`Report::picture_share`](crate::Report::picture_share).
    pub picture_share: f64,
    /// Its share at the end of the duration.
    pub delivered_share: f64,
    /// That of its worst receiver.
    pub worst_node_share: f64,
    /// That of its worst origin and receiver.
    pub worst_pair_share: f64,
    /// Payload bytes that it wrote to shared types.
    pub written_bytes: u64,
    /// The scenario's duration.
    pub duration_s: f64,
    /// The seconds that it needed to settle.
    pub settle_s: f64,
}

/// One key or mission-critical type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TypeFigures {
    /// Its share at the end of the duration.
    pub delivered_share: f64,
    /// The payload bytes that were owed then, once for each teammate.
    pub owed_bytes: u64,
    /// From the call to write until a teammate's application has the record, or a newer version.
    pub delay_ms: Percentiles,
    /// See [`Report::picture_age_s`](crate::Report::picture_age_s).
    pub age_s: Option<f64>,
}

impl TypeFigures {
    pub(super) fn of(tally: &TypeTally) -> Self {
        let (given, owed) = tally.totals();
        Self {
            delivered_share: share(given, owed),
            owed_bytes: owed,
            delay_ms: Percentiles::of(&tally.delays),
            age_s: tally.ages.mean_s(),
        }
    }
}

/// What coding has made of one type's records, as the nodes count it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeBytes {
    /// Their payloads.
    pub written: u64,
    /// One copy of each as it is sent.
    pub sent: u64,
}

impl TypeBytes {
    pub(crate) fn add(&mut self, more: Self) {
        *self = Self { written: self.written + more.written, sent: self.sent + more.sent };
    }

    /// Replaces these totals. Returns by how much they have risen.
    pub fn rise_to(&mut self, totals: Self) -> Self {
        let before = std::mem::replace(self, totals);
        Self {
            written: totals.written.saturating_sub(before.written),
            sent: totals.sent.saturating_sub(before.sent),
        }
    }
}

/// Time-sensitive records, once for each node that was the writer's neighbour for the next 500 ms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UrgentFigures {
    /// How many there were.
    pub count: u64,
    /// How many did not arrive in that time, nor a newer `latest` value.
    pub late: u64,
    /// The share where that very record arrived.
    pub received_share: f64,
    /// From the call to write until the neighbour's application has it.
    pub delay_ms: Percentiles,
    /// The same for teammates that only relays joined to the writer for the next 2 s.
    pub relayed_delay_ms: Percentiles,
    /// From the call to write until its receipt, once for each record.
    #[serde(default)]
    pub write_ms: Percentiles,
}

impl UrgentFigures {
    pub(super) fn of(tally: &UrgentTally) -> Self {
        Self {
            count: tally.direct.count(),
            late: tally.late,
            received_share: share(tally.received, tally.direct.count()),
            delay_ms: Percentiles::of(&tally.direct),
            relayed_delay_ms: Percentiles::of(&tally.relayed),
            write_ms: Percentiles::of(&tally.writes),
        }
    }
}

/// Calls to claim a task.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClaimFigures {
    /// Those that were granted.
    pub granted: u64,
    /// Those that got another answer.
    pub refused: u64,
    /// Those still open at the end of the run.
    pub pending: u64,
    /// Those that a power cut ended, and that were not made again.
    pub cut_off: u64,
    /// From the call until the answer.
    pub delay_ms: Percentiles,
    /// The same for claims whose node was in a connected majority for the next 5 s.
    pub connected_delay_ms: Percentiles,
}

impl ClaimFigures {
    pub(super) fn of(tally: &ClaimTally) -> Self {
        let ClaimTally { granted, refused, pending, cut_off, .. } = *tally;
        let (delay_ms, connected_delay_ms) =
            (Percentiles::of(&tally.delays), Percentiles::of(&tally.connected));
        Self { granted, refused, pending, cut_off, delay_ms, connected_delay_ms }
    }
}

/// The channel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AirFigures {
    /// The share of the usable time that it was busy.
    pub busy_share: f64,
    /// The share of `bytes` that were acknowledgements, summaries and beacons.
    pub control_share: f64,
    /// All IP bytes sent, while settling too.
    pub bytes: u64,
    /// That, for each payload byte written to shared types.
    pub amplification: f64,
    /// All frames sent.
    pub frames: u64,
    /// Of the pairs of a frame and a listener, the share that another frame destroyed.
    #[serde(default)]
    pub collided_share: f64,
    /// Frames that a full queue dropped.
    pub queue_drops: u64,
    /// The seconds of the duration in which any link was usable.
    pub usable_s: f64,
    /// What that time was spent on, as shares of it.
    pub account: Airtime,
}

impl AirFigures {
    pub(super) fn of(tally: &AirTally, written_bytes: u64) -> Self {
        let of_usable = |seconds| rounded(ratio(seconds, tally.usable_s, 0.0), 5);
        Self {
            busy_share: of_usable(tally.seconds.busy()).min(1.0),
            control_share: rounded(ratio(tally.control_bytes, tally.bytes as f64, 0.0), 5),
            bytes: tally.bytes,
            amplification: rounded(ratio(tally.bytes as f64, written_bytes as f64, 0.0), 4),
            frames: tally.frames,
            collided_share: rounded(ratio(tally.collisions as f64, tally.receptions as f64, 0.0), 5),
            queue_drops: tally.queue_drops,
            usable_s: rounded(tally.usable_s, 3),
            account: tally.seconds.zip(&tally.seconds, |seconds, _| of_usable(seconds)),
        }
    }
}

/// How many of the teams that settled had disk faults outside the conditions under which the newest `latest` value
/// is promised to win.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestFigures {
    /// Those teams.
    pub outside_conditions: u64,
    /// Those of them that ended with some key on an older value.
    pub ended_on_older: u64,
}

impl LatestFigures {
    /// Adds the counts of other teams.
    pub fn merge(&mut self, other: Self) {
        self.outside_conditions += other.outside_conditions;
        self.ended_on_older += other.ended_on_older;
    }
}

/// The uses of the channel's time. A frame's bulk bytes are divided equally among its listeners. Frames that overlap
/// each count, so with carrier sense the parts can add up to more than the whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Airtime {
    /// Bulk bytes that were new to a listener.
    pub useful: f64,
    /// Bulk bytes that a listener had.
    pub duplicate: f64,
    /// Bulk bytes in a mix that a listener could not undo.
    pub undecodable: f64,
    /// Bulk bytes that a listener lost to noise, or that had none.
    pub lost: f64,
    /// Bulk bytes that a listener missed because of another frame.
    #[serde(default)]
    pub collided: f64,
    /// IP, UDP and Rille headers.
    pub headers: f64,
    /// The radio's fixed cost for each frame.
    pub frame_overhead: f64,
    /// Time-sensitive records.
    pub urgent: f64,
    /// Acknowledgements, summaries and beacons.
    pub feedback: f64,
    /// Nothing.
    pub idle: f64,
}

impl Airtime {
    /// Each use, with its name in words.
    pub fn parts(&self) -> [(&'static str, f64); 10] {
        [
            ("useful", self.useful),
            ("duplicate", self.duplicate),
            ("undecodable", self.undecodable),
            ("lost", self.lost),
            ("collided", self.collided),
            ("headers", self.headers),
            ("frame overhead", self.frame_overhead),
            ("urgent", self.urgent),
            ("feedback", self.feedback),
            ("idle", self.idle),
        ]
    }

    pub(crate) fn busy(&self) -> f64 {
        self.parts().iter().map(|(_, part)| part).sum::<f64>() - self.idle
    }

    pub(crate) fn zip(&self, other: &Self, join: impl Fn(f64, f64) -> f64) -> Self {
        let (mine, theirs) = (self.parts(), other.parts());
        let [useful, duplicate, undecodable, lost, collided, headers, frame_overhead, urgent, feedback, idle] =
            std::array::from_fn(|index| join(mine[index].1, theirs[index].1));
        Self {
            useful,
            duplicate,
            undecodable,
            lost,
            collided,
            headers,
            frame_overhead,
            urgent,
            feedback,
            idle,
        }
    }
}

/// What the nodes took from their computers. Only real processes have the first three.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeFigures {
    /// The most memory that any node held, in millions of bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_rss_mb: Option<f64>,
    /// Percent of one core, while running.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean_cpu_percent: Option<f64>,
    /// The longest that a node took from its start until it served.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_start_ms: Option<f64>,
    /// The bytes that each node wrote to its storage device. Of several teams, the most.
    pub device_bytes: BTreeMap<String, u64>,
}

impl NodeFigures {
    pub(super) fn of(usage: &Usage) -> Self {
        let if_real = |figure: f64| (usage.running_s > 0.0).then(|| rounded(figure, 2));
        Self {
            max_rss_mb: if_real(usage.max_rss_bytes as f64 / 1e6),
            mean_cpu_percent: if_real(100.0 * ratio(usage.cpu_s, usage.running_s, 0.0)),
            max_start_ms: if_real(usage.max_start_s * 1e3),
            device_bytes: usage.device_bytes.clone(),
        }
    }
}
