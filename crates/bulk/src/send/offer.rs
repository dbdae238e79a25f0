//! Gathers the bytes that this node could send, from the runs that matter most.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{MAX_NODES, NodeSet, TypeId};
use rille_wire::intervals::Class;

use super::duty::scramble;
use super::gains::Gains;
use crate::{Bulk, Context};

/// How many runs of one type each listener is offered at a time, which bounds the search for a mix.
const RUNS_A_LISTENER: u8 = 8;
/// About what a void takes on the wire.
pub(super) const VOID_BYTES: u64 = 16;

/// Bytes that some listeners lack.
#[derive(Clone, Debug)]
pub struct Offer {
    pub run: RunNo,
    pub range: Range<u64>,
    pub class: Class,
    pub want: NodeSet,
    pub have: NodeSet,
    /// Whether it is worth air of its own, and not just a place in a mix.
    pub leads: bool,
    /// The listeners for which it is the run's first offer that leads.
    pub first_for: NodeSet,
    /// What a byte of its type is worth.
    pub weight: f32,
    /// How much of that each listener gains.
    pub gains: Gains,
}

impl Offer {
    pub fn len(&self) -> usize {
        usize::try_from(self.range.end - self.range.start).unwrap_or(usize::MAX)
    }

    /// For how many ordinary listeners `nodes` count.
    pub fn gain(&self, nodes: NodeSet) -> f32 {
        self.gains.of(nodes)
    }

    /// What one byte is worth if `nodes` recover it.
    pub fn worth(&self, nodes: NodeSet) -> f32 {
        self.weight * self.gain(nodes)
    }
}

/// What a frame could carry.
#[derive(Clone, Default)]
pub struct Offers {
    pub(crate) bytes: Vec<Offer>,
    /// Void ranges that some listeners still wait for.
    pub(crate) voids: Vec<(RunNo, Range<u64>)>,
    /// The bytes beyond where busy surveys stopped, which probably hold more offers.
    pub unsurveyed: u64,
    /// The listeners that lack any, and about how many bytes, with those that are left to pipes.
    pub backlog: (NodeSet, u64),
}

impl Offers {
    /// Roughly how many bytes there are to send.
    pub fn size(&self) -> u64 {
        let leaders = self.bytes.iter().filter(|offer| offer.leads);
        leaders.map(|offer| offer.range.end - offer.range.start).sum::<u64>()
            + VOID_BYTES * self.voids.len() as u64
    }
}

impl Bulk {
    /// What could be sent to `listeners`.
    pub fn offers(&mut self, cx: &Context, listeners: NodeSet, claims_only: bool) -> Offers {
        self.collect(cx, listeners, NodeSet::ANYBODY, claims_only)
    }

    /// The same for a pipe, which has been granted these `origins`.
    pub fn offers_from(&mut self, cx: &Context, listeners: NodeSet, origins: NodeSet) -> Offers {
        self.collect(cx, listeners, origins, false)
    }

    fn collect(&mut self, cx: &Context, listeners: NodeSet, origins: NodeSet, claims_only: bool) -> Offers {
        self.add_views(cx);
        let mut offers =
            Offers { bytes: Vec::with_capacity(if claims_only { 0 } else { 256 }), ..Offers::default() };
        let setting = setting(cx, listeners);
        // Claim messages are for everybody at once, so no pipe carries them.
        let is_offered =
            |kind: &TypeId| if *kind == cx.store.schema.claims { !cx.is_direct } else { !claims_only };
        for kind in cx.store.schema.ids().filter(is_offered) {
            self.gather(cx, kind.index(), (listeners & cx.radio.takers(kind), origins), setting, &mut offers);
        }
        if !claims_only {
            let wanting = offers.bytes.iter().fold(NodeSet::EMPTY, |nodes, offer| nodes | offer.want);
            // A pipe may be the cheapest way for bytes that another node has the duty to broadcast.
            let rests =
                offers.bytes.iter().map(|offer| cx.store[offer.run].top().saturating_sub(offer.range.start));
            let rest = rests.max().filter(|_| cx.radio.piping.is_in_use).unwrap_or(0);
            offers.backlog = (wanting, rest.max(offers.size() + offers.unsurveyed));
            offers.leave_to_pipes(cx);
            self.offer_wanted(cx, listeners, &mut offers);
        }
        offers
    }

    /// Adds the offers of one type's active runs, oldest first, until every listener has enough to choose from.
    ///
    /// Those may never end. So the other runs take turns as a *guest*, which stays on offer until some of it has been sent.
    fn gather(
        &mut self,
        cx: &Context,
        kind: usize,
        (listeners, origins): (NodeSet, NodeSet),
        setting: u64,
        offers: &mut Offers,
    ) {
        let mut active = std::mem::take(&mut self.active[kind]);
        let (mut open, mut runs, mut finished) = (listeners, [0; MAX_NODES], Vec::new());
        let (guest, mut next_guest, mut is_guest_wanted) = (self.guests[kind], None, false);
        for &no in active.iter().filter(|no| origins.contains(cx.store[**no].name.origin)) {
            let is_guest = open != listeners && guest == Some(no);
            if open != listeners {
                let turn = (self.views[no as usize].guest_rank(cx.store[no].top(), listeners - open), no);
                next_guest = next_guest.into_iter().chain([turn]).min();
            }
            if open.is_empty() && !is_guest || cx.store.has_failed_reads(no) {
                // A run that cannot be read would spoil every mix that it is in.
                continue;
            }
            let (passed_over, audience) =
                if is_guest { (listeners - open, listeners) } else { (NodeSet::EMPTY, open) };
            let view = &self.views[no as usize];
            if !view.survey.is_fresh(cx.now, setting) {
                let lacking = self.lacking(cx, no);
                if lacking.is_empty() {
                    finished.push(no);
                    self.views[no as usize].survey = Default::default();
                    self.views[no as usize].note_waiting(cx.now, listeners, false);
                }
                if (lacking & audience).is_empty() {
                    continue;
                }
                self.survey(cx, no, lacking, listeners, setting);
                self.views[no as usize].note_waiting(cx.now, listeners, false);
            }
            self.views[no as usize].note_waiting(cx.now, passed_over, true);
            let survey = &self.views[no as usize].survey;
            offers.bytes.extend(
                survey.offers.bytes.iter().filter(|offer| !(offer.want & audience).is_empty()).cloned(),
            );
            is_guest_wanted |= !(survey.served & passed_over).is_empty();
            offers.unsurveyed += survey.offers.unsurveyed;
            offers.voids.extend_from_slice(&survey.offers.voids);
            for node in (survey.served & open).iter() {
                runs[node.index()] += 1;
                if runs[node.index()] == RUNS_A_LISTENER {
                    open.remove(node);
                }
            }
        }
        if let Some((_, next)) = next_guest {
            self.guests[kind] = Some(next);
            if guest == Some(next) && !is_guest_wanted {
                self.views[next as usize].guest_at = cx.now;
            }
        }
        for no in finished {
            active.remove(&no);
        }
        self.active[kind] = active;
    }

    /// The neighbours that lack part of a run, up to where this node has it.
    pub(super) fn lacking(&self, cx: &Context, no: RunNo) -> NodeSet {
        let (view, top) = (&self.views[no as usize], cx.store[no].top());
        (cx.sharing(no) & view.known).iter().filter(|node| view.nodes[node.index()].prefix < top).collect()
    }
}

/// A digest of who hears whom, on which every survey rests.
fn setting(cx: &Context, listeners: NodeSet) -> u64 {
    let sessions = listeners.iter().map(|node| cx.links.session(node));
    let words = sessions.flat_map(|session| [session.hears.bits(), session.since.0.into()]);
    let words = [listeners.bits(), cx.links.heard.bits()].into_iter().chain(words);
    words.fold(cx.radio.radio as u64 * 2 + u64::from(cx.is_direct), |digest, word| {
        scramble(digest ^ word as u64) ^ scramble(!((word >> 64) as u64))
    })
}
