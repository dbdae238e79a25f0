//! Checks a run against Rille's promises, and reports its figures.
//!
//! A driver gives a [`Checker`] each [`Observation`] as it happens, with its true time. After the scenario's
//! duration it goes on until [`Checker::is_settled`] or the end of `settle`, then calls [`Checker::finish`].
//! The checker shares no state with the nodes.

mod observation;

pub use observation::*;
pub use rille_claims::{Outcome, Request};
use rille_types::Time;

/// Watches one team's run.
pub struct Checker {}

#[allow(unused_variables)]
impl Checker {
    /// Starts at [`Time::ZERO`].
    pub fn new(setup: Setup) -> Self {
        Self {}
    }
    /// Takes one fact. Causes must come before their effects; times may otherwise be slightly out of order.
    pub fn observe(&mut self, at: Time, observation: Observation) {}
    /// Whether all that is owed has arrived and every call is answered. Cheap enough to ask every 100 ms.
    pub fn is_settled(&mut self, now: Time) -> bool {
        true
    }
    /// How many violations have been found so far.
    pub fn violation_count(&self) -> u64 {
        0
    }
    /// The delivered share so far, for showing progress.
    pub fn delivered_share(&self) -> f64 {
        1.0
    }
    /// Ends the run.
    pub fn finish(self, end: Time) -> Report {
        Report::default()
    }
}

/// A run's violations and figures. `Display` gives a readable summary.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Report {
    /// The first violations of each promise.
    pub violations: Vec<Violation>,
    /// How many there were in all.
    pub violation_count: u64,
    /// The headline.
    pub picture_share: f64,
    /// The share of the owed bytes that had arrived at the end of the duration.
    pub delivered_share: f64,
    /// Further figures of the driver's own, such as its lag. Merging keeps the largest of each.
    pub driver: std::collections::BTreeMap<String, f64>,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Violation {
    /// What happened.
    pub evidence: String,
}

#[allow(unused_variables)]
impl Report {
    /// The report over many teams. `None` if there are none.
    pub fn merge(reports: Vec<Report>) -> Option<Report> {
        reports.into_iter().next()
    }
    /// One line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a report has only strings as keys")
    }
    /// One self-contained page.
    pub fn to_html(&self) -> String {
        String::new()
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "the checker has not landed yet")
    }
}
