//! Draws the cases of [`Focus::Copies`](super::Focus::Copies): nodes that need no more of a stream, and do not hold all of it.

use rand::Rng;
use rille_types::Role;

use super::contacts::{LEAST_BUDGET, QUIET};
use super::draw::{Draw, Theme, list, name, time};
use super::guests::AMPLE_BUDGET;

impl Draw {
    pub fn partial_copies(&mut self) {
        (self.size, self.duration) = (self.one_of([3, 4, 5]), self.any_scale(40.0..=90.0).round() + QUIET);
        if self.chance(0.5) { self.promotion() } else { self.lasting_holes() }
    }

    /// The first node writes more than an observer has room for, while a member is away. It loses its disk once observers have been promoted.
    fn promotion(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Budget, 0, 20e6);
        self.calm_radio();
        self.kind("image", "all", "key");
        let end = self.duration - QUIET;
        for (node, role) in [Role::Voter, Role::Member].into_iter().enumerate() {
            self.node_as(node, role);
            self.set("disk_budget", AMPLE_BUDGET);
        }
        for node in 2..self.size {
            self.node_as(node, Role::Observer);
            if node > 2 && self.chance(0.5) {
                self.set("disk_budget", AMPLE_BUDGET);
            }
        }
        if self.chance(0.5) {
            let line: Vec<_> = [1, 0].into_iter().chain(2..self.size).collect();
            self.links_at(0.0, &line.windows(2).map(|pair| [pair[0], pair[1]]).collect(), 0.0);
        }
        let (bytes, leaves_at) = (self.any_scale(2e4..=LEAST_BUDGET / 20.0), self.uniform(3.0..=6.0));
        self.window_of("image", vec![0], (0.0, end * 0.6), end * 0.6 * bytes / (2.0 * LEAST_BUDGET));
        self.set("bytes", bytes.round());
        self.lasting_fault(leaves_at, 1, "cut", end - leaves_at);
        let count = self.rng.random_range(1..=self.size - 2);
        for node in self.some_nodes(self.size).into_iter().filter(|node| *node > 1).take(count) {
            let at = end * self.uniform(0.4..=0.8);
            self.fault_table(at, node, "change-role", 0.0);
            self.set("role", "\"member\"");
            if self.chance(0.3) {
                let at = self.uniform(at..=end);
                self.lasting_fault(at, node, "kill", 0.5);
            }
        }
        if self.chance(0.8) {
            self.lasting_fault(end - 1.0, 0, "wipe", 0.1);
        }
    }

    /// The first node writes long-lived values without hearing what the others miss, and never gets to fill those holes.
    fn lasting_holes(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Mixed, 1, 1e6);
        self.calm_radio_and_nodes();
        self.kind("keep-out", "latest", "time-sensitive");
        self.set("expiry", time(7200.0));
        let (end, everybody) = (self.duration - QUIET, list([list((0..self.size).map(name))]));
        let (deaf_at, leaves_at) = (self.uniform(3.0..=6.0), end * self.uniform(0.3..=0.7));
        self.table("[[topology]]");
        self.set("at", time(deaf_at));
        self.set("groups", everybody);
        self.set(
            "block",
            list((1..self.size).map(|node| format!("{{ from = {}, to = {} }}", name(node), name(0)))),
        );
        let loss = self.one_of([0.3, 0.6, 0.8]);
        let lossy = |node| format!("{{ between = {}, loss = {loss} }}", list([0, node].map(name)));
        self.set("loss", list((1..self.size).map(lossy)));
        self.links_at(leaves_at, &(2..self.size).map(|node| [node - 1, node]).collect(), 0.1);

        for (writers, until) in [(vec![0], leaves_at), ((1..self.size).collect(), end)] {
            let (records, bytes) = (self.any_scale(10.0..=200.0), self.one_of([40, 40, 900]));
            self.window_of("keep-out", writers, (0.0, until), until / records);
            self.set("bytes", bytes);
            self.set("keys", 200);
        }
        (1..self.size).for_each(|node| self.boots(node, 2));
        let (node, kind) =
            (self.rng.random_range(1..self.size), self.one_of(["restart", "chown", "restore", "wipe"]));
        let at = self.uniform(leaves_at..=end);
        self.lasting_fault(at, node, kind, 0.1);
        (1..self.size).for_each(|node| self.lasting_fault(self.duration - 1.0, node, "caught-up", 0.0));
    }
}
