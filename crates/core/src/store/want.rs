//! Brings back the value before one that damage has taken for good (P4).
//!
//! Its origin dropped the earlier value once every teammate had it, and would be the only node without one. So it
//! writes a *want*, which is a [hidden](super::hidden) record. A teammate that holds the key answers with a rescue.

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::TypeId;

use super::Store;
use super::hidden::{HIDDEN, WANT};
use super::payload::Payload;
use super::record::Content;
use super::table::Current;

impl Store {
    /// The current values in a run that this disk cannot read, with their keys.
    pub fn damaged_values(&self, no: RunNo) -> Vec<(String, Current)> {
        let values = self.shown_entries(self[no].name.kind).map(|(key, value)| (key, self.standing(value)));
        let in_run = values.filter_map(|(key, value)| Some((key, value.filter(|value| value.run == no)?)));
        let damaged = in_run.filter(|(_, value)| !self.holds(no, &(value.start..value.end)));
        damaged.map(|(key, value)| (key.to_owned(), value)).collect()
    }

    /// The wants that this node owes, now that the team has given up some of its bytes of a type.
    pub fn wants(&self, kind: TypeId) -> Vec<Content> {
        let is_lost =
            |value: Current| self[value.run].name.origin == self.me && self.standing(value).is_none();
        let lost = self.shown_entries(kind).filter(|(_, value)| is_lost(*value));
        let unasked = lost.filter(|(key, value)| !self.is_wanted(kind, key, value.version));
        let want = |(key, value): (&str, Current)| Content {
            key: format!("{WANT}{key}"),
            version: value.version,
            payload: Payload::plain(Bytes::new()),
        };
        unasked.map(want).collect()
    }

    /// Whether this is the last own version of a key that damage has taken for good.
    pub fn is_wanted(&self, kind: TypeId, key: &str, version: u64) -> bool {
        self.current(kind, &format!("{WANT}{key}"), self.me).is_some_and(|want| want.version == version)
    }

    /// The current values here that their origins want. The caller must rescue them.
    pub fn wanted_values(&self, kind: TypeId) -> Vec<Current> {
        let answer = |key: &str, want: Current| {
            let origin =
                Some(self[want.run].name.origin).filter(|origin| self.teammates().contains(*origin))?;
            self.current(kind, key, origin).filter(|value| value.version < want.version)
        };
        let wants = self.notes(kind, WANT);
        wants.iter().flat_map(|(key, wants)| wants.iter().filter_map(|want| answer(key, *want))).collect()
    }

    /// The table's entries for applications' keys.
    fn shown_entries(&self, kind: TypeId) -> impl Iterator<Item = (&str, Current)> {
        self.entries(kind, "")
            .filter(|(key, value)| !key.starts_with(HIDDEN) && self.get(value.run).is_some())
    }
}
