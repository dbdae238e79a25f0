//! The counting behind the report.
//!
//! Everything ends up in a [`Tally`] of sums, which can be added to another team's. The report's shares and
//! percentiles are worked out from that, so a merged report is as exact as a single one.

mod air;
mod claims;
mod delays;
mod shares;

use std::collections::BTreeMap;

pub use air::{Air, AirTally, usable_s};
pub use claims::{ClaimTally, count_claims};
pub use delays::Delays;
use rille_types::Time;
use serde::{Deserialize, Serialize};
pub use shares::{Shares, TypeTally};

use crate::{LatestFigures, Process, TeamFigures, TypeBytes, WantFigures};

/// The step in which the deadlines of late records are noted.
const LATE_STEP_MICROS: u64 = 100_000;

/// The sums over one team or many.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub teams: Vec<TeamFigures>,
    pub types: BTreeMap<String, TypeTally>,
    pub urgent: UrgentTally,
    #[serde(default)]
    pub latest: LatestFigures,
    pub claims: ClaimTally,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wants: Vec<WantFigures>,
    /// Of the first radio.
    pub air: AirTally,
    /// Of the others, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub radios: BTreeMap<String, AirTally>,
    /// With several radios, the seconds in which any was usable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usable_s: Option<f64>,
    pub usage: Usage,
    #[serde(default)]
    pub bytes: BTreeMap<String, TypeBytes>,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.teams.extend(other.teams);
        for (name, tally) in other.types {
            self.types.entry(name).or_default().merge(&tally);
        }
        self.urgent.merge(&other.urgent);
        self.latest.merge(other.latest);
        self.claims.merge(&other.claims);
        self.wants.iter_mut().zip(other.wants).for_each(|(mine, theirs)| mine.merge(theirs));
        self.air.merge(&other.air);
        for (name, air) in other.radios {
            self.radios.entry(name).or_default().merge(&air);
        }
        self.usable_s = self.usable_s.zip(other.usable_s).map(|(mine, theirs)| mine + theirs);
        self.usage.merge(other.usage);
        for (name, bytes) in other.bytes {
            self.bytes.entry(name).or_default().add(bytes);
        }
    }
}

/// Time-sensitive records, once for each teammate that should have got them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UrgentTally {
    pub direct: Delays,
    pub relayed: Delays,
    /// Once for each write, until its receipt.
    #[serde(default)]
    pub writes: Delays,
    pub late: u64,
    pub received: u64,
    /// Only for the driver of a single team.
    #[serde(skip)]
    pub late_by_deadline: BTreeMap<Time, u64>,
}

impl UrgentTally {
    pub fn add_late(&mut self, deadline: Time) {
        self.late += 1;
        *self.late_by_deadline.entry(Time(deadline.0 / LATE_STEP_MICROS * LATE_STEP_MICROS)).or_default() +=
            1;
    }

    pub fn delays(&mut self, relayed: bool) -> &mut Delays {
        if relayed { &mut self.relayed } else { &mut self.direct }
    }

    fn merge(&mut self, other: &Self) {
        self.direct.merge(&other.direct);
        self.relayed.merge(&other.relayed);
        self.writes.merge(&other.writes);
        self.late += other.late;
        self.received += other.received;
    }
}

/// What the nodes took from their computers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// By node name. Of several teams, the largest.
    pub device_bytes: BTreeMap<String, u64>,
    pub max_rss_bytes: u64,
    pub max_start_s: f64,
    pub cpu_s: f64,
    /// Zero unless there were real processes.
    pub running_s: f64,
}

impl Usage {
    pub fn add_device_bytes(&mut self, node: &str, bytes: u64) {
        if bytes > 0 {
            *self.device_bytes.entry(node.to_owned()).or_default() += bytes;
        }
    }

    pub fn add_process(&mut self, process: &Process) {
        self.merge(Self {
            device_bytes: BTreeMap::new(),
            max_rss_bytes: process.max_rss_bytes,
            max_start_s: process.max_start.as_secs_f64(),
            cpu_s: process.cpu.as_secs_f64(),
            running_s: process.running.as_secs_f64(),
        });
    }

    fn merge(&mut self, other: Self) {
        for (node, bytes) in other.device_bytes {
            let most = self.device_bytes.entry(node).or_default();
            *most = bytes.max(*most);
        }
        self.max_rss_bytes = self.max_rss_bytes.max(other.max_rss_bytes);
        self.max_start_s = self.max_start_s.max(other.max_start_s);
        self.cpu_s += other.cpu_s;
        self.running_s += other.running_s;
    }
}

/// `part` of `whole`, or `otherwise` if there is no whole.
pub fn ratio(part: f64, whole: f64, otherwise: f64) -> f64 {
    if whole > 0.0 { part / whole } else { otherwise }
}

/// The share of what is owed that was given. Nothing owed is a full share.
pub fn share(given: u64, owed: u64) -> f64 {
    rounded(ratio(given as f64, owed as f64, 1.0), 5)
}

pub fn rounded(value: f64, decimals: i32) -> f64 {
    (value * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}

/// `None` if there are no values.
pub fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0u32), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

/// Adds `other` to `sums` place by place, and makes room if it is longer.
fn add_each(sums: &mut Vec<u64>, other: &[u64]) {
    sums.resize(sums.len().max(other.len()), 0);
    sums.iter_mut().zip(other).for_each(|(sum, other)| *sum = sum.saturating_add(*other));
}

/// Writes long lists of counts as one string, so that a pretty-printed report stays short.
mod packed {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(counts: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        let word = |&count: &u64| if count == 0 { String::new() } else { count.to_string() };
        serializer.serialize_str(&counts.iter().map(|count| word(count) + ",").collect::<String>())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        let count = |word: &str| if word.is_empty() { Ok(0) } else { word.parse().map_err(D::Error::custom) };
        String::deserialize(deserializer)?.split_terminator(',').map(count).collect()
    }
}
