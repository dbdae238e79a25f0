//! Spells out `node.count`, and `"NAME-*"` in every list of nodes.

use rille_types::Mistake;

use super::values::{each, within};
use crate::file::{NodeTable, ScenarioFile};

/// Only bounds the work here. The team file has the limit of a team's size.
const MOST_NODES: usize = 1000;

impl ScenarioFile {
    /// Returns the `[[node]]` entry that each node came from.
    pub(super) fn expand_counts(&mut self) -> Result<Vec<usize>, Mistake> {
        let made = each("node", &self.nodes, |node| {
            let Some(count) = node.count else { return Ok(vec![node.clone()]) };
            let numbered = |number| NodeTable { name: format!("{}-{number}", node.name), ..node.clone() };
            Ok((1..=within("count", count, 1..=MOST_NODES)?).map(numbered).collect())
        })?;
        let entries = made.iter().enumerate().flat_map(|(entry, nodes)| vec![entry; nodes.len()]).collect();
        self.nodes = made.concat();

        let radios = self.radios.values_mut().chain([&mut self.radio]).flat_map(|radio| &mut radio.nodes);
        let links = self.topology.iter_mut().flat_map(|entry| {
            let grid = entry.grid.iter_mut().map(|grid| &mut grid.nodes);
            entry.groups.iter_mut().chain(&mut entry.lines).flatten().chain(grid)
        });
        let lists = radios
            .chain(links)
            .chain(self.types.iter_mut().flat_map(|kind| &mut kind.to))
            .chain(self.loads.iter_mut().map(|load| &mut load.nodes))
            .chain(self.claims.iter_mut().map(|claims| &mut claims.nodes));
        for list in lists {
            *list = list.iter().flat_map(|name| expand(name, &self.nodes)).collect();
        }
        Ok(entries)
    }
}

/// The names that `name` stands for. A pattern that matches none stays, and is then refused as an unknown node.
fn expand(name: &str, nodes: &[NodeTable]) -> Vec<String> {
    let matches = |node: &&NodeTable| {
        let parts = node.name.rsplit_once('-').filter(|(_, number)| number.parse::<usize>().is_ok());
        parts.is_some_and(|(stem, _)| name.strip_suffix("-*") == Some(stem))
    };
    let names: Vec<_> = nodes.iter().filter(matches).map(|node| node.name.clone()).collect();
    if names.is_empty() { vec![name.to_owned()] } else { names }
}

/// Points a mistake of a node at the entry that made it.
pub(super) fn locate(mut mistake: Mistake, entries: &[usize]) -> Mistake {
    let mut parts: Vec<_> = mistake.key.split('.').map(str::to_owned).collect();
    if let [table, place, ..] = &mut parts[..]
        && table == "node"
        && let Some(entry) = place.parse().ok().and_then(|place: usize| entries.get(place))
    {
        *place = entry.to_string();
        mistake.key = parts.join(".");
    }
    mistake
}
