//! From the verdicts on the nodes' bulletins to the API's view of the team.

use std::time::Duration;

use rille_client::proto::{Backlog, Debt, Hearing, TeamLink, TeamStatus, Teammate, team_link, teammate};
use rille_core::{Bulletin, Bulletins, Obstacle};
use rille_types::{NodeId, Team};
use rille_view::{LinkCondition, LinkView, NodeState, NodeView};

pub fn team_status(team: &Team, bulletins: &Bulletins) -> TeamStatus {
    let view = rille_view::judge(bulletins);
    TeamStatus {
        nodes: view.nodes.into_iter().map(|node| with_figures(team, bulletins, node)).collect(),
        links: view.links.into_iter().map(|each| link(team, each)).collect(),
    }
}

/// A teammate may know of newcomers that this node does not.
fn name(team: &Team, node: NodeId) -> String {
    team.nodes.get(node.index()).cloned().unwrap_or_else(|| format!("#{}", node.0))
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

fn judged(team: &Team, view: NodeView) -> Teammate {
    let state = match view.state {
        NodeState::Up => teammate::State::Up,
        NodeState::OneWay => teammate::State::OneWay,
        NodeState::OutOfReach => teammate::State::OutOfReach,
        NodeState::Unknown => teammate::State::Unknown,
    };
    let debt = |node, bytes, obstacle: Obstacle| Debt {
        node: name(team, node),
        bytes,
        reason: obstacle.describe(team),
    };
    Teammate {
        node: name(team, view.node),
        state: state.into(),
        hops: view.hops.map(u32::from),
        witnesses: view.witnesses.iter().map(|node| name(team, node)).collect(),
        seen_ms: view.seen.map(millis),
        held_by: view
            .held_by
            .into_iter()
            .map(|(node, bytes)| debt(node, bytes, Obstacle::OutOfReach))
            .collect(),
        slowest: view.slowest.map(|(debt, _)| name(team, debt.node)),
        drain_ms: view.slowest.map_or(0, |(_, time)| millis(time)),
        blocked: view.blocked.into_iter().map(|(it, obstacle)| debt(it.node, it.bytes, obstacle)).collect(),
        ..Default::default()
    }
}

fn with_figures(team: &Team, bulletins: &Bulletins, view: NodeView) -> Teammate {
    let Some(Bulletin { age, said, .. }) = bulletins.figures.get(&view.node) else {
        return judged(team, view);
    };
    let hearing = |&(node, loss)| Hearing { node: name(team, node), loss: f64::from(loss) / 100.0 };
    let [header_bytes, control_bytes, urgent_bytes, bulk_bytes] = said.sent;
    Teammate {
        age_ms: Some(millis(*age)),
        version: said.version.map(|number| number.to_string()).join("."),
        revision: said.revision,
        keys: said.keys.iter().map(hex::encode).collect(),
        hears: said.hears.iter().map(hearing).collect(),
        hears_more: said.unlisted.into(),
        waiting: said
            .waiting
            .iter()
            .map(|&(mark, bytes)| Backlog { r#type: mark.name(team).into(), bytes })
            .collect(),
        header_bytes,
        control_bytes,
        urgent_bytes,
        bulk_bytes,
        ..judged(team, view)
    }
}

fn link(team: &Team, view: LinkView) -> TeamLink {
    let state = match view.state {
        LinkCondition::Up => team_link::State::Up,
        LinkCondition::Lossy => team_link::State::Lossy,
        LinkCondition::OneWay => team_link::State::OneWay,
        LinkCondition::Gone => team_link::State::Gone,
        LinkCondition::Unknown => team_link::State::Unknown,
    };
    // The interfaces of a radio have its name.
    let mut radios: Vec<_> =
        view.radios.iter().filter_map(|place| Some(team.radios().nth(*place)?.name.to_owned())).collect();
    radios.sort_unstable();
    radios.dedup();
    TeamLink {
        ends: view.ends.map(|node| name(team, node)).into(),
        state: state.into(),
        age_ms: millis(view.age),
        loss: view.loss.map(|loss| f64::from(loss) / 100.0),
        radios,
    }
}
