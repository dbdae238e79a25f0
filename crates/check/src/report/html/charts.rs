//! The page's four charts.

use maud::{Markup, html};

use super::names::labels;
use super::plot::{LEFT, Plot, Tick, legend};
use crate::Airtime;
use crate::figures::{Delays, Tally, UrgentTally};
use crate::promises::p6_deadline::DEADLINE;
use crate::report::text::{percent, time};
use crate::report::timeline::{Spans, Timeline};

/// Okabe and Ito's colours, which colour-blind readers can tell apart.
const BLUE: &str = "#0072b2";
const ORANGE: &str = "#e69f00";
const GREEN: &str = "#009e73";
const RED: &str = "#d55e00";
const SKY: &str = "#56b4e9";
const PINK: &str = "#cc79a7";
const YELLOW: &str = "#f0e442";
const SERIES: [&str; 7] = [BLUE, ORANGE, GREEN, RED, SKY, PINK, DARK];
const DARK: &str = "#4a5260";
const GREY: &str = "#98a1ad";
const PALE: &str = "#e3e7ec";

/// At most ten round times.
fn time_ticks(duration_s: f64) -> Vec<Tick> {
    const STEPS: [f64; 14] =
        [1., 2., 5., 10., 30., 60., 120., 300., 600., 1800., 3600., 7200., 21_600., 86_400.];
    let step = STEPS.into_iter().find(|step| duration_s / step <= 10.0).unwrap_or(duration_s / 10.0);
    let (unit, name) =
        [(3600.0, "h"), (60.0, "min")].into_iter().find(|unit| step >= unit.0).unwrap_or((1.0, "s"));
    let times = (0..=10).map(|index| f64::from(index) * step).take_while(|&at| at <= duration_s);
    times.map(|at| (at / duration_s.max(f64::MIN_POSITIVE), format!("{:.0} {name}", at / unit))).collect()
}

pub fn timeline(timeline: &Timeline, duration_s: f64) -> Markup {
    const ROW: f64 = 18.0;
    let plot = Plot { height: ROW * (timeline.nodes.len() + 1) as f64 };
    let whole = vec![(0.0, duration_s)];
    let labels = labels(["any link"].into_iter().chain(timeline.nodes.iter().map(|node| node.name.as_str())));
    let row = |index: usize, name: &str, layers: &[(&Spans, &str)]| {
        let top = plot.y(1.0) + ROW * index as f64;
        html! {
            text x=(LEFT - 8.0) y=(top + 11.0) text-anchor="end" { title { (name) } (labels[index]) }
            @for (spans, colour) in layers {
                (plot.bars(colour, (top, ROW - 4.0), spans.iter().map(|span| (span.0 / duration_s, span.1 / duration_s))))
            }
        }
    };
    let rows = html! {
        (row(0, "any link", &[(&whole, PALE), (&timeline.usable, GREEN)]))
        @for (index, node) in (1..).zip(&timeline.nodes) {
            (row(index, &node.name, &[(&whole, DARK), (&node.awake, PALE), (&node.linked, SKY), (&node.in_majority, BLUE)]))
            @for (at, fault) in &node.faults {
                circle cx=(plot.x(at / duration_s)) cy=(plot.y(1.0) + ROW * index as f64 + 7.0) r="5" fill=(ORANGE) {
                    title { (fault) " at " (time(*at)) }
                }
            }
        }
    };
    let mut states = vec![
        ("in a connected majority", BLUE),
        ("in a smaller group", SKY),
        ("alone", PALE),
        ("not awake", DARK),
    ];
    if timeline.nodes.iter().any(|node| !node.faults.is_empty()) {
        states.push(("pause or disk fault", ORANGE));
    }
    html! {
        (plot.draw("Each node's links and sleeps over time", &time_ticks(duration_s), &[], rows))
        (legend(states.into_iter().map(|(label, colour)| (label.to_owned(), colour))))
    }
}

pub fn shares(tally: &Tally) -> Markup {
    let plot = Plot { height: 180.0 };
    let quarters = [0.0, 0.25, 0.5, 0.75, 1.0].map(|share: f64| (share, format!("{}%", share * 100.0)));
    // Teams that ran for different times have only the share of their duration in common.
    let across = match &tally.teams[..] {
        [first, rest @ ..] if rest.iter().all(|team| team.duration_s == first.duration_s) => {
            time_ticks(first.duration_s)
        }
        _ => quarters.to_vec(),
    };
    let owed = tally.types.iter().filter(|(_, tally)| tally.samples().any(|share| share.is_some()));
    let series: Vec<_> = owed.zip(SERIES.into_iter().cycle()).collect();
    let lines = html! {
        @for ((name, tally), colour) in &series {
            @let place = |sample: u32| f64::from(sample) / tally.owed.len() as f64;
            (plot.line(name, colour, (1..).zip(tally.samples()).filter_map(|(sample, share)| Some((place(sample), share?)))))
        }
    };
    html! {
        (plot.draw("Each type's delivered share over time", &across, &quarters, lines))
        (legend(series.iter().map(|((name, _), colour)| (name.to_string(), *colour))))
    }
}

/// Both axes are logarithmic, since the promise is about the one record in a million.
pub fn urgent(tally: &UrgentTally) -> Markup {
    const DELAY_DECADES: i32 = 4;
    let plot = Plot { height: 160.0 };
    let decades = tally.direct.count().max(tally.relayed.count()).max(10).ilog10() as i32 + 1;
    let across = |millis: f64| millis.max(1.0).log10() / f64::from(DELAY_DECADES);
    let up = |share: f64| 1.0 + share.log10() / f64::from(decades);
    let powers = |highest| (0..=highest).map(|power| 10f64.powi(power));
    let delays: Vec<Tick> =
        powers(DELAY_DECADES).map(|millis| (across(millis), time(millis / 1e3))).collect();
    let label = |one_in: f64| if one_in == 1.0 { "all".to_owned() } else { format!("1 in {one_in}") };
    let shares: Vec<Tick> = powers(decades).map(|one_in| (up(1.0 / one_in), label(one_in))).collect();

    let curve = |delays: &Delays| {
        let mut points = vec![(0.0, 1.0)];
        for (millis, arrived) in delays.cumulative() {
            let before = points[points.len() - 1].1;
            points.extend([
                (across(millis), before),
                (across(millis), up(1.0 - arrived as f64 / delays.count() as f64)),
            ]);
        }
        // Records that never arrived keep the curve up.
        let last = points[points.len() - 1].1;
        points.extend(last.is_finite().then_some((1.0, last)));
        points.into_iter()
    };
    let series = [("to neighbours", BLUE, &tally.direct), ("through relays", GREEN, &tally.relayed)];
    let series = series.into_iter().filter(|(_, _, delays)| delays.count() > 0);
    let deadline = across(DEADLINE.as_secs_f64() * 1e3);
    let promise = format!("the promise to neighbours: {}", time(DEADLINE.as_secs_f64()));
    let lines = html! {
        (plot.line(&promise, RED, [(deadline, 0.0), (deadline, 1.0)].into_iter()))
        @for (name, colour, delays) in series.clone() { (plot.line(name, colour, curve(delays))) }
    };
    html! {
        (plot.draw("The share of urgent records that took longer than each delay", &delays, &shares, lines))
        (legend(series.map(|(name, colour, _)| (name.to_owned(), colour)).chain([(promise, RED)])))
    }
}

pub fn air(account: &Airtime) -> Markup {
    let colours = [BLUE, ORANGE, YELLOW, RED, SKY, GREY, DARK, GREEN, PINK, PALE];
    let parts = account.parts().into_iter().zip(colours);
    let parts: Vec<_> =
        parts.map(|((name, share), colour)| (format!("{name} {}", percent(share)), share, colour)).collect();
    html! {
        div.bar role="img" aria-label="The uses of the airtime" {
            @for (label, share, colour) in &parts {
                span title=(label) style={ "flex:" (share) ";background:" (colour) } {}
            }
        }
        (legend(parts.into_iter().map(|(label, _, colour)| (label, colour))))
    }
}
