//! `rille sub`

use std::future::pending;
use std::io::{self, BufWriter, Write};
use std::pin::Pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use rille_client::{Client, Start, Subscription};
use rille_program::interruption;
use tokio::time::{MissedTickBehavior, interval};

use super::client::{Output, Target};

/// Each acknowledgement is a commit, and commits wear flash.
const ACKNOWLEDGE_EVERY: Duration = Duration::from_secs(1);

/// Print records: those that the node holds, then new ones as they arrive
#[derive(clap::Args)]
pub struct Args {
    /// The types. Without any, every type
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
        match &args.delete_cursor {
            Some(cursor) => client.delete_cursor(cursor).await?,
            None => follow(&client, open(&client, &args).await?, &args).await?,
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn open(client: &Client, args: &Args) -> Result<Subscription> {
    let mut kinds = args.kinds.clone();
    if kinds.is_empty() {
        kinds.extend(client.status().await?.types.into_iter().map(|kind| kind.name));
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

/// Prints events. The cursor passes only what has been flushed to the output.
async fn follow(client: &Client, mut subscription: Subscription, args: &Args) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    let mut left = args.count.unwrap_or(u64::MAX);
    let mut acknowledged = subscription.token().clone();
    let mut ticks = interval(ACKNOWLEDGE_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // Only a cursor has anything to finish on Ctrl-C or SIGTERM.
    let mut interrupted: Pin<Box<dyn Future<Output = ()>>> =
        if args.cursor.is_some() { Box::pin(interruption()?) } else { Box::pin(pending()) };
    while left > 0 {
        tokio::select! {
            event = subscription.next() => {
                let Some(mut event) = event? else { break };
                loop {
                    args.output.write(&mut out, &event)?;
                    left -= 1;
                    let next = if left > 0 { subscription.next_received()? } else { None };
                    let Some(next) = next else { break };
                    event = next;
                }
                out.flush()?;
            }
            _ = ticks.tick() => {
                // While the node is down this fails, and a later tick makes up for it.
                if let Some(cursor) = &args.cursor
                    && *subscription.token() != acknowledged
                    && client.acknowledge(cursor, subscription.token()).await.is_ok()
                {
                    acknowledged = subscription.token().clone();
                }
            }
            () = &mut interrupted => break,
        }
    }
    if let Some(cursor) = &args.cursor {
        client.acknowledge(cursor, subscription.token()).await?;
    }
    Ok(())
}
