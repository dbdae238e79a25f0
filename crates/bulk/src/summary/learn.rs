//! Takes in what neighbours send and say about runs.

use rille_log::RunNo;
use rille_store::Transit;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::Class;
use rille_wire::{Ack, Counters, GivenUp, Item, Summary, ValueItem};

use crate::{Bulk, Context, NodeView};

impl Bulk {
    /// Takes one item of a frame of `from`. Items that are not about runs are ignored.
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, item: &Item, counters: &mut Counters) {
        let me = cx.store.me;
        match item {
            Item::Mix(mix) => self.take_mix(cx, from, mix, counters),
            Item::Summary(summary) => {
                let top = summary.ranges.last().map_or(summary.prefix, |range| range.end);
                let end = summary.extent.map_or(top, |extent| extent.end.max(top));
                for stretch in self.resolve(cx, from, &summary.run, end) {
                    let summary = self.translate(cx, from, &stretch, summary);
                    self.take_summary(cx, from, stretch.no, &summary);
                }
            }
            Item::Void { run, range, is_skip } => {
                for (no, void) in self.resolve_range(cx, from, run, range) {
                    self.take_void(cx, from, no, &void, *is_skip);
                }
            }
            Item::Dropped { run, range } => {
                for (no, range) in self.resolve_range(cx, from, run, range) {
                    self.views[no as usize].dropped.insert(from, range);
                    self.wake(no);
                }
            }
            Item::GivenUp { run, given_up } => {
                for stretch in
                    self.resolve(cx, from, run, given_up.edges().chain(given_up.forfeit).max().unwrap_or(0))
                {
                    let given_up = stretch.given_up(given_up);
                    if given_up != GivenUp::default() {
                        cx.store.learn_given_up(stretch.no, &given_up);
                    }
                }
            }
            &Item::Hearsay { ref run, node, ack, setbacks, asks }
                if node.index() < cx.store.schema.team.nodes.len() =>
            {
                for stretch in self.resolve(cx, from, run, if ack.to < u64::MAX { ack.to } else { 0 }) {
                    self.take_hearsay(cx, from, &stretch, node, (ack, setbacks), asks);
                }
            }
            &Item::Transit { round, proposer, ref run, end, signed } => {
                if let Some((run, bytes)) = self.resolve_range(cx, from, run, &(0..end)).pop() {
                    self.take_transit(cx, from, Transit { round, proposer, run, end: bytes.end, signed });
                }
            }
            Item::Lack { run, range, terms, signed } => {
                for (no, range) in self.resolve_range(cx, from, run, range) {
                    self.take_lack(cx, no, range, *terms, *signed);
                }
            }
            &Item::Handovers { roster, nodes } => cx.store.note_handovers(roster, nodes),
            Item::Recall(recall) => self.take_recall(cx, from, recall),
            &Item::History { node, ref run, end } if node == me => {
                for stretch in self.resolve(cx, from, run, end) {
                    self.decline_history(
                        cx,
                        stretch.no,
                        from,
                        stretch.range(&(0..end)).map_or(0, |it| it.end),
                    );
                }
            }
            Item::Probe { probe, life_ticks } => self.take_probe(cx, from, probe, *life_ticks),
            Item::WantList(list) => self.wants.take_list(cx, from, list),
            Item::Place { run, range, asked } => self.take_place(cx, from, (run, range), *asked),
            Item::Boots(boots) => self.take_boots(cx, from, boots),
            Item::Unknown { node, alias } if *node == me => self.names.retell(from, *alias),
            Item::AskLevel { round } => self.level.asked(cx, from, *round),
            Item::Level { node, round, behind, kinds } if *node == me => {
                self.level.answered(cx, from, *round, *behind, kinds);
                self.compare_all(cx);
            }
            Item::Value(item) => self.take_value_item(cx, from, item),
            _ => {}
        }
    }

    fn take_value_item(&mut self, cx: &mut Context, from: NodeId, item: &ValueItem) {
        match *item {
            ValueItem::Standing { standing, digest, ref ended, asks } => {
                ended.iter().for_each(|hold| cx.store.versions.ended.learn(*hold));
                self.standings.take_standing(cx, from, (standing, digest), asks);
            }
            ValueItem::Question(boot) => {
                self.standings.take_question(from, boot);
                self.teller.hasten(cx.now, NodeSet::of(from));
            }
            ValueItem::Answer { node, answer } if node == cx.store.me => {
                cx.store.values.lags.hear_answer(
                    cx.now,
                    (from, cx.links.session(from).boot),
                    answer.clock.min(rille_wire::MAX_VERSION).into(),
                );
                cx.store.take_answer(from, answer)
            }
            _ => self.take_comparison(cx, from, item),
        }
    }

    /// Sets what can be taken for granted about `node` and a run, before it has said anything. The boot that writes a
    /// run has all of it, and nobody has what this boot has yet to send.
    pub(crate) fn presume(&mut self, cx: &Context, no: RunNo, node: NodeId) {
        let (run, view) = (&cx.store[no], &mut self.views[no as usize]);
        let (session, last) = (cx.links.peer(node).session.as_ref(), run.last_span());
        let acked = run.ack(node).to.min(last.start);
        // Earlier boots' bytes may have reached it since, and only claim messages are cheaper to send than to ask about.
        let is_plain = acked == last.start || cx.class(no) == Class::Claims;
        if node == run.name.origin && session.is_some_and(|session| session.boot == last.name.boot) {
            view.spread.mark_done(0..u64::MAX, NodeSet::of(node));
            view.nodes[node.index()].prefix = u64::MAX;
        } else if cx.store.is_current(no) && run.sent == last.start && is_plain && !view.known.contains(node)
        {
            view.spread.mark_done(0..acked, NodeSet::of(node));
        } else {
            return;
        }
        view.known.insert(node);
    }

    /// Starts afresh with a new boot of `node`, whose disk may be old or empty.
    pub fn new_session(&mut self, cx: &Context, node: NodeId) {
        self.add_views(cx);
        self.names.forget(node);
        self.ranks.forget(node);
        self.level.forget(node);
        self.standings.forget(node);
        self.digests.forget(node);
        self.matching.forget(node);
        self.wants.forget(node);
        self.neighbours.remove(node);
        for (no, run) in cx.store.bulk_runs() {
            let view = &mut self.views[no as usize];
            view.spread.forget(NodeSet::of(node));
            view.dropped.forget(node);
            view.known.remove(node);
            let history = if cx.store.is_current(no) { run.durable() } else { run.prefix() };
            view.nodes[node.index()] = NodeView { moved_at: cx.now, history, ..NodeView::default() };
            self.presume(cx, no, node);
            // A later run says nothing of this one's custody.
            if !cx.store.is_covered(no) || cx.store.keeps_for_observers(no) {
                self.teller.missed(no, node, 0);
            }
            self.hearsay.retell(cx.store, no, node);
        }
    }

    /// Has `node` arrive anew, now that more of the types it shares are known.
    pub fn meet_again(&mut self, node: NodeId) {
        self.neighbours.remove(node);
    }

    /// Follows neighbours as they come and go.
    pub fn follow_links(&mut self, cx: &Context) {
        let before = std::mem::replace(&mut self.neighbours, cx.links.neighbours);
        for node in (before - self.neighbours).iter() {
            self.teller.left(node, cx.links.session(node).heard_at);
            self.probes.left(node, cx.links.session(node).heard_at);
        }
        // A neighbour whose ways have changed is met anew, since what went the old way may be lost.
        let mut arrived = (self.neighbours - before) | self.teller.follow_ways(cx);
        for (kind, takers) in cx.store.schema.ids().zip(&mut self.takers) {
            arrived |= cx.links.takers(kind) - std::mem::replace(takers, cx.links.takers(kind));
        }
        arrived &= self.neighbours;
        if arrived.is_empty() {
            return;
        }
        self.add_views(cx);
        for node in arrived.iter() {
            self.catch_up(cx, node);
        }
        self.greet_with_digests(cx, arrived);
        self.inquiries.arrived(cx.now);
        self.recalls.arrived(cx.store, arrived);
        self.retell_queries(cx, arrived);
        for no in cx.bulk_runs() {
            let (run, view) = (&cx.store[no], &self.views[no as usize]);
            if (arrived & view.known).iter().any(|node| view.nodes[node.index()].prefix < run.end) {
                self.wake(no);
            }
        }
    }

    fn take_summary(&mut self, cx: &mut Context, from: NodeId, no: RunNo, summary: &Summary) {
        if summary.ask.contains(cx.store.me) {
            self.answer(cx, no, from);
        } else if summary.extent.is_some() && summary.prefix < self.told_pruned(cx, no) {
            self.remind(no);
        }
        // One that a faster radio has overtaken would look as if its sender had lost bytes.
        let (stamp, told) =
            (cx.radio.session(from).stamp, &mut self.views[no as usize].nodes[from.index()].told_stamp);
        if stamp < *told {
            return;
        }
        *told = stamp;
        let name = cx.store[no].last_span().name;
        let is_writer = (name.origin, name.boot) == (from, cx.links.session(from).boot);
        let (view, sender) = (&mut self.views[no as usize], NodeSet::of(from));
        let node = &mut view.nodes[from.index()];
        if let Some(extent) = summary.extent {
            node.pruned = extent.pruned;
        }
        // A writer needs none of its run, unless its disk has damaged some.
        let prefix = if is_writer && summary.extent.is_some_and(|extent| extent.end == summary.prefix) {
            u64::MAX
        } else {
            summary.prefix
        };
        // It has lost bytes that it had, or has not kept bytes that it sent.
        if prefix < u64::MAX && view.spread.at(prefix).done.contains(from) {
            view.spread.forget(sender);
            node.prefix = 0;
        }
        for range in std::iter::once(node.prefix..prefix).chain(summary.ranges.iter().cloned()) {
            if view.known.contains(from) && view.spread.is_unexplained(range.clone(), from) {
                node.fed_at = cx.now;
            }
            view.spread.mark_done(range, sender);
        }
        self.large_frames.note_held(from, no, summary.prefix, &summary.ranges);
        // An answer to a question is no progress. Taken for one, it would keep other holders from ever stepping in.
        if prefix != node.prefix || node.told_at == Time::ZERO {
            node.moved_at = cx.now;
        }
        let is_first = !view.known.contains(from);
        if !is_first
            && prefix < u64::MAX
            && node.told_at + cx.links.round_trip_to(from) >= cx.links.session(from).since
        {
            self.fairness.note_progress(from, prefix.saturating_sub(node.prefix));
        }
        if is_first {
            self.follow_ups.note_introduction(cx.now, from);
        }
        // A carrier is sent no delivered bytes, so only a summary shows it a lost branch that the origin needs back.
        let may_miss_branch = is_first
            && summary.extent.is_some_and(|extent| extent.end < cx.store[no].end)
            && cx.store.has_carriers(no)
            && !cx.store.is_current(no);
        (node.prefix, node.rooted, node.told_at) =
            (prefix, summary.ack.is_rooted, cx.radio.answered_until(from));
        node.limit = summary.limit;
        view.known.insert(from);
        self.wake(no);
        if may_miss_branch {
            self.remind(no);
        }
        self.find_present(cx, no, from);
        let counts = !(summary.as_carrier && cx.store.is_recipient(no, from));
        if counts {
            self.acknowledge(
                cx,
                no,
                from,
                if prefix == u64::MAX { summary.ack.of_writer() } else { summary.ack },
            );
        }
        if summary.ack.is_rooted {
            self.take_ancestors(cx, from, no, counts.then_some(summary.ack));
        } else if is_first {
            self.ask_about_parent(cx, no, from);
        }
        self.skip_pruned_claims(cx, no);
    }

    /// Notes that `from` has fsynced all that precedes a run. `said`: its acknowledgement of the run, if that counts.
    fn take_ancestors(&mut self, cx: &mut Context, from: NodeId, mut no: RunNo, said: Option<Ack>) {
        while let Some((parent, len)) = cx.store[no].parent {
            let view = &mut self.views[parent as usize];
            let node = &mut view.nodes[from.index()];
            if node.rooted && node.prefix >= len && cx.store[parent].ack(from).to >= len {
                // The rest of the chain was marked with it, unless more of the chain has been learned since.
                if cx.store[parent]
                    .parent
                    .is_none_or(|(next, _)| self.views[next as usize].known.contains(from))
                {
                    return;
                }
            } else {
                (node.prefix, node.rooted) = (node.prefix.max(len), true);
                view.spread.mark_done(0..len, NodeSet::of(from));
                // If the run goes on beyond the fork, the node has yet to say what it has of that.
                if cx.store[parent].end <= len {
                    view.known.insert(from);
                }
                // Its word on a later run does not say what it has skipped of this one.
                if let Some(Ack { as_guest, .. }) = said {
                    let known = cx.store[parent].ack(from);
                    let bare = Ack { from: len, to: len, as_guest, ..Ack::default() };
                    self.acknowledge(cx, parent, from, if known.to < len { bare } else { known });
                }
            }
            no = parent;
        }
    }
}
