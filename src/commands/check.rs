//! `rille check`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use rille_log::{Damage, Report};
use rille_program::terminal::{safe, safe_json};
use rille_types::NodeDir;

use super::stored;

/// The exit code that tells a damaged directory from a check that could not run.
pub const DAMAGED: u8 = 3;

/// Verify every checksum in a node's directory, without changing it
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

/// What is wrong with a directory.
pub struct Findings {
    report: Report,
    files: Vec<(String, Option<String>)>,
}

impl Findings {
    pub fn of(dir: &NodeDir) -> anyhow::Result<Self> {
        let report = rille_log::check(stored::log(dir)?)?;
        ensure!(report.segments > 0 || !report.is_clean(), "{} holds no log", dir.log().display());
        Ok(Self { report, files: rille_daemon::damaged_files(dir)? })
    }

    pub fn is_intact(&self) -> bool {
        self.report.is_clean() && self.files.is_empty()
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let findings = Findings::of(&NodeDir::new(&args.dir))?;
    let (is_intact, Findings { report, files }) = (findings.is_intact(), findings);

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
