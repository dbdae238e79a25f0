//! Gives roles to the nodes of a case of another focus, and adds the faults that only those roles may have.

use rille_scenario::{FaultKind, Scenario, Trouble};
use rille_types::{NodeSet, Role, Roles};

use super::Focus;
use super::contacts::QUIET;
use super::draw::{Draw, name};

/// Most draws leave too few voters for a case's faults. After so many, another case is drawn.
const TRIES: usize = 20;
const ROLES: [Role; 5] = [Role::Voter, Role::Member, Role::Observer, Role::Relay, Role::Relay];

impl Draw {
    pub fn case_with_roles(&mut self, seed: u64) -> String {
        loop {
            let (focus, text) = self.other_case(seed);
            let plain = Scenario::parse(&text).expect("a drawn scenario is valid");
            (self.size, self.duration) = (plain.nodes.len(), plain.duration.as_secs_f64());
            // The quiet time at their end is for comparisons, which need every node.
            let is_calm = matches!(focus, Focus::Contacts | Focus::Room);
            self.duration -= if is_calm { QUIET } else { 0.0 };
            if let Some(case) = (0..TRIES).find_map(|_| self.try_roles(&text, &plain, is_calm)) {
                return self.own_budgets(case, focus);
            }
        }
    }

    fn try_roles(&mut self, text: &str, plain: &Scenario, is_calm: bool) -> Option<String> {
        let voters = self.one_of([0.2, 0.6]);
        let first: Vec<_> = (0..self.size)
            .map(|_| if self.chance(voters) { Role::Voter } else { self.one_of(ROLES) })
            .collect();
        let mut last = first.clone();
        self.tables.clear();
        let founders = NodeSet::all(plain.team.founders().len()) - plain.retired();
        let has_changes = self.chance(0.25);
        for node in founders.iter().map(|node| node.index()) {
            if has_changes && self.chance(0.4) {
                last[node] = self.one_of(ROLES);
                self.fault_at_any_time(node, "change-role");
                self.set("role", format_args!("\"{}\"", last[node]));
            } else if first[node] == Role::Relay && !is_calm {
                self.relays_faults(node);
            }
        }
        let is_relay = |node: &usize| first[*node] == Role::Relay || last[*node] == Role::Relay;
        let stand_in = founders.iter().map(|node| node.index()).find(|node| !is_relay(node))?;
        let mut case = String::new();
        for line in text.lines() {
            let is_work = line.starts_with("nodes = ") || line.starts_with("to = ");
            let relays = (0..self.size).filter(|node| is_work && is_relay(node));
            case +=
                &relays.fold(format!("{line}\n"), |line, relay| line.replace(&name(relay), &name(stand_in)));
            if let Some(node) = (0..self.size).find(|node| line == format!("name = {}", name(*node))) {
                case += &format!("role = \"{}\"\n", first[node]);
            }
        }
        case += &self.tables;
        let stated = |faults: usize| format!("\ndisk_faults = {faults}\n");
        let with_faults = |faults| case.replacen(&stated(plain.team.disk_faults), &stated(faults), 1);
        let scenario = Scenario::parse(&with_faults(0)).ok()?;
        faults_to_survive(&scenario)
            .filter(|_| scenario.always(Roles::voters) != plain.team.everyone())
            .map(with_faults)
    }

    /// In half of the cases, leaves the relays with far less room than the others.
    fn own_budgets(&mut self, case: String, focus: Focus) -> String {
        let scenario = Scenario::parse(&case).expect("a drawn scenario is valid");
        let relays = scenario.always(|roles| NodeSet::ANYBODY - roles.readers());
        let changes =
            scenario.faults.iter().filter(|it| matches!(it.kind, FaultKind::Trouble(Trouble::Budget(_))));
        let changing: NodeSet = changes.map(|fault| fault.node).collect();
        let (nodes, budget) = match scenario.team.disk_budget {
            _ if relays.is_empty() || self.chance(0.5) => return case,
            Some(_) => (scenario.team.everyone() - relays - changing, "64 MiB"),
            // A relay needs room for all current values.
            None => (relays, focus.pick("256 MiB", "4 MiB")),
        };
        nodes
            .iter()
            .map(|node| format!("\nname = {}\n", name(node.index())))
            .fold(case, |case, line| case.replace(&line, &format!("{line}disk_budget = \"{budget}\"\n")))
    }

    /// No promise limits these.
    pub fn relays_faults(&mut self, node: usize) {
        for _ in 0..self.one_of([0, 0, 1, 4]) {
            let kind = self.one_of(["kill", "wipe", "wipe", "rollback", "damage"]);
            self.fault_at_any_time(node, kind);
        }
        if self.chance(0.3) {
            self.fault_at_any_time(node, "leave");
        }
    }

    fn fault_at_any_time(&mut self, node: usize, kind: &str) {
        let at = self.uniform(0.0..=self.duration);
        self.fault(at, node, kind);
    }
}

/// How many of its voters' disks a scenario loses, if the voters that it always has can survive that and their retirements.
fn faults_to_survive(scenario: &Scenario) -> Option<usize> {
    let is_of_disk = |kind| {
        matches!(
            kind,
            FaultKind::Wipe
                | FaultKind::NewLog
                | FaultKind::Rollback(..)
                | FaultKind::Trouble(Trouble::Damage)
        )
    };
    let frail: NodeSet =
        scenario.faults.iter().filter(|fault| is_of_disk(fault.kind)).map(|fault| fault.node).collect();
    let faults = (frail - scenario.always(|roles| NodeSet::ANYBODY - roles.voters())).len();
    let voters = scenario.always(Roles::voters) & NodeSet::all(scenario.team.founders().len());
    let dead = (scenario.retired() & scenario.team.roles.voters()).len();
    // A node whose last teammate has left has nobody to catch up with.
    let has_company = (NodeSet::all(scenario.team.founders().len()) - scenario.retired()).len() > 1;
    (faults + dead <= voters.len() / 2 && voters.len() > 2 * dead && has_company).then_some(faults)
}
