//! Chooses this node's home slot in a shared [`Grid`].
//!
//! The choice travels in the node's entry of the [`Table`], so its rivals take it up in the same round as the node does.
//!
//! Nodes whose distances from some third node differ by three are never rivals. So each seeks a slot in the phase of its *depth*.

use rille_types::{NodeId, NodeSet};

use super::election::draw;
use super::grid::{Grid, LAYER_SLOTS, PHASES};
use super::table::Table;

/// A node that should move does so in this share of the rounds, so that rivals seldom move together. It is a guess.
const MOVE_CHANCE: f64 = 0.15;

/// A slot that no rival has, if one has this node's or a better one is free. `depth` gives the node's distance from the
/// team's first, if it should be in the phase of that.
pub fn better_slot(
    me: NodeId,
    rivals: NodeSet,
    round: i64,
    grid: &Grid,
    table: &Table,
    depth: impl FnOnce() -> Option<u8>,
) -> Option<u8> {
    let (chance, own, rivals) =
        (draw(!round, me) / MOVE_CHANCE, grid.slots[me.index()], rivals - NodeSet::of(me));
    if chance >= 1.0 || rivals.is_empty() {
        return None;
    }
    let announced: Vec<_> = rivals.iter().filter_map(|node| table.newest(node, round)?.slot).collect();
    let is_taken =
        |slot: &u8| announced.contains(slot) || rivals.iter().any(|node| grid.slots[node.index()] == *slot);
    let phase = depth().map(|depth| i64::from(depth) % PHASES);
    let cost = |slot: u8| {
        let is_out_of_phase = phase.is_some_and(|phase| phase != grid.phase_of(slot));
        // The right phase is worth one layer.
        (slot / LAYER_SLOTS + u8::from(is_out_of_phase), is_out_of_phase)
    };
    let free = (0..grid.slot_count() as u8).filter(|slot| !is_taken(slot));
    let least = free.clone().map(cost).min()?;
    let best: Vec<_> = free.filter(|slot| cost(*slot) == least).collect();
    let gains = announced.len() == rivals.len() && least < cost(own);
    (gains || is_taken(&own)).then(|| best[(chance * best.len() as f64) as usize])
}
