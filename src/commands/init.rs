//! `rille init`

mod edit;
pub mod template;

use std::cmp::max_by_key;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use rille_daemon::{
    Revoked, create_dir, create_node, furnish_node, is_chosen, new_key, read_keys, read_newcomers,
    read_team_file, write_keys, write_team_file,
};
use rille_program::terminal::safe_lines;
use rille_types::{Deployment, NewcomerFile, NodeDir, NodeId, Team, TeamFile, TeamKeys};

use self::template::Choices;

/// Make a team: a commented team file, a key, and a directory for each node
///
/// Run it again after editing the team file, to refresh the copies in the node directories. It keeps the keys
/// and every log. A node directory that has gone is made again without a log, as for a replaced disk.
/// If the team has added nodes, copy a robot's newcomers.toml beside the team file first.
#[derive(clap::Args)]
pub struct Args {
    /// Where to put the team
    dir: PathBuf,
    /// Start from this team file
    #[arg(long, value_name = "FILE", conflicts_with = "choices")]
    from: Option<PathBuf>,
    #[command(flatten)]
    choices: Choices,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let dir = &args.dir;
    ensure!(
        !NodeDir::new(dir).name_file().exists(),
        "{} is a node's directory\n  fix: give the team's directory, or a new one",
        dir.display()
    );
    let team_file = dir.join(NodeDir::TEAM_FILE);
    let is_made = dir.join(NodeDir::KEY_FILE).exists();
    let newcomers = if is_made { known_newcomers(dir)? } else { NewcomerFile::default() };
    let (text, Deployment { team, transports, .. }) = if team_file.exists() {
        ensure!(
            args.from.is_none() && args.choices == Choices::default(),
            "{} exists already\n  fix: edit it and run `rille init` without options, or choose a new directory",
            team_file.display()
        );
        read_team_file(&team_file, &newcomers)?
    } else if let Some(from) = &args.from {
        read_team_file(from, &newcomers)?
    } else {
        let name = std::path::absolute(dir)?.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let text = args.choices.team_file(&name)?;
        let deployment = TeamFile::parse(&text)?;
        (text, deployment)
    };

    // Only a new key proves that no node has a past.
    let mut said = if is_made {
        ensure!(
            team_file.exists(),
            "{} has a key but no team file\n  fix: put {} back, or choose a new directory",
            dir.display(),
            team_file.display()
        );
        refresh(dir, &text, &newcomers, &team)?
    } else {
        create(dir, &text, &team)?
    };
    if transports.iter().flatten().all(Option::is_none) {
        said.push(format!(
            "\nThe nodes will send nothing until {} has a [transport] table.",
            team_file.display()
        ));
    }
    said.extend(team.warnings().map(|warning| format!("\nWarning: {warning}.")));
    // Only now, so that output which cannot be written does not leave the work half done.
    rille_program::note_unprinted(writeln!(io::stdout(), "{}", safe_lines(said.join("\n"))));
    Ok(ExitCode::SUCCESS)
}

/// The longest list of newcomers that the team's directory has, or a node's directory in it.
fn known_newcomers(dir: &Path) -> Result<NewcomerFile> {
    let mut longest = read_newcomers(&NodeDir::new(dir))?;
    for entry in fs::read_dir(dir)? {
        let node_dir = NodeDir::new(entry?.path());
        if node_dir.name_file().exists() {
            longest =
                max_by_key(read_newcomers(&node_dir)?, longest, |list| (list.nodes.len(), is_chosen(list)));
        }
    }
    Ok(longest)
}

fn node_dirs(dir: &Path, team: &Team) -> impl Iterator<Item = (NodeId, NodeDir)> {
    team.everyone().iter().map(move |node| (node, NodeDir::new(dir.join(&team.nodes[node.index()]))))
}

/// Returns the lines to print.
fn create(dir: &Path, text: &str, team: &Team) -> Result<Vec<String>> {
    for (_, node_dir) in node_dirs(dir, team) {
        let path = node_dir.path();
        ensure!(
            !path.exists() && !path.ends_with(NodeDir::TEAM_FILE) && !path.ends_with(NodeDir::KEY_FILE),
            "{} is in the way of a new node\n  fix: choose a new directory for the team, or rename the node",
            path.display()
        );
    }
    let key = new_key()?;
    create_dir(dir, 0o777)?;
    let (team_file, key_file) = (dir.join(NodeDir::TEAM_FILE), dir.join(NodeDir::KEY_FILE));
    write_team_file(&team_file, text)?;
    write_keys(&NodeDir::new(dir), &key.clone().into())?;
    let mut said = vec![
        format!("Made a team of {}:", team.nodes.len()),
        format!("  {}  (the team file)", team_file.display()),
        format!("  {}  (the key: keep it secret)", key_file.display()),
    ];
    for (node, node_dir) in node_dirs(dir, team) {
        create_node(&node_dir, text, &key, node)?;
        said.push(format!("  {}/", node_dir.path().display()));
    }
    said.push("Copy each node's directory to its robot, once, and run `rille node DIR` there.".into());
    Ok(said)
}

/// Returns the lines to print.
fn refresh(dir: &Path, text: &str, newcomers: &NewcomerFile, team: &Team) -> Result<Vec<String>> {
    let keys = read_keys(&NodeDir::new(dir))?;
    let mut changed = BTreeSet::new();
    for (node, node_dir) in node_dirs(dir, team).filter(|(_, node_dir)| node_dir.team_file().exists()) {
        let (old_text, before) = read_team_file(&node_dir.team_file(), newcomers)?;
        ensure!(
            before.team.nodes == team.nodes,
            "the nodes differ from those in {}, and a team file's nodes cannot change\n  \
             fix: undo the change, and add a node with `rille team change --add NAME` or remove one with `rille retire`",
            node_dir.team_file().display()
        );
        if old_text != text {
            let fixed = edit::changes_fixed_at_first_use(&before.team, team);
            edit::check_log(&node_dir, team, node, &fixed)?;
            changed.extend(fixed);
        }
    }
    let mut said = Vec::new();
    // Only the team knows whether a newcomer has run, so `rille team change` makes its directory.
    let is_due = |(node, node_dir): &(NodeId, NodeDir)| {
        node.index() < team.founders().len() || node_dir.name_file().exists()
    };
    let keyed = |(node, node_dir)| Ok((node, keys_for(&node_dir, &NodeDir::new(dir), &keys)?, node_dir));
    for (node, keys, node_dir) in
        node_dirs(dir, team).filter(is_due).map(keyed).collect::<Result<Vec<_>>>()?
    {
        furnish_node(&node_dir, text, newcomers, &keys, &team.nodes[node.index()])?;
        let note = if node_dir.log().exists() || node_dir.first_start_file().exists() {
            ""
        } else {
            "  (no log: it starts as a replaced disk)"
        };
        said.push(format!("Refreshed {}/{note}", node_dir.path().display()));
    }
    if node_dirs(dir, team).any(|(_, node_dir)| node_dir.revision_file().exists()) {
        said.push("\nThe team has a revision, which overrides this file's types and budgets. `rille team apply` changes those.".into());
    }
    said.extend(changed.iter().map(|change| {
        format!("\nWarning: {change} has changed. The logs here allow that. A robot whose own log has used the old setting will not start.")
    }));
    Ok(said)
}

/// The keys that a node's directory is to have. `keys` are those of the team's directory, `home`.
fn keys_for(node_dir: &NodeDir, home: &NodeDir, keys: &TeamKeys) -> Result<TeamKeys> {
    let lists = [Revoked::read(home)?, Revoked::read(node_dir)?];
    let is_revoked = |key: &_| lists.iter().any(|list| list.contains(key));
    let own = read_keys(node_dir).unwrap_or_else(|_| keys.clone());
    let is_behind = keys.old.as_ref() == Some(&own.current) || is_revoked(&own.current);
    let chosen = if is_behind { keys } else { &own };
    ensure!(
        chosen.current == keys.current && !is_revoked(&keys.current),
        "{} has another key than {}, and either may be in other hands\n  fix: on the one that is out of date, run \
         `rille key change DIR --to FILE` with the other's team.key, and then `rille key end DIR`",
        node_dir.path().display(),
        home.path().display()
    );
    Ok(TeamKeys { current: chosen.current.clone(), old: chosen.old.clone().filter(|old| !is_revoked(old)) })
}
