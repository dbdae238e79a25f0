//! How claims ended, and how long they took.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_types::Time;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Delays;
use crate::facts::Facts;
use crate::promises::p7_claims::Call;

/// A claim counts as connected if its node is in a connected majority for this long.
const CONNECTED: Duration = Duration::from_secs(5);
/// A claim that was cut off goes on if its node asks again before it has been awake for this long.
const RETRY: Duration = Duration::from_secs(5);

/// The sums over calls to claim a task.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClaimTally {
    pub granted: u64,
    pub refused: u64,
    pub pending: u64,
    pub cut_off: u64,
    pub delays: Delays,
    pub connected: Delays,
}

impl ClaimTally {
    pub fn merge(&mut self, other: &Self) {
        self.granted += other.granted;
        self.refused += other.refused;
        self.pending += other.pending;
        self.cut_off += other.cut_off;
        self.delays.merge(&other.delays);
        self.connected.merge(&other.connected);
    }
}

pub fn count_claims(facts: &Facts, calls: &[Call], end: Time) -> ClaimTally {
    let mut tally = ClaimTally::default();
    // For each node and task: when a claim that was cut off was first made, and when it was cut off.
    let mut interrupted = FxHashMap::default();
    // Those that choose among tasks, or have been given up, say nothing about how long a claim takes.
    for call in calls.iter().filter(|call| !call.is_part && call.outcome != Some(Outcome::GivenUp)) {
        let Request::Claim(task) = &call.request else { continue };
        let mut began = call.called;
        if let Some((first, cut_off)) = interrupted.remove(&(call.node, task)) {
            let mut lately = facts.world.during(call.called - RETRY, call.called).iter();
            if cut_off + RETRY >= call.called || lately.any(|moment| !moment.awake.contains(call.node)) {
                began = first;
                tally.cut_off -= 1;
            }
        }
        match call.outcome {
            Some(Outcome::Granted { .. }) => tally.granted += 1,
            Some(_) => tally.refused += 1,
            None if call.ended == Time::NEVER => tally.pending += 1,
            None => {
                tally.cut_off += 1;
                interrupted.insert((call.node, task), (began, call.ended));
                continue;
            }
        }
        let record = |delays: &mut Delays| match call.ended {
            Time::NEVER => delays.add_never(1),
            answered => delays.add(answered - began),
        };
        record(&mut tally.delays);
        let mut groups =
            facts.world.during(began, began + CONNECTED).iter().map(|at| at.places[call.node.index()].group);
        if began + CONNECTED <= end && groups.all(|group| facts.is_majority(group)) {
            record(&mut tally.connected);
        }
    }
    tally
}
