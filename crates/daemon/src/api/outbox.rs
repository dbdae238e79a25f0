//! Sends replies that may be large, with a bound on the memory that they take together.
//!
//! A reply's size is known only once it has been read from the store. So a read first takes a share for the largest
//! record, and gives back what it does not need. The reply then leaves in chunks, as its client reads. Tonic's own
//! encoder would keep a buffer of the largest message's size for as long as a stream lasts.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use prost::Message;
use rille_client::MAX_MESSAGE_BYTES;
use rille_client::plain::{self, FrameSink, kind};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::{Request, Response, Result, Status};

use super::allowance::{Allowance, Share};
use super::connections::Parcel;
use super::inbox::PREFIX_BYTES;

/// A message up to this size is left to the connection's buffer, and needs no share.
/// Each chunk costs a system call and a wake-up.
pub const CHUNK_BYTES: usize = 256 << 10;
/// One of the largest replies is read while another leaves.
const LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// What one connection's replies may take while they wait to leave. A large one counts as one chunk.
const UNSENT_BYTES: usize = 8 * CHUNK_BYTES;
/// The clients repeat a read and resume a subscription, so giving one up loses nothing.
const PATIENCE: Duration = Duration::from_secs(1);

/// What the calls of one kind share.
#[derive(Clone)]
pub struct Outbox(Allowance);

/// A connection's reads. Its replies that have yet to leave have a budget, since small ones keep no share.
#[derive(Clone)]
pub struct ReadQueue {
    /// They ask for their shares one at a time. Those of other connections thus come between them.
    first: Arc<Mutex<()>>,
    /// That of a plain connection.
    sink: Option<Arc<FrameSink>>,
    unsent: Arc<Semaphore>,
    /// Time-sensitive values wait for no others.
    unsent_urgent: Arc<Semaphore>,
}

/// A reply's part of that budget. Its transport finds it in the response, and keeps it until the reply has left.
pub struct Unsent(OwnedSemaphorePermit);

/// What a read takes before it knows the size of its reply.
pub struct ReplyRoom(Unsent, Option<Share>);

impl Default for ReadQueue {
    fn default() -> Self {
        let budget = || Arc::new(Semaphore::new(UNSENT_BYTES));
        Self { first: Arc::default(), sink: None, unsent: budget(), unsent_urgent: budget() }
    }
}

impl Unsent {
    async fn take(budget: &Arc<Semaphore>) -> Self {
        Self(budget.clone().acquire_many_owned(CHUNK_BYTES as u32).await.expect("it is never closed"))
    }
}

impl ReadQueue {
    pub fn plain(sink: Arc<FrameSink>) -> Self {
        Self { sink: Some(sink), ..Self::default() }
    }

    /// Waits for room for a read of a time-sensitive type.
    pub async fn reserve_urgent(&self) -> ReplyRoom {
        ReplyRoom(Unsent::take(&self.unsent_urgent).await, None)
    }

    pub fn of<T>(request: &Request<T>) -> Self {
        request.extensions().get::<Self>().expect("each transport passes it on").clone()
    }
}

/// Where the messages of one call go.
pub struct Outlet {
    way: Way,
    allowance: Allowance,
}

/// How they get to the client.
pub enum Way {
    Grpc(mpsc::Sender<Bytes>),
    /// With the call's number.
    Plain(Arc<FrameSink>, u64),
}

/// The work of sending a call's messages, which its transport finds in the response and runs.
pub type Producer = Box<dyn FnOnce(Way) -> Pin<Box<dyn Future<Output = Result<()>> + Send>> + Send>;

impl Outbox {
    pub fn new() -> Self {
        Self(Allowance::new(LARGE_BYTES, PATIENCE))
    }

    /// Waits for a share that any reply fits in.
    pub async fn reserve(&self) -> Share {
        self.0.take(MAX_MESSAGE_BYTES).await
    }

    /// The same for a read. It first waits until the connection's earlier replies have left, or over gRPC most of them.
    pub async fn reserve_in_turn(&self, queue: &ReadQueue) -> ReplyRoom {
        let _first = queue.first.lock().await;
        if let Some(sink) = &queue.sink {
            let _ = sink.send(Vec::new()).await;
        }
        ReplyRoom(Unsent::take(&queue.unsent).await, Some(self.reserve().await))
    }

    /// Answers a call with one message.
    pub fn reply<M: Message + Default + 'static>(&self, message: M, room: ReplyRoom) -> Response<M> {
        let (ReplyRoom(mut unsent, share), bytes) = (room, message.encoded_len());
        unsent.0.split(CHUNK_BYTES.saturating_sub(bytes));
        let mut response = match bytes <= CHUNK_BYTES {
            true => message.into(),
            false => self.stream(M::default(), async |outlet| outlet.send(message, share).await),
        };
        response.extensions_mut().insert(Parcel::new(unsent));
        response
    }

    /// Answers a call with what `produce` sends, in place of `unsent`, which is there to satisfy the generated trait.
    pub fn stream<T, F>(&self, unsent: T, produce: impl FnOnce(Outlet) -> F + Send + 'static) -> Response<T>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let allowance = self.0.clone();
        let producer: Producer = Box::new(|way| Box::pin(produce(Outlet { way, allowance })));
        let mut response = Response::new(unsent);
        response.extensions_mut().insert(Parcel::new(producer));
        response
    }
}

impl Outlet {
    /// Returns once a small message could be sent without waiting.
    pub async fn ready(&self) {
        match &self.way {
            Way::Grpc(chunks) => drop(chunks.reserve().await),
            Way::Plain(sink, _) => drop(sink.send(Vec::new()).await),
        }
    }

    /// Returns once the connection has all but the last chunk.
    pub async fn send(&self, message: impl Message, mut share: Option<Share>) -> Result<()> {
        let encoded = self.way.encode(message);
        if encoded.len() <= CHUNK_BYTES {
            drop(share);
            self.way.send(encoded).await;
            return Ok(());
        }
        if let Some(share) = &mut share {
            share.split(share.num_permits().saturating_sub(encoded.len()));
        }
        for chunk in self.way.chunks(&encoded) {
            if self.allowance.unless_stalled(self.way.send(chunk)).await != Some(true) {
                return Err(Status::unavailable(
                    "the client stopped reading while others waited for the node",
                ));
            }
        }
        Ok(())
    }
}

impl Way {
    fn encode(&self, message: impl Message) -> Vec<u8> {
        if let Self::Plain(_, call) = self {
            return plain::message_frame(*call, &message);
        }
        let length = message.encoded_len();
        let mut encoded = Vec::with_capacity(PREFIX_BYTES + length);
        encoded.put_u8(0);
        encoded.put_u32(length as u32);
        message.encode_raw(&mut encoded);
        encoded
    }

    /// Copies, so that the last chunks do not keep the whole message in memory.
    fn chunks(&self, encoded: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let start = if matches!(self, Self::Plain(..)) { plain::HEAD_BYTES } else { 0 };
        let chunks = encoded[start..].chunks(CHUNK_BYTES);
        let last = chunks.len() - 1;
        chunks.enumerate().map(move |(index, chunk)| match self {
            Self::Grpc(_) => chunk.to_vec(),
            Self::Plain(_, call) => {
                plain::frame(if index == last { kind::MESSAGE } else { kind::PART }, *call, chunk)
            }
        })
    }

    /// False if the client has left.
    async fn send(&self, bytes: Vec<u8>) -> bool {
        match self {
            Self::Grpc(chunks) => chunks.send(bytes.into()).await.is_ok(),
            Self::Plain(sink, _) => sink.send(bytes).await.is_ok(),
        }
    }
}
