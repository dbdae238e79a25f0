//! Has operators apply revisions in the middle of a case of another focus, or replace a dead recipient.

use rille_scenario::Scenario;
use rille_types::Role;

use super::contacts::{LEAST_BUDGET, QUIET};
use super::draw::{Draw, Theme, list, name};
use super::guests::AMPLE_BUDGET;
use super::room::PROBING;

const VOTERS: usize = 3;

pub(super) fn replaces_recipient(seed: u64) -> bool {
    seed.is_multiple_of(4)
}

impl Draw {
    /// Some come from two operators at once.
    pub fn revisions(&mut self, case: &Scenario) {
        for _ in 0..self.one_of([1, 2, 4]) {
            let at = self.uniform(0.0..=case.duration.as_secs_f64() - 0.1);
            for _ in 0..self.one_of([1, 1, 2]) {
                let node = self.uniform(0.0..=case.team.founders().len() as f64 - 0.01) as usize;
                self.fault_table(at, node, "revise", 0.0);
            }
        }
    }

    /// Rovers fill up with records for a node that has died. While they are away, it is replaced and retired, in either order.
    pub fn replaced_recipient(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Budget, 1, 20e6);
        (self.size, self.duration) = (self.one_of([5, 6, 7]), 70.0 + QUIET);
        self.calm_radio();
        for voter in 0..VOTERS {
            self.node_as(voter, Role::Voter);
            self.set("disk_budget", AMPLE_BUDGET);
        }
        (VOTERS..self.size).for_each(|node| self.node_as(node, Role::Member));
        let (dead, spares) = (VOTERS, self.one_of([0..1, 1..2, 1..3].each_ref()).clone());
        self.kind("image", "all", "key");
        self.set("to", list(spares.map(name)));

        let (first, second) = (self.uniform(5.0..=15.0), self.uniform(25.0..=35.0));
        let (replaced, retired) = self.one_of([(first, second), (second, first)]);
        self.lasting_fault(0.0, dead, "cut", retired);
        self.fault_table(replaced, dead, "replace", 0.0);
        self.set("type", "\"image\"");
        self.fault_table(retired, dead, "retire", 0.0);
        for rover in dead + 1..self.size {
            let (left, back) = (self.uniform(0.0..=4.0), self.uniform(45.0..=60.0));
            self.lasting_fault(left, rover, "cut", back - left);
            // A slow disk delays the reopening.
            if self.chance(0.7) {
                self.lasting_fault(back, rover, "slow-sync", 8.0);
            }
            if self.chance(0.3) {
                let (at, kind) = (back + self.uniform(0.0..=3.0), self.one_of(["kill", "crash", "pause"]));
                self.lasting_fault(at, rover, kind, 1.0);
            }
            let most_bytes = self.any_scale(2e4..=LEAST_BUDGET / 8.0).round();
            self.window_of("image", vec![rover], (5.0, 40.0), 35.0 * most_bytes / (1.5 * LEAST_BUDGET));
            self.set("bytes", most_bytes);
            self.window_of("image", vec![rover], (self.duration - PROBING, self.duration), 1.0);
            self.set("bytes", 100);
            self.lasting_fault(self.duration - PROBING, rover, "drained", 0.0);
        }
    }
}
