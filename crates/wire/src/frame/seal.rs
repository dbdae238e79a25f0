//! Encryption and authentication of frames.
//!
//! Each sender has a key of its own on each radio, derived from the team's key, the format's version, its place and
//! the radio's name. The nonce is the boot and the stamp. Boots are random and a boot's stamps on one radio only rise,
//! so no nonce is used twice with one key, whatever happens to the disk. Interfaces that share a key have no tick in common.
//!
//! A snapshot of memory that is resumed twice does repeat nonces. With AES-GCM-SIV that shows only whether two frames are the same.

use std::cell::OnceCell;

use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit, Nonce};
use rille_types::{BootId, FIRST_RADIO, NodeId, NodeSet, TeamKey, Time};
use ring::digest::{SHA256, digest};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};

use super::Draft;
use crate::codec::Take;

/// Names the format. It takes no room in a frame: one of another version has another key, and fails its tag.
const VERSION: &[u8] = b"rille wire 9";
pub(super) const HEADER_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;
/// What sealing adds to a body.
pub const SEAL_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// The usual resolution of a stamp. Forty bits of it last for four years of one boot. On a radio that can send more than
/// a frame in this time, stamps are *fine*: a further byte gives the microseconds.
pub const TICK_MICROS: u64 = 128;
/// The highest stamp, which is 4.4 years.
pub const LAST_STAMP: Time = Time(((1 << 40) - 1) * TICK_MICROS);

/// In a frame's first byte, beside the sender: the second is a fine stamp's microseconds, or has [`SHORT`].
const UNUSUAL: u8 = 0x80;
/// The header lacks the boot, and has only the low bits of the stamp's ticks. They last for 18 minutes.
const SHORT: u8 = 0x80;
const SHORT_TICKS: u64 = 1 << 23;
pub(super) const SHORT_HEADER_BYTES: usize = 4;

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
    /// The sender of a frame, if its header is short.
    pub fn terse_sender(frame: &[u8]) -> Option<NodeId> {
        let &[first, second] = frame.first_chunk()?;
        (first & UNUSUAL != 0 && second & SHORT != 0).then_some(NodeId(first & !UNUSUAL))
    }

    /// Fills a header of any of the three lengths.
    fn write(&self, header: &mut [u8]) {
        let (ticks, micros) =
            ((self.stamp.0 / TICK_MICROS).to_le_bytes(), (self.stamp.0 % TICK_MICROS) as u8);
        assert!(micros == 0 || header.len() > HEADER_BYTES, "the header has no room for a fine stamp");
        header[0] = self.sender.0 | if header.len() == HEADER_BYTES { 0 } else { UNUSUAL };
        if header.len() == SHORT_HEADER_BYTES {
            return header[1..].copy_from_slice(&[ticks[2] | SHORT, ticks[1], ticks[0]]);
        }
        header[1] = micros;
        let (boot, stamp) = header.last_chunk_mut::<11>().expect("a full header").split_at_mut(6);
        boot.copy_from_slice(&self.boot.0);
        stamp.copy_from_slice(&ticks[..5]);
    }

    fn read(input: &mut Take, expected: Option<Self>) -> Option<Self> {
        if let Some(sender) = Self::terse_sender(input.0) {
            let (low, Self { boot, stamp, .. }) = (u32::from_be_bytes(input.array()?), expected?);
            let least = (stamp.0 / TICK_MICROS).saturating_sub(SHORT_TICKS / 2);
            let ticks = least + u64::from(low).wrapping_sub(least) % SHORT_TICKS;
            return Some(Self { sender, boot, stamp: Time(ticks * TICK_MICROS) });
        }
        let first = input.byte()?;
        let micros = if first & UNUSUAL == 0 { 0 } else { take_subtick(input)? };
        let (boot, [a, b, c, d, e]) = (input.boot()?, input.array()?);
        let stamp = Time(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]) * TICK_MICROS + u64::from(micros));
        Some(Self { sender: NodeId(first & !UNUSUAL), boot, stamp })
    }

    /// The stamp takes 47 of its 48 bits.
    fn nonce(&self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..6].copy_from_slice(&self.boot.0);
        nonce[6..].copy_from_slice(&self.stamp.0.to_le_bytes()[..6]);
        nonce.into()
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
    keys: Vec<OnceCell<Box<Aes256GcmSiv>>>,
}

impl Sealer {
    pub fn new(key: &TeamKey, radio: &str) -> Self {
        let radio = if radio == FIRST_RADIO { "" } else { radio }.to_owned();
        let hash = digest(&SHA256, &key.0);
        let key_id = u32::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash is longer"));
        let keys = NodeSet::ANYBODY.iter().map(|_| OnceCell::new()).collect();
        Self { secret: Salt::new(HKDF_SHA256, VERSION).extract(&key.0), key_id, radio, keys }
    }

    fn key_of(&self, sender: NodeId) -> &Aes256GcmSiv {
        let info: [&[u8]; 2] = [&[sender.0], self.radio.as_bytes()];
        self.keys[sender.index()].get_or_init(|| {
            let mut key = [0; 32];
            let derived = self.secret.expand(&info, HKDF_SHA256).and_then(|material| material.fill(&mut key));
            derived.expect("a key is one hash long");
            Box::new(Aes256GcmSiv::new(&key.into()))
        })
    }

    pub fn seal(&self, envelope: Envelope, draft: Draft) -> Vec<u8> {
        let mut frame = draft.buffer;
        let (header, body) = frame.split_at_mut(draft.header_bytes);
        envelope.write(header);
        let key = self.key_of(envelope.sender);
        let tag = key.encrypt_inout_detached(&envelope.nonce(), header, body.into());
        frame.extend_from_slice(&tag.expect("frames are short"));
        frame
    }

    /// Decrypts the body into `body`, if the frame is of this version and was made with the team's key.
    /// A short header is completed from the `expected` one.
    pub fn open(&self, frame: &[u8], expected: Option<Envelope>, body: &mut Vec<u8>) -> Option<Envelope> {
        let mut input = Take(frame);
        let envelope = Envelope::read(&mut input, expected)?;
        let header = &frame[..frame.len() - input.0.len()];
        let (sealed, tag) = input.0.split_last_chunk::<TAG_BYTES>()?;
        body.clear();
        body.extend_from_slice(sealed);
        let key = self.key_of(envelope.sender);
        key.decrypt_inout_detached(&envelope.nonce(), header, body.as_mut_slice().into(), tag.into()).ok()?;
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
    use crate::frame::Preamble;

    #[test]
    fn a_short_header_is_read_only_with_its_boot_and_a_stamp_within_minutes() {
        let (sealer, minutes) =
            (Sealer::new(&TeamKey([7; 32]), FIRST_RADIO), |count: u64| Time(count * 60_000_000));
        let preamble =
            Preamble { count: 0, pace: Default::default(), congestion: None, hears: NodeSet::EMPTY };
        for minute in [0, 17, 18, 2_000_000] {
            let sent = Envelope { sender: NodeId(127), boot: BootId::from_u64(1), stamp: minutes(minute) };
            let mut draft = Draft::new(preamble, 200);
            draft.shorten_header();
            let frame = sealer.seal(sent, draft);
            let open = |expected| sealer.open(&frame, expected, &mut Vec::new());
            assert_eq!(frame.len(), SHORT_HEADER_BYTES + 3 + TAG_BYTES);
            assert_eq!(open(Some(Envelope { stamp: minutes(minute + 8), ..sent })), Some(sent));
            assert_eq!(open(Some(Envelope { stamp: minutes(minute.saturating_sub(8)), ..sent })), Some(sent));
            assert_eq!(open(Some(Envelope { stamp: minutes(minute + 10), ..sent })), None);
            assert_eq!(open(Some(Envelope { boot: BootId::from_u64(2), ..sent })), None);
            assert_eq!(open(None), None);
        }
    }

    #[test]
    fn a_repeated_nonce_does_not_repeat_the_key_stream() {
        let sealer = Sealer::new(&TeamKey([7; 32]), FIRST_RADIO);
        let envelope = Envelope { sender: NodeId(0), boot: BootId::from_u64(1), stamp: Time(0) };
        let key_stream = |count| {
            let preamble =
                Preamble { count, pace: Default::default(), congestion: None, hears: NodeSet::ANYBODY };
            let (frame, mut body) = (sealer.seal(envelope, Draft::new(preamble, 200)), Vec::new());
            assert_eq!(sealer.open(&frame, None, &mut body), Some(envelope));
            Vec::from_iter(body.iter().zip(&frame[HEADER_BYTES..]).map(|(clear, sealed)| clear ^ sealed))
        };
        assert_ne!(key_stream(0), key_stream(1));
    }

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
                assert_eq!(
                    (sealer.open(&frame, None, &mut body), frame.len() as u64),
                    (Some(envelope), size)
                );
                assert!(ciphertexts.insert(frame[header_bytes..frame.len() - TAG_BYTES].to_vec()));
            }
        }
    }
}
