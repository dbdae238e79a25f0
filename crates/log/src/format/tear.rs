//! What a torn write can leave behind a segment's last whole commit.
//!
//! Before the write there were zeros, after a proof of sync or not, and a power cut leaves each sector old or new. So a
//! frame that a tear has broken reaches into an old sector, or beyond the end of the file.

use std::ops::Range;

use super::frame::{HEADER_BYTES, Header};
use super::{Frame, Salt, proof_of_sync};

const SECTOR: usize = 512;

/// Whether the commit at `start` is broken, and shows no sign of a tear. It may then have been synced.
pub fn is_ruined(salt: Salt, bytes: &[u8], start: u32) -> bool {
    let (proof, start) = (proof_of_sync(salt, start), start as usize);
    let is_old = |sector: usize| {
        let positions = start.max(sector * SECTOR)..bytes.len().min((sector + 1) * SECTOR);
        // A flipped bit does not make it new.
        let is_like = |old: &[u8]| {
            positions.clone().filter(|at| bytes[*at] != old.get(at - start).copied().unwrap_or(0)).count()
                <= 1
        };
        is_like(&[]) || is_like(&proof)
    };
    let is_new = |span: Range<usize>| {
        span.end <= bytes.len() && !(span.start / SECTOR..span.end.div_ceil(SECTOR)).any(is_old)
    };
    let header = |at: usize| Header::parse(salt, at as u32, bytes.get(at..)?);
    if !is_new(start..start + HEADER_BYTES) || bytes[start..].starts_with(&proof) {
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
