//! Tells a neighbour where a wanted record lies, once all its bytes have left.
//!
//! The neighbour answers with the same place once it has saved the record, and otherwise with a summary at once. So a lost
//! frame of a wanted value is repaired in a round trip, where other bytes wait for the next summary.

use std::ops::Range;
use std::time::Duration;

use rille_store::Place;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Draft, Item, Label};

use super::Wants;
use crate::{Bulk, Context};

/// The gap between a place's tellings starts at two beacons, and doubles this often while they bring nothing.
const MOST_DOUBLINGS: u32 = 7;
/// The tellings that come before the first doubling, because one frame in ten is lost.
const QUICK_TRIES: u32 = 3;

/// When a place is to be told.
#[derive(Default)]
pub struct Poll {
    /// `None` while bytes of it wait to be sent.
    at: Option<Time>,
    tries: u32,
}

impl Poll {
    pub fn is_due(&self, now: Time) -> bool {
        self.at.is_some_and(|at| at <= now)
    }

    /// Notes whether the value has nothing left to send.
    pub fn set_ready(&mut self, now: Time, is_ready: bool) {
        self.at = is_ready.then(|| self.at.unwrap_or(now));
    }

    pub fn note_progress(&mut self) {
        self.tries = 0;
    }

    /// Whether its neighbour seems unable to read it.
    pub fn is_vain(&self) -> bool {
        self.tries > 2 * QUICK_TRIES
    }

    fn note_told(&mut self, now: Time, gap: Duration) {
        self.at = Some(now + gap * (1 << self.tries.saturating_sub(QUICK_TRIES).min(MOST_DOUBLINGS)));
        self.tries += 1;
    }
}

impl Wants {
    /// Plans to tell `nodes` that this node has the value at `place`, or that it is damaged here.
    pub(crate) fn answer(&mut self, place: Place, nodes: NodeSet) {
        *self.receipts.entry(place).or_default() |= nodes;
        self.tend_at_once();
    }
}

impl Bulk {
    pub(crate) fn fill_wants(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        if self.wants.is_idle(cx.store) {
            return;
        }
        self.wants.lists.fill(cx.now, listeners, draft);
        let mut push = |place: Place, asked| {
            let item = |run| Item::Place { run, range: place.start..place.end, asked };
            self.names.push(cx.store, place.run, listeners, draft, item)
        };
        self.wants.receipts.retain(|place, nodes| {
            if !(*nodes & listeners).is_empty()
                && cx.store.early.is_saved(*place)
                && push(*place, cx.store.is_damaged_early(*place).then_some(cx.store.me))
            {
                *nodes -= listeners;
            }
            !nodes.is_empty()
        });
        for sought in self.wants.askers.values_mut().flat_map(|asker| &mut asker.sought) {
            if sought.poll.is_due(cx.now)
                && listeners.contains(sought.to)
                && push(sought.place, Some(sought.to))
            {
                sought.poll.note_told(
                    cx.now,
                    cx.radio.intervals.fast_beacon * 2 + cx.links.round_trip_to(sought.to),
                );
            }
        }
        self.note_wants_due(cx);
    }

    /// Takes the word of `from` that it has the value whose record is `range`, or has lost it to damage.
    pub(crate) fn take_place(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (label, range): (&Label, &Range<u64>),
        asked: Option<NodeId>,
    ) {
        // No record reaches into another boot, so it lies in one run here too.
        let [(run, Range { start, end })] = self.resolve_range(cx, from, label, range)[..] else { return };
        let (place, sender) = (Place { run, start, end }, NodeSet::of(from));
        self.wake(run);
        if asked == Some(from) {
            for part in cx.store.chain(place) {
                self.views[part.run as usize].spread.mark_needed(part.start..part.end, sender);
            }
            return self.wants.holders.entry(place).or_default().remove(from);
        }
        self.wants.holders.entry(place).or_default().insert(from);
        self.views[run as usize].spread.mark_done(start..end, sender);
        let has_it = cx.store.read_early(place, asked == Some(cx.store.me));
        if asked == Some(cx.store.me) && has_it {
            self.wants.turns.given_at = cx.now;
            self.wants.answer(place, sender);
        }
        if asked == Some(cx.store.me) && (!has_it || cx.store.is_damaged_early(place)) {
            self.tell(cx, run, start..end);
            self.teller.follow_up(cx.now, run, sender, NodeSet::EMPTY);
        }
    }

    /// Forgets who holds the values that nobody wants any more, or that those have passed.
    pub(crate) fn forget_holders(&mut self) {
        let mut holders = std::mem::take(&mut self.wants.holders);
        holders.retain(|place, nodes| {
            self.wants.has_askers() && nodes.iter().any(|node| self.prefix_of(node, place.run) < place.end)
        });
        self.wants.holders = holders;
    }
}
