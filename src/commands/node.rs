//! `rille node`

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;

use anyhow::{Context, ensure};
use rille_daemon::{Options, Skew};
use rille_types::{NodeDir, OffsetText};

/// Run one node of a team, until it gets SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// The node's directory, made by `rille init`
    dir: PathBuf,
    /// Serve the API at this socket too, or at rille.sock in this directory, which a container can mount without the key
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:9455
    #[arg(
        long,
        env = "RILLE_METRICS",
        value_name = "ADDRESS",
        default_value = "",
        hide_default_value = true
    )]
    metrics: MetricsAddress,
    /// For an observer: skip the `all` records that were written before it meets the team. Subscribers are told of the gap
    #[arg(long)]
    from_now: bool,
    /// The most that this node may store, such as 20GB, whatever its team file and the team's revisions say
    #[arg(long, value_name = "SIZE", value_parser = rille_types::parse_budget)]
    disk_budget: Option<u64>,
    /// For tests: add this to the wall clock, such as -3h
    #[arg(long, hide = true, allow_hyphen_values = true, default_value = "0s")]
    clock_offset: OffsetText,
    /// For tests: run the clocks this many parts per million fast
    #[arg(long, hide = true, allow_hyphen_values = true, default_value_t = 0.0)]
    clock_drift_ppm: f64,
    /// For tests: take turns to sync with the other nodes that are given this file
    #[arg(long, hide = true)]
    disk_turns: Option<PathBuf>,
}

/// Empty text is none, so that `RILLE_METRICS=` switches the metrics off and does not keep the node from starting.
#[derive(Clone)]
struct MetricsAddress(Option<SocketAddr>);

impl FromStr for MetricsAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let address = Some(text.trim()).filter(|text| !text.is_empty()).map(str::parse).transpose();
        address.map(Self).map_err(|_| "expected an IP address and a port, such as 127.0.0.1:9455")
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(args.clock_drift_ppm.abs() <= 100_000.0, "--clock-drift-ppm must be within 100000 of zero");
    let skew = Skew { offset_micros: args.clock_offset.micros, drift_ppm: args.clock_drift_ppm };
    let socket = args.socket.map(|path| if path.is_dir() { path.join(NodeDir::SOCKET) } else { path });
    if let Some(file) = &args.disk_turns {
        rille_log::take_disk_turns(
            File::open(file).with_context(|| format!("cannot open {}", file.display()))?,
        );
    }
    rille_daemon::run(
        &NodeDir::new(args.dir),
        Options {
            metrics: args.metrics.0,
            socket,
            from_now: args.from_now,
            disk_budget: args.disk_budget,
            skew,
        },
    )?;
    Ok(ExitCode::SUCCESS)
}
