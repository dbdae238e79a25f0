//! Takes what listeners tell of parts, and keeps the questions between them and senders.
//!
//! Every frame has its sender's [holdings](super::holdings), so most acknowledgements cost no frame. A sender that is running out of time
//! asks for one at once.

use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, PerNode, Time};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Envelope, Feedback, Frontier, Holding, Item, TICK_MICROS};
use smallvec::SmallVec;

use super::holdings::acknowledge;
use super::lateness::Sign;
use super::{Channel, Urgent};

/// How long a question may take to reach its listener.
const ANSWER_PATIENCE: Duration = ms(200);

#[derive(Default)]
pub struct Questions {
    /// Who waits for an answer, and the stamp of its last question.
    open: Vec<(NodeId, Time)>,
    /// Those of them that asked for the way too. The answer passes that on to bulk senders that they cannot reach.
    need_way: NodeSet,
    /// The nodes that this one has asked in the middle of a backlog since they last answered.
    asked: NodeSet,
    asked_at: PerNode<Time>,
    /// For each node, when it was last heard to ask any other.
    overheard_at: PerNode<Time>,
    /// The nodes whose last frontiers were ambiguous here, and those that have said the same of this node's.
    ambiguous: NodeSet,
    pub unsure: NodeSet,
    /// Whether an origin has sent a part since the last acknowledgements left.
    pub has_news: bool,
    /// How many holdings to pass over, so that each comes first in turn when not all fit.
    pub rotation: usize,
}

impl Questions {
    /// Whether anyone in `audience` waits for an answer.
    pub fn is_open(&self, audience: NodeSet) -> bool {
        !self.askers(audience).is_empty()
    }

    /// Asks `nodes` to say at once what they have.
    pub fn ask(&mut self, now: Time, nodes: NodeSet, has_more: bool, draft: &mut Draft) {
        if !nodes.is_empty() && draft.push(&Item::Feedback(Feedback::Ask(nodes))) && has_more {
            self.asked |= nodes;
            nodes.iter().for_each(|node| self.asked_at[node] = now);
        }
    }

    /// Answers those of `nodes` that have asked. The frame withholds nothing of their feeds.
    pub fn answer(&mut self, nodes: NodeSet, draft: &mut Draft) {
        let askers = self.askers(nodes);
        self.open.retain(|&(node, stamp)| {
            !nodes.contains(node) || !draft.push(&Item::Feedback(Feedback::Answer { node, stamp }))
        });
        let answered = askers - self.askers(nodes);
        if !(answered & self.need_way).is_empty() {
            self.need_way -= answered;
            draft.push(&Item::Feedback(Feedback::More));
        }
    }

    /// Asks for exact frontiers from those in `audience` whose last were ambiguous.
    pub fn ask_for_exact(&mut self, audience: NodeSet, draft: &mut Draft) {
        let nodes = self.ambiguous & audience;
        if !nodes.is_empty() && draft.push(&Item::Feedback(Feedback::Unsure(nodes))) {
            self.ambiguous -= nodes;
        }
    }

    /// How many nodes have been heard asking since `since`.
    pub fn askers_since(&self, since: Time) -> u32 {
        self.overheard_at.values().filter(|at| **at > since).count() as u32
    }

    pub fn askers(&self, audience: NodeSet) -> NodeSet {
        self.open.iter().map(|(node, _)| *node).collect::<NodeSet>() & audience
    }
}

impl Urgent {
    /// Takes the feedback among a frame's items.
    pub fn take_feedback(&mut self, links: &Links, envelope: Envelope, items: &[Item], channel: Channel) {
        let (from, session) = (envelope.sender, links.session(envelope.sender));
        self.budgets[links.radio].follow(session.heard_at, channel, links.has_hidden(session.heard_at));
        if let Some(crowd) = links.crowd() {
            self.budgets[links.radio].sharers = crowd as f64;
        }
        if links.radio == self.main {
            self.load.capacity = channel.capacity;
        }
        let questions = &mut self.questions[links.radio];
        let latency = channel.to(session).latency;
        if links.neighbours.contains(from) || links.met_at == session.heard_at {
            self.mutual_at[links.link_to(from)] = session.heard_at;
        }
        let feedback = items.iter().filter_map(|item| match item {
            Item::Feedback(feedback) => Some(feedback),
            _ => None,
        });
        // The many parts of a backlog may be held up in this node's own radio. Only an answer can tell.
        let latency = if questions.asked.contains(from)
            && session.heard_at < questions.asked_at[from] + ANSWER_PATIENCE
        {
            latency + ANSWER_PATIENCE
        } else {
            latency
        };
        let (mut covers, mut is_whole) = (session.spoke_at - latency, session.kinds.is_known());
        if !links.intervals.broadcast {
            // Frames leave in order, so a receipt shows exactly which have had their turn.
            let named = links.receipt_in(session.heard_at, items);
            covers = named.map_or(Time::ZERO, |(_, sent)| Time(sent.0 + TICK_MICROS).min(session.heard_at));
        }
        self.hubs[links.radio].hear(session.heard_at, from, feedback.clone());
        let mut is_answer = false;
        for item in feedback.clone() {
            if let Feedback::Ask(_) = item {
                questions.overheard_at[from] = session.heard_at;
            }
            match *item {
                Feedback::Withheld => is_whole = false,
                Feedback::Ask(nodes) if nodes.contains(self.me) => {
                    questions.open.retain(|(node, _)| *node != from);
                    questions.open.push((from, envelope.stamp));
                    // In an answer it may have been passed on already, and would then go back and forth.
                    let is_first_hand = !feedback.clone().any(|item| matches!(item, Feedback::Answer { .. }));
                    if is_first_hand && feedback.clone().any(|item| matches!(item, Feedback::More)) {
                        questions.need_way.insert(from);
                    }
                }
                Feedback::Unsure(nodes) if nodes.contains(self.me) => questions.unsure.insert(from),
                Feedback::Answer { node, stamp } if node == self.me => {
                    if links.born.0 + stamp.0 + TICK_MICROS >= questions.asked_at[from].0 {
                        questions.asked.remove(from);
                    }
                    is_answer = session.kinds.is_known();
                    covers = covers.max(Time(links.born.0 + stamp.0 + TICK_MICROS).min(session.heard_at));
                }
                Feedback::Base { kind, origin, seq, has } => {
                    let kind = session.kinds.ours(&self.schema, kind);
                    for feed in
                        self.feeds.iter_mut().filter(|feed| Some(feed.kind) == kind && feed.origin == origin)
                    {
                        feed.bases.take_answer(from, envelope.boot, seq, has);
                    }
                }
                Feedback::Expired { kind, origin } if origin == self.me => {
                    if let Some(kind) = session.kinds.ours(&self.schema, kind) {
                        self.lateness.note(session.heard_at, Sign::ExpiredThere, kind, from);
                    }
                }
                Feedback::Report(ref report) => {
                    self.reports.take(links, envelope, report);
                    if self.reports.has_news(session.heard_at) {
                        self.load.announcements.prolong(session.heard_at, channel.round);
                    }
                }
                _ => {}
            }
        }
        for feeds in
            self.feeds.chunk_by_mut(|a, b| a.kind == b.kind).filter(|feeds| links.carries(feeds[0].kind))
        {
            let kind = Some(feeds[0].kind);
            let told = feedback.clone().filter_map(|item| match item {
                Feedback::Has { kind: theirs, holdings } => {
                    (session.kinds.ours(&self.schema, *theirs) == kind).then_some(&holdings[..])
                }
                _ => None,
            });
            let told: SmallVec<[_; 2]> = told.collect();
            for feed in feeds.iter_mut().filter(|feed| feed.is_current || feed.is_active()) {
                let mut of_origin = told.iter().filter_map(|holdings| {
                    let place = holdings.binary_search_by_key(&feed.origin, |holding| holding.origin);
                    Some(&holdings[place.ok()?])
                });
                let is_its = |holding: &&Holding| match holding.frontier {
                    Frontier::OfBoot(boot, _) => boot == feed.boot_bits(),
                    _ => !feed.is_outlived(links) || feed.is_current && !session.hears.contains(feed.origin),
                };
                let (holding, is_own) = (of_origin.find(is_its), feed.is_own);
                // An answer withholds nothing of the node that asked.
                if holding.is_some() || is_whole || is_own && is_answer {
                    feed.covers[links.link_to(from)] = feed.covers[links.link_to(from)].max(covers);
                    if !acknowledge(feed, from, holding, envelope.stamp) {
                        questions.ambiguous.insert(from);
                    }
                    let top = feed.top();
                    feed.acks[from.index()].note_progress(session, top);
                    if is_own && links.neighbours.contains(from) && session.kinds.shares(feed.kind) {
                        self.lateness.check(feed, from, links);
                    }
                }
            }
        }
    }
}
