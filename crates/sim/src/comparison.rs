//! Compares what a node's reads give with a mirror of it, and with its neighbours.

use rille_scenario::Scenario;
use rille_types::{NodeId, NodeSet, Time};

use crate::application::Versions;
use crate::crew::Crew;
use crate::recorder::Path;

/// How a mirror differs from its node's scan. One that has read all its events does not.
pub fn with_mirror(crew: &mut Crew, scenario: &Scenario, node: NodeId, now: Time) -> Option<String> {
    let mut found = None;
    crew.with(node, |machine| {
        let mirrored = machine.application.mirror.as_ref().map(|mirror| mirror.versions.clone());
        found = mirrored.and_then(|mirrored| difference(scenario, &machine.versions(now)?, &mirrored));
    });
    found
}

/// Nodes that stay connected end with the same values, whoever else is away. The scenario says when they have had time.
pub fn with_neighbours(crew: &mut Crew, scenario: &Scenario, node: NodeId, now: Time) {
    let Some(links) = scenario.topology.iter().rfind(|entry| entry.at <= now) else { return };
    let hears = |from: NodeId, to: NodeId| links.loss[from.index()][to.index()].is_some();
    for other in scenario.node_ids().filter(|&other| other > node && hears(node, other) && hears(other, node))
    {
        let [Some(own), Some(theirs)] = [node, other].map(|each| {
            let mut versions = None;
            crew.with(each, |machine| versions = machine.versions(now));
            let is_for_both = |to: NodeSet| to.contains(node) && to.contains(other);
            versions
                .as_mut()?
                .retain(|(kind, ..), _| scenario.team.types[kind.index()].to.is_none_or(is_for_both));
            versions
        }) else {
            continue;
        };
        crew.with(node, |machine| {
            machine.recorder.count(Path::NeighboursCompared);
            if let Some(difference) = difference(scenario, &own, &theirs) {
                let other = &scenario.team.nodes[other.index()];
                machine.recorder.fail(
                    now,
                    node,
                    format!("differs from its neighbour {other} in {difference}"),
                );
            }
        });
    }
}

fn difference(scenario: &Scenario, own: &Versions, other: &Versions) -> Option<String> {
    let slot @ (kind, key, origin) =
        own.keys().chain(other.keys()).find(|slot| own.get(*slot) != other.get(*slot))?;
    let (kind, origin) = (&scenario.team.types[kind.index()].name, &scenario.team.nodes[origin.index()]);
    Some(format!("{origin}'s {kind} {key:?}: it has {:?}, against {:?}", own.get(slot), other.get(slot)))
}
