//! Which write wins when nodes have not heard of a disk fault, or a clock has been wrong.

use std::time::Duration;

use rille_core::{Keys, Notice, Receipt, Write};
use rille_log::SimDisk;
use rille_types::{Policy, TypeId, Version};

use crate::conflicts::assert_outcome;
use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;

fn met(size: usize) -> Script {
    let mut team = Script::new(size, None);
    team.wall_ms = TODAY_MS;
    team.run(7);
    team
}

fn write_at(team: &mut Script, node: usize, kind: TypeId, after_ms: u64, payload: &str) -> Receipt {
    team.wall_ms = TODAY_MS + after_ms;
    let receipt = team.write(node, kind, "key", payload.as_bytes());
    team.run(1);
    receipt
}

/// Only node 1 hears that node 0 has had a fault.
fn strike(team: &mut Script, is_real: bool) {
    team.group(&[0, 1]);
    team.replace_disk(0, if is_real { SimDisk::new(9) } else { team.disks[0].copy_files() });
    team.run(5);
}

#[track_caller]
fn assert_all_read(team: &mut Script, kind: TypeId, payload: &str) {
    team.in_range.fill(true);
    team.run(20);
    for node in 0..team.nodes.len() {
        let value = String::from_utf8(team.get(node, kind, "key").unwrap_or_default()).unwrap();
        assert_eq!(value, payload, "on node {node}");
    }
}

fn met_with_urgent_type(size: usize) -> (Script, TypeId) {
    let mut team = met(size);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    team.run(7);
    (team, kind)
}

#[test]
fn the_later_write_of_a_group_that_has_missed_a_fault_is_reported() {
    let mut team = met(4);
    strike(&mut team, false);
    write_at(&mut team, 0, LATEST, 5000, "earlier");
    team.group(&[2, 3]);
    team.run(20);
    write_at(&mut team, 2, LATEST, 26_000, "later");
    assert_all_read(&mut team, LATEST, "earlier");
    assert_outcome(&mut team, LATEST, "earlier", Some("later"));
}

#[test]
fn a_sleepers_earlier_write_still_loses() {
    let mut team = met(3);
    strike(&mut team, true);
    write_at(&mut team, 2, LATEST, 1000, "earlier");
    write_at(&mut team, 0, LATEST, 2000, "later");
    assert_all_read(&mut team, LATEST, "later");
}

#[test]
fn a_write_in_a_new_epoch_beats_what_its_node_or_its_client_has_seen_of_a_fast_clock() {
    for is_in_range in [true, false] {
        let mut team = met(3);
        team.in_range[2] = is_in_range;
        let after = write_at(&mut team, 2, LATEST, HOUR_MS, "seen").version * u64::from(!is_in_range);
        strike(&mut team, true);
        let write = Write { kind: LATEST, key: "key".into(), payload: "reply".into(), after };
        team.nodes[1].write(team.now, TODAY_MS, vec![write]).unwrap();
        assert_all_read(&mut team, LATEST, "reply");
    }
}

#[test]
fn a_value_that_the_lost_past_has_replaced_does_not_win_again() {
    let mut team = met(3);
    team.group(&[0, 2]);
    write_at(&mut team, 2, LATEST, HOUR_MS, "replaced");
    write_at(&mut team, 0, LATEST, 1000, "reply");
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 9000, "last");
    assert_all_read(&mut team, LATEST, "last");
}

#[test]
fn a_lost_reply_keeps_down_a_value_whose_clock_has_been_put_right_since() {
    let mut team = met(4);
    team.group(&[0, 2, 3]);
    write_at(&mut team, 2, LATEST, HOUR_MS, "replaced");
    team.group(&[0, 3]);
    write_at(&mut team, 0, LATEST, 1000, "reply");
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 9000, "last");
    team.group(&[0, 1, 2]);
    team.run(7);
    assert_all_read(&mut team, LATEST, "last");
}

#[test]
fn a_write_after_an_unnoticed_restore_wins_across_a_restart() {
    let mut team = met(2);
    let image = team.disks[0].snapshot();
    write_at(&mut team, 0, LATEST, HOUR_MS, "earlier");
    team.group(&[]);
    team.replace_disk(0, image);
    let receipt = write_at(&mut team, 0, LATEST, 2000, "later");
    team.restart(0);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert_all_read(&mut team, LATEST, "later");
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_write_after_faults_back_to_back_wins() {
    let mut team = met(3);
    (0..2).for_each(|_| strike(&mut team, true));
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    team.group(&[0, 2]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(7);
    write_at(&mut team, 0, LATEST, 9000, "later");
    team.restart(0);
    assert_all_read(&mut team, LATEST, "later");
}

#[test]
fn a_quick_restart_gives_a_time_sensitive_write_no_lead() {
    let (mut team, kind) = met_with_urgent_type(2);
    team.group(&[]);
    write_at(&mut team, 0, LATEST, 60_000, "commit");
    team.restart_process(0);
    write_at(&mut team, 0, kind, 61_000, "earlier");
    write_at(&mut team, 1, kind, 62_000, "later");
    assert_all_read(&mut team, kind, "later");
}

/// How the later writer has spent the time since it last met its teammates.
#[derive(Clone, Copy, Debug)]
enum Rest {
    Awake,
    Frozen,
    Stopped,
    Off,
}

#[test]
fn the_later_time_sensitive_write_wins_after_a_clock_has_been_a_day_ahead() {
    for rest in [Rest::Awake, Rest::Frozen, Rest::Stopped, Rest::Off] {
        let (mut team, kind) = met_with_urgent_type(3);
        let glitch = Write { kind, key: "other".into(), payload: "".into(), after: 0 };
        team.nodes[2].write(team.now, TODAY_MS + 24 * HOUR_MS, vec![glitch]).unwrap();
        team.run(5);
        team.group(&[]);
        let asleep = team.disks[1].snapshot();
        let frozen = matches!(rest, Rest::Frozen).then(|| {
            let disk = std::mem::replace(&mut team.disks[1], asleep.snapshot());
            let stand_in = team.open(1);
            (std::mem::replace(&mut team.nodes[1], stand_in), disk)
        });
        team.run(60);
        (0..10).for_each(|_| drop(team.write(0, kind, "other", b"")));
        write_at(&mut team, 0, kind, 65_000, "earlier");
        team.run(5);
        team.wall_ms += 6000;
        match rest {
            Rest::Awake => {}
            Rest::Frozen => (team.nodes[1], team.disks[1]) = frozen.unwrap(),
            Rest::Stopped => {
                team.disks[1] = asleep;
                team.restart_process(1);
            }
            Rest::Off => team.replace_disk(1, asleep),
        }
        let later = write_at(&mut team, 1, kind, 71_000, "later");
        team.run(2);
        assert_all_read(&mut team, kind, "later");
        team.group(&[]);
        let last = write_at(&mut team, 0, kind, 95_000, "last");
        let lead = Version::from(last.version).wall_ms() - Version::from(later.version).wall_ms();
        assert!(lead.abs_diff(11_500) < 3000, "{rest:?}: 23 s have counted as {lead} ms");
    }
}

fn met_with_brief_type() -> (Script, TypeId) {
    let mut team = met(2);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(8));
    team.run(7);
    (team, kind)
}

#[test]
fn quick_restarts_give_a_brief_value_no_lead() {
    let (mut team, kind) = met_with_brief_type();
    write_at(&mut team, 1, kind, 60_000, "seen");
    team.group(&[]);
    for after_ms in [61_000, 62_000] {
        team.restart_process(0);
        team.wall_ms = TODAY_MS + after_ms;
        let earlier = team.write(0, kind, "key", b"earlier");
        let later = write_at(&mut team, 1, kind, after_ms + 50, "later");
        assert!(later.version > earlier.version, "the earlier write has won");
    }
}

#[test]
fn after_a_restart_a_brief_value_beats_what_was_shown_of_a_faster_clock() {
    for (lead_ms, is_power_cut) in
        [10, 20, 40, 500, 2500, 6000].into_iter().flat_map(|ms| [(ms, false), (ms, true)])
    {
        let (mut team, kind) = met_with_brief_type();
        let (began, mut seen) = (team.now, 0);
        for lead_ms in [0, 0, 0, lead_ms] {
            team.run(1);
            team.wall_ms = TODAY_MS + 60_000 + (team.now - began).as_millis() as u64;
            team.write(0, LATEST, "commit", b"");
            let write = Write { kind, key: "key".into(), payload: "seen".into(), after: 0 };
            team.nodes[1].write(team.now, team.wall_ms + lead_ms, vec![write]).unwrap();
            let deadline = team.now + Duration::from_millis(500);
            while Version::from(seen).wall_ms() < team.wall_ms + lead_ms {
                assert!(team.now < deadline, "the value is late");
                team.step();
                seen = team.read(0, kind, Keys::One("key".into())).records.pop().map_or(0, |it| it.version);
            }
        }
        team.group(&[]);
        if is_power_cut {
            team.restart(0)
        } else {
            team.restart_process(0)
        }
        team.wall_ms -= HOUR_MS;
        assert!(
            team.write(0, kind, "key", b"reply").version > seen,
            "{lead_ms} ms, power cut {is_power_cut}"
        );
    }
}
