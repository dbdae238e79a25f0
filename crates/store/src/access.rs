//! The rest of the node's way to the log: its commits, its room, and the table's sections that other modules own.

use std::io;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::{Commit, Committed, RunNo, Unreadable};
use rille_types::TypeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Store, table};

/// A part of the table that one module outside the store owns. The store gives its entries no meaning.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Section {
    /// `node/claims`.
    Claims = table::CLAIMS,
    /// `subscription/cursors`.
    Cursors = table::CURSOR,
    /// `bulk/recovery/probes`.
    Probes = b'x',
    /// `node/wants`.
    Wants = b';',
    /// `bulk/recovery/recall`.
    Recalls = b'(',
    /// `node/commands`.
    Commands = b'%',
    /// `node/sightings`.
    Sources = b'8',
    /// `urgent/floors`.
    UrgentFloors = table::FLOOR,
    /// `urgent/floors` and `urgent/unsaved`.
    UrgentIncomplete = table::INCOMPLETE,
    /// `urgent/rivals`.
    UrgentRivals = table::RIVALS,
    /// `urgent/old_numbers`.
    UrgentLast = table::LAST,
    /// `urgent/lineage`.
    UrgentBoots = table::WRITERS,
    /// `urgent/dating`.
    UrgentClocks = table::CLOCKS,
    /// `urgent/hold`.
    UrgentHold = table::VALUE_HOLD,
}

impl Store {
    /// The wall clock at the last commit, in Unix milliseconds.
    pub fn wall_ms(&self) -> u64 {
        self.wall_ms
    }

    pub fn load<T: DeserializeOwned>(&self, section: Section, key: &[u8]) -> Option<T> {
        table::load(&self.log, &table::key(section as u8, key))
    }

    /// An entry, and the fields that may follow it.
    pub fn load_extended<T: DeserializeOwned, U: DeserializeOwned + Default>(
        &self,
        section: Section,
        key: &[u8],
    ) -> Option<(T, U)> {
        table::load_extended(&self.log, &table::key(section as u8, key))
    }

    /// An entry with several such fields.
    pub fn load_with<T>(
        &self,
        section: Section,
        key: &[u8],
        read: impl Fn(&mut table::Fields) -> Option<T>,
    ) -> Option<T> {
        table::load_with(&self.log, &table::key(section as u8, key), read)
    }

    pub fn save(&mut self, section: Section, key: &[u8], value: &impl Serialize) {
        self.save_bytes(section, key, &table::encode(value));
    }

    pub fn save_bytes(&mut self, section: Section, key: &[u8], value: &[u8]) {
        self.log.put(&table::key(section as u8, key), value);
    }

    pub fn delete(&mut self, section: Section, key: &[u8]) {
        self.log.delete(&table::key(section as u8, key));
    }

    /// Has an entry, or its absence, outlive damage to one commit.
    pub fn repeat(&mut self, section: Section, key: &[u8]) {
        self.log.repeat(&table::key(section as u8, key));
    }

    /// A section's keys and encoded values, in key order.
    pub fn section(&self, section: Section) -> impl Iterator<Item = (&[u8], &[u8])> {
        table::tagged(&self.log, section as u8)
    }

    /// Whether opening had to skip damaged commits, so that entries may be old or missing.
    pub fn opened_damaged(&self) -> bool {
        self.log.opened_damaged()
    }

    /// The keys of the entries that have been found not to decode.
    pub fn take_undecodable(&mut self) -> Vec<Vec<u8>> {
        self.log.take_undecodable()
    }

    /// The bytes of a run that can be read.
    pub fn held(&self, no: RunNo) -> &RangeSet<u64> {
        self.log.held(no)
    }

    /// The bytes of a run that are never to be held again.
    pub fn voids(&self, no: RunNo) -> &RangeSet<u64> {
        self.log.voids(no)
    }

    /// Cuts a held range into the parts that were committed together, each with its commit's Unix time.
    pub fn commit_times(
        &mut self,
        no: RunNo,
        range: Range<u64>,
    ) -> Result<Vec<(Range<u64>, u64, rille_log::FramePlace)>, Unreadable> {
        self.log.commit_times(no, range)
    }

    /// Has a store that is only read go on in a newer snapshot, if a read [needs that](rille_log::Log::is_overtaken). Returns whether one did.
    pub fn follow_node(
        &mut self,
        newer: impl FnOnce() -> std::io::Result<std::sync::Arc<dyn rille_log::Disk>>,
    ) -> Result<bool, rille_log::OpenError> {
        if !self.log.is_overtaken() {
            return Ok(false);
        }
        self.log.read_from(newer()?).map(|()| true)
    }

    /// The bytes that the log takes on the disk.
    pub fn disk_used(&self) -> u64 {
        self.log.used()
    }

    /// The bytes that the log may still take.
    pub fn disk_room(&self) -> u64 {
        self.log.room()
    }

    /// Asks the file system again how much room it has.
    pub fn refresh_room(&mut self) {
        self.log.refresh_room();
    }

    /// Whether the log needs a commit soon to seal or compact, or to save the team's epoch.
    pub fn wants_upkeep(&self) -> bool {
        self.log.wants_upkeep() || self.versions.is_unsaved()
    }

    /// Whether anything waits for a commit.
    pub fn has_uncommitted(&self) -> bool {
        self.log.staged_bytes() > 0
    }

    pub fn begin_commit(&mut self, wall_ms: u64) -> Commit {
        table::drop_undecodable(&mut self.log);
        (self.wall_ms, self.versions.wall_read_at) = (wall_ms, self.now);
        self.review_bound(wall_ms);
        table::save(&mut self.log, &[table::CLOCK], &self.clock.saved());
        self.versions.save(&mut self.log, self.me);
        self.ceiling.begin_commit(&mut self.log, self.now, self.versions.at(wall_ms));
        self.renew_limits();
        self.begin_hold_commit();
        self.save_lags();
        self.values.begin_commit();
        self.early.begin_commit();
        self.log.begin_commit(wall_ms)
    }

    pub fn finish_commit(&mut self, outcome: Committed) -> io::Result<()> {
        self.log.finish_commit(outcome)?;
        self.ceiling.finish_commit();
        self.bounds.finish_commit();
        self.finish_hold_commit();
        self.show_committed_early();
        Ok(())
    }

    /// Whether the node was catching up with its own past when this was last saved.
    pub fn is_behind(&self) -> bool {
        self.log.get(&[table::BEHIND]).is_some()
    }

    /// The types that it has regained meanwhile.
    pub fn regained(&self) -> Vec<TypeId> {
        let numbers: Vec<u16> =
            table::load_with(&self.log, &[table::BEHIND], |fields| fields.take_later()).unwrap_or_default();
        numbers.into_iter().filter_map(|number| self.kind_of(number)).collect()
    }

    /// Has it catch up in all types but these.
    pub fn set_regained(&mut self, kinds: &[TypeId]) {
        let numbers: Vec<_> = kinds.iter().map(|kind| self.type_numbers[kind.index()]).collect();
        table::save(&mut self.log, &[table::BEHIND], &numbers);
    }

    pub fn set_behind(&mut self, behind: bool) {
        if behind { self.log.put(&[table::BEHIND], &[]) } else { self.log.delete(&[table::BEHIND]) }
    }
}
