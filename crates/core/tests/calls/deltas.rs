//! Deltas save air, and never outlive their bases.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_content::{Content, Source};
use rille_core::{Batch, Keys, Notice, Refusal, Start, SubscriptionId, Token, Write};
use rille_log::SimDisk;
use rille_types::{Policy, TypeId, Urgency};

use crate::team::*;

/// A team whose types are coded, and which has met.
pub fn coding_team(size: usize, disk_budget: Option<u64>) -> Script {
    let mut team = Script::new(size, disk_budget);
    team.team.types.iter_mut().for_each(|def| def.compress = true);
    (0..size).for_each(|node| team.restart(node));
    team.run(2);
    team
}

/// Each takes about 6 KB whole, and a hundredth of that as a delta.
pub fn versions(count: usize) -> Vec<Vec<u8>> {
    let mut source = Source::new(Content::Terrain, 16 << 10, 1);
    (0..count).map(|_| source.next_version()).collect()
}

/// The length of a version that is stored whole, and some of its bytes.
fn stored(version: &[u8]) -> (usize, Vec<u8>) {
    let coded = rille_codec::encode(version).unwrap();
    (coded.len(), coded[100..132].to_vec())
}

pub fn noise(len: usize) -> Vec<u8> {
    rand_pcg::Pcg64::seed_from_u64(1).random_iter().take(len).collect()
}

fn bulk_sent(team: &Script) -> usize {
    team.nodes.iter().map(|node| node.counters().sent.bulk as usize).sum()
}

fn write_slowly(team: &mut Script, kind: TypeId, versions: &[Vec<u8>]) {
    for version in versions {
        team.write(0, kind, "tile", version);
        team.run(1);
    }
}

fn some(versions: &[Vec<u8>]) -> Vec<Option<Vec<u8>>> {
    versions.iter().cloned().map(Some).collect()
}

#[test]
fn every_version_arrives_in_a_fraction_of_its_bytes() {
    let versions = versions(20);
    for kind in [ALL, LATEST] {
        let mut team = coding_team(2, None);
        let ((subscription, _), before) =
            (team.subscribe(1, kind, Start::Token(Token::default())), bulk_sent(&team));
        for version in &versions {
            let receipt = team.write(0, kind, "tile", version);
            team.run(1);
            let record = team.drain(1, subscription).pop().unwrap().record.unwrap();
            assert!((record.id, &record.key, record.version) == (receipt.id, &receipt.key, receipt.version));
            assert!(record.payload == *version);
        }
        assert!(bulk_sent(&team) - before < 5 * stored(&versions[0]).0);
        assert!(team.export(1, kind).last() == some(&versions).last());
    }
}

#[test]
fn a_sleeper_and_a_new_disk_get_the_value_from_a_relay_that_has_restarted() {
    let (versions, mut team) = (versions(4), coding_team(4, None));
    team.in_range[2] = false;
    write_slowly(&mut team, LATEST, &versions);
    team.restart(1);
    team.in_range = vec![false, true, true, true];
    team.replace_disk(3, SimDisk::new(9));
    team.run(5);
    assert!((1..4).all(|node| team.get(node, LATEST, "tile").as_ref() == versions.last()));
}

#[test]
fn deltas_that_were_not_sent_are_cancelled() {
    let (versions, mut team) = (versions(30), coding_team(2, None));
    write_slowly(&mut team, LATEST, &versions[..1]);
    team.in_range[1] = false;
    team.run(20);
    write_slowly(&mut team, LATEST, &versions[1..]);
    let before = bulk_sent(&team);
    team.in_range[1] = true;
    team.run(10);
    assert!(team.get(1, LATEST, "tile").as_ref() == versions.last());
    assert_eq!(team.export(0, LATEST).len(), 2, "the base and one delta");
    assert!(bulk_sent(&team) - before < stored(&versions[0]).0 / 2);
}

#[test]
fn a_chain_goes_when_a_whole_version_replaces_it() {
    let mut team = coding_team(2, None);
    write_slowly(&mut team, LATEST, &versions(4));
    (0..2).for_each(|node| team.restart(node));
    team.write(0, LATEST, "tile", b"flat");
    team.run(40);
    assert_eq!([0, 1].map(|node| team.export(node, LATEST)), [0, 1].map(|_| records(["flat"])));
}

#[test]
fn a_crash_before_a_delta_is_saved_leaves_its_base_free_to_go() {
    let (versions, mut team) = (versions(2), coding_team(2, None));
    write_slowly(&mut team, LATEST, &versions[..1]);
    // The delta waits behind a write of several commits, of which one saves its pin.
    team.call_write(0, LATEST, &[("large", &noise(9 << 20))]).unwrap();
    team.call_write(0, LATEST, &[("tile", &versions[1])]).unwrap();
    team.step();
    team.restart(0);
    assert!(team.get(0, LATEST, "tile").as_ref() == versions.first());
    team.write(0, LATEST, "tile", b"flat");
    team.run(10);
    assert_eq!(team.export(0, LATEST), records(["flat"]));
}

#[test]
fn a_write_whose_base_is_replaced_while_it_is_coded_stands_by_itself() {
    let versions = versions(2);
    for kind in [ALL, LATEST] {
        let mut team = coding_team(2, None);
        write_slowly(&mut team, kind, &versions[..1]);
        let write = Write { kind, key: "tile".into(), payload: versions[1].clone().into(), after: 0 };
        let mut batch = Batch::new(&team.team, vec![write]);
        team.nodes[0].find_bases(team.now, &mut batch);
        batch.compress();
        team.write(0, kind, "tile", b"flat");
        team.run(5);
        team.nodes[0].write_batch(team.now, 1, batch).unwrap();
        team.run(2);
        assert!((0..2).all(|node| team.history(node, kind).last() == some(&versions).last()));
    }
}

#[test]
fn a_damaged_base_is_fetched_again() {
    let versions = versions(3);
    for kind in [ALL, LATEST] {
        let mut team = coding_team(2, None);
        write_slowly(&mut team, kind, &versions);
        team.damage_first(1, &stored(&versions[0]).1);
        let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        assert_eq!(team.drain(1, subscription), []);
        team.run(10);
        let got: Vec<_> =
            team.drain(1, subscription).into_iter().map(|event| event.record.unwrap().payload).collect();
        assert!(got == versions[if kind == ALL { 0 } else { 2 }..]);
    }
}

#[test]
fn a_value_whose_base_is_lost_everywhere_is_lost_too_and_the_key_goes_on() {
    let (versions, mut team) = (versions(4), coding_team(2, None));
    write_slowly(&mut team, LATEST, &versions[..3]);
    (0..2).for_each(|node| team.damage_first(node, &stored(&versions[0]).1));
    (0..2).for_each(|node| assert_eq!(team.history(node, LATEST), []));
    team.run(60);
    assert!((0..2).all(|node| team.read(node, LATEST, Keys::One("tile".into())).records.is_empty()));
    write_slowly(&mut team, LATEST, &versions[3..]);
    assert!((0..2).all(|node| team.export(node, LATEST) == some(&versions[3..])));
}

#[test]
fn a_write_after_damage_does_not_build_on_it() {
    let (versions, mut team) = (versions(2), coding_team(2, None));
    team.in_range[1] = false;
    write_slowly(&mut team, ALL, &versions[..1]);
    team.damage_first(0, &stored(&versions[0]).1);
    write_slowly(&mut team, ALL, &versions[1..]);
    team.in_range[1] = true;
    team.run(30);
    assert!(team.history(1, ALL).into_iter().flatten().eq(versions[1..].iter().cloned()));
}

#[test]
fn damage_to_a_record_that_no_teammate_has_costs_no_later_version() {
    let (versions, mut team) = (versions(2), coding_team(2, None));
    team.in_range[1] = false;
    write_slowly(&mut team, ALL, &versions[..1]);
    // This keeps the next version out of the damaged frame.
    team.write(0, ALL, "", &noise(9000));
    write_slowly(&mut team, ALL, &versions[1..]);
    team.damage_first(0, &stored(&versions[0]).1);
    team.in_range[1] = true;
    team.run(30);
    assert!(team.history(1, ALL).last() == some(&versions).last());
}

#[test]
fn a_record_whose_base_is_lost_is_a_gap_and_is_not_called_replicated() {
    let (versions, mut team) = (versions(2), coding_team(2, None));
    write_slowly(&mut team, ALL, &versions[..1]);
    // This keeps the delta out of the damaged frame.
    team.write(0, ALL, "", &noise(9000));
    team.run(2);
    team.in_range[1] = false;
    let receipt = team.write(0, ALL, "tile", &versions[1]);
    team.write(0, ALL, "", b"after");
    for node in 0..2 {
        team.damage_first(node, &stored(&versions[0]).1);
        assert_eq!(team.history(node, ALL), [], "the read finds the damage");
    }
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.in_range[1] = true;
    team.run(30);
    assert!(team.notices[0].contains(&Notice::Expired(call)));
    for history in [team.history(1, ALL), team.export(1, ALL)] {
        assert_eq!(history[history.len() - 2..], [None, Some(b"after".to_vec())]);
    }
}

#[test]
fn pruning_keeps_the_bases_of_deltas_that_have_yet_to_come() {
    let (versions, mut team) = (versions(150), coding_team(3, BUDGET));
    let subscriptions = [0, 1].map(|node| team.subscribe(node, ALL, Start::Token(Token::default())).0);
    for some_versions in versions.chunks(10) {
        write_slowly(&mut team, ALL, some_versions);
        for (node, subscription) in subscriptions.into_iter().enumerate() {
            let got = team.drain(node, subscription).into_iter().map(|event| event.record.unwrap().payload);
            assert!(got.eq(some_versions));
            team.prune(node);
        }
    }
    // A new disk is told to skip what is pruned, and can read all the rest.
    team.replace_disk(2, SimDisk::new(9));
    team.run(10);
    for node in 0..3 {
        let history = team.history(node, ALL);
        let kept: Vec<_> = history.into_iter().skip_while(Option::is_none).collect();
        assert!((1..100).contains(&kept.len()) && some(&versions).ends_with(&kept), "{node}: {}", kept.len());
    }
}

#[test]
fn a_page_of_a_scan_has_many_tiles_and_is_cut_by_their_size_as_written() {
    let (versions, mut team) = (versions(1), coding_team(2, None));
    let keys: Vec<_> = (0..70).map(|key| key.to_string()).collect();
    team.write_all(0, LATEST, &keys.iter().map(|key| (&key[..], &versions[0][..])).collect::<Vec<_>>())
        .unwrap();
    let page = team.read(0, LATEST, Keys::Prefix { prefix: String::new(), from: None });
    assert_eq!((page.records.len(), page.next.is_some()), (64, true));
}

#[test]
fn status_has_each_types_bytes_as_written_and_as_sent() {
    let (versions, mut team) = (versions(4), coding_team(2, None));
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(2);
    let before = bulk_sent(&team);
    write_slowly(&mut team, ALL, &versions);
    write_slowly(&mut team, NONE, &versions[..1]);
    write_slowly(&mut team, pose, &[noise(100)]);
    let bytes = team.nodes[0].status(team.now).type_bytes;
    assert_eq!([ALL, LATEST, NONE, pose].map(|kind| bytes[kind.index()].written), [4 << 14, 0, 1 << 14, 100]);
    assert_eq!([ALL, NONE].map(|kind| bytes[kind.index()].sent as usize), [bulk_sent(&team) - before, 0]);
    assert!((100..120).contains(&bytes[pose.index()].sent));
}

fn delete(team: &mut Script, node: usize) {
    team.nodes[node].delete(team.now, team.wall_ms, LATEST, "tile", 0).unwrap();
}

#[test]
fn a_write_that_follows_its_own_nodes_deletion_at_once_arrives() {
    let (versions, mut team) = (versions(2), coding_team(2, None));
    write_slowly(&mut team, LATEST, &versions[..1]);
    delete(&mut team, 0);
    write_slowly(&mut team, LATEST, &versions[1..]);
    assert!(team.get(1, LATEST, "tile").as_ref() == versions.last());
}

#[test]
fn a_delta_that_beats_a_teammates_deletion_takes_one_copy_and_the_next_versions_none() {
    let (versions, mut team) = (versions(7), coding_team(2, None));
    write_slowly(&mut team, LATEST, &versions[..1]);
    team.in_range[0] = false;
    team.run(20);
    delete(&mut team, 1);
    write_slowly(&mut team, LATEST, &versions[1..4]);
    team.run(100);
    assert_eq!(team.get(1, LATEST, "tile"), None);
    team.restart(1);
    team.in_range[0] = true;
    let before = bulk_sent(&team);
    team.run(4);
    assert!(team.get(1, LATEST, "tile").as_ref() == Some(&versions[3]));
    for version in &versions[4..] {
        team.write(0, LATEST, "tile", version);
        team.run(2);
        assert!(team.get(1, LATEST, "tile").as_ref() == Some(version));
    }
    let sent = bulk_sent(&team) - before;
    assert!(sent < stored(&versions[0]).0 * 5 / 2, "{sent} bytes are more than a copy and a new base");
}

#[test]
fn a_deleted_chain_goes_everywhere_once_its_origin_knows() {
    let mut team = coding_team(3, None);
    write_slowly(&mut team, LATEST, &versions(3));
    delete(&mut team, 1);
    team.run(70);
    assert_eq!([0, 1, 2].map(|node| team.export(node, LATEST).len()), [1; 3], "only the tombstone is left");
}

#[test]
fn a_delta_beyond_a_backup_waits_for_its_base_in_another_run() {
    let (versions, mut team) = (versions(2), coding_team(3, None));
    write_slowly(&mut team, ALL, &versions[..1]);
    // This keeps the next boot's record out of the damaged frame.
    team.write(0, ALL, "", &noise(9000));
    team.run(1);
    let backup = team.disks[0].snapshot();
    team.in_range[2] = false;
    write_slowly(&mut team, ALL, &versions[1..]);
    team.in_range = vec![true, false, true];
    team.replace_disk(0, backup);
    team.write(0, ALL, "", b"next boot");
    team.run(5);
    let (subscription, _) = team.subscribe(2, ALL, Start::Token(Token::default()));
    assert_eq!(team.drain(2, subscription).len(), 3);
    team.in_range[1] = true;
    team.run(10);
    team.damage_first(2, &stored(&versions[0]).1);
    assert_eq!(team.drain(2, subscription), [], "the read finds the damage");
    team.run(10);
    let got = team.drain(2, subscription).into_iter().map(|event| event.record.unwrap().payload);
    assert!(got.eq(&versions[1..]));
}

#[test]
fn a_write_that_loses_its_base_takes_no_more_room_than_its_payload() {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    let mut map: Vec<u8> = (0..200_000).map(|_| rng.random_range(0..32)).collect();
    let mut team = coding_team(2, None);
    write_slowly(&mut team, LATEST, std::slice::from_ref(&map));
    map[..140_000].fill_with(|| rng.random_range(0..32));
    let write = Write { kind: LATEST, key: "tile".into(), payload: map.clone().into(), after: 0 };
    let mut batch = Batch::new(&team.team, vec![write]);
    team.nodes[0].find_bases(team.now, &mut batch);
    batch.compress();
    let before = team.write(0, LATEST, "tile", b"flat");
    let call = team.nodes[0].write_batch(team.now, 1, batch).unwrap();
    let stored = team.receipts(0, call)[0].id.seq - before.id.seq;
    assert!(stored <= 200_000, "{stored}");
    assert!(team.get(0, LATEST, "tile").as_ref() == Some(&map));
}

#[test]
fn a_streams_last_record_is_pruned_if_it_is_too_large_to_be_a_base() {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    let map: Vec<u8> = (0..800_000).map(|_| rng.random_range(0..32)).collect();
    let mut team = coding_team(2, BUDGET);
    team.write(0, ALL, "map", &map);
    team.run(5);
    team.in_range[1] = false;
    let refusal =
        std::iter::repeat_with(|| team.write_all(1, ALL, &[("", &noise(50_000))])).find_map(Result::err);
    assert!(matches!(refusal, Some(Refusal::DiskFull(_))), "{refusal:?}");
    team.run(5);
    assert!(!team.history(1, ALL).contains(&Some(map)));
}

/// Node 0 writes tiles under new keys, so many steps apart, and node 1 deletes each once it has the next.
fn roll(team: &mut Script, tiles: usize, tile: &[u8], steps: usize) {
    let (key, mut oldest) = (|number: usize| format!("{number:06}"), 0);
    for number in 0..tiles {
        _ = team.call_write(0, LATEST, &[(&key(number), tile)]);
        (0..steps).for_each(|_| team.step());
        while team.get(1, LATEST, &key(oldest + 1)).is_some()
            && team.nodes[1].delete(team.now, team.wall_ms, LATEST, &key(oldest), 0).is_ok()
        {
            oldest += 1;
        }
    }
}

#[test]
fn values_that_a_teammate_has_deleted_go_while_their_origin_keeps_writing() {
    let mut team = coding_team(3, None);
    roll(&mut team, 12_000, &[7; 2000], 7);
    let kept = team.export(2, LATEST).iter().flatten().count();
    assert!(kept < 7000, "{kept}");
}

#[test]
fn values_that_a_teammate_has_deleted_never_fill_the_budget() {
    let mut team = coding_team(3, BUDGET);
    let tile: Vec<_> = noise(16_000).iter().map(|byte| byte & 15).collect();
    roll(&mut team, 600, &tile, 24);
    team.run(5);
    team.write(1, ALL, "", b"finding");
    assert!((0..3).all(|node| team.get(node, LATEST, "000599").is_some()));
}

/// Node 1 has deleted a tile and dropped it for want of room, while node 0 wrote a delta on it and filled up. Node 2 is away.
fn full_origin_meets_deleter(is_deleter_full: bool) -> (Script, Vec<u8>) {
    let (mut versions, mut team) = (versions(2), coding_team(3, BUDGET));
    team.team.types[NONE.index()].urgency = Urgency::MissionCritical;
    (0..3).for_each(|node| team.restart(node));
    team.run(2);
    write_slowly(&mut team, LATEST, &versions[..1]);
    team.group(&[]);
    team.run(10);
    delete(&mut team, 1);
    team.wall_ms += 10;
    write_slowly(&mut team, LATEST, &versions[1..]);
    for node in [0, 1] {
        for _ in 0..3 {
            let mut keys = (0..).map(|key: u32| key.to_string());
            while team.write_all(node, NONE, &[(&keys.next().unwrap(), &noise(20_000))]).is_ok() {}
            team.run(2);
        }
    }
    if !is_deleter_full {
        restart_with_room(&mut team, 1);
    }
    team.group(&[0, 1]);
    (team, versions.remove(1))
}

fn restart_with_room(team: &mut Script, node: usize) {
    team.team.disk_budget = None;
    team.restart(node);
}

#[test]
fn a_full_origin_replaces_a_dropped_base_and_gets_the_room_back() {
    let (mut team, tile) = full_origin_meets_deleter(false);
    team.run(30);
    assert!(team.get(1, LATEST, "tile") == Some(tile.clone()));
    assert!(team.get(0, LATEST, "tile") == Some(tile.clone()));
    let copies = team.export(0, LATEST).into_iter().flatten().filter(|payload| *payload == tile);
    assert_eq!(copies.count(), 1);
    team.group(&[0, 2]);
    team.run(30);
    assert!(team.get(2, LATEST, "tile") == Some(tile));
}

#[test]
fn a_node_that_lacks_a_delta_is_not_in_step_after_a_restart_until_a_full_origin_has_sent_it() {
    let (mut team, tile) = full_origin_meets_deleter(true);
    team.restart(1);
    for _ in 0..60 {
        team.run(1);
        let values = team.read(1, LATEST, Keys::One("tile".into()));
        assert!(!values.in_step || !values.records.is_empty());
    }
    restart_with_room(&mut team, 1);
    team.run(60);
    let values = team.read(1, LATEST, Keys::One("tile".into()));
    assert!(values.in_step && values.records[0].payload == tile);
}

/// Only node 0 has a budget. Its teammates write 1 MB each, and begin so many `seconds` after its start.
fn small_node_beside_open_windows(seconds: u64) -> (Script, SubscriptionId) {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    let mut team = coding_team(6, None);
    team.team.disk_budget = BUDGET;
    team.restart(0);
    team.run(seconds);
    let (reader, mut read) = (team.subscribe(0, ALL, Start::Now).0, 0);
    for round in 0..60 {
        for node in (1..6).filter(|_| round < 30) {
            let map: Vec<u8> = (0..45_000).map(|_| rng.random_range(0..32)).collect();
            team.write(node, ALL, &round.to_string(), &map);
        }
        team.run(1);
        read += team.drain(0, reader).iter().filter(|event| event.record.is_some()).count();
    }
    assert_eq!(read, 150);
    (team, reader)
}

#[test]
fn teammates_without_a_budget_fit_their_windows_to_that_of_a_node_that_has_one() {
    let (team, _) = small_node_beside_open_windows(2);
    assert!(Some(team.disks[0].used()) < BUDGET, "{} bytes", team.disks[0].used());
}

#[test]
fn the_windows_of_teammates_without_a_budget_do_not_stop_a_node_that_has_one() {
    let (mut team, reader) = small_node_beside_open_windows(0);
    team.write(0, ALL, "", &noise(900_000));

    // A restart ends a window, and the node is back within its budget when it next needs room.
    team.team.disk_budget = None;
    for node in 1..6 {
        team.restart(node);
        team.write(node, ALL, "", b"next boot");
    }
    team.run(10);
    team.drain(0, reader);
    team.in_range[0] = false;
    for _ in 0..3 {
        while team.write_all(0, ALL, &[("", &noise(50_000))]).is_ok() {}
        team.run(5);
    }
    assert!(Some(team.disks[0].used()) < BUDGET, "{} bytes", team.disks[0].used());
}
