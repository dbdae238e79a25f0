//! Living records outlast a restart of their node's process.

use rille_core::{Keys, Notice, Start, Token};

use super::*;
use crate::team::{BUDGET, records};

#[test]
fn records_that_no_teammate_had_come_in_order_after_any_number_of_restarts() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::All, 60);
        team.group(&[]);
        for payload in ["a", "b", "c"] {
            team.write(0, kind, "", payload.as_bytes());
            team.run(2);
            team.write(0, kind, "", payload.repeat(2).as_bytes());
            team.restart_process(0);
        }
        team.restart_process(0);
        team.write(0, kind, "", b"d");
        team.group(&[0, 1]);
        team.run(3);
        for node in [0, 1] {
            assert_eq!(team.history(node, kind), records(["a", "aa", "b", "bb", "c", "cc", "d"]));
        }
    }
}

#[test]
fn nobody_gets_a_record_again_and_a_new_one_does_not_wait_for_those_that_it_has() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::All, 600);
        for seed in 0..200 {
            team.write(0, kind, "", &noise(seed, 1000));
            play(&mut team, 100, everybody);
        }
        let tokens = [0, 1].map(|node| {
            let (subscription, mut token) = team.subscribe(node, kind, Start::Token(Token::default()));
            team.drain(node, subscription).iter().for_each(|event| token.advance(event));
            token
        });
        team.restart_process(0);
        play(&mut team, 1000, everybody);
        team.write(0, kind, "", b"new");
        play(&mut team, 100, |from, _, _| from != 0);
        for millis in [390, 10_000] {
            play(&mut team, millis, everybody);
            for (node, token) in tokens.iter().enumerate() {
                assert_eq!(team.events(node, kind, Start::Token(token.clone())), records(["new"]));
                assert_eq!(team.history(node, kind).len(), 201);
            }
        }
    }
}

#[test]
fn a_record_is_as_old_after_a_restart_as_before_and_of_unknown_age_after_a_power_cut() {
    let (mut team, kind) = team(2, true, Policy::All, 10);
    team.group(&[]);
    team.write(0, kind, "", b"old");
    team.run(6);
    team.write(0, kind, "", b"young");
    team.run(2);
    team.restart_process(0);
    assert_eq!(team.history(0, kind), records(["old", "young"]));
    team.run(2);
    team.group(&[0, 1]);
    team.run(3);
    assert_eq!(team.history(1, kind), [None, Some(b"young".into())]);
    team.restart(0);
    assert_eq!(team.history(0, kind), []);
    team.restart_process(0);
    assert_eq!(team.history(0, kind), []);
}

#[test]
fn the_newest_value_of_each_key_passes_a_relay_and_brings_its_listeners_level() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 60);
        team.group(&[0, 1]);
        team.write(0, kind, "mode", b"driving");
        team.write(0, kind, "light", b"on");
        team.run(1);
        team.group(&[]);
        team.write(0, kind, "mode", b"stuck");
        team.restart_process(0);
        team.write(0, kind, "arm", b"stowed");
        team.restart(2);
        play(&mut team, 5000, chain);
        for node in 0..3 {
            let values =
                team.read(node, kind, Keys::Prefix { prefix: String::new(), from: Default::default() });
            let payloads: Vec<_> = values.records.iter().map(|record| &record.payload[..]).collect();
            assert_eq!(payloads, [&b"stowed"[..], b"on", b"stuck"], "{broadcast} {node}");
            assert!(values.in_step, "{broadcast} {node}");
        }
    }
}

#[test]
fn a_wait_for_a_survivor_ends_when_a_teammate_has_saved_it() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(2, true, policy, 60);
        team.group(&[]);
        let receipt = team.write(0, kind, "slope", b"steep");
        team.restart_process(0);
        team.write(0, kind, "other", b"");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(2);
        assert!(team.notices[0].is_empty());
        team.group(&[0, 1]);
        let end = team.now + Duration::from_secs(3);
        while team.notices[0].is_empty() && team.now < end {
            team.step();
        }
        assert!(matches!(team.notices[0][..], [Notice::Replicated(done)] if done == call));
        assert_eq!(team.export(1, kind), records(["steep"]));
    }
}

#[test]
fn no_older_value_comes_back_from_a_damaged_disk() {
    let (mut team, kind) = team(2, true, Policy::Latest, 60);
    team.group(&[]);
    for payload in ["driving", "stuck in the sand"] {
        team.write(0, kind, "mode", payload.as_bytes());
    }
    team.write(0, kind, "light", b"on");
    team.damage_first(0, b"stuck in the sand");
    for _ in 0..2 {
        team.restart_process(0);
        team.run(6);
        assert_eq!(team.history(0, kind), []);
    }
}

#[test]
fn pruning_spares_survivors() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.group(&[]);
    team.write(0, kind, "", b"steep");
    team.restart_process(0);
    team.fill(0);
    team.run(12);
    team.prune(0);
    team.restart_process(0);
    assert_eq!(team.history(0, kind), records(["steep"]));
}

#[test]
fn no_read_goes_back_to_a_value_whose_successor_a_restart_has_taken() {
    for (expiry, restarted) in [(8, 0), (8, 1), (60, 0), (60, 1)] {
        let (mut team, kind) = team(2, true, Policy::Latest, expiry);
        team.write(0, kind, "drill", b"go");
        team.run(1);
        team.write(1, kind, "drill", b"stop");
        run_until_read(&mut team, 0, (kind, "drill"), b"stop");
        assert_eq!(team.get(restarted, kind, "drill").unwrap(), b"stop");
        if restarted == 0 {
            team.group(&[]);
            team.restart_process(0);
        } else {
            team.restart(1);
        }
        let end = team.now + Duration::from_secs(3);
        while team.now < end {
            team.step();
            assert_ne!(team.get(restarted, kind, "drill"), Some(b"go".into()), "{expiry} {restarted}");
        }
        let values = team.read(restarted, kind, Keys::One("drill".into()));
        if (expiry, restarted) == (60, 1) {
            // A lasting value comes back from the teammate.
            assert!(values.records[0].payload == b"stop"[..] && values.in_step);
        } else {
            assert!(values.records.is_empty() && !values.in_step, "{expiry} {restarted}");
        }
        team.write(restarted, kind, "drill", b"wait");
        assert_eq!(team.get(restarted, kind, "drill").unwrap(), b"wait");
    }
}

#[test]
fn a_brief_value_is_read_after_a_clean_stop_unless_it_has_lost_and_after_a_crash_if_it_is_new() {
    let (mut team, kind) = team(2, true, Policy::Latest, 10);
    // By then the values that the last crash may have taken have expired.
    team.run(20);
    for (node, key) in [(0, "arm"), (1, "light"), (0, "drill"), (1, "drill"), (1, "gate"), (0, "gate")] {
        team.write(node, kind, key, &[node as u8]);
        play(&mut team, 100, everybody);
    }
    let read = |team: &mut Script| {
        ["arm", "light", "drill", "gate"].map(|key| team.get(1, kind, key).map(|of| of[0]))
    };
    team.stop_and_start(1);
    assert_eq!(read(&mut team), [None, Some(1), Some(1), None]);
    team.run(2);
    assert_eq!(read(&mut team), [Some(0), Some(1), Some(1), Some(0)]);
    team.restart(1);
    team.run(2);
    assert_eq!(read(&mut team), [None; 4]);
    assert!(!team.read(1, kind, Keys::One("arm".into())).in_step);
    assert_eq!(team.read_each(1, kind, Keys::One("arm".into())).records.len(), 1);
    // A clean stop does not vouch for what the crash has taken.
    team.stop_and_start(1);
    team.run(2);
    team.write(0, kind, "arm", &[0]);
    team.run(1);
    assert_eq!(read(&mut team), [Some(0), None, None, None]);
    // The doubt ends with the values from before the crash.
    team.run(6);
    let values = team.read(1, kind, Keys::Prefix { prefix: String::new(), from: None });
    assert!(values.in_step && values.records.len() == 1);
}

#[test]
fn a_raised_expiry_brings_back_no_value_that_has_lost() {
    let (mut team, kind) = team(2, true, Policy::Latest, 10);
    team.run(20);
    for (node, payload) in [(0, "go"), (1, "stop")] {
        team.write(node, kind, "drill", payload.as_bytes());
        team.run(1);
    }
    team.team.types[kind.index()].limits.as_mut().unwrap().expiry = Duration::from_secs(20);
    team.restart_process(0);
    assert_eq!((team.history(0, kind), team.get(0, kind, "drill")), (records(["go"]), None));
}

#[test]
fn no_crash_forgets_that_a_brief_value_has_been_shown() {
    [0, 260].into_iter().for_each(assert_loser_is_withheld_after_crash);
}

fn assert_loser_is_withheld_after_crash(millis: u64) {
    let (mut team, kind) = team(3, true, Policy::Latest, 10);
    team.write(1, kind, "light", b"on");
    team.write(0, kind, "drill", b"go");
    team.run(1);
    team.call_write(1, kind, &[("drill", b"stop")]).unwrap();
    while team.get(2, kind, "drill").unwrap() == b"go" {
        team.step();
    }
    play(&mut team, millis, everybody);
    team.group(&[0, 2]);
    team.restart(2);
    team.run(3);
    assert_eq!(team.get(2, kind, "drill"), None, "the loser is read");
}

#[test]
fn a_new_record_waits_only_for_the_survivors_that_were_missed() {
    for (broadcast, missed) in [(false, 1), (true, 1), (false, 20), (true, 20)] {
        let (mut team, kind) = team_with_history(broadcast);
        team.group(&[]);
        for _ in 0..missed {
            team.write(0, kind, "", b"missed");
            play(&mut team, 100, |_, _, _| false);
        }
        team.restart_process(0);
        team.group(&[0, 1]);
        play(&mut team, 1000, everybody);
        team.write(0, kind, "", b"new");
        play(&mut team, 490, everybody);
        assert_eq!(team.history(1, kind).len(), HISTORY + missed + 1, "{broadcast} {missed}");
    }
}

#[test]
fn a_relay_passes_on_a_new_record_ahead_of_the_survivors_that_a_far_node_has() {
    for (broadcast, missed) in [(false, 0), (true, 0), (true, 1)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        for seed in 0..HISTORY {
            team.write(0, kind, "", &noise(seed as _, 1000));
            play(&mut team, 100, everybody);
        }
        team.group(&[0, 1]);
        (0..missed).for_each(|_| _ = team.write(0, kind, "", b"missed"));
        team.restart_process(0);
        team.run(12);
        play(&mut team, 4000, chain);
        team.call_write(0, kind, &[("", b"new")]).unwrap();
        play(&mut team, 2000, chain);
        assert_eq!(team.history(2, kind).len(), HISTORY + missed + 1, "{broadcast} {missed}");
    }
}

const HISTORY: usize = 400;

/// Two nodes that both have more living records than can cross in a few seconds.
fn team_with_history(broadcast: bool) -> (Script, TypeId) {
    let (mut team, kind) = team(2, broadcast, Policy::All, 600);
    for seed in 0..HISTORY {
        team.write(0, kind, "", &noise(seed as _, 1000));
        play(&mut team, 100, everybody);
    }
    (team, kind)
}

#[test]
fn a_teammate_logs_each_record_once_however_often_it_survives() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(2, true, policy, 60);
        let mut receipts = Vec::new();
        for key in ["a", "b", "c"] {
            receipts.push(team.write(0, kind, key, key.as_bytes()));
            for receipt in &receipts {
                team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
            }
            team.run(2);
            assert_eq!(team.notices[0].len(), receipts.len());
            team.restart_process(0);
            team.run(2);
        }
        assert_eq!(team.export(1, kind), records(["a", "b", "c"]), "{policy:?}");
    }
}

#[test]
fn a_wait_is_not_held_up_by_survivors_that_the_teammate_has_had() {
    for broadcast in [false, true] {
        let (mut team, kind) = team_with_history(broadcast);
        team.restart_process(0);
        play(&mut team, 1000, everybody);
        let receipt = team.write(0, kind, "", b"new");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        play(&mut team, 1000, everybody);
        assert!(matches!(team.notices[0][..], [Notice::Replicated(done)] if done == call), "{broadcast}");
        let written: Vec<_> = team.history(0, kind);
        assert!(written.len() == HISTORY + 1 && team.export(1, kind) == written, "{broadcast}");
    }
}

#[test]
fn a_raised_expiry_gives_a_survivor_no_longer_life() {
    for uptime in [0, 30] {
        let (mut team, kind) = team(1, true, Policy::All, 5);
        team.run(uptime);
        team.write(0, kind, "", b"steep");
        team.team.types[kind.index()].limits.as_mut().unwrap().expiry = Duration::from_secs(30);
        team.restart_process(0);
        assert_eq!(team.history(0, kind).len(), 1);
        team.run(5);
        assert_eq!(team.history(0, kind), []);
    }
}

#[test]
fn a_new_local_value_replaces_a_survivor_though_the_wall_clock_has_gone_back() {
    let (mut team, kind) = team(1, true, Policy::None, 60);
    team.wall_ms = 1_000_000;
    team.write(0, kind, "mode", b"driving");
    team.wall_ms = 1;
    team.restart_process(0);
    team.write(0, kind, "mode", b"stuck");
    assert_eq!(team.get(0, kind, "mode").unwrap(), b"stuck");
    assert_eq!(team.history(0, kind), records(["driving", "stuck"]));
}

#[test]
fn a_teammate_that_has_only_some_survivors_passes_on_their_first_copies() {
    for (broadcast, contact) in [(true, 1500), (true, 3000), (false, 1500)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        for seed in 0..HISTORY {
            team.call_write(0, kind, &[("", &noise(seed as _, 1000))]).unwrap();
            play(&mut team, 100, |from, to, _| from + to == 1);
        }
        team.restart_process(0);
        play(&mut team, contact, |from, to, _| from + to == 1);
        team.group(&[1, 2]);
        team.run(60);
        assert_eq!(team.history(2, kind).len(), HISTORY, "{broadcast} {contact}");
        assert!(team.history(2, kind) == team.history(0, kind), "{broadcast} {contact}");
    }
}

#[test]
fn an_origin_that_has_lost_its_records_passes_them_on_like_a_teammates() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        team.group(&[0, 1]);
        team.write(1, kind, "", b"steep");
        team.run(1);
        team.replace_disk(1, rille_log::SimDisk::new(9));
        play(&mut team, 20_000, chain);
        (0..3)
            .for_each(|node| assert_eq!(team.history(node, kind), records(["steep"]), "{broadcast} {node}"));
    }
}

#[test]
fn pruning_spares_a_confirmed_copy_across_restarts_until_it_has_expired() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(60));
    let receipt = team.write(0, kind, "", b"steep");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(3);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    team.group(&[]);
    team.fill(1);
    for boot in 1..=7 {
        team.restart(1);
        team.run(12);
        team.write(1, kind, "", b"");
        team.prune(1);
        assert_eq!(team.export(1, kind).contains(&Some(b"steep".into())), boot < 6, "{boot}");
    }
}
