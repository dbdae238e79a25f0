//! Living records outlast many boots, and the suspicion of a restore.

use std::sync::Arc;

use rille_core::{Keys, Node, Refusal, Start, Token};
use rille_types::NodeId;

use super::*;

#[test]
fn the_records_of_many_boots_come_once_and_in_order() {
    for (boots, is_power_cut) in [(40, false), (200, false), (150, true)] {
        let (mut team, kind) = team(2, true, Policy::All, 3600);
        let (subscription, mut token) = team.subscribe(1, kind, Start::Token(Token::default()));
        let mut written = Vec::new();
        for boot in 0..boots {
            team.group(&[]);
            for _ in 0..if boot == 0 { 50 } else { 1 } {
                written.push(Some(team.write(0, kind, "", &noise(boot, 100)).id));
            }
            if is_power_cut { team.restart(0) } else { team.restart_process(0) }
        }
        team.group(&[0, 1]);
        let mut events = Vec::new();
        for _ in 0..300 {
            play(&mut team, 100, everybody);
            events.extend(team.drain(1, subscription));
        }
        events.iter().for_each(|event| token.advance(event));
        let given: Vec<_> = events.into_iter().map(|event| event.record.map(|record| record.id)).collect();
        assert!(given == written, "{boots} boots: {} of {}", given.len(), written.len());
        assert_eq!(team.events(1, kind, Start::Token(token)), []);
    }
}

#[test]
fn a_write_is_refused_while_more_boots_have_living_records_than_a_token_has_marks() {
    let (mut team, kind) = team(1, true, Policy::All, 60);
    for boot in 0..256 {
        team.write(0, kind, "", &[boot as u8]);
        team.restart_process(0);
    }
    let refusal = team.write_all(0, kind, &[("", b"")]);
    assert!(matches!(&refusal, Err(Refusal::OverRate(why)) if why.contains("restart")), "{refusal:?}");
    assert_eq!(team.history(0, kind), Vec::from_iter((0..=255).map(|boot| Some(vec![boot]))));
    team.run(61);
    team.write(0, kind, "", b"");
}

/// Restarts node 0 as one whose log may be a backup.
pub fn restart_suspected(team: &mut Script, is_power_cut: bool) {
    Node::mark_restored(&team.team, NodeId(0), Arc::new(team.disks[0].clone())).unwrap();
    if is_power_cut { team.restart(0) } else { team.restart_process(0) }
}

#[test]
fn a_node_that_suspects_a_restore_delivers_its_stream_and_tells_that_more_may_be_lost() {
    for (is_power_cut, restarts) in [(false, 0), (true, 0), (false, 1), (true, 1)] {
        let (mut team, kind) = team(2, true, Policy::All, 600);
        team.group(&[]);
        team.write_all(0, kind, &[("", b"a"), ("", b"b")]).unwrap();
        restart_suspected(&mut team, is_power_cut);
        team.run(1);
        (0..restarts).for_each(|_| team.restart_process(0));
        team.write(0, kind, "", b"c");
        team.group(&[0, 1]);
        team.run(5);
        let expected = [Some(b"a".into()), Some(b"b".into()), None, Some(b"c".into())];
        assert_eq!(team.history(1, kind), expected, "{is_power_cut} {restarts}");
    }
}

#[test]
fn it_gives_its_values_once_a_teammate_has_returned_any_newer_ones() {
    for (is_power_cut, restarts) in [(false, 0), (true, 0), (false, 1)] {
        let (mut team, kind) = team(2, true, Policy::Latest, 600);
        team.write(0, kind, "drill", b"old");
        team.group(&[]);
        team.write(0, kind, "light", b"unsent");
        let backup = team.disks[0].snapshot();
        restart_suspected(&mut team, is_power_cut);
        team.group(&[0, 1]);
        team.run(5);
        (0..2).for_each(|node| assert_eq!(team.get(node, kind, "light").unwrap(), b"unsent"));

        team.write(0, kind, "drill", b"new");
        team.run(1);
        team.group(&[]);
        team.disks[0] = backup;
        restart_suspected(&mut team, is_power_cut);
        team.run(1);
        (0..restarts).for_each(|_| team.restart_process(0));
        team.group(&[0, 1]);
        for _ in 0..2500 {
            let values = team.read(0, kind, Keys::One("drill".into()));
            assert!(values.records.first().map_or(!values.in_step, |value| value.payload == b"new"[..]));
            team.step();
        }
        assert_eq!(team.get(0, kind, "drill").unwrap(), b"new");
    }
}

#[test]
fn a_value_that_is_written_between_two_suspicions_is_delivered() {
    for is_power_cut in [false, true] {
        let (mut team, kind) = team(2, true, Policy::Latest, 600);
        team.write(0, kind, "drill", b"old");
        team.run(1);
        team.group(&[]);
        restart_suspected(&mut team, false);
        team.write(0, kind, "drill", b"new");
        restart_suspected(&mut team, is_power_cut);
        team.group(&[0, 1]);
        for _ in 0..2 {
            team.run(5);
            (0..2).for_each(|node| assert_eq!(team.get(node, kind, "drill"), Some(b"new".into())));
            team.restart_process(0);
        }
    }
}

#[test]
fn a_brief_value_outlasts_a_suspicion() {
    let (mut team, kind) = team(2, true, Policy::Latest, 10);
    team.run(21);
    team.group(&[]);
    team.write(0, kind, "drill", b"unsent");
    restart_suspected(&mut team, false);
    team.group(&[0, 1]);
    team.run(3);
    (0..2).for_each(|node| assert_eq!(team.history(node, kind), [Some(b"unsent".into())], "{node}"));
}

#[test]
fn a_backups_brief_value_follows_its_successor_nowhere() {
    for restarts in 0..2 {
        let (mut team, kind) = team(3, true, Policy::Latest, 10);
        team.write(0, kind, "drill", b"old");
        let backup = team.disks[0].snapshot();
        team.write(0, kind, "drill", b"new");
        team.run(1);
        team.restart_process(1);
        team.disks[0] = backup;
        restart_suspected(&mut team, false);
        team.run(2);
        for _ in 0..restarts {
            (0..2).for_each(|node| team.restart_process(node));
        }
        team.run(2);
        (0..3).for_each(|node| assert!(!team.history(node, kind).contains(&Some(b"old".into())), "{node}"));
    }
}

#[test]
fn an_origin_that_writes_on_passes_on_the_records_that_its_disk_has_lost() {
    for (broadcast, has_backup) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        team.group(&[0, 1]);
        team.write(0, kind, "", b"saved");
        let disk = if has_backup { team.disks[0].snapshot() } else { rille_log::SimDisk::new(9) };
        team.write(0, kind, "", b"lost");
        team.run(1);
        team.group(&[]);
        team.disks[0] = disk;
        if has_backup {
            restart_suspected(&mut team, false)
        } else {
            team.restart_process(0)
        }
        team.write(0, kind, "", b"new");
        play(&mut team, 10_000, |from, to, _| from == 0 || to == 0);
        let mut given: Vec<_> = team.history(2, kind).into_iter().flatten().collect();
        given.sort();
        assert_eq!(given, [&b"lost"[..], b"new", b"saved"], "{broadcast} {has_backup}");
    }
}

#[test]
fn a_backups_value_is_not_taken_for_a_held_one_because_its_key_was_far_ahead() {
    for (is_noticed, restarts) in [(false, 0), (true, 0), (true, 1)] {
        let (mut team, kind) = team(2, true, Policy::Latest, 600);
        let after = rille_types::version_at(0, 3_600_000);
        let write = rille_core::Write { kind, key: "drill".into(), payload: b"old"[..].into(), after };
        let call = team.nodes[0].write(team.now, team.wall_ms, vec![write]).unwrap();
        team.receipts(0, call);
        team.run(1);
        let backup = team.disks[0].snapshot();
        team.restart_process(0);
        team.write(0, kind, "drill", b"new");
        team.run(2);
        team.group(&[]);
        team.disks[0] = backup;
        if is_noticed {
            restart_suspected(&mut team, false)
        } else {
            team.restart_process(0)
        }
        team.run(1);
        (0..restarts).for_each(|_| team.restart_process(0));
        team.group(&[0, 1]);
        team.run(8);
        (0..2)
            .for_each(|node| assert_eq!(team.get(node, kind, "drill"), Some(b"new".into()), "{is_noticed}"));
    }
}

#[test]
fn the_next_boot_of_a_process_gives_and_relays_what_the_last_had_of_an_absent_origin() {
    for (policy, is_revised) in
        [Policy::All, Policy::Latest].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut team, mut kind) = team(3, true, policy, 600);
        team.group(&[0, 1]);
        team.write(0, kind, "", &noise(0, 2000));
        team.run(1);
        team.group(&[1, 2]);
        let legacy = team.nodes[1].leave_legacy();
        if is_revised {
            let added = rille_types::TypeDef { name: "added".into(), ..team.team.types[0].clone() };
            team.team.types.insert(0, added);
            kind.0 += 1;
            team.restart_process(2);
        }
        team.restart_process(1);
        team.nodes[1].take_legacy(team.now, legacy);
        team.nodes[1].check_invariants();
        team.run(5);
        (1..3).for_each(|node| {
            assert!(team.history(node, kind) == [Some(noise(0, 2000))], "{policy:?} {node}")
        });
    }
}

#[test]
fn a_returning_node_gets_the_records_that_their_origin_has_lost_before_its_later_ones() {
    for (broadcast, is_wiped) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        team.group(&[0, 1]);
        let mut backup = rille_log::SimDisk::new(9);
        for number in 0..12 {
            match number {
                4 if !is_wiped => backup = team.disks[0].snapshot(),
                8 if is_wiped => team.replace_disk(0, backup.clone()),
                8 => {
                    Node::mark_restored(&team.team, NodeId(0), Arc::new(backup.clone())).unwrap();
                    team.replace_disk(0, backup.clone());
                }
                _ => {}
            }
            team.write(0, kind, "", &[number; 200]);
            team.run(2);
        }
        team.group(&[0, 1, 2]);
        team.run(8);
        let given: Vec<_> = team.history(2, kind).into_iter().flatten().map(|payload| payload[0]).collect();
        assert_eq!(given, Vec::from_iter(0..12), "{broadcast} {is_wiped}");
    }
}
