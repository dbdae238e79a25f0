//! Draws a case from a seed, as the text of a scenario file: here its team and radio.

use std::ops::RangeInclusive;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_check::PROMISED_SYNC;
use rille_scenario::{HEADER_BYTES, Scenario};

use super::Focus;
use super::contacts::QUIET;
use super::deadline::deadline_is_possible;
use super::revisions::replaces_recipient;

/// A case may settle for this many times the air that its bulk takes. That is far more than a working protocol needs, so
/// that only a stuck one runs out.
pub(super) const SETTLE_AIRTIMES: f64 = 60.0;

/// The scenario file of the swarm's case `seed`.
pub fn swarm_case(focus: Focus, seed: u64) -> String {
    let (text, mut draw) = (case_without_wants(focus, seed), Draw::new(focus, seed));
    let case = Scenario::parse(&text).expect("a drawn scenario is valid");
    draw.wants(&case);
    if focus == Focus::Keys {
        draw.change_of_key(&case);
    }
    if focus == Focus::Prefixes {
        draw.prefixes(&case, &text);
    }
    if focus == Focus::Revisions && !replaces_recipient(seed) {
        draw.revisions(&case);
    }
    draw.team_statuses(&case);
    draw.attempts(&case);
    text + &draw.tables
}

fn case_without_wants(focus: Focus, seed: u64) -> String {
    let others = [Focus::Everything, Focus::Disks, Focus::Contacts, Focus::Room, Focus::Restarts];
    let mut draw =
        Draw::new(if focus == Focus::Radios { others[seed as usize % others.len()] } else { focus }, seed);
    match draw.focus {
        Focus::Everything | Focus::Disks | Focus::Radios => draw.anything(),
        Focus::Contacts | Focus::Room => draw.calm_team(),
        Focus::Restarts => draw.restarts(),
        Focus::Conflicts => draw.conflicts(),
        Focus::Living => draw.living(),
        Focus::Guests => draw.guests(),
        Focus::Copies => draw.partial_copies(),
        Focus::Full => draw.full(),
        Focus::Detours => draw.detours(),
        Focus::Keep if seed.is_multiple_of(3) => draw.custody(),
        Focus::Keep => return draw.case_with_keep(seed),
        Focus::Crowds => draw.crowds(),
        Focus::Crashes => draw.crashes(),
        Focus::Roles => return draw.case_with_roles(seed),
        Focus::Messages => return draw.case_with_messages(seed),
        Focus::Keys => {
            return case_without_wants(
                draw.one_of([Focus::Everything, Focus::Disks, Focus::Roles, Focus::Radios]),
                seed,
            );
        }
        Focus::Prefixes => return case_without_wants(draw.focus_for_prefixes(), seed),
        Focus::Revisions if replaces_recipient(seed) => draw.replaced_recipient(),
        Focus::Revisions => {
            let others =
                [Focus::Disks, Focus::Roles, Focus::Contacts, Focus::Room, Focus::Restarts, Focus::Guests];
            return case_without_wants(draw.one_of(others), seed);
        }
        Focus::Hops => return draw.case_with_hops(seed),
        Focus::Docks => return draw.case_with_docks(seed),
        Focus::Networks => return draw.case_on_network(seed),
        Focus::Large => return draw.large_case(seed),
    }
    let head = draw.head(seed);
    if focus == Focus::Radios {
        draw.further_radios(&head);
    }
    let text = head + &draw.tables;
    let scenario = Scenario::parse(&text).unwrap_or_else(|error| panic!("drew a wrong scenario: {error}"));
    let is_too_slow = focus == Focus::Crashes && scenario.sync > PROMISED_SYNC;
    format!("check_deadline = {}\n{text}", deadline_is_possible(&scenario) && !is_too_slow)
}

/// Some paths are reached only when several draws agree, so a few cases are made for them.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Theme {
    Mixed,
    /// A record of several mebibytes.
    Giant,
    /// More is written than the disks may hold.
    Budget,
}

pub(super) struct Draw {
    pub rng: Pcg64Mcg,
    /// See [`aside`](Self::aside).
    side_rng: Pcg64Mcg,
    /// Whether the whole team is together between its disk faults.
    pub is_spaced: bool,
    pub clocks_are_right: bool,
    /// The nodes that die and are retired.
    pub retired: Vec<usize>,
    /// The nodes that write batches.
    pub batchers: Vec<usize>,
    /// The key and mission-critical types, each with its policy.
    pub bulk_kinds: Vec<(String, &'static str)>,
    pub focus: Focus,
    pub theme: Theme,
    pub size: usize,
    pub disk_faults: usize,
    /// In seconds, as are all times here.
    pub duration: f64,
    pub rate_bps: f64,
    pub mtu: usize,
    overhead: f64,
    broadcast: bool,
    /// The payload bytes of bulk records that the loads add up to.
    pub bulk_bytes: f64,
    pub tables: String,
}

/// A duration as a scenario file spells it.
pub(super) fn time(seconds: f64) -> String {
    format!("\"{}ms\"", (seconds * 1000.0).round() as i64)
}

pub(super) fn name(node: usize) -> String {
    format!("\"n{node}\"")
}

pub(super) fn list(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", items.into_iter().collect::<Vec<_>>().join(", "))
}

impl Draw {
    /// A case of one of the basic foci, under the name and the seed of this one.
    pub fn other_case(&mut self, seed: u64) -> (Focus, String) {
        use Focus::*;
        let (focus, other_seed) = (
            self.one_of([Everything, Disks, Disks, Disks, Contacts, Room, Restarts]),
            self.rng.random::<u32>(),
        );
        let head = |seed: u64| format!("name = \"swarm-{seed}\"\nseed = {seed}\n");
        (focus, case_without_wants(focus, other_seed.into()).replace(&head(other_seed.into()), &head(seed)))
    }

    fn new(focus: Focus, seed: u64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let theme = match rng.random_range(0..100) {
            0..4 => focus.pick(Theme::Giant, Theme::Mixed),
            4..14 => Theme::Budget,
            _ => Theme::Mixed,
        };
        let sizes = match (theme, rng.random_range(0..10)) {
            _ if focus == Focus::Disks => 2..=6,
            (Theme::Budget, _) => 2..=6,
            (Theme::Giant, _) | (_, 0..3) => 2..=4,
            (_, 3..8) => 5..=8,
            (_, 8) => 9..=16,
            _ => 9..=32,
        };
        let size = rng.random_range(sizes);
        let most_faults = (size / 2).min(3);
        let is_frailest = focus == Focus::Disks && rng.random_bool(0.5);
        let disk_faults = if is_frailest { most_faults } else { rng.random_range(1..=most_faults) };
        let duration = rng.random_range(20..=if size > 16 { 40 } else { focus.pick(120, 60) }).into();
        let tables = String::new();
        let (rate_bps, mtu, overhead, broadcast, bulk_bytes) = (0.0, 0, 0.0, true, 0.0);
        let mut side_rng = Pcg64Mcg::seed_from_u64(!seed);
        Self {
            rng,
            is_spaced: side_rng.random_bool(focus.pick(0.0, 0.4)),
            clocks_are_right: side_rng.random_bool(0.2),
            side_rng,
            batchers: Vec::new(),
            retired: Vec::new(),
            bulk_kinds: Vec::new(),
            focus,
            theme,
            size,
            disk_faults,
            duration,
            rate_bps,
            mtu,
            overhead,
            broadcast,
            bulk_bytes,
            tables,
        }
    }

    fn anything(&mut self) {
        self.radio();
        self.nodes();
        if !self.is_spaced {
            self.links();
        }
        self.types();
        self.claims();
        match self.focus {
            _ if self.is_spaced => self.spaced_disk_faults(),
            Focus::Everything => self.faults(),
            _ => self.disk_faults(),
        }
        self.aside(Self::clients);
        self.aside(Self::operators);
        self.aside(Self::tiles);
        if self.focus == Focus::Disks {
            self.aside(Self::restarts_among_disk_faults);
        }
    }

    /// Its radio leaves no excuse for a slow answer, and its nodes sleep only before the quiet time.
    fn calm_team(&mut self) {
        self.theme =
            if self.focus == Focus::Room || self.chance(0.15) { Theme::Budget } else { Theme::Mixed };
        (self.size, self.disk_faults) = (self.one_of([2, 3, 4, 4, 5, 5]), 1);
        self.duration = self.any_scale(15.0..=150.0).round() + QUIET;
        self.rate_bps = if self.theme == Theme::Budget { 20e6 } else { self.one_of([100e3, 250e3, 1e6]) };
        self.calm_radio_and_nodes();
        if self.focus == Focus::Room { self.room() } else { self.contacts() }
    }

    /// The tables of a team whose size and rate have been drawn.
    pub fn calm_radio_and_nodes(&mut self) {
        self.calm_radio();
        (0..self.size).for_each(|node| self.calm_node(node));
    }

    pub fn calm_radio(&mut self) {
        let broadcast = self.chance(0.7);
        self.plain_radio(100, broadcast);
        let loss = self.one_of([0.0, 0.1]);
        self.set_share("loss", loss);
    }

    /// Starts the table of a radio whose rate has been drawn.
    pub fn plain_radio(&mut self, overhead_us: u32, broadcast: bool) {
        (self.mtu, self.overhead, self.broadcast) = (1500, f64::from(overhead_us) / 1e6, broadcast);
        self.table("[radio]");
        self.set("rate_bps", self.rate_bps);
        self.set("frame_overhead_us", overhead_us);
        self.set("broadcast", broadcast);
    }

    /// Starts the table of a node.
    pub fn calm_node(&mut self, node: usize) {
        self.table("[[node]]");
        self.set("name", name(node));
        let (has_cursor, is_ahead) = (self.chance(0.25), self.chance(0.1));
        self.set("cursor", has_cursor);
        if is_ahead {
            self.set("clock", "{ offset = \"60s\" }");
        }
    }

    /// The values that the tables so far give to `key`.
    pub fn values_of(&self, key: &str) -> impl Iterator<Item = &str> {
        self.tables.lines().filter_map(move |line| line.strip_prefix(key)?.strip_prefix(" = "))
    }

    /// Draws from a second sequence, which leaves the rest of a seed's case as it is without those draws.
    pub fn aside<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> T {
        std::mem::swap(&mut self.rng, &mut self.side_rng);
        let drawn = draw(self);
        std::mem::swap(&mut self.rng, &mut self.side_rng);
        drawn
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.rng.random_range(0..N)]
    }

    pub fn uniform(&mut self, range: RangeInclusive<f64>) -> f64 {
        self.rng.random_range(range)
    }

    /// Each order of magnitude is as likely as the next.
    pub fn any_scale(&mut self, range: RangeInclusive<f64>) -> f64 {
        self.uniform(range.start().ln()..=range.end().max(*range.start()).ln()).exp()
    }

    /// `usual` most of the time, and otherwise something from `range`.
    pub fn mostly(&mut self, usual: f64, range: RangeInclusive<f64>) -> f64 {
        if self.chance(0.7) { usual } else { self.any_scale(range) }
    }

    /// `count` different nodes, in any order.
    pub fn some_nodes(&mut self, count: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.size).collect();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(count);
        nodes
    }

    /// Starts a table.
    pub fn table(&mut self, heading: &str) {
        self.tables += &format!("\n{heading}\n");
    }

    pub fn set(&mut self, key: &str, value: impl std::fmt::Display) {
        self.tables += &format!("{key} = {value}\n");
    }

    pub fn set_share(&mut self, key: &str, share: f64) {
        self.set(key, format_args!("{share:.3}"));
    }

    pub fn airtime(&self, payload_bytes: f64) -> f64 {
        let frames = (payload_bytes / (self.mtu as f64 - HEADER_BYTES)).ceil().max(1.0);
        frames * self.overhead + (payload_bytes + frames * HEADER_BYTES) * 8.0 / self.rate_bps
    }

    /// How many frames it takes to reach everybody once.
    pub fn copies(&self) -> f64 {
        if self.broadcast { 1.0 } else { self.size as f64 - 1.0 }
    }

    fn head(&mut self, seed: u64) -> String {
        let settle = 1200.0 + SETTLE_AIRTIMES * self.airtime(self.bulk_bytes) * self.copies();
        let mut head = format!(
            "name = \"swarm-{seed}\"\nseed = {seed}\nduration = {}\nsettle = {}\ndisk_faults = {}\n",
            time(self.duration),
            time(settle.round()),
            self.disk_faults
        );
        if self.theme == Theme::Budget {
            let most = if matches!(self.focus, Focus::Everything | Focus::Disks) { 6 } else { 4 };
            head += &format!("disk_budget = \"{} MiB\"\n", self.rng.random_range(4..=most));
        }
        head
    }

    fn radio(&mut self) {
        let (least_rate, least_mtu) = if self.theme == Theme::Mixed { (50e3, 250) } else { (2e6, 1000) };
        self.rate_bps = (self.any_scale(least_rate..=20e6) / 1000.0).round() * 1000.0;
        let between = self.rng.random_range(least_mtu..=1500);
        self.mtu = self.one_of([1500, 1500, least_mtu, between]);
        self.overhead = self.mostly(800.0, 50.0..=1500.0).round() / 1e6;
        // A team that could not even greet itself in a second has no use for this radio without broadcast.
        let greetings = (self.size * (self.size - 1)) as f64 * self.airtime(0.0);
        self.broadcast = greetings > 0.5 || self.chance(0.8);
        self.table("[radio]");
        self.set("rate_bps", self.rate_bps);
        self.set("mtu", self.mtu);
        self.set("frame_overhead_us", (self.overhead * 1e6).round());
        self.set("broadcast", self.broadcast);
        let queue_frames = self.mostly(64.0, 8.0..=500.0);
        self.set("queue_frames", queue_frames.round());
        let loss = if self.chance(0.15) { 0.0 } else { self.any_scale(0.02..=0.4) };
        self.set_share("loss", loss);
        let loss_burst = self.mostly(1.0, 1.0..=10.0);
        self.set_share("loss_burst", loss_burst);
        let retries = self.rng.random_range(0..=4);
        self.set("unicast_retries", retries);
        for key in ["duplicate", "reorder", "delay", "damage"] {
            let share = self.mostly(0.0, 0.002..=0.2);
            self.set_share(key, share);
        }
        let max_delay = self.any_scale(0.1..=120.0);
        self.set("max_delay", time(max_delay));
        self.aside(Self::access_and_delays);
        self.table("[disk]");
        let sync = self.mostly(0.005, 0.001..=0.1);
        self.set("sync", time(sync));
    }

    fn access_and_delays(&mut self) {
        if self.chance(0.35) {
            self.set("access", "\"carrier-sense\"");
        }
        for (key, longest) in [("latency", 0.2), ("jitter", 0.1), ("send_jitter", 0.02)] {
            if self.chance(0.15) {
                let delay = self.any_scale(0.001..=longest);
                self.set(key, time(delay));
            }
        }
    }

    fn nodes(&mut self) {
        let sleepers = if self.is_spaced { 0.0 } else { self.one_of([0.0, 0.3, 1.0]) };
        let batchers = self.aside(|draw| draw.one_of([0.0, 0.0, 0.3, 1.0]));
        for node in 0..self.size {
            self.table("[[node]]");
            self.set("name", name(node));
            let (offset, drift) = (self.clock_offset(), self.rng.random_range(-100..=100));
            if !self.clocks_are_right {
                self.set("clock", format_args!("{{ offset = {}, drift_ppm = {drift} }}", time(offset)));
            }
            self.aside(|draw| draw.batches(node, batchers));
            if self.chance(sleepers) {
                let every = self.any_scale(5.0..=self.duration);
                let (length, first) = (every * self.uniform(0.01..=0.5), every * self.uniform(0.0..=1.0));
                let (every, length, first) = (time(every), time(length), time(first));
                self.set("sleep", format_args!("{{ every = {every}, for = {length}, first = {first} }}"));
            }
            if self.chance(0.25) {
                self.set("cursor", true);
            }
        }
    }

    /// From a second to decades, which going back is 1970.
    pub fn clock_offset(&mut self) -> f64 {
        let length = if self.chance(self.focus.pick(0.1, 0.4)) { 2e9 } else { self.any_scale(1.0..=2e6) };
        if self.chance(0.5) { length } else { -length }
    }
}
