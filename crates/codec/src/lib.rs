//! Lossless coding of payloads, which need not say what they hold.
//!
//! ```
//! let old = [vec![255; 2048], vec![0; 2048]].concat();
//! let mut new = old.clone();
//! new[1000] = 100;
//!
//! let whole = rille_codec::encode(&old).unwrap();
//! let delta = rille_codec::encode_delta(&new, &old).unwrap();
//! let chain = rille_codec::chain([&whole[..], &delta[..]]);
//! assert!(chain.len() < 40);
//! assert_eq!(rille_codec::decode(&chain, 4096).unwrap(), new);
//! ```
//!
//! A coded payload starts with a tag that names its format, as `crates/codec/coding.md` lists them. Stored records rest on
//! these formats, so none ever changes, and `tests/fixtures` pins each.

mod cache;
mod deflate;
mod glance;
mod grid;
pub mod sparse;
mod table;
#[doc(hidden)]
pub mod training;

use bytes::Bytes;
pub use cache::set_cache_bytes;
pub use glance::looks_compressible;

/// A grid: its length, the CRC-32 of its bytes, and a stream of the grid coder's format 1.
const GRID: u8 = 8;
/// A payload of another tag and then deltas, each behind its length. A delta is a CRC-32 and a stream of format 1.
const CHAIN: u8 = 9;
/// A table: its length, the CRC-32 of its bytes, and its columns.
const TABLE: u8 = 10;
/// A small payload as it is, behind its CRC-32. Its deltas are in the [`sparse`] form.
const MESSAGE: u8 = 11;

/// The most deltas in a chain, which bounds the time that decoding takes.
pub const MOST_DELTAS: usize = 15;
/// For a larger payload, the better coder is found on its busiest piece of this size.
const TRIAL_BYTES: usize = 64 << 10;
/// If deflate shrinks a huge payload this much, the grid coder would take longer than the bytes that it could save.
const HUGE_BYTES: usize = 4 << 20;
const AMPLE_RATIO: usize = 100;

/// Why coded bytes could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// They hold more than the caller allows.
    #[error("the payload is larger than allowed")]
    TooLarge,
    /// No encoder has made them, or a later version has.
    #[error("the payload's coding is damaged or unknown")]
    Invalid,
}

/// Codes `bytes` as a grid, as a table or with deflate, whichever is smallest. `None` unless that saves a sixteenth.
pub fn encode(bytes: &[u8]) -> Option<Vec<u8>> {
    let as_grid = |bytes: &[u8]| grid::encode(&head(GRID, bytes), bytes, None);
    let (deflated, trial) = (deflate::encode(bytes), grid::busiest(bytes, TRIAL_BYTES));
    let is_ample = bytes.len() > HUGE_BYTES && deflated.len() * AMPLE_RATIO < bytes.len();
    // The piece may be too short to show a wide grid's rows, so a grid that is close is tried whole.
    let may_win = || as_grid(trial).is_some_and(|grid| grid.len() < deflate::encode(trial).len() * 5 / 4);
    let grid = (trial.len() == bytes.len() || !is_ample && may_win()).then(|| as_grid(bytes)).flatten();
    // Trying a table would double the time for a map's tile, or for a message that is mostly zeros.
    let is_settled = trial.len() == bytes.len()
        && (deflated.len() * 4 < bytes.len()
            || grid.as_ref().is_some_and(|grid| grid.len() * 5 < deflated.len() * 4));
    let table = (!is_ample && !is_settled).then(|| table::encode(&head(TABLE, bytes), bytes)).flatten();
    let best = [Some(deflated), grid, table].into_iter().flatten().min_by_key(Vec::len);
    best.filter(|coded| coded.len() <= bytes.len() - bytes.len() / 16)
}

fn head(tag: u8, bytes: &[u8]) -> Vec<u8> {
    let mut head = vec![tag];
    put_varint(&mut head, bytes.len());
    head.extend(checksum(bytes));
    head
}

/// Codes `bytes` against an earlier version. `None` if that has another length, or has little in common with them.
pub fn encode_delta(bytes: &[u8], base: &[u8]) -> Option<Vec<u8>> {
    let same = bytes.iter().zip(base).filter(|(new, old)| new == old).count();
    (bytes.len() == base.len() && same * 4 >= bytes.len())
        .then(|| grid::encode(&checksum(bytes), bytes, Some(base)))?
}

/// A small payload as the first link of a chain, whose deltas are made by [`sparse::encode`].
pub fn message(bytes: &[u8]) -> Vec<u8> {
    [&[MESSAGE][..], &checksum(bytes), bytes].concat()
}

/// The payload of a chain that starts with a [`message`]. That is quicker than a look in the cache.
fn decode_message(links: &[&[u8]], limit: usize) -> Option<Result<Bytes, Error>> {
    let base = checked(links[0].strip_prefix(&[MESSAGE])?, |bytes| Some(bytes.into())).ok();
    let last = base
        .and_then(|base| links[1..].iter().try_fold(base, |base, delta| sparse::decode(delta, &base, limit)));
    Some(
        last.ok_or(Error::Invalid)
            .and_then(|last| if last.len() > limit { Err(Error::TooLarge) } else { Ok(last.into()) }),
    )
}

/// Joins what [`encode`] has made, and deltas that each build on the one before, into one coded payload.
pub fn chain<'a>(links: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut chain = vec![CHAIN];
    links.into_iter().for_each(|link| put_sized(&mut chain, link));
    chain
}

/// The inverse of [`chain`]. Any other coded payload is its own only link.
pub fn links(coded: &[u8]) -> Result<Vec<&[u8]>, Error> {
    let Some(mut rest) = coded.strip_prefix(&[CHAIN]) else { return Ok(vec![coded]) };
    let mut links = Vec::new();
    while links.is_empty() || !rest.is_empty() {
        if links.len() > MOST_DELTAS {
            return Err(Error::Invalid);
        }
        links.push(take_sized(&mut rest)?);
    }
    Ok(links)
}

/// What [`decode`] gives, if that takes no longer than inflating `limit` bytes. A grid takes up to a tenth of a
/// millisecond for each kilobyte, unless it is in the cache.
pub fn decode_quickly(coded: &[u8], limit: usize) -> Option<Bytes> {
    match coded.first() {
        Some(GRID..=MESSAGE) if coded.len() > limit => None,
        Some(GRID..=MESSAGE) => {
            let links = links(coded).ok()?;
            decode_message(&links, limit)
                .map_or_else(|| cache::get(&links).filter(|bytes| bytes.len() <= limit), Result::ok)
        }
        _ => deflate::decode(coded, limit).ok().map(Bytes::from),
    }
}

/// The length of the payload, if that can be told without decoding it.
pub fn decoded_len(coded: &[u8]) -> Option<usize> {
    let [GRID | TABLE, rest @ ..] = links(coded).ok()?[0] else { return None };
    take_varint(&mut &*rest).ok()
}

/// The payload, if it has at most `limit` bytes. Time and memory are linear in that limit, whatever `coded` holds.
pub fn decode(coded: &[u8], limit: usize) -> Result<Bytes, Error> {
    if !matches!(coded.first(), Some(GRID..=MESSAGE)) {
        return deflate::decode(coded, limit).map(Bytes::from);
    }
    let links = links(coded)?;
    if let Some(message) = decode_message(&links, limit) {
        return message;
    }
    let (done, mut bytes) =
        match (1..=links.len()).rev().find_map(|done| Some((done, cache::peek(&links[..done])?))) {
            Some((_, bytes)) if bytes.len() > limit => return Err(Error::TooLarge),
            Some(found) => found,
            None => (1, decode_first(links[0], limit)?.into()),
        };
    for delta in &links[done..] {
        bytes = checked(delta, |stream| grid::decode(stream, bytes.len(), Some(&bytes)))?.into();
    }
    cache::insert(&links, &bytes);
    Ok(bytes)
}

fn decode_first(coded: &[u8], limit: usize) -> Result<Vec<u8>, Error> {
    let Some((tag @ (&GRID | &TABLE), mut rest)) = coded.split_first() else {
        return deflate::decode(coded, limit);
    };
    match take_varint(&mut rest)? {
        len if len > limit => Err(Error::TooLarge),
        len if *tag == GRID => checked(rest, |stream| grid::decode(stream, len, None)),
        len => checked(rest, |stream| table::decode(stream, len)),
    }
}

/// Decodes a stream that follows the CRC-32 of its payload.
fn checked(coded: &[u8], decode: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Result<Vec<u8>, Error> {
    let (sum, stream) = coded.split_first_chunk().ok_or(Error::Invalid)?;
    decode(stream).filter(|bytes| checksum(bytes) == *sum).ok_or(Error::Invalid)
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

fn put_varint(out: &mut Vec<u8>, number: usize) {
    *out = postcard::to_extend(&(number as u64), std::mem::take(out)).expect("a vector has room");
}

fn take_varint(bytes: &mut &[u8]) -> Result<usize, Error> {
    let number: u64;
    (number, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Error::Invalid)?;
    number.try_into().map_err(|_| Error::TooLarge)
}

fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len());
    out.extend_from_slice(bytes);
}

fn take_sized<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let len = take_varint(bytes)?;
    bytes.split_off(..len).ok_or(Error::Invalid)
}
