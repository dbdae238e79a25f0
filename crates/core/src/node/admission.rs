//! Decides whether a write is accepted, is refused, or waits until teammates have heard of the air that it needs.
//!
//! - A write waits for [`LONGEST_WAIT`] at most, and nothing of it is stored meanwhile.
//! - The writes of one type are decided in the order of their calls.

use std::collections::BTreeMap;

use rille_types::{Team, Time, TypeDef, TypeId};
use rille_urgent::{LONGEST_WAIT, Measured, Sizes, Ticket};
use rille_wire::bucket::Bucket;

use super::Node;
use crate::{Batch, CallId, Notice, Refusal, Write};

/// A time-sensitive type may use this many seconds of its budget at once.
const BURST_SECONDS: f64 = 2.0;

pub struct Admission {
    /// For each time-sensitive type, its budget of records.
    budgets: Vec<Option<Bucket>>,
    waiting: Vec<AdmissionWait>,
    /// When the next of those is decided at the latest.
    pub due: Time,
}

struct AdmissionWait {
    call: CallId,
    since: Time,
    wall_ms: u64,
    ticket: Ticket,
    kinds: Vec<TypeId>,
    batch: Batch,
    sizes: Sizes,
}

impl Admission {
    pub fn new(types: &[TypeDef], now: Time) -> Self {
        let budget = |def: &TypeDef| {
            let rate = def.limits?.max_rate;
            Some(Bucket::new(rate, rate * BURST_SECONDS + 1.0, now))
        };
        Self { budgets: types.iter().map(budget).collect(), waiting: Vec::new(), due: Time::NEVER }
    }

    /// Whether a write of one of these records' types waits.
    pub fn is_behind(&self, records: &[Write]) -> bool {
        self.waiting.iter().any(|write| records.iter().any(|record| write.kinds.contains(&record.kind)))
    }

    /// What the budgets of their types would be after `records`.
    fn spent(&self, now: Time, team: &Team, records: &[Write]) -> Result<BTreeMap<TypeId, Bucket>, Refusal> {
        let mut spent = BTreeMap::new();
        for Write { kind, .. } in records {
            let Some(budget) = self.budgets[kind.index()] else { continue };
            if !spent.entry(*kind).or_insert(budget).spend(now, 1.0) {
                let def = &team.types[kind.index()];
                let limits = def.limits.expect("only time-sensitive types have budgets");
                return Err(Refusal::OverRate(format!(
                    "a node may write {} {:?} records a second; write less often, or set `max_rate` in the team file",
                    limits.max_rate, def.name
                )));
            }
        }
        Ok(spent)
    }

    fn refund(&mut self, now: Time, records: &[Write]) {
        for record in records {
            self.budgets[record.kind.index()].iter_mut().for_each(|budget| _ = budget.spend(now, -1.0));
        }
    }
}

impl Node {
    pub(super) fn admit(&mut self, now: Time, wall_ms: u64, batch: Batch) -> Result<CallId, Refusal> {
        let records = batch.records();
        self.check_storable(records)?;
        self.urgent.check_living(now, records)?;
        let spent = self.admission.spent(now, &self.schema.team, records)?;
        let sizes = Sizes::of(&self.schema, records);
        spent.keys().for_each(|kind| self.price(now, *kind));
        let ticket = self.urgent.admit(
            now,
            &self.links,
            Measured(records, &sizes),
            self.admission.is_behind(records),
        )?;
        for (kind, budget) in spent {
            self.admission.budgets[kind.index()] = Some(budget);
        }
        let call = self.next_call();
        match ticket {
            None => self.accept(now, wall_ms, call, batch),
            Some(ticket) => {
                let mut kinds: Vec<_> = records.iter().map(|record| record.kind).collect();
                kinds.sort_unstable();
                kinds.dedup();
                self.admission.waiting.push(AdmissionWait {
                    call,
                    since: now,
                    wall_ms,
                    ticket,
                    kinds,
                    batch,
                    sizes,
                });
                self.admission.due = now;
            }
        }
        Ok(call)
    }

    /// Accepts or refuses the waiting writes whose turn has come.
    pub(super) fn decide_waiting_writes(&mut self, now: Time) {
        self.admission.due = Time::NEVER;
        if self.admission.waiting.is_empty() {
            return;
        }
        for mut write in std::mem::take(&mut self.admission.waiting) {
            let records = write.batch.records();
            if self.admission.is_behind(records) {
                self.admission.waiting.push(write);
                continue;
            }
            let due = self.urgent.known_at(write.ticket).min(write.since + LONGEST_WAIT);
            let outcome = self.check_storable(records).and_then(|()| {
                self.urgent.admit_waiting(now, &self.links, Measured(records, &write.sizes), due <= now)
            });
            match outcome {
                Ok(true) => {
                    write.batch.age += now - write.since;
                    self.accept(now, write.wall_ms, write.call, write.batch);
                }
                Ok(false) => {
                    self.admission.due = self.admission.due.min(due);
                    self.admission.waiting.push(write);
                }
                Err(refusal) => {
                    self.admission.refund(now, records);
                    self.notices.push_back(Notice::Refused(write.call, refusal));
                }
            }
        }
        let waiting = &self.admission.waiting;
        self.urgent.end_waits(|kind| waiting.iter().all(|write| !write.kinds.contains(&kind)));
    }
}
