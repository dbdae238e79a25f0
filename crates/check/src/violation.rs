//! Broken promises, with their evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::panic::Location;

use rille_types::{NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::Setup;

/// One bug can break a promise a million times. This many entries show it; the rest are only counted,
/// but for the first of each rule, so that one bug does not hide another.
const LISTED_PER_PROMISE: usize = 25;

/// What was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// A saved write survives its node's crash.
    P1,
    /// A replicated write survives the loss of any one disk.
    P2,
    /// `all` records arrive exactly once, in order.
    P3,
    /// `latest` records never regress.
    P4,
    /// Expired records are never delivered.
    P5,
    /// Time-sensitive records reach neighbours within 500 ms.
    P6,
    /// A task is never granted twice, and every claim gets a true answer.
    P7,
    /// An application gets only what was written for it, byte for byte.
    #[serde(rename = "integrity")]
    Integrity,
    /// A node starts, and accepts and answers writes.
    #[serde(rename = "service")]
    Service,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// The seed of the team's run.
    pub seed: u64,
    /// When, in seconds of the run.
    pub at_s: f64,
    /// The node whose application saw it.
    pub node: String,
    /// How many records or calls this entry stands for.
    pub count: u64,
    /// What happened.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {:.3} s, {}: {}", self.promise, self.at_s, self.node, self.evidence)?;
        if self.count > 1 {
            write!(f, " (and {} more)", self.count - 1)?;
        }
        Ok(())
    }
}

/// The violations found so far.
pub(crate) struct Violations {
    seed: u64,
    names: Vec<String>,
    pub listed: Vec<Violation>,
    pub counts: BTreeMap<Promise, u64>,
    /// The rules that have objected.
    rules: BTreeSet<&'static Location<'static>>,
}

impl Violations {
    pub fn new(setup: &Setup) -> Self {
        Self {
            seed: setup.seed,
            names: setup.team.nodes.clone(),
            listed: Vec::new(),
            counts: BTreeMap::new(),
            rules: BTreeSet::new(),
        }
    }

    #[track_caller]
    pub fn add(&mut self, promise: Promise, at: Time, node: NodeId, evidence: impl FnOnce() -> String) {
        self.add_many(promise, at, node, 1, evidence);
    }

    /// Adds `count` violations of one kind, with the evidence of the first.
    #[track_caller]
    pub fn add_many(
        &mut self,
        promise: Promise,
        at: Time,
        node: NodeId,
        count: u64,
        evidence: impl FnOnce() -> String,
    ) {
        *self.counts.entry(promise).or_default() += count;
        let listed = self.listed.iter().filter(|listed| listed.promise == promise).count();
        if self.rules.insert(Location::caller()) || listed < LISTED_PER_PROMISE {
            let node = self.names[node.index()].clone();
            let at_s = seconds(at);
            self.listed.push(Violation { promise, seed: self.seed, at_s, node, count, evidence: evidence() });
        }
    }
}

/// Seconds since the start of the run.
pub(crate) fn seconds(at: Time) -> f64 {
    at.0 as f64 / 1e6
}
