//! How a record lies in a run.
//!
//! Checksums cover the run's name and the record's offset. They check every record end to end, however its bytes
//! were cut and mixed on the way, and they let a reader find the next record after bytes that are lost.

use bytes::Bytes;
use rille_types::{MAX_KEY_BYTES, MAX_RECORD_BYTES};
use rille_wire::codec::{Put, Take, varint_len};
use rille_wire::key::first_key;
use rille_wire::{Record, RecordId, RunName};

use super::deltas::payload::Payload;

const KEYED: u64 = 1;
const COMPRESSED: u64 = 2;
/// From this size on the length has a checksum of its own, so that nobody waits for the end of a false record.
const GUARDED_BYTES: usize = 256;
/// With room for the version, and for what an obsolete record has before the key.
pub const MAX_BODY_BYTES: usize = MAX_RECORD_BYTES + MAX_KEY_BYTES + 64;
/// What a record takes beside its key and payload, at most.
pub const MOST_OVERHEAD_BYTES: usize = 32;
/// Enough to read any record's length.
pub const MAX_HEAD_BYTES: usize = 12;

/// A record without its identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    pub key: String,
    pub version: u64,
    pub payload: Payload,
}

impl Content {
    /// That of its payload. A tombstone's is no part of it, since a copy may lack that.
    pub(crate) fn checksum(&self) -> crate::table::Checksum {
        match rille_wire::key::deleted_key(&self.key) {
            Some(_) => Payload::plain(Bytes::new()).checksum(),
            None => self.payload.checksum(),
        }
    }
}

/// The key under which a teammate's time-sensitive `all` record is logged. Its version may not tell it from the next.
pub fn numbered_key(key: &str, seq: u64) -> String {
    format!("{key}\0{seq}")
}

/// The application's key, for such a one or any other of a time-sensitive record.
pub fn unnumbered_key(key: &str) -> &str {
    key.split_once('\0').map_or(key, |(key, _)| key)
}

/// A teammate's time-sensitive record with its `placement` in a feed. A last zero byte in the key says that this precedes the payload.
pub fn with_placement(key: &str, version: u64, placement: &[u8], payload: &[u8]) -> Content {
    let mut bytes = Vec::new();
    bytes.put_sized(placement);
    bytes.extend_from_slice(payload);
    Content { key: format!("{key}\0"), version, payload: Payload::plain(bytes.into()) }
}

/// Takes that off again. Up to format 4 there was none.
pub fn take_placement(content: &mut Content) -> Option<Bytes> {
    let (key, bytes) = (content.key.strip_suffix('\0')?, content.payload.clone().open()?);
    let mut input = Take(&bytes);
    let placement = bytes.slice_ref(input.sized()?);
    (content.key, content.payload) = (key.to_owned(), Payload::plain(bytes.slice_ref(input.0)));
    Some(placement)
}

/// Whether a key is that of a note from node to node, as versions up to 0.3.0 wrote them to `latest` types.
pub fn is_obsolete(key: &str) -> bool {
    first_key(key).starts_with('\0')
}

impl Content {
    /// `None` only if an origin has checksummed bytes that do not inflate.
    pub fn into_record(self, id: RecordId) -> Option<Record> {
        Some(Record {
            id,
            key: self.key,
            version: self.version,
            payload: self.payload.open()?,
            expires: None,
        })
    }
}

fn checksum(name: &RunName, offset: u64, bytes: &[u8]) -> [u8; 4] {
    let salt =
        (name.boot.to_u64() ^ u64::from(name.origin.0) << 48).wrapping_add(offset.wrapping_mul(0x9e37_79b9));
    let mut hasher = crc32fast::Hasher::new_with_initial((salt ^ salt >> 32) as u32);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Adds to `out` the bytes of `content` at `offset` of a run.
pub fn encode(name: &RunName, offset: u64, content: &Content, out: &mut Vec<u8>) {
    let Content { key, version, payload } = content;
    let flat = payload.flattened();
    let payload = flat.as_ref().unwrap_or(payload);
    let keyed = *version > 0 || !key.is_empty();
    let label_len = if keyed { varint_len(key.len() as u64) + key.len() + varint_len(*version) } else { 0 };
    let (start, body_len) = (out.len(), label_len + payload.bytes.len());
    debug_assert!(body_len <= MAX_BODY_BYTES, "no node could read this record");
    let flags = u64::from(keyed) * KEYED + u64::from(payload.compressed) * COMPRESSED;
    out.reserve(body_len + MAX_HEAD_BYTES);
    out.put_varint((body_len as u64) << 2 | flags);
    if body_len >= GUARDED_BYTES {
        out.extend(checksum(name, offset, &out[start..]));
    }
    if keyed {
        out.put_sized(key.as_bytes());
        out.put_varint(*version);
    }
    out.extend_from_slice(&payload.bytes);
    out.extend(checksum(name, offset, &out[start..]));
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decoded {
    /// A record, and the bytes that it takes.
    Whole(Content, usize),
    /// This many bytes are needed to say more. `sure`: a checksum shows that a record starts here.
    Short {
        needed: usize,
        sure: bool,
    },
    Invalid,
}

/// The size of the record at `offset`, if `bytes` start with a guarded head for a body of at least `least` bytes.
/// This is quick enough to try at every byte of the largest record.
pub fn large_size(name: &RunName, offset: u64, bytes: &[u8], least: usize) -> Option<usize> {
    let mut input = Take(bytes);
    let body_len = usize::try_from(input.varint()? >> 2).ok()?;
    let length_bytes = &bytes[..bytes.len() - input.0.len()];
    let is_head = (least.max(GUARDED_BYTES)..=MAX_BODY_BYTES).contains(&body_len)
        && input.array() == Some(checksum(name, offset, length_bytes));
    is_head.then(|| bytes.len() - input.0.len() + body_len + 4)
}

/// Reads the record at `offset` of a run from `bytes`, which start there.
pub fn decode(name: &RunName, offset: u64, bytes: &Bytes) -> Decoded {
    let unsure = Decoded::Short { needed: bytes.len() + 1, sure: false };
    let mut input = Take(bytes);
    let Some(word) = input.varint() else { return if bytes.len() < 8 { unsure } else { Decoded::Invalid } };
    let body_len = usize::try_from(word >> 2).unwrap_or(usize::MAX);
    let guarded = body_len >= GUARDED_BYTES;
    if guarded {
        let length_bytes = &bytes[..bytes.len() - input.0.len()];
        match input.array() {
            Some(guard) if body_len <= MAX_BODY_BYTES && guard == checksum(name, offset, length_bytes) => {}
            Some(_) => return Decoded::Invalid,
            None => return unsure,
        }
    }
    let body_end = bytes.len() - input.0.len() + body_len;
    let (Some(body), Some(sum)) = (input.bytes(body_len), input.array()) else {
        return Decoded::Short { needed: body_end + 4, sure: guarded };
    };
    if sum != checksum(name, offset, &bytes[..body_end]) {
        return Decoded::Invalid;
    }
    let mut body = Take(body);
    let label = if word & KEYED == 0 { Some(("", 0)) } else { body.text().zip(body.wide_varint()) };
    let Some((key, version)) = label else { return Decoded::Invalid };
    let payload =
        Payload { bytes: bytes.slice(body_end - body.0.len()..body_end), compressed: word & COMPRESSED != 0 };
    Decoded::Whole(Content { key: key.to_owned(), version, payload }, body_end + 4)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rille_types::{BootId, NodeId, TypeId};

    use super::*;

    const NAME: RunName = RunName { kind: TypeId(0), origin: NodeId(3), boot: BootId([1, 2, 3, 4, 5, 6]) };

    #[test]
    fn a_chain_that_is_too_long_to_be_read_is_stored_plain() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let mut map = vec![0u8; 3 << 20];
        let (first, mut deltas) = (Payload::code(&map, None).unwrap().0, Vec::<Bytes>::new());
        while deltas.iter().map(Bytes::len).sum::<usize>() <= MAX_BODY_BYTES {
            let old = map.clone();
            map[..2 << 20].fill_with(|| rng.random_range(0..64));
            deltas.push(rille_codec::encode_delta(&map, &old).unwrap().into());
        }
        let mut bytes = Vec::new();
        encode(
            &NAME,
            0,
            &Content { key: String::new(), version: 0, payload: first.with_deltas(&deltas) },
            &mut bytes,
        );
        let Decoded::Whole(stored, _) = decode(&NAME, 0, &bytes.into()) else { panic!("it does not decode") };
        assert!(stored.payload == Payload::plain(map.into()));
    }

    #[test]
    fn a_record_decodes_only_whole_and_in_its_own_place() {
        for size in [0, 1, 240, 256, 5000] {
            let content =
                Content { key: "é".into(), version: 7, payload: Payload::plain(vec![9; size].into()) };
            let mut bytes = b"the record before".to_vec();
            let start = bytes.len();
            encode(&NAME, 40, &content, &mut bytes);
            let bytes = Bytes::from(bytes).slice(start..);
            assert_eq!(decode(&NAME, 40, &bytes), Decoded::Whole(content, bytes.len()));
            assert_eq!(decode(&NAME, 41, &bytes), Decoded::Invalid);
            assert_eq!(decode(&RunName { origin: NodeId(4), ..NAME }, 40, &bytes), Decoded::Invalid);
            for cut in 0..bytes.len() {
                let short = decode(&NAME, 40, &bytes.slice(..cut));
                assert!(
                    matches!(short, Decoded::Short { needed, .. } if needed > cut && needed <= bytes.len())
                );
            }
        }
    }
}
