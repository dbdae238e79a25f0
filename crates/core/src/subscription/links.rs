//! Lets a token say where each of its boots lies on its chain, in case no disk knows that any more.
//!
//! The records of bulk `all` types have no versions, so a mark's version is free for a *link*: hashes of its boot's parent, and of its
//! chain's first boot. A boot's first event brings it. For older clients, marks get theirs when a subscription begins, and the stamp
//! names the parent of the node's own boot, which may write later. A mark without a link may imply any chain on which its token has no mark.
//!
//! Invariant: a link states only facts about boots, which never change.

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{BootId, TypeId};
use rille_wire::{Ancestry, RunName};
use xxhash_rust::xxh3::xxh3_64;

use super::meaning::{STAMP, offsets};
use crate::{Mark, RecordId, Token};

const HASH_BITS: u32 = 30;
/// Set in each link.
const PRESENT: u64 = 1 << 61;
/// Set in a mark's link that names its chain. In a stamp this bit is the stamp's own.
const HAS_ROOT: u64 = 1;

#[derive(Clone, Copy)]
pub(super) struct BootLink {
    /// A chain's first boot is its own.
    parent: u64,
    root: Option<u64>,
}

fn hash(boot: BootId) -> u64 {
    xxh3_64(&boot.0) >> (u64::BITS - HASH_BITS)
}

fn pack([low, high]: [u64; 2]) -> u64 {
    PRESENT | (low | high << HASH_BITS) << 1
}

fn unpack(version: u64) -> Option<[u64; 2]> {
    (version & PRESENT != 0)
        .then(|| [0, 1].map(|field| (version >> (1 + field * HASH_BITS)) % (1 << HASH_BITS)))
}

fn parent_of(boot: BootId, ancestry: Ancestry) -> Option<u64> {
    Some(hash(if ancestry.is_first() { boot } else { ancestry.parent()?.0 }))
}

pub(super) fn first_run(store: &Store, no: RunNo) -> RunNo {
    store.ancestors(no).last().map_or(no, |(first, _)| first)
}

fn root_of(store: &Store, no: RunNo) -> Option<u64> {
    let first = &store[first_run(store, no)];
    first.ancestry.is_first().then(|| hash(first.name.boot))
}

impl BootLink {
    fn encode(self) -> u64 {
        pack([self.root.unwrap_or(0), self.parent]) | self.root.map_or(0, |_| HAS_ROOT)
    }

    fn of_known(store: &Store, name: RunName) -> Option<Self> {
        let parent = parent_of(name.boot, store.ancestries(name).next()?)?;
        Some(Self { parent, root: root_of(store, store.first_span(name)?.0) })
    }

    fn of_mark(token: &Token, place: RecordId) -> Option<Self> {
        let [own, stamp] = [place.boot, STAMP]
            .map(|boot| token.0.get(&(place.kind, place.origin, boot)).map_or(0, |mark| mark.version));
        match (unpack(own), unpack(stamp)) {
            (Some([root, parent]), _) => Some(Self { parent, root: (own & HAS_ROOT != 0).then_some(root) }),
            (None, Some([boot, parent])) if boot == hash(place.boot) => Some(Self { parent, root: None }),
            _ => None,
        }
    }

    /// That of a token's place, if it has one.
    pub(super) fn of(store: &Store, token: &Token, place: RecordId) -> Option<Self> {
        Self::of_mark(token, place).filter(|_| store.is_of_records(place.kind))
    }

    pub(super) fn follows(self, boot: BootId) -> bool {
        self.parent == hash(boot)
    }

    /// Whether its mark is known to imply nothing that the token's other marks do not say.
    pub(super) fn stands_alone(self, token: &Token, place: RecordId) -> bool {
        self.follows(place.boot) || token.others(place.boot_key()).any(|(boot, _)| self.follows(boot))
    }

    /// Whether its mark, whose boot this disk does not know, has taken the place of one of an `earlier` boot in its token.
    pub(super) fn has_replaced(
        self,
        store: &Store,
        token: &Token,
        place: RecordId,
        earlier: RecordId,
    ) -> bool {
        let is_on_chain = |(no, _)| self.root.is_some() && self.may_share_chain(store, no);
        store.find(&place.into()).is_none()
            && !token.0.contains_key(&earlier.boot_key())
            && !self.stands_alone(token, place)
            && (self.follows(earlier.boot) || store.locate(earlier).is_some_and(is_on_chain))
    }

    /// Whether a run may be on its chain. One that starts with a gap is on none.
    pub(super) fn may_share_chain(self, store: &Store, no: RunNo) -> bool {
        root_of(store, no).is_some_and(|root| self.root.is_none_or(|own| own == root))
    }
}

/// Whether a token's place has no link, and has not waived that by any other version than 0.
pub(super) fn is_missing(store: &Store, token: &Token, place: RecordId) -> bool {
    store.is_of_records(place.kind)
        && token.0[&place.boot_key()].version == 0
        && BootLink::of(store, token, place).is_none()
}

/// What the first event of a boot says of it, or 0.
pub(super) fn of_event(store: &Store, name: RunName) -> u64 {
    store
        .is_of_records(name.kind)
        .then(|| BootLink::of_known(store, name))
        .flatten()
        .map_or(0, BootLink::encode)
}

/// What the stamp of a type says of this boot.
pub(super) fn of_this_boot(store: &Store, kind: TypeId) -> u64 {
    parent_of(store.boot, store.own_ancestry(kind))
        .filter(|_| store.is_of_records(kind))
        .map_or(0, |parent| pack([hash(store.boot), parent]))
}

fn places(store: &Store, token: &Token, kind: TypeId) -> Vec<RecordId> {
    let places = offsets(&store.schema, token).map(|(place, _)| place);
    places.filter(|place| place.kind == kind && store.is_of_records(kind)).collect()
}

/// Gives the marks of a type the links that this disk or the old stamp has for them.
pub(super) fn add(store: &Store, token: &mut Token, kind: TypeId) {
    for place in places(store, token, kind) {
        if let Some(link) =
            BootLink::of_known(store, place.into()).or_else(|| BootLink::of_mark(token, place))
        {
            token.0.insert(place.boot_key(), Mark { seq: place.seq, version: link.encode() });
        }
    }
}
