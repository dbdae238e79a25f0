//! The boots that may have confirmed a grant which an earlier boot had made.
//!
//! Invariant: a boot confirms such a grant only once it has recovered, and a majority knows it for a *confirmer*.
//!
//! A disk that has missed a confirmer of its node may be an older backup, so it drops its [endings](crate::endings). One that has had a
//! fault and has recovered has heard of the boot of every earlier confirmer. So a boot from before that, which comes to light late, costs it nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use rille_types::{BootId, NodeId, NodeSet};

use crate::boots::Boots;
use crate::saved::Key;
use crate::wire::Item;
use crate::{Claims, Output};

#[derive(Clone, Debug, Default, Hash)]
pub struct Confirmers {
    known: BTreeMap<NodeId, Boots>,
    unsaid: BTreeSet<(NodeId, BootId)>,
    /// The boots of this node that its disk has missed, and has heard of while it had endings of earlier boots.
    missed: BTreeSet<BootId>,
    is_missed_unsaved: bool,
}

impl Confirmers {
    pub fn restore_page(&mut self, node: NodeId, page: u32, boots: Vec<BootId>) {
        self.known.entry(node).or_default().restore_page(page, boots);
    }

    pub fn restore_missed(&mut self, boots: BTreeSet<BootId>) {
        self.missed = boots;
    }

    pub fn learn(&mut self, node: NodeId, boot: BootId) {
        if self.known.entry(node).or_default().insert(boot) {
            self.unsaid.insert((node, boot));
        }
    }

    fn has(&self, node: NodeId, boot: BootId) -> bool {
        self.known.get(&node).is_some_and(|boots| boots.contains(boot))
    }

    /// Passes on the news of the nodes in `told`.
    pub fn say(&mut self, snapshot: bool, told: NodeSet, items: &mut Vec<Item>) {
        let unsaid = take(&mut self.unsaid).into_iter().filter(|(node, _)| told.contains(*node));
        match snapshot {
            true => items.extend(self.known.iter().map(|(node, it)| Item::Confirmers(*node, it.to_vec()))),
            false => items.extend(unsaid.map(|(node, boot)| Item::Confirmers(node, vec![boot]))),
        }
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        outputs.extend(take(&mut self.is_missed_unsaved).then(|| match self.missed.is_empty() {
            true => Key::Missed.remove(),
            false => Key::Missed.save(&self.missed),
        }));
        for (node, boots) in &mut self.known {
            boots.save(*node, Key::Confirmers, outputs);
        }
    }
}

impl Claims {
    /// Whether this boot may say that `task` is its node's, if it is. Makes the boot a confirmer if that takes one.
    pub(crate) fn may_hold(&mut self, task: &str) -> bool {
        let (me, boot, value) = (self.config.me, self.config.boot, self.tasks.get(task).chosen_value());
        let is_inherited = value.grant_of(me).is_some() && value.made_by.is_none_or(|it| it.boot != boot);
        #[cfg(test)]
        let is_inherited = is_inherited && self.mistake != Some(crate::tests::Mistake::ConfirmUnannounced);
        if is_inherited && !self.confirmers.has(me, boot) {
            // A boot that was vouched for has recovered with no replies, so a majority must first hear of it.
            if self.recovered && (!self.is_vouched_for || self.barriers.has_passed(1)) {
                self.confirmers.learn(me, boot);
                self.fingerprint_barrier = self.barriers.request();
            } else if self.recovered && !self.barriers.is_raised(1) {
                self.barriers.request();
            }
            return false;
        }
        self.barriers.has_passed(self.fingerprint_barrier)
    }

    /// Notes boots of this node that did not run on this disk.
    pub(crate) fn note_missed(&mut self, boots: Vec<BootId>) {
        self.confirmers.missed.extend(boots);
        self.confirmers.is_missed_unsaved = true;
    }

    /// Drops the endings of earlier boots if a missed boot may have confirmed their grants. Up to 0.8.0 any boot may have.
    pub(crate) fn review_missed(&mut self) {
        let Confirmers { missed, .. } = &self.confirmers;
        if missed.is_empty() {
            return;
        }
        let may_have_confirmed =
            !self.apart.is_empty() || missed.iter().any(|it| self.confirmers.has(self.config.me, *it));
        #[cfg(test)]
        let may_have_confirmed =
            may_have_confirmed || self.mistake == Some(crate::tests::Mistake::AnyBootDropsEndings);
        if may_have_confirmed {
            self.drop_inherited_endings();
        }
        if !self.has_inherited_endings() {
            self.confirmers.missed.clear();
            self.confirmers.is_missed_unsaved = true;
        }
    }
}
