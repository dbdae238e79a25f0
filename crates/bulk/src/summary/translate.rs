//! Turns a peer's positions in one of its runs into this node's runs and positions.
//!
//! Nodes mostly cut a stream into the same runs, and then nothing changes. After a fork they may not: one node has a
//! boot as a span of a run, and another as the start of the next. A peer's run is then several *stretches* here.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};
use rille_wire::{Ack, Boots, Custody, Extent, GivenUp, Label, Meaning, RecordId, RunName, Summary};

use super::names::our_name;
use crate::{Bulk, Context};

/// A part of a peer's run that lies in one run here.
#[derive(Clone, Debug)]
pub struct Stretch {
    pub no: RunNo,
    /// The peer's positions. They end at `u64::MAX` if the two runs go on alike.
    pub theirs: Range<u64>,
    /// The position here at which they start.
    pub start: u64,
}

impl Stretch {
    /// The position here that is nearest to one of the peer's.
    pub fn position(&self, theirs: u64) -> u64 {
        self.start + (theirs.clamp(self.theirs.start, self.theirs.end) - self.theirs.start)
    }

    /// What lies here of a range of the peer's, if anything does.
    pub fn range(&self, theirs: &Range<u64>) -> Option<Range<u64>> {
        Some(self.position(theirs.start)..self.position(theirs.end)).filter(|range| !range.is_empty())
    }

    /// What a prefix of the peer's run adds to a prefix of this one that was `known`.
    pub fn extend(&self, known: u64, theirs: u64) -> u64 {
        match known >= self.start && theirs > self.theirs.start {
            true => known.max(self.position(theirs)),
            false => known,
        }
    }

    /// The same for a node's own word, which may also take back what was known. Of a stretch that starts inside a run, only
    /// a node that `is_rooted` says what comes before.
    fn prefix(&self, known: u64, theirs: u64, is_rooted: bool) -> u64 {
        match self.start == 0 || is_rooted {
            true if self.theirs.contains(&theirs) => self.position(theirs),
            true => known.max(self.position(theirs)),
            false => self.extend(known, theirs),
        }
    }

    /// What is known of a node once `theirs` has been added to `known`. Its own word may end before that, and hearsay not.
    pub fn ack(&self, known: Ack, theirs: Ack, is_own_word: bool) -> Ack {
        let known = if is_own_word && known.as_guest && !theirs.as_guest { Ack::default() } else { known };
        let to = self.prefix(known.to, theirs.to, theirs.is_rooted);
        if to < known.to && !is_own_word {
            return known;
        }
        let is_whole_run = self.start == 0 && self.theirs.end == u64::MAX;
        let earlier = match () {
            () if is_own_word && is_whole_run => 0,
            // It has not said what it has skipped before the stretch.
            () if known.to < self.start && to > known.to => self.start,
            () => known.from,
        };
        let skipped =
            if theirs.from > self.theirs.start && to > self.start { self.position(theirs.from) } else { 0 };
        let is_rooted = theirs.is_rooted && theirs.to >= self.theirs.start
            || known.is_rooted && !(is_own_word && self.start == 0);
        let custody = self.custody(known, theirs, !is_own_word && to == known.to);
        let as_guest = known.as_guest || theirs.as_guest;
        Ack { from: earlier.max(skipped).min(to), to, is_rooted, as_guest, custody }
    }

    /// The same for its custody. `may_be_older`: `theirs` is hearsay, and goes no further than what was known.
    pub fn custody(&self, known: Ack, theirs: Ack, may_be_older: bool) -> Option<Custody> {
        let is_whole_run = self.start == 0 && self.theirs.end == u64::MAX;
        let custody = theirs.custody.map(|said| {
            let start = if said.start > self.theirs.start { self.position(said.start) } else { 0 };
            let of_rest = known.custody.filter(|known| known.terms() == said.terms() && !is_whole_run);
            Custody { start: start.max(of_rest.map_or(self.start, |known| known.start)), ..said }
        });
        if may_be_older { custody.max(known.custody) } else { custody }
    }

    pub fn given_up(&self, theirs: &GivenUp) -> GivenUp {
        GivenUp {
            holes: theirs.holes.iter().filter_map(|hole| self.range(hole)).collect(),
            vague: self.range(&theirs.vague).unwrap_or_default(),
            forfeit: theirs
                .forfeit
                .filter(|start| *start < self.theirs.end)
                .map(|start| self.position(start)),
        }
    }
}

impl Bulk {
    /// Where the run that `from` means by `label` lies here, oldest stretch first. It is at least `end` long.
    /// Nothing, until the label and all the boots before it are known.
    pub(super) fn resolve(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        label: &Label,
        end: u64,
    ) -> Vec<Stretch> {
        let runs = cx.store.run_count();
        let Some(Meaning { name, ancestry, shift }) =
            self.names.meaning(cx.store, from, cx.links.session(from), label)
        else {
            return Vec::new();
        };
        if label.meaning.is_some() || cx.store.find(&name).is_none() {
            self.lineage.hear(cx.store, from, name, ancestry);
        }
        if self.lineage.is_waiting(name)
            && let Some(no) = self.lineage.enter(cx.store, from, name)
        {
            self.follow_boots(cx, no);
            self.introduce(cx, no);
        }
        // A run that starts in the middle of a boot has at least one byte of it.
        let len = end.max(u64::from(shift < 0)).saturating_add_signed(-shift);
        let Some((mut no, span)) = cx.store.reach(name, len) else { return Vec::new() };
        self.add_views(cx);
        if no as usize >= runs {
            self.introduce(cx, no);
        }
        // `zero` is the peer's position of the start of run `no`.
        let (mut zero, mut len) = (shift + span.offset as i64 - span.start as i64, span.end);
        let mut stretches = Vec::with_capacity(1);
        loop {
            let end = if len == u64::MAX { len } else { len.saturating_add_signed(zero) };
            stretches.push(Stretch { no, theirs: zero.max(0) as u64..end, start: (-zero).max(0) as u64 });
            if zero <= 0 {
                stretches.reverse();
                return stretches;
            }
            let Some(parent) = cx.store[no].parent else {
                // The peer has a link that is lost here.
                self.lineage.ask(from, cx.store[no].name, 0);
                return Vec::new();
            };
            (no, len) = parent;
            zero -= len as i64;
        }
    }

    /// The same for a range of that run.
    pub(crate) fn resolve_range(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        label: &Label,
        range: &Range<u64>,
    ) -> Vec<(RunNo, Range<u64>)> {
        let stretches = self.resolve(cx, from, label, range.end).into_iter();
        stretches.filter_map(|stretch| Some((stretch.no, stretch.range(range)?))).collect()
    }

    /// What a summary says of one stretch, together with what its sender has said of the rest of that run here.
    pub(super) fn translate(
        &self,
        cx: &Context,
        from: NodeId,
        stretch: &Stretch,
        theirs: &Summary,
    ) -> Summary {
        let (run, said) = (&cx.store[stretch.no], &self.views[stretch.no as usize].nodes[from.index()]);
        let known = said.prefix.min(run.end);
        let prefix = stretch.prefix(known, theirs.prefix, theirs.ack.is_rooted);
        let known = Ack { to: known.min(run.ack(from).to), is_rooted: said.rooted, ..run.ack(from) };
        let ack = stretch.ack(known, theirs.ack, true);
        let ack = Ack { from: ack.from.min(prefix), to: ack.to.min(prefix), ..ack };
        let done = std::iter::once(0..theirs.prefix).chain(theirs.ranges.iter().cloned());
        let ranges =
            done.filter_map(|range| stretch.range(&range)).filter(|range| range.end > prefix).collect();
        let extent = theirs.extent.map(|extent| Extent {
            end: stretch.position(extent.end).max(prefix),
            // What precedes the stretch is of no concern once this node has it.
            pruned: match run.prefix() >= stretch.start && extent.pruned > stretch.theirs.start {
                true => said.pruned.max(stretch.position(extent.pruned)),
                false => stretch.extend(said.pruned, extent.pruned),
            },
        });
        let limit =
            theirs.limit.filter(|limit| *limit < stretch.theirs.end).map(|limit| stretch.position(limit));
        Summary { prefix, ack, extent, limit, ranges, ..*theirs }
    }

    /// Takes an item about the boots of a stream.
    pub(super) fn take_boots(&mut self, cx: &mut Context, from: NodeId, item: &Boots) {
        let Some(name) = our_name(cx.store, cx.links.session(from), item.name()) else { return };
        match *item {
            Boots::Ask { node, most, .. } if node == cx.store.me => self.lineage.asked(from, name, most),
            Boots::Ask { .. } => {}
            Boots::Rank { rank, asked, .. } => {
                cx.store.raise_rank(name, rank);
                self.ranks.take(cx, from, (name, None), rank, asked);
            }
            Boots::Succession { earlier, asked, .. } => {
                cx.store.add_succession((name, earlier));
                self.ranks.take(cx, from, (name, Some(earlier)), 0, asked);
            }
            Boots::List { ref ancestries, .. } => {
                for no in self.lineage.take_list(cx.store, from, name, ancestries) {
                    self.follow_boots(cx, no);
                    self.introduce(cx, no);
                    // What the sender said of the run could not be taken.
                    self.teller.follow_up(cx.now, no, NodeSet::of(from), NodeSet::of(from));
                }
            }
            Boots::Query { seq, asked_in, signed, .. } => {
                let RunName { kind, origin, boot } = name;
                cx.store.note_sought(name);
                self.take_query(cx, (RecordId { kind, origin, boot, seq }, asked_in), signed);
            }
        }
    }
}
