//! Gives every node the history, over a perfect channel.

use std::sync::Arc;
use std::time::Duration;

use rille_check::Phase;
use rille_core::Link;
use rille_scenario::{FaultKind, Quirk, Scenario, Trouble};
use rille_types::{Policy, Radio, Team, Time};

use super::SetupError;
use super::bench::{Bench, ROUND};
use crate::judge::Judge;
use crate::recorder::Recorder;
use crate::storage::Storage;
use crate::trace;

/// The channel over which the history spreads loses nothing, and has this nominal rate.
const FAST_RADIO: Radio = Radio { rate_bps: 1_000_000_000, mtu: 1500, broadcast: true };
/// The history has failed to spread if what is owed does not change for this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// Nothing counts as owed once a peer has the bytes. This is the time to save them, and to save that it has.
const LINGER: Duration = Duration::from_secs(10);

/// Has each node write its history in a boot of its own, and runs those boots until nothing is owed.
pub fn spread(
    scenario: &Scenario,
    disks: &[Storage],
    recorders: &mut [Recorder],
    judge: &mut Judge,
) -> Result<(), SetupError> {
    let team =
        Arc::new(Team { radio: FAST_RADIO, radio_plan: Default::default(), ..(*scenario.team).clone() });
    // Millions of records that no application will ever be given would only cost the checker memory.
    let starts_afresh = |kind| {
        matches!(
            kind,
            FaultKind::Wipe
                | FaultKind::NewLog
                | FaultKind::Trouble(Trouble::Role(_) | Trouble::Client(Quirk::SubscribeNow))
        )
    };
    let is_read = scenario.faults.iter().any(|fault| starts_afresh(fault.kind))
        || scenario
            .loads
            .iter()
            .any(|load| load.history > 0 && team.types[load.kind.index()].policy != Policy::All);
    let mut benches = Vec::new();
    for (me, storage) in scenario.node_ids().zip(disks) {
        let mut bench = Bench::open(scenario, team.clone(), me, storage, true)?;
        bench.save(
            scenario.history(me),
            is_read.then_some((Phase::History, &mut recorders[me.index()], judge)),
        )?;
        benches.push(bench);
    }
    let mut now = benches.iter().map(|bench| bench.now).max().unwrap_or_default();
    let (mut last_owed, mut give_up_at) = (None, now + PATIENCE);
    loop {
        now = exchange(&mut benches, now)?;
        let peers: Vec<_> = benches.iter().flat_map(|bench| bench.node.status(now).peers).collect();
        let owed = peers.iter().map(|peer| peer.owed_mission_critical + peer.owed_key).sum();
        if owed == 0 && peers.iter().all(|peer| peer.link == Link::Up) {
            let end = now + LINGER;
            while now < end {
                now = exchange(&mut benches, now)?;
            }
            return Ok(());
        } else if last_owed.replace(owed) != Some(owed) {
            give_up_at = now + PATIENCE;
        } else if now > give_up_at {
            return Err(SetupError::Stuck(owed));
        }
    }
}

/// Runs the nodes for one round in which every frame reaches everybody at once. Returns when the round ends.
fn exchange(benches: &mut [Bench], mut now: Time) -> Result<Time, SetupError> {
    let end = now + ROUND;
    while now < end {
        for sender in 0..benches.len() {
            trace::enter(Time::ZERO, Some(benches[sender].me));
            while let Some(transmit) = benches[sender].node.poll_frame(now) {
                for listener in (0..benches.len()).filter(|&listener| listener != sender) {
                    benches[listener].node.handle_frame(now, &transmit.frame);
                }
            }
        }
        let next = benches.iter().map(|bench| bench.node.poll_at()).min().unwrap_or(end);
        now = next.max(now + Duration::from_micros(10)).min(end);
    }
    for bench in benches {
        bench.now = end;
        bench.commit()?;
        while bench.node.poll_notice().is_some() {}
    }
    Ok(end)
}
