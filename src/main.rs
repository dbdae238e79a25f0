//! The `rille` command.

// These macros panic if the output fails.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rille_program::logging;
use tracing_subscriber::filter::Targets;

/// A replicated state store for robot teams on slow radio meshes
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// What to log on standard error: a level, or a list such as `warn,rille_daemon=debug`
    #[arg(long, global = true, env = "RILLE_LOG", value_name = "FILTER", display_order = 1000)]
    #[arg(value_parser = logging::filter)]
    log: Option<Targets>,
}

/// Makes a command of each module of [`commands`]. A module has `Args`, whose comment is the command's help,
/// and `fn run(Args) -> anyhow::Result<ExitCode>`.
macro_rules! commands {
    ($($name:ident => $module:ident,)*) => {
        #[derive(Subcommand)]
        enum Command {
            $($name(commands::$module::Args),)*
        }

        impl Command {
            fn run(self) -> anyhow::Result<ExitCode> {
                match self {
                    $(Self::$name(args) => commands::$module::run(args),)*
                }
            }
        }
    };
}

commands! {
    // Running a team.
    Init => init,
    Node => node,
    Restored => restored,
    Key => key,

    // Talking to a running node.
    Put => put,
    Delete => delete,
    Get => get,
    Scan => scan,
    Want => want,
    Sub => sub,
    Call => call,
    Serve => serve,
    Send => send,
    Receive => receive,
    Transfers => transfers,
    Claim => claim,
    Release => release,
    Complete => complete,
    Claims => claims,
    Revoke => revoke,
    Close => close,
    Retire => retire,
    Team => team,
    Resume => resume,
    Status => status,
    Top => top,
    View => view,

    // Trying a team on an emulated radio.
    Run => run,
    Up => up,
    Radio => radio,
    Sim => sim,
    Merge => merge,
    Tether => tether,

    // Everything else.
    Backup => backup,
    Check => check,
    Export => export,
    Completions => completions,
}

fn main() -> ExitCode {
    let cli: Cli = rille_program::arguments();
    // The log has a thread, so these come first.
    rille_program::heed_children();
    if matches!(cli.command, Command::Node(_) | Command::Tether(_)) {
        rille_daemon::set_up_heap();
    }
    logging::start(cli.log);
    let outcome = cli.command.run();
    logging::finish();
    outcome.unwrap_or_else(rille_program::failure)
}
