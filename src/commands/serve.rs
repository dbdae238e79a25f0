//! `rille serve`

use std::ffi::OsString;
use std::process::{ExitCode, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rille_client::{Request, clock};
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::client::program::{self, Printed};
use super::client::{Output, Printable, Target, records, text};

/// The least time that filters get after a program's exit. A caller can wait beyond its command's deadline, and does not say how long.
const FILTER_TIME: Duration = Duration::from_secs(60);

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
            let program = (!args.program.is_empty()).then(|| start(&args.program, &request)).transpose()?;
            // A stalled reader of the output must not keep the program from its input until after the deadline.
            let (output, printed) = (args.output, request.clone());
            let printing = spawn_blocking(move || output.answer(&*printed));
            let left = request.deadline.saturating_sub(clock::now());
            let (running, exited) = oneshot::channel();
            replies.spawn(reply(request, program, running));
            // One that outlasts its command goes on beside the next, which may be the one that stops it.
            let _ = timeout(left, exited).await;
            printing.await?;
            while replies.try_join_next().is_some() {}
        }
        replies.join_all().await;
        Ok(ExitCode::SUCCESS)
    })
}

fn start(words: &[OsString], request: &Request) -> Result<Child> {
    program::start(words, &request.payload, |it| {
        it.env("RILLE_CALLER", &request.caller)
            .env("RILLE_MAY_HAVE_RUN", u8::from(request.may_have_run).to_string())
            .stdout(Stdio::piped())
    })
}

/// Drops `running` once the program has exited.
async fn reply(request: Arc<Request>, program: Option<Child>, running: oneshot::Sender<()>) {
    let replied = async {
        let Some(program) = program else { return Ok(request.reply(Vec::new()).await?) };
        let (mut printed, status) = Printed::until_exit(program).await?;
        drop(running);
        let output = async {
            program::demand_success(status)?;
            printed.whole(request.deadline.max(clock::now() + FILTER_TIME)).await
        }
        .await;
        printed.discard_rest();
        anyhow::Ok(match output? {
            (output, false) => request.reply(output).await?,
            (output, true) => request.reply_maybe_cut(output).await?,
        })
    };
    if let Err(cause) = replied.await {
        rille_program::note(text::safe(format_args!("{} gets no reply: {cause:#}", request.caller)));
    }
}

impl Printable for Request {
    fn text(&self) -> String {
        let doubt = if self.may_have_run { "  (may have run)" } else { "" };
        format!("{}  {}{doubt}", text::safe(&self.caller), records::preview(&self.payload))
    }

    fn json(&self) -> Value {
        let mut object = json!({"type": self.kind, "caller": self.caller, "may_have_run": self.may_have_run});
        records::add_payload(&mut object, &self.payload);
        object
    }
}
