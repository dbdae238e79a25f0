//! Writes, single and streamed, with a bound on what may wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use rille_client::proto::{self, WriteReply, WriteRequest, WriteStreamReply};
use rille_core::{Batch, Notice, Write};
use rille_types::{BootId, Urgency};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_stream::Stream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Result, Status};

use super::inbox::Inbox;
use super::replies::Form;
use super::{packing, replies, requests};
use crate::shared::Shared;

/// Bulk bytes that may be accepted and not yet saved; a larger write goes alone. This bounds memory, and the
/// size of the commit that a pose may have to wait for.
const UNSAVED_BYTES: usize = 4 << 20;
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
        Self { shared, room: Arc::new(Semaphore::new(UNSAVED_BYTES)) }
    }

    /// Returns once the records are saved.
    pub async fn write(&self, mut inbox: Inbox) -> Result<WriteReply> {
        let missing = || Status::invalid_argument("the call has no request");
        let (request, _admission) = inbox.next_decoded().await?.ok_or_else(missing)?;
        self.saved(self.submit(self.shared.boot_id()?, request).await).await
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
        while let Some((request, admission)) = requests.next_decoded().await? {
            let records = requests::record_count(&request).clamp(1, UNANSWERED_RECORDS);
            let submitted = self.submit(boot, request).await;
            // Before the wait for a client that may never read.
            drop(admission);
            let _ = queue.send((submitted, take(&unanswered, records).await));
        }
        Ok(())
    }

    async fn submit(&self, boot: BootId, request: WriteRequest) -> Submitted {
        let count = requests::record_count(&request);
        if count > MAX_BATCH_RECORDS {
            return Err(Status::out_of_range(format!(
                "a batch has {count} records, and may have {MAX_BATCH_RECORDS}"
            )));
        }
        let (form, called_us) = (Form::asked_by(&request), request.called_us);
        let records = requests::writes(self.shared.team(), request)?;
        let mut batch = Batch::new(self.shared.team(), records);
        if batch.to_compress().next().is_some() {
            self.shared.with_same_boot(boot, |boot, now| boot.node.find_bases(now, &mut batch))?;
        }
        let mut batch = packing::compress(batch).await?;
        let room = take(&self.room, self.bulk_bytes(batch.records()).min(UNSAVED_BYTES)).await;
        self.shared.wake_driver();
        self.shared.with_same_boot(boot, |boot, now| {
            batch.age = called_us.map_or(Duration::ZERO, |called| {
                rille_client::clock::now().saturating_sub(Duration::from_micros(called))
            });
            let call =
                boot.node.write_batch(now, self.shared.clock.wall_ms(), batch).map_err(replies::refusal)?;
            Ok(Accepted { answer: boot.answer_to(call, room), form })
        })?
    }

    /// Time-sensitive records do not count: they have budgets of their own, and must not wait.
    fn bulk_bytes(&self, records: &[Write]) -> usize {
        let types = &self.shared.team().types;
        let bulk =
            records.iter().filter(|record| types[record.kind.index()].urgency != Urgency::TimeSensitive);
        bulk.map(|record| record.payload.len() + record.key.len() + RECORD_OVERHEAD_BYTES).sum()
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
