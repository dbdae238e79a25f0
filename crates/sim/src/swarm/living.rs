//! Draws the cases of [`Focus::Living`](super::Focus::Living). Settling links every node to every origin, which hides a
//! relay that withholds a record. So these teams stay spread out through a quiet time, and must have caught up by its end.

use rand::Rng;

use super::contacts::QUIET;
use super::draw::{Draw, Theme, list, name, time};

const EXPIRY: f64 = 7200.0;
/// The most records of a type, and the most seconds of air that they take on one hop.
const MOST_RECORDS: f64 = 300.0;
const MOST_AIR: f64 = 1.5;

type Links = Vec<[usize; 2]>;

impl Draw {
    pub fn living(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Mixed, 1, 1e6);
        self.size = self.one_of([3, 4, 5, 5, 5, 6]);
        self.duration = self.any_scale(20.0..=90.0).round() + QUIET;
        self.calm_radio_and_nodes();
        if self.chance(0.15) {
            self.hand_over()
        } else {
            self.spread_out()
        }
        self.long_lived("hazard", "all");
        self.long_lived("keep-out", "latest");
        let most_boots = self.one_of([0, 0, 1, 4]);
        (0..self.size).for_each(|node| self.boots(node, most_boots));
        // One kind at a time, so that none hides another.
        match self.rng.random_range(0..10) {
            0 => self.crash_loop(),
            1 => self.change_expiry(),
            2 => self.harmless_faults("write-errors"),
            3 => self.harmless_faults("chown"),
            4 => self.harmless_faults("crash"),
            _ => {}
        }
        (0..self.size).for_each(|node| self.lasting_fault(self.duration - 1.0, node, "caught-up", 0.0));
    }

    fn spread_out(&mut self) {
        let (mut links, mut at) = (self.sparse_links(), 0.0);
        let (loss, (up, moves)) = (
            self.one_of([0.0, 0.1, 0.3, 0.3]),
            self.one_of([(1.0, 0.0), (1.0, 0.0), (0.5, 0.0), (0.8, 0.5)]),
        );
        while at < self.duration - QUIET - 0.001 {
            let linked = links.iter().copied().filter(|_| self.chance(up)).collect();
            self.links_at(at, &linked, loss);
            at += self.any_scale(0.5..=30.0);
            if self.chance(moves) {
                links = self.sparse_links();
            }
        }
        let absent = self.rng.random_range(0..3 * self.size);
        links.retain(|link| !link.contains(&absent));
        self.links_at(self.duration - QUIET, &links, 0.0);
    }

    /// The first node writes beside the second, restarts, passes it once more and leaves. Only then do the others come.
    fn hand_over(&mut self) {
        let (end, passing) = (self.duration - QUIET, self.any_scale(0.2..=5.0));
        let (kind, length) = (self.one_of(["restart", "kill"]), self.any_scale(0.1..=3.0));
        self.links_at(0.0, &vec![[0, 1]], 0.0);
        self.lasting_fault(end - passing - length, 0, kind, length);
        self.links_at(end, &(2..self.size).map(|node| [node - 1, node]).collect(), 0.0);
    }

    /// A line that ends in a group of any size. It mostly starts at the first node, which always writes.
    fn sparse_links(&mut self) -> Links {
        let tail = if self.chance(0.5) { 1 } else { self.rng.random_range(1..self.size - 1) };
        let order = if self.chance(0.5) { (0..self.size).collect() } else { self.some_nodes(self.size) };
        let pairs = (0..self.size).flat_map(|far| (0..far).map(move |near| [near, far]));
        pairs
            .filter(|&[near, far]| near >= tail || far == near + 1)
            .map(|pair| pair.map(|at| order[at]))
            .collect()
    }

    pub fn links_at(&mut self, at: f64, links: &Links, loss: f64) {
        let pairs = || links.iter().map(|pair| list(pair.map(name)));
        self.table("[[topology]]");
        self.set("at", time(at));
        self.set("groups", list(pairs()));
        self.set("loss", list(pairs().map(|pair| format!("{{ between = {pair}, loss = {loss:.2} }}"))));
    }

    fn long_lived(&mut self, kind: &str, policy: &str) {
        self.kind(kind, policy, "time-sensitive");
        self.set("expiry", time(EXPIRY));
        if self.chance(0.3) {
            let hops = self.rng.random_range(2..=3);
            self.set("hops", hops);
        }
        let bytes = self.one_of([40.0, 40.0, 900.0, 2000.0]);
        let records =
            MOST_RECORDS.min(MOST_AIR / self.airtime(bytes) / self.copies()) * self.uniform(0.2..=1.0);
        let count = self.rng.random_range(0..self.size);
        let writers: Vec<_> =
            [0].into_iter().chain(self.some_nodes(count).into_iter().filter(|node| *node != 0)).collect();
        let length = (self.duration - QUIET) * self.one_of([0.4, 1.0]);
        let every = length * writers.len() as f64 / records;
        self.window_of(kind, writers, (0.0, length), every);
        self.set("bytes", format_args!("[{}, {bytes}]", bytes / 2.0));
        if policy == "latest" {
            let (keys, is_shared) = (self.one_of([3, 30, 200]), self.chance(0.5));
            self.set("keys", keys);
            self.set("shared_keys", is_shared);
        }
    }

    /// A node writes in each of dozens of boots, often out of range.
    fn crash_loop(&mut self) {
        let (node, boots) = (self.rng.random_range(0..self.size), self.rng.random_range(30..=50));
        let (from, until) = (self.moment() / 4.0, self.duration - QUIET);
        let gap = (until - from) / f64::from(boots);
        self.window_of("hazard", vec![node], (0.0, until), gap / 3.0);
        self.set("bytes", 20);
        (0..boots).for_each(|boot| self.lasting_fault(from + gap * f64::from(boot), node, "restart", 0.05));
        if self.chance(0.7) {
            self.lasting_fault(0.0, node, "cut", until);
        }
    }

    /// The operator lowers the expiry and puts it back, robot by robot.
    fn change_expiry(&mut self) {
        let (moments, lowered) = ([self.moment(), self.moment()], self.any_scale(0.5..=10.0));
        for (from, expiry) in
            [(moments[0].min(moments[1]), lowered), (moments[0].max(moments[1]) + 2.0, EXPIRY)]
        {
            self.set_expiry(from, "hazard", expiry);
        }
    }

    /// Gives every node this expiry within a second.
    pub fn set_expiry(&mut self, from: f64, kind: &str, expiry: f64) {
        for node in 0..self.size {
            let at = from + self.uniform(0.0..=1.0);
            self.fault_table(at, node, "change-expiry", 0.0);
            self.set("type", format_args!("\"{kind}\""));
            self.set("expiry", time(expiry));
        }
    }

    /// No saved byte is lost by these, so applications need no floors.
    fn harmless_faults(&mut self, kind: &str) {
        let node = self.rng.random_range(0..self.size);
        for _ in 0..self.one_of([1, 3, 10]) {
            let (at, length) = (self.moment(), self.any_scale(0.05..=3.0));
            self.lasting_fault(at, node, kind, length);
            self.lasting_fault(at + length, node, "lose-floors", 0.0);
        }
    }
}
