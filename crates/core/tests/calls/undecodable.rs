//! An entry of the table that has a right checksum and does not decode is damage like any other.

use std::sync::Arc;
use std::time::Duration;

use rille_core::Start;
use rille_log::Log;
use rille_types::Policy;

use crate::team::*;

fn used_team() -> Script {
    let mut team = Script::new(2, None);
    let kinds =
        [Policy::Latest, Policy::All].map(|policy| team.add_urgent_type(policy, Duration::from_secs(600)));
    team.subscribe(0, ALL, Start::Cursor("reader".into()));
    for (node, payload) in [(0, "first"), (1, "second"), (0, "third")] {
        [ALL, LATEST]
            .into_iter()
            .chain(kinds)
            .for_each(|kind| drop(team.write(node, kind, "key", payload.as_bytes())));
        team.run(2);
        team.restart_process(node);
    }
    team
}

#[test]
fn an_entry_that_does_not_decode_counts_as_damage() {
    for index in 0.. {
        let mut team = used_team();
        let disk = team.disks[0].snapshot();
        let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
        let Some(key) = log.entries_from(&[]).nth(index).map(|(key, _)| key.to_vec()) else {
            return assert!(index > 30);
        };
        println!("entry {}", key.escape_ascii());
        log.put(&key, &[0xff]);
        log.commit(0).unwrap();
        team.replace_disk(0, disk);
        team.write(0, LATEST, "new", b"value");
        team.run(20);
        for node in 0..2 {
            assert_eq!(["key", "new"].map(|key| team.get(node, LATEST, key).unwrap()), [b"third", b"value"]);
            assert_eq!(team.history(node, ALL).into_iter().flatten().count(), 3);
        }
    }
}
