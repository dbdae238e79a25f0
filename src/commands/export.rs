//! `rille export`

mod mcap_file;
mod output;

use std::cell::Cell;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rille_core::{Archive, Archived};
use rille_daemon::Identity;
use rille_program::terminal::safe_json;
use rille_types::{Deployment, NodeDir, NodeId, Team, TypeId, Urgency};
use serde_json::{Value, json};

use self::mcap_file::McapFile;
use super::check::DAMAGED;
use super::client::records::{add_deletion, add_payload};
use super::stored;

/// Write the records in a node's directory as MCAP or JSON Lines
///
/// No record is changed. Exits with 3 if damage, or pruning on a full disk, has cost records; all the others are still written.
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory
    dir: PathBuf,
    /// The file to write [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Replace FILE if it exists
    #[arg(long, requires = "output")]
    force: bool,
    /// [default: mcap if FILE ends in .mcap, otherwise jsonl]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// Export only this type; may be repeated
    #[arg(long = "type", value_name = "TYPE")]
    kinds: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Jsonl,
    Mcap,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let dir = NodeDir::new(&args.dir);
    let (Deployment { team, .. }, me) = Identity::read_keyless(&dir)?;
    if let Some(path) = &args.output {
        output::prepare(path, &dir).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (team, first, node) = (Arc::new(team), Cell::new(Some(stored::log(&dir)?)), dir.clone());
    let open_disk = move || first.take().map_or_else(|| stored::log(&node).map_err(io::Error::other), Ok);
    let mut archive = Archive::open(team.clone(), me, open_disk, &kinds(&team, &args.kinds)?)
        .with_context(|| format!("cannot open {}", dir.log().display()))?;

    let extension = args.output.as_deref().and_then(Path::extension).unwrap_or_default();
    let implied = if extension.eq_ignore_ascii_case("mcap") { Format::Mcap } else { Format::Jsonl };
    let format = args.format.unwrap_or(implied);
    let create = |path: &Path| {
        output::create(path, &dir, args.force).with_context(|| format!("cannot write {}", path.display()))
    };
    let file = args.output.as_deref().map(create).transpose()?;
    let out: Box<dyn Write> = match &file {
        Some(file) => Box::new(file),
        None => Box::new(io::stdout().lock()),
    };
    match write(&mut archive, &team, me, format, BufWriter::new(out)) {
        // As after `| head`.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {}
        outcome => outcome.context("the export is incomplete")?,
    }
    if let Some((file, path)) = file.zip(args.output) {
        output::sync(&file, &path).context("the export may not be on the disk")?;
    }
    if archive.met_damage() {
        rille_program::note(if archive.is_overtaken() {
            "warning: some records are missing, since the node's disk is full, and it has pruned them during the export"
        } else {
            "warning: the log is damaged, and some records are missing; `rille check` says where"
        });
        return Ok(DAMAGED.into());
    }
    Ok(ExitCode::SUCCESS)
}

/// The types called `names` with their lanes, or all types if there is no name.
fn kinds(team: &Team, names: &[String]) -> Result<Vec<TypeId>> {
    let known: Vec<_> = team.declared_types().map(|(_, def)| def.name.as_str()).collect();
    let mut kinds = Vec::new();
    for name in names {
        ensure!(
            team.type_id(name).is_some(),
            "unknown type {name:?}; the team file has: {}",
            known.join(", ")
        );
        let named = team
            .type_ids()
            .zip(&team.types)
            .filter(|(_, def)| def.name == *name || team.declared_name(def) == name);
        kinds.extend(named.map(|(kind, _)| kind));
    }
    Ok(if names.is_empty() { team.type_ids().collect() } else { kinds })
}

fn write(archive: &mut Archive, team: &Team, me: NodeId, format: Format, mut out: impl Write) -> Result<()> {
    match format {
        Format::Jsonl => {
            for step in archive {
                writeln!(out, "{}", safe_json(as_json(team, &step?)))?;
            }
        }
        Format::Mcap => {
            let mut file = McapFile::start(&mut out, team, me)?;
            for step in archive {
                file.add(&step?)?;
            }
            file.finish()?;
        }
    }
    Ok(out.flush()?)
}

/// The members are those of `rille sub --json`, and `saved_ms`.
fn as_json(team: &Team, step: &Archived) -> Value {
    let id = step.id();
    let def = &team.types[id.kind.index()];
    let mut object =
        json!({"type": def.name, "origin": team.nodes[id.origin.index()], "boot": id.boot.to_string()});
    if def.urgency != Urgency::TimeSensitive {
        object["seq"] = id.seq.into();
    }
    match step {
        Archived::Record { record, saved_ms, .. } => {
            object["key"] = record.key.as_str().into();
            object["version"] = record.version.into();
            object["saved_ms"] = (*saved_ms).into();
            add_payload(&mut object, &record.payload);
        }
        Archived::Deletion { deletion, saved_ms, .. } => {
            object["saved_ms"] = (*saved_ms).into();
            let prefix = rille_types::prefix_in(&deletion.key);
            add_deletion(&mut object, (prefix.unwrap_or(&deletion.key), prefix.is_some()), deletion.version);
        }
        Archived::Gap(_) => object["gap"] = true.into(),
    }
    object
}
