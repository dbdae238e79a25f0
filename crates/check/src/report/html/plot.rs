//! Axes, lines and legends in SVG.

use maud::{Markup, html};

/// Every chart has this width and these margins, so that their time axes line up.
const WIDTH: f64 = 960.0;
pub const LEFT: f64 = 96.0;
const RIGHT: f64 = 24.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = 24.0;

/// A place on an axis, from 0 to 1, with its label.
pub type Tick = (f64, String);

/// A drawing area whose coordinates run from 0 to 1, rightwards and upwards.
pub struct Plot {
    pub height: f64,
}

impl Plot {
    pub fn x(&self, share: f64) -> f64 {
        pixels(LEFT + share.clamp(0.0, 1.0) * (WIDTH - LEFT - RIGHT))
    }

    pub fn y(&self, share: f64) -> f64 {
        pixels(TOP + (1.0 - share.clamp(0.0, 1.0)) * self.height)
    }

    /// The whole picture: `content` on a grid.
    pub fn draw(&self, description: &str, across: &[Tick], up: &[Tick], content: Markup) -> Markup {
        html! {
            svg viewBox={ "0 0 " (WIDTH) " " (TOP + self.height + BOTTOM) } role="img" aria-label=(description) {
                @for (place, label) in across {
                    line.grid x1=(self.x(*place)) x2=(self.x(*place)) y1=(self.y(0.0)) y2=(self.y(1.0)) {}
                    text x=(self.x(*place)) y=(self.y(0.0) + 17.0) text-anchor="middle" { (label) }
                }
                @for (place, label) in up {
                    line.grid x1=(self.x(0.0)) x2=(self.x(1.0)) y1=(self.y(*place)) y2=(self.y(*place)) {}
                    text x=(LEFT - 8.0) y=(self.y(*place) + 4.0) text-anchor="end" { (label) }
                }
                (content)
            }
        }
    }

    pub fn line(&self, name: &str, colour: &str, points: impl Iterator<Item = (f64, f64)>) -> Markup {
        let mut points: Vec<_> = points.map(|(x, y)| format!("{},{}", self.x(x), self.y(y))).collect();
        points.dedup();
        html! { polyline points=(points.join(" ")) stroke=(colour) { title { (name) } } }
    }

    /// A row of bars, from and until places on the horizontal axis. Gaps too thin to see are closed.
    pub fn bars(
        &self,
        colour: &str,
        (top, height): (f64, f64),
        spans: impl Iterator<Item = (f64, f64)>,
    ) -> Markup {
        let mut bars: Vec<(f64, f64)> = Vec::new();
        for (from, until) in spans.map(|(from, until)| (self.x(from), self.x(until))) {
            match bars.last_mut() {
                Some(last) if from <= last.1 => last.1 = until,
                _ => bars.push((from, until)),
            }
        }
        let outline: String =
            bars.iter().map(|(from, until)| format!("M{from} {top}H{until}v{height}H{from}z")).collect();
        html! { path d=(outline) fill=(colour) {} }
    }
}

fn pixels(exact: f64) -> f64 {
    (exact * 10.0).round() / 10.0
}

pub fn legend<'a>(entries: impl IntoIterator<Item = (String, &'a str)>) -> Markup {
    html! { p.legend { @for (label, colour) in entries { span { i style={ "background:" (colour) } {} (label) } } } }
}
