//! The socket between a node and a client, as both ends use it.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, recv, sendmsg, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::unix::pipe;

/// A Unix stream that watches for room to write only while it has none.
///
/// Tokio's always does, so its thread is woken whenever the other end reads. That was a third of a node's wake-ups.
/// Tokio's pipes are watched in one direction, and to epoll a socket is like a pipe.
#[derive(Debug)]
pub struct Socket {
    incoming: Arc<pipe::Receiver>,
    /// The same socket, from a write that finds it full until one that is taken whole.
    room: Option<pipe::Sender>,
}

impl Socket {
    /// Takes over a connected stream that does not block.
    pub fn new(stream: impl Into<OwnedFd>) -> io::Result<Self> {
        Ok(Self { incoming: Arc::new(pipe::Receiver::from_owned_fd_unchecked(stream.into())?), room: None })
    }

    /// Another handle, which takes no further file. Only one may read.
    pub fn share(&self) -> Self {
        Self { incoming: self.incoming.clone(), room: None }
    }

    /// The next byte, which stays in the socket. Zero if the connection ends without one.
    pub async fn peek(&self) -> io::Result<u8> {
        let mut byte = [0];
        loop {
            self.incoming.readable().await?;
            match self.incoming.try_io(|| Ok(recv(&self.incoming, &mut byte, RecvFlags::PEEK).map(drop)?)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome.map(|()| byte[0]),
            }
        }
    }

    /// Returns once the other end can send no more, however much of what it has sent is unread.
    pub async fn closed(&self) {
        // No such data ever comes, so only the end makes it ready.
        let _ = self.incoming.ready(Interest::PRIORITY).await;
    }

    /// Makes the other end's writes fail.
    pub fn stop_reading(&self) {
        let _ = shutdown(&self.incoming, Shutdown::Read);
    }

    pub(crate) fn number(&self) -> RawFd {
        self.incoming.as_raw_fd()
    }

    pub(crate) fn stop_writing(&self) {
        let _ = shutdown(&self.incoming, Shutdown::Write);
    }

    /// Ends the connection for all handles.
    pub fn close(&self) {
        let _ = shutdown(&self.incoming, Shutdown::Both);
    }

    pub(crate) fn send(&self, parts: &[IoSlice]) -> io::Result<usize> {
        Ok(sendmsg(&self.incoming, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (room, mut count) = (buffer.remaining(), 0);
        while count == 0 {
            ready!(self.incoming.poll_read_ready(cx))?;
            let read = self.incoming.try_io(|| {
                count = self.incoming.try_read_buf(buffer)?;
                // A short read has emptied the socket. Saying so saves a system call that would find nothing.
                if (1..room).contains(&count) { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match read {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        loop {
            let sent = match &self.room {
                Some(room) => {
                    ready!(room.poll_write_ready(cx))?;
                    room.try_io(|| self.send(parts))
                }
                None => self.send(parts),
            };
            match sent {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if self.room.is_none() {
                        let handle = self.incoming.as_fd().try_clone_to_owned()?;
                        self.room = Some(pipe::Sender::from_owned_fd_unchecked(handle)?);
                    }
                }
                Ok(sent) if sent == parts.iter().map(|part| part.len()).sum() => {
                    self.room = None;
                    return Poll::Ready(Ok(sent));
                }
                outcome => return Poll::Ready(outcome),
            }
        }
    }

    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(&self.incoming, Shutdown::Write)?))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    fn pair() -> [Socket; 2] {
        <[_; 2]>::from(UnixStream::pair().unwrap())
            .map(|stream| Socket::new(stream.into_std().unwrap()).unwrap())
    }

    #[tokio::test]
    async fn more_than_the_socket_holds_arrives_whole_and_then_room_is_no_longer_watched() {
        let [mut near, mut far] = pair();
        let (sent, mut received) =
            ((0..1_000_000u32).flat_map(u32::to_le_bytes).collect::<Vec<_>>(), Vec::new());
        let send = async { near.write_all(&sent).await.and(near.shutdown().await) };
        tokio::try_join!(send, far.read_to_end(&mut received)).unwrap();
        assert!(received == sent && near.room.is_none());
    }

    #[tokio::test]
    async fn a_write_that_waits_for_room_fails_when_the_other_end_goes() {
        let ([mut near, far], bytes) = (pair(), vec![0; 4 << 20]);
        let (written, ()) = tokio::join!(biased; near.write_all(&bytes), async { drop(far) });
        assert!(written.is_err());
    }
}
