//! Draws the cases of [`Focus::Keep`]: history that must stay, or that goes at an age.

use rand::Rng;
use rille_scenario::Scenario;
use rille_types::{Policy, Role, TypeDef};

use super::Focus;
use super::contacts::{LEAST_BUDGET, QUIET};
use super::draw::{Draw, Theme, list, name, time};
use super::guests::AMPLE_BUDGET;
use super::room::PROBING;

impl Draw {
    /// A case of another focus, with a `keep` for some types and nodes.
    pub fn case_with_keep(&mut self, seed: u64) -> String {
        let text = match self.one_of([Focus::Roles, Focus::Messages, Focus::Everything, Focus::Everything]) {
            Focus::Roles => self.case_with_roles(seed),
            Focus::Messages => self.case_with_messages(seed),
            _ => self.other_case(seed).1,
        };
        let case = Scenario::parse(&text).expect("a drawn scenario is valid");
        self.duration = case.duration.as_secs_f64();
        // Those cases demand that every budget drains.
        let has_room = case.nodes.iter().all(|node| node.disk_budget.is_none());
        let with_history =
            case.team.types.iter().filter(|def| def.policy != Policy::Latest || def.limits.is_some());
        let (mut text, mut of_nodes) = (text, vec![Vec::new(); case.nodes.len()]);
        for def in with_history {
            if self.chance(0.6) {
                let head = format!("[[type]]\nname = {:?}\n", def.name);
                text = text.replacen(&head, &format!("{head}keep = {}\n", self.keep(def, has_room)), 1);
            }
            for node in case.readers().iter() {
                if self.chance(0.25) {
                    of_nodes[node.index()].push(format!("{:?} = {}", def.name, self.keep(def, has_room)));
                }
            }
        }
        of_nodes.iter().enumerate().filter(|(_, keeps)| !keeps.is_empty()).fold(
            text,
            |text, (node, keeps)| {
                let line = format!("\nname = {}\n", name(node));
                text.replacen(&line, &format!("{line}keep = {{ {} }}\n", keeps.join(", ")), 1)
            },
        )
    }

    fn keep(&mut self, def: &TypeDef, has_room: bool) -> String {
        match self.rng.random_range(0..6) {
            0 if has_room && def.limits.is_none() => "\"always\"".into(),
            1 if def.to.is_some() && def.limits.is_none() => "\"delivered\"".into(),
            2 => "\"while-room\"".into(),
            _ => time(self.any_scale(0.1..=self.duration * 2.0)),
        }
    }

    /// More is written for an observer than a budget holds, while it comes and goes. The first node may be its custodian.
    pub fn custody(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Budget, 0, 20e6);
        (self.size, self.duration) = (self.one_of([3, 4, 4, 5]), self.any_scale(20.0..=60.0).round() + QUIET);
        self.calm_radio();
        let (observer, custody) = (self.size - 1, self.one_of(["", "delivered", "delivered", "always"]));
        let is_ample = custody == "always" || self.chance(0.6);
        self.node_as(0, Role::Voter);
        if is_ample {
            self.set("disk_budget", AMPLE_BUDGET);
        }
        if !custody.is_empty() {
            self.set("keep", format_args!("{{ image = \"{custody}\" }}"));
        }
        let (mut writers, mut recipients) = (vec![0], vec![0, observer]);
        for node in 1..observer {
            let role = if node == 1 { Role::Member } else { self.one_of([Role::Member, Role::Relay]) };
            self.node_as(node, role);
            if role == Role::Member {
                writers.extend([node; 2]);
                recipients.extend(self.chance(0.5).then_some(node));
            }
        }
        self.node_as(observer, Role::Observer);
        self.kind("image", "all", "key");
        self.set("to", list(recipients.into_iter().map(name)));
        self.kind("finding", "all", "mission-critical");
        let keep = self.one_of(["while-room", "always", "5s"]);
        self.set("keep", format_args!("\"{keep}\""));

        if self.chance(0.7) {
            let line: Vec<_> =
                self.some_nodes(self.size).into_iter().filter(|node| *node != observer).collect();
            let line = [line, vec![observer]].concat();
            let loss = self.one_of([0.0, 0.1]);
            self.links_at(0.0, &line.windows(2).map(|pair| [pair[0], pair[1]]).collect(), loss);
        }
        let mut at = self.one_of([0.0, 3.0]);
        while at < self.duration - QUIET {
            let length = self.any_scale(5.0..=60.0).min(self.duration - QUIET - at);
            self.lasting_fault(at, observer, "cut", length.max(0.01));
            at += length + self.any_scale(0.5..=8.0);
        }
        for _ in 0..self.one_of([0, 2, 6]) {
            let (at, node, kind) =
                (self.moment(), self.rng.random_range(0..self.size), self.one_of(["kill", "crash"]));
            let length = self.any_scale(0.05..=8.0);
            self.lasting_fault(at, node, kind, length);
        }
        if self.chance(0.3) {
            let (at, node) = (self.moment(), self.rng.random_range(1..self.size));
            let kind = self.one_of(["wipe", "restore", "damage"]);
            self.lasting_fault(at, node, kind, 0.1);
        }
        for _ in 0..2 {
            let most_bytes = self.any_scale(2e4..=LEAST_BUDGET / 4.2);
            self.burst("image", &writers, 4e6, most_bytes);
        }
        self.window_of("finding", vec![0, 1], (0.0, self.duration), 1.0);
        self.set("bytes", 100);
        self.window_of("image", vec![0, 1], (self.duration - PROBING, self.duration), 1.0);
        self.set("bytes", 100);
        (0..2).for_each(|node| self.lasting_fault(self.duration - PROBING, node, "drained", 0.0));
    }
}
