//! In random histories of disk faults, clocks and moves, a token's marks are true.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Node, Order, Start, Subscribe, Token};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy, TypeId};

use crate::team::*;

/// Node 0 writes, and has the faults.
struct BrokenStream {
    team: Script,
    kind: TypeId,
    token: Token,
    /// The place in time of each boot that has written.
    boots: BTreeMap<BootId, usize>,
    /// The latest of those of which the token has had a record, and a record or a gap.
    read: usize,
    reached: usize,
    /// Whether an image has been put back unannounced. Its records pass for those of an earlier disk.
    has_hidden_fault: bool,
    steps: Vec<String>,
}

impl BrokenStream {
    fn read_on(&mut self, node: usize) -> Result<(), String> {
        let start = Start::Token(self.token.clone());
        let request = Subscribe { kinds: vec![self.kind], start, floors: Vec::new() };
        let Ok((subscription, token)) = self.team.nodes[node].subscribe(self.team.now, request) else {
            return Ok(());
        };
        self.token = token;
        for event in self.team.drain(node, subscription) {
            self.token.advance(&event);
            let place = self.boots[&event.place.boot];
            self.steps.push(format!(
                "{place}/{}:{:?}",
                event.place.seq,
                event.record.as_ref().map(|_| event.order)
            ));
            match event.order {
                _ if event.record.is_none() => {}
                Order::Next | Order::AfterBreak if place < self.read => return Err("no mark".into()),
                Order::Late if place >= self.reached && !self.has_hidden_fault => {
                    return Err("a needless mark".into());
                }
                _ => self.read = self.read.max(place),
            }
            self.reached = self.reached.max(place);
        }
        self.team.nodes[node].unsubscribe(subscription);
        Ok(())
    }
}

fn play(seed: u64) -> Result<(), String> {
    let (mut random, mut team) = (rand_pcg::Pcg64::seed_from_u64(seed), Script::new(3, None));
    let expiry = [None, Some(8), Some(25), Some(600)][seed as usize % 4];
    let kind = expiry.map_or(ALL, |expiry| team.add_urgent_type(Policy::All, Duration::from_secs(expiry)));
    team.wall_ms += 100_000_000;
    team.run(2);
    let mut backups = vec![team.disks[0].snapshot()];
    let (token, boots, steps) = (Token::default(), BTreeMap::new(), Vec::new());
    let mut it =
        BrokenStream { team, kind, token, boots, read: 0, reached: 0, has_hidden_fault: false, steps };
    for _ in 0..40 {
        let (team, node) = (&mut it.team, random.random_range(0..3));
        let step = match random.random_range(0..16) {
            0..4 => {
                let (boot, next) = (team.write(0, kind, "", b"record").id.boot, it.boots.len());
                format!("write {}", it.boots.entry(boot).or_insert(next))
            }
            4..7 => {
                it.steps.push(format!("read on {node}"));
                it.read_on(node).map_err(|error| format!("{error}: {expiry:?} {:?}", it.steps))?;
                continue;
            }
            7..9 => {
                let group = [&[0, 1][..], &[0, 2], &[1, 2], &[0, 1, 2]][random.random_range(0..4)];
                team.group(group);
                format!("group {group:?}")
            }
            9..12 => {
                let seconds = random.random_range(1..6);
                team.run(seconds);
                team.wall_ms += seconds * 1000;
                format!("run {seconds}")
            }
            12 => {
                team.restart(node);
                format!("restart {node}")
            }
            13 => {
                backups.push(team.disks[0].snapshot());
                format!("backup {}", backups.len() - 1)
            }
            _ => {
                let (fault, backup) = (random.random_range(0..3), random.random_range(0..backups.len()));
                let disk =
                    if fault == 0 { SimDisk::new(random.random()) } else { backups[backup].snapshot() };
                if fault == 1 {
                    Node::mark_restored(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
                }
                it.has_hidden_fault |= fault == 2;
                team.wall_ms -= random.random_range(0..2) * 3_600_000;
                team.replace_disk(0, disk);
                format!("{} {backup}", ["wipe", "restore", "image"][fault])
            }
        };
        it.steps.push(step);
    }
    Ok(())
}

#[test]
fn a_record_has_a_mark_if_it_is_late_and_is_called_late_only_then() {
    let errors = Vec::from_iter((0..48).filter_map(|seed| Some(format!("{seed} {}", play(seed).err()?))));
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}
