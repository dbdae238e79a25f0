//! Time-sensitive records are sent small, and arrive as they were written.

use std::time::Duration;

use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64;
use rille_core::{Notice, Start};
use rille_types::{Policy, TypeId};

use crate::team::Script;

const EXPIRY: Duration = Duration::from_secs(2);

/// 720 bytes, of which 300 are the same noise each time, 16 are new, and the rest are zero.
fn odometry(random: &mut Pcg64) -> Vec<u8> {
    let mut payload = vec![0; 720];
    Pcg64::seed_from_u64(0).fill_bytes(&mut payload[100..400]);
    random.fill_bytes(&mut payload[16..32]);
    payload
}

fn team(size: usize, policy: Policy) -> (Script, TypeId, Pcg64) {
    let mut script = Script::new(size, None);
    let kind = script.add_urgent_type(policy, EXPIRY);
    script.team.types[kind.index()].compress = true;
    (0..size).for_each(|node| script.restart(node));
    script.run(2);
    (script, kind, Pcg64::seed_from_u64(1))
}

/// Node 0 writes at 5 Hz. Each payload must reach all others before the next. Returns the mean size of a copy.
fn write_and_check(
    script: &mut Script,
    kind: TypeId,
    count: u64,
    mut payload: impl FnMut() -> Vec<u8>,
) -> u64 {
    let before = script.nodes[0].counters();
    for _ in 0..count {
        let payload = payload();
        script.write(0, kind, "k", &payload);
        (0..100).for_each(|_| script.step());
        for node in 1..script.nodes.len() {
            assert_eq!(script.get(node, kind, "k").as_ref(), Some(&payload), "node {node}");
        }
    }
    let after = script.nodes[0].counters();
    (after.sent.urgent - before.sent.urgent) / (count + after.urgent_repeats - before.urgent_repeats)
}

#[test]
fn records_with_a_fixed_layout_are_sent_as_what_has_changed() {
    let (mut script, kind, mut random) = team(3, Policy::Latest);
    assert!(write_and_check(&mut script, kind, 100, || odometry(&mut random)) < 60);
}

#[test]
fn text_is_deflated() {
    let (mut script, kind, mut random) = team(2, Policy::Latest);
    let text = || {
        let wheel = |wheel| format!(r#"{{"wheel": {wheel}, "speed": {}}}"#, random.random_range(0..2000));
        (0..40).map(wheel).collect::<String>().into_bytes()
    };
    let mean = write_and_check(&mut script, kind, 20, text);
    assert!(mean < 300, "{mean}");
}

#[test]
fn noise_takes_no_more_than_without_coding() {
    for size in [56, 724] {
        let [coded, plain] = [true, false].map(|compress| {
            let (mut script, kind, mut random) = team(3, Policy::Latest);
            script.team.types[kind.index()].compress = compress;
            script.restart(0);
            script.run(2);
            write_and_check(&mut script, kind, 300, || (0..size).map(|_| random.random()).collect())
        });
        assert!(coded <= plain, "{coded} against {plain}");
    }
}

#[test]
fn a_node_that_has_just_woken_gets_every_record_and_soon_the_base() {
    let (mut script, kind, mut random) = team(3, Policy::Latest);
    write_and_check(&mut script, kind, 20, || odometry(&mut random));
    script.restart(2);
    script.run(1);
    write_and_check(&mut script, kind, 10, || odometry(&mut random));
    assert!(write_and_check(&mut script, kind, 10, || odometry(&mut random)) < 60);
}

#[test]
fn a_stream_of_deltas_arrives_whole_over_a_lossy_link_and_is_replicated() {
    let (mut script, kind, mut random) = team(3, Policy::All);
    let (subscription, _) = script.subscribe(2, kind, Start::Now);
    let (mut written, mut delivered, mut last) = (Vec::new(), Vec::new(), None);
    for step in 0..10_000 {
        script.in_range[2] = random.random_bool(0.7);
        if step % 50 == 0 && step < 9500 {
            written.push(odometry(&mut random));
            last = Some(script.write(0, kind, "k", written.last().unwrap()));
        }
        script.step();
        let events = script.drain(2, subscription);
        delivered.extend(events.into_iter().map(|event| event.record.unwrap().payload.to_vec()));
    }
    assert_eq!(delivered, written);
    let counters = script.nodes[0].counters();
    assert!(counters.sent.urgent < 60 * (written.len() as u64 + counters.urgent_repeats), "{counters:?}");

    script.in_range = vec![true, false, true];
    let call = script.nodes[0].wait_replicated(script.now, last.unwrap()).unwrap();
    script.run(1);
    assert!(script.notices[0].contains(&Notice::Replicated(call)));
    assert_eq!(script.export(2, kind).pop().unwrap(), written.pop());
}

#[test]
fn another_thread_can_code_a_record_while_its_commit_runs() {
    let (mut script, kind, _) = team(2, Policy::Latest);
    let payload = br#"{"state": "driving", "heading": 0.25}, "#.repeat(50);
    let sent = script.nodes[0].counters().sent.urgent;
    script.call_write(0, kind, &[("k", &payload)]).unwrap();
    let commit = script.nodes[0].poll_commit(script.now, script.wall_ms).unwrap();
    let coders = script.nodes[0].coders();
    assert!(coders.bytes() > payload.len());
    std::thread::spawn(move || coders.run()).join().unwrap();
    assert_eq!(script.nodes[0].coders().bytes(), 0);
    script.nodes[0].handle_commit(script.now, commit.run()).unwrap();
    (0..100).for_each(|_| script.step());
    assert_eq!(script.get(1, kind, "k"), Some(payload));
    assert!(script.nodes[0].counters().sent.urgent - sent < 500);
}
