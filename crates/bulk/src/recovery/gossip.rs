//! Spreads facts through the team: each node keeps one, merges in what it hears, and tells its neighbours of changes.
//!
//! Invariant: whenever a node hears a fact that is new to it, or that differs from its own, every teammate counts as
//! untold. So two neighbours tell each other until they have the same, and then fall silent. Frames may be lost, so the
//! owner of a fact has it retold when a neighbour arrives, and while it waits for something.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeBounds;
use std::time::Duration;

use rille_types::{NodeSet, Time};

/// How long a node carries an open question for others: the longest that teammates are meant to be apart.
pub const LIFETIME: Duration = Duration::from_secs(6 * 3600);

/// Who has yet to be told something.
#[derive(Clone, Copy, Default)]
pub struct Untold {
    nodes: NodeSet,
    /// How many more times everybody is to be told, once all neighbours have been.
    repeats: u8,
}

impl Untold {
    pub fn add(&mut self, nodes: NodeSet) {
        self.nodes |= nodes;
    }

    pub fn remove(&mut self, nodes: NodeSet) {
        self.nodes -= nodes;
    }

    /// Whether a frame for `listeners` should have it.
    pub fn is_due(&self, listeners: NodeSet) -> bool {
        !(self.nodes & listeners).is_empty()
    }

    /// Calls `push` if it is due, which returns whether the frame has taken it. Returns the same.
    pub fn tell(&mut self, listeners: NodeSet, neighbours: NodeSet, push: impl FnOnce() -> bool) -> bool {
        let is_told = self.is_due(listeners) && push();
        if is_told {
            self.remove(listeners);
            if self.repeats > 0 && !self.is_due(neighbours) {
                *self = Self { nodes: NodeSet::ANYBODY, repeats: self.repeats - 1 };
            }
        }
        is_told
    }
}

/// A fact of which nodes may know different parts.
pub trait Merge {
    /// How often a change is told again unasked, in case a frame is lost.
    const REPEATS: u8;

    /// Adds what a teammate has said. Returns whether that is worth telling, because either lacked something.
    fn merge(&mut self, heard: Self) -> bool;
}

/// A fact, and how far it has been told.
pub struct Rumour<V> {
    pub fact: V,
    pub untold: Untold,
    /// When this node first heard of it, and when it last told it.
    pub heard_at: Time,
    pub told_at: Time,
}

impl<V: Merge> Rumour<V> {
    /// Has it told to everybody.
    pub fn retell(&mut self) {
        self.untold = Untold { nodes: NodeSet::ANYBODY, repeats: V::REPEATS };
    }

    /// Whether tellings to `neighbours` are still to come.
    pub fn is_news(&self, neighbours: NodeSet) -> bool {
        self.untold.repeats > 0 || self.untold.is_due(neighbours)
    }

    /// Whether it has been carried for its [`LIFETIME`].
    pub fn is_old(&self, now: Time) -> bool {
        self.heard_at + LIFETIME <= now
    }
}

/// The facts of one kind that a node carries.
pub struct Gossip<K, V>(BTreeMap<K, Rumour<V>>);

impl<K, V> Default for Gossip<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

/// Facts from the disk, which are not news.
impl<K: Ord, V> FromIterator<(K, V)> for Gossip<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(facts: I) -> Self {
        let rumour =
            |fact| Rumour { fact, untold: Untold::default(), heard_at: Time::ZERO, told_at: Time::ZERO };
        Self(facts.into_iter().map(|(key, fact)| (key, rumour(fact))).collect())
    }
}

impl<K: Ord, V: Merge> Gossip<K, V> {
    /// Takes what a teammate has said, or what this node has to say.
    pub fn hear(&mut self, now: Time, key: K, fact: V) -> &mut Rumour<V> {
        let (rumour, is_news) = match self.0.entry(key) {
            Entry::Vacant(entry) => {
                (entry.insert(Rumour { fact, untold: Untold::default(), heard_at: now, told_at: now }), true)
            }
            Entry::Occupied(entry) => {
                let rumour = entry.into_mut();
                let is_news = rumour.fact.merge(fact);
                (rumour, is_news)
            }
        };
        if is_news {
            rumour.retell();
        }
        rumour
    }

    /// Offers each fact that is due to `push`, which returns whether the frame has taken it.
    pub fn tell(
        &mut self,
        now: Time,
        listeners: NodeSet,
        neighbours: NodeSet,
        mut push: impl FnMut(&K, &V) -> bool,
    ) {
        for (key, rumour) in &mut self.0 {
            if rumour.untold.tell(listeners, neighbours, || push(key, &rumour.fact)) {
                rumour.told_at = now;
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &Rumour<V>)> {
        self.0.iter()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, key: &K) -> Option<&Rumour<V>> {
        self.0.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut Rumour<V>> {
        self.0.get_mut(key)
    }

    /// In the order of their keys.
    pub fn range(&mut self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &mut Rumour<V>)> {
        self.0.range_mut(keys)
    }

    pub fn remove(&mut self, key: &K) {
        self.0.remove(key);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &Rumour<V>) -> bool) {
        self.0.retain(|key, rumour| keep(key, rumour));
    }
}

#[cfg(test)]
mod tests {
    use rille_types::NodeId;

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Seen(NodeSet);

    impl Merge for Seen {
        const REPEATS: u8 = 1;

        fn merge(&mut self, heard: Self) -> bool {
            let differs = *self != heard;
            self.0 |= heard.0;
            differs
        }
    }

    #[test]
    fn a_chain_agrees_although_first_tellings_are_lost_and_then_falls_silent() {
        let team = NodeSet::all(5);
        let mut nodes: Vec<_> = team.iter().map(|_| Gossip::default()).collect();
        team.iter().for_each(|node| _ = nodes[node.index()].hear(Time::ZERO, (), Seen(NodeSet::of(node))));
        let mut round = |is_lost: bool| {
            let mut frames = 0;
            for from in team.iter() {
                let near: NodeSet = team.iter().filter(|node| node.0.abs_diff(from.0) == 1).collect();
                let mut said = None;
                nodes[from.index()].tell(Time::ZERO, near, near, |(), fact| said.replace(*fact).is_none());
                frames += usize::from(said.is_some());
                for (to, fact) in near.iter().filter_map(|to| Some((to, said.filter(|_| !is_lost)?))) {
                    nodes[to.index()].hear(Time::ZERO, (), fact);
                }
            }
            frames
        };
        assert_eq!(round(true), 5);
        assert_eq!((0..20).map(|_| round(false)).last(), Some(0));
        assert!(nodes.iter().all(|node| node.get(&()).unwrap().fact == Seen(team)));
    }

    #[test]
    fn a_fact_stays_due_until_a_frame_for_each_neighbour_has_taken_it() {
        let ([first, second], both) = ([0, 1].map(|node| NodeSet::of(NodeId(node))), NodeSet::all(2));
        let mut untold = Untold::default();
        untold.add(both);
        assert!(!untold.tell(first, both, || false) && untold.tell(first, both, || true));
        assert!(!untold.is_due(first) && untold.is_due(second));
    }
}
