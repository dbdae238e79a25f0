//! Notices when P6 is broken between neighbours, or records expire on their way, so that status can say so.
//!
//! An origin sees a late record in a neighbour's acknowledgements. Only the listener sees one that has expired on
//! arrival, so it tells the origin.

use std::collections::BTreeMap;

use rille_link::Links;
use rille_types::{DEADLINE, NodeId, NodeSet, Time, TypeId};
use rille_wire::{Draft, Feedback, Item};

use super::feed::{Feed, Held};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    /// A record of this node's was late, or had expired, when it reached the teammate.
    Late,
    ExpiredThere,
    /// One of the teammate's had expired when it came here.
    ExpiredHere,
}

#[derive(Default)]
pub struct Lateness {
    /// When each sign was last seen.
    signs: BTreeMap<(Sign, TypeId, NodeId), Time>,
    /// The origins that have yet to be told that a record of theirs had expired.
    untold: Vec<(TypeId, NodeId)>,
}

impl Lateness {
    /// Looks at what a neighbour has just acknowledged of one of this node's feeds.
    pub fn check(&mut self, feed: &Feed, node: NodeId, links: &Links) {
        let (covers, session) = (feed.covers[links.link_to(node)], links.session(node));
        // The neighbour was there from the start, and an earlier look could not yet tell.
        let is_open = |(_, part): &(usize, &Held)| part.since > session.since.max(covers - DEADLINE * 4);
        let is_late = |(index, part): (usize, &Held)| match feed.is_latest {
            true => {
                let mut heirs =
                    feed.parts.range(index..).filter(|heir| heir.line == part.line && heir.index == 0);
                part.since + DEADLINE < covers
                    && heirs
                        .all(|heir| (heir.seq..heir.seq + heir.count).any(|seq| feed.is_needed(seq, node)))
            }
            false => !part.superseded && part.expires.min(part.since + DEADLINE) < covers,
        };
        if feed.lacking(node).rev().take_while(is_open).any(is_late) {
            self.note(session.heard_at, Sign::Late, feed.kind, node);
        }
    }

    pub fn note(&mut self, now: Time, sign: Sign, kind: TypeId, node: NodeId) {
        self.signs.insert((sign, kind, node), now);
        if sign == Sign::ExpiredHere && !self.untold.contains(&(kind, node)) {
            self.untold.push((kind, node));
        }
    }

    pub fn fill(&mut self, audience: NodeSet, draft: &mut Draft) {
        self.untold.retain(|&(kind, origin)| {
            !(audience.contains(origin) && draft.push(&Item::Feedback(Feedback::Expired { kind, origin })))
        });
    }

    /// The teammates with which each type has shown each sign since `since`.
    pub fn since(&self, since: Time) -> BTreeMap<(Sign, TypeId), NodeSet> {
        let mut nodes = BTreeMap::<_, NodeSet>::new();
        for (&(sign, kind, node), _) in self.signs.iter().filter(|(_, at)| **at > since) {
            nodes.entry((sign, kind)).or_default().insert(node);
        }
        nodes
    }
}
