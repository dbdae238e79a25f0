//! The team's types as the protocol sees them, and the digests that show whether a peer agrees.

use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use rille_types::{NodeSet, Policy, Team, TeamRadio, TypeDef, TypeId, Urgency};

/// A time-sensitive type that lives no longer than this is taken not to outlast a power cut.
pub const BRIEF: Duration = Duration::from_secs(10);

/// Reports list every node in a team of up to this many, where they fit a home slot.
const MOST_LISTED: usize = 32;

/// The team's types, followed by the hidden one that carries claim messages.
pub struct Schema {
    pub team: Arc<Team>,
    pub types: Vec<TypeDef>,
    pub claims: TypeId,
    /// Covers the founders' names in order, and their first roles.
    pub roster_digest: u32,
    /// Covers the type names in order with their fingerprints, and the radios.
    pub types_digest: u32,
}

impl Schema {
    /// The names of those of `nodes` that this boot knows, as messages list them.
    pub fn names(&self, nodes: NodeSet) -> String {
        let known = (nodes & self.team.everyone()).iter();
        known.map(|node| format!("{:?}", self.team.nodes[node.index()])).collect::<Vec<_>>().join(", ")
    }

    pub fn new(team: Arc<Team>) -> Self {
        let mut types = team.types.clone();
        types.push(TypeDef::plain("", Policy::All, Urgency::MissionCritical));
        let listed: Vec<_> = types.iter().map(|def| (&def.name, fingerprint(def))).collect();
        let of_radio =
            |TeamRadio { figures, .. }| digest(&(&listed, figures.rate_bps, figures.mtu, figures.broadcast));
        Self {
            claims: TypeId(team.types.len() as u8),
            roster_digest: digest(&(team.founders(), team.roles.first(team.founders().len()))),
            types_digest: team
                .radios()
                .filter(|radio| radio.interface.place == 0)
                .map(of_radio)
                .fold(0, |all: u32, one| all.rotate_left(1) ^ one),
            types,
            team,
        }
    }

    /// Whether a figure for each node would take too much of a frame.
    pub fn is_large(&self) -> bool {
        self.team.nodes.len() > MOST_LISTED
    }

    pub fn ids(&self) -> impl Iterator<Item = TypeId> + use<> {
        (0..self.types.len() as u8).map(TypeId)
    }

    pub fn is_urgent(&self, kind: TypeId) -> bool {
        self[kind].limits.is_some()
    }

    /// Whether the type is time-sensitive, and its records may outlast a power cut.
    pub fn is_lasting(&self, kind: TypeId) -> bool {
        self[kind].limits.is_some_and(|limits| limits.expiry > BRIEF)
    }

    /// Whether the type's runs are owed to teammates.
    pub fn is_bulk(&self, kind: TypeId) -> bool {
        !self.is_urgent(kind) && self[kind].policy != Policy::None
    }

    /// Whether the type is `latest` and travels in runs.
    pub fn is_bulk_latest(&self, kind: TypeId) -> bool {
        !self.is_urgent(kind) && self[kind].policy == Policy::Latest
    }

    /// Whether the type is `latest` and time-sensitive.
    pub fn is_urgent_latest(&self, kind: TypeId) -> bool {
        self.is_urgent(kind) && self[kind].policy == Policy::Latest
    }

    /// All such types.
    pub fn urgent_latest(&self) -> impl Iterator<Item = TypeId> {
        self.ids().filter(|kind| self.is_urgent_latest(*kind))
    }

    /// Whether the store keeps a current value for each of the type's keys.
    pub fn is_tabled(&self, kind: TypeId) -> bool {
        !self.is_urgent(kind) && self[kind].policy != Policy::All
    }

    /// Whether the type is owed to neighbours within 500 ms.
    pub fn has_deadline(&self, kind: TypeId) -> bool {
        self.is_urgent(kind) && self[kind].policy != Policy::None
    }
}

impl Index<TypeId> for Schema {
    type Output = TypeDef;
    fn index(&self, kind: TypeId) -> &TypeDef {
        &self.types[kind.index()]
    }
}

/// The bits of a [`fingerprint`] for the recipients and the urgency of a bulk type. A type flows although they differ.
const ADVISORY_BITS: u32 = 0xfff;

/// Covers what two nodes should agree on about a type. Priorities and budgets may differ.
pub fn fingerprint(def: &TypeDef) -> u32 {
    let binding = digest(&(def.policy, def.limits.map(|limits| limits.expiry)));
    binding & !ADVISORY_BITS | digest(&(def.to, def.urgency)) & ADVISORY_BITS
}

/// Whether two nodes can exchange a type.
pub fn are_compatible(fingerprint: u32, other: u32) -> bool {
    (fingerprint ^ other) & !ADVISORY_BITS == 0
}

fn digest(value: &impl serde::Serialize) -> u32 {
    crc32fast::hash(&postcard::to_stdvec(value).expect("plain data always encodes"))
}
