//! Calls stay right as keys, waits and tasks pile up. `benches/aging.rs` times them.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_core::{Keys, Notice, Start};
use rille_log::SimDisk;

use crate::piles::*;
use crate::team::*;

#[test]
fn a_replay_and_its_cursor_after_many_boots() {
    let mut script = after_boots(1000);
    let (_, token) = script.subscribe(0, ALL, Start::Now);
    assert_eq!(script.history(0, ALL).len(), 1000);
    script.nodes[0].set_cursor(script.now, "reader", Some(&token)).unwrap();
    assert_eq!(script.events(0, ALL, Start::Cursor("reader".into())), []);
}

#[test]
fn a_local_value_that_pruning_has_passed_is_freed_once_it_is_superseded() {
    for keys in [10, 10_000] {
        let mut script = full_with_local_keys(keys);
        script.run(5);
        script.in_range.fill(true);
        script.run(20);
        script.write(0, NONE, "000000", b"newer");
        script.prune(0);
        assert_eq!(script.history(0, NONE)[..2], [None, Some(b"value".to_vec())]);
    }
}

#[test]
fn each_of_many_waits_is_answered_unless_it_is_cancelled() {
    for (kind, calls) in [(ALL, 10), (SIGHTING, 1), (ALARM, 1)] {
        let (mut script, receipt) = with_waits(kind, 2000, calls);
        let cancelled = script.nodes[0].wait_replicated(script.now, receipt).unwrap();
        script.nodes[0].cancel_wait(cancelled);
        assert!(script.nodes[0].poll_notice().is_none());
        script.in_range.fill(true);
        script.run(20);
        let answers = script.notices[0].iter().filter(|notice| matches!(notice, Notice::Replicated(_)));
        assert_eq!(answers.count(), 2000 * calls);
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
