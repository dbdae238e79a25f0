//! Log lines that start with the virtual time and the node's name.

use std::cell::Cell;
use std::fmt;

use rille_program::{logging, terminal};
use rille_types::{NodeId, Team, Time};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::prelude::*;

thread_local! {
    /// A span for each step would cost more than most steps do.
    static PLACE: Cell<(Time, Option<NodeId>)> = const { Cell::new((Time::ZERO, None)) };
}

/// Says when and where the next lines are logged.
pub fn enter(now: Time, node: Option<NodeId>) {
    PLACE.set((now, node));
}

/// Runs `work`, and prints on standard error what `filter` lets through of the simulator's and the nodes' logs.
pub fn traced<T>(team: &Team, filter: Targets, work: impl FnOnce() -> T) -> T {
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .fmt_fields(logging::safe_fields())
        .with_timer(Place { names: team.nodes.iter().map(terminal::safe).collect() });
    tracing::subscriber::with_default(tracing_subscriber::registry().with(lines).with(filter), work)
}

struct Place {
    names: Vec<String>,
}

impl FormatTime for Place {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let (Time(micros), node) = PLACE.get();
        let name = node.map_or("", |node| &self.names[node.index()]);
        write!(line, "{:5}.{:06} {name:10}", micros / 1_000_000, micros % 1_000_000)
    }
}
