//! The `keep` keys of a team file: for how long each node keeps a type's history.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{DurationText, Mistake, NodeId, NodeSet, NodeTable, Policy, Team, TypeDef};

/// When history goes: the records that no voter or member is owed, and that every cursor has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// When its room is needed, whatever observers lack.
    WhileRoom,
    /// At this age, or earlier as if nothing were stated.
    For(Duration),
    /// When its room is needed, and the observers in the type's `to` have it.
    Delivered,
    /// Never.
    Always,
}

impl FromStr for Keep {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match &*text.trim().to_lowercase().replace(['_', ' '], "-") {
            "while-room" => Ok(Self::WhileRoom),
            "delivered" => Ok(Self::Delivered),
            "always" => Ok(Self::Always),
            // Other stores read that as no limit.
            "0" => Err("\"0\" could mean at once or never: write \"0s\" or \"always\"".into()),
            // Other durations read that as minutes. Here it may well mean months, and history would go for good.
            _ if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M") => {
                Err(format!("the M of {text:?} could mean months or minutes: write \"months\" or \"min\""))
            }
            _ => text.parse().map(|DurationText(age)| Self::For(age)).map_err(|_| {
                format!(
                    "{text:?} is no value of `keep`: expected a duration such as \"7d\", or \"while-room\", \
                     \"delivered\" or \"always\""
                )
            }),
        }
    }
}

impl fmt::Display for Keep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::WhileRoom => f.write_str("while-room"),
            Self::For(age) => DurationText(age).fmt(f),
            Self::Delivered => f.write_str("delivered"),
            Self::Always => f.write_str("always"),
        }
    }
}

impl Serialize for Keep {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Keep {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer).map_err(|_: D::Error| {
            de::Error::custom(
                "expected text in quotes, such as \"7d\", and quotes around a type's name that has a dot",
            )
        })?;
        text.parse().map_err(de::Error::custom)
    }
}

/// What a team file states about one type's history.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Retention {
    /// In the type's table.
    pub of_type: Option<Keep>,
    /// In the nodes' tables, which override that.
    pub of_nodes: BTreeMap<NodeId, Keep>,
    /// Present if a revision states these, and not a robot's own file.
    pub revised: Option<KeepChanges>,
}

/// The tables in which the team's revisions have changed a type's `keep`. A robot's own `"always"` outlasts any other revision.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KeepChanges {
    /// The type's.
    pub of_type: bool,
    /// Those of nodes.
    pub of_nodes: NodeSet,
}

impl Retention {
    /// What holds on one node.
    pub fn of(&self, node: NodeId) -> Option<Keep> {
        self.of_nodes.get(&node).copied().or(self.of_type)
    }

    /// The age at which that node lets history go, if there is one.
    pub fn age(&self, node: NodeId) -> Option<Duration> {
        if let Some(Keep::For(age)) = self.of(node) { Some(age) } else { None }
    }
}

impl TypeDef {
    /// The recipients that are told to keep each record until the observers have it.
    pub fn custodians(&self) -> NodeSet {
        let keeps = |node: &NodeId| matches!(self.retention.of(*node), Some(Keep::Delivered | Keep::Always));
        self.to.unwrap_or(NodeSet::EMPTY).iter().filter(keeps).collect()
    }

    /// Refuses a `keep` that could not work for this type.
    pub(crate) fn check_keep(&self, keep: Keep) -> Result<(), Mistake> {
        let (name, is_urgent) = (&self.name, self.limits.is_some());
        let (cause, fix) = match keep {
            _ if self.policy == Policy::Latest && !is_urgent => (
                format!("{name:?} has policy `latest`, so it has current values and no history"),
                "remove `keep`, and delete the keys that you no longer need",
            ),
            Keep::Delivered | Keep::Always if is_urgent => (
                format!(
                    "{name:?} is time-sensitive, and its history must never take the room of new records"
                ),
                "give a duration, or write what must stay to a mission-critical type",
            ),
            Keep::Delivered if self.to.is_none() => (
                format!("\"delivered\" waits for the observers in `to`, and {name:?} has no `to`"),
                "name all of the type's recipients in `to`",
            ),
            _ => return Ok(()),
        };
        Err(Mistake::new("keep", cause, fix))
    }
}

impl Team {
    /// Takes the `keep` of a node's table. That may name the first `declared` types.
    pub(crate) fn take_keep(
        &mut self,
        node: NodeId,
        table: &NodeTable,
        declared: usize,
    ) -> Result<(), Mistake> {
        for (name, &keep) in &table.keep {
            let Some(def) = self.types[..declared].iter_mut().find(|def| def.name == *name) else {
                let cause = format!("{:?} is to keep {name:?}, which is not a type", table.name);
                return Err(Mistake::new("keep", cause, "give the name of a [[type]] table"));
            };
            def.check_keep(keep)?;
            def.retention.of_nodes.insert(node, keep);
        }
        Ok(())
    }
}
