//! `rille completions`

use std::io::Write;
use std::process::ExitCode;

use clap::CommandFactory;

/// Print the completion script for a shell
#[derive(clap::Args)]
pub struct Args {
    /// The shell
    #[arg(ignore_case = true)]
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // The generator panics if it cannot write, as when its output is piped to `head`.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "rille", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
