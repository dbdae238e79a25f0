//! Draws the further radios of [`Focus::Radios`](super::Focus::Radios). The first still has every node and type.

use rand::Rng;
use rille_scenario::Scenario;
use rille_types::Time;

use super::draw::{Draw, list, name, time};

impl Draw {
    pub fn further_radios(&mut self, head: &str) {
        let tables = self.tables.split("[[type]]\nname = ").skip(1);
        let kinds: Vec<String> = tables.filter_map(|table| Some(table.lines().next()?.into())).collect();
        // The founders' team file cannot name a node that joins.
        let has_newcomer = self.values_of("kind").any(|kind| kind == "\"join\"");
        let is_compared = self.values_of("kind").any(|kind| kind == "\"compare\"");
        let plain = Scenario::parse(&(head.to_owned() + &self.tables)).expect("a drawn scenario is valid");
        for radio in 0..self.one_of([1, 1, 2, 3]) {
            self.table(&format!("[radios.r{radio}]"));
            let mut nodes: Vec<_> = (0..self.size).collect();
            if !has_newcomer && self.chance(0.6) {
                let count = self.rng.random_range(2..=self.size);
                nodes = self.some_nodes(count);
                self.set("nodes", list(nodes.iter().copied().map(name)));
            }
            if self.chance(0.5) {
                let carried: Vec<_> = kinds.iter().filter(|_| self.chance(0.5)).cloned().collect();
                self.set("types", list(carried));
            }
            let (mut mean_bps, has_outages) = (self.further_figures(), self.chance(0.6));
            if has_outages {
                self.table(&format!("[radios.r{radio}.outages]"));
                let (scope, up, mean_up) =
                    (self.one_of(["mesh", "link"]), self.uniform(0.2..=0.9), self.any_scale(1.0..=30.0));
                self.set("scope", format_args!("{scope:?}"));
                self.set_share("up", up);
                self.set("mean_up", time(mean_up));
                mean_bps *= up;
            }
            if is_compared && mean_bps < self.rate_bps {
                self.end_like_first(&plain, radio, &nodes);
            }
        }
    }

    /// Leaves a radio only the links that the first ends with. The time before neighbours are compared is what their backlogs
    /// need on that one.
    fn end_like_first(&mut self, plain: &Scenario, radio: usize, nodes: &[usize]) {
        let last = plain.radios[0].topology.last().expect("a radio has links");
        let pairs = nodes.iter().flat_map(|a| nodes.iter().map(|b| [*a, *b]));
        let linked = pairs.filter(|&[a, b]| a < b && last.loss[a][b].is_some());
        self.table("[[topology]]");
        self.set("radio", format_args!("\"r{radio}\""));
        self.set("at", time((last.at - Time::ZERO).as_secs_f64()));
        self.set("groups", list(linked.map(|pair| list(pair.map(name)))));
    }

    /// Returns the rate.
    fn further_figures(&mut self) -> f64 {
        let (rate_bps, mtu) = (self.any_scale(50e3..=50e6).round(), self.one_of([1500, 1500, 600, 250]));
        let (access, broadcast) =
            (self.one_of(["queue", "carrier-sense", "duplex"]), self.size > 6 || self.chance(0.7));
        let (loss, latency) = (self.one_of([0.0, 0.03, 0.1]), self.mostly(0.0, 0.005..=1.5));
        self.set("rate_bps", rate_bps);
        self.set("mtu", mtu);
        self.set("access", format_args!("{access:?}"));
        self.set("broadcast", broadcast);
        self.set_share("loss", loss);
        self.set("latency", time(latency));
        for key in ["duplicate", "reorder", "delay"] {
            let share = self.mostly(0.0, 0.002..=0.05);
            self.set_share(key, share);
        }
        rate_bps
    }
}
