//! Offers the bytes of wanted values ahead of all others of their class.
//!
//! The asker that has had least goes next, and its values go in their order, so losses go before new bytes. Other bytes keep a
//! tenth of this node's frames. Of the holders in range one sends to each asker, and the rest step in if it does not.

use std::ops::Range;
use std::time::Duration;

use rille_link::Links;
use rille_log::RunNo;
use rille_store::Place;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::MAX_SEGMENTS;
use rille_wire::intervals::Class;

use super::search::LAST_TURN;
use super::{Asker, Errand, Sought, Wants};
use crate::send::duty::scramble;
use crate::send::gains::Gains;
use crate::send::offer::{Offer, Offers};
use crate::send::worth;
use crate::{Bulk, Context};

/// While other bytes wait, they get one for this many wanted ones.
const OTHERS_EVERY: u64 = 9;
/// The frames' worth that is offered at a time. Later values stay in line, where a newer one can still pass them.
const OFFERED_FRAMES: usize = 2;
/// The most values under way to one asker, which bounds the work for each frame.
const MOST_SOUGHT: usize = 128;
/// How much more a wanted byte is worth than the best other one, so that no mix of those outweighs it.
const LEAD: f32 = 16.0;
/// What each offer is worth beside the one before it.
const DECLINE: f32 = 0.98;
/// What a value under a prefix bids once this node has sent a newer one. Holders cannot compare their values, and this gives
/// the air to whichever has just got a new one. Its share within a node falls as that between nodes does, by about the square.
/// `journal/wants.md` has the runs.
const OLDER_BID: f32 = 0.5;
/// How many times a byte that is only shared counts against its neighbour's turns. Seven such neighbours take a tenth from a want.
const SHARED_COST: f32 = 64.0;
/// Without broadcast there are no bids. Sharing then takes that part of the air while values have come within this time.
const ARRIVING: Duration = Duration::from_secs(1);

/// How wanted bytes and others have lately shared this node's frames.
#[derive(Default)]
pub struct Turns {
    /// The wanted bytes that others have not had their share of.
    ahead: u64,
    /// When wanted bytes last left, by which radio, and their class.
    last: Option<(Time, usize, Class)>,
    /// The last offers, and the highest bid of any asker that had some.
    offered: Vec<Offered>,
    bid: Option<f32>,
    /// When this node was last given a value ahead of its turn, and when the bytes that it has shared are paid for.
    pub(super) given_at: Time,
    shared_until: Time,
}

struct Offered {
    errand: Errand,
    offer: Offer,
    /// What it counts for in the bid for air, beside the most.
    bid: f32,
}

impl Offered {
    /// Adds it to those for other neighbours. Offers are cut at the same places for each, so they are equal or apart.
    fn join(self, offered: &mut Vec<Self>) {
        let Offer { run, ref range, want, .. } = self.offer;
        let Some(same) = offered.iter_mut().find(|it| (it.offer.run, &it.offer.range) == (run, range)) else {
            return offered.push(self);
        };
        same.offer.want |= want;
        same.offer.gains.join(&self.offer.gains);
    }
}

impl Wants {
    /// Notes bytes that are about to be sent.
    pub(crate) fn note_sent(&mut self, cx: &mut Context, no: RunNo, range: &Range<u64>) {
        let (turns, len) = (&mut self.turns, range.end - range.start);
        let has_them = |it: &&Offered| it.offer.run == no && it.offer.range.contains(&range.start);
        let Some(&Offered { errand, bid, .. }) = turns.offered.iter().find(has_them) else {
            turns.ahead = turns.ahead.saturating_sub(OTHERS_EVERY * len);
            return;
        };
        let cost = if let Errand::Share(_) = errand { SHARED_COST } else { 1.0 / (bid * bid) };
        self.askers.entry(errand).and_modify(|asker| asker.served += (len as f32 * cost) as u64);
        turns.ahead += len;
        match errand {
            Errand::Want(_) => turns.last = Some((cx.now, cx.radio.radio, cx.class(no))),
            Errand::Share(node) => {
                let air = cx.links.rate(NodeSet::of(node)).bytes_time(len as usize);
                turns.shared_until = cx.now + air.mul_f32(SHARED_COST);
            }
        }
        cx.store.pass_over(no, range.start);
    }

    /// What a byte of the last offers counts for in the bid for air, if any are wanted.
    ///
    /// It is what mission-critical bytes for all neighbours bid, since a value that only its asker lacks would lose to any backlog.
    /// The most neighbours of any node around make that the same for a relay and for a node at the edge.
    pub fn bid(&self, links: &Links) -> Option<f32> {
        let bid = self.turns.bid?;
        let around = links.neighbours.iter().map(|node| links.session(node).hears.len());
        let listeners = around.fold(links.neighbours.len(), usize::max);
        Some(bid * worth::bid(f32::MAX, listeners as f32, listeners))
    }
}

impl Bulk {
    /// Drops the values that need no more sending, and settles who sends the others to whom.
    pub(super) fn follow_sought(&self, cx: &Context, errand: Errand, asker: &mut Asker) {
        asker.sought.retain_mut(|sought| {
            let takers = self.takers(cx, errand.node(), asker.way, sought.place);
            let kept = Some(sought.to).filter(|to| takers.contains(*to));
            let Some(to) = kept.or_else(|| self.best_taker(cx, takers, sought.place)) else {
                asker.moved_at = cx.now;
                return false;
            };
            let lacking = self.lacking_of(cx, sought.place, to);
            if (to, lacking) != (sought.to, sought.lacking) {
                (sought.to, sought.lacking, asker.moved_at) = (to, lacking, cx.now);
                sought.poll.note_progress();
            }
            true
        });
        if asker.sought.is_empty() {
            asker.moved_at = cx.now;
        }
        let patience = cx.radio.intervals.flight_time(cx.radio.intervals.summary_delay(Class::Key, true));
        for sought in asker.sought.iter_mut().filter(|sought| sought.is_theirs) {
            sought.is_theirs =
                cx.now < asker.moved_at + patience && self.has_rival(cx, errand, sought.place, sought.to);
        }
    }

    /// How many bytes `node` lacks of a value and its bases.
    pub(super) fn lacking_of(&self, cx: &Context, place: Place, node: NodeId) -> u64 {
        cx.store
            .chain(place)
            .map(|it| self.views[it.run as usize].spread.lacking(it.start..it.end, node))
            .sum()
    }

    /// The one of `takers` that it takes the fewest frames to give a value.
    fn best_taker(&self, cx: &Context, takers: NodeSet, place: Place) -> Option<NodeId> {
        let cost =
            |node| self.lacking_of(cx, place, node) as f64 / cx.links.delivery(cx.store.me, node).max(0.01);
        takers.iter().min_by(|a, b| cost(*a).total_cmp(&cost(*b)))
    }

    /// Whether another holder goes first in sending a value to `to`, by a lot that all can work out alone.
    fn has_rival(&self, cx: &Context, errand: Errand, place: Place, to: NodeId) -> bool {
        let (asker, near) = (errand.node(), cx.links.well_heard(to));
        let has_errand = |node: &NodeId| match errand {
            Errand::Want(_) => self.wants.lists.holders(asker).contains(*node),
            Errand::Share(_) => self.prefix_of(*node, place.run) < place.end,
        };
        // One holder shares with all, so that a frame can repair a different loss for each.
        let lot = if let Errand::Want(_) = errand { asker.0 } else { 0 };
        let rank = |node: NodeId| (near.contains(node), scramble(u64::from(node.0) << 8 | u64::from(lot)));
        let rivals = self.holders_of(cx, place) & cx.suppliers(place.run) & near;
        rivals.iter().filter(has_errand).any(|node| rank(node) > rank(cx.store.me))
    }

    pub(super) fn begin_sending(&self, cx: &Context, errand: Errand, place: Place, to: NodeId) -> Sought {
        let (lacking, is_theirs) = (self.lacking_of(cx, place, to), self.has_rival(cx, errand, place, to));
        let (key, is_older, poll) = Default::default();
        Sought { turn: LAST_TURN, key, place, to, lacking, is_theirs, is_older, poll }
    }

    /// Adds the offers for the asker that has had least.
    pub(crate) fn offer_wanted(&mut self, cx: &Context, listeners: NodeSet, offers: &mut Offers) {
        self.wants.turns.offered.clear();
        self.wants.turns.bid = None;
        if !self.wants.has_askers() {
            return;
        }
        let mut askers: Vec<_> = std::mem::take(&mut self.wants.askers).into_iter().collect();
        askers.sort_by_key(|(_, asker)| asker.served);
        for (errand, asker) in
            askers.iter_mut().filter(|(_, asker)| !(asker.way.nodes & listeners).is_empty())
        {
            let found = self.offers_for(cx, (*errand, asker), listeners, &mut offers.unsurveyed);
            let bids = found.iter().filter(|it| matches!(it.errand, Errand::Want(_))).map(|it| it.bid);
            self.wants.turns.bid = bids.chain(self.wants.turns.bid).reduce(f32::max);
            let Turns { offered, given_at, shared_until, .. } = &mut self.wants.turns;
            let may_share =
                cx.radio.intervals.broadcast || (*given_at + ARRIVING).min(*shared_until) <= cx.now;
            match (offered.first().map(|first| first.errand), *errand) {
                (None, Errand::Want(_)) => *offered = found,
                (None | Some(Errand::Share(_)), Errand::Share(_)) if may_share => {
                    found.into_iter().for_each(|it| it.join(offered))
                }
                _ => {}
            }
        }
        self.wants.askers = askers.into_iter().collect();
        self.note_wants_due(cx);

        let (Turns { ahead, last, offered, .. }, others) = (&mut self.wants.turns, &mut offers.bytes);
        let most = OTHERS_EVERY * cx.radio.intervals.frame_bytes as u64;
        *ahead = most.min(*ahead);
        let Some(first) = offered.first() else {
            // Without broadcast, the frames for other teammates make way too.
            if let Some((at, radio, class)) = *last
                && (radio == cx.radio.radio && !cx.radio.intervals.broadcast)
                && (cx.now < at + cx.radio.intervals.fast_beacon && *ahead < most)
            {
                others.retain(|offer| offer.class < class);
            }
            return;
        };
        others.retain_mut(|Offer { run, range, .. }| {
            for Offered { offer, .. } in offered.iter().filter(|it| it.offer.run == *run) {
                if range.start < offer.range.end {
                    range.end = offer.range.start.clamp(range.start, range.end);
                }
            }
            !range.is_empty()
        });
        let is_their_turn =
            *ahead == most && others.iter().any(|it| it.leads && it.class >= first.offer.class);
        let peers = others.iter().filter(|other| other.class >= first.offer.class);
        let best = peers.map(|other| other.worth(other.want)).fold(first.offer.weight, f32::max);
        let weights =
            std::iter::successors(Some(if is_their_turn { f32::EPSILON } else { best * LEAD }), |it| {
                Some(it * DECLINE)
            });
        others.extend(offered.iter().zip(weights).map(|(it, weight)| Offer { weight, ..it.offer.clone() }));
    }

    /// The first bytes that `listeners` are to be sent for one asker. Takes values from its line as far as that needs, and
    /// adds what lies beyond to `more`.
    fn offers_for(
        &self,
        cx: &Context,
        (errand, asker): (Errand, &mut Asker),
        listeners: NodeSet,
        more: &mut u64,
    ) -> Vec<Offered> {
        let (mut offered, mut left) = (Vec::new(), OFFERED_FRAMES * cx.radio.intervals.frame_bytes);
        let mut room =
            MOST_SOUGHT.saturating_sub(asker.sought.iter().filter(|it| !it.poll.is_vain()).count());
        let (node, mut index) = (errand.node(), 0);
        loop {
            let begun = asker.sought.get(index).map(|sought| sought.turn);
            if room.min(left) > 0
                && let Some(found) = asker.lookup.take_before(begun)
            {
                let (turn, place) = (found.turn, found.value.place());
                let to = self.best_taker(cx, self.takers(cx, node, asker.way, place), place);
                if let Some(to) = to.filter(|_| asker.sought.iter().all(|sought| sought.place != place)) {
                    let version = if turn == LAST_TURN {
                        (found.value.version.refined(), place.end)
                    } else {
                        asker.newest
                    };
                    let is_older = version < asker.newest;
                    asker.newest = asker.newest.max(version);
                    let (key, begun) = (found.into_key(), self.begin_sending(cx, errand, place, to));
                    asker.sought.insert(index, Sought { turn, key, is_older, ..begun });
                    room -= 1;
                }
                continue;
            }
            let Some(sought) = asker.sought.get_mut(index) else { break };
            index += 1;
            if sought.is_theirs || !self.takers(cx, node, asker.way, sought.place).contains(sought.to) {
                continue;
            }
            let chain: Vec<_> = cx.store.chain(sought.place).collect();
            let unsent = chain.into_iter().rev().flat_map(|part| self.unsent(cx, errand, part, sought.to));
            let unsent: Vec<_> = unsent.take(MAX_SEGMENTS).collect();
            sought.poll.set_ready(cx.now, unsent.is_empty());
            let bid = if sought.is_older { OLDER_BID } else { 1.0 };
            for offer in unsent {
                if !(listeners & cx.radio.takers(cx.store[offer.run].name.kind)).contains(sought.to) {
                    room = 0;
                } else if left == 0 {
                    *more += offer.len() as u64;
                } else {
                    left = left.saturating_sub(offer.len());
                    offered.push(Offered { errand, offer, bid });
                }
            }
        }
        *more += if left == 0 { asker.lookup.waiting_bytes() } else { 0 };
        offered
    }

    /// The bytes of a place that `to` lacks, and that are not on their way to it.
    fn unsent(&self, cx: &Context, errand: Errand, place: Place, to: NodeId) -> impl Iterator<Item = Offer> {
        let (run, view) = (place.run, &self.views[place.run as usize]);
        let flight_time =
            cx.radio.intervals.flight_time(self.summary_delay(cx, run)) + cx.links.round_trip_to(to);
        let settled_until = view.nodes[to.index()].told_at.max(cx.now - flight_time);
        let (class, weight, known) = (cx.class(run), self.weights.of(cx.store[run].name.kind), view.known);
        let spans = view
            .spread
            .from(place.start)
            .take_while(move |(it, _)| it.start < place.end && known.contains(to));
        spans
            .filter(move |(it, _)| {
                !it.done.contains(to) && (!it.flying.contains(to) || it.flown < settled_until)
            })
            .map(move |(span, end)| {
                let range = span.start.max(place.start)..end.min(place.end);
                // A wanted value does not wait for a mix that its listener cannot undo.
                let have = match errand {
                    Errand::Want(_) => NodeSet::EMPTY,
                    Errand::Share(_) => span.done - view.dropped.by(&range),
                };
                let want = NodeSet::of(to);
                Offer {
                    run,
                    range,
                    class,
                    want,
                    have,
                    first_for: NodeSet::EMPTY,
                    leads: true,
                    weight,
                    gains: Gains::full(want),
                }
            })
    }
}
