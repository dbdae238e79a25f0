//! How the commands that make a report print it.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use rille_check::Report;
use rille_program::terminal::{safe_json, safe_lines};

/// The forms in which to give a report.
#[derive(clap::Args)]
pub struct Output {
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Also write the report as a page with charts
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

impl Output {
    /// Prints the report that `make` gives. The exit status says whether a promise was broken.
    pub fn give(&self, make: impl FnOnce() -> Result<Report>) -> Result<ExitCode> {
        let cannot_write = |path: &Path| format!("cannot write {}", path.display());
        // A wrong path is better found before a long run than after it.
        if let Some(path) = &self.html {
            File::options().create(true).append(true).open(path).with_context(|| cannot_write(path))?;
        }
        let report = make()?;
        if let Some(path) = &self.html {
            std::fs::write(path, report.to_html()).with_context(|| cannot_write(path))?;
        }
        let text = if self.json { safe_json(report.to_json()) + "\n" } else { safe_lines(&report) };
        std::io::stdout().write_all(text.as_bytes())?;
        Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
