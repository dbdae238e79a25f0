//! Scenarios that are made from another: with a smaller team, or with a kinder radio.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rille_radio::Settings;
use rille_scenario::{RadioSpec, Scenario, Topology};
use rille_types::{NodeId, NodeSet, TeamFile};

/// The most that Rille is designed for.
const PERFECT_RATE_BPS: u64 = 20_000_000;

/// The scenario with only its last `size` nodes. The public scenarios list their idle landers first.
pub(crate) fn keep_last(scenario: &Scenario, size: usize) -> Result<Scenario> {
    let full = scenario.nodes.len();
    ensure!((2..=full).contains(&size), "a team of this scenario can have 2 to {full} nodes, not {size}");
    let dropped = full - size;
    let renumber = |nodes: &mut NodeSet| {
        *nodes = NodeSet::from_bits(nodes.bits() >> dropped);
        !nodes.is_empty()
    };

    let mut smaller = scenario.clone();
    smaller.nodes.drain(..dropped);
    smaller.team_file.nodes.drain(..dropped);
    let TeamFile { radio, radios, .. } = &mut smaller.team_file;
    for names in radios.values_mut().flat_map(|radio| &mut radio.nodes).chain(&mut radio.nodes) {
        names.retain(|name| scenario.team.nodes[dropped..].contains(name));
    }
    smaller.team_file.disk_faults = smaller.team_file.disk_faults.map(|faults| faults.min(size / 2));
    smaller.team = Arc::new(smaller.team_file.check().map_err(|mistake| anyhow!("{mistake:?}"))?.team);
    for radio in &mut smaller.radios {
        renumber(&mut radio.nodes);
        for topology in &mut radio.topology {
            topology.loss = topology.loss[dropped..].iter().map(|row| row[dropped..].to_vec()).collect();
            topology.speeds.retain(|(ends, _)| ends.iter().all(|node| node.index() >= dropped));
            topology.speeds.iter_mut().flat_map(|(ends, _)| ends).for_each(|node| node.0 -= dropped as u8);
        }
    }
    smaller.loads.retain_mut(|load| renumber(&mut load.nodes));
    smaller.claim_loads.retain_mut(|load| renumber(&mut load.nodes));
    smaller.faults.retain(|fault| fault.node.index() >= dropped);
    smaller.faults.iter_mut().for_each(|fault| fault.node = NodeId(fault.node.0 - dropped as u8));
    Ok(smaller)
}

/// The same team, always awake and in range on a fast radio without loss.
pub(crate) fn with_perfect_radio(scenario: &Scenario) -> Scenario {
    let (rate_bps, mtu) = (PERFECT_RATE_BPS, 1500);
    let queue_frames = scenario.radio().queue_frames;
    let settings = Settings {
        rate_bps,
        mtu,
        frame_overhead: Duration::ZERO,
        queue_frames,
        loss: 0.0,
        ..Settings::default()
    };
    let mut perfect = scenario.clone();
    perfect.radios = vec![RadioSpec {
        name: None,
        nodes: scenario.team.everyone(),
        settings,
        outages: None,
        topology: Vec::new(),
        shapers: Vec::new(),
    }];
    perfect.team_file.radio = rille_types::Radio { rate_bps, mtu, broadcast: true }.into();
    perfect.team_file.radios.clear();
    always_connected(&perfect)
}

/// The same team without outages, sleeps or faults, in which all that share a radio hear each other.
pub fn always_connected(scenario: &Scenario) -> Scenario {
    let mut steady = Scenario { faults: Vec::new(), ..scenario.clone() };
    steady.nodes.iter_mut().for_each(|node| node.sleep = None);
    for radio in &mut steady.radios {
        radio.outages = None;
        radio.topology = vec![Topology::of_groups(scenario.nodes.len(), &[radio.nodes], radio.settings.loss)];
    }
    steady
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_nodes_keep_their_loads_and_faults() {
        let havoc = Scenario::load("havoc").unwrap();
        let small = keep_last(&havoc, 3).unwrap();
        assert_eq!(small.team.nodes, ["rover-4", "rover-5", "rover-6"]);
        assert_eq!(small.nodes, havoc.nodes[5..]);
        assert!(small.loads.iter().all(|load| load.nodes == NodeSet::all(3)));
        assert_eq!(small.faults.iter().map(|fault| fault.node).collect::<Vec<_>>(), [NodeId(0)]);
        assert_eq!(small.radios[0].topology[0].loss.iter().map(Vec::len).collect::<Vec<_>>(), [3; 3]);
        assert!(keep_last(&havoc, 9).is_err() && keep_last(&havoc, 1).is_err());
    }
}
