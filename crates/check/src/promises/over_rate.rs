//! A write is refused as over the rate only for its own node's excess, or while the team's load exceeds the air.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, Time, TypeId};

use crate::facts::Facts;
use crate::history::Call;

/// A writer may get this many seconds ahead of its type's `max_rate`, and one record more.
const BURST_SECONDS: f64 = 1.0;
/// A radio's air still counts for this long after it was last needed: 2 s to notice that, and 2 s for the averages to fall.
const NEEDED_MEMORY: Duration = Duration::from_secs(4);

/// For each node and time-sensitive type, the records by which its last write was ahead of the `max_rate`, and when.
#[derive(Default)]
pub struct Rates(BTreeMap<(NodeId, TypeId), (f64, Time)>);

impl Rates {
    pub fn called(&mut self, facts: &Facts, call: &Call) {
        self.count(facts, call.write.called, call);
    }

    /// A write that has waited for its node counts from when the node gets it.
    pub fn handed_over(&mut self, facts: &Facts, at: Time, call: &Call) {
        self.refused(call);
        self.count(facts, at, call);
    }

    fn count(&mut self, facts: &Facts, now: Time, call: &Call) {
        let Some(limits) = facts.def(call.kind).limits else { return };
        let (ahead, at) = self.0.entry((call.origin, call.kind)).or_default();
        *ahead = (*ahead - (now - *at).as_secs_f64() * limits.max_rate).max(0.0) + 1.0;
        *at = now.max(*at);
    }

    /// A refused write does not count against later ones.
    pub fn refused(&mut self, call: &Call) {
        self.0.entry((call.origin, call.kind)).and_modify(|(ahead, _)| *ahead -= 1.0);
    }

    /// Whether there is cause to refuse an open call at `at`.
    pub fn may_refuse(&self, facts: &Facts, at: Time, call: &Call) -> bool {
        let ahead = self.0.get(&(call.origin, call.kind)).map_or(0.0, |(ahead, _)| *ahead);
        let meets = |(kind, times): &(TypeId, Range<Time>)| {
            *kind == call.kind && times.start <= at && call.write.called < times.end
        };
        let mut further = (1..).zip(&facts.setup.further_overloads);
        facts.def(call.kind).limits.is_some_and(|limits| ahead > limits.max_rate * BURST_SECONDS + 1.0)
            || facts.setup.overloads.iter().any(meets)
            || further.any(|(radio, overloads)| {
                overloads.iter().any(meets) && is_needed(facts, radio, call.write.called - NEEDED_MEMORY..at)
            })
    }
}

/// Whether a further radio links two nodes that the first does not, at any of these `times`.
fn is_needed(facts: &Facts, radio: usize, times: Range<Time>) -> bool {
    facts.world.during(times.start, times.end).iter().any(|moment| {
        moment
            .awake
            .iter()
            .any(|node| !moment.neighbours_on(0, node).covers(moment.neighbours_on(radio, node)))
    })
}
