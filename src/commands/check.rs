//! `rille check`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use rille_log::{Damage, FsDisk, Report};
use rille_program::terminal::{safe, safe_json};
use rille_types::NodeDir;

/// The exit code that tells a damaged directory from a check that could not run.
pub const DAMAGED: u8 = 3;

/// Verify every checksum in a stopped node's directory, without changing it
///
/// Exits with 0 if it is intact, 3 if it is damaged, and 1 if it could not be checked.
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory
    dir: PathBuf,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let log = NodeDir::new(&args.dir).log();
    ensure!(log.is_dir(), "{} is not a node's directory: there is no {}", args.dir.display(), log.display());
    let report = rille_log::check(Arc::new(FsDisk::open_read_only(&log)?))?;
    ensure!(report.segments > 0 || !report.is_clean(), "{} holds no log", log.display());
    let files = rille_daemon::damaged_files(&NodeDir::new(&args.dir))?;
    let is_intact = report.is_clean() && files.is_empty();

    let mut out = std::io::stdout().lock();
    rille_program::note_unprinted(if args.json {
        let mut json = serde_json::to_value(&report)?;
        json["damaged_files"] =
            files.iter().map(|(id, name)| serde_json::json!({"id": id, "name": name})).collect();
        json["intact"] = is_intact.into();
        writeln!(out, "{}", safe_json(json))
    } else {
        describe(&report, &files, &mut out)
    });
    Ok(if is_intact { ExitCode::SUCCESS } else { DAMAGED.into() })
}

fn describe(
    report: &Report,
    files: &[(String, Option<String>)],
    out: &mut impl Write,
) -> std::io::Result<()> {
    writeln!(out, "segments       {}", report.segments)?;
    writeln!(out, "files          {} bytes", report.file_bytes)?;
    writeln!(out, "records        {} bytes", report.held_bytes)?;
    writeln!(out, "table entries  {}", report.table_entries)?;
    if report.torn_bytes > 0 {
        writeln!(
            out,
            "unfinished     {} bytes, never reported as saved; the next start cuts them off",
            report.torn_bytes
        )?;
    }
    for Damage { file, bytes } in &report.damage {
        writeln!(out, "damaged        {}, bytes {} to {}", safe(file), bytes.start, bytes.end)?;
    }
    let lost: u64 =
        report.lost.iter().map(|loss| loss.bytes.end - loss.bytes.start).fold(0, u64::saturating_add);
    if lost > 0 {
        writeln!(out, "lost           {lost} bytes of records")?;
    }
    if report.commits_skipped {
        writeln!(out, "lost           recent commits, whose contents are unknown")?;
    }
    for (id, name) in files {
        writeln!(out, "damaged        files/{id}, {}", name.as_ref().map_or("its state".into(), safe))?;
    }
    let verdict = if files.iter().any(|(_, name)| name.is_some()) {
        "The directory is damaged. The node can start on it, but those files must be sent again. Cancel them here first."
    } else if report.is_clean() && files.is_empty() {
        "The directory is intact."
    } else if lost > 0 || report.commits_skipped {
        "The directory is damaged. The node can start on it, and fetches what is lost from peers that have it."
    } else {
        "The directory is damaged, but nothing is lost. The node can start on it."
    };
    writeln!(out, "{verdict}")
}
