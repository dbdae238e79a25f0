//! Adding nodes to a running team.
//!
//! A node's tables have the size of its team, so when the roster outgrows that, the node lists the newcomers in its
//! directory and opens again.

use anyhow::{Result, anyhow, ensure};
use rille_claims::Newcomer;
use rille_types::{Deployment, FileError, NewcomerFile, NodeDir, NodeTable, Transport};

use crate::directory::{read_deployment, read_newcomers, write_newcomers};

/// The `nodes` that an operator wants to add, if every node's files would still make sense with them.
pub fn check(dir: &NodeDir, nodes: Vec<NodeTable>) -> Result<Vec<Newcomer>> {
    let mut newcomers = read_newcomers(dir)?;
    let team = read_deployment(dir, &newcomers)?.team;
    for node in &nodes {
        ensure!(!team.founders().contains(&node.name), "the team has had {:?} from the start", node.name);
    }
    newcomers.nodes.extend(nodes.iter().filter(|node| team.node_id(&node.name).is_none()).cloned());
    let Deployment { team, transports } = read_deployment(dir, &newcomers).map_err(without_place)?;
    let newcomer = |NodeTable { name, .. }| {
        let address = match (transports.first(), team.node_id(&name)) {
            (Some(Transport::Unicast { addresses, .. }), Some(node)) => Some(addresses[node.index()]),
            _ => None,
        };
        Newcomer { name, address }
    };
    Ok(nodes.into_iter().map(newcomer).collect())
}

/// The mistake is in the request, and not at any line of the team file.
fn without_place(error: anyhow::Error) -> anyhow::Error {
    error
        .downcast::<FileError>()
        .map_or_else(|error| error, |mistake| anyhow!("{}; {}", mistake.cause, mistake.fix))
}

/// Lists the roster's newcomers in the node's directory.
pub fn record(dir: &NodeDir, newcomers: &[Newcomer]) -> Result<()> {
    let table = |Newcomer { name, address }: &Newcomer| NodeTable {
        address: address.map(|address| address.to_string()),
        ..NodeTable::named(name)
    };
    write_newcomers(dir, &NewcomerFile { nodes: newcomers.iter().map(table).collect() })
}
