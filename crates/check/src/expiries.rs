//! Changes of a type's `expiry`. The type stops flowing between nodes that disagree, and a lowered one shortens the life
//! of saved records for good (`docs/reference/team-file.md`).

use std::time::Duration;

use rille_scenario::{Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Time, TypeId};

use crate::facts::Facts;

/// A raised expiry takes this part of its length off the life of saved records.
const RAISE_DIVISOR: u32 = 1000;
/// The restart that lowers one takes off this part of the life that they had (`docs/reference/api.md`).
const RESTART_DIVISOR: u32 = 64;

/// When a node starts again with another expiry, in order of time.
#[derive(Clone, Debug, Default)]
pub struct Expiries(pub Vec<(Time, NodeId, TypeId, Duration)>);

impl Expiries {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let changes = scenario.troubles().filter_map(|(fault, trouble)| match trouble {
            Trouble::Expiry(kind, expiry) => Some((fault.at, fault.node, kind, expiry)),
            _ => None,
        });
        let mut changes: Vec<_> = changes.collect();
        changes.sort_by_key(|change| change.0);
        Self(changes)
    }
}

impl Facts {
    /// The expiries that `node` has in turn from `from` to `until`.
    fn expiries(
        &self,
        kind: TypeId,
        node: NodeId,
        from: Time,
        until: Time,
    ) -> impl Iterator<Item = Duration> {
        let own = self.setup.expiries.0.iter().filter(move |change| (change.1, change.2) == (node, kind));
        let first = own.clone().rfind(|change| change.0 < from).map(|change| change.3).or(self.expiry(kind));
        let later = own.filter(move |change| (from..=until).contains(&change.0));
        first.into_iter().chain(later.map(|change| change.3))
    }

    /// Whether `nodes` have one expiry for a type from `from` to `until`.
    pub fn agree(&self, kind: TypeId, nodes: NodeSet, from: Time, until: Time) -> bool {
        let all = || nodes.iter().flat_map(|node| self.expiries(kind, node, from, until));
        self.setup.expiries.0.is_empty() || all().min() == all().max()
    }

    /// The shortest life that any of `nodes` has given a record of `called` by `at`. Present exactly for time-sensitive types.
    pub fn life(&self, kind: TypeId, nodes: NodeSet, called: Time, at: Time) -> Option<Duration> {
        let on_node = |node| {
            self.expiries(kind, node, called, at).reduce(|life, next| match next > life {
                true => life.saturating_sub(next / RAISE_DIVISOR),
                false => next.saturating_sub(life / RESTART_DIVISOR),
            })
        };
        nodes.iter().filter_map(on_node).min()
    }
}
