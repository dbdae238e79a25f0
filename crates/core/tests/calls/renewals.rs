//! A reboot renews every task that its node holds. That takes no node down, however little room the disks have.

use std::sync::Arc;

use rille_claims::{Outcome, Request};
use rille_core::{Node, Notice, Refusal};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::claims::problems;
use crate::team::*;

const MIB: u64 = 1 << 20;

/// Makes calls on node 0, all at once, and waits two minutes at most for their answers.
fn ask(team: &mut Script, requests: impl IntoIterator<Item = Request>) -> Option<Vec<Outcome>> {
    let calls =
        requests.into_iter().filter_map(|request| team.nodes[0].claim(team.now, request).ok()).count();
    let mut answers = Vec::new();
    for _ in 0..60_000 {
        if answers.len() == calls {
            return Some(answers);
        }
        team.step();
        answers.extend(team.notices[0].drain(..).filter_map(|notice| match notice {
            Notice::Claim(_, outcome) => Some(outcome),
            _ => None,
        }));
    }
    None
}

/// Node 0 holds up to so many tasks with names of `length` bytes. Returns how many.
fn hold(team: &mut Script, tasks: usize, length: usize) -> usize {
    team.reboot(0);
    team.run(3);
    claim_names(team, tasks, length)
}

/// The same without a reboot first.
fn claim_names(team: &mut Script, tasks: usize, length: usize) -> usize {
    let name = |number| format!("{number:x<length$}");
    let claim =
        |first| ask(team, (first..tasks.min(first + 100)).map(name).map(Request::Claim)).unwrap().len();
    (0..tasks).step_by(100).map(claim).sum()
}

fn small_disk(seed: u64, bytes: u64) -> SimDisk {
    let disk = SimDisk::new(seed);
    disk.allow_set_aside();
    disk.set_capacity(Some(bytes));
    disk
}

fn team_on_disks(size: usize, budget: Option<u64>, bytes: u64) -> Script {
    let mut team = Script::new(size, budget);
    for node in 0..size {
        let disk = small_disk(node as u64, bytes);
        Node::format(&team.team, NodeId(node as u8), Arc::new(disk.clone())).unwrap();
        team.replace_disk(node, disk);
    }
    team
}

/// Other files take all that is free.
fn fill(disk: &SimDisk) {
    disk.set_capacity(Some(disk.used()));
}

/// Each reboot gives each task the next fencing number.
fn reboot_often(team: &mut Script, tasks: usize, reboots: u64) {
    for fence in 2..reboots + 2 {
        team.reboot(0);
        let answers = ask(team, [Request::Mine]);
        let Some([Outcome::Mine(held)]) = answers.as_deref() else { panic!("no list for number {fence}") };
        assert!(held.len() == tasks && held.iter().all(|(_, it)| *it == fence), "number {fence}");
    }
}

#[test]
fn renewals_go_on_where_other_files_have_filled_disks() {
    for (budget, tasks, reboots) in
        [(None, 2000, 12), (Some(16 * MIB), 2000, 6), (Some(16 * MIB), 30, 100), (Some(4 * MIB), 100, 30)]
    {
        for full in [0..1, 1..3] {
            let team = &mut team_on_disks(3, budget, 64 * MIB);
            assert_eq!(hold(team, tasks, 20), tasks);
            team.disks[full].iter().for_each(fill);
            reboot_often(team, tasks, reboots);
        }
    }
}

#[test]
fn renewals_wait_for_room_while_a_program_takes_all_that_is_freed() {
    for (budget, tasks) in [(None, 2000), (Some(16 * MIB), 500), (Some(4 * MIB), 100)] {
        for full in [0..1, 1..3] {
            let team = &mut team_on_disks(3, budget, 64 * MIB);
            hold(team, tasks, 20);
            let (mut fence, mut waits) = (1, 0);
            while waits < 5 {
                team.reboot(0);
                team.nodes[0].claim(team.now, Request::Mine).unwrap();
                let is_answer = |notice: &Notice| matches!(notice, Notice::Claim(..));
                let answer = (0..10_000).find_map(|_| {
                    team.disks[full.clone()].iter().for_each(fill);
                    team.step();
                    team.notices[0].drain(..).find(is_answer)
                });
                match answer {
                    Some(answer) => fence = raised(&answer, tasks, fence),
                    None => waits += 1,
                }
            }
            let said: String = full.clone().map(|node| problems(team, node)).collect();
            assert!(said.contains("Claims wait"), "{budget:?}: {said}");
            if full.start == 0 {
                let ending =
                    team.nodes[0].claim_until_saved(team.now, Request::Complete(format!("{:x<20}", 0)));
                assert!(matches!(ending, Err(Refusal::DiskFull(_))), "{budget:?}");
            }
            team.disks.iter().for_each(|disk| disk.set_capacity(None));
            team.run(30);
            raised(
                &team.notices[0].drain(..).find(|it| matches!(it, Notice::Claim(..))).unwrap(),
                tasks,
                fence,
            );
        }
    }
}

/// Such a program may come between any two operations, and after the node has counted on the room that it has freed.
#[test]
fn a_node_starts_whenever_a_program_takes_the_room_that_it_frees() {
    for greed in [0.01, 0.1, 1.0] {
        for tasks in (200..410).step_by(7) {
            let team = &mut team_on_disks(3, Some(4 * MIB), 24 * MIB);
            assert_eq!(hold(team, tasks, 200), tasks);
            fill(&team.disks[0]);
            team.disks[0].set_greed(greed);
            for _ in 0..10 {
                team.reboot(0);
                team.run(3);
            }
            team.disks[0].set_greed(0.0);
            team.disks[0].set_capacity(None);
            let answers = ask(team, [Request::Mine]);
            assert!(matches!(answers.as_deref(), Some([Outcome::Mine(held)]) if held.len() == tasks));
        }
    }
}

#[test]
#[should_panic(expected = "StorageFull")]
fn a_node_starts_any_number_of_times_while_a_program_takes_all_that_is_freed() {
    let team = &mut team_on_disks(3, Some(4 * MIB), 24 * MIB);
    hold(team, 300, 200);
    team.disks[0].set_greed(1.0);
    for _ in 0..300 {
        team.reboot(0);
        team.run(1);
    }
}

/// Demands a list of all tasks, each with a number above `fence`. Returns the highest.
fn raised(answer: &Notice, tasks: usize, fence: u64) -> u64 {
    let Notice::Claim(_, Outcome::Mine(held)) = answer else { panic!("{answer:?}") };
    assert!(held.len() == tasks && held.iter().all(|(_, it)| *it > fence));
    held.iter().map(|(_, fence)| *fence).max().unwrap()
}

#[test]
fn renewals_fit_on_disks_that_are_smaller_than_the_budget() {
    let team = &mut team_on_disks(5, Some(1 << 30), 12 * MIB);
    assert_eq!(hold(team, 4000, 242), 4000);
    team.in_range[4] = false;
    reboot_often(team, 4000, 3);
}

#[test]
fn renewals_fit_beside_more_names_than_would_now_be_admitted() {
    let team = &mut team_on_disks(3, None, 64 * MIB);
    assert_eq!(hold(team, 7800, 242), 7800);
    team.run(10);
    team.disks.iter().for_each(|disk| disk.set_capacity(Some(disk.used().max(12 * MIB))));
    reboot_often(team, 7800, 3);
}

#[test]
fn names_leave_room_for_a_retirement_on_disks_that_are_full_of_owed_records() {
    for claimants_disk in [16 * MIB, 1 << 40] {
        let team = &mut team_on_disks(4, None, 16 * MIB);
        team.run(3);
        team.in_range[3] = false;
        team.fill(0);
        team.disks[0].set_capacity(Some(claimants_disk));
        team.run(5);
        assert!((500..8000).contains(&claim_names(team, 8000, 242)));
        assert_eq!(ask(team, [Request::Retire(NodeId(3))]), Some(vec![Outcome::Done]));
        team.run(30);
        assert_eq!(ask(team, [Request::Claim("next".into())]), Some(vec![Outcome::Granted { fence: 1 }]));
    }
}

#[test]
fn claims_go_on_with_a_disk_of_six_mib() {
    let team = &mut team_on_disks(3, None, 6 * MIB);
    team.run(3);
    for round in 0..40 {
        let tasks = || (0..100).map(|number| format!("{:x<242}", round % 5 * 100 + number));
        assert_eq!(ask(team, tasks().map(Request::Claim)).map(|it| it.len()), Some(100), "round {round}");
        assert_eq!(ask(team, tasks().map(Request::Release)), Some(vec![Outcome::Done; 100]), "round {round}");
    }
}

#[test]
fn a_voter_is_refilled_at_the_limit_of_names() {
    let team = &mut team_on_disks(5, None, 12 * MIB);
    assert!(hold(team, 8000, 242) > 5000);
    team.replace_disk(4, small_disk(9, 12 * MIB));
    for _ in 0..60 {
        for request in [Request::Release, Request::Claim] {
            assert!(ask(team, [request(format!("{:x<242}", 0))]).is_some());
        }
        team.run(1);
    }
    assert!(team.nodes[4].status(team.now).voting);
}

#[test]
fn a_voter_is_refilled_though_its_disk_fills_in_the_middle_of_the_snapshots() {
    for received in [200_000, 400_000, 600_000] {
        let team = &mut team_on_disks(3, None, 64 * MIB);
        assert_eq!(hold(team, 2000, 242), 2000);
        team.run(30);
        team.replace_disk(2, small_disk(9, 64 * MIB));
        team.run(1);
        let before = team.disks[2].device_bytes();
        while team.disks[2].device_bytes() < before + received {
            team.step();
        }
        assert!(!team.nodes[2].status(team.now).voting);
        team.in_range[2] = false;
        team.run(2);
        fill(&team.disks[2]);
        team.run(2);
        team.in_range[2] = true;
        team.run(120);
        assert!(team.nodes[2].status(team.now).voting, "{received}");
    }
}
