//! Which nodes are in reach, which are cut off, and on whose word.

use std::time::Duration;

use rille_types::{NodeId, NodeSet};
use rille_wire::{Bulletin, Bulletins, LinkState, LostLink};

use crate::NodeState;

/// A node has stopped if it is overdue or lost for all of its witnesses, and they are at least this many. At a loss of 30%, chance
/// does that in one round of two million.
const QUORUM: usize = 4;

pub struct Reach<'a> {
    pub bulletins: &'a Bulletins,
    /// The nodes in reach, by their hops from this one.
    rings: Vec<NodeSet>,
    reached: NodeSet,
    /// Those of them whose word on their links is current.
    witnesses: NodeSet,
    /// The nodes that are overdue for a [`QUORUM`].
    pub stopped: NodeSet,
    /// The other nodes that a witness hears.
    heard: NodeSet,
    /// Those that may yet turn out to be in reach.
    possible: NodeSet,
}

impl<'a> Reach<'a> {
    pub fn new(bulletins: &'a Bulletins) -> Self {
        let Bulletins { me, nodes, links, unrouted, has_waited, .. } = bulletins;
        let spoken: NodeSet = links.iter().filter(|(_, it)| it.is_current).map(|(node, _)| *node).collect();
        let named_by = |speakers: NodeSet, named: fn(&LinkState) -> NodeSet| {
            speakers
                .iter()
                .filter_map(|node| links.get(&node))
                .fold(NodeSet::EMPTY, |all, it| all | named(&it.said))
                & *nodes
        };
        // Only neighbours tell of overdue nodes at once.
        let near = (named_by(NodeSet::of(*me), |it| it.neighbours) | NodeSet::of(*me)) & spoken;
        let has_stopped = |node: &NodeId| {
            let others = || (spoken - NodeSet::of(*node)).iter().map(|other| (other, &links[&other].said));
            let misses = |(other, said): &(NodeId, &LinkState)| {
                near.contains(*other)
                    && (said.overdue.contains(*node) || said.lost.iter().any(|it| it.node == *node))
            };
            others().filter(misses).count() >= QUORUM
                && others().all(|it| !it.1.neighbours.contains(*node) || misses(&it))
        };
        let stopped: NodeSet = named_by(near, |it| it.overdue).iter().filter(has_stopped).collect();
        let rings = rings(NodeSet::of(*me), |ring| named_by(ring & spoken, |it| it.neighbours) - stopped);
        let reached = union(&rings);
        let (witnesses, silent) = (reached & spoken, reached - spoken);

        // Any node without a word may be behind a silent one, and so may all that have named such a node or been named by it.
        let lost = named_by(witnesses, |it| it.lost.iter().map(|link| link.node).collect());
        let unplaced =
            if silent.is_empty() { silent } else { *nodes - reached - spoken - (lost & *unrouted) };
        let ruled_out = if *has_waited { *unrouted - reached } else { NodeSet::EMPTY };
        let beside = |ring: NodeSet| {
            let naming = links.iter().filter(|(_, it)| !(it.said.neighbours & ring).is_empty());
            (naming.map(|(node, _)| *node).collect::<NodeSet>() | named_by(ring, |it| it.neighbours))
                - reached
                - ruled_out
        };
        let possible = union(&self::rings((silent | unplaced) - ruled_out, beside));
        Self {
            bulletins,
            rings,
            reached,
            witnesses,
            stopped,
            heard: named_by(witnesses, |it| it.one_way),
            possible,
        }
    }

    pub fn state(&self, node: NodeId) -> NodeState {
        match () {
            () if self.reached.contains(node) => NodeState::Up,
            () if self.possible.contains(node) || self.bulletins.is_meeting => NodeState::Unknown,
            () if self.heard.contains(node) => NodeState::OneWay,
            () => NodeState::OutOfReach,
        }
    }

    pub fn hops(&self, node: NodeId) -> Option<u8> {
        self.rings.iter().position(|ring| ring.contains(node)).map(|hops| hops as u8)
    }

    /// What `node` has said of its links, if it is a witness.
    pub fn testimony(&self, node: NodeId) -> Option<&'a Bulletin<LinkState>> {
        self.bulletins.links.get(&node).filter(|_| self.witnesses.contains(node))
    }

    /// What `witness` has said of losing `node`, and how long ago that link last worked.
    pub fn loss_of(&self, witness: NodeId, node: NodeId) -> Option<(LostLink, Duration)> {
        let Bulletin { age, said, .. } = self.testimony(witness)?;
        let link = said.lost.iter().find(|link| link.node == node)?;
        Some((*link, *age + Duration::from_secs(link.silence.into())))
    }

    /// The witnesses that hear `node` or else have lost it, and the age of the newest sign that it runs.
    pub fn evidence(&self, node: NodeId) -> (NodeSet, Option<Duration>) {
        let hearing = |witness| {
            let Bulletin { age, said, .. } = self.testimony(witness)?;
            ((said.neighbours - self.stopped) | said.one_way).contains(node).then_some((witness, *age))
        };
        let mut signs: Vec<_> = self.witnesses.iter().filter_map(hearing).collect();
        if signs.is_empty() {
            signs.extend(self.witnesses.iter().filter_map(|it| Some((it, self.loss_of(it, node)?.1))));
        }
        let Bulletins { links, figures, .. } = self.bulletins;
        let own = [links.get(&node).map(|it| it.age), figures.get(&node).map(|it| it.age)];
        let ages = signs.iter().map(|(_, age)| *age).chain(own.into_iter().flatten());
        (signs.iter().map(|(witness, _)| *witness).collect(), ages.min())
    }

    /// Whether both nodes are in reach, and every chain of links between them has `through`, or ends there.
    pub fn is_only_way(&self, from: NodeId, through: NodeId, to: NodeId) -> bool {
        let onward = |ring: NodeSet| {
            let neighbours = |node| self.testimony(node).map_or(self.reached, |it| it.said.neighbours);
            ring.iter().fold(NodeSet::EMPTY, |all, node| all | neighbours(node)) - NodeSet::of(through)
        };
        from != through && self.reached.contains(to) && !union(&rings(NodeSet::of(from), onward)).contains(to)
    }
}

/// A search by breadth: `first`, and then the new nodes that `next` gives for each ring.
fn rings(first: NodeSet, next: impl Fn(NodeSet) -> NodeSet) -> Vec<NodeSet> {
    let mut found = first;
    let further = |ring: &NodeSet| {
        let new = next(*ring) - found;
        found |= new;
        (!new.is_empty()).then_some(new)
    };
    std::iter::successors(Some(first), further).collect()
}

fn union(sets: &[NodeSet]) -> NodeSet {
    sets.iter().fold(NodeSet::EMPTY, |all, set| all | *set)
}
