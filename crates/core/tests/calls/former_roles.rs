//! Subscriptions and waits beside a node that has been a relay, or may have been more than that.

use rille_claims::{Change, Newcomer, Outcome, Request};
use rille_core::{Notice, Start, Token};
use rille_log::SimDisk;
use rille_types::NodeId;
use rille_types::Role::{self, Member, Relay};

use crate::claims::{answer, problems};
use crate::team::*;

fn change(team: &mut Script, change: Change) {
    assert_eq!(answer(team, 0, Request::Change(change)), Some(Outcome::Done));
}

fn give_role(team: &mut Script, role: Role) {
    change(team, Change { roles: vec![(NodeId(3), role)], ..Change::default() });
}

#[test]
fn an_open_subscription_is_told_of_a_streams_last_records_that_came_while_its_node_was_a_relay() {
    for (is_pruned, has_keeper_away) in [(false, false), (false, true), (true, false)] {
        let mut team = Script::new(4, BUDGET.filter(|_| is_pruned));
        team.run(2);
        give_role(&mut team, Member);
        let (subscription, _) = team.subscribe(3, ALL, Start::Token(Token::default()));
        give_role(&mut team, Relay);
        team.in_range[2] = !has_keeper_away;
        let last = (0..4).map(|_| team.write(1, ALL, "", &[1; 300_000]).id).last();
        team.run(5);
        (0..3).filter(|_| is_pruned).for_each(|node| team.prune(node));
        assert_eq!(team.drain(3, subscription), []);
        team.notices[3].clear();
        give_role(&mut team, Member);
        let mut events = Vec::new();
        for _ in 0..20 {
            if std::mem::take(&mut team.notices[3]).contains(&Notice::Readable(subscription)) {
                events.extend(team.drain(3, subscription));
            }
            team.run(1);
        }
        assert_eq!(events.last().map(|event| event.place), last, "{is_pruned} {has_keeper_away}");
        assert!(is_pruned || events.iter().flat_map(|event| &event.record).count() == 4);
    }
}

/// Two of three voters may have forgotten a promotion of the relay, which may then have the record.
#[test]
fn a_wait_is_held_up_by_a_relay_that_has_never_run_only_until_claims_are_resumed() {
    for has_second_fault in [false, true] {
        let mut team = Script::new(3, None);
        team.run(3);
        change(
            &mut team,
            Change { add: vec![Newcomer { role: Relay, ..Newcomer::named("n3") }], ..Change::default() },
        );
        team.team.roles.set(NodeId(3), Relay);
        team.add_node(SimDisk::new(8));
        team.group(&[0, 1, 2]);
        (0..3).for_each(|node| team.restart(node));
        team.run(5);
        let backup = team.disks[0].snapshot();
        team.group(&[]);
        let receipt = team.write(0, ALL, "", b"lost");
        rille_log::void_witnesses(&backup).unwrap();
        team.replace_disk(0, backup);
        if has_second_fault {
            team.replace_disk(1, SimDisk::new(9));
        }
        team.group(&[0, 1, 2]);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(30);
        if has_second_fault {
            assert!(team.answers(0).iter().all(|it| !matches!(it, Notice::Expired(_))));
            assert!(problems(&team, 0).contains("rille resume"), "{}", problems(&team, 0));
            (0..2).for_each(|node| assert!(team.nodes[node].resume_claims(team.now)));
            team.run(30);
        }
        assert!(team.notices[0].contains(&Notice::Unconfirmed(call)), "{has_second_fault}");
    }
}
