//! The living records and the tokens of version 0.5.0 outlast an upgrade.

use std::sync::Arc;

use rille_core::{Mark, Receipt, Start, Token};
use rille_log::Log;
use rille_types::FIRST_VERSION;

use super::*;
use crate::team::records;

/// Restarts the first node's process on its disk as format 3 would have left it after the write of `last`. That has these
/// further entries for the type.
fn restart_from_format_3(team: &mut Script, last: &Receipt, tags: &[u8]) {
    team.disks[0].crash(0);
    let mut log = Log::open(Arc::new(team.disks[0].clone()), None).unwrap();
    log.put(b"I", &[&[3], &log.get(b"I").unwrap()[1..]].concat());
    let keys: Vec<_> = log.entries_from(b"").map(|(key, _)| key.to_vec()).collect();
    keys.iter().filter(|key| b"<=>?/".contains(&key[0])).for_each(|key| log.delete(key));
    let number = &keys.iter().find(|key| key[0] == b'g').expect("a note of births")[1..3];
    log.put(&[b"N", number].concat(), &postcard::to_stdvec(&last.version).unwrap());
    let name = if last.key.is_empty() { &last.id.boot.0 } else { last.key.as_bytes() };
    let raise = postcard::to_stdvec(&(last.id.boot, last.id.seq, last.version + 7)).unwrap();
    tags.iter().for_each(|tag| log.put(&[&[*tag], number, name].concat(), &raise));
    log.commit(0).unwrap();
    team.restart_process(0);
}

/// Gives a record of one byte and no key a version of that release in the first node's log. Its number is padded, so that nothing moves.
fn give_old_version(team: &Script, receipt: &mut Receipt, version: u8, place_in_boot: u64) {
    team.disks[0].crash(0);
    let mut log = Log::open(Arc::new(team.disks[0].clone()), None).unwrap();
    let number = postcard::to_stdvec(&std::mem::replace(&mut receipt.version, version.into())).unwrap();
    let find = |no| {
        let mut bytes = Vec::new();
        log.read(no, log.held(no).get(&0)?.clone(), &mut bytes).ok()?;
        let start = bytes.windows(number.len()).position(|it| it == number)? - 2;
        Some((no, start as u64, bytes[start..start + 11].to_vec()))
    };
    let (no, start, mut record) = (0..100).find_map(find).expect("the record");
    record[2..10].copy_from_slice(&[version | 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0]);
    let salt = receipt.id.boot.to_u64() + place_in_boot * 15 * 0x9e37_79b9;
    let mut checksum = crc32fast::Hasher::new_with_initial((salt ^ salt >> 32) as u32);
    checksum.update(&record);
    record.extend(checksum.finalize().to_le_bytes());
    log.discard(no, start..start + record.len() as u64);
    log.commit(0).unwrap();
    log.insert(no, start, &record);
    log.commit(0).unwrap();
}

/// A token of that version had a mark of only the last boot that it had read.
fn old_token(Receipt { id, version, .. }: &Receipt) -> Start {
    Start::Token(Token([((id.kind, id.origin, id.boot), Mark { seq: id.seq, version: *version })].into()))
}

#[test]
fn an_old_token_gets_what_it_has_not_read_once_and_without_a_gap() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    team.group(&[]);
    let mut receipts = Vec::new();
    for boot in [["1", "2"], ["3", "4"]] {
        receipts.extend(boot.map(|payload| team.write(0, kind, "", payload.as_bytes())));
        for (version, receipt) in (1..).zip(&mut receipts).filter(|(_, it)| it.version >= FIRST_VERSION) {
            give_old_version(&team, receipt, version, u64::from(version - 1) % 2);
        }
        restart_from_format_3(&mut team, receipts.last().unwrap(), b"");
    }
    for payload in ["5", "6"] {
        team.write(0, kind, "", payload.as_bytes());
        team.restart_process(0);
    }
    team.group(&[0, 1]);
    team.run(5);
    let all = records(["1", "2", "3", "4", "5", "6"]);
    for node in [0, 1] {
        assert_eq!(team.history(node, kind), all);
        for (read, receipt) in receipts.iter().enumerate() {
            assert_eq!(team.events(node, kind, old_token(receipt)), all[read + 1..], "{node} {read}");
        }
    }
}

#[test]
fn a_record_that_was_raised_is_sent_again_under_its_last_version() {
    for (policy, key, raises) in [(Policy::Latest, "gate", [0, 7]), (Policy::All, "", [7, 7])] {
        let (mut team, kind) = team(2, true, policy, 600);
        team.group(&[]);
        let receipts = team.write_all(0, kind, &[("other", b""), (key, b"go")]).unwrap();
        restart_from_format_3(&mut team, &receipts[1], b"^");
        team.group(&[0, 1]);
        team.run(3);
        let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        let versions = team.drain(1, subscription).into_iter().map(|event| event.record.unwrap().version);
        assert_eq!(Vec::from_iter(versions), [0, 1].map(|at| receipts[at].version + raises[at]));
    }
}

#[test]
fn a_value_that_left_only_a_trace_keeps_those_from_before_the_upgrade_from_winning() {
    for (tags, expected) in [(&b""[..], Some(b"go".to_vec())), (b"~", None)] {
        let (mut team, kind) = team(2, true, Policy::Latest, 600);
        let receipt = team.write(0, kind, "gate", b"go");
        restart_from_format_3(&mut team, &receipt, tags);
        assert_eq!((team.get(0, kind, "gate"), team.history(0, kind)), (expected, records(["go"])));
    }
}
