//! The nodes that have been added to a running team. Each node lists them in a file of its own, so that the team file
//! can be copied to the robots at any time without undoing that.

use serde::{Deserialize, Serialize};

use crate::{Deployment, FileError, Mistake, NodeTable, TeamFile, check_nodes, parse_toml};

/// The file of the nodes that were added, in the order of their places.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewcomerFile {
    /// Of the tables, if a node has written them as the team chose them.
    pub checksum: Option<u32>,
    /// The `[[node]]` tables.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeTable>,
}

impl NewcomerFile {
    /// A list that has no checksum.
    pub fn of(nodes: Vec<NodeTable>) -> Self {
        Self { checksum: None, nodes }
    }

    /// Reads the file. [`TeamFile::check_with`] checks what it says.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        parse_toml(text, Ok)
    }

    /// The file's text.
    pub fn to_toml(&self) -> String {
        let tables = toml::to_string(self).expect("every value of the file has a TOML form");
        format!(
            "# The nodes that `rille team change` has added. The node keeps this file up to date.\n\n{tables}"
        )
    }
}

impl TeamFile {
    /// Like [`check`](Self::check), for a team that has grown by `newcomers`.
    ///
    /// A table of this file that names a newcomer gives its address, interface and budget. It neither makes it a founder
    /// nor sets its role.
    pub fn check_with(&self, newcomers: &NewcomerFile) -> Result<Deployment, Mistake> {
        let mut file = self.clone();
        file.nodes.retain(|node| newcomers.nodes.iter().all(|newcomer| newcomer.name != node.name));
        check_nodes(&file.nodes.iter().map(|node| node.name.clone()).collect::<Vec<_>>())?;
        file.roles()?;
        file.disk_faults = Some(file.disk_faults()?);
        // Where each founder names its own interface, the first one's is the best guess.
        let has_interface = self.transport.as_ref().is_some_and(|transport| transport.interface.is_some());
        let interface = file.nodes[0].interface.clone().filter(|_| !has_interface);
        for newcomer in &newcomers.nodes {
            let own = self.nodes.iter().find(|node| node.name == newcomer.name).unwrap_or(newcomer).clone();
            let (address, interface) =
                (own.address.or(newcomer.address.clone()), own.interface.or(interface.clone()));
            file.nodes.push(NodeTable { role: newcomer.role, address, interface, ..own });
        }
        let mut deployment = file.check()?;
        deployment.team.newcomers = newcomers.nodes.len();
        Ok(deployment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(names: &[&str]) -> TeamFile {
        TeamFile { nodes: names.iter().copied().map(NodeTable::named).collect(), ..TeamFile::default() }
    }

    #[test]
    fn newcomers_follow_the_founders_whether_or_not_the_team_file_lists_them() {
        let newcomers = NewcomerFile { checksum: Some(u32::MAX), nodes: file(&["d", "e"]).nodes };
        assert_eq!(NewcomerFile::parse(&newcomers.to_toml()).as_ref(), Ok(&newcomers));
        for listed in [&["a", "b", "c"][..], &["e", "a", "b", "c", "d"]] {
            let team = file(listed).check_with(&newcomers).unwrap().team;
            assert_eq!(team.nodes, ["a", "b", "c", "d", "e"]);
            assert_eq!((team.founders().len(), team.disk_faults), (3, 1));
        }
    }

    #[test]
    fn a_type_may_be_addressed_to_a_newcomer() {
        let text = r#"node = [{ name = "a" }, { name = "b" }]
            type = [{ name = "order", policy = "all", urgency = "key", to = ["c"] }]"#;
        let newcomers = NewcomerFile::of(file(&["c"]).nodes);
        let team = parse_toml(text, |file: TeamFile| file.check_with(&newcomers)).unwrap().team;
        assert_eq!(team.types[0].to, team.node_id("c").map(crate::NodeSet::of));
    }
}
