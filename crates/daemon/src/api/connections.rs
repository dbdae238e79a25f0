//! Accepts connections, as many as leave the log its files, and passes each to its transport.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rille_client::Socket;
use rille_client::plain::kind;
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::Status;

use super::calls::Calls;
use super::{grpc, inbox, peer, plain};
use crate::files::ACCEPT_PAUSE;
use crate::shared::Shared;
use crate::transfers::Transfers;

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

/// Refuses the calls of a connection that is past the limit, with this complaint.
#[derive(Clone)]
pub struct Gate(Option<String>);

impl Gate {
    pub fn check(&self, method: &str) -> tonic::Result<()> {
        match &self.0 {
            // Status is answered all the same, since that is where an operator looks.
            Some(complaint) if method != "GetStatus" => Err(Status::resource_exhausted(complaint)),
            _ => Ok(()),
        }
    }
}

pub struct Server {
    calls: Arc<Calls>,
    limits: inbox::Limits,
    shared: Arc<Shared>,
    surplus: Arc<Semaphore>,
    stopping: CancellationToken,
    connections: TaskTracker,
}

impl Server {
    pub fn start(listeners: Vec<UnixListener>, shared: Arc<Shared>, transfers: Transfers) -> Arc<Self> {
        let server = Arc::new(Self {
            calls: Arc::new(Calls::new(shared.clone(), transfers)),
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

    /// Takes no more calls from now on. The open ones go on, and the future says when they have ended.
    pub fn stop(&self) -> impl Future<Output = ()> {
        self.stopping.cancel();
        self.connections.close();
        self.connections.wait()
    }

    async fn accept(self: Arc<Self>, listener: UnixListener) {
        while let Ok(spare) = self.surplus.clone().acquire_owned().await {
            let accepted = listener
                .accept()
                .await
                .and_then(|(stream, _)| Ok((peer::exit_of(&stream), Socket::new(stream.into_std()?)?)));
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
        let Some(Ok(first)) = self.stopping.run_until_cancelled(socket.peek()).await else { return };
        let gate = Gate((!is_admitted).then(|| self.shared.connections.complaint()));
        let (calls, limits) = (self.calls.clone(), self.limits.for_connection());
        if matches!(first, kind::CALL | kind::ANNOUNCE) {
            plain::serve(calls, socket, limits, gate, &self.stopping).await;
        } else {
            Box::pin(grpc::serve(calls, socket, limits, gate, &self.stopping)).await;
        }
    }
}
