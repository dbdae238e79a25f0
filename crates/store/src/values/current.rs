//! The table of current values: one for each key and origin, of `latest` and `none` types.
//!
//! Invariant: only durable records [enter](super::enter) it, so a crash never takes back what a read has shown.

use rille_types::{NodeId, TypeId, Version};
use rille_wire::ShortKey;
use rille_wire::key::{first_key, prefix_of};

use super::tombstone::plain_key;
use crate::record::{Content, Decoded};
use crate::table::{self, Checksum, Current};
use crate::{Place, Store};

/// The keys in one page of a scan, and the bytes after which it ends early.
pub const PAGE_KEYS: usize = 1000;
pub const PAGE_BYTES: u64 = 1 << 20;

/// Some keys, and the one at which the next page starts.
pub type Page = (Vec<Keyed>, Option<String>);

/// What the table has of one key, but for what its highest tombstone hides, or a deleted prefix.
pub struct Keyed {
    pub key: String,
    /// In the order of their origins.
    pub values: Vec<Current>,
    pub tombstone: Option<Current>,
}

impl Store {
    /// Applications' keys hold no zero byte, so this order is theirs, and a tombstone lies among its key's values.
    pub(super) fn current_key(&self, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
        [&[table::CURRENT][..], &self.type_prefix(kind), key.as_bytes(), &[0, origin.0]].concat()
    }

    pub fn current(&self, kind: TypeId, key: &str, origin: NodeId) -> Option<Current> {
        let value: Current = table::load(&self.log, &self.current_key(kind, key, origin))?;
        self.get(value.run).map(|_| value)
    }

    /// Replaces or removes an entry.
    pub(super) fn set_current(
        &mut self,
        kind: TypeId,
        key: &str,
        origin: NodeId,
        new: Option<(Current, Checksum)>,
    ) {
        let (entry, is_bulk) = (self.current_key(kind, key, origin), self.schema.is_bulk(kind));
        if is_bulk {
            self.values.index(kind, key, origin, new);
            self.early.note_change(kind, key);
        }
        match new {
            Some(new) if is_bulk => table::save(&mut self.log, &entry, &new),
            Some((new, _)) => table::save(&mut self.log, &entry, &new),
            None => self.log.delete(&entry),
        }
        self.review_prefix_conflict(kind, key);
    }

    /// The keys, origins and values from the key `first` on.
    pub fn entries(&self, kind: TypeId, first: &str) -> impl Iterator<Item = (&str, NodeId, Current)> {
        table::values(&self.log, self.type_prefix(kind), first)
            .filter(|(.., value)| self.get(value.run).is_some())
    }

    /// One origin's keys and values.
    pub fn values_of(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = (&str, Current)> {
        self.entries(kind, "").filter(move |(_, of, _)| *of == origin).map(|(key, _, value)| (key, value))
    }

    /// Each origin's value of an application's key, and its tombstone, with their records' keys.
    pub(crate) fn entries_of_key(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (&str, Current)> {
        self.entries(kind, key)
            .take_while(move |(of, ..)| plain_key(of) == key)
            .map(|(of, _, value)| (of, value))
    }

    /// The same, and the deletions of its prefixes.
    pub(crate) fn entries_over(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (&str, Current)> {
        self.entries_of_key(kind, key).chain(self.deletions_over(kind, key))
    }

    /// Whether this node can read `origin`'s value or tombstone of a key at `version`, or anything that supersedes that.
    pub fn has_version(
        &self,
        kind: TypeId,
        key: &ShortKey,
        (origin, is_tombstone): (NodeId, bool),
        version: Version,
    ) -> bool {
        let Some(key) = self.key_named(key) else { return false };
        let value = self.current(kind, key, origin).filter(|it| !is_tombstone && it.version >= version);
        // The origin may yet rescue a value from a teammate's deletion of a prefix. If not, it asks about that.
        let stands_in = |it: &Current| {
            it.version > version && (self.rank(*it).1 == origin || self.key_deleted_by(kind, key, *it) == key)
        };
        let tombstone =
            self.tombstone_over(kind, key, origin, version).filter(|it| is_tombstone || stands_in(it));
        value.into_iter().chain(tombstone).any(|it| self.is_intact(it))
    }

    /// Whether the table has anything that supersedes a version of a record's key.
    pub(crate) fn is_superseded(&self, kind: TypeId, key: &str, origin: NodeId, version: Version) -> bool {
        let tombstone = self.tombstone_over(kind, plain_key(key), origin, version);
        self.current(kind, key, origin).into_iter().chain(tombstone).any(|rival| rival.version > version)
    }

    /// Whether the table has a version of a record's key, or what supersedes it.
    pub fn has_entered(&self, kind: TypeId, key: &str, origin: NodeId, version: Version) -> bool {
        self.is_superseded(kind, key, origin, version)
            || self.current(kind, key, origin).is_some_and(|value| value.version == version)
    }

    /// The keys from `first` on, as long as they are `wanted`. A deleted prefix counts as a key, and hides nothing yet.
    pub(crate) fn page(&self, kind: TypeId, first: &str, wanted: impl Fn(&str) -> bool) -> Page {
        let (mut page, mut bytes) = (Vec::<Keyed>::new(), 0);
        for (stored, _, current) in self.entries(kind, first).take_while(|(key, ..)| wanted(first_key(key))) {
            let key = first_key(stored);
            if page.last().is_none_or(|last| last.key != key) {
                if page.len() == PAGE_KEYS || bytes >= PAGE_BYTES {
                    return (page, Some(key.to_owned()));
                }
                page.push(Keyed { key: key.to_owned(), values: Vec::new(), tombstone: None });
            }
            let last = page.last_mut().expect("it has this key");
            match stored == key {
                true => last.values.push(current),
                false if prefix_of(stored).is_some() => {}
                false => {
                    last.tombstone =
                        last.tombstone.into_iter().chain([current]).max_by_key(|it| self.rank(*it))
                }
            }
            last.values.retain(|value| last.tombstone.is_none_or(|it| it.version <= value.version));
            bytes += current.end - current.start;
        }
        (page, None)
    }

    /// Takes out of a page what the deletions of prefixes hide.
    pub(crate) fn hide_deleted(&self, kind: TypeId, page: &mut [Keyed]) {
        for Keyed { key, values, tombstone } in page {
            if let Some(deletion) = self.prefix_deletion(kind, key) {
                values.retain(|value| deletion.version <= value.version);
                tombstone.take_if(|it| self.rank(*it) < self.rank(deletion));
            }
        }
    }

    /// Reads a value, unless its bytes are damaged.
    pub fn fetch(&mut self, current: Current) -> Option<Content> {
        let bytes = self.read(current.run, current.start..current.end)?.into();
        match self[current.run].decode(current.start, &bytes) {
            Decoded::Whole(stored, _) => self.resolve(current.place(), stored).ok(),
            _ => None,
        }
    }

    /// Whether all that it takes to read a value is here, as far as is known without reading it.
    pub(crate) fn is_intact(&self, value: Current) -> bool {
        self.with_bases(value).all(|place| self.holds(place.run, &(place.start..place.end)))
    }

    /// The places of a value and of the bases that it builds on.
    pub(super) fn with_bases(&self, value: Current) -> impl Iterator<Item = Place> {
        self.chain(value.place())
    }

    /// Whether some of that is never to come.
    pub(crate) fn is_void(&self, value: Current) -> bool {
        self.log.voids(value.run).overlaps(&(value.start..value.end))
    }
}
