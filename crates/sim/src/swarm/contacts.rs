//! Draws the cases of [`Focus::Contacts`](super::Focus::Contacts): contacts that end in the middle of a backlog, while
//! a few keys are rewritten and deleted. Then comes a quiet time, in which the groups do not change.

use rand::Rng;

use super::draw::{Draw, Theme, list, name, time};

/// The seconds at the end of a case in which nothing is written and nothing fails.
pub(super) const QUIET: f64 = 120.0;
/// The most seconds of air that one type's backlogs take.
pub(super) const BACKLOG: f64 = 15.0;
pub(super) const LEAST_BUDGET: f64 = (4 << 20) as f64;

impl Draw {
    pub fn contacts(&mut self) {
        let is_full = self.theme == Theme::Budget;
        if self.size > 3 && !is_full && self.aside(|draw| draw.chance(0.15)) {
            return self.skipped_write();
        }
        let newcomer = (self.size > 2 && !is_full && self.chance(0.25)).then_some(self.size - 1);
        let newcomer = newcomer.or_else(|| {
            self.aside(|draw| (draw.size > 2 && is_full && draw.chance(0.5)).then_some(draw.size - 1))
        });
        self.meetings(is_full);
        for (kind, policy, urgency) in [
            ("map", "latest", "key"),
            ("state", "latest", "mission-critical"),
            ("finding", "all", "mission-critical"),
            ("image", "all", "key"),
        ] {
            self.kind(kind, policy, urgency);
            if newcomer.is_none() && kind != "map" {
                self.recipients();
            }
            self.rewrites(kind, policy);
            self.backlogs(kind, policy);
        }
        self.absences(newcomer);
        let has_lost_disk = self.chance(0.35);
        if has_lost_disk {
            let (at, node) = (self.moment(), self.rng.random_range(0..self.size));
            let (kind, length) = (
                self.one_of(["wipe", "wipe", "rollback", "restore", "copy-back"]),
                self.any_scale(0.1..=5.0),
            );
            self.lasting_fault(at, node, kind, length);
        }
        for node in 0..self.size {
            self.lasting_fault(0.0, node, "mirror", 0.0);
            // A node that is behind may wait for one that is not, and a newcomer may be unknown to its group.
            if !has_lost_disk && newcomer.is_none() && !is_full {
                self.lasting_fault(self.duration - 1.0, node, "compare", 0.0);
            }
        }
        if is_full {
            self.budgets();
        }
        self.aside(Self::late_waits);
    }

    /// Waits for records that may since have been skipped, pruned or lost.
    fn late_waits(&mut self) {
        for _ in 0..self.one_of([0, 4, 12]) {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
            self.lasting_fault(at, node, "wait-again", 0.0);
        }
    }

    /// Starts the table of a type.
    pub fn kind(&mut self, kind: &str, policy: &str, urgency: &str) {
        self.table("[[type]]");
        self.set("name", format_args!("\"{kind}\""));
        self.set("policy", format_args!("\"{policy}\""));
        self.set("urgency", format_args!("\"{urgency}\""));
    }

    /// A time before the quiet.
    pub fn moment(&mut self) -> f64 {
        self.uniform(0.0..=self.duration - QUIET)
    }

    pub fn meetings(&mut self, end_together: bool) {
        let mut at = 0.0;
        // Times are written in whole milliseconds, and no two may be the same.
        while at < self.duration - QUIET - 0.001 {
            let groups = self.rng.random_range(2..=self.size + 1);
            self.groups_at(at, groups);
            at += if self.chance(0.08) { self.uniform(30.0..=70.0) } else { self.any_scale(0.2..=8.0) };
        }
        self.groups_at(self.duration - QUIET, if end_together { 1 } else { self.size.div_ceil(2).max(2) });
    }

    pub fn groups_at(&mut self, at: f64, count: usize) {
        let mut groups = vec![Vec::new(); count];
        (0..self.size).for_each(|node| groups[self.rng.random_range(0..count)].push(name(node)));
        self.table("[[topology]]");
        self.set("at", time(at));
        self.set("groups", list(groups.into_iter().filter(|group| !group.is_empty()).map(list)));
    }

    /// Starts a load of some writers, from `from` until `until`.
    pub fn window(&mut self, kind: &str, writers: usize, times: (f64, f64), every: f64) {
        let writers = self.some_nodes(writers);
        self.window_of(kind, writers, times, every);
    }

    pub fn window_of(&mut self, kind: &str, writers: Vec<usize>, (from, until): (f64, f64), every: f64) {
        self.table("[[load]]");
        self.set("type", format_args!("\"{kind}\""));
        self.set("nodes", list(writers.into_iter().map(name)));
        self.set("every", time(every.max(0.002)));
        self.set("arrivals", "\"poisson\"");
        self.set("from", time(from));
        // Times are written in whole milliseconds, and a window may not be empty.
        self.set("until", time(until.max(from + 0.001)));
    }

    /// A few keys that everybody writes now and then. Those of the map are tiles, which travel as deltas.
    pub fn rewrites(&mut self, kind: &str, policy: &str) {
        let (writers, every) =
            (self.rng.random_range(1..=self.size), self.any_scale(1.0..=(self.duration - QUIET) / 4.0));
        self.window(kind, writers, (0.0, self.duration - QUIET), every);
        let most_bytes = self.any_scale(300.0..=4000.0).round();
        self.set("bytes", format_args!("[256, {most_bytes}]"));
        if kind == "map" || kind == "image" {
            let content = self.one_of(["occupancy", "three-state", "height"]);
            self.set("content", format_args!("\"{content}\""));
        }
        let keys = self.rng.random_range(1..=3);
        self.set("keys", keys);
        self.set("shared_keys", policy == "latest");
    }

    /// Bursts that take seconds to cross, behind which a key's next version waits.
    pub fn backlogs(&mut self, kind: &str, policy: &str) {
        let air_bytes = BACKLOG / self.airtime(1e5) * 1e5 / self.copies();
        let (bytes, records) = match (self.theme, policy) {
            (Theme::Budget, "all") => (6e6, self.any_scale(12.0..=100.0)),
            _ => (air_bytes.min(4e5) * self.uniform(0.3..=1.0), 20.0),
        };
        let bursts = self.rng.random_range(0..=3);
        for _ in 0..bursts {
            let from = self.moment().min(self.duration - QUIET - 1.0);
            self.window(kind, 1, (from, from + 1.0), f64::from(bursts) / records);
            self.set("bytes", format_args!("[256, {}]", (2.0 * bytes / records).round().max(256.0)));
            self.set("keys", 20);
            if policy == "all" && self.theme == Theme::Budget && self.chance(0.1) {
                self.set("content", "\"height-f32\"");
            }
        }
        self.bulk_bytes += bytes;
    }

    pub fn absences(&mut self, newcomer: Option<usize>) {
        if let Some(node) = newcomer {
            let at = self.moment();
            self.lasting_fault(at, node, "join", 0.0);
        }
        for (kind, most) in
            [("kill", 12), ("crash", 2), ("delete", 10), ("delete-again", 10), ("subscribe-now", 2)]
        {
            for _ in 0..self.rng.random_range(0..=most) {
                let (at, node, length) =
                    (self.moment(), self.rng.random_range(0..self.size), self.any_scale(0.05..=8.0));
                self.lasting_fault(at, node, kind, length);
            }
        }
    }

    /// Some nodes get other budgets.
    pub fn change_budgets(&mut self) {
        for _ in 0..self.rng.random_range(0..=4) {
            let (at, node) = (self.moment(), self.rng.random_range(0..self.size));
            let (larger, back) = (self.any_scale(LEAST_BUDGET..=4.0 * LEAST_BUDGET), self.moment());
            for (at, bytes) in [(at, larger), (back, LEAST_BUDGET)] {
                self.lasting_fault(at, node, "budget", 0.0);
                self.set("disk_budget", bytes.round());
            }
        }
    }

    /// At the end everybody writes a little of each class, for which there must be room.
    fn budgets(&mut self) {
        self.change_budgets();
        for kind in ["finding", "image"] {
            self.window(kind, self.size, (self.duration - 10.0, self.duration), 3.0);
            self.set("bytes", 100);
        }
    }
}
