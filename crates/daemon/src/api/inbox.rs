//! Reads requests, with a bound on the memory that they take together.
//!
//! Both transports put each message's length before it. A large message is read only once it has a share of the allowance, and
//! until then flow control keeps all but its start in the client. Small ones never wait, so poses pass.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use prost::Message;
use rille_client::plain::{FrameHead, HEAD_BYTES, PROMPT_BYTES, kind};
use rille_client::{MAX_MESSAGE_BYTES, Socket};
use tokio::io::{AsyncReadExt, BufReader};
use tokio::sync::{Semaphore, mpsc};
use tonic::{Result, Status};

use super::allowance::{Allowance, Share};
use super::census;

/// gRPC's flag for compression, and the length.
pub const PREFIX_BYTES: usize = 5;
/// One of the largest messages is read while another is saved.
const LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A write that is given up is not repeated by its client, so only a client that is surely frozen loses its share.
const PATIENCE: Duration = Duration::from_secs(10);
/// What may have been sent ahead by all the calls that wait: [`PROMPT_BYTES`] each for 512 large ones.
const QUEUED_BYTES: usize = 512 * PROMPT_BYTES;
/// Up to this size a message takes no more than its call does anyway, and is not counted.
const SLIGHT_BYTES: usize = 4 << 10;

/// What all calls share, and what keeps those of one connection from taking all of it.
#[derive(Clone)]
pub struct Limits {
    large: Allowance,
    queued: Arc<Semaphore>,
    /// For a connection's large messages until they have arrived. It is half of `large`, so a frozen client leaves the rest.
    arriving: Allowance,
    /// One place for a connection's call, for when others have taken all of `queued`.
    spare: Arc<Semaphore>,
}

impl Limits {
    pub fn new() -> Self {
        Self::sharing(Allowance::new(LARGE_BYTES, PATIENCE), Arc::new(Semaphore::new(QUEUED_BYTES)))
    }

    pub fn for_connection(&self) -> Self {
        Self::sharing(self.large.clone(), self.queued.clone())
    }

    fn sharing(large: Allowance, queued: Arc<Semaphore>) -> Self {
        let (arriving, spare) = (Allowance::new(MAX_MESSAGE_BYTES, PATIENCE), Arc::new(Semaphore::new(1)));
        Self { large, queued, arriving, spare }
    }

    /// Waits for the next bytes of a large message, unless its client stalls while another call waits for either of its shares.
    async fn unless_stalled<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        self.large.unless_stalled(self.arriving.unless_stalled(step)).await.flatten()
    }

    /// Also returns the share that a large message keeps until it has arrived.
    async fn admit(&self, length: usize) -> Result<(Admission, Option<Share>)> {
        if length > MAX_MESSAGE_BYTES {
            return Err(Status::out_of_range(format!(
                "the request has {length} bytes; a record may have 16 MiB, and a batch 17 MiB"
            )));
        } else if length <= SLIGHT_BYTES {
            return Ok(Default::default());
        }
        let queued = self.queued.clone().try_acquire_many_owned(length.min(PROMPT_BYTES) as u32);
        let queued = queued.or_else(|_| self.spare.clone().try_acquire_owned()).map_err(|_| {
            Status::resource_exhausted("too many large calls wait for the node; make fewer of them at once")
        })?;
        let (arriving, large) = match length > PROMPT_BYTES {
            true => (Some(self.arriving.take(length).await), Some(self.large.take(length).await)),
            false => (None, None),
        };
        Ok((Admission { _queued: Some(queued), large }, arriving))
    }
}

/// Counts a message against the limits until it is dropped.
#[derive(Default)]
pub struct Admission {
    _queued: Option<Share>,
    large: Option<Share>,
}

/// The messages of one gRPC call, of one plain connection, or of one request that has been announced on that.
pub struct Inbox {
    method: String,
    feed: Feed,
    /// What is still to come of a message that has been refused.
    refused_bytes: usize,
    /// Whether the call itself has failed, and not just one of its messages.
    is_broken: bool,
    limits: Limits,
}

enum Feed {
    /// With what is received, and not yet part of a message.
    Grpc(Incoming, Bytes),
    Plain(BufReader<Socket>),
    Parts(mpsc::Receiver<Bytes>),
}

impl Inbox {
    pub fn grpc(method: &str, body: Incoming, limits: Limits) -> Self {
        let feed = Feed::Grpc(body, Bytes::new());
        Self { method: method.into(), feed, refused_bytes: 0, is_broken: false, limits }
    }

    pub fn plain(socket: Socket, limits: Limits) -> Self {
        let feed = Feed::Plain(BufReader::new(socket));
        Self { method: String::new(), feed, refused_bytes: 0, is_broken: false, limits }
    }

    /// For the request that a plain connection has just announced.
    pub fn of_parts(&self, parts: mpsc::Receiver<Bytes>) -> Self {
        let (method, limits) = (self.method.clone(), self.limits.clone());
        Self { method, feed: Feed::Parts(parts), refused_bytes: 0, is_broken: false, limits }
    }

    /// The name of the call, or of a plain connection's last.
    pub fn method(&self) -> &str {
        &self.method
    }

    /// Whether more messages may follow the last error.
    pub fn can_go_on(&self) -> bool {
        !self.is_broken
    }

    /// The call's next message, decoded, or `None` at the end.
    pub async fn next_decoded<M: Message + Default>(&mut self) -> Result<Option<(M, Admission)>> {
        let (message, admission) = if matches!(self.feed, Feed::Grpc(..)) {
            let Some((message, admission)) = self.next().await? else { return Ok(None) };
            (message.slice(PREFIX_BYTES..), admission)
        } else {
            match self.next_head().await? {
                FrameHead { kind: kind::MESSAGE, length, .. } => {
                    self.content(BytesMut::new(), length as usize, || ()).await?
                }
                FrameHead { kind: kind::END, .. } => return Ok(None),
                _ => {
                    return Err(Status::invalid_argument(
                        "a stream of requests needs a connection of its own",
                    ));
                }
            }
        };
        Ok(Some((decode(message)?, admission)))
    }

    /// A gRPC call's next message with its prefix, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<(Bytes, Admission)>> {
        let Some(prefix) = self.next_start(PREFIX_BYTES).await? else { return Ok(None) };
        if prefix[0] != 0 {
            return Err(Status::unimplemented("the node takes no compressed requests"));
        }
        let length = (&prefix[1..]).get_u32() as usize;
        self.content(prefix, length, || ()).await.map(Some)
    }

    /// A plain connection's next frame, up to its content.
    pub async fn next_head(&mut self) -> Result<FrameHead> {
        let head = FrameHead::decode(&self.next_start(HEAD_BYTES).await?.ok_or_else(closing)?);
        if matches!(head.kind, kind::CALL | kind::ANNOUNCE) {
            let name = self.part(head.detail.into()).await?;
            self.method.replace_range(.., &String::from_utf8_lossy(&name));
        }
        Ok(head)
    }

    /// The next `length` bytes, which do not count against the limits.
    pub async fn part(&mut self, length: usize) -> Result<Bytes> {
        Ok(self.next_start(length).await?.ok_or_else(cut_short)?.freeze())
    }

    /// The next `length` bytes after any refused message, or `None` at the end.
    async fn next_start(&mut self, length: usize) -> Result<Option<BytesMut>> {
        self.is_broken = true;
        let mut start = BytesMut::with_capacity(length);
        while self.refused_bytes > 0 {
            let part = self.refused_bytes.min(PROMPT_BYTES);
            start.reserve(part);
            if !self.feed.read_towards(part, &mut start).await? {
                return Ok(None);
            }
            self.refused_bytes -= start.len();
            start.clear();
        }
        while start.len() < length {
            if !self.feed.read_towards(length, &mut start).await? {
                return if start.is_empty() { Ok(None) } else { Err(cut_short()) };
            }
        }
        Ok(Some(start))
    }

    /// Adds a message of `length` bytes to `prefix`, once the limits allow it. Then it first calls `proceed`.
    pub async fn content(
        &mut self,
        prefix: BytesMut,
        length: usize,
        proceed: impl FnOnce(),
    ) -> Result<(Bytes, Admission)> {
        let (admission, _arriving) =
            self.limits.admit(length).await.map_err(|refusal| self.refuse(length, refusal))?;
        proceed();
        let (start, end, mut message) = (prefix.len(), prefix.len() + length, prefix);
        message.reserve(length);
        while message.len() < end {
            let step = self.feed.read_towards(end, &mut message);
            let read = match admission.large {
                Some(_) => self.limits.unless_stalled(step).await,
                None => Some(step.await),
            };
            let Some(read) = read else {
                let cause = "the client stopped sending while others waited for the node";
                return Err(self.refuse(end - message.len(), Status::resource_exhausted(cause)));
            };
            if !read? {
                return Err(cut_short());
            }
        }
        self.is_broken = false;
        census::check(&self.method, &message[start..])?;
        Ok((message.freeze(), admission))
    }

    /// Has the rest of a message passed over.
    pub fn refuse(&mut self, rest: usize, refusal: Status) -> Status {
        (self.refused_bytes, self.is_broken) = (rest, false);
        refusal
    }
}

impl Feed {
    /// Adds to `message` without passing `length`. False at the end.
    async fn read_towards(&mut self, length: usize, message: &mut BytesMut) -> Result<bool> {
        let lacking = length - message.len();
        match self {
            Self::Plain(socket) => Ok(socket.read_buf(&mut message.limit(lacking)).await? > 0),
            Self::Parts(parts) => {
                let part = parts.recv().await.ok_or_else(closing)?;
                message.extend_from_slice(part.get(..lacking).unwrap_or(&part));
                Ok(true)
            }
            Self::Grpc(body, unread) => {
                if unread.is_empty() {
                    let Some(frame) = body.frame().await else { return Ok(false) };
                    *unread = frame
                        .map_err(|error| Status::from_error(error.into()))?
                        .into_data()
                        .unwrap_or_default();
                }
                message.extend_from_slice(&unread.split_to(unread.len().min(lacking)));
                Ok(true)
            }
        }
    }
}

pub fn decode<M: Message + Default>(message: Bytes) -> Result<M> {
    M::decode(message).map_err(|error| Status::invalid_argument(error.to_string()))
}

fn closing() -> Status {
    Status::unavailable("the node is closing the connection")
}

fn cut_short() -> Status {
    Status::invalid_argument("the request ends in the middle of a message")
}
