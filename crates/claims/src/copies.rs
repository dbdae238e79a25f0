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
use crate::{Claims, Output};

/// Hashes of what a node sees of its hardware and its directory, each with the number of its source.
///
/// What is visible varies from boot to boot, as in a container or while a radio is unplugged. So two fingerprints differ only if
/// both have hashes from a source, and share none of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(BTreeSet<(u8, [u8; 4])>);

impl Fingerprint {
    /// The directory's path and inode.
    pub const DIRECTORY: u8 = 0;
    /// The lasting identity of its file system.
    pub const FILE_SYSTEM: u8 = 10;
    /// When its overlay was made.
    pub const OVERLAY: u8 = 11;
    /// Its device, which may have another name after the kernel's next boot.
    pub const DEVICE: u8 = 12;
    /// The kernel's boot. Another one is no difference.
    pub const KERNEL_BOOT: u8 = 13;
    /// The sources that a boot has not seen itself, and has only kept from earlier ones.
    const UNSEEN: u8 = 14;
    /// Present on a virtual machine, whose clone may have all its serial numbers and addresses.
    pub const VIRTUAL: u8 = 15;
    /// Present if a process that has started from the same path may still be running.
    pub const PATH_IN_USE: u8 = 16;
    /// The names of the board and the product, which machines of one make share.
    const MODEL: [u8; 2] = [6, 7];

    /// The sources that have no name here tell of hardware.
    pub(crate) fn is_hardware(source: u8) -> bool {
        (Self::DIRECTORY + 1..Self::FILE_SYSTEM).contains(&source)
    }

    /// Adds a hash.
    pub fn insert(&mut self, source: u8, hash: u32) {
        self.0.insert((source, hash.to_le_bytes()));
    }

    /// The sources in which the two differ.
    pub fn differences(&self, other: &Self) -> BTreeSet<u8> {
        let shared: BTreeSet<_> = self.0.intersection(&other.0).map(|(source, _)| *source).collect();
        let mut differences = &(&self.sources() & &other.sources()) - &shared;
        if differences.remove(&Self::KERNEL_BOOT) {
            differences.remove(&Self::DEVICE);
        }
        differences
    }

    /// Whether the run of `earlier` may be going on. It has ended if both have seen one serial number or address of a real machine,
    /// or one boot of a kernel, and no process there has the path.
    fn may_be_elsewhere(&self, earlier: &Self) -> bool {
        let is_virtual = self.sources().contains(&Self::VIRTUAL);
        let is_proof = |&(source, _): &(u8, _)| {
            let is_unique = source == Self::KERNEL_BOOT
                || Self::is_hardware(source) && !Self::MODEL.contains(&source) && !is_virtual;
            is_unique && !earlier.0.contains(&Self::unseen(source))
        };
        // Versions up to 0.6.0 have not noted the kernel's boot.
        [self, earlier].iter().any(|it| it.sources().contains(&Self::PATH_IN_USE))
            || earlier.sources().contains(&Self::KERNEL_BOOT)
                && !self.0.intersection(&earlier.0).any(is_proof)
    }

    fn unseen(source: u8) -> (u8, [u8; 4]) {
        (Self::UNSEEN, [source, 0, 0, 0])
    }

    fn sources(&self) -> BTreeSet<u8> {
        self.0.iter().map(|(source, _)| *source).collect()
    }
}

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
            self.note_unknown_run(self.last_run_may_go_on());
        }
    }

    pub(crate) fn last_run_may_go_on(&self) -> bool {
        self.generations
            .fingerprints(self.config.me)
            .any(|known| self.config.fingerprint.may_be_elsewhere(known))
    }

    /// The sources in which this boot differs from where its node has last run.
    pub(crate) fn differences(&self) -> BTreeSet<u8> {
        let known = self.generations.fingerprints(self.config.me);
        known.flat_map(|known| known.differences(&self.config.fingerprint)).collect()
    }

    /// Notes what has changed without a difference, as when the directory has been renamed.
    pub(crate) fn follow_fingerprint(&mut self) {
        if !self.recovered || self.may_be_copy() {
            return;
        }
        // What this boot cannot see still counts for a later one that can.
        let (mut merged, visible) = (self.config.fingerprint.clone(), self.config.fingerprint.sources());
        let known = || self.generations.fingerprints(self.config.me);
        let is_kept = |(source, _): &&(u8, _)| *source < Fingerprint::UNSEEN && !visible.contains(source);
        let kept = known().flat_map(|known| &known.0).filter(is_kept);
        merged.0.extend(kept.flat_map(|&mark| [mark, Fingerprint::unseen(mark.0)]));
        let has_changed = !merged.0.is_empty() && !known().eq([&merged]);
        if self.own_grants.as_mut().is_some_and(OwnGrants::begin_takeover) || has_changed {
            self.start_generation(merged);
        }
    }

    pub(crate) fn start_generation(&mut self, fingerprint: Fingerprint) {
        let me = self.config.me;
        let number = self.generations.latest.get(&me).map_or(0, |last| last.number).saturating_add(1);
        self.generations.learn(me, Generation { number, fingerprints: [fingerprint].into() });
        self.fingerprint_barrier = self.barriers.request();
    }
}
