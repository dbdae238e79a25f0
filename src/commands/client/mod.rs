//! What the commands that talk to a running node share.

pub mod files;
mod filters;
pub mod handler;
pub mod payload;
pub mod program;
pub mod records;
pub mod saving;
pub mod status;
pub mod stdout;
pub mod tasks;
pub mod team;
pub mod text;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rille_client::{Client, Error};
use rille_types::{DurationText, NodeDir};
use serde_json::Value;

/// The exit status when the answer is no: no such value, a refused claim, an expired record.
pub const NO: u8 = 3;
/// The exit status when `--timeout` ran out first, or the outcome is unknown.
pub const PENDING: u8 = 4;

/// Which node to talk to.
#[derive(clap::Args)]
pub struct Target {
    /// The node's directory, or its socket
    #[arg(short, long, env = "RILLE_NODE", value_name = "DIR", default_value = ".", display_order = 900)]
    node: PathBuf,
    /// How long to wait for a node that is not running
    #[arg(long, value_name = "TIME", default_value = "0s", display_order = 901)]
    patience: DurationText,
}

impl Target {
    /// Runs a command's work with a client of the node.
    pub fn run(&self, work: impl AsyncFnOnce(Client) -> Result<ExitCode>) -> Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result =
            runtime.block_on(async { work(Client::new(self.socket()).with_patience(self.patience.0)).await });
        // A write to a reader that has stalled may never end.
        runtime.shutdown_background();
        result.or_else(|error| match (error.downcast_ref::<io::Error>(), error.downcast_ref::<Error>()) {
            // Whoever reads a listing, such as `head`, has seen enough. No `Output::answer` comes here.
            (Some(error), _) if error.kind() == io::ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
            (_, Some(down @ Error::NodeDown { .. })) => {
                Err(anyhow!("{}\n{}", text::safe(down), self.advice()))
            }
            (_, Some(Error::OutcomeUnknown(_))) => {
                rille_program::failure(anyhow!(text::safe(format_args!("{error:#}"))));
                Ok(PENDING.into())
            }
            _ => Err(anyhow!(text::safe(format_args!("{error:#}")))),
        })
    }

    /// The node's directory, if the socket that was named is in it.
    pub fn directory(&self) -> NodeDir {
        NodeDir::new(self.socket().with_file_name("."))
    }

    fn socket(&self) -> PathBuf {
        if self.node.is_dir() { NodeDir::new(&self.node).socket() } else { self.node.clone() }
    }

    fn advice(&self) -> String {
        if self.socket().metadata().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
            "Only the node's user and group may reach it. Join the group, as with `sudo usermod -aG rille $USER`, and \
             log in again."
                .into()
        } else if NodeDir::new(&self.node).name_file().exists() {
            format!("If it is not running, start it with `rille node {}`.", text::safe(self.node.display()))
        } else if let nodes @ [_, ..] = &*nodes_in(&self.node) {
            format!("Name one of this team's nodes with --node: {}.", text::safe(nodes.join(", ")))
        } else {
            "Name a node's directory with --node or RILLE_NODE. `rille up` starts a team to try.".into()
        }
    }
}

/// The paths of the node directories in `team`, in order.
fn nodes_in(team: &Path) -> Vec<String> {
    let paths = team.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let nodes = paths.filter(|path| NodeDir::new(path).name_file().exists());
    let mut nodes: Vec<_> = nodes.map(|path| path.display().to_string()).collect();
    nodes.sort();
    nodes
}

/// How to print results.
#[derive(clap::Args, Clone, Copy)]
pub struct Output {
    /// Print JSON, one object a line
    #[arg(long, display_order = 902)]
    pub json: bool,
}

impl Output {
    /// Writes one result in the chosen form.
    pub fn write(self, out: &mut impl Write, result: &impl Printable) -> io::Result<()> {
        writeln!(
            out,
            "{}",
            if self.json { text::safe_json(result.json()) } else { text::safe_lines(result.text()) }
        )
    }

    /// Writes one result to standard output.
    pub fn print(self, result: &impl Printable) -> io::Result<()> {
        self.write(&mut io::stdout(), result)
    }

    /// Prints how a request has gone. The exit status says that too, whatever becomes of the output.
    pub fn answer(self, result: &impl Printable) {
        rille_program::note_unprinted(self.print(result));
    }
}

/// A result, for people and for programs.
pub trait Printable {
    /// Users' text in it has passed [`text::safe`], so that it neither starts a line nor upsets a table.
    fn text(&self) -> String;
    fn json(&self) -> Value;
}

/// How long to wait for teammates.
#[derive(clap::Args)]
pub struct Timeout {
    /// Stop waiting for teammates after this long, such as `30s`, and exit with status 4
    #[arg(long, value_name = "TIME")]
    timeout: Option<DurationText>,
}

impl Timeout {
    /// One that starts to count after `delay`.
    pub fn after(self, delay: Duration) -> Self {
        Self { timeout: self.timeout.map(|limit| DurationText(limit.0.saturating_add(delay))) }
    }

    /// Gives `None` if the time runs out.
    pub async fn wait<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<Option<T>, Error> {
        tokio::time::timeout(self.timeout.map_or(Duration::MAX, |limit| limit.0), call).await.ok().transpose()
    }
}
