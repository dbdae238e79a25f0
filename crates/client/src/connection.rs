//! The connection to a node, and when a call is tried again.

use std::error::Error as _;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tonic::Code;

use crate::plain::{NotSent, Streaming, Stub};
use crate::{Error, MAX_MESSAGE_BYTES, Result, clock};

/// The pause between tries. A try costs one failed `connect`, and urgent records are due a second after a boot.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A try that lasted this long had reached the node, so its failure starts a new outage, if any: the node may
/// only have given up on a reply that was not being read.
const WAS_CONNECTED: Duration = Duration::from_secs(1);
/// After this many tries a call goes without its time, or a busy writer of one of its keys could hold it up for ever.
const TIMED_TRIES: usize = 3;

/// Whether a call may be sent again when the node might already have acted on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repeat {
    Safe,
    Never,
}

/// How one try failed.
pub(crate) enum Failure {
    Refused(Error),
    /// There was no connection, so the node has seen nothing.
    NotSent(String),
    /// The same, but the node is there: it has yet to accept as many connections as may wait for it.
    Crowded,
    /// The node may have acted.
    Broken(String),
}

impl From<tonic::Status> for Failure {
    fn from(status: tonic::Status) -> Self {
        let cause = status.message();
        match status.source().and_then(|source| source.downcast_ref()) {
            Some(NotSent(error)) if error.kind() == ErrorKind::WouldBlock => return Self::Crowded,
            Some(_) => return Self::NotSent(cause.to_owned()),
            None => {}
        }
        Error::refusal(status.code(), cause).map_or_else(|| Self::Broken(cause.to_owned()), Self::Refused)
    }
}

/// One connection, made when it is needed and again after it breaks. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct Connection {
    node: Stub,
    pub patience: Duration,
}

impl Connection {
    pub fn new(socket: &Path, patience: Duration) -> Self {
        // The program may change its directory before the node next restarts.
        let socket = std::path::absolute(socket).unwrap_or_else(|_| socket.to_owned());
        Self { node: Stub::new(socket), patience }
    }

    /// Another connection to the same node. A stream that is not read stops its whole connection, so each stream gets its own.
    pub fn separate(&self) -> Self {
        Self::new(self.node.path(), self.patience)
    }

    /// Makes a call that carries the time of its sending, and again if a later one has overtaken it.
    pub async fn call_in_order<T, F>(
        &self,
        repeat: Repeat,
        call: impl Fn(Stub, Option<u64>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = tonic::Result<tonic::Response<T>>>,
    {
        let call = &call;
        let tries = |node: Stub| async move {
            for _ in 0..TIMED_TRIES {
                match call(node.clone(), Some(clock::now().as_micros() as u64)).await {
                    Err(status) if status.code() == Code::AlreadyExists => {}
                    outcome => return outcome,
                }
            }
            call(node, None).await
        };
        self.call(repeat, tries).await
    }

    /// Makes a call, trying again while the node is down and patience lasts.
    pub async fn call<T, F>(&self, repeat: Repeat, mut call: impl FnMut(Stub) -> F) -> Result<T>
    where
        F: Future<Output = tonic::Result<tonic::Response<T>>>,
    {
        let mut down_since = Instant::now();
        loop {
            let started = Instant::now();
            let cause = match call(self.node.clone()).await.map_err(Failure::from) {
                Ok(response) => return Ok(response.into_inner()),
                Err(Failure::Refused(error)) => return Err(error),
                Err(Failure::Broken(cause)) if repeat == Repeat::Never => {
                    return Err(Error::gone(cause));
                }
                Err(Failure::Broken(cause) | Failure::NotSent(cause)) => cause,
                Err(Failure::Crowded) => {
                    sleep(RETRY_PAUSE).await;
                    down_since = Instant::now();
                    continue;
                }
            };
            if started.elapsed() >= WAS_CONNECTED {
                down_since = Instant::now();
            } else if down_since.elapsed() >= self.patience {
                return Err(Error::NodeDown { socket: self.node.path().to_owned(), cause });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Repeats a call that a restart has cut off. The first try may still take effect, so a refusal
/// of the second stands only if it `is_final`.
pub(crate) async fn repeated<T, F: Future<Output = Result<T>>>(
    call: impl Fn(Repeat) -> F,
    is_final: fn(&Error) -> bool,
) -> Result<T> {
    let doubt = match call(Repeat::Never).await {
        Err(Error::OutcomeUnknown(doubt)) => doubt,
        answer => return answer,
    };
    match call(Repeat::Safe).await {
        Err(refusal) if !is_final(&refusal) => {
            Err(Error::OutcomeUnknown(format!("{doubt}; its repeat ended so: {refusal}")))
        }
        answer => answer,
    }
}

/// The next message of a stream. Gives `None` if the stream has ended, and also empties `slot` if it broke.
pub(crate) async fn receive<T: prost::Message + Default>(
    slot: &mut Option<Streaming<T>>,
) -> Result<Option<T>> {
    let Some(stream) = slot else { return Ok(None) };
    let failure = match stream.message().await {
        Ok(message) => return Ok(message),
        Err(status) => Failure::from(status),
    };
    *slot = None;
    if let Failure::Refused(error) = failure {
        return Err(error);
    }
    sleep(RETRY_PAUSE).await;
    Ok(None)
}

/// Refuses an oversized request before it is sent, while its outcome is still known.
pub(crate) fn check_size(request: &impl prost::Message) -> Result<()> {
    match request.encoded_len() {
        ..=MAX_MESSAGE_BYTES => Ok(()),
        size => Err(Error::TooLarge(format!(
            "the request has {size} bytes; a record may have 16 MiB, and a batch 17 MiB"
        ))),
    }
}
