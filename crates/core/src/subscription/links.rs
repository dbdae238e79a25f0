//! Lets a token say where each of its boots lies on its chain, in case no disk knows that any more.
//!
//! The records of bulk `all` types have no versions, so a mark's version is free for a *link*: hashes of its boot, of that one's
//! parent and of the chain's first boot. Marks get theirs when a subscription begins. The stamp then has the one for the node's
//! own boot, which may write later. A mark without a link may imply anything.
//!
//! Invariant: a link states only facts about boots, which never change.

use rille_types::{BootId, NodeId, TypeId};
use xxhash_rust::xxh3::xxh3_64;

use super::meaning::{STAMP, offsets};
use crate::store::Store;
use crate::wire::{Ancestry, RunName};
use crate::{Mark, RecordId, Token};

const HASH_BITS: u32 = 20;
/// Set in each link. The lowest bit is the stamp's own.
const PRESENT: u64 = 1 << 61;

#[derive(Clone, Copy)]
struct BootLink {
    boot: u64,
    /// A chain's first boot is its own.
    parent: u64,
    root: u64,
}

fn hash(boot: BootId) -> u64 {
    xxh3_64(&boot.0) >> (u64::BITS - HASH_BITS)
}

impl BootLink {
    fn decode(version: u64) -> Option<Self> {
        let [boot, parent, root] =
            [0, 1, 2].map(|field| (version >> (1 + field * HASH_BITS)) % (1 << HASH_BITS));
        (version & PRESENT != 0).then_some(Self { boot, parent, root })
    }

    fn encode(self) -> u64 {
        PRESENT | (self.boot | self.parent << HASH_BITS | self.root << (2 * HASH_BITS)) << 1
    }

    /// That of a boot which follows `ancestry`, if this disk knows its whole chain.
    fn new(store: &Store, name: RunName, ancestry: Ancestry) -> Option<Self> {
        let boot = hash(name.boot);
        let Some((parent, _)) = ancestry.parent() else {
            return (ancestry == Ancestry::First).then_some(Self { boot, parent: boot, root: boot });
        };
        let no = store.find(&RunName { boot: parent, ..name })?;
        let root = &store[store.ancestors(no).last().map_or(no, |(root, _)| root)];
        (root.ancestry == Ancestry::First).then(|| Self {
            boot,
            parent: hash(parent),
            root: hash(root.name.boot),
        })
    }

    fn of_known(store: &Store, name: RunName) -> Option<Self> {
        Self::new(store, name, store.ancestries(name).next()?)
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
    let name = RunName { kind, origin: store.me, boot: store.boot };
    BootLink::new(store, name, store.own_ancestry(kind))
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

/// The streams of a type in which this disk knows no boot of a token that has dropped marks, each with its chain's first boot.
fn beyond(store: &Store, token: &Token, kind: TypeId) -> Vec<(NodeId, u64)> {
    let (known, unknown): (Vec<_>, _) =
        places(store, token, kind).into_iter().partition(|place| store.find(&(*place).into()).is_some());
    let implying = unknown.into_iter().filter(|place| {
        known.iter().all(|other| other.origin != place.origin) && !stands_alone(store, token, *place)
    });
    implying.filter_map(|place| Some((place.origin, BootLink::of_mark(token, place)?.root))).collect()
}

pub(super) fn is_beyond(store: &Store, token: &Token, kind: TypeId) -> bool {
    !beyond(store, token, kind).is_empty()
}

/// Where those chains ended in the backup of an incarnation.
pub(super) fn backup_ends(store: &Store, token: &Token, kind: TypeId, incarnation: u64) -> Vec<RecordId> {
    let end = |(origin, root)| {
        let (boot, seq) = store.local_end(kind, origin, incarnation)?;
        let end = RecordId { kind, origin, boot, seq };
        (BootLink::of_known(store, end.into())?.root == root).then_some(end)
    };
    beyond(store, token, kind).into_iter().filter_map(end).collect()
}
