//! `rille backup`

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rille_daemon::{Backup, Identity};
use rille_program::terminal::safe;
use rille_types::NodeDir;

use super::check::{DAMAGED, Findings};
use super::client::text::size;
use super::stored;

/// Copy a node's directory without its keys, while the node runs or not
///
/// The copy has every write that was saved before the call. Exits with 3 if it is damaged, as the original then is.
#[derive(clap::Args)]
pub struct Args {
    /// The directory to make
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// The node's directory
    #[arg(short, long, env = "RILLE_NODE", value_name = "DIR", default_value = ".")]
    node: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (source, name) = (NodeDir::new(&args.node), safe(args.destination.display()));
    Identity::read_keyless(&source)?;
    let (mut progress, mut bytes) = (Progress::new(), 0);
    let mut back_up = || {
        let backup = Backup::begin(&source, &args.destination)?;
        backup.copy(
            || stored::snapshot(&source),
            |done, total| {
                bytes = done;
                progress.show(format_args!("copied {} of {}", size(done), size(total)));
            },
        )?;
        progress.show(format_args!("checking the copy"));
        let is_intact = Findings::of(backup.draft())?.is_intact();
        backup.finish().map(|()| is_intact)
    };
    let outcome = back_up();
    progress.clear();
    let is_intact = outcome.with_context(|| format!("cannot back up to {name}"))?;
    rille_program::note_unprinted(writeln!(io::stdout(), "Backed up {} to {name}.", size(bytes)));
    if !is_intact {
        rille_program::note("warning: the backup is damaged; `rille check` on it and on the node says where");
    }
    Ok(if is_intact { ExitCode::SUCCESS } else { DAMAGED.into() })
}

/// A line on standard error that a terminal gets every half second, and a log every ten.
struct Progress {
    is_watched: bool,
    shown: Instant,
}

impl Progress {
    fn new() -> Self {
        Self { is_watched: io::stderr().is_terminal(), shown: Instant::now() }
    }

    fn show(&mut self, line: std::fmt::Arguments) {
        let (pause, end) = if self.is_watched { (500, "\x1b[K\r") } else { (10_000, "\n") };
        if self.shown.elapsed() >= Duration::from_millis(pause) {
            self.shown = Instant::now();
            write!(io::stderr(), "{line}{end}").ok();
        }
    }

    fn clear(&self) {
        if self.is_watched {
            write!(io::stderr(), "\x1b[K").ok();
        }
    }
}
