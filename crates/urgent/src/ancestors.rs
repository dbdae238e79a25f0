//! Proves that one boot of a time-sensitive stream came after another, where its records no longer [name](super::lineage) that (P3).
//!
//! Versions cannot, since an old image with its old clock looks like a token that has been away. So each record also has the
//! *prints* of a few boots before those that it names, and each node saves what it has learned. That joins up to the whole chain
//! unless it misses more boots in a row. Even then, a boot that is seen running has come after all that were known by then.
//!
//! Invariant: every pair is true, whatever has happened to any disk or clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, Policy, Time, TypeId};
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use super::boot_order::own_boots;
use super::{EarlierBoots, MOST_BOOTS, MOST_LIVING_BOOTS};

/// The most prints that a record has. Each covers one more boot that a distant node may miss, and takes three bytes.
pub(super) const MOST_PRINTS: usize = 4;
/// A stream keeps this many pairs, which reach beyond the marks of any token that is in use.
const MOST_PAIRS: usize = MOST_LIVING_BOOTS + 2 * MOST_BOOTS;
/// Starts the key of a pair, in the section of the running time.
const KEY: u8 = 14;

/// The first half of a boot's id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootPrint(pub(super) [u8; 3]);

impl From<BootId> for BootPrint {
    fn from(BootId([a, b, c, ..]): BootId) -> Self {
        Self([a, b, c])
    }
}

/// A boot, and an earlier one. A boot with itself is one that follows none.
type BootPair = [BootPrint; 2];

#[derive(Default)]
pub struct Ancestors {
    streams: BTreeMap<(TypeId, NodeId), KnownBoots>,
    /// The last boots that have written each type on this disk before this one, oldest first.
    own: BTreeMap<TypeId, Vec<BootPrint>>,
    /// The last boot that has been met of each teammate, and when.
    met: BTreeMap<NodeId, (BootId, Time)>,
}

#[derive(Default)]
struct KnownBoots {
    pairs: BTreeSet<BootPair>,
    /// Those that the disk has, oldest first, each with the number in its key.
    saved: VecDeque<(u32, BootPair)>,
    /// The boots that no other is known to follow, and since when each is known.
    tips: BTreeMap<BootPrint, Time>,
}

impl Ancestors {
    pub(super) fn load(now: Time, store: &Store) -> Self {
        let (mut all, schema) = (Self::default(), &store.schema);
        for kind in
            schema.ids().filter(|kind| schema.is_urgent(*kind) && schema[*kind].policy != Policy::Latest)
        {
            let mut own = Vec::from_iter(own_boots(store, kind).take(MOST_PAIRS).map(BootPrint::from));
            own.reverse();
            let known = all.streams.entry((kind, store.me)).or_default();
            known.pairs.extend(own.array_windows().map(|&[earlier, later]| [later, earlier]));
            all.own.insert(kind, own);
            let prefix = store.type_prefix(kind);
            for (key, _) in store.section(Section::UrgentBoots) {
                if let &[KEY, high, low, origin, a, b, c, d] = key
                    && [high, low] == prefix
                    && let Some(pair) = store.load(Section::UrgentBoots, key)
                {
                    let known = all.streams.entry((kind, NodeId(origin))).or_default();
                    known.pairs.insert(pair);
                    known.saved.push_back((u32::from_be_bytes([a, b, c, d]), pair));
                }
            }
        }
        for KnownBoots { pairs, tips, .. } in all.streams.values_mut() {
            tips.extend(pairs.iter().map(|[later, _]| (*later, now)));
            pairs.iter().filter(|[later, earlier]| later != earlier).for_each(|[_, it]| _ = tips.remove(it));
        }
        all
    }

    /// The prints of an own record that names `earlier`, oldest first. `own_boot` is the running one.
    pub(super) fn prints(
        &self,
        id: RecordId,
        earlier: Option<&EarlierBoots>,
        own_boot: BootId,
    ) -> &[BootPrint] {
        let own = self.own.get(&id.kind).map_or(&[][..], Vec::as_slice);
        let first = earlier.and_then(|it| it.first()).map_or(id.boot, |(boot, _)| *boot);
        let place =
            if first == own_boot { Some(own.len()) } else { own.iter().rposition(|it| *it == first.into()) };
        place.map_or(&[], |end| &own[end.saturating_sub(MOST_PRINTS)..end])
    }

    pub(super) fn note_running(&mut self, node: NodeId, boot: BootId, at: Time) {
        self.met.insert(node, (boot, at));
    }

    /// Stages what a record shows, which was written no sooner than `born`.
    pub(super) fn learn(
        &mut self,
        now: Time,
        store: &mut Store,
        (id, born): (RecordId, Time),
        (prints, earlier): (&[BootPrint], Option<&EarlierBoots>),
    ) {
        let (known, boot) = (self.streams.entry((id.kind, id.origin)).or_default(), BootPrint::from(id.boot));
        let named =
            earlier.into_iter().flat_map(|earlier| earlier.iter().map(|(boot, _)| BootPrint::from(*boot)));
        let mut before = None;
        for later in prints.iter().copied().chain(named).chain([boot]) {
            if let Some(earlier) = before.replace(later).or((later == boot).then_some(boot)) {
                known.add(now, store, id, [later, earlier]);
            }
        }
        let ran_at =
            self.met.get(&id.origin).filter(|met| met.0 == id.boot).map_or(born, |met| born.max(met.1));
        let ended = known.tips.iter().filter(|(tip, since)| **tip != boot && **since < ran_at);
        for tip in Vec::from_iter(ended.map(|(tip, _)| *tip)) {
            known.add(now, store, id, [boot, tip]);
        }
    }

    /// The boots that are known to have ended before that of a record began.
    pub fn of(&self, id: RecordId) -> BTreeSet<BootPrint> {
        let (mut found, mut open) = (BTreeSet::new(), vec![BootPrint::from(id.boot)]);
        while let Some((known, later)) = self.streams.get(&(id.kind, id.origin)).zip(open.pop()) {
            open.extend(known.parents(later).filter(|earlier| *earlier != later && found.insert(*earlier)));
        }
        found
    }
}

impl KnownBoots {
    fn parents(&self, later: BootPrint) -> impl Iterator<Item = BootPrint> {
        let [first, last] = [0, u8::MAX].map(|byte| [later, BootPrint([byte; 3])]);
        self.pairs.range(first..=last).map(|[_, earlier]| *earlier)
    }

    /// Adds a pair of the stream of `id`.
    fn add(&mut self, now: Time, store: &mut Store, id: RecordId, pair @ [later, earlier]: BootPair) {
        if self.pairs.contains(&pair) {
            return;
        }
        if !self.pairs.iter().any(|known| known.contains(&later)) {
            self.tips.insert(later, now);
        }
        self.tips.retain(|tip, _| *tip != earlier || later == earlier);
        self.pairs.insert(pair);
        let [high, low] = store.type_prefix(id.kind);
        let key = |number: u32| [[KEY, high, low, id.origin.0], number.to_be_bytes()].concat();
        let number = self.saved.back().map_or(0, |(last, _)| last + 1);
        store.save(Section::UrgentBoots, &key(number), &pair);
        self.saved.push_back((number, pair));
        for (number, oldest) in self.saved.drain(..self.saved.len().saturating_sub(MOST_PAIRS)) {
            store.delete(Section::UrgentBoots, &key(number));
            self.pairs.remove(&oldest);
        }
    }
}
