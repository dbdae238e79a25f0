//! The nodes' directories.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use rille_scenario::Scenario;
use rille_types::{NodeDir, NodeId, TeamFile, TransportTable};

/// Makes a directory for each node of a brand-new team, as `rille init` does.
pub(crate) fn make_team(root: &Path, scenario: &Scenario) -> Result<Vec<NodeDir>> {
    let (text, key) = (scenario.team_file.to_toml(), rille_daemon::new_key()?);
    let make = |node: NodeId| {
        let dir = NodeDir::new(root.join(&scenario.team.nodes[node.index()]));
        rille_daemon::create_node(&dir, &text, &key, node).map(|()| dir)
    };
    scenario.node_ids().map(make).collect()
}

/// Gives each node the team file `file`, with the emulated radio at `shim` as its transport.
pub(crate) fn tune(dirs: &[NodeDir], file: &TeamFile, shim: SocketAddr) -> io::Result<()> {
    let text = TeamFile { transport: Some(TransportTable::emulated(shim)), ..file.clone() }.to_toml();
    dirs.iter().try_for_each(|dir| fs::write(dir.team_file(), &text))
}

/// Leaves the node as on a replaced disk.
pub(crate) fn wipe(dir: &NodeDir) -> io::Result<()> {
    fs::remove_dir_all(dir.log())?;
    // The node would make it too, but a snapshot may come first.
    fs::create_dir(dir.log())
}
