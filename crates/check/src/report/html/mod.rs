//! The report as one page that needs no script and no other file. `maud` escapes every name.

mod charts;
mod names;
mod plot;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use rille_program::terminal::safe_lines;

use self::names::keep_direction;
use super::Report;
use super::text::{bytes, percent, time};

/// The JSON form has the rest.
const VIOLATIONS_SHOWN: usize = 200;

impl Report {
    /// One self-contained page.
    pub fn to_html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "Rille: " (self.scenario) }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    (self.headline())
                    (self.charts())
                    (self.tables())
                }
            }
        };
        keep_direction(&safe_lines(page.into_string()))
    }

    fn headline(&self) -> Markup {
        let tiles = [
            (format!("{:.3}", self.picture_share), "picture share".to_owned()),
            (format!("{:.3}", self.delivered_share), "delivered share".to_owned()),
            (format!("{:.1} kbit/s", self.goodput_bps / 1e3), "goodput".to_owned()),
            (format!("{} late", self.urgent.late), format!("of {} urgent", self.urgent.count)),
        ];
        html! {
            header {
                h1 { (self.scenario) }
                p { (self.subtitle()) }
                p.verdict.broken[self.violation_count > 0] { (self.verdict()) }
            }
            div.tiles { @for (value, label) in tiles { div { b { (value) } (label) } } }
        }
    }

    fn charts(&self) -> Markup {
        html! {
            @if let Some(timeline) = &self.timeline {
                h2 { "Links and sleeps" @if self.teams > 1 { " of the first team" } }
                (charts::timeline(timeline, self.each_team()[0].duration_s))
            }
            h2 { "Delivered share of each type" }
            (charts::shares(&self.tally))
            @if self.urgent.count + self.urgent.relayed_delay_ms.count > 0 {
                h2 { "Urgent records that had not arrived after a delay" }
                (charts::urgent(&self.tally.urgent))
            }
            h2 { "Where the air went, in " (time(self.air.usable_s)) " with a usable link" }
            (charts::air(&self.air.account))
        }
    }

    fn tables(&self) -> Markup {
        html! {
            @if !self.violations.is_empty() {
                h2 { (self.verdict()) }
                ul { @for violation in self.violations.iter().take(VIOLATIONS_SHOWN) {
                    li { @if self.teams > 1 { "seed " (violation.seed) ": " } (violation.to_string()) }
                } }
            }
            h2 { "Figures" }
            table { @for (label, value) in self.summary() { tr { th { (label) } td { (value) } } } }
            h2 { "Types" }
            table {
                tr { th { "type" } th { "delivered" } th { "owed" } th { "delay" } }
                @for (name, figures) in self.owed_types() { tr {
                    td { (name) }
                    td { (percent(figures.delivered_share)) }
                    td { (bytes(figures.owed_bytes)) }
                    td { (figures.delay_ms.to_string()) }
                } }
            }
            table {
                tr { th { "type" } th { "written" } th { "as sent" } }
                @for (name, of_type) in self.sent_types() { tr {
                    td { (name) }
                    td { (bytes(of_type.written)) }
                    td { (bytes(of_type.sent)) }
                } }
            }
            footer {
                "These figures come from an emulated radio, with the losses and collisions that its scenario gives it."
            }
        }
    }
}
