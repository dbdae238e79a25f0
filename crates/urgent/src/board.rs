//! The time-sensitive records that applications may be given, in the order of their arrival.

mod conflicts;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rille_log::work::counted;
use rille_types::{NodeId, Policy, Time, TypeId};
use rille_wire::{Record, RecordId};

use super::streams::StreamIndex;
use super::sweep::{SWEEP_ENTRIES, Sweeper};
use super::written::Written;
use super::{Ancestors, DiskId, EarlierBoots};

/// How long a superseded value stays, for subscribers that have not been given it yet.
const LINGER: Duration = Duration::from_millis(500);
/// About what a post takes of the memory beside its key and payload.
const POST_BYTES: usize = 340;

#[derive(Default)]
pub struct Board {
    /// When this boot began.
    pub born: Time,
    /// The longest lifetime that each stream's type has had on this disk.
    pub longest_expiries: BTreeMap<TypeId, Duration>,
    posts: BTreeMap<u64, Post>,
    next: u64,
    /// When each post is to be dropped, and how many there had been at the last sweep.
    ends: BTreeSet<(Time, u64)>,
    swept: u64,
    slots: BTreeMap<(TypeId, String, NodeId), KeySlot>,
    sweeper: Sweeper<(TypeId, String, NodeId)>,
    /// The values that have lost to an earlier one of their own origin, which a lost disk has written.
    overtaken: BTreeMap<(TypeId, String, NodeId), Post>,
    /// The keys of which a value may be later than one that beats it.
    misordered: BTreeSet<(TypeId, String)>,
    /// The memory that the posts of each type and origin take, but for the superseded ones.
    bytes: BTreeMap<(TypeId, NodeId), usize>,
    pub streams: StreamIndex,
    pub ancestors: Ancestors,
    /// For each type and origin, until when any of its values may be missing. The origin's word ends that.
    pub(super) missing: BTreeMap<(TypeId, NodeId), Time>,
    /// How long the node is known to have been off. Missing values end so much sooner.
    pub(super) downtime: Duration,
}

#[derive(Clone)]
pub struct Post {
    pub record: Record,
    pub superseded: bool,
    /// The boots that a record of a stream names.
    pub earlier: Option<EarlierBoots>,
    pub disk: DiskId,
    /// Whether living records before it are on their way. It is posted again once they have come.
    pub is_early: bool,
    /// Whether a value's version is known to have been its origin's clock, and not ahead of that.
    pub is_on_clock: bool,
    /// Of a `latest` value.
    pub(super) written: Written,
    /// When it would expire if it had been written as late as it can have been. That is the likeliest, and so orders disks.
    pub likely_expiry: Time,
    keep_until: Time,
}

impl Post {
    pub fn new(record: Record) -> Self {
        Self::in_stream(record, None, DiskId::FIRST)
    }

    pub fn in_stream(record: Record, earlier: Option<EarlierBoots>, disk: DiskId) -> Self {
        let keep_until = record.expires.unwrap_or(Time::ZERO);
        Self {
            record,
            superseded: false,
            earlier,
            disk,
            is_early: false,
            is_on_clock: false,
            written: Written::default(),
            likely_expiry: keep_until,
            keep_until,
        }
    }

    /// The version of the mark that it leaves in a token, if it is of a stream.
    pub fn mark_version(&self) -> u64 {
        self.disk.mark(self.record.version)
    }

    pub fn lives(&self, now: Time) -> bool {
        self.record.expires > Some(now)
    }

    /// Its entry of [`Board::bytes`], and what it adds to that.
    fn charge(&self) -> ((TypeId, NodeId), usize) {
        let Record { id, key, payload, .. } = &self.record;
        ((id.kind, id.origin), if self.superseded { 0 } else { POST_BYTES + key.len() + payload.len() })
    }
}

fn refund(bytes: &mut BTreeMap<(TypeId, NodeId), usize>, post: &Post) {
    let (stream, size) = post.charge();
    bytes.entry(stream).and_modify(|bytes| *bytes -= size);
}

/// The newest version of a key. It outlasts its record for as long as an older one could still arrive.
struct KeySlot {
    version: u64,
    post: Option<u64>,
    /// A time by which that version had been written.
    written_by: Time,
    /// Until when a value lives that an earlier boot's floor has kept out.
    refused_until: Time,
    /// Until when the value of that floor may live, which is not here.
    missing_until: Time,
    keep_until: Time,
}

impl Board {
    pub fn new(born: Time, longest_expiries: BTreeMap<TypeId, Duration>, ancestors: Ancestors) -> Self {
        Self { born, longest_expiries, ancestors, ..Self::default() }
    }

    /// The number of the next post.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// The memory that an origin's living records of a type take.
    pub fn bytes(&self, kind: TypeId, origin: NodeId) -> usize {
        self.bytes.get(&(kind, origin)).copied().unwrap_or(0)
    }

    pub fn posts_from(&self, first: u64) -> impl Iterator<Item = (u64, &Post)> {
        counted(self.posts.range(first..)).map(|(number, post)| (*number, post))
    }

    pub(super) fn into_posts(self) -> impl Iterator<Item = Post> {
        self.posts.into_values()
    }

    pub(super) fn records_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.posts.values_mut().map(|post| &mut post.record)
    }

    /// The posts of some records of a stream, in order.
    pub fn posts_of(&self, ids: RangeInclusive<RecordId>) -> impl Iterator<Item = &Post> {
        self.streams.numbers(ids).map(|number| &self.posts[&number])
    }

    /// Refuses versions below `version` of a key until `keep_until`.
    pub fn set_floor(&mut self, kind: TypeId, key: String, origin: NodeId, version: u64, keep_until: Time) {
        self.slots.insert(
            (kind, key, origin),
            KeySlot {
                version,
                post: None,
                written_by: self.born,
                refused_until: Time::ZERO,
                missing_until: Time::ZERO,
                keep_until,
            },
        );
    }

    /// Notes until when the value of a floor may live, which an earlier boot has shown.
    pub(super) fn set_missing(&mut self, (kind, key, origin): (TypeId, String, NodeId), until: Time) {
        self.slots.entry((kind, key, origin)).and_modify(|slot| slot.missing_until = until);
        let last = self.missing.entry((kind, origin)).or_default();
        *last = until.max(*last);
    }

    /// Notes that a value has expired, and so is not missing.
    pub(super) fn note_expired(&mut self, Record { id, key, version, .. }: &Record) {
        let slot = self.slots.get_mut(&(id.kind, key.clone(), id.origin));
        slot.filter(|slot| slot.version == *version)
            .into_iter()
            .for_each(|slot| slot.missing_until = Time::ZERO);
    }

    pub fn has_value(&self, kind: TypeId, key: &str, origin: NodeId) -> bool {
        let post = self.slots.get(&(kind, key.to_owned(), origin)).and_then(|slot| slot.post);
        post.is_some_and(|number| self.posts.contains_key(&number))
    }

    /// Whether this boot has shown an origin's value of a key, which is then at least what earlier boots have.
    pub fn has_shown(&self, kind: TypeId, key: &str, origin: NodeId) -> bool {
        self.slots.get(&(kind, key.to_owned(), origin)).is_some_and(|slot| slot.post.is_some())
    }

    /// The highest version of each type, key and origin, and whether it was this boot that has shown it.
    pub fn floors(&self) -> impl Iterator<Item = ((TypeId, &str, NodeId), u64, bool)> {
        let slots = counted(self.slots.iter());
        slots.map(|((kind, key, origin), slot)| ((*kind, &**key, *origin), slot.version, slot.post.is_some()))
    }

    fn slot(&self, record: &Record) -> Option<&KeySlot> {
        self.slots.get(&(record.id.kind, record.key.clone(), record.id.origin))
    }

    pub fn floor(&self, record: &Record) -> u64 {
        self.slot(record).map_or(0, |slot| slot.version)
    }

    /// Whether a value that beats this one has been shown, and may still live. A restart may have taken it, or a loose date
    /// may have made it expire early.
    pub fn was_beaten(&self, now: Time, Record { id, key, version, .. }: &Record, expiry: Duration) -> bool {
        let of = |origin| (id.kind, key.clone(), NodeId(origin));
        let beats = |((.., origin), slot): (&(_, _, NodeId), &KeySlot)| {
            now < slot.written_by + expiry && (slot.version, *origin) > (*version, id.origin)
        };
        self.slots.range(of(0)..=of(u8::MAX)).any(beats)
    }

    /// Notes a value that is not shown for its floor's sake, unless this boot has had a better one.
    fn refuse(&mut self, Record { id, key, expires, .. }: &Record) {
        let slot = self.slots.get_mut(&(id.kind, key.clone(), id.origin));
        if let Some(slot) = slot.filter(|slot| slot.post.is_none()) {
            slot.refused_until = expires.unwrap_or(Time::ZERO).max(slot.refused_until);
        }
    }

    /// The keys of a type from `first` on, each with whether a value of it that may live has been refused or is missing.
    pub fn refusals(&self, now: Time, kind: TypeId, first: &str) -> impl Iterator<Item = (&str, bool)> {
        counted(self.slots.range((kind, first.to_owned(), NodeId(0))..))
            .take_while(move |((slot_kind, ..), _)| *slot_kind == kind)
            .map(move |((_, key, origin), slot)| {
                let is_missing =
                    now + self.downtime < slot.missing_until && self.missing.contains_key(&(kind, *origin));
                (key.as_str(), now < slot.refused_until || is_missing)
            })
    }

    /// Adds a record, unless it is here already or a newer version is known.
    pub fn post(&mut self, now: Time, mut post: Post, policy: Policy, expiry: Duration) {
        let copy = match policy {
            Policy::Latest => self
                .slot(&post.record)
                .filter(|slot| slot.version == post.record.version)
                .and_then(|slot| slot.post),
            Policy::All | Policy::None => self.streams.number(post.record.id),
        };
        let stays = |copy: &Post| post.is_early || !copy.is_early && copy.lives(now);
        if let Some(copy) = copy.and_then(|number| self.posts.get_mut(&number)).filter(|copy| stays(copy)) {
            // Each copy has its own bound on the age.
            if copy.record.id == post.record.id {
                copy.record.expires = copy.record.expires.max(post.record.expires);
                copy.keep_until = copy.keep_until.max(post.keep_until);
                copy.written.narrow(post.written);
            }
            return;
        }
        copy.and_then(|number| self.posts.remove(&number)).inspect(|copy| refund(&mut self.bytes, copy));
        if policy != Policy::Latest {
            self.streams.insert(now, self.next, &mut post);
        }
        if policy == Policy::Latest {
            self.note_overtaken(&post);
        }
        if policy != Policy::All
            && !self.take_slot(now, &post.record, policy, expiry)
            && policy == Policy::Latest
        {
            return self.refuse(&post.record);
        }
        let (stream, size) = post.charge();
        *self.bytes.entry(stream).or_default() += size;
        self.ends.insert((post.keep_until, self.next));
        let key = (policy == Policy::Latest).then(|| post.record.key.clone());
        self.posts.insert(self.next, post);
        self.next += 1;
        if let Some(key) = key {
            self.review_order(stream.0, &key);
        }
    }

    /// Makes the next post its key's value, unless a newer version is known.
    fn take_slot(&mut self, now: Time, record: &Record, policy: Policy, expiry: Duration) -> bool {
        let vacant = KeySlot {
            version: 0,
            post: None,
            written_by: now,
            refused_until: Time::ZERO,
            missing_until: Time::ZERO,
            keep_until: now,
        };
        let keep_until = now + expiry * 2 + LINGER;
        let fresh = KeySlot { version: record.version, post: Some(self.next), keep_until, ..vacant };
        let slot = self.slots.entry((record.id.kind, record.key.clone(), record.id.origin)).or_insert(vacant);
        if slot.version > record.version {
            return false;
        }
        if let Some(number) = std::mem::replace(slot, fresh).post.filter(|_| policy == Policy::Latest)
            && let Some(old) = self.posts.get_mut(&number)
        {
            refund(&mut self.bytes, old);
            self.ends.remove(&(old.keep_until, number));
            (old.superseded, old.keep_until) = (true, old.keep_until.min(now + LINGER));
            self.ends.insert((old.keep_until, number));
        }
        true
    }

    /// The unexpired current values of a type, from key `first` on.
    pub fn values(&self, now: Time, kind: TypeId, first: &str) -> impl Iterator<Item = &Record> {
        self.keys(now, kind, first).filter_map(|(_, value)| value)
    }

    /// The same with their keys, and the keys that have only a floor.
    pub fn keys(
        &self,
        now: Time,
        kind: TypeId,
        first: &str,
    ) -> impl Iterator<Item = (&str, Option<&Record>)> {
        let value =
            move |slot: &KeySlot| Some(&self.posts.get(&slot.post?).filter(|post| post.lives(now))?.record);
        counted(self.slots.range((kind, first.to_owned(), NodeId(0))..))
            .take_while(move |((slot_kind, ..), _)| *slot_kind == kind)
            .map(move |((_, key, _), slot)| (key.as_str(), value(slot)))
    }

    /// Drops what has expired, and tells `forgotten` each key whose floor goes too.
    pub fn sweep(&mut self, now: Time, mut forgotten: impl FnMut(TypeId, &str, NodeId)) {
        let most = SWEEP_ENTRIES + 2 * (self.next - std::mem::replace(&mut self.swept, self.next)) as usize;
        let due: Vec<_> = counted(self.ends.extract_if(..=(now, u64::MAX), |_| true)).take(most).collect();
        for (_, number) in due {
            match self.posts.entry(number) {
                // Another copy has lengthened its life.
                Entry::Occupied(post) if post.get().keep_until > now => {
                    self.ends.insert((post.get().keep_until, number));
                }
                Entry::Occupied(post) => {
                    let post = post.remove();
                    refund(&mut self.bytes, &post);
                    self.streams.remove(post.record.id);
                }
                Entry::Vacant(_) => {}
            }
        }
        self.streams.sweep();
        self.overtaken.retain(|_, post| post.lives(now));
        self.missing.retain(|_, until| now + self.downtime < *until);
        let mut changed = Vec::new();
        self.sweeper.retain(&mut self.slots, |(kind, key, origin), slot| {
            let keep = slot.keep_until > now;
            if !keep {
                forgotten(*kind, key, *origin);
                changed.extend((!self.misordered.is_empty()).then(|| (*kind, key.clone())));
            }
            keep
        });
        changed.iter().for_each(|(kind, key)| self.review_order(*kind, key));
    }
}
