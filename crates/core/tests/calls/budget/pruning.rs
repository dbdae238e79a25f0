//! What must not be pruned, though everybody has it.

use crate::team::*;

#[test]
fn a_write_that_pruning_could_not_make_room_for_prunes_nothing() {
    let mut team = Script::new(2, BUDGET);
    team.write(0, ALL, "", b"history");
    team.write(0, LATEST, "key", &vec![1; 500_000]);
    team.run(2);
    for (kind, sizes) in [(ALL, &[4 << 20][..]), (NONE, &[4 << 20]), (ALL, &[950_000; 2])] {
        let payloads: Vec<_> = sizes.iter().map(|size| vec![1; *size]).collect();
        let batch: Vec<_> = payloads.iter().map(|payload| ("", &payload[..])).collect();
        assert!(team.call_write(0, kind, &batch).is_err());
        team.run(2);
        assert_eq!(team.history(0, ALL), records(["history"]));
    }
}
