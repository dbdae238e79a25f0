//! Lets a token say where each of its boots lies on its chain, in case no disk knows that any more.
//!
//! The records of bulk `all` types have no versions, so a mark's version is free for a *link*: hashes of its boot and of that one's
//! parent. Marks get theirs when a subscription begins. The stamp then has the one for the node's
//! own boot, which may write later. A mark without a link may imply anything.
//!
//! Invariant: a link states only facts about boots, which never change.

use rille_types::{BootId, TypeId};
use xxhash_rust::xxh3::xxh3_64;

use super::meaning::{STAMP, offsets};
use crate::store::Store;
use crate::wire::{Ancestry, RunName};
use crate::{Mark, RecordId, Token};

const HASH_BITS: u32 = 30;
/// Set in each link. The lowest bit is the stamp's own.
const PRESENT: u64 = 1 << 61;

#[derive(Clone, Copy)]
struct BootLink {
    boot: u64,
    /// A chain's first boot is its own.
    parent: u64,
}

fn hash(boot: BootId) -> u64 {
    xxh3_64(&boot.0) >> (u64::BITS - HASH_BITS)
}

impl BootLink {
    fn decode(version: u64) -> Option<Self> {
        let [boot, parent] = [0, 1].map(|field| (version >> (1 + field * HASH_BITS)) % (1 << HASH_BITS));
        (version & PRESENT != 0).then_some(Self { boot, parent })
    }

    fn encode(self) -> u64 {
        PRESENT | (self.boot | self.parent << HASH_BITS) << 1
    }

    fn new(boot: BootId, ancestry: Ancestry) -> Option<Self> {
        let parent = if ancestry == Ancestry::First { boot } else { ancestry.parent()?.0 };
        Some(Self { boot: hash(boot), parent: hash(parent) })
    }

    fn of_known(store: &Store, name: RunName) -> Option<Self> {
        Self::new(name.boot, store.ancestries(name).next()?)
    }

    fn of_mark(token: &Token, place: RecordId) -> Option<Self> {
        let marks = [place.boot, STAMP].map(|boot| token.0.get(&(place.kind, place.origin, boot)));
        marks
            .into_iter()
            .filter_map(|mark| Self::decode(mark?.version))
            .find(|it| it.boot == hash(place.boot))
    }
}

/// What the stamp of a type says of this boot.
pub(super) fn of_this_boot(store: &Store, kind: TypeId) -> u64 {
    BootLink::new(store.boot, store.own_ancestry(kind))
        .filter(|_| store.is_of_records(kind))
        .map_or(0, BootLink::encode)
}

fn places(store: &Store, token: &Token, kind: TypeId) -> Vec<RecordId> {
    let places = offsets(&store.schema, token).map(|(place, _)| place);
    places.filter(|place| place.kind == kind && store.is_of_records(kind)).collect()
}

/// Gives the marks of a type the links that this disk or the old stamp has for them.
pub(super) fn add(store: &Store, token: &mut Token, kind: TypeId) {
    for place in places(store, token, kind) {
        if let Some(link) =
            BootLink::of_mark(token, place).or_else(|| BootLink::of_known(store, place.into()))
        {
            token.0.insert(place.boot_key(), Mark { seq: place.seq, version: link.encode() });
        }
    }
}

/// Whether a mark is known to imply nothing that the token's other marks do not say.
pub(super) fn stands_alone(store: &Store, token: &Token, place: RecordId) -> bool {
    let has_parent =
        |link: BootLink| token.others(place.boot_key()).any(|(boot, _)| hash(boot) == link.parent);
    store.is_of_records(place.kind)
        && BootLink::of_mark(token, place).is_some_and(|link| link.parent == link.boot || has_parent(link))
}
