//! Writes, single and streamed, with a bound on what may wait for the disk.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use rille_client::proto::{self, WriteRequest, WriteStreamReply};
use rille_core::{Notice, Write};
use rille_types::Urgency;
use tokio::sync::{Semaphore, oneshot};
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Result, Status, Streaming};

use super::{replies, requests};
use crate::shared::Shared;

/// Bulk bytes that may be accepted and not yet saved; a larger write goes alone. This bounds memory, and the
/// size of the commit that a pose may have to wait for.
const UNSAVED_BYTES: usize = 4 << 20;
/// What a record costs beside its payload, roughly.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// Requests of one stream that may wait for their replies.
const STREAM_DEPTH: usize = 4096;

#[derive(Clone)]
pub struct Writer {
    shared: Arc<Shared>,
    room: Arc<Semaphore>,
}

/// A write that the node has accepted, or the reason why it has not.
type Submitted = Result<oneshot::Receiver<Notice>>;

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, room: Arc::new(Semaphore::new(UNSAVED_BYTES)) }
    }

    /// Returns once the records are saved.
    pub async fn write(&self, request: WriteRequest) -> Result<Vec<proto::Receipt>> {
        self.saved(&mut self.submit(request).await).await
    }

    /// One reply for each request, in order. Requests are taken while earlier ones wait, so they share commits.
    pub fn stream(
        self,
        mut requests: Streaming<WriteRequest>,
    ) -> impl Stream<Item = Result<WriteStreamReply>> {
        let submitter = self.clone();
        let submissions = async_stream::try_stream! {
            while let Some(request) = requests.message().await? {
                yield submitter.submit(request).await;
            }
        };
        async_stream::stream! {
            let mut submissions = pin!(submissions);
            let mut waiting: VecDeque<Submitted> = VecDeque::new();
            // How the requests ended. What was accepted before an error is still answered.
            let mut end: Option<Result<()>> = None;
            while end.is_none() || !waiting.is_empty() {
                let has_room = end.is_none() && waiting.len() < STREAM_DEPTH;
                tokio::select! {
                    biased;
                    Some(saved) = async { Some(self.saved(waiting.front_mut()?).await) } => {
                        waiting.pop_front();
                        yield stream_reply(saved);
                    }
                    next = submissions.next(), if has_room => match next {
                        Some(Ok(submitted)) => waiting.push_back(submitted),
                        Some(Err(error)) => end = Some(Err(error)),
                        None => end = Some(Ok(())),
                    }
                }
            }
            if let Some(Err(error)) = end {
                yield Err(error);
            }
        }
    }

    async fn submit(&self, request: WriteRequest) -> Submitted {
        let records = requests::writes(self.shared.team(), request)?;
        let room = match self.bulk_bytes(&records).min(UNSAVED_BYTES) {
            0 => None,
            bytes => self.room.clone().acquire_many_owned(bytes as u32).await.ok(),
        };
        let wall_ms = self.shared.clock.wall_ms();
        self.shared.give_input(|boot, now| {
            let call = boot.node.write(now, wall_ms, records).map_err(replies::refusal)?;
            Ok(boot.answer_to(call, room))
        })?
    }

    /// Time-sensitive records do not count: they have budgets of their own, and must not wait.
    fn bulk_bytes(&self, records: &[Write]) -> usize {
        let types = &self.shared.team().types;
        let bulk =
            records.iter().filter(|record| types[record.kind.index()].urgency != Urgency::TimeSensitive);
        bulk.map(|record| record.payload.len() + record.key.len() + RECORD_OVERHEAD_BYTES).sum()
    }

    /// It may be cancelled, and called again.
    async fn saved(&self, submitted: &mut Submitted) -> Result<Vec<proto::Receipt>> {
        let answer = submitted.as_mut().map_err(|refusal| refusal.clone())?;
        match answer.await.map_err(|_| self.shared.why_ended())? {
            Notice::Saved(_, receipts) => Ok(receipts
                .into_iter()
                .map(|receipt| replies::receipt(self.shared.team(), receipt))
                .collect()),
            other => Err(replies::mismatch(other)),
        }
    }
}

/// A refusal is one reply. The end of the boot ends the stream, since later writes must not pass a lost one.
fn stream_reply(saved: Result<Vec<proto::Receipt>, Status>) -> Result<WriteStreamReply> {
    match saved {
        Ok(receipts) => Ok(WriteStreamReply { receipts, refusal: None }),
        Err(error) if matches!(error.code(), Code::Unavailable | Code::Internal) => Err(error),
        Err(refused) => {
            let refusal =
                proto::Refusal { code: refused.code().into(), message: refused.message().to_owned() };
            Ok(WriteStreamReply { receipts: Vec::new(), refusal: Some(refusal) })
        }
    }
}
