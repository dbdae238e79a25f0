//! A full node gives a stream's records from before and after a disk fault in order, and all of them.

use rille_core::{Start, Token};
use rille_log::SimDisk;

use super::intake::fill_up;
use crate::team::*;

/// Node 0 has written `count` records, and has lost its disk halfway. Nodes 0 and 1 have them all, and room for more.
fn with_two_branches(count: u8, size: usize) -> Script {
    let mut team = Script::new(3, BUDGET);
    team.team.disk_budget = Some(64 << 20);
    (0..2).for_each(|node| team.restart(node));
    team.run(3);
    team.group(&[0, 1]);
    for number in 0..count {
        if number == count / 2 {
            team.run(10);
            team.replace_disk(0, SimDisk::new(9));
            team.run(10);
        }
        team.write(0, ALL, "", &vec![number; size]);
    }
    team.run(10);
    team
}

/// Has node 2 read for at most so many seconds, until it has `count` of node 0's records. Returns their numbers.
fn read(team: &mut Script, seconds: u64, count: u8, mut meanwhile: impl FnMut(&mut Script, u64)) -> Vec<u8> {
    let (subscription, _) = team.subscribe(2, ALL, Start::Token(Token::default()));
    let mut numbers = Vec::new();
    for tenth in 0..seconds * 10 {
        meanwhile(team, tenth);
        let records = team.drain(2, subscription).into_iter().filter_map(|event| event.record);
        numbers.extend(records.filter(|it| it.id.origin.index() == 0).map(|it| it.payload[0]));
        if numbers.len() >= count.into() {
            break;
        }
        team.run_lossy(100, 0, 0);
    }
    numbers
}

#[test]
fn a_full_node_gives_the_records_of_an_earlier_disk_first() {
    for (count, size, is_full) in
        [(20, 60_000, true), (200, 3000, true), (8, 900_000, true), (120, 60_000, false)]
    {
        for others_are_full in [false, true] {
            let mut team = with_two_branches(count, size);
            if is_full {
                team.fill(2);
            }
            if others_are_full {
                team.team.disk_budget = BUDGET;
                team.restart(1);
                fill_up(&mut team, 1, ALL, 50_000);
            }
            // A full node drains only while the whole team is in reach.
            let meet = |team: &mut Script, tenth| team.group(if tenth < 300 { &[1, 2] } else { &[0, 1, 2] });
            let numbers = read(&mut team, 300, count, meet);
            assert_eq!(numbers, Vec::from_iter(0..count), "{size} {is_full} {others_are_full}");
        }
    }
}

#[test]
fn a_full_node_does_not_wait_for_an_earlier_disks_records_that_nobody_has() {
    let mut team = Script::new(3, BUDGET);
    team.run(3);
    team.group(&[]);
    team.fill(2);
    team.group(&[0, 2]);
    team.write(0, ALL, "", &[0; 500_000]);
    team.run(10);
    team.replace_disk(0, SimDisk::new(9));
    (1..=10).for_each(|number| drop(team.write(0, ALL, "", &[number; 60_000])));
    team.group(&[0, 1, 2]);
    assert_eq!(read(&mut team, 120, 10, |_, _| ()), Vec::from_iter(1..=10));
}
