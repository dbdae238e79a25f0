//! The bytes in which applications store tokens and floors: a tag that names the content and the format's
//! version, then a protobuf message. The Python client uses the same.

use prost::Message;

use crate::{Error, Result};

/// One kind of stored state.
pub(crate) struct Format {
    tag: &'static [u8],
    name: &'static str,
}

pub(crate) const TOKEN: Format = Format { tag: b"RT1", name: "a token" };
pub(crate) const FLOORS: Format = Format { tag: b"RF1", name: "a set of floors" };

impl Format {
    pub fn encode(&self, message: &impl Message) -> Vec<u8> {
        [self.tag, &message.encode_to_vec()].concat()
    }

    pub fn decode<M: Message + Default>(&self, bytes: &[u8]) -> Result<M> {
        bytes.strip_prefix(self.tag).and_then(|body| M::decode(body).ok()).ok_or_else(|| {
            Error::Invalid(format!("these bytes are not {} saved by this version of Rille", self.name))
        })
    }
}
