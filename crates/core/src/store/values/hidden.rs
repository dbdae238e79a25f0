//! Records that nodes write to `latest` types for each other, after a disk has been lost.
//!
//! They are saved, relayed and superseded like any value. Their keys start with a zero byte, so applications cannot
//! write them, and are never shown them.

use rille_types::TypeId;

use crate::store::Store;
use crate::store::table::Current;

/// What every hidden key starts with. In a witness, its boot and the boot that it has heard of follow.
pub const HIDDEN: &str = "\0";
/// What the others start with, which sorts after every witness.
pub const NOTE: &str = "\0~";
/// A value's boot and key follow. It has that value's version.
pub const OBJECTION: &str = "\0~objection ";
/// An origin's number follows.
pub const DOUBT: &str = "\0~doubt ";
/// A value's boot and key follow. It has that value's version and payload.
pub const RESCUE: &str = "\0~rescue ";
/// An origin's number and a key follow. Damage has taken the writer's value of it for good, which had this version.
pub const WANT: &str = "\0~want ";
/// An origin's number and a key follow. A client has seen this version of it, and its node has not.
pub const FLOOR: &str = "\0~floor ";
/// The writer's boot follows. Its disk knew of an earlier fault. The payload is the [date](super::date) of its run.
pub const SCAR: &str = "\0~scar ";

/// Keys, each with every writer's value.
type Keys = Vec<(String, Vec<Current>)>;

impl Store {
    pub fn witnesses(&self, kind: TypeId) -> Keys {
        self.scan(kind, HIDDEN, |key| key.starts_with(HIDDEN) && !key.starts_with(NOTE))
    }

    /// The hidden keys that start with `prefix`, without it.
    pub fn notes(&self, kind: TypeId, prefix: &str) -> Keys {
        let notes = self.scan(kind, prefix, |key| key.starts_with(prefix));
        notes.into_iter().map(|(key, values)| (key[prefix.len()..].to_owned(), values)).collect()
    }

    /// All pages from `first` on.
    pub fn scan(&self, kind: TypeId, first: &str, wanted: impl Fn(&str) -> bool) -> Keys {
        let (mut keys, mut from) = (Vec::new(), Some(first.to_owned()));
        while let Some(first) = from {
            let page;
            (page, from) = self.page(kind, &first, &wanted);
            keys.extend(page);
        }
        keys
    }
}
