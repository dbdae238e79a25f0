//! The planned writes, and waits for their replication.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rille_check::{Digest, Observation, Phase};
use rille_client::{Error, NewRecord, Receipt, Replication};
use rille_scenario::{Fault, FaultKind, PlannedWrite};
use rille_types::{Policy, Time, TypeId};

use super::{Plan, Session};

/// Waiting on every write would double a node's calls, so each type has one wait at a time, this far apart.
const WAIT_GAP: Duration = Duration::from_secs(1);
/// History and backlog are saved in batches of about this size. A record counts for 100 bytes more than it has.
const BATCH_BYTES: usize = 1 << 20;

impl Session<'_> {
    /// Makes each write at its time, whether or not those before it have been answered.
    pub async fn write(&self, plan: &mut Plan<PlannedWrite>) -> Result<Infallible> {
        let types = &self.recorder.team.types;
        let mut next_wait = vec![Time::ZERO; types.len()];
        let (mut writes, mut waits) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                () = self.recorder.reach(plan.peek().map_or(Time::NEVER, |write| write.at)) => {
                    writes.extend(plan.next().map(|write| self.write_one(write)));
                }
                Some(saved) = writes.next() => {
                    if let Some((kind, receipt)) = saved?
                        && types[kind.index()].policy != Policy::None
                        && next_wait[kind.index()] <= self.recorder.clock.now()
                    {
                        next_wait[kind.index()] = Time::NEVER;
                        waits.push(self.wait_replicated(receipt));
                    }
                }
                Some(kind) = waits.next() => next_wait[kind?.index()] = self.recorder.clock.now() + WAIT_GAP,
            }
        }
    }

    /// Saves records as fast as the node takes them.
    pub async fn save_all(&self, writes: impl Iterator<Item = PlannedWrite>, phase: Phase) -> Result<()> {
        let mut writes = writes.peekable();
        while writes.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |write: &PlannedWrite| {
                let first = bytes == 0;
                bytes += write.size + 100;
                first || bytes <= BATCH_BYTES
            };
            let (calls, records): (Vec<_>, Vec<_>) = std::iter::from_fn(|| writes.next_if(&mut fits))
                .map(|write| self.call(self.recorder.clock.now(), write, phase))
                .unzip();
            let receipts = self.client.write_batch(records).await?;
            ensure!(receipts.len() == calls.len(), "it gave {} receipts for {}", receipts.len(), calls.len());
            calls.into_iter().zip(&receipts).try_for_each(|(call, receipt)| self.saved(call, receipt))?;
        }
        Ok(())
    }

    async fn write_one(&self, write: PlannedWrite) -> Result<Option<(TypeId, Receipt)>> {
        let kind = write.kind;
        // The checker and the node count the age from the same moment, however long this thread is held up after it.
        let called = self.recorder.clock.now();
        let (call, record) = self.call(called, write, Phase::Run);
        match self.client.write_batch_made_at([record], self.recorder.clock.for_client(called)).await {
            Ok(mut receipts) => {
                let receipt = receipts.pop().context("it gave no receipt")?;
                return self.saved(call, &receipt).map(|()| Some((kind, receipt)));
            }
            Err(Error::OutcomeUnknown(_)) => self.recorder.observe(Observation::WriteCutOff { call }),
            Err(refusal) => {
                match refusal {
                    Error::DiskFull(_) => self.recorder.observe(Observation::NoRoom(self.node)),
                    Error::OverRate(_) => self.recorder.observe(Observation::OverRate(call)),
                    _ => {}
                }
                let expected = self.scenario_sets_limit(kind, &refusal);
                self.recorder.observe(Observation::WriteRefused {
                    call,
                    reason: refusal.to_string(),
                    expected,
                });
            }
        }
        Ok(None)
    }

    fn call(&self, at: Time, write: PlannedWrite, phase: Phase) -> (u64, NewRecord) {
        let Self { node, recorder, .. } = *self;
        let record =
            NewRecord::new(&recorder.team.types[write.kind.index()].name, &write.key, write.payload());
        let (call, PlannedWrite { kind, key, .. }) = (recorder.new_call(), write);
        let payload = Digest::of(&record.payload);
        recorder.checker().observe(at, Observation::WriteCalled { call, node, kind, key, payload, phase });
        (call, record)
    }

    fn saved(&self, call: u64, receipt: &Receipt) -> Result<()> {
        let id = self.recorder.record_id(&receipt.id)?;
        self.recorder.observe(Observation::WriteSaved { call, id, version: receipt.version });
        Ok(())
    }

    fn scenario_sets_limit(&self, kind: TypeId, refusal: &Error) -> bool {
        match refusal {
            Error::TooLarge(_) => self.scenario.sets_max_bytes(kind),
            Error::CatchingUp(_) => {
                let loses_disk = |it: &Fault| {
                    it.node == self.node && matches!(it.kind, FaultKind::Wipe | FaultKind::Rollback(..))
                };
                self.scenario.sets_max_bytes(kind) && self.scenario.faults.iter().any(loses_disk)
            }
            Error::OverRate(_) => true,
            Error::DiskFull(_) => self.scenario.nodes[self.node.index()].disk_budget.is_some(),
            _ => false,
        }
    }

    async fn wait_replicated(&self, receipt: Receipt) -> Result<TypeId> {
        let id = self.recorder.record_id(&receipt.id)?;
        let outcome = self.client.wait_replicated(&receipt).await;
        self.recorder.observe(match outcome.context("it refused to wait for replication")? {
            Replication::Replicated => Observation::Replicated(id),
            Replication::Expired | Replication::Unknown => Observation::Expired(id),
        });
        Ok(id.kind)
    }
}
