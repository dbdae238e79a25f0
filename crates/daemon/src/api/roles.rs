//! A node that has lost its disk goes by the roles of its team file, until it has heard of the team's changes.

use rille_core::Refusal;
use rille_types::NodeId;
use tonic::Result;

use super::{replies, strangers};
use crate::shared::Shared;

/// Has a call try again later that would be refused because `node` is a relay, while that may be out of date.
pub fn defer(shared: &Shared, node: NodeId) -> Result<()> {
    if !shared.with_boot(|boot, _| boot.node.may_be_former_relay(node))? {
        return Ok(());
    }
    let name = &shared.team().nodes[node.index()];
    let cause =
        format!("this node has had a disk fault, and has yet to hear whether {name:?} is still a relay");
    Err(replies::refusal(Refusal::CatchingUp(cause)))
}

/// Waits for that instead, for a call that outlasts restarts.
pub async fn settled(shared: &Shared, node: NodeId) -> Result<()> {
    strangers::while_deferred(|| defer(shared, node)).await
}
