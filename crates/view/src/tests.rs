use rille_wire::{Bulletin, Figures, LinkState, LostLink, TypeMark};

use super::NodeState::*;
use super::*;

fn set(nodes: impl IntoIterator<Item = u8>) -> NodeSet {
    nodes.into_iter().map(NodeId).collect()
}

fn word<T>(seconds: u64, said: T) -> Bulletin<T> {
    Bulletin { age: Duration::from_secs(seconds), is_current: true, said }
}

/// What node 0 has heard of a healthy team. Each word is as many seconds old as its node's place.
fn team(size: u8, are_linked: impl Fn(u8, u8) -> bool) -> Bulletins {
    let links = |node| LinkState {
        neighbours: set((0..size).filter(|other| *other != node && are_linked(node, *other))),
        ..Default::default()
    };
    Bulletins {
        me: NodeId(0),
        nodes: set(0..size),
        links: (0..size).map(|node| (NodeId(node), word(node.into(), links(node)))).collect(),
        figures: (0..size).map(|node| (NodeId(node), word(node.into(), Figures::default()))).collect(),
        owed: Default::default(),
        unrouted: NodeSet::EMPTY,
        is_meeting: false,
        has_waited: false,
    }
}

fn line(size: u8) -> Bulletins {
    team(size, |a, b| a.abs_diff(b) == 1)
}

fn links_of(team: &mut Bulletins, node: u8) -> &mut LinkState {
    &mut team.links.get_mut(&NodeId(node)).unwrap().said
}

fn figures_of(team: &mut Bulletins, node: u8) -> &mut Figures {
    &mut team.figures.get_mut(&NodeId(node)).unwrap().said
}

fn lose(team: &mut Bulletins, witness: u8, node: u8, owed: u64) {
    let links = links_of(team, witness);
    links.neighbours.remove(NodeId(node));
    links.lost.push(LostLink { node: NodeId(node), silence: 60, owed });
}

fn states(team: &Bulletins) -> Vec<NodeState> {
    judge(team).nodes.iter().map(|node| node.state).collect()
}

fn link_states(team: &Bulletins) -> Vec<LinkCondition> {
    judge(team).links.iter().map(|link| link.state).collect()
}

fn debt(node: u8) -> Debt {
    Debt { node: NodeId(node), bytes: 1000 }
}

#[test]
fn a_long_line_is_up_however_late_its_words_come() {
    let view = judge(&line(128));
    assert!(view.nodes.iter().all(|node| node.state == Up && node.hops == Some(node.node.0)));
    assert_eq!(link_states(&line(128)), [LinkCondition::Up; 127]);
}

#[test]
fn the_last_word_of_a_dead_relay_keeps_nothing_in_reach() {
    let mut team = line(4);
    lose(&mut team, 1, 2, 700);
    team.links.get_mut(&NodeId(2)).unwrap().age = Duration::from_secs(65);
    team.figures.remove(&NodeId(2));
    team.owed.insert(NodeId(2), 300);
    assert_eq!(states(&team), [Up, Up, OutOfReach, OutOfReach]);
    assert_eq!(link_states(&team), [LinkCondition::Up, LinkCondition::Gone, LinkCondition::Unknown]);
    let NodeView { witnesses, seen, held_by, .. } = judge(&team).nodes.remove(2);
    assert_eq!((witnesses, seen), (set([1]), Some(Duration::from_secs(61))));
    assert_eq!(held_by, [(NodeId(1), 700), (NodeId(0), 300)]);
}

#[test]
fn a_deaf_node_needs_no_word_of_its_own() {
    let mut team = team(3, |_, _| true);
    for node in 0..2 {
        links_of(&mut team, node).neighbours.remove(NodeId(2));
        links_of(&mut team, node).one_way.insert(NodeId(2));
    }
    for _ in ["with its old word", "without any"] {
        assert_eq!(states(&team), [Up, Up, OneWay]);
        let links: Vec<_> =
            judge(&team).links.iter().map(|link| (link.ends.map(|end| end.0), link.state)).collect();
        assert_eq!(links[1..], [([2, 0], LinkCondition::OneWay), ([2, 1], LinkCondition::OneWay)]);
        team.links.remove(&NodeId(2));
    }
}

#[test]
fn nodes_behind_one_that_has_not_spoken_are_unknown_until_it_has_had_its_time() {
    let mut team = line(6);
    team.links.retain(|node, _| [0, 1, 5].contains(&node.0));
    team.unrouted = set([4, 5]);
    assert_eq!(states(&team), [Up, Up, Up, Unknown, Unknown, Unknown]);
    team.has_waited = true;
    assert_eq!(states(&team), [Up, Up, Up, Unknown, OutOfReach, OutOfReach]);
}

#[test]
fn a_word_from_before_the_question_shows_nothing() {
    let mut team = line(4);
    team.links.get_mut(&NodeId(1)).unwrap().is_current = false;
    assert_eq!(states(&team), [Up, Up, Unknown, Unknown]);
}

#[test]
fn a_silent_node_hides_no_loss_elsewhere() {
    let mut team = team(4, |a, b| a == 0 || b == 0);
    team.links.remove(&NodeId(1));
    lose(&mut team, 0, 2, 0);
    assert_eq!(states(&team), [Up, Up, OutOfReach, Up]);
    // Without a word of its own, it may have moved behind the silent one.
    team.links.remove(&NodeId(2));
    assert_eq!(states(&team)[2], Unknown);
    team.unrouted = set([2]);
    assert_eq!(states(&team)[2], OutOfReach);
}

#[test]
fn a_node_that_has_moved_is_up_and_only_its_old_link_has_gone() {
    let mut team = team(3, |_, _| true);
    lose(&mut team, 0, 2, 0);
    assert_eq!(states(&team), [Up; 3]);
    assert_eq!(link_states(&team), [LinkCondition::Up, LinkCondition::Gone, LinkCondition::Up]);
}

#[test]
fn a_link_that_its_witness_had_no_room_to_name_has_gone_too() {
    let mut team = line(3);
    links_of(&mut team, 1).neighbours.remove(NodeId(2));
    assert_eq!(link_states(&team), [LinkCondition::Up, LinkCondition::Gone]);
}

#[test]
fn no_debt_is_out_of_reach_of_a_node_that_is_up() {
    let (mut team, gas) = (line(3), TypeMark::of_name("gas"));
    figures_of(&mut team, 1).waiting = vec![(gas, 1000)];
    figures_of(&mut team, 1).blocked = Some((debt(2), Obstacle::OutOfReach));
    assert_eq!(judge(&team).nodes[1].blocked, [(debt(2), Obstacle::Unknown(gas))]);
    lose(&mut team, 1, 2, 1000);
    assert_eq!(judge(&team).nodes[1].blocked, [(debt(2), Obstacle::OutOfReach)]);
}

#[test]
fn a_node_in_a_crowd_has_stopped_once_it_is_overdue_for_all() {
    for (size, verdict) in [(30, OutOfReach), (4, Up)] {
        let mut team = team(size, |_, _| true);
        for witness in 0..size - 1 {
            assert_eq!(states(&team).pop(), Some(Up));
            links_of(&mut team, witness).overdue.insert(NodeId(size - 1));
        }
        assert_eq!(states(&team).pop(), Some(verdict));
    }
}

#[test]
fn a_node_that_has_just_started_raises_no_alarm() {
    let mut team = team(3, |_, _| false);
    assert_eq!(states(&team), [Up, OutOfReach, OutOfReach]);
    team.is_meeting = true;
    assert_eq!(states(&team), [Up, Unknown, Unknown]);
}

#[test]
fn a_link_is_as_lossy_as_its_worse_direction() {
    let mut team = line(2);
    figures_of(&mut team, 0).hears = vec![(NodeId(1), 2)];
    figures_of(&mut team, 0).radios = vec![NodeSet::EMPTY, set([1])];
    figures_of(&mut team, 1).hears = vec![(NodeId(0), 40)];
    let LinkView { state, loss, radios, .. } = judge(&team).links.remove(0);
    assert_eq!((state, loss, radios), (LinkCondition::Lossy, Some(40), vec![1]));
}

#[test]
fn a_debt_has_no_time_once_the_team_shows_an_obstacle() {
    let (mut team, gas) = (line(4), TypeMark::of_name("gas"));
    let first = |team: &Bulletins| {
        let NodeView { slowest, blocked, .. } = judge(team).nodes.remove(0);
        (slowest.is_some(), blocked.first().map(|(_, obstacle)| *obstacle))
    };
    figures_of(&mut team, 0).slowest = Some((debt(3), 2000));
    figures_of(&mut team, 1).blocked = Some((debt(2), Obstacle::Unshared(NodeId(2), gas)));
    assert_eq!(first(&team), (true, None), "it holds nothing of that type");
    figures_of(&mut team, 0).waiting = vec![(gas, 1000)];
    assert_eq!(first(&team), (false, Some(Obstacle::Unshared(NodeId(2), gas))));
    links_of(&mut team, 1).neighbours.insert(NodeId(3));
    assert_eq!(first(&team), (true, None), "there is a way round");
    (1..3).for_each(|witness| lose(&mut team, witness, 3, 0));
    assert_eq!(first(&team), (false, Some(Obstacle::OutOfReach)));
}
