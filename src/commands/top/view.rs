//! The screen of `rille top`.

use ratatui::Frame;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, LineGauge, Paragraph, RenderDirection, Row, Sparkline, Table, Wrap};
use rille_client::proto::task::State;
use rille_client::proto::teammate;
use unicode_width::UnicodeWidthStr;

use super::model::{Model, PACKET_HEADER_BYTES, bytes_sent};
use crate::commands::client::text::{percent, size};
use crate::commands::client::{status, tasks, team};

/// The lines that a box's border and a table's headings take.
const TABLE_FRAME: u16 = 3;
/// The columns of peers that a narrow screen leaves out, in this order: for this node, owed urgent, and drain.
const DISPENSABLE_COLUMNS: [usize; 3] = [10, 4, 7];
const LINK_COLUMN: usize = 1;

pub fn draw(frame: &mut Frame, model: &Model) {
    let summary = summary(model);
    let width = usize::from(frame.area().width.max(1));
    let summary_height: usize = summary.iter().map(|line| line.width().div_ceil(width)).sum();
    let [top, peers, rest] = Layout::vertical([
        Constraint::Max(summary_height.min(12) as u16),
        Constraint::Length(model.status.peers.len() as u16 + TABLE_FRAME),
        Constraint::Fill(1),
    ])
    .areas(frame.area());
    let [air, claims] = Layout::horizontal([Constraint::Fill(1); 2]).areas(rest);

    frame.render_widget(Paragraph::new(summary).wrap(Wrap { trim: true }), top);
    draw_peers(frame, peers, model);
    draw_airtime(frame, air, model);
    draw_claims(frame, claims, model);
}

fn summary(model: &Model) -> Vec<Line<'static>> {
    let mut lines = vec![
        Line::from(status::headline(&model.status)).bold(),
        Line::from(format!("disk     {}", status::disk(&model.status))),
        Line::from(format!("channel  {}", status::channel(&model.status))),
        Line::from(format!("team     {}", team::census(&model.team))),
    ];
    if model.is_stale {
        lines.insert(0, Line::from("The node does not answer. This is its last status.").red().reversed());
    }
    lines.extend(team::alarms(&model.team).into_iter().map(|alarm| Line::from(alarm).red()));
    lines.extend(status::concerns(&model.status).map(|concern| Line::from(concern).yellow()));
    lines
}

fn draw_peers(frame: &mut Frame, area: Rect, model: &Model) {
    let rows = model.status.peers.iter().map(|peer| {
        let (mut cells, judged) =
            (status::peer_row(peer), model.team.nodes.iter().find(|it| it.node == peer.node));
        // A teammate beyond the neighbours is not down.
        if let Some(far) = judged.filter(|node| node.hops > Some(1)) {
            cells[LINK_COLUMN] = team::reach(far);
        }
        let colour = match judged.map(|node| node.state()) {
            Some(teammate::State::Up) => Color::Green,
            Some(teammate::State::OneWay) => Color::Yellow,
            Some(teammate::State::OutOfReach) => Color::Red,
            Some(teammate::State::Unknown) | None => Color::DarkGray,
        };
        (cells, colour)
    });
    let (rows, block): (Vec<_>, _) = (rows.collect(), Block::bordered().title(" Peers "));
    let mut widths = column_widths(status::PEER_HEADINGS, &rows);
    for column in DISPENSABLE_COLUMNS {
        if widths.iter().filter(|width| **width > 0).map(|width| width + 1).sum::<u16>()
            > block.inner(area).width + 1
        {
            widths[column] = 0;
        }
    }
    frame.render_widget(table(status::PEER_HEADINGS, widths, rows).block(block), area);
}

fn draw_claims(frame: &mut Frame, area: Rect, model: &Model) {
    let rows = model.tasks.iter().take(area.height.into()).map(|task| {
        let colour = match task.state() {
            State::Held if task.node == model.status.node => Color::Green,
            State::Held => Color::Reset,
            State::Unconfirmed => Color::Yellow,
            State::Free | State::Completed | State::Closed | State::Unspecified => Color::DarkGray,
        };
        (tasks::row(task), colour)
    });
    let held = model.tasks.iter().filter(|task| task.state() == State::Held).count();
    let block = Block::bordered()
        .title(format!(" Claims: {held} of {} held ", model.tasks.len()))
        .title_bottom(Line::from(" q quits ").right_aligned());
    let rows: Vec<_> = rows.collect();
    frame.render_widget(
        table(tasks::HEADINGS, column_widths(tasks::HEADINGS, &rows), rows).block(block),
        area,
    );
}

fn draw_airtime(frame: &mut Frame, area: Rect, model: &Model) {
    let title = format!(" Airtime: sending {} ", percent(model.share(model.rate(bytes_sent))));
    let block = Block::bordered().title(title);
    let parts = [
        ("out urgent", Color::Red, model.rate(|totals| totals.sent_urgent)),
        ("out bulk", Color::Blue, model.rate(|totals| totals.sent_bulk)),
        ("out control", Color::Magenta, model.rate(|totals| totals.sent_control)),
        (
            "out headers",
            Color::Cyan,
            model.rate(|totals| totals.sent_header + totals.frames_sent * PACKET_HEADER_BYTES),
        ),
        ("in useful", Color::Green, model.rate(|totals| totals.bulk_useful)),
        ("in wasted", Color::Yellow, model.rate(|totals| totals.bulk_duplicate + totals.bulk_undecodable)),
    ];
    let [gauges, graph] = Layout::vertical([Constraint::Length(parts.len() as u16), Constraint::Fill(1)])
        .areas(block.inner(area));
    frame.render_widget(block, area);
    for ((name, colour, rate), line) in parts.into_iter().zip(gauges.rows()) {
        let gauge = LineGauge::default()
            .label(format!("{name:11} {:>8}/s", size(rate as u64)))
            .ratio(model.share(rate).min(1.0))
            .filled_symbol("█")
            .filled_style(colour)
            .unfilled_style(Color::DarkGray);
        frame.render_widget(gauge, line);
    }
    let history = Sparkline::default()
        .data(model.share_history().map(|share| (share * 1000.0) as u64))
        .max(1000)
        .direction(RenderDirection::RightToLeft)
        .style(Color::Blue);
    frame.render_widget(history, graph);
}

/// Each column gets the width of its widest cell, and a share of what is left.
fn column_widths<const N: usize>(headings: [&str; N], rows: &[([String; N], Color)]) -> [u16; N] {
    std::array::from_fn(|column| {
        let widths = rows.iter().map(|(cells, _)| cells[column].width());
        widths.fold(headings[column].len(), usize::max).min(24) as u16
    })
}

/// Leaves out the columns of no width.
fn table<const N: usize>(
    headings: [&str; N],
    widths: [u16; N],
    rows: Vec<([String; N], Color)>,
) -> Table<'static> {
    let row = |cells: [String; N]| {
        Row::new(cells.into_iter().zip(widths).filter(|(_, width)| *width > 0).map(|(cell, _)| cell))
    };
    let rows = rows.into_iter().map(|(cells, colour)| row(cells).style(colour));
    let shown = widths.into_iter().filter(|width| *width > 0).map(Constraint::Min);
    Table::new(rows, shown).header(row(headings.map(String::from)).style(Style::new().bold()))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use ratatui::Terminal;
    use ratatui::backend::TestBackend;
    use rille_client::proto::{Peer, TeamStatus, Teammate, Waiting, peer::Link};
    use rille_client::{Status, Task};

    use super::*;

    fn screen(width: u16, height: u16) -> String {
        let peer = Peer {
            node: "rover é".into(),
            link: Link::Up.into(),
            owed_key: 2_500_000,
            waiting: Some(Waiting { age_us: 42_000_000, key: 7_500_000, ..Default::default() }),
            ..Default::default()
        };
        let task = Task { name: "pit\x1b[2J".into(), state: State::Held.into(), node: "me".into(), fence: 7 };
        let status =
            Status { peers: vec![peer], problems: vec!["the MTU is too high".into()], ..Default::default() };
        let away =
            Teammate { node: "mule".into(), state: teammate::State::OutOfReach.into(), ..Default::default() };
        let team = TeamStatus { nodes: vec![away], links: Vec::new() };
        let model = Model::new(Instant::now(), status, team, vec![task]);
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        terminal.draw(|frame| draw(frame, &model)).unwrap();
        terminal.backend().to_string()
    }

    #[test]
    fn a_standard_terminal_shows_peers_problems_and_claims() {
        let screen = screen(80, 24);
        for expected in [
            "rover é",
            "2.5 MB",
            "7.5 MB",
            "42.0 s ago",
            "the MTU is too high",
            "Out of reach: mule.",
            r"pit\u{1b}[2J",
            "1 of 1 held",
            "out bulk",
        ] {
            assert!(screen.contains(expected), "{expected} is not in\n{screen}");
        }
    }

    #[test]
    fn a_tiny_terminal_gets_what_fits() {
        for (width, height) in [(1, 1), (10, 3), (30, 8)] {
            assert_eq!(screen(width, height).lines().count(), usize::from(height));
        }
    }
}
