//! The log on standard error, and the filters that choose its lines.

use std::io::IsTerminal;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::debug_fn;
use tracing_subscriber::prelude::*;

use crate::terminal::safe;

/// The lines that may wait for the log's reader. Further ones are dropped, so that a reader that stalls stops nothing.
const WAITING_LINES: usize = 16_384;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Reads a level, or a list such as `warn,rille_daemon=debug`.
pub fn filter(text: &str) -> Result<Targets> {
    let parts: Vec<_> = text.split(',').map(str::trim).filter(|part| !part.is_empty()).collect();
    // Any other word would be taken for a module that does not exist, and so would silence errors too.
    for part in parts.iter().filter(|part| !part.contains('=') && !part.starts_with("rille")) {
        ensure!(
            part.parse::<LevelFilter>().is_ok(),
            "the levels are off, error, warn, info, debug and trace"
        );
    }
    Ok(if parts.is_empty() { Targets::new() } else { parts.join(",").parse()? })
}

/// Logs what `filter` chooses, or without one everything from `info` up. Call [`finish`] before the program ends.
pub fn start(filter: Option<Targets>) {
    let chosen = filter.filter(|filter| *filter != Targets::new());
    let filter = chosen.unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO));
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES).finish(std::io::stderr());
    *WRITER.lock().expect("nothing panics with it") = Some(guard);
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .fmt_fields(safe_fields());
    tracing_subscriber::registry().with(lines).with(filter).init();
}

/// Ends the log, and waits up to a second for its last lines to be written.
pub fn finish() {
    let guard = WRITER.lock().expect("nothing panics with it").take();
    drop(guard);
}

/// Puts each event on one line, whatever text its fields have.
pub fn safe_fields() -> impl for<'writer> FormatFields<'writer> {
    let field = debug_fn(|line, field, value| match field.name() {
        "message" => write!(line, "{}", safe(format_args!("{value:?}"))),
        name => write!(line, "{name}={}", safe(format_args!("{value:?}"))),
    });
    field.delimited(" ")
}
