//! What each node is promised, by its role.
//!
//! A node is held, all through the run, to what its roles have in common. Only whose disk counts as a second one goes by
//! the time of each change (`keepers`).

use rille_scenario::{FaultKind, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Roles, Team};

/// The nodes by what they are all through a run.
#[derive(Clone, Debug)]
pub struct Cast {
    /// They count for a majority.
    pub voters: NodeSet,
    /// They may do so for some of the run.
    pub possible_voters: NodeSet,
    /// Nothing is pruned or given up without them.
    pub keepers: NodeSet,
    /// Their disks never count for "replicated".
    pub guests: NodeSet,
    /// They write nothing that a disk fault could make them forget.
    pub relays: NodeSet,
    /// They have applications.
    pub readers: NodeSet,
    /// For each node, the least disk budget that it ever has, if that is not the team's.
    pub budgets: Vec<Option<u64>>,
}

impl Cast {
    /// For a team whose roles never change.
    pub fn fixed(team: &Team) -> Self {
        Self::new(team, |those| team.everyone() & those(team.roles))
    }

    /// For a scenario, with its changes of role.
    pub fn of(scenario: &Scenario) -> Self {
        let least_budget = |node: NodeId| {
            let later = scenario.faults.iter().filter_map(|fault| match fault.kind {
                FaultKind::Trouble(Trouble::Budget(bytes)) if fault.node == node => Some(bytes),
                _ => None,
            });
            later.chain(scenario.nodes[node.index()].disk_budget).min()
        };
        let budgets = scenario.node_ids().map(least_budget).collect();
        Self { budgets, ..Self::new(&scenario.team, |those| scenario.always(those)) }
    }

    fn new(team: &Team, always: impl Fn(fn(Roles) -> NodeSet) -> NodeSet) -> Self {
        Self {
            voters: always(Roles::voters),
            possible_voters: team.everyone() - always(|roles| NodeSet::ANYBODY - roles.voters()),
            keepers: always(Roles::keepers),
            guests: always(Roles::guests),
            relays: always(|roles| NodeSet::ANYBODY - roles.readers()),
            readers: always(Roles::readers),
            budgets: vec![None; team.nodes.len()],
        }
    }

    /// The fewest voters that may be a majority, once `retiring` have left.
    pub(crate) fn least_majority(&self, team: &Team, retiring: NodeSet) -> usize {
        (self.voters & NodeSet::all(team.founders().len()))
            .len()
            .saturating_sub((retiring & self.voters).len())
            / 2
            + 1
    }
}
