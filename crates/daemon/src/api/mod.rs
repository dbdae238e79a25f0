//! The gRPC service that applications call.

mod calls;
mod listener;
mod packing;
mod replies;
mod requests;
mod status;
mod streams;
mod turns;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use rille_client::proto::node_server::NodeServer;
use rille_client::{FRAME_BYTES, MAX_MESSAGE_BYTES, Socket};
use tokio::net::UnixListener;
use tokio::sync::oneshot;

pub use self::listener::listen;
use crate::shared::Shared;

/// What a client may send ahead on one call.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Several calls' worth, so that a write which waits for the disk does not stall a pose on the same connection.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Calls that time out during a stall are read together with their cancellations. HTTP/2 libraries take a few of those
/// for an attack and end the connection, which would cut off the client's writes too.
const CANCELLED_CALLS: usize = 100_000;
/// Accepting fails when the process is out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves until `stop`, and then until the open calls have ended.
pub async fn serve(listener: UnixListener, shared: Arc<Shared>, stop: oneshot::Receiver<()>) {
    // Replies have no limit: one key can have a value of the largest size from each origin.
    let service = NodeServer::new(calls::Calls::new(shared)).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let connections = async_stream::stream! {
        loop {
            let connection = listener.accept().await.and_then(|(stream, _)| Socket::new(stream));
            if connection.is_err() {
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
            yield connection;
        }
    };
    let served = tonic::transport::Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_max_pending_accept_reset_streams(Some(CANCELLED_CALLS))
        .serve_with_incoming_shutdown(service, connections, async { stop.await.unwrap_or(()) })
        .await;
    if let Err(error) = served {
        tracing::error!("the API has stopped: {error}");
    }
}
