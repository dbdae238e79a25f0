//! Notes when this node's time-sensitive records were written, so that the next boot can deliver those that still live.
//!
//! A note covers the records up to the next note, and gives the earliest of their births. It means something only on the
//! clock that it names, so after a power cut the ages are unknown until `urgent/dating` finds them. Notes go oldest first, or one would cover too much.

mod raised;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{BootId, Policy, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{Record, RecordId};
use serde::{Deserialize, Serialize};

use super::runs::reader::{Reader, Step};
use super::{Store, table};

/// The births under one note lie within this share of a lifetime, or this time. A record can so expire that much early.
const SPREAD_DIVISOR: u32 = 64;
const LEAST_SPREAD: Duration = ms(250);
/// Writes of very different ages may take turns. Beyond this many notes of a type, the last one covers all that are
/// written within that time of it.
const MOST_NOTES: usize = 4 * SPREAD_DIVISOR as usize;
/// A boot keeps the newest so many notes of earlier clocks. They cover a lifetime, with as many boots as may write in one.
const MOST_EARLIER_NOTES: usize = 2 * MOST_NOTES;

#[derive(Default)]
pub struct Births {
    clock: Option<u64>,
    /// For each type, oldest first.
    notes: BTreeMap<TypeId, VecDeque<BirthNote>>,
    /// The clocks on which confirmed copies of teammates' records wait for a date.
    clocks_of_copies: BTreeSet<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct BirthNote {
    clock: u64,
    /// The place of its first record, and that record's boot and sequence.
    run: RunNo,
    start: u64,
    boot: BootId,
    seq: u64,
    born: u64,
    /// By when its records had all been written, and by when they have all expired.
    #[serde(skip)]
    youngest: u64,
    expires: u64,
    #[serde(skip)]
    made: u64,
    /// When it is of no more use, on the present clock.
    #[serde(skip)]
    useless_at: Time,
}

/// An own record of an earlier boot.
pub struct Survivor {
    pub record: Record,
    pub age: SurvivorAge,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SurvivorAge {
    /// The earliest that it can have been born, in microseconds of the present clock, and whether no teammate can do much better.
    Born {
        born: i64,
        is_tight: bool,
        /// The name of the clock that it was written on.
        clock: u64,
    },
    Unknown,
    Expired,
}

/// The records under one note that have yet to be read.
pub struct UnreadSurvivors {
    next: RecordId,
    run: RunNo,
    bytes: Range<u64>,
    age: SurvivorAge,
}

pub enum UnreadSurvivor {
    /// The disk fails to read it, and may yet recover.
    ForNow,
    /// Bytes that may hold a newer value are lost, so none of its type survives.
    LostValue,
}

impl Store {
    /// Notes the birth of an own time-sensitive record that starts at `start` of a run.
    pub fn note_birth(&mut self, now: Time, id: RecordId, (run, start): (RunNo, u64), born: Time) {
        let (Some(clock), Some(limits)) = (self.births.clock, self.schema[id.kind].limits) else { return };
        let expires = (born + limits.expiry).0;
        let first = BirthNote {
            clock,
            run,
            start,
            boot: id.boot,
            seq: id.seq,
            born: born.0,
            youngest: born.0,
            expires,
            made: now.0,
            useless_at: Time(expires),
        };
        let mut notes = self.births.notes.remove(&id.kind).unwrap_or_default();
        let (spread, is_full) =
            ((limits.expiry / SPREAD_DIVISOR).max(LEAST_SPREAD), notes.len() >= MOST_NOTES);
        let covers = |last: &&mut BirthNote| {
            let is_near = Time(last.youngest.max(born.0)) - Time(last.born.min(born.0)) <= spread;
            (last.boot, last.run) == (id.boot, run) && (is_near || is_full && now <= Time(last.made) + spread)
        };
        if let Some(last) = notes.back_mut().filter(covers) {
            last.youngest = last.youngest.max(born.0);
            if born.0 < last.born {
                (last.born, last.expires, last.useless_at) = (born.0, expires, Time(expires));
                self.save_note(id.kind, last);
            }
        } else {
            self.drop_useless(now, id.kind, &mut notes);
            self.save_note(id.kind, &first);
            notes.push_back(first);
        }
        self.births.notes.insert(id.kind, notes);
    }

    /// Leaves the ages of a type's records unknown, because the disk may not show what was last published of them.
    pub fn forget_births(&mut self, kind: TypeId) {
        self.forget_births_of(kind, |_| true);
    }

    /// The same for the records of some boots.
    pub fn forget_births_of(&mut self, kind: TypeId, is_of: impl Fn(BootId) -> bool) {
        let notes = self.births.notes.remove(&kind).unwrap_or_default();
        let (forgotten, kept): (VecDeque<_>, _) = notes.into_iter().partition(|note| is_of(note.boot));
        forgotten.iter().for_each(|note| self.log.delete(&self.note_key(kind, note)));
        self.births.notes.insert(kind, kept);
    }

    /// Has every record that is noted on the present clock expire sooner.
    pub fn age_births(&mut self, by: Duration) {
        for (kind, mut notes) in std::mem::take(&mut self.births.notes) {
            let clock = self.births.clock;
            for note in notes.iter_mut().filter(|note| Some(note.clock) == clock) {
                (note.born, note.expires) = ((Time(note.born) - by).0, (Time(note.expires) - by).0);
                self.save_note(kind, note);
            }
            self.births.notes.insert(kind, notes);
        }
    }

    fn drop_useless(&mut self, now: Time, kind: TypeId, notes: &mut VecDeque<BirthNote>) {
        while let Some(old) = notes.pop_front_if(|note| note.useless_at <= now) {
            self.log.delete(&self.note_key(kind, &old));
        }
    }

    /// Takes the notes that were made on `clock`, and those of lasting types on earlier clocks that `may_be_dated`. A damaged
    /// disk keeps none, since a note would cover the records of a lost one. Those of a backup are as true as they were.
    pub fn load_births(&mut self, now: Time, clock: Option<u64>, may_be_dated: impl Fn(u64) -> bool) {
        self.births.clock = clock;
        let stored = table::load_tagged(&self.log, table::BIRTHS).map(|(key, note)| (key.to_vec(), note));
        for (key, mut note) in stored.collect::<Vec<(_, BirthNote)>>() {
            let is_present = Some(note.clock) == clock;
            let is_sound = !self.opened_damaged() && (!is_present || note.born <= now.0);
            let is_hopeful = is_present || may_be_dated(note.clock);
            // A large write may have been cut off after its note was saved.
            let is_written = self
                .get(note.run)
                .is_some_and(|run| note.start < run.top() && run.span_at(note.start).name.boot == note.boot);
            match self.kind_of(u16::from_be_bytes([key[0], key[1]])) {
                Some(kind) if is_sound && is_written => {
                    // A lowered lifetime counts for good. What guards against a repeat or an older value lasts no longer.
                    let expiry = self.schema[kind].limits.map_or(Duration::ZERO, |limits| limits.expiry);
                    if Time(note.born) + expiry < Time(note.expires) {
                        note.expires = (Time(note.born) + expiry).0;
                        self.save_note(kind, &note);
                    }
                    note.useless_at = match () {
                        () if is_present => Time(note.expires),
                        () if is_hopeful && self.schema.is_lasting(kind) => {
                            now + (Time(note.expires) - Time(note.born))
                        }
                        () => now,
                    };
                    self.births.notes.entry(kind).or_default().push_back(note);
                }
                // Its type is left out, and may be back in time.
                None if is_sound && is_hopeful => {}
                _ => self.log.delete(&table::key(table::BIRTHS, &key)),
            }
        }
        for (kind, mut notes) in std::mem::take(&mut self.births.notes) {
            let earlier = notes.iter_mut().rev().filter(|note| Some(note.clock) != clock);
            earlier.skip(MOST_EARLIER_NOTES).for_each(|note| note.useless_at = now);
            self.drop_useless(now, kind, &mut notes);
            notes.iter().for_each(|note| self.note_surviving(note.run, note.start, note.useless_at));
            self.births.notes.insert(kind, notes);
        }
        self.drop_dead_raises();
    }

    /// The highest version that the last commit knew. Own records are sent only once they are saved, so none that the disk knows is higher.
    pub fn saved_top(&self) -> u64 {
        super::refined(table::load(&self.log, &[table::CLOCK]).unwrap_or(0))
    }

    /// The boots that have notes, of the type with this [prefix](Self::type_prefix).
    pub fn boots_with_births(&self, prefix: &[u8]) -> BTreeSet<BootId> {
        let notes = table::load_tagged::<BirthNote>(&self.log, table::BIRTHS)
            .filter(|(key, _)| key.starts_with(prefix));
        notes.map(|(_, note)| note.boot).collect()
    }

    /// The [prefixes](Self::type_prefix) of the types that have notes, be they left out.
    pub fn types_with_births(&self) -> BTreeSet<[u8; 2]> {
        table::tagged(&self.log, table::BIRTHS).filter_map(|(key, _)| key.first_chunk().copied()).collect()
    }

    pub fn set_clocks_of_copies(&mut self, clocks: BTreeSet<u64>) {
        self.births.clocks_of_copies = clocks;
    }

    /// Whether the birth of any record that may live is noted on this clock.
    pub fn has_births_on(&self, clock: u64) -> bool {
        self.births.clocks_of_copies.contains(&clock)
            || self.births.notes.values().flatten().any(|note| note.clock == clock)
    }

    /// Where the own records of a type are that earlier boots have written and that may still live, in order.
    ///
    /// `date` is given an earlier clock and a time on it. It returns the earliest that this can have been on the present one,
    /// and whether that is final.
    pub fn find_survivors(
        &mut self,
        now: Time,
        kind: TypeId,
        date: impl Fn(u64, i64) -> Option<(i64, bool)>,
    ) -> VecDeque<UnreadSurvivors> {
        let clock = self.births.clock;
        let date = |note: &BirthNote, time| {
            if Some(note.clock) == clock { Some((time, true)) } else { date(note.clock, time) }
        };
        let mut notes = self.births.notes.remove(&kind).unwrap_or_default();
        for note in &mut notes {
            if let Some((expires, true)) = date(note, note.expires as i64) {
                note.useless_at = note.useless_at.min(Time(expires.max(0) as u64));
            }
        }
        self.drop_useless(now, kind, &mut notes);
        // Every node reckons from the birth, so that is put back by as much as the type's lifetime has been raised.
        let expiry = self.schema[kind].limits.map_or(0, |limits| limits.expiry.as_micros() as u64);
        let unread = |(index, note): (usize, &BirthNote)| {
            let next = notes.get(index + 1).filter(|next| next.run == note.run);
            let born = (note.useless_at > now).then(|| note.expires.wrapping_sub(expiry) as i64);
            UnreadSurvivors {
                next: RecordId { kind, origin: self.me, boot: note.boot, seq: note.seq },
                run: note.run,
                bytes: note.start..next.map_or(self[note.run].top(), |next| next.start),
                age: match born.map(|born| date(note, born.min(note.born as i64))) {
                    Some(Some((born, is_tight))) => SurvivorAge::Born { born, is_tight, clock: note.clock },
                    Some(None) => SurvivorAge::Unknown,
                    None => SurvivorAge::Expired,
                },
            }
        };
        let found = notes.iter().enumerate().filter(|(_, note)| note.boot != self.boot).map(unread).collect();
        self.births.notes.insert(kind, notes);
        found
    }

    /// Reads the next of the records that [`find_survivors`](Self::find_survivors) has found.
    pub fn next_survivor(
        &mut self,
        unread: &mut VecDeque<UnreadSurvivors>,
        reader: &mut Reader,
    ) -> Result<Option<Survivor>, UnreadSurvivor> {
        while let Some(UnreadSurvivors { next, run, bytes, age }) = unread.front_mut() {
            if bytes.is_empty() || self.get(*run).is_none() {
                unread.pop_front();
                continue;
            }
            let is_latest = self.schema[next.kind].policy == Policy::Latest;
            match reader.next(self, *run, bytes.start) {
                Step::Record { mut content, end } => {
                    content.version = self.last_version(*next, &content);
                    if is_latest {
                        content.version = super::refined(content.version);
                    }
                    let id = RecordId { seq: if is_latest { content.version } else { next.seq }, ..*next };
                    (next.seq, bytes.start) = (next.seq + 1, end);
                    if let Some(record) = content.into_record(id) {
                        return Ok(Some(Survivor { record, age: *age }));
                    }
                }
                // Superseded values have been dropped here.
                Step::Gap { end } if is_latest => bytes.start = end,
                Step::Wait { .. } if self.has_failed_reads(*run) => return Err(UnreadSurvivor::ForNow),
                Step::Wait { .. } if is_latest => {
                    self.forget_births(next.kind);
                    return Err(UnreadSurvivor::LostValue);
                }
                // Only the next note tells how many records are missing.
                _ => bytes.start = bytes.end,
            }
        }
        Ok(None)
    }

    fn save_note(&mut self, kind: TypeId, note: &BirthNote) {
        let key = self.note_key(kind, note);
        table::save(&mut self.log, &key, note);
    }

    fn note_key(&self, kind: TypeId, note: &BirthNote) -> Vec<u8> {
        [&[table::BIRTHS][..], &self.type_prefix(kind), &note.run.to_be_bytes(), &note.start.to_be_bytes()]
            .concat()
    }
}
