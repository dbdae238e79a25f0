//! Serves a connection of gRPC.
//!
//! This drives HTTP/2 itself, since tonic's server has no limit on connections. It also ends a call whose deadline
//! has passed with `CANCELLED`, which clients take for a broken connection. Here each client keeps its own deadline.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Bytes, Frame, Incoming};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rille_client::plain::PROMPT_BYTES;
use rille_client::proto::node_server::NodeServer;
use rille_client::{MAX_MESSAGE_BYTES, Socket};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::Service;

use super::calls::Calls;
use super::connections::{Gate, Parcel};
use super::inbox::{self, Inbox, Limits};
use super::outbox::{CHUNK_BYTES, Producer, ReadQueue, Unsent, Way};

/// The most that HTTP/2 allows, so that calls which wait for their turn never stall another on their connection.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Calls that time out during a stall are read together with their cancellations. HTTP/2 libraries take a few of those
/// for an attack and end the connection, which would cut off the client's writes too.
const CANCELLED_CALLS: usize = 100_000;

/// Returns when the client has left. Once the node is `stopping`, it takes no more calls and returns when the open ones have ended.
pub async fn serve(
    calls: Arc<Calls>,
    socket: Socket,
    limits: Limits,
    gate: Gate,
    stopping: &CancellationToken,
) {
    // Replies have no limit: one key can have a value of the largest size from each origin.
    let service = NodeServer::from_arc(calls).max_decoding_message_size(MAX_MESSAGE_BYTES);
    // It tells a call's leftover work of the connection's end.
    let closed = CancellationToken::new();
    let _closing = closed.clone().drop_guard();
    let reads = ReadQueue::default();
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(closed.clone());
        request.extensions_mut().insert(reads.clone());
        let response = call(service.clone(), request, limits.clone(), gate.clone());
        async move {
            Ok::<_, Infallible>(super::long_errors::shorten(response.await.unwrap_or_else(Status::into_http)))
        }
    });
    let mut connection = pin!(
        http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(PROMPT_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(CHUNK_BYTES as u32)
            .max_concurrent_streams(None)
            .max_pending_accept_reset_streams(CANCELLED_CALLS)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(socket), service)
    );
    if stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

async fn call(
    mut service: NodeServer<Calls>,
    request: Request<Incoming>,
    limits: Limits,
    gate: Gate,
) -> tonic::Result<Response<Body>> {
    let (mut head, body) = request.into_parts();
    let method = head.uri.path().rsplit('/').next().unwrap_or_default();
    gate.check(method)?;
    let mut inbox = Inbox::grpc(method, body, limits);
    let (message, _admission) = if matches!(method, "Write" | "WriteStream") {
        // Writes are decoded where they lie, without a copy in tonic's buffer. Tonic gets an empty message.
        head.extensions.insert(Parcel::new(inbox));
        (Bytes::from_static(&[0; inbox::PREFIX_BYTES]), Default::default())
    } else {
        inbox.next().await?.unwrap_or_default()
    };
    let Ok(mut response) = service.call(Request::from_parts(head, Full::new(message))).await;
    if let Some(produce) = Parcel::take(response.extensions()) {
        *response.body_mut() = body_from(produce);
    }
    let Some(unsent) = Parcel::<Unsent>::take(response.extensions()).map(Arc::new) else {
        return Ok(response);
    };
    let charge = move |bytes| Bytes::from_owner(UnsentBytes { bytes, _unsent: unsent.clone() });
    Ok(response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge)))))
}

/// HTTP/2 queues each stream's bytes without regard to the others', and drops them once they have left.
struct UnsentBytes {
    bytes: Bytes,
    _unsent: Arc<Unsent>,
}

impl AsRef<[u8]> for UnsentBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The producer runs as a task of its own, because the body of a reply is not polled while its client does not read.
fn body_from(produce: Producer) -> Body {
    let (chunks, mut queued) = mpsc::channel(1);
    let producer = AbortOnDropHandle::new(tokio::spawn(produce(Way::Grpc(chunks))));
    Body::new(StreamBody::new(async_stream::stream! {
        while let Some(chunk) = queued.recv().await {
            yield Ok::<_, Infallible>(Frame::data(chunk));
        }
        let outcome = producer.await.unwrap_or_else(|error| Err(Status::internal(error.to_string())));
        let mut trailers = HeaderMap::new();
        // It fails only on details and metadata, which the node does not send.
        let _ = outcome.err().unwrap_or_else(|| Status::ok("")).add_header(&mut trailers);
        yield Ok(Frame::trailers(trailers));
    }))
}
