//! Every voter and member logs every lasting record that it takes.

use rand::Rng;
use rille_core::Notice;
use rille_log::SimDisk;
use rille_types::Role::{Member, Observer, Voter};

use super::copies::{confirm, meet};
use super::*;
use crate::roles::team_of;
use crate::team::{ALL, BUDGET, records};

#[test]
fn voters_and_members_log_lasting_records_unasked_and_no_brief_ones() {
    for (policy, expiry) in [(Policy::All, 11), (Policy::Latest, 11), (Policy::All, 10), (Policy::Latest, 10)]
    {
        let mut team = team_of(&[Voter, Voter, Member, Observer], None);
        let kind = team.add_urgent_type(policy, Duration::from_secs(expiry));
        team.run(3);
        team.write(0, kind, "slope", b"steep");
        team.run(1);
        let logged = [1, 2, 3].map(|node| team.export(node, kind).len());
        assert_eq!(logged, if expiry > 10 { [1, 1, 0] } else { [0; 3] }, "{policy:?} {expiry}");
    }
}

#[test]
fn a_voter_that_was_not_asked_keeps_a_confirmed_record() {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    meet(&mut team, &[0, 1]);
    confirm(&mut team, kind, "", b"rockfall");
    meet(&mut team, &[0, 1, 2]);
    team.group(&[]);
    team.restart_process(2);
    team.replace_disk(0, SimDisk::new(9));
    meet(&mut team, &[0, 2]);
    assert_eq!([0, 2].map(|node| team.history(node, kind).len()), [1, 1]);
}

#[test]
fn a_refilled_holder_logs_the_rewrite_of_a_confirmed_value() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    confirm(&mut team, kind, "gate", b"open");
    team.group(&[]);
    team.replace_disk(1, SimDisk::new(9));
    team.run(2);
    team.write(0, kind, "gate", b"shut");
    meet(&mut team, &[0, 1]);
    team.replace_disk(0, SimDisk::new(10));
    meet(&mut team, &[0, 1]);
    team.group(&[]);
    for node in 0..2 {
        team.restart_process(node);
        team.run(1);
        assert_eq!(team.get(node, kind, "gate"), Some(b"shut".into()), "node {node}");
    }
}

/// The team meets between one lost disk and the next, and its clocks run on.
#[test]
fn no_history_of_lost_disks_and_restarts_loses_a_record() {
    for seed in 0..24 {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let (size, policy) =
            (2 + seed as usize % 2, if seed % 3 == 0 { Policy::Latest } else { Policy::All });
        let (mut team, kind) = team(size, rng.random(), policy, 900);
        let mut written = Vec::new();
        for number in 0..8u8 {
            team.wall_ms += 10_000;
            written.push(Some(noise(number.into(), [20, 2000][rng.random_range(0..2)])));
            confirm(&mut team, kind, &number.to_string(), written.last().unwrap().as_ref().unwrap());
            match rng.random_range(0..4) {
                0 => (0..size).for_each(|node| team.restart_process(node)),
                1 => team.restart(rng.random_range(0..size)),
                _ => team.replace_disk(rng.random_range(0..size), SimDisk::new(9)),
            }
            team.run_lossy(10_000, 10, seed);
        }
        team.group(&[]);
        for node in 0..size {
            team.restart_process(node);
            team.run(3);
            for (what, found) in [("history", team.history(node, kind)), ("export", team.export(node, kind))]
            {
                let mut numbers =
                    Vec::from_iter(found.iter().filter_map(|it| written.iter().position(|own| own == it)));
                if policy == Policy::Latest {
                    numbers.sort();
                }
                assert_eq!(numbers, Vec::from_iter(0..8), "seed {seed}, {what} of node {node}");
            }
        }
    }
}

#[test]
fn restarts_log_nothing_again() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(3, true, policy, 3600);
        for key in 0..100 {
            team.write(0, kind, &key.to_string(), &noise(key, 1000));
            play(&mut team, 100, everybody);
        }
        let copies = |team: &Script, node: usize| team.find_on_disk(node, &noise(50, 1000)).len();
        for round in 0..9 {
            if round % 2 == 0 {
                team.restart(round % 3)
            } else {
                team.restart_process(round % 3)
            }
            team.run(10);
        }
        assert_eq!([0, 1, 2].map(|node| copies(&team, node)), [1; 3], "{policy:?}");
    }
}

#[test]
fn an_export_has_a_boot_that_came_late_before_the_next() {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    team.group(&[0, 2]);
    team.restart_undated(0);
    team.write(0, kind, "", b"first");
    team.run(1);
    team.group(&[]);
    team.restart(0);
    team.run(1);
    team.group(&[0, 1]);
    team.run(1);
    team.write(0, kind, "", b"second");
    team.run(3);
    assert_eq!(team.export(1, kind), records(["second"]));
    team.wall_ms += 1000;
    meet(&mut team, &[0, 1, 2]);
    (0..3).for_each(|node| assert_eq!(team.export(node, kind), records(["first", "second"]), "node {node}"));
}

#[test]
fn an_export_has_a_lost_disks_records_first_though_they_came_last() {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    meet(&mut team, &[0, 2]);
    confirm(&mut team, kind, "", b"first");
    team.wall_ms += 1000;
    team.replace_disk(0, SimDisk::new(9));
    meet(&mut team, &[0, 1]);
    confirm(&mut team, kind, "", b"second");
    team.wall_ms += 1000;
    meet(&mut team, &[0, 1, 2]);
    (0..3).for_each(|node| assert_eq!(team.export(node, kind), records(["first", "second"]), "node {node}"));
}

#[test]
fn a_node_without_room_confirms_nothing_and_logs_all_once_it_has_some() {
    let mut team = Script::new(3, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(3);
    team.group(&[]);
    team.fill(1);
    while team.write_all(1, ALL, &[("", &[1; 500])]).is_ok() {}
    team.cut = vec![(1, 2), (2, 1)];
    team.group(&[0, 1]);
    let receipts = [0, 1].map(|seed| team.write(0, kind, "", &noise(seed, 2000)));
    let call = team.nodes[0].wait_replicated(team.now, receipts[1].clone()).unwrap();
    team.run(10);
    assert_eq!(team.history(1, kind).len(), 2);
    assert_eq!((team.export(1, kind).len(), team.answers(0)), (0, Vec::new()));
    team.nodes[0].cancel_wait(call);
    team.cut.clear();
    meet(&mut team, &[0, 1, 2]);
    team.run(30);
    assert_eq!(team.export(1, kind).len(), 2);
}

#[test]
fn unasked_copies_leave_room_for_writes_and_confirmations() {
    let mut team = Script::new(3, None);
    let [noisy, alert] = [(); 2].map(|()| team.add_urgent_type(Policy::All, Duration::from_secs(3600)));
    team.team.disk_budget = BUDGET;
    team.restart(1);
    meet(&mut team, &[0, 1]);
    for seed in 0..2500 {
        team.write(0, noisy, "", &noise(seed, 2000));
        (0..25).for_each(|_| team.step());
    }
    assert!((100..2000).contains(&team.export(1, noisy).len()));
    team.write(1, ALL, "", &[1; 50_000]);
    let receipt = team.write(0, alert, "", b"rockfall");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(1);
    assert_eq!(
        (team.answers(0), team.export(1, alert)),
        (vec![Notice::Replicated(call)], records(["rockfall"]))
    );
}

/// Node 1 has a budget, and has had more alerts than fit in it.
fn flooded() -> (Script, TypeId) {
    let mut team = Script::new(2, None);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(3600));
    team.team.disk_budget = BUDGET;
    team.restart(1);
    team.run(3);
    for seed in 0..1500 {
        team.write(0, kind, "", &noise(seed, 2000));
        (0..25).for_each(|_| team.step());
    }
    (team, kind)
}

#[test]
fn optional_copies_leave_the_room_for_the_largest_write() {
    let (mut team, kind) = flooded();
    assert!(team.export(1, kind).len() > 100);
    for _ in 0..3 {
        team.write(1, ALL, "", &noise(0, 900_000));
        team.run(5);
    }
}

#[test]
fn a_refills_copies_are_not_optional() {
    let (mut team, kind) = flooded();
    let optional = team.export(1, kind).len();
    team.group(&[]);
    team.replace_disk(1, SimDisk::new(9));
    team.run(6);
    team.restart(1);
    team.group(&[0, 1]);
    team.run(40);
    let refilled = team.export(1, kind).len();
    assert!(refilled > optional * 3 / 2, "{refilled} against {optional}");
}

/// The origin may stay away, and a node that has missed the values may come.
#[test]
fn a_team_that_wakes_sends_each_value_about_once() {
    const VALUES: u64 = 300;
    for case in 0..8 {
        let [broadcast, has_origin, is_power_cut] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut team, kind) = team(8, broadcast, Policy::Latest, 3600);
        team.group(&[0, 1, 2, 3, 4, 5, 6]);
        for key in 0..VALUES {
            team.write(0, kind, &key.to_string(), &noise(key, 400));
            (0..75).for_each(|_| team.step());
        }
        team.run(3);
        for node in 0..7 {
            if is_power_cut && node != 6 { team.restart(node) } else { team.restart_process(node) }
        }
        let (first, mut bytes) = (usize::from(!has_origin), 0);
        let has_all = |team: &mut Script, node| {
            let values =
                team.read(node, kind, rille_core::Keys::Prefix { prefix: String::new(), from: None });
            values.in_step && values.records.len() == VALUES as usize
        };
        let mut seconds = 0;
        loop {
            let before = bytes;
            play(&mut team, 2000, |from, to, frame| {
                bytes += if to == 3 && from >= first && frame.len() > 400 { frame.len() } else { 0 };
                from.min(to) >= first
            });
            seconds += 2;
            assert!(seconds < 120, "case {case}");
            if bytes - before < 2000 && (first..8).all(|node| has_all(&mut team, node)) {
                break;
            }
        }
        let times = bytes as f64 / (VALUES * 400) as f64;
        assert!(times < 2.0, "case {case}: node 3 has been sent the values {times:.1} times");
    }
}
