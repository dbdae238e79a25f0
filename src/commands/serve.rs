//! `rille serve`

use std::ffi::OsString;
use std::process::{ExitCode, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rille_client::{Request, clock};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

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
        let mut replies = JoinSet::new();
        for _ in 0..args.count.unwrap_or(u64::MAX) {
            let request = Arc::new(requests.next().await?);
            let program =
                args.program.split_first().map(|(name, rest)| start(name, rest, &request)).transpose()?;
            // A stalled reader of the output must not keep the program from its input until after the deadline.
            let (output, printed) = (args.output, request.clone());
            let printing = spawn_blocking(move || output.answer(&*printed));
            let left = request.deadline.saturating_sub(clock::now());
            let mut replying = Box::pin(reply(request, program));
            // One that outlasts its command goes on beside the next, which may be the one that stops it.
            if timeout(left, &mut replying).await.is_err() {
                replies.spawn(replying);
            }
            printing.await?;
            while replies.try_join_next().is_some() {}
        }
        replies.join_all().await;
        Ok(ExitCode::SUCCESS)
    })
}

fn start(name: &OsString, arguments: &[OsString], request: &Request) -> Result<Child> {
    let mut command = Command::new(name);
    command.args(arguments).env("RILLE_CALLER", &request.caller).stdin(Stdio::piped()).stdout(Stdio::piped());
    command.spawn().with_context(|| format!("cannot run {}", name.display()))
}

async fn reply(request: Arc<Request>, program: Option<Child>) {
    let replied = async {
        let payload =
            if let Some(program) = program { output_of(program, &request).await? } else { Vec::new() };
        anyhow::Ok(request.reply(payload).await?)
    };
    if let Err(cause) = replied.await {
        rille_program::note(text::safe(format_args!("{} gets no reply: {cause:#}", request.caller)));
    }
}

/// What a program has printed by the time it exits. A job that it leaves in the background may keep its pipes open.
async fn output_of(mut program: Child, request: &Request) -> Result<Vec<u8>> {
    let (mut input, mut pipe) = program.stdin.take().zip(program.stdout.take()).expect("both are piped");
    let (payload, mut output) = (request.payload.clone(), Vec::new());
    // A program need not read its input.
    tokio::spawn(async move { input.write_all(&payload).await });
    let status = loop {
        tokio::select! {
            status = program.wait() => break status?,
            Ok(1..) = pipe.read_buf(&mut output) => {}
        }
    };
    let unread = rustix::io::ioctl_fionread(&pipe)?;
    (&mut pipe).take(unread).read_to_end(&mut output).await?;
    // Or that job would die of its next line.
    tokio::spawn(async move { tokio::io::copy(&mut pipe, &mut tokio::io::sink()).await });
    anyhow::ensure!(status.success(), "the program has failed ({status})");
    Ok(output)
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
