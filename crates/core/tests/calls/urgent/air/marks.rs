//! A token has a mark for each boot whose records may still live, and for no others.

use rille_core::{Event, RecordId, Start, Token, Write};
use rille_types::NodeId;

use super::*;
use crate::team::records;

/// Moves a token past all that a node has. Returns the payloads, and `None` for each gap.
pub(super) fn read_on(
    team: &mut Script,
    node: usize,
    kind: TypeId,
    token: &mut Token,
) -> Vec<Option<Vec<u8>>> {
    let (subscription, start) = team.subscribe(node, kind, Start::Token(token.clone()));
    *token = start;
    let events = team.drain(node, subscription);
    team.nodes[node].unsubscribe(subscription);
    events.iter().for_each(|event| token.advance(event));
    events.into_iter().map(|event| event.record.map(|record| record.payload.into())).collect()
}

fn boots(token: &Token) -> usize {
    token.0.keys().filter(|(_, origin, _)| *origin == NodeId(0)).count()
}

#[test]
fn tokens_and_cursors_keep_the_marks_of_one_lifetime() {
    let ((mut team, kind), mut token) = (team(2, true, Policy::All, 5), Token::default());
    for boot in 0..40 {
        team.write(0, kind, "", &[boot]);
        team.run(2);
        assert_eq!(read_on(&mut team, 1, kind, &mut token), [Some(vec![boot])]);
        team.nodes[1].set_cursor(team.now, "reader", Some(&token)).unwrap();
        let (subscription, cursor) = team.subscribe(1, kind, Start::Cursor("reader".into()));
        assert_eq!(team.drain(1, subscription), []);
        assert!(boots(&token) <= 5 && boots(&cursor) <= 5, "{token:?} {cursor:?}");
        if boot % 2 == 0 { team.restart(0) } else { team.restart_process(0) }
    }
}

#[test]
fn a_late_acknowledgement_takes_no_mark_from_a_cursor() {
    let ((mut team, kind), mut token) = (team(2, true, Policy::All, 5), Token::default());
    let mut tokens = Vec::new();
    for payload in ["first", "second"] {
        team.restart_process(0);
        team.write(0, kind, "", payload.as_bytes());
        team.run(2);
        read_on(&mut team, 1, kind, &mut token);
        tokens.push(token.clone());
    }
    for token in [&tokens[1], &tokens[0], &tokens[0]] {
        team.nodes[1].set_cursor(team.now, "reader", Some(token)).unwrap();
        team.run(6);
    }
    team.write(0, kind, "", b"third");
    team.run(1);
    assert_eq!(team.events(1, kind, Start::Cursor("reader".into())), records(["third"]));
}

#[test]
fn a_made_up_mark_makes_no_other_token_repeat_a_record() {
    let ((mut team, kind), mut token) = (team(2, true, Policy::All, 5), Token::default());
    let id = team.write(0, kind, "", b"first").id;
    let mark = rille_core::Mark { seq: 1 << 40, version: 1 << 40 };
    read_on(&mut team, 1, kind, &mut Token([((kind, id.origin, id.boot), mark)].into()));
    team.run(6);
    team.write(0, kind, "", b"second");
    team.restart_process(0);
    team.write(0, kind, "", b"third");
    team.run(2);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), [None, Some("second".into()), Some("third".into())]);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), []);
}

#[test]
fn a_record_that_follows_a_token_does_not_wait_for_those_that_its_restarted_node_lacks() {
    let ((mut team, kind), mut token) = (team(2, true, Policy::All, 600), Token::default());
    team.restart_undated(1);
    for seed in 0..400 {
        team.write(0, kind, "", &noise(seed, 1000));
        play(&mut team, 100, everybody);
    }
    assert_eq!(read_on(&mut team, 1, kind, &mut token).len(), 400);
    team.restart(1);
    play(&mut team, 1000, everybody);
    let (fresh, _) = team.subscribe(1, kind, Start::Token(Token::default()));
    team.write(0, kind, "", b"new");
    play(&mut team, 490, everybody);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["new"]));
    let mut events = team.drain(1, fresh);
    assert!(events.len() < 400, "the backlog has crossed already");
    team.run(60);
    events.extend(team.drain(1, fresh));
    assert!(events.iter().map(|event| event.record.as_ref().unwrap().id.seq).eq(1..=401));
}

#[test]
fn a_write_that_has_waited_for_a_restart_crosses_two_relays() {
    let (mut team, kind) = team(4, true, Policy::All, 10);
    play(&mut team, 6000, chain);
    team.call_write(0, kind, &[("", b"first")]).unwrap();
    play(&mut team, 1000, chain);
    team.restart_process(0);
    let write = Write { kind, key: String::new(), payload: "second".into(), after: 0 };
    let mut batch = rille_core::Batch::new(&team.team, vec![write]);
    batch.age = Duration::from_secs(2);
    team.nodes[0].write_batch(team.now, team.wall_ms, batch).unwrap();
    play(&mut team, 4000, chain);
    assert_eq!(team.history(3, kind), records(["first", "second"]));
}

#[test]
fn a_token_without_marks_is_told_of_the_records_that_a_fault_has_taken() {
    let (mut team, kind) = team(2, true, Policy::All, 60);
    team.group(&[]);
    team.write(0, kind, "", b"kept");
    let backup = team.disks[0].snapshot();
    team.write(0, kind, "", b"lost");
    team.disks[0] = backup;
    let disk = std::sync::Arc::new(team.disks[0].clone());
    rille_core::Node::mark_restored(&team.team, NodeId(0), disk).unwrap();
    for _ in 0..2 {
        team.restart_process(0);
        team.run(1);
    }
    team.write(0, kind, "", b"next");
    team.group(&[0, 1]);
    team.run(3);
    assert_eq!(team.history(1, kind), [Some("kept".into()), None, Some("next".into())]);
}

/// Node 0's image is taken after its first record. `more` follow in that boot, and the next boot writes until that one's mark is dead.
/// Then the image is put back, and writes. Returns the token before that, and what an open subscription gets after it.
fn image_that_names_a_dropped_mark(more: u8) -> (Script, TypeId, Token, Vec<Event>) {
    let (mut team, kind) = team(2, true, Policy::All, 2);
    let (subscription, mut token) = team.subscribe(1, kind, Start::Cursor("reader".into()));
    let mut write_and_read = |team: &mut Script| {
        team.write(0, kind, "", b"read");
        team.run(1);
        team.drain(1, subscription).iter().for_each(|event| token.advance(event));
    };
    write_and_read(&mut team);
    let image = team.disks[0].snapshot();
    (0..more).for_each(|_| write_and_read(&mut team));
    team.restart(0);
    (0..5).for_each(|_| write_and_read(&mut team));
    assert_eq!(boots(&token), 1);
    team.replace_disk(0, image);
    team.write(0, kind, "", b"new");
    team.run(1);
    let events = team.drain(1, subscription);
    (team, kind, token, events)
}

#[test]
fn the_gap_after_an_old_image_is_at_no_place_that_the_subscription_has_passed() {
    for more in [0, 2] {
        let (.., events) = image_that_names_a_dropped_mark(more);
        let [gap, new] = &events[..] else { panic!("{events:?}") };
        assert!(gap.record.is_none() && new.record.is_some(), "{events:?}");
        assert_eq!(gap.place, RecordId { seq: 0, ..new.place });
    }
}

#[test]
fn a_token_that_has_dropped_the_last_boot_of_an_old_image_gets_a_gap_and_no_repeat() {
    let (mut team, kind, mut token, _) = image_that_names_a_dropped_mark(2);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), [None, Some("new".into())]);
}

#[test]
fn a_cursor_gets_no_place_that_its_last_acknowledgement_has_passed() {
    let ((mut team, kind), mut token) = (team(2, true, Policy::All, 5), Token::default());
    team.write(0, kind, "", b"first");
    let image = team.disks[0].snapshot();
    team.restart_process(0);
    team.write(0, kind, "", b"second");
    team.run(1);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first", "second"]));
    team.run(6);
    team.nodes[1].set_cursor(team.now, "reader", Some(&token)).unwrap();
    team.replace_disk(0, image);
    let new = team.write(0, kind, "", b"new").id;
    team.run(1);
    let (subscription, _) = team.subscribe(1, kind, Start::Cursor("reader".into()));
    let places: Vec<_> = team.drain(1, subscription).iter().map(|event| event.place).collect();
    assert_eq!(places, [RecordId { seq: 0, ..new }, new]);
}

#[test]
fn a_token_that_has_read_a_boot_which_an_old_image_lacks_gets_a_gap() {
    // The record that was read has expired by the end, or still lives.
    for expiry in [5, 600] {
        let ((mut team, kind), mut token) = (team(2, true, Policy::All, expiry), Token::default());
        team.write(0, kind, "", b"first");
        team.run(1);
        let image = team.disks[0].snapshot();
        team.restart(0);
        team.write(0, kind, "", b"second");
        team.run(2);
        assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first", "second"]));
        team.group(&[]);
        team.write(0, kind, "", b"lost");
        team.replace_disk(0, image);
        team.group(&[0, 1]);
        team.run(20);
        team.write(0, kind, "", b"new");
        team.run(2);
        assert_eq!(read_on(&mut team, 1, kind, &mut token), [None, Some("new".into())], "{expiry} s");
    }
}

/// Node 1 has restarted, and has node 0's last record but not all before it, which nobody can date. Any other has none.
fn behind_a_hole(size: usize, broadcast: bool) -> (Script, TypeId) {
    let (mut team, kind) = team(size, broadcast, Policy::All, 600);
    let pair = |from, to, _: &[u8]| from + to == 1;
    (0..2).for_each(|node| team.restart_undated(node));
    for seed in 0..400 {
        team.call_write(0, kind, &[("", &noise(seed, 1000))]).unwrap();
        play(&mut team, 100, pair);
    }
    team.restart(1);
    play(&mut team, 1000, pair);
    team.call_write(0, kind, &[("", b"held")]).unwrap();
    play(&mut team, 490, pair);
    (team, kind)
}

#[test]
fn a_record_follows_a_gap_for_those_that_a_power_cut_or_a_lost_disk_has_taken() {
    for (broadcast, loses_disk) in [(false, false), (true, false), (true, true)] {
        let (mut team, kind) = behind_a_hole(3, broadcast);
        if loses_disk {
            team.replace_disk(0, rille_log::SimDisk::new(9))
        } else {
            team.restart(0)
        }
        play(&mut team, 30_000, chain);
        for node in [1, 2] {
            let history = team.history(node, kind);
            assert!(
                history.contains(&None) && history.ends_with(&records(["held"])),
                "{broadcast} {loses_disk} {node}"
            );
        }
    }
}

#[test]
fn a_record_waits_for_those_of_an_origin_that_is_out_of_range() {
    let (mut team, kind) = behind_a_hole(3, true);
    team.group(&[1, 2]);
    team.run(60);
    (1..3).for_each(|node| assert!(!team.history(node, kind).contains(&None), "{node}"));
    team.group(&[0, 1, 2]);
    team.run(60);
    (1..3).for_each(|node| assert_eq!(team.history(node, kind).iter().flatten().count(), 401));
}

#[test]
fn a_hole_waits_for_an_absent_teammate_that_may_fill_it_until_the_records_behind_it_would_expire() {
    for comes_back in [true, false] {
        let (mut team, kind) = team(3, true, Policy::All, 120);
        team.restart_undated(1);
        for seed in 0..400 {
            team.call_write(0, kind, &[("", &noise(seed, 1000))]).unwrap();
            play(&mut team, 100, everybody);
        }
        let pair = |from, to, _: &[u8]| from + to == 1;
        team.restart(1);
        let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        play(&mut team, 1000, pair);
        team.call_write(0, kind, &[("", b"held")]).unwrap();
        play(&mut team, 490, pair);
        team.replace_disk(0, rille_log::SimDisk::new(9));
        let mut given = Vec::new();
        for second in 0..120 {
            team.group(if comes_back && second >= 20 { &[0, 1, 2] } else { &[0, 1] });
            team.run(1);
            given.extend(
                team.drain(1, subscription).into_iter().map(|event| event.record.map(|it| it.id.seq)),
            );
        }
        assert_eq!(given.last(), Some(&Some(401)), "{comes_back}");
        assert_eq!(given.into_iter().eq((1..=401).map(Some)), comes_back);
    }
}
