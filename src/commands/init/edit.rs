//! Whether a node could start on an edited team file.

use std::sync::Arc;

use anyhow::{Context, Result};
use rille_core::{Node, OpenError};
use rille_log::FsDisk;
use rille_types::{NodeDir, NodeId, Team};

/// The changed settings that a log refuses once it has used them.
pub fn changes_fixed_at_first_use(before: &Team, team: &Team) -> Vec<String> {
    let types = team.types_without_lanes().filter(|def| {
        before.type_id(&def.name).is_some_and(|kind| before.types[kind.index()].layout() != def.layout())
    });
    let types = types.map(|def| format!("the policy or urgency of {:?}", def.name));
    let nodes = team.everyone().iter().filter(|node| before.roles.of(*node) != team.roles.of(*node));
    types.chain(nodes.map(|node| format!("the role of {:?}", team.nodes[node.index()]))).collect()
}

/// Fails if the node's log refuses `team`, or cannot be read and may refuse one of the `changes`.
pub fn check_log(dir: &NodeDir, team: &Team, node: NodeId, changes: &[String]) -> Result<()> {
    if !dir.log().exists() {
        return Ok(());
    }
    let disk = FsDisk::open_read_only(dir.log()).map_err(OpenError::from);
    let path = dir.path().display();
    match (disk.and_then(|disk| Node::check_team(team, node, Arc::new(disk))), changes.first()) {
        (Err(error @ OpenError::Mismatch(_)), _) => Err(error)
            .with_context(|| format!("the node in {path} would not start, so nothing was refreshed")),
        (Err(error), Some(change)) => Err(error).with_context(|| {
            format!("cannot tell whether the node in {path} would start with a change of {change}")
        }),
        _ => Ok(()),
    }
}
