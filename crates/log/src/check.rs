//! Verifying a whole log, without changing it.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::{self, CHECKPOINTS, FIRST_FRAME, Scan, Span};
use crate::write::CHECKPOINT_SALT;
use crate::{Disk, Log, OpenError, RunNo, is_reclaimed};

/// Bytes of a file that were synced, and are now wrong or absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Damage {
    /// The file's name within the directory.
    pub file: String,
    /// Positions in the file.
    pub bytes: Range<u64>,
}

/// Bytes of a run that the log is meant to hold, and cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Loss {
    /// The run.
    pub run: RunNo,
    /// Offsets in the run.
    pub bytes: Range<u64>,
}

/// What [`check`] found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The number of segments. Zero if the directory has no log.
    pub segments: u64,
    /// The size of the files that were verified.
    pub file_bytes: u64,
    /// Runs of which any bytes are held.
    pub runs: u64,
    /// Bytes of runs that were read back intact.
    pub held_bytes: u64,
    /// Entries in the table.
    pub table_entries: u64,
    /// What a crash left of a commit that never finished. This is normal, and the next open cuts it off.
    pub torn_bytes: u64,
    /// Damage to any file, whether or not it costs data. Indexes and checkpoints can be made again.
    pub damage: Vec<Damage>,
    /// The held bytes that the damage takes.
    pub lost: Vec<Loss>,
    /// Whether commits since the checkpoint were skipped. What they held is unknown, and is not in `lost`.
    pub commits_skipped: bool,
}

impl Report {
    /// Whether nothing is damaged or lost.
    pub fn is_clean(&self) -> bool {
        self.damage.is_empty() && self.lost.is_empty() && !self.commits_skipped
    }
}

/// Verifies every checksum of every file, and reads back all that is held. What a running node [takes back](is_reclaimed) meanwhile is left out.
pub fn check(disk: Arc<dyn Disk>) -> Result<Report, OpenError> {
    let mut log = Log::load_read_only(&disk)?;
    let mut checker = Checker { disk: &*disk, report: Report::default() };
    checker.checkpoints(log.covered > 0)?;
    checker.segments(&log)?;
    let mut report = checker.report;
    report.commits_skipped = log.opened_damaged();
    report.table_entries = log.entries_from(&[]).count() as u64;
    read_back(&mut log, &mut report);
    Ok(report)
}

struct Checker<'a> {
    disk: &'a dyn Disk,
    report: Report,
}

impl Checker<'_> {
    fn read(&mut self, file: &str) -> Result<Option<Vec<u8>>, OpenError> {
        let bytes = match self.disk.open(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => {
                let opened = opened?;
                opened.forget_cache()?;
                BadBlocks::default().read_whole(&*opened, OnError::Skip)?
            }
        };
        self.report.file_bytes += bytes.len() as u64;
        Ok(Some(bytes))
    }

    fn note(
        &mut self,
        file: &str,
        bytes: &[u8],
        spans: impl IntoIterator<Item = Span>,
    ) -> Result<(), OpenError> {
        let header = (!format::header_is_intact(file, bytes)?).then_some(0..FIRST_FRAME);
        for span in header.into_iter().chain(spans).filter(|span| !span.is_empty()) {
            self.report
                .damage
                .push(Damage { file: file.to_owned(), bytes: span.start.into()..span.end.into() });
        }
        Ok(())
    }

    fn checkpoints(&mut self, expected: bool) -> Result<(), OpenError> {
        for file in CHECKPOINTS {
            // A crash can come between the first writes of the two copies.
            let required = expected && file == CHECKPOINTS[0];
            if let Some(bytes) = self.read(file)?.or(required.then(Vec::new)) {
                self.note(file, &bytes, Scan::growing(CHECKPOINT_SALT, &bytes).damage)?;
            }
        }
        Ok(())
    }

    fn segments(&mut self, log: &Log) -> Result<(), OpenError> {
        for segment in log.store.catalog.iter() {
            let name = segment.name;
            let bytes = match self.read(&name.file()) {
                Err(OpenError::Io(error)) if is_reclaimed(&error) => continue,
                bytes => bytes?.unwrap_or_default(),
            };
            let scan = Scan::closed(name.salt, &bytes[..bytes.len().min(segment.size as usize)]);
            self.note(&name.file(), &bytes, scan.damage.into_iter().chain(Some(scan.end..segment.size)))?;
            self.report.segments += 1;

            // An index that opening had to make is not expected on the disk.
            if !segment.pages.is_empty() && !log.store.files.unwritten.contains_key(&name) {
                let bytes = match self.read(&name.index_file()) {
                    Err(OpenError::Io(error)) if is_reclaimed(&error) => continue,
                    bytes => bytes?.unwrap_or_default(),
                };
                let from = |position| bytes.get(position as usize..).unwrap_or_default();
                let damaged =
                    segment.pages.iter().filter(|page| page.verify(name.salt, from(page.position)).is_none());
                self.note(&name.index_file(), &bytes, damaged.map(|page| page.span()))?;
            }
        }
        let tail = &log.store.tail;
        let bytes = match self.read(&tail.name.file()) {
            Err(OpenError::Io(error)) if is_reclaimed(&error) => None,
            bytes => bytes?,
        };
        if let Some(bytes) = bytes {
            let scan = Scan::synced_until(tail.name.salt, &bytes, tail.end);
            self.report.segments += 1;
            self.report.torn_bytes = scan.torn_bytes.into();
            if tail.end > FIRST_FRAME {
                self.note(&tail.name.file(), &bytes, scan.damage)?;
            }
        }
        Ok(())
    }
}

fn read_back(log: &mut Log, report: &mut Report) {
    const STEP: u64 = 1 << 20;
    let expected: Vec<_> = log.runs().into_iter().map(|run| (run, log.held(run).clone())).collect();
    // Whatever no index lists goes first, so that the reading is bounded by the files and not by their claims.
    log.drop_lost();
    for (run, held) in &expected {
        let mut unlisted = held.clone();
        if log.store.subtract_stored(*run, &mut unlisted, 0).is_ok() {
            log.store.lost.extend(unlisted.into_iter().map(|range| (*run, range)));
        }
    }
    log.drop_lost();
    for (run, expected) in expected {
        for range in log.held(run).clone() {
            for start in range.clone().step_by(STEP as usize) {
                let step = start..range.end.min(start.saturating_add(STEP));
                // Damage that an earlier step found may have reached into this one.
                for part in log.runs.held_within(run, &step).collect::<Vec<_>>() {
                    log.visit(run, part, |_, _| ()).ok();
                }
            }
        }
        let held = log.held(run);
        report
            .lost
            .extend(expected.iter().flat_map(|range| held.gaps(range)).map(|bytes| Loss { run, bytes }));
        report.runs += u64::from(!held.is_empty());
        report.held_bytes += held.iter().map(|range| range.end - range.start).sum::<u64>();
    }
}
