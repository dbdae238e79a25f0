//! `rille send`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use rille_client::proto::transfer::State;
use rille_client::{Client, Sending, Transfer};

use super::client::{NO, Output, PENDING, Target, Timeout};

/// How often `--wait` asks the node.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Give the node a file to send
#[derive(clap::Args)]
pub struct Args {
    /// A type with `files = true`
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The file. The node takes a copy, so it may be changed or removed afterwards
    file: PathBuf,
    /// The name that recipients get, if not the file's own
    #[arg(long)]
    name: Option<String>,
    /// Only announce it, until a recipient asks with `rille receive`
    #[arg(long)]
    offer: bool,
    /// Queue all of it at once, so that a teammate can carry it. Later files of the type wait behind it
    #[arg(long)]
    carry: bool,
    /// Wait until every recipient has it
    #[arg(long, conflicts_with = "offer")]
    wait: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        let how = Sending { name: args.name.clone(), offer: args.offer, carry: args.carry };
        let mut file = client.send_file(&args.kind, &args.file, how).await?;
        let has_ended = !args.wait
            || args.timeout.wait(follow(&client.with_patience(Duration::MAX), &mut file)).await?
                == Some(true);
        args.output.answer(&file);
        let has_declined =
            file.recipients.iter().any(|to| to.state() == State::Removed && to.bytes < file.size);
        Ok(match file.state() {
            _ if !args.wait => ExitCode::SUCCESS,
            _ if !has_ended => PENDING.into(),
            State::Delivered if !has_declined => ExitCode::SUCCESS,
            _ => NO.into(),
        })
    })
}

/// Keeps `file` up to date until it is no longer being sent. Returns false if the node has forgotten how it ended.
async fn follow(client: &Client, file: &mut Transfer) -> rille_client::Result<bool> {
    while file.state() == State::Sending {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(now) = client.transfer(file.id).await? else { return Ok(false) };
        *file = now;
    }
    Ok(true)
}
