//! The summary that a terminal shows.

use std::fmt::{self, Display, Formatter};

use super::{Percentiles, Report, TypeBytes, TypeFigures};

/// Of each promise, so that a flood of one kind does not hide another. The JSON form has more.
const VIOLATIONS_SHOWN: usize = 6;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {}\n", self.scenario, self.subtitle())?;
        for (label, value) in self.summary() {
            writeln!(f, "{label:<17}{value}")?;
        }
        let width = self
            .types
            .keys()
            .chain(self.bytes.keys())
            .map(|name| name.chars().count() + 2)
            .fold(17, usize::max);
        if self.owed_types().next().is_some() {
            writeln!(f, "\n{:<width$}{:>9}{:>11}   delay", "type", "delivered", "owed")?;
        }
        for (name, figures) in self.owed_types() {
            let (share, owed) = (figures.delivered_share, bytes(figures.owed_bytes));
            writeln!(f, "{name:<width$}{share:>9.3}{owed:>11}   {}", figures.delay_ms)?;
        }
        if self.sent_types().next().is_some() {
            writeln!(f, "\n{:<width$}{:>9}{:>11}", "type", "written", "as sent")?;
        }
        for (name, of_type) in self.sent_types() {
            writeln!(f, "{name:<width$}{:>9}{:>11}", bytes(of_type.written), bytes(of_type.sent))?;
        }
        let account = self.air.account.parts().map(|(name, share)| format!("{name} {}", percent(share)));
        writeln!(f, "\n{:<17}{}", "usable airtime", account[..5].join(", "))?;
        writeln!(f, "{:<17}{}", "", account[5..].join(", "))?;

        writeln!(f, "\n{}", self.verdict())?;
        for promise in self.violations_by_promise.keys() {
            let mut violations = self.violations.iter().filter(|violation| violation.promise == *promise);
            for violation in violations.by_ref().take(VIOLATIONS_SHOWN) {
                let team = if self.teams > 1 { format!("seed {}: ", violation.seed) } else { String::new() };
                writeln!(f, "  {team}{violation}")?;
            }
            if violations.next().is_some() {
                writeln!(f, "  {promise}: --json lists more")?;
            }
        }
        Ok(())
    }
}

impl Report {
    /// What was run.
    pub(super) fn subtitle(&self) -> String {
        match self.each_team() {
            [team] => format!("{} nodes for {}, seed {}", team.nodes, time(team.duration_s), team.seed),
            teams => {
                format!("{} teams, {} nodes", teams.len(), teams.iter().map(|team| team.nodes).sum::<usize>())
            }
        }
    }

    /// The types that had something to deliver.
    pub(super) fn owed_types(&self) -> impl Iterator<Item = (&String, &TypeFigures)> {
        self.types.iter().filter(|(_, figures)| figures.delay_ms.count > 0)
    }

    /// The types of which something was sent.
    pub(super) fn sent_types(&self) -> impl Iterator<Item = (&String, &TypeBytes)> {
        self.bytes.iter().filter(|(_, bytes)| bytes.sent > 0)
    }

    /// Whether the promises held.
    pub(super) fn verdict(&self) -> String {
        let counts: Vec<_> =
            self.violations_by_promise.iter().map(|(name, count)| format!("{name}: {count}")).collect();
        match self.violation_count {
            0 => "No violations.".to_owned(),
            1 => format!("1 violation ({})", counts.join(", ")),
            count => format!("{count} violations ({})", counts.join(", ")),
        }
    }

    /// The main figures, each with its label.
    pub(super) fn summary(&self) -> Vec<(&'static str, String)> {
        let Self { urgent, claims, air, nodes, .. } = self;
        let median = if self.teams > 1 {
            format!(" (median team {:.3})", self.median_picture_share)
        } else {
            String::new()
        };
        let age =
            self.picture_age_s.map(|age| format!("; values that are out of date are so by {}", time(age)));
        let age = age.unwrap_or_default();
        let worst =
            format!("worst node {:.3}, worst pair {:.3}", self.worst_node_share, self.worst_pair_share);
        let mut rows = vec![
            ("picture share", format!("{:.3}{median}{age}", self.picture_share)),
            ("delivered share", format!("{:.3} ({worst})", self.delivered_share)),
            (
                "goodput",
                format!(
                    "{:.3} Mbit/s over {} with a usable link",
                    self.goodput_bps / 1e6,
                    time(self.tally.usable_s.unwrap_or(air.usable_s))
                ),
            ),
        ];
        if urgent.count > 0 {
            let received = percent(urgent.received_share);
            rows.push(("urgent", format!("{} late of {}, {received} received", urgent.late, urgent.count)));
            rows.push(("  to neighbours", urgent.delay_ms.to_string()));
        }
        if let Some(worst) = self.host.iter().max_by_key(|second| second.late) {
            rows.push(("  at worst", worst.to_string()));
        }
        if urgent.relayed_delay_ms.count > 0 {
            rows.push(("  through relays", urgent.relayed_delay_ms.to_string()));
        }
        if claims.delay_ms.count > 0 {
            rows.push((
                "claims",
                format!("{} granted, {} refused, {} pending", claims.granted, claims.refused, claims.pending),
            ));
            rows.push(("  all", claims.delay_ms.to_string()));
            rows.push(("  connected", claims.connected_delay_ms.to_string()));
        }
        rows.extend(self.wants.iter().map(|want| ("want", want.to_string())));
        let (busy, sent, control) = (percent(air.busy_share), bytes(air.bytes), percent(air.control_share));
        rows.push((
            "air",
            format!(
                "{busy} busy; {sent} sent, {:.2} times the payload, {control} control",
                air.amplification
            ),
        ));
        if air.collided_share > 0.0 {
            rows.push((
                "  collisions",
                format!("{} of frames at their listeners", percent(air.collided_share)),
            ));
        }
        if air.queue_drops > 0 {
            rows.push(("  queue drops", air.queue_drops.to_string()));
        }
        for (name, super::AirFigures { busy_share, bytes: sent, queue_drops, .. }) in &self.radios {
            let (busy, sent) = (percent(*busy_share), bytes(*sent));
            rows.push(("  also", format!("{name}: {busy} busy; {sent} sent, {queue_drops} queue drops")));
        }
        rows.push(("settling", time(self.settle_s)));
        if let (Some(memory), Some(cpu), Some(start)) =
            (nodes.max_rss_mb, nodes.mean_cpu_percent, nodes.max_start_ms)
        {
            rows.push((
                "nodes",
                format!("{cpu:.2}% of a core; at most {memory:.1} MB, and {start:.0} ms to start"),
            ));
        }
        if let Some((node, most)) = nodes.device_bytes.iter().max_by_key(|(_, bytes)| **bytes) {
            rows.push(("disk writes", format!("at most {} ({node})", bytes(*most))));
        }
        if !self.driver.is_empty() {
            let figures: Vec<_> =
                self.driver.iter().map(|(name, figure)| format!("{name} {figure:.1}")).collect();
            rows.push(("driver", figures.join(", ")));
        }
        rows
    }
}

impl Display for Percentiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.count == 0 {
            return f.write_str("none");
        }
        let [p50, p95, p99, max] = [self.p50, self.p95, self.p99, self.max]
            .map(|millis| millis.map_or_else(|| "never".to_owned(), |millis| time(millis / 1e3)));
        write!(f, "p50 {p50}, p95 {p95}, p99 {p99}, max {max}")
    }
}

/// A length of time, in the unit that suits it.
pub fn time(seconds: f64) -> String {
    let (value, unit) = match seconds {
        0.0 => (0.0, "s"),
        ..1.0 => (seconds * 1e3, "ms"),
        ..120.0 => (seconds, "s"),
        ..7200.0 => (seconds / 60.0, "min"),
        _ => (seconds / 3600.0, "h"),
    };
    format!("{} {unit}", (value * 10.0).round() / 10.0)
}

pub fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

pub fn bytes(count: u64) -> String {
    match count {
        ..1000 => format!("{count} B"),
        1000..1_000_000 => format!("{:.1} kB", count as f64 / 1e3),
        1_000_000..1_000_000_000 => format!("{:.1} MB", count as f64 / 1e6),
        _ => format!("{:.2} GB", count as f64 / 1e9),
    }
}
