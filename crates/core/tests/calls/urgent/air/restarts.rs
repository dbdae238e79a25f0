//! A node that has restarted gets living values again.

use super::*;

#[test]
fn a_value_that_a_relay_offered_first_still_comes_from_its_origin() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 10);
        team.write(0, kind, "mode", b"reversing");
        team.run(1);
        team.restart(2);
        play(&mut team, 2000, chain);
        assert_eq!(team.get(2, kind, "mode"), None, "the relay may not have the newest that was shown");
        team.run(2);
        assert_eq!(team.get(2, kind, "mode"), Some(b"reversing".into()), "{broadcast}");
    }
}
