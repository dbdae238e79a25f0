//! Encryption and authentication of frames.
//!
//! The clear header is the nonce: sender, boot and the sender's clock. Boots are random and a boot's stamps only
//! rise, so no nonce is used twice, whatever happens to the disk.

use rille_types::{BootId, NodeId, TeamKey, Time};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use super::Draft;
use crate::codec::Take;

const VERSION: u8 = 5;
pub(super) const HEADER_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;
/// What sealing adds to a body.
pub const SEAL_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// The resolution of a stamp. Forty bits of it last for four years of one boot.
pub const TICK_MICROS: u64 = 128;
/// The highest stamp, which is 4.4 years.
pub const LAST_STAMP: Time = Time(((1 << 40) - 1) * TICK_MICROS);

/// The clear header of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub sender: NodeId,
    pub boot: BootId,
    /// The time since the sender's boot, a multiple of [`TICK_MICROS`].
    pub stamp: Time,
}

/// The key is "less safe" only in that its user chooses the nonces.
pub struct Sealer(LessSafeKey);

impl Sealer {
    pub fn new(key: &TeamKey) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("the key has 32 bytes")))
    }

    pub fn seal(&self, envelope: Envelope, draft: Draft) -> Vec<u8> {
        let mut frame = draft.buffer;
        let (header, body) = frame.split_first_chunk_mut::<HEADER_BYTES>().expect("a draft has a header");
        header[0] = VERSION << 5 | envelope.sender.0;
        header[1..7].copy_from_slice(&envelope.boot.0);
        header[7..].copy_from_slice(&(envelope.stamp.0 / TICK_MICROS).to_le_bytes()[..5]);
        let nonce = Nonce::assume_unique_for_key(*header);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), body).expect("frames are short");
        frame.extend_from_slice(tag.as_ref());
        frame
    }

    /// Decrypts the body into `body`, if the frame is of this version and was made with the team's key.
    pub fn open(&self, frame: &[u8], body: &mut Vec<u8>) -> Option<Envelope> {
        let (header, rest) = frame.split_first_chunk::<HEADER_BYTES>()?;
        let (sealed, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let mut fields = Take(header);
        let first = fields.byte().filter(|first| first >> 5 == VERSION)?;
        let boot = fields.boot()?;
        let [a, b, c, d, e] = fields.array()?;
        body.clear();
        body.extend_from_slice(sealed);
        let nonce = Nonce::assume_unique_for_key(*header);
        self.0.open_in_place_separate_tag(nonce, Aad::empty(), (*tag).into(), body, 0..).ok()?;
        let stamp = Time(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]) * TICK_MICROS);
        Some(Envelope { sender: NodeId(first & 31), boot, stamp })
    }
}
