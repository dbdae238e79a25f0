//! Without broadcast, many writers of small, busy values send them through one *hub*.
//!
//! Each listener then gets all their values in one frame, where it would get a frame from each. A writer asks in every frame
//! for the hub, which treats the writer's `latest` feeds as its own, and tells it which listeners answer. The writer serves all
//! others itself. A hub that fails makes values late, so there is one only where a frame from each writer would too.
//! `journal/hubs.md` has the runs.
//!
//! Invariants:
//! - A node's hub has a lower place, and forwards only the feeds of the nodes that ask it. So no value goes round.
//! - A listener is left to a hub for no longer than [`MOST_PATIENCE`] after that was chosen, or last said that it serves it.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Links;
use rille_types::{DEADLINE, NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Feedback, Item};

use super::Urgent;
use super::feed::{Feed, Held};

/// The longest gap between the frames of a busy value, which gives each two tries within the deadline.
const VALUE_GAP: Duration = ms(220);
/// About the size of such a frame, with a pose.
const FRAME_BYTES: usize = 140;
/// There is a hub if those frames would take more of the air than the first of these, and until they would take less than the second.
const CROWDED_SHARES: [f64; 2] = [0.8, 0.6];
/// A hub takes about two frames for each writer and each listener, and each pair still needs a beacon for every second frame that it
/// had. So it saves frames only where there are so many times as many pairs as writers and listeners.
const HUB_FRAMES: f64 = 3.5;
/// That must have been so for this long. At a meeting, hubs that had yet to meet their listeners made four times as many values late.
const MEETING_TIME: Duration = Duration::from_secs(2);
/// A writer's newest values take at most this part of a frame, or a hub would save few frames.
const SMALL_DIVISOR: usize = 4;
/// A node counts as a busy writer for this long after two of its values have come within the deadline.
const BUSY_TIME: Duration = Duration::from_secs(2);
/// A hub is given up when it has been silent for this long and the queue, and is then not asked for a while.
const PATIENCE: Duration = ms(450);
const MOST_PATIENCE: Duration = Duration::from_secs(2);
const SHUNNED_TIME: Duration = Duration::from_secs(5);
/// A listener is given back to the writers when its answer is this much overdue.
const ANSWER_PATIENCE: Duration = ms(150);

/// The part of one radio in this.
#[derive(Default)]
pub struct Hubs {
    /// Until when each node counts as a busy writer, and until when it is no choice for a hub unless it is heard.
    busy: BTreeMap<NodeId, Time>,
    shunned: BTreeMap<NodeId, Time>,
    /// Whether a frame from each for every listener would take too much of the air.
    pub is_crowded: bool,
    /// When that was last not so.
    roomy_at: Time,
    chosen: Option<ChosenHub>,
    /// The writers whose hub this node is, with their listeners and when they last asked.
    askers: BTreeMap<NodeId, (NodeSet, Time)>,
    /// The listeners that have not answered since they were sent such values, and when that was.
    unanswered: BTreeMap<NodeId, Time>,
}

struct ChosenHub {
    node: NodeId,
    /// The listeners that are left to it, as of when and for how long.
    served: NodeSet,
    heard_at: Time,
    patience: Duration,
}

impl Hubs {
    pub fn check_invariants(&self, me: NodeId) {
        if let Some(ChosenHub { node, served, patience, .. }) = self.chosen {
            assert!(node < me && !served.contains(node), "{node:?} is the hub of {me:?} for {served:?}");
            assert!(patience <= MOST_PATIENCE);
        }
    }

    fn chosen(&self, now: Time) -> Option<&ChosenHub> {
        self.chosen.as_ref().filter(|hub| now < hub.heard_at + hub.patience)
    }

    /// Whether `node` is this one's hub.
    pub fn is_hub(&self, now: Time, node: NodeId) -> bool {
        self.chosen(now).is_some_and(|hub| hub.node == node)
    }

    /// The listeners that this node leaves to it.
    pub fn left(&self, now: Time) -> NodeSet {
        self.chosen(now).map_or(NodeSet::EMPTY, |hub| hub.served)
    }

    /// Whether it falls to this node to bring a feed's new parts to `node`.
    pub fn is_duty(&self, now: Time, feed: &Feed, node: NodeId) -> bool {
        match (feed.is_own, feed.is_latest) {
            (is_own, false) => is_own,
            (true, _) => !self.left(now).contains(node),
            (false, _) => feed.is_current && self.asked_for(now, feed.origin).contains(node),
        }
    }

    /// The listeners for which this node is a writer's hub.
    pub fn asked_for(&self, now: Time, writer: NodeId) -> NodeSet {
        let asked = self.askers.get(&writer).filter(|(_, at)| now < *at + DEADLINE);
        asked.map_or(NodeSet::EMPTY, |(nodes, _)| *nodes)
    }

    /// Takes the feedback of a frame.
    pub fn hear<'a>(&mut self, now: Time, from: NodeId, feedback: impl Iterator<Item = &'a Feedback>) {
        self.shunned.remove(&from);
        for item in feedback {
            match (item, &mut self.chosen) {
                (&Feedback::Forward(nodes), _) => _ = self.askers.insert(from, (nodes, now)),
                (&Feedback::Forwarding(nodes), Some(hub)) if hub.node == from => {
                    (hub.served, hub.heard_at) = (nodes - NodeSet::of(from), now);
                }
                (Feedback::Answer { .. }, _) => _ = self.unanswered.remove(&from),
                _ => {}
            }
        }
    }
}

impl Urgent {
    /// Chooses this node's hub, and adds what the addressee of a frame is told as a hub or as a writer.
    pub(super) fn fill_hubs(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) {
        let is_shared_unicast = !links.intervals.broadcast && !links.intervals.is_dedicated;
        let Some(to) = audience.iter().next().filter(|_| is_shared_unicast) else { return };
        self.choose_hub(now, links);
        let is_forwarding = self.unacknowledged(now, links, to).is_some_and(|records| records.has_forwarded);
        let (hubs, channel) = (&mut self.hubs[links.radio], self.budgets[links.radio].channel);
        if hubs.is_hub(now, to) {
            draft.push(&Item::Feedback(Feedback::Forward(links.heard - audience)));
        }
        let asked = hubs.asked_for(now, to);
        if !asked.is_empty() {
            let patience = links.intervals.answer_gap + channel.latency + channel.queue * 2 + ANSWER_PATIENCE;
            let silent =
                hubs.unanswered.iter().filter(|(_, at)| now > **at + patience).map(|(node, _)| *node);
            draft.push(&Item::Feedback(Feedback::Forwarding((asked & links.neighbours) - silent.collect())));
        }
        if is_forwarding {
            hubs.unanswered.entry(to).or_insert(now);
        }
    }

    /// That is the first busy writer, since those have met everybody.
    fn choose_hub(&mut self, now: Time, links: &Links) {
        let (hubs, mut own_bytes) = (&mut self.hubs[links.radio], 0);
        let most_bytes = links.intervals.frame_bytes / SMALL_DIVISOR;
        for feed in self.feeds.iter().filter(|feed| feed.is_latest && links.carries(feed.kind)) {
            let recent = || feed.parts.iter().rev().take_while(|part| now < part.arrived + DEADLINE);
            if recent().nth(1).is_some() {
                hubs.busy.insert(feed.origin, now + BUSY_TIME);
            }
            if feed.is_own {
                let size = |part: &Held| if part.is_live(now) { part.bytes.len() } else { 0 };
                own_bytes += recent().take(most_bytes).map(size).sum::<usize>();
            }
        }
        if let Some(hub) = hubs.chosen.take_if(|hub| now >= hub.heard_at + hub.patience) {
            tracing::debug!(hub = hub.node.0, "a hub has fallen silent");
            hubs.shunned.insert(hub.node, now + SHUNNED_TIME);
        }
        hubs.busy.retain(|_, until| now < *until);
        hubs.shunned.retain(|_, until| now < *until);
        let writers = hubs.busy.keys().copied().collect::<NodeSet>() & (links.heard | NodeSet::of(self.me));
        let round =
            links.intervals.base_rate.airtime(FRAME_BYTES) * (writers.len() * links.heard.len()) as u32;
        if round < VALUE_GAP.mul_f64(CROWDED_SHARES[usize::from(hubs.is_crowded)]) {
            hubs.roomy_at = now;
        }
        hubs.is_crowded = now > hubs.roomy_at + MEETING_TIME;
        let (origins, listeners) = (writers.len() as f64, links.heard.len() as f64);
        let saves_frames = origins * listeners > HUB_FRAMES * (origins + listeners);
        let is_needed =
            hubs.is_crowded && saves_frames && writers.contains(self.me) && own_bytes <= most_bytes;
        let first = (writers & links.neighbours).iter().find(|node| !hubs.shunned.contains_key(node));
        let patience = (PATIENCE + self.budgets[links.radio].channel.queue * 2).min(MOST_PATIENCE);
        hubs.chosen =
            first.filter(|node| is_needed && *node < self.me).map(|node| match hubs.chosen.take() {
                Some(hub) if hub.node == node => ChosenHub { patience, ..hub },
                // Its word would be slow to come through the jam that the writers make until they have it.
                _ => ChosenHub {
                    node,
                    served: links.session(node).hears - NodeSet::of(node),
                    heard_at: now,
                    patience,
                },
            });
    }
}
