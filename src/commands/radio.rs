//! `rille radio`

use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitCode;

use rille_types::DEFAULT_PORT;

use super::up::Setting;

/// Run the emulated radio alone, for nodes that you start yourself
///
/// Their team file needs `kind = "emulated"` and this radio's address as `shim` in its `[transport]` table. Nodes
/// are matched to the scenario's by their order. A sleep switches off only a node's radio.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    setting: Setting,
    /// Where to listen, on loopback
    #[arg(long, value_name = "ADDRESS", default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into())]
    listen: SocketAddr,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = args.setting.load()?;
    let nodes = scenario.nodes.len();
    rille_run::radio(&scenario, args.listen, |address| {
        rille_program::say(format_args!("A radio for {nodes} nodes is at {address}"))
    })?;
    Ok(ExitCode::SUCCESS)
}
