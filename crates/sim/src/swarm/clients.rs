//! Draws what a case's clients do besides steady writing and reading.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_scenario::Scenario;

use super::Focus;
use super::draw::{Draw, Theme, time};

impl Draw {
    /// Makes the node of the current table write batches, sometimes.
    pub fn batches(&mut self, node: usize, share: f64) {
        if self.chance(share) {
            let gap = self.any_scale(0.05..=self.duration / 2.0);
            self.set("batch_every", time(gap));
            self.batchers.push(node);
        }
    }

    /// In one finished case of five, operators ask for the team's status. That has a sequence of its own, as wants do.
    pub fn team_statuses(&mut self, case: &Scenario) {
        self.rng = Pcg64Mcg::from_rng(&mut case.rng("team-status", 0));
        for _ in 0..if self.chance(0.2) { self.rng.random_range(2..=4) } else { 0 } {
            let (at, node) =
                (self.uniform(0.0..=self.duration - 1.0), self.rng.random_range(0..case.nodes.len()));
            self.lasting_fault(at, node, "team-status", 0.0);
        }
    }

    fn deletions(&mut self) {
        for _ in 0..if self.chance(0.4) { self.rng.random_range(1..=30) } else { 0 } {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
            self.lasting_fault(at, node, "delete", 0.0);
        }
    }

    pub fn clients(&mut self) {
        for node in self.batchers.clone() {
            for _ in 0..self.rng.random_range(0..=3) {
                let at = self.uniform(0.0..=self.duration * 0.8);
                self.fault(at, node, "crash");
            }
        }
        let kinds = [("subscribe-now", 0.5, 12), ("foreign-token", 0.2, 3), ("absurd-floor", 0.2, 3)];
        for (kind, share, most) in kinds {
            for _ in 0..if self.chance(share) { self.rng.random_range(1..=most) } else { 0 } {
                let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
                self.fault(at, node, kind);
            }
        }
        self.deletions();
        if self.focus == Focus::Everything && self.theme == Theme::Mixed && self.chance(0.08) {
            self.overload();
        }
        if self.theme == Theme::Budget && self.chance(0.5) {
            // Each node fills its budget alone, and then they meet.
            (0..self.size).for_each(|node| self.lasting_fault(0.0, node, "cut", self.duration * 0.9));
        }
    }
}
