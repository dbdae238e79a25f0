//! What each node is promised, by its role.
//!
//! The checker does not know when a change of role takes effect on which node. So a node is held, all through the run, to
//! what its roles have in common.

use rille_scenario::Scenario;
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
    /// For each node, its disk budget if that is not the team's.
    pub budgets: Vec<Option<u64>>,
}

impl Cast {
    /// For a team whose roles never change.
    pub fn fixed(team: &Team) -> Self {
        Self::new(team, |those| team.everyone() & those(team.roles))
    }

    /// For a scenario, with its changes of role.
    pub fn of(scenario: &Scenario) -> Self {
        let budgets = scenario.nodes.iter().map(|node| node.disk_budget).collect();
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

    pub(crate) fn budget(&self, team: &Team, node: NodeId) -> Option<u64> {
        self.budgets[node.index()].or(team.disk_budget)
    }
}
