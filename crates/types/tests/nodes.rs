//! Sets and tables of nodes, at every size.

use rille_types::{NodeId, NodeSet, PerNode};

#[test]
fn a_set_holds_every_place() {
    for size in 0..=NodeId::PLACES {
        let team = NodeSet::all(size);
        assert!(team.iter().map(NodeId::index).eq(0..size));
        assert_eq!((team.len(), team.iter().collect::<NodeSet>()), (size, team));
        assert!(NodeId::at(size).is_none_or(|next| !team.contains(next) && NodeSet::ANYBODY.contains(next)));
    }
    assert_eq!([127, 128, 256].map(NodeId::at), [Some(NodeId(127)), None, None]);
}

#[test]
fn a_table_takes_room_only_up_to_the_highest_place_that_was_changed() {
    let mut table = PerNode::filled(7);
    table[NodeId(2)] += 1;
    table[NodeId(40)] += 2;
    assert_eq!(table[NodeId(127)], 7);
    assert_eq!((table.values().count(), table.values().last()), (41, Some(&9)));
    table[NodeId(127)] = 9;
    assert_eq!([2, 40, 126, 127].map(|place| table[NodeId(place)]), [8, 9, 7, 9]);
}
