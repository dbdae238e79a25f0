//! What keeps owed bytes from a teammate.

use rille_types::{NodeId, Team, TypeId};
use serde::{Deserialize, Serialize};

/// Why some of what a teammate is owed does not flow. Those that come later here are the harder to wait out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Obstacle {
    /// It is no neighbour, and has acknowledged nothing of this type yet. So an obstacle on the way would not have shown.
    Unknown(TypeMark),
    /// No way to it is known.
    OutOfReach,
    /// There is a way, but it has acknowledged nothing of this type for longer than that explains.
    Stalled(TypeMark),
    /// Its disk has no room.
    Full,
    /// The team file of this node, which is the teammate or the next hop to it, lacks the type or differs on it.
    Unshared(NodeId, TypeMark),
    /// No chain of radios carries the type there.
    NoRadio(TypeMark),
}

impl Obstacle {
    /// In a few words, of which the teammate is the subject.
    pub fn describe(self, team: &Team) -> String {
        match self {
            Self::Unknown(kind) => format!("unknown until it acknowledges {:?}", kind.name(team)),
            Self::OutOfReach => "out of reach".into(),
            Self::Stalled(kind) => format!("stalled on {:?}", kind.name(team)),
            Self::Full => "disk full".into(),
            Self::Unshared(node, kind) => {
                let node = team.nodes.get(node.index()).map_or("?", String::as_str);
                format!("the team file of {node:?} differs on {:?}", kind.name(team))
            }
            Self::NoRadio(kind) => format!("no radios carry {:?} there", kind.name(team)),
        }
    }
}

/// Stands for a type's name between nodes, since team files may list their types differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TypeMark([u8; 3]);

impl TypeMark {
    pub fn of_name(name: &str) -> Self {
        let [mark @ .., _] = crc32fast::hash(name.as_bytes()).to_le_bytes();
        Self(mark)
    }

    /// The lanes of a type of files have that type's mark.
    pub fn of(team: &Team, kind: TypeId) -> Self {
        Self::of_name(team.declared_name(&team.types[kind.index()]))
    }

    /// `?` for a type that this team file lacks.
    pub fn name(self, team: &Team) -> &str {
        team.types.iter().find(|def| Self::of_name(&def.name) == self).map_or("?", |def| &def.name)
    }
}
