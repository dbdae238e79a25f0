//! Serves a connection of the [plain transport](rille_client::plain).

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use prost::Message;
use rille_client::plain::{self, FrameHead, FrameSink, PROMPT_BYTES, kind};
use rille_client::proto::node_server::Node;
use rille_client::{Socket, with_calls};
use tokio::sync::mpsc;
use tokio_stream::Stream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tonic::{Request, Response, Result, Status};

use super::calls::Calls;
use super::connections::{Gate, Parcel};
use super::inbox::{Admission, Inbox, Limits, decode};
use super::long_errors;
use super::outbox::{Producer, ReadQueue, Unsent, Way};

/// How many of a connection's replies are remembered with their [`IfUnread`].
const LAST_REPLIES: usize = 64;

/// What a response wants done once it is certain that its caller will never read it: it cannot be sent, or its call is cancelled. A
/// client cancels no call whose reply it has taken. A closed connection proves nothing.
pub type IfUnread = Box<dyn FnOnce() + Send>;

/// What a connection's calls share.
struct PlainConnection {
    calls: Arc<Calls>,
    socket: Socket,
    sink: Arc<FrameSink>,
    reads: ReadQueue,
    open: Mutex<HashMap<u64, OpenCall>>,
    last_replies: Mutex<VecDeque<(u64, IfUnread)>>,
    tasks: TaskTracker,
    /// It tells a call's leftover work of the connection's end.
    closed: CancellationToken,
}

/// A call's task, and where the parts of its request go if that was announced.
type OpenCall = (AbortOnDropHandle<()>, Option<mpsc::Sender<Bytes>>);

/// Ends a connection and its calls.
struct Hangup(Arc<PlainConnection>);

impl Drop for Hangup {
    fn drop(&mut self) {
        self.0.open().clear();
        self.0.closed.cancel();
        self.0.socket.close();
    }
}

/// Returns when the client has left. Once the node is `stopping`, it takes no more calls and returns when the open ones have ended.
pub async fn serve(
    calls: Arc<Calls>,
    socket: Socket,
    limits: Limits,
    gate: Gate,
    stopping: &CancellationToken,
) {
    let sink = FrameSink::new(socket.share());
    let Hangup(connection) = &Hangup(Arc::new(PlainConnection {
        calls,
        socket: socket.share(),
        reads: ReadQueue::plain(sink.clone()),
        sink,
        open: Mutex::default(),
        last_replies: Mutex::default(),
        tasks: TaskTracker::new(),
        closed: CancellationToken::new(),
    }));
    tokio::select! {
        biased;
        () = connection.socket.closed() => return,
        () = stopping.cancelled() => {}
        _ = connection.read(Inbox::plain(socket, limits), gate) => return,
    }
    // The client then knows that a further call has not been sent.
    connection.socket.stop_reading();
    connection.open().values_mut().for_each(|(_, inlet)| *inlet = None);
    connection.tasks.close();
    connection.tasks.wait().await;
    let _ = connection.sink.send(Vec::new()).await;
}

impl PlainConnection {
    /// Starts and cancels calls, until a frame makes no sense.
    async fn read(self: &Arc<Self>, mut inbox: Inbox, gate: Gate) -> Result<()> {
        loop {
            let FrameHead { kind, call, length, .. } = inbox.next_head().await?;
            let length = length as usize;
            match kind {
                kind::CALL => match request_in(&mut inbox, &gate, length).await {
                    Err(error) if !inbox.can_go_on() => return Err(error),
                    Err(refusal) => self.sink.send(failure(call, refusal)).await?,
                    Ok(_) if inbox.method() == "WriteStream" => {
                        let this = self.clone();
                        self.start(call, None, async move {
                            this.stream(call, this.calls.writer.clone().stream(inbox)?.into()).await
                        });
                        return std::future::pending().await;
                    }
                    Ok(request) => {
                        let (this, method) = (self.clone(), inbox.method().to_owned());
                        self.start(call, None, async move { this.answer(call, &method, request).await });
                    }
                },
                kind::ANNOUNCE => {
                    let (this, admitted, (inlet, parts)) =
                        (self.clone(), gate.check(inbox.method()), mpsc::channel(1));
                    let mut parts = inbox.of_parts(parts);
                    self.start(call, Some(inlet), async move {
                        admitted?;
                        let proceed = || this.sink.post(plain::frame(kind::PROCEED, call, &[]));
                        let request = parts.content(BytesMut::new(), length, proceed).await?;
                        let method = parts.method().to_owned();
                        drop(parts);
                        this.answer(call, &method, request).await
                    });
                }
                kind::PART if length <= PROMPT_BYTES => {
                    let part = inbox.part(length).await?;
                    let inlet = self.open().get(&call).and_then(|(_, inlet)| inlet.clone());
                    if let Some(inlet) = inlet {
                        let _ = inlet.send(part).await;
                    }
                }
                kind::CANCEL if length == 0 => {
                    self.open().remove(&call);
                    self.note_unread(call);
                }
                _ => return Ok(()),
            }
        }
    }

    /// The task first runs when all that has come is read, so a call whose cancellation has come along with it never begins.
    fn start(
        self: &Arc<Self>,
        call: u64,
        inlet: Option<mpsc::Sender<Bytes>>,
        answer: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        // A number may be used again.
        self.last_replies().retain(|(number, _)| *number != call);
        let (this, mut open) = (self.clone(), self.open());
        let task = self.tasks.spawn(async move {
            if let Err(error) = answer.await {
                let _ = this.sink.send(failure(call, error)).await;
            }
            this.open().remove(&call).map(|(task, _)| task.detach());
        });
        open.insert(call, (AbortOnDropHandle::new(task), inlet));
    }

    async fn answer(&self, call: u64, method: &str, (request, admission): (Bytes, Admission)) -> Result<()> {
        if method == "Write" {
            let reply = self.calls.writer.write(decode(request)?, admission).await?;
            return self.reply(call, reply.into()).await;
        }
        macro_rules! pass {
            (streaming $($_:tt)*) => {};
            ($form:ident $name:literal $handler:ident $($_:tt)*) => {
                if method == $name {
                    let response = self.calls.$handler(self.request(request)?).await?;
                    drop(admission);
                    return pass!($form response).await;
                }
            };
            (unary $response:ident) => { self.reply(call, $response) };
            (server_streaming $response:ident) => { self.stream(call, $response) };
        }
        macro_rules! pass_each {
            ($(($($call:tt)*))*) => { $(pass!($($call)*);)* };
        }
        with_calls!(pass_each);
        Err(Status::unimplemented(""))
    }

    fn request<M: Message + Default>(&self, message: Bytes) -> Result<Request<M>> {
        let mut request = Request::new(decode(message)?);
        request.extensions_mut().insert(self.closed.clone());
        request.extensions_mut().insert(self.reads.clone());
        Ok(request)
    }

    async fn reply(&self, call: u64, response: Response<impl Message>) -> Result<()> {
        let _unsent = Parcel::<Unsent>::take(response.extensions());
        if let Some(produce) = Parcel::<Producer>::take(response.extensions()) {
            return produce(Way::Plain(self.sink.clone(), call)).await;
        }
        if let Some(if_unread) = Parcel::<IfUnread>::take(response.extensions()) {
            let mut replies = self.last_replies();
            replies.truncate(LAST_REPLIES - 1);
            replies.push_front((call, if_unread));
        }
        let frame = plain::message_frame(call, &response.into_inner());
        Ok(self.sink.send(frame).await.inspect_err(|_| self.note_unread(call))?)
    }

    fn note_unread(&self, call: u64) {
        let mut replies = self.last_replies();
        let place = replies.iter().position(|(number, _)| *number == call);
        if let Some((_, if_unread)) = place.and_then(|place| replies.remove(place)) {
            if_unread();
        }
    }

    fn last_replies(&self) -> MutexGuard<'_, VecDeque<(u64, IfUnread)>> {
        self.last_replies.lock().expect("no holder panics")
    }

    async fn stream<M: Message>(
        &self,
        call: u64,
        response: Response<impl Stream<Item = Result<M>>>,
    ) -> Result<()> {
        self.sink.send(plain::frame(kind::OPENED, call, &[])).await?;
        let mut outcome = Ok(());
        match Parcel::<Producer>::take(response.extensions()) {
            Some(produce) => outcome = produce(Way::Plain(self.sink.clone(), call)).await,
            None => {
                let frames = tokio_stream::StreamExt::map_while(response.into_inner(), |message| {
                    let frame = message.map(|message| plain::message_frame(call, &message));
                    frame.map_err(|error| outcome = Err(error)).ok()
                });
                self.sink.forward(frames).await?;
            }
        }
        outcome?;
        Ok(self.sink.send(plain::end_frame(call, &Status::ok(""))).await?)
    }

    fn open(&self) -> MutexGuard<'_, HashMap<u64, OpenCall>> {
        self.open.lock().expect("no holder panics")
    }
}

async fn request_in(inbox: &mut Inbox, gate: &Gate, length: usize) -> Result<(Bytes, Admission)> {
    gate.check(inbox.method()).map_err(|refusal| inbox.refuse(length, refusal))?;
    inbox.content(BytesMut::new(), length, || ()).await
}

fn failure(call: u64, error: Status) -> Vec<u8> {
    plain::end_frame(call, &long_errors::shortened(&error).unwrap_or(error))
}
