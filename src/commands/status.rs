//! `rille status`

use std::process::ExitCode;
use std::time::{Duration, Instant};

use rille_client::Client;
use rille_client::proto::{TeamStatus, Teammate, teammate};
use rille_types::DurationText;

use super::client::{Output, Target, team::is_cut_off};

/// A node's word that is no older than this needs no wait, and how often to look for newer ones.
const FRESH: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(200);

/// Show a node's links, what it owes each peer, and what is wrong
#[derive(clap::Args)]
pub struct Args {
    /// Show every node's state, links and backlogs instead, however far away it is
    #[arg(long)]
    team: bool,
    /// How long to wait for news of all nodes
    #[arg(long, value_name = "TIME", default_value = "10s", requires = "team")]
    wait: DurationText,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        match args.team {
            true => args.output.print(&team_status(&client, args.wait.0).await?)?,
            false => args.output.print(&client.status().await?)?,
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn team_status(client: &Client, wait: Duration) -> rille_client::Result<TeamStatus> {
    let started = Instant::now();
    loop {
        let (team, waited) = (client.team_status().await?, started.elapsed());
        let is_fresh = |age| Duration::from_millis(age) <= waited + FRESH;
        let is_settled = |node: &Teammate| {
            is_cut_off(node) || node.state() == teammate::State::Up && node.age_ms.is_some_and(is_fresh)
        };
        if waited >= wait || team.nodes.iter().all(is_settled) {
            return Ok(team);
        }
        tokio::time::sleep(POLL).await;
    }
}
