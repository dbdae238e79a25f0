//! Nothing that a listener cannot use yet keeps it from learning what it needs for that.

use rille_types::Policy;

use super::*;
use crate::team::ALL;

#[test]
fn a_stream_of_warnings_does_not_keep_out_the_type_table_that_it_needs() {
    for (broadcast, head_start) in [false, true].into_iter().flat_map(|radio| [(radio, 0), (radio, 8)]) {
        let (mut team, kind) = team(2, broadcast, Policy::All, 2);
        let mut added = team.team.types[ALL.index()].clone();
        added.name = "added".into();
        team.team.types.push(added);
        team.restart(0);
        for tick in 0..60 {
            team.call_write(0, kind, &[("", &noise(tick, 500))]).unwrap();
            play(&mut team, 50, |_, _, _| tick >= head_start);
        }
        team.call_write(0, ALL, &[("", b"finding")]).unwrap();
        for tick in 0..20 {
            team.call_write(0, kind, &[("", &noise(tick, 500))]).unwrap();
            play(&mut team, 50, everybody);
        }
        assert!(team.history(1, kind).len() > 30, "{broadcast}, {head_start}");
        assert_eq!(team.history(1, ALL).len(), 1, "{broadcast}, {head_start}");
    }
}
