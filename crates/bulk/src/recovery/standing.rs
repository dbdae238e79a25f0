//! Spreads the team's epoch, and asks the question that ends a hold (`store/values/hold`).
//!
//! A node tells its [`Standing`] until each neighbour has told one that has as much. So an epoch floods the team, and a
//! team that has had no fault exchanges one item with each new boot. The ended holds go along, a page at a time, while their digests differ.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, PerNode, Time};
use rille_wire::{Draft, Item, Standing, ValueItem};

use super::gossip::Untold;
use crate::Context;

/// How long a neighbour gets to reply. It takes two fast beacons, if nothing is lost.
const REPLY_TIME: Duration = Duration::from_millis(400);

/// The most ended holds in one item, which must fit a small frame.
const PAGE: usize = 10;

#[derive(Default)]
pub struct Standings {
    /// What this node knows of each peer's present boot.
    peers: PerNode<PeerStanding>,
    /// The peers that have asked for this node's standing.
    askers: Untold,
}

#[derive(Clone, Copy, Default)]
struct PeerStanding {
    /// The last that it told, with the digest of its ended holds.
    standing: Option<(Standing, u32)>,
    /// How many ended holds it has been sent since its digest was last this node's.
    paged: usize,
    /// The question of its hold, until that is answered.
    question: Option<Option<BootId>>,
    /// When it may be asked again.
    ask_at: Time,
}

impl Standings {
    pub fn forget(&mut self, node: NodeId) {
        self.peers[node] = PeerStanding::default();
        self.askers.remove(NodeSet::of(node));
    }

    pub fn take_standing(&mut self, cx: &mut Context, from: NodeId, told: (Standing, u32), asks: bool) {
        self.peers[from].standing = Some(told);
        if told.1 == cx.store.versions.ended.digest() {
            self.peers[from].paged = 0;
        }
        if asks {
            self.askers.add(NodeSet::of(from));
        }
        cx.store.versions.learn(told.0);
    }

    pub fn take_question(&mut self, from: NodeId, boot: Option<BootId>) {
        self.peers[from].question = Some(boot);
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let (standing, question) = (cx.store.versions.standing(), cx.store.hold_question());
        let any = |test: &dyn Fn(&PeerStanding) -> bool| listeners.iter().any(|node| test(&self.peers[node]));
        let (holds, digest) = (cx.store.versions.ended.all(), cx.store.versions.ended.digest());
        let differs = |peer: &PeerStanding| peer.standing.is_some_and(|(_, theirs)| theirs != digest);
        let lags = |peer: &PeerStanding| {
            differs(peer) || peer.standing.is_none_or(|(theirs, _)| theirs.join(standing) != theirs)
        };
        let asks = any(&|peer| peer.ask_at <= cx.now && lags(peer));
        let question = question.filter(|_| any(&|peer| peer.ask_at <= cx.now));
        let is_wanted = asks
            || question.is_some()
            || self.askers.is_due(listeners)
            || any(&|peer| peer.question.is_some());
        if !is_wanted {
            return;
        }
        let differing = listeners.iter().map(|node| &self.peers[node]).filter(|peer| differs(peer));
        let paged = differing.map(|peer| peer.paged).min();
        let page =
            |paged| holds.iter().rev().cycle().skip(paged % holds.len().max(1)).take(PAGE.min(holds.len()));
        let ended = paged.into_iter().flat_map(page).copied().collect();
        if !draft.push(&Item::Value(ValueItem::Standing { standing, digest, ended, asks })) {
            return;
        }
        self.askers.remove(listeners);
        let has_asked = question.map_or(asks, |boot| draft.push(&Item::Value(ValueItem::Question(boot))));
        for node in listeners.iter() {
            let peer = &mut self.peers[node];
            if differs(peer) && paged == Some(peer.paged) {
                peer.paged += PAGE;
            }
            if has_asked {
                peer.ask_at = cx.now + REPLY_TIME;
            }
            peer.question.take_if(|boot| {
                draft.push(&Item::Value(ValueItem::Answer {
                    node,
                    answer: cx.store.answer_hold(cx.now, node, *boot),
                }))
            });
        }
    }
}
