//! Lets the copies that a node has [logged](super::logging) outlast a restart (P2).
//!
//! Each copy is logged with its [placement](super::placement), and a note says on which clock that counts. The next boot puts the
//! copies back into their feeds, after a power cut once that clock is [dated](crate::dating). Until then their ages are
//! unknown, so a note also has the [running time](crate::lineage) by which they have expired, and may be pruned.
//!
//! Invariant: the copies of one clock and stream are read in the order in which they were logged.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rille_link::clock::SUSPEND_ERROR;
use rille_log::{RunNo, work};
use rille_store::record::take_placement;
use rille_store::runs::reader::{Reader, Step};
use rille_store::{Section, Stage, Store};
use rille_types::{NodeId, Time, TypeId};
use rille_wire::schema::BRIEF;
use serde::{Deserialize, Serialize};

use super::placement::Placement;
use crate::Urgent;
use crate::feed::FIRST_COPIED_PART;
use crate::lineage::OwnBoots;
use crate::revival::RECORD_BYTES;

/// The key of the notes, in the section of the running time.
const KEY: &[u8] = &[3];
/// The key of the disk's incarnation, with the running time at which its refill began.
const REFILL_KEY: &[u8] = &[8];
/// The copies that are logged within this share of a lifetime have one note.
const SLICES: u32 = 4;

pub struct LoggedCopies {
    clock: Option<u64>,
    /// Oldest first.
    notes: Vec<CopyNote>,
    reader: Reader,
    /// The number of the next part in this boot's [feeds of copies](crate::feed::Feed::is_copied).
    pub(super) next_part: u64,
}

#[derive(Serialize, Deserialize)]
struct CopyNote {
    run: RunNo,
    /// It has no end until its stream gets the next note.
    bytes: Range<u64>,
    /// The clock of its copies' births, and how long after those they expire.
    clock: Option<u64>,
    life: Duration,
    expired_by: Duration,
    /// Whether it was begun after the disk's last fault, so that no [doubt](crate::doubts) covers it. These follow the notes on the disk.
    #[serde(skip)]
    is_fresh: bool,
    #[serde(skip)]
    unread: Option<UnreadCopies>,
}

/// What earlier boots have logged under a note, and this one has yet to read.
#[derive(Clone)]
struct UnreadCopies {
    kind: TypeId,
    origin: NodeId,
    bytes: Range<u64>,
}

impl LoggedCopies {
    /// Must come before the clocks are loaded. A damaged disk dates no copy, since a note could cover those of a lost one.
    pub fn load(store: &mut Store, clock: Option<u64>) -> Self {
        super::ends::forget_if_damaged(store);
        let (mut notes, are_fresh): (Vec<CopyNote>, Vec<bool>) =
            store.load_extended(Section::UrgentBoots, KEY).unwrap_or_default();
        for (note, is_fresh) in notes.iter_mut().zip(are_fresh) {
            note.is_fresh = is_fresh && store.first_stage() != Some(Stage::Behind);
        }
        for note in &mut notes {
            note.clock.take_if(|_| store.opened_damaged());
            if let Some(run) = store.get(note.run)
                && let Some(limits) = store.schema[run.name.kind].limits
            {
                // A lowered lifetime counts for good, as it does for own records.
                note.life = note.life.min(limits.expiry);
                let bytes = note.bytes.start..note.bytes.end.min(run.top());
                note.unread = Some(UnreadCopies { kind: run.name.kind, origin: run.name.origin, bytes });
            }
        }
        let copies = Self { clock, notes, reader: Reader::default(), next_part: FIRST_COPIED_PART };
        copies.save(store);
        copies
    }

    /// Has the store spare the copies that may still live, and notes if the disk may lack some. Up to format 5 a refill logged none.
    pub fn spare(&self, now: Time, boots: &mut OwnBoots, store: &mut Store) {
        if store.first_stage() == Some(Stage::Behind) || store.stored_format < 6 {
            begin_refill(now, boots, store);
        }
        for note in self.notes.iter().filter(|note| note.unread.is_some()) {
            let left = boots.time_left(now, note.expired_by).min(note.life);
            store.note_surviving(note.run, note.bytes.start, now + left);
        }
    }

    /// The types of which earlier boots' copies have yet to be read.
    pub fn unread_kinds(&self) -> BTreeSet<TypeId> {
        self.notes.iter().filter_map(|note| Some(note.unread.as_ref()?.kind)).collect()
    }

    /// Whether earlier boots' copies of a stream have yet to be read, as a rule for want of a date.
    pub fn has_unread(&self, kind: TypeId, origin: NodeId) -> bool {
        self.notes.iter().flat_map(|note| &note.unread).any(|it| (it.kind, it.origin) == (kind, origin))
    }

    /// Whether any copy of a lasting record may still live.
    pub fn has_lasting(&self) -> bool {
        self.notes.iter().any(|note| note.life > BRIEF)
    }

    /// Stages that a copy which lives for `life` is about to be added to a run.
    pub(super) fn note(
        &mut self,
        now: Time,
        boots: &mut OwnBoots,
        store: &mut Store,
        run: RunNo,
        life: Duration,
    ) {
        let stream = |no| store.get(no).map(|run| (run.name.kind, run.name.origin));
        if let Some(last) = self.notes.iter_mut().rfind(|note| stream(note.run) == stream(run)) {
            if (last.run, last.bytes.end, last.clock, last.life) == (run, u64::MAX, self.clock, life)
                && last.is_fresh
                && boots.time_left(now, last.expired_by) >= life
            {
                return;
            }
            last.bytes.end = last.bytes.end.min(store[last.run].top());
        }
        self.sweep(now, boots, store);
        let (bytes, expired_by) = (store[run].top()..u64::MAX, boots.deadline(now, life + life / SLICES));
        self.notes.push(CopyNote {
            run,
            bytes,
            clock: self.clock,
            life,
            expired_by,
            is_fresh: true,
            unread: None,
        });
        self.save(store);
    }

    pub fn sweep(&mut self, now: Time, boots: &mut OwnBoots, store: &mut Store) {
        self.notes.retain(|note| !boots.time_left(now, note.expired_by).is_zero());
        self.list_clocks(store);
    }

    /// The running time at which this disk was last found to have lost something.
    pub(super) fn refilled_since(now: Time, boots: &mut OwnBoots, store: &mut Store) -> Option<Duration> {
        match store.load::<(u64, Duration)>(Section::UrgentBoots, REFILL_KEY) {
            Some((incarnation, since)) if incarnation == store.incarnation() => Some(since),
            None if store.incarnation() == 0 => None,
            _ => Some(begin_refill(now, boots, store)),
        }
    }

    /// Allows for a [suspend](crate::suspends).
    pub fn age(&mut self, store: &mut Store) {
        for note in self.notes.iter_mut().filter(|note| note.clock == self.clock) {
            note.life = note.life.saturating_sub(SUSPEND_ERROR);
        }
        self.save(store);
    }

    fn save(&self, store: &mut Store) {
        if !self.notes.is_empty() {
            let are_fresh: Vec<_> = self.notes.iter().map(|note| note.is_fresh).collect();
            store.save(Section::UrgentBoots, KEY, &(&self.notes, are_fresh));
        }
        self.list_clocks(store);
    }

    fn list_clocks(&self, store: &mut Store) {
        let is_awaited =
            |note: &&CopyNote| note.unread.as_ref().is_some_and(|it| store.schema.is_lasting(it.kind));
        let clocks = self.notes.iter().filter(is_awaited).filter_map(|note| note.clock).collect();
        store.set_clocks_of_copies(clocks);
    }
}

fn begin_refill(now: Time, boots: &mut OwnBoots, store: &mut Store) -> Duration {
    let since = boots.deadline(now, Duration::ZERO);
    store.save(Section::UrgentBoots, REFILL_KEY, &(store.incarnation(), since));
    since
}

impl Urgent {
    /// Puts up to so many `records` back into their feeds. Returns whether more are ready for that.
    pub(crate) fn restore_copies(&mut self, now: Time, store: &mut Store, mut records: usize) -> bool {
        for index in 0..self.copies.notes.len() {
            while let Some(UnreadCopies { kind, origin, bytes }) = self.ready_copies(index) {
                let CopyNote { run, clock, life, .. } = self.copies.notes[index];
                let (end, content) = match () {
                    () if records == 0 => return true,
                    () if bytes.is_empty() || store.get(run).is_none() => (bytes.end, None),
                    () => match self.copies.reader.next(store, run, bytes.start) {
                        Step::Record { content, end } => (end, Some(content)),
                        Step::Gap { end } => (end, None),
                        Step::Wait { .. } if store.has_failed_reads(run) => return true,
                        Step::Wait { .. } => (bytes.end, None),
                    },
                };
                work::count(1);
                self.copies.notes[index].unread =
                    (end < bytes.end).then_some(UnreadCopies { kind, origin, bytes: end..bytes.end });
                let Some(mut content) = content else { continue };
                // A value's floor is looked up too.
                let floors = usize::from(self.schema.is_urgent_latest(kind));
                records = records.saturating_sub(1 + floors + (end - bytes.start) as usize / RECORD_BYTES);
                if let Some(placement) = take_placement(&mut content).and_then(|it| Placement::decode(&it))
                    && let Some(born) =
                        self.date_copy(clock, placement.born).filter(|born| *born <= now.0 as i64)
                    && let Some(payload) = content.payload.open()
                {
                    // Every node reckons from the birth, so that is put back by as much as the type's lifetime is longer.
                    let born = born - (self.limits(kind).expiry - life).as_micros() as i64;
                    self.put_back(now, store, (kind, origin), Placement { born, ..placement }, &payload);
                }
            }
        }
        self.copies.reader = Reader::default();
        false
    }

    /// A note's unread copies, once they can be dated, and floors would tell of the successors of its values.
    fn ready_copies(&self, index: usize) -> Option<UnreadCopies> {
        let note = &self.copies.notes[index];
        let is_sure = |it: &UnreadCopies| note.is_fresh || !self.doubts.is_open(it.kind);
        note.unread.clone().filter(|it| self.date_copy(note.clock, 0).is_some() && is_sure(it))
    }

    /// The earliest that a time on a note's clock can have been. A loose date would have living parts called dead.
    fn date_copy(&self, clock: Option<u64>, time: i64) -> Option<i64> {
        match clock? {
            _ if clock == self.copies.clock => Some(time),
            name => self.dating.earliest(name, time).and_then(|(time, is_tight)| is_tight.then_some(time)),
        }
    }
}
