//! Random histories of one time-sensitive `all` stream, judged by what tokens get.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Batch, Start, Token, Write};
use rille_log::SimDisk;
use rille_types::{Policy, TypeId};

use crate::team::Script;

/// A subscriber that stores its token between polls.
#[derive(Default)]
struct Reader {
    token: Token,
    given: Vec<u32>,
    has_gap: bool,
}

/// What may happen in a history. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Faults {
    Restarts,
    PowerCuts,
    /// The writer's disk is replaced, and the clocks are set back.
    NewDisks,
}

struct World {
    team: Script,
    kind: TypeId,
    /// For each record that was called for, the one before it on its disk.
    before: Vec<Option<u32>>,
    last: Option<u32>,
    /// How long the next write has waited in its client.
    waited: Duration,
    readers: Vec<Reader>,
    faults: BTreeSet<&'static str>,
    log: Vec<String>,
}

impl World {
    fn new(broadcast: bool, max_rate: f64) -> Self {
        let mut team = Script::new(3, None);
        (team.team.radio.rate_bps, team.team.radio.broadcast) = (1_000_000, broadcast);
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
        team.team.types[kind.index()].limits.as_mut().unwrap().max_rate = max_rate;
        (0..3).for_each(|node| team.restart(node));
        team.wall_ms = 1_000_000;
        team.run(3);
        let readers = (0..3).map(|_| Reader::default()).collect();
        Self {
            team,
            kind,
            before: Vec::new(),
            last: None,
            waited: Duration::ZERO,
            readers,
            faults: BTreeSet::new(),
            log: Vec::new(),
        }
    }

    fn pass(&mut self, millis: u64) {
        for _ in 0..millis / 2 {
            self.team.wall_ms += 2;
            self.team.step();
        }
    }

    fn write(&mut self) {
        let number = self.before.len() as u32;
        let payload = number.to_le_bytes().to_vec().into();
        let mut batch =
            Batch::new(&self.team.team, vec![Write { kind: self.kind, key: "".into(), payload, after: 0 }]);
        batch.age = std::mem::take(&mut self.waited);
        if let Ok(call) = self.team.nodes[0].write_batch(self.team.now, self.team.wall_ms, batch) {
            self.team.receipts(0, call);
            self.before.push(self.last.replace(number));
        }
    }

    fn precedes(&self, first: u32, second: u32) -> bool {
        std::iter::successors(self.before[second as usize], |it| self.before[*it as usize])
            .any(|it| it == first)
    }

    fn poll(&mut self, node: usize) {
        let mut reader = std::mem::take(&mut self.readers[node]);
        let (subscription, start) = self.team.subscribe(node, self.kind, Start::Token(reader.token));
        reader.token = start;
        for event in self.team.drain(node, subscription) {
            reader.token.advance(&event);
            let Some(record) = event.record else {
                reader.has_gap = true;
                self.log.push(format!("  n{node} gap"));
                continue;
            };
            let number = u32::from_le_bytes(record.payload[..].try_into().unwrap());
            let before = self.before[number as usize];
            self.log.push(format!(
                "  n{node} gets {number} boot {} seq {} v{}",
                record.id.boot, record.id.seq, record.version
            ));
            let fault = if reader.given.contains(&number) {
                Some("repeat")
            } else if reader.given.last().is_some_and(|last| self.precedes(number, *last)) {
                Some("out of order")
            } else if !reader.has_gap && before.is_some_and(|it| !reader.given.contains(&it)) {
                Some("missed without a gap")
            } else if reader.has_gap && before.is_some() && reader.given.last().copied() == before {
                Some("gap for nothing")
            } else {
                None
            };
            self.log.extend(fault.map(|fault| format!("  !! {fault}")));
            self.faults.extend(fault);
            reader.given.push(number);
            reader.has_gap = false;
        }
        self.team.nodes[node].unsubscribe(subscription);
        self.readers[node] = reader;
    }

    fn play(seed: u64, worst: Faults) -> Self {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let mut world = Self::new(seed.is_multiple_of(2), 500.0);
        // The records that the writer still has and can date.
        let mut dated = 0;
        for step in 0..24 {
            let (draw, node) = (rng.random_range(0..100), [0, 0, 1, 2][rng.random_range(0..4)]);
            world.log.push(format!("{step}: {draw} n{node}"));
            match draw {
                0..25 => (0..[1, 1, 3, 40][rng.random_range(0..4)]).for_each(|_| {
                    world.write();
                    world.pass(8);
                }),
                25..55 => {
                    let group = [&[][..], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]][rng.random_range(0..5)];
                    world.log.push(format!("  group {group:?}"));
                    world.team.group(group);
                    world.pass([20, 100, 300, 1500, 3000][rng.random_range(0..5)]);
                }
                55..75 => {
                    world.team.restart_process(node);
                    world.waited = Duration::from_millis([0, 300][rng.random_range(0..2)]);
                }
                75..80 if worst >= Faults::PowerCuts => {
                    world.team.restart(node);
                    dated = if node == 0 { world.before.len() } else { dated };
                }
                80..85 if worst >= Faults::NewDisks => {
                    (world.team.wall_ms, world.last, dated) = (1, None, world.before.len());
                    world.team.replace_disk(0, SimDisk::new(100 + step));
                }
                _ => world.poll(node),
            }
        }
        world.team.group(&[0, 1, 2]);
        world.pass(10_000);
        for node in 0..3 {
            world.poll(node);
            let given = &world.readers[node].given;
            if (dated..world.before.len()).any(|number| !given.contains(&(number as u32))) {
                world.log.push(format!("  !! n{node} lacks one of {dated}..{}", world.before.len()));
                world.faults.insert("a living record never comes");
            }
        }
        world
    }
}

fn assert_sound(seeds: std::ops::Range<u64>, faults: Faults) {
    for seed in seeds {
        let world = World::play(seed, faults);
        assert!(world.faults.is_empty(), "seed {seed}: {:?}\n{}", world.faults, world.log.join("\n"));
    }
}

#[test]
fn tokens_get_each_living_record_once_and_in_order_through_restarts() {
    assert_sound(0..20, Faults::Restarts);
}

#[test]
fn tokens_get_each_living_record_once_and_in_order_through_power_cuts() {
    assert_sound(0..20, Faults::PowerCuts);
}

#[test]
fn tokens_get_each_living_record_once_and_in_order_through_new_disks() {
    assert_sound(0..60, Faults::NewDisks);
}

/// A write that was called before its boot began makes that boot look older than the one before it.
#[test]
fn a_write_that_has_waited_for_a_restart_reaches_a_teammate_through_a_relay() {
    let mut missed = Vec::new();
    for (waited, more) in [0, 300].into_iter().flat_map(|waited| [0, 1, 16].map(|more| (waited, more))) {
        let mut world = World::new(true, 200.0);
        let write = |world: &mut World, count| (0..count).for_each(|_| (world.write(), world.pass(8)).0);
        world.team.group(&[0, 1]);
        write(&mut world, 80);
        world.team.group(&[0, 2]);
        world.team.restart_process(0);
        world.waited = Duration::from_millis(waited);
        write(&mut world, 1 + more);
        world.pass(200);
        world.team.group(&[1, 2]);
        world.pass(6000);
        world.team.restart_process(0);
        write(&mut world, 1);
        world.team.group(&[0, 1, 2]);
        world.pass(10_000);
        world.poll(1);
        let is_whole = world.readers[1].given.len() == world.before.len() && world.faults.is_empty();
        missed.extend((!is_whole).then_some((waited, more)));
    }
    assert!(missed.is_empty(), "{missed:?}");
}
