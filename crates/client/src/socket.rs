//! The socket between a node and a client, as both ends use it.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{SendAncillaryBuffer, SendFlags, Shutdown, sendmsg, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;

/// A Unix stream that watches for room to write only while it has none.
///
/// Tokio's always does, so its thread is woken whenever the other end reads. That was a third of a node's wake-ups.
/// Tokio's pipes are watched in one direction, and to epoll a socket is like a pipe.
#[derive(Debug)]
pub struct Socket {
    incoming: pipe::Receiver,
    /// The same socket, from a write that finds it full until one that is taken whole.
    room: Option<pipe::Sender>,
}

impl Socket {
    /// Takes over a connected stream.
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        Ok(Self { incoming: pipe::Receiver::from_owned_fd_unchecked(stream.into_std()?.into())?, room: None })
    }

    fn send(&self, parts: &[IoSlice]) -> io::Result<usize> {
        Ok(sendmsg(&self.incoming, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.incoming).poll_read(cx, buffer)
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

    use super::*;

    fn pair() -> [Socket; 2] {
        <[_; 2]>::from(UnixStream::pair().unwrap()).map(|stream| Socket::new(stream).unwrap())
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
