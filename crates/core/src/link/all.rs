//! The links of all of a node's radios, and the one view of them that runs and calls go by.
//!
//! Each radio has sessions of its own, so its frames are proved fresh and kept in order whatever the others do. A
//! teammate's *way* for a type is the fastest radio that carries the type and has a link to it. The view shows each
//! teammate as its best radio does.
//!
//! Invariants:
//! - All sessions with one teammate are with the same boot, since names and acknowledgements are kept for that.
//! - A teammate has one way for a type at most.

use std::cmp::Reverse;
use std::ops::{Deref, Index, IndexMut};
use std::sync::Arc;

use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};

use super::{Arrival, GOOD_DELIVERY, Layout, Links};
use crate::intervals::Intervals;
use crate::rate::Rate;
use crate::schema::Schema;
use crate::wire::{Echo, Envelope, Preamble, SEAL_BYTES};

/// A link goes before a slower one once it has been up for this many of its round trips. One that fails sooner brings no repairs.
const LASTING_ROUND_TRIPS: u32 = 4;

/// It dereferences to the view, and is indexed by a radio's place among the team's.
pub struct AllLinks {
    each: Vec<Links>,
    /// A team's only radio is its own view.
    merged: Option<Links>,
    /// The first radio that this node has.
    pub main: usize,
}

impl AllLinks {
    pub fn new(schema: &Arc<Schema>, me: NodeId, boot: BootId, born: Time) -> Self {
        let new = |radio| Links::new(schema.clone(), radio, me, boot, born);
        let each: Vec<_> = schema.team.radios().map(new).collect();
        let main = each.iter().position(|links| !links.members.is_empty()).unwrap_or(0);
        let merged = schema.team.radios().nth(main).filter(|_| each.len() > 1).map(new);
        let mut all = Self { each, merged, main };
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
            let ways: usize = self.own().map(|links| (links.takers(kind) & links.members).len()).sum();
            assert_eq!(
                ways,
                (merged.takers(kind) & (self.schema.team.everyone() - NodeSet::of(self.me))).len()
            );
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
        let from = envelope.sender;
        let sessions = self.each.iter().flat_map(|links| &links.peer(from).session);
        let last = sessions.map(|session| (session.echoed, session.boot)).max();
        let is_known = last.is_some_and(|(_, boot)| boot == envelope.boot);
        // Only a boot that outlived the last one to be heard from can echo a later stamp.
        let echo = echo.filter(|echo| is_known || last.is_none_or(|(echoed, _)| echo.stamp > echoed));
        let airtime = self.each[radio].intervals.top_rate.packet_time(bytes);
        let mut arrival = self.each[radio].receive(now, arrived, envelope, preamble, echo, airtime);
        if let Arrival::Fresh { first, .. } = &mut arrival {
            *first = !is_known;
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

    /// Brings the ways and the view up to date, after a change to a radio's link with `node`.
    pub fn merge(&mut self, node: NodeId) {
        let neighbours = self.each.iter().fold(NodeSet::EMPTY, |nodes, links| nodes | links.neighbours);
        self.each.iter_mut().for_each(|links| links.all_neighbours = neighbours);
        let Some(merged) = &mut self.merged else { return };
        let set = |nodes: &mut NodeSet, has| if has { nodes.insert(node) } else { nodes.remove(node) };
        let best = way(&self.each, node, merged.schema.claims);
        for kind in merged.schema.ids() {
            let is_usable =
                |radio: &usize| self.each[*radio].neighbours.contains(node) || !neighbours.contains(node);
            let way = way(&self.each, node, kind).filter(is_usable);
            for links in &mut self.each {
                links.ways[kind.index()].iter_mut().for_each(|nodes| set(nodes, way == Some(links.radio)));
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

/// The radio by which a type goes to `node`. Without a link, that is the one on which it was last heard.
fn way(each: &[Links], node: NodeId, kind: TypeId) -> Option<usize> {
    // A radio that measures its rate does so only while it has bulk, so it must get that first.
    let merit = |links: &&Links| {
        let rate = links.neighbours.contains(node).then(|| {
            (links.has_lasted(node), links.bulk_rate(kind).times(links.both_ways(node)), Reverse(links.radio))
        });
        (
            rate,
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
        session.heard_at >= session.since + session.round_trip() * LASTING_ROUND_TRIPS
    }

    /// The most at which a type's bytes can reach each of its recipients among the neighbours.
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
