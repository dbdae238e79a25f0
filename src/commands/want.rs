//! `rille want`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use rille_client::Event;
use rille_types::DurationText;

use super::client::{Output, PENDING, Target};

/// Have the team send some values first, and print them: those that the node holds, then each change
#[derive(clap::Args)]
pub struct Args {
    /// A `latest` type that is not time-sensitive
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The keys, in the order in which they should come
    #[arg(value_name = "KEY", required_unless_present = "prefixes")]
    keys: Vec<String>,
    /// Want the keys that start with this, the newest value first. It may be repeated
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Stop after this long, such as `60s`. If --count has not been reached by then, exit with status 4
    #[arg(long = "for", value_name = "TIME")]
    length: Option<DurationText>,
    /// Stop after this many values and deletions
    #[arg(short, long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let follow = async {
            let mut want = client.want_all(&args.kind, args.keys, args.prefixes).await?;
            for _ in 0..args.count.unwrap_or(u64::MAX) {
                args.output.print(&Event::from(want.next().await?))?;
            }
            Ok(ExitCode::SUCCESS)
        };
        let outcome =
            tokio::time::timeout(args.length.map_or(Duration::MAX, |length| length.0), follow).await;
        outcome.unwrap_or(Ok(if args.count.is_some() { PENDING.into() } else { ExitCode::SUCCESS }))
    })
}
