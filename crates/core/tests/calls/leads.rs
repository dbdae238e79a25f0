//! A time-sensitive write that loses to an earlier one, whose version has a lead, is reported.

use std::time::Duration;

use rille_core::Write;
use rille_types::{Policy, TypeId};

use crate::conflicts::{assert_outcome, outcome};
use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;
const BRIEF: Duration = Duration::from_secs(10);
const HOUR: Duration = Duration::from_secs(3600);

fn met(expiry: Duration) -> (Script, TypeId) {
    let mut team = Script::new(3, None);
    team.wall_ms = TODAY_MS;
    let kind = team.add_urgent_type(Policy::Latest, expiry);
    pass(&mut team, 7000);
    (team, kind)
}

/// Lets the wall clock keep time too.
fn keeping_time(team: &mut Script, act: impl FnOnce(&mut Script)) {
    let began = team.now;
    act(team);
    team.wall_ms += (team.now - began).as_millis() as u64;
}

fn pass(team: &mut Script, millis: u64) {
    let end = team.now + Duration::from_millis(millis);
    while team.now < end {
        keeping_time(team, Script::step);
    }
}

fn put(team: &mut Script, node: usize, kind: TypeId, payload: &str) {
    keeping_time(team, |team| drop(team.write(node, kind, "key", payload.as_bytes())));
}

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    pass(team, 3000);
}

/// Node 0 writes another key by a clock that is ahead.
fn glitch(team: &mut Script, kind: TypeId, lead: Duration) {
    let write = Write { kind, key: "other".into(), payload: "".into(), after: 0 };
    team.nodes[0].write(team.now, team.wall_ms + lead.as_millis() as u64, vec![write]).unwrap();
    pass(team, 5000);
}

/// Node 1 is off while `meanwhile` happens.
fn sleep(team: &mut Script, meanwhile: impl FnOnce(&mut Script)) {
    team.in_range[1] = false;
    let asleep = team.disks[1].snapshot();
    meanwhile(team);
    team.replace_disk(1, asleep);
}

#[test]
fn a_write_that_loses_to_the_lead_of_a_short_power_cut_is_reported() {
    for (gap_ms, restarts) in [(60, false), (1000, false), (60, true), (1000, true)] {
        let (mut team, kind) = met(BRIEF);
        team.group(&[]);
        put(&mut team, 0, LATEST, "commit");
        team.restart(0);
        put(&mut team, 0, kind, "earlier");
        pass(&mut team, gap_ms);
        put(&mut team, 1, kind, "later");
        if restarts {
            (0..2).for_each(|node| team.restart_process(node));
        }
        meet(&mut team);
        // A node that has crashed withholds the brief values from before.
        let readers = if restarts { 2..3 } else { 0..3 };
        for node in readers.clone() {
            assert_eq!(
                outcome(&mut team, node, kind),
                ("earlier".into(), Some("later".into())),
                "{gap_ms} ms"
            );
        }
        put(&mut team, 2, kind, "last");
        pass(&mut team, 1000);
        readers.for_each(|node| assert_eq!(outcome(&mut team, node, kind), ("last".into(), None)));
    }
}

#[test]
fn a_write_that_loses_to_a_lead_which_a_second_restart_has_inherited_is_reported() {
    let (mut team, brief) = met(BRIEF);
    let kind = team.add_urgent_type(Policy::Latest, HOUR);
    pass(&mut team, 7000);
    team.group(&[]);
    put(&mut team, 0, LATEST, "commit");
    for kind in [brief, kind] {
        team.restart(0);
        put(&mut team, 0, kind, "earlier");
    }
    pass(&mut team, 200);
    put(&mut team, 1, kind, "later");
    team.restart_process(0);
    meet(&mut team);
    assert_outcome(&mut team, kind, "earlier", Some("later"));
}

/// What happens between the two writes and the meeting.
#[derive(Clone, Copy, Debug)]
enum Then {
    Nothing,
    WinnerRestarts,
    LoserRestarts,
    LoserLosesPower,
    ReaderLosesPower,
}

#[test]
fn a_sleepers_write_that_loses_to_the_lead_of_a_fast_clock_is_reported() {
    use Then::*;
    // The sleep makes up half of the lead, or the sleeper's clock is set: back, or on as by a sleep of over a day.
    for (lead, set_s) in [(Duration::from_secs(50), 0), (HOUR, -600), (HOUR * 100, 25 * 3600)] {
        for then in [Nothing, WinnerRestarts, LoserRestarts, LoserLosesPower, ReaderLosesPower] {
            println!("{lead:?} ahead, set by {set_s} s, {then:?}");
            let (mut team, kind) = met(HOUR);
            glitch(&mut team, kind, lead);
            sleep(&mut team, |team| {
                pass(team, 55_000);
                put(team, 0, kind, "earlier");
                pass(team, 5000);
                team.wall_ms = team.wall_ms.saturating_add_signed(set_s * 1000);
            });
            put(&mut team, 1, kind, "later");
            match then {
                Nothing => {}
                WinnerRestarts => team.restart_process(0),
                LoserRestarts => team.restart_process(1),
                LoserLosesPower => team.restart(1),
                ReaderLosesPower => team.restart(2),
            }
            meet(&mut team);
            assert_outcome(&mut team, kind, "earlier", Some("later"));
            put(&mut team, 2, kind, "last");
            pass(&mut team, 1000);
            assert_outcome(&mut team, kind, "last", None);
        }
    }
}

#[test]
fn a_write_that_loses_to_a_fast_clock_which_its_node_has_never_heard_is_reported() {
    let (mut team, kind) = met(HOUR);
    team.group(&[]);
    glitch(&mut team, kind, HOUR);
    for (node, payload) in [(0, "earlier"), (2, "between"), (1, "later")] {
        put(&mut team, node, kind, payload);
        pass(&mut team, 200);
    }
    meet(&mut team);
    assert_outcome(&mut team, kind, "earlier", Some("later"));
}

#[test]
fn a_reply_leaves_no_conflict_though_it_follows_a_fast_clock() {
    let (mut team, kind) = met(HOUR);
    glitch(&mut team, kind, HOUR);
    for node in [0, 1, 2, 1, 0] {
        put(&mut team, node, kind, &node.to_string());
        while team.get(usize::from(node == 0), kind, "key").is_none() {
            pass(&mut team, 1);
        }
        pass(&mut team, 100);
        assert_outcome(&mut team, kind, &node.to_string(), None);
    }
}

#[test]
fn with_right_clocks_restarts_make_no_conflict_of_an_earlier_write() {
    for (node, is_power_cut) in (0..3).flat_map(|node| [(node, false), (node, true)]) {
        let (mut team, kind) = met(HOUR);
        // The winner's age is then noted with this one's.
        put(&mut team, 1, kind, "first");
        for (node, payload) in [(0, "earlier"), (1, "later")] {
            pass(&mut team, 2000);
            put(&mut team, node, kind, payload);
        }
        pass(&mut team, 200_000);
        if is_power_cut {
            team.restart(node)
        } else {
            team.restart_process(node)
        }
        meet(&mut team);
        assert_outcome(&mut team, kind, "later", None);
    }
}
