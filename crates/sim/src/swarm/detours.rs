//! Draws the cases of [`Focus::Detours`](super::Focus::Detours). A longer way takes no air, so it must cost the other
//! nodes nothing: their poses stay in time, and a last burst crosses as fast as ever.

use rand::Rng;

use super::draw::{Draw, Theme, time};

impl Draw {
    pub fn detours(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Mixed, 1, 1e6);
        (self.size, self.duration) = (self.one_of([3, 4, 4, 6, 8]), 50.0);
        self.calm_radio_and_nodes();
        self.kind("warning", "all", "time-sensitive");
        self.set("expiry", time(2.0));
        self.window("warning", self.size, (0.0, self.duration), 1.0);
        self.set("bytes", 40);
        self.last_burst();
        let (at, node) = (self.uniform(5.0..=25.0), self.rng.random_range(0..self.size));
        let latency = self.any_scale(0.05..=0.6);
        self.fault_table(at, node, "detour", self.duration);
        self.set("latency", time(latency));
    }
}
