//! One report from many, and which reports may be added up.

use serde::{Deserialize, Serialize};

use super::Report;

/// What the hosts that share one `rille run` have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunIdentity {
    /// The seed of team 0.
    pub seed: u64,
    /// A checksum of the scenario's settings, which tells an edited file from one of the same name.
    pub scenario_checksum: u32,
}

/// Why two reports are not parts of one whole.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// The scenarios' names differ.
    #[error("they are of different scenarios, {0:?} and {1:?}")]
    Scenario(String, String),
    /// The scenarios share only a name.
    #[error(
        "their scenarios are both called {0:?}, but differ. Give each host the same file and version of Rille"
    )]
    Settings(String),
    /// Only one has a [`RunIdentity`].
    #[error("one is from `rille run`, and the other from `rille sim` or an older version")]
    Driver,
    /// The runs' seeds differ.
    #[error("they were run with different seeds, {0} and {1}. Give each host the same --seed")]
    Seed(u64, u64),
    /// Both hold the team with this number.
    #[error(
        "both hold team {0}, which would count twice. Give each host a range of its own with --first-team"
    )]
    Team(u64),
    /// Both hold a team with this seed, and its number is not known.
    #[error("both hold the team with seed {0}, which would count twice")]
    TeamSeed(u64),
}

impl Report {
    /// Checks that the two reports hold different teams of one run.
    pub fn check_complements(&self, other: &Report) -> Result<(), Mismatch> {
        if self.scenario != other.scenario {
            return Err(Mismatch::Scenario(self.scenario.clone(), other.scenario.clone()));
        }
        match (self.run, other.run) {
            (Some(_), None) | (None, Some(_)) => return Err(Mismatch::Driver),
            (Some(ours), Some(theirs)) if ours.seed != theirs.seed => {
                return Err(Mismatch::Seed(ours.seed, theirs.seed));
            }
            (ours, theirs) if ours != theirs => return Err(Mismatch::Settings(self.scenario.clone())),
            _ => {}
        }
        let is_shared = |seed: &u64| other.each_team().iter().any(|team| team.seed == *seed);
        match (self.each_team().iter().map(|team| team.seed).find(is_shared), self.run) {
            (Some(seed), Some(run)) => Err(Mismatch::Team(seed.wrapping_sub(run.seed))),
            (Some(seed), None) => Err(Mismatch::TeamSeed(seed)),
            (None, _) => Ok(()),
        }
    }

    /// The report over all the teams of reports that [complement](Self::check_complements) each other.
    /// `None` if there are none.
    pub fn merge(reports: Vec<Report>) -> Option<Report> {
        let all = reports.into_iter().reduce(|mut all, report| {
            all.violations.extend(report.violations);
            for (promise, count) in report.violations_by_promise {
                *all.violations_by_promise.entry(promise).or_default() += count;
            }
            for (name, figure) in report.driver {
                all.driver.entry(name).and_modify(|most| *most = most.max(figure)).or_insert(figure);
            }
            all.host.extend(report.host);
            all.tally.merge(report.tally);
            all.timeline = all.timeline.or(report.timeline);
            all
        })?;
        let merged =
            Self::new(all.scenario, all.violations, all.violations_by_promise, all.tally, all.timeline);
        Some(Self { driver: all.driver, host: all.host, run: all.run, ..merged })
    }
}
