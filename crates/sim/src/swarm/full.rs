//! Draws the cases of [`Focus::Full`](super::Focus::Full): budgets that are filled by more than a backlog.

use rand::Rng;
use rille_types::Role;

use super::contacts::QUIET;
use super::draw::{Draw, Theme, time};
use super::guests::AMPLE_BUDGET;
use super::room::PROBING;

impl Draw {
    pub fn full(&mut self) {
        (self.theme, self.disk_faults, self.rate_bps) = (Theme::Budget, 1, 20e6);
        (self.size, self.duration) = (self.one_of([2, 3]), 40.0 + QUIET);
        self.calm_radio_and_nodes();
        match self.rng.random_range(0..3) {
            0 => self.full_of_values(),
            1 => self.full_of_expired_records(),
            _ => self.full_for_newcomer(),
        }
    }

    /// The last node writes more values than the others can hold, and deletes some. In the end they are given room.
    fn full_of_values(&mut self) {
        let writer = self.size - 1;
        self.set("disk_budget", AMPLE_BUDGET);
        self.kind("map", "latest", "key");
        self.window_of("map", vec![writer], (0.0, 2.0), 0.15);
        self.set("bytes", 100_000);
        self.set("versions", 1);
        self.kind("cell", "latest", "key");
        let (kind, bytes) = (self.one_of(["map", "cell"]), self.any_scale(500.0..=100_000.0).round());
        self.window_of(kind, vec![writer], (3.0, 23.0), 20.0 * bytes / 4e6);
        self.set("bytes", bytes);
        self.set("versions", 1);
        for _ in 0..30 {
            let at = self.uniform(25.0..=40.0);
            self.lasting_fault(at, writer, "delete", 0.0);
        }
        for node in 0..writer {
            self.lasting_fault(self.duration - 1.0, node, "budget", 0.0);
            self.set("disk_budget", AMPLE_BUDGET);
        }
    }

    /// A few records live for a day. Then the expiry is lowered, and more are written than the budget holds.
    fn full_of_expired_records(&mut self) {
        self.kind("scan", "all", "time-sensitive");
        self.set("expiry", time(86_400.0));
        self.window_of("scan", vec![0], (0.0, 2.0), 1.0);
        self.set("bytes", 100);
        self.set_expiry(2.0, "scan", 2.0);
        self.window_of("scan", vec![0], (5.0, 40.0), 0.05);
        self.set("bytes", 8000);
        self.end_drained();
    }

    /// A member is added while it is away. Once the team has filled up for it, it arrives at the end of a line.
    fn full_for_newcomer(&mut self) {
        let newcomer = self.size;
        let line: Vec<_> = self.some_nodes(newcomer).into_iter().chain([newcomer]).collect();
        self.size += 1;
        self.node_as(newcomer, Role::Member);
        self.links_at(0.0, &line.windows(2).map(|pair| [pair[0], pair[1]]).collect(), 0.0);
        let (at, bytes) = (self.uniform(5.0..=25.0), self.any_scale(2e4..=5e5).round());
        self.lasting_fault(at, newcomer, "join", 0.0);
        self.lasting_fault(0.0, newcomer, "cut", self.duration - QUIET);
        self.end_drained();
        self.window_of("image", vec![0], (0.0, self.duration - QUIET), bytes / 3e5);
        self.set("bytes", bytes);
    }

    fn end_drained(&mut self) {
        self.kind("image", "all", "key");
        self.probes("image");
        (0..self.size).for_each(|node| self.lasting_fault(self.duration - PROBING, node, "drained", 0.0));
    }
}
