//! Draws the cases of [`Focus::Restarts`](super::Focus::Restarts): time-sensitive records that outlive many boots of their
//! writers, relays and readers. After a quiet time together, all those boots must cost a burst of bulk nothing.

use rand::Rng;

use super::contacts::QUIET;
use super::draw::{Draw, Theme, list, name, time};

/// The most records of a long-lived type. They all cross again after each restart of a listener.
const MOST_LIVING: f64 = 150.0;
/// The same on radios that may be slow.
const FEW_LIVING: f64 = 20.0;
/// The seconds of air that the last burst takes, in one try.
const BURST: f64 = 5.0;
/// The seconds that it gets. Without restarts, the slowest of 240 cases took 12 s on 0.5.0.
const BURST_TIME: f64 = 25.0;
/// The share of the air that poses take meanwhile, in one try.
const POSE_SHARE: f64 = 0.1;

/// Who hears whom before the quiet time.
#[derive(Clone, Copy, PartialEq)]
enum Layout {
    Together,
    /// Each node hears the next, with gaps now and then.
    Line,
    /// The first node keeps running. The others come and go, and hear only that one.
    Hub,
    Meetings,
}

impl Draw {
    pub fn restarts(&mut self) {
        (self.theme, self.disk_faults) = (Theme::Mixed, 1);
        self.size = self.one_of([2, 3, 3, 3, 4, 4, 5, 8]);
        self.duration = self.any_scale(30.0..=150.0).round() + QUIET;
        self.rate_bps = if self.size > 5 { 1e6 } else { self.one_of([250e3, 1e6, 1e6]) };
        self.calm_radio_and_nodes();
        let layout =
            self.one_of([Layout::Together, Layout::Line, Layout::Line, Layout::Hub, Layout::Meetings]);
        self.lay_out(layout);
        for (kind, policy) in
            [("hazard", "all"), ("sighting", "all"), ("keep-out", "latest"), ("mode", "latest")]
        {
            self.living_type(kind, policy);
        }
        let most = self.one_of([1, 3, 6, 16]);
        (usize::from(layout == Layout::Hub)..self.size).for_each(|node| self.boots(node, most));
        if self.chance(0.4) {
            self.new_disks();
        }
        self.last_burst();
    }

    /// Adds long-lived records and restarts to one case in three of [`Focus::Disks`](super::Focus::Disks), whose radios are rougher.
    pub fn restarts_among_disk_faults(&mut self) {
        if !self.chance(1.0 / 3.0) {
            return;
        }
        for (kind, policy) in [("hazard", "all"), ("keep-out", "latest")] {
            self.kind(kind, policy, "time-sensitive");
            self.set("expiry", time(86_400.0));
            let writers = self.rng.random_range(1..=self.size);
            self.window(kind, writers, (0.0, self.duration), self.duration * writers as f64 / FEW_LIVING);
            self.set("bytes", "[0, 40]");
        }
        for _ in 0..self.rng.random_range(1..=3) {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
            let length = self.any_scale(0.05..=8.0);
            self.lasting_fault(at, node, "restart", length);
        }
    }

    fn lay_out(&mut self, layout: Layout) {
        let pairs: Vec<_> = match layout {
            Layout::Together => return,
            Layout::Meetings => return self.meetings(true),
            Layout::Line => (1..self.size).map(|node| [node - 1, node]).collect(),
            Layout::Hub => (1..self.size).map(|node| [0, node]).collect(),
        };
        let (mut at, up) = (0.0, self.one_of([0.5, 0.8, 1.0]));
        while at < self.duration - QUIET - 0.001 {
            let linked: Vec<_> = pairs.iter().filter(|_| self.chance(up)).collect();
            self.table("[[topology]]");
            self.set("at", time(at));
            self.set("groups", list(linked.into_iter().map(|pair| list(pair.map(name)))));
            at += self.any_scale(1.0..=30.0);
        }
        self.groups_at(self.duration - QUIET, 1);
    }

    /// Most outlive the case. The others expire during it, and leave their marks in tokens.
    fn living_type(&mut self, kind: &str, policy: &str) {
        self.kind(kind, policy, "time-sensitive");
        let expiry =
            if self.chance(0.75) { self.one_of([7200.0, 86_400.0]) } else { self.any_scale(2.0..=120.0) };
        self.set("expiry", time(expiry));
        self.recipients();
        let (writers, length) = (self.rng.random_range(1..=self.size), self.duration - QUIET);
        let records = self.any_scale(15.0..=MOST_LIVING);
        self.window(kind, writers, (0.0, length), length * writers as f64 / records);
        self.set("bytes", "[0, 40]");
        if policy == "latest" {
            let (keys, is_shared) = (self.one_of([1, 3, 30]), self.chance(0.5));
            self.set("keys", keys);
            self.set("shared_keys", is_shared);
        }
    }

    /// Ends up to `most` boots of `node`, some in quick succession.
    pub fn boots(&mut self, node: usize, most: usize) {
        let (power_cuts, mut at) = (self.one_of([0.0, 0.5, 1.0]), 0.0);
        for _ in 0..self.rng.random_range(most / 2..=most) {
            let kind = match self.chance(power_cuts) {
                true => self.one_of(["kill", "kill", "kill", "crash"]),
                false => self.one_of(["restart", "restart", "restart", "restart", "failed-sync"]),
            };
            at = if self.chance(0.3) { at + self.any_scale(0.01..=3.0) } else { self.moment() };
            let length = self.any_scale(0.05..=8.0);
            self.lasting_fault(at.min(self.duration - QUIET), node, kind, length);
            at += length;
        }
        for kind in ["subscribe-now", "stall", "pause"] {
            if self.chance(0.15) {
                let (at, length) = (self.moment(), self.any_scale(0.5..=15.0));
                self.lasting_fault(at, node, kind, length);
            }
        }
    }

    /// One node loses its disk once or twice, often with its clock, so that its new versions are below its old ones.
    fn new_disks(&mut self) {
        let node = self.rng.random_range(0..self.size);
        for _ in 0..self.one_of([1, 1, 1, 2]) {
            let (at, length) = (self.moment(), self.any_scale(0.1..=5.0));
            let kind = self.one_of(["wipe", "wipe", "new-log", "restore", "copy-back", "rollback", "damage"]);
            self.lasting_fault(at, node, kind, length);
            if self.chance(0.7) {
                self.lasting_fault(at, node, "clock-step", 0.0);
            }
            if self.chance(0.5) {
                let (alone, stop) = (self.uniform(2.0..=20.0), self.one_of(["restart", "kill"]));
                self.lasting_fault(at, node, "cut", length + alone);
                let at = at + length + self.uniform(0.0..=alone + 1.0);
                self.lasting_fault(at, node, stop, 0.1);
            }
        }
    }

    pub fn last_burst(&mut self) {
        let from = self.duration - BURST_TIME - 2.0;
        self.kind("pose", "latest", "time-sensitive");
        self.set("expiry", time(2.0));
        let every = self.size as f64 * self.airtime(40.0) * self.copies() / POSE_SHARE;
        self.window("pose", self.size, (from - 2.0, self.duration), every.max(0.1));
        self.set("bytes", 40);
        self.kind("finding", "all", "mission-critical");
        self.bulk_bytes = BURST / self.airtime(1e5) * 1e5 / self.copies();
        self.window("finding", 1, (from, from + 1.0), 1.0 / 100.0);
        self.set("bytes", (self.bulk_bytes / 100.0).round());
        (0..self.size).for_each(|node| self.lasting_fault(self.duration - 1.0, node, "caught-up", 0.0));
    }
}
