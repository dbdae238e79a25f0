//! Passes on the bids of nodes to those who cannot hear them.
//!
//! The whole team shares one channel. A node that compared its bulk only with its neighbours' would take a full share
//! of the air to serve one listener, while a node two hops away could serve five.

use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, NodeSet, Time};

use crate::wire::Rumour;

/// A withdrawal is passed on this often.
const WITHDRAWALS: u8 = 2;

#[derive(Clone, Copy, Default)]
struct Entry {
    worth: u8,
    /// When the bid was made, and when this node last passed it on.
    made: Time,
    told: Time,
    /// How often its withdrawal is still to be passed on.
    withdrawals: u8,
}

pub struct Rumours {
    /// The unit in which a rumour's age is counted.
    step: Duration,
    entries: [Entry; MAX_NODES],
}

impl Rumours {
    pub fn new(step: Duration) -> Self {
        Self { step, entries: [Entry::default(); MAX_NODES] }
    }

    /// Notes a bid. One that is heard from its maker has no age, and a worth of zero withdraws it.
    pub fn hear(&mut self, now: Time, Rumour { node, worth, age }: Rumour) {
        let (entry, made) = (&mut self.entries[node.index()], now - self.step * age.into());
        if made >= entry.made {
            (entry.worth, entry.made) = (worth, made);
        }
    }

    /// The bids of `nodes` that are still believed.
    pub fn bids(&self, now: Time, nodes: NodeSet) -> impl Iterator<Item = u8> {
        self.fresh(now, nodes).map(|(_, entry)| entry.worth).filter(|worth| *worth > 0)
    }

    fn fresh(&self, now: Time, nodes: NodeSet) -> impl Iterator<Item = (NodeId, &Entry)> {
        let entries = nodes.iter().map(|node| (node, &self.entries[node.index()]));
        entries.filter(move |(_, entry)| now - entry.made < self.step * Rumour::OLDEST.into())
    }

    /// The bid or withdrawal of one of `nodes` to pass on. They take turns.
    ///
    /// Without withdrawals, the node at the start of a chain would leave air for relays that are waiting for it.
    pub fn tell(&mut self, now: Time, nodes: NodeSet) -> Option<Rumour> {
        let news = self.fresh(now, nodes).filter(|(_, entry)| entry.worth > 0 || entry.withdrawals > 0);
        let (node, &Entry { worth, .. }) = news.min_by_key(|(_, entry)| entry.told)?;
        let entry = &mut self.entries[node.index()];
        entry.told = now;
        entry.withdrawals = if worth > 0 { WITHDRAWALS } else { entry.withdrawals - 1 };
        // Rounding up makes a rumour older at each hop, so that it cannot go round for ever.
        let age = (now - entry.made).as_micros() / self.step.as_micros() + 1;
        Some(Rumour { node, worth, age: age as u8 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tempo::ms;

    const FAR: NodeId = NodeId(3);

    #[test]
    fn a_withdrawal_follows_the_bid_and_is_then_forgotten() {
        let (mut rumours, now) = (Rumours::new(ms(100)), Time::ZERO + ms(5000));
        let mut tell_after = |worth| {
            rumours.hear(now, Rumour { node: FAR, worth, age: 0 });
            rumours.tell(now, NodeSet::of(FAR)).map(|rumour| rumour.worth)
        };
        assert_eq!([0, 150, 0, 0, 0].map(&mut tell_after), [None, Some(150), Some(0), Some(0), None]);
    }

    #[test]
    fn a_rumour_that_two_nodes_keep_telling_each_other_dies() {
        let (mut nodes, mut now) = ([Rumours::new(ms(100)), Rumours::new(ms(100))], Time::ZERO + ms(5000));
        nodes[0].hear(now, Rumour { node: FAR, worth: 150, age: 0 });
        let mut tellings = 0;
        while let Some(rumour) = nodes[tellings % 2].tell(now, NodeSet::of(FAR)) {
            assert!(rumour.worth == 150 && (1..=Rumour::OLDEST).contains(&rumour.age) && tellings < 100);
            (now, tellings) = (now + ms(10), tellings + 1);
            nodes[tellings % 2].hear(now, rumour);
        }
        assert!(tellings > 1);
    }

    #[test]
    fn an_older_rumour_does_not_bring_back_a_withdrawn_bid() {
        let (mut rumours, now) = (Rumours::new(ms(100)), Time::ZERO + ms(5000));
        rumours.hear(now, Rumour { node: FAR, worth: 0, age: 0 });
        rumours.hear(now + ms(50), Rumour { node: FAR, worth: 150, age: 1 });
        assert_eq!(rumours.bids(now + ms(50), NodeSet::of(FAR)).count(), 0);
    }
}
