//! Draws further ways to claim for a finished case, from a sequence of their own.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_scenario::Scenario;

use super::draw::{Draw, list, time};

impl Draw {
    /// In two cases of five, the claimants also make claims that they give up, or that name several of their tasks.
    /// Half of those go by shifts, which the claimants close.
    pub fn attempts(&mut self, case: &Scenario) {
        self.rng = Pcg64Mcg::from_rng(&mut case.rng("attempts", 0));
        let Some(load) = case.claim_loads.first().filter(|_| self.chance(0.4)) else { return };
        self.table("[[claims]]");
        self.set("nodes", list(load.nodes.iter().map(|node| format!("{:?}", case.team.nodes[node.index()]))));
        self.set("every", time(load.every.as_secs_f64() * 2.0));
        self.set("tasks", load.tasks + 2);
        self.set("hold", time(load.hold.as_secs_f64()));
        self.set_share("complete", load.complete);
        let fallbacks = if self.chance(0.5) { self.rng.random_range(1..=4) } else { 0 };
        self.set("fallbacks", fallbacks);
        if fallbacks == 0 || self.chance(0.7) {
            let within = self.any_scale(0.005..=10.0);
            self.set("within", time(within));
        }
        if self.chance(0.5) {
            let shift = case.duration.as_secs_f64() * self.uniform(0.15..=0.6);
            self.set("shift", time(shift));
        }
    }
}
