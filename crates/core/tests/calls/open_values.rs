//! Open bugs of `latest` values, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use crate::team::*;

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
