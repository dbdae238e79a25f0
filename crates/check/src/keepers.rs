//! Whose disk counts as a record's second one, while roles change.

use rille_claims::Change;
use rille_types::{NodeId, NodeSet, Role, Team, Time};

/// The voters and members, as each node has known them over time.
pub struct Keepers {
    first: NodeSet,
    /// When a node came to count others, and which.
    views: Vec<(Time, NodeId, NodeSet)>,
    /// When somebody asked to make a node one.
    promotions: Vec<(Time, NodeId)>,
}

impl Keepers {
    pub fn new(team: &Team) -> Self {
        let first = team.everyone() & team.roles.keepers();
        Self { first, views: Vec::new(), promotions: Vec::new() }
    }

    /// A change can take effect without its caller ever hearing of that.
    pub fn asked(&mut self, at: Time, change: &Change) {
        let promoted = change.roles.iter().filter(|(_, role)| matches!(role, Role::Voter | Role::Member));
        self.promotions.extend(promoted.map(|(node, _)| (at, *node)));
    }

    pub fn heard(&mut self, at: Time, node: NodeId, keepers: NodeSet) {
        self.views.push((at, node, keepers & self.possible(at)));
    }

    /// The nodes that may have been keepers by `at`.
    pub fn possible(&self, at: Time) -> NodeSet {
        self.first | self.promotions.iter().filter(|(since, _)| *since <= at).map(|(_, node)| *node).collect()
    }

    /// The nodes that `node` has counted at any moment from `from` to `until`.
    pub fn counted(&self, node: NodeId, from: Time, until: Time) -> NodeSet {
        let views = self.views.iter().filter(|(at, who, _)| *who == node && *at <= until);
        views.fold(
            self.first,
            |counted, &(at, _, keepers)| if at < from { keepers } else { counted | keepers },
        )
    }
}
