//! Finds the bytes that this node could send, who wants them, and what they are worth.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeSet, Time};

use super::spread::Span;
use super::{Bulk, Context, View};
use crate::schema::Schema;
use crate::tempo::Class;

/// The offers taken from one run.
const OFFERS_PER_RUN: usize = 16;

/// Bytes that some listeners lack.
#[derive(Clone, Debug)]
pub struct Offer {
    pub run: RunNo,
    pub range: Range<u64>,
    pub class: Class,
    pub want: NodeSet,
    /// What one byte is worth to one of those who want it.
    pub worth: f32,
}

#[derive(Default)]
pub struct Offers {
    pub bytes: Vec<Offer>,
    /// Void ranges that some listeners still wait for.
    pub voids: Vec<(RunNo, Range<u64>)>,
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
        base * 2f32.powi(lower.len().min(7) as i32)
    };
    schema.ids().map(weight).collect()
}

impl Bulk {
    /// What could be sent to `listeners`. Also sets the time at which more may turn up by itself.
    pub(super) fn offers(&mut self, cx: &Context, listeners: NodeSet, claims_only: bool) -> Offers {
        let mut offers = Offers::default();
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&no| {
            let (view, top) = (&self.views[no as usize], cx.store[no].top());
            let lacking =
                (cx.sharing(no) & view.known).iter().filter(|node| view.nodes[node.index()].prefix < top);
            let lacking: NodeSet = lacking.collect();
            if !(lacking & listeners).is_empty() && (!claims_only || cx.class(no) == Class::Claims) {
                self.offer_run(cx, no, lacking & listeners, &mut offers);
            }
            !lacking.is_empty()
        });
        self.active = active;
        offers
    }

    fn offer_run(&self, cx: &Context, no: RunNo, lacking: NodeSet, offers: &mut Offers) {
        let (run, view, class) = (&cx.store[no], &self.views[no as usize], cx.class(no));
        let first = lacking.iter().map(|node| view.nodes[node.index()].prefix).min().unwrap_or(0);
        // Only fsynced records leave their origin.
        let top =
            if cx.store.is_current(no) { run.settled.last().map_or(0, |range| range.end) } else { run.top() };
        let (held, voids, before) = (cx.store.log.held(no), cx.store.log.voids(no), offers.bytes.len());
        for (span, end) in view.spread.from(first).take_while(|(span, _)| span.start < top) {
            let want = lacking - span.done - self.in_flight(cx, view, span, lacking, class);
            if want.is_empty() {
                continue;
            }
            let range = span.start..end.min(top);
            let clip = |known: &Range<u64>| known.start.max(range.start)..known.end.min(range.end);
            offers.voids.extend(voids.overlapping(&range).take(OFFERS_PER_RUN).map(|void| (no, clip(void))));
            for range in held.overlapping(&range).take(4).map(clip) {
                offers.bytes.push(Offer {
                    run: no,
                    range,
                    class,
                    want,
                    worth: self.weights[run.name.kind.index()],
                });
            }
            if offers.bytes.len() - before >= OFFERS_PER_RUN {
                break;
            }
        }
    }

    /// Those of `nodes` that a span's bytes may still be on their way to.
    fn in_flight(&self, cx: &Context, view: &View, span: &Span, nodes: NodeSet, class: Class) -> NodeSet {
        let unsettled = |node: &rille_types::NodeId| {
            // After an outage a node gets time to say what reached it before.
            let since: Time = span.flown.max(cx.links.session(*node).since);
            view.nodes[node.index()].told_at <= span.flown && cx.now < since + self.tempo.flight_time(class)
        };
        (span.flying & nodes).iter().filter(unsettled).collect()
    }
}
