//! Types with recipients, and waits for a named node.

use std::time::Duration;

use rille_core::{Notice, Refusal, Start};
use rille_log::SimDisk;
use rille_types::{NodeId, NodeSet, Policy};

use crate::claims::problems;
use crate::team::*;
use crate::upgrades::restart_from_format;

const LAST: NodeId = NodeId(2);

/// Three nodes, whose `all` type is for the last.
fn addressed(disk_budget: Option<u64>) -> Script {
    let mut team = Script::new(3, disk_budget);
    team.team.types[ALL.index()].to = Some(NodeSet::of(LAST));
    (0..3).for_each(|node| team.restart(node));
    team
}

#[test]
fn a_wait_for_a_named_node_ends_only_when_that_one_has_the_record() {
    let mut team = Script::new(3, None);
    let urgent = team.add_urgent_type(Policy::All, Duration::from_secs(60));
    for kind in [ALL, LATEST, urgent] {
        team.in_range[2] = false;
        let receipt = team.write(0, kind, "key", b"first");
        let any = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        let named = team.nodes[0].wait_received(team.now, receipt, LAST).unwrap();
        team.run(5);
        team.write(0, kind, "key", b"second");
        team.run(5);
        assert_eq!(std::mem::take(&mut team.notices[0]), [Notice::Replicated(any)]);
        team.in_range[2] = true;
        team.run(5);
        assert_eq!(std::mem::take(&mut team.notices[0]), [Notice::Replicated(named)]);
    }
}

#[test]
fn a_carrier_neither_shows_a_record_nor_counts_as_its_second_disk() {
    let mut team = addressed(None);
    team.in_range[2] = false;
    let receipt = team.write(0, ALL, "", b"sample");
    let call = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
    assert!(matches!(team.nodes[0].wait_received(team.now, receipt, NodeId(1)), Err(Refusal::Invalid(_))));
    team.run(60);
    assert_eq!(team.export(1, ALL), records(["sample"]));
    assert_eq!((team.history(1, ALL), &team.notices[0]), (vec![], &vec![]));

    team.in_range = vec![false, true, true];
    team.run(10);
    assert_eq!(team.history(2, ALL), records(["sample"]));
    team.in_range = vec![true, true, false];
    team.run(10);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    assert!(team.export(1, ALL).iter().all(Option::is_none));
}

#[test]
fn an_absent_node_that_is_not_a_recipient_holds_nothing_up() {
    let mut team = addressed(BUDGET);
    team.in_range[1] = false;
    for _ in 0..6 {
        assert!(team.fill(0) > 0);
        team.run(10);
    }
    assert_eq!(team.history(0, ALL)[0], None);
}

#[test]
fn a_wait_that_no_teammate_can_answer_ends() {
    let mut team = addressed(None);
    let receipt = team.write(2, ALL, "", b"for its own writer");
    let call = team.nodes[2].wait_replicated(team.now, receipt).unwrap();
    team.run(1);
    assert_eq!(team.notices[2], [Notice::Expired(call)]);
}

#[test]
fn carriers_help_to_give_up_damaged_bytes_that_were_never_sent() {
    let mut team = addressed(None);
    team.run(2);
    for payload in [b"the first record", b"the other record"] {
        team.write(2, ALL, "", payload);
    }
    team.run(5);
    team.damage_first(2, b"the first record");
    assert_eq!(team.history(2, ALL), []);
    team.run(30);
    assert_eq!(team.history(2, ALL), [None, Some(b"the other record".to_vec())]);
}

/// Stops the team, and starts it with other recipients.
fn readdress(team: &mut Script, to: &[u8]) {
    team.team.types[ALL.index()].to = Some(to.iter().copied().map(NodeId).collect());
    (0..team.nodes.len()).for_each(|node| team.restart(node));
}

#[test]
fn a_former_carrier_does_not_count_as_having_what_it_has_let_go() {
    let mut team = addressed(None);
    let receipt = team.write(0, ALL, "", b"sample");
    team.run(40);
    assert!(team.export(1, ALL).iter().all(Option::is_none));
    team.group(&[0, 2]);
    readdress(&mut team, &[1]);
    team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(10);
    assert_eq!(team.notices[0], []);

    team.replace_disk(0, SimDisk::new(9));
    team.group(&[0, 1, 2]);
    team.run(30);
    assert_eq!(team.history(1, ALL), records(["sample"]));
}

#[test]
fn what_was_pruned_without_a_recipient_is_not_replicated_to_a_later_one() {
    let mut team = addressed(BUDGET);
    let pruned = team.write(2, ALL, "", b"for its own writer");
    for _ in 0..120 {
        team.write(2, ALL, "", &[1; 50_000]);
        team.run(1);
    }
    let kept = team.write(2, ALL, "", b"the last");
    assert_eq!(team.history(2, ALL)[0], None);
    readdress(&mut team, &[1]);
    team.notices[2].clear();
    let [pruned, kept] = [pruned, kept].map(|it| team.nodes[2].wait_replicated(team.now, it).unwrap());
    team.run(120);
    assert_eq!(team.answers(2), [Notice::Expired(pruned), Notice::Replicated(kept)]);
    assert_eq!(team.history(1, ALL).last(), Some(&Some(b"the last".to_vec())));
}

/// Has the first node prune its oldest records while it is their only recipient.
fn prune_without_recipient(team: &mut Script) {
    readdress(team, &[0]);
    for _ in 0..120 {
        team.write(0, ALL, "", &[1; 50_000]);
        team.run(1);
    }
    assert_eq!(team.history(0, ALL)[0], None);
}

#[test]
fn what_a_former_recipient_holds_is_not_given_up() {
    // In a second, the writer has not saved the acknowledgement.
    for seconds in [1, 40] {
        let mut team = addressed(BUDGET);
        team.group(&[]);
        let receipt = team.write(0, ALL, "", b"sample");
        team.restart(0);
        team.group(&[0, 2]);
        while team.history(2, ALL).is_empty() {
            team.run(1);
        }
        team.run(seconds);
        team.group(&[]);
        prune_without_recipient(&mut team);

        // The new recipient's no does not speak for the one that is away.
        readdress(&mut team, &[1, 2]);
        team.group(&[0, 1]);
        let any = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        team.run(120);
        assert!(!team.notices[0].contains(&Notice::Expired(any)));
        team.group(&[0, 1, 2]);
        team.run(120);
        let named = team.nodes[0].wait_received(team.now, receipt, LAST).unwrap();
        team.run(30);
        assert_eq!(team.notices[0], [Notice::Replicated(any), Notice::Replicated(named)]);
    }
}

#[test]
fn what_never_reached_its_former_recipient_is_not_replicated_to_a_later_one() {
    let mut team = addressed(BUDGET);
    team.group(&[]);
    let receipt = team.write(0, ALL, "", b"sample");
    prune_without_recipient(&mut team);
    readdress(&mut team, &[1, 2]);
    team.group(&[0, 1, 2]);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(120);
    assert_eq!(team.notices[0], [Notice::Expired(call)]);
}

#[test]
fn a_wrong_list_of_recipients_discards_nothing_that_a_node_has_kept() {
    let mut team = addressed(None);
    readdress(&mut team, &[1, 2]);
    team.write(0, ALL, "", b"sample");
    team.run(40);
    for _ in 0..2 {
        readdress(&mut team, &[2]);
        team.run(40);
    }
    team.group(&[]);
    readdress(&mut team, &[1, 2]);
    assert_eq!(team.history(1, ALL), records(["sample"]));
}

#[test]
fn a_former_recipient_lets_its_records_go_once_room_is_short() {
    let mut team = addressed(BUDGET);
    team.write(0, ALL, "", b"sample");
    team.run(5);
    readdress(&mut team, &[1]);
    team.run(10);
    assert_eq!(team.export(2, ALL), records(["sample"]));
    team.in_range[2] = false;
    team.fill(2);
    team.run(15);
    assert!(!team.export(2, ALL).contains(&Some(b"sample".to_vec())));
}

#[test]
fn a_relay_that_sleeps_or_is_emptied_still_passes_on_the_receipts_of_a_refilled_recipient() {
    for is_emptied in [false, true] {
        let mut team = addressed(None);
        team.cut = vec![(0, 2), (2, 0)];
        team.write(0, ALL, "", b"old");
        team.run(20);
        team.replace_disk(2, SimDisk::new(9));
        team.run(40);
        assert_eq!(team.history(2, ALL), records(["old"]));
        if is_emptied {
            team.replace_disk(1, SimDisk::new(8))
        } else {
            team.restart(1)
        }
        let receipt = team.write(0, ALL, "", b"new");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(60);
        assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    }
}

#[test]
fn a_carrier_that_sleeps_on_its_way_refills_an_emptied_recipient() {
    let mut team = addressed(None);
    team.write(0, ALL, "", b"old");
    team.run(40);
    team.group(&[]);
    team.replace_disk(2, SimDisk::new(9));
    team.write(0, ALL, "", b"new");
    team.run(10);
    for _ in 0..2 {
        team.group(&[1, 2]);
        team.run(8);
        team.restart(1);
        team.group(&[0, 1]);
        team.run(30);
    }
    team.group(&[1, 2]);
    team.run(15);
    assert_eq!(team.history(2, ALL), records(["old", "new"]));
}

#[test]
fn a_carrier_refills_a_restored_recipient_from_a_writer_that_cuts_the_stream_into_other_runs() {
    let mut team = addressed(None);
    team.write(0, ALL, "", b"first");
    team.run(3);
    let backups = [0, 2].map(|node| team.disks[node].snapshot());
    team.write(0, ALL, "", b"regained");
    team.run(3);
    for (node, backup) in [0, 2].into_iter().zip(backups) {
        team.group(&[]);
        team.replace_disk(node, backup);
        team.write(0, ALL, "", b"later");
        team.group(&[0, 1, 2]);
        team.run(20);
        team.cut = vec![(0, 2), (2, 0)];
    }
    let mut history = team.history(2, ALL);
    history.sort();
    assert_eq!(history, records(["first", "later", "later", "regained"]));
}

#[test]
fn a_former_recipients_cursor_gets_what_the_node_has_kept_and_then_holds_nothing_up() {
    let mut team = addressed(BUDGET);
    let cursor = || Start::Cursor("viewer".into());
    team.events(2, ALL, cursor());
    team.write(0, ALL, "", b"sample");
    team.run(5);
    readdress(&mut team, &[1]);
    team.write(0, ALL, "", b"not for it");
    team.run(10);
    let (subscription, mut token) = team.subscribe(2, ALL, cursor());
    let [event] = &team.drain(2, subscription)[..] else { panic!("not one event") };
    token.advance(event);
    team.nodes[2].set_cursor(team.now, "viewer", Some(&token)).unwrap();
    team.in_range[2] = false;
    team.fill(2);
    team.run(15);
    assert!(!team.export(2, ALL).contains(&Some(b"sample".to_vec())));
}

/// Restarts the team with a new `to`, on disks of an older format, which does not note the last.
fn upgrade(team: &mut Script, format: u8, to: Option<&[u8]>) {
    team.team.types[ALL.index()].to = to.map(|nodes| nodes.iter().copied().map(NodeId).collect());
    (0..team.nodes.len()).for_each(|node| restart_from_format(team, node, format));
}

#[test]
fn a_wrong_list_of_recipients_at_an_upgrade_discards_nothing_that_a_node_has_kept() {
    for format in [1, 2] {
        let mut team = Script::new(3, None);
        team.write(0, ALL, "", b"sample");
        team.run(40);
        upgrade(&mut team, format, Some(&[2]));
        team.run(40);
        team.group(&[]);
        readdress(&mut team, &[1, 2]);
        assert_eq!(team.history(1, ALL), records(["sample"]), "format {format}");
    }
}

fn reader() -> Start {
    Start::Cursor("reader".into())
}

/// Node 1's cursor has yet to read a record that the sleeping node 2 lacks. An upgrade finds the type addressed to that one.
fn upgrade_with_unread_record(has_read: bool, was_recipient: bool) -> Script {
    let mut team = Script::new(3, BUDGET);
    team.run(3);
    team.in_range[2] = false;
    let (subscription, mut token) = team.subscribe(1, ALL, reader());
    if has_read {
        team.write(0, ALL, "", b"read");
        team.run(5);
        team.drain(1, subscription).iter().for_each(|event| token.advance(event));
    }
    team.nodes[1].set_cursor(team.now, "reader", Some(&token)).unwrap();
    team.run(1);
    if !was_recipient {
        readdress(&mut team, &[2]);
    }
    team.write(0, ALL, "", b"unread");
    team.run(40);
    upgrade(&mut team, 2, Some(&[2]));
    team
}

#[test]
fn an_upgrade_keeps_a_cursors_records_and_gives_none_until_the_operator_says_whose_they_are() {
    for (has_read, was_recipient) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut team = upgrade_with_unread_record(has_read, was_recipient);
        assert_eq!(team.events(1, ALL, reader()), [], "the carrier delivers");
        // Neither the recipient's acknowledgement, nor pruning, nor a sleep takes them.
        team.in_range[2] = true;
        team.write(0, ALL, "", b"carried");
        team.run(20);
        team.prune(1);
        team.restart(1);
        team.run(5);
        let (subscription, _) = team.subscribe(1, ALL, reader());
        assert!(team.drain(1, subscription).is_empty() && problems(&team, 1).contains("--was-recipient all"));

        assert_eq!(
            [(); 2].map(|()| team.nodes[1].settle_recipient(team.now, ALL, was_recipient)),
            [true, false]
        );
        assert_eq!(team.drain(1, subscription).len(), usize::from(was_recipient));
        team.run(5);
        team.restart(1);
        assert_eq!(team.events(1, ALL, reader()), records(["unread"])[..usize::from(was_recipient)]);
        assert_eq!(team.export(1, ALL).contains(&Some(b"unread".into())), was_recipient);
        assert_eq!(problems(&team, 1), "");
    }
}

#[test]
fn disputed_records_go_to_the_cursor_once_the_node_is_a_recipient_again() {
    let mut team = upgrade_with_unread_record(false, true);
    team.run(1);
    for to in [&[1, 2][..], &[2]] {
        readdress(&mut team, to);
        team.run(1);
        assert_eq!((team.events(1, ALL, reader()), problems(&team, 1)), (records(["unread"]), String::new()));
    }
}

#[test]
fn disputed_records_are_pruned_once_their_cursor_is_deleted() {
    let mut team = upgrade_with_unread_record(false, false);
    team.nodes[1].set_cursor(team.now, "reader", None).unwrap();
    team.in_range[2] = true;
    team.run(20);
    team.prune(1);
    assert!(team.export(1, ALL).iter().all(Option::is_none) && !problems(&team, 1).contains("cursor"));
}

#[test]
fn an_upgraded_carrier_shows_nothing_and_lets_go_of_what_it_has_delivered() {
    let mut team = addressed(None);
    team.group(&[0, 1]);
    team.write(0, ALL, "", b"sample");
    team.run(40);
    upgrade(&mut team, 2, Some(&[2]));
    assert_eq!(team.history(1, ALL), []);
    team.group(&[0, 1, 2]);
    team.run(20);
    assert!(team.export(1, ALL).iter().all(Option::is_none));
}

#[test]
fn an_upgraded_carrier_exports_what_it_has_delivered_as_a_gap() {
    let mut team = addressed(None);
    team.write(0, ALL, "", b"sample");
    team.write(1, ALL, "", b"own");
    team.run(40);
    team.group(&[]);
    upgrade(&mut team, 2, Some(&[2]));
    team.run(1);
    assert_eq!(team.export(1, ALL), [None, Some(b"own".to_vec())]);
}

#[test]
fn an_upgraded_carrier_takes_delivered_records_again_only_for_a_recipient_that_lacks_them() {
    for is_saved in [true, false] {
        let mut team = Script::new(4, None);
        readdress(&mut team, &[2]);
        team.write(0, ALL, "", &[7; 100_000]);
        team.run(10);
        (0..if is_saved { 4 } else { 1 }).for_each(|node| team.nodes[node].flush(team.now));
        team.run(1);
        team.group(&[0, 1, 3]);
        upgrade(&mut team, 2, Some(&[2]));
        team.run(20);
        team.restart(1);
        team.run(20);
        assert!(team.nodes[0].counters().sent.bulk < 10_000);
        team.replace_disk(2, SimDisk::new(9));
        for nodes in [[3, 2], [1, 3], [0, 1], [1, 3], [3, 2]] {
            team.group(&nodes);
            team.run(15);
        }
        assert!(team.history(2, ALL) == [Some(vec![7; 100_000])]);
    }
}

#[test]
fn a_former_carrier_does_not_count_as_having_a_record_if_the_upgrade_removes_the_recipients() {
    let mut team = addressed(None);
    let receipt = team.write(0, ALL, "", b"sample");
    team.run(40);
    team.group(&[0, 2]);
    upgrade(&mut team, 2, None);
    team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(10);
    assert_eq!(team.notices[0], []);
}
