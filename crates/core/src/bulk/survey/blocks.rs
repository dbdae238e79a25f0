//! Works out how much each listener lacks of the blocks that a survey comes upon, and offers coded symbols of them.

use std::ops::Range;

use rille_types::{MAX_NODES, NodeId, NodeSet, Time};

use super::{SHORT_BYTES, Surveyor};
use crate::bulk::block::{Code, Coding, TRIAL, block_at, symbol_start};
use crate::bulk::offer::Offer;
use crate::bulk::spread::Span;

/// A listener counts as a holder for a mix with no more than this still on its way.
const NEARLY_BYTES: u64 = 3000;

/// Where the listeners stand in one block.
pub struct Tally {
    start: u64,
    /// What this node can code of it.
    over: Range<u64>,
    /// Whether its origin is still sending it.
    is_open: bool,
    /// The bytes that each listener needs of `over`, beyond those on their way, and where its first hole is.
    needs: [(u64, u64); MAX_NODES],
    /// The listeners that can solve it with what is on its way.
    covered: NodeSet,
    /// The nodes that hold `over`, and those that nearly do.
    holders: NodeSet,
    nearly: NodeSet,
    /// When the last frame with any of it should have arrived.
    flown: Time,
}

/// Counts whole symbols of ranges that come in order.
#[derive(Clone, Copy, Default)]
struct Symbols {
    bytes: u64,
    until: u64,
}

impl Symbols {
    /// Adds the symbols that `range` touches.
    fn touch(&mut self, range: Range<u64>) {
        let end = range.end.next_multiple_of(TRIAL.symbol_bytes);
        if !range.is_empty() {
            self.bytes += end - symbol_start(range.start).max(self.until);
            self.until = end;
        }
    }
}

impl Surveyor<'_> {
    /// The listeners that uncoded bytes at `offset` are of no use to, those among them that need nothing more of that
    /// block, and up to where that holds.
    pub(super) fn spared(&mut self, offset: u64, top: u64) -> (NodeSet, NodeSet, u64) {
        if !self.cx.is_coded(self.no) {
            return (NodeSet::EMPTY, NodeSet::EMPTY, u64::MAX);
        }
        let block = block_at(offset);
        if self.tallies.last().is_none_or(|tally| tally.start != block.start) {
            let tally = self.tally(&block, top);
            self.tallies.push(tally);
        }
        let tally = self.tallies.last().expect("it was just added");
        let covered = if offset < tally.over.end { tally.covered } else { NodeSet::EMPTY };
        let (mut spared, mut until) =
            (covered, if offset < tally.over.end { tally.over.end } else { block.end });
        // Below its reach, a count does not say which bytes are missing.
        if let Some(known) = self.view.blocks.elsewhere.get(&block.start) {
            for node in self.lacking.iter() {
                let reach = block.start + u64::from(known.counts[node.index()].reach) * TRIAL.symbol_bytes;
                if offset < reach {
                    spared.insert(node);
                    until = until.min(reach);
                }
            }
        }
        (spared, covered, until)
    }

    /// Whether lost bytes at `offset` should wait for a coded piece.
    pub(super) fn leaves_to_code(&self, offset: u64) -> bool {
        TRIAL.splits && self.tallies.last().is_some_and(|tally| tally.over.contains(&offset))
    }

    /// The share of a frame's worth of `range` that `node` needs, given the coded symbols that it has.
    pub(super) fn needed_share(&self, node: NodeId, range: &Range<u64>) -> f32 {
        let tally = self.tallies.last().filter(|tally| TRIAL.trims && tally.over.contains(&range.start));
        let len = |tally: &Tally| (range.end.min(tally.over.end) - range.start).min(SHORT_BYTES);
        tally.map_or(1.0, |tally| (tally.needs[node.index()].0 as f32 / len(tally) as f32).min(1.0))
    }

    fn tally(&mut self, block: &Range<u64>, top: u64) -> Tally {
        let (cx, view) = (self.cx, self.view);
        let run = &cx.store[self.no];
        let is_mine = cx.store.is_current(self.no);
        let held = cx.store.log.held(self.no).get(&block.start).map_or(block.start, |held| held.end);
        let end = held.min(block.end).min(if is_mine { run.sent.min(top) } else { top });
        let over = block.start..symbol_start(end).max(block.start);
        let is_sending = is_mine
            || view.nodes[run.name.origin.index()].prefix == u64::MAX
                && cx.links.neighbours.contains(run.name.origin);
        let is_open =
            is_sending && over.end < symbol_start(if is_mine { top } else { run.end }).min(block.end);

        let mut lacking = [[Symbols::default(); 3]; MAX_NODES];
        let mut first = [u64::MAX; MAX_NODES];
        let (mut holders, mut flown) = (view.known, Time::ZERO);
        for (span, end) in view.spread.from(block.start).take_while(|(span, _)| span.start < block.end) {
            let (start, want) = (span.start.max(block.start), self.want(span));
            if start < over.end {
                holders &= span.done;
                flown = flown.max(span.flown);
            }
            for node in (self.lacking - span.done).iter() {
                let [in_block, in_code, wanted] = &mut lacking[node.index()];
                in_block.touch(start..end.min(block.end));
                in_code.touch(start..end.min(over.end));
                if want.contains(node) {
                    wanted.touch(start..end.min(over.end));
                    first[node.index()] = first[node.index()].min(start);
                }
            }
        }
        let (mut needs, mut covered, mut nearly) = ([(0, 0); MAX_NODES], NodeSet::EMPTY, NodeSet::EMPTY);
        for node in (self.lacking - holders).iter() {
            let [in_block, in_code, wanted] = lacking[node.index()].map(|symbols| symbols.bytes);
            let coded = self.coded_with(block.start, node, TRIAL.block_bytes - in_block);
            needs[node.index()] = (wanted.saturating_sub(coded), first[node.index()]);
            if wanted <= coded && coded > 0 {
                covered.insert(node);
            }
            if wanted <= coded && in_code <= NEARLY_BYTES {
                nearly.insert(node);
            }
        }
        let flights = view.blocks.elsewhere.get(&block.start).map(|block| &block.flights);
        let flown = flights.and_then(|flights| flights.last()).map_or(flown, |last| last.0.max(flown));
        Tally { start: block.start, over, is_open, needs, covered, holders, nearly, flown }
    }

    /// What `node` has of a block beyond the `held` bytes whose place is known, or has on its way in coded form.
    fn coded_with(&mut self, start: u64, node: NodeId, held: u64) -> u64 {
        let Some(block) = self.view.blocks.elsewhere.get(&start) else { return 0 };
        let (since, told_at) = (self.cx.links.session(node).since, self.view.nodes[node.index()].told_at);
        let mut bytes =
            (u64::from(block.counts[node.index()].symbols) * TRIAL.symbol_bytes).saturating_sub(held);
        for &(flown, to, len) in &block.flights {
            if to.contains(node) && told_at <= flown && self.awaits(flown.max(since) + self.flight_time) {
                bytes += len;
            }
        }
        bytes
    }

    pub(super) fn offer_coded(&mut self) {
        self.open = self.lacking;
        for tally in std::mem::take(&mut self.tallies) {
            let need = |node: NodeId| tally.needs[node.index()].0;
            let want: NodeSet = self.lacking.iter().filter(|node| need(*node) > 0).collect();
            let most = (TRIAL.block_bytes as f32 * TRIAL.most_lacking) as u64;
            let Some(len) = want.iter().map(need).filter(|need| *need <= most).max() else { continue };
            if tally.is_open && TRIAL.waits {
                continue;
            }
            let span =
                Span { start: tally.start, done: tally.holders, flying: NodeSet::EMPTY, flown: tally.flown };
            let duties = self.lottery.draw(&span, want, tally.start);
            let mut gains = [0; MAX_NODES];
            for node in want.iter() {
                let used = (need(node) as f32 / len.min(SHORT_BYTES) as f32).min(1.0);
                let share = duties.share(node).max(TRIAL.least_share);
                let gain = share * used * self.gain(node, tally.needs[node.index()].1);
                gains[node.index()] = (gain * TRIAL.worth * Offer::FULL_GAIN) as u16;
            }
            // Unlike uncoded repairs, these need not wait for all summaries, but a short one wastes its labels.
            let leads =
                duties.theirs != want && (len >= SHORT_BYTES || !self.awaits(tally.flown + self.gather_time));
            if leads {
                self.survey.served |= want - duties.theirs;
            }
            let sent = self.view.blocks.elsewhere.get(&tally.start).map_or(0, |block| block.sent);
            let have = tally.holders | tally.nearly;
            let have = if TRIAL.coding == Coding::Lanes {
                have - self.view.dropped.by(&tally.over)
            } else {
                NodeSet::EMPTY
            };
            let code = Some(Code::new(tally.over, self.cx.store.boot));
            let (run, class, weight, range) = (self.no, self.class, self.weight, sent..sent + len);
            self.survey.offers.bytes.push(Offer {
                run,
                code,
                range,
                class,
                want,
                have,
                leads,
                weight,
                gains,
            });
        }
    }
}
