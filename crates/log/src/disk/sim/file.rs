//! One simulated file: a medium, and a page cache in front of it that behaves like Linux's.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;

use super::medium::{Medium, cut};

pub const BLOCK: usize = 4096;
/// The unit that a power cut leaves either old or new.
const SECTOR: usize = 512;
/// The most that the last extent of a file has.
const EXTENT: u64 = 1 << 20;

/// A cached block that may differ from the medium.
struct Page {
    bytes: Vec<u8>,
    /// A failed fsync leaves its pages clean: they are still read, and never written.
    dirty: bool,
}

#[derive(Default)]
pub struct SimFile {
    pub medium: Medium,
    pub size: u64,
    /// How many files its disk had made before it.
    pub number: u64,
    /// Its modification time, if that has been set.
    pub modified: Option<u64>,
    /// How often its disk had been given an owner when it was last written.
    pub touches: u64,
    /// The length that room has been set aside for.
    pub set_aside: u64,
    durable_set_aside: u64,
    /// Where that room starts.
    pub set_aside_from: Option<u64>,
    /// The last blocks that a write has skipped, unless they had room or have been written since.
    pub hole: Range<u64>,
    durable_hole: Range<u64>,
    durable_modified: Option<u64>,
    durable_size: u64,
    /// The lowest unsynced truncation. The medium's bytes from here on are hidden, but not yet gone.
    truncated_to: Option<u64>,
    /// How many files its disk had synced by then.
    pub truncated_at: u64,
    pages: BTreeMap<usize, Page>,
    /// Where reads fail, and for how much longer.
    pub unreadable: Vec<(Range<u64>, Duration)>,
}

impl SimFile {
    /// A copy of what is durable.
    pub fn snapshot(&self) -> Self {
        let size = self.durable_size;
        Self {
            medium: self.medium.clone(),
            size,
            durable_size: size,
            number: self.number,
            set_aside: self.durable_set_aside,
            durable_set_aside: self.durable_set_aside,
            set_aside_from: self.set_aside_from,
            hole: self.durable_hole.clone(),
            durable_hole: self.durable_hole.clone(),
            touches: self.touches,
            modified: self.durable_modified,
            durable_modified: self.durable_modified,
            ..Self::default()
        }
    }

    pub fn capacity(&self) -> u64 {
        self.size.max(self.set_aside).next_multiple_of(BLOCK as u64)
    }

    pub fn read(&self, position: u64, out: &mut [u8]) {
        self.medium.read(position, out);
        if let Some(hidden) =
            self.truncated_to.and_then(|size| out.get_mut(size.saturating_sub(position) as usize..))
        {
            hidden.fill(0);
        }
        if !self.pages.is_empty() {
            for (number, within, part) in cut(position, out.len(), BLOCK) {
                if let Some(page) = self.pages.get(&number) {
                    out[part].copy_from_slice(&page.bytes[within]);
                }
            }
        }
    }

    pub fn write(&mut self, position: u64, bytes: &[u8]) {
        for (number, within, part) in cut(position, bytes.len(), BLOCK) {
            if let Some(page) = self.pages.get_mut(&number) {
                page.bytes[within].copy_from_slice(&bytes[part]);
                page.dirty = true;
            } else if within.len() == BLOCK {
                self.pages.insert(number, Page { bytes: bytes[part].to_vec(), dirty: true });
            } else {
                let mut block = vec![0; BLOCK];
                self.read((number * BLOCK) as u64, &mut block);
                block[within].copy_from_slice(&bytes[part]);
                self.pages.insert(number, Page { bytes: block, dirty: true });
            }
        }
        let skipped = self.size.next_multiple_of(BLOCK as u64)..position / BLOCK as u64 * BLOCK as u64;
        if !skipped.is_empty() && self.set_aside_from.is_none_or(|start| start >= skipped.end) {
            self.hole = skipped;
        }
        self.size = self.size.max(position + bytes.len() as u64);
        self.end_hole_in(position..position + bytes.len() as u64);
    }

    pub fn end_hole_in(&mut self, range: Range<u64>) {
        if range.start < self.hole.end && self.hole.start < range.end {
            (self.hole, self.durable_hole) = (0..0, 0..0);
        }
    }

    pub fn truncate(&mut self, size: u64) {
        let (number, kept) = (size as usize / BLOCK, size as usize % BLOCK);
        self.pages.split_off(&(number + 1));
        if let Some(page) = self.pages.get_mut(&number) {
            page.bytes[kept..].fill(0);
        }
        self.truncated_to = Some(self.truncated_to.map_or(size, |earlier| earlier.min(size)));
        (self.size, self.set_aside, self.durable_set_aside) = (size, 0, 0);
        self.set_aside_from = None;
        self.end_hole_in(size..u64::MAX);
    }

    /// Returns the number of blocks that went to the device, counting one for a change of size.
    pub fn sync(&mut self) -> u64 {
        let mut blocks = u64::from(self.size != self.durable_size);
        if blocks > 0 {
            self.sync_times();
            (self.durable_set_aside, self.durable_hole) = (self.set_aside, self.hole.clone());
        }
        if let Some(size) = self.truncated_to.take() {
            self.medium.truncate(size);
        }
        for (number, page) in self.pages.extract_if(.., |_, page| page.dirty) {
            self.medium.write((number * BLOCK) as u64, &page.bytes);
            blocks += 1;
        }
        self.durable_size = self.size;
        blocks
    }

    pub fn sync_times(&mut self) {
        self.durable_modified = self.modified;
    }

    /// An fsync that fails after some of the dirty blocks were written.
    pub fn fail_sync(&mut self, random: &mut impl Rng) {
        for page in self.pages.values_mut() {
            page.dirty &= random.random_bool(0.3);
        }
        self.sync();
    }

    pub fn forget_cache(&mut self) {
        self.pages.retain(|_, page| page.dirty);
    }

    /// Keeps none, some or all of the unsynced sectors, and the old size, the new one or one between.
    ///
    /// Without a journal, the sync of another file can take an unsynced truncation's length along, and leave the list of extents.
    /// The file system's check then clears the last extent. `file_syncs` is how many the disk has had.
    pub fn crash(&mut self, random: &mut impl Rng, file_syncs: u64) {
        (self.modified, self.set_aside) = (self.durable_modified, self.durable_set_aside);
        self.hole = self.durable_hole.clone();
        if self.pages.is_empty() && self.truncated_to.is_none() && self.size == self.durable_size {
            return;
        }
        let mut sizes = [self.durable_size, self.size];
        match self.truncated_to.take() {
            Some(size) if random.random() => {
                let is_half_written = size < self.durable_size && self.truncated_at < file_syncs;
                let cleared = if is_half_written { random.random_range(0..EXTENT) } else { 0 };
                self.medium.truncate(size.saturating_sub(cleared));
                sizes[0] = sizes[0].min(size);
            }
            Some(_) => sizes[1] = sizes[1].max(sizes[0]),
            None => {}
        }
        let share_kept = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for (number, page) in std::mem::take(&mut self.pages).into_iter().filter(|(_, page)| page.dirty) {
            for (sector, bytes) in page.bytes.chunks(SECTOR).enumerate() {
                if random.random_bool(share_kept) {
                    self.medium.write((number * BLOCK + sector * SECTOR) as u64, bytes);
                }
            }
        }
        let between = random.random_range(sizes[0]..=sizes[1]);
        self.size = [sizes[0], between, sizes[1], sizes[1]][random.random_range(0..4)];
        self.medium.truncate(self.size);
        self.durable_size = self.size;
    }

    /// Flips bits of one byte, on the medium and in any cached copy.
    pub fn flip(&mut self, position: u64, bits: u8) {
        let mut byte = [0];
        self.medium.read(position, &mut byte);
        self.medium.write(position, &[byte[0] ^ bits]);
        if let Some(page) = self.pages.get_mut(&(position as usize / BLOCK)) {
            page.bytes[position as usize % BLOCK] ^= bits;
        }
    }
}
