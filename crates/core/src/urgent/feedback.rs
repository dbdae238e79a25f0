//! Tells senders which parts have arrived, and takes what listeners tell.
//!
//! Every frame says what its sender has, so most acknowledgements cost no frame. A sender that is running out of time
//! asks for one at once.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, PerNode, Time, TypeId};

use super::feed::Feed;
use super::lateness::Sign;
use super::{Channel, Urgent};
use crate::intervals::ms;
use crate::link::Links;
use crate::wire::{Draft, Envelope, Feedback, Frontier, Holding, Item, TICK_MICROS};

/// A [`Frontier::Near`] is taken to be at most this far beyond the newest part known here.
const NEAR_AHEAD: u64 = 32;
const NEAR_MASK: u64 = 0x7f;
/// It is used while the parts held span fewer than this many, times the half seconds since the last came.
const NEAR_SPAN: u64 = 32;
const NEAR_STEP: Duration = ms(500);
/// So it tells of no part that came longer ago than this.
pub const NEAR_TIME: Duration = NEAR_STEP.saturating_mul(NEAR_SPAN as u32);
/// An origin out of range may have restarted, if none of its parts has come for this long.
const UNHEARD_TIME: Duration = ms(2500);
/// How long a question may take to reach its listener.
const ANSWER_PATIENCE: Duration = ms(200);
/// The most islands that a holding lists, for an origin that has asked and otherwise.
const ASKED_ISLANDS: usize = 48;
const USUAL_ISLANDS: usize = 8;

pub type Holdings = Vec<(TypeId, Holding)>;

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
    unsure: NodeSet,
    /// Whether an origin has sent a part since the last acknowledgements left.
    pub has_news: bool,
    /// How many holdings to pass over, so that each comes first in turn when not all fit.
    rotation: usize,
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
        self.budget.follow(session.heard_at, channel, links.has_hidden(session.heard_at));
        self.load.capacity = channel.capacity;
        let latency = channel.latency;
        if links.neighbours.contains(from) || links.met_at == session.heard_at {
            self.mutual_at[from.index()] = session.heard_at;
        }
        let feedback = items.iter().filter_map(|item| match item {
            Item::Feedback(feedback) => Some(feedback),
            _ => None,
        });
        // The many parts of a backlog may be held up in this node's own radio. Only an answer can tell.
        let latency = if self.questions.asked.contains(from)
            && session.heard_at < self.questions.asked_at[from] + ANSWER_PATIENCE
        {
            latency + ANSWER_PATIENCE
        } else {
            latency
        };
        let (mut covers, mut is_whole) = (session.spoke_at - latency, session.kinds.is_known());
        if !self.schema.team.radio.broadcast {
            // Frames leave in order, so a receipt shows exactly which have had their turn.
            let named = links.receipt_in(session.heard_at, items);
            covers = named.map_or(Time::ZERO, |(_, sent)| Time(sent.0 + TICK_MICROS).min(session.heard_at));
        }
        let mut is_answer = false;
        for item in feedback.clone() {
            if let Feedback::Ask(_) = item {
                self.questions.overheard_at[from] = session.heard_at;
            }
            match *item {
                Feedback::Withheld => is_whole = false,
                Feedback::Ask(nodes) if nodes.contains(self.me) => {
                    self.questions.open.retain(|(node, _)| *node != from);
                    self.questions.open.push((from, envelope.stamp));
                    // In an answer it may have been passed on already, and would then go back and forth.
                    let is_first_hand = !feedback.clone().any(|item| matches!(item, Feedback::Answer { .. }));
                    if is_first_hand && feedback.clone().any(|item| matches!(item, Feedback::More)) {
                        self.questions.need_way.insert(from);
                    }
                }
                Feedback::Unsure(nodes) if nodes.contains(self.me) => self.questions.unsure.insert(from),
                Feedback::Answer { node, stamp } if node == self.me => {
                    if links.born.0 + stamp.0 + TICK_MICROS >= self.questions.asked_at[from].0 {
                        self.questions.asked.remove(from);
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
        for feeds in self.feeds.chunk_by_mut(|a, b| a.kind == b.kind) {
            let kind = Some(feeds[0].kind);
            let told = feedback.clone().filter_map(|item| match item {
                Feedback::Has { kind: theirs, holdings } => {
                    (session.kinds.ours(&self.schema, *theirs) == kind).then_some(&holdings[..])
                }
                _ => None,
            });
            let told: Vec<_> = told.collect();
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
                // An answer leaves out nothing that its sender has of the node that asked.
                if holding.is_some() || is_whole || is_own && is_answer {
                    if !acknowledge(feed, from, holding, is_own, covers) {
                        self.questions.ambiguous.insert(from);
                    }
                    if is_own && links.neighbours.contains(from) && session.kinds.shares(feed.kind) {
                        self.lateness.check(feed, from, session);
                    }
                }
            }
        }
    }

    /// What this node has of each origin and type. The origins in `audience` that have asked come first.
    pub(super) fn holdings(&self, now: Time, links: &Links, audience: NodeSet) -> Holdings {
        // An acknowledgement that names no boot is taken for the origin's present one.
        let may_be_past = |feed: &Feed| {
            feed.is_outlived(links) || !links.heard.contains(feed.origin) && now > feed.updated + UNHEARD_TIME
        };
        let askers = self.questions.askers(audience);
        let asked_islands = (self.intervals.frame_bytes / 8).min(ASKED_ISLANDS);
        let feeds = self.active_feeds().map(|(_, feed)| feed);
        let holding = |feed: &Feed| {
            let islands = if askers.contains(feed.origin) { asked_islands } else { USUAL_ISLANDS };
            let mut holding = holding(now, feed, islands, !(self.questions.unsure & audience).is_empty());
            if may_be_past(feed) {
                holding.frontier = Frontier::OfBoot(feed.boot_bits(), feed.frontier());
            }
            (feed.kind, holding)
        };
        let mut list: Vec<_> = feeds.filter(|feed| !feed.is_own).map(holding).collect();
        let rotation = self.questions.rotation % list.len().max(1);
        list.rotate_left(rotation);
        list.sort_by_key(
            |(_, holding)| if askers.contains(holding.origin) { holding.origin.0 } else { u8::MAX },
        );
        list
    }

    /// Adds as many of `holdings` as leave `spare` bytes, and answers those in `audience` that this tells all.
    pub(super) fn fill_feedback(
        &mut self,
        audience: NodeSet,
        mut holdings: Holdings,
        spare: usize,
        draft: &mut Draft,
    ) {
        let (askers, room) = (self.questions.askers(audience), draft.room().saturating_sub(spare + 1));
        let (mut bytes, mut told, mut answered) = (0, Vec::<(TypeId, NodeId)>::new(), NodeSet::EMPTY);
        let fits = |(kind, holding): &&(TypeId, Holding)| {
            bytes += holding.bytes();
            // Each further boot of an origin may take an item of its own.
            if told.iter().all(|(other, _)| other != kind) || told.contains(&(*kind, holding.origin)) {
                bytes += Feedback::HAS_BYTES + self.intervals.extra_set_bytes;
            }
            told.push((*kind, holding.origin));
            if askers.contains(holding.origin) && !answered.contains(holding.origin) {
                answered.insert(holding.origin);
                bytes += Feedback::ANSWER_BYTES;
            }
            bytes <= room
        };
        let count = holdings.iter().take_while(fits).count();
        let untold: NodeSet = holdings.drain(count..).map(|(_, holding)| holding.origin).collect();
        if !untold.is_empty() {
            self.questions.rotation += count;
            draft.push(&Item::Feedback(Feedback::Withheld));
        }
        if count > 0 {
            self.questions.unsure -= audience;
        }
        holdings.sort_by_key(|(kind, holding)| (*kind, holding.origin));
        for holdings in holdings.chunk_by(|a, b| a.0 == b.0 && a.1.origin != b.1.origin) {
            let (kind, holdings) =
                (holdings[0].0, holdings.iter().map(|(_, holding)| holding.clone()).collect());
            draft.push(&Item::Feedback(Feedback::Has { kind, holdings }));
        }
        self.questions.open.retain(|&(node, stamp)| {
            !(audience - untold).contains(node)
                || !draft.push(&Item::Feedback(Feedback::Answer { node, stamp }))
        });
        let answered = askers - self.questions.askers(audience);
        if !(answered & self.questions.need_way).is_empty() {
            self.questions.need_way -= answered;
            draft.push(&Item::Feedback(Feedback::More));
        }
    }
}

/// What this node has of a feed. Of too many holes it shows the oldest, which are filled first, and the newest.
/// Those between are passed off as filled until their turn comes, or all around them would be sent again.
fn holding(now: Time, feed: &Feed, most_islands: usize, is_exact: bool) -> Holding {
    let frontier = feed.frontier();
    let mut islands: Vec<_> =
        feed.islands().map(|island| island.start - frontier..island.end - frontier).collect();
    if islands.len() > most_islands {
        let newest = most_islands.div_ceil(4);
        let middle = most_islands - newest - 1..islands.len() - newest;
        let joined = islands[middle.start].start..islands[middle.end - 1].end;
        islands.splice(middle, [joined]);
    }
    let span = feed.top() - feed.parts.front().map_or(0, |part| part.seq).min(frontier);
    let steps = 1 + ((now - feed.updated).as_millis() / NEAR_STEP.as_millis()) as u64;
    let frontier = match span.saturating_mul(steps) < NEAR_SPAN && !is_exact {
        true => Frontier::Near((frontier & NEAR_MASK) as u8),
        false => Frontier::Exact(frontier),
    };
    Holding { origin: feed.origin, frontier, islands }
}

/// Returns false if the frontier could stand for several numbers. It is then taken for the lowest, so that a long burst
/// which has not reached the listener never looks as if it had.
fn acknowledge(feed: &mut Feed, from: NodeId, holding: Option<&Holding>, is_own: bool, covers: Time) -> bool {
    // A listener that has yet to meet this boot tells of an earlier one, whose parts may have higher numbers.
    let holding = holding
        .filter(|holding| !matches!(holding.frontier, Frontier::Exact(seq) if is_own && seq > feed.top()));
    let highest = feed.top() + if is_own { 0 } else { NEAR_AHEAD };
    let oldest = feed.oldest_recent();
    let ack = &mut feed.acks[from.index()];
    let mut is_sure = true;
    ack.frontier = match holding.map(|holding| holding.frontier) {
        None => 0,
        Some(Frontier::Exact(seq) | Frontier::OfBoot(_, seq)) => seq,
        Some(Frontier::Near(low)) => {
            let most = highest.saturating_sub(highest.wrapping_sub(low.into()) & NEAR_MASK);
            let is_unchanged = ack.frontier > 0 && ack.frontier & NEAR_MASK == u64::from(low);
            let least = if is_unchanged { ack.frontier } else { ack.frontier.max(oldest) };
            let doubt = most.saturating_sub(least.saturating_sub(NEAR_SPAN)) & !NEAR_MASK;
            is_sure = doubt == 0;
            most - doubt
        }
    };
    let islands = holding.iter().flat_map(|holding| &holding.islands);
    ack.islands.clear();
    ack.islands.extend(islands.map(|island| ack.frontier + island.start..ack.frontier + island.end));
    ack.covers = ack.covers.max(covers);
    is_sure
}
