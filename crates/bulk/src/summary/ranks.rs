//! Spreads the [ranks](rille_store::Store::rank_at) and [successions](rille_store::Succession) of boots, ahead of the summaries and bytes that they order.
//!
//! A node tells each until every neighbour's present boot has told it too.

use std::collections::BTreeMap;

use rille_types::{BootId, NodeId, NodeSet};
use rille_wire::{Boots, Draft, Item, RunName};

use crate::Context;

/// A boot, and for a succession the earlier one. The rank of that is 0.
type RankKey = (RunName, Option<BootId>);

#[derive(Default)]
pub struct Ranks(BTreeMap<RankKey, Spreading>);

struct Spreading {
    rank: u8,
    aware: NodeSet,
    untold: NodeSet,
}

impl Ranks {
    fn raise(&mut self, key: RankKey, rank: u8) -> &mut Spreading {
        let news = || Spreading { rank, aware: NodeSet::EMPTY, untold: NodeSet::ANYBODY };
        let known = self.0.entry(key).or_insert_with(news);
        if known.rank < rank {
            *known = news();
        }
        known
    }

    /// `asked`: the listeners from which `from` has yet to hear it.
    pub fn take(&mut self, cx: &Context, from: NodeId, key: RankKey, rank: u8, asked: NodeSet) {
        let known = self.raise(key, rank);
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
        let ranks = cx.store.ranks().map(|(name, rank)| ((name, None), rank));
        for (key, rank) in ranks.chain(successions(cx)) {
            let known = self.raise(key, rank);
            known.untold |= cx.links.sharing(key.0.kind) - known.aware;
        }
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        // A boot's first write states them, and they must leave with it.
        successions(cx).for_each(|(key, rank)| _ = self.raise(key, rank));
        for (&(name, earlier), &mut Spreading { rank, aware, ref mut untold }) in &mut self.0 {
            let listeners = listeners & cx.links.sharing(name.kind);
            let asked = listeners - aware;
            let item = match earlier {
                Some(earlier) => Boots::Succession { name, earlier, asked },
                None => Boots::Rank { name, rank, asked },
            };
            if !(*untold & listeners).is_empty() && draft.push(&Item::Boots(item)) {
                *untold -= listeners;
            }
        }
    }
}

fn successions(cx: &Context) -> impl Iterator<Item = (RankKey, u8)> {
    cx.store.successions().map(|(name, earlier)| ((name, Some(earlier)), 0))
}
