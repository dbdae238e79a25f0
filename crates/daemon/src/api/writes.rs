//! Writes and deletions, single and streamed, with a bound on what may wait for the disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use rille_client::proto::{self, WriteReply, WriteRequest, WriteStreamReply};
use rille_core::{Batch, Notice, Write};
use rille_types::{BootId, Policy, Urgency};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_stream::Stream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Result, Status};

use super::inbox::{Admission, Inbox};
use super::order::{Order, Subject, heed_cancellation};
use super::replies::Form;
use super::{packing, replies, requests, strangers};
use crate::shared::Shared;
use crate::steady::Reading;

/// Bulk bytes that may be accepted and not yet saved; a larger write goes alone. This bounds memory, and the
/// size of the commit that a pose may have to wait for.
const UNSAVED_BYTES: usize = 4 << 20;
/// The bulk bytes that pass those with a time-sensitive record of their batch. So much joins any commit.
const COMPANION_BYTES: usize = 64 << 10;
/// What a record costs beside its payload, roughly.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// With the longest names and keys, the receipts of this many records still fit in one reply.
const MAX_BATCH_RECORDS: usize = 32_768;
/// Records of one stream whose replies have not been sent.
const UNANSWERED_RECORDS: usize = 16_384;

#[derive(Clone)]
pub struct Writer {
    shared: Arc<Shared>,
    room: Arc<Semaphore>,
    order: Arc<Order>,
}

/// A write that the node has accepted.
struct Accepted {
    answer: oneshot::Receiver<Notice>,
    form: Form,
}

/// Or the reason why it has not.
type Submitted = Result<Accepted>;

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, room: Arc::new(Semaphore::new(UNSAVED_BYTES)), order: Arc::default() }
    }

    /// Returns once the records are saved.
    pub async fn write(&self, request: WriteRequest, admission: Admission) -> Result<WriteReply> {
        heed_cancellation(request.sent_us).await;
        self.saved(self.submit(self.shared.boot_id()?, request, admission, None).await).await
    }

    /// Takes a request that the daemon has made of another call, in its order among those on `subject`. Returns the wait for the save.
    pub async fn submit_decoded(
        &self,
        request: WriteRequest,
        subject: Subject,
    ) -> Result<impl Future<Output = Result<WriteReply>> + use<>> {
        let accepted =
            self.submit(self.shared.boot_id()?, request, Admission::default(), Some(subject)).await?;
        let writer = self.clone();
        Ok(async move { writer.saved(Ok(accepted)).await })
    }

    /// Returns once the deletion is saved.
    pub async fn delete(&self, request: proto::DeleteRequest, is_prefix: bool) -> Result<proto::Receipt> {
        let proto::DeleteRequest { kind, key, after, sent_us } = request;
        strangers::defer_types(&self.shared, [&kind])?;
        let kind = requests::kind(self.shared.team(), &kind)?;
        heed_cancellation(sent_us).await;
        let answer = self.shared.give_input(|boot, now| {
            let wall_ms = self.shared.clock.wall_ms();
            let call = if is_prefix {
                self.order.admit_across(Subject::prefixes(kind), Subject::keys(kind), sent_us, None)?;
                self.order.admit(&[Subject::prefixes(kind)], sent_us, None)?;
                boot.node.delete_prefix(now, wall_ms, kind, &key, after)
            } else {
                self.order.admit_across(Subject::keys(kind), Subject::prefixes(kind), sent_us, None)?;
                self.order.admit(&[Subject::of((kind, &key))], sent_us, None)?;
                boot.node.delete(now, wall_ms, kind, &key, after)
            };
            Result::<_>::Ok(boot.answer_to(call.map_err(replies::refusal)?, None))
        })??;
        match answer.await.map_err(|_| self.shared.why_ended())? {
            Notice::Saved(_, mut receipts) if receipts.len() == 1 => {
                Ok(replies::receipt(self.shared.team(), receipts.remove(0)))
            }
            Notice::Refused(_, refusal) => Err(replies::refusal(refusal)),
            other => Err(replies::mismatch(other)),
        }
    }

    /// One reply for each request, in order. Requests are taken while earlier ones wait, so they share commits.
    ///
    /// A stream belongs to one boot, so that a later write cannot pass one that a failed commit has lost.
    pub fn stream(self, requests: Inbox) -> Result<impl Stream<Item = Result<WriteStreamReply>>> {
        let (queue, mut queued) = mpsc::unbounded_channel();
        // A task of its own: a stream whose replies are not read is not polled, and must not sit on `room`.
        let submitter = tokio::spawn(self.clone().submit_all(self.shared.boot_id()?, requests, queue));
        let submitter = AbortOnDropHandle::new(submitter);
        Ok(async_stream::try_stream! {
            while let Some((submitted, _place)) = queued.recv().await {
                yield stream_reply(self.saved(submitted).await)?;
            }
            submitter.await.map_err(|error| Status::internal(error.to_string()))??;
        })
    }

    async fn submit_all(
        self,
        boot: BootId,
        mut requests: Inbox,
        queue: mpsc::UnboundedSender<(Submitted, Option<OwnedSemaphorePermit>)>,
    ) -> Result<()> {
        let unanswered = Arc::new(Semaphore::new(UNANSWERED_RECORDS));
        while let Some(next) = requests.next_decoded().await.transpose() {
            let (records, submitted) = match next {
                Ok((request, admission)) => {
                    (requests::record_count(&request), self.submit(boot, request, admission, None).await)
                }
                Err(refusal) if requests.can_go_on() => (0, Err(refusal)),
                Err(error) => return Err(error),
            };
            let places = if submitted.is_ok() { records.clamp(1, UNANSWERED_RECORDS) } else { 1 };
            let _ = queue.send((submitted, take(&unanswered, places).await));
        }
        Ok(())
    }

    /// The admission ends with the commit, before any wait for a client that may never read.
    async fn submit(
        &self,
        boot: BootId,
        request: WriteRequest,
        admission: Admission,
        subject: Option<Subject>,
    ) -> Submitted {
        let count = requests::record_count(&request);
        if count > MAX_BATCH_RECORDS {
            return Err(Status::out_of_range(format!(
                "a batch has {count} records, and may have {MAX_BATCH_RECORDS}"
            )));
        }
        let (form, called_us, sent_us) = (Form::asked_by(&request), request.called_us, request.sent_us);
        let in_groups = request.groups.iter().map(|group| &group.kind);
        strangers::defer_types(
            &self.shared,
            request.records.iter().map(|record| &record.kind).chain(in_groups),
        )?;
        let records = requests::writes(self.shared.team(), request)?;
        let born_us = self.birth(&records, called_us.or(sent_us))?;
        let has_value = |record: &&Write| self.shared.team().types[record.kind.index()].policy != Policy::All;
        let keys: Vec<_> = records
            .iter()
            .filter(has_value)
            .map(|record| Subject::of((record.kind, &record.key)))
            .chain(subject)
            .collect();
        let kinds: BTreeSet<_> = records.iter().filter(has_value).map(|record| record.kind).collect();
        let mut batch = Batch::new(self.shared.team(), records);
        if batch.to_compress().next().is_some() {
            self.shared.with_same_boot(boot, |boot, now| boot.node.find_bases(now, &mut batch))?;
        }
        let mut batch = packing::compress(batch).await?;
        // An empty batch waits for all that are being saved.
        let bytes = if count == 0 { UNSAVED_BYTES } else { self.bulk_bytes(batch.records()) };
        let room = take(&self.room, bytes.min(UNSAVED_BYTES)).await;
        if sent_us.is_none() && self.order.may_be_overtaken(&keys, called_us) {
            // As for a stream's batches, which have no turn of their own before this.
            heed_cancellation(sent_us).await;
        }
        self.shared.wake_driver();
        self.shared.with_same_boot(boot, |boot, now| {
            for kind in kinds {
                self.order.admit_across(Subject::keys(kind), Subject::prefixes(kind), sent_us, called_us)?;
            }
            self.order.admit(&keys, sent_us, called_us)?;
            batch.age = born_us.map(|born| Reading::now().most_time_since(born)).unwrap_or_default();
            let call =
                boot.node.write_batch(now, self.shared.clock.wall_ms(), batch).map_err(replies::refusal)?;
            Ok(Accepted { answer: boot.answer_to(call, Some(Box::new((room, admission)))), form })
        })?
    }

    /// The time from which the age of a batch's time-sensitive records counts, if it has any. A request without a time may have
    /// waited in its client for longer than they live (P5).
    fn birth(&self, records: &[Write], called_us: Option<u64>) -> Result<Option<u64>> {
        let mut types = records.iter().map(|record| &self.shared.team().types[record.kind.index()]);
        let Some(def) = types.find(|def| def.urgency == Urgency::TimeSensitive) else { return Ok(None) };
        let now_us = Reading::now().boot_time;
        let fault = match called_us {
            Some(called) if called <= now_us => return Ok(called_us),
            Some(called) => format!("has {called} while that clock reads {now_us}"),
            None => "has none".into(),
        };
        Err(Status::invalid_argument(format!(
            "{:?} records expire, so their write needs `called_us`, the time of the call in microseconds of CLOCK_BOOTTIME, \
             and this one {fault}",
            def.name
        )))
    }

    /// Time-sensitive records do not count: they have budgets of their own, and must not wait. So a little that comes
    /// along with one does not count either.
    fn bulk_bytes(&self, records: &[Write]) -> usize {
        let types = &self.shared.team().types;
        let is_bulk = |record: &&Write| types[record.kind.index()].urgency != Urgency::TimeSensitive;
        let bulk = records.iter().filter(is_bulk);
        let bytes = bulk.map(|record| record.payload.len() + record.key.len() + RECORD_OVERHEAD_BYTES).sum();
        if bytes <= COMPANION_BYTES && !records.iter().all(|record| is_bulk(&record)) { 0 } else { bytes }
    }

    async fn saved(&self, submitted: Submitted) -> Result<WriteReply> {
        let Accepted { answer, form } = submitted?;
        match answer.await.map_err(|_| self.shared.why_ended())? {
            Notice::Saved(_, receipts) => Ok(replies::saved(self.shared.team(), receipts, form)),
            Notice::Refused(_, refusal) => Err(replies::refusal(refusal)),
            other => Err(replies::mismatch(other)),
        }
    }
}

/// Waits for `amount` of `room`. Whoever needs none does not queue behind those who do.
async fn take(room: &Arc<Semaphore>, amount: usize) -> Option<OwnedSemaphorePermit> {
    if amount == 0 { None } else { room.clone().acquire_many_owned(amount as u32).await.ok() }
}

/// A refusal is one reply. The end of the boot ends the stream.
fn stream_reply(saved: Result<WriteReply>) -> Result<WriteStreamReply> {
    match saved {
        Ok(WriteReply { receipts, groups }) => Ok(WriteStreamReply { receipts, groups, refusal: None }),
        Err(error) if matches!(error.code(), Code::Unavailable | Code::Internal) => Err(error),
        Err(refused) => {
            let refusal =
                proto::Refusal { code: refused.code().into(), message: refused.message().to_owned() };
            Ok(WriteStreamReply { refusal: Some(refusal), ..Default::default() })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rille_types::{NodeDir, NodeId, TeamKey};

    use super::*;
    use crate::clock::Clock;
    use crate::directory::{Identity, create_node};

    #[tokio::test]
    async fn a_warning_takes_a_small_record_past_the_writes_that_wait_for_the_disk() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = NodeDir::new(scratch.path());
        let team = "format = 1\nname = 'test'\nnode = [{ name = 'a' }, { name = 'b' }]\ntype = [\
            { name = 'warning', policy = 'all', urgency = 'time-sensitive', expiry = '2s' },\
            { name = 'finding', policy = 'all', urgency = 'key', compress = false }]";
        create_node(&dir, team, &TeamKey([7; 32]), NodeId(0)).unwrap();
        let shared =
            Arc::new(Shared::new(Identity::read(&dir).unwrap(), dir, Clock::start(Default::default())));
        shared.start_boot().await.unwrap();

        let (writer, boot) = (Writer::new(shared.clone()), shared.boot_id().ok().unwrap());
        let _unsaved = take(&writer.room, UNSAVED_BYTES).await;
        let record = |kind: &&str| proto::NewRecord { kind: (*kind).into(), ..Default::default() };
        for (kinds, passes) in [(&["warning", "finding"][..], true), (&["finding"], false)] {
            let request = WriteRequest {
                records: kinds.iter().map(record).collect(),
                called_us: Some(Reading::now().boot_time),
                ..Default::default()
            };
            let submitted = tokio::time::timeout(
                Duration::ZERO,
                writer.submit(boot, request, Admission::default(), None),
            )
            .await;
            assert_eq!(submitted.is_ok(), passes, "{kinds:?}");
        }
    }
}
