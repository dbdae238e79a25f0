//! Reading from segments and index files, through small caches.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::sync::Arc;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::index::{Page, Rows};
use crate::bad_blocks::{self, BadBlocks, OnError};
use crate::format::{SegmentName, SegmentNo, Span};
use crate::{Disk, DiskFile};

const OPEN_FILES: NonZero<usize> = NonZero::new(256).unwrap();
/// Locates about 300 MB of tiles that came out of order, or 1 GB that came in order.
const CACHE_BYTES: usize = 3 << 20;
/// What the cache spends on a page beside its rows.
const CACHE_OVERHEAD: usize = 100;

/// The bytes of the commit that is running, which the file may not have yet.
pub struct InFlight {
    pub segment: SegmentNo,
    pub position: u32,
    pub bytes: Arc<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Segment,
    Index,
}

/// Errors say only that a file could not be opened or read just now. Contents that are missing or
/// [given up](bad_blocks) are damage, and come back as zeros for the checksums to find.
pub struct Files {
    disk: Arc<dyn Disk>,
    open: LruCache<(SegmentNo, Kind), Arc<dyn DiskFile>, FxBuildHasher>,
    pages: LruCache<(SegmentNo, u32), Rows, FxBuildHasher>,
    cached_bytes: usize,
    bad_blocks: BTreeMap<SegmentName, BadBlocks>,
    on_error: OnError<'static>,
    /// Whether a read that would fail makes its own tries.
    pub waits: bool,
    pub in_flight: Option<InFlight>,
    /// Index files that are not on the disk yet.
    pub unwritten: BTreeMap<SegmentName, Arc<Vec<u8>>>,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, on_error: OnError<'static>) -> Self {
        Self {
            disk,
            open: LruCache::with_hasher(OPEN_FILES, FxBuildHasher),
            pages: LruCache::unbounded_with_hasher(FxBuildHasher),
            cached_bytes: 0,
            bad_blocks: BTreeMap::new(),
            on_error,
            waits: false,
            in_flight: None,
            unwritten: BTreeMap::new(),
        }
    }

    fn file(&mut self, name: SegmentName, kind: Kind) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let open = || self.disk.open(&if kind == Kind::Index { name.index_file() } else { name.file() });
        match self.open.try_get_or_insert((name.number, kind), open) {
            Ok(file) => Ok(Some(file.clone())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn fill(&mut self, name: SegmentName, kind: Kind, position: u32, buffer: &mut [u8]) -> io::Result<()> {
        match self.file(name, kind)? {
            Some(file) if file.read_at(position.into(), buffer).is_ok() => {}
            Some(file) if kind == Kind::Segment => {
                let (bad_blocks, on_error) = self.bad_blocks_of(name);
                bad_blocks.read(&*file, position.into(), buffer, on_error)?;
            }
            // An index can be made again.
            _ => buffer.fill(0),
        }
        Ok(())
    }

    /// Replaces `buffer` with a part of a segment.
    pub fn read(&mut self, name: SegmentName, span: Span, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.resize(span.len(), 0);
        let mut written = span.len();
        if let Some(commit) = &self.in_flight
            && commit.segment == name.number
            && commit.position < span.end
        {
            written = commit.position.saturating_sub(span.start) as usize;
            let skipped = span.start.saturating_sub(commit.position) as usize;
            buffer[written..].copy_from_slice(&commit.bytes[skipped..][..span.len() - written]);
        }
        if written == 0 { Ok(()) } else { self.fill(name, Kind::Segment, span.start, &mut buffer[..written]) }
    }

    pub fn read_whole(&mut self, name: SegmentName) -> io::Result<Vec<u8>> {
        let Some(file) = self.file(name, Kind::Segment)? else { return Ok(Vec::new()) };
        let (bad_blocks, on_error) = self.bad_blocks_of(name);
        bad_blocks.read_whole(&*file, on_error)
    }

    fn bad_blocks_of(&mut self, name: SegmentName) -> (&mut BadBlocks, OnError<'_>) {
        let on_error = match self.on_error {
            OnError::Fail if self.waits => OnError::Wait(&*self.disk),
            on_error => on_error,
        };
        (self.bad_blocks.entry(name).or_default(), on_error)
    }

    /// Takes over what opening has found out about a segment.
    pub fn adopt(&mut self, name: SegmentName, bad_blocks: BadBlocks) {
        self.bad_blocks.insert(name, bad_blocks);
    }

    /// Makes one more try of each segment that fails, if it is still `needed`. Returns whether much of the `tail` does.
    pub fn retry(&mut self, tail: SegmentName, needed: impl Fn(SegmentNo) -> bool) -> bool {
        self.bad_blocks.retain(|name, _| *name == tail || needed(name.number));
        for name in self.failing().collect::<Vec<_>>() {
            let Ok(Some(file)) = self.file(name, Kind::Segment) else { continue };
            let disk_reads =
                || self.disk.open(&tail.file()).is_ok_and(|file| bad_blocks::is_readable(&*file));
            self.bad_blocks.entry(name).or_default().retry(&*file, disk_reads);
        }
        self.bad_blocks.get(&tail).is_some_and(BadBlocks::is_widespread)
    }

    /// The segments in which a block is being tried.
    pub fn failing(&self) -> impl Iterator<Item = SegmentName> {
        self.bad_blocks.iter().filter(|(_, blocks)| blocks.is_failing()).map(|(name, _)| *name)
    }

    /// The extents of a page, or `None` if it is damaged.
    pub fn page(&mut self, name: SegmentName, page: &Page) -> io::Result<Option<&Rows>> {
        let key = (name.number, page.position);
        if !self.pages.contains(&key) {
            let rows = if let Some(file) = self.unwritten.get(&name) {
                page.verify(name.salt, &file[page.position as usize..])
            } else {
                let mut bytes = vec![0; page.span().len()];
                self.fill(name, Kind::Index, page.position, &mut bytes)?;
                page.verify(name.salt, &bytes)
            };
            let Some(rows) = rows else { return Ok(None) };
            self.cached_bytes += rows.size() + CACHE_OVERHEAD;
            while self.cached_bytes > CACHE_BYTES
                && let Some((_, evicted)) = self.pages.pop_lru()
            {
                self.cached_bytes -= evicted.size() + CACHE_OVERHEAD;
            }
            self.pages.put(key, rows);
        }
        Ok(self.pages.get(&key))
    }

    /// Lets go of a segment that is removed, or whose index is replaced.
    pub fn forget(&mut self, name: SegmentName, pages: &[Page]) {
        self.open.pop(&(name.number, Kind::Segment));
        self.open.pop(&(name.number, Kind::Index));
        self.unwritten.remove(&name);
        for rows in pages.iter().filter_map(|page| self.pages.pop(&(name.number, page.position))) {
            self.cached_bytes -= rows.size() + CACHE_OVERHEAD;
        }
    }
}
