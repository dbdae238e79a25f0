//! The work that follows a segment's last commit.
//!
//! It takes up to eight syncs, and on a busy disk a pose cannot wait for them all. So it is done in steps of at
//! most two, by the commits that follow. A crash between two steps leaves the next open more to replay.

use std::sync::Arc;

use super::{Plan, Snapshot, TailFile, Writer, write_file};
use crate::DiskFile;
use crate::format::SegmentName;

/// A seal that has steps left.
pub struct Seal {
    next: SegmentName,
    snapshot: Snapshot,
    step: Step,
    /// The sealed file, until it is durable that its room is free for others.
    closed: Option<Arc<dyn DiskFile>>,
}

/// In order: a checkpoint may name only files that are durable.
#[derive(Clone, Copy)]
enum Step {
    WriteIndexes,
    CreateTail,
    WriteCheckpoint,
    InstallCheckpoint,
}

impl Seal {
    pub fn new(next: SegmentName, snapshot: Snapshot) -> Self {
        Self { next, snapshot, step: Step::WriteIndexes, closed: None }
    }

    /// Closes the `tail`, whose last commit has been synced.
    pub(super) fn of(self, tail: Option<TailFile>) -> Self {
        Self { closed: tail.and_then(TailFile::close), ..self }
    }

    /// Must come before another file takes the room that the sealed one has given back.
    pub(super) fn sync_closed(&mut self) {
        self.closed.take().map(|file| file.sync());
    }
}

impl Writer {
    pub fn is_sealing(&self) -> bool {
        self.seal.is_some()
    }

    /// Takes the next step of the seal, if there is one. Adds to `indexed` the segments whose indexes it wrote.
    pub(super) fn advance_seal(&mut self, plan: &Plan, indexed: &mut Vec<SegmentName>) {
        let Some(mut seal) = self.seal.take() else { return };
        let disk = &*self.disk.clone();
        let next_step = match seal.step {
            Step::WriteIndexes => {
                seal.sync_closed();
                let indexes = plan.indexes.iter();
                let written =
                    indexes.filter(|(name, bytes)| write_file(disk, &name.index_file(), bytes).is_ok());
                indexed.extend(written.map(|(name, _)| *name));
                Some(Step::CreateTail)
            }
            Step::CreateTail => {
                let named = match self.tail {
                    // A commit needed it sooner. The indexes' names have yet to be synced.
                    Some(_) => disk.sync_names(),
                    None => self
                        .create_tail(seal.next, plan.next_room_from..plan.ahead)
                        .and_then(|tail| tail.file.sync())
                        .inspect_err(|_| {
                            self.tail = None;
                            disk.remove(&seal.next.file()).ok();
                        }),
                };
                named
                    .inspect_err(|error| self.checkpoint.skip(disk, &seal.snapshot, error))
                    .ok()
                    .map(|()| Step::WriteCheckpoint)
            }
            Step::WriteCheckpoint => {
                self.checkpoint.write(disk, &seal.snapshot, &mut self.reserve);
                self.checkpoint.has_new_copies().then_some(Step::InstallCheckpoint)
            }
            Step::InstallCheckpoint => {
                self.checkpoint.install(disk, seal.snapshot.tail);
                None
            }
        };
        self.seal = next_step.map(|step| Seal { step, ..seal });
    }
}
