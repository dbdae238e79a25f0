//! `rille sub`

use std::cell::RefCell;
use std::ffi::OsString;
use std::future::pending;
use std::io::{self, Write};
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rille_client::{Client, Error, Start, Subscription, Token};
use rille_program::interruption_or_hangup;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::client::handler::Handler;
use super::client::stdout::Stdout;
use super::client::{Output, Target};

/// Each acknowledgement is a commit, and commits wear flash.
const ACKNOWLEDGE_EVERY: Duration = Duration::from_secs(1);
/// How long the last event has to be taken, once a signal has come.
const LAST_EVENT_TIME: Duration = Duration::from_secs(1);
/// How long the node has to save the cursor, once a further signal has come. `timeout` sends two at once.
const LAST_ACKNOWLEDGEMENT_TIME: Duration = Duration::from_secs(3);

/// Print records: those that the node holds, then new ones as they arrive
#[derive(clap::Args)]
pub struct Args {
    /// The types. Without any, every type but those for files
    #[arg(value_name = "TYPE")]
    kinds: Vec<String>,
    /// Run this for each record instead, with the payload as its input, and with RILLE_TYPE, RILLE_KEY, RILLE_ORIGIN,
    /// RILLE_VERSION and RILLE_EVENT: `record`, `deletion`, `prefix-deletion` or `gap`. With --json, its input is the object.
    /// If it fails the command stops, and a cursor gives that record again
    #[arg(last = true)]
    program: Vec<OsString>,
    /// Skip what the node holds already
    #[arg(long, conflicts_with = "no_follow")]
    now: bool,
    /// Go on from where this cursor, which the node keeps, last stopped
    #[arg(long, value_name = "NAME", conflicts_with = "now")]
    cursor: Option<String>,
    /// Stop when the node has no more
    #[arg(long)]
    no_follow: bool,
    /// Stop after this many records and gaps
    #[arg(short, long, value_name = "N")]
    count: Option<u64>,
    /// Only forget a cursor, so that it no longer keeps records from being pruned
    #[arg(long, value_name = "NAME", conflicts_with_all = ["kinds", "program", "now", "cursor", "no_follow", "count"])]
    delete_cursor: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        match (&args.delete_cursor, &args.cursor) {
            (Some(cursor), _) => client.delete_cursor(cursor).await?,
            (_, Some(cursor)) => follow_cursor(&client, cursor, &args).await?,
            _ => drop(follow(&client, open(&client, &args).await?, &args, None, pending(), |_| {}).await?),
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn open(client: &Client, args: &Args) -> Result<Subscription> {
    let start = match &args.cursor {
        Some(cursor) => Start::Cursor(cursor.clone()),
        None if args.now => Start::Now,
        None => Start::beginning(),
    };
    Ok(match (&args.kinds[..], args.no_follow) {
        ([], no_follow) => client.subscribe_to_all(start, no_follow).await?,
        (kinds, true) => client.replay(kinds, start).await?,
        (kinds, false) => client.subscribe(kinds, start).await?,
    })
}

/// Hands events over, and moves the cursor past those that have been taken, however the command ends.
async fn follow_cursor(client: &Client, cursor: &str, args: &Args) -> Result<()> {
    let (subscription, stdout) = (open(client, args).await?, Arc::new(Stdout::open()?));
    if args.program.is_empty() {
        stdout.end_cut_line()?;
    }
    let mut acknowledged = subscription.token().clone();
    let taken = RefCell::new(acknowledged.clone());
    let mut acknowledge = async || {
        let (token, stdout) = (taken.borrow().clone(), stdout.clone());
        if token != acknowledged {
            spawn_blocking(move || stdout.sync()).await?.context("cannot save the output")?;
            client.acknowledge(cursor, &token).await?;
            acknowledged = token;
        }
        anyhow::Ok(())
    };
    let passed = |token: &Token| taken.borrow_mut().clone_from(token);
    let outcome = tokio::select! {
        outcome = follow(client, subscription, args, Some(&stdout), interruption_or_hangup()?, passed) => outcome,
        unsaved = async {
            loop {
                sleep(ACKNOWLEDGE_EVERY).await;
                // While the node is down this fails, and a later turn makes up for it. Nothing does for a failed fsync.
                if let Err(error) = acknowledge().await && !error.is::<Error>() {
                    break error;
                }
            }
        } => return Err(unsaved),
    };
    if outcome.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::NodeDown { .. }))) {
        return outcome.map(drop);
    }
    let (last, outcome) = match outcome {
        Ok(last) => (last, Ok(())),
        Err(error) => (None, Err(error)),
    };
    let acknowledge_all = async {
        acknowledge().await?;
        // The reader may have taken it meanwhile. A program is waited for, or the next run would start a second beside it.
        if let Some(LastEvent { handover, token }) = last
            && (handover.is_finished() || !args.program.is_empty())
            && let Ok(Ok(())) = handover.await
        {
            taken.replace(token);
        }
        acknowledge().await
    };
    let interruption = interruption_or_hangup()?;
    let given_up = async {
        interruption.await;
        sleep(LAST_ACKNOWLEDGEMENT_TIME).await;
    };
    tokio::select! {
        saved = acknowledge_all => saved.context("the cursor has not passed all that was taken")?,
        () = given_up => bail!("the cursor may not have passed all that was taken"),
    }
    outcome
}

/// An event that had yet to be taken when the command was stopped, and the place behind it.
struct LastEvent {
    handover: JoinHandle<Result<()>>,
    token: Token,
}

/// Hands events over until there are no more or `stop` is ready, and tells `passed` how far they have been taken.
/// With `stdout`, a line counts only once it has been read.
async fn follow(
    client: &Client,
    mut subscription: Subscription,
    args: &Args,
    stdout: Option<&Arc<Stdout>>,
    stop: impl Future<Output = ()>,
    passed: impl Fn(&Token),
) -> Result<Option<LastEvent>> {
    let (mut stop, mut left) = (pin!(stop), args.count.unwrap_or(u64::MAX));
    let client = if args.no_follow { client.clone() } else { client.clone().with_patience(Duration::MAX) };
    let mut handler = Handler::new(args.program.clone(), args.output.json, client, subscription.token());
    while left > 0 {
        let event = tokio::select! {
            biased;
            () = &mut stop => None,
            event = subscription.next() => event?,
        };
        let Some(event) = event else { break };
        let mut lines = Vec::new();
        args.output.write(&mut lines, &event)?;
        left -= 1;
        // Lines go on another thread, because a reader that stalls must not keep signals from being heeded.
        let mut handover = if !args.program.is_empty() {
            handler.start(event, lines, &mut subscription)
        } else if let Some(stdout) = stdout.cloned() {
            spawn_blocking(move || Ok(stdout.hand_over(&lines)?))
        } else {
            while left > 0
                && let Some(event) = subscription.next_received()?
            {
                args.output.write(&mut lines, &event)?;
                left -= 1;
            }
            spawn_blocking(move || Ok(io::stdout().write_all(&lines)?))
        };
        tokio::select! {
            biased;
            () = async { (&mut stop).await; handler.stop() } => match timeout(LAST_EVENT_TIME, &mut handover).await {
                Ok(Ok(Ok(()))) => left = 0,
                // The same signal has ended the reader or the program.
                Ok(_) => return Ok(None),
                Err(_) => return Ok(Some(LastEvent { handover, token: subscription.token().clone() })),
            },
            taken = &mut handover => taken??,
        }
        passed(subscription.token());
    }
    passed(subscription.token());
    Ok(None)
}
