//! Open bugs of `latest` values, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use std::sync::Arc;

use rille_core::Node;
use rille_log::{Log, SimDisk};
use rille_types::NodeId;

use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;

fn met(size: usize) -> Script {
    let mut team = Script::new(size, None);
    team.wall_ms = TODAY_MS;
    team.run(7);
    team
}

#[test]
#[should_panic(expected = "a table value of this format version")]
fn an_entry_that_does_not_decode_counts_as_damage() {
    let mut team = met(2);
    let disk = SimDisk::new(9);
    Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
    log.put(b"e", &[0xff]);
    log.commit(0).unwrap();
    team.replace_disk(0, disk);
    team.write(0, LATEST, "key", b"value");
    team.run(10);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"value");
}

#[test]
#[should_panic(expected = "deleted keys have filled the budget")]
fn deleted_keys_free_their_room() {
    let mut team = Script::new(2, Some(1 << 20));
    for number in 0..3000 {
        let key = format!("{number:0200}");
        if team.write_all(0, LATEST, &[(&key, b"")]).is_err() {
            team.run(60);
            team.write_all(0, LATEST, &[(&key, b"")]).expect("deleted keys have filled the budget");
        }
        let call = team.nodes[0].delete(team.now, team.wall_ms, LATEST, &key, 0).unwrap();
        team.receipts(0, call);
    }
}
