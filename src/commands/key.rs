//! `rille key`

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_client::{Client, Error};
use rille_daemon::{is_running, new_key, read_key, read_keys, revoke_old_key, write_keys};
use rille_program::note_unprinted;
use rille_types::{NodeDir, TeamKeys};

/// A node that is starting may have read its keys already. It answers once its log is open.
const START: Duration = Duration::from_secs(60);

/// Change the team's key, one node at a time and without restarts
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take a new key, and keep the old one for teammates that have only that
    Change {
        /// A node's directory, or the team's
        dir: PathBuf,
        /// The new key: the team.key of the first directory that was changed [default: a random one]
        #[arg(long, value_name = "FILE")]
        to: Option<PathBuf>,
    },
    /// Forget the old key. A node that has only that one is no longer heard
    End {
        /// A node's directory, or the team's
        dir: PathBuf,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (Action::Change { dir, .. } | Action::End { dir }) = &args.action;
    let dir = NodeDir::new(dir);
    let before = read_keys(&dir)?;
    let said = match &args.action {
        Action::Change { to, .. } => change(&dir, before, to.as_deref())?,
        Action::End { .. } => end(&dir, &before)?.into(),
    };
    if is_running(&dir) {
        reload(&dir).context("the key files are written, but the node has not taken them: run this again")?;
    }
    note_unprinted(writeln!(io::stdout(), "{said}"));
    Ok(ExitCode::SUCCESS)
}

/// Returns what to tell the operator.
fn change(dir: &NodeDir, before: TeamKeys, to: Option<&Path>) -> Result<String> {
    let (path, file) = (dir.path().display(), dir.key_file());
    let current = to.map_or_else(new_key, read_key)?;
    if current == before.current {
        let rest = if before.old.is_some() { "still speaks the old one" } else { "no old one" };
        return Ok(format!("Nothing has changed: {path} has that key already, and {rest}."));
    }
    ensure!(
        before.old.is_none(),
        "{path} is still changing to another key, so nothing has changed\n  fix: to go on with that change, hand out {}. \
         To replace that key too, as when a robot that has it is lost, run `rille key end` here, and then this again",
        file.display()
    );
    write_keys(dir, &TeamKeys { current, old: Some(before.current) })?;
    Ok(format!(
        "{path} has the new key, and still speaks the old one.\nTake a copy of {} to each other node, and run \
         `rille key change DIR --to COPY` there.\nWhen all have it, run `rille key end DIR` on each.",
        file.display()
    ))
}

fn end(dir: &NodeDir, before: &TeamKeys) -> Result<&'static str> {
    // `rille init` may have given both keys to the directories that are still to be handed out.
    let inside = fs::read_dir(dir.path())?.flatten().map(|entry| NodeDir::new(entry.path()));
    let has_both = |dir: &NodeDir| before.old.is_some() && read_keys(dir).is_ok_and(|keys| keys == *before);
    for spare in inside.filter(|dir| has_both(dir) && !is_running(dir)) {
        revoke_old_key(&spare, before)?;
    }
    revoke_old_key(dir, before)?;
    Ok(match before.old {
        Some(_) => "Only the new key opens frames here now.",
        None => "Nothing has changed: no change of the key is open here.",
    })
}

#[tokio::main(flavor = "current_thread")]
async fn reload(dir: &NodeDir) -> Result<(), Error> {
    Client::new(dir.socket()).with_patience(START).reload_keys().await
}
