//! When each node was awake and in touch, for the page.

use rille_types::Time;

use crate::NodeChange;
use crate::facts::Facts;
use crate::violation::seconds;
use crate::world::Moment;

/// From and until, in seconds.
pub type Spans = Vec<(f64, f64)>;

/// One team's duration.
#[derive(Clone, Debug, PartialEq)]
pub struct Timeline {
    /// When any link was usable.
    pub usable: Spans,
    pub nodes: Vec<NodeTimeline>,
}

/// One node's duration. Each list of spans lies within the one before.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeTimeline {
    pub name: String,
    pub awake: Spans,
    /// When it had a neighbour.
    pub linked: Spans,
    /// When it was in a connected majority.
    pub in_majority: Spans,
    /// When it lost its disk or was frozen, and the word for that.
    pub faults: Vec<(f64, &'static str)>,
}

impl Timeline {
    pub fn new(facts: &Facts) -> Self {
        let spans = |holds: &dyn Fn(&Moment) -> bool| -> Spans {
            let in_seconds = |(from, until): (Time, Time)| (seconds(from), seconds(until));
            facts.world.spans(facts.end_of_traffic(), holds).into_iter().map(in_seconds).collect()
        };
        let nodes = facts.setup.team.everyone().iter().map(|node| {
            let changes = facts.world.changes.iter().filter(|change| change.1 == node);
            NodeTimeline {
                name: facts.name(node).to_owned(),
                awake: spans(&|moment| moment.awake.contains(node)),
                linked: spans(&|moment| !moment.places[node.index()].neighbours.is_empty()),
                in_majority: spans(&|moment| facts.is_majority(moment.places[node.index()].group)),
                faults: changes.filter_map(|&(at, _, change)| Some((seconds(at), fault(change)?))).collect(),
            }
        });
        Self { nodes: nodes.collect(), usable: spans(&|moment| moment.has_usable_link()) }
    }
}

fn fault(change: NodeChange) -> Option<&'static str> {
    match change {
        NodeChange::Pause => Some("pause"),
        NodeChange::Wipe | NodeChange::NewLog => Some("wipe"),
        NodeChange::Rollback(_) | NodeChange::Restore(_) => Some("rollback"),
        NodeChange::Damage => Some("damage"),
        NodeChange::Retire => Some("retire"),
        NodeChange::PowerOff | NodeChange::Stop | NodeChange::PowerOn | NodeChange::Resume => None,
    }
}
