//! Keeps the versions of a busy key from outrunning the wall clock (P4).
//!
//! Versions count milliseconds, and each write of a key needs its own. A writer that is faster than that runs ahead, and
//! would beat what other nodes write after it has finished. So its call is answered only when the clock has caught up.
//! The keys of a time-sensitive type count as one, unless it is so fast that they share versions.
//!
//! A boot's time-sensitive clock passes every lead, for all keys. So those leads stay within what any restart may add to it: a
//! burst of two seconds, which `max_rate` sees to, and for a fast type [`MOST_LEAD`].
//!
//! Only the lead that this node's own writes have made is waited for, on the monotonic clock. One that comes from a wrong
//! clock or a wrong `after` holds nobody up. Nodes that write one key stack their leads, so each waits for its own as many times as they are.
//! Together they are then no faster than the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{Policy, Time, TypeDef, TypeId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::intervals::ms;
use crate::schema::Schema;
use crate::store::values::tombstone::plain_key;
use crate::store::{Section, Store};
use crate::{CallId, Notice, Receipt, Refusal, Write};

/// The time that one version stands for.
const STEP: Duration = ms(1);
/// A longer lead is saved, since a restart may take less than that.
const SAVED_LEAD: Duration = ms(20);
/// A time-sensitive type is written too fast once its answers wait for longer than this.
const PATIENCE: Duration = ms(1000);
/// How far a node's writes may put a key of a fast type ahead.
const MOST_LEAD: Duration = ms(2000);
/// The receipts that may wait for the clock. Nothing else holds back writers that do not wait for their answers.
const MOST_RECEIPTS: usize = 1 << 17;

#[derive(Default)]
pub struct Pace {
    /// For each key that is ahead, when the clock reaches its last version.
    level_at: FxHashMap<(TypeId, String), Time>,
    /// By then it has reached those that the last boot gave out.
    inherited: BTreeMap<Group, Time>,
    /// By then it has reached the leads that are saved, and those of the write that is being accepted.
    saved: BTreeMap<Group, Time>,
    unsaved: BTreeMap<Group, Time>,
    answers: BTreeMap<(Time, CallId), Vec<Receipt>>,
    receipts: usize,
}

/// What has one lead across a restart: a time-sensitive type, or all the others.
type Group = Option<TypeId>;

fn group(schema: &Schema, kind: TypeId) -> Group {
    schema.is_urgent(kind).then_some(kind)
}

fn lead_key(store: &Store, group: Group) -> Vec<u8> {
    group.map_or_else(Vec::new, |kind| store.type_prefix(kind).into())
}

/// What a write shares its lead with.
fn paced(schema: &Schema, kind: TypeId, key: &str) -> (TypeId, String) {
    (kind, if schema[kind].is_numbered_by_version() { "" } else { plain_key(key) }.to_owned())
}

impl Pace {
    pub fn new(store: &Store, now: Time) -> Self {
        let load = |group| Some((group, now + ms(store.load(Section::Lead, &lead_key(store, group))?)));
        let saved: BTreeMap<_, _> =
            store.schema.ids().map(|kind| group(&store.schema, kind)).filter_map(load).collect();
        Self { inherited: saved.clone(), saved, ..Self::default() }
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

    /// Refuses a write that would put a key of a fast type too far ahead.
    pub fn check_fast_keys(&self, now: Time, schema: &Schema, records: &[Write]) -> Result<(), Refusal> {
        let mut leads = FxHashMap::default();
        let is_paced = |def: &TypeDef| def.is_fast() && def.policy == Policy::Latest;
        for Write { kind, key, .. } in records.iter().filter(|record| is_paced(&schema[record.kind])) {
            let present =
                || self.level_at.get(&paced(schema, *kind, key)).map_or(Duration::ZERO, |at| *at - now);
            let lead = leads.entry((kind, key)).or_insert_with(present);
            *lead += STEP;
            if *lead > MOST_LEAD {
                return Err(Refusal::OverRate(format!(
                    "a node takes 1,000 writes a second of one time-sensitive key, and 2,000 in a burst; write {key:?} of {:?} \
                     less often",
                    schema[*kind].name
                )));
            }
        }
        Ok(())
    }

    /// Notes a write whose version is `lead` steps ahead of the clock. Returns from when its call may be answered.
    pub fn count(&mut self, now: Time, store: &Store, kind: TypeId, key: &str, lead: u64) -> Time {
        let schema = &*store.schema;
        if lead == 0 {
            return Time::ZERO;
        }
        let group = group(schema, kind);
        let inherited = self.inherited.get(&group).copied().unwrap_or(Time::ZERO);
        let level_at = self.level_at.entry(paced(schema, kind, key)).or_insert(inherited);
        let writers = if schema.is_tabled(kind) { store.writers(kind, key).len() } else { 1 };
        *level_at = now + ms(lead).min(*level_at - now + STEP * writers as u32);
        let due = *level_at - STEP;
        // All of a fast type's keys would inherit the lead of one.
        if !schema[kind].is_fast() && due > now + SAVED_LEAD && self.saved.get(&group) < Some(&due) {
            self.saved.insert(group, due);
            self.unsaved.insert(group, due);
        }
        due
    }

    /// Stages what the next boot must know of the writes that have been counted.
    pub fn save(&mut self, store: &mut Store, now: Time) {
        for (group, due) in std::mem::take(&mut self.unsaved) {
            store.save(Section::Lead, &lead_key(store, group), &((due - now).as_millis() as u64));
        }
    }

    /// Takes the answer to a write that is saved.
    pub fn answer_at(&mut self, due: Time, call: CallId, receipts: Vec<Receipt>) {
        self.receipts += receipts.len();
        self.answers.insert((due, call), receipts);
    }

    /// Refuses the records of a time-sensitive type whose answers have fallen behind.
    pub fn check_lead(&self, now: Time, schema: &Schema, records: &[Write]) -> Result<(), Refusal> {
        let is_behind = |record: &&Write| {
            schema.is_urgent(record.kind)
                && self.level_at.get(&paced(schema, record.kind, &record.key)) > Some(&(now + PATIENCE))
        };
        match records.iter().find(is_behind) {
            Some(record) => Err(Refusal::OverRate(format!(
                "a node answers 1,000 writes a second of one key, or of a time-sensitive type whose `max_rate` is no higher, and \
                 this stream is far ahead of that; write {:?} of {:?} less often",
                record.key, schema[record.kind].name
            ))),
            None => Ok(()),
        }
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
        for (group, _) in self.saved.extract_if(.., |_, saved| *saved <= now) {
            store.delete(Section::Lead, &lead_key(store, group));
        }
    }
}
