//! Encryption and authentication of frames.
//!
//! Each sender has a key of its own on each radio, derived from the team's key, the format's version, its place and
//! the radio's name. The nonce is the boot and the stamp. Boots are random and a boot's stamps on one radio only rise,
//! so no nonce is used twice with one key, whatever happens to the disk.

use std::cell::OnceCell;

use rille_types::{BootId, FIRST_RADIO, NodeId, NodeSet, TeamKey, Time};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce};
use ring::digest::{SHA256, digest};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};

use super::Draft;
use crate::codec::Take;

/// Names the format. It takes no room in a frame: one of another version has another key, and fails its tag.
const VERSION: &[u8] = b"rille wire 6";
pub(super) const HEADER_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;
/// What sealing adds to a body.
pub const SEAL_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// The usual resolution of a stamp. Forty bits of it last for four years of one boot. On a radio that can send more than
/// a frame in this time, stamps are *fine*: a further byte gives the microseconds.
pub const TICK_MICROS: u64 = 128;
/// The highest stamp, which is 4.4 years.
pub const LAST_STAMP: Time = Time(((1 << 40) - 1) * TICK_MICROS);

/// In a frame's first byte, beside the sender: its stamp is fine.
const FINE: u8 = 0x80;

/// The clear header of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub sender: NodeId,
    pub boot: BootId,
    /// The time since the sender's boot. Unless the frame [allows](Draft::allow_fine_stamp) more, it is a
    /// multiple of [`TICK_MICROS`].
    pub stamp: Time,
}

impl Envelope {
    /// The stamp takes 47 of its 48 bits.
    fn nonce(&self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..6].copy_from_slice(&self.boot.0);
        nonce[6..].copy_from_slice(&self.stamp.0.to_le_bytes()[..6]);
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Seals and opens the frames of one radio.
pub struct Sealer {
    secret: Prk,
    /// Names the team's key, and tells nothing about it.
    pub key_id: u32,
    /// Empty for the first radio.
    radio: String,
    /// For each place, once it has been needed.
    keys: Vec<OnceCell<Box<LessSafeKey>>>,
}

impl Sealer {
    pub fn new(key: &TeamKey, radio: &str) -> Self {
        let radio = if radio == FIRST_RADIO { "" } else { radio }.to_owned();
        let hash = digest(&SHA256, &key.0);
        let key_id = u32::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash is longer"));
        let keys = NodeSet::ANYBODY.iter().map(|_| OnceCell::new()).collect();
        Self { secret: Salt::new(HKDF_SHA256, VERSION).extract(&key.0), key_id, radio, keys }
    }

    /// The key is "less safe" only in that its user chooses the nonces.
    fn key_of(&self, sender: NodeId) -> &LessSafeKey {
        let info: [&[u8]; 2] = [&[sender.0], self.radio.as_bytes()];
        self.keys[sender.index()].get_or_init(|| {
            let key = self.secret.expand(&info, &CHACHA20_POLY1305).expect("a key is one hash long");
            Box::new(LessSafeKey::new(key.into()))
        })
    }

    pub fn seal(&self, envelope: Envelope, draft: Draft) -> Vec<u8> {
        let mut frame = draft.buffer;
        let (header, body) = frame.split_at_mut(draft.header_bytes);
        let (ticks, micros) = (envelope.stamp.0 / TICK_MICROS, (envelope.stamp.0 % TICK_MICROS) as u8);
        header[0] = envelope.sender.0;
        header[1..7].copy_from_slice(&envelope.boot.0);
        header[7..HEADER_BYTES].copy_from_slice(&ticks.to_le_bytes()[..5]);
        match header.get_mut(HEADER_BYTES) {
            Some(subtick) => {
                *subtick = micros;
                header[0] |= FINE;
            }
            None => assert_eq!(micros, 0, "the header has no room for a fine stamp"),
        }
        let key = self.key_of(envelope.sender);
        let tag = key.seal_in_place_separate_tag(envelope.nonce(), Aad::from(header), body);
        frame.extend_from_slice(tag.expect("frames are short").as_ref());
        frame
    }

    /// Decrypts the body into `body`, if the frame is of this version and was made with the team's key.
    pub fn open(&self, frame: &[u8], body: &mut Vec<u8>) -> Option<Envelope> {
        let mut input = Take(frame);
        let (first, boot) = (input.byte()?, input.boot()?);
        let [a, b, c, d, e] = input.array()?;
        let micros = if first & FINE == 0 { 0 } else { take_subtick(&mut input)? };
        let stamp = Time(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]) * TICK_MICROS + u64::from(micros));
        let sender = NodeId(first & !FINE);
        let (envelope, header) = (Envelope { sender, boot, stamp }, &frame[..frame.len() - input.0.len()]);
        let (sealed, tag) = input.0.split_last_chunk::<TAG_BYTES>()?;
        body.clear();
        body.extend_from_slice(sealed);
        let key = self.key_of(sender);
        key.open_in_place_separate_tag(envelope.nonce(), Aad::from(header), (*tag).into(), body, 0..).ok()?;
        Some(envelope)
    }
}

/// The microseconds by which a fine stamp follows its tick.
pub(super) fn take_subtick(input: &mut Take) -> Option<u8> {
    input.byte().filter(|micros| u64::from(*micros) < TICK_MICROS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::wire::Preamble;

    #[test]
    fn every_radio_sender_and_microsecond_has_a_key_stream_of_its_own() {
        let sealers = [FIRST_RADIO, "cable", "modem"].map(|radio| Sealer::new(&TeamKey([7; 32]), radio));
        let preamble =
            Preamble { count: 0, pace: Default::default(), congestion: None, hears: NodeSet::ANYBODY };
        let (mut ciphertexts, mut body) = (BTreeSet::new(), Vec::new());
        for (sender, sealer) in
            NodeSet::ANYBODY.iter().flat_map(|sender| sealers.iter().map(move |it| (sender, it)))
        {
            for stamp in (0..=TICK_MICROS).chain([1 << 40, 1 << 46, LAST_STAMP.0]).map(Time) {
                let envelope = Envelope { sender, boot: BootId::from_u64(1), stamp };
                let mut draft = Draft::new(preamble, 200);
                if !stamp.0.is_multiple_of(TICK_MICROS) {
                    draft.allow_fine_stamp();
                }
                let (header_bytes, size) = (draft.header_bytes, draft.bytes.total());
                let frame = sealer.seal(envelope, draft);
                assert_eq!((sealer.open(&frame, &mut body), frame.len() as u64), (Some(envelope), size));
                assert!(ciphertexts.insert(frame[header_bytes..frame.len() - TAG_BYTES].to_vec()));
            }
        }
    }
}
