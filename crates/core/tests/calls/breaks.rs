//! What a subscriber is told when a disk fault breaks the order of an `all` stream.

use std::sync::Arc;
use std::time::Duration;

use rille_core::{Node, Order, Start, Token};
use rille_log::SimDisk;
use rille_types::{NodeId, Policy, TypeId};

use crate::team::*;

/// What node 1 gives after a token, which it moves. With `resumes`, each event comes from a new subscription.
fn read(team: &mut Script, kind: TypeId, token: &mut Token, resumes: bool) -> Vec<String> {
    read_on(team, 1, kind, token, resumes)
}

fn read_on(team: &mut Script, node: usize, kind: TypeId, token: &mut Token, resumes: bool) -> Vec<String> {
    let mut lines = Vec::new();
    loop {
        let (subscription, start) = team.subscribe(node, kind, Start::Token(token.clone()));
        *token = start;
        let mut events = team.drain(node, subscription);
        team.nodes[node].unsubscribe(subscription);
        events.truncate(if resumes { 1 } else { usize::MAX });
        if events.is_empty() {
            return lines;
        }
        for event in events {
            token.advance(&event);
            let text = event.record.map_or("gap".into(), |it| String::from_utf8(it.payload.into()).unwrap());
            lines.push(if event.order == Order::Next { text } else { format!("{text} {:?}", event.order) });
        }
    }
}

/// Node 0 writes two records that only node 2 gets. It has a disk fault, and writes two that node 1 gets.
fn across_a_fault(team: &mut Script, kind: TypeId, disk: Option<SimDisk>) {
    team.group(&[0, 2]);
    for payload in ["old 1", "old 2"] {
        let receipt = team.write(0, kind, "", payload.as_bytes());
        team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    }
    team.run(3);
    team.group(&[0, 1]);
    team.wall_ms += 10_000;
    let is_restored = disk.is_some();
    team.disks[0] = disk.unwrap_or_else(|| SimDisk::new(9));
    if is_restored {
        Node::mark_restored(&team.team, NodeId(0), Arc::new(team.disks[0].clone())).unwrap();
    }
    team.restart(0);
    team.run(3);
    for payload in ["new 1", "new 2"] {
        team.write(0, kind, "", payload.as_bytes());
    }
    team.run(5);
}

#[test]
fn a_new_disks_first_record_follows_a_break_and_the_old_ones_come_late() {
    for case in 0..16 {
        let [is_restored, has_shared, resumes, origin_stays] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        team.run(3);
        if has_shared {
            team.write(0, ALL, "", b"shared");
            team.run(3);
            assert_eq!(read(&mut team, ALL, &mut token, resumes), ["shared"]);
        }
        let backup = is_restored.then(|| team.disks[0].snapshot());
        across_a_fault(&mut team, ALL, backup);
        assert_eq!(read(&mut team, ALL, &mut token, resumes), ["new 1 AfterBreak", "new 2"], "case {case}");
        team.group(if origin_stays { &[0, 1, 2] } else { &[1, 2] });
        team.run(10);
        team.restart(1);
        assert_eq!(read(&mut team, ALL, &mut token, resumes), ["old 1 Late", "old 2 Late"], "case {case}");
        team.group(&[0, 1]);
        team.restart(0);
        team.write(0, ALL, "", b"new 3");
        team.run(5);
        assert_eq!(read(&mut team, ALL, &mut token, resumes), ["new 3"], "case {case}");
        let replay = read(&mut team, ALL, &mut Token::default(), resumes);
        // A boot that has not heard of the old one may have run before it, with an image put back between.
        let new = if origin_stays || has_shared {
            ["new 1 AfterBreak", "new 2"]
        } else {
            ["new 1 Unknown", "new 2 Unknown"]
        };
        let whole = ["old 1", "old 2", new[0], new[1], "new 3"];
        assert_eq!(replay[usize::from(has_shared)..], whole, "case {case}");
    }
}

#[test]
fn a_backups_records_are_late_to_a_token_that_has_read_the_disk_between() {
    let (mut team, mut token) = (Script::new(2, None), Token::default());
    team.run(3);
    team.group(&[]);
    team.write(1, ALL, "", b"old");
    let backup = team.disks[1].snapshot();
    team.replace_disk(1, SimDisk::new(9));
    team.write(1, ALL, "", b"between");
    assert_eq!(read(&mut team, ALL, &mut token, false), ["between AfterBreak"]);
    rille_log::void_witnesses(&backup).unwrap();
    team.replace_disk(1, backup);
    team.write(1, ALL, "", b"new");
    assert_eq!(read(&mut team, ALL, &mut token, true), ["old Late", "new AfterBreak"]);
}

#[test]
fn an_image_that_was_put_back_unnoticed_is_a_break_to_those_who_have_read_beyond_it() {
    let (mut team, mut token) = (Script::new(3, None), Token::default());
    team.write(0, ALL, "", b"shared");
    team.run(3);
    let image = team.disks[0].snapshot();
    team.write(0, ALL, "", b"old");
    team.run(3);
    assert_eq!(read(&mut team, ALL, &mut token, false), ["shared", "old"]);
    team.group(&[]);
    team.replace_disk(0, image);
    team.write(0, ALL, "", b"new 1");
    team.write(0, ALL, "", b"new 2");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!(read(&mut team, ALL, &mut token, true), ["new 1 AfterBreak", "new 2"]);
}

#[test]
fn a_time_sensitive_stream_has_a_gap_for_its_break_and_the_old_records_come_late() {
    for resumes in [false, true] {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
        team.run(3);
        across_a_fault(&mut team, kind, None);
        assert_eq!(read(&mut team, kind, &mut token, resumes), ["gap", "new 1", "new 2"]);
        team.group(&[0, 1, 2]);
        team.run(10);
        team.write(0, kind, "", b"new 3");
        team.run(1);
        let lines = read(&mut team, kind, &mut token, resumes);
        assert_eq!(lines, ["gap", "old 1 Late", "old 2 Late", "new 3"]);
    }
}

#[test]
fn a_lost_disks_time_sensitive_records_are_late_though_the_new_one_lags_and_its_record_has_no_date() {
    for (reader, is_formatted) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
        team.wall_ms += 3_600_000;
        team.run(3);
        team.group(&[0, 2]);
        team.write(0, kind, "", b"old");
        team.run(3);
        team.group(&[]);
        team.wall_ms -= 3_600_000;
        let disk = SimDisk::new(9);
        if is_formatted {
            Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
        }
        team.replace_disk(0, disk);
        team.write(0, kind, "", b"new");
        assert_eq!(read_on(&mut team, 0, kind, &mut token, false).last().unwrap(), "new");
        team.restart(0);
        team.group(&[reader, 2]);
        team.run(10);
        let lines = read_on(&mut team, reader, kind, &mut token, false);
        assert_eq!(lines, ["gap", "old Late"], "on node {reader}, formatted: {is_formatted}");
    }
}

#[test]
fn a_token_carries_what_it_knows_of_a_fault_to_a_node_that_has_not_heard_of_it() {
    // The faults before the record that node 1 has, and what it can say of that.
    for (faults, expected) in [(0, "old Late"), (1, "old Unknown")] {
        for is_urgent in [false, true] {
            let (mut team, mut token) = (Script::new(3, None), Token::default());
            let kind =
                if is_urgent { team.add_urgent_type(Policy::All, Duration::from_secs(600)) } else { ALL };
            team.run(3);
            (0..faults).for_each(|_| team.replace_disk(0, SimDisk::new(8)));
            team.run(3);
            team.write(0, kind, "", b"old");
            team.run(3);
            team.group(&[1, 2]);
            team.replace_disk(0, SimDisk::new(9));
            team.write(0, kind, "", b"new");
            read_on(&mut team, 0, kind, &mut token, false);
            assert_eq!(
                read(&mut team, kind, &mut token, false).last().unwrap(),
                expected,
                "urgent: {is_urgent}"
            );
        }
    }
}

#[test]
fn after_a_second_fault_new_records_are_never_called_late() {
    // Node 1 meets the third disk, or only a node that carries its records and has not heard of the second.
    for (carrier, expected) in
        [(1, ["third 1 AfterBreak", "third 2"]), (2, ["third 1 Unknown", "third 2 Unknown"])]
    {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        team.run(3);
        team.group(&[0, 1]);
        team.replace_disk(0, SimDisk::new(8));
        team.write(0, ALL, "", b"second");
        team.run(10);
        assert_eq!(read(&mut team, ALL, &mut token, false), ["second AfterBreak"]);
        team.group(&[]);
        team.replace_disk(0, SimDisk::new(9));
        team.write(0, ALL, "", b"third 1");
        team.write(0, ALL, "", b"third 2");
        team.group(&[0, carrier]);
        if carrier != 1 {
            team.run(10);
            team.group(&[1, carrier]);
        }
        let (mut lines, end) = (Vec::new(), team.now + Duration::from_secs(10));
        while lines.len() < 2 && team.now < end {
            team.step();
            lines.extend(read(&mut team, ALL, &mut token, false));
        }
        assert_eq!(lines, expected);
    }
}

#[test]
fn a_lost_disks_records_have_a_mark_after_a_third_disk_that_has_heard_of_fewer() {
    let (mut team, mut token) = (Script::new(3, None), Token::default());
    team.run(3);
    for (seed, teammate, payload) in [(7, 2, "first"), (8, 2, "second"), (9, 1, "third")] {
        team.group(&[0, teammate]);
        team.replace_disk(0, SimDisk::new(seed));
        team.write(0, ALL, "", payload.as_bytes());
        team.run(10);
    }
    assert_eq!(read(&mut team, ALL, &mut token, false), ["third AfterBreak"]);
    team.group(&[1, 2]);
    team.run(10);
    assert_eq!(read(&mut team, ALL, &mut token, false), ["first Unknown", "second Unknown"]);
}

#[test]
fn a_second_disks_record_has_a_mark_after_an_unnoticed_image_of_the_first() {
    for is_urgent in [false, true] {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        let kind = if is_urgent { team.add_urgent_type(Policy::All, Duration::from_secs(600)) } else { ALL };
        team.run(3);
        let image = team.disks[0].snapshot();
        team.replace_disk(0, SimDisk::new(9));
        team.run(3);
        team.write(0, kind, "", b"second");
        team.run(3);
        team.group(&[1, 2]);
        team.replace_disk(0, image);
        team.write(0, kind, "", b"image");
        assert_eq!(read_on(&mut team, 0, kind, &mut token, false), ["image"]);
        let lines = read(&mut team, kind, &mut token, false);
        assert_eq!(lines.last().unwrap(), "second Unknown", "urgent: {is_urgent}");
    }
}

#[test]
fn a_node_that_never_meets_the_new_disk_has_its_word_for_the_order() {
    // The lost record has reached the team, or only the token.
    for is_shared in [true, false] {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        team.run(3);
        team.group(if is_shared { &[0, 1, 2] } else { &[1, 2] });
        team.write(0, ALL, "", b"old");
        team.run(3);
        assert_eq!(read_on(&mut team, 0, ALL, &mut token, false), ["old"]);
        team.group(&[1, 2]);
        assert!(read(&mut team, ALL, &mut token, false).is_empty());
        team.run(3);
        team.replace_disk(0, SimDisk::new(9));
        team.group(&[0, 2]);
        team.run(10);
        for (payload, expected) in [("new 1", "new 1 AfterBreak"), ("new 2", "new 2")] {
            team.group(&[0, 2]);
            team.restart(0);
            team.write(0, ALL, "", payload.as_bytes());
            team.run(10);
            team.group(&[1, 2]);
            team.run(10);
            team.restart(1);
            assert_eq!(read(&mut team, ALL, &mut token, false), [expected], "shared: {is_shared}");
        }
    }
}

/// What node 1 gives a token that has read on after an image with a lagging clock was put back unannounced.
/// `unread`: how long the image's own record has waited for the reader.
fn read_after_lagging_image(unread: u64) -> Vec<String> {
    let (mut team, mut token) = (Script::new(3, None), Token::default());
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(3);
    team.write(0, kind, "", b"shared");
    team.run(unread);
    read_on(&mut team, 0, kind, &mut token, false);
    let image = team.disks[0].snapshot();
    team.wall_ms += 3_600_000;
    team.restart(0);
    team.write(0, kind, "", b"old");
    team.run(3);
    team.group(&[1, 2]);
    team.wall_ms -= 3_000_000;
    team.replace_disk(0, image);
    team.write(0, kind, "", b"new");
    assert_eq!(read_on(&mut team, 0, kind, &mut token, false).last().unwrap(), "new");
    read(&mut team, kind, &mut token, false)
}

#[test]
fn no_time_sensitive_record_passes_for_the_next_after_a_lagging_image_that_was_put_back_unnoticed() {
    assert_eq!(read_after_lagging_image(3), ["gap", "old Unknown"]);
}

#[test]
fn a_lost_record_is_late_after_a_lagging_image_whose_own_records_have_expired() {
    assert_eq!(read_after_lagging_image(700), ["gap", "old Unknown"]);
}

/// Node 0 restarts and writes a record that expires, so many times.
fn write_in_boots(team: &mut Script, kind: TypeId, boots: usize) {
    for _ in 0..boots {
        team.restart(0);
        team.write(0, kind, "", b"missed");
        team.run(21);
    }
}

#[test]
fn a_token_that_has_been_away_gets_no_mark_unless_its_node_cannot_know() {
    // The boots that node 1 sees, those that it then misses, and from which node it gets the last record.
    let cases = [
        (8, 0, 2, "last"),
        (0, 4, 2, "last"),
        (8, 4, 2, "last"),
        (0, 6, 0, "last"),
        (0, 6, 2, "last Unknown"),
    ];
    for (seen, missed, carrier, expected) in cases {
        let (mut team, mut token) = (Script::new(3, None), Token::default());
        let kind = team.add_urgent_type(Policy::All, Duration::from_secs(20));
        team.run(3);
        team.write(0, kind, "", b"read");
        team.run(1);
        assert_eq!(read(&mut team, kind, &mut token, false), ["read"]);
        write_in_boots(&mut team, kind, seen);
        team.group(&[0, 2]);
        write_in_boots(&mut team, kind, missed);
        team.write(0, kind, "", b"last");
        team.run(1);
        team.restart(1);
        team.group(&[1, carrier]);
        team.run(5);
        assert_eq!(
            read(&mut team, kind, &mut token, false),
            ["gap", expected],
            "{seen}, {missed}, {carrier}"
        );
    }
}

#[test]
fn a_records_age_ends_the_doubt_for_good_on_a_node_that_has_missed_many_boots_and_their_origin() {
    let (mut team, mut token) = (Script::new(3, None), Token::default());
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(20));
    team.run(3);
    team.write(0, kind, "", b"read");
    team.run(1);
    read(&mut team, kind, &mut token, false);
    team.group(&[0, 2]);
    write_in_boots(&mut team, kind, 6);
    team.write(0, kind, "", b"last");
    team.run(1);
    team.group(&[1, 2]);
    team.run(7);
    team.restart(1);
    team.run(3);
    assert_eq!(read(&mut team, kind, &mut token, false), ["gap", "last"]);
}

#[test]
fn after_two_restores_only_what_preceded_a_restart_before_any_meeting_is_of_unknown_order() {
    for (restarts, expected) in [(false, "third AfterBreak"), (true, "third Unknown")] {
        let mut team = Script::new(2, None);
        team.write(0, ALL, "", b"first");
        team.run(3);
        let backup = team.disks[0].snapshot();
        for payload in ["second", "third"] {
            team.group(&[]);
            team.replace_disk(0, backup.copy_files());
            team.write(0, ALL, "", payload.as_bytes());
            if restarts {
                team.restart(0);
            }
            team.group(&[0, 1]);
            team.run(8);
        }
        team.write(0, ALL, "", b"last");
        team.run(3);
        for node in 0..2 {
            let lines = read_on(&mut team, node, ALL, &mut Token::default(), false);
            assert_eq!(lines, ["first", "second AfterBreak", expected, "last"], "on node {node}");
        }
    }
}
