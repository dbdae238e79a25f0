//! Tells a copy of a node's directory from the original, by where each runs.
//!
//! A node notes its [`Fingerprint`] once it has recovered, and the team passes that on as it does boots. So a copy finds the
//! original's in its own log, or hears of it before it has recovered.
//!
//! Invariant: a boot neither votes nor answers while a fingerprint of its node's latest generation differs from its own.
//! Only an operator's word starts a generation that differs from the last. Nor does a boot answer about tasks if that generation is
//! news to its disk, and nothing shows that it is from the same machine, unless the node holds no task.
//! It confirms no task before a majority has its fingerprint.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use rille_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::own_grants::OwnGrants;
use crate::saved::Key;
use crate::wire::Item;
use crate::{Claims, Fingerprint, Output};

/// Where a node has last run. There are several fingerprints only if boots have noted theirs without knowing of each other.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Generation {
    number: u32,
    fingerprints: BTreeSet<Fingerprint>,
}

/// The latest generation of each node.
#[derive(Clone, Debug, Default, Hash)]
pub struct Generations {
    latest: BTreeMap<NodeId, Generation>,
    unsaid: NodeSet,
    unsaved: NodeSet,
}

impl Generations {
    pub fn restore(&mut self, node: NodeId, generation: Generation) {
        self.latest.insert(node, generation);
    }

    /// Tells whether it was news.
    fn learn(&mut self, node: NodeId, heard: Generation) -> bool {
        let known = self.latest.entry(node).or_default();
        if heard.number > known.number {
            *known = heard;
        } else if heard.number == known.number && !heard.fingerprints.is_subset(&known.fingerprints) {
            known.fingerprints.extend(heard.fingerprints);
        } else {
            return false;
        }
        self.unsaid.insert(node);
        self.unsaved.insert(node);
        true
    }

    /// Passes on the news of the nodes in `told`.
    pub fn say(&mut self, snapshot: bool, told: NodeSet, items: &mut Vec<Item>) {
        let unsaid = take(&mut self.unsaid) & told;
        let due = self.latest.iter().filter(|(node, _)| snapshot || unsaid.contains(**node));
        items.extend(due.map(|(node, generation)| Item::Generation(*node, generation.clone())));
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        let unsaved = take(&mut self.unsaved).iter();
        outputs.extend(unsaved.map(|node| Key::Generation(node).save(&self.latest[&node])));
    }

    fn fingerprints(&self, node: NodeId) -> impl Iterator<Item = &Fingerprint> {
        self.latest.get(&node).into_iter().flat_map(|generation| &generation.fingerprints)
    }
}

impl Claims {
    pub(crate) fn hear_generation(&mut self, node: NodeId, generation: Generation) {
        if self.generations.learn(node, generation) && node == self.config.me {
            self.note_unknown_run(self.last_run_may_be_elsewhere());
            let is_renewing = self.generations.fingerprints(node).any(|it| it.has(Fingerprint::RENEWING));
            self.expect_shared_fences(is_renewing || self.last_run_may_go_on());
        }
    }

    pub(crate) fn last_run_may_go_on(&self) -> bool {
        self.compares_with_last_run(Fingerprint::may_go_on)
    }

    pub(crate) fn last_run_may_be_elsewhere(&self) -> bool {
        self.compares_with_last_run(Fingerprint::may_be_elsewhere)
    }

    fn compares_with_last_run(&self, compare: fn(&Fingerprint, &Fingerprint) -> bool) -> bool {
        self.generations.fingerprints(self.config.me).any(|known| compare(&self.config.fingerprint, known))
    }

    /// The sources in which this boot differs from where its node has last run. While it has tasks, any replaced card counts.
    pub(crate) fn differences(&self) -> BTreeSet<u8> {
        let known = self.generations.fingerprints(self.config.me);
        let others = known.filter(|known| **known != self.config.fingerprint);
        let has_new_card = self.compares_with_last_run(Fingerprint::has_new_card) && self.may_hold_tasks();
        let sources = others.flat_map(|known| known.differences(&self.config.fingerprint));
        sources.chain(has_new_card.then_some(Fingerprint::NETWORK_CARDS)).collect()
    }

    /// Notes what has changed without a difference, as when the directory has been renamed.
    pub(crate) fn follow_fingerprint(&mut self) {
        if !self.recovered || self.may_be_copy() {
            return;
        }
        let merged = self.merged_fingerprint();
        let has_changed = !merged.is_empty() && !self.generations.fingerprints(self.config.me).eq([&merged]);
        if self.own_grants.as_mut().is_some_and(OwnGrants::begin_takeover) || has_changed {
            self.start_generation(merged);
        }
    }

    fn merged_fingerprint(&self) -> Fingerprint {
        let mut merged = self.config.fingerprint.keeping(self.generations.fingerprints(self.config.me));
        if !merged.is_empty() && !self.shared_fences.is_empty() {
            merged.insert(Fingerprint::RENEWING, 0);
        }
        merged
    }

    pub(crate) fn start_generation(&mut self, fingerprint: Fingerprint) {
        let me = self.config.me;
        let number = self.generations.latest.get(&me).map_or(0, |last| last.number).saturating_add(1);
        self.generations.learn(me, Generation { number, fingerprints: [fingerprint].into() });
        self.fingerprint_barrier = self.barriers.request();
    }
}
