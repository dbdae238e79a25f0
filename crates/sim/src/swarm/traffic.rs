//! Draws a case's types, loads and claims, scaled to what its channel can carry.

use rand::Rng;
use rand::seq::SliceRandom;
use rille_scenario::HEADER_BYTES;
use rille_types::MAX_RECORD_BYTES;

use super::draw::{Draw, Theme, list, name, time};

/// A case costs about a second if its nodes take this many bulk frames between them.
const BULK_RECEPTIONS: f64 = 40_000.0;
/// Likewise for time-sensitive records, which cost frames and commits of their own.
const URGENT_RECEPTIONS: f64 = 20_000.0;
/// The most tiles of a case, which take about a fifth of a second to make and to code, and their size on the air.
const TILES: f64 = 600.0;
const TILE_BYTES: f64 = 400.0;

impl Draw {
    fn bulk_receptions(&self) -> f64 {
        BULK_RECEPTIONS * self.focus.effort()
    }

    pub fn types(&mut self) {
        let kinds = ["none", "latest", "all"].into_iter().flat_map(|policy| {
            ["time-sensitive", "mission-critical", "key"].map(|urgency| (policy, urgency))
        });
        let mut kinds: Vec<_> = kinds.filter(|_| self.chance(0.7)).chain([("all", "key")]).collect();
        kinds.shuffle(&mut self.rng);
        let urgent_types = kinds.iter().filter(|(_, urgency)| *urgency == "time-sensitive").count() as f64;
        let bulk_types = kinds.len() as f64 - urgent_types;
        // One case in twenty asks for more urgent traffic than the channel can carry well.
        let urgent_share =
            if self.chance(0.05) { self.uniform(0.3..=0.8) } else { self.any_scale(0.01..=0.15) };
        let affordable = self.bulk_receptions() * (self.mtu as f64 - HEADER_BYTES) / self.size as f64;
        let capacity = self.duration / self.airtime(1e6) * 1e6 / self.copies();
        let bulk_bytes = match self.theme {
            Theme::Budget => 12e6,
            Theme::Mixed | Theme::Giant => affordable.min(capacity * 1.5) * self.any_scale(0.03..=1.0),
        };
        let mut giant_due = self.theme == Theme::Giant;
        for (number, (policy, urgency)) in kinds.into_iter().enumerate() {
            let kind = format!("\"{policy}.{urgency}.{number}\"");
            self.table("[[type]]");
            self.set("name", &kind);
            self.set("policy", format_args!("\"{policy}\""));
            self.set("urgency", format_args!("\"{urgency}\""));
            let priority = self.rng.random_range(0..=2);
            self.set("priority", priority);
            if policy != "none" {
                self.aside(Self::recipients);
            }
            if urgency == "time-sensitive" {
                self.urgent_load(&kind, policy, urgent_share / urgent_types, urgent_types);
                continue;
            }
            self.bulk_load(&kind, policy, bulk_bytes / bulk_types);
            self.bulk_kinds.push((kind.clone(), policy));
            if policy != "none" && std::mem::take(&mut giant_due) {
                self.giant_load(&kind);
            }
        }
    }

    /// Addresses one type in five to a few nodes.
    pub fn recipients(&mut self) {
        if self.chance(0.2) {
            let count = self.rng.random_range(1..=self.size.min(3));
            let nodes = self.some_nodes(count);
            self.set("to", list(nodes.into_iter().map(name)));
        }
    }

    /// Ends the `[[type]]` table, and adds a load that takes about `share` of the air.
    fn urgent_load(&mut self, kind: &str, policy: &str, share: f64, urgent_types: f64) {
        let expiry = self.mostly(2.0, 0.2..=30.0);
        self.set("expiry", time(expiry));
        // These stay well inside a type's default budget.
        let most_bytes = self.any_scale(8.0..=(self.rate_bps / 500.0).min(4000.0)).round();
        let most_rate = (self.rate_bps / 128.0 / most_bytes).min(10.0);
        let writers = self.rng.random_range(1..=self.size);
        let fitting_rate = share / (self.airtime(most_bytes / 2.0) * self.copies());
        let affordable_rate =
            URGENT_RECEPTIONS * self.focus.effort() / urgent_types / self.duration / self.size as f64;
        let rate = (fitting_rate.min(affordable_rate) / writers as f64).min(most_rate);
        if self.chance(0.3) {
            let (bytes, rate) = (most_bytes * self.uniform(0.7..=1.5), rate * self.uniform(0.7..=3.0));
            self.set("max_bytes", bytes.round());
            self.set_share("max_rate", rate.max(0.5));
        }
        self.load(kind, policy, writers, 1.0 / rate, most_bytes);
    }

    /// Adds a time-sensitive type that asks for most of the air or several times all of it, for as long as is affordable.
    pub fn overload(&mut self) {
        let policy = self.one_of(["latest", "all"]);
        self.table("[[type]]");
        self.set("name", "\"overload\"");
        self.set("policy", format_args!("\"{policy}\""));
        self.set("urgency", "\"time-sensitive\"");
        self.set("expiry", time(2.0));
        let priority = self.rng.random_range(0..=2);
        self.set("priority", priority);
        let most_bytes = (self.rate_bps / 500.0).min(4000.0).round();
        let rate = self.any_scale(0.5..=4.0) / (self.airtime(most_bytes / 2.0) * self.copies());
        let writers = self.rng.random_range(1..=self.size);
        self.load("\"overload\"", policy, writers, writers as f64 / rate, most_bytes);
        let length = (2.0 * URGENT_RECEPTIONS / self.size as f64 / rate).min(self.duration);
        let from = self.uniform(0.0..=self.duration - length);
        self.set("from", time(from));
        self.set("until", time(from + length));
    }

    /// Adds a load that writes about `bytes` in all.
    fn bulk_load(&mut self, kind: &str, policy: &str, bytes: f64) {
        let writers = self.rng.random_range(1..=self.size);
        let each = bytes / writers as f64;
        let most_bytes = match (self.theme, policy) {
            // Current values are never pruned, so they must fit the budget.
            (Theme::Budget, "latest" | "none") => self.any_scale(8.0..=400.0),
            (Theme::Budget, _) => self.any_scale(8000.0..=200_000.0),
            _ => self.any_scale(1.0..=each.min(2e6)),
        };
        let affordable = self.bulk_receptions() / 8.0 / (self.size * writers) as f64;
        let records = (each / (most_bytes / 2.0 + 20.0)).clamp(1.0, affordable.max(1.0));
        self.bulk_bytes += records * writers as f64 * (most_bytes / 2.0 + 20.0);
        self.load(kind, policy, writers, self.duration / records, most_bytes.round());
        for key in ["backlog", "history"] {
            if self.theme != Theme::Budget && self.chance(0.15) {
                self.set(key, (records / 2.0).ceil());
            }
        }
    }

    /// In two cases of five, adds loads of tiles. They share their types and keys with the random payloads.
    pub fn tiles(&mut self) {
        let share = self.one_of([0.0, 0.0, 0.0, 0.5, 1.0]);
        let capacity = self.duration / self.airtime(TILE_BYTES) / self.copies();
        let affordable = capacity.min(TILES * self.focus.pick(1.0, 0.4)) / self.bulk_kinds.len() as f64;
        for (kind, policy) in std::mem::take(&mut self.bulk_kinds) {
            if !self.chance(share) {
                continue;
            }
            let (writers, tiles) =
                (self.rng.random_range(1..=self.size), affordable * self.uniform(0.2..=1.0));
            self.bulk_bytes += tiles * TILE_BYTES;
            let (every, most_bytes) =
                (self.duration * writers as f64 / tiles, self.any_scale(256.0..=3000.0));
            // Few keys, so that each is written often.
            self.load(&kind, "all", writers, every, most_bytes.round());
            let (keys, shared) = (self.rng.random_range(1..=4), policy != "all" && self.chance(0.5));
            let content =
                self.one_of(["occupancy", "three-state", "log-odds", "height", "height-f32", "terrain"]);
            self.set("content", format_args!("\"{content}\""));
            self.set("keys", keys);
            self.set("shared_keys", shared);
        }
    }

    fn giant_load(&mut self, kind: &str) {
        let most = MAX_RECORD_BYTES as f64;
        let bytes = if self.chance(0.5) { most } else { self.any_scale(most / 16.0..=most).round() };
        self.bulk_bytes += bytes;
        let writer = self.some_nodes(1);
        self.table("[[load]]");
        self.set("type", kind);
        self.set("nodes", list(writer.into_iter().map(name)));
        self.set("every", time(self.duration / 2.0));
        self.set("arrivals", "\"periodic\"");
        self.set("until", time(self.duration / 2.0));
        self.set("bytes", bytes);
    }

    fn load(&mut self, kind: &str, policy: &str, writers: usize, every: f64, most_bytes: f64) {
        let writers = self.some_nodes(writers);
        self.table("[[load]]");
        self.set("type", kind);
        self.set("nodes", list(writers.into_iter().map(name)));
        self.set("every", time(every.max(0.002)));
        let arrivals = if self.chance(0.5) { "\"periodic\"" } else { "\"poisson\"" };
        self.set("arrivals", arrivals);
        self.set("bytes", format_args!("[0, {most_bytes}]"));
        if policy != "all" {
            let (keys, zipf, shared) = (
                self.any_scale(1.0..=self.focus.pick(200.0, 10.0)),
                self.uniform(0.0..=2.0),
                self.chance(0.5),
            );
            self.set("keys", keys.floor());
            self.set_share("zipf", zipf);
            self.set("shared_keys", shared);
        }
    }

    pub fn claims(&mut self) {
        if self.chance(0.2) {
            return;
        }
        // A claim and its release cost a few rounds of small messages from everybody.
        let claim_airtime = 6.0 * self.size as f64 * self.airtime(30.0) * self.copies();
        let affordable = self.bulk_receptions() / (6 * self.size * self.size) as f64;
        let claims =
            (self.duration * 0.2 / claim_airtime).min(affordable).max(2.0) * self.any_scale(0.2..=1.0);
        let count = self.rng.random_range(2..=self.size);
        let claimants = self.some_nodes(count);
        let (tasks, zipf) = (self.any_scale(1.0..=self.focus.pick(30.0, 5.0)), self.uniform(0.0..=2.0));
        let (hold, complete) = (self.any_scale(0.01..=self.duration), self.mostly(0.0, 0.01..=0.3));
        self.table("[[claims]]");
        self.set("nodes", list(claimants.into_iter().map(name)));
        self.set("every", time(self.duration * count as f64 / claims));
        self.set("tasks", tasks.floor());
        self.set_share("zipf", zipf);
        self.set("hold", time(hold));
        self.set_share("complete", complete);
    }
}
