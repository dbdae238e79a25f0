//! The calls that an operator makes.

use rille_claims::{Change, Newcomer, Request, Revocation, TaskState, TaskView};
use rille_scenario::Trouble;
use rille_types::{NodeId, Team};

/// What an operator who sees `tasks` asks for, to bring `trouble` upon `node`.
pub fn orders(team: &Team, node: NodeId, trouble: Trouble, tasks: &[TaskView]) -> Vec<Request> {
    let change = |add, disk_faults| vec![Request::Change(Change { add, disk_faults })];
    match trouble {
        Trouble::Retire => vec![Request::Retire(node)],
        // With the newcomers before it, so that each gets its place whichever call comes first.
        Trouble::Join => {
            let names = &team.nodes[team.founders().len()..=node.index()];
            change(names.iter().map(|name| Newcomer { name: name.clone(), address: None }).collect(), None)
        }
        Trouble::DiskFaults(faults) => change(Vec::new(), Some(faults)),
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
