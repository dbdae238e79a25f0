//! Encryption and authentication of frames.
//!
//! The clear header is the nonce: sender, boot and the sender's clock. Boots are random and a boot's stamps only
//! rise, so no nonce is used twice, whatever happens to the disk.

use chacha20poly1305::{AeadInPlace, ChaCha20Poly1305, KeyInit};
use rille_types::{BootId, NodeId, TeamKey, Time};

use super::Draft;
use crate::codec::Take;

const VERSION: u8 = 1;
pub(super) const HEADER_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;
/// What sealing adds to a body.
pub const SEAL_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// The resolution of a stamp. Forty bits of it last for four years of one boot.
pub const TICK_MICROS: u64 = 128;

/// The clear header of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub sender: NodeId,
    pub boot: BootId,
    /// The time since the sender's boot, a multiple of [`TICK_MICROS`].
    pub stamp: Time,
}

pub struct Sealer(ChaCha20Poly1305);

impl Sealer {
    pub fn new(key: &TeamKey) -> Self {
        Self(ChaCha20Poly1305::new(&key.0.into()))
    }

    pub fn seal(&self, envelope: Envelope, draft: Draft) -> Vec<u8> {
        let mut frame = draft.buffer;
        let (header, body) = frame.split_at_mut(HEADER_BYTES);
        header[0] = VERSION << 5 | envelope.sender.0;
        header[1..7].copy_from_slice(&envelope.boot.0);
        header[7..].copy_from_slice(&(envelope.stamp.0 / TICK_MICROS).to_le_bytes()[..5]);
        let tag = self.0.encrypt_in_place_detached((&*header).into(), &[], body).expect("frames are short");
        frame.extend_from_slice(&tag);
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
        self.0.decrypt_in_place_detached(header.into(), &[], body, tag.into()).ok()?;
        let stamp = Time(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]) * TICK_MICROS);
        Some(Envelope { sender: NodeId(first & 31), boot, stamp })
    }
}
