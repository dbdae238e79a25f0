//! What a boot sees of where it runs, and what that shows about another boot.
//!
//! Any value can tell two machines apart. But modems, adapters and boards of one make may all have the same, so only a *witness*
//! shows that two boots have had one machine: a value that both have seen, and that neither doubts.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

type Hash = [u8; 4];

/// Hashes of what a node sees of its hardware and its directory, each with the number of its source.
///
/// What is visible varies from boot to boot, as in a container or while a radio is unplugged. So a value that is merely missing is no difference.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(BTreeSet<(u8, Hash)>);

impl Fingerprint {
    /// The directory's path and inode.
    pub const DIRECTORY: u8 = 0;
    /// The serial numbers of fixed disks.
    pub const DISKS: u8 = 1;
    /// The addresses of network cards.
    pub const NETWORK_CARDS: u8 = 2;
    /// The lasting identity of its file system.
    pub const FILE_SYSTEM: u8 = 10;
    /// When its overlay was made.
    pub const OVERLAY: u8 = 11;
    /// Its device, which may have another name after the kernel's next boot.
    pub const DEVICE: u8 = 12;
    /// The kernel's boot. Another one is no difference.
    pub const KERNEL_BOOT: u8 = 13;
    /// The hashes that are no witnesses: other machines may have them too, or the boot has only kept them from earlier ones.
    /// Up to 0.7.0 it had the numbers of whole sources that were kept.
    pub const DOUBTED: u8 = 14;
    /// Present on a virtual machine, whose clone may have all its serial numbers and addresses.
    pub const VIRTUAL: u8 = 15;
    /// Present if a process that has started from the same path may still be running.
    pub const PATH_IN_USE: u8 = 16;
    /// Present in what a node tells the team while it has grants to renew, so that its next disk inherits that duty.
    pub(crate) const RENEWING: u8 = 17;
    /// The serial numbers of the board and its processor.
    const BOARD: [u8; 5] = [3, 4, 5, 8, 9];

    /// The sources that have no name here tell of the board.
    pub(crate) fn is_hardware(source: u8) -> bool {
        (Self::DIRECTORY + 1..Self::FILE_SYSTEM).contains(&source)
    }

    /// Adds a hash.
    pub fn insert(&mut self, source: u8, hash: u32) {
        self.0.insert((source, hash.to_le_bytes()));
    }

    /// The sources in which the two differ.
    pub fn differences(&self, other: &Self) -> BTreeSet<u8> {
        let may_swap_parts = self.witnessed_parts(other) >= 2;
        let differs = |&source: &u8| match source {
            Self::NETWORK_CARDS if may_swap_parts => false,
            Self::NETWORK_CARDS | Self::DISKS if !may_swap_parts => self.has_replaced(other, source),
            _ => source < Self::DOUBTED && self.values(source).is_disjoint(&other.values(source)),
        };
        let mut differences: BTreeSet<_> =
            (&self.sources() & &other.sources()).into_iter().filter(differs).collect();
        if differences.remove(&Self::KERNEL_BOOT) {
            differences.remove(&Self::DEVICE);
        }
        differences
    }

    /// Whether the run of `earlier` may be going on. It has ended if both have had one boot of a kernel, and no process there has the path.
    /// Hardware is no proof, since serial numbers can be counterfeit.
    pub(crate) fn may_go_on(&self, earlier: &Self) -> bool {
        // Versions up to 0.6.0 have not noted the kernel's boot.
        self.shares_path(earlier)
            || earlier.has(Self::KERNEL_BOOT) && !self.has_witness(earlier, Self::KERNEL_BOOT)
    }

    /// Whether it may, and not even the hardware speaks against that.
    pub(crate) fn may_be_elsewhere(&self, earlier: &Self) -> bool {
        self.shares_path(earlier) || self.may_go_on(earlier) && !self.shows_same_hardware(earlier)
    }

    /// Whether this is a robot whose network card has been swapped since `earlier`, or else a clone on counterfeit hardware.
    pub(crate) fn has_new_card(&self, earlier: &Self) -> bool {
        self.may_go_on(earlier) && self.has_replaced(earlier, Self::NETWORK_CARDS)
    }

    fn shares_path(&self, earlier: &Self) -> bool {
        self.has(Self::PATH_IN_USE) || earlier.has(Self::PATH_IN_USE)
    }

    /// Whether the kernel's next boot on this machine could not show that it is no copy.
    pub(crate) fn is_anonymous(&self) -> bool {
        self.has(Self::KERNEL_BOOT) && !self.shows_same_hardware(self)
    }

    /// This, with what `earlier` has and this boot cannot see. That still counts for a later boot that can.
    pub(crate) fn keeping<'a>(&self, earlier: impl Iterator<Item = &'a Self>) -> Self {
        let mut merged = self.clone();
        for earlier in earlier {
            for source in earlier.sources().into_iter().filter(|source| *source < Self::DOUBTED) {
                let (seen, known) = (self.values(source), earlier.values(source));
                if seen.is_empty() || Self::is_hardware(source) && seen.is_subset(&known) {
                    merged.0.extend(
                        known.difference(&seen).flat_map(|&hash| [(source, hash), (Self::DOUBTED, hash)]),
                    );
                }
            }
        }
        merged
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A board's maker may have given all its boards one number that looks real, so only a disk is enough by itself.
    /// Nothing is enough if a card has been replaced: that looks just like a second board whose serial numbers are counterfeit.
    fn shows_same_hardware(&self, other: &Self) -> bool {
        !self.has_replaced(other, Self::NETWORK_CARDS)
            && (self.has_witness(other, Self::DISKS) || self.witnessed_parts(other) >= 2)
    }

    /// Whether each has a value that the other lacks, whatever else they share.
    fn has_replaced(&self, other: &Self, source: u8) -> bool {
        let (mine, theirs) = (self.values(source), other.values(source));
        !mine.is_subset(&theirs) && !theirs.is_subset(&mine)
    }

    /// How many of the board, the disks and the cards have a witness.
    fn witnessed_parts(&self, other: &Self) -> usize {
        let parts = [&Self::BOARD[..], &[Self::DISKS], &[Self::NETWORK_CARDS]];
        parts.iter().filter(|sources| sources.iter().any(|source| self.has_witness(other, *source))).count()
    }

    fn has_witness(&self, other: &Self, source: u8) -> bool {
        let is_trusted = |it: &Self, hash: Hash| {
            [hash, [source, 0, 0, 0]].iter().all(|doubt| !it.0.contains(&(Self::DOUBTED, *doubt)))
                && !(Self::is_hardware(source) && it.has(Self::VIRTUAL))
        };
        let shared = &self.values(source) & &other.values(source);
        shared.into_iter().any(|hash| is_trusted(self, hash) && is_trusted(other, hash))
    }

    pub(crate) fn has(&self, source: u8) -> bool {
        !self.values(source).is_empty()
    }

    fn values(&self, source: u8) -> BTreeSet<Hash> {
        self.0.range((source, [0; 4])..=(source, [u8::MAX; 4])).map(|(_, hash)| *hash).collect()
    }

    fn sources(&self) -> BTreeSet<u8> {
        self.0.iter().map(|(source, _)| *source).collect()
    }
}
