//! Spreads the team's epoch, and asks the question that ends a hold (`store/values/hold`).
//!
//! A node tells its [`Standing`] until each neighbour has told one that has as much. So an epoch floods the team, and a
//! team that has had no fault exchanges one item with each new boot. A neighbour that may not know of a fault is told in every
//! frame, since it must before it ranks a value of that epoch.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, PerNode, Time};

use super::gossip::Untold;
use crate::bulk::Context;
use crate::wire::{Draft, FaultNews, Item, Standing, ValueItem};

/// How long a neighbour gets to reply. It takes two fast beacons, if nothing is lost.
const REPLY_TIME: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Standings {
    /// What this node knows of each peer's present boot.
    peers: PerNode<PeerStanding>,
    /// The peers that have asked for this node's standing.
    askers: Untold,
}

#[derive(Clone, Default)]
struct PeerStanding {
    /// The last that it told.
    standing: Option<Standing>,
    news: FaultNews,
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

    pub fn take_standing(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (standing, news): (Standing, &FaultNews),
        asks: bool,
    ) {
        let peer = &mut self.peers[from];
        (peer.standing, peer.news) = (Some(standing), news.clone());
        if asks {
            self.askers.add(NodeSet::of(from));
        }
        cx.store.versions.learn(standing);
        cx.store.versions.learn_news(cx.now, news);
        cx.store.retry_after_news();
    }

    pub fn take_question(&mut self, from: NodeId, boot: Option<BootId>) {
        self.peers[from].question = Some(boot);
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let (standing, question) = (cx.store.versions.standing(), cx.store.hold_question());
        let any = |test: &dyn Fn(&PeerStanding) -> bool| listeners.iter().any(|node| test(&self.peers[node]));
        let misses_fault = |peer: &PeerStanding| cx.store.versions.has_news_for(&peer.news);
        let lags = |peer: &PeerStanding| {
            peer.standing.is_none_or(|theirs| theirs.join(standing) != theirs) || misses_fault(peer)
        };
        let asks = any(&|peer| peer.ask_at <= cx.now && lags(peer));
        let question = question.filter(|_| any(&|peer| peer.ask_at <= cx.now));
        let is_wanted = asks
            || question.is_some()
            || self.askers.is_due(listeners)
            || any(&|peer| peer.question.is_some() || misses_fault(peer));
        let item = || {
            let tells_clock =
                standing.epoch > 0 || cx.store.lacks_past() || any(&|peer| peer.news.clock.is_some());
            Item::Value(ValueItem::Standing {
                standing,
                news: cx.store.versions.news(cx.now, tells_clock).into(),
                asks,
            })
        };
        if !is_wanted || !draft.push(&item()) {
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
