//! Finds the bytes that this node could send, who wants them, and what they are worth.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use super::clique::Needs;
use super::spread::Span;
use super::{Bulk, Context, View};
use crate::schema::Schema;
use crate::tempo::{Class, knob};

/// The offers taken from one run that have the same takers, and the voids.
const ALIKE: usize = 2;
const VOIDS_PER_RUN: usize = 32;
const STRIPE_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Mine,
    /// It may fall to a node that this one does not hear, or to one that is not doing it.
    Unsure,
    Theirs,
}

/// The finaliser of SplitMix64.
fn scramble(bits: u64) -> u64 {
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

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
    /// What one byte is worth to one of those who want it.
    pub worth: f32,
}

impl Offer {
    pub fn len(&self) -> usize {
        usize::try_from(self.range.end - self.range.start).unwrap_or(usize::MAX)
    }
}

/// What a frame could carry.
pub struct Offers {
    pub(super) bytes: Vec<Offer>,
    pub(super) needs: Needs,
    /// Void ranges that some listeners still wait for.
    pub(super) voids: Vec<(RunNo, Range<u64>)>,
}

impl Offers {
    /// Roughly how many bytes there are to send.
    pub fn size(&self) -> u64 {
        let leaders = self.bytes.iter().filter(|offer| offer.leads);
        leaders.map(|offer| offer.range.end - offer.range.start).sum::<u64>() + 16 * self.voids.len() as u64
    }
}

/// For each type, what a byte of it is worth. Classes are far enough apart to be strict.
pub fn weights(schema: &Schema) -> Vec<f32> {
    let weight = |kind| {
        let class = Class::of(schema, kind);
        let peers = schema.ids().filter(|other| schema.is_bulk(*other) && Class::of(schema, *other) == class);
        let mut lower: Vec<_> =
            peers.map(|other| schema[other].priority).filter(|p| *p < schema[kind].priority).collect();
        lower.sort_unstable();
        lower.dedup();
        let base = match class {
            Class::Claims => 1e8,
            Class::MissionCritical => 1e4,
            Class::Key => 1.0,
        };
        base * (knob("STEP", 2.0) as f32).powi(lower.len().min(7) as i32)
    };
    schema.ids().map(weight).collect()
}

impl Bulk {
    /// What could be sent to `listeners`.
    pub fn offers(&mut self, cx: &Context, listeners: NodeSet, claims_only: bool) -> Offers {
        self.add_views(cx);
        let mut offers = Offers { bytes: Vec::new(), needs: Needs([1.0; 32]), voids: Vec::new() };
        let mut behind = [0.0f32; 32];
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&no| {
            let (view, top) = (&self.views[no as usize], cx.store[no].top());
            let lacking =
                (cx.sharing(no) & view.known).iter().filter(|node| view.nodes[node.index()].prefix < top);
            let lacking: NodeSet = lacking.collect();
            for node in lacking.iter() {
                behind[node.index()] += (top - view.nodes[node.index()].prefix) as f32;
            }
            if !(lacking & listeners).is_empty() && (!claims_only || cx.class(no) == Class::Claims) {
                self.offer_run(cx, no, lacking & listeners, &mut offers);
            }
            !lacking.is_empty()
        });
        self.active = active;
        // A listener that lags counts for a little more.
        let mean =
            listeners.iter().map(|node| behind[node.index()]).sum::<f32>() / listeners.len().max(1) as f32;
        for node in listeners.iter() {
            offers.needs.0[node.index()] =
                ((behind[node.index()] + 1e5) / (mean + 1e5)).powf(knob("LAG", 0.0) as f32);
        }
        offers
    }

    fn offer_run(&self, cx: &Context, no: RunNo, lacking: NodeSet, offers: &mut Offers) {
        let (run, view, class) = (&cx.store[no], &self.views[no as usize], cx.class(no));
        let first = lacking.iter().map(|node| view.nodes[node.index()].prefix).min().unwrap_or(0);
        // Only fsynced records leave their origin.
        let top =
            if cx.store.is_current(no) { run.settled.last().map_or(0, |range| range.end) } else { run.top() };
        let (voids, before) = (cx.store.log.voids(no), offers.bytes.len());
        let mut held = cx.store.log.held(no).overlapping(first..top).peekable();
        let mut voids_left = if voids.overlaps(&(first..top)) { VOIDS_PER_RUN } else { 0 };
        for (span, end) in view.spread.from(first).take_while(|(span, _)| span.start < top) {
            let want = lacking - span.done - self.in_flight(cx, view, span, lacking, class);
            if want.is_empty() {
                continue;
            }
            let range = span.start..end.min(top);
            let clip = |known: &Range<u64>| known.start.max(range.start)..known.end.min(range.end);
            if voids_left > 0 {
                for void in voids.overlapping(&range).take(voids_left).map(clip) {
                    if self.duty(cx, no, span, want, void.start) != Duty::Theirs {
                        offers.voids.push((no, void));
                        voids_left -= 1;
                    }
                }
            }
            while held.next_if(|held| held.end <= range.start).is_some() {}
            let Some(known) = held.peek().filter(|held| held.start < range.end) else { continue };
            let alike = |offer: &&Offer| (offer.want, offer.have) == (want, span.done) && offer.leads;
            if offers.bytes[before..].iter().filter(alike).count() < ALIKE {
                self.offer_span(cx, no, span, want, clip(known), before, &mut offers.bytes);
            }
            if offers.bytes.len() - before >= knob("OFFERS", 32.0) as usize {
                break;
            }
        }
    }

    /// Offers the start of `range`, and if that is another node's duty, the first stripe of it that is not.
    #[allow(clippy::too_many_arguments)]
    fn offer_span(
        &self,
        cx: &Context,
        no: RunNo,
        span: &Span,
        want: NodeSet,
        range: Range<u64>,
        before: usize,
        offers: &mut Vec<Offer>,
    ) {
        let (view, class) = (&self.views[no as usize], cx.class(no));
        let stripes = (range.start / STRIPE_BYTES + 1..).map(|stripe| stripe * STRIPE_BYTES);
        for start in [range.start].into_iter().chain(stripes).take_while(|start| *start < range.end).take(16)
        {
            let duty = self.duty(cx, no, span, want, start);
            let has_like =
                || offers[before..].iter().any(|offer| (offer.want, offer.have) == (want, span.done));
            if duty == Duty::Mine || !has_like() {
                // Bytes count for a listener only once it has all that precede them.
                let nearness = |node: NodeId| {
                    let node = &view.nodes[node.index()];
                    let ahead = if node.rooted || node.told_at == Time::ZERO {
                        start.saturating_sub(node.prefix) as f32
                    } else {
                        f32::INFINITY
                    };
                    let far = knob("FAR", 0.6) as f32;
                    far + (1.0 - far) / (1.0 + ahead / knob("NEAR", 50_000.0) as f32)
                };
                let share = match duty {
                    Duty::Mine => 1.0,
                    Duty::Unsure => knob("UNSURE", 0.4) as f32,
                    Duty::Theirs => knob("THEIRS", 0.3) as f32,
                };
                let nearness = want.iter().map(nearness).sum::<f32>() / want.len() as f32;
                let worth = self.weights[cx.store[no].name.kind.index()] * nearness * share;
                offers.push(Offer {
                    run: no,
                    range: start..range.end,
                    class,
                    want,
                    have: span.done,
                    worth,
                    leads: duty != Duty::Theirs,
                });
            }
            if duty == Duty::Mine {
                return;
            }
        }
    }

    /// Whose job it is to send the stripe at `offset` to `want`.
    ///
    /// All who hold a byte see the same summary, and would answer it together. So each stripe of a run falls to one
    /// of the holders that its listeners hear, by a lottery that every node can work out alone.
    fn duty(&self, cx: &Context, no: RunNo, span: &Span, want: NodeSet, offset: u64) -> Duty {
        let (view, name, me) = (&self.views[no as usize], cx.store[no].name, cx.store.me);
        let heard_by_all =
            want.iter().fold(NodeSet(u32::MAX), |nodes, node| nodes & cx.links.session(node).hears);
        let unsent = cx.store.is_current(no) && offset >= cx.store[no].sent;
        let hidden = if unsent { NodeSet::EMPTY } else { heard_by_all - cx.links.heard - NodeSet::of(me) };
        let holders = heard_by_all & span.done & cx.links.heard;
        let stripe = name.boot.to_u64() ^ (offset / STRIPE_BYTES) << 24 ^ u64::from(name.kind.0) << 56;
        let draw = |node: NodeId| scramble(stripe.wrapping_add(u64::from(node.0) << 48));
        let mine = draw(me);
        let beaten_by = |nodes: NodeSet| nodes.iter().any(|node| draw(node) > mine);
        // If the job is not getting done, its owner knows something else than this node does.
        let stalled = |node: NodeId| {
            let (since, node) = (cx.links.session(node).since, &view.nodes[node.index()]);
            let waited = cx.now - node.moved_at.max(span.flown).max(since);
            node.prefix / STRIPE_BYTES == offset / STRIPE_BYTES
                && waited > self.tempo.flight_time(cx.class(no)) * 2
        };
        match () {
            () if !beaten_by(holders | hidden) => Duty::Mine,
            () if !beaten_by(holders) || want.iter().any(stalled) => Duty::Unsure,
            () => Duty::Theirs,
        }
    }

    /// Those of `nodes` that a span's bytes may still be on their way to.
    fn in_flight(&self, cx: &Context, view: &View, span: &Span, nodes: NodeSet, class: Class) -> NodeSet {
        let unsettled = |node: &NodeId| {
            // After an outage a node gets time to say what reached it before.
            let since: Time = span.flown.max(cx.links.session(*node).since);
            view.nodes[node.index()].told_at <= span.flown && cx.now < since + self.tempo.flight_time(class)
        };
        (span.flying & nodes).iter().filter(unsettled).collect()
    }
}
