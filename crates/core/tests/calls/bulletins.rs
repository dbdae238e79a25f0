//! Any node can learn the whole team's links and backlogs.

use std::time::Duration;

use rille_core::{Bulletin, Bulletins, Obstacle, TypeMark};
use rille_types::NodeId;
use rille_wire::{Figures, LostLink};

use crate::team::*;

pub fn line(size: usize, has_broadcast: bool) -> Script {
    let mut team = Script::new(size, None);
    (team.team.radio.rate_bps, team.team.radio.broadcast) = (1_000_000, has_broadcast);
    (0..size).for_each(|node| team.restart(node));
    let links = (0..size).flat_map(|from| (0..size).map(move |to| (from, to)));
    team.cut = links.filter(|(from, to)| from.abs_diff(*to) > 1).collect();
    team.run(5);
    team
}

fn ask(team: &mut Script, seconds: u64) -> Bulletins {
    team.nodes[0].bulletins(team.now);
    team.run(seconds);
    team.nodes[0].bulletins(team.now)
}

fn heard(bulletin: &Bulletin<Figures>) -> Vec<u8> {
    bulletin.said.hears.iter().map(|(node, _)| node.0).collect()
}

#[test]
fn the_end_of_a_line_learns_which_link_has_gone_and_what_waits_there() {
    for has_broadcast in [true, false] {
        let mut team = line(5, has_broadcast);
        let links: Vec<_> = ask(&mut team, 15).figures.values().map(heard).collect();
        assert_eq!(links, [&[1][..], &[0, 2], &[1, 3], &[2, 4], &[3]]);

        team.in_range[3] = false;
        team.write(2, ALL, "", &[7; 50_000]);
        let bulletins = ask(&mut team, 30);
        let [near, far] = [2, 4].map(|node| &bulletins.figures[&NodeId(node)]);
        assert!(near.age < Duration::from_secs(10) && far.age >= Duration::from_secs(30), "{bulletins:?}");
        assert_eq!((heard(near), heard(far)), (vec![1], vec![3]));
        assert!(
            matches!(near.said.waiting[..], [(mark, 50_000..50_100)] if mark == TypeMark::of_name("all"))
        );
        let (debt, obstacle) = near.said.blocked.unwrap();
        assert!(
            matches!((debt.node.0, debt.bytes, obstacle), (3 | 4, 50_000.., Obstacle::OutOfReach)),
            "{near:?}"
        );
        let lost = &bulletins.links[&NodeId(2)].said.lost;
        assert!(matches!(lost[..], [LostLink { node: NodeId(3), owed: 50_000.., .. }]), "{lost:?}");
    }
}

#[test]
fn bulletins_take_under_half_a_percent_of_the_air_and_none_once_nobody_asks() {
    let [asked, unasked] = [true, false].map(|is_asked| {
        let mut team = line(8, true);
        team.cut.clear();
        team.run(10);
        if is_asked {
            team.nodes[0].bulletins(team.now);
        }
        [61, 60].map(|seconds| {
            let sent = |team: &Script| {
                team.nodes.iter().map(|node| node.counters().sent.total() as f64).sum::<f64>()
            };
            let before = sent(&team);
            team.run(seconds);
            (sent(&team) - before) * 8.0 / 1e6 / seconds as f64
        })
    });
    assert!((0.001..0.005).contains(&(asked[0] - unasked[0])), "{asked:?}, {unasked:?}");
    assert!((asked[1] - unasked[1]).abs() < 0.0002, "{asked:?}, {unasked:?}");
}
