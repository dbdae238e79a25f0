//! Links between the boots of a stream, which the team has lost and a backup brings back.

use rand::{Rng, SeedableRng};
use std::sync::Arc;

use rille_core::{Start, SubscriptionId, Token};
use rille_log::{Log, SimDisk};

use crate::team::*;

/// Node 0 writes 1 in one boot, 2 and 3 in the next, and 4 in a run of its own, all unheard. Damage takes the entry of
/// the first run, and the team gives up 2 and 3. Returns a backup from before the damage.
fn lose_a_link(team: &mut Script) -> SimDisk {
    team.in_range[0] = false;
    team.write(0, ALL, "", &[1; 100]);
    team.restart(0);
    (2..4).for_each(|byte| _ = team.write(0, ALL, "", &[byte; 100]));
    team.write(0, NONE, "", b"a later commit");
    let backup = team.disks[0].snapshot();
    // A boot that finds a hole in its run starts another.
    team.damage_first(0, &[2; 100]);
    team.history(0, ALL);
    team.step();
    team.restart(0);
    team.write(0, ALL, "", &[4; 100]);
    let mut log = Log::open(Arc::new(team.disks[0].clone()), None).unwrap();
    let first_run = log.runs().into_iter().find(|no| log.held(*no).contains(&300)).unwrap();
    log.delete(&[&b"R"[..], &first_run.to_be_bytes()].concat());
    let outcome = log.begin_commit(0).run();
    log.finish_commit(outcome).unwrap();
    team.restart(0);
    team.in_range[0] = true;
    team.run(20);
    assert_eq!(team.history(1, ALL), [None, Some(vec![4; 100])], "only the last lost boot is known");
    backup
}

/// The first bytes of the records that a subscription gives at once, in ascending order.
fn read(team: &mut Script, node: usize, (subscription, token): &mut (SubscriptionId, Token)) -> Vec<u8> {
    let events = team.drain(node, *subscription);
    events.iter().for_each(|event| token.advance(event));
    let mut bytes: Vec<_> = events.into_iter().filter_map(|event| Some(event.record?.payload[0])).collect();
    bytes.sort_unstable();
    bytes
}

#[test]
fn a_token_that_has_passed_a_lost_link_repeats_nothing_on_any_disk_when_a_backup_brings_the_link_back() {
    for node in 0..3 {
        let mut team = Script::new(3, None);
        let backup = lose_a_link(&mut team);
        let mut reader = team.subscribe(node, ALL, Start::Token(Token::default()));
        assert_eq!(read(&mut team, node, &mut reader), [4]);
        // Neither the backup nor an empty disk has known the link as lost.
        team.in_range[2] = false;
        team.replace_disk(0, backup);
        team.replace_disk(2, SimDisk::new(10));
        let mut reader = team.subscribe(node, ALL, Start::Token(reader.1));
        team.run(10);
        team.in_range[2] = true;
        team.run(10);
        // The gap that the token has passed stands for the boot before it, unless the link was still lost when it came.
        assert_eq!(
            read(&mut team, node, &mut reader),
            if node == 1 { vec![1] } else { vec![] },
            "node {node}"
        );
        assert_eq!(team.history(node, ALL).first(), Some(&Some(vec![1; 100])), "node {node}");
        team.restart(node);
        assert_eq!(team.events(node, ALL, Start::Token(reader.1)), [], "node {node}");
    }
}

#[test]
fn a_token_from_the_backup_repeats_nothing_on_a_disk_that_had_lost_the_link() {
    let mut team = Script::new(2, None);
    let backup = lose_a_link(&mut team);
    team.replace_disk(0, backup);
    team.run(10);
    let mut reader = team.subscribe(0, ALL, Start::Token(Token::default()));
    assert_eq!(read(&mut team, 0, &mut reader), [1, 2, 3, 4]);
    assert_eq!(team.events(1, ALL, Start::Token(reader.1)), []);
}

#[test]
fn a_teammates_backup_brings_back_the_values_before_a_lost_link() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "first", b"first");
    team.restart(0);
    let receipt = team.write(0, LATEST, "second", b"second");
    team.run(5);
    let backup = team.disks[1].snapshot();
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(9)));
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(20);
    team.replace_disk(1, backup);
    team.run(30);
    for key in ["first", "second"] {
        assert_eq!([0, 1].map(|node| team.get(node, LATEST, key)), [0, 1].map(|_| Some(key.into())));
    }
}

#[test]
fn nodes_that_lack_a_type_do_not_hold_up_its_repairs() {
    let mut team = Script::new(8, None);
    team.team.types[ALL.index()].name = "other".into();
    (2..8).for_each(|node| team.replace_disk(node, rille_log::SimDisk::new(9)));
    team.run(5);
    team.write(0, ALL, "", &vec![1; 2_000_000]);
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    for _ in 0..5000 {
        team.in_range[1] = rng.random_bool(0.9);
        team.step();
    }
    assert_eq!(team.history(1, ALL).len(), 1);
}
