//! Draws the cases of [`Focus::Room`](super::Focus::Room): budgets that differ, change and fill up, on disks whose reads and
//! syncs fail for a while. One disk may be lost besides. After a quiet time together every node must work again.

use rand::Rng;

use super::contacts::{LEAST_BUDGET, QUIET};
use super::draw::{Draw, time};

/// The seconds at the end in which every write must be taken.
pub(super) const PROBING: f64 = 10.0;
/// Current values are never pruned. Those of so many keys and origins take a fifth of the least budget.
const MOST_VALUES: f64 = 4000.0;
/// The nodes forget a block that has failed once it has worked for so many seconds.
const BETWEEN_READ_ERRORS: f64 = 2.0;

impl Draw {
    pub fn room(&mut self) {
        self.meetings(true);
        for (kind, policy, urgency) in [
            ("map", "latest", "key"),
            ("state", "latest", "mission-critical"),
            ("finding", "all", "mission-critical"),
            ("image", "all", "key"),
            ("note", "none", "key"),
        ] {
            self.kind(kind, policy, urgency);
            if matches!(kind, "finding" | "image") {
                self.recipients();
            }
            self.rewrites(kind, policy);
            if policy == "all" && self.chance(0.7) {
                self.backlogs(kind, policy);
            }
            self.probes(kind);
        }
        self.kind("pose", "latest", "time-sensitive");
        self.set("expiry", time(2.0));
        self.window("pose", self.size, (0.0, self.duration), 2.0);
        self.set("bytes", 40);
        if self.chance(0.4) {
            self.many_keys();
        }
        if self.chance(0.4) {
            self.large_tiles();
        }
        self.claims();
        self.absences(None);
        self.change_budgets();
        for node in 0..self.size {
            self.failing_disk(node);
            self.lasting_fault(0.0, node, "mirror", 0.0);
            self.lasting_fault(self.duration - PROBING, node, "drained", 0.0);
        }
        for kind in [self.one_of(["wipe", "restore", "copy-back", "damage"]), "full-disk"] {
            if self.chance(0.3) {
                let (at, node, length) =
                    (self.moment(), self.rng.random_range(0..self.size), self.any_scale(0.1..=20.0));
                self.lasting_fault(at, node, kind, length);
            }
        }
    }

    pub fn probes(&mut self, kind: &str) {
        self.window(kind, self.size, (self.duration - PROBING, self.duration), 1.0);
        self.set("bytes", 100);
    }

    fn many_keys(&mut self) {
        let (kind, writers) = (self.one_of(["map", "state", "note"]), self.rng.random_range(1..=self.size));
        let keys = (MOST_VALUES / writers as f64 * self.uniform(0.3..=1.0)).round();
        let length = keys * 0.002;
        let from = self.moment().min(self.duration - QUIET - length);
        self.window(kind, writers, (from, from + length), 0.002);
        self.set("bytes", "[0, 20]");
        self.set("keys", keys);
    }

    /// Coded records of up to the largest size that the least budget allows.
    fn large_tiles(&mut self) {
        let (kind, bytes) = (self.one_of(["finding", "image"]), self.any_scale(1e5..=LEAST_BUDGET / 4.0));
        let (content, from) = (self.one_of(["height", "height-f32", "terrain"]), self.moment());
        let length = self.duration - QUIET - from;
        self.window(kind, 1, (from, from + length), length * bytes / 3e6);
        self.set("bytes", bytes.round());
        self.set("content", format_args!("\"{content}\""));
    }

    fn failing_disk(&mut self, node: usize) {
        let mut at = self.moment();
        while self.chance(0.7) && at < self.duration - QUIET {
            let length = self.mostly(2.0, 0.05..=40.0);
            self.lasting_fault(at, node, "read-errors", length);
            if self.chance(0.4) {
                let (during, kind) = (at + self.uniform(0.0..=length), self.one_of(["kill", "crash"]));
                self.lasting_fault(during, node, kind, 0.01);
            }
            at += length + self.any_scale(BETWEEN_READ_ERRORS..=30.0);
        }
        for _ in 0..self.one_of([0, 0, 2, 10]) {
            let at = self.moment();
            self.lasting_fault(at, node, "failed-sync", 0.0);
        }
    }
}
