//! Draws the cases of [`Focus::Networks`](super::Focus::Networks): a case with docks, on a radio of a kind that teams buy.

use rille_scenario::{FaultKind, Scenario, Trouble};
use rille_types::NodeId;

use super::deadline::deadline_is_possible;
use super::draw::{Draw, name, time};

impl Draw {
    pub fn case_on_network(&mut self, seed: u64) -> String {
        let docked = self.case_with_docks(seed);
        self.tables.clear();
        let plain = Scenario::parse(&docked).expect("a drawn scenario is valid");
        // A team cannot settle without its hub.
        let stays = |node: &NodeId| {
            let mut faults = plain.faults.iter().filter(|fault| fault.node == *node);
            !faults.any(|fault| {
                matches!(fault.kind, FaultKind::Trouble(Trouble::Retire | Trouble::Leave | Trouble::Join))
            })
        };
        let hub = self.some_nodes(plain.nodes.len()).into_iter().map(|node| NodeId(node as u8)).find(stays);
        let routing = self.one_of(["none", "mesh", "mesh", "hub", "hub"]);
        let mut floods = 1;
        match (routing, hub) {
            ("mesh", _) => {
                floods = self.one_of([1, 1, 3]);
                self.set("routing", "\"mesh\"");
                self.set("flood_copies", floods);
            }
            ("hub", Some(hub)) => {
                self.set("routing", "\"hub\"");
                self.set("hub", name(hub.index()));
            }
            _ => {}
        }
        if !self.tables.is_empty() && self.chance(0.3) {
            let hop_latency = self.any_scale(0.001..=0.03);
            self.set("hop_latency", time(hop_latency));
        }
        let with = |text: &str, keys: &str| text.replacen("[radio]\n", &format!("[radio]\n{keys}"), 1);
        let declared = with(&docked, &std::mem::take(&mut self.tables));
        let measured = with(&declared, "declared = false\n");
        // The loads were drawn for the limits that follow from the declared rate.
        let takes_loads = Scenario::parse(&measured).is_ok_and(|case| {
            case.loads.iter().all(|load| {
                let most = |case: &Scenario| case.team.types[load.kind.index()].limits.map(|it| it.max_bytes);
                most(&case).is_none_or(|most| *load.bytes.end() <= most) || most(&case) == most(&plain)
            })
        });
        let text = if takes_loads && self.chance(0.8) { measured } else { declared };
        let routed = Scenario::parse(&text).expect("a drawn scenario is valid");
        let deadline = |is_checked: bool| format!("check_deadline = {is_checked}\n");
        let settle = |seconds: f64| format!("settle = {}\n", time(seconds));
        let seconds = plain.settle.as_secs_f64();
        text.replacen(&deadline(plain.check_deadline), &deadline(deadline_is_possible(&routed)), 1).replacen(
            &settle(seconds),
            &settle(seconds * routed.copies() / f64::from(floods)),
            1,
        )
    }
}
