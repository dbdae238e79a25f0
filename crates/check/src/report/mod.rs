//! The report, as data. `text` and `html` show it to people.

mod figures;
mod host;
mod html;
mod merge;
mod text;
mod timeline;
mod wants;

use std::collections::BTreeMap;

pub use figures::*;
pub use host::HostSecond;
pub use merge::{Mismatch, RunIdentity};
use rille_types::Time;
use serde::{Deserialize, Serialize};
pub(crate) use timeline::Timeline;
pub use wants::WantFigures;

use crate::figures::{Tally, mean, ratio, rounded, share};
use crate::{Promise, Violation};

/// The version of the JSON form.
const FORMAT: u32 = 1;

/// A run's violations and figures. `Display` gives a readable summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    format: u32,
    /// The scenario's name.
    pub scenario: String,
    /// Which `rille run` it is a part of.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run: Option<RunIdentity>,
    /// How many teams the figures cover.
    pub teams: usize,
    /// Each team's first violations of each promise.
    pub violations: Vec<Violation>,
    /// How many there were in all.
    pub violation_count: u64,
    /// How many there were of each promise.
    pub violations_by_promise: BTreeMap<Promise, u64>,
    /// The headline: each type's delivered share, averaged over the types, the duration and the teams.
    pub picture_share: f64,
    /// That of the median team.
    pub median_picture_share: f64,
    /// For how long the `latest` values that teammates lacked had been written, on average. `None` if they lacked none.
    pub picture_age_s: Option<f64>,
    /// The share of the owed bytes that had arrived at the end of the duration.
    pub delivered_share: f64,
    /// The same for the receiver with the least.
    pub worst_node_share: f64,
    /// The same for the origin and receiver with the least.
    pub worst_pair_share: f64,
    /// The bits that had arrived, for each second in which a team had a usable link.
    pub goodput_bps: f64,
    /// The shared key and mission-critical types, by name.
    pub types: BTreeMap<String, TypeFigures>,
    /// Every type's bytes, by name.
    #[serde(default)]
    pub bytes: BTreeMap<String, TypeBytes>,
    /// Time-sensitive records.
    pub urgent: UrgentFigures,
    /// `latest` values after disk faults.
    #[serde(default)]
    pub latest: LatestFigures,
    /// Claims.
    pub claims: ClaimFigures,
    /// The scenario's wants, in its order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wants: Vec<WantFigures>,
    /// The first radio.
    pub air: AirFigures,
    /// The others, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub radios: BTreeMap<String, AirFigures>,
    /// The seconds that the slowest team needed to settle.
    pub settle_s: f64,
    /// Memory, processor and disk.
    pub nodes: NodeFigures,
    /// Further figures of the driver's own, such as its lag. Merging keeps the largest of each.
    pub driver: BTreeMap<String, f64>,
    /// For `rille run`, each second of the host's in which a record was late.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub host: Vec<HostSecond>,
    /// The sums behind the figures, which merging adds up.
    tally: Tally,
    /// The first team's links and sleeps. Only the page shows them.
    #[serde(skip)]
    timeline: Option<Timeline>,
}

/// Why a text is not a report.
#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    /// It is not the JSON of a report.
    #[error("its last line is not a report as `--json` prints it")]
    Json(#[from] serde_json::Error),
    /// It comes from another version.
    #[error("it is a report of format {0}, and this version of Rille reads format {FORMAT}")]
    Format(u32),
}

impl Report {
    pub(crate) fn new(
        scenario: String,
        violations: Vec<Violation>,
        violations_by_promise: BTreeMap<Promise, u64>,
        tally: Tally,
        timeline: Option<Timeline>,
    ) -> Self {
        let of_teams = |figure: fn(&TeamFigures) -> f64| tally.teams.iter().map(figure);
        let mut pictures: Vec<f64> = of_teams(|team| team.picture_share).collect();
        pictures.sort_by(f64::total_cmp);
        let middle =
            &pictures[pictures.len().saturating_sub(1) / 2..pictures.len().min(pictures.len() / 2 + 1)];
        let totals = tally.types.values().map(|tally| tally.totals());
        let (given, owed) = totals.fold((0, 0), |sums, (given, owed)| (sums.0 + given, sums.1 + owed));
        let ages = tally.types.values().map(|tally| tally.ages).reduce(|sum, ages| sum.plus(ages));
        let written = tally.teams.iter().map(|team| team.written_bytes).sum();
        Self {
            format: FORMAT,
            scenario,
            run: None,
            teams: tally.teams.len(),
            violations,
            violation_count: violations_by_promise.values().sum(),
            violations_by_promise,
            picture_share: rounded(mean(pictures.iter().copied()).unwrap_or(1.0), 5),
            median_picture_share: rounded(mean(middle.iter().copied()).unwrap_or(1.0), 5),
            picture_age_s: ages.and_then(|ages| ages.mean_s()),
            delivered_share: share(given, owed),
            worst_node_share: of_teams(|team| team.worst_node_share).fold(1.0, f64::min),
            worst_pair_share: of_teams(|team| team.worst_pair_share).fold(1.0, f64::min),
            goodput_bps: ratio(given as f64 * 8.0, tally.usable_s.unwrap_or(tally.air.usable_s), 0.0).round(),
            types: tally.types.iter().map(|(name, tally)| (name.clone(), TypeFigures::of(tally))).collect(),
            bytes: tally.bytes.clone(),
            urgent: UrgentFigures::of(&tally.urgent),
            latest: tally.latest,
            claims: ClaimFigures::of(&tally.claims),
            wants: tally.wants.clone(),
            air: AirFigures::of(&tally.air, written),
            radios: tally
                .radios
                .iter()
                .map(|(name, air)| (name.clone(), AirFigures::of(air, written)))
                .collect(),
            settle_s: of_teams(|team| team.settle_s).fold(0.0, f64::max),
            nodes: NodeFigures::of(&tally.usage),
            driver: BTreeMap::new(),
            host: Vec::new(),
            tally,
            timeline,
        }
    }

    /// Each team's own figures.
    pub fn each_team(&self) -> &[TeamFigures] {
        &self.tally.teams
    }

    /// Takes out how many deliveries were late, by their deadlines. Only the checker's own report of a team has those.
    pub fn take_late(&mut self) -> BTreeMap<Time, u64> {
        std::mem::take(&mut self.tally.urgent.late_by_deadline)
    }

    /// One line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a report has only strings as keys")
    }

    /// Reads a command's output: one JSON object, or anything whose last line is one.
    pub fn from_json(output: &str) -> Result<Self, ParseError> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let whole = output.trim_start_matches('\u{feff}').trim();
        let is_json = serde_json::from_str::<serde::de::IgnoredAny>(whole).is_ok();
        let json = if is_json { whole } else { whole.lines().next_back().unwrap_or_default() };
        match serde_json::from_str(json)? {
            Header { format: FORMAT } => Ok(serde_json::from_str(json)?),
            Header { format } => Err(ParseError::Format(format)),
        }
    }
}
