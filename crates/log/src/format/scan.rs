//! Reading a whole file of commits, and telling a torn tail from damage.

use super::{FIRST_FRAME, FRAME_BYTES, Frame, Salt, Span, is_blank};

/// What a file holds.
#[derive(Default)]
pub struct Scan<'a> {
    /// The frames that count, in order.
    pub frames: Vec<Frame<'a>>,
    /// Stretches that had been synced and no longer parse.
    pub damage: Vec<Span>,
    /// Where the next commit belongs.
    pub end: u32,
    /// Bytes after `end` that an unfinished commit left.
    pub torn_bytes: u32,
    /// Whether the last that was written is a proof of sync.
    pub ends_in_proof: bool,
}

impl<'a> Scan<'a> {
    /// Scans a file that is known to have been synced whole, so that nothing in it is merely torn.
    pub fn closed(salt: Salt, bytes: &'a [u8]) -> Self {
        let written = bytes.iter().rposition(|&byte| !is_blank(byte)).map_or(0, |last| last as u32 + 1);
        let mut scan = Self { end: FIRST_FRAME, ..Self::default() };
        while scan.end < written {
            let position = scan.end;
            if let Some(frame) = Frame::parse(salt, position, &bytes[position as usize..]) {
                scan.end = frame.span.end;
                scan.frames.push(frame);
                continue;
            }
            scan.end += 1;
            match scan.damage.last_mut() {
                Some(last) if last.end == position => last.end += 1,
                _ => scan.damage.push(position..position + 1),
            }
        }
        scan.ends_in_proof =
            scan.frames.last().is_some_and(|last| last.body.is_empty() && last.span.end == scan.end);
        scan
    }

    /// Scans a file that was still being appended to.
    ///
    /// A commit starts only once the one before it is synced. So a hole before the start of the last commit
    /// is damage, and a hole in the last commit is a write that never finished.
    pub fn growing(salt: Salt, bytes: &'a [u8]) -> Self {
        Self::synced_until(salt, bytes, FIRST_FRAME)
    }

    /// The same if all before `synced` counts as synced, whatever the frames say.
    pub fn synced_until(salt: Salt, bytes: &'a [u8], synced: u32) -> Self {
        let mut scan = Self::closed(salt, bytes);
        if scan.end < synced {
            scan.damage.push(std::mem::replace(&mut scan.end, synced)..synced);
        }
        let starts = scan.frames.iter().map(|frame| frame.commit_start);
        let last_start = starts.fold(synced.max(FIRST_FRAME), u32::max);
        let last_commit = &scan.frames[scan.frames.partition_point(|frame| frame.span.start < last_start)..];
        let mut next = last_start;
        let mut unbroken = last_commit
            .iter()
            .take_while(|frame| std::mem::replace(&mut next, frame.span.end) == frame.span.start);
        let end = unbroken.find(|frame| frame.ends_commit).map_or(last_start, |frame| frame.span.end);
        scan.ends_in_proof &= last_commit.len() == 1;

        scan.torn_bytes = if scan.ends_in_proof { 0 } else { scan.end - end };
        scan.end = end;
        scan.frames.retain(|frame| frame.span.end <= end);
        scan.damage.retain_mut(|span| {
            span.end = span.end.min(end);
            span.start < span.end
        });
        scan
    }

    /// The byte and the bit that, flipped, would give back the only frame that a growing file's last commit lacks.
    pub fn flipped_bit_at_end(salt: Salt, bytes: &'a [u8]) -> Option<(usize, u8)> {
        let scan = Self::closed(salt, bytes);
        let hole = scan.damage.last()?;
        let start = hole.start as usize;
        let is_unproven = |frame: &Frame| frame.commit_start < hole.end || frame.span.start < hole.start;
        if hole.len() > FRAME_BYTES || !scan.frames.iter().all(is_unproven) {
            return None;
        }
        let mut frame = bytes[start..bytes.len().min(start + FRAME_BYTES)].to_vec();
        // The flip may have made a blank of the last byte that was not one.
        let mut bits =
            (0..frame.len().min(hole.len() + 32)).flat_map(|byte| (0..8).map(move |bit| (byte, 1 << bit)));
        let mends = |&(byte, bit): &(usize, u8)| {
            frame[byte] ^= bit;
            let is_whole = Frame::parse(salt, hole.start, &frame).is_some_and(|frame| !frame.body.is_empty());
            frame[byte] ^= bit;
            is_whole
        };
        bits.find(mends).map(|(byte, bit)| (start + byte, bit))
    }
}
