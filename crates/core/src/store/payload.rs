//! Payloads as they are stored and sent: coded by `rille-codec`, where that makes them smaller.

use bytes::Bytes;
use rille_types::MAX_RECORD_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payload {
    pub(super) bytes: Bytes,
    pub(super) compressed: bool,
}

impl Payload {
    pub fn plain(bytes: Bytes) -> Self {
        Self { bytes, compressed: false }
    }

    /// Codes `bytes` if that saves enough. It takes up to 0.2 ms for each kilobyte.
    pub fn smallest(bytes: Bytes) -> Self {
        rille_codec::encode(&bytes).map_or(Self::plain(bytes), Self::coded)
    }

    fn coded(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), compressed: true }
    }

    /// The length of what the application wrote, if that is known without opening it.
    pub fn written_len(&self) -> Option<usize> {
        if self.compressed { rille_codec::decoded_len(&self.bytes) } else { Some(self.bytes.len()) }
    }

    /// What the application wrote.
    pub fn open(self) -> Option<Bytes> {
        if self.compressed {
            rille_codec::decode(&self.bytes, MAX_RECORD_BYTES).ok()
        } else {
            Some(self.bytes)
        }
    }

    /// The same, if it takes no more than inflating `limit` bytes.
    pub fn open_quickly(&self, limit: usize) -> Option<Bytes> {
        match self.compressed {
            true => {
                rille_codec::is_deflated(&self.bytes).then(|| rille_codec::decode(&self.bytes, limit).ok())?
            }
            false => Some(self.bytes.clone()),
        }
    }
}
