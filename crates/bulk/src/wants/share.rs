//! Gives each neighbour the values that this node shows early, so that their reads agree (P4).
//!
//! No walk finds those. So a *sweep* goes through them again and again, and sends what the neighbour lacks as if it were wanted,
//! but with no bid of its own. The bytes are owed anyway, and most neighbours have overheard them.
//!
//! Invariant: after a sweep the neighbour has each value that was shown at its start, or a later one, or it is in the table here.
//! Any type for which that may not hold is listed.

use std::collections::{BTreeMap, BTreeSet};

use rille_store::{Place, Store, ValueName};
use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::search::{REST, REST_A_KEY, STEP_KEYS};
use super::{Asker, Errand, NextHops, Sought, Wants};
use crate::{Bulk, Context};

/// The most values under way to one neighbour, whose places fit in a frame. As many again may be in vain.
const MOST_SHARED: usize = 32;

#[derive(Default)]
pub struct EarlySweep {
    /// When it began, or will.
    began: Time,
    /// The last value that it has looked at, and whether there is none after that.
    last: Option<ValueName>,
    is_through: bool,
    /// The types of which it has passed over a value that the neighbour lacks.
    unshared: BTreeSet<TypeId>,
    /// The start of the sweep before it, and those types.
    before: Option<(Time, BTreeSet<TypeId>)>,
}

/// The nodes that are given early values. A retired node is owed nothing, and may hold what the team has given up.
pub(super) fn sharers(store: &Store) -> NodeSet {
    if store.early.count() == 0 || store.retired.contains(store.me) {
        NodeSet::EMPTY
    } else {
        store.teammates()
    }
}

impl Wants {
    /// Whether `node` has what was early here at `since`, unless that is in the table by now.
    pub(crate) fn has_shared(&self, store: &Store, node: NodeId, kind: TypeId, since: Time) -> bool {
        let sweep = self.askers.get(&Errand::Share(node)).and_then(|asker| asker.sweep.before.as_ref());
        !sharers(store).contains(node)
            || !store.early.has_any_of(kind)
            || sweep.is_some_and(|(began, unshared)| *began >= since && !unshared.contains(&kind))
    }
}

impl Bulk {
    /// Makes one step of the sweep for `node`. Returns whether it has more to look at.
    pub(super) fn sweep(
        &self,
        cx: &Context,
        node: NodeId,
        Asker { way, sweep, sought, .. }: &mut Asker,
    ) -> bool {
        *way = NextHops { nodes: NodeSet::of(node), are_carriers: false };
        let lacks = |place| !self.holders_of(cx, place).contains(node);
        let can_take = |place| !self.takers(cx, node, *way, place).is_empty();
        let kind_of = |place: Place| cx.store[place.run].name.kind;
        sought.retain(|it| cx.store.early.at(it.place).is_some());
        let failed = sought.iter().filter(|it| lacks(it.place) && (it.poll.is_vain() || !can_take(it.place)));
        sweep.unshared.extend(failed.map(|it| kind_of(it.place)));
        if cx.now < sweep.began {
            return false;
        }
        let vain = sought.iter().filter(|it| it.poll.is_vain()).count();
        let mut later = cx.store.early.shown_after(sweep.last.clone());
        for _ in 0..STEP_KEYS / cx.links.neighbours.len() {
            if sweep.is_through || sought.len() - vain >= MOST_SHARED {
                break;
            }
            let Some((name @ (kind, key, origin), value)) = later.next() else {
                sweep.is_through = true;
                break;
            };
            sweep.last = Some(name.clone());
            let place = value.place();
            // Any other node only carries it, as far as its bytes have come by themselves.
            let is_for_it = cx.store.schema[*kind].to.is_none_or(|to| to.contains(node))
                || *origin == node
                || self.holes.stands(cx.now, place.run) && self.lacking_of(cx, place, node) == 0;
            if !is_for_it
                || !lacks(place)
                || sought.iter().any(|it| it.place == place)
                || cx.store.has_entered(*kind, key, *origin, value.version)
                || cx.store.is_damaged_early(place)
            {
                continue;
            } else if vain < MOST_SHARED && can_take(place) {
                sought.push(self.begin_sending(cx, Errand::Share(node), place, node));
            } else {
                sweep.unshared.insert(*kind);
            }
        }
        if sweep.is_through && sought.len() == vain {
            let began = cx.now + REST + REST_A_KEY * cx.store.early.count() as u32;
            let before = Some((sweep.began, std::mem::take(&mut sweep.unshared)));
            *sweep = EarlySweep { began, before, ..EarlySweep::default() };
        }
        sweep.last.is_some()
    }

    /// Copies the early values that a neighbour cannot read in their places, while the hole before them stands. It has been told to
    /// skip them, or it is their origin and has lost them.
    pub(crate) fn copy_unshared(&mut self, cx: &mut Context) {
        let mut due = BTreeMap::<Place, NodeSet>::new();
        for (errand, asker) in self.wants.askers.iter().filter(|_| cx.store.hold_stage().is_none()) {
            let &Errand::Share(node) = errand else { continue };
            let is_skipped = |it: &&Sought| it.poll.is_vain() && it.lacking == 0;
            let own = cx.store.runs().filter(|(_, run)| run.name.origin == node);
            let places = (asker.sought.iter().filter(is_skipped).map(|it| it.place))
                .chain(own.flat_map(|(no, _)| cx.store.early.places_from(no, self.prefix_of(node, no))))
                .filter(|it| self.holes.stands(cx.now, it.run) && !self.holders_of(cx, *it).contains(node))
                .filter(|it| (self.views[it.run as usize].known & cx.sharing(it.run)).contains(node));
            places.take(MOST_SHARED).for_each(|place| due.entry(place).or_default().insert(node));
        }
        for (place, nodes) in due {
            let Some((key, value)) = cx.store.early.at(place).cloned() else { continue };
            let name = cx.store[place.run].name;
            if cx.store.has_entered(name.kind, &key, name.origin, value.version)
                || self.send_copy_within_tick(cx, value, nodes).is_some()
            {
                *self.wants.holders.entry(place).or_default() |= nodes;
            }
        }
    }
}
