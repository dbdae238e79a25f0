//! However many records a meeting dates, they are published in bounded steps.

use rille_core::{Keys, Notice};

use super::*;

/// As in the simulator.
const MOST_UNITS: u64 = 30_000;

fn write_numbers(team: &mut Script, kind: TypeId, numbers: std::ops::Range<usize>) {
    let keys: Vec<_> = numbers.map(|number| format!("{number:06}")).collect();
    for batch in keys.chunks(100) {
        let records: Vec<_> = batch.iter().map(|key| (key.as_str(), key.as_bytes())).collect();
        team.write_all(0, kind, &records).unwrap();
        play(team, 200, |_, _, _| false);
    }
}

/// Node 0 has written 40,000 records out of range, has lost power, and has written 5,000 more.
fn after_a_power_cut(policy: Policy) -> (Script, TypeId) {
    let (mut team, kind) = team(3, true, policy, 3600);
    change(&mut team, |file| {
        let limits = rille_types::UrgentLimits::new(Duration::from_secs(3600), None, Some(1e6), &file.radio);
        file.types[kind.index()].limits = Some(limits);
    });
    team.group(&[]);
    team.run(10);
    write_numbers(&mut team, kind, 0..40_000);
    team.restart(0);
    write_numbers(&mut team, kind, 40_000..45_000);
    team.run(2);
    (team, kind)
}

fn bounded_step(team: &mut Script) {
    let ((), units) = rille_log::work::measure(|| team.step());
    assert!(units < MOST_UNITS, "a step has taken {units} units");
}

#[test]
fn a_long_stream_keeps_its_order_and_its_waits_while_it_is_written_further() {
    let (mut team, kind) = after_a_power_cut(Policy::All);
    team.group(&[0, 1]);
    let mut waits = Vec::new();
    for number in 45_000..45_100 {
        let call = team.call_write(0, kind, &[("", format!("{number:06}").as_bytes())]).unwrap();
        (0..10).for_each(|_| bounded_step(&mut team));
        let (mut receipts, units) = rille_log::work::measure(|| team.receipts(0, call));
        assert!(units < MOST_UNITS);
        waits.push(Notice::Replicated(team.nodes[0].wait_replicated(team.now, receipts.remove(0)).unwrap()));
    }
    team.run(150);
    let expected = (0..45_100).map(|number| Some(format!("{number:06}").into_bytes()));
    assert!(team.history(1, kind).into_iter().eq(expected));
    assert_eq!(team.answers(0), waits);
}

#[test]
fn neither_node_is_in_step_before_it_has_the_last_value() {
    let (mut team, kind) = after_a_power_cut(Policy::Latest);
    team.restart_process(1);
    team.group(&[0, 1, 2]);
    team.cut = vec![(1, 2), (2, 1)];
    let (mut in_step, deadline) = ([false; 2], team.now + Duration::from_secs(300));
    while in_step != [true; 2] {
        assert!(team.now < deadline, "{in_step:?}");
        bounded_step(&mut team);
        for (node, key) in [(0, "039999"), (1, "000000"), (1, "039999")] {
            let values = team.read_each(node, kind, Keys::One(key.into()));
            assert!(!values.in_step || values.records.len() == 1, "node {node} lacks {key}");
            in_step[node] = values.in_step;
        }
    }
}
