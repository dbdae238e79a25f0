//! Spreads the team's epoch, and asks the question that ends a hold (`store/values/hold`).
//!
//! A node tells its [`Standing`] until each neighbour has told one that has as much. So an epoch floods the team, and a
//! team that has had no fault exchanges one item with each new boot.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, PerNode, Time};
use rille_wire::{Draft, Item, Standing, ValueItem};

use super::gossip::Untold;
use crate::Context;

/// How long a neighbour gets to reply. It takes two fast beacons, if nothing is lost.
const REPLY_TIME: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Standings {
    /// What this node knows of each peer's present boot.
    peers: PerNode<PeerStanding>,
    /// The peers that have asked for this node's standing.
    askers: Untold,
}

#[derive(Clone, Copy, Default)]
struct PeerStanding {
    /// The last that it told.
    standing: Option<Standing>,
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

    pub fn take_standing(&mut self, cx: &mut Context, from: NodeId, standing: Standing, asks: bool) {
        self.peers[from].standing = Some(standing);
        if asks {
            self.askers.add(NodeSet::of(from));
        }
        cx.store.versions.learn(standing);
    }

    pub fn take_question(&mut self, from: NodeId, boot: Option<BootId>) {
        self.peers[from].question = Some(boot);
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let (standing, question) = (cx.store.versions.standing(), cx.store.hold_question());
        let any = |test: &dyn Fn(&PeerStanding) -> bool| listeners.iter().any(|node| test(&self.peers[node]));
        let lags = |peer: &PeerStanding| peer.standing.is_none_or(|theirs| theirs.join(standing) != theirs);
        let asks = any(&|peer| peer.ask_at <= cx.now && lags(peer));
        let question = question.filter(|_| any(&|peer| peer.ask_at <= cx.now));
        let is_wanted = asks
            || question.is_some()
            || self.askers.is_due(listeners)
            || any(&|peer| peer.question.is_some());
        if !is_wanted || !draft.push(&Item::Value(ValueItem::Standing { standing, asks })) {
            return;
        }
        self.askers.remove(listeners);
        let has_asked = question.map_or(asks, |boot| draft.push(&Item::Value(ValueItem::Question(boot))));
        for node in listeners.iter() {
            let peer = &mut self.peers[node];
            if has_asked {
                peer.ask_at = cx.now + REPLY_TIME;
            }
            peer.question.take_if(|boot| {
                draft
                    .push(&Item::Value(ValueItem::Answer { node, answer: cx.store.answer_hold(node, *boot) }))
            });
        }
    }
}
