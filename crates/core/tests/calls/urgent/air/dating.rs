//! Living records outlast a power cut of their node, if a teammate's clock can date them.

use rille_core::{Notice, Start, Token};

use super::*;
use crate::team::{BUDGET, records};

#[test]
fn records_from_before_power_cuts_come_first_and_with_no_gap() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::All, 600);
        let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        team.group(&[]);
        // The later boots have never met the teammate.
        for payload in ["a", "b", "c"] {
            team.write(0, kind, "", payload.as_bytes());
            team.run(20);
            team.restart(0);
        }
        team.write(0, kind, "", b"d");
        team.run(1);
        team.write(0, kind, "", b"fresh");
        team.group(&[0, 1]);
        let mut given = Vec::new();
        for _ in 0..1500 {
            team.step();
            let events = team.drain(1, subscription).into_iter();
            given.extend(events.map(|event| event.record.map(|record| record.payload.to_vec())));
        }
        assert_eq!(given, records(["a", "b", "c", "d", "fresh"]), "{broadcast}");
        assert_eq!(team.history(0, kind), given);
    }
}

#[test]
fn no_record_is_delivered_that_has_expired_without_power() {
    for (policy, off, alive) in [Policy::All, Policy::Latest, Policy::None]
        .into_iter()
        .flat_map(|policy| [(policy, 25, 2), (policy, 45, 1), (policy, 60, 0)])
    {
        let (mut team, kind) = team(2, true, policy, 60);
        team.group(&[]);
        team.write(0, kind, "old", b"old");
        team.run(20);
        team.write(0, kind, "young", b"young");
        let expired = team.now + Duration::from_secs(60);
        team.now += Duration::from_secs(off);
        team.restart(0);
        assert_eq!(team.history(0, kind), []);
        team.group(&[0, 1]);
        team.run(2);
        let reader = usize::from(policy != Policy::None);
        assert_eq!(team.history(reader, kind).iter().flatten().count(), alive, "{policy:?} {off}");
        team.now = team.now.max(expired);
        (0..2).for_each(|node| assert_eq!(team.history(node, kind), [], "{policy:?} {off}"));
    }
}

#[test]
fn nothing_is_dated_across_a_time_when_no_clock_ran() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    team.group(&[]);
    team.write(0, kind, "", b"steep");
    (0..2).for_each(|node| team.restart(node));
    team.group(&[0, 1]);
    team.run(5);
    (0..2).for_each(|node| assert_eq!(team.history(node, kind), []));
}

/// Node 0 writes alone, 20 s apart, two records that live for a minute. After `history`, and once the first has expired, it meets `reader`.
fn assert_only_the_younger_is_dated(size: usize, reader: usize, history: impl Fn(&mut Script)) {
    for broadcast in [false, true] {
        let (mut team, kind) = team(size, broadcast, Policy::All, 60);
        // Its clock knows no teammate but node 1.
        team.group(&[0, 1]);
        (0..size).for_each(|node| team.restart(node));
        team.run(3);
        team.group(&[]);
        team.write(0, kind, "", b"old");
        team.run(20);
        team.write(0, kind, "", b"young");
        let written = team.now;
        history(&mut team);
        team.now = team.now.max(written + Duration::from_secs(40));
        team.group(&[0, reader]);
        team.run(5);
        team.now = written + Duration::from_secs(58);
        assert_eq!(team.history(reader, kind), [None, Some("young".into())], "{broadcast}");
        team.now = written + Duration::from_secs(60);
        (0..size).for_each(|node| assert_eq!(team.history(node, kind), [], "{broadcast}"));
    }
}

fn meet(team: &mut Script, nodes: [usize; 2]) {
    team.group(&nodes);
    team.run(5);
    team.group(&[]);
}

#[test]
fn a_teammate_whose_process_has_restarted_dates_records() {
    assert_only_the_younger_is_dated(2, 1, |team| {
        team.restart(0);
        for _ in 0..3 {
            team.restart_process(1);
            team.run(5);
        }
    });
}

#[test]
fn teammates_whose_uptimes_overlap_date_records() {
    // The last has met only the boot that the writer has.
    assert_only_the_younger_is_dated(3, 2, |team| {
        meet(team, [1, 2]);
        (0..2).for_each(|node| team.restart(node));
    });
}

#[test]
fn a_witness_that_has_lost_power_has_its_own_clock_dated_in_turn() {
    assert_only_the_younger_is_dated(3, 1, |team| {
        meet(team, [1, 2]);
        (0..2).for_each(|node| team.restart(node));
        team.restart_process(2);
        meet(team, [0, 1]);
        meet(team, [1, 2]);
        team.run(10);
        team.restart_process(1);
    });
}

#[test]
fn a_date_outlasts_its_witness() {
    assert_only_the_younger_is_dated(3, 2, |team| {
        team.restart(0);
        meet(team, [0, 1]);
        team.restart(1);
        team.restart_process(0);
    });
}

#[test]
fn a_record_that_is_written_alone_loses_only_the_time_without_power_before_it() {
    let (mut team, kind) = team(2, true, Policy::All, 200);
    team.group(&[]);
    team.run(300);
    team.write(0, kind, "", b"before");
    team.now += Duration::from_secs(30);
    team.restart(0);
    team.write(0, kind, "", b"steep");
    let written = team.now;
    team.restart(0);
    meet(&mut team, [0, 1]);
    team.now = written + Duration::from_secs(160);
    assert_eq!(team.history(1, kind), records(["before", "steep"]));
}

#[test]
fn a_better_witness_lengthens_the_life_of_a_loosely_dated_record() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(3, true, policy, 100);
        team.group(&[]);
        team.now += Duration::from_secs(50);
        [0, 2].into_iter().for_each(|node| team.restart(node));
        meet(&mut team, [0, 2]);
        team.write(0, kind, "slope", b"steep");
        let written = team.now;
        team.restart(0);
        [[0, 1], [0, 2], [0, 1]].into_iter().for_each(|nodes| meet(&mut team, nodes));
        team.now = written + Duration::from_secs(95);
        (0..3).for_each(|node| assert_eq!(team.history(node, kind), records(["steep"]), "{policy:?} {node}"));
    }
}

#[test]
fn a_loosely_dated_survivor_does_not_stop_the_relaying_of_a_better_copy() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(4, true, policy, 100);
        team.group(&[]);
        team.now += Duration::from_secs(50);
        [0, 2].into_iter().for_each(|node| team.restart(node));
        team.write(0, kind, "slope", b"steep");
        let written = team.now;
        meet(&mut team, [0, 2]);
        team.restart(0);
        [[0, 1], [1, 2], [2, 3]].into_iter().for_each(|nodes| meet(&mut team, nodes));
        team.now = written + Duration::from_secs(95);
        assert_eq!(team.history(3, kind), records(["steep"]), "{policy:?}");
    }
}

#[test]
fn a_witness_that_is_met_late_still_brings_the_records_and_none_is_saved_twice() {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    team.group(&[]);
    team.write(0, kind, "", b"before");
    (0..2).for_each(|node| team.restart(node));
    team.group(&[0, 1]);
    for (payload, nodes) in [("first", &[0, 1][..]), ("second", &[0, 1, 2])] {
        team.group(nodes);
        team.run(3);
        let receipt = team.write(0, kind, "", payload.as_bytes());
        team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(3);
    }
    (0..3).for_each(|node| assert_eq!(team.history(node, kind), records(["before", "first", "second"])));
    let mut saved = team.export(1, kind);
    saved.sort();
    assert_eq!(saved, records(["before", "first", "second"]));
}

#[test]
fn a_value_that_is_dated_late_replaces_no_later_one() {
    for policy in [Policy::Latest, Policy::None] {
        let (mut team, kind) = team(2, true, policy, 600);
        team.group(&[]);
        team.wall_ms = 1_000_000;
        team.write(0, kind, "mode", b"driving");
        team.write(0, kind, "light", b"on");
        team.wall_ms = 1;
        team.restart(0);
        team.write(0, kind, "mode", b"stuck");
        team.group(&[0, 1]);
        team.run(3);
        for node in 0..=usize::from(policy == Policy::Latest) {
            let values = ["mode", "light"].map(|key| team.get(node, kind, key));
            assert_eq!(values[..], records(["stuck", "on"]), "{policy:?} {node}");
        }
    }
}

#[test]
fn pruning_spares_the_records_that_may_yet_be_dated() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(1);
    team.group(&[]);
    team.write(0, kind, "", b"steep");
    team.restart(0);
    team.fill(0);
    team.run(12);
    team.prune(0);
    team.group(&[0, 1]);
    team.run(3);
    assert_eq!(team.history(1, kind), records(["steep"]));
}

#[test]
fn a_value_that_expires_early_does_not_give_way_to_the_one_that_it_has_beaten() {
    let (mut team, kind) = team(2, true, Policy::Latest, 40);
    team.group(&[]);
    team.now += Duration::from_secs(20);
    team.wall_ms = 1_000_000;
    team.write(1, kind, "road", b"open");
    // This boot meets nobody, so its value is dated as if the sleep had come after it.
    team.restart(0);
    team.wall_ms += 10_000;
    team.write(0, kind, "road", b"blocked");
    team.restart(0);
    team.group(&[0, 1]);
    team.run(3);
    (0..2).for_each(|node| assert_eq!(team.get(node, kind, "road"), Some("blocked".into())));
    for second in 0..45 {
        team.run(1);
        for node in 0..2 {
            assert_ne!(team.get(node, kind, "road"), Some("open".into()), "node {node} after {second} s");
        }
    }
}

#[test]
fn a_date_comes_through_relays_that_never_met_the_boot() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(4, broadcast, Policy::All, 600);
        team.group(&[0, 3]);
        (0..4).for_each(|node| team.restart(node));
        team.run(3);
        team.group(&[]);
        team.write(0, kind, "", b"steep");
        team.restart(0);
        team.restart_process(3);
        play(&mut team, 15_000, chain);
        assert_eq!(team.history(1, kind), [Some(b"steep".into())], "{broadcast}");
    }
}

#[test]
fn boots_that_never_reach_a_witnesss_disk_do_not_replace_one_that_has() {
    // A sighting is renewed after a minute.
    for (uptime, boots, seconds) in [(1, 1, 1), (61, 1, 1), (62, 1, 1), (10, 2, 3), (10, 5, 3)] {
        let (mut team, kind) = team(2, true, Policy::All, 600);
        // The clock before is too old to date anything.
        team.now += Duration::from_secs(700);
        team.restart(0);
        team.run(uptime);
        team.stuck_disks = vec![1];
        for _ in 0..boots {
            team.restart_process(1);
            team.run(seconds);
        }
        team.group(&[]);
        team.write(0, kind, "", b"steep");
        team.restart(0);
        team.restart_process(1);
        team.stuck_disks.clear();
        meet(&mut team, [0, 1]);
        assert_eq!(team.history(1, kind), records(["steep"]), "{uptime} {boots}");
    }
}

#[test]
#[should_panic = "a witness dates only the boots that its disk knows"]
fn a_witness_that_has_lost_its_disk_and_kept_its_clock_dates_records() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    super::copies::confirm(&mut team, kind, "", b"steep");
    team.group(&[]);
    team.disks[1] = rille_log::SimDisk::new(9);
    team.restart_process(1);
    team.restart(0);
    team.group(&[0, 1]);
    team.run(30);
    assert_eq!(team.export(0, kind), records(["steep"]));
    assert_eq!(
        team.history(1, kind),
        records(["steep"]),
        "a witness dates only the boots that its disk knows"
    );
}

/// Why the writer's later records do not wait for those that it cannot date.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Earlier {
    /// Its wall clock has jumped, so it takes them for expired.
    SeemExpired,
    /// The holder has logged them, and cannot date them either.
    AreLogged,
    /// They do wait, and are not confirmed, until each teammate has answered.
    AreAwaited,
}

/// What happens besides, once the writer has left.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Aftermath {
    Nothing,
    Losses,
    /// The far node hears only the witness, which has heard the records called dead.
    Line,
    HolderRestarts,
    HolderLosesPower,
    /// Only the witness is left to pass them on, after a restart.
    HolderIsReplaced,
    /// It comes back after a restart, and leaves as early again.
    WriterDiesAgain,
}

#[test]
fn a_replicated_record_is_relayed_though_its_writer_dies_while_it_sends_the_stream_again() {
    use Aftermath::*;
    let aftermaths =
        [Nothing, Losses, Line, HolderRestarts, HolderLosesPower, HolderIsReplaced, WriterDiesAgain];
    let cases = (aftermaths.map(|then| (Earlier::SeemExpired, then)).into_iter()).chain([
        (Earlier::AreLogged, Nothing),
        (Earlier::AreLogged, Line),
        (Earlier::AreAwaited, Nothing),
    ]);
    let mut lost = Vec::new();
    for (broadcast, (earlier, aftermath)) in cases.flat_map(|case| [(true, case), (false, case)]) {
        for steps in [0, 50, 80, 300] {
            let (mut team, kind) = team(4, broadcast, Policy::All, 600);
            team.group(if earlier == Earlier::AreLogged { &[0, 1] } else { &[] });
            let mut written = Vec::from_iter((0..40).map(|number| noise(number, 200)));
            written.iter().for_each(|payload| drop(team.write(0, kind, "", payload)));
            team.run(2);
            team.wall_ms += if earlier == Earlier::SeemExpired { 700_000 } else { 0 };
            [0, 1, 3].into_iter().for_each(|node| team.restart(node));
            let (subscription, _) = team.subscribe(3, kind, Start::Token(Token::default()));
            team.group(&[0, 1]);
            team.run(3);
            let replicated = [b"first".to_vec(), noise(40, 2000), b"last".to_vec()];
            for payload in &replicated {
                let receipt = team.write(0, kind, "", payload);
                team.nodes[0].wait_replicated(team.now, receipt).unwrap();
            }
            team.run(3);
            let confirmed = team.answers(0).into_iter().filter(|it| matches!(it, Notice::Replicated(_)));
            assert_eq!(confirmed.count(), if earlier == Earlier::AreAwaited { 0 } else { 3 }, "{earlier:?}");
            team.group(&[0, 1, 2]);
            (0..steps).for_each(|_| team.step());
            team.group(&[1, 2]);
            match aftermath {
                Nothing | Losses => {}
                Line => team.cut = vec![(1, 3), (3, 1)],
                HolderRestarts | HolderLosesPower => {
                    team.run(2);
                    if aftermath == HolderRestarts { team.restart_process(1) } else { team.restart(1) }
                }
                HolderIsReplaced => {
                    team.run(15);
                    team.restart_process(2);
                }
                WriterDiesAgain => {
                    team.restart_process(0);
                    team.group(&[0, 1, 2]);
                    (0..steps).for_each(|_| team.step());
                }
            }
            team.group(if aftermath == HolderIsReplaced { &[2, 3] } else { &[1, 2, 3] });
            team.run_lossy(25_000, if aftermath == Losses { 30 } else { 0 }, steps);
            let given = team.drain(3, subscription).into_iter().filter_map(|event| event.record);
            let given = Vec::from_iter(given.map(|record| record.payload.to_vec()));
            if !given.ends_with(&replicated) {
                lost.push((broadcast, earlier, aftermath, steps));
                continue;
            }
            // The writer returns, and the stream goes on.
            team.cut.clear();
            team.group(&[0, 1, 2, 3]);
            team.write(0, kind, "", b"next");
            team.run(12);
            written.extend(replicated.into_iter().chain([b"next".to_vec()]));
            let written = Vec::from_iter(written.into_iter().map(Some));
            for node in 1..4 {
                assert!(
                    team.history(node, kind) == written,
                    "{broadcast} {earlier:?} {aftermath:?} {steps} {node}"
                );
            }
        }
    }
    assert!(lost.is_empty(), "{lost:?}");
}
