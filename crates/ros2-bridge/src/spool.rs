//! A copy on disk of the bulk `all` messages that wait for the node, so that they outlast the bridge and need not fit in memory.
//!
//! It is a directory of *segments*, each named after its first turn. A segment has frames: a CRC-32 and a length, and then a
//! message. A run appends only to segments that it has made, and never after a failure, so only a segment's end can be torn.

use std::collections::VecDeque;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rille_log::{Disk, FsDisk, HeldBlocks};

use crate::positions::Position;

/// A segment ends once it has this much.
pub const SEGMENT_BYTES: usize = 8 << 20;
/// The disk that one topic's waiting messages may take. The bridge reads them all at its start.
const MAX_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, PartialEq)]
pub struct Spooled {
    pub turn: u64,
    pub position: Option<Position>,
    pub payload: Bytes,
}

/// Its calls block.
pub struct Spool {
    directory: PathBuf,
    /// Holds the lock.
    disk: Option<FsDisk>,
    segments: VecDeque<Segment>,
    may_append: bool,
}

struct Segment {
    first: u64,
    last: u64,
    bytes: usize,
}

impl Spool {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, disk: None, segments: VecDeque::new(), may_append: false }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Says whether it is this bridge's now, and not another's.
    pub fn try_lock(&mut self) -> Result<bool> {
        if self.disk.is_none() || !self.directory.exists() {
            self.disk = match FsDisk::open(&self.directory) {
                Err(error) if error.kind() == ErrorKind::ResourceBusy => return Ok(false),
                disk => Some(disk?),
            };
        }
        Ok(true)
    }

    /// The segments that earlier runs have left, in order.
    pub fn leftovers(&self) -> Result<Vec<u64>> {
        let mut firsts = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            firsts.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        firsts.sort_unstable();
        Ok(firsts)
    }

    /// Takes the next of the leftovers over. Gives its messages, and whether those are all that it had.
    pub fn adopt(&mut self, first: u64) -> Result<(Vec<Spooled>, bool)> {
        let bytes = fs::read(self.path(first))?;
        let (messages, is_whole) = decode(&bytes);
        let last = messages.last().map_or(first, |it| it.turn);
        self.segments.push_back(Segment { first, last, bytes: bytes.len() });
        Ok((messages, is_whole))
    }

    /// Returns once the messages are fsynced. Their turns must rise.
    pub fn append(&mut self, messages: &[Spooled]) -> Result<()> {
        let (Some(first), Some(last)) = (messages.first(), messages.last()) else { return Ok(()) };
        let is_locked = self.try_lock()?;
        let disk = self.disk.as_ref().filter(|_| is_locked).context("another bridge has it")?;
        let frames = encode(messages)?;
        let total = self.segments.iter().map(|it| it.bytes).sum::<usize>() + frames.len();
        ensure!(total <= MAX_BYTES, "it may have {} MiB", MAX_BYTES >> 20);
        // The node may well need the same disk to take them.
        ensure!((total + frames.len()) as u64 <= disk.free_space()?, "the disk is nearly full");
        let is_new = !std::mem::take(&mut self.may_append)
            || self.segments.back().is_none_or(|it| it.bytes >= SEGMENT_BYTES);
        if is_new {
            // It is left of a failed try.
            self.segments.pop_back_if(|it| it.first == first.turn);
            self.segments.push_back(Segment { first: first.turn, last: last.turn, bytes: 0 });
        }
        let segment = self.segments.back_mut().expect("there is one by now");
        let (name, start) = (segment.first.to_string(), segment.bytes as u64);
        (segment.last, segment.bytes) = (last.turn, segment.bytes + frames.len());
        let file = if is_new { disk.create(&name)? } else { disk.open(&name)? };
        file.prepare_append(start..segment.bytes as u64)?;
        file.write_at(start, &frames)?;
        file.sync()?;
        if is_new {
            disk.sync_names()?;
        }
        self.may_append = true;
        Ok(())
    }

    /// The messages of the segment that has `turn`, as far as it is sound.
    pub fn read(&self, turn: u64) -> Result<Vec<Spooled>> {
        let Some(segment) = self.segments.iter().rfind(|it| it.first <= turn) else { return Ok(Vec::new()) };
        match fs::read(self.path(segment.first)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            bytes => Ok(decode(&bytes?).0),
        }
    }

    /// Deletes the segments that have nothing after the turn `done`.
    pub fn release(&mut self, done: u64) -> Result<()> {
        while let Some(segment) = self.segments.pop_front_if(|it| it.last <= done) {
            let path = self.path(segment.first);
            let _held = HeldBlocks::of(&path);
            match fs::remove_file(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    fn path(&self, first: u64) -> PathBuf {
        self.directory.join(first.to_string())
    }
}

fn encode(messages: &[Spooled]) -> Result<Vec<u8>> {
    let mut frames = Vec::new();
    for Spooled { turn, position, payload } in messages {
        let mut body = postcard::to_stdvec(&(turn, position))?;
        body.extend_from_slice(payload);
        frames.extend(crc32fast::hash(&body).to_le_bytes());
        frames.extend(u32::try_from(body.len())?.to_le_bytes());
        frames.extend(body);
    }
    Ok(frames)
}

/// Also says whether nothing was torn or damaged.
fn decode(mut rest: &[u8]) -> (Vec<Spooled>, bool) {
    let (mut messages, mut is_whole) = (Vec::new(), true);
    while let Some((checksum, tail)) = rest.split_first_chunk()
        && let Some((length, tail)) = tail.split_first_chunk()
        && let Some((body, tail)) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)
    {
        rest = tail;
        match postcard::take_from_bytes(body) {
            Ok(((turn, position), payload)) if crc32fast::hash(body) == u32::from_le_bytes(*checksum) => {
                messages.push(Spooled { turn, position, payload: Bytes::copy_from_slice(payload) });
            }
            _ => is_whole = false,
        }
    }
    (messages, is_whole && rest.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(turn: u64) -> Spooled {
        Spooled { turn, position: None, payload: vec![turn as u8; 5].into() }
    }

    #[test]
    fn the_next_run_finds_what_was_not_released() {
        let directory = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [(); 2].map(|()| Spool::new(directory.path().join("spool")));
        first.append(&[message(1)]).unwrap();
        first.release(1).unwrap();
        first.append(&[message(2)]).unwrap();
        first.append(&[message(3)]).unwrap();
        first.release(2).unwrap();
        assert!(!second.try_lock().unwrap());
        drop(first);
        assert_eq!(second.leftovers().unwrap(), [2]);
        assert_eq!(second.adopt(2).unwrap(), (vec![message(2), message(3)], true));
        second.append(&[message(4)]).unwrap();
        second.release(3).unwrap();
        assert_eq!(second.leftovers().unwrap(), [4]);
        assert_eq!(second.read(4).unwrap(), [message(4)]);
    }

    #[test]
    fn a_torn_or_damaged_frame_costs_only_its_message() {
        let mut frames = encode(&[1, 2, 3].map(message)).unwrap();
        let each = frames.len() / 3;
        for cut in 0..frames.len() {
            let whole: Vec<_> = (1..=(cut / each) as u64).map(message).collect();
            assert_eq!(decode(&frames[..cut]), (whole, cut % each == 0));
        }
        frames[2 * each - 1] ^= 1;
        assert_eq!(decode(&frames), (vec![message(1), message(3)], false));
    }
}
