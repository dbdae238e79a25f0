//! Finds the offers in one run.
//!
//! A run may have thousands of holes, and a frame has room for a few. So a survey takes only the first few for each
//! listener, which are the ones that hold up its records, and is kept until something changes.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{MAX_NODES, NodeId, NodeSet, Time};

use super::duty::{self, Duties, Lottery};
use super::offer::{Offer, Offers};
use super::spread::Span;
use super::{Bulk, Context, View, worth};
use crate::tempo::knob;

#[derive(Clone, Default)]
pub struct Survey {
    pub offers: Offers,
    /// The listeners for which it has something that this node should send.
    pub served: NodeSet,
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
    /// The places looked at.
    steps: u32,
    /// The bytes offered that are this node's duty, and those that are not.
    mine: u32,
    others: u32,
    /// How many of the bytes up to `reached` it lacks.
    lacked: u64,
    reached: u64,
}

/// A survey under way.
struct Surveyor<'a> {
    cx: &'a Context<'a>,
    no: RunNo,
    view: &'a View,
    lottery: Lottery<'a>,
    weight: f32,
    needs: &'a [f32; MAX_NODES],
    flight_time: Duration,
    lacking: NodeSet,
    /// The listeners for which the search goes on.
    open: NodeSet,
    searches: [Search; MAX_NODES],
    /// Where the stream ends, counted from the start of this run.
    stream_end: u64,
    survey: Survey,
    k: [f32; 13],
}

impl Bulk {
    /// Renews the survey of a run for the listeners that are `lacking` part of it.
    pub(super) fn survey(&mut self, cx: &Context, no: RunNo, lacking: NodeSet, setting: u64) {
        let mut offers = std::mem::take(&mut self.views[no as usize].survey.offers);
        offers.bytes.clear();
        offers.voids.clear();
        let (run, view) = (&cx.store[no], &self.views[no as usize]);
        let flight_time = self.tempo.flight_time(cx.class(no));
        // Only fsynced records leave their origin.
        let top =
            if cx.store.is_current(no) { run.settled.last().map_or(0, |range| range.end) } else { run.top() };
        let later =
            std::iter::successors(Some(run), |run| run.children.last().map(|child| &cx.store[*child]));
        let mut surveyor = Surveyor {
            cx,
            no,
            view,
            lottery: Lottery::new(cx, no, view, flight_time * 2),
            weight: self.worth.weights[run.name.kind.index()],
            needs: &self.worth.needs,
            flight_time,
            lacking,
            open: lacking,
            searches: [Search::default(); MAX_NODES],
            stream_end: later.take(8).map(|run| run.end).sum(),
            survey: Survey { offers, served: NodeSet::EMPTY, setting, expires: cx.now + flight_time / 4 },
            k: [
                knob("Q", 2000.0),
                knob("QO", 1000.0),
                knob("STEPS", 24.0),
                knob("FAR", 0.25),
                knob("NEAR", 220000.0),
                knob("UNSURE", 0.85),
                knob("THEIRS", 0.45),
                knob("AGE", 0.04),
                knob("UNROOT", 0.66),
                knob("F0", 0.6),
                knob("B0", 40000.0),
                knob("DENS", 0.0),
                knob("BS", 0.8),
            ]
            .map(|k| k as f32),
        };
        let reached = surveyor.walk(top);
        surveyor.offer_newest(reached, top);
        self.views[no as usize].survey = surveyor.survey;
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
            self.next =
                self.ranges.overlapping(offset..u64::MAX).next().cloned().unwrap_or(u64::MAX..u64::MAX);
        }
        self.next.start.max(offset)..self.next.end
    }
}

impl Surveyor<'_> {
    /// Goes through the bytes below `top` that an open listener lacks. Returns how far it came.
    fn walk(&mut self, top: u64) -> u64 {
        let (view, log) = (self.view, &self.cx.store.log);
        let (mut held, mut voids) = (Ahead::new(log.held(self.no)), Ahead::new(log.voids(self.no)));
        let mut at = 0;
        while let Some(first) = self.open.iter().map(|node| view.nodes[node.index()].prefix).min() {
            let spans = view.spread.from(at.max(first)).take_while(|(span, _)| span.start < top);
            let open = self.open;
            let mut wanted = spans
                .filter(|(span, _)| !span.done.covers(open))
                .map(|(span, end)| (span, end, self.want(span)));
            let Some((span, end, want)) = wanted.find(|(.., want)| !(*want & open).is_empty()) else {
                return top;
            };
            let (start, end) = (span.start.max(at).max(first), end.min(top));
            let (bytes, void) = (held.from(start), voids.from(start));
            let next = bytes.start.min(void.start);
            if next >= top {
                return top;
            } else if next >= end {
                at = next;
            } else if void.start < bytes.start {
                at = void.end.min(end);
                self.offer_void(span, want, void.start..at);
            } else {
                let range = bytes.start..bytes.end.min(end);
                at = range.end.min(duty::stripe_end(range.start));
                self.offer_bytes(span, want, range, at);
            }
            self.step(want, start..at);
        }
        at
    }

    /// Offers the run's last span too. It is what most listeners lack, however many holes they have before it.
    fn offer_newest(&mut self, reached: u64, top: u64) {
        let Some(held) = self.cx.store.log.held(self.no).last().filter(|_| reached < top) else { return };
        let end = held.end.min(top);
        let span = self.view.spread.at(end.saturating_sub(1));
        let (start, want) = (span.start.max(held.start), self.want(span));
        if reached <= start && start < end && !want.is_empty() {
            let duties = self.lottery.draw(span, want, start);
            self.push(span, want, start..end, duties);
        }
    }

    /// The listeners that need a span, and that it is not on its way to.
    fn want(&mut self, span: &Span) -> NodeSet {
        let mut want = self.lacking - span.done;
        for node in (span.flying & want).iter() {
            if self.view.nodes[node.index()].told_at > span.flown {
                continue;
            }
            // After an outage a node gets time to say what reached it before.
            let overdue_at = span.flown.max(self.cx.links.session(node).since) + self.flight_time;
            if self.cx.now < overdue_at {
                want.remove(node);
                self.survey.expires = self.survey.expires.min(overdue_at);
            }
        }
        want
    }

    fn step(&mut self, nodes: NodeSet, range: Range<u64>) {
        for node in (nodes & self.open).iter() {
            let search = &mut self.searches[node.index()];
            search.steps += 1;
            (search.lacked, search.reached) = (search.lacked + range.end - range.start, range.end);
            if search.steps >= self.k[2] as u32 || search.mine >= self.k[0] as u32 {
                self.open.remove(node);
            }
        }
    }

    fn offer_void(&mut self, span: &Span, want: NodeSet, range: Range<u64>) {
        if self.lottery.draw(span, want, range.start).theirs != want {
            self.survey.offers.voids.push((self.no, range));
        }
    }

    /// Offers `range`, if a listener is short of such offers. Its first stripe ends at `stripe_end`.
    fn offer_bytes(&mut self, span: &Span, want: NodeSet, range: Range<u64>, stripe_end: u64) {
        let duties = self.lottery.draw(span, want, range.start);
        // A sliver counts for more than its bytes, or a survey would fill up with them.
        let (bytes, mut is_needed) = ((stripe_end - range.start) as u32 + 200, false);
        for node in (want & self.open).iter() {
            let search = &mut self.searches[node.index()];
            if duties.mine.contains(node) {
                (search.mine, is_needed) = (search.mine + bytes, true);
            } else if search.others < self.k[1] as u32 {
                (search.others, is_needed) = (search.others + bytes, true);
            } else if !duties.theirs.contains(node) && !self.survey.served.contains(node) {
                is_needed = true;
            }
        }
        if is_needed {
            // The next stripe may become an offer of its own, and two offers must not overlap.
            self.push(span, want, range, duties);
        }
    }

    fn push(&mut self, span: &Span, want: NodeSet, range: Range<u64>, duties: Duties) {
        if let Some(last) = self.survey.offers.bytes.last_mut().filter(|last| last.range.end > range.start) {
            if (last.range.end - last.range.start).min(range.start - last.range.start) < 1500 && last.leads {
                return;
            }
            last.range.end = range.start;
        }
        let mut gains = [0; MAX_NODES];
        let age = worth::age(self.stream_end.saturating_sub(range.start), self.k[7]);
        for node in want.iter() {
            let share = match node {
                _ if duties.mine.contains(node) => 1.0,
                _ if duties.theirs.contains(node) => self.k[6],
                _ => self.k[5],
            };
            let behind = self.stream_end.saturating_sub(self.view.nodes[node.index()].prefix) as f32;
            let ease = (1.0 - self.k[9].min(1.0)) * self.k[10]
                / (self.k[10] + behind * self.weight.powf(self.k[12]));
            let press = if self.weight > 1.0 && self.weight < 1e3 { self.weight.powf(-ease) } else { 1.0 };
            let gain = press * share * self.nearness(node, range.start) * self.needs[node.index()];
            gains[node.index()] = (gain * Offer::FULL_GAIN).max(1.0) as u16;
        }
        self.survey.served |= want - duties.theirs;
        self.survey.offers.bytes.push(Offer {
            run: self.no,
            range,
            class: self.cx.class(self.no),
            want,
            have: span.done,
            leads: duties.theirs != want,
            weight: self.weight * age,
            gains,
        });
    }

    /// Bytes count for a listener only once it has all that precede them.
    fn nearness(&self, node: NodeId, offset: u64) -> f32 {
        let search = &self.searches[node.index()];
        let (node, far) = (&self.view.nodes[node.index()], self.k[3]);
        if !node.rooted && node.told_at != Time::ZERO {
            return far * self.k[8];
        }
        let density =
            ((search.lacked + 1) as f32 / (search.reached.saturating_sub(node.prefix) + 1) as f32).min(1.0);
        far + (1.0 - far)
            / (1.0 + density.powf(self.k[11]) * offset.saturating_sub(node.prefix) as f32 / self.k[4])
    }
}
