//! Spreads the [ranks](rille_store::Store::rank_at) of boots, ahead of the summaries and bytes that they order.
//!
//! A node tells each until every neighbour's present boot has told it too.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet};
use rille_wire::{Boots, Draft, Item, RunName};

use crate::Context;

#[derive(Default)]
pub struct Ranks(BTreeMap<RunName, Spreading>);

#[derive(Default)]
struct Spreading {
    rank: u8,
    aware: NodeSet,
    untold: NodeSet,
}

impl Ranks {
    fn raise(&mut self, name: RunName, rank: u8) -> &mut Spreading {
        let known = self.0.entry(name).or_default();
        if known.rank < rank {
            *known = Spreading { rank, aware: NodeSet::EMPTY, untold: NodeSet::ANYBODY };
        }
        known
    }

    /// `asked`: the listeners from which `from` has yet to hear it.
    pub fn take(&mut self, cx: &mut Context, from: NodeId, name: RunName, rank: u8, asked: NodeSet) {
        cx.store.raise_rank(name, rank);
        let known = self.raise(name, rank);
        if known.rank == rank {
            known.aware.insert(from);
        }
        if asked.contains(cx.store.me) {
            known.untold.insert(from);
        }
    }

    /// Starts afresh with a new boot of `node`.
    pub fn forget(&mut self, node: NodeId) {
        for known in self.0.values_mut() {
            known.aware.remove(node);
            known.untold.insert(node);
        }
    }

    /// Ranks this node's boots, and has those told again that a neighbour may have missed.
    pub fn tend(&mut self, cx: &mut Context) {
        cx.store.rank_own_boots();
        for (name, rank) in cx.store.ranks() {
            let known = self.raise(name, rank);
            known.untold |= cx.links.sharing(name.kind) - known.aware;
        }
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        for (&name, &mut Spreading { rank, aware, ref mut untold }) in &mut self.0 {
            let listeners = listeners & cx.links.sharing(name.kind);
            let item = Boots::Rank { name, rank, asked: listeners - aware };
            if !(*untold & listeners).is_empty() && draft.push(&Item::Boots(item)) {
                *untold -= listeners;
            }
        }
    }
}
