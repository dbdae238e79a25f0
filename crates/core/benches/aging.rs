//! What a node does again and again should take no longer as boots, keys and waits pile up.
//!
//! `cargo bench -p rille-core --bench aging` times each thing on a small and a large pile, and fails if one has grown.
//! With a number after `--`, it restarts every node of a team of eight that often instead, and measures a start. A year
//! is 5840.

#![allow(dead_code, reason = "the tests use the rest of these modules")]

#[path = "../tests/calls/piles.rs"]
mod piles;
#[path = "../tests/calls/team.rs"]
mod team;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rille_claims::Request;
use rille_core::{Config, Node, Start, Write};
use rille_types::{BootId, NodeId, TeamKey, TypeDef, TypeId};

use self::piles::*;
use self::team::*;

const MOST_GROWTH: u32 = 8;

/// A rover restarts after each of its 90-minute cycles.
const BOOTS_A_DAY: u32 = 16;

fn main() -> ExitCode {
    if let Some(boots) = std::env::args().find_map(|argument| argument.parse().ok()) {
        start_after(boots);
        return ExitCode::SUCCESS;
    }
    let times = [
        ("a tick after 1 and 300 boots", [1, 300].map(tick_after_boots)),
        ("replaying a boot of 30 and 1,000", [30, 1000].map(replay)),
        ("saving a cursor, for each boot", [30, 1000].map(save_cursor)),
        ("a full node's tick, 10 and 10,000 keys", [10, 10_000].map(|keys| tick(full_with_local_keys(keys)))),
        ("a wait among 200 and 20,000", [20, 2000].map(|records| wait(ALL, records, 10))),
        ("a wait among 20 and 2,000 sightings", [20, 2000].map(|records| wait(SIGHTING, records, 1))),
        ("a wait among 20 and 2,000 alarms", [20, 2000].map(|records| wait(ALARM, records, 1))),
        ("an answer among 1,000 and 40,000 calls", [1000, 40_000].map(answer)),
    ];
    for (name, [small, large]) in times {
        println!("{name:40} {small:>10.1?} {large:>10.1?}");
    }
    ExitCode::from(u8::from(times.iter().any(|(_, [small, large])| *large >= *small * MOST_GROWTH)))
}

fn quickest(mut work: impl FnMut()) -> Duration {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    (0..10).map(time).min().unwrap()
}

/// The time that node 0 takes over a tick, with the frame that it then sends.
fn tick(mut script: Script) -> Duration {
    quickest(|| {
        script.now += Duration::from_millis(500);
        while script.nodes[0].poll_frame(script.now).is_some() {}
    })
}

fn tick_after_boots(boots: u32) -> Duration {
    let mut script = Script::new(2, None);
    let like_all = |number| TypeDef { name: format!("t{number}"), ..script.team.types[0].clone() };
    script.team.types = (0..20).map(like_all).collect();
    script.in_range.fill(false);
    for _ in 0..boots {
        script.restart(0);
        let write = |kind| Write { kind, key: String::new(), payload: "record".into(), after: 0 };
        script.nodes[0].write(script.now, 1, script.team.type_ids().map(write).collect()).unwrap();
        script.step();
    }
    tick(script)
}

/// Each boot writes four shared types, and the team meets once a day.
fn start_after(boots: u32) {
    let mut script = Script::new(8, None);
    let like =
        |number: usize| TypeDef { name: format!("t{number}"), ..script.team.types[number % 2].clone() };
    script.team.types = (0..4).map(like).collect();
    for boot in 1..=boots {
        script.in_range.fill(false);
        for node in 0..8 {
            script.restart(node);
            let write = |kind| Write { kind, key: "key".into(), payload: "record".into(), after: 0 };
            script.nodes[node].write(script.now, 1, script.team.type_ids().map(write).collect()).unwrap();
        }
        script.step();
        if boot % BOOTS_A_DAY == 0 || boot == boots {
            script.in_range.fill(true);
            script.run(3);
        }
        if boot.is_power_of_two() && boot >= BOOTS_A_DAY || boot == boots {
            report_start(&mut script, boot);
        }
    }
}

fn report_start(script: &mut Script, boots: u32) {
    script.run(10);
    assert_eq!(script.history(0, ALL).iter().flatten().count(), 8 * boots as usize);
    let (team, boot) = (Arc::new(script.team.clone()), BootId::from_u64(0));
    let (config, disk) = (
        Config {
            team,
            revision: 0,
            keys: TeamKey([7; 32]).into(),
            me: NodeId(0),
            boot,
            clock: None,
            fingerprint: Default::default(),
        },
        script.disks[0].snapshot(),
    );
    let open = || Node::open(config.clone(), Arc::new(disk.clone()), script.now).unwrap();
    let mut node = None;
    let heap = allocation_counter::measure(|| node = Some(open()));
    let (runs, time) = (node.unwrap().run_count(), quickest(|| _ = open()));
    let [kept, most] = [heap.bytes_current as u64, heap.bytes_max].map(|bytes| bytes as f64 / 1e6);
    println!(
        "{boots:5} boots: {runs} runs, a start takes {time:.1?} and {kept:.1} MB, and {most:.1} MB on the way"
    );
}

fn replay(boots: u32) -> Duration {
    let mut script = after_boots(boots);
    quickest(|| _ = script.history(0, ALL)) / boots
}

fn save_cursor(boots: u32) -> Duration {
    let mut script = after_boots(boots);
    let (_, token) = script.subscribe(0, ALL, Start::Now);
    quickest(|| _ = script.nodes[0].set_cursor(script.now, "reader", Some(&token)).unwrap()) / boots
}

fn wait(kind: TypeId, records: usize, calls: usize) -> Duration {
    let (mut script, receipt) = with_waits(kind, records, calls);
    quickest(|| {
        let call = script.nodes[0].wait_replicated(script.now, receipt.clone()).unwrap();
        script.nodes[0].cancel_wait(call);
    })
}

/// Calls that have piled up on one task are all answered in one step of the node.
fn answer(calls: u32) -> Duration {
    let mut script = Script::new(2, None);
    script.run(2);
    let pile_up = |_| {
        for _ in 0..calls {
            script.nodes[0].claim(script.now, Request::Release("task".into())).unwrap();
        }
        let start = Instant::now();
        while script.notices[0].len() < calls as usize {
            script.step();
        }
        script.notices[0].clear();
        start.elapsed() / calls
    };
    (0..3).map(pile_up).min().unwrap()
}
