//! Chooses the key for each frame while the team's key is being changed.
//!
//! A node with two keys opens frames with either, and says in each of its own that it has both. It uses the old one only for
//! a listener that lacks the new one, or to be found. If its listeners have no key in common, the frame leaves twice.
//!
//! Invariants:
//! - Every listener that is heard can open a frame, if it shares a key with this node.
//! - A recorded frame can add a key to those in use, and never take one away.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, TeamKeys, Time};
use rille_wire::{Draft, Envelope, Item, Sealer};

use super::{Node, Sender};

/// How long a node without a session is taken to be listening: as long as it is greeted.
const LISTENS_FOR: Duration = Duration::from_secs(6);
/// The age up to which a bulletin shows which key its node has. One can take minutes along a slow line.
const LATELY: Duration = Duration::from_secs(600);

/// The keys of one radio: the team's, and then perhaps the old one.
pub struct Keyring(Vec<HeldKey>);

struct HeldKey {
    sealer: Sealer,
    /// The nodes that share only this key, and when each last showed that.
    needed_by: BTreeMap<NodeId, Time>,
}

impl Keyring {
    pub fn new(keys: &TeamKeys, radio: &str) -> Self {
        let held = |key| HeldKey { sealer: Sealer::new(key, radio), needed_by: BTreeMap::new() };
        Self([&keys.current].into_iter().chain(&keys.old).map(held).collect())
    }

    fn ids(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|key| key.sealer.key_id)
    }

    /// The item that says that the sender has both keys.
    pub fn both(&self) -> Option<Item<'static>> {
        Some(Item::BothKeys(self.0.get(1)?.sealer.key_id ^ self.0[0].sealer.key_id))
    }

    /// Decrypts a frame into `body`. Also returns the place of its key.
    pub fn open(
        &self,
        frame: &[u8],
        expected: Option<Envelope>,
        body: &mut Vec<u8>,
    ) -> Option<(usize, Envelope)> {
        self.0
            .iter()
            .enumerate()
            .find_map(|(place, key)| Some((place, key.sealer.open(frame, expected, body)?)))
    }

    /// Notes which keys the sender of a frame has.
    pub fn hear(&mut self, now: Time, sender: Sender, key: usize, items: &[Item]) {
        let Some(both) = self.both() else { return };
        let (Sender::Fresh(node) | Sender::Unproved(node)) = sender;
        if sender == Sender::Fresh(node) {
            self.0.iter_mut().for_each(|key| _ = key.needed_by.remove(&node));
        }
        if !items.contains(&both) {
            self.0[key].needed_by.insert(node, now);
        }
    }

    /// The frame for the addressee `to`, or for a broadcast, and its copy under the other key if that is needed too.
    pub fn seal(
        &self,
        now: Time,
        links: &Links,
        to: Option<NodeId>,
        envelope: Envelope,
        draft: Draft,
    ) -> (Vec<u8>, Option<Vec<u8>>) {
        let [current, old] = &self.0[..] else { return (self.0[0].sealer.seal(envelope, draft), None) };
        let audience = to.map_or(NodeSet::ANYBODY, NodeSet::of);
        let listens = |(node, at): (&NodeId, &Time)| {
            audience.contains(*node) && (links.heard.contains(*node) || now < *at + LISTENS_FOR)
        };
        // A node that hears nobody tries each key in about half of its frames.
        let tries_old =
            (audience & links.heard).is_empty() && envelope.stamp.0.count_ones().is_multiple_of(2);
        match [current, old].map(|key| key.needed_by.iter().any(listens)) {
            [true, true] => {
                (old.sealer.seal(envelope, draft.clone()), Some(current.sealer.seal(envelope, draft)))
            }
            [false, needs_old] if needs_old || tries_old => (old.sealer.seal(envelope, draft), None),
            _ => (current.sealer.seal(envelope, draft), None),
        }
    }
}

impl Node {
    /// Uses other keys from now on. The links that share one of them stay up.
    pub fn set_keys(&mut self, now: Time, keys: &TeamKeys) {
        for (state, radio) in self.radios.iter_mut().zip(self.schema.team.radios()) {
            let mut keyring = Keyring::new(keys, radio.name);
            if let Some(old) = keyring.0.get_mut(1) {
                old.needed_by.extend(self.links[radio.index].heard.iter().map(|node| (node, now)));
            }
            if keyring.ids().ne(state.keyring.ids()) {
                state.keyring = keyring;
                // Neighbours may be using a key that this node no longer has.
                let links = &mut self.links[radio.index];
                links.heard.iter().for_each(|node| links.greet(now, node));
            }
        }
    }

    /// Whether this node has an old key, and each unretired node has said lately that it has the new one. It asks them.
    pub fn is_old_key_needless(&mut self, now: Time) -> bool {
        let [new, old] = self.key_ids()[..] else { return false };
        let said = self.bulletins(now).figures.into_iter();
        let have: NodeSet = said
            .filter(|(_, it)| it.age < LATELY && it.said.keys.first() == Some(&new))
            .map(|(node, _)| node)
            .collect();
        new != old && (self.schema.team.everyone() - self.store.retired - have).is_empty()
    }

    /// Public names of this node's keys: the team's, and then perhaps the old one.
    pub(super) fn key_ids(&self) -> Vec<[u8; 2]> {
        self.radios[0].keyring.ids().map(|id| (id as u16).to_be_bytes()).collect()
    }

    pub(super) fn key_problem(&self) -> Option<String> {
        let old_keys: Vec<_> =
            self.radios.iter().map(|radio| radio.keyring.0.get(1)).collect::<Option<_>>()?;
        let behind: NodeSet = old_keys.iter().flat_map(|key| key.needed_by.keys().copied()).collect();
        Some(match behind & self.store.teammates() {
            NodeSet::EMPTY => {
                "This node still accepts the old key, until it has word that every node has the new one. `rille status --team` shows \
                 which have. `rille key end` locks the others out."
                    .into()
            }
            behind => format!(
                "The new key is missing on {}, so this node speaks the old one there. Bring it with `rille key change --to`.",
                self.schema.names(behind)
            ),
        })
    }
}
