//! Random histories of a long-lived `latest` type, in which intact disks pass for backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rille_core::{Keys, Node};
use rille_types::NodeId;

use super::*;

/// For each key and origin, the number of a write.
type Numbers = BTreeMap<(String, usize), u32>;

fn shown(team: &mut Script, node: usize, kind: TypeId) -> (Numbers, bool) {
    let values = team.read_each(node, kind, Keys::Prefix { prefix: String::new(), from: None });
    let number = |payload: &[u8]| u32::from_le_bytes(payload[..4].try_into().unwrap());
    let numbers = values.records.into_iter().map(|it| ((it.key, it.id.origin.index()), number(&it.payload)));
    (numbers.collect(), values.in_step)
}

fn history(seed: u64) -> Result<(), String> {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
    let (mut team, kind) = team(3, seed.is_multiple_of(2), Policy::Latest, 3600);
    team.wall_ms = 1_000_000;
    let (mut written, mut seen, mut count) = (Numbers::new(), vec![Numbers::new(); 3], 0u32);
    let mut log = format!("seed {seed}");
    for _ in 0..40 {
        let (draw, node) = (rng.random_range(0..100), [0, 0, 0, 1, 2][rng.random_range(0..5)]);
        match draw {
            0..35 => {
                let key = rng.random_range(0..6).to_string();
                count += 1;
                let tail = noise(seed, [0, 0, 0, 1800][rng.random_range(0..4)]);
                let receipt = team.write(node, kind, &key, &[&count.to_le_bytes()[..], &tail].concat());
                log += &format!("\nn{node} writes {count} to {key}: {}", receipt.version);
                written.insert((key, node), count);
            }
            35..60 => {
                let group = [&[][..], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]][rng.random_range(0..5)];
                log += &format!("\ngroup {group:?}");
                team.group(group);
            }
            _ => {
                let (is_suspected, how) = (node == 0 && rng.random_bool(0.4), rng.random_range(0..3));
                log += &format!("\nn{node} restarts: {how}, suspected: {is_suspected}");
                if how == 0 {
                    team.nodes[node].flush(team.now);
                    team.step();
                }
                if is_suspected {
                    Node::mark_restored(&team.team, NodeId(0), Arc::new(team.disks[0].clone())).unwrap();
                }
                if how == 1 && node == 0 { team.restart(node) } else { team.restart_process(node) }
            }
        }
        let millis = [2, 10, 20, 100, 300, 1500][rng.random_range(0..6)];
        log += &format!("; {millis} ms");
        for _ in 0..millis / STEP_MILLIS {
            team.wall_ms += STEP_MILLIS;
            team.step();
        }
        for (node, seen) in seen.iter_mut().enumerate() {
            for (slot, number) in shown(&mut team, node, kind).0 {
                if seen.insert(slot, number) > Some(number) {
                    return Err(format!("n{node} goes back to {number}\n{log}"));
                }
            }
        }
    }
    team.group(&[0, 1, 2]);
    let cuts = [&[][..], &[(0, 2), (2, 0)], &[(1, 2), (2, 1)], &[(0, 1)], &[(1, 0)]][rng.random_range(0..5)];
    team.cut = cuts.to_vec();
    team.run(20);
    team.nodes.iter().for_each(Node::check_invariants);
    for node in 0..3 {
        let (numbers, in_step) = shown(&mut team, node, kind);
        let missing: Vec<_> = written.iter().filter(|(slot, it)| numbers.get(slot) != Some(it)).collect();
        if !missing.is_empty() || !in_step {
            return Err(format!("n{node} lacks {missing:?}, in step: {in_step}, cuts: {cuts:?}\n{log}"));
        }
    }
    Ok(())
}

#[test]
fn every_saved_value_reaches_every_node_through_restarts_and_suspicions() {
    let seeds = (0..20).chain([150, 156, 178, 181, 205, 213, 274, 686, 701]);
    let faults: Vec<_> = seeds.filter_map(|seed| history(seed).err()).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n\n"));
}
