//! What `keep` has stay, and what it has go early.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_core::{Refusal, Start};
use rille_log::SimDisk;
use rille_types::Role::{self, Member, Observer, Voter};
use rille_types::{Keep, NodeId, NodeSet, Policy, TypeId};

use super::intake::{FINDING, fill_up, with_findings};
use super::write_plenty;
use crate::claims::answer;
use crate::roles::{give_role, team_of};
use crate::team::*;

const AGE: Keep = Keep::For(Duration::from_secs(40));
pub const AMPLE: Option<u64> = Some(256 << 20);

fn set_keep(team: &mut Script, node: usize, kind: TypeId, keep: Keep) {
    team.team.types[kind.index()].retention.of_nodes.insert(NodeId(node as u8), keep);
    team.restart(node);
}

/// The records on a node's disk.
pub fn stored(team: &Script, node: usize, kind: TypeId) -> usize {
    team.export(node, kind).into_iter().flatten().count()
}

fn problems(team: &Script, node: usize) -> String {
    team.nodes[node].problems(team.now).join(" ")
}

/// The `all` type is addressed to everybody by name. The last node is an observer, which is away.
pub fn with_absent_observer(roles: &[Role]) -> Script {
    let mut team = team_of(&[roles, &[Observer]].concat(), BUDGET);
    team.team.types[ALL.index()].to = Some(team.team.everyone());
    (0..=roles.len()).for_each(|node| team.restart(node));
    team.run(3);
    team.in_range[roles.len()] = false;
    team
}

/// The first node has ample room, and is the custodian.
fn with_custodian(roles: &[Role]) -> Script {
    let mut team = with_absent_observer(roles);
    team.team.types[ALL.index()].retention.of_nodes.insert(NodeId(0), Keep::Delivered);
    for node in 0..=roles.len() {
        team.team.disk_budget = if node == 0 { AMPLE } else { BUDGET };
        team.restart(node);
    }
    team.run(11);
    team
}

/// Brings the observer back. Returns the records and the gaps that its subscriber gets.
pub fn pass(team: &mut Script, seconds: u64) -> (usize, usize) {
    let observer = team.nodes.len() - 1;
    let (subscription, _) = team.subscribe(observer, ALL, Start::Token(Default::default()));
    team.in_range[observer] = true;
    let mut events = Vec::new();
    for _ in 0..seconds {
        team.run(1);
        events.extend(team.drain(observer, subscription).into_iter().map(|event| event.record.is_some()));
    }
    team.nodes[observer].unsubscribe(subscription);
    let records = events.iter().filter(|is_record| **is_record).count();
    (records, events.len() - records)
}

#[test]
fn history_goes_at_its_age_although_there_is_room() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    let kinds = [ALL, NONE, pose];
    kinds.into_iter().for_each(|kind| set_keep(&mut team, 0, kind, AGE));
    for _ in 0..2 {
        kinds.into_iter().for_each(|kind| (0..3).for_each(|_| drop(team.write(0, kind, "key", b"value"))));
        team.run(19);
    }
    assert_eq!(kinds.map(|kind| stored(&team, 0, kind)), [6, 6, 6]);
    team.run(6);
    assert_eq!(kinds.map(|kind| stored(&team, 0, kind)), [3, 3, 3]);
    team.run(20);
    assert_eq!(kinds.map(|kind| stored(&team, 0, kind)), [0, 1, 0], "only the current value stays");
    assert_eq!(team.history(0, ALL), [None]);
    assert_eq!(stored(&team, 1, ALL), 6, "a teammate has its own `keep`");
}

#[test]
fn no_age_takes_what_is_owed_unread_or_living() {
    let mut team = Script::new(2, None);
    let alert = team.add_urgent_type(Policy::All, Duration::from_secs(3600));
    [ALL, alert].into_iter().for_each(|kind| set_keep(&mut team, 0, kind, Keep::For(Duration::from_secs(1))));
    team.group(&[0]);
    [ALL, alert].into_iter().for_each(|kind| drop(team.write(0, kind, "", b"sample")));
    team.run(20);
    assert_eq!(team.events(0, ALL, Start::Cursor("slow".into())), records(["sample"]));
    team.group(&[0, 1]);
    team.run(20);
    assert_eq!([stored(&team, 0, ALL), stored(&team, 0, alert), stored(&team, 1, ALL)], [1, 1, 1]);
    team.nodes[0].set_cursor(team.now, "slow", None).unwrap();
    team.run(2);
    assert_eq!([stored(&team, 0, ALL), stored(&team, 0, alert)], [0, 1]);
}

#[test]
fn an_age_is_running_time_which_adds_up_over_power_cuts() {
    let mut team = Script::new(2, None);
    set_keep(&mut team, 0, ALL, Keep::For(Duration::from_secs(64)));
    team.write(0, ALL, "", b"sample");
    for boot in 0..6 {
        assert!(boot > 2 || stored(&team, 0, ALL) == 1);
        team.run(22);
        team.wall_ms += 86_400_000;
        team.now += Duration::from_secs(3600);
        team.restart(0);
    }
    assert_eq!(stored(&team, 0, ALL), 0);
}

#[test]
fn a_subscriber_that_a_restart_has_cut_off_finds_its_aged_records() {
    let mut team = Script::new(2, None);
    set_keep(&mut team, 0, ALL, Keep::For(Duration::from_secs(10)));
    let (_, token) = team.subscribe(0, ALL, Start::Token(Default::default()));
    team.write(0, ALL, "", b"sample");
    team.run(30);
    team.restart(0);
    team.run(30);
    assert_eq!(team.events(0, ALL, Start::Token(token)), records(["sample"]));
}

#[test]
fn a_full_archive_refuses_its_type_says_so_and_takes_others() {
    let mut team = with_findings(2);
    set_keep(&mut team, 0, ALL, Keep::Always);
    let count = fill_up(&mut team, 1, ALL, 50_000);
    let archived = stored(&team, 0, ALL);
    assert!(archived > 20 && team.export(0, ALL).iter().all(Option::is_some));
    assert!(problems(&team, 0).contains("no room for more of \"all\""), "{}", problems(&team, 0));
    assert!(problems(&team, 0).contains("are kept \"always\""));
    assert!(problems(&team, 1).contains("no room for more of \"all\""), "{}", problems(&team, 1));
    for writer in 0..2 {
        for _ in 0..100 {
            team.write(writer, FINDING, "", &[2; 10_000]);
            (0..100).for_each(|_| team.step());
        }
    }
    team.run(5);
    assert_eq!(team.nodes[1].status(team.now).peers[0].owed_mission_critical, 0);

    team.team.disk_budget = AMPLE;
    team.restart(0);
    team.run(20);
    assert_eq!(
        (stored(&team, 0, ALL), problems(&team, 0), problems(&team, 1)),
        (count, "".into(), "".into())
    );
}

/// An open bug.
#[test]
#[should_panic(expected = "the archive has stopped another type")]
fn a_full_archive_stops_no_other_key_type_of_its_teammates() {
    let mut team = Script::new(2, BUDGET);
    set_keep(&mut team, 0, ALL, Keep::Always);
    // So the writer is not told to stop before it is full.
    team.group(&[]);
    fill_up(&mut team, 1, ALL, 50_000);
    for _ in 0..3 {
        team.group(&[0, 1]);
        team.run(60);
        team.group(&[]);
        team.run(30);
        fill_up(&mut team, 1, ALL, 50_000);
    }
    team.group(&[0, 1]);
    team.run(60);
    let outcome = team.write_all(1, LATEST, &[("key", &[1; 50_000])]);
    assert!(outcome.is_ok(), "the archive has stopped another type: {outcome:?}");
}

#[test]
fn a_backlog_does_not_stop_a_modest_archive() {
    let mut team = with_findings(2);
    set_keep(&mut team, 0, FINDING, Keep::Always);
    (0..12).for_each(|_| drop(team.write(0, FINDING, "", &[2; 50_000])));
    team.run(12);
    team.group(&[0]);
    fill_up(&mut team, 0, ALL, 50_000);
    team.write(0, FINDING, "", b"basalt");
    assert_eq!(stored(&team, 0, FINDING), 13);
}

#[test]
fn an_archive_outlasts_a_team_file_that_lacks_its_type() {
    let mut team = Script::new(2, BUDGET);
    set_keep(&mut team, 0, ALL, Keep::Always);
    (0..10).for_each(|_| drop(team.write(1, ALL, "", &[1; 50_000])));
    team.run(5);
    assert!(!crate::left_out::run_short_without_records(&mut team));
    assert_eq!(stored(&team, 0, ALL), 10);
}

#[test]
fn by_default_an_observer_in_to_misses_nothing_and_status_names_it() {
    let mut team = with_absent_observer(&[Voter, Member]);
    let count = fill_up(&mut team, 1, ALL, 50_000);
    let Err(Refusal::DiskFull(why)) = team.write_all(1, ALL, &[("", &[1; 50_000])]) else {
        panic!("not full")
    };
    for text in [why, problems(&team, 1)] {
        assert!(text.contains("of \"all\" are kept for \"n2\""), "{text}");
    }
    assert_eq!(pass(&mut team, 20), (count, 0));
    write_plenty(&mut team, 1, ALL);
}

#[test]
fn an_observer_is_waited_for_only_as_long_as_keep_says() {
    let mut team = with_absent_observer(&[Voter, Member]);
    set_keep(&mut team, 0, ALL, Keep::WhileRoom);
    set_keep(&mut team, 1, ALL, AGE);
    let count = fill_up(&mut team, 1, ALL, 50_000);
    assert_eq!(stored(&team, 1, ALL), count);
    team.run(45);
    assert_eq!(stored(&team, 1, ALL), 0);
    set_keep(&mut team, 1, ALL, Keep::WhileRoom);
    write_plenty(&mut team, 1, ALL);
}

#[test]
fn retiring_an_observer_frees_what_was_kept_for_it() {
    let mut team = with_absent_observer(&[Voter, Member]);
    fill_up(&mut team, 1, ALL, 50_000);
    assert_eq!(answer(&mut team, 0, Request::Retire(NodeId(2))), Some(Outcome::Done));
    write_plenty(&mut team, 1, ALL);
}

#[test]
fn a_custodian_relieves_the_writers_and_reaches_the_observer_past_one_that_has_pruned() {
    let mut team = with_custodian(&[Voter, Member]);
    team.line_up();
    for _ in 0..120 {
        team.write(1, ALL, "", &[1; 50_000]);
        (0..250).for_each(|_| team.step());
    }
    assert!(stored(&team, 1, ALL) < 60);
    assert_eq!(pass(&mut team, 90), (120, 0));
}

#[test]
fn the_duty_returns_to_the_writers_with_the_custodians_role() {
    let mut team = with_custodian(&[Member, Voter]);
    give_role(&mut team, 0, Observer);
    team.in_range[0] = false;
    let count = fill_up(&mut team, 1, ALL, 50_000);
    assert_eq!(pass(&mut team, 20), (count, 0));
}

#[test]
fn an_archive_that_has_lost_its_disk_is_refilled_from_another() {
    let mut team = Script::new(3, AMPLE);
    team.team.types[ALL.index()].to = Some(NodeSet::all(3));
    (0..3).for_each(|node| set_keep(&mut team, node, ALL, if node == 1 { AGE } else { Keep::Always }));
    team.line_up();
    (0..20).for_each(|_| drop(team.write(1, ALL, "", &[1; 5000])));
    team.run(50);
    assert_eq!(stored(&team, 1, ALL), 0);
    team.replace_disk(0, SimDisk::new(9));
    team.run(60);
    assert_eq!(stored(&team, 0, ALL), 20);
}

#[test]
fn an_observer_skips_what_is_gone_without_waiting_for_a_writer_that_is_away() {
    for has_custodian in [false, true] {
        let mut team = if has_custodian {
            with_custodian(&[Voter, Member])
        } else {
            with_absent_observer(&[Voter, Member])
        };
        team.team.disk_budget = BUDGET;
        team.restart(0);
        team.group(&[0, 1, 2]);
        write_plenty(&mut team, 1, ALL);
        team.run(5);
        team.group(&[0]);
        team.run(60);
        team.replace_disk(2, SimDisk::new(9));
        let held = stored(&team, 0, ALL);
        assert_eq!(pass(&mut team, 30), (held, 1));
    }
}

#[test]
fn a_custodians_records_cross_a_node_that_has_pruned_a_stream_with_two_runs() {
    let mut team = with_custodian(&[Voter, Member]);
    team.line_up();
    let backup = team.disks[1].snapshot();
    (0..10).for_each(|_| drop(team.write(1, ALL, "", &[1; 50_000])));
    team.run(5);
    team.replace_disk(1, backup);
    team.run(15);
    team.write(1, ALL, "", b"after the fault");
    team.run(5);
    team.prune(1);
    assert_eq!(stored(&team, 1, ALL), 0);
    assert_eq!(pass(&mut team, 40), (11, 0));
}

#[test]
fn a_pause_adds_nothing_to_an_age() {
    let mut team = Script::new(2, None);
    set_keep(&mut team, 0, ALL, AGE);
    team.write(0, ALL, "", b"sample");
    team.run(15);
    team.now += Duration::from_secs(60);
    team.run(15);
    assert_eq!(stored(&team, 0, ALL), 1);
    team.run(15);
    assert_eq!(stored(&team, 0, ALL), 0);
}
