//! Something of each file, kept so that the work for one does not grow with their number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use super::notes::{FileId, Manifest, NameHash, name_hash};

pub trait OfFile {
    fn manifest(&self) -> &Manifest;
}

/// It reads as a map, and notes each entry that may have changed.
pub struct Table<T> {
    by_id: BTreeMap<FileId, T>,
    by_name: BTreeSet<(NameHash, FileId)>,
    /// Those that have changed since they were last settled, and since they were last saved.
    pub unsettled: BTreeSet<FileId>,
    pub unsaved: BTreeSet<FileId>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        let (by_id, by_name, unsettled, unsaved) = Default::default();
        Self { by_id, by_name, unsettled, unsaved }
    }
}

impl<T> Deref for Table<T> {
    type Target = BTreeMap<FileId, T>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

impl<T: OfFile> Table<T> {
    pub fn insert(&mut self, id: FileId, entry: T) -> &mut T {
        self.remove(&id);
        self.by_name.insert((entry.manifest().name_hash(), id));
        self.by_id.insert(id, entry);
        self.get_mut(&id).expect("it has just been entered")
    }

    pub fn get_mut(&mut self, id: &FileId) -> Option<&mut T> {
        let entry = self.by_id.get_mut(id)?;
        self.unsettled.insert(*id);
        self.unsaved.insert(*id);
        Some(entry)
    }

    pub fn remove(&mut self, id: &FileId) -> Option<T> {
        let entry = self.by_id.remove(id)?;
        self.by_name.remove(&(entry.manifest().name_hash(), *id));
        self.unsettled.remove(id);
        self.unsaved.remove(id);
        Some(entry)
    }

    /// Has those of `ids` that are here settled again.
    pub fn unsettle(&mut self, ids: impl IntoIterator<Item = FileId>) {
        self.unsettled.extend(ids.into_iter().filter(|id| self.by_id.contains_key(id)));
    }

    pub fn unsettle_all(&mut self) {
        self.unsettled = self.by_id.keys().copied().collect();
    }

    pub fn named<'a>(&'a self, kind: &'a str, name: &'a str) -> impl Iterator<Item = (FileId, &'a T)> {
        let hash = name_hash(kind, name);
        let entries =
            self.by_name.range((hash, 0)..=(hash, FileId::MAX)).map(|(_, id)| (*id, &self.by_id[id]));
        entries.filter(move |(_, it)| it.manifest().kind == kind && it.manifest().name == name)
    }
}
