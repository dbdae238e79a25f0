//! Draws the cases of [`Focus::Docks`]: a case of another focus, with long backlogs and fast links that come and go.

use rand::Rng;
use rille_scenario::Scenario;
use rille_types::{Policy, TypeDef};

use super::Focus;
use super::draw::{Draw, SETTLE_AIRTIMES, list, name, time};

/// On a slower radio the backlogs take too long to play, and beside a faster one no link counts as fast.
const RATES_BPS: std::ops::Range<u64> = 200_000..4_000_000;
/// The frames of a backlog. A node looks for fast links from a thousand on.
const BACKLOG_FRAMES: std::ops::RangeInclusive<f64> = 2000.0..=5000.0;
const RECORD_BYTES: f64 = 30_000.0;
const MOST_NODES: usize = 8;

impl Draw {
    pub fn case_with_docks(&mut self, seed: u64) -> String {
        let is_bulk = |def: &&TypeDef| def.limits.is_none() && def.policy != Policy::None;
        let (mut text, plain) = self.apt_case(seed, |focus, text, plain| {
            // The other foci judge waits, by backlogs of their own.
            matches!(focus, Focus::Everything | Focus::Disks)
                && !text.contains("disk_budget")
                && plain.nodes.len() <= MOST_NODES
                && plain.radio().broadcast
                && RATES_BPS.contains(&plain.radio().rate_bps)
                && plain.team.types.iter().any(|def| is_bulk(&def))
        });
        (self.size, self.duration) = (plain.nodes.len(), plain.duration.as_secs_f64());
        if !text.contains("[[topology]]") {
            let visits = self.rng.random_range(1..=8);
            for visit in 0..visits {
                let at = time(self.duration * f64::from(visit) / f64::from(visits));
                text += &format!("\n[[topology]]\nat = {at}\n");
            }
        }
        let timeline = Scenario::parse(&text).expect("a drawn scenario is valid");
        let mut parts = text.split_inclusive("[[topology]]\n");
        let mut docked = parts.next().expect("a text has a start").to_owned();
        for (entry, part) in timeline.topology().zip(parts) {
            let everyone = plain.team.everyone();
            let pairs = everyone.iter().flat_map(|a| everyone.iter().map(move |b| [a, b]));
            let links = pairs.filter(|&[a, b]| a < b && entry.loss[a.index()][b.index()].is_some());
            let rates = list(links.filter_map(|link| self.fast_link(link.map(|node| name(node.index())))));
            docked += &format!("rates = {rates}\n{part}");
        }
        let kinds: Vec<_> = plain.team.types.iter().filter(is_bulk).collect();
        let mut settle = plain.settle.as_secs_f64();
        for _ in 0..self.rng.random_range(1..=2) {
            let kind = kinds[self.rng.random_range(0..kinds.len())];
            let records = (self.uniform(BACKLOG_FRAMES) * plain.radio().mtu as f64 / RECORD_BYTES).round();
            let from = self.uniform(0.0..=self.duration / 2.0);
            self.window(&kind.name, 1, (from, from + 2.0), 2.0 / records);
            self.set("bytes", RECORD_BYTES);
            self.set("keys", records * 2.0);
            settle += SETTLE_AIRTIMES * plain.airtime(records * RECORD_BYTES);
        }
        let line = |settle: f64| format!("settle = {}\n", time(settle.round()));
        docked.replacen(&line(plain.settle.as_secs_f64()), &line(settle), 1) + &self.tables
    }

    fn fast_link(&mut self, ends: [String; 2]) -> Option<String> {
        let (rate_bps, overhead) =
            (self.any_scale(5e6..=100e6).round(), self.any_scale(50.0..=300.0).round());
        let link =
            format!("{{ between = {}, rate_bps = {rate_bps}, frame_overhead_us = {overhead} }}", list(ends));
        self.chance(0.6).then_some(link)
    }
}
