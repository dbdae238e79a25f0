//! Draws the cases of [`Focus::Crashes`](super::Focus::Crashes). A brief value leaves a slow disk's node before it is saved, and only
//! a crash within that fsync can take it. So these disks are slow, and a node fails about once a second.

use rand::Rng;

use super::draw::{Draw, Theme, list, name, time};

/// In seconds: the end of a case, in which the team is together and has no faults.
const CALM: f64 = 3.0;

impl Draw {
    pub fn crashes(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Mixed, 1, 1e6);
        (self.size, self.duration) = (self.one_of([2, 3, 3, 4, 5]), 30.0 + CALM);
        let (broadcast, loss) = (self.chance(0.7), self.one_of([0.0, 0.1, 0.3]));
        self.plain_radio(100, broadcast);
        self.set_share("loss", loss);
        let sync = self.one_of([0.005, 0.06, 0.12, 0.2, 0.3, 0.6]);
        self.table("[disk]");
        self.set("sync", time(sync));
        self.skewed_nodes();
        self.changing_links();
        self.brief_traffic();
        let mut at = self.uniform(0.0..=2.0);
        while at < self.duration - CALM {
            self.crash(at);
            at += self.any_scale(0.05..=4.0);
        }
        if self.chance(0.25) {
            let (at, node) = (self.uniform(10.0..=25.0), self.rng.random_range(0..self.size));
            let kind = self.one_of(["wipe", "new-log", "restore", "copy-back"]);
            self.lasting_fault(at, node, kind, 0.2);
        }
    }

    fn skewed_nodes(&mut self) {
        let skew = self.one_of([0.0, 30.0]);
        for node in 0..self.size {
            let (has_cursor, offset) = (self.chance(0.3), self.uniform(-skew..=skew));
            self.table("[[node]]");
            self.set("name", name(node));
            self.set("cursor", has_cursor);
            self.set("clock", format_args!("{{ offset = {} }}", time(offset)));
        }
    }

    /// Together, in a line or in two groups, so that some teammates miss what has left.
    fn changing_links(&mut self) {
        let mut at = 0.0;
        while at < self.duration - CALM - 0.001 {
            match self.rng.random_range(0..4) {
                0 => {
                    let line = list(self.some_nodes(self.size).into_iter().map(name));
                    self.table("[[topology]]");
                    self.set("at", time(at));
                    self.set("lines", list([line]));
                }
                1 => self.groups_at(at, 2),
                _ => self.groups_at(at, 1),
            }
            at += self.uniform(0.3..=5.0);
        }
        self.groups_at(self.duration - CALM, 1);
    }

    fn brief_traffic(&mut self) {
        let times = (0.0, self.duration);
        for (kind, policy, gaps) in [("pose", "latest", [0.1, 0.2, 0.7]), ("warning", "all", [0.2, 0.5, 3.0])]
        {
            let (expiry, every) = (self.one_of([2.0, 5.0, 10.0, 10.0]), self.one_of(gaps));
            self.kind(kind, policy, "time-sensitive");
            self.set("expiry", time(expiry));
            self.window(kind, self.size, times, every);
            self.set("bytes", "[8, 96]");
            if policy == "latest" {
                let (keys, is_shared) = (self.one_of([1, 3, 10]), self.chance(0.5));
                self.set("keys", keys);
                self.set("shared_keys", is_shared);
            }
        }
        // A power cut that passed for a disk fault would give these an epoch.
        self.kind("tile", "latest", "key");
        self.window("tile", self.size, times, 3.0);
        self.set("bytes", "[100, 3000]");
        self.set("keys", 4);
    }

    fn crash(&mut self, at: f64) {
        let (node, length) = (self.rng.random_range(0..self.size), self.one_of([0.001, 0.05, 0.3, 1.5]));
        let kind = match self.chance(0.7) {
            true => self.one_of(["restart", "restart", "kill", "kill", "crash", "failed-sync"]),
            false => self.one_of(["clock-step", "slow-sync", "pause", "subscribe-now"]),
        };
        self.fault_table(at, node, kind, if kind == "slow-sync" { 2.0 } else { length });
        if kind == "clock-step" {
            let by = self.one_of([-20.0, -2.0, 2.0, 20.0]);
            self.set("by", time(by));
        } else if kind == "slow-sync" {
            let sync = self.one_of([0.3, 1.0, 3.0]);
            self.set("sync", time(sync));
        } else if kind == "restart" && self.chance(0.5) {
            // Only a reader that has forgotten a value can be given an older one. So another restarts too, and loses its floors.
            let (at, reader) = (at + self.uniform(0.0..=1.0), self.rng.random_range(0..self.size));
            self.fault_table(at, reader, "restart", length);
            self.fault_table(at + 0.001, reader, "lose-floors", 0.0);
        }
    }
}
