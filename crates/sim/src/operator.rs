//! The calls that an operator makes.

use std::cmp::Reverse;

use rille_claims::{Change, Newcomer, Request, Revision, Revocation, TaskState, TaskView};
use rille_scenario::{FaultKind, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Policy, Team, Time, TypeDef, Urgency};

/// The node at which an operator brings `trouble` upon `node`: the first of those that live longest.
pub fn place(scenario: &Scenario, node: NodeId, trouble: Trouble) -> NodeId {
    let death = |node| {
        let faults = scenario.faults.iter().filter(|fault| fault.node == node && fault.at < scenario.end());
        let deaths =
            faults.filter(|fault| matches!(fault.kind, FaultKind::Trouble(Trouble::Retire | Trouble::Leave)));
        deaths.map(|fault| fault.at).min().unwrap_or(Time::NEVER)
    };
    let candidates = match trouble {
        Trouble::DiskFaults(_) | Trouble::Revise if scenario.readers().contains(node) => return node,
        Trouble::Join | Trouble::Role(_) => scenario.team.founders().len(),
        _ => scenario.nodes.len(),
    };
    (scenario.readers() & NodeSet::all(candidates))
        .iter()
        .min_by_key(|node| Reverse(death(*node)))
        .unwrap_or(node)
}

/// What an operator who sees `tasks` and `revision` asks for, to bring `trouble` upon `node`.
pub fn orders(
    team: &Team,
    node: NodeId,
    trouble: Trouble,
    tasks: &[TaskView],
    revision: u32,
) -> Vec<Request> {
    let change = |change| vec![Request::Change(change)];
    match trouble {
        Trouble::Retire => vec![Request::Retire(node)],
        // With the newcomers before it, so that each gets its place whichever call comes first.
        Trouble::Join => {
            let places = (team.founders().len() as u8..=node.0).map(NodeId);
            let newcomer = |node: NodeId| Newcomer {
                role: team.roles.of(node),
                ..Newcomer::named(&team.nodes[node.index()])
            };
            change(Change { add: places.map(newcomer).collect(), ..Change::default() })
        }
        Trouble::DiskFaults(faults) => change(Change { disk_faults: Some(faults), ..Change::default() }),
        Trouble::Role(role) => change(Change { roles: vec![(node, role)], ..Change::default() }),
        Trouble::Revise | Trouble::Replace(_) => change(Change {
            revise: Some(Revision { number: revision + 1, packed: vec![node.0] }),
            ..Change::default()
        }),
        Trouble::Revoke => {
            let held = tasks.iter().filter(|task| task.state == TaskState::Held(node));
            let completed = tasks.iter().find(|task| task.state == TaskState::Completed(node));
            let revoke = |view: &TaskView| {
                // Half of the calls name their grant.
                let fence = Some(view.fence).filter(|fence| fence % 2 == 0);
                let reopen = view.state == TaskState::Completed(node);
                Request::Revoke(view.task.clone(), Revocation { fence, reopen })
            };
            held.chain(completed).map(revoke).collect()
        }
        _ => Vec::new(),
    }
}

/// What a node runs on under a revision. Each turns `compress` round, and adds a type that nobody writes, which gives the claims another number.
/// Each has the `to` of `last`.
pub fn revised(team: &Team, revision: u32, last: &Team) -> Team {
    let turned = team.types.iter().zip(&last.types).map(|(def, last)| TypeDef {
        compress: def.compress != (revision % 2 == 1),
        to: if revision > 0 { last.to } else { def.to },
        ..def.clone()
    });
    let added = (1..=revision).map(|number| TypeDef {
        name: format!("added-{number}"),
        policy: Policy::All,
        urgency: Urgency::Key,
        to: None,
        limits: None,
        ..team.types[0].clone()
    });
    Team { types: turned.chain(added).collect(), ..team.clone() }
}
