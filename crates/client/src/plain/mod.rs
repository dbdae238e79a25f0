//! The plain transport: the `.proto`'s calls on the node's socket without HTTP/2, which takes more processor time than the calls
//! themselves. It is for this project's clients, and a node must go on serving those of the release before its own.
//!
//! Each way, a connection is a sequence of frames: a [`FrameHead`], then a call's name if it starts one, and then its content. Calls
//! have numbers, so they share a connection. Only the socket controls the flow. So a stream that the program may leave unread needs a
//! connection of its own. Closing a connection cancels its calls, even unread ones.

mod channel;
mod forks;
mod sink;
mod stub;

use bytes::{Buf, BufMut};
use prost::Message;
use tonic::Status;

pub(crate) use channel::{NotSent, Streaming};
pub use sink::FrameSink;
pub(crate) use stub::Stub;

/// The node reads a request up to this size at once. A larger one waits for its turn.
pub const PROMPT_BYTES: usize = 256 << 10;
/// The length of a [`FrameHead`].
pub const HEAD_BYTES: usize = 14;

/// What a frame is. HTTP/2 starts with `P` from a client and with zero from a server, so the first byte tells the transports apart.
pub mod kind {
    /// From the client: a call's name and its request. A call that sends a stream has none, and takes the connection for itself.
    pub const CALL: u8 = 1;
    /// From the client: a call's name and the length of its request, which follows in [`PART`]s after a [`PROCEED`]. In a
    /// [`CALL`], a request that waits for its turn would hold up the whole connection.
    pub const ANNOUNCE: u8 = 2;
    /// From the client: it no longer waits for the call.
    pub const CANCEL: u8 = 3;
    /// From the node: an announced request has its turn.
    pub const PROCEED: u8 = 4;
    /// From the node: it has accepted a call that it answers with a stream.
    pub const OPENED: u8 = 5;
    /// A part of a message, so that other calls' frames can come before the rest.
    pub const PART: u8 = 6;
    /// A message, or the last part of a reply. It ends a call that has a single reply.
    pub const MESSAGE: u8 = 7;
    /// The end of a stream, or a call's failure. The content is the error's text.
    pub const END: u8 = 8;
}

/// The start of a frame: these fields, in big-endian order.
#[derive(Clone, Copy, Debug)]
pub struct FrameHead {
    /// One of [`kind`].
    pub kind: u8,
    /// The length of the name if it starts a call, and the gRPC status code in a [`kind::END`].
    pub detail: u8,
    /// The call's number, which the client chooses.
    pub call: u64,
    /// The length of the content.
    pub length: u32,
}

impl FrameHead {
    /// Panics if there are fewer than [`HEAD_BYTES`].
    pub fn decode(mut bytes: &[u8]) -> Self {
        Self { kind: bytes.get_u8(), detail: bytes.get_u8(), call: bytes.get_u64(), length: bytes.get_u32() }
    }

    /// In a vector that has room for so many `further` bytes.
    fn encode(self, further: usize) -> Vec<u8> {
        let mut frame = Vec::with_capacity(HEAD_BYTES + further);
        frame.put_u8(self.kind);
        frame.put_u8(self.detail);
        frame.put_u64(self.call);
        frame.put_u32(self.length);
        frame
    }
}

/// A frame's head, in a vector that has room for the rest.
fn begin(kind: u8, detail: u8, call: u64, length: usize) -> Vec<u8> {
    FrameHead { kind, detail, call, length: length as u32 }.encode(usize::from(detail) + length)
}

/// A frame with content that is encoded already.
pub fn frame(kind: u8, call: u64, content: &[u8]) -> Vec<u8> {
    let mut frame = begin(kind, 0, call, content.len());
    frame.put_slice(content);
    frame
}

/// A [`kind::CALL`].
pub fn call_frame(call: u64, method: &str, request: &impl Message) -> Vec<u8> {
    let mut frame = begin(kind::CALL, method.len() as u8, call, request.encoded_len());
    frame.put_slice(method.as_bytes());
    request.encode_raw(&mut frame);
    frame
}

/// A [`kind::ANNOUNCE`].
pub fn announcement(call: u64, method: &str, length: usize) -> Vec<u8> {
    let head = FrameHead { kind: kind::ANNOUNCE, detail: method.len() as u8, call, length: length as u32 };
    let mut frame = head.encode(method.len());
    frame.put_slice(method.as_bytes());
    frame
}

/// A [`kind::MESSAGE`].
pub fn message_frame(call: u64, message: &impl Message) -> Vec<u8> {
    let mut frame = begin(kind::MESSAGE, 0, call, message.encoded_len());
    message.encode_raw(&mut frame);
    frame
}

/// A [`kind::END`].
pub fn end_frame(call: u64, status: &Status) -> Vec<u8> {
    let mut frame = begin(kind::END, status.code() as u8, call, status.message().len());
    frame.put_slice(status.message().as_bytes());
    frame
}
