//! Keeps `latest` values from regressing across a restart (P4), by storing the highest version shown of each key and origin.
//!
//! A long-lived value is shown only once its *floor* is durable. For a brief one that would be a commit for each pose, so only a
//! clean stop writes those. A flag on the disk says that a type's floors are *incomplete*, also while one waits for room.
//! A clean stop *lends* those the room of other records, and the next start gives it back.
//!
//! Invariant: no value is shown unless its floor or its type's flag is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_store::values::clock::Stamp;
use rille_store::{Section, Stage, Store, refined};
use rille_types::{NodeId, Time, TypeId};
use rille_wire::intervals::Class;
use rille_wire::{Record, RecordId};
use serde::{Deserialize, Serialize};

use super::Urgent;

/// A type's flag: until when values may have been shown without floors.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Incomplete {
    /// Until its boot ended. An upgrade writes this too.
    ToTheEnd,
    /// Until a time on the clock of this name.
    Until { clock: u64, micros: u64 },
    /// Until its boot ended, but only for keys that have no floor at all.
    NoRoom,
    /// The same until a time on the clock of this name.
    NoRoomUntil { clock: u64, micros: u64 },
}

/// What a floor's deadline can lose when it is saved in whole seconds.
const ROUNDING: Duration = Duration::from_secs(1);
/// Stands for the deadline of a floor whose room is lent.
const LENT: u64 = u64::MAX;

#[derive(Default)]
pub struct FloorFlags {
    /// The name of this boot's clock.
    clock: Option<u64>,
    /// For each type, until when earlier boots may have shown values that have left no floor.
    inherited: BTreeMap<TypeId, Time>,
    /// Those of them whose flags were [`Incomplete::NoRoom`].
    lacked_room: BTreeSet<TypeId>,
    /// The floors that wait for room, by their types and their keys in the table.
    waiting: BTreeMap<(TypeId, Vec<u8>), u64>,
    /// Whether a flag that this boot has begun with waits for the first commit.
    pub is_unsaved: bool,
    /// Whether the node is about to stop, and whether it has yet to write the floors of brief values for that.
    pub is_stopping: bool,
    owes_floors: bool,
}

/// Stages a type's flag, or its absence. Returns whether that is a change.
fn set_flag(store: &mut Store, kind: TypeId, flag: Option<Incomplete>) -> bool {
    let key = store.type_prefix(kind);
    let is_change = store.load(Section::UrgentIncomplete, &key) != flag;
    match flag {
        _ if !is_change => {}
        Some(flag) => store.save(Section::UrgentIncomplete, &key, &flag),
        None => store.delete(Section::UrgentIncomplete, &key),
    }
    is_change
}

pub(super) fn floor_key(store: &Store, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
    [&store.type_prefix(kind), &[origin.0][..], key.as_bytes()].concat()
}

/// The key of the last deadline of a type's floors whose values are known to have expired.
fn expired_key(store: &Store, kind: TypeId) -> [u8; 3] {
    let [high, low] = store.type_prefix(kind);
    [high, low, 2]
}

impl Urgent {
    /// Whether each of a type's values leaves a floor.
    pub(super) fn has_floors(&self, kind: TypeId) -> bool {
        self.schema.is_urgent_latest(kind) && self.schema.is_lasting(kind)
    }

    /// Whether the best value here of its key may have lost to another origin's that is no longer here.
    pub fn may_have_lost(&self, now: Time, record: &Record) -> bool {
        let RecordId { kind, boot, .. } = record.id;
        self.board.was_beaten(now, record, self.limits(kind).expiry)
            || boot != self.boot && (!self.has_all_floors(record) || self.lacks_rival(now, record))
    }

    /// Whether a value that left no floor may still live, and beat this one though it is the earlier.
    fn lacks_rival(&self, now: Time, record: &Record) -> bool {
        let (kind, team) = (record.id.kind, self.schema.team.everyone());
        self.flags.inherited.get(&kind).is_some_and(|until| now < *until + self.limits(kind).expiry)
            && self
                .rivals
                .of(record, team)
                .iter()
                .any(|rival| !self.board.has_shown(kind, &record.key, rival))
    }

    /// Whether floors would tell of any better value that an earlier boot has shown since this one was written.
    fn has_all_floors(&self, Record { id, expires, .. }: &Record) -> bool {
        let until = self.flags.inherited.get(&id.kind);
        until.is_none_or(|until| *expires >= Some(self.expires(id.kind, until.0 as i64)))
    }

    /// The same for the values of its own origin.
    pub(super) fn is_guarded(&self, record: &Record) -> bool {
        self.has_all_floors(record)
            || self.flags.lacked_room.contains(&record.id.kind) && self.board.floor(record) > 0
    }

    /// Stages what the next boot must know of a value that is to be shown. Returns whether that must wait for a commit.
    pub(super) fn note_shown(&mut self, now: Time, store: &mut Store, record: &Record) -> bool {
        let has_floor = self.has_floors(record.id.kind) || self.flags.is_stopping;
        if has_floor {
            let version = self.board.floor(record).max(record.version);
            self.save_floor(now, store, (record.id.kind, &record.key, record.id.origin), version);
        }
        let lacks_note = !self.has_floors(record.id.kind) && self.rivals.note(store, record);
        has_floor || lacks_note || self.flags.is_unsaved
    }

    fn save_floor(&mut self, now: Time, store: &mut Store, slot: (TypeId, &str, NodeId), version: u64) {
        self.save_entry(now, store, (slot.0, floor_key(store, slot.0, slot.1, slot.2)), version);
    }

    fn save_entry(&mut self, now: Time, store: &mut Store, (kind, key): (TypeId, Vec<u8>), version: u64) {
        let saved = store.load(Section::UrgentFloors, &key);
        if saved == Some(version) {
            // Its deadline still tells when its value was first shown.
            return;
        }
        // No pruning frees a floor, so a new one stays out of the room that poses and the transit rely on.
        if saved.is_some() || self.flags.waiting.is_empty() && store.has_room(Class::MissionCritical) {
            self.stage_floor(now, store, (kind, &key), version.max(saved.unwrap_or(0)));
        } else {
            let floor = self.flags.waiting.entry((kind, key)).or_default();
            *floor = version.max(*floor);
            set_flag(store, kind, self.flag(now, kind));
        }
    }

    /// Stages a floor with the second of the running time by which it is of no more use, so that restarts do not keep it for ever.
    fn stage_floor(&mut self, now: Time, store: &mut Store, (kind, key): (TypeId, &[u8]), version: u64) {
        // No floor of an earlier boot has the same second.
        let early = (self.born + ROUNDING * 2).max(now) - now;
        let deadline = self.boots.deadline(now, self.limits(kind).expiry * 2 + ROUNDING + early);
        store.save(Section::UrgentFloors, key, &(version, deadline.as_secs()));
    }

    /// A type's flag, while its values leave floors.
    fn flag(&self, now: Time, kind: TypeId) -> Option<Incomplete> {
        let FloorFlags { clock, inherited, lacked_room, waiting, .. } = &self.flags;
        let is_waiting = waiting.range((kind, Vec::new())..).next().is_some_and(|((of, _), _)| *of == kind);
        let no_room_until = |Time(micros)| {
            let clock = clock.filter(|_| !is_waiting || self.flags.is_stopping);
            clock.map_or(Incomplete::NoRoom, |clock| Incomplete::NoRoomUntil { clock, micros })
        };
        match inherited.get(&kind).filter(|until| now < **until + self.limits(kind).expiry * 2) {
            None => is_waiting.then(|| no_room_until(now)),
            Some(&until) if lacked_room.contains(&kind) => {
                Some(no_room_until(if is_waiting { now } else { until }))
            }
            Some(&Time(micros)) => Some(
                clock
                    .filter(|_| !is_waiting)
                    .map_or(Incomplete::ToTheEnd, |clock| Incomplete::Until { clock, micros }),
            ),
        }
    }

    pub(super) fn load_floors(&mut self, now: Time, clock: Option<u64>, store: &mut Store) {
        self.flags.clock = clock;
        self.bound_expired(now, store);
        let (mut undated, mut lent) = (Vec::new(), Vec::new());
        for (entry, _) in store.section(Section::UrgentFloors) {
            if let [high, low, origin, key @ ..] = entry
                && let Some((floor, deadline)) = store.load_extended(Section::UrgentFloors, entry)
                && let Some(kind) = store.kind_of(u16::from_be_bytes([*high, *low]))
            {
                let mut life = self.limits(kind).expiry * 2;
                match deadline {
                    // Up to format 4 there was none.
                    0 => undated.push((kind, entry.to_vec(), floor)),
                    LENT => lent.push((kind, entry.to_vec(), floor)),
                    _ => life = life.min(self.boots.time_left(now, Duration::from_secs(deadline))),
                }
                let (key, floor, keep_until) =
                    (String::from_utf8_lossy(key).into_owned(), refined(floor), now + life);
                self.board.set_floor(kind, key.clone(), NodeId(*origin), floor, keep_until);
                let has_expired = store
                    .load(Section::UrgentBoots, &expired_key(store, kind))
                    .is_some_and(|last: u64| (1..=last).contains(&deadline));
                if self.has_floors(kind) && NodeId(*origin) != self.me && !has_expired {
                    self.board
                        .set_missing((kind, key, NodeId(*origin)), keep_until - self.limits(kind).expiry);
                }
                self.hold.hear(NodeId(*origin), None, floor);
            }
        }
        for (kind, key, floor) in undated {
            if store.has_room(Class::MissionCritical) {
                self.stage_floor(now, store, (kind, &key), floor);
            }
        }
        // Teammates give a node its long-lived values back after a fault, and not its brief ones.
        let may_lack_flags = store.first_stage() == Some(Stage::Behind) || store.stored_format < 4;
        for kind in self.schema.clone().urgent_latest() {
            let is_brief = !self.has_floors(kind);
            let until = match store.load(Section::UrgentIncomplete, &store.type_prefix(kind)) {
                _ if may_lack_flags && is_brief => Some(now),
                Some(Incomplete::Until { clock: name, micros }) if clock == Some(name) => Some(Time(micros)),
                Some(Incomplete::NoRoomUntil { clock: name, micros }) => {
                    self.flags.lacked_room.insert(kind);
                    Some(if clock == Some(name) { Time(micros) } else { now })
                }
                flag => {
                    self.flags.lacked_room.extend((flag == Some(Incomplete::NoRoom)).then_some(kind));
                    flag.map(|_| now)
                }
            };
            self.flags.inherited.extend(until.map(|until| (kind, until.min(now))));
            self.flags.is_unsaved |= is_brief && set_flag(store, kind, Some(Incomplete::ToTheEnd));
        }
        for (kind, key, floor) in lent {
            store.delete(Section::UrgentFloors, &key);
            if self.has_floors(kind) {
                self.save_entry(now, store, (kind, key), floor);
            }
        }
    }

    /// Puts the own floors of held values above all that is known, where a power cut has taken their values.
    /// Otherwise a value of the lost past would come back in the place of one that has replaced it.
    /// A value that is revived later rises with its floor if `with_values`, and otherwise stays hidden.
    pub(super) fn raise_lone_floors(&mut self, now: Time, store: &mut Store, with_values: bool) {
        let slots = self.board.floors().filter(|(slot, version, was_shown)| {
            slot.2 == self.me && !was_shown && self.hold.covers(store, slot.0, slot.1, *version)
        });
        for (kind, key, first) in
            slots.map(|((kind, key, _), first, _)| (kind, key.to_owned(), first)).collect::<Vec<_>>()
        {
            let Some(Stamp { version, .. }) = self.hold.restamp(store, (kind, &key), first, None) else {
                continue;
            };
            self.save_floor(now, store, (kind, &key, self.me), version);
            if with_values && self.has_floors(kind) && store.has_room(Class::MissionCritical) {
                store.raise_survivor(kind, &key, first, version);
            }
            self.board.set_floor(kind, key, self.me, version, self.born + self.limits(kind).expiry * 2);
        }
    }

    /// Has brief values leave floors too, from the next commit on. Returns whether that has anything to save.
    pub fn prepare_to_stop(&mut self) -> bool {
        self.flags.is_stopping = true;
        self.flags.owes_floors = self.schema.urgent_latest().any(|kind| !self.has_floors(kind));
        self.flags.owes_floors || !self.flags.waiting.is_empty() || self.boots.has_deadlines()
    }

    /// Stages the floors that are only in memory, if the node is about to stop. No other commit is running.
    pub(super) fn save_last_floors(&mut self, now: Time, store: &mut Store) {
        if !self.flags.is_stopping {
            return;
        }
        if std::mem::take(&mut self.flags.owes_floors) {
            self.save_brief_floors(now, store);
        }
        let bytes: u64 = self
            .flags
            .waiting
            .keys()
            .map(|(_, key)| Store::room_for_key(&String::from_utf8_lossy(key)))
            .sum();
        if bytes < store.disk_room().saturating_sub(store.room_kept_from_deletion()) / 2 {
            for ((_, key), version) in std::mem::take(&mut self.flags.waiting) {
                store.save(Section::UrgentFloors, &key, &(version, LENT));
            }
        }
        for kind in self.schema.urgent_latest() {
            set_flag(store, kind, self.flag(now, kind));
        }
    }

    fn save_brief_floors(&mut self, now: Time, store: &mut Store) {
        let shown = self.board.floors().map(|(slot, version, _)| (slot, version));
        let staged = self
            .staged
            .iter()
            .map(|post| &post.record)
            .map(|it| ((it.id.kind, &*it.key, it.id.origin), it.version));
        let is_brief = |kind| self.schema.is_urgent_latest(kind) && !self.has_floors(kind);
        let floors = shown.chain(staged).filter(|((kind, ..), _)| is_brief(*kind));
        let floors = floors.map(|((kind, key, origin), version)| (kind, key.to_owned(), origin, version));
        for (kind, key, origin, version) in floors.collect::<Vec<_>>() {
            self.save_floor(now, store, (kind, &key, origin), version);
        }
    }

    /// Keeps what an earlier downtime has ended below the deadlines of this boot's floors, though the expiry may be lower now.
    fn bound_expired(&mut self, now: Time, store: &mut Store) {
        let start = self.boots.deadline(now, Duration::ZERO);
        for kind in self.schema.urgent_latest() {
            let most = (start + self.limits(kind).expiry * 2 + ROUNDING).as_secs();
            let key = expired_key(store, kind);
            if store.load(Section::UrgentBoots, &key) > Some(most) {
                store.save(Section::UrgentBoots, &key, &most);
            }
        }
    }

    /// Counts the time that the node was off against its missing values, and tells later boots which that has ended.
    fn count_downtime(&mut self, now: Time, store: &mut Store) {
        let downtime = self.dating.downtime(self.born);
        if downtime <= self.board.downtime {
            return;
        }
        self.board.downtime = downtime;
        let start = self.boots.deadline(now, Duration::ZERO).saturating_sub(now - self.born);
        for kind in self.schema.urgent_latest().filter(|kind| self.has_floors(*kind)) {
            let (expiry, key) = (self.limits(kind).expiry, expired_key(store, kind));
            // This boot's floors have later deadlines.
            let last = (start + expiry + downtime.min(expiry + ROUNDING)).as_secs();
            if store.load(Section::UrgentBoots, &key) < Some(last) {
                store.save(Section::UrgentBoots, &key, &last);
            }
        }
    }

    /// Drops the expired records, and the floors that have outlived their use. Saves those that have room now.
    pub(super) fn sweep_board(&mut self, now: Time, store: &mut Store) {
        self.count_downtime(now, store);
        self.board.sweep(now, |kind, key, origin| {
            let key = floor_key(store, kind, key, origin);
            if store.load::<u64>(Section::UrgentFloors, &key).is_some() {
                store.delete(Section::UrgentFloors, &key);
            }
            self.flags.waiting.remove(&(kind, key));
        });
        while let Some(entry) =
            self.flags.waiting.first_entry().filter(|_| store.has_room(Class::MissionCritical))
        {
            let ((kind, key), version) = entry.remove_entry();
            self.stage_floor(now, store, (kind, &key), version);
        }
        for kind in self.schema.ids().filter(|kind| self.has_floors(*kind)) {
            set_flag(store, kind, self.flag(now, kind));
        }
    }
}
