//! Draws the cases of [`Focus::Conflicts`](super::Focus::Conflicts). The checker judges the last write only with right clocks and within
//! the conditions on disk faults, and one loses only while two writers of a key are unaware of each other. Chance seldom draws all that.

use rand::Rng;

use super::draw::{Draw, Theme, list, name, time};

/// In seconds: by when the whole team has been together for long enough, and when it splits.
const MET: f64 = 7.0;
const SPLIT: f64 = 10.0;

impl Draw {
    pub fn conflicts(&mut self) {
        (self.theme, self.disk_faults) = (Theme::Mixed, 1);
        (self.size, self.rate_bps) = (self.rng.random_range(3..=6), self.one_of([250e3, 1e6]));
        let meeting = SPLIT + self.uniform(10.0..=30.0).round();
        self.duration = meeting + 15.0;
        self.calm_radio();
        for node in 0..self.size {
            self.table("[[node]]");
            self.set("name", name(node));
        }
        let nodes = self.some_nodes(self.size);
        let (aware, unaware) = nodes.split_at(self.rng.random_range(2..self.size));
        for (at, groups) in [(0.0, &[&nodes[..]][..]), (SPLIT, &[aware, unaware]), (meeting, &[&nodes[..]])] {
            self.table("[[topology]]");
            self.set("at", time(at));
            self.set("groups", list(groups.iter().map(|group| list(group.iter().copied().map(name)))));
        }
        for (kind, urgency, expiry) in [
            ("map", "key", None),
            ("goal", "time-sensitive", Some(3600.0)),
            ("pose", "time-sensitive", Some(10.0)),
        ] {
            self.kind(kind, "latest", urgency);
            expiry.into_iter().for_each(|expiry| self.set("expiry", time(expiry)));
            // Writes after the meeting would end most conflicts, but a brief value's must live to be read.
            let until = if kind == "pose" { self.duration } else { meeting - 1.0 };
            let (every, keys) = (self.any_scale(0.3..=3.0), self.rng.random_range(1..=12));
            self.window_of(kind, nodes.clone(), (0.0, until), every);
            self.set("bytes", 40);
            self.set("keys", keys);
            self.set("shared_keys", true);
        }
        if self.chance(0.7) {
            self.missed_fault(aware[0], meeting);
        }
        for _ in 0..self.one_of([0, 2, 6]) {
            let (at, node) = (self.uniform(SPLIT..=self.duration - 5.0), self.rng.random_range(0..self.size));
            let (kind, length) = (self.one_of(["kill", "kill", "restart"]), self.any_scale(0.05..=4.0));
            self.fault_table(at, node, kind, length);
        }
    }

    /// A disk fault while the team is split, and deletions on either side until the `meeting`.
    fn missed_fault(&mut self, node: usize, meeting: f64) {
        let (at, kind) = (self.uniform(SPLIT..=SPLIT + 4.0), self.one_of(["wipe", "restore", "copy-back"]));
        self.fault_table(at, node, kind, 1.0);
        if kind != "wipe" {
            let taken = self.uniform(MET..=SPLIT);
            self.set("to", time(taken));
        }
        for _ in 0..self.one_of([0, 8]) {
            let (at, node) = (self.uniform(at..=meeting), self.rng.random_range(0..self.size));
            self.fault_table(at, node, "delete", 0.0);
        }
    }
}
