//! Saving records, and waiting for their replication.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;

use crate::connection::{Failure, Repeat, check_size};
use crate::plain::Streaming;
use crate::proto::{self, DeleteRequest, ReceiptGroup, RecordGroup, WriteRequest, WriteStreamReply};
use crate::{Client, Error, NewRecord, Policy, Receipt, RecordId, Result, clock};

/// Batches that a [`Writer`] holds before it makes its caller wait. The connection buffers more.
const QUEUED_BATCHES: usize = 8;
/// A larger payload gets a group to itself, which costs less than copying it.
const JOINED_BYTES: usize = 4 << 10;

/// The records of a request, without their payloads. Their receipts take over their types and keys.
type Sent = Vec<NewRecord>;

/// How a wait for replication ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replication {
    /// Another node has fsynced the record.
    Replicated,
    /// The record is [lost](Confirmation::Lost).
    Expired,
    /// No node will confirm the record, but it [may have arrived](Confirmation::Unknown), or may yet.
    Unknown,
}

/// What became of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// A node that the wait was for has fsynced it.
    Received,
    /// It is lost, has been overtaken after a disk fault, or will not reach such a node.
    Lost,
    /// It may have arrived, and no answer can come any more. It is time-sensitive and has expired, or the named node
    /// has been retired.
    Unknown,
}

impl From<Confirmation> for Replication {
    fn from(confirmation: Confirmation) -> Self {
        match confirmation {
            Confirmation::Received => Self::Replicated,
            Confirmation::Lost => Self::Expired,
            Confirmation::Unknown => Self::Unknown,
        }
    }
}

impl Client {
    /// Saves one record, and returns once it is fsynced.
    pub async fn write(&self, kind: &str, key: &str, payload: impl Into<Bytes>) -> Result<Receipt> {
        let mut receipts = self.write_batch([NewRecord::new(kind, key, payload)]).await?;
        receipts.pop().ok_or(Error::BadAnswer("receipt"))
    }

    /// Saves records together. The node accepts all of them or none.
    pub async fn write_batch(&self, records: impl IntoIterator<Item = NewRecord>) -> Result<Vec<Receipt>> {
        self.write_batch_made_at(records, clock::now()).await
    }

    /// Like [`write_batch`](Self::write_batch), for records that have waited in the program. The age of time-sensitive
    /// ones counts from `made`, which is a reading of [`clock::now`].
    pub async fn write_batch_made_at(
        &self,
        records: impl IntoIterator<Item = NewRecord>,
        made: Duration,
    ) -> Result<Vec<Receipt>> {
        let (request, sent) = self.write_request(records, made)?;
        let request = &request;
        let write = self.connection.call_in_order(Repeat::Never, |mut node, sent_us| async move {
            node.write(WriteRequest { sent_us, ..request.clone() }).await
        });
        self.take_receipts(write.await?.groups, sent)
    }

    /// Deletes a key of a `latest` type that is not time-sensitive, whoever wrote it. Returns once that is fsynced.
    pub async fn delete(&self, kind: &str, key: &str) -> Result<Receipt> {
        let after = self.floors().highest(kind, key);
        let delete = self.connection.call_in_order(Repeat::Never, |mut node, sent_us| async move {
            node.delete(DeleteRequest { kind: kind.into(), key: key.into(), after, sent_us }).await
        });
        self.take_deletion_receipt(delete.await?)
    }

    /// The same for all keys that begin with `prefix`, which may have 100 bytes. One record takes the place of their values and
    /// deletions, and frees their room.
    pub async fn delete_prefix(&self, kind: &str, prefix: &str) -> Result<Receipt> {
        let after = self.floors().highest_under(kind, prefix);
        let delete = self.connection.call_in_order(Repeat::Never, |mut node, sent_us| async move {
            node.delete_prefix(DeleteRequest { kind: kind.into(), key: prefix.into(), after, sent_us }).await
        });
        self.take_deletion_receipt(delete.await?)
    }

    /// The highest deletion of `key` or of a prefix of it that this client has seen, or zero.
    #[doc(hidden)]
    pub fn deletion_floor(&self, kind: &str, key: &str) -> u64 {
        self.floors().of_deletions(kind, key)
    }

    fn take_deletion_receipt(
        &self,
        proto::Receipt { id, key, version, .. }: proto::Receipt,
    ) -> Result<Receipt> {
        let id = id.ok_or(Error::BadAnswer("receipt"))?;
        self.floors().note_deletion(&id.kind, &key, &id.origin, version);
        Ok(Receipt { id, key, version })
    }

    /// Opens a stream, for writing without waiting for each fsync. Read the [`Receipts`] while sending.
    ///
    /// The stream ends with its node. Batches that have no answer by then may or may not be saved.
    pub async fn write_stream(&self) -> Result<(Writer, Receipts)> {
        let mut ends = None;
        let open = self.connection.call(Repeat::Safe, |mut node| {
            let (batches, queued) = mpsc::channel(QUEUED_BATCHES);
            let (awaiting, unanswered) = mpsc::unbounded_channel();
            ends = Some((batches, unanswered));
            let requests = ReceiverStream::new(queued).map(move |(request, sent)| {
                let _ = awaiting.send(sent);
                request
            });
            async move { node.write_stream(requests).await }
        });
        let replies = open.await?;
        let (batches, unanswered) = ends.expect("a call that succeeded has been tried");
        Ok((Writer { client: self.clone(), batches }, Receipts { client: self.clone(), replies, unanswered }))
    }

    /// Waits until another node has fsynced the record, across restarts of this one.
    pub async fn wait_replicated(&self, receipt: &Receipt) -> Result<Replication> {
        Ok(self.confirm(receipt, None).await?.into())
    }

    /// Waits until the teammate `node` has fsynced the record, however many hops away it is.
    pub async fn wait_received(&self, receipt: &Receipt, node: &str) -> Result<Replication> {
        Ok(self.confirm(receipt, Some(node)).await?.into())
    }

    /// Waits for the teammate `node`, or else for any, and tells a record that is lost from one whose fate is unknown.
    pub async fn confirm(&self, receipt: &Receipt, node: Option<&str>) -> Result<Confirmation> {
        let record = &request_for(receipt);
        let wait = self.connection.call(Repeat::Safe, |mut api| async move {
            match node {
                None => api.wait_replicated(record.clone()).await,
                Some(node) => {
                    api.wait_received(proto::WaitReceivedRequest {
                        receipt: Some(record.clone()),
                        node: node.into(),
                    })
                    .await
                }
            }
        });
        Ok(match wait.await? {
            proto::Replication { unconfirmed: true, .. } => Confirmation::Unknown,
            proto::Replication { expired: true, .. } => Confirmation::Lost,
            _ => Confirmation::Received,
        })
    }

    fn write_request(
        &self,
        records: impl IntoIterator<Item = NewRecord>,
        made: Duration,
    ) -> Result<(WriteRequest, Sent)> {
        let called_us = Some(made.as_micros() as u64);
        let mut records: Vec<_> = records.into_iter().collect();
        let mut request = WriteRequest { called_us, group_receipts: true, ..Default::default() };
        if let [NewRecord { kind, key, payload }] = &mut records[..] {
            let after = self.floors().highest(kind, key);
            request.records.push(proto::NewRecord {
                kind: kind.clone(),
                key: key.clone(),
                payload: take(payload),
                after,
            });
        } else {
            let is_small = |record: &NewRecord| record.payload.len() <= JOINED_BYTES;
            let alike = records
                .chunk_by_mut(|left, right| left.kind == right.kind && is_small(left) && is_small(right));
            request.groups = alike.map(|alike| self.group(alike)).collect();
        }
        check_size(&request)?;
        Ok((request, records))
    }

    /// Takes the payloads out of some records of one type.
    fn group(&self, records: &mut [NewRecord]) -> RecordGroup {
        let kind = records[0].kind.clone();
        let keys = records.iter().map(|record| record.key.as_str());
        let floors = self.floors();
        let afters = if floors.has_any(&kind) {
            keys.clone().map(|key| floors.highest(&kind, key)).collect()
        } else {
            Vec::new()
        };
        drop(floors);
        let has_keys = keys.clone().any(|key| !key.is_empty());
        let keys = if has_keys { keys.map(str::to_owned).collect() } else { Vec::new() };
        // A payload too large for this is too large for `check_size`.
        let sizes = records.iter().map(|record| record.payload.len() as u32).collect();
        let payloads = match records {
            [only] => take(&mut only.payload),
            _ => {
                let mut joined = Vec::with_capacity(records.iter().map(|record| record.payload.len()).sum());
                records.iter_mut().for_each(|record| joined.extend_from_slice(&take(&mut record.payload)));
                joined.into()
            }
        };
        RecordGroup { kind, payloads, sizes, keys, afters }
    }

    fn take_receipts(&self, groups: Vec<ReceiptGroup>, sent: Sent) -> Result<Vec<Receipt>> {
        if groups.is_empty() && !sent.is_empty() {
            return Err(Error::Invalid("the node is older than this client; upgrade it".into()));
        }
        let (mut receipts, mut sent) = (Vec::with_capacity(sent.len()), sent.into_iter());
        let mut floors = self.floors();
        for ReceiptGroup { origin, boot, policy, seqs, versions, .. } in groups {
            for ((seq, version), NewRecord { kind, key, .. }) in seqs.into_iter().zip(versions).zip(&mut sent)
            {
                if policy == i32::from(Policy::Latest) {
                    floors.raise(&kind, &key, &origin, version);
                }
                let id = RecordId { kind, origin: origin.clone(), boot, seq };
                receipts.push(Receipt { id, key, version });
            }
        }
        Ok(receipts)
    }
}

/// The sending half of [`Client::write_stream`]. Drop it to end the stream.
#[derive(Debug)]
pub struct Writer {
    client: Client,
    batches: mpsc::Sender<(WriteRequest, Sent)>,
}

impl Writer {
    /// Queues one batch. It is saved only when [`Receipts`] says so.
    pub async fn send(&self, records: impl IntoIterator<Item = NewRecord>) -> Result<()> {
        self.send_above(records, &[]).await
    }

    /// The same. The record of a batch of one gets a higher version than the client has seen of these keys of its type.
    #[doc(hidden)]
    pub async fn send_above(
        &self,
        records: impl IntoIterator<Item = NewRecord>,
        keys: &[String],
    ) -> Result<()> {
        let (mut request, sent) = self.client.write_request(records, clock::now())?;
        for record in &mut request.records {
            record.after = keys
                .iter()
                .map(|key| self.client.floors().highest(&record.kind, key))
                .fold(record.after, u64::max);
        }
        self.batches
            .send((request, sent))
            .await
            .map_err(|_| Error::OutcomeUnknown("the write stream has ended".into()))
    }
}

/// The receiving half of [`Client::write_stream`].
#[derive(Debug)]
pub struct Receipts {
    client: Client,
    replies: Streaming<WriteStreamReply>,
    unanswered: mpsc::UnboundedReceiver<Sent>,
}

impl Receipts {
    /// The answer to the next batch, or `None` once the [`Writer`] is dropped and every batch is answered.
    /// The stream goes on after a refusal, and ends after [`Error::OutcomeUnknown`].
    pub async fn next(&mut self) -> Option<Result<Vec<Receipt>>> {
        let reply = self.replies.message().await.transpose()?;
        let sent = self.unanswered.try_recv().unwrap_or_default();
        Some(match reply.map_err(Failure::from) {
            Ok(WriteStreamReply { refusal: None, groups, .. }) => self.client.take_receipts(groups, sent),
            Ok(WriteStreamReply { refusal: Some(proto::Refusal { code, message }), .. }) => {
                Err(Error::refusal(code.into(), &message).unwrap_or(Error::OutcomeUnknown(message)))
            }
            Err(Failure::Refused(error)) => Err(Error::OutcomeUnknown(error.to_string())),
            Err(Failure::Broken(cause) | Failure::NotSent(cause)) => Err(Error::gone(cause)),
            Err(Failure::Crowded) => unreachable!("the stream is connected"),
        })
    }
}

fn request_for(receipt: &Receipt) -> proto::Receipt {
    let Receipt { id, key, version } = receipt.clone();
    proto::Receipt { id: Some(id), key, version, ..Default::default() }
}
