//! Spreads a case of another focus out: its time-sensitive types get `hops`, and its team may become a large one.

use rand::Rng;
use rille_scenario::Scenario;
use rille_types::{MAX_NODES, MAX_VOTERS, Policy, TypeDef};

use super::Focus;
use super::deadline::deadline_is_possible;
use super::draw::{Draw, list, name, time};

/// The most relays that run. Each costs as much to play as any other node.
const MOST_RELAYS: usize = 20;
/// A case's loads are drawn for its first few nodes, so slower radios have no air for the relays.
const LEAST_RATE_BPS: u64 = 500_000;

impl Draw {
    pub fn case_with_hops(&mut self, seed: u64) -> String {
        let (text, plain) = self.apt_case(seed, |_, _, plain| {
            plain.nodes.len() > 2 && plain.team.types.iter().any(may_have_hops)
        });
        self.with_hops(text, &plain, plain.nodes.len() - 2)
    }

    /// Most of the team's places are relays that never start. The others form a line with the case's own nodes.
    pub fn large_case(&mut self, seed: u64) -> String {
        let (text, plain) = self.apt_case(seed, |focus, text, plain| {
            let radio = plain.radio();
            // A case without outages may count on its team being together.
            let is_free =
                focus == Focus::Disks && text.contains("[outages]") && !text.contains("[[topology]]");
            is_free && radio.broadcast && radio.rate_bps >= LEAST_RATE_BPS
        });
        let few = plain.nodes.len();
        self.size = self.rng.random_range(MAX_VOTERS + 1..=MAX_NODES);
        let (order, relays) = (self.some_nodes(self.size), self.rng.random_range(1..=MOST_RELAYS));
        let relay = |node: &usize| format!("[[node]]\nname = {}\nrole = \"relay\"\n\n", name(*node));
        let ahead: String = order.iter().filter(|node| **node >= few).map(relay).collect();
        self.table("[[topology]]");
        self.set("at", time(0.0));
        self.set("lines", list([list(order.iter().copied().filter(|node| *node < few + relays).map(name))]));
        self.duration = plain.duration.as_secs_f64();
        (few..few + relays).for_each(|node| self.relays_faults(node));
        (few + relays..self.size).for_each(|node| self.fault(0.0, node, "leave"));

        let (_, text) = text.split_once('\n').expect("the first line says whether the deadline is checked");
        let text = text.replacen("[[node]]", &(ahead + "[[node]]"), 1) + &self.tables;
        let large = Scenario::parse(&text).unwrap_or_else(|error| panic!("drew a wrong scenario: {error}"));
        format!("check_deadline = {}\n{}", deadline_is_possible(&large), self.with_hops(text, &plain, relays))
    }

    pub fn apt_case(
        &mut self,
        seed: u64,
        is_apt: impl Fn(Focus, &str, &Scenario) -> bool,
    ) -> (String, Scenario) {
        loop {
            let (focus, text) = self.other_case(seed);
            let plain = Scenario::parse(&text).expect("a drawn scenario is valid");
            if is_apt(focus, &text, &plain) {
                return (text, plain);
            }
        }
    }

    fn with_hops(&mut self, mut text: String, plain: &Scenario, most: usize) -> String {
        for def in plain.team.types.iter().filter(|def| may_have_hops(def)) {
            if self.chance(0.8) {
                let (line, hops) =
                    (format!("name = {:?}\n", def.name), self.any_scale(1.0..=most as f64).round());
                text = text.replace(&line, &format!("{line}hops = {hops}\n"));
            }
        }
        text
    }
}

fn may_have_hops(def: &TypeDef) -> bool {
    def.limits.is_some() && def.policy != Policy::None
}
