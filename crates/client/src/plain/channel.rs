//! A client's end of one plain connection, and the calls on it.

use std::collections::HashMap;
use std::io;
use std::marker::PhantomData;
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{BufMut, Bytes, BytesMut};
use prost::Message;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Result, Status};

use super::forks::NotInherited;
use super::sink::Ticket;
use super::{FrameHead, FrameSink, HEAD_BYTES, PROMPT_BYTES, end_frame, frame, kind, message_frame};
use crate::Socket;

/// So much of a stream is read ahead of the program. Then its connection is read no further.
const AHEAD_BYTES: usize = 1 << 20;
/// What a frame that is read ahead takes beside its content, roughly.
const OVERHEAD_BYTES: usize = 128;

/// The source of a status that says that the node has seen nothing of the call.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct NotSent(pub io::Error);

impl From<NotSent> for Status {
    fn from(cause: NotSent) -> Self {
        let mut status = Self::unavailable(cause.to_string());
        status.set_source(Arc::new(cause));
        status
    }
}

/// A frame, and its share of [`AHEAD_BYTES`].
type Arrival = (FrameHead, Bytes, Option<OwnedSemaphorePermit>);

/// Where a call's frames go, and a stream's room for them.
type Inlet = (mpsc::UnboundedSender<Arrival>, Option<Arc<Semaphore>>);

/// The calls that the node has yet to end. `None` once the connection has ended.
#[derive(Debug)]
struct Inlets(Mutex<Option<HashMap<u64, Inlet>>>);

/// Dropping it closes the connection.
#[derive(Debug)]
pub(super) struct Channel {
    /// It comes first, to be dropped while the socket is open.
    _not_inherited: NotInherited,
    socket: Socket,
    sink: Arc<FrameSink>,
    inlets: Arc<Inlets>,
}

impl Channel {
    /// Call it inside a Tokio runtime.
    pub fn new(socket: Socket) -> Arc<Self> {
        let inlets = Arc::new(Inlets(Mutex::new(Some(HashMap::new()))));
        let reading = Reading(inlets.clone());
        let source = BufReader::new(socket.share());
        tokio::spawn(async move { reading.run(source).await });
        let _not_inherited = NotInherited::new(socket.number());
        Arc::new(Self { _not_inherited, sink: FrameSink::new(socket.share()), socket, inlets })
    }

    /// Returns once the call's first frame has begun to leave.
    pub async fn start(
        self: Arc<Self>,
        number: u64,
        frame: Vec<u8>,
        is_stream: bool,
    ) -> Result<Answers, NotSent> {
        let (inlet, arrivals) = mpsc::unbounded_channel();
        let room = is_stream.then(|| Arc::new(Semaphore::new(AHEAD_BYTES)));
        let is_open =
            self.inlets.lock().as_mut().map(|inlets| inlets.insert(number, (inlet, room))).is_some();
        if !is_open {
            return Err(NotSent(io::ErrorKind::BrokenPipe.into()));
        }
        let mut call = Cancellation { channel: self, number, ticket: None };
        call.ticket = call.channel.sink.push(frame).map_err(NotSent)?;
        if let Some(ticket) = &mut call.ticket {
            ticket.begun().await.map_err(NotSent)?;
        }
        Ok(Answers { call: Arc::new(call), arrivals, parts: BytesMut::new(), has_ended: false })
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        // Its tasks have handles too.
        self.socket.close();
    }
}

impl Inlets {
    fn lock(&self) -> MutexGuard<'_, Option<HashMap<u64, Inlet>>> {
        self.0.lock().expect("no holder panics")
    }

    /// Where a frame goes, unless its caller has left. A call's last frame takes it off the list.
    fn of(&self, head: FrameHead) -> Option<Inlet> {
        let mut inlets = self.lock();
        let inlets = inlets.as_mut()?;
        let inlet @ (_, room) = inlets.get(&head.call)?;
        let is_last = head.kind == kind::END || (head.kind == kind::MESSAGE && room.is_none());
        if is_last { inlets.remove(&head.call) } else { Some(inlet.clone()) }
    }
}

/// Hands frames to their calls. Dropping it ends those, also when its runtime ends.
struct Reading(Arc<Inlets>);

impl Reading {
    async fn run(&self, mut source: BufReader<Socket>) -> io::Result<()> {
        loop {
            let mut head = [0; HEAD_BYTES];
            source.read_exact(&mut head).await?;
            let head = FrameHead::decode(&head);
            if !(kind::PROCEED..=kind::END).contains(&head.kind) {
                self.refuse_all();
                return Ok(());
            }
            let (inlet, room) = self.0.of(head).unzip();
            let bytes = (head.length as usize + OVERHEAD_BYTES).min(AHEAD_BYTES);
            let share = match room.flatten() {
                Some(room) => room.acquire_many_owned(bytes as u32).await.ok(),
                None => None,
            };
            let content = read_content(&mut source, head.length as usize).await?;
            inlet.map(|inlet| inlet.send((head, content, share)));
        }
    }

    /// A node of 0.7.0 or earlier greets each connection in HTTP/2, and runs none of its calls.
    fn refuse_all(&self) {
        let cause = Bytes::from_static(b"the node is older than this client; upgrade it, and start it again");
        for (call, (inlet, _)) in self.0.lock().take().into_iter().flatten() {
            let head = FrameHead { kind: kind::END, detail: Code::Unimplemented as u8, call, length: 0 };
            let _ = inlet.send((head, cause.clone(), None));
        }
    }
}

/// The next `length` bytes, in memory of their own.
async fn read_content(source: &mut BufReader<Socket>, length: usize) -> io::Result<Bytes> {
    let mut content = Vec::with_capacity(length);
    while let lacking @ 1.. = length - content.len() {
        if source.read_buf(&mut (&mut content).limit(lacking)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(content.into())
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// Tells the node when a caller leaves before its call has ended.
#[derive(Debug)]
struct Cancellation {
    channel: Arc<Channel>,
    number: u64,
    ticket: Option<Ticket>,
}

impl Drop for Cancellation {
    fn drop(&mut self) {
        let is_unsent = self.ticket.as_ref().is_some_and(Ticket::withdraw);
        let inlet = self.channel.inlets.lock().as_mut().and_then(|inlets| inlets.remove(&self.number));
        if inlet.is_some() && !is_unsent {
            self.channel.sink.post(frame(kind::CANCEL, self.number, &[]));
        }
    }
}

/// What the node sends in one call.
#[derive(Debug)]
pub(super) struct Answers {
    call: Arc<Cancellation>,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
    parts: BytesMut,
    has_ended: bool,
}

impl Answers {
    /// The next message, which is empty for [`kind::PROCEED`] and [`kind::OPENED`]. `None` at the end, and after an error. Cancelling this loses nothing.
    async fn next(&mut self) -> Result<Option<Bytes>> {
        while !self.has_ended {
            let arrival = self.arrivals.recv().await;
            self.has_ended = arrival.as_ref().is_none_or(|(head, ..)| head.kind == kind::END);
            let (head, content, _) =
                arrival.ok_or_else(|| Status::unavailable("the connection has ended"))?;
            match head.kind {
                kind::END if head.detail == Code::Ok as u8 => {}
                kind::END => {
                    return Err(Status::new(
                        i32::from(head.detail).into(),
                        String::from_utf8_lossy(&content),
                    ));
                }
                kind::PART => self.parts.extend_from_slice(&content),
                _ if self.parts.is_empty() => return Ok(Some(content)),
                _ => {
                    self.parts.extend_from_slice(&content);
                    return Ok(Some(take(&mut self.parts).freeze()));
                }
            }
        }
        Ok(None)
    }

    /// A call's only reply, or the start of its stream.
    pub async fn first(&mut self) -> Result<Bytes> {
        self.next().await?.ok_or_else(|| Status::internal("the call has ended without a reply"))
    }

    /// Sends the request that has been announced, once it has its turn.
    pub async fn upload(mut self, request: impl Message) -> Result<Self> {
        self.first().await.map_err(|status| match status.code() {
            Code::Unavailable => NotSent(io::Error::other(status.message())).into(),
            _ => status,
        })?;
        let Cancellation { channel, number, .. } = &*self.call;
        for part in request.encode_to_vec().chunks(PROMPT_BYTES) {
            channel.sink.send(frame(kind::PART, *number, part)).await.map_err(NotSent)?;
        }
        Ok(self)
    }

    /// Sends `requests` as the call's stream. That goes on without a reader of the answers, and ends with the connection.
    pub fn feed<Q: Message>(
        &self,
        requests: impl Stream<Item = Q> + Send + 'static,
    ) -> impl Future<Output = ()> + Send + 'static {
        let call = self.call.clone();
        async move {
            let (Channel { socket, sink, .. }, number) = (&*call.channel, call.number);
            let frames = requests.map(|request| message_frame(number, &request));
            tokio::select! {
                _ = sink.forward(frames.chain(tokio_stream::once(end_frame(number, &Status::ok(""))))) => {}
                () = socket.closed() => {}
            }
        }
    }
}

pub(super) fn decode<M: Message + Default>(message: Bytes) -> Result<M> {
    M::decode(message).map_err(|error| Status::internal(error.to_string()))
}

/// The messages with which the node answers a call. Dropping it cancels the call.
#[derive(Debug)]
pub(crate) struct Streaming<M>(pub(super) Answers, pub(super) PhantomData<fn() -> M>);

impl<M: Message + Default> Streaming<M> {
    /// The next one. `None` at the end, and after an error. Cancelling this call loses nothing.
    pub async fn message(&mut self) -> Result<Option<M>> {
        self.0.next().await?.map(decode).transpose()
    }
}
