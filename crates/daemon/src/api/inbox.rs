//! Reads requests, with a bound on the memory that they take together.
//!
//! gRPC puts each message's length before it. A large message is read only once it has a share of the allowance, and
//! until then HTTP/2's flow control keeps all but its start in the client. Small ones never wait, so poses pass.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use prost::Message;
use rille_client::MAX_MESSAGE_BYTES;
use tokio::sync::Semaphore;
use tonic::{Result, Status};

use super::allowance::{Allowance, Share};
use super::census;

/// A flag for compression, and the length.
pub const PREFIX_BYTES: usize = 5;
/// What a client may send ahead on one call. A message up to this size is in the node before it could be held back.
pub const WINDOW_BYTES: usize = 256 << 10;
/// One of the largest messages is read while another is saved.
const LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A write that is given up is not repeated by its client, so only a client that is surely frozen loses its share.
const PATIENCE: Duration = Duration::from_secs(10);
/// What may have been sent ahead by all the calls that wait: a window each for 512 large ones.
const QUEUED_BYTES: usize = 512 * WINDOW_BYTES;
/// Up to this size a message takes no more than its call does anyway, and is not counted.
const SLIGHT_BYTES: usize = 4 << 10;

/// What all calls share.
#[derive(Clone)]
pub struct Limits {
    large: Allowance,
    queued: Arc<Semaphore>,
}

impl Limits {
    pub fn new() -> Self {
        Self { large: Allowance::new(LARGE_BYTES, PATIENCE), queued: Arc::new(Semaphore::new(QUEUED_BYTES)) }
    }

    async fn admit(&self, length: usize) -> Result<Admission> {
        if length > MAX_MESSAGE_BYTES {
            return Err(Status::out_of_range(format!(
                "the request has {length} bytes; a record may have 16 MiB, and a batch 17 MiB"
            )));
        } else if length <= SLIGHT_BYTES {
            return Ok(Admission::default());
        }
        let queued =
            self.queued.clone().try_acquire_many_owned(length.min(WINDOW_BYTES) as u32).map_err(|_| {
                Status::resource_exhausted(
                    "too many large calls wait for the node; make fewer of them at once",
                )
            })?;
        let large = if length > WINDOW_BYTES { Some(self.large.take(length).await) } else { None };
        Ok(Admission { _queued: Some(queued), large })
    }
}

/// Counts a message against the limits until it is dropped.
#[derive(Default)]
pub struct Admission {
    _queued: Option<Share>,
    large: Option<Share>,
}

/// The messages of one call.
pub struct Inbox {
    method: String,
    body: Incoming,
    /// Received, and not yet part of a message.
    unread: Bytes,
    /// What is still to come of a message that has been refused.
    refused_bytes: usize,
    /// Whether the call itself has failed, and not just one of its messages.
    is_broken: bool,
    limits: Limits,
}

impl Inbox {
    pub fn new(method: &str, body: Incoming, limits: Limits) -> Self {
        Self { method: method.into(), body, unread: Bytes::new(), refused_bytes: 0, is_broken: false, limits }
    }

    /// Whether more messages may follow the last error.
    pub fn can_go_on(&self) -> bool {
        !self.is_broken
    }

    /// The next message, decoded, or `None` at the end.
    pub async fn next_decoded<M: Message + Default>(&mut self) -> Result<Option<(M, Admission)>> {
        let Some((message, admission)) = self.next().await? else { return Ok(None) };
        let decoded = M::decode(message.slice(PREFIX_BYTES..));
        Ok(Some((decoded.map_err(|error| Status::invalid_argument(error.to_string()))?, admission)))
    }

    /// The next message with its prefix, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<(Bytes, Admission)>> {
        self.is_broken = true;
        while self.refused_bytes > 0 {
            if !self.fill().await? {
                return Ok(None);
            }
            self.refused_bytes -= self.unread.split_to(self.unread.len().min(self.refused_bytes)).len();
        }
        let mut message = BytesMut::new();
        while message.len() < PREFIX_BYTES {
            if !self.read_towards(PREFIX_BYTES, &mut message).await? {
                return if message.is_empty() { Ok(None) } else { Err(cut_short()) };
            }
        }
        if message[0] != 0 {
            return Err(Status::unimplemented("the node takes no compressed requests"));
        }
        let length = (&message[1..]).get_u32() as usize;
        let admission = self.limits.admit(length).await.map_err(|refusal| self.refuse(length, refusal))?;
        let large = self.limits.large.clone();
        message.reserve(length);
        while message.len() < PREFIX_BYTES + length {
            let step = self.read_towards(PREFIX_BYTES + length, &mut message);
            let read =
                if admission.large.is_some() { large.unless_stalled(step).await } else { Some(step.await) };
            let Some(read) = read else {
                let cause = "the client stopped sending while others waited for the node";
                return Err(
                    self.refuse(PREFIX_BYTES + length - message.len(), Status::resource_exhausted(cause))
                );
            };
            if !read? {
                return Err(cut_short());
            }
        }
        self.is_broken = false;
        census::check(&self.method, &message[PREFIX_BYTES..])?;
        Ok(Some((message.freeze(), admission)))
    }

    /// Has the rest of a message passed over.
    fn refuse(&mut self, rest: usize, refusal: Status) -> Status {
        (self.refused_bytes, self.is_broken) = (rest, false);
        refusal
    }

    /// Adds to `message` without passing `length`. False at the end of the call.
    async fn read_towards(&mut self, length: usize, message: &mut BytesMut) -> Result<bool> {
        let is_open = self.fill().await?;
        message.extend_from_slice(&self.unread.split_to(self.unread.len().min(length - message.len())));
        Ok(is_open)
    }

    /// Waits for the next frame, if nothing is unread. False at the end of the call.
    async fn fill(&mut self) -> Result<bool> {
        if self.unread.is_empty() {
            let Some(frame) = self.body.frame().await else { return Ok(false) };
            self.unread =
                frame.map_err(|error| Status::from_error(error.into()))?.into_data().unwrap_or_default();
        }
        Ok(true)
    }
}

fn cut_short() -> Status {
    Status::invalid_argument("the request ends in the middle of a message")
}
