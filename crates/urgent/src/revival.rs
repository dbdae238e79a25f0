//! Publishes a type's [survivors](super::survivors) in bounded steps, so that other records do not wait for them (P6).
//!
//! Invariants, while a type is being *revived*:
//! - No part of a stream leaves, and its new records stay out of the feed, so that they follow the survivors.
//! - No wait for one of its records is given up, and neither this node nor a neighbour becomes level in it.
//!
//! Values from a disk that may be a backup are sent like the others, and [shown here later](super::doubts).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rille_link::clock::SUSPEND_ERROR;
use rille_log::work;
use rille_store::runs::reader::Reader;
use rille_store::{Store, Survivor, SurvivorAge, UnreadSurvivor, UnreadSurvivors};
use rille_types::{BootId, DEADLINE, FIRST_VERSION, Policy, Time, TypeId};
use rille_wire::Record;
use rille_wire::intervals::ms;

use super::boot_order::boots_before_fault;
use super::feed::{Feed, Held};
use super::survivors::MARGIN_DIVISOR;
use super::thinning::Outgoing;
use super::written::{Timing, Written};
use super::{Coder, Post, Urgent, Whole, assemble};

/// The records that one step reads or publishes, over all types, which takes a few milliseconds.
const STEP_RECORDS: usize = 4096;
/// So many bytes of a payload count as one more record, since they are coded again.
pub(super) const RECORD_BYTES: usize = 256;
/// The time from one step to the next. It is short, since the type's own new records wait for the last.
const STEP_GAP: Duration = ms(8);

#[derive(Default)]
pub struct Revivals {
    types: BTreeMap<TypeId, Revival>,
    /// Whether [copies](super::confirm) from the log may be ready for a step.
    pub(super) has_copies: bool,
    next_step: Time,
}

#[derive(Default)]
struct Revival {
    stage: RevivalStage,
    /// The next part of the own feed to look at.
    next_part: u64,
    /// When each survivor expires that the feed has already, by its boot and sequence.
    sent: BTreeMap<(BootId, u64), Time>,
    unread: VecDeque<UnreadSurvivors>,
    reader: Reader,
    /// The version that was read last of each key of a `latest` type.
    newest: BTreeMap<String, u64>,
    /// The survivors that are dated, each with its birth and that one's slack if it is loose, and whether the feed lacks any.
    living: VecDeque<(Record, i64, Option<Duration>)>,
    has_new: bool,
    /// Other disks may have come between these boots and the later ones, so those do not bound their dates.
    before_fault: BTreeSet<BootId>,
    /// This boot's records of a stream, each with the time at which it was published: those from the feed, and later ones.
    taken_back: VecDeque<(Time, Outgoing)>,
    put_off: VecDeque<(Time, Outgoing)>,
    /// Whether a better date has come since it began.
    is_outdated: bool,
    /// Whether a read has just failed, which the next step tries again.
    awaits_disk: bool,
    /// How much older its survivors are for the suspends since their notes were read.
    aged: Duration,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum RevivalStage {
    #[default]
    ListingSent,
    Reading,
    TakingBack,
    Publishing,
    Done,
}

impl Revivals {
    /// Allows for a [suspend](super::suspends).
    pub(super) fn age(&mut self) {
        for revival in self.types.values_mut() {
            revival.aged += SUSPEND_ERROR;
            revival
                .taken_back
                .iter_mut()
                .chain(&mut revival.put_off)
                .for_each(|(_, outgoing)| outgoing.age());
        }
    }

    pub fn due(&self) -> Time {
        if self.types.is_empty() && !self.has_copies { Time::NEVER } else { self.next_step }
    }

    pub(super) fn has(&self, kind: TypeId) -> bool {
        self.types.contains_key(&kind)
    }
}

impl Urgent {
    pub(super) fn begin_revival(&mut self, now: Time, store: &mut Store, kind: TypeId) {
        if let Some(revival) = self.revivals.types.get_mut(&kind) {
            revival.is_outdated = true;
            return;
        }
        self.undated_records.forget_own(kind);
        let unread = store.find_survivors(now, kind, |clock, time| self.dating.earliest(clock, time));
        if !unread.is_empty() {
            self.level.forget_questions();
            let before_fault = boots_before_fault(store, kind);
            self.revivals.types.insert(kind, Revival { unread, before_fault, ..Revival::default() });
        }
    }

    /// Has the next step look for logged copies that have become ready.
    pub(super) fn begin_restoring(&mut self) {
        self.revivals.has_copies = !self.copies.unread_kinds().is_empty();
        if self.revivals.has_copies {
            self.level.forget_questions();
        }
    }

    /// Takes one step.
    pub fn revive(&mut self, now: Time, store: &mut Store) {
        let shares = self.revivals.types.len() + usize::from(self.revivals.has_copies);
        self.revive_within(now, store, STEP_RECORDS / shares.max(1));
    }

    /// Handles up to so many `records` of each type.
    pub(super) fn revive_within(&mut self, now: Time, store: &mut Store, records: usize) {
        self.revivals.next_step = now + STEP_GAP;
        self.revivals.has_copies = self.revivals.has_copies && self.restore_copies(now, store, records);
        for (kind, mut revival) in std::mem::take(&mut self.revivals.types) {
            let mut left = records;
            while left > 0 && revival.stage != RevivalStage::Done {
                work::count(1);
                match self.revive_one(now, store, kind, &mut revival) {
                    Some(bytes) => left = left.saturating_sub(1 + bytes / RECORD_BYTES),
                    None if std::mem::take(&mut revival.awaits_disk) => break,
                    None => revival.stage = self.end_stage(now, kind, &revival),
                }
            }
            if revival.stage != RevivalStage::Done {
                self.revivals.types.insert(kind, revival);
            } else if revival.is_outdated {
                self.begin_revival(now, store, kind);
            }
        }
    }

    /// Adds a new record to its stream, behind any survivors that are being published.
    pub(super) fn add_to_stream(&mut self, now: Time, outgoing: Outgoing) {
        match self.revivals.types.get_mut(&outgoing.record.id.kind) {
            Some(revival) => revival.put_off.push_back((now, outgoing)),
            None => self.add_to_feed(now, outgoing),
        }
    }

    /// Handles the stage's next record, if there is one. Returns the bytes of payload that this has gone through.
    fn revive_one(
        &mut self,
        now: Time,
        store: &mut Store,
        kind: TypeId,
        revival: &mut Revival,
    ) -> Option<usize> {
        match revival.stage {
            RevivalStage::ListingSent => {
                let (_, part) = self
                    .own_part(kind, revival.next_part)
                    .filter(|(own, part)| part.seq < own.survivors_end)?;
                revival.next_part = part.seq + 1;
                if !part.superseded {
                    revival.sent.insert((part.record_boot, part.record_seq), part.expires);
                }
                Some(0)
            }
            RevivalStage::Reading => self.read_survivor(now, store, revival),
            RevivalStage::TakingBack => {
                let (own, part) = self.own_part(kind, revival.next_part)?;
                revival.next_part = part.seq + 1;
                let whole = assemble(own, part.seq).filter(|_| part.is_live(now));
                let Some(Whole { record, earlier, is_ahead, .. }) = whole else { return Some(0) };
                let past = self.past_of(&record, earlier.as_ref());
                let coder = Coder::new(&self.schema[kind], &record, past, is_ahead);
                let bytes = record.payload.len();
                revival.taken_back.push_back((
                    part.arrived,
                    Outgoing { record, coder, born: part.born, since: part.since },
                ));
                Some(bytes)
            }
            RevivalStage::Publishing => self.publish_survivor(now, store, revival).or_else(|| {
                let (arrived, outgoing) =
                    revival.taken_back.pop_front().or_else(|| revival.put_off.pop_front())?;
                let bytes = outgoing.record.payload.len();
                self.add_to_feed(arrived.max(now - DEADLINE), outgoing);
                Some(bytes)
            }),
            RevivalStage::Done => None,
        }
    }

    /// Returns the next stage. A stream with any new survivor is sent anew from its start.
    fn end_stage(&mut self, now: Time, kind: TypeId, revival: &Revival) -> RevivalStage {
        match revival.stage {
            RevivalStage::ListingSent => RevivalStage::Reading,
            RevivalStage::Reading if self.schema[kind].policy == Policy::All && revival.has_new => {
                RevivalStage::TakingBack
            }
            RevivalStage::Reading => RevivalStage::Publishing,
            RevivalStage::TakingBack => {
                if let Ok(own) = self.find_feed(kind, self.me, self.boot).map(|own| &mut self.feeds[own]) {
                    own.bury(0..own.top());
                    own.sweep(now);
                }
                self.confirmations.forget_questions(kind);
                RevivalStage::Publishing
            }
            RevivalStage::Publishing | RevivalStage::Done => RevivalStage::Done,
        }
    }

    /// This boot's feed of a type, and its first part from `seq` on.
    fn own_part(&self, kind: TypeId, seq: u64) -> Option<(&Feed, &Held)> {
        let own = &self.feeds[self.find_feed(kind, self.me, self.boot).ok()?];
        Some((own, own.parts.get(own.position(seq))?))
    }

    fn read_survivor(&mut self, now: Time, store: &mut Store, revival: &mut Revival) -> Option<usize> {
        let next = store.next_survivor(&mut revival.unread, &mut revival.reader);
        let next = next.inspect_err(|unread| match unread {
            UnreadSurvivor::ForNow => revival.awaits_disk = true,
            UnreadSurvivor::LostValue => revival.living.clear(),
        });
        let Survivor { mut record, age } = next.ok()??;
        let (kind, bytes) = (record.id.kind, record.payload.len());
        match self.schema[kind].policy {
            Policy::None => store.versions.raise_local(record.version),
            Policy::Latest => _ = revival.newest.insert(record.key.clone(), record.version),
            Policy::All if age == SurvivorAge::Unknown => {
                self.undated.iter_mut().for_each(|kinds| _ = kinds.insert(kind))
            }
            Policy::All => {}
        }
        if let SurvivorAge::Born { born, is_tight, clock } = age
            && self.expires(kind, born) > now
        {
            record.expires = Some(self.expires(kind, born));
            if self.schema[kind].policy == Policy::All && record.version >= FIRST_VERSION {
                self.boots.adopt(now, record.id, self.limits(kind).expiry);
            }
            revival.has_new |= self.is_unsent(revival, &record);
            revival.living.push_back((record, born, (!is_tight).then(|| self.dating.slack(clock))));
        } else if self.schema[kind].policy == Policy::All && age != SurvivorAge::Expired {
            self.undated_records.note_own(&record);
        }
        Some(bytes)
    }

    /// Whether the feed lacks a survivor, or has it with a much worse date.
    fn is_unsent(&self, revival: &Revival, Record { id, expires, .. }: &Record) -> bool {
        let margin = self.limits(id.kind).expiry / MARGIN_DIVISOR;
        revival.sent.get(&(id.boot, id.seq)).is_none_or(|before| Some(*before + margin) < *expires)
    }

    fn publish_survivor(&mut self, now: Time, store: &Store, revival: &mut Revival) -> Option<usize> {
        let (mut record, born, loose_by) = revival.living.pop_front()?;
        let born = born - revival.aged.as_micros() as i64;
        record.expires = Some(self.expires(record.id.kind, born));
        let (def, bytes) = (&self.schema[record.id.kind], record.payload.len());
        let is_due = match def.policy {
            Policy::None => true,
            Policy::All => revival.has_new,
            Policy::Latest => {
                revival.newest.get(&record.key) == Some(&record.version)
                    && record.version >= self.board.floor(&record)
            }
        };
        if !is_due {
            return Some(0);
        }
        let earlier = self.boots.before(now, record.id);
        let age = Duration::from_micros((self.born.0 as i64 - born).max(0) as u64);
        let margin = self.limits(record.id.kind).expiry / MARGIN_DIVISOR + DEADLINE + revival.aged;
        let timing = Timing {
            slack: if loose_by.is_none() { age.min(margin) } else { age },
            is_on_wall: store.clock.was_on_wall(record.version, self.has_floors(record.id.kind)),
        };
        // A stream's record would seem older than those of a lost disk that it follows.
        let loose_by = loose_by.filter(|_| !revival.before_fault.contains(&record.id.boot));
        let said = match def.policy {
            Policy::Latest => Some(timing),
            _ => loose_by.map(|slack| Timing { slack: slack.min(age), ..timing }),
        };
        if def.policy == Policy::All || def.policy == Policy::Latest && self.is_unsent(revival, &record) {
            let past = self.past_of(&record, earlier.as_ref());
            let is_doubted = self.doubts.covers(record.id) || self.unsaved.permit.may_have_successor(&record);
            let coder = Coder::of_survivor(def, &record, past, (age, said), is_doubted);
            let since = Time(born.max(0) as u64);
            // They are a backlog, which is sent as far as it is asked for and there is air.
            self.add_to_feed(now - DEADLINE, Outgoing { record: record.clone(), coder, born, since });
        }
        if !self.doubts.hides(record.id) {
            let mut post = Post::in_stream(record, earlier, self.boots.disk);
            post.likely_expiry += loose_by.unwrap_or_default().min(age);
            post.written = Written::of_survivor(post.record.version, (born, now), timing);
            self.post(now, post);
        }
        Some(bytes)
    }
}
