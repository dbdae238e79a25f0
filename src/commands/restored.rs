//! `rille restored`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use rille_program::note_unprinted;
use rille_types::NodeDir;

/// Tell a stopped node that its directory is a backup, so that it catches up when it starts
///
/// A node sees this by itself if the files were copied. It cannot if they came back with a disk image or a snapshot.
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    rille_daemon::mark_restored(&NodeDir::new(&args.dir))?;
    note_unprinted(writeln!(io::stdout(), "The node will catch up with a teammate when it starts."));
    Ok(ExitCode::SUCCESS)
}
