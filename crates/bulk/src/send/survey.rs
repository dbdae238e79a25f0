//! Finds the offers in one run.
//!
//! A run may have thousands of holes, and a frame has room for a few. So a survey takes only the first few of each
//! listener, which are the ones that hold up its records, and is kept until something changes. Losses that are too new to repair
//! do not count among those few, or a sender would stop after a few of them in each round trip.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::Class;
use smallvec::SmallVec;

use super::duty::{self, Duties, Lottery};
use super::fairness::Fairness;
use super::gains::Gains;
use super::offer::{Offer, Offers};
use super::route::Routes;
use super::worth;
use crate::summary::spread::SpreadSpan;
use crate::{Bulk, Context, View};

/// The search for a listener ends with this many bytes that this node should send it.
const ENOUGH_BYTES: u64 = 1000;
/// With few listeners each needs more, or the offers would not add up to a reason to ask for air.
const ENOUGH_ALONE: u64 = 12_000;
/// It also ends after looking at one place for each of this many of those bytes.
const STEP_BYTES: u64 = 160;
/// Where a hole stands, it may also pass this many that this node cannot fill either, so that the bytes behind them spread.
const SHARED_HOLES: u32 = 1024;
/// An offer shorter than this takes in the start of the next stripe, so that it fills a frame.
const SHORT_BYTES: u64 = 1500;
/// Of two ways, the one that answers sooner repairs the bytes that a listener needs next: as many as it sends in this long.
/// That is four rounds of repairs on a link with 1.2 s of delay.
const NEXT_BYTES_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Survey {
    pub offers: Offers,
    /// The listeners for which it has an offer that leads.
    pub served: NodeSet,
    /// Who heard whom when it was made.
    setting: u64,
    expires: Time,
}

impl Survey {
    pub fn is_fresh(&self, now: Time, setting: u64) -> bool {
        now < self.expires && setting == self.setting
    }

    pub fn expire(&mut self) {
        self.expires = Time::ZERO;
    }
}

/// How far the search for one listener has come.
#[derive(Clone, Copy, Default)]
struct Search {
    steps: u64,
    reached: u64,
    /// The steps that gave an offer that leads.
    leads: u64,
    /// The bytes offered that are this node's to send now, and the others.
    mine: u64,
    others: u64,
}

/// One for each listener of the audience.
struct Searches(SmallVec<[(NodeId, Search); 12]>);

impl Searches {
    fn of(&mut self, nodes: NodeSet) -> impl Iterator<Item = &mut (NodeId, Search)> {
        self.0.iter_mut().filter(move |(node, _)| nodes.contains(*node))
    }
}

/// A survey under way.
struct Surveyor<'a> {
    cx: &'a Context<'a>,
    no: RunNo,
    view: &'a View,
    lottery: Lottery<'a>,
    class: Class,
    weight: f32,
    fairness: &'a Fairness,
    flight_time: Duration,
    /// How long lost bytes wait for the other listeners' summaries, so that one frame can repair for them all.
    gather_time: Duration,
    routes: Routes,
    /// The neighbours that lack part of the run, and those of them that the offers are for.
    lacking: NodeSet,
    audience: NodeSet,
    /// Those that are short of room.
    limited: NodeSet,
    /// Those that also get the run by a radio that answers sooner.
    quicker: NodeSet,
    /// The listeners for which the search goes on.
    open: NodeSet,
    /// The bytes after which the search for a listener ends.
    enough: u64,
    /// How many more places count as no step, since this node has nothing there.
    free_steps: u32,
    searches: Searches,
    survey: Survey,
}

impl Bulk {
    /// Renews the survey of a run for those of `listeners` that are `lacking` part of it.
    pub(crate) fn survey(
        &mut self,
        cx: &Context,
        no: RunNo,
        lacking: NodeSet,
        listeners: NodeSet,
        setting: u64,
    ) {
        let mut offers = std::mem::take(&mut self.views[no as usize].survey.offers);
        offers.bytes.clear();
        offers.voids.clear();
        let (run, view, class) = (&cx.store[no], &self.views[no as usize], cx.class(no));
        let routes = self.routes(cx, no);
        let audience = lacking & listeners & routes.listeners();
        let summary_delay = self.summary_delay(cx, no);
        let flight_time = cx.radio.intervals.flight_time(summary_delay);
        let round_trip = lacking.iter().map(|node| cx.links.round_trip_to(node)).min().unwrap_or_default();
        let gathers = class != Class::Claims
            && cx.radio.intervals.broadcast
            && !cx.is_direct
            && cx.links.neighbours.len() > 2;
        // Only fsynced records leave their origin.
        let top =
            if cx.store.is_current(no) { run.settled.last().map_or(0, |range| range.end) } else { run.top() };
        let top = top.min(cx.store.held_from(no));
        let mut surveyor = Surveyor {
            cx,
            no,
            view,
            lottery: Lottery::new(cx, self, no, (flight_time + round_trip) * 2),
            class,
            weight: self.weights.of(run.name.kind),
            fairness: &self.fairness,
            flight_time,
            gather_time: if gathers { summary_delay * 3 / 2 + round_trip } else { Duration::ZERO },
            routes,
            lacking,
            audience,
            limited: lacking.iter().filter(|node| view.nodes[node.index()].limit.is_some()).collect(),
            quicker: (audience - cx.radio.talkers())
                .iter()
                .filter(|node| cx.links.best_to(*node).takers(run.name.kind).contains(*node))
                .collect(),
            open: audience,
            enough: ENOUGH_BYTES
                .max(ENOUGH_ALONE / (cx.links.neighbours.len() * audience.len()).max(1) as u64),
            free_steps: if self.holes.stands(cx.now, no) { SHARED_HOLES } else { 0 },
            searches: Searches(audience.iter().map(|node| (node, Search::default())).collect()),
            // A listener may stall without any event to show it.
            survey: Survey { offers, served: NodeSet::EMPTY, setting, expires: cx.now + flight_time / 4 },
        };
        let reached = surveyor.walk(top);
        surveyor.survey.offers.unsurveyed = surveyor.unsurveyed(reached, top);
        self.views[no as usize].survey = surveyor.survey;
    }
}

impl Surveyor<'_> {
    /// Goes through the bytes below `top` that an open listener lacks. Returns how far it came.
    fn walk(&mut self, top: u64) -> u64 {
        let (view, store) = (self.view, &*self.cx.store);
        // A listener decides for itself whether to skip what this node has.
        let mut voids = Cow::Borrowed(store.voids(self.no));
        store.skipped_as_pruned(self.no).into_iter().for_each(|skipped| voids.to_mut().remove(skipped));
        let (mut at, last_void) =
            (store.presumed_by_all(self.no).unwrap_or(0), voids.last().map_or(0, |void| void.end));
        let (mut held, mut voids) = (Ahead::new(store.held(self.no)), Ahead::new(&voids));
        while let Some(first) = self.open.iter().map(|node| view.nodes[node.index()].prefix).min() {
            let (from, open) = (at.max(first), self.open);
            let spans = view.spread.from(from).take_while(|(span, _)| span.start < top);
            let mut wanted = (spans.filter(|(span, _)| !span.done.covers(open)))
                .map(|(span, end)| (span, end, self.want(span, span.start < last_void)));
            let Some((span, end, want)) = wanted.find(|(.., want)| !(*want & open).is_empty()) else {
                return top;
            };
            let (start, end) = (span.start.max(from), end.min(top));
            let (bytes, void) = (held.from(start), voids.from(start));
            let (next, mut is_step) = (bytes.start.min(void.start), true);
            if next >= top {
                return top;
            } else if next >= end {
                (at, is_step) = (next, self.free_steps == 0);
                self.free_steps = self.free_steps.saturating_sub(1);
            } else if void.start < bytes.start {
                // A slow listener has many holes in a large value. One at a time, they take longer than the next value does.
                let is_large = store.may_be_spared(self.no, void.start);
                let range = void.start..void.end.min(if is_large { top } else { end });
                at = if self.offer_void(span, want, range.clone()) { range.end } else { void.end.min(end) };
            } else if ((want - self.full(span)) & open).is_empty() {
                at = void.start.min(end);
                continue;
            } else {
                let range = bytes.start..bytes.end.min(end);
                at = range.end.min(duty::stripe_end(range.start));
                let want = want - self.full(span);
                is_step = !self.is_gathering(span, want);
                self.offer_bytes(span, want, range, at);
            }
            if is_step {
                self.count_step(want, at);
            }
        }
        at
    }

    /// The bytes behind the searches that have ended among offers of this node's. Those may be slivers, with much more to come.
    fn unsurveyed(&self, reached: u64, top: u64) -> u64 {
        let ended =
            self.searches.0.iter().filter(|(node, _)| !self.open.contains(*node)).map(|(_, search)| search);
        // The search for a listener that is far ahead must not hide the slivers that rewrites have left for another.
        let has_slivers = !self.cx.store.is_ordered(self.no);
        let behind = |search: &Search| match has_slivers && search.mine * 2 < self.enough {
            true => top.saturating_sub(search.reached).min(ENOUGH_ALONE),
            false => 0,
        };
        let busy = ended.filter(|search| search.leads * 2 >= search.steps);
        busy.map(|search| behind(search).max(top.saturating_sub(reached))).max().unwrap_or(0)
    }

    /// Counts an offer that is worth air of its own to `nodes`.
    fn count_lead(&mut self, nodes: NodeSet) {
        self.searches.of(nodes & self.open).for_each(|(_, search)| search.leads += 1);
    }

    /// The listeners that should be sent a span, and have room for it. Voids take none.
    fn want(&mut self, span: &SpreadSpan, may_have_voids: bool) -> NodeSet {
        let missing = self.missing(span);
        let want = (self.routes.want(missing) & self.audience) - self.repaired_elsewhere(span);
        if may_have_voids { want } else { want - self.full(span) }
    }

    /// The listeners that have lost a span, and get it again by their other way.
    fn repaired_elsewhere(&self, span: &SpreadSpan) -> NodeSet {
        let is_next = |node: &NodeId| {
            let ahead = span.start.saturating_sub(self.view.nodes[node.index()].prefix);
            ahead < self.cx.links.rate(NodeSet::of(*node)).bytes_in(NEXT_BYTES_TIME) as u64
        };
        (span.flying & self.quicker).iter().filter(is_next).collect()
    }

    /// The neighbours that have no room for a span's bytes.
    fn full(&self, span: &SpreadSpan) -> NodeSet {
        let is_full =
            |node: &NodeId| self.view.nodes[node.index()].limit.is_some_and(|limit| limit <= span.start);
        self.limited.iter().filter(is_full).collect()
    }

    /// The neighbours that have a span, or most likely will, because it is on its way to them.
    fn holders(&mut self, span: &SpreadSpan) -> NodeSet {
        span.done | ((span.flying & self.lacking) - self.limited - self.missing(span))
    }

    /// The neighbours that need a span, and that it is not on its way to.
    fn missing(&mut self, span: &SpreadSpan) -> NodeSet {
        let mut missing = self.lacking - span.done;
        for node in (span.flying & missing).iter() {
            // After an outage a node gets time to say what reached it before.
            let (links, sent) = (self.cx.links, span.flown.max(self.cx.links.session(node).since));
            let overdue_at = sent + self.flight_time + links.round_trip_to(node);
            if self.view.nodes[node.index()].told_at <= span.flown && self.awaits(overdue_at) {
                missing.remove(node);
            }
        }
        missing
    }

    fn draw(&mut self, span: &SpreadSpan, want: NodeSet, offset: u64) -> Duties {
        let holders = self.holders(span);
        self.lottery.draw(span, holders, want, offset)
    }

    /// Whether `time` is still to come. If so, the survey lasts no longer.
    fn awaits(&mut self, time: Time) -> bool {
        let is_ahead = self.cx.now < time;
        if is_ahead {
            self.survey.expires = self.survey.expires.min(time);
        }
        is_ahead
    }

    /// Whether `want` have lost a span so lately that its repair waits for the other listeners' summaries.
    fn is_gathering(&mut self, span: &SpreadSpan, want: NodeSet) -> bool {
        span.flying.covers(want) && self.awaits(span.flown + self.gather_time)
    }

    fn count_step(&mut self, nodes: NodeSet, reached: u64) {
        for &mut (node, ref mut search) in self.searches.of(nodes & self.open) {
            (search.steps, search.reached) = (search.steps + 1, reached);
            if search.steps * STEP_BYTES >= self.enough || search.mine >= self.enough {
                self.open.remove(node);
            }
        }
    }

    /// Returns whether it falls to this node.
    fn offer_void(&mut self, span: &SpreadSpan, want: NodeSet, range: Range<u64>) -> bool {
        let holders = self.holders(span);
        let drawn = self.lottery.draw_void(span, holders, want, range.start);
        if !drawn.is_empty() {
            self.count_lead(drawn);
            self.survey.offers.voids.push((self.no, range));
        }
        !drawn.is_empty()
    }

    /// Offers `range`, if a listener is short of such offers. Its first stripe ends at `stripe_end`.
    fn offer_bytes(&mut self, span: &SpreadSpan, want: NodeSet, range: Range<u64>, stripe_end: u64) {
        let duties = self.draw(span, want, range.start);
        let (bytes, is_ready) = (stripe_end - range.start, !self.is_gathering(span, want));
        let mut is_needed = is_ready && !((want & self.open) - duties.theirs - self.survey.served).is_empty();
        for &mut (node, ref mut search) in self.searches.of(want & self.open) {
            let offered =
                if is_ready && duties.mine.contains(node) { &mut search.mine } else { &mut search.others };
            is_needed |= *offered < self.enough;
            *offered += bytes;
        }
        if is_needed {
            self.push(span, want, range, duties);
        }
    }

    /// For how many ordinary listeners `node` counts at `offset`.
    fn gain(&self, node: NodeId, offset: u64) -> f32 {
        let listener = &self.view.nodes[node.index()];
        let is_among_first = listener.rooted && self.open.contains(node);
        let hole = is_among_first.then(|| self.view.spread.hole_at(offset, node)).flatten();
        let release = hole.map_or(1.0, |(hole, held)| worth::release(hole, held));
        let fairness = if is_among_first { self.fairness.weight(node) } else { 1.0 };
        worth::nearness(listener, offset)
            * release
            * fairness
            * self.cx.links.delivery(self.cx.store.me, node) as f32
            * self.routes.worth(node)
    }

    fn push(&mut self, span: &SpreadSpan, want: NodeSet, range: Range<u64>, duties: Duties) {
        // Offers must not overlap, and the last may reach into this stripe.
        if let Some(last) = self.survey.offers.bytes.last_mut().filter(|last| last.range.end > range.start) {
            if last.leads && range.start - last.range.start < SHORT_BYTES {
                return;
            }
            last.range.end = range.start;
        }
        // An offer that is worth nothing would never be sent.
        let gain = |node| ((duties.share(node) * self.gain(node, range.start) * Gains::FULL) as u16).max(1);
        let gains = Gains::new(want, gain);
        let leads = duties.theirs != want && !self.is_gathering(span, want);
        let first_for = if leads { want - duties.theirs - self.survey.served } else { NodeSet::EMPTY };
        if leads {
            self.survey.served |= want - duties.theirs;
            self.count_lead(want - duties.theirs);
        }
        let mut listeners = want.iter().map(|node| &self.view.nodes[node.index()]);
        let have = match listeners.any(|listener| listener.tries.are_vain(listener.prefix, &range)) {
            true => NodeSet::EMPTY,
            // One that turns out to lack it can keep the mix.
            false => self.holders(span),
        };
        // No more than this of it goes into the next frame.
        let have = have - self.view.dropped.by(&(range.start..range.end.min(range.start + SHORT_BYTES)));
        let (run, class, weight) = (self.no, self.class, self.weight);
        self.survey.offers.bytes.push(Offer {
            run,
            range,
            class,
            want,
            have,
            leads,
            first_for,
            weight,
            gains,
        });
    }
}

/// Looks ahead in a set of ranges, from offsets that only rise.
struct Ahead<'a> {
    ranges: &'a RangeSet<u64>,
    next: Range<u64>,
}

impl<'a> Ahead<'a> {
    fn new(ranges: &'a RangeSet<u64>) -> Self {
        Self { ranges, next: 0..0 }
    }

    /// The first bytes of the set from `offset` on. They start at `u64::MAX` if there are none.
    fn from(&mut self, offset: u64) -> Range<u64> {
        if self.next.end <= offset {
            let next = self.ranges.overlapping(offset..u64::MAX).next();
            self.next = next.cloned().unwrap_or(u64::MAX..u64::MAX);
        }
        self.next.start.max(offset)..self.next.end
    }
}
