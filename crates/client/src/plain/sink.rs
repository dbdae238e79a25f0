//! The sending half of a plain connection, at either end.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_stream::{Stream, StreamExt};

use crate::Socket;

/// Frames of a stream that are ready together leave together, up to this size.
const GATHERED_BYTES: usize = 64 << 10;

/// Sends whole frames, in the order in which they are given. A caller writes to the socket itself, unless that is full.
#[derive(Debug)]
pub struct FrameSink {
    socket: Socket,
    runtime: Handle,
    backlog: Mutex<SinkBacklog>,
}

#[derive(Debug, Default)]
struct SinkBacklog {
    /// Whether a task waits for room in the socket. It then sends the queue too.
    is_flushing: bool,
    last_ticket: u64,
    queue: BTreeMap<u64, (Vec<u8>, oneshot::Sender<()>)>,
}

/// A frame's place in the queue. Dropping it takes the frame back, unless that has begun to leave.
#[derive(Debug)]
pub(super) struct Ticket {
    sink: Arc<FrameSink>,
    number: u64,
    begun: oneshot::Receiver<()>,
}

impl FrameSink {
    /// Call it inside a Tokio runtime.
    pub fn new(socket: Socket) -> Arc<Self> {
        Arc::new(Self { socket, runtime: Handle::current(), backlog: Mutex::default() })
    }

    /// Returns once the frames have begun to leave, and so all before them have left. After an error, none of them has been sent.
    pub async fn send(self: &Arc<Self>, frames: Vec<u8>) -> io::Result<()> {
        match self.push(frames)? {
            Some(mut ticket) => ticket.begun().await,
            None => Ok(()),
        }
    }

    /// Sends each item of `frames`, and takes the next only as the socket has room.
    pub async fn forward(self: &Arc<Self>, frames: impl Stream<Item = Vec<u8>>) -> io::Result<()> {
        let mut frames = pin!(frames.fuse());
        while let Some(mut gathered) = frames.next().await {
            poll_fn(|cx| {
                while gathered.len() < GATHERED_BYTES
                    && let Poll::Ready(Some(frame)) = frames.as_mut().poll_next(cx)
                {
                    gathered.extend(frame);
                }
                Poll::Ready(())
            })
            .await;
            self.send(gathered).await?;
        }
        Ok(())
    }

    /// Sends a frame that nobody waits for.
    pub fn post(self: &Arc<Self>, frame: Vec<u8>) {
        let _ = self.start(frame);
    }

    /// Begins to send a frame, or else queues it.
    pub(super) fn push(self: &Arc<Self>, frame: Vec<u8>) -> io::Result<Option<Ticket>> {
        Ok(self.start(frame)?.map(|(number, begun)| Ticket { sink: self.clone(), number, begun }))
    }

    fn start(self: &Arc<Self>, frame: Vec<u8>) -> io::Result<Option<(u64, oneshot::Receiver<()>)>> {
        let mut backlog = self.backlog();
        if backlog.is_flushing {
            let ((tell, begun), number) = (oneshot::channel(), backlog.last_ticket + 1);
            backlog.last_ticket = number;
            backlog.queue.insert(number, (frame, tell));
            return Ok(Some((number, begun)));
        } else if frame.is_empty() {
            return Ok(None);
        }
        let sent = match self.socket.send(&[IoSlice::new(&frame)]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            // The other end would wait for ever for a frame that is left out.
            outcome => outcome.inspect_err(|_| self.socket.stop_writing())?,
        };
        if sent < frame.len() {
            backlog.is_flushing = true;
            self.runtime.spawn(self.clone().flush(frame, sent));
        }
        Ok(None)
    }

    async fn flush(self: Arc<Self>, mut frame: Vec<u8>, mut sent: usize) {
        let mut socket = self.socket.share();
        loop {
            let outcome = socket.write_all(&frame[sent..]).await;
            let mut backlog = self.backlog();
            if outcome.is_err() {
                // Nothing may follow half a frame.
                socket.stop_writing();
                backlog.queue.clear();
            }
            let Some((_, (next, tell))) = backlog.queue.pop_first() else {
                backlog.is_flushing = false;
                return;
            };
            let _ = tell.send(());
            (frame, sent) = (next, 0);
        }
    }

    fn backlog(&self) -> MutexGuard<'_, SinkBacklog> {
        self.backlog.lock().expect("no holder panics")
    }
}

impl Ticket {
    /// After an error, nothing of the frame has been sent.
    pub async fn begun(&mut self) -> io::Result<()> {
        (&mut self.begun).await.map_err(|_| ErrorKind::BrokenPipe.into())
    }

    /// Takes the frame back. False if it has begun to leave.
    pub fn withdraw(&self) -> bool {
        self.sink.backlog().queue.remove(&self.number).is_some()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.withdraw();
    }
}
