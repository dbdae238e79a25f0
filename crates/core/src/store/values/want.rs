//! Brings back the value before one that damage has taken for good (P4).
//!
//! The damaged node dropped the earlier value for its successor, and would be the only node without one. So it writes a
//! *want*, which is a [hidden](super::hidden) record. A teammate that holds the key has its value sent again.

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{NodeId, TypeId};

use super::hidden::{HIDDEN, WANT};
use crate::store::Store;
use crate::store::payload::Payload;
use crate::store::record::Content;
use crate::store::table::{self, Current};

impl Store {
    /// The current values in a run that this disk cannot read, with their keys.
    pub fn damaged_values(&self, no: RunNo) -> Vec<(String, Current)> {
        let values = self.shown_entries(self[no].name.kind).map(|(key, value)| (key, self.standing(value)));
        let in_run = values.filter_map(|(key, value)| Some((key, value.filter(|value| value.run == no)?)));
        let damaged = in_run.filter(|(_, value)| !self.holds(no, &(value.start..value.end)));
        damaged.map(|(key, value)| (key.to_owned(), value)).collect()
    }

    /// The wants that this node owes, now that the team has given up some bytes of a type.
    pub fn wants(&self, kind: TypeId) -> Vec<Content> {
        let want = |(key, value): (&str, Current)| {
            let origin = self[value.run].name.origin;
            let is_owed =
                self.standing(value).is_none() && self.wanted(kind, key, origin) != Some(value.version);
            is_owed.then(|| Content {
                key: want_key(origin, key),
                version: value.version,
                payload: Payload::plain(Bytes::new()),
            })
        };
        self.shown_entries(kind).filter_map(want).collect()
    }

    /// The last version of an origin's key that damage has taken from this node for good.
    pub fn wanted(&self, kind: TypeId, key: &str, origin: NodeId) -> Option<u64> {
        self.current(kind, &want_key(origin, key), self.me).map(|want| want.version)
    }

    /// The current values here that teammates want, each once. The caller must have them sent again.
    pub fn take_wanted_values(&mut self, kind: TypeId) -> Vec<Current> {
        let mut values = Vec::new();
        for (name, wants) in self.notes(kind, WANT) {
            let held = |(origin, key): (&str, &str)| self.current(kind, key, NodeId(origin.parse().ok()?));
            let Some(value) = name.split_once(' ').and_then(held) else { continue };
            for want in wants.into_iter().filter(|want| want.version > value.version) {
                let key = table::place_key(table::SUPPLIED, want);
                if self.teammates().contains(self[want.run].name.origin)
                    && table::load(&self.log, &key) != Some(value.version)
                {
                    table::save(&mut self.log, &key, &value.version);
                    values.push(value);
                }
            }
        }
        values.dedup();
        values
    }

    /// The table's entries for applications' keys.
    fn shown_entries(&self, kind: TypeId) -> impl Iterator<Item = (&str, Current)> {
        self.entries(kind, "")
            .filter(|(key, value)| !key.starts_with(HIDDEN) && self.get(value.run).is_some())
    }
}

fn want_key(origin: NodeId, key: &str) -> String {
    format!("{WANT}{} {key}", origin.0)
}
