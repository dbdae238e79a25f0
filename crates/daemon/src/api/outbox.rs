//! Sends replies that may be large, with a bound on the memory that they take together.
//!
//! A reply's size is known only once it has been read from the store. So a read first takes a share for the largest
//! record, and gives back what it does not need. The reply then leaves in chunks, as its client reads. Tonic's own
//! encoder would keep a buffer of the largest message's size for as long as a stream lasts.

use std::convert::Infallible;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use http_body_util::StreamBody;
use hyper::HeaderMap;
use hyper::body::Frame;
use prost::Message;
use rille_client::{FRAME_BYTES, MAX_MESSAGE_BYTES};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;
use tonic::{Response, Result, Status};

use super::allowance::{Allowance, Share};
use super::connections::Parcel;
use super::inbox::PREFIX_BYTES;

/// A message up to this size is left to the connection's buffer, and needs no share.
const CHUNK_BYTES: usize = FRAME_BYTES as usize;
/// One of the largest replies is read while another leaves.
const LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// The clients repeat a read and resume a subscription, so giving one up loses nothing.
const PATIENCE: Duration = Duration::from_secs(1);

/// What the calls of one kind share.
#[derive(Clone)]
pub struct Outbox(Allowance);

/// Where the messages of one call go.
pub struct Outlet {
    chunks: mpsc::Sender<Bytes>,
    allowance: Allowance,
}

impl Outbox {
    pub fn new() -> Self {
        Self(Allowance::new(LARGE_BYTES, PATIENCE))
    }

    /// Waits for a share that any reply fits in.
    pub async fn reserve(&self) -> Share {
        self.0.take(MAX_MESSAGE_BYTES).await
    }

    /// Answers a call with one message.
    pub fn reply<M: Message + Default + 'static>(&self, message: M, share: Option<Share>) -> Response<M> {
        if message.encoded_len() <= CHUNK_BYTES {
            return message.into();
        }
        self.stream(M::default(), async |outlet| outlet.send(message, share).await)
    }

    /// Answers a call with what `produce` sends, in place of `unsent`, which is there to satisfy the generated trait.
    ///
    /// It runs as a task of its own, because the body of a reply is not polled while its client does not read.
    pub fn stream<T, F>(&self, unsent: T, produce: impl FnOnce(Outlet) -> F) -> Response<T>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (chunks, mut queued) = mpsc::channel(1);
        let producer =
            AbortOnDropHandle::new(tokio::spawn(produce(Outlet { chunks, allowance: self.0.clone() })));
        let frames = async_stream::stream! {
            while let Some(chunk) = queued.recv().await {
                yield Ok::<_, Infallible>(Frame::data(chunk));
            }
            let outcome = producer.await.unwrap_or_else(|error| Err(Status::internal(error.to_string())));
            let mut trailers = HeaderMap::new();
            // It fails only on details and metadata, which the node does not send.
            let _ = outcome.err().unwrap_or_else(|| Status::ok("")).add_header(&mut trailers);
            yield Ok(Frame::trailers(trailers));
        };
        let mut response = Response::new(unsent);
        response.extensions_mut().insert(Parcel::new(Body::new(StreamBody::new(frames))));
        response
    }
}

impl Outlet {
    /// Returns once a small message could be sent without waiting.
    pub async fn ready(&self) {
        let _ = self.chunks.reserve().await;
    }

    /// Returns once the connection has all but the last chunk.
    pub async fn send(&self, message: impl Message, mut share: Option<Share>) -> Result<()> {
        let encoded = encode(message);
        if encoded.len() <= CHUNK_BYTES {
            drop(share);
            let _ = self.chunks.send(encoded.into()).await;
            return Ok(());
        }
        if let Some(share) = &mut share {
            share.split(share.num_permits().saturating_sub(encoded.len()));
        }
        for chunk in encoded.chunks(CHUNK_BYTES) {
            // A copy, so that the last chunks do not keep the whole message in memory.
            let sent = self.allowance.unless_stalled(self.chunks.send(Bytes::copy_from_slice(chunk))).await;
            if !matches!(sent, Some(Ok(()))) {
                return Err(Status::unavailable(
                    "the client stopped reading while others waited for the node",
                ));
            }
        }
        Ok(())
    }
}

fn encode(message: impl Message) -> Vec<u8> {
    let length = message.encoded_len();
    let mut encoded = Vec::with_capacity(PREFIX_BYTES + length);
    encoded.put_u8(0);
    encoded.put_u32(length as u32);
    message.encode(&mut encoded).expect("a vector grows as needed");
    encoded
}
