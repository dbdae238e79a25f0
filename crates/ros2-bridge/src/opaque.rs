//! Messages as bytes, so that the bridge needs no message definitions.
//!
//! A record's payload is a serialized ROS message as rosbag stores it: four bytes that name the encoding, then CDR.

use std::convert::Infallible;

use bytes::Bytes;
use ros2_client::dds::rustdds::RepresentationIdentifier;
use ros2_client::dds::rustdds::no_key::{Decode, DefaultDecoder, DeserializerAdapter, SerializerAdapter};

/// Little-endian CDR, which ROS 2 uses on x86 and ARM.
const HEADER: [u8; 4] = [0, 1, 0, 0];

/// A serialized message, with its header.
#[derive(Debug)]
pub struct Message(Bytes);

impl Message {
    pub fn empty() -> Self {
        Self(Bytes::from_static(&HEADER))
    }

    pub fn from_payload(payload: Bytes) -> Result<Self, &'static str> {
        // The last two bytes of a header are options, such as the length of the padding.
        let is_cdr = payload.len() >= HEADER.len() && payload[..2] == HEADER[..2];
        is_cdr.then_some(Self(payload)).ok_or("it is not a ROS message in little-endian CDR")
    }

    pub fn into_payload(self) -> Bytes {
        self.0
    }
}

/// Takes the place of a message type's serializer.
#[derive(Clone)]
pub struct Opaque;

impl SerializerAdapter<Message> for Opaque {
    type Error = Infallible;

    fn output_encoding() -> RepresentationIdentifier {
        RepresentationIdentifier::CDR_LE
    }

    fn to_bytes(message: &Message) -> Result<Bytes, Infallible> {
        Ok(message.0.slice(HEADER.len()..))
    }
}

impl DeserializerAdapter<Message> for Opaque {
    type Error = Infallible;
    type Decoded = Message;

    fn supported_encodings() -> &'static [RepresentationIdentifier] {
        &[RepresentationIdentifier::CDR_LE]
    }

    fn transform_decoded(message: Message) -> Message {
        message
    }
}

impl DefaultDecoder<Message> for Opaque {
    type Decoder = Self;
    const DECODER: Self = Self;
}

impl Decode<'_, Message> for Opaque {
    type Error = Infallible;

    fn decode_bytes(self, body: &[u8], _: RepresentationIdentifier) -> Result<Message, Infallible> {
        Ok(Message([&HEADER, body].concat().into()))
    }
}
