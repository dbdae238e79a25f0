//! Draws what goes wrong in a case, within the assumptions of the promises.

use rand::Rng;

use super::Focus;
use super::draw::{Draw, list, name, time};

const KINDS: [&str; 12] = [
    "kill",
    "pause",
    "cut",
    "crash",
    "clock-step",
    "slow-sync",
    "failed-sync",
    "full-disk",
    "stall",
    "wipe",
    "rollback",
    "damage",
];
const DISK_KINDS: [&str; 3] = ["wipe", "rollback", "damage"];
/// Between disk faults, these make the boots that nobody hears of and the teammates that miss a past.
const ABSENCES: [&str; 4] = ["kill", "cut", "cut", "crash"];

/// The seconds between spaced disk faults: 10 for the absences around one, and 8 together.
const SPACING: f64 = 18.0;

impl Draw {
    pub fn links(&mut self) {
        if self.chance(0.6) {
            let scope = self.one_of(["\"mesh\"", "\"link\""]);
            let (up, mean_up) = (self.uniform(0.2..=0.95), self.any_scale(0.3..=30.0));
            self.table("[outages]");
            self.set("scope", scope);
            self.set_share("up", up);
            self.set("mean_up", time(mean_up));
        }
        let (one_way, fading) = (self.chance(0.3), self.chance(0.2));
        let entries = self.one_of([0, 0, 1, 3, 8]);
        for entry in 0..entries {
            let at = self.duration * (f64::from(entry) + self.uniform(0.0..=0.9)) / f64::from(entries);
            self.table("[[topology]]");
            self.set("at", time(if entry == 0 { 0.0 } else { at }));
            self.topology(one_way);
            if fading {
                let rate_bps = self.rate_bps * self.uniform(0.3..=1.0);
                self.set("rate_bps", rate_bps.round());
            }
        }
    }

    /// One group, separate groups, or a chain of groups that each share a node with the next.
    fn topology(&mut self, one_way: bool) {
        let order = self.some_nodes(self.size);
        let (width, overlap) = (self.rng.random_range(1..=self.size), self.one_of([0, 1]));
        let group = |start: usize| &order[start..(start + width + overlap).min(order.len())];
        let groups: Vec<_> = (0..self.size).step_by(width).map(group).collect();
        self.set("groups", list(groups.iter().map(|group| list(group.iter().copied().map(name)))));
        let (mut lossy, mut blocked) = (Vec::new(), Vec::new());
        for pair in groups.iter().flat_map(|group| group.windows(2)) {
            let (a, b) = (name(pair[0]), name(pair[1]));
            if one_way && self.chance(0.4) {
                blocked.push(format!("{{ from = {a}, to = {b} }}"));
            } else if self.chance(0.05) {
                lossy.push(format!("{{ between = [{a}, {b}], loss = {:.2} }}", self.uniform(0.0..=0.7)));
            }
        }
        self.set("loss", list(lossy));
        self.set("block", list(blocked));
    }

    /// Each case has only some kinds of fault, so that one kind does not always hide another.
    pub fn faults(&mut self) {
        let kinds: Vec<_> = KINDS.into_iter().filter(|_| self.chance(0.45)).collect();
        // The promises cover the loss of this many disks.
        let frail = self.some_nodes(self.disk_faults);
        let count = if kinds.is_empty() { 0 } else { self.any_scale(1.0..=30.0) as usize };
        let mut at = 0.0;
        for _ in 0..count {
            let kind = kinds[self.rng.random_range(0..kinds.len())];
            let node = self.victim(&frail, DISK_KINDS.contains(&kind));
            at = self.time_after(at);
            self.fault(at, node, kind);
        }
        self.retirement(0.15);
    }

    /// Many faults, of which over half are to disks, and most of the others to the same nodes.
    pub fn disk_faults(&mut self) {
        let frail = self.some_nodes(self.disk_faults);
        let mut at = 0.0;
        for _ in 0..self.rng.random_range(3..=27) {
            let kind = match self.rng.random_range(0..10) {
                0..7 => self.one_of(DISK_KINDS),
                7..9 => self.one_of(ABSENCES),
                _ => self.one_of(KINDS),
            };
            let is_frail = DISK_KINDS.contains(&kind) || self.chance(0.5);
            let node = self.victim(&frail, is_frail);
            at = self.time_after(at);
            self.fault(at, node, kind);
        }
        self.retirement(0.5);
    }

    /// A disk fault every so often, with the whole team together in between. Around each, nodes miss each other.
    pub fn spaced_disk_faults(&mut self) {
        let frail = self.some_nodes(self.disk_faults);
        let mut at = SPACING / 2.0 + self.uniform(0.0..=SPACING / 4.0);
        while at < self.duration {
            let node = self.victim(&frail, true);
            for _ in 0..self.rng.random_range(0..=4) {
                let (is_victim, kind) = (self.chance(0.5), self.one_of(["cut", "cut", "kill"]));
                let absent = self.victim(&[node], is_victim);
                let (from, length) = (at + self.uniform(-3.0..=2.0), self.uniform(0.1..=5.0));
                self.lasting_fault(from, absent, kind, length);
            }
            // The order of values is promised after a silent restore only if that is the first fault.
            let is_first = at < SPACING;
            let kind = match is_first && self.chance(if self.clocks_are_right { 0.6 } else { 0.1 }) {
                true => "rollback",
                false => self.one_of(["wipe", "wipe", "new-log", "restore", "copy-back", "damage", "damage"]),
            };
            let length = self.any_scale(0.01..=2.0);
            self.lasting_fault(at, node, kind, length);
            at += SPACING;
        }
    }

    fn victim(&mut self, frail: &[usize], is_frail: bool) -> usize {
        match is_frail {
            true => frail[self.rng.random_range(0..frail.len())],
            false => self.rng.random_range(0..self.size),
        }
    }

    /// Faults in quick succession hit nodes that are still recovering from the last.
    fn time_after(&mut self, last: f64) -> f64 {
        if self.chance(0.3) { last + self.any_scale(0.001..=3.0) } else { self.uniform(0.0..=self.duration) }
    }

    fn retirement(&mut self, chance: f64) {
        // A node that reboots must hear from enough others to vote again, even with one of them dead.
        let majority = self.size / 2 + 1;
        if majority >= self.disk_faults + 2 && self.chance(chance) {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
            self.fault(at, node, "retire");
            self.retired.push(node);
        }
    }

    /// Takes tasks away, and changes the team no further than leaves it able to recover whenever its dead are retired.
    pub fn operators(&mut self) {
        for _ in 0..self.one_of([0, 0, 1, 4]) {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..self.size));
            self.fault(at, node, "revoke");
        }
        let spares = |size: usize, faults: usize| (size / 2).checked_sub(faults);
        let (last, faults) = (self.size - 1, self.disk_faults);
        let may_grow = self.size > 2
            && !self.is_spaced
            && self.values_of("history").next().is_none()
            && !self.values_of("to").any(|nodes| nodes.contains(&name(last)));
        let grows = may_grow
            && spares(last, faults) >= Some(self.retired.len())
            && !self.retired.contains(&last)
            && self.chance(0.5);
        if grows {
            let at = self.uniform(0.0..=self.duration);
            self.fault(at, last, "join");
        }
        let founders = self.size - usize::from(grows);
        if self.retired.is_empty() && self.chance(0.1) {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..founders));
            let faults = self.rng.random_range(faults..=founders / 2);
            self.fault(at, node, "change-disk-faults");
            self.set("disk_faults", faults);
        }
        while !self.retired.is_empty()
            && spares(founders, faults) > Some(self.retired.len())
            && self.chance(0.6)
        {
            let (at, node) = (self.uniform(0.0..=self.duration), self.rng.random_range(0..founders));
            self.fault(at, node, "retire");
            self.retired.push(node);
        }
    }

    pub fn fault(&mut self, at: f64, node: usize, kind: &str) {
        let length = match kind {
            _ if !lasts(kind) => 0.0,
            "cut" if self.focus == Focus::Disks => self.uniform(1.0..=self.duration / 2.0),
            _ => self.any_scale(0.01..=self.duration / 2.0),
        };
        let kind = self.aside(|draw| match kind {
            "wipe" => draw.one_of(["wipe", "wipe", "wipe", "new-log"]),
            "rollback" => draw.one_of(["rollback", "restore", "copy-back"]),
            _ => kind,
        });
        self.lasting_fault(at, node, kind, length);
    }

    /// The length counts only for the kinds that have one.
    pub fn lasting_fault(&mut self, at: f64, node: usize, kind: &str, length: f64) {
        let may_lose_floors = matches!(kind, "rollback" | "restore" | "copy-back" | "damage" | "kill");
        if may_lose_floors && self.aside(|draw| draw.chance(0.6)) {
            // Just after the fault, so that a node without power is asked only when it is back.
            self.lasting_fault(at + 0.001, node, "lose-floors", 0.0);
        }
        self.fault_table(at, node, kind, length);
        let (key, value) = match kind {
            "rollback" | "restore" | "copy-back" => ("to", time(at * self.uniform(0.0..=1.0))),
            "clock-step" => ("by", time(self.clock_offset())),
            "slow-sync" => ("sync", time(self.any_scale(0.02..=5.0))),
            "full-disk" => ("free", (self.any_scale(1e3..=4e6) as u64).to_string()),
            _ => return,
        };
        self.set(key, value);
    }

    /// Starts the table of a fault, without the keys of its kind.
    pub fn fault_table(&mut self, at: f64, node: usize, kind: &str, length: f64) {
        self.table("[[fault]]");
        self.set("at", time(at));
        self.set("node", name(node));
        self.set("kind", format_args!("\"{kind}\""));
        if lasts(kind) {
            self.set("for", time(length));
        }
    }
}

fn lasts(kind: &str) -> bool {
    let of_disks = ["wipe", "new-log", "rollback", "restore", "copy-back", "slow-sync", "full-disk"];
    of_disks.contains(&kind)
        || ["kill", "restart", "pause", "cut", "stall", "read-errors", "write-errors", "detour"]
            .contains(&kind)
}
