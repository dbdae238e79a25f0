//! `rille serve`

use std::ffi::OsString;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rille_client::Request;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::client::{Output, Printable, Target, records, text};

/// Take the commands for this robot, print them, and reply
#[derive(clap::Args)]
pub struct Args {
    /// A time-sensitive `all` type, from the team file
    #[arg(value_name = "TYPE")]
    kind: String,
    /// Run this for each command, with the payload as its input and the caller in RILLE_CALLER. Its output is the reply,
    /// unless it fails. Without a program the reply is empty
    #[arg(last = true)]
    program: Vec<OsString>,
    /// Stop after this many commands
    #[arg(short, long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        client.status().await?;
        // A reply waits out a restart of the node, as the next command does.
        let mut requests = client.with_patience(Duration::MAX).serve(&args.kind).await?;
        for _ in 0..args.count.unwrap_or(u64::MAX) {
            let request = requests.next().await?;
            // The program starts first, since a stalled reader of the output could hold it up beyond the deadline.
            let running =
                args.program.split_first().map(|(name, rest)| start(name, rest, &request)).transpose()?;
            args.output.answer(&request);
            let reply = async {
                let payload = if let Some(output) = running { output.await? } else { Vec::new() };
                anyhow::Ok(request.reply(payload).await?)
            };
            if let Err(cause) = reply.await {
                eprintln!("{}", text::safe(format_args!("{} gets no reply: {cause:#}", request.caller)));
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

/// Starts the program for one command. Returns its output to come.
fn start(
    name: &OsString,
    arguments: &[OsString],
    request: &Request,
) -> Result<impl Future<Output = Result<Vec<u8>>>> {
    let mut command = Command::new(name);
    command.args(arguments).env("RILLE_CALLER", &request.caller).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {}", name.display()))?;
    let mut input = child.stdin.take().expect("it is piped");
    Ok(async move {
        // A program need not read its input.
        let feed = async move { input.write_all(&request.payload).await.ok() };
        let output = tokio::join!(feed, child.wait_with_output()).1?;
        anyhow::ensure!(output.status.success(), "the program has failed ({})", output.status);
        Ok(output.stdout)
    })
}

impl Printable for Request {
    fn text(&self) -> String {
        format!("{}  {}", text::safe(&self.caller), records::preview(&self.payload))
    }

    fn json(&self) -> Value {
        let mut object = json!({"type": self.kind, "caller": self.caller});
        records::add_payload(&mut object, &self.payload);
        object
    }
}
