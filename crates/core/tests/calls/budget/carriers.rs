//! What a full voter or member only carries gives way to what it keeps.

use rille_types::{NodeId, NodeSet, Role, TypeDef, TypeId};

use crate::roles::team_of;
use crate::team::*;

const OWN: TypeId = TypeId(3);

/// Node 1 is full of node 0's records for node 2, which is away. Its own type is for node 0.
fn full_mule(roles: &[Role]) -> Script {
    let team = mule(roles, 120);
    assert!(team.export(1, ALL).iter().flatten().count() > 15);
    team
}

fn mule(roles: &[Role], records: usize) -> Script {
    let mut team = team_of(roles, None);
    let to = |node| Some(NodeSet::of(NodeId(node)));
    team.team.types.push(TypeDef { name: "own".into(), to: to(0), ..team.team.types[0].clone() });
    team.team.types[ALL.index()].to = to(2);
    team.group(&[0, 1]);
    for node in 0..roles.len() {
        team.team.disk_budget = BUDGET.filter(|_| node == 1);
        team.restart(node);
    }
    (0..records).for_each(|_| drop(team.write(0, ALL, "", &[1; 50_000])));
    team.run(20);
    team
}

#[test]
fn a_full_mule_takes_its_own_writes_and_wastes_no_air() {
    for roles in [&[Role::Voter; 3][..], &[Role::Voter, Role::Member, Role::Voter, Role::Observer]] {
        let mut team = full_mule(roles);
        let sent = |team: &Script| team.nodes[0].counters().sent.bulk;
        let before = sent(&team);
        for _ in 0..8 {
            team.write(1, OWN, "", &[2; 100_000]);
            team.run(2);
        }
        assert!(sent(&team) - before < 1_000_000, "{}", sent(&team) - before);
        team.write(1, OWN, "", &[2; 1_000_000]);
        team.run(10);
        let refilled = sent(&team);
        team.run(20);
        assert_eq!((team.history(0, OWN).len(), sent(&team)), (9, refilled));
    }
}

#[test]
fn a_large_write_takes_only_the_room_that_it_needs_and_small_ones_follow_it() {
    let mut team = full_mule(&[Role::Voter; 3]);
    team.group(&[1]);
    team.write(1, OWN, "", &[2; 500_000]);
    team.run(3);
    assert!(team.export(1, ALL).iter().flatten().count() > 12);
    (0..10).for_each(|key| drop(team.write(1, LATEST, &key.to_string(), &[3; 50_000])));
}

#[test]
fn a_recipient_in_reach_that_takes_nothing_leaves_a_carrier_its_room() {
    let count = |carried: usize| {
        let mut team = mule(&[Role::Voter; 3], carried);
        team.stuck_disks = vec![2];
        team.group(&[0, 1, 2]);
        team.cut = vec![(0, 2), (2, 0)];
        team.run(5);
        super::intake::fill_up(&mut team, 1, NONE, 50_000)
    };
    let [empty, full] = [0, 120].map(count);
    // A relay's windows would take the room of ten.
    assert!(full + 7 >= empty, "{full} of {empty}");
}

#[test]
fn a_full_mule_takes_what_it_is_owed_and_delivers_the_rest() {
    let mut team = full_mule(&[Role::Voter; 3]);
    team.write(0, LATEST, "plan", &[3; 600_000]);
    team.run(15);
    assert!(team.get(1, LATEST, "plan").is_some());
    for _ in 0..11 {
        for pair in [[1, 2], [0, 1]] {
            team.group(&pair);
            team.run(12);
        }
    }
    assert_eq!(team.history(2, ALL).iter().flatten().count(), 120);
}
