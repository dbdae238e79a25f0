//! Lets a token say where each of its boots lies on its chain, in case no disk knows that any more.
//!
//! The records of bulk `all` types have no versions, so a mark's version is free for a *link*: hashes of its boot's parent, and of its
//! chain's first boot, and whether the boot follows a disk fault. A boot's first event brings it. For older clients, marks get theirs when a subscription begins, and the stamp
//! names the parent of the node's own boot, which may write later. A mark without a link may imply any chain on which its token has no mark.
//!
//! Invariant: a link states only facts about boots, which never change.

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{BootId, TypeId};
use rille_wire::{Ancestry, RunName};
use xxhash_rust::xxh3::xxh3_64;

use super::meaning::{STAMP, offsets};
use super::stamps;
use crate::{Mark, RecordId, Token};

const HASH_BITS: u32 = 30;
/// Set in a link that does not say whether its boot follows a fault.
const PRESENT: u64 = 1 << 61;
/// In its place, one that does. These rise with what is known, since a mark keeps its highest version.
const BEFORE_FAULT: u64 = 1 << 62;
const AFTER_FAULT: u64 = BEFORE_FAULT | PRESENT;
/// Set by a cursor that has both this mark and one of an unknown boot, which may follow it or lie on another branch. This mark counts,
/// but the rest of its boot waits until teammates have told which.
pub const MAY_BE_REPLACED: u64 = 1 << 63;
/// In place of a link, for a mark from before any chain said that it follows a fault.
const OF_OLD_NODE: u64 = 2;
/// Set in a mark's link that names its chain. In a stamp this bit is the stamp's own.
const HAS_ROOT: u64 = 1;

#[derive(Clone, Copy)]
pub(super) struct BootLink {
    /// A chain's first boot is its own.
    parent: u64,
    root: Option<u64>,
    /// Whether its [rank](Store::rank_at) is above 0.
    pub follows_fault: Option<bool>,
}

fn hash(boot: BootId) -> u64 {
    xxh3_64(&boot.0) >> (u64::BITS - HASH_BITS)
}

fn pack([low, high]: [u64; 2]) -> u64 {
    (low | high << HASH_BITS) << 1
}

fn unpack(version: u64) -> Option<[u64; 2]> {
    (version & AFTER_FAULT != 0)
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
        let kind = self.follows_fault.map_or(PRESENT, |it| if it { AFTER_FAULT } else { BEFORE_FAULT });
        kind | pack([self.root.unwrap_or(0), self.parent]) | self.root.map_or(0, |_| HAS_ROOT)
    }

    fn of_known(store: &Store, name: RunName) -> Option<Self> {
        let parent = parent_of(name.boot, store.ancestries(name).next()?)?;
        let (no, span) = store.first_span(name)?;
        let root = root_of(store, no);
        Some(Self { parent, root, follows_fault: root.map(|_| store.rank_at(no, span.start) > 0) })
    }

    fn of_mark(token: &Token, place: RecordId) -> Option<Self> {
        let [own, stamp] = [place.boot, STAMP]
            .map(|boot| token.0.get(&(place.kind, place.origin, boot)).map_or(0, |mark| mark.version));
        match (unpack(own), unpack(stamp)) {
            (Some([root, parent]), _) => Some(Self {
                parent,
                root: (own & HAS_ROOT != 0).then_some(root),
                follows_fault: (own & BEFORE_FAULT != 0).then_some(own & PRESENT != 0),
            }),
            (None, Some([boot, parent])) if boot == hash(place.boot) => {
                Some(Self { parent, root: None, follows_fault: None })
            }
            _ => None,
        }
    }

    /// That of a token's place, if it has one.
    pub(super) fn of(store: &Store, token: &Token, place: RecordId) -> Option<Self> {
        Self::of_mark(token, place).filter(|_| store.is_of_records(place.kind))
    }

    /// Whether its chain is known from the start.
    pub(super) fn is_rooted(self) -> bool {
        self.root.is_some()
    }

    pub(super) fn follows(self, boot: BootId) -> bool {
        self.parent == hash(boot)
    }

    /// Whether its mark is known to imply nothing that the token's other marks do not say.
    pub(super) fn stands_alone(self, token: &Token, place: RecordId) -> bool {
        self.follows(place.boot) || token.others(place.boot_key()).any(|(boot, _)| self.follows(boot))
    }

    /// Whether its mark, whose boot this disk does not know, has taken the place of one of an `earlier` boot in its token.
    /// `None` if only teammates can tell.
    pub(super) fn has_replaced(
        self,
        store: &Store,
        token: &Token,
        place: RecordId,
        earlier: RecordId,
    ) -> Option<bool> {
        let is_on_chain = |(no, end)| {
            self.root.is_some() && self.may_share_chain(store, no) && self.may_follow(store, no, end)
        };
        let may_have = store.find(&place.into()).is_none()
            && !token.0.contains_key(&earlier.boot_key())
            && !self.stands_alone(token, place);
        if may_have && self.follows(earlier.boot) {
            return Some(true);
        }
        (!may_have || !store.locate(earlier).is_some_and(is_on_chain)).then_some(false)
    }

    /// Whether its boot, which this disk does not know, may follow the byte before `end`. A restored disk branches off its old chain.
    fn may_follow(self, store: &Store, no: RunNo, end: u64) -> bool {
        let is_behind_fault = store.rank_at(no, end.saturating_sub(1)) > 0;
        // This disk knows all that it has written since its last fault.
        let is_apart = self.follows_fault == Some(false) || store.is_since_last_fault(no, end);
        !(store.is_of_this_boot(no, end) || is_behind_fault && is_apart)
    }

    /// Whether a run may be on its chain. One that starts with a gap is on none.
    pub(super) fn may_share_chain(self, store: &Store, no: RunNo) -> bool {
        root_of(store, no).is_some_and(|root| self.root.is_none_or(|own| own == root))
    }
}

/// A mark that has no link, and has not waived that by version 1.
#[derive(Clone, Copy)]
pub(super) struct MissingLink {
    is_of_old_node: bool,
}

impl MissingLink {
    pub(super) fn of(store: &Store, token: &Token, place: RecordId) -> Option<Self> {
        let version = token.0[&place.boot_key()].version;
        (store.is_of_records(place.kind)
            && [0, OF_OLD_NODE].contains(&version)
            && BootLink::of(store, token, place).is_none())
        .then_some(Self { is_of_old_node: version == OF_OLD_NODE })
    }

    /// Whether its boot may be on a chain that starts with this ancestry.
    pub(super) fn may_be_on(self, first: Ancestry) -> bool {
        first.is_first() && !(self.is_of_old_node && first.follows_fault())
    }
}

/// Whether a mark says that it [may be replaced](MAY_BE_REPLACED), and its stream still has a mark of an unknown boot.
pub(super) fn may_be_replaced(store: &Store, token: &Token, place: RecordId) -> bool {
    let is_unknown = |boot| boot != STAMP && store.find(&RecordId { boot, ..place }.into()).is_none();
    store.is_of_records(place.kind)
        && token.0[&place.boot_key()].version & MAY_BE_REPLACED != 0
        && token.others(place.boot_key()).any(|(boot, _)| is_unknown(boot))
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
        .map_or(0, |parent| PRESENT | pack([hash(store.boot), parent]))
}

fn places(store: &Store, token: &Token, kind: TypeId) -> Vec<RecordId> {
    let places = offsets(&store.schema, token).map(|(place, _)| place);
    places.filter(|place| place.kind == kind && store.is_of_records(kind)).collect()
}

/// Gives the marks of a type the links that this disk or the old stamp has for them.
pub(super) fn add(store: &Store, token: &mut Token, kind: TypeId) {
    // Since 0.7.0 a node's stamp has a link.
    let is_of_old_node = stamps::disk_of(store, token, kind).0 == store.me
        && token.0.get(&(kind, store.me, STAMP)).is_none_or(|stamp| unpack(stamp.version).is_none());
    for place in places(store, token, kind) {
        if let Some(link) =
            BootLink::of_known(store, place.into()).or_else(|| BootLink::of_mark(token, place))
        {
            let doubt = if may_be_replaced(store, token, place) { MAY_BE_REPLACED } else { 0 };
            token.0.insert(place.boot_key(), Mark { seq: place.seq, version: link.encode() | doubt });
        } else if is_of_old_node && place.origin == store.me && MissingLink::of(store, token, place).is_some()
        {
            token.0.insert(place.boot_key(), Mark { seq: place.seq, version: OF_OLD_NODE });
        }
    }
}
