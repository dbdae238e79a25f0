//! Accepts connections, as many as leave the log its files, and passes their calls to the service.
//!
//! This drives HTTP/2 itself, since tonic's server has no limit on connections. It also ends a call whose deadline
//! has passed with `CANCELLED`, which clients take for a broken connection. Here each client keeps its own deadline.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rille_client::proto::node_server::NodeServer;
use rille_client::{FRAME_BYTES, MAX_MESSAGE_BYTES, Socket};
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::Service;

use super::calls::Calls;
use super::inbox::{self, Inbox};
use super::peer;
use crate::files::ACCEPT_PAUSE;
use crate::shared::Shared;
use crate::transfers::Transfers;

/// The most that HTTP/2 allows, so that calls which wait for their turn never stall another on their connection.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Calls that time out during a stall are read together with their cancellations. HTTP/2 libraries take a few of those
/// for an attack and end the connection, which would cut off the client's writes too.
const CANCELLED_CALLS: usize = 100_000;
/// How many connections past the limit are kept, and for how long, to be told of it.
const SURPLUS: usize = 32;
const SURPLUS_TIME: Duration = Duration::from_secs(1);

/// Carries a value that cannot be cloned past the generated code, in the extensions of a request or a response.
pub struct Parcel<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> Parcel<T> {
    pub fn new(content: T) -> Self {
        Self(Arc::new(Mutex::new(Some(content))))
    }

    pub fn take(extensions: &tonic::Extensions) -> Option<T> {
        extensions.get::<Self>()?.0.lock().ok()?.take()
    }
}

impl<T> Clone for Parcel<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

pub struct Server {
    service: NodeServer<Calls>,
    limits: inbox::Limits,
    shared: Arc<Shared>,
    surplus: Arc<Semaphore>,
    stopping: CancellationToken,
    connections: TaskTracker,
}

impl Server {
    pub fn start(listeners: Vec<UnixListener>, shared: Arc<Shared>, transfers: Transfers) -> Arc<Self> {
        let server = Arc::new(Self {
            // Replies have no limit: one key can have a value of the largest size from each origin.
            service: NodeServer::new(Calls::new(shared.clone(), transfers))
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
            limits: inbox::Limits::new(),
            shared,
            surplus: Arc::new(Semaphore::new(SURPLUS)),
            stopping: CancellationToken::new(),
            connections: TaskTracker::new(),
        });
        listeners.into_iter().for_each(|listener| server.add(listener));
        server
    }

    pub fn add(self: &Arc<Self>, listener: UnixListener) {
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(self.clone().accept(listener)));
    }

    /// Takes no more calls, and returns once the open ones have ended.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn accept(self: Arc<Self>, listener: UnixListener) {
        while let Ok(spare) = self.surplus.clone().acquire_owned().await {
            let accepted = listener
                .accept()
                .await
                .and_then(|(stream, _)| Ok((peer::exit_of(&stream), Socket::new(stream)?)));
            let Ok((exit, socket)) = accepted else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let server = self.clone();
            match self.shared.connections.admit() {
                Some(place) => self.connections.spawn(async move {
                    tokio::select! {
                        biased;
                        () = exit => {}
                        () = server.serve(socket, true) => {}
                    }
                    drop(place);
                }),
                None => self.connections.spawn(async move {
                    let _ = tokio::time::timeout(SURPLUS_TIME, server.serve(socket, false)).await;
                    drop(spare);
                }),
            };
        }
    }

    async fn serve(self: Arc<Self>, socket: Socket, is_admitted: bool) {
        let server = self.clone();
        // It tells a call's leftover work of the connection's end.
        let closed = CancellationToken::new();
        let _closing = closed.clone().drop_guard();
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(closed.clone());
            let server = server.clone();
            async move {
                let response = server.call(request, is_admitted).await.unwrap_or_else(Status::into_http);
                Ok::<_, Infallible>(super::long_errors::shorten(response))
            }
        });
        let mut connection = pin!(
            http2::Builder::new(TokioExecutor::new())
                .initial_stream_window_size(inbox::WINDOW_BYTES as u32)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .max_frame_size(FRAME_BYTES)
                .max_concurrent_streams(None)
                .max_pending_accept_reset_streams(CANCELLED_CALLS)
                .auto_date_header(false)
                .serve_connection(TokioIo::new(socket), service)
        );
        if self.stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        }
    }

    async fn call(&self, request: Request<Incoming>, is_admitted: bool) -> tonic::Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        let method = head.uri.path().rsplit('/').next();
        // Status is answered all the same, since that is where an operator looks.
        if !is_admitted && method != Some("GetStatus") {
            return Err(Status::resource_exhausted(self.shared.connections.complaint()));
        }
        let mut inbox = Inbox::new(method.unwrap_or_default(), body, self.limits.clone());
        let (message, _admission) = if matches!(method, Some("Write" | "WriteStream")) {
            // Writes are decoded where they lie, without a copy in tonic's buffer. Tonic gets an empty message.
            head.extensions.insert(Parcel::new(inbox));
            (Bytes::from_static(&[0; inbox::PREFIX_BYTES]), Default::default())
        } else {
            inbox.next().await?.unwrap_or_default()
        };
        let Ok(mut response) = self.service.clone().call(Request::from_parts(head, Full::new(message))).await;
        if let Some(body) = Parcel::take(response.extensions()) {
            *response.body_mut() = body;
        }
        Ok(response)
    }
}
