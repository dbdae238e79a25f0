//! `rille sub`

use std::cell::RefCell;
use std::future::pending;
use std::io::{self, Write};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rille_client::{Client, Error, Start, Subscription, Token};
use rille_program::interruption_or_hangup;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::client::{Output, Target};

/// Each acknowledgement is a commit, and commits wear flash.
const ACKNOWLEDGE_EVERY: Duration = Duration::from_secs(1);
/// How long the output's reader has to take the last line, once a signal has come.
const LAST_LINE_TIME: Duration = Duration::from_secs(1);
/// How long the node has to save the cursor, once a further signal has come. `timeout` sends two at once.
const LAST_ACKNOWLEDGEMENT_TIME: Duration = Duration::from_secs(3);

/// Print records: those that the node holds, then new ones as they arrive
#[derive(clap::Args)]
pub struct Args {
    /// The types. Without any, every type but those for files
    #[arg(value_name = "TYPE")]
    kinds: Vec<String>,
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
    #[arg(long, value_name = "NAME", conflicts_with_all = ["kinds", "now", "cursor", "no_follow", "count"])]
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
            _ => drop(print(open(&client, &args).await?, &args, pending(), |_| {}).await?),
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn open(client: &Client, args: &Args) -> Result<Subscription> {
    let mut kinds = args.kinds.clone();
    if kinds.is_empty() {
        kinds.extend(
            client.status().await?.types.into_iter().filter(|kind| !kind.files).map(|kind| kind.name),
        );
    }
    let start = match &args.cursor {
        Some(cursor) => Start::Cursor(cursor.clone()),
        None if args.now => Start::Now,
        None => Start::beginning(),
    };
    Ok(if args.no_follow {
        client.replay(kinds, start).await?
    } else {
        client.subscribe(kinds, start).await?
    })
}

/// Prints events, and moves the cursor past those that the output has taken, however the command ends.
async fn follow_cursor(client: &Client, cursor: &str, args: &Args) -> Result<()> {
    let subscription = open(client, args).await?;
    let mut acknowledged = subscription.token().clone();
    let printed = RefCell::new(acknowledged.clone());
    let mut acknowledge = async || {
        let token = printed.borrow().clone();
        if token != acknowledged {
            client.acknowledge(cursor, &token).await?;
            acknowledged = token;
        }
        Ok::<_, Error>(())
    };
    let outcome = tokio::select! {
        outcome = print(subscription, args, interruption_or_hangup()?, |token| printed.borrow_mut().clone_from(token)) => outcome,
        never = async {
            loop {
                sleep(ACKNOWLEDGE_EVERY).await;
                // While the node is down this fails, and a later turn makes up for it.
                let _ = acknowledge().await;
            }
        } => never,
    };
    if outcome.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::NodeDown { .. }))) {
        return outcome.map(drop);
    }
    let (last_line, outcome) = match outcome {
        Ok(last_line) => (last_line, Ok(())),
        Err(error) => (None, Err(error)),
    };
    let acknowledge_all = async {
        acknowledge().await?;
        // The reader may have taken it meanwhile.
        if let Some(LastLine { writing, token }) = last_line
            && writing.is_finished()
            && let Ok(Ok(())) = writing.await
        {
            printed.replace(token);
        }
        acknowledge().await
    };
    let interruption = interruption_or_hangup()?;
    let given_up = async {
        interruption.await;
        sleep(LAST_ACKNOWLEDGEMENT_TIME).await;
    };
    tokio::select! {
        saved = acknowledge_all => saved.context("the cursor has not passed all that was printed")?,
        () = given_up => bail!("the cursor may not have passed all that was printed"),
    }
    outcome
}

/// A line that the output had yet to take when the command was stopped, and the place behind it.
struct LastLine {
    writing: JoinHandle<io::Result<()>>,
    token: Token,
}

/// Prints events until there are no more or `stop` is ready, and tells `passed` how far the output has taken them.
async fn print(
    mut subscription: Subscription,
    args: &Args,
    stop: impl Future<Output = ()>,
    passed: impl Fn(&Token),
) -> Result<Option<LastLine>> {
    let (mut stop, mut left) = (pin!(stop), args.count.unwrap_or(u64::MAX));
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
        // Of several lines, a write that fails would not say which it has printed.
        while args.cursor.is_none()
            && left > 0
            && let Some(event) = subscription.next_received()?
        {
            args.output.write(&mut lines, &event)?;
            left -= 1;
        }
        // On another thread, because a reader that stalls must not keep signals from being heeded.
        let mut writing = tokio::task::spawn_blocking(move || io::stdout().write_all(&lines));
        tokio::select! {
            biased;
            written = &mut writing => written??,
            () = &mut stop => {
                let Ok(written) = timeout(LAST_LINE_TIME, &mut writing).await else { return Ok(Some(LastLine { writing, token: subscription.token().clone() })) };
                written??;
                left = 0;
            }
        }
        passed(subscription.token());
    }
    passed(subscription.token());
    Ok(None)
}
