//! *Early* values: wanted records that are whole beyond a hole in their run, and are shown before their turn.
//!
//! Entering one out of order would void bases that the hole's deltas need. So it is listed apart, until its turn comes.
//!
//! Invariants, which `check_early` asserts as far as state shows them:
//! - An early value changes only what applications are shown, and the versions of new writes. It supersedes nothing, and no token,
//!   acknowledgement, digest of the table or wait counts it.
//! - Its place comes from a holder, and is never guessed.
//! - It is shown once its bytes, its bases and its entry are durable, so a crash takes nothing back.
//! - It is no tombstone. A wanted one is copied into the table, where digests count it.
//! - It is a teammate's, and its version counts in that node's top.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use rille_log::RunNo;
use rille_types::{NodeId, TypeId, Version};
use rille_wire::RunName;
use rille_wire::intervals::Class;
use rille_wire::key::key_hash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::values::current::{Keyed, Page};
use super::values::tombstone::{deleted_key, plain_key};
use super::{Current, PAGE_KEYS, Place, Store, StoreEvent, table};

/// The most early values that are checked after each step.
const MOST_CHECKED: usize = 16;

/// A record's type, key and origin.
pub type ValueName = (TypeId, String, NodeId);

#[derive(Default)]
pub struct Early {
    /// All that have been read, with their keys.
    by_place: BTreeMap<Place, (String, Current)>,
    /// The same by their types and the hashes of their keys.
    by_hash: BTreeSet<(TypeId, u64, Place)>,
    /// Those whose entries wait for the next commit, and for the running one.
    staged: Vec<Place>,
    committing: Vec<Place>,
    /// Whether a wanted record that is whole in its turn waits for the next commit.
    is_awaited: bool,
    /// The newest of the others.
    shown: BTreeMap<ValueName, Current>,
    /// For each type, the sum of their fingerprints.
    sums: BTreeMap<TypeId, u32>,
    /// The bytes of all that are not shown.
    hidden_bytes: u64,
    /// The keys whose values have changed here or in the table, while anybody follows that.
    changes: Option<Vec<(TypeId, String)>>,
}

impl Early {
    pub fn wants_commit(&self) -> bool {
        !self.staged.is_empty() || self.is_awaited
    }

    /// Whether no entry for `place` waits for a commit.
    pub fn is_saved(&self, place: Place) -> bool {
        !self.staged.contains(&place) && !self.committing.contains(&place)
    }

    pub fn at(&self, place: Place) -> Option<&(String, Current)> {
        self.by_place.get(&place)
    }

    pub fn places_from(&self, run: RunNo, start: u64) -> impl Iterator<Item = Place> {
        let later = self.by_place.range(Place { run, start, end: 0 }..).map(|(place, _)| *place);
        later.take_while(move |place| place.run == run)
    }

    pub fn shown_after(&self, last: Option<ValueName>) -> impl Iterator<Item = (&ValueName, &Current)> {
        self.shown.range((last.map_or(Unbounded, Excluded), Unbounded))
    }

    /// The value that reads give in place of a lower `version` of its key and origin.
    pub fn above(&self, kind: TypeId, key: &str, origin: NodeId, version: Version) -> Option<Current> {
        let name = (!self.shown.is_empty()).then(|| (kind, key.to_owned(), origin))?;
        self.shown.get(&name).copied().filter(|early| early.version > version)
    }

    /// Whether any value of a type is shown.
    pub fn has_any_of(&self, kind: TypeId) -> bool {
        self.shown_from(kind, "").next().is_some()
    }

    /// A 31-bit sum over the shown values of a type, which is the same on nodes that show the same.
    pub fn digest(&self, kind: TypeId) -> u32 {
        self.sums.get(&kind).map_or(0, |sum| sum >> 1)
    }

    /// Replaces or removes a shown value. Returns the old one.
    fn set_shown(&mut self, name: ValueName, new: Option<Current>) -> Option<Current> {
        let (sum, seed) = (self.sums.entry(name.0).or_default(), key_hash(&name.1) ^ u64::from(name.2.0));
        let fingerprint = |it: Current| xxh3_64_with_seed(&it.version.number().to_le_bytes(), seed) as u32;
        let old = match new {
            Some(value) => self.shown.insert(name, value),
            None => self.shown.remove(&name),
        };
        *sum = sum.wrapping_sub(old.map_or(0, fingerprint)).wrapping_add(new.map_or(0, fingerprint));
        old
    }

    /// Those from the key `first` on.
    fn shown_from(&self, kind: TypeId, first: &str) -> impl Iterator<Item = (&str, NodeId, Current)> {
        let later = self.shown.range((kind, first.to_owned(), NodeId(0))..);
        later.map_while(move |((of, key, origin), value)| (*of == kind).then_some((&**key, *origin, *value)))
    }

    /// Those of one key.
    pub(super) fn of_key(&self, kind: TypeId, key: &str) -> impl Iterator<Item = Current> {
        let later = (!self.shown.is_empty()).then(|| self.shown_from(kind, key)).into_iter().flatten();
        later.map_while(move |(of, _, value)| (of == key).then_some(value))
    }

    /// Those whose keys begin with a prefix.
    pub(super) fn under(&self, kind: TypeId, prefix: &str) -> impl Iterator<Item = Current> {
        self.shown_from(kind, prefix)
            .map_while(move |(key, _, value)| key.starts_with(prefix).then_some(value))
    }

    /// Those whose keys have these hashes.
    pub(super) fn within(&self, kind: TypeId, hashes: RangeInclusive<u64>) -> impl Iterator<Item = Current> {
        let later = self.by_hash.range((kind, *hashes.start(), Place { run: 0, start: 0, end: 0 })..);
        let within = later.take_while(move |(of, hash, _)| *of == kind && hashes.contains(hash));
        within.map(|(.., place)| self.by_place[place].1)
    }

    pub fn count(&self) -> usize {
        self.by_place.len()
    }

    pub(super) fn begin_commit(&mut self) {
        (self.committing, self.is_awaited) = (std::mem::take(&mut self.staged), false);
    }

    pub(super) fn note_change(&mut self, kind: TypeId, key: &str) {
        self.changes.iter_mut().for_each(|changes| changes.push((kind, plain_key(key).to_owned())));
    }

    /// The keys that have changed since the last call. Later changes are noted if `follows`.
    pub fn take_changes(&mut self, follows: bool) -> Vec<(TypeId, String)> {
        std::mem::replace(&mut self.changes, follows.then(Vec::new)).unwrap_or_default()
    }
}

impl Store {
    fn early_key(&self, kind: TypeId, place: Place) -> Vec<u8> {
        [self.type_key(table::EARLY, kind), table::encode(&(place.run, place.start))].concat()
    }

    pub(super) fn load_early(&mut self) {
        let entry = |(name, value): (&[u8], _)| {
            Some((self.kind_of(u16::from_be_bytes(*name.first_chunk()?))?, value))
        };
        let saved: Vec<(_, (String, Current))> =
            table::load_tagged(&self.log, table::EARLY).filter_map(entry).collect();
        for (kind, (key, value)) in saved {
            // Damage may have taken the run's name, its end, or the pins that reading makes again.
            if self.get(value.run).is_none() {
                self.log.delete(&self.early_key(kind, value.place()));
                continue;
            }
            self.learn_end(value.run, value.end);
            if self.log.opened_damaged() {
                self.fetch(value);
            }
            self.list_early(key, value);
            self.early.committing.push(value.place());
        }
        self.show_committed_early();
    }

    /// Takes a holder's word that `place` is one record. Returns whether this node has its value, or has passed it.
    ///
    /// Only the node that `is_asked` takes a tombstone, since one copy serves the team.
    pub fn read_early(&mut self, place @ Place { run, start, end }: Place, is_asked: bool) -> bool {
        let RunName { kind, origin, .. } = self[run].name;
        self.early.is_awaited |= is_asked && (self[run].durable() + 1..=self[run].prefix()).contains(&end);
        if end <= self[run].prefix() || start < self[run].applied || self.early.by_place.contains_key(&place)
        {
            return true;
        } else if origin == self.me
            || !self.schema.is_bulk_latest(kind)
            || !self.has_room(Class::of(&self.schema, kind))
        {
            return false;
        }
        // Bytes that are only staged become durable with the entry. Bases must be so already.
        let Some(content) = self.fetch_before_turn(place) else { return false };
        if deleted_key(&content.key).is_some() {
            if is_asked && !self.has_entered(kind, &content.key, origin, content.version.into()) {
                self.append_to_proxy(run, &content);
                self.early.is_awaited = true;
            }
            return is_asked;
        }
        let value = Current { version: content.version.into(), run, start, end };
        self.note_given(value.version);
        if self.is_misranked(&content.key, value) {
            return false;
        }
        let entry = self.early_key(kind, place);
        table::save(&mut self.log, &entry, &(&content.key, value));
        self.list_early(content.key, value);
        self.early.staged.push(place);
        true
    }

    /// Whether a value and a rival are in another order than their numbers. Only entering them [mends that](super::values::coarse).
    fn is_misranked(&self, key: &str, Current { version, run, .. }: Current) -> bool {
        let mut rivals = self.all_of_key(self[run].name.kind, key).map(|rival| rival.version);
        rivals.any(|rival| rival.is_misranked(version) || version.is_misranked(rival))
    }

    fn list_early(&mut self, key: String, value: Current) {
        self.versions.hear(self[value.run].name.origin, value.version);
        self.early.hidden_bytes += value.end - value.start;
        self.early.by_hash.insert((self[value.run].name.kind, key_hash(&key), value.place()));
        self.early.by_place.insert(value.place(), (key, value));
    }

    pub(super) fn show_committed_early(&mut self) {
        for place in std::mem::take(&mut self.early.committing) {
            let Some((key, value)) = self.early.by_place.get(&place).cloned() else { continue };
            // A rival may have come during the commit.
            if self.is_misranked(&key, value) {
                continue;
            }
            let (RunName { kind, origin, .. }, early) = (self[place.run].name, &mut self.early);
            early.note_change(kind, &key);
            let name = (kind, key, origin);
            if early.shown.get(&name).is_none_or(|old| old.version < value.version) {
                early.hidden_bytes += early.set_shown(name, Some(value)).map_or(0, |old| old.end - old.start);
                early.hidden_bytes -= value.end - value.start;
            }
        }
    }

    /// Drops a run's early values whose turn has come. One that the table then lacks has been lost to damage.
    pub fn drop_passed_early(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self[no].name;
        let [first, next] = [0, self[no].applied].map(|start| Place { run: no, start, end: 0 });
        for (place, (key, value)) in
            self.early.by_place.extract_if(first..next, |_, _| true).collect::<Vec<_>>()
        {
            self.log.delete(&self.early_key(kind, place));
            self.early.by_hash.remove(&(kind, key_hash(&key), place));
            let name = (kind, key, origin);
            if self.early.shown.get(&name) != Some(&value) {
                self.early.hidden_bytes -= value.end - value.start;
                continue;
            }
            if !self.has_entered(kind, &name.1, origin, value.version) {
                self.events.insert(StoreEvent::ValuesLost);
            }
            self.early.set_shown(name, None);
        }
    }

    /// Whether `place` is that of an early value whose bytes or bases must come again.
    pub fn is_damaged_early(&self, place: Place) -> bool {
        self.early.by_place.get(&place).is_some_and(|(_, value)| !self.is_intact(*value))
    }

    /// Those of a run.
    pub fn damaged_early(&self, no: RunNo) -> impl Iterator<Item = Place> {
        self.early.places_from(no, 0).filter(|place| self.is_damaged_early(*place))
    }

    /// Whether superseded early values take too much room. It is freed only in their turn, and the hole needs room first.
    pub fn has_too_much_early(&self) -> bool {
        let unsaved = self.early.staged.iter().chain(&self.early.committing);
        let superseded = self.early.hidden_bytes.saturating_sub(unsaved.map(|it| it.end - it.start).sum());
        superseded > self.schema.team.disk_budget.unwrap_or(self.log.room()) / 16
    }

    /// The values and tombstones of an application's key, entered or early, and the deletions of its prefixes.
    pub(super) fn all_of_key(&self, kind: TypeId, key: &str) -> impl Iterator<Item = Current> {
        self.entries_over(kind, key).map(|(_, value)| value).chain(self.early.of_key(kind, key))
    }

    /// A [page](Self::page) of the table, as it will be once the early values have been entered.
    pub fn page_with_early(&self, kind: TypeId, first: &str, wanted: impl Fn(&str) -> bool) -> Page {
        let (mut page, mut next) = self.page(kind, first, &wanted);
        for (key, origin, early) in self.early.shown_from(kind, first) {
            if !wanted(key) || next.as_deref().is_some_and(|next| key >= next) {
                break;
            }
            let index = page.binary_search_by(|keyed| keyed.key.as_str().cmp(key)).unwrap_or_else(|index| {
                page.insert(index, Keyed { key: key.to_owned(), values: Vec::new(), tombstone: None });
                index
            });
            let Keyed { values, tombstone, .. } = &mut page[index];
            match values.binary_search_by_key(&origin, |value| self[value.run].name.origin) {
                Ok(at) if values[at].version < early.version => values[at] = early,
                Ok(_) => {}
                Err(at) => values.insert(at, early),
            }
            values.retain(|value| tombstone.is_none_or(|tombstone| tombstone.version <= value.version));
            if page.len() > PAGE_KEYS {
                next = page.pop().map(|last| last.key);
            }
        }
        self.hide_deleted(kind, &mut page);
        (page, next)
    }

    pub(super) fn check_early(&self) {
        for (place, (key, value)) in self.early.by_place.iter().take(MOST_CHECKED) {
            let name @ RunName { kind, origin, .. } = self[place.run].name;
            assert!(origin != self.me && self.schema.is_bulk_latest(kind), "{name:?} has an early value");
            assert!(
                place.start >= self[place.run].applied,
                "an early value of {name:?} has outlasted its turn"
            );
            assert!(deleted_key(key).is_none(), "a tombstone of {name:?} is early");
            assert!(
                value.version.refined() <= self.versions.top(origin),
                "an early version is above its origin's top"
            );
        }
        for value in self.early.shown.values().take(MOST_CHECKED) {
            let place = value.place();
            assert!(
                self.early.is_saved(place) && self.early.by_place.contains_key(&place),
                "{value:?} is shown without an entry"
            );
        }
    }
}
