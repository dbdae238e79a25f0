//! Links between the boots of a stream, which the team has lost and a backup brings back.

use rille_core::{Start, SubscriptionId, Token};
use rille_log::SimDisk;

use crate::team::*;

/// Node 0 writes 1 in one boot and 2 and 3 in the next, all unheard. It loses its disk, and the team gives up 2.
/// Returns a backup of that disk.
fn lose_a_link(team: &mut Script) -> SimDisk {
    team.in_range[0] = false;
    team.write(0, ALL, "", &[1]);
    team.restart(0);
    let receipt = team.write(0, ALL, "", &[2]);
    team.write(0, ALL, "", &[3]);
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.in_range[0] = true;
    team.run(15);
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
fn a_token_that_has_passed_a_lost_link_is_given_the_boot_before_it_on_any_disk() {
    for node in 0..3 {
        let mut team = Script::new(3, None);
        let backup = lose_a_link(&mut team);
        let mut reader = team.subscribe(node, ALL, Start::Token(Token::default()));
        assert_eq!(read(&mut team, node, &mut reader), []);
        // Neither the backup nor an empty disk has known the link as lost.
        team.in_range[2] = false;
        team.replace_disk(0, backup);
        team.replace_disk(2, SimDisk::new(10));
        let mut reader = team.subscribe(node, ALL, Start::Token(reader.1));
        team.run(10);
        team.in_range[2] = true;
        team.run(10);
        assert_eq!(read(&mut team, node, &mut reader), [1, 2, 3], "node {node}");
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
    assert_eq!(read(&mut team, 0, &mut reader), [1, 2, 3]);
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
