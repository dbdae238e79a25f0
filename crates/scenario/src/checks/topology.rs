//! Checks the `[[topology]]` entries, and works out who hears whom.

use std::time::Duration;

use rille_radio::Speed;
use rille_types::{Mistake, NodeId, NodeSet, Team, Time};

use super::SHARE;
use super::values::{RATES, each, instant, node, within};
use crate::file::{DirectionTable, GridTable, LinkLossTable, LinkRateTable, ScenarioFile, TopologyTable};
use crate::{RadioSpec, Topology};

impl ScenarioFile {
    /// Gives each radio its entries. Until the first of them, all that have the radio hear each other.
    pub(super) fn add_topology(&self, team: &Team, radios: &mut [RadioSpec]) -> Result<(), Mistake> {
        for (index, table) in self.topology.iter().enumerate() {
            table.add_to(team, radios).map_err(|mistake| mistake.within(format_args!("topology.{index}")))?;
        }
        for radio in radios {
            if radio.topology.first().is_none_or(|entry| entry.at > Time::ZERO) {
                radio
                    .topology
                    .insert(0, Topology::of_groups(team.nodes.len(), &[radio.nodes], radio.settings.loss));
            }
        }
        Ok(())
    }
}

impl TopologyTable {
    fn add_to(&self, team: &Team, radios: &mut [RadioSpec]) -> Result<(), Mistake> {
        let Some(radio) = radios.iter_mut().find(|radio| radio.name == self.radio) else {
            let cause = format!("no radio is named {:?}", self.radio.as_deref().unwrap_or_default());
            return Err(Mistake::new(
                "radio",
                cause,
                "name one of the [radios.NAME] tables, or remove the line for [radio]",
            ));
        };
        let entry = self.check(team, radio)?;
        if radio.topology.last().is_some_and(|last| entry.at <= last.at) {
            let cause = "this entry is no later than the one before";
            return Err(Mistake::new("at", cause, "list each radio's entries in order of time"));
        }
        radio.topology.push(entry);
        Ok(())
    }

    fn check(&self, team: &Team, radio: &RadioSpec) -> Result<Topology, Mistake> {
        let mut entry =
            Topology::of_groups(team.nodes.len(), &self.groups(team, radio)?, radio.settings.loss);
        let link = |key: &str, from: &str, to: &str| {
            let ends = [node(team, key, from)?, node(team, key, to)?];
            entry.loss[ends[0].index()][ends[1].index()].map(|_| ends).ok_or_else(|| {
                let cause = format!("there is no link between {from:?} and {to:?}");
                Mistake::new(key, cause, "name two nodes that hear each other")
            })
        };
        let lossy = each("loss", &self.loss, |LinkLossTable { between: [a, b], loss }| {
            Ok((link("between", a, b)?, within("loss", *loss, SHARE)?))
        })?;
        let blocked = each("block", &self.block, |DirectionTable { from, to }| link("from", from, to))?;
        let speeds =
            each("rates", &self.rates, |LinkRateTable { between: [a, b], rate_bps, frame_overhead_us }| {
                let frame_overhead = frame_overhead_us
                    .map_or(radio.settings.frame_overhead, |us| Duration::from_micros(us.into()));
                Ok((
                    link("between", a, b)?,
                    Speed { rate_bps: within("rate_bps", *rate_bps, RATES)?, frame_overhead },
                ))
            })?;
        for ([a, b], share) in lossy {
            (entry.loss[a.index()][b.index()], entry.loss[b.index()][a.index()]) = (Some(share), Some(share));
        }
        for [from, to] in blocked {
            entry.loss[from.index()][to.index()] = None;
        }
        Ok(Topology {
            at: instant("at", self.at)?,
            rate_bps: self.rate_bps.map(|rate| within("rate_bps", rate, RATES)).transpose()?,
            speeds,
            mtu: self.mtu,
            block_broadcast: self.block_broadcast,
            ..entry
        })
    }

    /// The groups, with each link of a line or a grid as a group of two.
    fn groups(&self, team: &Team, radio: &RadioSpec) -> Result<Vec<NodeSet>, Mistake> {
        if self.groups.is_none() && self.lines.is_none() && self.grid.is_none() {
            return Ok(vec![radio.nodes]);
        }
        let listed = |key: &str, names: &[String]| -> Result<Vec<NodeId>, Mistake> {
            let equipped = |name: &String| match node(team, key, name)? {
                node if radio.nodes.contains(node) => Ok(node),
                _ => Err(Mistake::new(
                    key,
                    format!("{name:?} does not have this radio"),
                    "add it to the radio's `nodes`",
                )),
            };
            names.iter().map(equipped).collect()
        };
        let mut groups = Vec::new();
        for group in self.groups.iter().flatten() {
            groups.push(listed("groups", group)?.into_iter().collect());
        }
        for line in self.lines.iter().flatten() {
            groups.extend(grid_links(&listed("lines", line)?, 1));
        }
        if let Some(GridTable { nodes, columns }) = &self.grid {
            let columns = within("grid.columns", *columns, 1..=nodes.len().max(1))?;
            groups.extend(grid_links(&listed("grid.nodes", nodes)?, columns));
        }
        Ok(groups)
    }
}

/// The pairs that stand next to each other, diagonally too, when `nodes` fill rows of `columns`.
fn grid_links(nodes: &[NodeId], columns: usize) -> impl Iterator<Item = NodeSet> {
    let are_near = move |&(a, b): &(usize, usize)| {
        a / columns - b / columns <= 1 && (a % columns).abs_diff(b % columns) <= 1
    };
    let pairs = (0..nodes.len()).flat_map(|a| (0..a).map(move |b| (a, b)));
    pairs.filter(are_near).map(|(a, b)| NodeSet::of(nodes[a]) | NodeSet::of(nodes[b]))
}
