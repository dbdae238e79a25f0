//! The links of all of a node's radios, and the one view of them that runs and calls go by.
//!
//! Each radio has sessions of its own, so its frames are proved fresh and kept in order whatever the others do. A
//! teammate's *ways* for a type are the radios by which that is sent to it. Claims and summaries take the link that answers
//! soonest, and the view shows the teammate as that radio does. Other runs take the fastest link. Its rate may count for
//! little if it is new, lossy or far, so they also take the one that answers soonest of those that have lasted.
//!
//! Invariants:
//! - All sessions with one teammate are with the same boot, since names and acknowledgements are kept for that.
//! - A teammate has two ways for a type at most, and one for claims and summaries.

use std::cmp::Reverse;
use std::ops::{Deref, Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::Rate;
use rille_wire::schema::Schema;
use rille_wire::{Echo, Envelope, Preamble, SEAL_BYTES};

use super::former_boots::FormerBoots;
use super::interfaces::ReplayWindows;
use super::{Arrival, GOOD_DELIVERY, Layout, Links};

/// A link has lasted once it has been up for this long. One that fails every second or two seldom gets so far.
const LASTING_TIME: Duration = Duration::from_secs(5);
/// Until then an answer is expected this much later, which is about what it takes to notice an outage.
const OUTAGE_DELAY: Duration = ms(300);
/// Shorter round trips count as this one. Their measure drifts by tens of milliseconds between echoes.
const LEAST_ROUND_TRIP: Duration = ms(150);
/// About the bytes of a round of summaries and claim messages in a team of eight.
const EXCHANGE_BYTES: usize = 4000;

/// It dereferences to the view, and is indexed by a radio's place among the team's.
pub struct AllLinks {
    each: Vec<Links>,
    /// A team's only radio is its own view.
    merged: Option<Links>,
    /// The first radio that this node has.
    pub main: usize,
    replays: ReplayWindows,
    former_boots: FormerBoots,
    /// Whether a teammate has been seen to get the frames of two interfaces on one.
    pub has_overlap: bool,
}

impl AllLinks {
    pub fn new(schema: &Arc<Schema>, me: NodeId, boot: BootId, born: Time) -> Self {
        let new = |radio| Links::new(schema.clone(), radio, me, boot, born);
        let each: Vec<_> = schema.team.radios().map(new).collect();
        let main = each.iter().position(|links| !links.members.is_empty()).unwrap_or(0);
        let merged = schema.team.radios().nth(main).filter(|_| each.len() > 1).map(new);
        let (replays, former_boots) = Default::default();
        let mut all = Self { each, merged, main, replays, former_boots, has_overlap: false };
        (schema.team.everyone() - NodeSet::of(me)).iter().for_each(|node| all.merge(node));
        all
    }

    pub fn check_invariants(&self) {
        self.each.iter().chain(&self.merged).for_each(Links::check_invariants);
        let Some(merged) = &self.merged else { return };
        assert_eq!(merged.neighbours, self.own().flat_map(|links| links.neighbours.iter()).collect());
        for links in self.own() {
            let is_current = |node| links.session(node).boot == merged.session(node).boot;
            assert!(links.heard.iter().all(is_current), "radio {} hears an earlier boot", links.radio);
        }
        for kind in self.schema.ids() {
            for node in (self.schema.team.everyone() - NodeSet::of(self.me)).iter() {
                let ways = self.own().filter(|links| (links.takers(kind) & links.members).contains(node));
                let (ways, most) = (ways.count(), if kind == self.schema.claims { 1 } else { 2 });
                assert!(ways <= most && (ways > 0) == merged.takers(kind).contains(node), "{ways} ways");
            }
        }
    }

    pub(super) fn view_mut(&mut self) -> &mut Links {
        self.merged.as_mut().unwrap_or(&mut self.each[0])
    }

    /// The links of each radio that this node has.
    pub fn own(&self) -> impl Iterator<Item = &Links> {
        self.each.iter().filter(|links| !links.members.is_empty())
    }

    /// The links of the radio by which the view shows `node`.
    pub fn best_to(&self, node: NodeId) -> &Links {
        self.own().find(|links| links.talkers().contains(node)).unwrap_or(&self.each[self.main])
    }

    /// Whether every radio of the team carries a type.
    pub fn crosses_all(&self, kind: TypeId) -> bool {
        self.each.iter().all(|links| links.carries(kind))
    }

    /// The neighbours that can be asked about a type. One that no radio carries it to may have it by a detour.
    pub fn answering(&self, kind: TypeId) -> NodeSet {
        let barred = (self.neighbours - self.takers(kind)).iter();
        self.sharing(kind) | barred.filter(|node| self.session(*node).kinds.shares(kind)).collect()
    }

    /// Like [`nearer_to`](Links::nearer_to), for the records of a type. Distances count every radio, so for a type that
    /// one of them does not carry, only a link of this node's own is known to be a way.
    pub fn nearer_for(&self, now: Time, kind: TypeId, target: NodeId) -> Option<NodeSet> {
        match self.crosses_all(kind) {
            true => self.nearer_to(now, target),
            false => (self.neighbours & self.takers(kind)).contains(target).then_some(NodeSet::EMPTY),
        }
    }

    /// The rate to the first of `audience`, on its best radio.
    pub fn rate(&self, audience: NodeSet) -> Rate {
        audience.iter().next().map_or(&self.each[self.main], |node| self.best_to(node)).rate(audience)
    }

    /// Takes a frame of `bytes`, which reached the host at `arrived`.
    pub fn receive(
        &mut self,
        (now, arrived): (Time, Time),
        radio: usize,
        envelope: Envelope,
        preamble: Preamble,
        echo: Option<&Echo>,
        bytes: usize,
    ) -> Arrival {
        let (from, links) = (envelope.sender, &self.each[radio]);
        let shares_key = links.shares_key();
        if shares_key && self.replays.has(envelope) {
            return Arrival::Replayed;
        }
        self.has_overlap |=
            echo.is_some_and(|echo| echo.boot == links.boot && links.stamp_from(echo.stamp) != echo.stamp);
        let sessions = self.each.iter().flat_map(|links| &links.peer(from).session);
        let last = sessions.clone().map(|session| (session.echoed, session.boot)).max();
        let is_known = last.is_some_and(|(_, boot)| boot == envelope.boot);
        let newest = sessions.map(|session| (session.stamp, session.boot)).max();
        if !is_known && self.former_boots.is_replayed(envelope) {
            return Arrival::Replayed;
        }
        // Only a boot that outlived the last one to be heard from can echo a later stamp.
        let echo = echo.filter(|echo| is_known || last.is_none_or(|(echoed, _)| echo.stamp > echoed));
        let airtime = self.each[radio].intervals.top_rate.packet_time(bytes);
        let mut arrival = self.each[radio].receive(now, arrived, envelope, preamble, echo, (bytes, airtime));
        if let Arrival::Fresh { first, .. } = &mut arrival {
            *first = !is_known;
            if let Some((stamp, boot)) = newest.filter(|_| !is_known) {
                self.former_boots.add(Envelope { sender: from, boot, stamp });
            }
            if shares_key {
                self.replays.note(envelope);
            }
            let others = self.each.iter_mut().filter(|links| !is_known && links.radio != radio);
            others.for_each(|links| links.end_session(from));
        }
        self.merge(from);
        arrival
    }

    /// Drops the nodes that have been silent for too long.
    pub fn expire(&mut self, now: Time) {
        let mut gone = NodeSet::EMPTY;
        for links in &mut self.each {
            let heard = links.heard;
            links.expire(now);
            gone |= heard - links.heard;
        }
        gone.iter().for_each(|node| self.merge(node));
    }

    /// Allows for a suspend of this node's host.
    pub fn loosen_anchors(&mut self, suspends: u32) {
        let peers = self.each.iter_mut().flat_map(|links| &mut links.peers);
        peers.filter_map(|peer| peer.session.as_mut()).for_each(|session| session.loosen_anchor(suspends));
    }

    /// Brings the ways and the view up to date, after a change to a radio's link with `node`.
    pub fn merge(&mut self, node: NodeId) {
        let neighbours = self.each.iter().fold(NodeSet::EMPTY, |nodes, links| nodes | links.neighbours);
        self.each.iter_mut().for_each(|links| links.all_neighbours = neighbours);
        let Some(merged) = &mut self.merged else { return };
        let set = |nodes: &mut NodeSet, has| if has { nodes.insert(node) } else { nodes.remove(node) };
        let best = way(&self.each, node, merged.schema.claims, |links| Reverse(links.answer_time(node)));
        for kind in merged.schema.ids() {
            let is_usable =
                |radio: &usize| self.each[*radio].neighbours.contains(node) || !neighbours.contains(node);
            // Interfaces have one declared rate, so two are used: the last as the fastest, and the first as the surest.
            let rate =
                |links: &Links| (links.bulk_rate(kind).times(links.both_ways(node)), links.interface.place);
            let sureness = |links: &Links| (links.has_lasted(node), Reverse(links.answer_time(node)));
            let ways = match () {
                () if kind == merged.schema.claims => [best, None],
                () if merged.schema.is_urgent(kind) => [way(&self.each, node, kind, rate), None],
                () => [way(&self.each, node, kind, rate), way(&self.each, node, kind, sureness)],
            };
            let ways @ [way, _] = ways.map(|way| way.filter(is_usable));
            for links in &mut self.each {
                let is_way = ways.contains(&Some(links.radio));
                links.ways[kind.index()].iter_mut().for_each(|nodes| set(nodes, is_way));
            }
            set(merged.ways[kind.index()].get_or_insert_default(), way.is_some());
            let is_shared =
                way.and(best).is_some_and(|best| self.each[best].sharing[kind.index()].contains(node));
            set(&mut merged.sharing[kind.index()], is_shared);
        }
        let Some(best) = best.map(|best| &self.each[best]) else { return };
        merged.peers[node.index()].clone_from(best.peer(node));
        merged.losses.adopt(&best.losses, node);
        set(&mut merged.heard, best.heard.contains(node));
        set(&mut merged.neighbours, best.neighbours.contains(node));
        merged.layout = Layout::of(merged);
    }
}

/// Of the radios that carry a type, the one whose link to `node` ranks highest. Without a link, the one on which it was last heard.
fn way<R: Ord>(each: &[Links], node: NodeId, kind: TypeId, rank: impl Fn(&Links) -> R) -> Option<usize> {
    let merit = |links: &&Links| {
        (
            links.neighbours.contains(node).then(|| rank(links)),
            links.heard.contains(node),
            links.peer(node).session.is_some(),
            links.last_heard(node),
            Reverse(links.radio),
        )
    };
    let carriers = each.iter().filter(|links| links.members.contains(node) && links.carries(kind));
    carriers.max_by_key(merit).map(|links| links.radio)
}

impl Links {
    /// About the chance that a frame and its answer both cross. Usual losses count as none, or like radios would keep changing places.
    fn both_ways(&self, neighbour: NodeId) -> f64 {
        (self.delivery(self.me, neighbour) * self.delivery(neighbour, self.me) / GOOD_DELIVERY).min(1.0)
    }

    fn has_lasted(&self, neighbour: NodeId) -> bool {
        let session = self.session(neighbour);
        session.heard_at >= session.since + LASTING_TIME
    }

    /// About how long it takes to tell a neighbour something and have its answer, with the tries that losses call for.
    fn answer_time(&self, neighbour: NodeId) -> Duration {
        let round_trip = Duration::from_micros(self.session(neighbour).slack_micros().max(0) as u64);
        let outage = if self.has_lasted(neighbour) { Duration::ZERO } else { OUTAGE_DELAY };
        let air = self.bulk_rate(self.schema.claims).bytes_time(EXCHANGE_BYTES);
        (round_trip.max(LEAST_ROUND_TRIP) + outage + air).div_f64(self.both_ways(neighbour).max(0.001))
    }

    /// The most at which a type's bytes can reach each of its recipients among the neighbours. A radio that measures its rate
    /// does so only while it has bulk, so it must get that first.
    fn bulk_rate(&self, kind: TypeId) -> Rate {
        let Intervals { top_rate, frame_bytes, broadcast, is_dedicated, .. } = self.intervals;
        let recipients = self.neighbours & self.schema[kind].to.unwrap_or(NodeSet::ANYBODY);
        let air = match () {
            () if is_dedicated => top_rate.packet_time(frame_bytes),
            () if broadcast => top_rate.airtime(frame_bytes),
            () => top_rate.airtime(frame_bytes) * recipients.len().max(1) as u32,
        };
        Rate::of_bytes(frame_bytes - SEAL_BYTES, air)
    }

    /// Forgets a boot that another radio has shown to be over.
    fn end_session(&mut self, node: NodeId) {
        self.peers[node.index()].session = None;
        self.heard.remove(node);
        self.neighbours.remove(node);
        self.layout = Layout::of(self);
    }
}

impl Deref for AllLinks {
    type Target = Links;
    fn deref(&self) -> &Links {
        self.merged.as_ref().unwrap_or(&self.each[0])
    }
}

impl Index<usize> for AllLinks {
    type Output = Links;
    fn index(&self, radio: usize) -> &Links {
        &self.each[radio]
    }
}

impl IndexMut<usize> for AllLinks {
    fn index_mut(&mut self, radio: usize) -> &mut Links {
        &mut self.each[radio]
    }
}
