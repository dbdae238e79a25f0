//! `rille node`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use rille_daemon::{Options, Skew};
use rille_types::{NodeDir, OffsetText};

/// Run one node of a team, until it gets SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory, made by `rille init`
    dir: PathBuf,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:9455
    #[arg(long, env = "RILLE_METRICS", value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// For tests: add this to the wall clock, such as -3h
    #[arg(long, hide = true, allow_hyphen_values = true, default_value = "0s")]
    clock_offset: OffsetText,
    /// For tests: run the clocks this many parts per million fast
    #[arg(long, hide = true, allow_hyphen_values = true, default_value_t = 0.0)]
    clock_drift_ppm: f64,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(args.clock_drift_ppm.abs() <= 100_000.0, "--clock-drift-ppm must be within 100000 of zero");
    let skew = Skew { offset_micros: args.clock_offset.micros, drift_ppm: args.clock_drift_ppm };
    rille_daemon::run(&NodeDir::new(args.dir), Options { metrics: args.metrics, skew })?;
    Ok(ExitCode::SUCCESS)
}
