//! The nodes' directories.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use rille_daemon::Identity;
use rille_scenario::Scenario;
use rille_types::{NodeDir, NodeId, Team, TeamFile, Transport, TransportTable};

/// Makes a directory for each node of a brand-new team, as `rille init` does.
pub(crate) fn make_team(root: &Path, scenario: &Scenario) -> Result<Vec<NodeDir>> {
    let (text, key) = (scenario.team_file.to_toml(), rille_daemon::new_key()?);
    let make = |(node, dir)| rille_daemon::create_node(&dir, &text, &key, node).map(|()| dir);
    node_dirs(root, scenario).map(make).collect()
}

/// The directories that an earlier run of this team has left in `root`. Those of real robots are never taken for them.
pub(crate) fn find_team(root: &Path, scenario: &Scenario) -> Option<Vec<NodeDir>> {
    let check = |(node, dir)| {
        let Identity { team, me, transports, .. } = Identity::read(&dir).ok()?;
        let is_emulated = matches!(transports.iter().flatten().next(), Some(Transport::Emulated { .. }));
        // Nodes may have been added by hand since.
        let founders = Team { nodes: team.founders().into(), newcomers: 0, ..(*team).clone() };
        (founders == *scenario.team && me == node && is_emulated).then_some(dir)
    };
    node_dirs(root, scenario).map(check).collect()
}

fn node_dirs(root: &Path, scenario: &Scenario) -> impl Iterator<Item = (NodeId, NodeDir)> {
    scenario.node_ids().zip(scenario.team.nodes.iter().map(|name| NodeDir::new(root.join(name))))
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
