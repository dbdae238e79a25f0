//! The vocabulary that every part of Rille shares: identities, time and the team.

mod ids;
mod team;
mod time;

pub use ids::{BootId, MAX_NODES, NodeId, NodeSet, TypeId};
pub use team::{
    MAX_KEY_BYTES, MAX_RECORD_BYTES, Policy, Radio, Team, TeamKey, TypeDef, Urgency, UrgentLimits,
};
pub use time::Time;
