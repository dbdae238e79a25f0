//! Fills a frame with the most valuable offers.

use std::time::Duration;

use rille_types::NodeSet;

use super::offer::Offer;
use super::{Bulk, Context};
use crate::tempo::Class;
use crate::wire::{Draft, Item, Mix, Segment};

/// A segment shorter than this is not worth its label, unless it is all there is.
const LEAST_BYTES: usize = 32;
/// Key records get one frame in this many, whatever else is waiting.
const KEY_TURN: u32 = 10;

pub fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(a, b)| *a ^= b);
}

/// What a frame could carry.
pub struct Plan {
    offers: super::offer::Offers,
}

impl Plan {
    /// Roughly how many bytes there are to send.
    pub fn bytes(&self) -> u64 {
        let bytes: u64 = self
            .offers
            .bytes
            .iter()
            .filter(|offer| offer.leads)
            .map(|offer| offer.range.end - offer.range.start)
            .sum();
        bytes + 16 * self.offers.voids.len() as u64
    }
}

impl Bulk {
    pub fn plan(&mut self, cx: &Context, listeners: NodeSet, claims_only: bool) -> Plan {
        self.add_views(cx);
        Plan { offers: self.offers(cx, listeners, claims_only) }
    }

    /// Adds what `plan` offers. `latency`: the time that a frame takes to reach the listeners.
    pub fn fill(
        &mut self,
        cx: &mut Context,
        plan: Plan,
        listeners: NodeSet,
        latency: Duration,
        draft: &mut Draft,
    ) {
        let (flown, mut offers) = (cx.now + latency, plan.offers.bytes);
        for (no, range) in plan.offers.voids {
            if !self
                .names
                .push(cx.store, no, listeners, draft, |run| Item::Void { run, range: range.clone() })
            {
                break;
            }
            self.views[no as usize].spread.mark_sent(range.clone(), NodeSet::EMPTY, listeners, flown);
            cx.store[no].sent = cx.store[no].sent.max(range.end);
        }
        offers.retain(|offer| offer.leads);
        let has_key = offers.iter().any(|offer| offer.class == Class::Key);
        self.key_starved = if has_key { self.key_starved + 1 } else { 0 };
        if self.key_starved >= KEY_TURN {
            offers.retain(|offer| offer.class != Class::MissionCritical);
        }
        let value = |offer: &Offer| offer.worth * offer.want.len() as f32;
        offers.sort_by(|a, b| a.class.cmp(&b.class).then(value(b).total_cmp(&value(a))));
        for Offer { run: no, range, class, .. } in offers {
            let run = self.names.label(cx.store, no, listeners);
            let room = draft.room().saturating_sub(1 + Segment::cost(&run, range.start));
            let range = range.start..range.end.min(range.start + room as u64);
            if room < LEAST_BYTES {
                break;
            }
            let Some(body) = cx.store.read(no, range.clone()) else { continue };
            draft.push(&Item::Mix(Mix {
                segments: vec![Segment { run, range: range.clone(), at: 0 }],
                body: &body,
            }));
            self.names.told(&run, listeners);
            cx.store[no].sent = cx.store[no].sent.max(range.end);
            self.views[no as usize].spread.mark_sent(range, NodeSet::EMPTY, listeners, flown);
            if class == Class::Key {
                self.key_starved = 0;
            }
        }
    }
}
