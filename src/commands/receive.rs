//! `rille receive`

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rille_client::proto::transfer::State;
use rille_client::{Client, Error, Status, Transfer};

use super::client::{Output, PENDING, Target, Timeout, files, text};

/// How often the node is asked for files that have arrived.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each answer lists every file, so for so many more of them the pause grows by another interval.
const FILES_IN_POLL: usize = 2000;
/// How long after a failure a file is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Save teammates' files in a folder, as they arrive
#[derive(clap::Args)]
pub struct Args {
    /// A type with `files = true`
    #[arg(value_name = "TYPE")]
    kind: String,
    /// Only this file, which is asked for if it is only offered
    name: Option<String>,
    /// The folder. A file that is there is never replaced
    #[arg(long, value_name = "DIR", default_value = ".")]
    into: PathBuf,
    /// Which one, of several with that name. The default is the newest
    #[arg(long, requires = "name", value_parser = files::parse_id)]
    id: Option<u64>,
    /// Leave the node its copy, for other programs
    #[arg(long)]
    keep: bool,
    /// Stop after the files that have arrived so far
    #[arg(long, conflicts_with = "name")]
    no_follow: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let Some(status) = args.timeout.wait(client.status()).await? else { return Ok(PENDING.into()) };
        let mut is_known = knows_type(&status, &args)?;
        args.into.read_dir().with_context(|| format!("cannot save in {}", args.into.display()))?;
        let client = client.with_patience(Duration::MAX);
        let work = async {
            while !is_known {
                tokio::time::sleep(POLL_INTERVAL).await;
                is_known = knows_type(&client.status().await?, &args)?;
            }
            match &args.name {
                Some(name) => take(&client, &args, name, args.id).await.map(|()| ExitCode::SUCCESS),
                None => take_all(&client, &args).await,
            }
        };
        Ok(args.timeout.wait(work).await?.unwrap_or(PENDING.into()))
    })
}

/// False while a revision may yet bring it.
fn knows_type(status: &Status, Args { kind, no_follow, .. }: &Args) -> rille_client::Result<bool> {
    let cause = || format!("the team file has no type {kind:?} with `files = true`");
    match status.types.iter().find(|it| it.name == *kind) {
        Some(found) if found.files => Ok(true),
        None if status.may_lack_revision && *no_follow => {
            Err(Error::CatchingUp(format!("{}, and the node may lack a revision", cause())))
        }
        None if status.may_lack_revision => Ok(false),
        _ => Err(Error::Invalid(cause())),
    }
}

async fn take(client: &Client, args: &Args, name: &str, id: Option<u64>) -> rille_client::Result<()> {
    let file = client.receive_file(&args.kind, name, id, &args.into).await?;
    args.output.answer(&file);
    if args.keep { Ok(()) } else { client.remove_file(&args.kind, name, Some(file.id)).await }
}

/// A file that cannot be saved is named, stays on the node, and holds up no other. It is tried again once its name is free.
async fn take_all(client: &Client, args: &Args) -> rille_client::Result<ExitCode> {
    let (mut kept, mut failed_at, mut status) = (BTreeSet::new(), BTreeMap::new(), ExitCode::SUCCESS);
    // A file that is sent again keeps its id, and takes its name back.
    let mut last_kept = BTreeMap::new();
    loop {
        // Until then the node cannot tell which files are superseded.
        while client.status().await?.catching_up.iter().any(|kind| kind == rille_types::FILE_NOTES) {
            if args.no_follow {
                return Err(Error::CatchingUp(
                    "the node is catching up on files, and until then gives them only by --id".into(),
                ));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let files = client.transfers().await?;
        let pause = POLL_INTERVAL * (1 + files.len() / FILES_IN_POLL) as u32;
        for file in files {
            let is_free = || args.into.join(&file.name).symlink_metadata().is_err();
            let is_due = |at: &Instant| at.elapsed() >= RETRY_INTERVAL && is_free();
            let is_kept = match file.superseded {
                true => kept.contains(&file.id),
                false => last_kept.get(&file.name) == Some(&file.id),
            };
            let is_wanted = file.kind == args.kind && file.state() == State::Whole && !is_kept;
            if !is_wanted || !failed_at.get(&file.id).is_none_or(is_due) {
                continue;
            }
            let outcome = if file.superseded {
                Err(superseded(&file))
            } else {
                tokio::select! {
                    outcome = take(client, args, &file.name, Some(file.id)) => outcome,
                    outcome = fail_if_damaged(client, &file) => outcome,
                }
            };
            match outcome {
                Err(error @ (Error::File(_) | Error::Invalid(_) | Error::DiskFull(_))) => {
                    if failed_at.insert(file.id, Instant::now()).is_none() {
                        status = rille_program::failure(anyhow::anyhow!(text::safe(error)));
                    }
                }
                Err(error) => return Err(error),
                Ok(()) if args.keep => {
                    kept.insert(file.id);
                    last_kept.insert(file.name, file.id);
                }
                Ok(()) => _ = failed_at.remove(&file.id),
            }
        }
        if args.no_follow {
            return Ok(status);
        }
        tokio::time::sleep(pause).await;
    }
}

/// Never succeeds. The node may find a whole file damaged, and a call for that waits until it has come again.
async fn fail_if_damaged(
    client: &Client,
    Transfer { name, origin, id, .. }: &Transfer,
) -> rille_client::Result<()> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if client
            .transfer(*id)
            .await?
            .is_some_and(|it| matches!(it.state(), State::Receiving | State::NoRoom))
        {
            return Err(Error::File(format!(
                "the node's copy of {name:?} was damaged, and comes again from {origin}"
            )));
        }
    }
}

fn superseded(Transfer { name, origin, id, .. }: &Transfer) -> Error {
    Error::Invalid(format!(
        "{name:?} from {origin} stays on the node, since another file has that name; take it with --id {id:016x}"
    ))
}
