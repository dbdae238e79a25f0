//! Draws the cases of [`Focus::Guests`](super::Focus::Guests): more is written than relays and observers have room for.

use rand::Rng;
use rille_types::Role;

use super::contacts::{LEAST_BUDGET, QUIET};
use super::draw::{Draw, Theme, name, time};
use super::room::PROBING;

pub(super) const AMPLE_BUDGET: &str = "\"256 MiB\"";

impl Draw {
    pub fn guests(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Budget, 0, 20e6);
        self.duration = self.any_scale(20.0..=60.0).round() + QUIET;
        self.calm_radio();
        self.kind("map", "latest", "key");
        self.kind("finding", "all", "mission-critical");
        if self.chance(0.4) { self.small_guests() } else { self.changing_roles() }
    }

    pub fn node_as(&mut self, node: usize, role: Role) {
        self.calm_node(node);
        self.set("role", format_args!("\"{role}\""));
    }

    /// One of `writers` writes about `bytes` in a few seconds, in records of up to `most_bytes`.
    pub fn burst(&mut self, kind: &str, writers: &[usize], bytes: f64, most_bytes: f64) {
        let (writer, length) = (writers[self.rng.random_range(0..writers.len())], self.uniform(2.0..=10.0));
        let from = self.moment().min(self.duration - QUIET - length);
        self.window_of(kind, vec![writer], (from, from + length), length * 0.75 * most_bytes / bytes);
        self.set("bytes", format_args!("[{}, {}]", (most_bytes / 2.0).round(), most_bytes.round()));
    }

    /// Two voters with ample room are joined by relays for good. Beside the second is a node that may hold them up.
    fn small_guests(&mut self) {
        self.size = self.one_of([4, 4, 5]);
        self.kind("image", "all", "key");
        for voter in 0..2 {
            self.node_as(voter, Role::Voter);
            self.set("disk_budget", AMPLE_BUDGET);
        }
        let bystander = self.one_of(["absent", "unread", "observer"]);
        match bystander {
            "absent" => {
                self.node_as(2, Role::Member);
                self.set("disk_budget", AMPLE_BUDGET);
            }
            "unread" => {
                self.table(&format!("[[node]]\nname = {}\nrole = \"member\"\ncursor = true", name(2)))
            }
            _ => self.node_as(2, Role::Observer),
        }
        (3..self.size).for_each(|relay| self.node_as(relay, Role::Relay));
        let line: Vec<_> = [0].into_iter().chain(3..self.size).chain([1, 2]).collect();
        let loss = self.one_of([0.0, 0.1]);
        self.links_at(0.0, &line.windows(2).map(|pair| [pair[0], pair[1]]).collect(), loss);

        let (at, most_bytes) = (self.moment() / 2.0, self.any_scale(2e4..=5e5));
        match bystander {
            "absent" => self.lasting_fault(at, 2, "cut", self.duration),
            "unread" => self.lasting_fault(at, 2, "stall", self.duration),
            _ => self.lasting_fault(self.duration - 1.0, 2, "caught-up", 0.0),
        }
        self.burst("image", &[0, 1], 6e6, most_bytes);
        // Only a relay may have less room than the values take.
        let values = if bystander == "absent" { self.one_of([1e5, 1e6, 6e6]) } else { 2e5 };
        self.burst("map", &[0, 1], values, 1e5);
        self.set("versions", 1);
        if bystander == "observer" && self.chance(0.5) {
            self.table("[[load]]\ntype = \"image\"\nnodes = [\"n0\"]\narrivals = \"periodic\"");
            self.set("every", time(at + 1.0));
            self.set("until", time(at + 1.0));
            self.set("bytes", 1.5 * LEAST_BUDGET);
        }
        for kind in ["finding", "image"] {
            self.window_of(kind, vec![0, 1], (0.0, self.duration - QUIET + 10.0), 3.0);
            self.set("bytes", 1000);
        }
        (0..2).for_each(|voter| self.lasting_fault(self.duration - 1.0, voter, "caught-up", 0.0));
    }

    /// All have little room. A voter and a member write, beside observers that write and leave, or nodes whose roles change.
    fn changing_roles(&mut self) {
        self.size = self.one_of([3, 3, 4, 5]);
        self.kind("image", "all", "key");
        let has_changes = self.chance(0.7);
        let is_addressed = has_changes && self.chance(0.3);
        if is_addressed {
            self.set("to", format_args!("[{}]", name(2)));
        }
        self.node_as(0, Role::Voter);
        self.node_as(1, Role::Member);
        let mut writers = vec![0, 1];
        for node in 2..self.size {
            if has_changes {
                // A type cannot be addressed to a relay.
                let guest = if is_addressed || self.chance(0.2) { Role::Observer } else { Role::Relay };
                self.roles_in_turn(node, guest);
            } else {
                self.node_as(node, Role::Observer);
                let at = self.moment();
                self.lasting_fault(at, node, "cut", self.duration);
                writers.extend([node; 3]);
            }
        }
        if self.chance(0.5) {
            self.meetings(true);
        }
        if has_changes && self.chance(0.4) {
            let (at, node) = (self.moment(), self.rng.random_range(1..self.size));
            self.lasting_fault(at, node, "wipe", 0.1);
            self.lasting_fault(at, node, "cut", self.duration - QUIET - at);
        }
        for kind in ["finding", "image", "image"] {
            let most_bytes = self.any_scale(5e4..=LEAST_BUDGET / 4.2);
            self.burst(kind, &writers, 5e6, most_bytes);
        }
        self.table("[[claims]]\nnodes = [\"n0\", \"n1\"]\nevery = \"5s\"\ntasks = 3\nhold = \"1s\"");
        self.window_of("finding", vec![0, 1], (self.duration - PROBING, self.duration), 1.0);
        self.set("bytes", 100);
        for (node, kind) in [0, 1].into_iter().flat_map(|node| [(node, "caught-up"), (node, "drained")]) {
            self.lasting_fault(self.duration - PROBING, node, kind, 0.0);
        }
    }

    /// A node that ends as a member, and is often away while its role changes.
    fn roles_in_turn(&mut self, node: usize, guest: Role) {
        let roles =
            if self.chance(0.6) { &[guest, Role::Member][..] } else { &[Role::Member, guest, Role::Member] };
        self.node_as(node, roles[0]);
        let mut at = 0.0;
        for role in &roles[1..] {
            at += self.moment() / 2.0;
            self.fault_table(at, node, "change-role", 0.0);
            self.set("role", format_args!("\"{role}\""));
        }
        if self.chance(0.7) {
            let (from, until) = (self.uniform(0.0..=at), self.uniform(at..=self.duration - QUIET));
            self.lasting_fault(from, node, "cut", until - from);
        }
    }
}
