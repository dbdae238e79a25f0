//! What Rille's programs share: their log, safe printing, and the signals that end them.

pub mod logging;
pub mod terminal;

use std::process::ExitCode;

use tokio::signal::unix::{SignalKind, signal};

/// Reads the command line. A wrong one ends the program with status 2.
pub fn arguments<Arguments: clap::Parser>() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|error| {
        // Its context repeats what was typed. Help has none.
        if error.context().next().is_none() {
            error.exit();
        }
        eprint!("{}", terminal::safe_lines(&error));
        std::process::exit(error.exit_code())
    })
}

/// Says why the program ends.
pub fn failure(error: anyhow::Error) -> ExitCode {
    eprintln!("error: {}", terminal::safe_lines(format_args!("{error:#}")));
    ExitCode::FAILURE
}

/// Starts to catch SIGINT and SIGTERM. The future is ready once one has come.
pub fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
