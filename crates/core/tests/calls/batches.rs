//! A crash leaves a batch whole or absent (P1), however many commits it takes.

use std::time::Duration;

use rille_core::{Notice, Write};
use rille_types::{Policy, TypeId};

use crate::team::{ALL, LATEST, NONE, Script, records};

/// A team whose commits are kept small, because its first node is writing poses.
fn with_poses() -> (Script, TypeId) {
    let mut script = Script::new(2, None);
    let pose = script.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    script.run(1);
    script.write(0, pose, "", b"first");
    script.write(0, pose, "", b"second");
    (script, pose)
}

/// Calls for a batch of 6,000-byte records, whose types take turns.
fn call_batch(script: &mut Script, kinds: &[TypeId], count: usize) {
    let write = |number: usize| Write {
        kind: kinds[number % kinds.len()],
        key: number.to_string(),
        payload: vec![number as u8; 6000].into(),
        after: 0,
    };
    script.nodes[0].write(script.now, 1, (0..count).map(write).collect()).unwrap();
}

#[test]
fn batches_that_share_a_commit_are_each_whole_or_absent() {
    let mut outcomes = Vec::new();
    for commits in 0..3 {
        let (mut script, _) = with_poses();
        [ALL, LATEST, NONE].into_iter().for_each(|kind| call_batch(&mut script, &[kind], 100));
        (0..commits).for_each(|_| script.step());
        script.restart(0);
        outcomes.push([ALL, LATEST, NONE].map(|kind| script.history(0, kind).len()));
    }
    assert_eq!(outcomes, [[0, 0, 0], [100, 0, 0], [100, 100, 100]]);
}

#[test]
fn a_batch_keeps_to_short_commits_although_they_are_slower_than_the_poses() {
    let (mut script, _) = with_poses();
    call_batch(&mut script, &[ALL], 600);
    for _ in 0..3 {
        script.step();
        assert_eq!(script.history(0, ALL), []);
        script.now += Duration::from_secs(3);
    }
    script.step();
    assert_eq!(script.history(0, ALL).len(), 600);
}

#[test]
fn a_batch_of_several_commits_is_seen_nowhere_before_its_last() {
    for commits in 1..=4 {
        let (mut script, _) = with_poses();
        script.write(0, ALL, "", b"before");
        call_batch(&mut script, &[ALL, LATEST, NONE], 600);
        (0..commits).for_each(|_| script.step());
        let each = if commits == 4 { 200 } else { 0 };
        assert_eq!(script.history(0, LATEST).len(), each);
        assert_eq!(script.export(0, NONE).len(), each);
        // The second crash comes before anything has been committed.
        script.restart(0);
        script.restart(0);
        script.write(0, ALL, "", b"after");
        script.run(10);
        assert_eq!(script.history(0, NONE).len(), each);
        for node in 0..2 {
            let all = script.history(node, ALL);
            assert!(all.len() == each + 2 && all.iter().all(Option::is_some), "{commits}: {}", all.len());
            assert_eq!(script.history(node, LATEST).len(), each);
        }
    }
}

#[test]
fn poses_pass_a_batch_and_outlive_it() {
    let (mut script, pose) = with_poses();
    call_batch(&mut script, &[ALL], 2000);
    for _ in 0..5 {
        let call = script.call_write(0, pose, &[("", b"passing")]).unwrap();
        script.step();
        let is_saved = |notice: &Notice| matches!(notice, Notice::Saved(saved, _) if *saved == call);
        assert!(script.notices[0].iter().any(is_saved));
    }
    script.restart(0);
    assert_eq!(script.export(0, pose).len(), 7);
    assert_eq!(script.export(0, ALL), []);
}

/// Has a crash cut off a large batch that begins with a time-sensitive record.
fn cut_off(script: &mut Script, kind: TypeId) {
    let tile = vec![1; 1 << 20];
    let write =
        |kind, payload: &[u8]| Write { kind, key: "".into(), payload: payload.to_vec().into(), after: 0 };
    let batch = [write(kind, b"stop")].into_iter().chain((0..10).map(|_| write(NONE, &tile)));
    script.nodes[0].write(script.now, 1, batch.collect()).unwrap();
    script.step();
    script.restart_process(0);
    assert_eq!(script.history(0, NONE), []);
}

#[test]
fn a_batch_that_is_cut_off_hides_no_living_value() {
    for writer in [0, 1] {
        let mut script = Script::new(2, None);
        let order = script.add_urgent_type(Policy::Latest, Duration::from_secs(600));
        script.run(1);
        script.write(writer, order, "", b"go");
        script.run(1);
        cut_off(&mut script, order);
        script.run(3);
        assert_eq!(script.get(0, order, "").as_deref(), Some(&b"go"[..]), "{writer}");
    }
}

#[test]
fn a_batch_that_is_cut_off_leaves_no_gap_in_a_time_sensitive_stream() {
    let mut script = Script::new(2, None);
    let warning = script.add_urgent_type(Policy::All, Duration::from_secs(600));
    script.run(1);
    script.write(0, warning, "", b"before");
    cut_off(&mut script, warning);
    // This one is its boot's first write.
    cut_off(&mut script, warning);
    script.write(0, warning, "", b"after");
    script.run(3);
    assert_eq!(script.history(1, warning), records(["before", "after"]));
}
