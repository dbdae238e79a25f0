//! What a torn write can leave behind a segment's last whole commit.
//!
//! A power cut leaves each sector old or new. So a frame that a tear has broken reaches into an old sector, or beyond the
//! end of the file. An old sector holds filler, after a proof of sync or not. Only beyond the filler that is known to have
//! been durable may it hold zeros, or be missing.

use std::ops::Range;

use super::frame::{HEADER_BYTES, Header, MARK_BYTES};
use super::{FILLER, Frame, Salt, proof_of_sync};

const SECTOR: usize = 512;

/// Whether the commit at `start` is broken, and shows no sign of a tear. It may then have been synced.
/// The file had durable filler up to `filled`.
pub fn is_ruined(salt: Salt, bytes: &[u8], start: u32, filled: u32) -> bool {
    let (proof, start, filled) = (proof_of_sync(salt, start), start as usize, filled as usize);
    let is_old = |sector: usize| {
        let positions = start.max(sector * SECTOR)..bytes.len().min((sector + 1) * SECTOR);
        let blank = |at: usize| if at >= filled && bytes[at].count_ones() <= 1 { 0 } else { FILLER };
        // A flipped bit does not make it new.
        let is_like = |old: &[u8]| {
            let flips =
                |at: usize| (bytes[at] ^ old.get(at - start).copied().unwrap_or(blank(at))).count_ones();
            positions.clone().map(flips).sum::<u32>() <= 1
        };
        // A commit starts with the same mark as the proof that it replaces.
        is_like(&[]) || positions.end > start + MARK_BYTES && is_like(&proof)
    };
    let is_new = |span: Range<usize>| {
        span.end <= bytes.len() && !(span.start / SECTOR..span.end.div_ceil(SECTOR)).any(is_old)
    };
    let header = |at: usize| Header::parse(salt, at as u32, bytes.get(at..)?);
    if bytes.get(start..).is_some_and(|rest| rest.starts_with(&proof)) {
        return false;
    }
    if bytes.len() < filled {
        return true;
    }
    if !is_new(start..start + HEADER_BYTES) {
        return false;
    }
    let (mut position, mut is_broken) = (start, false);
    loop {
        match header(position) {
            Some(Header { size, ends_commit, .. }) => {
                if Frame::parse(salt, position as u32, &bytes[position..]).is_none() {
                    if !is_new(position..position + size) {
                        return false;
                    }
                    is_broken = true;
                }
                if ends_commit {
                    return is_broken;
                }
                position += size;
            }
            None if !is_new(position..position + HEADER_BYTES) => return false,
            None => match (position..bytes.len()).find(|at| header(*at).is_some()) {
                Some(next) => (position, is_broken) = (next, true),
                None => return true,
            },
        }
    }
}
