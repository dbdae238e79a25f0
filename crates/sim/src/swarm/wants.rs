//! Draws wants for a finished case, from a sequence of their own. So the rest of a seed's case is as it is without them.

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_scenario::{Load, Scenario};
use rille_types::{NodeId, Policy};

use super::draw::{Draw, time};

/// The share of the cases that have wants.
const SHARE: f64 = 0.5;
/// So many of up to [`MOST_KEYS`] stay within what one node may want.
const MOST_WANTS: usize = 12;
const MOST_KEYS: usize = 20;

impl Draw {
    pub fn wants(&mut self, case: &Scenario) {
        self.rng = Pcg64Mcg::from_rng(&mut case.rng("wants", 0));
        self.duration = case.duration.as_secs_f64();
        let name = |node: NodeId| format!("{:?}", case.team.nodes[node.index()]);
        let may_be_wanted = |load: &&Load| {
            let def = &case.team.types[load.kind.index()];
            def.policy == Policy::Latest && def.limits.is_none()
        };
        for _ in 0..if self.chance(SHARE) { self.rng.random_range(1..=MOST_WANTS) } else { 0 } {
            let Some(load) = case.loads.iter().filter(may_be_wanted).choose(&mut self.rng) else { return };
            let Some(writer) = load.nodes.iter().choose(&mut self.rng) else { continue };
            let Some(asker) = case.readers().iter().choose(&mut self.rng) else { return };
            let first = self.rng.random_range(0..load.keys);
            let (last, is_prefix) = (first + self.rng.random_range(0..MOST_KEYS), self.chance(0.5));
            let at = self.uniform(0.0..=self.duration).min(self.uniform(0.0..=self.duration));
            let length = self.mostly(self.duration - at, 0.1..=self.duration - at);
            self.table("[[want]]");
            self.set("at", time(at));
            self.set("for", time(length.max(0.1)));
            self.set("node", name(asker));
            self.set("type", format_args!("{:?}", case.team.types[load.kind.index()].name));
            self.set("of", name(writer));
            self.set("keys", format_args!("[{first}, {last}]"));
            self.set("prefix", is_prefix);
        }
    }
}
