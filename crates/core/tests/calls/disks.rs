//! Backups that are restored.

use rille_core::{Keys, Notice};
use rille_log::SimDisk;

use crate::team::*;

#[test]
fn a_restored_backup_does_not_override_what_an_emptied_disk_wrote_since() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"old");
    team.run(2);
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    team.write(0, LATEST, "key", b"new");
    team.run(2);
    team.replace_disk(0, backup);
    team.run(10);
    for node in 0..2 {
        let values = team.read(node, LATEST, Keys::Prefix { prefix: String::new(), from: None }).records;
        assert_eq!(values.iter().map(|value| &value.payload).collect::<Vec<_>>(), ["new"]);
        assert_eq!(team.history(node, LATEST), records(["new"]));
    }
}

#[test]
fn a_value_written_on_an_empty_disk_beats_the_lost_past() {
    let mut team = Script::new(2, None);
    team.write_all(0, LATEST, &[("key", &b"old"[..]); 10]).unwrap();
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    team.in_range[1] = true;
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2]);
}

#[test]
fn a_record_that_the_team_has_given_up_is_not_replicated_when_a_backup_returns() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    let receipt = team.write(0, ALL, "", b"lost");
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    for disk in [None, Some(backup)] {
        disk.into_iter().for_each(|disk| team.replace_disk(0, disk));
        let call = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        team.run(15);
        assert_eq!(team.notices[0], [Notice::Expired(call)]);
    }
    assert_eq!(team.history(1, ALL), [None]);
}
