//! Keeps the versions of a busy key from outrunning the wall clock (P4).
//!
//! Versions count milliseconds, and each write of a key needs its own. A writer that is faster than that runs ahead, and
//! would beat what other nodes write after it has finished. So its call is answered only when the clock has caught up.
//! The keys of a time-sensitive type count as one, because no two of its records share a version.
//!
//! Only the lead that this node's own writes have made is waited for, on the monotonic clock. One that comes from a wrong
//! clock or a wrong `after` holds nobody up.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{Policy, Time, TypeId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::schema::Schema;
use crate::store::tombstone::plain_key;
use crate::store::{Section, Store};
use crate::tempo::ms;
use crate::{CallId, Notice, Receipt, Refusal, Write};

/// The time that one version stands for.
const STEP: Duration = ms(1);
/// A longer lead is saved, since a restart may take less than that.
const SAVED_LEAD: Duration = ms(20);
/// The receipts that may wait for the clock. Nothing else holds back writers that do not wait for their answers.
const MOST_RECEIPTS: usize = 1 << 17;

pub struct Pace {
    /// For each key that is ahead, when the clock reaches its last version.
    level_at: FxHashMap<(TypeId, String), Time>,
    /// By then it has reached those that the last boot gave out.
    inherited: Time,
    /// By then it has reached the lead that is saved, if one is.
    saved: Option<Time>,
    answers: BTreeMap<(Time, CallId), Vec<Receipt>>,
    receipts: usize,
}

/// What a write shares its lead with.
pub fn paced(schema: &Schema, kind: TypeId, key: &str) -> (TypeId, String) {
    (kind, if schema.is_urgent(kind) { "" } else { plain_key(key) }.to_owned())
}

impl Pace {
    pub fn new(store: &Store, now: Time) -> Self {
        let saved = store.load(Section::Lead, &[]).map(|millis| now + ms(millis));
        let inherited = saved.unwrap_or(Time::ZERO);
        Self { level_at: FxHashMap::default(), inherited, saved, answers: BTreeMap::new(), receipts: 0 }
    }

    /// Refuses a write that would have to wait, while too many do.
    pub fn check_memory(&self, now: Time, schema: &Schema, records: &[Write]) -> Result<(), Refusal> {
        if self.receipts < MOST_RECEIPTS {
            return Ok(());
        }
        let mut seen = FxHashSet::default();
        for Write { kind, key, .. } in
            records.iter().filter(|record| schema[record.kind].policy == Policy::Latest)
        {
            let key = plain_key(key);
            let is_ahead = self.level_at.get(&paced(schema, *kind, key)) > Some(&(now + SAVED_LEAD));
            if is_ahead || !seen.insert((kind, key)) {
                return Err(Refusal::OverRate(format!(
                    "a node answers 1,000 writes a second of one key, and {} wait for that; write {key:?} of {:?} less often",
                    self.receipts, schema[*kind].name
                )));
            }
        }
        Ok(())
    }

    /// Notes a write whose version is `lead` steps ahead of the clock. Returns from when its call may be answered.
    pub fn count(&mut self, now: Time, key: (TypeId, String), lead: u64) -> Time {
        if lead == 0 {
            return Time::ZERO;
        }
        let level_at = self.level_at.entry(key).or_insert(self.inherited);
        *level_at = now + ms(lead).min(*level_at - now + STEP);
        *level_at - STEP
    }

    /// Stages what the next boot must know of a write that is to be answered at `due`.
    pub fn save(&mut self, store: &mut Store, now: Time, due: Time) {
        if due > now + SAVED_LEAD && self.saved < Some(due) {
            self.saved = Some(due);
            store.save(Section::Lead, &[], &((due - now).as_millis() as u64));
        }
    }

    /// Takes the answer to a write that is saved.
    pub fn answer_at(&mut self, due: Time, call: CallId, receipts: Vec<Receipt>) {
        self.receipts += receipts.len();
        self.answers.insert((due, call), receipts);
    }

    /// When the next answer is due.
    pub fn due(&self) -> Time {
        self.answers.keys().next().map_or(Time::NEVER, |(due, _)| *due)
    }

    pub fn take_due(&mut self, now: Time) -> impl Iterator<Item = Notice> {
        std::iter::from_fn(move || {
            let ((_, call), receipts) = (self.due() <= now).then(|| self.answers.pop_first())??;
            self.receipts -= receipts.len();
            Some(Notice::Saved(call, receipts))
        })
    }

    /// Forgets the leads that the clock has made up.
    pub fn sweep(&mut self, store: &mut Store, now: Time) {
        self.level_at.retain(|_, level_at| now < *level_at);
        self.level_at.shrink_to_fit();
        if self.saved.take_if(|saved| *saved <= now).is_some() {
            store.delete(Section::Lead, &[]);
        }
    }
}
