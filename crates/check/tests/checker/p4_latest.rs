use rille_check::{LatestFigures, NodeChange, Observation, Promise, Record, RecordId, Setup};
use rille_types::{BootId, Time};

use crate::story::*;

#[test]
fn objects_to_an_older_value_after_a_newer_one() {
    let mut story = Story::unsettled();
    let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&new, &[B]);
    story.at(3.0).restart(B, None);
    story.deliver(&old, &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn objects_to_an_older_write_whatever_its_version_says() {
    let mut story = Story::unsettled();
    let old = Record { version: 900, ..story.at(1.0).call(A, TILE) };
    story.restart(A, None);
    let new = story.at(3.0).write_version(A, 5);
    story.deliver(&new, &[B]);
    story.deliver(&old, &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn objects_to_a_write_that_loses_to_a_value_that_its_writer_had_seen() {
    for seen in [true, false] {
        let mut story = Story::unsettled();
        let theirs = story.write_version(B, 900);
        story.deliver(&theirs, if seen { &[A] } else { &[C] });
        story.at(1.0).write_version(A, 900);
        if seen {
            story.breaks(Promise::P4, "does not beat b's version 900");
        } else {
            story.keeps_all();
        }
    }
}

#[test]
fn objects_to_reads_that_go_back() {
    let read = |each_origin, answer: &[usize]| {
        let mut story = Story::unsettled();
        let values = [story.write(C, TILE), story.write(A, TILE), story.write(A, TILE)];
        story.deliver(&values[2], &[B]);
        let answer: Vec<_> = answer.iter().map(|&index| &values[index]).collect();
        story.at(1.0).read(B, TILE, each_origin, &answer);
        story
    };
    read(true, &[0, 2]).keeps_all();
    read(false, &[2]).keeps_all();
    for (each_origin, answer) in [(true, &[1][..]), (true, &[0]), (false, &[0]), (false, &[])] {
        read(each_origin, answer).breaks(Promise::P4, "read an older value of a's tile");
    }
}

#[test]
fn objects_to_a_team_that_does_not_converge() {
    let mut story = Story::new();
    let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&old, &[C]);
    story.deliver(&new, &[A, B]);
    story.restart(A, None);
    assert!(!story.is_settled());
    assert_eq!(story.breaks(Promise::P4, "did not end with").violations[0].node, "c");
}

/// The same value under another identity.
fn copy(record: &Record, version: u64) -> Record {
    Record { id: RecordId { boot: BootId::from_u64(version), ..record.id }, version, ..record.clone() }
}

/// A's value with version 900 reaches B. After `faults`, each at its time, A writes one with version 5.
fn newer_value_with_a_lower_version(setup: Setup, faults: &[(f64, NodeChange)]) -> (Story, [Record; 2]) {
    let mut story = Story::with(setup);
    let old = story.at(10.0).write_version(A, 900);
    story.deliver(&old, &[B]);
    for &(at, fault) in faults {
        story.at(at).restart(A, Some(fault));
    }
    story.observe(Observation::FloorsLost(A));
    let new = story.at(90.0).write_version(A, 5);
    story.deliver(&new, &[C]);
    (story, [old, new])
}

#[test]
fn the_newer_value_must_win_within_the_conditions_and_is_only_counted_outside() {
    let second = |seconds: u64| Time(seconds * 1_000_000);
    let (wipe, silent, known) = (NodeChange::Wipe, NodeChange::Rollback, NodeChange::Restore);
    let cases: [(&[_], bool, bool); 12] = [
        (&[(20.0, wipe)], false, true),
        (&[(20.0, NodeChange::NewLog)], false, true),
        (&[(20.0, known(second(8)))], false, true),
        (&[(20.0, silent(second(8)))], true, true),
        (&[(20.0, wipe), (40.0, known(second(30))), (60.0, NodeChange::Damage)], false, true),
        (&[(20.0, NodeChange::Damage), (40.0, wipe)], false, true),
        (&[(20.0, silent(second(8))), (40.0, wipe)], true, true),
        // A silent restore with wrong clocks, from before the team met, or as the second fault.
        (&[(20.0, silent(second(8)))], false, false),
        (&[(20.0, silent(second(1)))], true, false),
        (&[(20.0, wipe), (40.0, silent(second(30)))], true, false),
        // A fault that follows too soon.
        (&[(20.0, wipe), (23.0, wipe)], true, false),
        // A backup from just after a fault.
        (&[(20.0, wipe), (40.0, known(second(22)))], true, false),
    ];
    for (faults, clocks_are_right, is_promised) in cases {
        let (mut story, [old, _]) =
            newer_value_with_a_lower_version(Setup { clocks_are_right, ..setup() }, faults);
        story.deliver(&old, &[A, C]);
        assert_eq!(story.at(200.0).is_settled(), !is_promised, "{faults:?}");
        let report = story.finish();
        let count = u64::from(!is_promised);
        assert_eq!(report.latest, LatestFigures { outside_conditions: count, ended_on_older: count });
        let has = |words| report.violations.iter().any(|violation| violation.evidence.contains(words));
        assert_eq!(
            [has("after it had seen a newer value"), has("in the end")],
            [is_promised; 2],
            "{faults:?}"
        );
    }
}

#[test]
fn a_version_may_fall_only_for_a_later_disks_value_after_an_expired_one_outside_the_conditions() {
    // When A loses its disk, when it writes, and whether that may come with the lower version.
    let cases: [(&[f64], f64, bool); 5] = [
        (&[20.0, 23.0], 90.0, true),
        (&[10.1, 10.2], 10.3, false),
        (&[20.0], 90.0, false),
        (&[5.0, 6.0], 90.0, false),
        (&[], 90.0, false),
    ];
    for (faults, at, is_allowed) in cases {
        let mut story = Story::new();
        let write = |story: &mut Story, at, version| {
            let record = Record { version, ..story.at(at).call(A, POSE) };
            story.save(&record);
            story.deliver(&record, &[B]);
        };
        faults.iter().filter(|at| **at < 10.0).for_each(|at| story.at(*at).wipe(A));
        write(&mut story, 10.0, 900);
        faults.iter().filter(|at| **at > 10.0).for_each(|at| story.at(*at).wipe(A));
        story.observe(Observation::FloorsLost(A));
        write(&mut story, at, 5);
        let has_objected =
            story.finish().violations.iter().any(|it| it.evidence.contains("seen a newer value"));
        assert_eq!(has_objected, !is_allowed, "{faults:?}");
    }
}

#[test]
fn a_copy_with_a_higher_version_puts_the_newer_value_on_top() {
    for receivers in [&[A, B, C][..], &[A, C]] {
        let (mut story, [_, new]) = newer_value_with_a_lower_version(setup(), &[(20.0, NodeChange::Wipe)]);
        story.deliver(&copy(&new, 901), receivers);
        if receivers.contains(&B) {
            story.keeps_all();
        } else {
            assert_eq!(story.breaks(Promise::P4, "did not end with").violations[0].node, "b");
        }
    }
}

#[test]
fn outside_the_conditions_the_team_must_still_agree() {
    let faults = [(20.0, NodeChange::Wipe), (21.0, NodeChange::Wipe)];
    let (mut story, [old, _]) = newer_value_with_a_lower_version(setup(), &faults);
    story.deliver(&old, &[A]);
    assert_eq!(story.finish().violations[0].node, "c");
}

#[test]
fn objects_to_a_copy_that_beats_the_reply_to_it() {
    let mut story = Story::new();
    story.at(1.0).wipe(A);
    let value = story.at(3.0).write_version(A, 5);
    story.deliver(&value, &[B]);
    let reply = story.at(4.0).write_version(B, 6);
    story.deliver(&reply, &[A, B, C]);
    story.deliver(&copy(&value, 901), &[A, B, C]);
    assert!(!story.is_settled());
    story.breaks(Promise::P4, "whose writer had made or seen it");
}

#[test]
fn objects_to_lifting_a_stale_value_above_a_newer_one() {
    let mut story = Story::unsettled();
    let [stale, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&new, &[B]);
    story.at(3.0).wipe(A);
    story.deliver(&copy(&stale, 901), &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn a_slow_subscriber_may_get_a_copy_only_if_that_is_below_every_later_write() {
    for version in [901, 961] {
        let mut story = Story::unsettled();
        story.at(1.0).wipe(A);
        let first = story.at(3.0).write_version(A, 5);
        story.at(5.0).write_version(A, 960);
        story.deliver(&copy(&first, version), &[A]);
        assert_eq!(story.checker.violation_count(), u64::from(version > 960));
    }
}

#[test]
fn only_a_lost_disk_explains_a_higher_version() {
    for rise in [0, 1] {
        let mut story = Story::unsettled();
        let value = story.write_version(A, 77);
        story.deliver(&copy(&value, 77 + rise), &[B]);
        assert_eq!(story.checker.violation_count(), rise);
    }
    let mut story = Story::unsettled();
    story.write_version(A, rille_types::version_at(1, 0));
    story.breaks(Promise::P4, "no disk has had a fault");
}

#[test]
fn a_client_without_floors_may_go_back_only_with_its_disk() {
    for (loses_floors, loses_disk) in [(true, true), (true, false), (false, true)] {
        let mut story = Story::unsettled();
        let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
        story.deliver(&new, &[B]);
        story.at(3.0).restart(B, loses_disk.then_some(NodeChange::Restore(Time(1))));
        if loses_floors {
            story.observe(Observation::FloorsLost(B));
        }
        story.at(4.0).read(B, TILE, false, &[&old]);
        assert_eq!(story.checker.violation_count(), u64::from(!(loses_floors && loses_disk)));
    }
}

#[test]
fn a_write_without_a_receipt_keeps_its_place_when_its_copy_comes_first() {
    let mut story = Story::unsettled();
    story.at(1.0).wipe(A);
    let cut_off = story.at(3.0).call(A, TILE);
    story.at(4.0).restart(A, None);
    story.deliver(&copy(&cut_off, 900), &[B]);
    story.deliver(&cut_off, &[C]);
    let later = story.at(6.0).write_version(A, 901);
    story.deliver(&later, &[B, C]);
    assert_eq!(story.checker.violation_count(), 0);
    story.deliver(&copy(&cut_off, 902), &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn a_restored_node_must_regain_a_value_that_its_subscriber_has_had() {
    for is_regained in [true, false] {
        let mut story = Story::new();
        let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
        story.deliver(&new, &[A, B, C]);
        story.at(3.0).restart(B, Some(NodeChange::Restore(Time(1_500_000))));
        story.observe(Observation::FloorsLost(B));
        story.at(4.0).deliver(&old, &[B]);
        story.observe(Observation::Holds {
            node: B,
            conflicts: Vec::new(),
            records: vec![if is_regained { new } else { old }],
        });
        assert_eq!(story.checker.holdings_agree(), is_regained);
        if is_regained {
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "does not hold");
        }
    }
}

#[test]
fn a_write_need_not_beat_an_expired_value_that_its_writer_has_forgotten() {
    for (at, is_forgotten, violations) in [(5.0, true, 0), (1.0, true, 1), (5.0, false, 1)] {
        let mut story = Story::unsettled();
        let theirs = Record { version: 900, ..story.call(B, POSE) };
        story.save(&theirs);
        story.deliver(&theirs, &[A]);
        if is_forgotten {
            story.observe(Observation::FloorsLost(A));
        }
        story.at(at).write(A, POSE);
        assert_eq!(story.checker.violation_count(), violations);
    }
}

#[test]
fn with_right_clocks_the_last_write_wins_or_is_reported() {
    for case in 0..8 {
        let [clocks_are_right, is_reported, is_read] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut story = Story::with(Setup { clocks_are_right, ..setup() });
        let (earlier, later) = (story.at(1.0).write_version(A, 900), story.at(2.0).write_version(B, 500));
        [&later, &earlier].into_iter().for_each(|record| story.deliver(record, &[A, B, C]));
        let (conflict, key) = (is_reported.then(|| later.clone()), earlier.key.clone());
        story.at(3.0).observe(match is_read {
            true => Observation::Read {
                node: C,
                called: Time(3_000_000),
                kind: TILE,
                key,
                each_origin: false,
                records: vec![earlier],
                conflict,
                in_step: false,
            },
            false => Observation::Holds {
                node: C,
                records: vec![earlier, later],
                conflicts: Vec::from_iter(conflict),
            },
        });
        match clocks_are_right && !is_reported {
            true => drop(story.breaks(Promise::P4, "did not report the later")),
            false => story.keeps_all(),
        }
    }
}

#[test]
fn no_restart_excuses_a_lead() {
    let cases = [(NodeChange::PowerOff, 9.0), (NodeChange::PowerOff, 6.5), (NodeChange::Stop, 9.0)];
    for (end, at) in cases {
        let mut story = Story::with(Setup { clocks_are_right: true, ..setup() });
        story.at(at).change(A, end);
        story.at(9.5).change(A, NodeChange::PowerOn);
        let earlier = Record { version: 900, ..story.at(10.5).call(A, POSE) };
        story.save(&earlier);
        let later = Record { version: 500, ..story.at(10.7).call(B, POSE) };
        story.save(&later);
        story.at(10.8).read(B, POSE, false, &[&earlier]);
        assert_eq!(story.checker.violation_count(), 1, "{end:?} at {at} s");
    }
}
