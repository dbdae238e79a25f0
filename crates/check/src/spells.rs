//! The times in which one node's disk or link is beyond what the promises assume. Each excuses only what meets it.

use std::ops::Range;
use std::time::Duration;

use rille_scenario::{Fault, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Time};

use crate::promises::p6_deadline::DEADLINE;
use crate::world::WAKING;

/// A link with this latency makes no neighbours for the 500 ms.
pub(crate) const NEIGHBOUR_LATENCY: Duration = Duration::from_millis(150);
/// P6 holds with an fsync of this length, whatever else the scenario has.
pub const PROMISED_SYNC: Duration = Duration::from_millis(50);
/// A node looks only now and then whether its disk has room again.
const NOTICING_ROOM: Duration = Duration::from_secs(5);

/// Each lasts until its node has had the time to get over it.
#[derive(Clone, Debug, Default)]
pub struct Spells {
    /// Its frames' way makes it no neighbour for the deadline. That excuses only lateness.
    pub distant: Vec<(NodeId, Range<Time>)>,
    /// Its fsyncs leave no room for the deadline.
    pub slow: Vec<(NodeId, Range<Time>)>,
    /// Other files have filled its disk.
    pub full: Vec<(NodeId, Range<Time>)>,
}

impl Spells {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let spell = |fault: &Fault, aftermath| (fault.node, fault.at..fault.at + fault.length + aftermath);
        let mut spells = Self::default();
        for (fault, trouble) in scenario.troubles() {
            match trouble {
                Trouble::SlowSync(sync)
                    if sync > PROMISED_SYNC && scenario.worst_delay(sync) > DEADLINE.as_secs_f64() =>
                {
                    spells.slow.push(spell(fault, sync + WAKING));
                }
                Trouble::Detour(by) if scenario.radio().latency + by >= NEIGHBOUR_LATENCY => {
                    spells.distant.push(spell(fault, by + WAKING));
                }
                Trouble::FullDisk(_) => spells.full.push(spell(fault, NOTICING_ROOM)),
                _ => {}
            }
        }
        spells
    }

    /// The parts of `spans` in which none of `nodes` has a full disk.
    pub(crate) fn with_room(&self, nodes: NodeSet, spans: Vec<(Time, Time)>) -> Vec<(Time, Time)> {
        self.full.iter().filter(|(node, _)| nodes.contains(*node)).fold(spans, |spans, (_, full)| {
            let around =
                |(from, until): (Time, Time)| [(from, until.min(full.start)), (from.max(full.end), until)];
            spans.into_iter().flat_map(around).filter(|(from, until)| from < until).collect()
        })
    }

    /// Whether none of `nodes` has a full disk from `from` to `until`.
    pub(crate) fn have_room(&self, nodes: NodeSet, from: Time, until: Time) -> bool {
        self.with_room(nodes, vec![(from, until)]) == [(from, until)]
    }
}

/// The nodes that have one of `spells` at some time from `from` to `until`.
pub(crate) fn nodes_in(spells: &[(NodeId, Range<Time>)], from: Time, until: Time) -> NodeSet {
    let met = spells.iter().filter(|(_, times)| times.start <= until && from < times.end);
    met.map(|(node, _)| *node).collect()
}
