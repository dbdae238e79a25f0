//! Time-sensitive records on a radio of which a test decides, frame by frame, who hears what.

mod acknowledgements;
mod boots;
mod charges;
mod copies;
mod dating;
mod departures;
mod expiries;
mod exports;
mod feedback;
mod floors;
mod freezes;
mod handovers;
mod holds;
mod holes;
mod hops;
mod level;
mod logging;
mod low_versions;
mod marks;
mod memory;
mod nonces;
mod one_way;
mod own_values;
mod places;
mod recordings;
mod relays;
mod reports;
mod restarts;
mod revival;
mod rivals;
mod room;
mod survivors;
mod suspends;
mod total;
mod type_tables;
mod undated;
mod upgrades;
mod value_histories;
mod versions;
mod waits;

use std::time::Duration;

use rand::{RngCore, SeedableRng};
use rille_types::{Policy, Team, TypeId};

use crate::team::Script;

const STEP_MILLIS: u64 = 2;

/// A team that has met on a radio of 1 Mbps, with one time-sensitive type.
fn team(size: usize, broadcast: bool, policy: Policy, expiry_seconds: u64) -> (Script, TypeId) {
    let mut team = Script::new(size, None);
    (team.team.radio.rate_bps, team.team.radio.broadcast) = (1_000_000, broadcast);
    let kind = team.add_urgent_type(policy, Duration::from_secs(expiry_seconds));
    team.run(3);
    (team, kind)
}

/// Lets `millis` pass. `hears` is given each frame's sender, a listener and the frame.
fn play(team: &mut Script, millis: u64, mut hears: impl FnMut(usize, usize, &[u8]) -> bool) {
    for _ in 0..millis / STEP_MILLIS {
        team.now += Duration::from_millis(STEP_MILLIS);
        let Script { team, nodes, notices, now, wall_ms, .. } = team;
        for from in 0..nodes.len() {
            while let Some(transmit) = nodes[from].poll_frame(*now) {
                for (to, listener) in nodes.iter_mut().enumerate() {
                    let is_addressed = to != from && transmit.to.is_none_or(|node| node.index() == to);
                    if is_addressed
                        && crate::team::passes(team, &transmit)
                        && hears(from, to, &transmit.frame)
                    {
                        listener.handle_frame(*now, &transmit.frame);
                    }
                }
            }
            if let Some(commit) = nodes[from].poll_commit(*now, *wall_ms) {
                nodes[from].handle_commit(*now, commit.run()).unwrap();
            }
            notices[from].extend(std::iter::from_fn(|| nodes[from].poll_notice()));
        }
    }
}

/// Runs until a node reads a value. Its next sweep has yet to log that.
fn run_until_read(team: &mut Script, node: usize, (kind, key): (TypeId, &str), payload: &[u8]) {
    let end = team.now + Duration::from_secs(1);
    while team.get(node, kind, key).as_deref() != Some(payload) {
        assert!(team.now < end, "node {node} does not read it");
        team.step();
    }
}

fn everybody(_: usize, _: usize, _: &[u8]) -> bool {
    true
}

/// Bytes that no coding makes smaller.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand_pcg::Pcg64::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Whether two nodes are beside each other in a chain.
fn chain(from: usize, to: usize, _: &[u8]) -> bool {
    from.abs_diff(to) == 1
}

/// Restarts the team, and lets it meet, after a change of its file.
fn change(team: &mut Script, change: impl FnOnce(&mut Team)) {
    change(&mut team.team);
    (0..team.nodes.len()).for_each(|node| team.restart(node));
    team.run(3);
}
