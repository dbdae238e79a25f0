//! An absent teammate has no say in the room of a superseded or deleted value, and no replicated write loses a disk by that.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_core::Notice;
use rille_types::Role::{Observer, Relay, Voter};
use rille_types::{NodeId, NodeSet, Urgency};

use crate::acknowledgements::{entries, restart_edited};
use crate::deletion::delete;
use crate::deltas::{coding_team, noise};
use crate::prefixes::delete_prefix;
use crate::roles::team_of;
use crate::team::*;
use crate::waits::backlog;

/// More than one step enters, or sweeps.
const MANY: usize = 5000;

/// Three nodes that have met, of which the last has left.
fn pair(disk_budget: Option<u64>) -> Script {
    without_last(team_of(&[Voter; 3], disk_budget))
}

fn without_last(mut team: Script) -> Script {
    team.run(3);
    *team.in_range.last_mut().unwrap() = false;
    team.run(10);
    team
}

/// Has node 0 write `count` keys, which node 1 saves in one commit.
fn write_burst(team: &mut Script, prefix: &str, count: usize, payload: &[u8]) {
    let keys: Vec<_> = (0..count).map(|key| format!("{prefix}{key}")).collect();
    team.stuck_disks = vec![1];
    team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), payload)))).unwrap();
    team.run(2);
    team.stuck_disks.clear();
    team.run(3);
}

/// How many values a node's disk holds, current or not.
fn held(team: &mut Script, node: usize) -> usize {
    team.nodes[node].flush(team.now);
    team.run(1);
    team.export(node, LATEST).iter().flatten().count()
}

#[test]
fn values_that_are_rewritten_in_bursts_go_while_a_teammate_is_away() {
    let mut team = pair(None);
    (0..3).for_each(|round| write_burst(&mut team, "", MANY, &[round]));
    assert_eq!([0, 1].map(|node| held(&mut team, node)), [MANY; 2]);
}

#[test]
fn a_node_vouches_for_the_values_that_it_has_entered_late() {
    let mut team = pair(None);
    let receipt = team.write(0, LATEST, "first", b"value");
    write_burst(&mut team, "", MANY, b"x");
    team.write(0, LATEST, "last", b"value");
    team.run(3);
    team.group(&[]);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.step();
    assert_eq!(team.answers(0), [Notice::Replicated(call)], "the acknowledgement is enough");
}

#[test]
fn deleted_prefixes_go_while_a_teammate_is_away_also_two_in_a_row_or_before_a_restart() {
    for restarts in [false, true] {
        let mut team = pair(None);
        ["north/", "south/"].into_iter().for_each(|prefix| write_burst(&mut team, prefix, MANY, b"x"));
        team.stuck_disks = vec![1];
        delete_prefix(&mut team, 0, "north/");
        delete_prefix(&mut team, 0, "south/");
        if restarts {
            team.restart(0);
        }
        team.run(2);
        team.stuck_disks.clear();
        team.run(5);
        assert_eq!([0, 1].map(|node| held(&mut team, node)), [0; 2], "restarts: {restarts}");
    }
}

#[test]
fn old_versions_go_beside_a_relay_or_an_observer() {
    for role in [Relay, Observer] {
        let mut team = without_last(team_of(&[Voter, role, Voter], None));
        for version in 0..10 {
            team.write(0, LATEST, "key", &[version]);
            team.run(3);
        }
        assert_eq!(held(&mut team, 0), 1, "{role:?}");
        team.group(&[0, 2]);
        team.run(5);
        assert_eq!(team.get(2, LATEST, "key").unwrap(), [9], "{role:?}");
    }
}

#[test]
fn coded_values_that_a_teammate_deletes_go_while_their_origin_is_away() {
    let mut team = coding_team(3, None);
    team.write(2, LATEST, "tile", &[7; 2000]);
    let mut team = without_last(team);
    delete(&mut team, 0, "tile");
    team.run(5);
    assert_eq!([0, 1].map(|node| held(&mut team, node)), [0; 2]);
}

#[test]
fn a_full_node_that_is_alone_frees_what_it_deletes() {
    let (mut team, tile) = (pair(BUDGET), noise(5000));
    let fill = |team: &mut Script, day: u8| {
        let is_written = |key: &usize| {
            team.run(1);
            let keys: Vec<_> = (0..10).map(|part| format!("{day}/{key}/{part}")).collect();
            team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (&key[..], &tile[..])))).is_ok()
        };
        (0..).take_while(is_written).count()
    };
    let first = fill(&mut team, 1);
    team.group(&[]);
    team.run(10);
    delete_prefix(&mut team, 0, "1/");
    team.run(5);
    let second = fill(&mut team, 2);
    assert!(second > first * 3 / 4, "{second} batches after {first}");
}

#[test]
fn a_full_node_finishes_versions_of_a_key_that_it_rewrites_faster_than_they_cross() {
    let mut team = Script::new(3, BUDGET);
    team.team.radio.rate_bps = 50_000;
    team.team.types[LATEST.index()].urgency = Urgency::MissionCritical;
    team.team.types[ALL.index()].to = Some(NodeSet::of(NodeId(2)));
    team.restart(0);
    team.team.disk_budget = None;
    (1..3).for_each(|node| team.restart(node));
    let mut team = without_last(team);
    team.fill(0);
    let (mut value, mut seen) = (noise(7000), BTreeSet::new());
    for version in 0..150 {
        value[0] = version;
        team.write(0, LATEST, "key", &value);
        (0..100).for_each(|_| team.step());
        seen.extend(team.get(1, LATEST, "key").map(|value| value[0]));
    }
    assert!(seen.len() >= 5, "{seen:?}");
}

#[test]
fn what_format_6_has_kept_for_absent_nodes_goes() {
    for form in ["for all", "unless deleted", "for deltas"] {
        let mut team = pair(None);
        let old = team.write(0, LATEST, "key", b"old");
        team.run(3);
        team.group(&[]);
        team.write(0, LATEST, "key", b"new");
        assert_eq!(held(&mut team, 0), 2);
        restart_edited(&mut team, 0, |log| {
            let (key, _) = entries(log, b"r").remove(0);
            let (run, end) = (u32::from_be_bytes(key[1..5].try_into().unwrap()), old.id.seq);
            let (tag, value) = match form {
                "for all" => (b"S", postcard::to_stdvec(&end)),
                "unless deleted" => (b"S", postcard::to_stdvec(&(end, Some(("key", old.version)), true))),
                _ => (b"k", postcard::to_stdvec(&[(run, 0, end), (run, end, 2 * end)])),
            };
            log.delete(&key);
            log.put(&[tag, &key[1..5], &[0; 8]].concat(), &value.unwrap());
        });
        team.run(35);
        assert_eq!(held(&mut team, 0), 1, "{form}");
    }
}

/// Node 1 has confirmed a value. It is then told to skip the next, for a third that it never gets, and that node 0 forgets.
#[test]
fn a_replicated_value_outlives_either_disk_if_its_successor_is_acknowledged_as_a_void() {
    for lost in [0, 1] {
        let mut team = pair(None);
        let receipt = team.write(0, LATEST, "key", b"1");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(3);
        assert_eq!(team.answers(0), [Notice::Replicated(call)]);
        team.group(&[]);
        team.run(10);
        team.write(0, LATEST, "key", b"2");
        backlog(&mut team, 0);
        let backup = team.disks[0].snapshot();
        team.write(0, LATEST, "key", b"3");
        team.group(&[0, 1]);
        while team.get(1, LATEST, "other-5").is_none() {
            team.step();
        }
        team.replace_disk(0, backup);
        let deadline = team.now + Duration::from_secs(60);
        while team.export(0, LATEST).contains(&Some(b"1".into())) {
            assert!(team.now < deadline, "the first version stays");
            team.nodes[0].flush(team.now);
            (0..50).for_each(|_| team.step());
        }
        team.group(&[1 - lost, 2]);
        team.run(60);
        assert!(team.get(2, LATEST, "key").is_some(), "without node {lost}");
    }
}
