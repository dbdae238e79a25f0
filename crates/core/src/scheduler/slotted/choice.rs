//! Chooses this node's home slot in a shared [`Grid`].
//!
//! The choice travels in the node's entry of the [`Table`], so its rivals take it up in the same round as the node does.

use rille_types::{NodeId, NodeSet};

use super::election::draw;
use super::grid::{Grid, LAYER_SLOTS};
use super::table::Table;

/// A node that should move does so in this share of the rounds, so that rivals seldom move together. It is a guess.
const MOVE_CHANCE: f64 = 0.15;

/// A slot that no rival has, if one has this node's or an earlier layer has room.
pub fn better_slot(me: NodeId, rivals: NodeSet, round: i64, grid: &Grid, table: &Table) -> Option<u8> {
    let (chance, own, rivals) =
        (draw(!round, me) / MOVE_CHANCE, grid.slots[me.index()], rivals - NodeSet::of(me));
    if chance >= 1.0 || rivals.is_empty() {
        return None;
    }
    let announced: Vec<_> = rivals.iter().filter_map(|node| table.newest(node, round)?.slot).collect();
    let is_taken =
        |slot: &u8| announced.contains(slot) || rivals.iter().any(|node| grid.slots[node.index()] == *slot);
    let free = (0..grid.slot_count() as u8).filter(|slot| !is_taken(slot));
    let layer = free.clone().next()? / LAYER_SLOTS;
    let free: Vec<_> = free.take_while(|slot| slot / LAYER_SLOTS == layer).collect();
    let gains = announced.len() == rivals.len() && layer < own / LAYER_SLOTS;
    (gains || is_taken(&own)).then(|| free[(chance * free.len() as f64) as usize])
}
