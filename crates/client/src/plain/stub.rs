//! A method for each call of the `.proto`, on a connection that is made when it is needed.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use prost::Message;
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_stream::Stream;
use tonic::{Response, Result, Status};

use super::channel::{Answers, Channel, decode};
use super::{NotSent, PROMPT_BYTES, Streaming, announcement, call_frame};
use crate::{Socket, proto};

/// The most that a socket's address holds. A deeper directory is reached through a handle.
const ADDRESS_BYTES: usize = 107;
/// A large write stops less often for the node to read. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// Connects when a call needs it, and again after a connection has broken. Clones share the connections.
#[derive(Clone, Debug)]
pub(crate) struct Stub(Arc<Channels>);

#[derive(Debug)]
struct Channels {
    path: PathBuf,
    runtime: Handle,
    last_call: AtomicU64,
    /// For all calls but those that send a stream.
    common: Mutex<Option<Arc<Channel>>>,
}

impl Stub {
    /// Call it inside the Tokio runtime that is to read the connections.
    pub fn new(path: PathBuf) -> Self {
        Self(Arc::new(Channels {
            path,
            runtime: Handle::current(),
            last_call: AtomicU64::new(0),
            common: Mutex::default(),
        }))
    }

    /// The socket, or the node's directory.
    pub fn path(&self) -> &Path {
        &self.0.path
    }
}

impl Channels {
    fn connect(&self) -> Result<Arc<Channel>, NotSent> {
        let _inside = self.runtime.enter();
        Ok(Channel::new(connect(&self.path).map_err(NotSent)?))
    }

    /// Makes a call, and waits for its reply or the start of its stream.
    async fn call(
        &self,
        method: &str,
        request: impl Message + 'static,
        is_stream: bool,
    ) -> Result<(bytes::Bytes, Answers)> {
        let (number, length) = (self.last_call.fetch_add(1, Ordering::Relaxed), request.encoded_len());
        let start = |channel: Arc<Channel>| {
            let frame = match length {
                ..=PROMPT_BYTES => call_frame(number, method, &request),
                _ => announcement(number, method, length),
            };
            channel.start(number, frame, is_stream)
        };
        let known = lock(&self.common).clone();
        // It may have ended since its last call, unseen.
        let started = match known.clone() {
            Some(channel) => start(channel).await.ok(),
            None => None,
        };
        let mut answers = match started {
            Some(answers) => answers,
            None => start(self.replace_common(known.as_ref())?).await?,
        };
        if length > PROMPT_BYTES {
            // A task, since a caller that is not polled must not sit on its turn.
            let mut upload = JoinSet::new();
            upload.spawn_on(answers.upload(request), &self.runtime);
            let outcome = upload.join_next().await.expect("there is one");
            answers = outcome.map_err(|error| Status::unavailable(error.to_string()))??;
        }
        Ok((answers.first().await?, answers))
    }

    /// Another call may have replaced the `broken` one already.
    fn replace_common(&self, broken: Option<&Arc<Channel>>) -> Result<Arc<Channel>, NotSent> {
        let mut common = lock(&self.common);
        common.take_if(|common| broken.is_some_and(|broken| Arc::ptr_eq(common, broken)));
        match &*common {
            Some(channel) => Ok(channel.clone()),
            None => Ok(common.insert(self.connect()?).clone()),
        }
    }

    async fn exchange<Q: Message + 'static>(
        &self,
        method: &str,
        requests: impl Stream<Item = Q> + Send + 'static,
    ) -> Result<Answers> {
        let mut answers = self.connect()?.start(0, call_frame(0, method, &()), true).await?;
        answers.first().await?;
        self.runtime.spawn(answers.feed(requests));
        Ok(answers)
    }
}

/// Like the methods that tonic generates.
macro_rules! method {
    (unary $name:literal $method:ident $request:ident $reply:ident) => {
        pub async fn $method(&mut self, request: proto::$request) -> Result<Response<proto::$reply>> {
            decode(self.0.call($name, request, false).await?.0).map(Response::new)
        }
    };
    (server_streaming $name:literal $method:ident $request:ident $reply:ident) => {
        pub async fn $method(
            &mut self,
            request: proto::$request,
        ) -> Result<Response<Streaming<proto::$reply>>> {
            Ok(Response::new(Streaming(self.0.call($name, request, true).await?.1, PhantomData)))
        }
    };
    (streaming $name:literal $method:ident $request:ident $reply:ident) => {
        pub async fn $method(
            &mut self,
            requests: impl Stream<Item = proto::$request> + Send + 'static,
        ) -> Result<Response<Streaming<proto::$reply>>> {
            Ok(Response::new(Streaming(self.0.exchange($name, requests).await?, PhantomData)))
        }
    };
}

macro_rules! methods {
    ($(($($call:tt)*))*) => { $(method!($($call)*);)* };
}

#[allow(dead_code, reason = "some calls are only for other clients")]
impl Stub {
    with_calls!(methods);
}

fn lock<T>(slot: &Mutex<T>) -> MutexGuard<'_, T> {
    slot.lock().expect("no holder panics")
}

/// It never waits, but fails with `WouldBlock` if too many connections wait for the node.
fn connect(path: &Path) -> io::Result<Socket> {
    // A node's directory that was not there at first, as during a restore, could not be told from a socket.
    let mut address = if path.is_dir() { path.join("rille.sock") } else { path.to_owned() };
    let handle;
    if let Some((directory, name)) = address.parent().zip(address.file_name())
        && address.as_os_str().len() > ADDRESS_BYTES
    {
        handle = File::open(directory)?;
        address = Path::new(&format!("/proc/self/fd/{}", handle.as_raw_fd())).join(name);
    }
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    rustix::net::connect(&socket, &SocketAddrUnix::new(address)?)?;
    set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
    Socket::new(socket)
}
