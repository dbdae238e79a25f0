//! Whose disk counts as a record's second one, while roles change.

use std::collections::BTreeMap;

use rille_claims::Change;
use rille_types::{NodeId, NodeSet, Role, Team, Time, TypeId};

use crate::history::Entry;

/// The voters and members, as each node has known them over time.
pub struct Keepers {
    first: NodeSet,
    /// When a node came to count others, and which.
    views: Vec<(Time, NodeId, NodeSet)>,
    /// When somebody asked to make a node one.
    promotions: Vec<(Time, NodeId)>,
    /// Those whose last change has made them one, and has been answered.
    promoted: NodeSet,
    /// The nodes that somebody has asked to make observers or relays.
    demoted: NodeSet,
    /// Those that may be relays, and when somebody asked to give one another role.
    relays: NodeSet,
    admissions: Vec<(Time, NodeId)>,
    /// For a record's origin, type, run and number: the nodes that read it as observers, and are keepers at another time.
    passed: BTreeMap<(NodeId, TypeId, usize, u64), NodeSet>,
}

impl Keepers {
    pub fn new(team: &Team) -> Self {
        let first = team.everyone() & team.roles.keepers();
        Self {
            first,
            views: Vec::new(),
            promotions: Vec::new(),
            promoted: NodeSet::EMPTY,
            demoted: NodeSet::EMPTY,
            relays: team.everyone() - team.roles.readers(),
            admissions: Vec::new(),
            passed: BTreeMap::new(),
        }
    }

    /// A change can take effect without its caller ever hearing of that.
    pub fn asked(&mut self, at: Time, change: &Change) {
        for &(node, role) in &change.roles {
            match role {
                Role::Relay => self.relays.insert(node),
                _ => self.admissions.extend(self.relays.contains(node).then_some((at, node))),
            }
            match role {
                Role::Voter | Role::Member => self.promotions.push((at, node)),
                Role::Observer | Role::Relay => {
                    self.demoted.insert(node);
                    self.promoted.remove(node);
                }
            }
        }
    }

    pub fn changed(&mut self, change: &Change) {
        for &(node, role) in &change.roles {
            if role != Role::Relay {
                self.relays.remove(node);
            }
            match role {
                Role::Voter | Role::Member => self.promoted.insert(node),
                Role::Observer | Role::Relay => self.promoted.remove(node),
            }
        }
    }

    pub fn promoted(&self) -> NodeSet {
        self.promoted
    }

    /// From when `node`'s application is no relay's, which gets nothing: it has heard of its promotion, or else that has been asked for.
    pub fn reads_since(&self, node: NodeId) -> Time {
        let Some(&(asked, _)) = self.admissions.iter().rfind(|(_, who)| *who == node) else {
            return Time::ZERO;
        };
        let mut views = self.views.iter().filter(|(at, who, _)| *who == node && *at >= asked);
        views.find(|(.., keepers)| keepers.contains(node)).map_or(asked, |(at, ..)| *at)
    }

    /// Whether a record must be kept for `node`: it has always been a keeper, or its writer had heard that it is one.
    pub fn is_owed(&self, node: NodeId, origin: NodeId, written: Time) -> bool {
        let had_heard = |&(asked, _): &(Time, NodeId)| {
            self.views.iter().any(|(at, who, keepers)| {
                *who == origin && (asked..=written).contains(at) && keepers.contains(node)
            })
        };
        (self.first - self.demoted).contains(node)
            || self.promoted.contains(node)
                && self.promotions.iter().rfind(|(_, who)| *who == node).is_some_and(had_heard)
    }

    pub fn heard(&mut self, at: Time, node: NodeId, keepers: NodeSet) {
        self.views.push((at, node, keepers & self.possible(at)));
    }

    /// `node` has read a record. If it does not yet know itself as a keeper, it need not keep that.
    pub fn read(&mut self, at: Time, node: NodeId, entry: &Entry) {
        if !self.counted(node, at, at).contains(node) {
            self.passed
                .entry((entry.origin, entry.kind, entry.run, entry.write.seq))
                .or_default()
                .insert(node);
        }
    }

    /// The nodes that read a record while they were free to prune it.
    pub fn may_have_pruned(&self, entry: &Entry) -> NodeSet {
        self.passed.get(&(entry.origin, entry.kind, entry.run, entry.write.seq)).copied().unwrap_or_default()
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
