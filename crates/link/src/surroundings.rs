//! The form in which a large team reports its links and distances. It takes room by the neighbours and by what has changed.
//!
//! Invariant: a listener that stays in range learns each distance, since those that have not changed take turns.

use rille_types::{NodeId, NodeSet};
use rille_wire::{Draft, Item};

use super::Links;
use super::distance::FAR;
use super::quality::{pack, unpack};

/// How often a listener is told of a change. At 10% loss, one in a hundred then waits for its turn.
const TELLINGS: usize = 2;
/// The most changes in one report, and how many other distances it repeats. Together they fit a home slot beside a pose.
const MOST_CHANGES: usize = 32;
const REPEATS: usize = 8;

/// What one listener knows of this node's distances.
#[derive(Clone, Default)]
pub struct ToldDistances {
    /// For each node, the last distance and how often that has been told. Until then it is taken to be [`FAR`].
    told: Vec<(u8, u8)>,
    /// Where the repeats go on.
    turn: usize,
}

impl ToldDistances {
    fn tellings(&self, node: NodeId, hops: u8) -> usize {
        let (last, count) = self.told.get(node.index()).copied().unwrap_or((FAR, u8::MAX));
        if last == hops { count.into() } else { 0 }
    }

    fn note(&mut self, nodes: NodeSet, hops: &[u8]) {
        self.told.resize(hops.len(), (FAR, u8::MAX));
        for node in nodes.iter() {
            let hops = hops[node.index()];
            self.told[node.index()] = (hops, (self.tellings(node, hops) + 1).min(TELLINGS) as u8);
        }
        self.turn = (self.turn + 1) % hops.len().div_ceil(REPEATS);
    }
}

impl Links {
    /// Adds a report with the packed `shares` of the nodes that are heard, and some of `hops`. Returns whether it fitted.
    pub(super) fn push_surroundings(
        &mut self,
        listeners: NodeSet,
        shares: &[u8],
        hops: &[u8],
        draft: &mut Draft,
    ) -> bool {
        let (team, heard) = (self.schema.team.everyone(), self.heard);
        let told = || listeners.iter().map(|listener| &self.peer(listener).reports.told);
        let tellings = |node: NodeId| told().map(|told| told.tellings(node, hops[node.index()])).min();
        let told_so_often = |count| team.iter().filter(move |node| tellings(*node) == Some(count));
        let changes = (0..TELLINGS).flat_map(told_so_often).take(MOST_CHANGES);
        let turn = told().next().map_or(0, |told| told.turn);
        let nodes: NodeSet = changes.chain(team.iter().skip(turn * REPEATS).take(REPEATS)).collect();
        let fits = draft.push(&Item::Surroundings {
            heard,
            shares: &pack(heard.iter().filter_map(|node| unpack(shares, node.index()))),
            nodes,
            hops: &Vec::from_iter(nodes.iter().map(|node| hops[node.index()])),
        });
        if fits {
            listeners.iter().for_each(|listener| self.peers[listener.index()].reports.told.note(nodes, hops));
        }
        fits
    }

    pub fn take_surroundings(
        &mut self,
        from: NodeId,
        (heard, shares): (NodeSet, &[u8]),
        (nodes, hops): (NodeSet, &[u8]),
    ) {
        let share = |node: NodeId| {
            let place = (heard & NodeSet::all(node.index())).len();
            unpack(shares, place).filter(|_| heard.contains(node)).unwrap_or(0)
        };
        let shares = pack(self.schema.team.everyone().iter().map(share));
        self.note_report(from, shares, nodes.iter().zip(hops.iter().map(|hops| FAR.min(*hops))));
    }
}
