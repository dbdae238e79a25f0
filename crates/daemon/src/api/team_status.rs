//! From the nodes' bulletins to the API's view of the team.

use std::time::Duration;

use rille_client::proto::{Backlog, Hearing, TeamStatus, Teammate};
use rille_core::{Bulletin, Node};
use rille_types::{NodeId, Team, Time};

pub fn team_status(team: &Team, node: &mut Node, now: Time) -> TeamStatus {
    let named = |place: NodeId| Teammate { node: team.nodes[place.index()].clone(), ..Default::default() };
    let mut bulletins = node.bulletins(now);
    let teammate = |place| match bulletins.extract_if(.., |(of, ..)| *of == place).next() {
        Some((_, age, bulletin)) => described(team, named(place), age, bulletin),
        None => named(place),
    };
    TeamStatus { nodes: (team.everyone() - node.retired()).iter().map(teammate).collect() }
}

fn described(team: &Team, teammate: Teammate, age: Duration, bulletin: Bulletin) -> Teammate {
    // That node may know of newcomers and types that this one does not.
    let name = |node: NodeId| team.nodes.get(node.index()).cloned().unwrap_or_else(|| format!("#{}", node.0));
    let kind = |mark| {
        team.types
            .iter()
            .find(|def| Bulletin::type_mark(&def.name) == mark)
            .map_or("?", |def| team.declared_name(def))
    };
    let hearing = |(node, loss)| Hearing { node: name(node), loss: f64::from(loss) / 100.0 };
    let [header_bytes, control_bytes, urgent_bytes, bulk_bytes] = bulletin.sent;
    Teammate {
        age_ms: Some(age.as_millis() as u64),
        version: bulletin.version,
        keys: bulletin.keys.iter().map(hex::encode).collect(),
        hears: bulletin.hears.into_iter().map(hearing).collect(),
        hears_more: bulletin.unlisted.into(),
        waiting: bulletin
            .waiting
            .into_iter()
            .map(|(mark, bytes)| Backlog { r#type: kind(mark).into(), bytes })
            .collect(),
        slowest: bulletin.slowest.map(|(node, _)| name(node)),
        drain_ms: bulletin.slowest.map_or(0, |(_, millis)| millis),
        header_bytes,
        control_bytes,
        urgent_bytes,
        bulk_bytes,
        ..teammate
    }
}
