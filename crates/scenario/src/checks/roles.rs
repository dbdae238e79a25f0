//! Refuses work and faults that do not suit a node's role.

use rille_types::{Mistake, NodeSet, Roles};

use crate::{Fault, FaultKind, Scenario, Trouble};

pub(super) fn check(scenario: Scenario) -> Result<Scenario, Mistake> {
    let loads = scenario.loads.iter().map(|load| ("load", load.nodes)).enumerate();
    let claims = scenario.claim_loads.iter().map(|load| ("claims", load.nodes)).enumerate();
    let wants = scenario.wants.iter().map(|want| ("want", NodeSet::of(want.node))).enumerate();
    let first_relay = |nodes: NodeSet| (nodes - scenario.readers()).iter().next();
    for (index, (table, nodes)) in loads.chain(claims).chain(wants) {
        if let Some(relay) = first_relay(nodes) {
            let cause =
                format!("{:?} is a relay, and has no application", scenario.team.nodes[relay.index()]);
            return Err(Mistake::new(
                format!("{table}.{index}.nodes"),
                cause,
                "leave it out, or give it another role",
            ));
        }
    }
    let busy = scenario
        .loads
        .iter()
        .map(|load| load.nodes)
        .chain(scenario.claim_loads.iter().map(|load| load.nodes));
    let idle_guests = busy.fold(scenario.always(Roles::guests), |idle, nodes| idle - nodes);
    let cannot_leave =
        |fault: &Fault| fault.kind == FaultKind::Trouble(Trouble::Leave) && !idle_guests.contains(fault.node);
    if let Some(index) = scenario.faults.iter().position(cannot_leave) {
        let cause = "only a relay, or an observer that neither writes nor claims, can leave";
        return Err(Mistake::new(format!("fault.{index}.node"), cause, "use the kind \"retire\""));
    }
    Ok(scenario)
}
