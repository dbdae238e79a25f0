//! Draws the cases of [`Focus::Crowds`](super::Focus::Crowds). Nodes come to rely on parities, and every second or two something
//! takes those away or brings them back.

use rand::Rng;

use super::draw::{Draw, Theme, list, name, time};

/// The team has met by then.
const START: f64 = 2.0;

impl Draw {
    pub fn crowds(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Mixed, 1, self.one_of([1e6, 1e6, 2e6]));
        (self.size, self.duration) = (self.rng.random_range(14..=22), 14.0);
        self.crowds_radio();
        (0..self.size).for_each(|node| self.calm_node(node));
        self.crowds_traffic();
        let mut at = START + 1.0;
        while at < self.duration - 2.0 {
            let length = self.any_scale(0.1..=2.0);
            match self.rng.random_range(0..3) {
                0 => self.lose_some(at, length),
                _ => self.part(at, length),
            }
            at += length + self.uniform(0.7..=1.5);
        }
    }

    fn crowds_radio(&mut self) {
        self.plain_radio(800, true);
        let loss = self.one_of([0.02, 0.1, 0.1, 0.15]);
        self.set_share("loss", loss);
        for key in ["duplicate", "reorder", "delay"] {
            let share = self.mostly(0.0, 0.002..=0.03);
            self.set_share(key, share);
        }
    }

    fn crowds_traffic(&mut self) {
        let times = (START, self.duration);
        for (kind, policy, every) in
            [("pose", "latest", 0.1), ("warning", "all", 5.0), ("state", "latest", 2.0)]
        {
            self.kind(kind, policy, "time-sensitive");
            self.set("expiry", time(2.0));
            let writers = self.size - self.rng.random_range(0..3);
            self.window(kind, writers, times, every);
            let most = self.one_of([24, 56, 100]);
            self.set("bytes", format_args!("[16, {most}]"));
        }
        self.kind("tile", "all", "key");
        self.bulk_bytes = self.rate_bps / 8.0 * self.duration * self.uniform(0.02..=0.3);
        self.window("tile", self.size, times, self.duration * self.size as f64 * 5000.0 / self.bulk_bytes);
        self.set("bytes", 5000);
    }

    /// A few nodes are away for a while, and may come back as other boots.
    fn lose_some(&mut self, at: f64, length: f64) {
        let count = self.one_of([1, 1, 2, 5]);
        for node in self.some_nodes(count) {
            let kind = self.one_of(["kill", "restart", "restart", "pause", "cut"]);
            self.fault_table(at, node, kind, length);
        }
    }

    /// The crowd falls into two groups, which may have a few nodes in common.
    fn part(&mut self, at: f64, length: f64) {
        let nodes = self.some_nodes(self.size);
        let (apart, common) = (self.one_of([1, 2, 3, 5, self.size / 2]), self.one_of([0, 0, 1, 4]));
        let groups =
            [&nodes[..apart + common], &nodes[apart..]].map(|group| list(group.iter().copied().map(name)));
        self.table("[[topology]]");
        self.set("at", time(at));
        self.set("groups", list(groups));
        self.table("[[topology]]");
        self.set("at", time(at + length));
    }
}
