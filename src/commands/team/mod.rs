//! `rille team`

mod revisions;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_client::proto::{ChangeTeamRequest, Roster};
use rille_client::{Client, Newcomer};
use rille_daemon::Identity;
use rille_types::{NodeDir, Role};
use serde_json::{Value, json};

use super::client::text::safe;
use super::client::{Output, Printable, Target, Timeout, status, tasks};

/// The node opens its log again when the team changes. That takes seconds on a slow disk.
const RESTART: Duration = Duration::from_secs(60);

/// Change a running team
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add nodes, change roles, or lower how many lost disks claims survive. No other robot needs any editing
    Change(Change),
    /// Print the team file that a node runs on, to edit and apply
    Show(revisions::Show),
    /// Change types, priorities or budgets on every robot. Those that are out of reach follow at their next contact
    Apply(revisions::Apply),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("named").args(["add", "set"]).multiple(true))]
struct Change {
    /// A node to add. On the unicast transport it may have an address, as in rover-7=10.0.0.9
    #[arg(long, value_name = "NAME[=ADDRESS]", value_parser = newcomer)]
    add: Vec<Newcomer>,
    /// A node of the team that is to have another role
    #[arg(long, value_name = "NAME", requires = "role")]
    set: Vec<String>,
    /// The role of those nodes: voter, member, observer or relay [default for a new node: voter]
    #[arg(long, requires = "named")]
    role: Option<Role>,
    /// Where to make each new node's directory, to be copied to its robot
    #[arg(long, value_name = "DIR", default_value = ".")]
    into: PathBuf,
    /// How many disks may be lost or rolled back at once without a double grant. It cannot be raised again
    #[arg(long, value_name = "NUMBER")]
    disk_faults: Option<u32>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

fn newcomer(text: &str) -> Result<Newcomer> {
    let (name, address) = text.rsplit_once('=').map_or((text, None), |(name, address)| (name, Some(address)));
    Ok(Newcomer { name: name.into(), address: address.map(Into::into) })
}

pub fn run(args: Args) -> Result<ExitCode> {
    let change = match args.action {
        Action::Change(change) => change,
        Action::Show(show) => return show.run(),
        Action::Apply(apply) => return apply.run(),
    };
    change.target.run(async |client| {
        // A node that is not running is an error now, and no longer once it has taken the call.
        client.status().await?;
        change.make(&client.with_patience(RESTART)).await
    })
}

impl Change {
    async fn make(&self, client: &Client) -> Result<ExitCode> {
        let source = self.target.directory();
        let dirs: Vec<_> = self.add.iter().map(|node| NodeDir::new(self.into.join(&node.name))).collect();
        // A change cannot be undone, so what can fail afterwards is tried first.
        if !dirs.is_empty() {
            ensure!(
                source.name_file().exists(),
                "a new node's directory is made from this node's, so give that with --node, and not a socket elsewhere"
            );
            Identity::read(&source)?;
        }
        for dir in &dirs {
            let path = dir.path().display();
            ensure!(!dir.log().exists(), "{path} holds a node that has run already. Choose another --into");
        }
        let role = self.role.map(|role| role.to_string());
        let roles = self.set.iter().filter_map(|name| Some((name.clone(), role.clone()?))).collect();
        let request = ChangeTeamRequest {
            add: self.add.clone(),
            role,
            roles,
            disk_faults: self.disk_faults,
            sent_us: None,
        };
        // The call stays open until the node has said what it waits for.
        let mut change = pin!(tasks::minding_cover(client, client.change_team_with(&request)));
        if self.timeout.wait(&mut change).await?.is_none() {
            let names: Vec<_> = self.add.iter().map(|node| &node.name).chain(&self.set).cloned().collect();
            let fate = (!self.set.is_empty())
                .then_some("The request is withdrawn, unless the team is voting on it already");
            return tasks::explain(client, "change", &names.join(", "), self.output, fate).await;
        }
        let roster = client.status().await?.roster.unwrap_or_default();
        for (node, dir) in self.add.iter().zip(&dirs) {
            let has_run = !roster.unstarted.contains(&node.name);
            rille_daemon::furnish_newcomer(dir, &source, &node.name, has_run).with_context(|| {
                format!("{} has been added, but has no directory: repeat the command", node.name)
            })?;
        }
        self.output.answer(&Changed { roster, dirs: dirs.iter().map(NodeDir::path).collect() });
        Ok(ExitCode::SUCCESS)
    }
}

struct Changed<'a> {
    roster: Roster,
    dirs: Vec<&'a Path>,
}

impl Printable for Changed<'_> {
    fn text(&self) -> String {
        let advice =
            |dir: &&Path| format!("Copy {} to its robot, and run `rille node` on it there.", dir.display());
        let lines = [format!("voters: {}", status::voters(&self.roster))]
            .into_iter()
            .chain(self.dirs.iter().map(advice));
        lines.map(safe).collect::<Vec<_>>().join("\n")
    }

    fn json(&self) -> Value {
        let dirs: Vec<_> = self.dirs.iter().map(|dir| dir.to_string_lossy()).collect();
        json!({"outcome": "changed", "roster": self.roster, "directories": dirs})
    }
}
