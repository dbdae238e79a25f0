//! Keeps the types that the team file leaves out as they are, so that putting the file right brings all of them back.
//!
//! Their runs are not loaded. So whatever the node does to all its types after a disk fault passes them by, and is
//! noted for their return: catching up, entering damaged runs anew, and [lifting held writes](crate::values::hold).

use rille_log::RunNo;
use rille_types::{Policy, TypeId};

use crate::Store;
use crate::table::{self, StoredType};

impl Store {
    /// Whether a run is of a type that the team file lacks. Any other run that is not loaded has been lost.
    pub fn is_left_out(&self, no: RunNo) -> bool {
        self.get(no).is_none() && self.log.get(&table::key(table::RUN, &no.to_be_bytes())).is_some()
    }

    /// Has the node catch up when its team file gets the type of this name.
    pub fn note_missed(&mut self, name: &str) {
        if self.log.get(&missed_key(name)).is_none() {
            table::save(&mut self.log, &missed_key(name), &false);
        }
    }

    /// The same for all the types of this disk that the file lacks. With `is_damaged`, their records are entered anew too.
    pub(crate) fn note_all_missed(&mut self, is_damaged: bool) {
        let is_missed = |&(_, StoredType { number, policy, urgent }): &(_, StoredType)| {
            self.kind_of(number).is_none()
                && !urgent
                && (policy == Policy::Latest || policy == Policy::None && is_damaged)
        };
        let missed = table::load_tagged(&self.log, table::TYPE).filter(is_missed);
        for name in missed.map(|(name, _)| String::from_utf8_lossy(name).into_owned()).collect::<Vec<_>>() {
            match is_damaged {
                true => table::save(&mut self.log, &missed_key(&name), &true),
                false => self.note_missed(&name),
            }
        }
    }

    /// Takes up the types that have come back. Returns those that have missed damage.
    pub(super) fn take_missed(&mut self) -> Vec<TypeId> {
        let mut damaged = Vec::new();
        for kind in self.schema.ids() {
            let key = missed_key(&self.schema[kind].name);
            let Some(is_damaged) = table::load::<bool>(&self.log, &key) else { continue };
            self.log.delete(&key);
            damaged.extend(is_damaged.then_some(kind));
            if self.schema.is_bulk_latest(kind) {
                let mut regained =
                    if self.is_behind() { self.regained() } else { self.schema.ids().collect() };
                regained.retain(|other| *other != kind);
                self.set_regained(&regained);
            }
        }
        damaged
    }

    /// Pins the bases of a type's values again, before entering its records anew would supersede them.
    pub(super) fn read_values(&mut self, kind: TypeId) {
        let values = table::values(&self.log, self.type_prefix(kind), "").map(|(.., value)| value);
        for value in values.filter(|value| self.get(value.run).is_some()).collect::<Vec<_>>() {
            self.fetch(value);
        }
    }
}

fn missed_key(name: &str) -> Vec<u8> {
    table::key(table::MISSED, name.as_bytes())
}
