//! What a node serves from a backup is as durable as what it wrote.

use rille_log::{Disk, SimDisk};

use crate::team::*;

#[test]
fn a_power_cut_after_a_restore_that_nobody_synced_loses_nothing() {
    let mut team = Script::new(2, BUDGET);
    team.in_range[1] = false;
    (0..20).for_each(|number| drop(team.write(0, ALL, "", &[number; 50_000])));
    team.run(1);
    let (backup, disk) = (team.disks[0].snapshot(), SimDisk::new(9));
    for name in backup.list().unwrap().iter().filter(|name| !name.starts_with("witness")) {
        let file = backup.open(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).and_then(|()| disk.create(name)?.write_at(0, &bytes)).unwrap();
    }
    team.disks[0] = disk;
    team.nodes[0] = team.open(0);
    team.run(1);
    team.restart(0);
    assert_eq!(team.history(0, ALL).iter().flatten().count(), 20);
}
