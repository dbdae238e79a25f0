//! Puts a held part into a frame, as a delta where its listeners have a base, and keeps them supplied with bases.

use rille_link::Links;
use rille_types::{NodeSet, Time};
use rille_wire::{Coding, Draft, Feedback, Item, Part, Relayed};

use super::feed::Feed;
use super::{Urgent, coding};

impl Urgent {
    /// Adds the part at `index` of a feed, if that leaves `spare` bytes.
    pub(super) fn push_part(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        (feed, index): (usize, usize),
        spare: usize,
        draft: &mut Draft,
    ) -> bool {
        let feed = &mut self.feeds[feed];
        let held = &feed.parts[index];
        let needs = |node: &_| {
            feed.is_for(links, *node)
                && feed.is_needed(held.seq, *node)
                && links.session(*node).kinds.shares(feed.kind)
        };
        let listeners = (audience & links.neighbours).iter().filter(needs).collect();
        let delta =
            held.record.as_ref().and_then(|record| feed.bases.delta(links, listeners, held.seq, record));
        let delta = delta.filter(|(_, delta)| coding::saves(delta, &held.bytes));
        let (coding, bytes) = match &delta {
            Some((base, delta)) => (Coding::Delta { back: held.seq - base }, &delta[..]),
            None => (held.coding, &held.bytes[..]),
        };
        if draft.room() <= bytes.len() {
            return false;
        }
        let (dead_before, dead_from) = feed.dead_around(now, index);
        let part = Part {
            relayed: relayed(feed, links, held.doubt.as_millis() as u64),
            kind: feed.kind,
            seq: held.seq,
            dead_before,
            dead_from,
            age_millis: ((now.0 as i64 - held.born) as u64).div_ceil(1000),
            index: held.index,
            count: held.count,
            superseded: held.superseded,
            coding,
            bytes,
        };
        let fits = draft.push_sparing(&Item::Part(part), spare);
        if fits {
            let is_first =
                || held.sent[links.link_to(audience.iter().next().unwrap_or(self.me))] == Time::ZERO;
            self.parities[links.radio]
                .note_part(&part, feed.is_own && held.is_young(now) && !held.superseded && is_first());
        }
        if fits && feed.is_own && held.sent.values().all(|at| *at == Time::ZERO) {
            self.first_bytes[feed.kind.index()] += bytes.len() as u64;
        }
        if fits && feed.is_own {
            self.load.note_sent(feed.kind, bytes.len() as f64 / held.bytes.len().max(1) as f64);
        }
        if let Some(record) = held.record.as_ref().filter(|_| fits) {
            feed.bases.note_sent(
                links,
                listeners,
                record,
                bytes.len(),
                delta.as_ref().map(|(base, _)| *base),
            );
        }
        fits
    }

    /// Adds the answers about bases that `audience` is owed, and the bases that are worth sending.
    pub(super) fn fill_bases(&mut self, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let has_listeners = !(audience & links.neighbours).is_empty();
        for feed in self.feeds.iter_mut().filter(|feed| links.carries(feed.kind)) {
            let (kind, origin) = (feed.kind, feed.origin);
            feed.bases.tell(audience, |seq, has| {
                draft.push(&Item::Feedback(Feedback::Base { kind, origin, seq, has }))
            });
            let Some((seq, bytes)) = feed.bases.offer().filter(|_| has_listeners) else { continue };
            let base = Part {
                relayed: relayed(feed, links, 0),
                kind,
                seq,
                dead_before: seq,
                dead_from: seq,
                age_millis: 0,
                index: 0,
                count: 1,
                superseded: true,
                coding: Coding::Base,
                bytes: &bytes,
            };
            if draft.push(&Item::Part(base)) {
                feed.bases.note_offered();
            }
        }
    }
}

fn relayed(feed: &Feed, links: &Links, doubt_millis: u64) -> Option<Relayed> {
    (!feed.is_own).then(|| Relayed {
        origin: feed.origin,
        boot: feed.boot,
        doubt_millis,
        hops_left: feed.hops_left(links),
    })
}
