//! No acknowledgement is taken for more than it says.

use rille_types::Policy;

use super::*;

#[test]
fn a_burst_that_is_lost_is_sent_again_whatever_its_length() {
    for (broadcast, count) in
        [false, true].into_iter().flat_map(|radio| [127, 128, 129, 256].map(|n| (radio, n)))
    {
        let (mut team, kind) = team(2, broadcast, Policy::All, 5);
        team.team.types[kind.index()].limits.as_mut().unwrap().max_rate = 1000.0;
        team.restart(0);
        team.run(3);
        team.call_write(0, kind, &[("", b"first")]).unwrap();
        play(&mut team, 100, |from, _, _| from == 0);
        assert_eq!(team.history(1, kind).len(), 1);
        team.call_write(0, kind, &vec![("", &b"w"[..]); count]).unwrap();
        play(&mut team, 300, |_, _, _| false);
        play(&mut team, 200, |from, _, _| from == 1);
        play(&mut team, 1500, everybody);
        assert_eq!(team.history(1, kind).len(), 1 + count, "{broadcast}");
    }
}

#[test]
fn a_burst_that_has_arrived_unseen_is_not_sent_for_as_long_as_it_lives() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::Latest, 10);
        team.team.types[kind.index()].limits.as_mut().unwrap().max_rate = 1000.0;
        team.restart(0);
        team.run(3);
        team.call_write(0, kind, &[("", b"first")]).unwrap();
        play(&mut team, 500, everybody);
        for version in 0..128 {
            team.call_write(0, kind, &[("", &[version])]).unwrap();
            play(&mut team, 10, |from, _, _| from == 0);
        }
        play(&mut team, 2000, everybody);
        assert_eq!(team.get(1, kind, ""), Some(vec![127]));
        let before = team.nodes[0].counters().sent.urgent;
        play(&mut team, 3000, everybody);
        assert_eq!(team.nodes[0].counters().sent.urgent, before, "{broadcast}");
    }
}
