//! What every promise is judged from.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Policy, Time, TypeDef, TypeId};

use crate::Setup;
use crate::history::{Entry, History};
use crate::violation::seconds;
use crate::world::{Moment, World};

/// The scenario, the writes and the radio's truth.
pub struct Facts {
    pub setup: Setup,
    pub history: History,
    pub world: World,
}

impl Facts {
    pub fn new(setup: Setup) -> Self {
        Self {
            history: History::new(&setup.team, setup.clocks_are_right),
            world: World::new(&setup.team, &setup.cast, &setup.routes),
            setup,
        }
    }

    pub fn team_size(&self) -> usize {
        self.setup.team.nodes.len()
    }

    /// Whether most of the team file's voters are among `nodes`.
    pub fn is_majority(&self, nodes: NodeSet) -> bool {
        let voters = self.setup.team.everyone() & self.setup.team.roles.voters();
        (nodes & voters).len() > voters.len() / 2
    }

    /// A node's own disk budget, or else the team's.
    pub fn budget(&self, node: NodeId) -> Option<u64> {
        self.setup.cast.budgets[node.index()].or(self.setup.team.disk_budget)
    }

    /// Whether any node has a disk budget.
    pub fn has_budget(&self) -> bool {
        self.setup.team.everyone().iter().any(|node| self.budget(node).is_some())
    }

    /// Whether any node may prune a type, for room or for age.
    pub fn may_prune(&self, kind: TypeId) -> bool {
        self.setup.may_prune || self.has_age(kind)
    }

    /// Whether a type's `keep` is a duration on any node.
    pub fn has_age(&self, kind: TypeId) -> bool {
        self.setup.team.everyone().iter().any(|node| self.def(kind).retention.age(node).is_some())
    }

    /// When the shares are taken and settling begins.
    pub fn end_of_traffic(&self) -> Time {
        Time::ZERO + self.setup.duration
    }

    pub fn def(&self, kind: TypeId) -> &TypeDef {
        &self.setup.team.types[kind.index()]
    }

    /// Present exactly for time-sensitive types.
    pub fn expiry(&self, kind: TypeId) -> Option<Duration> {
        self.def(kind).limits.map(|limits| limits.expiry)
    }

    /// What a limit of a calm scenario comes to in this one.
    pub fn allow(&self, limit: Duration) -> Duration {
        limit.mul_f64(self.setup.slowness)
    }

    /// The neighbours that those limits hold for: those on the first radio, if it carries the type.
    pub fn near(&self, moment: &Moment, kind: TypeId, node: NodeId) -> NodeSet {
        let is_carried = self.setup.team.radios().next().is_some_and(|first| first.carries(kind));
        if is_carried { moment.neighbours_on(0, node) } else { NodeSet::EMPTY }
    }

    /// The nodes whose applications are owed a stream, its origin included.
    pub fn audience(&self, origin: NodeId, kind: TypeId) -> NodeSet {
        self.audience_among(self.setup.cast.readers, origin, kind)
    }

    /// The same, with those that have been relays and are now voters or members.
    pub fn present_audience(&self, origin: NodeId, kind: TypeId) -> NodeSet {
        self.audience_among(self.setup.cast.readers | self.world.keepers.promoted(), origin, kind)
    }

    fn audience_among(&self, readers: NodeSet, origin: NodeId, kind: TypeId) -> NodeSet {
        let def = self.def(kind);
        let to = if def.policy == Policy::None {
            NodeSet::EMPTY
        } else {
            def.to.unwrap_or(self.setup.team.everyone())
        };
        ((to & readers) | NodeSet::of(origin)) - self.world.retired
    }

    /// Those of them that nothing is pruned or given up without.
    pub fn keepers(&self, origin: NodeId, kind: TypeId) -> NodeSet {
        self.audience(origin, kind) & self.setup.cast.keepers
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.setup.team.nodes.get(node.index()).map_or("an unknown node", String::as_str)
    }

    /// Names a write in evidence, by its stream and its time.
    pub fn describe_call(&self, origin: NodeId, kind: TypeId, called: Time) -> String {
        format!("{}'s {} written at {:.3} s", self.name(origin), self.def(kind).name, seconds(called))
    }

    /// The same, with its key and identity.
    pub fn describe(&self, entry: &Entry) -> String {
        let Entry { origin, kind, run, write, .. } = *entry;
        let boot = self.history.stream(origin, kind).runs[run].boot;
        let key = match self.def(kind).policy {
            Policy::Latest => {
                format!("key {:?}, version {}, ", self.history.slots[write.slot as usize].key, write.version)
            }
            Policy::All | Policy::None => String::new(),
        };
        format!(
            "{} ({key}boot {boot}, sequence {})",
            self.describe_call(origin, kind, write.called),
            write.seq
        )
    }
}
