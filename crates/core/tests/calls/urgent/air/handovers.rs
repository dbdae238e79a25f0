//! A demoted node hands over only once the voters and members have logged its lasting records.

use rille_core::{Start, Token};
use rille_log::SimDisk;
use rille_types::Role::{self, Member, Observer, Relay, Voter};

use super::copies::{confirm, meet};
use super::*;
use crate::roles::{give_role, team_of};
use crate::team::{BUDGET, LATEST, records};

/// Node 1 alone has confirmed a record of node 0, and has then been given a `role`.
fn demoted(roles: &[Role], role: Role, policy: Policy, expiry: u64) -> (Script, TypeId) {
    let mut team = team_of(roles, None);
    let kind = team.add_urgent_type(policy, Duration::from_secs(expiry));
    team.run(3);
    meet(&mut team, &[0, 1]);
    confirm(&mut team, kind, "slope", b"rockfall");
    give_role(&mut team, 1, role);
    team.run(10);
    (team, kind)
}

fn is_handing_over(team: &Script) -> bool {
    team.nodes[1].status(team.now).problems.iter().any(|problem| problem.contains("only second copy"))
}

#[test]
fn a_handover_ends_once_every_voter_and_member_has_logged_the_records() {
    for (role, policy) in [(Observer, Policy::All), (Relay, Policy::All), (Observer, Policy::Latest)] {
        let (mut team, kind) = demoted(&[Voter, Member, Member, Relay, Member], role, policy, 600);
        meet(&mut team, &[0, 1, 2]);
        team.restart_process(1);
        team.run(10);
        assert!(is_handing_over(&team), "{role} {policy:?}");
        let end = team.now + Duration::from_secs(30);
        while is_handing_over(&team) {
            assert!(team.now < end, "{role} {policy:?}");
            play(&mut team, STEP_MILLIS, chain);
        }
        [0, 2, 4].into_iter().for_each(|node| assert_eq!(team.export(node, kind), records(["rockfall"])));
    }
}

#[test]
fn a_member_without_room_holds_it_up_until_the_records_have_expired() {
    let (mut team, _) = demoted(&[Voter, Member, Member], Observer, Policy::All, 60);
    team.team.disk_budget = BUDGET;
    team.restart(2);
    for (size, first) in [(50_000, 0), (500, 1000)] {
        (first..).find(|key: &u32| team.write_all(2, LATEST, &[(&key.to_string(), &vec![1; size])]).is_err());
    }
    team.group(&[0, 1, 2]);
    team.run(20);
    assert!(is_handing_over(&team));
    team.run(60);
    assert!(!is_handing_over(&team));
}

/// Node 2 has only the last of the records that node 1 has confirmed, when their origin loses its disk.
#[test]
fn a_hole_waits_for_a_demoted_node_that_has_not_handed_over() {
    let mut team = team_of(&[Voter, Member, Member], None);
    change(&mut team, |file| file.radio.rate_bps = 1_000_000);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    meet(&mut team, &[0, 1]);
    (0..400).for_each(|seed| confirm(&mut team, kind, "", &noise(seed, 1000)));
    give_role(&mut team, 1, Observer);
    team.run(10);
    let (subscription, _) = team.subscribe(2, kind, Start::Token(Token::default()));
    team.group(&[0, 2]);
    team.run(1);
    team.write(0, kind, "", b"last");
    (0..245).for_each(|_| team.step());
    team.replace_disk(0, SimDisk::new(9));
    team.run(60);
    let mut events = team.drain(2, subscription);
    assert!(events.len() < 400, "the backlog has crossed already");
    team.group(&[0, 1, 2]);
    team.run(60);
    events.extend(team.drain(2, subscription));
    assert!(events.iter().map(|event| event.record.as_ref().map(|it| it.id.seq)).eq((1..=401).map(Some)));
}
