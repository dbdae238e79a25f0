//! What a node does again and again takes no longer as boots, keys and waits pile up.
//!
//! A test of time compares the quickest of several tries, which a busy machine hardly changes.

use std::time::{Duration, Instant};

use rille_claims::{Outcome, Request};
use rille_core::{Keys, Notice, Start, Write};
use rille_log::SimDisk;
use rille_types::{Policy, TypeDef, TypeId, Urgency, UrgentLimits};

use crate::team::*;

const SIGHTING: TypeId = TypeId(3);
const ALARM: TypeId = TypeId(4);

fn quickest(mut work: impl FnMut()) -> Duration {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    (0..10).map(time).min().unwrap()
}

/// The time that node 0 takes over a tick, with the frame that it then sends.
fn tick(script: &mut Script) -> Duration {
    quickest(|| {
        script.now += Duration::from_millis(500);
        while script.nodes[0].poll_frame(script.now).is_some() {}
    })
}

#[track_caller]
fn assert_alike(small: Duration, large: Duration) {
    assert!(large < small * 8, "{small:?} has grown to {large:?}");
}

fn write_keys(script: &mut Script, kind: TypeId, count: usize) -> Vec<rille_core::Receipt> {
    let keys: Vec<_> = (0..count).map(|number| format!("{number:06}")).collect();
    let records: Vec<_> = keys.iter().map(|key| (&**key, &b"value"[..])).collect();
    script.write_all(0, kind, &records).unwrap()
}

/// Two nodes that are apart, with time-sensitive types that live for an hour.
fn with_lasting_types() -> Script {
    let mut script = Script::new(2, None);
    let limits = UrgentLimits::new(Duration::from_secs(3600), None, Some(1e6), &script.team.radio);
    for (name, policy) in [("sighting", Policy::Latest), ("alarm", Policy::All)] {
        let (name, urgency, limits) = (name.into(), Urgency::TimeSensitive, Some(limits));
        script.team.types.push(TypeDef { name, policy, urgency, priority: 0, limits, compress: false });
    }
    (0..2).for_each(|node| script.restart(node));
    script.in_range.fill(false);
    script
}

#[test]
fn a_tick_after_many_boots() {
    let [young, old] = [1, 300].map(|boots| {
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
        tick(&mut script)
    });
    assert_alike(young, old);
}

/// Without teammates to vouch for its chain, a token keeps a mark for each boot.
#[test]
fn a_replay_and_its_cursor_after_many_boots() {
    let [young, old] = [30, 1000].map(|boots| {
        let mut script = Script::new(2, None);
        script.in_range.fill(false);
        for _ in 0..boots {
            script.restart(0);
            script.write(0, ALL, "", b"record");
        }
        let (_, token) = script.subscribe(0, ALL, Start::Now);
        let replay = quickest(|| assert_eq!(script.history(0, ALL).len(), boots as usize));
        let save = quickest(|| _ = script.nodes[0].set_cursor(script.now, "reader", Some(&token)).unwrap());
        [replay / boots, save / boots]
    });
    assert_alike(young[0], old[0]);
    assert_alike(young[1], old[1]);
}

#[test]
fn a_tick_of_a_full_node_with_many_local_keys() {
    let [few, many] = [10, 10_000].map(|keys| {
        let mut script = Script::new(2, BUDGET);
        script.in_range.fill(false);
        write_keys(&mut script, NONE, keys);
        script.fill(0);
        script.run(2);
        let time = tick(&mut script);
        // A value that the search has passed is still freed once it is superseded.
        script.in_range.fill(true);
        script.run(20);
        script.write(0, NONE, "000000", b"newer");
        script.prune(0);
        assert_eq!(script.history(0, NONE)[..2], [None, Some(b"value".to_vec())]);
        time
    });
    assert_alike(few, many);
}

#[test]
fn a_wait_among_many() {
    for kind in [ALL, SIGHTING, ALARM] {
        let [few, many] = [20, 2000].map(|count| {
            let mut script = with_lasting_types();
            let receipts = write_keys(&mut script, kind, count);
            let (node, now) = (&mut script.nodes[0], script.now);
            let calls = if kind == ALL { 10 } else { 1 };
            for receipt in receipts.iter().cycle().take(count * calls) {
                node.wait_replicated(now, receipt.clone()).unwrap();
            }
            let time = quickest(|| {
                let call = node.wait_replicated(now, receipts[0].clone()).unwrap();
                node.cancel_wait(call);
            });
            assert!(node.poll_notice().is_none());
            script.in_range.fill(true);
            script.run(20);
            let answers = script.notices[0].iter().filter(|notice| matches!(notice, Notice::Replicated(_)));
            assert_eq!(answers.count(), count * calls);
            time
        });
        assert_alike(few, many);
    }
}

#[test]
fn a_scan_of_time_sensitive_values_comes_in_pages() {
    let mut script = with_lasting_types();
    let written: Vec<_> =
        write_keys(&mut script, SIGHTING, 2500).into_iter().map(|receipt| receipt.key).collect();
    let (mut keys, mut from) = (Vec::new(), Some(String::new()));
    while from.is_some() {
        let page = script.read(0, SIGHTING, Keys::Prefix { prefix: String::new(), from });
        assert!(page.records.len() <= 1000);
        keys.extend(page.records.into_iter().map(|record| record.key));
        from = page.next;
    }
    assert_eq!(keys, written);
}

#[test]
fn a_new_disk_claims_after_more_tasks_than_fit_in_a_record() {
    let mut script = Script::new(2, None);
    let claim_all = |script: &mut Script, node: usize, tasks: std::ops::Range<usize>| {
        for task in tasks.clone() {
            script.nodes[node].claim(script.now, Request::Claim(format!("{task:0255}"))).unwrap();
        }
        let is_grant = |notice: &Notice| matches!(notice, Notice::Claim(_, Outcome::Granted { .. }));
        let (mut granted, deadline) = (0, script.now + Duration::from_secs(300));
        while granted < tasks.len() {
            assert!(script.now < deadline, "{granted} of {tasks:?} are granted");
            script.step();
            granted += script.notices[node].drain(..).filter(is_grant).count();
        }
    };
    claim_all(&mut script, 0, 0..66_000);
    script.replace_disk(1, SimDisk::new(9));
    claim_all(&mut script, 1, 66_000..66_001);
    assert_eq!(script.nodes[1].tasks().len(), 66_001);
}

/// An application that gives up and asks again leaves each call behind.
#[test]
fn calls_that_have_piled_up_on_one_task_share_a_round_trip() {
    let mut script = Script::new(2, None);
    script.in_range.fill(false);
    for request in [Request::Claim("task".into()), Request::Complete("task".into())] {
        (0..500).for_each(|_| _ = script.nodes[0].claim(script.now, request.clone()).unwrap());
    }
    script.in_range.fill(true);
    script.run(3);
    let outcomes = script.notices[0].iter().filter_map(|notice| match notice {
        Notice::Claim(_, outcome) => Some(outcome),
        _ => None,
    });
    let outcomes: Vec<_> = outcomes.collect();
    assert_eq!(outcomes.len(), 1000);
    assert!(outcomes[..500].iter().all(|outcome| **outcome == Outcome::Granted { fence: 1 }));
    assert!(outcomes[500..].iter().all(|outcome| **outcome == Outcome::Done));
}

/// They are all answered in one step of the node.
#[test]
fn an_answer_among_many_piled_calls() {
    let [few, many] = [1000, 40_000].map(|calls| {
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
    });
    assert_alike(few, many);
}
